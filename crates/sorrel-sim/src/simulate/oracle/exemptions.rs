//! Which blobs a member is not owed. Each exemption is a limit that `docs/protocol.md` or
//! `docs/threat-model.md` states.

use sorrel_sync::{AppliedRecord, DeviceId};

use super::{AppState, BlobId, DeviceHandle, Oracle, Violation};

impl Oracle {
    /// Records that `release_after` may have passed by the clock of `device`. It may then stop
    /// waiting for a silent holder, which would otherwise block all later blobs.
    pub fn record_repair_timeout(&mut self, device: DeviceHandle) -> Result<(), Violation> {
        if !self.installations[device.0].has_repair_timeout {
            self.check_skipped_records(device)?;
            self.installations[device.0].has_repair_timeout = true;
        }
        Ok(())
    }

    /// Until the group converges, the run may remove or destroy every holder of a blob.
    pub fn allow_loss_of_every_holder(&mut self) {
        self.first_protected_blob = usize::MAX;
    }

    /// Ends the exemptions of a copy once the group has converged, unless a clone of it still runs.
    pub(super) fn finish_recovery(&mut self, device: DeviceHandle) {
        let mut copies = self.get_identity(device).installations.iter();
        if !self.installations[device.0].is_recovering
            || copies.any(|&copy| copy != device && !self.is_destroyed(copy))
        {
            return;
        }
        let lost_blobs: Vec<BlobId> = (self.iterate_blobs())
            .filter(|&blob| self.is_pruned_before_recovery(device, blob))
            .collect();
        let installation = &mut self.installations[device.0];
        installation.app.unowed_blobs.extend(lost_blobs);
        installation.is_recovering = false;
    }

    /// Returns the app state for a backup. It keeps the exemption for each record that a recovering
    /// `device` has already accepted without its blob.
    pub fn copy_app_state(&mut self, device: DeviceHandle) -> AppState {
        let mut app = self.get_app(device).clone();
        for blob in self.iterate_blobs() {
            let record_id = self.blobs[blob.0].record_id;
            if self.is_pruned_before_recovery(device, blob)
                && self.find_applied_record(device, record_id) == Some(AppliedRecord::Pruned)
            {
                app.unowed_blobs.insert(blob);
            }
        }
        app
    }

    /// Returns whether `device` may never see `blob_id`, although it is a member.
    pub(super) fn is_excused(&self, device: DeviceHandle, blob_id: BlobId) -> bool {
        let installation = &self.installations[device.0];
        // An inbox shows other devices' blobs only.
        self.get_device_id(self.blobs[blob_id.0].author) == installation.device_id
            || installation.app.unowed_blobs.contains(&blob_id)
            || self.is_pruned_before_recovery(device, blob_id)
            || self.is_history_pruned(device, blob_id)
    }

    /// Returns whether `device` is a recovering copy, and every other member has pruned `blob_id` on
    /// the acknowledgment of another installation or may have been silent for `release_after`.
    pub(super) fn is_pruned_before_recovery(&self, device: DeviceHandle, blob_id: BlobId) -> bool {
        let installation = &self.installations[device.0];
        let mut holder_ids = self.iterate_remaining_holders(blob_id);
        let is_peer = |holder_id| holder_id != installation.device_id;
        installation.is_recovering
            && self.blobs[blob_id.0].is_pruned_anywhere
            && (installation.has_repair_timeout || !holder_ids.any(is_peer))
    }

    /// Returns how many `sent` blobs of `author` must be valid in the roster that `observers` have.
    pub(super) fn count_kept_blobs(
        &mut self,
        author: DeviceHandle,
        observers: &[DeviceHandle],
    ) -> u64 {
        let author_id = self.get_device_id(author);
        if self.is_certain_member(author_id)
            || observers
                .iter()
                .all(|&observer| self.list_roster(observer).contains(&author_id))
        {
            return self.installations[author.0].sent_count;
        }
        if !self.was_admitted(author_id) {
            return 0;
        }
        let mut kept_count = self.installations[author.0].sent_count_before_removal;
        // In a mutual removal, the other entry cannot name the blobs that were no longer sent to its
        // author.
        let removals = self.installations[author.0].removals.iter();
        for (target_id, sent_count) in removals
            .map(|(&id, progress)| (id, progress.sent_count))
            .collect::<Vec<_>>()
        {
            if observers.iter().any(|&observer| {
                self.inspect(observer)
                    .has_removal_entry(target_id, author_id)
            }) {
                kept_count = kept_count.min(sent_count);
            }
        }
        kept_count
    }

