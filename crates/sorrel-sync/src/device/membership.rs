//! Roster changes: writing them, merging those of others, and their effects on peers and streams.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;

use super::Device;
use crate::database::Cached;
use crate::error::DeviceError;
use crate::identity::{DeviceId, LinkCode, Secret};
use crate::link::Link;
use crate::message::MailboxAddress;
use crate::peer::{Custody, Obligation, Outbox, Peer, Repair, RosterNotice, Standing};
use crate::roster::{Candidate, Change, Entry, EntryId, MAX_GROUP_DEVICES, Membership, Roster};
use crate::state::JoinProgress;
use crate::storage::{Storage, StorageError};
use crate::stream::Marks;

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
        for &target in &leaving_ids {
            let cutoff = self.build_removal_cutoff(target)?;
            self.state.get_peer_mut(target).exchange.owes_notice = true;
            self.write_entry(Change::Remove(cutoff));
        }
        for (&peer_id, peer) in self
            .state
            .peers
            .iter_mut()
            .filter(|_| !leaving_ids.is_empty())
        {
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
        if !leaving_ids.is_empty() {
            self.apply_unchecked_orphans()?;
        }
        Ok(())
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

    /// Creates a link to each newly admitted device, so that its cells can be decrypted.
    pub(super) fn create_peers(&mut self) {
        for (peer_id, membership) in self.state.roster.iterate_devices() {
            let is_new =
                peer_id != self.identity.device_id && !self.state.peers.contains_key(&peer_id);
            if let Some(card) = self.state.roster.get_card(peer_id)
                && is_new
                && membership != Membership::Void
            {
                // A card with an invalid key makes a member that cannot be reached.
                let secret = self.identity.derive_shared_secret(card);
                let link = Link::new(secret.unwrap_or_else(|| Secret(self.rng.random())));
                let write_key = card.home_write_key.clone();
                let mailbox = MailboxAddress {
                    generation: 0,
                    write_key,
                };
                self.state.peers.insert(
                    peer_id,
                    Cached::new(Peer::new(link, mailbox, self.timers.now)),
                );
                self.keyring.clear();
            }
        }
    }

    /// Brings peers and streams in line with the roster. The group hears of the change at once if
    /// `is_urgent`; otherwise its author is telling everyone, and this device only follows up.
    fn apply_roster_change(&mut self, is_urgent: bool) {
        let is_joining = self.state.iterate_recipients().next().is_none()
            && self.state.core.progress == JoinProgress::AwaitingHeads;
        let mut has_removal = false;
        for peer_id in self.state.peers.keys().copied().collect::<Vec<_>>() {
            match (
                self.state.roster.is_member(peer_id),
                self.state.peers[&peer_id].standing,
            ) {
                (true, Standing::Member | Standing::Leaving)
                | (false, Standing::Removed { .. } | Standing::Retired) => {}
                (true, _) => self.admit_peer(peer_id),
                (false, _) => {
                    self.expel_peer(peer_id);
                    has_removal = true;
                }
            }
        }
        let has_removal = has_removal && !is_joining && self.is_member();
        if has_removal {
            self.move_mailbox();
        }
        for peer_id in self.state.list_recipient_ids() {
            if has_removal {
                let peer = self.state.get_peer_mut(peer_id);
                peer.link.require_rekey();
                peer.exchange.roster_notice = RosterNotice::Unsent;
            }
            let delay = if is_urgent {
                Duration::ZERO
            } else {
                self.draw_ack_delay()
            };
            self.schedule_status(peer_id, delay);
        }
        self.update_cutoffs();
        self.cancel_control_requests();
        self.keyring.clear();
        self.schedule_urgent_review();
        self.is_idle = false;
    }

    fn admit_peer(&mut self, peer_id: DeviceId) {
        let (own_id, sent_seq) = (self.get_own_branch_id(), self.state.core.sent_seq);
        let earlier_ids = self.state.list_recipient_ids();
        for id in self.state.list_branch_ids() {
            // History has no copies in the new member's mailbox, as if they had been released. Own
            // records without a second holder are the exception: if this device were lost, the new
            // member could not read the later blobs that are reported sent to it.
            let branch = self.state.get_branch_mut(id);
            let history_seq = match id == own_id {
                true => (earlier_ids.iter())
                    .map(|&member_id| branch.get_marks(member_id).acknowledged)
                    .fold(0, u64::max)
                    .min(sent_seq),
                false => {
                    branch.find_least_mark(earlier_ids.iter().copied(), |marks| marks.acknowledged)
                }
            };
            let marks = branch.marks.entry(peer_id).or_default();
            marks.released = marks.released.max(history_seq);
            (marks.released_here, marks.final_seq) = (marks.released, None);
        }
        let generation = self.state.core.mailboxes.generation;
        let peer = self.state.get_peer_mut(peer_id);
        // It may not know this device yet, and its adder may not have known of a removal.
        peer.exchange.roster_notice = RosterNotice::Unsent;
        // A peer whose removal turned out void may still write to the mailbox that it last heard of.
        if std::mem::replace(&mut peer.standing, Standing::Member) == Standing::New {
            peer.exchange.announced_generation = generation;
        }
        peer.outbox.owed_after_seq = sent_seq;
        (peer.exchange.poll, peer.exchange.full) = (Obligation::Unsent, Obligation::Unsent);
    }

    fn expel_peer(&mut self, peer_id: DeviceId) {
        let since = self.timers.now;
        let peer = self.state.get_peer_mut(peer_id);
        let was_member = peer.standing != Standing::New;
        peer.standing = Standing::Removed { since };
        (peer.outbox, peer.repair) = (Outbox::default(), Repair::default());
        peer.custody = Custody {
            has_redeposit: peer.custody.has_redeposit,
            ..Custody::default()
        };
        peer.exchange.is_home_copy_due = false;
        for id in self
            .state
            .list_branch_ids()
            .into_iter()
            .filter(|_| was_member)
        {
            let branch = self.state.get_branch_mut(id);
            let marks = Marks {
                final_seq: Some(branch.head.seq),
                ..branch.get_marks(peer_id)
            };
            branch.marks.insert(peer_id, marks);
        }
    }
}
