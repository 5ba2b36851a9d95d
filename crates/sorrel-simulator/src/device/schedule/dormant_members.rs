//! A group in which some members sleep for good. Every round ends with all members online, which ends any wait.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use sorrel_sync::{DeviceId, WaitCause};

use super::Schedule;
use super::operations::Operation;
use crate::device::oracle::DeviceHandle;
use crate::device::simulation::{Presence, Simulation};
use crate::engine::time::{MINUTE, SECOND};

/// Covers the deferral of history, and the acknowledgments of the largest group of a schedule.
const SETTLING_TIME: Duration = MINUTE.saturating_mul(3);

impl Schedule {
    /// Requires that the online members of a converged group stay `synced` with each other's blobs, and can
    /// be added and replaced, while the others fall asleep. No fault is active. Returns whether the group
    /// has converged afterwards.
    pub(super) fn check_dormant_members(&mut self) -> bool {
        let mut online = self.list_synced_devices();
        // The claim of a destroyed device takes effect with the next change, and would remove an online member.
        if (online.iter()).any(|&device| self.simulation.oracle.has_unrejected_removal(device)) {
            return true;
        }
        for _ in 0..self.rng.random_range(3..12) {
            let Some(&device) = online.choose(&mut self.rng) else {
                break;
            };
            let may_add =
                self.can_install_device() && self.simulation.oracle.may_change_roster(device);
            let device_id = self.simulation.get_device_id(device);
            match self.rng.random_range(0..10) {
                0..3 => self.use_device(device),
                3 => self.prune_devices(&[device]),
                4 => self.prune_devices(&online),
                5 | 6 if online.len() > 1 => {
                    online.retain(|&other| other != device);
                    self.simulation.set_presence(device, Presence::Asleep);
                }
                7 if may_add => online.push(self.simulation.add_device(device)),
                8 | 9 if may_add => {
                    online.retain(|&other| other != device);
                    match self.replace_online_device(device, online.is_empty()) {
                        Some(successor) => online.push(successor),
                        None => break,
                    }
                }
                _ => continue,
            }
            self.simulation.run_for(SETTLING_TIME);
            if online == [device] && is_waiting_copy(&mut self.simulation, device, device_id) {
                break;
            }
            self.simulation.assert_progress(&online);
        }
        self.simulation.stop_faults();
        self.simulation.run_until_converged_with_removals()
    }

    fn use_device(&mut self, device: DeviceHandle) {
        let mut operations = vec![Operation::Send];
        if self.has_deletions {
            operations.extend([Operation::ReplaceBlobs, Operation::DeleteBlobs]);
        }
        if self.has_notes {
            operations.extend([Operation::EditNote, Operation::DeletePrunedBlob]);
        }
        for operation in operations {
            if self.rng.random_ratio(2, 3) {
                let result = self.apply_operation(operation, device);
                self.simulation.expect_success(result);
            }
        }
    }

    fn prune_devices(&mut self, devices: &[DeviceHandle]) {
        for &device in devices {
            self.simulation.prune(device);
        }
    }

    /// Replaces `device` as the app guide describes, without force. Returns its successor.
    ///
    /// Returns `None` if the addition has shown `device` a delayed marker of its original, and it `is_alone`: no other
    /// member is online to give it the heads. Such a copy must wait.
    fn replace_online_device(
        &mut self,
        device: DeviceHandle,
        is_alone: bool,
    ) -> Option<DeviceHandle> {
        let simulation = &mut self.simulation;
        let (device_id, successor) = (
            simulation.get_device_id(device),
            simulation.add_device(device),
        );
        simulation.start_handover(device, Some(simulation.get_device_id(successor)));
        let deadline = simulation.get_now() + SETTLING_TIME;
        while !simulation.is_destroyed(device) && simulation.get_now() < deadline {
            simulation.run_for(5 * SECOND);
        }
        if !simulation.is_destroyed(device) {
            if is_alone && is_waiting_copy(simulation, device, device_id) {
                simulation.cancel_handover(device);
                return None;
            }
            simulation.fail(format_args!(
                "stalled handover: {device:?} to {successor:?}"
            ));
        }
        let request = simulation.request_removal(successor, device_id, false);
        let change_id = simulation.expect_success(request);
        if let Err(rejection) = simulation.wait_for_change(successor, change_id) {
            simulation.fail(format_args!(
                "needless force: {successor:?} has {rejection:?} for {device:?}"
            ));
        }
        Some(successor)
    }
}

/// Returns whether `device` has replaced `previous_id`, as after a delayed write of its original, and lacks the heads.
fn is_waiting_copy(
    simulation: &mut Simulation,
    device: DeviceHandle,
    previous_id: DeviceId,
) -> bool {
    simulation.get_device_id(device) != previous_id
        && simulation.get_status(device).wait_cause == Some(WaitCause::History)
}
