//! The state that the scheduler and the device tasks of one group share.
//!
//! The scheduler writes each device's target state here and never waits for a device, which keeps
//! the load open loop. Due sends are therefore unbounded; each takes 32 bytes until it is made.

use std::{
    sync::{Arc, Mutex},
    time::Instant,
};

use sorrel_client::ConnectionState;
use sorrel_sync::{DEFAULT_RELEASE_AFTER, Device, DeviceError, DeviceId, LinkCode, SyncState};
use sorrel_wire::MailboxId;
use sorrel_workload::history::Observation;
use sorrel_workload::{Blob, DeviceAction};
use tokio::sync::Notify;

use super::{storage::CompactStorage, tracker::GroupTracker};

/// Stands for a sender that is not in the group, which the checker reports.
const UNKNOWN_MEMBER: u16 = u16::MAX;

pub(super) type SharedGroup = Arc<Mutex<GroupState>>;

pub(super) struct GroupState {
    pub index: u32,
    pub tracker: GroupTracker,
    pub members: Vec<MemberState>,
    /// Every mailbox and roster slot of the group's epochs up to `recorded_epoch`.
    pub mailbox_ids: Vec<MailboxId>,
    recorded_epoch: Option<u64>,
    /// The drain found the group complete and synced, and stopped its devices.
    is_retired: bool,
    has_flushed_for_exit: bool,
}

#[derive(Default)]
pub(super) struct MemberState {
    /// Tells the device's task that its orders have changed.
    pub notify: Arc<Notify>,
    pub device_id: Option<DeviceId>,
    /// The count in the last `synced` event since the device came online.
    pub synced_member_count: Option<usize>,
    /// The device's epoch after its last commit.
    pub epoch: Option<u64>,
    /// The device has taken a roster change that is not finished.
    pub has_open_roster_change: bool,
    pub is_idle: bool,
    pub connection_state: ConnectionState,
    /// For the description of a device that is not synced.
    pub sync_state: Option<SyncState>,
    /// The error that ended the device's task.
    pub failure: Option<String>,
    /// Set once the device is destroyed: the member that removes it and inherits its roster changes.
    pub remover: Option<u16>,
    pub final_sync: Option<FinalSync>,
    stop_count: u32,
    disconnect_count: u32,
    /// A stop that the task has not seen yet; it counts even if the start has followed already.
    is_stop_pending: bool,
    is_flush_pending: bool,
    is_interruption_pending: bool,
    clock_offset_ms: u64,
    due_sends: Vec<DueSend>,
    due_roster_changes: Vec<RosterChange>,
}

/// The state of an unfinished sync after the deadline, which tells lost blobs from overdue ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FinalSync {
    Due,
    Started,
}

/// A send that the schedule has reached.
pub(super) struct DueSend {
    pub blob: Blob,
    pub is_sampled: bool,
    pub scheduled_at: Instant,
}

pub(super) enum RosterChange {
    Add { member: u16, code: Box<LinkCode> },
    Remove(DeviceId),
}

/// What a running device has to do now.
pub(super) struct Orders {
    pub is_online: bool,
    /// The connection stays open for `sends`, although `is_online` is false.
    pub is_interrupted: bool,
    pub must_flush_acknowledgments: bool,
    pub clock_offset_ms: u64,
    pub sends: Vec<DueSend>,
    pub roster_changes: Vec<RosterChange>,
}

impl GroupState {
    pub fn new(index: u32, tracker: GroupTracker) -> Self {
        Self {
            index,
            tracker,
            members: Vec::new(),
            mailbox_ids: Vec::new(),
            recorded_epoch: None,
            is_retired: false,
            has_flushed_for_exit: false,
        }
    }

    /// Adds the state of a new device and returns its member index.
    pub fn add_device(&mut self) -> u16 {
        self.tracker.add_device();
        self.members.reserve_exact(1);
        self.members.push(MemberState::default());
        (self.members.len() - 1) as u16
    }

    pub fn get_member(&mut self, member: u16) -> &mut MemberState {
        &mut self.members[usize::from(member)]
    }

