//! Checks of deletions: releases on the relay and pruning on devices.

use std::rc::Rc;

use sorrel_sync::{AppliedRecord, DeviceId, RecordId};
use sorrel_wire::{CellId, MailboxId};

use super::{DeviceHandle, Oracle, RosterView, Violation};

impl Oracle {
    /// The two-holder rule: the owner has the record, or two other members hold it durably.
    ///
    /// `roster` is that of the releasing device when it sent the request. A destroyed holder still
    /// counts, because it held the record when it confirmed. A removed owner is owed nothing.
    pub fn check_release(
        &mut self,
        mailbox_id: MailboxId,
        cell_ids: &[CellId],
        roster: &Rc<RosterView>,
    ) -> Result<(), Violation> {
        let owner_id = self.mailbox_owners[&mailbox_id];
        let untraced_ids = cell_ids
            .iter()
            .filter(|id| !self.traced_cells.contains_key(id));
        self.untraced_releases
            .extend(untraced_ids.map(|id| (*id, (mailbox_id, roster.clone()))));
        let cells = cell_ids.iter().filter_map(|id| self.traced_cells.get(id));
        self.released_cell_count += cells.clone().count() as u64;
        let mut record_ids: Vec<RecordId> =
            cells.flat_map(|cell| cell.record_ids.clone()).collect();
        record_ids.dedup();
        self.released_copies
            .extend(record_ids.iter().map(|id| (owner_id, *id)));
        if roster.is_excluded(owner_id) && !self.is_certain_member(owner_id) {
            return Ok(());
        }
        for record_id in record_ids {
            let blob = self.blobs_by_record.get(&record_id).copied();
            let holder_ids = self.find_two_holders(record_id, roster);
            let required_count = match blob.map(|blob| &self.blobs[blob.0]) {
                // A delayed request. A holder has since learned of the removal, and has pruned.
                Some(blob) if blob.is_pruned_anywhere && self.has_removal(owner_id) => 0,
                // History that others pruned before the owner joined has had one holder from the start.
                Some(blob) if blob.is_pruned_anywhere && !blob.roster.is_member(owner_id) => 1,
                _ => 2,
            };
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
        let roster = self.list_roster(device);
        for blob in self.get_app(device).retained_blobs.clone() {
            // The spool may have a duplicate of a pruned blob, which the device will discard.
            let state = self.find_applied_record(device, self.blobs[blob.0].record_id);
            if state != Some(AppliedRecord::Pruned) && self.holds_blob(device, blob) {
                continue;
            }
            if let Some(&member_id) = roster.iter().find(|id| !self.is_served(**id, blob)) {
                return Err(Violation::EarlyPrune {
                    device,
                    blob,
                    member: self.get_handle(member_id),
                });
            }
            let app = &mut self.installations[device.0].app;
            app.retained_blobs.remove(&blob);
            app.unowed_blobs.insert(blob);
            self.blobs[blob.0].is_pruned_anywhere = true;
        }
        Ok(())
    }

    /// Returns up to two members of `roster` that have applied `record_id` and store its blob.
    fn find_two_holders(&mut self, record_id: RecordId, roster: &RosterView) -> Vec<DeviceId> {
        let mut holder_ids = Vec::new();
        for device in self.iterate_installations() {
            let device_id = self.get_device_id(device);
            if holder_ids.len() < 2
                && !holder_ids.contains(&device_id)
                && roster.is_member(device_id)
                && self.find_applied_record(device, record_id) == Some(AppliedRecord::WithBlob)
            {
                holder_ids.push(device_id);
            }
        }
        holder_ids
    }
}
