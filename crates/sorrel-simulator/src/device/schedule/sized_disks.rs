//! The operations that only [`Profile::SizedDisks`](super::Profile::SizedDisks) has.

use rand::RngExt;
use sorrel_sync::DeviceError;

use super::backlogs::MAX_BULK_BYTES;
use super::{Schedule, choose};
use crate::device::disk::DiskSpace;
use crate::device::oracle::DeviceHandle;
use crate::device::simulation::Presence;
use crate::engine::time::SECOND;

impl Schedule {
    pub(super) fn overfill_disk(&mut self, sender: DeviceHandle) -> Result<(), DeviceError> {
        let recipient = self.choose_device().filter(|device| *device != sender);
        let Some(recipient) = recipient.filter(|_| self.bulk_bytes < MAX_BULK_BYTES / 2) else {
            return Ok(());
        };
        self.simulation.set_presence(recipient, Presence::Asleep);
        let used_bytes = self.simulation.hosts[recipient.0].disk.count_used_bytes();
        let max_bytes = used_bytes + self.rng.random_range(150_000..400_000);
        (self.simulation).set_disk_space(recipient, DiskSpace::Limited(max_bytes));
        for _ in 0..self.rng.random_range(10..30) {
            let blob_bytes = self.rng.random_range(1000..40_000);
            self.send_bulk_blob(sender, blob_bytes)?;
        }
        self.simulation.run_for(5 * SECOND);
        Ok(())
    }

    pub(super) fn take_portions(&mut self) -> Result<(), DeviceError> {
        for device in self.simulation.list_live_devices() {
            // A handover that finishes during an operation wipes its device.
            if self.simulation.is_destroyed(device)
                || !self.simulation.hosts[device.0].disk.is_limited()
            {
                continue;
            }
            let duration = choose(&mut self.rng, &[SECOND, 10 * SECOND]);
            (self.simulation).run_short_sync(device, duration.mul_f64(self.rng.random()));
            if !self.simulation.is_destroyed(device) {
                self.simulation.try_prune(device)?;
            }
        }
        Ok(())
    }
}
