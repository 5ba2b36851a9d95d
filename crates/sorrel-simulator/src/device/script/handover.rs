//! A user who wipes a device as soon as it says that this is safe, or has left without force.

use sorrel_sync::{DeviceError, DeviceId, Handover, SyncState};

use crate::device::oracle::DeviceHandle;
use crate::device::simulation::{ProcessId, Simulation};

/// A call of one process that waits until its device is safe to wipe.
pub(in crate::device) struct RunningHandover {
    _handover: Handover,
    successor_id: Option<DeviceId>,
    /// The installations that existed and were destroyed when it began.
    destroyed_devices: Vec<DeviceHandle>,
}

impl Simulation {
    /// Starts a handover of `device`, which is destroyed as soon as that succeeds. It ends with its
    /// process. Virtual time does not advance.
    pub fn start_handover(&mut self, device: DeviceHandle, successor_id: Option<DeviceId>) {
        self.log(
            "op",
            format_args!("{device:?} hands over to {successor_id:?}"),
        );
        let devices = (0..self.hosts.len()).map(DeviceHandle);
        let destroyed_devices = devices.filter(|&other| self.is_destroyed(other)).collect();
        let (process_id, now) = (ProcessId { device, index: 0 }, self.get_now());
        let process = self.get_process(process_id);
        process.sync_requested_at = now;
        process.handover = Some(RunningHandover {
            _handover: process.device.start_handover(successor_id),
            successor_id,
            destroyed_devices,
        });
        self.step_process(process_id);
    }

    /// Ends the handover of `device`, if it has one.
    pub fn cancel_handover(&mut self, device: DeviceHandle) {
        for process_id in self.list_process_ids(device) {
            if self.get_process(process_id).handover.take().is_some() {
                self.log("op", format_args!("{device:?} cancels its handover"));
                self.step_process(process_id);
            }
        }
    }

    /// Destroys `device` as soon as it has left, or was removed, without force.
    pub fn wipe_after_departure(&mut self, device: DeviceHandle) {
        self.hosts[device.0].is_wiped_after_departure = true;
    }

    /// Returns whether `device` is stopped for good.
    pub fn is_destroyed(&self, device: DeviceHandle) -> bool {
        self.oracle.is_destroyed(device)
    }

    /// Destroys the devices whose user may wipe them now.
    pub(in crate::device) fn wipe_departed_devices(&mut self) {
        for device in (0..self.hosts.len()).map(DeviceHandle) {
            let host = &self.hosts[device.0];
            if !host.processes.is_empty()
                && (host.is_wiped_after_departure && self.oracle.has_departed(device)
                    || self.finish_handover(device))
            {
                self.destroy(device);
            }
        }
    }

    /// Returns whether the handover of `device` has succeeded.
    fn finish_handover(&mut self, device: DeviceHandle) -> bool {
        let process = &mut self.hosts[device.0].processes[0];
        let Some(successor_id) = process.handover.as_ref().map(|call| call.successor_id) else {
            return false;
        };
        if !matches!(process.device.get_sync_state(), SyncState::Synced { .. }) {
            return false;
        }
        let result = process.device.check_handover(successor_id);
        process.device.finish_reads();
        match result {
            Ok(true) => {
                let call = process.handover.take().expect("it is running");
                self.log("event", format_args!("{device:?} is safe to wipe"));
                let result =
                    (self.oracle).check_safe_to_wipe(device, successor_id, &call.destroyed_devices);
                self.enforce(result);
                true
            }
            Ok(false) | Err(DeviceError::UnknownDevice { .. }) => false,
            Err(error) => self.fail(format_args!("{device:?} check_handover: {error}")),
        }
    }
}
