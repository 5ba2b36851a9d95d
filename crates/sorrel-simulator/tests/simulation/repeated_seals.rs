//! The relay loses the seals of an epoch, which the members repeat while other devices are still in it.

use std::time::Duration;

use sorrel_simulator::device::{DAY, MINUTE, Presence, Simulation};
use sorrel_sync::SyncState;

use crate::{wait_until_sent, wake_and_converge};

/// The phone removes the tablet, and sleeps for `duration`. The relay loses that entry, and the tablet finds its
/// mailbox sealed, as after a partial loss or a final drain of the phone.
fn assert_no_fork_after_sleep(duration: Duration) {
    let mut simulation = Simulation::from_seed(4);
    let [phone, tablet] = simulation.create_group();
    simulation.set_presence(tablet, Presence::Asleep);
    simulation.force_removal(phone, tablet);
    simulation.run_for(MINUTE);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.wipe_relay();
    simulation.inject_seal(tablet);
    simulation.set_presence(tablet, Presence::Online);
    simulation.run_sessions(duration, 3);

    wake_and_converge(&mut simulation);

    assert_eq!(simulation.get_sync_state(tablet), SyncState::Removed);
}

#[test]
fn seal_whose_entry_is_repeated_hours_later_causes_no_fork() {
    assert_no_fork_after_sleep(DAY / 2);
}

/// Known issue 68.1.
#[test]
#[should_panic(expected = "has Forked")]
fn seal_whose_entry_is_repeated_weeks_later_causes_no_fork() {
    assert_no_fork_after_sleep(30 * DAY);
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
        simulation.run_sessions(DAY / 2, 2);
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

/// The tablet adds a device in the slot of the phone's lost addition, so no member knows the tablet's epoch.
#[test]
fn device_that_awaits_the_entry_of_a_seal_reports_the_fork_of_its_members() {
    let mut simulation = Simulation::from_seed(7);
    let [phone, tablet] = simulation.create_group();
    simulation.set_presences(&[phone, tablet], Presence::Asleep);
    for adder in [phone, tablet] {
        let (added, link_code) = simulation.link_device();
        simulation.set_presence(added, Presence::Asleep);
        simulation
            .request_addition(adder, &link_code, true)
            .unwrap();
        simulation.run_short_sync(adder, MINUTE);
        if adder == phone {
            simulation.wipe_relay();
        }
    }
    simulation.inject_seal(tablet);
    simulation.set_presence(phone, Presence::Online);
    simulation.run_until(|simulation| simulation.get_sync_state(phone) == SyncState::Forked);

    simulation.set_presence(tablet, Presence::Online);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.get_sync_state(tablet), SyncState::Forked);
}