    pub fn find_member(&self, device_id: DeviceId) -> u16 {
        let index = self
            .members
            .iter()
            .position(|member| member.device_id == Some(device_id));
        index.map_or(UNKNOWN_MEMBER, |index| index as u16)
    }

    /// Records that the device has learned of its membership, possibly just after its destruction.
    pub fn record_join(&mut self, device: u16) {
        let now = Instant::now();
        self.tracker.record_observation(
            Observation::Joined {
                device,
                is_owed_history: false,
            },
            now,
        );
        if self.get_member(device).remover.is_some() {
            self.tracker
                .record_observation(Observation::Removed { device }, now);
        }
    }

    /// Adds the epochs that `device` is the first to reach. Returns true if it has read its storage,
    /// which opens a transaction.
    pub fn record_epoch(
        &mut self,
        device: &mut Device<CompactStorage>,
    ) -> Result<bool, DeviceError> {
        let Some(epoch) = device
            .get_epoch()
            .filter(|epoch| Some(*epoch) > self.recorded_epoch)
        else {
            return Ok(false);
        };
        let first_epoch = self
            .recorded_epoch
            .replace(epoch)
            .map_or(0, |recorded| recorded + 1);
        for epoch in first_epoch..=epoch {
            let keys = device.derive_write_keys(epoch)?;
            let mailbox_ids = keys
                .mailboxes
                .iter()
                .map(|(_, key)| key.derive_mailbox_id());
            self.mailbox_ids
                .extend(mailbox_ids.chain([keys.next_slot.derive_slot_id()]));
        }
        Ok(true)
    }

    pub fn has_destroyed_member(&self) -> bool {
        self.count_remaining_devices() < self.members.len()
    }

    /// Returns true if `change` is known to need no repetition. A removal is always safe to repeat.
    pub fn is_change_complete(&self, change: &RosterChange) -> bool {
        matches!(change, RosterChange::Add { member, .. } if self.tracker.is_member(*member))
    }

    /// Applies `action`, which the schedule has at `at`. Returns the index of a device that it adds.
    pub fn apply_action(&mut self, index: u16, action: DeviceAction, at: Instant) -> Option<u16> {
        let member = &mut self.members[usize::from(index)];
        match action {
            DeviceAction::Send(blob) => self.schedule_send(index, blob, at),
            DeviceAction::SendAndDisconnect(blob) => {
                member.disconnect_count += 1;
                member.is_interruption_pending = true;
                self.tracker.set_available(index, false, at);
                self.schedule_send(index, blob, at);
                self.tracker.record_interruption(index, at);
            }
            DeviceAction::Stop => {
                member.stop_count += 1;
                member.is_stop_pending = true;
            }
            DeviceAction::Start => member.stop_count -= 1,
            DeviceAction::Disconnect => member.disconnect_count += 1,
            DeviceAction::Reconnect => member.disconnect_count -= 1,
            DeviceAction::AdvanceClock { offset_ms } => {
                member.clock_offset_ms += offset_ms;
                // No release timer is shorter.
                if u128::from(member.clock_offset_ms) >= DEFAULT_RELEASE_AFTER.as_millis() / 8 {
                    self.tracker.record_clock_advance(index);
                }
            }
            DeviceAction::AddMember => return Some(self.add_device()),
            DeviceAction::Destroy { remover } => {
                member.remover = Some(remover);
                if self.tracker.is_member(index) {
                    self.tracker
                        .record_observation(Observation::Removed { device: index }, at);
                }
            }
        }
        self.publish_change(index, at);
        None
    }

    /// Wakes every device that is not destroyed and keeps it online.
    pub fn start_drain(&mut self, at: Instant) {
        for index in 0..self.members.len() as u16 {
            let member = self.get_member(index);
            (member.stop_count, member.disconnect_count) = (0, 0);
            self.publish_change(index, at);
        }
    }

    /// Stops the devices of a group that has drained, as apps that exit do: first they flush their
    /// delayed acks, which would otherwise leave cells on the relay. Returns false until then.
    pub fn try_retire(&mut self, at: Instant) -> bool {
        if !std::mem::replace(&mut self.has_flushed_for_exit, true) {
            self.flush_acknowledgments();
        }
        self.is_retired = self.is_idle();
        if self.is_retired {
            for index in 0..self.members.len() as u16 {
                self.apply_action(index, DeviceAction::Stop, at);
            }
        }
        self.is_retired
    }

