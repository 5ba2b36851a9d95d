//! Applies what the mailboxes of version 1 held, under that version's rules: first the roster, then
//! the records that it leaves valid.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use sorrel_wire::{Cell, codec};

use super::formats::{self as v1, PayloadCopy, decode_prefix};
use super::roster::{Candidate, Entry, Membership, Roster as OldRoster};
use crate::context::Context;
use crate::database::{Database, Key, PagedScan, Table};
use crate::envelope::{CellKey, Fragment, MessageKind};
use crate::history::{History, Marks, Origin, StoredRecord, take_record};
use crate::identity::{Card, DeviceId, Identity, Secret};
use crate::message::RecordCopy;
use crate::reassembly::{FragmentGroups, Fragments, MessageId, insert_fragment};
use crate::record::RecordId;
use crate::roster::Roster;
use crate::storage::StorageResult;

/// Cells that are opened, and blob bytes that are stored, at a time.
const BATCH_CELLS: usize = 1024;
const BATCH_BYTES: usize = 1024 * 1024;

/// Version 1's kind of an introduction has the number of this one.
const INTRODUCTION_KIND: MessageKind = MessageKind::Transfer;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Backlog {
    /// The roster.
    pub entries: Vec<Entry>,
    /// Entries that have arrived, each with the sender of its status.
    arrived_entries: Vec<(Entry, Option<DeviceId>)>,
    /// Positions that a peer has named, each with whether that acknowledges it.
    pub claims: Vec<(DeviceId, RecordId, bool)>,
    full_status_sender_ids: BTreeSet<DeviceId>,
    pub link_secrets: BTreeMap<DeviceId, Vec<Secret>>,
    /// Members whose removal this device has decided and not written.
    pub removed_ids: BTreeSet<DeviceId>,
    /// Removed devices whose cells are no longer decrypted.
    pub retired_ids: BTreeSet<DeviceId>,
    /// Makes the keys of cells and of fragments unique.
    pub next_index: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ImportedRecord {
    pub record: StoredRecord,
    pub payload: Bytes,
    /// It had arrived before any removal of its author, so it stays valid.
    pub is_accepted: bool,
}

impl Backlog {
    pub fn new(next_index: u64) -> Self {
        Self {
            next_index,
            ..Self::default()
        }
    }

    /// Lists the devices of the roster, each with whether this device counts it as a member.
    pub fn list_devices(&self) -> Vec<(Card, bool)> {
        let roster = OldRoster::from_stored(self.entries.clone());
        let devices = roster
            .iterate_devices()
            .filter_map(|(device_id, membership)| {
                let is_member =
                    membership == Membership::Member && !self.removed_ids.contains(&device_id);
                Some((roster.get_card(device_id)?.clone(), is_member))
            });
        devices.collect()
    }

    pub fn add_deferred(&mut self, deferred: v1::Deferred) {
        self.arrived_entries.extend(
            deferred
                .introduced_entries
                .into_iter()
                .map(|entry| (entry, None)),
        );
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

    /// Applies all that is stored, and empties the import's tables. The mailboxes are drained.
    pub fn apply(
        &mut self,
        identity: &Identity,
        roster: &mut Roster,
        history: &mut History,
        context: &mut Context,
    ) -> StorageResult {
        let mut old_roster = OldRoster::from_stored(std::mem::take(&mut self.entries));
        loop {
            let device_count = old_roster.iterate_devices().count();
            self.open_cells(identity, &old_roster, &mut context.database)?;
            self.open_messages(identity.device_id, &mut context.database)?;
            let candidates = self.take_candidates(&old_roster);
            self.removed_ids
                .extend(old_roster.merge_backlog(identity, candidates));
            // New devices may have sent some of the remaining cells.
            if old_roster.iterate_devices().count() == device_count {
                break;
            }
        }
        self.entries = old_roster.get_entries().to_vec();
        self.link_secrets.clear();
        roster.list_imported_devices(self.list_devices().into_iter());
        for table in [Table::ImportedCell, Table::Fragment] {
            context.database.delete_table(table)?;
        }
        let valid_seqs = self.store_records(&old_roster, roster, history, context)?;
        self.record_claims(
            &old_roster,
            &valid_seqs,
            roster,
            history,
            &mut context.database,
        )
    }

    fn add_status(&mut self, sender: DeviceId, status: v1::Status) {
        self.arrived_entries.extend(
            status
                .roster_entries
                .into_iter()
                .map(|entry| (entry, Some(sender))),
        );
        self.claims.extend(
            status
                .history_heads
                .into_iter()
                .map(|head| (sender, head, false)),
        );
        self.full_status_sender_ids
            .extend(status.is_full.then_some(sender));
        self.add_report(sender, status.report);
    }

    fn add_report(&mut self, sender: DeviceId, report: v1::Report) {
        self.claims.extend(
            report
                .summaries
                .into_iter()
                .map(|(head, _)| (sender, head, true)),
        );
    }

    /// Replaces each cell that a known key opens by its fragment.
    fn open_cells(
        &mut self,
        identity: &Identity,
        roster: &OldRoster,
        database: &mut Database,
    ) -> StorageResult {
        // An introduction counts as from this device itself.
        let own_id = identity.device_id;
        let mut keys = vec![(
            own_id,
            CellKey::new(&identity.card.introduction_secret, own_id),
        )];
        for (peer_id, _) in roster
            .iterate_devices()
            .filter(|(id, _)| *id != own_id && !self.retired_ids.contains(id))
        {
            let identity_secret = roster
                .get_card(peer_id)
                .map(|card| identity.derive_shared_secret(card));
            let secrets = self
                .link_secrets
                .get(&peer_id)
                .into_iter()
                .flatten()
                .chain(&identity_secret);
            keys.extend(secrets.map(|secret| (peer_id, CellKey::new(secret, own_id))));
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
                (fragment.header.kind == INTRODUCTION_KIND) == (sender == own_id)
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

    /// Replaces the fragments of each complete message by its contents.
    fn open_messages(&mut self, own_id: DeviceId, database: &mut Database) -> StorageResult {
        let (mut start, end) = (
            Key::new(Table::Fragment),
            Key::new(Table::Fragment).get_prefix_end(),
        );
        while let Some((key, _)) = database.scan::<Fragments>(start, end, 1)?.pop()
            && let Some(id) = MessageId::from_fragment_key(&key)
        {
            let prefix = id.get_fragment_prefix();
            start = prefix.get_prefix_end();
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
                MessageKind::Original => {
                    for record in parse_records(content, own_id).unwrap_or_default() {
                        record.save(database)?;
                    }
                }
                MessageKind::Status => decode_prefix(&content)
                    .into_iter()
                    .for_each(|status| self.add_status(id.sender, status)),
                INTRODUCTION_KIND => {
                    let entries: Vec<Entry> = decode_prefix(&content).unwrap_or_default();
                    self.arrived_entries
                        .extend(entries.into_iter().map(|entry| (entry, None)));
                }
            }
        }
        Ok(())
    }

    /// A member passes on every entry. From anyone else, the only entry taken of a device that is known
    /// to be removed is a timely removal of its own.
    fn take_candidates(&mut self, roster: &OldRoster) -> Vec<Candidate> {
        let is_admissible = |entry: &Entry| match roster.get_membership(entry.author) {
            None | Some(Membership::Member) => true,
            Some(_) => {
                entry.get_removed_id().is_some() && !self.retired_ids.contains(&entry.author)
            }
        };
        let candidates = self
            .arrived_entries
            .drain(..)
            .map(|(entry, sender)| Candidate {
                entry,
                member_id: sender.filter(|&sender| roster.is_member(sender)),
            });
        candidates
            .filter(|candidate| candidate.member_id.is_some() || is_admissible(&candidate.entry))
            .collect()
    }

    /// Stores the valid records. Returns the last valid one of each device that is no member.
    fn store_records(
        &self,
        old_roster: &OldRoster,
        roster: &Roster,
        history: &mut History,
        context: &mut Context,
    ) -> StorageResult<BTreeMap<DeviceId, u64>> {
        let mut valid_seqs = BTreeMap::new();
        for (author, _) in old_roster
            .iterate_devices()
            .filter(|&(id, _)| !old_roster.is_member(id))
        {
            let heads = old_roster
                .iterate_cutoffs(author)
                .flat_map(|cutoff| &cutoff.heads);
            valid_seqs.insert(author, heads.map(|head| head.seq).max().unwrap_or(0));
        }
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while let Some((_, imported)) = context
            .database
            .take_first::<ImportedRecord>(Key::new(Table::ImportedRecord))?
        {
            let RecordId { author, position } = imported.record.id;
            let is_valid = old_roster.get_card(author).is_some()
                && valid_seqs
                    .get(&author)
                    .is_none_or(|&seq| position.seq <= seq);
            if is_valid || imported.is_accepted {
                batch_bytes += imported.payload.len() + size_of::<StoredRecord>();
                batch.push((imported.record, imported.payload));
            }
            if batch_bytes >= BATCH_BYTES {
                history.store_records(std::mem::take(&mut batch), roster, context)?;
                batch_bytes = 0;
            }
        }
        history.store_records(batch, roster, context)?;
        Ok(valid_seqs)
    }

    /// Makes the device wait for what the statuses and the removals have named.
    fn record_claims(
        &mut self,
        old_roster: &OldRoster,
        valid_seqs: &BTreeMap<DeviceId, u64>,
        roster: &Roster,
        history: &mut History,
        database: &mut Database,
    ) -> StorageResult {
        for (_, entry) in old_roster.iterate_valid_entries() {
            if let Some(cutoff) = entry.get_cutoff() {
                let heads = cutoff
                    .heads
                    .iter()
                    .filter(|head| head.seq <= cutoff.awaited_seq);
                self.claims.extend(heads.map(|&position| {
                    (
                        entry.author,
                        RecordId {
                            author: cutoff.target,
                            position,
                        },
                        false,
                    )
                }));
            }
        }
        for (sender, id, is_acknowledged) in std::mem::take(&mut self.claims) {
            let is_valid = old_roster.get_card(id.author).is_some()
                && valid_seqs
                    .get(&id.author)
                    .is_none_or(|&seq| id.position.seq <= seq);
            if is_valid
                && let Some(branch_id) =
                    history.record_claim(id, sender, is_acknowledged, database)?
                && is_acknowledged
                && roster.is_member(sender)
            {
                history.raise_marks(branch_id, sender, Marks::from_acknowledged(id.position.seq));
            }
        }
        let has_heads = self
            .full_status_sender_ids
            .iter()
            .any(|&id| old_roster.get_membership(id) != Some(Membership::Void));
        if has_heads && !history.has_heads() {
            history.accept_heads(false, database)?;
        }
        Ok(())
    }
}

impl ImportedRecord {
    pub fn save(&self, database: &mut Database) -> StorageResult {
        let key = self.record.get_key(Table::ImportedRecord);
        if self.is_accepted || database.storage.get(&key)?.is_none() {
            database.put(key, self)?;
        }
        Ok(())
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

/// A header without its blob is dropped: the gap ends in a repair or in a loss report.
fn parse_records(mut content: Bytes, own_id: DeviceId) -> Option<Vec<ImportedRecord>> {
    let mut payloads = &content[..];
    let batch: v1::RecordBatch = codec::decode_next(&mut payloads).ok()?;
    content.advance(content.len() - payloads.len());
    let mut records = Vec::new();
    for (header, payload, share) in batch.records {
        if let PayloadCopy::Attached(payload_salt) = payload {
            let copy = RecordCopy {
                header,
                payload_salt,
                share,
            };
            let (record, payload) = take_record(copy, &mut content, Origin::Holder, own_id)?;
            records.push(ImportedRecord {
                record,
                payload,
                is_accepted: false,
            });
        }
    }
    Some(records)
}
