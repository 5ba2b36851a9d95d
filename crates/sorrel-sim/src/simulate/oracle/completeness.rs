//! The state that a group must reach once faults stop: one roster, every owed blob in every inbox,
//! and every blob acknowledged to its author.

use std::collections::BTreeSet;

use super::{BlobId, DeviceHandle, Oracle, Violation};
use crate::history::Observation;

impl Oracle {
    /// Returns what is still outstanding. Destroyed devices are owed nothing.
    pub fn check_convergence(&mut self) -> Result<(), Violation> {
        for device in self.check_group(true)? {
            self.get_identity_mut(device).is_established = true;
            self.finish_recovery(device);
        }
        self.has_recent_cell_loss = false;
        self.first_protected_blob = self.first_protected_blob.min(self.blobs.len());
        Ok(())
    }

    /// Returns the live installations of the members.
    fn check_group(&mut self, requires_unsent_blobs: bool) -> Result<Vec<DeviceHandle>, Violation> {
        let roster = self.check_rosters()?;
        let members: Vec<DeviceHandle> = self.list_live_installations(&roster).collect();
        let owed_counts: Vec<u64> = (self.iterate_installations())
            .map(|author| self.count_kept_blobs(author, &members))
            .collect();
        self.check_inboxes(&owed_counts, &members, requires_unsent_blobs)?;
        self.check_own_blobs(&members)?;
        let live_ids: BTreeSet<_> = members.iter().map(|m| self.get_device_id(*m)).collect();
        let is_lost = |&blob: &BlobId| {
            members
                .iter()
                .any(|&member| self.has_permanent_gap(member, blob))
        };
        // Members may know of a blob that was never reported sent or has lost every holder, and that
        // its author can no longer supply. They are right to report it missing.
        let has_lost_tail =
            self.installations
                .iter()
                .zip(owed_counts)
                .any(|(author, owed_count)| {
                    (author.is_destroyed || !roster.contains(&author.device_id))
                        && (owed_count < author.authored_blobs.len() as u64
                            || author.authored_blobs.iter().any(is_lost))
                });
        for &device in &members {
            let status = self.inspect(device).get_status();
            let status = status.expect("the disk is intact");
            let is_unacknowledged = status.members.iter().any(|member| {
                live_ids.contains(&member.device_id) && member.queued_count + member.sent_count > 0
            });
            let app = self.get_app(device);
            let last_seq = app.outbox.keys().next_back().copied().unwrap_or(0);
            let is_unreported = live_ids == roster && app.delivered_through < last_seq;
            if is_unacknowledged || is_unreported || (status.missing_count > 0 && !has_lost_tail) {
                let status = format!("delivered_through={} {status:?}", app.delivered_through);
                return Err(Violation::Unsettled { device, status });
            }
        }
        Ok(members)
    }

    /// Returns whether only a takeover is outstanding: the members lack no blob apart from some that
    /// a destroyed author never reported sent, and that one of them has read.
    pub fn is_awaiting_takeover(&mut self) -> bool {
        self.check_group(false).is_ok()
    }

    /// Returns whether a new or recovering member may be waiting for a destroyed one to time out,
    /// before it accepts a pruned record.
    pub fn is_awaiting_repair_timeout(&mut self) -> bool {
        self.has_destroyed_member()
            && self.list_members().into_iter().any(|device| {
                let is_missing = |blob: BlobId| {
                    self.blobs[blob.0].is_pruned_anywhere
                        && !self.get_app(device).seen_blobs.contains(&blob)
                };
                (!self.get_identity(device).is_established
                    || self.installations[device.0].is_recovering)
                    && self.iterate_blobs().any(is_missing)
            })
    }

    /// Ends a copy of the history now, and requires a clean verdict.
    fn check_inboxes(
        &mut self,
        owed_counts: &[u64],
        members: &[DeviceHandle],
        requires_unsent_blobs: bool,
    ) -> Result<(), Violation> {
        // A destroyed member looks like a sleeping holder, so no history is skipped until its removal.
        let is_skip_blocked = self.has_destroyed_member();
        let mut history = self.history.clone();
        // An excused blob is recorded as read, which must not make it owed to the others.
        let is_owed = |blob_id: BlobId| {
            let blob = &self.blobs[blob_id.0];
            let has_seen =
                |member: &DeviceHandle| self.get_app(*member).seen_blobs.contains(&blob_id);
            blob.stream_seq <= owed_counts[blob.author.0] || members.iter().any(has_seen)
        };
        let is_postponed = |blob_id: BlobId| {
            let blob = &self.blobs[blob_id.0];
            !requires_unsent_blobs && blob.sent_at.is_none() && self.is_destroyed(blob.author)
        };
        for (index, installation) in self.installations.iter().enumerate() {
            let device = DeviceHandle(index);
            let (sender, seq) = (device, owed_counts[index]);
            history.record(Observation::Sent { sender, seq });
            if !members.contains(&device) {
                history.record(Observation::Removed { device });
                continue;
            }
            for blob in self.iterate_blobs() {
                if !installation.app.seen_blobs.contains(&blob)
                    && (self.is_excused(device, blob)
                        || self.has_lost_every_holder(device, blob)
                        || is_skip_blocked && self.has_permanent_gap(device, blob)
                        || is_postponed(blob))
                    && is_owed(blob)
                {
                    history.record(self.blobs[blob.0].build_reception(device));
                }
            }
        }
        let verdict = history.compute_final_verdict();
        // The caller checks the delivered reports, against the roster. Losses are listed first.
        match verdict.violations.lost {
            0 => Ok(()),
            copy_count => Err(Violation::Incomplete {
                copy_count,
                example: verdict.violation_examples[0].clone(),
            }),
        }
    }

    /// Requires that a restored or cloned device holds what its other installations wrote and another
    /// member has read. No inbox shows those blobs, but the device is one of their holders.
    fn check_own_blobs(&mut self, members: &[DeviceHandle]) -> Result<(), Violation> {
        for &device in members {
            for blob_id in self.iterate_blobs() {
                let blob = &self.blobs[blob_id.0];
                let has_seen = |member| self.get_app(member).seen_blobs.contains(&blob_id);
                // The last upload of a destroyed clone can complete after the survivor has recovered.
                let is_pruned_late = blob.is_pruned_anywhere
                    && blob.sent_at.is_none()
                    && !self.installations[device.0].is_recovering;
                if self.get_device_id(blob.author) == self.get_device_id(device)
                    && !is_pruned_late
                    && !self.get_app(device).unowed_blobs.contains(&blob_id)
                    && !self.is_pruned_before_recovery(device, blob_id)
                    && !has_seen(device)
                    && members.iter().copied().any(has_seen)
                    && !self.holds_blob(device, blob_id)
                {
                    return Err(Violation::Incomplete {
                        copy_count: 1,
                        example: format!("{device:?} lacks its own {blob_id:?}"),
                    });
                }
            }
        }
        Ok(())
    }
}
