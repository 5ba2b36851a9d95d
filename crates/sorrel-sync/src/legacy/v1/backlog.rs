//! Applies what the mailboxes of version 1 held, under that version's rules: first the roster, then
//! the records that it leaves valid.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sorrel_wire::Cell;

use super::formats::{self as v1, MembershipState, decode_prefix};
use super::records::{Claims, ImportedRecord, apply_records};
use super::roster::{Candidate, Entry, Membership, Roster as OldRoster};
use crate::base::database::{Database, Key, PagedScan, Table};
use crate::base::identity::{DeviceId, Identity, PublicIdentity, Secret};
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::delivery::reassembly::{FragmentGroups, Fragments, MessageId, insert_fragment};
use crate::history::History;
use crate::message::envelope::{CellKey, Fragment, MessageKind};
use crate::roster::Roster;
use crate::transport::context::Context;

/// Cells that are opened at a time.
const BATCH_CELLS: usize = 1024;

/// Version 1's kind of a roster bootstrap has the number of this one.
const BOOTSTRAP_KIND: MessageKind = MessageKind::Transfer;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Backlog {
    /// The roster.
    pub entries: Vec<Entry>,
    /// Entries that have arrived, each with the sender of its status.
    arrived_entries: Vec<(Entry, Option<DeviceId>)>,
    pub peers: BTreeMap<DeviceId, Peer>,
    pub claims: Claims,
    /// The device has had all its history.
    has_joined: bool,
    pub has_full_status: bool,
    /// Makes the keys of cells and of fragments unique.
    pub next_index: u64,
    /// The senders of the statuses that this transaction has added. The import stores them.
    #[serde(skip)]
    status_sender_ids: BTreeSet<DeviceId>,
}

/// Another device that the roster has admitted.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Peer {
    /// As of before the drain, unless this device has to remove it.
    pub membership_state: MembershipState,
    pub link_secrets: Vec<Secret>,
}

impl Backlog {
    pub fn new(core: &v1::Core) -> Self {
        Self {
            has_joined: core.progress == v1::JoinProgress::Joined,
            next_index: core.next_cell_index,
            ..Self::default()
        }
    }

    /// Returns a backlog with only the roster.
    pub fn copy_roster(&self) -> Self {
        Self {
            entries: self.entries.clone(),
            ..Self::default()
        }
    }

    /// Lists the devices of the roster, each with whether this device counts it as a member.
    ///
    /// A peer that only void entries add is left out: a member that had accepted them may add it again.
    pub fn list_devices(&self, own_id: DeviceId) -> impl Iterator<Item = (PublicIdentity, bool)> {
        let (roster, mut devices) = (OldRoster::from_stored(self.entries.clone()), Vec::new());
        for (device_id, membership) in roster.iterate_devices() {
            let is_leaving = self.get_membership_state(device_id) == Some(MembershipState::Leaving);
            if membership != Membership::Void || is_leaving || device_id == own_id {
                let is_member = membership == Membership::Member && !is_leaving;
                let public_identity = roster.get_public_identity(device_id);
                devices.extend(
                    public_identity.map(|public_identity| (public_identity.clone(), is_member)),
                );
            }
        }
        devices.into_iter()
    }

    /// Lists the senders of the added statuses, and the devices that have known `own_id` since they joined.
    pub fn list_heard_ids(&self, own_id: DeviceId) -> impl Iterator<Item = DeviceId> {
        let public_identities = self.entries.iter().filter_map(Entry::get_public_identity);
        let device_ids = public_identities.map(PublicIdentity::derive_device_id);
        let later_ids = device_ids.skip_while(move |&id| id != own_id);
        later_ids.chain(self.status_sender_ids.iter().copied())
    }

    pub fn add_deferred(&mut self, deferred: v1::Deferred) {
        self.add_bootstrap(deferred.bootstrap_entries);
        for (sender, status) in deferred.statuses {
            self.add_status(sender, status);
        }
        for (sender, report) in deferred.reports {
            self.add_report(sender, report);
        }
    }

    /// A cell's key may depend on a roster entry that arrives later, so it is stored as it is.
    pub fn store_cells(&mut self, cells: &[Cell], database: &mut Database) -> StorageResult {
        for cell in cells {
            database.put(
                Key::new(Table::ImportedCell).with_integer(self.next_index),
                cell,
            )?;
            self.next_index += 1;
        }
        Ok(())
    }

