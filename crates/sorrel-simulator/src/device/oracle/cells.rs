//! Who owns each mailbox, what each cell carries, and which cells the relay has confirmed.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use sorrel_sync::{CellTrace, DeviceId, RecordId};
use sorrel_wire::{CellId, MailboxId};

use super::redeposits::Copies;
use super::{BlobId, DeviceHandle, Oracle, Violation};

/// Cells by whether they carry blob data.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CellCounts {
    /// Cells that carry part of a blob.
    pub data_cells: u64,
    /// All others: acknowledgments, status, custody shares, repair requests and keys.
    pub control_cells: u64,
}

#[derive(Default)]
pub(super) struct Cells {
    /// The owner and the epoch of each mailbox.
    pub mailbox_owners: HashMap<MailboxId, (DeviceId, u64)>,
    /// The mailboxes of each device ID, oldest first.
    mailbox_ids: BTreeMap<DeviceId, Vec<MailboxId>>,
    /// Cells that carry records.
    pub traced_cells: HashMap<CellId, TracedCell>,
    /// Released cells that may be copies which their author has not queued yet, with the epoch of
    /// the releasing process.
    pub untraced_releases: HashMap<CellId, (MailboxId, u64)>,
    /// Distinct cells of each copy that have reached a majority of the replicas before a seal, or
    /// their owner.
    replicated_counts: HashMap<(MailboxId, RecordId), usize>,
    pub copies: Copies,
}

#[derive(Default)]
pub(super) struct TracedCell {
    pub record_ids: Vec<RecordId>,
    is_replicated: bool,
}

impl Cells {
    pub fn add_mailbox(&mut self, mailbox_id: MailboxId, owner_id: DeviceId, epoch: u64) {
        if (self.mailbox_owners.insert(mailbox_id, (owner_id, epoch))).is_none() {
            self.mailbox_ids
                .entry(owner_id)
                .or_default()
                .push(mailbox_id);
        }
    }

    pub fn list_mailbox_ids(&self, owner_id: DeviceId) -> &[MailboxId] {
        self.mailbox_ids.get(&owner_id).map_or(&[], Vec::as_slice)
    }

    /// Returns the number of replicated cells of a record in the mailbox of `owner_id` with the most.
    pub fn count_replicated_cells(&self, owner_id: DeviceId, record_id: RecordId) -> usize {
        let mailbox_ids = self.list_mailbox_ids(owner_id).iter();
        let counts = mailbox_ids.filter_map(|id| self.replicated_counts.get(&(*id, record_id)));
        counts.max().copied().unwrap_or(0)
    }

    fn record_replication(&mut self, mailbox_id: MailboxId, cell_ids: &[CellId]) {
        for cell_id in cell_ids {
            if let Some(cell) = self.traced_cells.get_mut(cell_id)
                && !std::mem::replace(&mut cell.is_replicated, true)
            {
                for &record_id in &cell.record_ids {
                    let copy = (mailbox_id, record_id);
                    *self.replicated_counts.entry(copy).or_default() += 1;
                }
            }
        }
    }
}

impl Oracle {
    /// Records the cells that `uploader` is about to append.
    pub fn record_cell_traces(
        &mut self,
        uploader: DeviceHandle,
        traces: Vec<CellTrace>,
    ) -> Result<(), Violation> {
        for trace in traces {
            let record_id = trace.record_id;
            self.record_copy(uploader, &trace)?;
            if let Some(blob) = self.blobs_by_record.get(&record_id)
                && !self.blobs[blob.0].upload.has_cells
            {
                self.blobs[blob.0].upload = self.build_upload_start(uploader, true);
            }
            for cell_id in trace.cell_ids {
                let cell = self.cells.traced_cells.entry(cell_id).or_default();
                if !cell.record_ids.contains(&record_id) {
                    cell.record_ids.push(record_id);
                }
                if let Some((mailbox_id, epoch)) = self.cells.untraced_releases.remove(&cell_id) {
                    self.check_release(mailbox_id, &[cell_id], epoch)?;
                }
            }
        }
        Ok(())
    }

