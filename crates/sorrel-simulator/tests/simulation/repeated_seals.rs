//! After relay data loss, a final drain repeats a seal before the replay has repeated its entry.

use sorrel_simulator::device::{DAY, DeviceHandle, MINUTE, Presence, Simulation};
use sorrel_sync::SyncState;

use crate::wake_and_converge;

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
fn recovering_device_ends_an_epoch_whose_seal_no_member_explains() {
    let mut simulation = Simulation::from_seed(5);
    let [phone, tablet] = simulation.create_group();
    simulation.wipe_relay();
    for device in [phone, tablet] {
        simulation.inject_seal(device);
    }

    simulation.run_for(15 * MINUTE);

    for device in [phone, tablet] {
        let state = simulation.get_sync_state(device);
        assert!(matches!(state, SyncState::Synced { .. }), "{state:?}");
    }
}

/// Known issue 68.1.
#[test]
#[should_panic(expected = "has Forked")]
fn device_that_sleeps_after_it_has_repeated_a_seal_causes_no_fork() {
    let (mut simulation, [phone, tablet]) = lose_removal_before_first_token();
    let epoch = simulation.get_epoch(tablet).unwrap();
    simulation.set_presence(phone, Presence::Online);
    simulation.run_until(|simulation| simulation.is_sealed(phone, epoch));
    simulation.set_presence(phone, Presence::Asleep);
    simulation.run_for(DAY);

    wake_and_converge(&mut simulation);
}