    /// Applies all that is stored, and keeps only the cells that no key opens. The mailboxes are drained.
    ///
    /// Returns the number of blobs that exceed `max_blob_bytes`. If there are any, it applies only the
    /// roster, and a process with a higher limit calls it again.
    pub fn apply(
        &mut self,
        identity: &Identity,
        roster: &mut Roster,
        history: &mut History,
        context: &mut Context,
    ) -> StorageResult<u64> {
        let mut old_roster = OldRoster::from_stored(std::mem::take(&mut self.entries));
        let oversized_count = self.merge_entries(identity, &mut old_roster, context)?
            + ImportedRecord::count_oversized(context)?;
        self.entries = old_roster.get_entries().to_vec();
        roster.list_imported_devices(self.list_devices(identity.device_id));
        if oversized_count > 0 {
            return Ok(oversized_count);
        }
        for peer in self.peers.values_mut() {
            peer.link_secrets.clear();
        }
        context.database.delete_table(Table::Fragment)?;
        let claims = std::mem::take(&mut self.claims);
        // Nothing orders two mutual removals that arrive together, and the later one's cutoff would
        // void the `sent` blobs of the first remover.
        let device_ids = old_roster.iterate_devices().map(|(device_id, _)| device_id);
        let uncut_ids = BTreeSet::from_iter(device_ids.filter(|&id| {
            old_roster.is_member(id)
                || self.accepts_heads_of(id) && old_roster.is_mutually_removed(id)
        }));
        apply_records(claims, &uncut_ids, (&old_roster, roster), history, context)?;
        Ok(0)
    }

    /// Deletes the cells that [`Self::apply`] has kept. Returns whether they are from an unknown device.
    pub fn delete_unreadable_cells(&self, database: &mut Database) -> StorageResult<bool> {
        let cell = database.take_first::<Cell>(Key::new(Table::ImportedCell))?;
        database.delete_table(Table::ImportedCell)?;
        let is_retired = |peer: &Peer| peer.membership_state == MembershipState::Retired;
        Ok(cell.is_some() && !self.peers.values().any(is_retired))
    }

    /// Merges the arrived roster entries, with those in the cells that they make readable. Returns the
    /// number of messages that exceed `max_blob_bytes`.
    fn merge_entries(
        &mut self,
        identity: &Identity,
        roster: &mut OldRoster,
        context: &mut Context,
    ) -> StorageResult<u64> {
        // An entry that a removal in the same backlog voids is never accepted.
        let (own_id, accepted_ids) = (identity.device_id, roster.list_valid_ids());
        let (mut leaving_ids, mut opened_peer_count, mut oversized_count) = (Vec::new(), None, 0);
        while opened_peer_count.replace(self.peers.len()) != Some(self.peers.len()) {
            self.open_cells(identity, roster, &mut context.database)?;
            oversized_count = self.open_messages(own_id, context)?;
            let candidates = self.take_candidates(roster);
            leaving_ids.extend(roster.merge_backlog(identity, candidates));
            for (device_id, membership) in roster.iterate_devices() {
                if membership != Membership::Void && device_id != own_id {
                    self.peers.entry(device_id).or_default();
                }
            }
        }
        roster.keep_accepted_entries(identity, &accepted_ids);
        leaving_ids.extend(roster.list_targets_of_void_removals(own_id));
        for (device_id, peer) in &mut self.peers {
            if leaving_ids.contains(device_id) {
                peer.membership_state = MembershipState::Leaving;
            }
        }
        Ok(oversized_count)
    }

    fn get_membership_state(&self, device_id: DeviceId) -> Option<MembershipState> {
        Some(self.peers.get(&device_id)?.membership_state)
    }

    /// Returns false for a device whose removal was known before the drain. It can still write to the
    /// old mailboxes, and could name records that do not exist.
    fn accepts_heads_of(&self, sender: DeviceId) -> bool {
        matches!(
            self.get_membership_state(sender),
            Some(MembershipState::New | MembershipState::Member | MembershipState::Leaving)
        )
    }

    fn add_bootstrap(&mut self, entries: Vec<Entry>) {
        (self.arrived_entries).extend(entries.into_iter().map(|entry| (entry, None)));
    }

    fn add_status(&mut self, sender: DeviceId, status: v1::Status) {
        let entries = status.roster_entries.into_iter();
        (self.arrived_entries).extend(entries.map(|entry| (entry, Some(sender))));
        if !self.accepts_heads_of(sender) {
            return;
        }
        self.has_full_status |= status.is_full;
        self.status_sender_ids.insert(sender);
        let mut heads = status.history_heads;
        // A member hears first-hand of each blob that was `sent` to it, but not of history.
        for (author, positions) in status.missing_heads {
            let positions = positions.into_iter().filter(|_| !self.has_joined);
            heads.extend(positions.map(|position| RecordId { author, position }));
        }
        for head in heads {
            self.claims.insert(head, sender, false);
        }
        self.add_report(sender, status.report);
    }

    fn add_report(&mut self, sender: DeviceId, report: v1::Report) {
        if self.accepts_heads_of(sender) {
            for (head, _) in report.summaries {
                self.claims.insert(head, sender, true);
            }
        }
    }

