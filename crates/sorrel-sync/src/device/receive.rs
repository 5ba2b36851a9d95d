//! The path of an incoming cell: decryption, reassembly, and the order in which messages apply.
//!
//! A cell is acked in the commit that stores what it carries. The ack leaves only after that commit
//! has succeeded, so a crash in between causes a redelivery and no loss.

use std::collections::BTreeMap;

use bytes::Bytes;
use sorrel_wire::frame::Tag;
use sorrel_wire::{Cell, codec};

use super::Device;
use super::reassembly::{FragmentGroups, MessageId, group_fragments};
use super::records::ArrivedRecord;
use crate::envelope::{Fragment, MessageKind};
use crate::identity::DeviceId;
use crate::peer::Standing;
use crate::storage::{Storage, StorageError};
use crate::time::Backoff;
use crate::timing::REORDER_TIMEOUT;

/// Bytes of complete messages above which their records are stored before the next is joined. The
/// last cells of a backlog complete all its large blobs at once.
const MAX_HELD_MESSAGE_BYTES: usize = 8 * 1024 * 1024;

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
        // A status can name the head of a branch that waits below skipped history.
        if (self.state.streams.values()).any(|stream| stream.has_unchecked_orphans) {
            self.apply_unchecked_orphans()?;
        }
        if let Some(drain_start) = self.subscriptions.drain_start.take() {
            self.reconnect_backoff = Backoff::default();
            self.gaps.is_drain_complete = true;
            self.sweep_fragments(drain_start)?;
            self.trim_undecryptable()?;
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
    pub(super) fn open_cells(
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
                MessageKind::Status => match codec::decode(&content) {
                    Ok(status) => {
                        (self.state.deferred).push_status(sender, status, self.timers.now);
                        true
                    }
                    Err(_) => false,
                },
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

    fn is_from_member(&mut self, cell: &Cell) -> bool {
        let sender = self.decrypt_cell(cell).and_then(|(sender, _)| sender);
        sender.is_some_and(|sender| self.state.roster.is_member(sender))
    }
}
