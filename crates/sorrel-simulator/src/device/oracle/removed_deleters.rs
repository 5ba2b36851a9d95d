//! A deletion that a device signs after its removal has returned erases nothing on any other directory.

use sorrel_sync::DeviceId;

use super::{BlobId, DeviceHandle, Oracle, Violation};

impl Oracle {
    /// Notes whether the removal of its signer had returned before `deletion` was signed.
    pub(super) fn record_deleter_state(&mut self, deletion: BlobId) {
        let removal = self.log.get_removal(self.blobs[deletion.0].sender_id);
        // The clock does not advance between a result and the next call of a script.
        if removal.is_some_and(|removal| removal.returned_before(std::time::Duration::MAX)) {
            self.deletions_after_removal.insert(deletion);
        }
    }

    /// Requires that `deletion`, which has taken effect on `device`, is its own or precedes its signer's removal.
    pub(super) fn check_deleter(
        &mut self,
        device: DeviceHandle,
        deletion: BlobId,
    ) -> Result<(), Violation> {
        if !self.deletions_after_removal.contains(&deletion)
            || self.get_app(device).outbox.contains_key(&deletion)
        {
            return Ok(());
        }
        if !self.has_lost_removal(device, self.blobs[deletion.0].sender_id) {
            return Err(Violation::RemovedDeleter { device, deletion });
        }
        // This device is a witness of it for all others.
        self.deletions_after_removal.remove(&deletion);
        Ok(())
    }

    /// Returns whether the relay has lost the removal of `signer_id`, and `device` has continued without it: the signer
    /// has left, the remover has returned to a backup, or a user has ended the wait for the remover.
    fn has_lost_removal(&self, device: DeviceHandle, signer_id: DeviceId) -> bool {
        let is_overruled = |remover_id| {
            let mut apps = self.installations.iter().map(|other| &other.app);
            remover_id == signer_id
                || self.has_copies(remover_id)
                || self.has_forced_removal_request(remover_id)
                || apps.any(|app| app.waived_ids.contains(&remover_id))
        };
        let lacks_entry = self.log.is_forked || self.list_roster(device).contains(&signer_id);
        let remover_ids = self
            .last_wipe_time
            .map(|time| self.list_remover_ids(signer_id, time));
        lacks_entry && remover_ids.into_iter().flatten().any(is_overruled)
    }
}