    /// Returns whether `device` needs a holder for `blob_id` or for a predecessor, and each holder has
    /// been removed or destroyed. A blob that was sent to `device` does not need the history before it.
    pub(super) fn has_lost_every_holder(&self, device: DeviceHandle, blob_id: BlobId) -> bool {
        self.iterate_lost_blobs(device, blob_id).any(|lost_blob| {
            self.is_history(device, blob_id) || !self.is_history(device, lost_blob)
        })
    }

    /// Returns whether `device` can get `blob_id` at most by skipping lost history.
    pub(super) fn has_permanent_gap(&self, device: DeviceHandle, blob_id: BlobId) -> bool {
        self.iterate_lost_blobs(device, blob_id).next().is_some()
    }

    /// Iterates over those of `blob_id` and its predecessors that `device` has not seen, and that
    /// neither its mailbox nor a holder can supply.
    fn iterate_lost_blobs(
        &self,
        device: DeviceHandle,
        blob_id: BlobId,
    ) -> impl Iterator<Item = BlobId> {
        let device_id = self.get_device_id(device);
        let is_lost = move |&blob_id: &BlobId| {
            let blob = &self.blobs[blob_id.0];
            let has_copy = blob.roster.is_member(device_id)
                && !self.released_copies.contains(&(device_id, blob.record_id));
            blob_id.0 < self.first_protected_blob
                && !has_copy
                && !blob.is_pruned_anywhere
                && self.iterate_remaining_holders(blob_id).next().is_none()
        };
        self.iterate_unseen_chain(device, Some(blob_id))
            .filter(is_lost)
    }

    /// Returns whether `blob_id` was sent before its author knew `device`.
    fn is_history(&self, device: DeviceHandle, blob_id: BlobId) -> bool {
        let roster = &self.blobs[blob_id.0].roster;
        !roster.is_member(self.get_device_id(device))
    }

    /// Returns whether `blob_id` was sent before its author knew `device`, and the adder of `device`
    /// cannot supply it. The other members may have pruned it on the adder's acknowledgment.
    fn is_history_pruned(&self, device: DeviceHandle, blob_id: BlobId) -> bool {
        let blob = &self.blobs[blob_id.0];
        let Some(adder) = self.get_identity(device).adder else {
            return false;
        };
        let mut copies = self.get_identity(device).installations.iter();
        let is_adder_gone = copies.any(|copy| self.installations[copy.0].has_repair_timeout)
            || self.is_destroyed(adder)
            || self.has_copies(adder)
            || self.has_removal(self.get_device_id(adder));
        // Another installation of the adder retains what it wrote.
        let is_retained = self.get_app(adder).retained_blobs.contains(&blob_id)
            || self.get_device_id(blob.author) == self.get_device_id(adder)
                && !blob.is_pruned_anywhere;
        self.is_history(device, blob_id)
            && (is_adder_gone && blob.is_pruned_anywhere
                || !is_retained && self.is_excused(adder, blob_id))
    }

    /// Returns whether `blob_id` is history for `device`, and each holder is removed or was replaced
    /// by a copy that lacks it. The inbox may then skip it for a later blob.
    pub(super) fn is_history_unreachable(&self, device: DeviceHandle, blob_id: BlobId) -> bool {
        let is_awaited = |holder: DeviceHandle| {
            self.get_app(holder).retained_blobs.contains(&blob_id)
                && self.is_certain_member(self.get_device_id(holder))
                && !(self.is_destroyed(holder) && self.has_copies(holder))
        };
        self.is_history(device, blob_id) && !self.iterate_installations().any(is_awaited)
    }

    /// Iterates over the live members that have written or read `blob_id`, and have not pruned it.
    fn iterate_remaining_holders(&self, blob_id: BlobId) -> impl Iterator<Item = DeviceId> {
        (self.installations.iter())
            .filter(move |holder| {
                !holder.is_destroyed && holder.app.retained_blobs.contains(&blob_id)
            })
            .map(|holder| holder.device_id)
            .filter(|&holder_id| self.is_certain_member(holder_id))
    }
}
