//! What each cell on the relay carries, and which cells have reached a majority of the replicas.

use std::collections::BTreeSet;

use sorrel_sync::{CellTrace, RecordId};
use sorrel_wire::{CellId, MailboxId};

use super::{BlobId, DeviceHandle, Oracle, Violation};

/// Cells by whether they carry blob data.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CellCounts {
    /// Cells that carry part of a blob.
    pub data_cells: u64,
    /// All others: acknowledgments, status, custody shares, repair requests, roster and keys.
    pub control_cells: u64,
}

#[derive(Default)]
pub(super) struct TracedCell {
    pub record_ids: Vec<RecordId>,
    is_replicated: bool,
}

impl Oracle {
    pub fn record_cell_traces(&mut self, traces: Vec<CellTrace>) -> Result<(), Violation> {
        for trace in traces {
            let Some(record_id) = trace.record else {
                continue;
            };
            let cell = self.traced_cells.entry(trace.cell_id).or_default();
            if !cell.record_ids.contains(&record_id) {
                cell.record_ids.push(record_id);
            }
            if let Some((mailbox_id, roster)) = self.untraced_releases.remove(&trace.cell_id) {
                self.check_release(mailbox_id, &[trace.cell_id], &roster)?;
            }
        }
        Ok(())
    }

    pub fn record_append(
        &mut self,
        mailbox_id: MailboxId,
        cell_ids: &[CellId],
    ) -> Result<(), Violation> {
        let (owner, counts) = self.record_replication(mailbox_id, cell_ids);
        self.get_identity_mut(owner).appended.add(counts);
        let mut blobs = cell_ids.iter().flat_map(|id| self.list_cell_blobs(id));
        blobs.try_for_each(|blob| self.check_leak(owner, blob))
    }

    pub fn record_ack(&mut self, mailbox_id: MailboxId, cell_ids: &[CellId]) {
        let (owner, counts) = self.record_replication(mailbox_id, cell_ids);
        self.get_identity_mut(owner).acked.add(counts);
    }

    /// A probe's answer stands for the append that it saves, which the relay would confirm. The
    /// release alone does not count: `sent` needs an answer from the relay.
    pub fn record_reported_tombstones(&mut self, mailbox_id: MailboxId, cell_ids: &[CellId]) {
        self.record_replication(mailbox_id, cell_ids);
    }

    pub fn get_appended_cells(&self, owner: DeviceHandle) -> CellCounts {
        self.get_identity(owner).appended
    }

    pub fn get_acked_cells(&self, owner: DeviceHandle) -> CellCounts {
        self.get_identity(owner).acked
    }

    pub fn sum_appended_cells(&self) -> CellCounts {
        let counts = self.identities.values().map(|identity| identity.appended);
        CellCounts {
            data_cells: counts.clone().map(|counts| counts.data_cells).sum(),
            control_cells: counts.map(|counts| counts.control_cells).sum(),
        }
    }

    /// Returns the blobs that a cell carries a part of.
    pub fn list_cell_blobs(&self, cell_id: &CellId) -> impl Iterator<Item = BlobId> {
        let cell = self.traced_cells.get(cell_id).into_iter();
        cell.flat_map(|cell| &cell.record_ids)
            .filter_map(|record_id| self.blobs_by_record.get(record_id).copied())
    }

    pub fn is_record_cell(&self, cell_id: &CellId) -> bool {
        self.traced_cells.contains_key(cell_id)
    }

    pub fn classify_cells(&self, cell_ids: &[CellId]) -> CellCounts {
        let carries_data = |id: &&CellId| self.list_cell_blobs(id).next().is_some();
        let data_cells = cell_ids.iter().filter(carries_data).count() as u64;
        CellCounts {
            data_cells,
            control_cells: cell_ids.len() as u64 - data_cells,
        }
    }

    /// Counts the cells of blobs that have reached the mailboxes of `owner`, without replays.
    pub fn count_distinct_data_cells(&self, owner: DeviceHandle) -> u64 {
        let owner_id = self.get_device_id(owner);
        let copies = self.blobs.iter().map(|blob| (owner_id, blob.record_id));
        let cell_counts = copies.filter_map(|copy| self.replicated_cells.get(&copy));
        cell_counts.sum::<usize>() as u64
    }

    /// Describes cells for the trace.
    pub fn describe_cells(&self, mailbox_id: MailboxId, cell_ids: &[CellId]) -> String {
        let owner = self.get_handle(self.mailbox_owners[&mailbox_id]);
        let mailbox_ids = self.list_mailbox_ids(owner);
        let generation = mailbox_ids.iter().take_while(|id| **id != mailbox_id);
        let blobs = cell_ids.iter().flat_map(|id| self.list_cell_blobs(id));
        let counts = self.classify_cells(cell_ids);
        format!(
            "mailbox={owner:?}#{} data_cells={} control_cells={} {:?}",
            generation.count(),
            counts.data_cells,
            counts.control_cells,
            blobs.collect::<BTreeSet<_>>()
        )
    }

    fn record_replication(
        &mut self,
        mailbox_id: MailboxId,
        cell_ids: &[CellId],
    ) -> (DeviceHandle, CellCounts) {
        let owner_id = self.mailbox_owners[&mailbox_id];
        for cell_id in cell_ids {
            if let Some(cell) = self.traced_cells.get_mut(cell_id)
                && !std::mem::replace(&mut cell.is_replicated, true)
            {
                for &record_id in &cell.record_ids {
                    *self
                        .replicated_cells
                        .entry((owner_id, record_id))
                        .or_default() += 1;
                }
            }
        }
        (self.get_handle(owner_id), self.classify_cells(cell_ids))
    }
}

impl CellCounts {
    fn add(&mut self, other: Self) {
        self.data_cells += other.data_cells;
        self.control_cells += other.control_cells;
    }
}
