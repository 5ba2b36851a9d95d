//! Roster changes: writing them, and merging those of others.

use std::collections::BTreeSet;

use super::Device;
use crate::error::DeviceError;
use crate::identity::{DeviceId, LinkCode};
use crate::peer::Standing;
use crate::roster::{Candidate, Change, Entry, EntryId, MAX_GROUP_DEVICES, Membership, Roster};
use crate::state::JoinProgress;
use crate::storage::{Storage, StorageError};

impl<S: Storage> Device<S> {
    /// Adds the device that shows `code`. Neither device need be online, and the new one gets every
    /// blob that this one has not pruned. Adding a member again changes nothing.
    pub fn add_device(&mut self, code: &LinkCode) -> Result<DeviceId, DeviceError> {
        if code.relay_tag != self.relay_tag {
            return Err(DeviceError::OtherRelay);
        }
        self.transact(|device| {
            device.require_membership()?;
            let device_id = code.get_device_id();
            let peer = device.state.peers.get(&device_id);
            let is_leaving = peer.is_some_and(|peer| peer.standing == Standing::Leaving);
            match device.state.roster.get_membership(device_id) {
                Some(Membership::Member) if !is_leaving => return Ok(device_id),
                Some(Membership::Member | Membership::Removed) => {
                    return Err(DeviceError::DeviceWasRemoved { device_id });
                }
                Some(Membership::Void) | None => {}
            }
            if device.state.iterate_recipients().count() + 1 >= MAX_GROUP_DEVICES {
                return Err(DeviceError::GroupFull);
            }
            device.require_roster_room()?;
            device.write_entry(Change::Add(code.card.clone()));
            Ok(device_id)
        })
    }

    /// Removes a member. This device stops sending to it at once, and tells the group after the next
    /// drain of its mailbox. Removing it again changes nothing.
    pub fn remove_device(&mut self, device_id: DeviceId) -> Result<(), DeviceError> {
        self.transact(|device| {
            device.require_membership()?;
            if device_id == device.identity.device_id {
                return Err(DeviceError::SelfRemoval);
            }
            let peer = device.state.peers.get(&device_id);
            if peer
                .ok_or(DeviceError::UnknownDevice { device_id })?
                .is_recipient()
            {
                device.require_roster_room()?;
                device.state.get_peer_mut(device_id).standing = Standing::Leaving;
                device.request_drain();
                device.is_idle = false;
            }
            Ok(())
        })
    }

    pub(super) fn create_group(&mut self) {
        self.state.core.progress = JoinProgress::Joined;
        self.write_entry(Change::Create(self.identity.card.clone()));
    }

    /// Merges all deferred roster entries, with those in cells that the new entries make readable.
    ///
    /// Their effects follow only at the end, so an entry that a removal in the same backlog voids is
    /// never accepted.
    pub(super) fn merge_deferred_entries(&mut self) -> Result<(), StorageError> {
        let mut accepted_ids: Option<BTreeSet<EntryId>> = None;
        let mut has_changed = false;
        let mut removal_targets = Vec::new();
        while let Some(candidates) = self.take_deferred_entries() {
            let roster = &self.state.roster;
            accepted_ids.get_or_insert_with(|| roster.list_valid_ids());
            let admission = roster.admit_entries(self.identity.device_id, candidates);
            removal_targets.extend(admission.refused_target);
            if self.merge_entries(admission.entries) {
                has_changed = true;
                self.create_peers();
                self.retry_undecryptable()?;
            }
        }
        if let (true, Some(accepted_ids)) = (has_changed, accepted_ids) {
            self.keep_accepted_entries(&accepted_ids);
            self.apply_roster_change(accepted_ids.is_empty());
            removal_targets.extend(
                self.state
                    .roster
                    .list_targets_of_void_removals(self.identity.device_id),
            );
        }
        // `finish_removals` follows, and writes a cutoff that keeps what this device has accepted.
        for target in removal_targets {
            if let Some(peer) = self
                .state
                .peers
                .get_mut(&target)
                .filter(|peer| peer.is_recipient())
            {
                peer.standing = Standing::Leaving;
            }
        }
        Ok(())
    }

