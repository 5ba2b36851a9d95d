//! Deferred blobs: later ones may precede them, and each must still arrive or be reported as lost.
//!
//! A device may defer only history from before its ID joined that another device has pruned or skipped, and
//! blobs whose holders its app has abandoned. It may be `synced` without the former only if they were never
//! sent to its original either. It may also defer a deletion in quarantine and what that lists, and is then not `synced`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use sorrel_sync::{DeviceId, InboxContent, WaitCause};

use super::{BlobId, DeviceHandle, Oracle, Violation};

/// What an app was told is deferred.
#[derive(Clone, Default)]
pub(super) struct Deferrals {
    /// Every `Deferred` entry since the device last said that it has no deferred blob.
    ranges: Vec<(DeviceId, RangeInclusive<u64>)>,
    /// Those of their numbers that no later entry has had.
    open_seqs: BTreeSet<(DeviceId, u64)>,
    /// The blobs that only abandoned members could supply at some time after their deferral.
    abandoned_blobs: BTreeSet<BlobId>,
    /// The deletions and the listed blobs that it has deferred while it lacked the heads.
    headless_blobs: BTreeSet<BlobId>,
}

impl Deferrals {
    /// Records a blob or a loss report for `seq` of `sender_id`. Returns whether that number was deferred.
    pub fn resolve_seq(&mut self, sender_id: DeviceId, seq: u64) -> bool {
        self.open_seqs.remove(&(sender_id, seq))
    }
}

impl Oracle {
    /// Requires that `deferred_count`, which `device` has reported, counts every open number. Only a fork can
    /// make it count more.
    pub fn check_deferred_count(
        &mut self,
        device: DeviceHandle,
        deferred_count: u64,
    ) -> Result<(), Violation> {
        let deferrals = &self.get_app(device).deferrals;
        let open_count = deferrals.open_seqs.len() as u64;
        let may_have_fork = (deferrals.ranges.iter()).any(|&(id, _)| self.has_copies(id));
        if deferred_count < open_count || deferred_count > open_count && !may_have_fork {
            return Err(Violation::WrongDeferredCount {
                device,
                deferred_count,
                open_count,
            });
        }
        if deferred_count == 0 {
            self.installations[device.0].app.deferrals = Deferrals::default();
        }
        Ok(())
    }

    /// Requires that `device` has no deferred blob left, if every member can answer.
    pub(super) fn check_deferrals_ended(
        &mut self,
        device: DeviceHandle,
        is_every_member_running: bool,
    ) -> Result<(), Violation> {
        let status = self.inspect(device).get_status();
        let deferred_count = status.expect("the disk is intact").deferred_count;
        if is_every_member_running && deferred_count > 0 {
            let state = format!("deferred_count={deferred_count}, although every member runs");
            return Err(Violation::Unsettled { device, state });
        }
        self.check_deferred_count(device, deferred_count)
    }

    /// Requires for each of `seqs` a blob that `device` lacks and may defer, and no open deferral.
    pub(super) fn check_deferral(
        &mut self,
        device: DeviceHandle,
        sender_id: DeviceId,
        seqs: RangeInclusive<u64>,
    ) -> Result<(), Violation> {
        for seq in seqs.clone() {
            let blobs = self.blobs_by_seq.get(&(sender_id, seq)).cloned();
            let status = self.inspect(device).get_status();
            if status.expect("the disk is intact").wait_cause == Some(WaitCause::History) {
                let mut blobs = blobs.clone().unwrap_or_default();
                blobs.retain(|&blob| self.may_be_quarantined(blob, true));
                (self.installations[device.0].app.deferrals.headless_blobs).extend(blobs);
            }
            // A device that is `synced` has ended its recovery.
            let may_recover =
                self.last_wipe_time >= self.get_app(device).synced_drain_start && self.has_had_wipe;
            let is_permitted = blobs.unwrap_or_default().into_iter().any(|blob| {
                !self.get_app(device).seen_blobs.contains(&blob)
                    && self.may_defer(device, blob, may_recover)
            });
            let open_seqs = &mut self.installations[device.0].app.deferrals.open_seqs;
            if !is_permitted || !open_seqs.insert((sender_id, seq)) {
                return Err(Violation::ForbiddenDeferral {
                    device,
                    sender_id,
                    seq,
                });
            }
        }
        self.record_skipped_blobs(device, sender_id, seqs.clone());
        let app = &mut self.installations[device.0].app;
        app.has_deferred = true;
        app.deferrals.ranges.push((sender_id, seqs));
        Ok(())
    }

