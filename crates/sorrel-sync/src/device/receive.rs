//! The path of an incoming cell: decryption, reassembly, and the order in which messages apply.
//!
//! A cell is acked in the commit that stores what it carries. The ack leaves only after that commit
//! has succeeded, so a crash in between causes a redelivery and no loss.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sorrel_wire::frame::Tag;
use sorrel_wire::{Cell, codec};

use super::Device;
use super::reassembly::{FragmentGroups, MessageId, group_fragments};
use super::records::ArrivedRecord;
use crate::database::{Key, PagedScan, Table};
use crate::envelope::{CellKey, Fragment, MessageKind};
use crate::identity::DeviceId;
use crate::link::KeyId;
use crate::message::{Report, Status};
use crate::peer::Standing;
use crate::roster::Entry;
use crate::state::Deferred;
use crate::storage::{Storage, StorageError};
use crate::time::{Backoff, Instant};
use crate::timing::REORDER_TIMEOUT;

/// Most undecryptable cells stored during a drain: twice a default mailbox, whose cells may all
/// come before the roster entry of their sender.
const MAX_DRAINING_UNDECRYPTABLE_CELLS: u64 = 131_072;

/// Most that are kept after a drain. One that is dropped leaves a gap, which repair fills.
const MAX_KEPT_UNDECRYPTABLE_CELLS: u64 = 4096;

/// Most statuses deferred per peer. The newest replaces the others, so dropping one loses nothing.
const MAX_DEFERRED_STATUSES: usize = 4;

/// Most roster entries deferred from introductions. Their sender repeats those that are dropped.
const MAX_DEFERRED_ENTRIES: usize = 4096;

/// Bytes of complete messages above which their records are stored before the next is joined. The
/// last cells of a backlog complete all its large blobs at once.
const MAX_HELD_MESSAGE_BYTES: usize = 8 * 1024 * 1024;

/// Cells decrypted at a time when stored ones are retried.
const RETRY_BATCH_CELLS: usize = 1024;

pub(super) struct KeyringEntry {
    /// `None` for the introduction key, which every member has.
    sender: Option<DeviceId>,
    link_key_id: Option<KeyId>,
    key: CellKey,
}

impl<S: Storage> Device<S> {
    pub(super) fn receive_pushes(
        &mut self,
        pushes: Vec<(Tag, Vec<Cell>)>,
    ) -> Result<(), StorageError> {
        let mut cells = Vec::new();
        let mut acks = BTreeMap::<_, (Vec<_>, usize)>::new();
        for (tag, pushed_cells) in pushes {
            let (cell_ids, credit_cells) = acks.entry(tag).or_default();
            cell_ids.extend(pushed_cells.iter().map(|cell| cell.id));
            // Only members' cells earn credit in a mailbox that a removed device can write to.
            *credit_cells += match self.subscriptions.is_limited(tag) {
                true => pushed_cells
                    .iter()
                    .filter(|cell| self.is_from_member(cell))
                    .count(),
                false => pushed_cells.len(),
            };
            cells.extend(pushed_cells);
        }
        for (tag, (cell_ids, credit_cells)) in acks {
            self.session.queue_ack(tag, &cell_ids, credit_cells);
        }

        self.subscriptions.is_emptying_spool = false;
        let (mut records, undecryptable_cells) = self.open_cells(cells)?;
        for cell in undecryptable_cells {
            self.store_undecryptable(&cell)?;
        }
        if !self.is_drained() {
            return self.spool_records(records);
        }
        if self.apply_spool_step(&mut records)? {
            return Ok(());
        }
        self.merge_deferred_entries()?;
        self.store_spooled_records(records)?;
        self.apply_unchecked_orphans()?;
        self.finish_removals()?;
        self.apply_deferred_messages()?;
        if let Some(drain_start) = self.subscriptions.drain_start.take() {
            self.reconnect_backoff = Backoff::default();
            self.gaps.is_drain_complete = true;
            self.sweep_fragments(drain_start)?;
            self.trim_undecryptable()?;
        }
        Ok(())
    }

