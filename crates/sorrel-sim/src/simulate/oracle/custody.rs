//! Checks of deletions: releases on the relay and pruning on devices.

use std::collections::BTreeSet;

use sorrel_sync::{CellTrace, DeviceId, RecordId};
use sorrel_wire::{CellId, MailboxId};

use super::{BlobId, CellCounts, DeviceHandle, Oracle, Violation};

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
            if let Some(mailbox_id) = self.untraced_releases.remove(&trace.cell_id) {
                self.check_release(mailbox_id, &[trace.cell_id])?;
            }
        }
        Ok(())
    }

    pub fn record_append(&mut self, mailbox_id: MailboxId, cell_ids: &[CellId]) {
        let (owner, counts) = self.record_replication(mailbox_id, cell_ids);
        self.get_identity_mut(owner).appended.add(counts);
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

    /// The two-holder rule: the owner has the record, or two other devices hold it durably.
    ///
    /// A destroyed holder still counts, because it held the record when it confirmed. A removed
    /// owner is owed nothing.
    pub fn check_release(
        &mut self,
        mailbox_id: MailboxId,
        cell_ids: &[CellId],
    ) -> Result<(), Violation> {
        let owner_id = self.mailbox_owners[&mailbox_id];
        let untraced_ids = cell_ids
            .iter()
            .filter(|id| !self.traced_cells.contains_key(id));
        self.untraced_releases
            .extend(untraced_ids.map(|id| (*id, mailbox_id)));
        let cells = cell_ids.iter().filter_map(|id| self.traced_cells.get(id));
        self.released_cell_count += cells.clone().count() as u64;
        let mut record_ids: Vec<RecordId> =
            cells.flat_map(|cell| cell.record_ids.clone()).collect();
        record_ids.dedup();
        if self.has_removal(owner_id) {
            return Ok(());
        }
        for record_id in record_ids {
            let blob = self.blobs_by_record.get(&record_id).copied();
            let holder_ids = self.find_two_holders(record_id);
            // History that others pruned before the owner joined has had one holder from the start.
            let is_pruned_history = blob.map(|blob| &self.blobs[blob.0]).is_some_and(|blob| {
                blob.is_pruned_anywhere && !blob.recipients.contains(&owner_id)
            });
            let required_count = if is_pruned_history { 1 } else { 2 };
            if holder_ids.len() < required_count
                && !holder_ids.contains(&owner_id)
                && !blob.is_some_and(|blob| self.is_served(owner_id, blob))
            {
                return Err(Violation::UnsafeRelease {
                    owner: self.get_handle(owner_id),
                    blob,
                    holders: holder_ids.iter().map(|id| self.get_handle(*id)).collect(),
                });
            }
        }
        Ok(())
    }

    /// Finds the blobs that `device` holds and that another installation of it wrote. Its app never
    /// sees them, but it can prune them.
    pub fn record_recovered_blobs(&mut self, device: DeviceHandle) {
        for author in self.get_identity(device).installations.clone() {
            if author == device {
                continue;
            }
            for blob in self.installations[author.0].authored_blobs.clone() {
                if self.holds_blob(device, blob) {
                    self.installations[device.0].app.retained_blobs.insert(blob);
                }
            }
        }
    }

    /// Every blob that `device` has seen and no longer holds has reached each member that it knows.
    pub fn check_pruning(&mut self, device: DeviceHandle) -> Result<(), Violation> {
        let mut roster = self.list_roster(device);
        roster.retain(|device_id| !self.has_removal(*device_id));
        for blob in self.get_app(device).retained_blobs.clone() {
            if self.holds_blob(device, blob) {
                continue;
            }
            if let Some(&member_id) = roster.iter().find(|id| !self.is_served(**id, blob)) {
                return Err(Violation::EarlyPrune {
                    device,
                    blob,
                    member: self.get_handle(member_id),
                });
            }
            self.installations[device.0]
                .app
                .retained_blobs
                .remove(&blob);
            self.blobs[blob.0].is_pruned_anywhere = true;
        }
        Ok(())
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

    /// Returns up to two distinct device IDs that hold `record_id` on a disk.
    fn find_two_holders(&mut self, record_id: RecordId) -> Vec<DeviceId> {
        let mut holder_ids = Vec::new();
        for device in (0..self.installations.len()).map(DeviceHandle) {
            let device_id = self.get_device_id(device);
            if holder_ids.len() < 2
                && !holder_ids.contains(&device_id)
                && self.holds_record(device, record_id)
            {
                holder_ids.push(device_id);
            }
        }
        holder_ids
    }
}

impl CellCounts {
    fn add(&mut self, other: Self) {
        self.data_cells += other.data_cells;
        self.control_cells += other.control_cells;
    }
}
