//! Operations after which a user wipes a device.

use rand::RngExt;
use rand::seq::IndexedRandom;
use sorrel_sync::DeviceError;

use super::{Schedule, choose};
use crate::device::oracle::DeviceHandle;
use crate::device::simulation::Presence;
use crate::engine::time::{MINUTE, SECOND};

impl Schedule {
    /// Starts a handover to a random member or to any, unless `device` is the last running member.
    pub(super) fn hand_over(&mut self, device: DeviceHandle) {
        if self.has_other_member(device) {
            let member_ids = self.simulation.oracle.list_roster(device);
            let successor_id = member_ids.choose(&mut self.rng).copied();
            let successor_id = successor_id.filter(|_| self.rng.random_ratio(1, 3));
            self.simulation.start_handover(device, successor_id);
        }
    }

    /// Replaces `device` with one that stays asleep. The other members prune before or after they hear
    /// of it, and then `device` hands over, leaves or is removed, without force.
    pub(super) fn replace_device(&mut self, device: DeviceHandle) -> Result<(), DeviceError> {
        if !self.can_install_device() || !self.simulation.oracle.may_change_roster(device) {
            return Ok(());
        }
        self.simulation
            .run_for(choose(&mut self.rng, &[SECOND, MINUTE]));
        self.prune_other_devices(device);
        if self.simulation.is_destroyed(device) {
            return Ok(());
        }
        let (new_device, link_code) = self.simulation.link_device();
        self.simulation.set_presence(new_device, Presence::Asleep);
        let addition = self.simulation.request_addition(device, &link_code, true);
        addition.inspect_err(|_| self.simulation.destroy(new_device))?;
        self.simulation
            .run_for(choose(&mut self.rng, &[SECOND, MINUTE]));
        let mut others = self.simulation.list_live_devices();
        others.retain(|&other| other != device && self.simulation.oracle.is_member(other));
        let remover = others.choose(&mut self.rng).copied();
        let Some(remover) = remover.filter(|_| !self.simulation.is_destroyed(device)) else {
            return Ok(());
        };
        self.simulation.wipe_after_departure(device);
        match self.rng.random_range(0..3) {
            0 => self.simulation.start_handover(device, None),
            1 if self.simulation.oracle.may_change_roster(remover) => {
                let device_id = self.simulation.get_device_id(device);
                self.simulation.request_removal(remover, device_id, false)?;
            }
            _ => drop(self.simulation.request_departure(device, false)?),
        }
        self.simulation
            .run_for(choose(&mut self.rng, &[SECOND, MINUTE]));
        self.prune_other_devices(device);
        Ok(())
    }

    /// Lets the running handovers succeed, now that the faults have stopped, and cancels the rest.
    pub(super) fn end_handovers(&mut self) {
        let mut processes = self
            .simulation
            .hosts
            .iter()
            .flat_map(|host| &host.processes);
        if processes.any(|process| process.handover.is_some()) {
            self.simulation.run_for(MINUTE);
        }
        for device in self.simulation.list_live_devices() {
            self.simulation.cancel_handover(device);
        }
    }

    fn prune_other_devices(&mut self, device: DeviceHandle) {
        for other in self.simulation.list_live_devices() {
            if other != device && self.rng.random_ratio(2, 3) {
                // A full disk refuses it.
                let _ = self.simulation.try_prune(other);
            }
        }
    }
}