    /// Returns true if every device that the schedule has online has nothing left to do.
    pub fn is_idle(&self) -> bool {
        let mut members = self.members.iter();
        members.all(|member| member.is_idle || !member.is_available())
    }

    /// Makes the delayed acknowledgments of every device due.
    pub fn flush_acknowledgments(&mut self) {
        for member in &mut self.members {
            member.is_flush_pending = true;
            member.is_idle = false;
            member.notify.notify_one();
        }
    }

    /// Makes each online member sync once more if a blob is missing.
    pub fn request_final_syncs(&mut self) {
        if !self.tracker.get_history().has_missing_blobs() {
            return;
        }
        for (index, member) in (0..).zip(&mut self.members) {
            if member.is_available() && member.failure.is_none() && self.tracker.is_member(index) {
                member.final_sync = Some(FinalSync::Due);
                member.notify.notify_one();
            }
        }
    }

    pub fn has_final_sync(&self) -> bool {
        (self.members.iter()).any(|member| member.final_sync.is_some())
    }

    /// Gives `change` to `index` or, if that device is destroyed, to its remover or another member.
    pub fn assign_roster_change(&mut self, mut index: u16, change: RosterChange) {
        while let Some(remover) = self.get_member(index).remover {
            index = remover;
        }
        // The remover may be a device that waits for this very addition.
        if !self.tracker.is_member(index) {
            let members =
                (0..self.members.len() as u16).filter(|other| self.tracker.is_member(*other));
            let substitute =
                members.max_by_key(|other| self.members[usize::from(*other)].is_running());
            index = substitute.unwrap_or(index);
        }
        let member = self.get_member(index);
        member.due_roster_changes.push(change);
        member.notify.notify_one();
    }

    /// Returns true if every remaining device is synced and counts exactly the remaining devices.
    pub fn is_roster_synced(&self) -> bool {
        self.list_unsynced_members().next().is_none()
    }

    /// Returns true if the drain has nothing left to wait for in this group.
    ///
    /// Once every blob has arrived, the apps flush their acknowledgments, as they would before exiting:
    /// a large group delays them for longer than a drain lasts.
    pub fn advance_drain(&mut self) -> bool {
        let has_due_send =
            |member: &MemberState| member.remover.is_none() && !member.due_sends.is_empty();
        let history = self.tracker.get_history();
        if self.members.iter().any(has_due_send) || history.has_missing_blobs() {
            return false;
        }
        if !history.is_complete() {
            self.flush_acknowledgments();
            return false;
        }
        self.is_roster_synced() && are_roster_changes_finished(&self.members, self.recorded_epoch)
    }

    /// Describes each failed device and, if `expects_synced`, each one that is not synced.
    pub fn list_errors(&self, expects_synced: bool) -> Vec<String> {
        let members = self.members.iter().enumerate();
        let failures = members.filter_map(|(index, member)| Some((index, member.failure.clone()?)));
        let unsynced = self
            .list_unsynced_members()
            .filter(|_| expects_synced && !self.is_retired)
            .map(|(index, member)| {
                let cause = match (
                    member.synced_member_count,
                    member.connection_state.get_error(),
                ) {
                    (None, None) => format!("it is not synced: {:?}", member.sync_state),
                    (None, Some(error)) => format!("it is not connected: {error}"),
                    (Some(count), _) => format!(
                        "it counts {count} members, not {}",
                        self.count_remaining_devices()
                    ),
                };
                (index, cause)
            });
        failures
            .chain(unsynced)
            .map(|(index, cause)| format!("group {}, device {index}: {cause}", self.index))
            .collect()
    }

    fn schedule_send(&mut self, index: u16, blob: Blob, scheduled_at: Instant) {
        let is_sampled = (self.tracker).schedule_send(index, blob.payload_bytes, scheduled_at);
        self.get_member(index).due_sends.push(DueSend {
            blob,
            is_sampled,
            scheduled_at,
        });
    }

