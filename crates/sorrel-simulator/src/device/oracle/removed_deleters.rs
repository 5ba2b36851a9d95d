//! A deletion that a device signs after its removal has returned erases nothing on any other directory.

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
        &self,
        device: DeviceHandle,
        deletion: BlobId,
    ) -> Result<(), Violation> {
        let is_valid = !self.deletions_after_removal.contains(&deletion)
            || self.get_app(device).outbox.contains_key(&deletion)
            || self.may_have_lost_removal(deletion);
        (is_valid.then_some(())).ok_or(Violation::RemovedDeleter { device, deletion })
    }

    /// Returns whether the relay has lost the removal of the signer of `deletion`, and the group may have continued
    /// without it: the remover has returned to a backup, or a user has ended the wait for it.
    fn may_have_lost_removal(&self, deletion: BlobId) -> bool {
        let signer_id = self.blobs[deletion.0].sender_id;
        let is_overruled = |remover_id| {
            let mut apps = self.installations.iter().map(|other| &other.app);
            remover_id == signer_id
                || self.has_copies(remover_id)
                || self.log.has_removal_request(remover_id)
                || apps.any(|app| app.waived_ids.contains(&remover_id))
        };
        self.has_had_wipe && (self.log.iterate_remover_ids(signer_id)).any(is_overruled)
    }
}
