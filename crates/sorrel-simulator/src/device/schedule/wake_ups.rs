//! The operations and the check of [`Profile::WakeUps`](super::Profile::WakeUps).

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IndexedRandom;
use sorrel_sync::{PushState, SyncState};

use super::Schedule;
use crate::device::oracle::DeviceHandle;
use crate::device::simulation::Presence;
use crate::engine::time::{MINUTE, SECOND};

impl Schedule {
    pub(super) fn change_push_state(&mut self, device: DeviceHandle) {
        let (simulation, rng) = (&mut self.simulation, &mut self.rng);
        match rng.random_range(0..14) {
            0..5 => simulation.register_push_endpoint(device),
            5 => simulation.set_push_endpoint(device, None),
            6..10 => simulation.set_listening(device, rng.random_ratio(2, 3)),
            10 => simulation.set_notifier_down(rng.random()),
            11 => simulation.discard_wills(),
            _ => drop(simulation.try_send_silent_blob(device, b"typing")),
        }
    }

    /// Requires that a blob from any member wakes each registered one, whatever came before.
    pub(super) fn check_wake_ups(&mut self) {
        let simulation = &mut self.simulation;
        simulation.set_notifier_down(false);
        // A delayed claim may still change the roster.
        simulation.run_for(6 * MINUTE);
        if !simulation.run_until_converged_with_removals() {
            return;
        }
        let mut members = simulation.list_live_devices();
        members.retain(|member| {
            matches!(simulation.get_sync_state(*member), SyncState::Synced { .. })
        });
        // A clone and its original write to each other only once one has noticed the other.
        let device_ids =
            BTreeSet::from_iter(members.iter().map(|&id| simulation.get_device_id(id)));
        if device_ids.len() < members.len() {
            return;
        }
        for &phone in &members {
            let senders = Vec::from_iter(members.iter().filter(|member| **member != phone));
            let state = simulation.get_push_state(phone);
            if state == PushState::Pending {
                simulation.fail(format_args!("{phone:?} has not registered its endpoint"));
            }
            let (Some(&&sender), true) =
                (senders.choose(&mut self.rng), simulation.is_wakeable(phone))
            else {
                continue;
            };
            simulation.set_presence(phone, Presence::Asleep);
            simulation.run_for(20 * SECOND);
            let blob = simulation.send_blobs(sender, 1, 100)[0];
            // A silent blob that follows must not cancel the wake-up.
            if self.rng.random() {
                simulation
                    .try_send_silent_blob(sender, b"typing")
                    .expect("the faults have stopped");
            }
            // It covers the silence of a listening device in a group of 14, whose will is lost.
            simulation.run_for(70 * SECOND);
            if !simulation.list_inbox(phone).contains(&blob) {
                simulation.fail(format_args!(
                    "{sender:?} has not woken {phone:?} for {blob:?}"
                ));
            }
            simulation.set_presence(phone, Presence::Online);
            self.wake_up_check_count += 1;
        }
    }

    /// The renewals of tickets would break the silence that the end of a schedule requires.
    pub(super) fn remove_push_endpoints(&mut self) {
        for device in self.simulation.list_live_devices() {
            self.simulation.set_push_endpoint(device, None);
        }
    }
}