    /// Writes the entries of the app's removals. The mailbox is drained, so each keeps every record
    /// that its device had sent by then.
    pub(super) fn finish_removals(&mut self) -> Result<(), StorageError> {
        let peers = self.state.peers.iter();
        let leaving_ids: Vec<_> = (peers.filter(|(_, peer)| peer.standing == Standing::Leaving))
            .map(|(&peer_id, _)| peer_id)
            .collect();
        if leaving_ids.is_empty() {
            return Ok(());
        }
        for target in leaving_ids {
            let cutoff = self.build_removal_cutoff(target)?;
            self.state.get_peer_mut(target).exchange.owes_notice = true;
            self.write_entry(Change::Remove(cutoff));
        }
        for (&peer_id, peer) in &mut self.state.peers {
            // This device turned out to be removed itself. Its entry counts only against its
            // remover, and it sends no statuses that could carry it.
            let roster = &self.state.roster;
            if !roster.is_member(self.identity.device_id) && roster.is_member(peer_id) {
                peer.exchange.owes_notice = true;
            }
            if peer.standing == Standing::Leaving {
                peer.standing = Standing::Member;
            }
        }
        self.apply_unchecked_orphans()
    }

    fn require_roster_room(&self) -> Result<(), DeviceError> {
        let has_room = self.state.roster.has_room_for(self.identity.device_id);
        has_room
            .then_some(())
            .ok_or(DeviceError::TooManyRosterChanges)
    }

    pub(super) fn write_entry(&mut self, change: Change) {
        let accepted_ids = self.state.roster.list_valid_ids();
        if self
            .state
            .roster
            .merge_entries([Entry::sign(&self.identity, change)])
        {
            // The entry may resolve an old cycle in another way.
            self.keep_accepted_entries(&accepted_ids);
            self.apply_roster_change(true);
        }
    }

    /// Returns the deferred entries, if there are any, without those that are not to be trusted.
    fn take_deferred_entries(&mut self) -> Option<Vec<Candidate>> {
        if !self.state.deferred.has_entries() {
            return None;
        }
        let (roster, peers) = (&self.state.roster, &self.state.peers);
        // A member passes on every entry, so that all rosters become equal. From anyone else, the
        // only entry taken of a device that is known to be removed is a timely removal of its own.
        let is_admissible = |entry: &Entry| match roster.get_membership(entry.author) {
            None | Some(Membership::Member) => true,
            Some(Membership::Removed | Membership::Void) => {
                let is_timely = peers
                    .get(&entry.author)
                    .is_some_and(|peer| peer.standing != Standing::Retired);
                entry.get_removed_id().is_some() && is_timely
            }
        };
        let deferred = &mut *self.state.deferred;
        let mut candidates: Vec<_> = deferred
            .introduced_entries
            .drain(..)
            .filter(is_admissible)
            .map(|entry| Candidate {
                entry,
                member_id: None,
            })
            .collect();
        for (sender, status) in &mut deferred.statuses {
            let member_id = roster.is_member(*sender).then_some(*sender);
            candidates.extend(
                status
                    .roster_entries
                    .drain(..)
                    .filter(|entry| member_id.is_some() || is_admissible(entry))
                    .map(|entry| Candidate { entry, member_id }),
            );
        }
        Some(candidates)
    }

    fn merge_entries(&mut self, entries: Vec<Entry>) -> bool {
        if self.state.get_roster_length() > 0 {
            return self.state.roster.merge_unordered_entries(&entries);
        }
        // This device joins the first group that has added it.
        for creation in entries
            .iter()
            .filter(|entry| matches!(entry.change, Change::Create(_)))
        {
            let mut roster = Roster::default();
            if roster.merge_entries([creation.clone()])
                && roster.merge_unordered_entries(&entries)
                && roster.get_card(self.identity.device_id) == Some(&self.identity.card)
            {
                self.state.roster = roster;
                return true;
            }
        }
        false
    }
}
