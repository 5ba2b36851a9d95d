//! A group whose log has forked after the relay lost a slot. Each device is checked against its branch.

use std::collections::{BTreeMap, BTreeSet};

use sorrel_sync::{DeviceId, SyncState, WaitCause};

use super::losses::LossReport;
use super::roster::{Removal, Roster};
use super::{BlobId, DeviceHandle, Oracle, Violation};

/// The epochs that one device knows.
pub(super) type Branch = BTreeMap<u64, Roster>;

impl Oracle {
    /// Requires that each device reports the fork if one of its members reports it or is on another branch.
    /// `states` has the state of every running process.
    pub fn check_fork_reports(
        &mut self,
        states: &[(DeviceHandle, SyncState)],
    ) -> Result<(), Violation> {
        let mut devices = Vec::new();
        for (device, state) in states {
            if !matches!(state, SyncState::Removed | SyncState::NotInGroup) {
                devices.push((*device, state, self.read_branch(*device)));
            }
        }
        for (device, state, branch) in &devices {
            let list_ids = |is_diverged: bool| {
                let others = (devices.iter()).filter(|(.., other_branch)| {
                    find_divergence(branch, other_branch).is_some() == is_diverged
                });
                Vec::from_iter(others.map(|(other, state, _)| (self.get_device_id(*other), *state)))
            };
            let (followers, own_id) = (list_ids(false), self.get_device_id(*device));
            let reporters = (followers.iter())
                .filter(|(other_id, state)| **state == SyncState::Forked && *other_id != own_id);
            // A clone on another branch is no member of this one, if its original follows this one.
            let mut diverged = list_ids(true);
            diverged.retain(|(other_id, _)| followers.iter().all(|(id, _)| id != other_id));
            let has_evidence = reporters.chain(&diverged).any(|(other_id, _)| {
                (branch.values().next_back()).is_some_and(|roster| roster.contains_key(other_id))
            });
            if has_evidence && **state != SyncState::Forked {
                return Err(Violation::Unsettled {
                    device: *device,
                    state: format!("{state:?} on a forked log"),
                });
            }
        }
        Ok(())
    }

    /// Requires that `device`, which reports `blob` as `sent`, has not uploaded it into an epoch whose seals the
    /// relay had lost, unless [`Self::may_deny_later_epochs`].
    pub(super) fn check_sending_epoch(
        &self,
        device: DeviceHandle,
        blob: BlobId,
    ) -> Result<(), Violation> {
        let upload_time = self.blobs[blob.0].upload.time;
        let is_ended = self.last_wipe_time.is_some_and(|time| time < upload_time)
            && self.get_epoch(device) < Some(self.last_wipe_epoch)
            && !self.log.is_forked
            && !self.has_unreported_relay_loss
            && !self.may_deny_later_epochs(device);
        (!is_ended)
            .then_some(())
            .ok_or(Violation::SentInEndedEpoch { device, blob })
    }

    /// Returns whether each member has an installation that knew no later epoch than that of `device` at the last
    /// wipe. For the author of the next entry, that is a backup or a clone.
    fn may_deny_later_epochs(&self, device: DeviceHandle) -> bool {
        let epoch = self.get_epoch(device);
        self.list_roster(device).into_iter().all(|id| {
            let installations = self.identities[&id].installations.keys();
            let mut epochs = installations.map(|other| self.installations[other.0].wipe_epoch);
            epochs.any(|wipe_epoch| wipe_epoch <= epoch)
        })
    }

    /// Returns whether `device` may withhold `sent`, and reports a `wait_cause` for that. Its roster must list a member
    /// that it has abandoned and that is not in `running_ids`. It must have lacked the heads, or the relay must have
    /// lost data.
    pub(super) fn awaits_abandoned_member(
        &mut self,
        device: DeviceHandle,
        running_ids: &[DeviceId],
    ) -> bool {
        let has_silent_member = (self.list_roster(device).iter())
            .any(|id| self.get_app(device).waived_ids.contains(id) && !running_ids.contains(id));
        let has_unsized_report = (self.get_app(device).loss_reports.iter())
            .any(|report| matches!(report, LossReport::UnknownSize { .. }));
        let status = self.inspect(device).get_status();
        has_silent_member
            && match status.expect("the disk is intact").wait_cause {
                Some(WaitCause::RelayDataLoss) => self.has_had_wipe || has_unsized_report,
                Some(WaitCause::History) => has_unsized_report,
                _ => false,
            }
    }

    /// Returns a device whose welcome, or whose removal, the relay may have lost, and no running member can
    /// repeat. So is one that has abandoned the members which had the later entries, if it withholds `sent`.
    /// `states` has the state of every running process.
    pub fn find_stranded_device(
        &mut self,
        states: &[(DeviceHandle, SyncState)],
    ) -> Option<DeviceHandle> {
        if !self.has_had_wipe {
            return None;
        }
        let (mut known_epochs, mut running_ids) = (BTreeSet::new(), Vec::new());
        for (device, _) in states
            .iter()
            .filter(|(_, state)| *state != SyncState::Removed)
        {
            known_epochs.extend(self.read_branch(*device).into_keys());
            running_ids.push(self.get_device_id(*device));
        }
        let (device, _) = states.iter().find(|(device, state)| {
            let device_id = self.get_device_id(*device);
            match state {
                SyncState::NotInGroup => (self.log.find_first_epoch(device_id))
                    .is_some_and(|epoch| known_epochs.first() > Some(&epoch)),
                SyncState::Waiting { .. } => (self.log.get_removal(device_id))
                    .is_some_and(|removal| removal.epoch.as_ref() > known_epochs.last()),
                SyncState::Synced { .. } => {
                    self.log.rosters.keys().next_back() > known_epochs.last()
                        && self.awaits_abandoned_member(*device, &running_ids)
                }
                _ => false,
            }
        })?;
        Some(*device)
    }

    /// Returns the removal of `device`, unless that is on another branch.
    pub(super) fn find_own_removal(&mut self, device: DeviceHandle) -> Option<Removal> {
        let device_id = self.get_device_id(device);
        let removal = self.log.get_removal(device_id)?;
        let divergence = find_divergence(&self.read_branch(device), &self.log.rosters);
        let is_on_other_branch =
            divergence.is_some_and(|first| removal.epoch.is_none_or(|epoch| first <= epoch));
        (!is_on_other_branch).then_some(removal)
    }

    /// Returns the members of the epoch of `device`, on its branch.
    pub(super) fn list_branch_members(&mut self, device: DeviceHandle) -> Vec<DeviceId> {
        if !self.log.is_forked {
            return self.list_roster(device);
        }
        let (_, roster) = self.read_branch(device).pop_last().unwrap_or_default();
        roster.into_keys().collect()
    }

    pub(super) fn read_branch(&mut self, device: DeviceHandle) -> Branch {
        let (mailboxes, mut branch) = (self.inspect(device).list_mailbox_ids(), Branch::new());
        for (epoch, owner_id, mailbox_id) in mailboxes.expect("the disk is intact") {
            branch
                .entry(epoch)
                .or_default()
                .insert(owner_id, mailbox_id);
        }
        branch
    }
}

/// Returns the first epoch that `left` and `right` both have, with different mailboxes.
fn find_divergence(left: &Branch, right: &Branch) -> Option<u64> {
    let mut epochs = left.iter();
    let (epoch, _) =
        epochs.find(|(epoch, roster)| right.get(epoch).is_some_and(|other| other != *roster))?;
    Some(*epoch)
}