    /// Records a `Deferred` or `Lost` entry of `device`.
    pub(super) fn record_skipped_blobs(
        &mut self,
        device: DeviceHandle,
        sender_id: DeviceId,
        seqs: RangeInclusive<u64>,
    ) {
        let epoch = self.get_epoch(device).unwrap_or(0);
        let app = &mut self.installations[device.0].app;
        let blobs = seqs.filter_map(|seq| self.blobs_by_seq.get(&(sender_id, seq)));
        for &blob in blobs
            .flatten()
            .filter(|blob| !app.seen_blobs.contains(blob))
        {
            app.skip_epochs.entry(blob).or_insert(epoch);
        }
    }

    /// Returns whether the inbox of `device` may continue after `blob`.
    pub(super) fn is_accounted_for(&mut self, device: DeviceHandle, blob: BlobId) -> bool {
        self.is_seen_or_lost(device, blob)
            || self.is_reported_deferred(device, blob)
                && self.may_defer(device, blob, self.has_had_wipe)
    }

    /// Returns whether `device` may defer the deletion `blob`, and has stored a `Deferred` entry for it in an inbox that
    /// is still hidden. [`Self::check_deferral`] checks that entry once the app reads it.
    pub(super) fn has_hidden_deferral(&mut self, device: DeviceHandle, blob: BlobId) -> bool {
        let record = &self.blobs[blob.0];
        if record.listed_blobs.is_none() || !self.may_be_quarantined(blob, self.has_had_wipe) {
            return false;
        }
        let (sender_id, seq) = (record.sender_id, record.seq);
        let entries = self.inspect(device).read_hidden_inbox();
        entries.expect("the disk is intact").iter().any(|entry| {
            matches!(entry.content, InboxContent::Deferred { sender, first_seq, last_seq }
                if sender == sender_id && (first_seq..=last_seq).contains(&seq))
        })
    }

    /// Returns whether `device` has deferred `blob`, and may be `synced` without it.
    pub(super) fn is_deferred_and_not_owed(&mut self, device: DeviceHandle, blob: BlobId) -> bool {
        let mut own_ids = self.list_device_ids(device).iter();
        let was_sent_to_directory = own_ids.any(|&id| self.is_recipient(id, blob));
        self.is_reported_deferred(device, blob)
            && (self.is_abandoned_blob(device, blob)
                || !was_sent_to_directory && self.is_discarded_elsewhere(device, blob))
    }

    /// Returns whether a `Deferred` entry covers `blob`. For a sender with copies, that includes the lower
    /// numbers, which the device may have on another branch.
    pub(super) fn is_reported_deferred(&self, device: DeviceHandle, blob: BlobId) -> bool {
        let blob = &self.blobs[blob.0];
        let mut ranges = self.get_app(device).deferrals.ranges.iter();
        ranges.any(|(sender_id, seqs)| {
            *sender_id == blob.sender_id
                && (seqs.contains(&blob.seq)
                    || self.has_copies(*sender_id) && blob.seq < *seqs.start())
        })
    }

    fn may_defer(&mut self, device: DeviceHandle, blob: BlobId, may_recover: bool) -> bool {
        self.is_abandoned_blob(device, blob)
            || self.may_be_quarantined(blob, may_recover)
            || self.is_deferred_without_heads(device, blob)
            || !self.is_recipient(self.get_device_id(device), blob)
                && self.is_discarded_elsewhere(device, blob)
    }

    pub(super) fn is_deferred_without_heads(&self, device: DeviceHandle, blob: BlobId) -> bool {
        (self.get_app(device).deferrals.headless_blobs).contains(&blob)
    }