    /// Opens the stored cells that a new roster entry has brought the key for.
    pub(super) fn retry_undecryptable(&mut self) -> Result<(), StorageError> {
        let mut scan = PagedScan::<Cell>::with_prefix(Key::new(Table::Undecryptable));
        let mut is_finished = self.state.core.undecryptable.stored_count == 0;
        while !is_finished {
            let mut cells = Vec::new();
            while !is_finished && cells.len() < RETRY_BATCH_CELLS {
                match scan.read_next(&mut self.database)? {
                    Some((key, cell)) if self.decrypt_cell(&cell).is_some() => {
                        self.delete_undecryptable(key)?;
                        self.unchecked_cell_count = self.unchecked_cell_count.saturating_sub(1);
                        cells.push(cell);
                    }
                    Some(_) => {}
                    None => is_finished = true,
                }
            }
            let (records, _) = self.open_cells(cells)?;
            // They are in random order too. The spool is emptied later in this commit.
            self.spool_records(records)?;
        }
        Ok(())
    }

    /// Counts a cell or message that decrypts and is invalid. It may have been a record, so the
    /// members are asked for their heads.
    pub(super) fn reject_message(&mut self) {
        self.counters.invalid_records += 1;
        self.request_restore_check(REORDER_TIMEOUT);
    }

    /// Defers the control messages in `cells`. Returns their records and the undecryptable cells.
    fn open_cells(
        &mut self,
        cells: Vec<Cell>,
    ) -> Result<(Vec<ArrivedRecord>, Vec<Cell>), StorageError> {
        let (mut fragments, mut undecryptable_cells) = (Vec::new(), Vec::new());
        for cell in cells {
            match self.decrypt_cell(&cell) {
                Some((sender, plaintext)) => {
                    fragments.extend(self.accept_fragment(sender, plaintext))
                }
                None => undecryptable_cells.push(cell),
            }
        }
        let mut groups = group_fragments(fragments);
        if !self.is_drained() {
            self.spool_fragments(&mut groups)?;
        }
        Ok((self.open_messages(groups)?, undecryptable_cells))
    }

    /// Stores the fragments of incomplete messages, defers control messages, and returns records.
    pub(super) fn open_messages(
        &mut self,
        groups: FragmentGroups,
    ) -> Result<Vec<ArrivedRecord>, StorageError> {
        let (mut records, mut held_bytes) = (Vec::new(), 0);
        for (id @ MessageId { sender, kind, .. }, pieces) in groups {
            if held_bytes > MAX_HELD_MESSAGE_BYTES {
                self.store_records(std::mem::take(&mut records), false)?;
                held_bytes = 0;
            }
            let Some(content) = self.merge_pieces(id, pieces)? else {
                continue;
            };
            held_bytes += content.len();
            #[cfg(feature = "simulation")]
            let content = self.simulation.distort_plaintext(content);
            let is_valid = match kind {
                MessageKind::Records => self.parse_records(sender, content, &mut records).is_some(),
                MessageKind::Status => codec::decode(&content)
                    .map(|status| {
                        (self.state.deferred).push_status(sender, status, self.timers.now)
                    })
                    .is_ok(),
                MessageKind::Introduction => codec::decode(&content)
                    .map(|entries| self.state.deferred.push_entries(entries))
                    .is_ok(),
            };
            if !is_valid {
                self.reject_message();
            }
        }
        Ok(records)
    }