    fn count_remaining_devices(&self) -> usize {
        self.members
            .iter()
            .filter(|member| member.remover.is_none())
            .count()
    }

    fn list_unsynced_members(&self) -> impl Iterator<Item = (usize, &MemberState)> {
        let expected_count = Some(self.count_remaining_devices());
        let members = self.members.iter().enumerate();
        members.filter(move |(_, member)| {
            member.remover.is_none() && member.synced_member_count != expected_count
        })
    }

    fn publish_change(&mut self, index: u16, at: Instant) {
        let member = &self.members[usize::from(index)];
        member.notify.notify_one();
        self.tracker.set_available(index, member.is_available(), at);
    }
}

impl MemberState {
    /// Returns true if the schedule has the device neither stopped nor destroyed.
    fn is_running(&self) -> bool {
        self.stop_count == 0 && self.remover.is_none()
    }

    fn is_available(&self) -> bool {
        self.is_running() && self.disconnect_count == 0
    }

    /// Returns true if the device must be in memory. With `suspends_offline`, an offline one must
    /// be only while it has orders to carry out.
    pub fn should_be_open(&self, suspends_offline: bool) -> bool {
        let has_work = !self.due_sends.is_empty() || !self.due_roster_changes.is_empty();
        self.is_running() && (self.disconnect_count == 0 || has_work || !suspends_offline)
    }

    /// Marks the stops so far as carried out and returns the clock offset to restart with.
    pub fn acknowledge_stops(&mut self) -> u64 {
        self.is_stop_pending = false;
        self.clock_offset_ms
    }

    /// Returns `None` if the device must stop. Sends stay due until the device `is_in_group`.
    pub fn take_orders(&mut self, is_in_group: bool, suspends_offline: bool) -> Option<Orders> {
        if self.is_stop_pending || !self.should_be_open(suspends_offline) {
            self.synced_member_count = None;
            return None;
        }
        let is_online = self.disconnect_count == 0;
        if !is_online {
            self.synced_member_count = None;
        }
        Some(Orders {
            is_online,
            is_interrupted: std::mem::take(&mut self.is_interruption_pending),
            must_flush_acknowledgments: std::mem::take(&mut self.is_flush_pending),
            clock_offset_ms: self.clock_offset_ms,
            sends: if is_in_group {
                std::mem::take(&mut self.due_sends)
            } else {
                Vec::new()
            },
            roster_changes: if is_in_group {
                self.take_roster_changes()
            } else {
                Vec::new()
            },
        })
    }

    pub fn take_roster_changes(&mut self) -> Vec<RosterChange> {
        self.has_open_roster_change |= !self.due_roster_changes.is_empty();
        std::mem::take(&mut self.due_roster_changes)
    }

    pub fn set_idle(&mut self, is_idle: bool) {
        self.is_idle = is_idle && !self.is_flush_pending;
    }
}

/// The member count is the same before an addition and after the removal of that device, so it does
/// not show that every remaining device has applied both.
fn are_roster_changes_finished(members: &[MemberState], newest_epoch: Option<u64>) -> bool {
    let mut remaining = members.iter().filter(|member| member.remover.is_none());
    remaining.all(|member| {
        member.due_roster_changes.is_empty()
            && !member.has_open_roster_change
            && member.epoch == newest_epoch
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roster_change_is_unfinished_until_every_remaining_device_has_its_epoch() {
        let mut members = [(); 2].map(|()| MemberState {
            epoch: Some(1),
            ..MemberState::default()
        });
        assert!(are_roster_changes_finished(&members, Some(1)));

        let removal = RosterChange::Remove(DeviceId([3; 16]));
        members[0].due_roster_changes.push(removal);
        assert!(!are_roster_changes_finished(&members, Some(1)));
        members[0].take_roster_changes();
        assert!(!are_roster_changes_finished(&members, Some(1)));
        (members[0].has_open_roster_change, members[0].epoch) = (false, Some(2));
        assert!(!are_roster_changes_finished(&members, Some(2)));
        members[1].epoch = Some(2);
        assert!(are_roster_changes_finished(&members, Some(2)));
    }
}