    /// Replaces each cell that a known key opens by its fragment.
    fn open_cells(
        &mut self,
        identity: &Identity,
        roster: &OldRoster,
        database: &mut Database,
    ) -> StorageResult {
        // A roster bootstrap counts as from this device itself.
        let own_id = identity.device_id;
        let mut keys = vec![(
            own_id,
            CellKey::new(&identity.public_identity.bootstrap_secret, own_id),
        )];
        for (&peer_id, peer) in &self.peers {
            if let Some(public_identity) = roster.get_public_identity(peer_id)
                && peer.membership_state != MembershipState::Retired
            {
                let identity_secret = identity.derive_shared_secret(public_identity);
                let secrets = peer.link_secrets.iter().chain([&identity_secret]);
                keys.extend(secrets.map(|secret| (peer_id, CellKey::new(secret, own_id))));
            }
        }
        let mut cells = PagedScan::<Cell>::with_prefix(Key::new(Table::ImportedCell));
        let (mut groups, mut cell_count) = (FragmentGroups::new(), 0);
        while let Some((key, cell)) = cells.read_next(database)? {
            let Some((sender, plaintext)) = keys
                .iter()
                .find_map(|(sender, key)| Some((*sender, key.open(&cell)?)))
            else {
                continue;
            };
            database.delete(key)?;
            let has_matching_key = |fragment: &Fragment| {
                (fragment.header.kind == BOOTSTRAP_KIND) == (sender == own_id)
            };
            if let Some(fragment) = Fragment::parse_version(plaintext, 1).filter(has_matching_key) {
                // The aggregate in a data cell's report names no more than the cell's own record.
                if let Some(mut report) = decode_prefix::<v1::Report>(&fragment.report) {
                    report.summaries.retain(|(head, _)| head.author == own_id);
                    self.add_report(sender, report);
                }
                insert_fragment(&mut groups, sender, fragment);
            }
            cell_count += 1;
            if cell_count % BATCH_CELLS == 0 {
                store_fragments(std::mem::take(&mut groups), &mut self.next_index, database)?;
            }
        }
        store_fragments(groups, &mut self.next_index, database)
    }

    /// Replaces the fragments of each complete message by its contents. Returns the number of messages
    /// that exceed `max_blob_bytes`, whose fragments stay.
    fn open_messages(&mut self, own_id: DeviceId, context: &mut Context) -> StorageResult<u64> {
        let mut oversized_count = 0;
        let (mut start, end) = (
            Key::new(Table::Fragment),
            Key::new(Table::Fragment).get_prefix_end(),
        );
        while let Some((key, _)) = context.database.scan::<Fragments>(start, end, 1)?.pop()
            && let Some(id) = MessageId::from_fragment_key(&key)
        {
            let prefix = id.get_fragment_prefix();
            start = prefix.get_prefix_end();
            if id.kind == MessageKind::Original && !id.fits(context) {
                oversized_count += 1;
                continue;
            }
            let database = &mut context.database;
            let (keys, groups): (Vec<_>, Vec<Fragments>) = database
                .scan_prefix(prefix, u32::MAX as usize)?
                .into_iter()
                .unzip();
            let fragments = Fragments::from_iter(groups.into_iter().flatten());
            if fragments.len() < id.fragment_count.into() {
                continue;
            }
            keys.into_iter().try_for_each(|key| database.delete(key))?;
            let content = Bytes::from(Vec::from_iter(fragments.into_values()).concat());
            match id.kind {
                MessageKind::Original => ImportedRecord::save_message(content, own_id, database)?,
                MessageKind::Status => decode_prefix(&content)
                    .into_iter()
                    .for_each(|status| self.add_status(id.sender, status)),
                BOOTSTRAP_KIND => self.add_bootstrap(decode_prefix(&content).unwrap_or_default()),
            }
        }
        Ok(oversized_count)
    }

    /// A member passes on every entry. From anyone else, the only entry taken of a device that is known
    /// to be removed is a timely removal of its own.
    fn take_candidates(&mut self, roster: &OldRoster) -> Vec<Candidate> {
        let arrived_entries = std::mem::take(&mut self.arrived_entries);
        let is_admissible = |entry: &Entry| match roster.get_membership(entry.author) {
            None | Some(Membership::Member) => true,
            Some(_) => {
                let membership_state = self.get_membership_state(entry.author);
                entry.get_removed_id().is_some()
                    && membership_state.is_some_and(|membership_state| {
                        membership_state != MembershipState::Retired
                    })
            }
        };
        let candidates = arrived_entries
            .into_iter()
            .map(|(entry, sender)| Candidate {
                entry,
                member_id: sender.filter(|&sender| roster.is_member(sender)),
            });
        candidates
            .filter(|candidate| candidate.member_id.is_some() || is_admissible(&candidate.entry))
            .collect()
    }
}

/// Stores fragments as version 1 did, under keys that are unique in the import.
pub(super) fn store_fragments(
    groups: impl IntoIterator<Item = (MessageId, Fragments)>,
    next_index: &mut u64,
    database: &mut Database,
) -> StorageResult {
    for (id, fragments) in groups {
        database.put(
            id.get_fragment_prefix().with_integer(*next_index),
            &fragments,
        )?;
        *next_index += 1;
    }
    Ok(())
}