    /// Returns whether `blob` is a deletion or is listed by one, whose check may wait for a drain, or with `may_recover`
    /// for a recovery.
    pub(super) fn may_be_quarantined(&self, blob: BlobId, may_recover: bool) -> bool {
        let record = &self.blobs[blob.0];
        let mut deletions =
            (record.deletions.iter().copied()).chain(record.listed_blobs.is_some().then_some(blob));
        deletions.any(|deletion| {
            may_recover
                || self
                    .log
                    .get_removal(self.blobs[deletion.0].sender_id)
                    .is_some()
        })
    }

    /// Returns whether another installation than `device` has pruned `blob` or a blob that follows it, or has skipped
    /// one: before `device` joined, or as history from before its own ID joined.
    fn is_discarded_elsewhere(&self, device: DeviceHandle, blob: BlobId) -> bool {
        let first_epoch = self.log.find_first_epoch(self.get_device_id(device));
        let is_discarded = |blob: BlobId| {
            (self
                .iterate_installations()
                .filter(|&other| other != device))
            .any(|other| {
                let app = self.get_app(other);
                app.seen_blobs.contains(&blob) && !app.retained_blobs.contains(&blob)
                    || app.skip_epochs.get(&blob).is_some_and(|&epoch| {
                        Some(epoch) < first_epoch
                            || !self.is_recipient(self.get_device_id(other), blob)
                    })
            })
        };
        is_discarded(blob) || self.list_descendants(blob).into_iter().any(is_discarded)
    }

    /// Returns a `sent` blob that one of `members` holds, and for which the app of `device` has had no entry with its
    /// bytes or its erasure.
    pub fn find_withheld_blob(
        &self,
        device: DeviceHandle,
        members: &[DeviceHandle],
    ) -> Option<BlobId> {
        let held_blobs = members
            .iter()
            .flat_map(|&member| &self.get_app(member).retained_blobs);
        held_blobs
            .copied()
            .filter(|blob| self.blobs[blob.0].sent.is_some())
            .find(|blob| !self.get_app(device).seen_blobs.contains(blob))
    }

    /// The app may never get such a blob, so it needs the justification of a loss.
    fn is_abandoned_blob(&mut self, device: DeviceHandle, blob: BlobId) -> bool {
        if !self.get_app(device).waived_ids.is_empty() && self.justify_loss(device, blob).is_ok() {
            let deferrals = &mut self.installations[device.0].app.deferrals;
            deferrals.abandoned_blobs.insert(blob);
        }
        (self.get_app(device).deferrals.abandoned_blobs).contains(&blob)
    }

    /// Returns whether `device_id` was a member when the upload of `blob` began.
    fn is_recipient(&self, device_id: DeviceId, blob: BlobId) -> bool {
        let blob = &self.blobs[blob.0];
        let epoch = (blob.sent).map_or(blob.upload.epoch, |sent| sent.upload_epoch);
        self.log.list_members(epoch).contains(&device_id)
    }

    fn list_descendants(&self, blob: BlobId) -> Vec<BlobId> {
        let mut branch = BTreeSet::from([blob]);
        Vec::from_iter(self.iterate_blobs().skip(blob.0).filter(|&other| {
            let parents = self.list_possible_parents(other);
            parents.iter().any(|parent| branch.contains(parent)) && branch.insert(other)
        }))
    }

    /// A copy may continue the stream after another copy's blob, instead of its own predecessor.
    fn list_possible_parents(&self, blob: BlobId) -> Vec<BlobId> {
        let blob = &self.blobs[blob.0];
        let previous_blobs = self.blobs_by_seq.get(&(blob.sender_id, blob.seq - 1));
        let foreign_blobs =
            previous_blobs.filter(|blobs| blob.predecessor.is_none_or(|own| !blobs.contains(&own)));
        let parents = foreign_blobs
            .into_iter()
            .flatten()
            .chain(&blob.inherited_blobs)
            .copied();
        parents.chain(blob.predecessor).collect()
    }
}
