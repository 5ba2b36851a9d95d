//! The app of a new device gets no blob whose deletion its adder had.

use std::collections::BTreeSet;
use std::time::Duration;

use sorrel_sync::DeviceId;

use super::{BlobId, DeviceHandle, Oracle};

/// A request to add a device.
pub(super) struct Addition {
    adder_id: DeviceId,
    time: Duration,
    /// The group had not converged since the last relay data loss.
    follows_relay_loss: bool,
    /// The adder stored a deletion for each at that time.
    deleted_blobs: BTreeSet<BlobId>,
}

impl Oracle {
    pub(super) fn record_addition(&mut self, adder: DeviceHandle, target_id: DeviceId) {
        let blobs = self.iterate_blobs();
        let addition = Addition {
            deleted_blobs: blobs
                .filter(|&blob| self.stores_deletion_of(adder, blob))
                .collect(),
            adder_id: self.get_device_id(adder),
            time: self.now,
            follows_relay_loss: self.has_recent_relay_loss,
        };
        self.additions.entry(target_id).or_default().push(addition);
    }

    /// Returns whether `device` must not read the bytes of `blob`. It may if the adder's deletions cannot have reached it:
    /// the relay has lost them, one of the two is a backup, or the adder is removed or abandoned.
    pub(super) fn is_late_disclosure(&self, device: DeviceHandle, blob: BlobId) -> bool {
        let device_id = self.list_device_ids(device)[0];
        let is_binding = |addition: &Addition| {
            addition.deleted_blobs.contains(&blob)
                && !addition.follows_relay_loss
                && self.last_wipe_time < Some(addition.time)
                && (self.list_remover_ids(addition.adder_id, self.now)).is_empty()
                && !self.get_app(device).waived_ids.contains(&addition.adder_id)
        };
        (self.additions.get(&device_id)).is_some_and(|additions| additions.iter().all(is_binding))
            && !self.has_copies(device_id)
    }
}
