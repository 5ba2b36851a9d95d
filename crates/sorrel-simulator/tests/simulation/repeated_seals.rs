//! The relay loses the seals of an epoch, which the members repeat while other devices are still in it.

use sorrel_simulator::device::{DAY, DeviceHandle, MINUTE, Presence, Simulation};
use sorrel_sync::SyncState;

use crate::{wait_until_sent, wake_and_converge};

/// Returns a dormant phone that has no token in the epoch that it has begun, and a recovering tablet that it
/// has removed. The relay has lost that entry.
fn lose_removal_before_first_token() -> (Simulation, [DeviceHandle; 2]) {
    let mut simulation = Simulation::from_seed(4);
    let [phone, tablet] = simulation.create_group();
    simulation.set_presence(tablet, Presence::Asleep);
    simulation.force_removal(phone, tablet);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.wipe_relay();
    simulation.set_presence(tablet, Presence::Online);
    simulation.run_for(MINUTE);
    (simulation, [phone, tablet])
}

#[test]
fn recovering_device_awaits_the_entry_of_a_repeated_seal() {
    let (mut simulation, [_, tablet]) = lose_removal_before_first_token();

    wake_and_converge(&mut simulation);

    assert_eq!(simulation.get_sync_state(tablet), SyncState::Removed);
}

#[test]
fn device_that_sleeps_after_it_has_repeated_a_seal_causes_no_fork() {
    let (mut simulation, [phone, tablet]) = lose_removal_before_first_token();
    let epoch = simulation.get_epoch(tablet).unwrap();
    simulation.set_presence(phone, Presence::Online);
    simulation.run_until(|simulation| simulation.is_sealed(phone, epoch));
    simulation.set_presence(phone, Presence::Asleep);
    simulation.run_sessions(30 * DAY, 3);

    wake_and_converge(&mut simulation);

    assert_eq!(simulation.get_sync_state(tablet), SyncState::Removed);
}

#[test]
fn forced_removal_ends_the_wait_for_the_entry_of_a_seal() {
    for may_change_roster in [true, false] {
        let mut simulation = Simulation::from_seed(5);
        let [phone] = simulation.create_group();
        let (tablet, link_code) = simulation.link_device();
        (simulation.request_addition(phone, &link_code, may_change_roster)).unwrap();
        simulation.run_until_converged();
        simulation.destroy(phone);
        simulation.wipe_relay();
        simulation.inject_seal(tablet);
        simulation.run_sessions(DAY, 2);
        let phone_id = simulation.get_device_id(phone);
        let expected = SyncState::Waiting {
            missing: 0,
            silent_members: vec![phone_id],
        };
        assert_eq!(simulation.get_sync_state(tablet), expected);

        let result = simulation.request_removal(tablet, phone_id, true);
        simulation.run_for(MINUTE);

        assert_eq!(result.is_ok(), may_change_roster);
        let state = simulation.get_sync_state(tablet);
        assert!(matches!(state, SyncState::Synced { .. }), "{state:?}");
    }
}

/// The laptop has drained its old mailbox for the last time, and the relay has lost that mailbox's seal.
#[test]
fn blob_that_was_uploaded_in_an_ended_epoch_is_uploaded_again_before_it_is_sent() {
    let mut simulation = Simulation::from_seed(6);
    let [phone, laptop, tablet] = simulation.create_group();
    simulation.set_presence(phone, Presence::Asleep);
    simulation.force_removal(laptop, tablet);
    simulation.run_for(MINUTE);
    simulation.set_presences(&[laptop, tablet], Presence::Asleep);
    simulation.wipe_relay();
    simulation.set_presence(phone, Presence::Online);
    let blob = simulation.send_blob(phone, b"note");
    simulation.run_for(MINUTE);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.run_short_sync(laptop, MINUTE);

    simulation.set_presence(phone, Presence::Online);
    wait_until_sent(&mut simulation, blob);
    simulation.destroy(phone);

    simulation.run_short_sync(laptop, MINUTE);
    assert_eq!(simulation.list_inbox(laptop), [blob]);
}