    /// Returns the fragment with its sender. An introduction counts as from this device itself.
    fn accept_fragment(
        &mut self,
        sender: Option<DeviceId>,
        plaintext: Bytes,
    ) -> Option<(DeviceId, Fragment)> {
        #[cfg(feature = "simulation")]
        let plaintext = self.simulation.distort_plaintext(plaintext);
        let has_matching_key = |fragment: &Fragment| {
            (fragment.header.kind == MessageKind::Introduction) == sender.is_none()
        };
        let Some(fragment) = Fragment::parse(plaintext).filter(has_matching_key) else {
            self.reject_message();
            return None;
        };
        let is_data = fragment.header.kind == MessageKind::Records;
        self.counters.data_cells_received += u64::from(is_data);
        self.counters.control_cells_received += u64::from(!is_data);
        if let Some(sender) = sender {
            if is_data && !self.expects_records_from(sender) {
                return None;
            }
            self.record_sign_of_life(sender, is_data);
            if !fragment.report.is_empty() {
                match codec::decode(&fragment.report) {
                    Ok(report) => self.state.deferred.push_report(sender, report),
                    Err(_) => self.reject_message(),
                }
            }
        }
        Some((sender.unwrap_or(self.identity.device_id), fragment))
    }

    /// Returns false for a removed device once every record that its removal keeps has arrived. It
    /// could otherwise fill the storage with orphans.
    fn expects_records_from(&self, sender: DeviceId) -> bool {
        let stream = self.state.streams.get(&sender);
        !matches!(self.state.peers[&sender].standing, Standing::Removed { .. })
            || stream.is_some_and(|stream| stream.count_missing_records() > 0)
    }

    fn decrypt_cell(&mut self, cell: &Cell) -> Option<(Option<DeviceId>, Bytes)> {
        if self.keyring.is_empty() {
            self.keyring = self.build_keyring();
        }
        let mut entries = self.keyring.iter().enumerate();
        let (index, plaintext) =
            entries.find_map(|(index, entry)| Some((index, entry.key.open(cell)?)))?;
        self.keyring[..=index].rotate_right(1);
        let entry = &self.keyring[0];
        if let Some(sender) = entry.sender {
            let link = &mut self.state.get_peer_mut(sender).link;
            link.restart_retention(entry.link_key_id, self.timers.now);
        }
        Some((entry.sender, plaintext))
    }

    fn is_from_member(&mut self, cell: &Cell) -> bool {
        let sender = self.decrypt_cell(cell).and_then(|(sender, _)| sender);
        sender.is_some_and(|sender| self.state.roster.is_member(sender))
    }

    fn build_keyring(&self) -> Vec<KeyringEntry> {
        let peers = self
            .state
            .peers
            .iter()
            .filter(|(_, peer)| peer.standing != Standing::Retired);
        let link_secrets = peers.flat_map(|(&peer_id, peer)| {
            peer.link
                .iterate_secrets()
                .map(move |(key_id, secret)| (Some(peer_id), key_id, secret))
        });
        link_secrets
            .chain([(None, None, &self.identity.card.introduction_secret)])
            .map(|(sender, link_key_id, secret)| KeyringEntry {
                sender,
                link_key_id,
                key: CellKey::new(secret, self.identity.device_id),
            })
            .collect()
    }

    fn apply_deferred_messages(&mut self) -> Result<(), StorageError> {
        if self.state.deferred.statuses.is_empty() && self.state.deferred.reports.is_empty() {
            return Ok(());
        }
        let mut statuses = std::mem::take(&mut self.state.deferred.statuses);
        let reports = std::mem::take(&mut self.state.deferred.reports);
        statuses.sort_by_key(|(_, status)| status.counter);
        for (sender, mut status) in statuses {
            self.apply_history_seqs(sender, &status);
            if self.is_exchanging_with(sender) {
                self.apply_status(sender, status)?;
            } else if self.state.peers[&sender].standing
                == (Standing::Removed {
                    since: self.timers.now,
                })
            {
                // It may have released cells as a member, and only this status names them. Its
                // aggregates could make this device prune records that a member lacks.
                for summary in &mut status.report.summaries {
                    summary.lags = None;
                }
                self.apply_report(sender, &status.report)?;
            } else if !self.is_member() && self.state.roster.is_member(sender) {
                // A member that still writes to this device may lack the entry that removed it.
                let has_other_roster =
                    status.report.roster_digest != self.state.roster.get_digest();
                self.state.get_peer_mut(sender).exchange.owes_notice |= has_other_roster;
            }
        }
        for (sender, report) in reports {
            if self.is_exchanging_with(sender) {
                self.apply_report(sender, &report)?;
                self.offer_link_key(sender);
            }
        }
        Ok(())
    }