    pub fn record_append(
        &mut self,
        mailbox_id: MailboxId,
        cell_ids: &[CellId],
        is_replicated: bool,
    ) -> Result<(), Violation> {
        // The mailbox of deletion markers has neither cells nor an owner.
        if cell_ids.is_empty() {
            return Ok(());
        }
        if is_replicated {
            self.cells.copies.record_append(cell_ids);
            self.cells.record_replication(mailbox_id, cell_ids);
        }
        let (owner_id, _) = self.cells.mailbox_owners[&mailbox_id];
        let counts = self.classify_cells(cell_ids);
        self.get_identity_mut(owner_id).appended.add(counts);
        let mut blobs = cell_ids.iter().flat_map(|id| self.list_cell_blobs(id));
        blobs.try_for_each(|blob| self.check_leak(owner_id, blob))
    }

    pub fn record_ack(&mut self, mailbox_id: MailboxId, cell_ids: &[CellId]) {
        self.record_cell_removal(cell_ids);
        self.cells.record_replication(mailbox_id, cell_ids);
        let (owner_id, _) = self.cells.mailbox_owners[&mailbox_id];
        let counts = self.classify_cells(cell_ids);
        self.get_identity_mut(owner_id).acked.add(counts);
    }

    /// Records a confirmation, or the answer to a probe, which stands for the append that it saves.
    /// A release alone does not count: `sent` needs an answer from the relay.
    pub fn record_report(&mut self, mailbox_id: MailboxId, cell_ids: &[CellId]) {
        self.cells.record_replication(mailbox_id, cell_ids);
    }

    /// Returns every mailbox of the current ID of `device`, oldest first.
    pub fn list_mailbox_ids(&self, device: DeviceHandle) -> &[MailboxId] {
        self.cells.list_mailbox_ids(self.get_device_id(device))
    }

    pub fn find_mailbox_id(&self, owner: DeviceHandle, epoch: u64) -> Option<MailboxId> {
        let mut mailbox_ids = self.list_mailbox_ids(owner).iter().copied();
        mailbox_ids.find(|id| self.cells.mailbox_owners[id].1 == epoch)
    }

    pub fn get_appended_cells(&self, owner: DeviceHandle) -> CellCounts {
        self.identities[&self.get_device_id(owner)].appended
    }

    pub fn get_acked_cells(&self, owner: DeviceHandle) -> CellCounts {
        self.identities[&self.get_device_id(owner)].acked
    }

    pub fn sum_appended_cells(&self) -> CellCounts {
        let mut total = CellCounts::default();
        (self.identities.values()).for_each(|identity| total.add(identity.appended));
        total
    }

    /// Returns the blobs that a cell carries a part of.
    pub fn list_cell_blobs(&self, cell_id: &CellId) -> impl Iterator<Item = BlobId> {
        let cell = self.cells.traced_cells.get(cell_id).into_iter();
        cell.flat_map(|cell| &cell.record_ids)
            .filter_map(|record_id| self.blobs_by_record.get(record_id).copied())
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
        let count_cells =
            |blob: &super::Blob| self.cells.count_replicated_cells(owner_id, blob.record_id) as u64;
        self.blobs.iter().map(count_cells).sum()
    }

    /// Names a mailbox by its owner and epoch, and a slot by the start of its ID.
    pub fn describe_mailbox(&self, mailbox_id: MailboxId) -> String {
        match self.cells.mailbox_owners.get(&mailbox_id) {
            Some(&(owner_id, epoch)) => format!("{}@{epoch}", self.describe_device_id(owner_id)),
            None => data_encoding::HEXLOWER.encode(&mailbox_id.0[..3]),
        }
    }

    /// Describes cells for the trace.
    pub fn describe_cells(&self, cell_ids: &[CellId]) -> String {
        let blobs = cell_ids.iter().flat_map(|id| self.list_cell_blobs(id));
        let counts = self.classify_cells(cell_ids);
        format!(
            "data_cells={} control_cells={} {:?}",
            counts.data_cells,
            counts.control_cells,
            blobs.collect::<BTreeSet<_>>()
        )
    }
}

impl CellCounts {
    fn add(&mut self, other: Self) {
        self.data_cells += other.data_cells;
        self.control_cells += other.control_cells;
    }
}
