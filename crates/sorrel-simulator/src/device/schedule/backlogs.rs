//! The operations that only [`Profile::Backlog`](super::Profile::Backlog) has.

use rand::RngExt;
use rand::seq::SliceRandom;
use sorrel_sync::{BlobState, DeviceError};
use sorrel_workload::generate_payload;

use super::{Schedule, choose};
use crate::device::faults::FaultRates;
use crate::device::oracle::{BlobId, DeviceHandle};
use crate::device::relay::RelayLimits;
use crate::device::script::{LOW_MEMORY_BLOB_BYTES, ProcessKind};
use crate::device::simulation::Presence;
use crate::engine::time::SECOND;

/// A schedule sends no backlog or large blob beyond this many bytes, which bounds its time.
pub(super) const MAX_BULK_BYTES: u32 = 4_000_000;

impl Schedule {
    pub(super) fn send_backlog(&mut self, sender: DeviceHandle) -> Result<(), DeviceError> {
        let recipient = self.choose_device().filter(|device| *device != sender);
        let Some(recipient) = recipient.filter(|_| self.bulk_bytes < MAX_BULK_BYTES) else {
            return Ok(());
        };
        self.send_backlog_to(sender, recipient)
    }

    /// Sends hundreds of blobs of several cells and then a larger one to a sleeping device, which
    /// drains its mailbox while the upload of that one is interrupted.
    fn send_backlog_to(
        &mut self,
        sender: DeviceHandle,
        recipient: DeviceHandle,
    ) -> Result<(), DeviceError> {
        self.simulation.set_presence(recipient, Presence::Asleep);
        self.simulation.set_presence(sender, Presence::Online);
        self.set_mailbox_quota(RelayLimits::default().mailbox_quota_cells);
        for _ in 0..self.rng.random_range(300..700) {
            let blob_bytes = self.rng.random_range(1000..4000);
            self.send_bulk_blob(sender, blob_bytes)?;
        }
        self.simulation.run_for(20 * SECOND);
        if self.simulation.relay.find_model().is_some() && self.rng.random_ratio(3, 4) {
            let stored = self.simulation.count_stored_cells(recipient);
            let room_cells = self.rng.random_range(10..100);
            self.set_mailbox_quota(stored.data_cells as usize + room_cells);
        }
        let blob_bytes = self.rng.random_range(100_000..300_000);
        let blob = self.send_bulk_blob(sender, blob_bytes)?;
        let upload_time = choose(&mut self.rng, &[SECOND / 10, 10 * SECOND]);
        (self.simulation).run_for(upload_time.mul_f64(self.rng.random()));
        self.simulation.set_presence(sender, Presence::Asleep);

        self.drain_backlog(recipient);
        self.set_mailbox_quota(RelayLimits::default().mailbox_quota_cells);
        // A sender that stays online soon names the blob in a status, which would lead to its repair.
        self.simulation.set_presence(sender, Presence::Online);
        let deadline = self.simulation.get_now() + 20 * SECOND;
        while self.simulation.get_blob_state(blob) == BlobState::Queued
            && self.simulation.get_now() < deadline
        {
            self.simulation.run_for(SECOND / 10);
        }
        self.simulation.set_presence(sender, Presence::Asleep);
        if self.rng.random_ratio(3, 4) {
            self.simulation.set_presence(recipient, Presence::Online);
            self.simulation.run_for(5 * SECOND);
        }
        Ok(())
    }

    /// Ends a run with a backlog in a converged group. Amid other faults, a repair usually hides the
    /// loss of acked fragments.
    pub(super) fn check_final_backlog(&mut self) {
        let mut members = self.list_synced_devices();
        members.shuffle(&mut self.rng);
        let [sender, recipient, ref others @ ..] = members[..] else {
            return;
        };
        self.simulation.set_presences(others, Presence::Asleep);
        if let Err(error) = self.send_backlog_to(sender, recipient) {
            self.simulation.fail(format_args!("final backlog: {error}"));
        }
        self.simulation.stop_faults();
        self.simulation.run_until_converged_with_removals();
    }

    /// Sends a blob that a low-memory process cannot hold.
    pub(super) fn send_large_blob(&mut self, sender: DeviceHandle) -> Result<(), DeviceError> {
        if self.bulk_bytes >= MAX_BULK_BYTES {
            return Ok(());
        }
        let blob_bytes = LOW_MEMORY_BLOB_BYTES + self.rng.random_range(1..20_000);
        self.send_bulk_blob(sender, blob_bytes).map(drop)
    }

    pub(super) fn restart_random_processes(&mut self, device: DeviceHandle) {
        use ProcessKind::{App, LowMemory};
        let choices = [&[App][..], &[App, App], &[App, LowMemory], &[LowMemory]];
        let kinds = choose(&mut self.rng, &choices);
        if !self.simulation.oracle.is_destroyed(device) {
            self.simulation.restart_processes(device, kinds);
        }
    }

    /// A cluster has a quota of its own.
    fn set_mailbox_quota(&mut self, mailbox_quota_cells: usize) {
        if let Some(model) = self.simulation.relay.find_model() {
            let limits = RelayLimits {
                mailbox_quota_cells,
                ..model.mailboxes.limits
            };
            self.simulation.set_relay_limits(limits);
        }
    }

    /// Lets `recipient` read all or a part of its mailbox in one session, and puts it to sleep.
    fn drain_backlog(&mut self, recipient: DeviceHandle) {
        let faults = self.simulation.faults;
        let lost_ack = choose(&mut self.rng, &[faults.lost_ack, 0.4]);
        (self.simulation).set_fault_rates(FaultRates { lost_ack, ..faults });
        self.restart_random_processes(recipient);
        self.simulation.set_presence(recipient, Presence::Online);
        let drain_time = choose(&mut self.rng, &[SECOND / 2, 20 * SECOND]);
        (self.simulation).run_for(drain_time.mul_f64(self.rng.random()));
        self.simulation.set_fault_rates(faults);
        if self.rng.random_ratio(3, 4) {
            self.simulation.request_sync(recipient);
            self.simulation.run_for(5 * SECOND);
        }
        self.simulation.set_presence(recipient, Presence::Asleep);
    }

    pub(super) fn send_bulk_blob(
        &mut self,
        sender: DeviceHandle,
        blob_bytes: u32,
    ) -> Result<BlobId, DeviceError> {
        // A handover that finishes during an operation wipes its device.
        if self.simulation.oracle.is_destroyed(sender) {
            return Err(DeviceError::Removed);
        }
        let data = generate_payload(self.rng.random(), blob_bytes);
        let blob = self.simulation.try_send_blob(sender, &data)?;
        self.blob_count += 1;
        self.bulk_bytes += blob_bytes;
        Ok(blob)
    }
}
