//! A copy has taken its new ID, and the relay loses its data before that copy has joined.

use sorrel_simulator::device::{DAY, DeviceHandle, MINUTE, Presence, Simulation};
use sorrel_sync::{DeviceId, SyncState};

use crate::{send_until_sent, wake_and_converge};

/// Returns that copy, which is online, its sleeping peer, and its original's ID. With `has_later_epoch`, the
/// peer has added a device.
fn interrupt_copy(has_later_epoch: bool) -> (Simulation, [DeviceHandle; 2], DeviceId) {
    let mut simulation = Simulation::from_seed(1);
    let [phone, laptop] = simulation.create_group();
    let (phone_id, backup) = (
        simulation.get_device_id(phone),
        simulation.take_closed_backup(phone),
    );
    send_until_sent(&mut simulation, laptop, 1);
    simulation.run_until_converged();
    simulation.destroy(phone);
    let copy = simulation.restore_backup(&backup);
    simulation.run_until(|simulation| simulation.get_device_id(copy) != phone_id);
    simulation.set_presence(copy, Presence::Asleep);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_roster(laptop).len(), 2);
    if has_later_epoch {
        let (tablet, link_code) = simulation.link_device();
        simulation
            .request_addition(laptop, &link_code, true)
            .unwrap();
        simulation.run_for(MINUTE);
        simulation.set_presence(tablet, Presence::Asleep);
    }
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.wipe_relay();
    simulation.set_presence(copy, Presence::Online);
    simulation.run_for(10 * MINUTE);
    (simulation, [copy, laptop], phone_id)
}

#[test]
fn copy_joins_once_a_member_has_repeated_the_log() {
    for has_later_epoch in [true, false] {
        let (mut simulation, [copy, laptop], original_id) = interrupt_copy(has_later_epoch);

        simulation.set_presence(laptop, Presence::Online);
        simulation.run_for(10 * MINUTE);

        assert!(simulation.list_roster(laptop).contains(&copy));
        simulation
            .request_removal(laptop, original_id, true)
            .unwrap();
        wake_and_converge(&mut simulation);
    }
}

#[test]
fn copy_names_the_members_and_joins_after_a_timeout_or_a_forced_removal() {
    for is_forced in [true, false] {
        let (mut simulation, [copy, laptop], original_id) = interrupt_copy(false);
        let epoch = simulation.get_epoch(copy);
        let mut silent_members = vec![original_id, simulation.get_device_id(laptop)];
        silent_members.sort();
        let missing = 0;
        assert_eq!(
            simulation.get_sync_state(copy),
            SyncState::Waiting {
                missing,
                silent_members
            }
        );

        if is_forced {
            simulation.request_removal(copy, original_id, true).unwrap();
            simulation.run_for(MINUTE);
        } else {
            simulation.run_sessions(2 * DAY, 3);
        }

        assert!(simulation.get_epoch(copy) > epoch);
    }
}
