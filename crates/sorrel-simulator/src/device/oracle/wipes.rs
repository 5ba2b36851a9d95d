//! What no device can know after a wipe of the relay, because restores have erased every other trace.

use super::{BlobId, DeviceHandle, Oracle};

impl Oracle {
    /// Returns whether a later epoch exists, and yet every member of the epoch of `device` has an
    /// installation that has never left it. They cannot tell that from a group without the later epoch.
    /// A device that has made a report there stays exempt while it follows the repeated log.
    pub(super) fn is_in_undetectably_old_epoch(&mut self, device: DeviceHandle) -> bool {
        let Some(epoch) = self.get_epoch(device).filter(|_| self.has_had_wipe) else {
            return false;
        };
        let is_old = !self.log.list_members(epoch + 1).is_empty();
        let is_undetectable = self.log.list_members(epoch).iter().all(|member_id| {
            let mut last_epochs = self.identities[member_id].installations.values();
            last_epochs.any(|&last_epoch| last_epoch == Some(epoch))
        });
        let is_exempt = &mut self.installations[device.0].has_reported_in_old_epoch;
        *is_exempt = is_old && (is_undetectable || *is_exempt);
        *is_exempt
    }

    /// Returns whether a running device is in an old epoch whose successor no running member can
    /// repeat after a wipe, because none was a member of both.
    pub fn has_stranded_device(&self) -> bool {
        let devices = self
            .iterate_installations()
            .filter(|&device| !self.is_destroyed(device));
        let devices = Vec::from_iter(devices);
        let can_repeat_successor = |device: DeviceHandle, epoch: u64| {
            let first_epoch = self.log.find_first_epoch(self.list_device_ids(device)[0]);
            self.is_member(device)
                && first_epoch <= Some(epoch)
                && Some(epoch) < self.get_epoch(device)
        };
        let mut epochs = devices.iter().filter_map(|&device| self.get_epoch(device));
        self.has_had_wipe
            && epochs.any(|epoch| {
                !self.log.list_members(epoch + 1).is_empty()
                    && !devices
                        .iter()
                        .any(|&device| can_repeat_successor(device, epoch))
            })
    }

    /// Returns whether a wipe has followed the send of `blob`, its uploader was replaced by a backup
    /// that lacks it, and no running member has seen it.
    pub(super) fn is_untraceable(&self, blob: BlobId) -> bool {
        let has_seen = |device: DeviceHandle| self.get_app(device).seen_blobs.contains(&blob);
        let is_running_member =
            |&device: &DeviceHandle| !self.is_destroyed(device) && self.is_member(device);
        blob.0 < self.first_intact_blob
            && self.blobs[blob.0].sent.is_some_and(|sent| {
                !self
                    .iterate_installations_of(sent.uploader_id)
                    .all(has_seen)
            })
            && !self
                .iterate_installations()
                .filter(is_running_member)
                .any(has_seen)
    }
}
