//! The operations that only [`Profile::SizedDisks`](super::Profile::SizedDisks) has.

use rand::RngExt;
use rand::seq::SliceRandom;
use sorrel_sync::DeviceError;

use super::backlogs::MAX_BULK_BYTES;
use super::{Schedule, choose};
use crate::device::disk::DiskSpace;
use crate::device::oracle::DeviceHandle;
use crate::device::simulation::Presence;
use crate::engine::time::{MINUTE, SECOND};

/// A device that still reads blobs gets any number of rounds.
const MAX_STALLED_ROUND_COUNT: u32 = 8;

impl Schedule {
    /// Requires that a member with room for four times its largest message reads a backlog above its free space,
    /// while its app prunes. The group has converged, and no fault is active.
    pub(super) fn check_portions(&mut self) {
        let mut members = self.list_synced_devices();
        members.shuffle(&mut self.rng);
        let [sender, recipient, ..] = members[..] else {
            return;
        };
        // A silent member or a retained blob keeps the later blobs from being pruned.
        if self.simulation.has_abandoned_member() || self.has_deletions {
            return;
        }
        self.simulation.prune(recipient);
        self.simulation.set_presence(recipient, Presence::Asleep);
        // A repair answer packs small blobs into messages of 256 KiB, and its first one may be an orphan.
        let free_bytes = self.rng.random_range(1_000_000..1_300_000);
        let max_blob_bytes = choose(&mut self.rng, &[10_000, 60_000, free_bytes / 4]);
        let (mut blobs, initial_bytes) = (Vec::new(), self.bulk_bytes);
        while self.bulk_bytes - initial_bytes < free_bytes * 3 / 2 {
            let blob_bytes = self.rng.random_range(500..max_blob_bytes);
            let result = self.send_bulk_blob(sender, blob_bytes);
            blobs.push(self.simulation.expect_success(result));
        }
        self.simulation.run_for(MINUTE);
        let used_bytes = self.simulation.hosts[recipient.0].disk.count_used_bytes();
        let space = DiskSpace::Limited(used_bytes + u64::from(free_bytes));
        self.simulation.set_disk_space(recipient, space);
        let mut stalled_round_count = 0;
        while !blobs.is_empty() {
            self.simulation.run_short_sync(recipient, MINUTE);
            self.simulation.prune(recipient);
            let (inbox, unread_count) = (self.simulation.list_inbox(recipient), blobs.len());
            blobs.retain(|blob| !inbox.contains(blob));
            stalled_round_count =
                (stalled_round_count + 1) * u32::from(blobs.len() == unread_count);
            if stalled_round_count == MAX_STALLED_ROUND_COUNT {
                self.simulation.fail(format_args!(
                    "stalled portions: {recipient:?} lacks {:?}, with free_bytes={free_bytes}",
                    blobs[0]
                ));
            }
        }
        self.simulation.stop_faults();
        self.simulation.run_until_converged_with_removals();
    }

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