    fn is_exchanging_with(&self, peer_id: DeviceId) -> bool {
        self.is_member() && self.state.peers[&peer_id].is_recipient()
    }

    fn store_undecryptable(&mut self, cell: &Cell) -> Result<(), StorageError> {
        self.unchecked_cell_count += 1;
        let counters = &mut self.state.core.undecryptable;
        if counters.stored_count < MAX_DRAINING_UNDECRYPTABLE_CELLS {
            let key = Key::new(Table::Undecryptable).with_integer(counters.next_index);
            self.database.put(key, cell)?;
            counters.stored_count += 1;
            counters.next_index += 1;
        }
        self.timers.start(&mut counters.check_due, REORDER_TIMEOUT);
        Ok(())
    }

    fn trim_undecryptable(&mut self) -> Result<(), StorageError> {
        let mut scan = PagedScan::<Cell>::with_prefix(Key::new(Table::Undecryptable));
        // A device that waits to be added has no member's key yet, so any cell may be a record.
        while self.state.core.undecryptable.stored_count > MAX_KEPT_UNDECRYPTABLE_CELLS
            && self.state.get_roster_length() > 0
            && let Some((key, _)) = scan.read_next(&mut self.database)?
        {
            self.delete_undecryptable(key)?;
        }
        Ok(())
    }

    fn delete_undecryptable(&mut self, key: Key) -> Result<(), StorageError> {
        self.state.core.undecryptable.stored_count -= 1;
        self.database.delete(key)
    }
}

impl Deferred {
    pub(super) fn has_entries(&self) -> bool {
        let mut statuses = self.statuses.iter();
        !self.introduced_entries.is_empty()
            || statuses.any(|(_, status)| !status.roster_entries.is_empty())
    }

    fn push_status(&mut self, sender: DeviceId, status: Status, now: Instant) {
        if self.statuses.is_empty() {
            self.received_at = now;
        }
        self.statuses.push((sender, status));
        let from_sender = self
            .statuses
            .iter()
            .enumerate()
            .filter(|(_, (id, _))| *id == sender);
        if from_sender.clone().count() > MAX_DEFERRED_STATUSES
            && let Some((oldest_index, _)) =
                from_sender.min_by_key(|(_, (_, status))| status.counter)
        {
            self.statuses.remove(oldest_index);
        }
    }

    fn push_report(&mut self, sender: DeviceId, report: Report) {
        // The acknowledgment ranks first: the sender does not repeat it, and a newer report may have
        // had no room for the sender's own stream.
        let rank_report = |report: &Report| {
            [false, true].map(|is_own_stream| {
                let summaries = report.summaries.iter();
                summaries
                    .filter(|summary| (summary.author == sender) == is_own_stream)
                    .map(|summary| u128::from(summary.head.seq))
                    .sum::<u128>()
            })
        };
        if self
            .reports
            .get(&sender)
            .is_none_or(|known| rank_report(known) <= rank_report(&report))
        {
            self.reports.insert(sender, report);
        }
    }

    fn push_entries(&mut self, entries: Vec<Entry>) {
        let mut known_ids: BTreeSet<_> = self
            .introduced_entries
            .iter()
            .map(Entry::compute_id)
            .collect();
        let room = MAX_DEFERRED_ENTRIES.saturating_sub(known_ids.len());
        let new_entries = entries
            .into_iter()
            .filter(|entry| entry.is_within_limits() && known_ids.insert(entry.compute_id()));
        self.introduced_entries.extend(new_entries.take(room));
    }
}
