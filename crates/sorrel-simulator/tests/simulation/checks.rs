//! A relay that breaks its contract makes correct devices break promises, which the oracle reports.
//! The unit tests of the oracle cover the checks that no relay can cause to fail.

use sorrel_simulator::device::{DeviceHandle, MINUTE, Presence, RelayDefect, Simulation};

use crate::{request_forced_removal, send_until_sent, wake_and_converge};

/// Returns a group of three whose last member is asleep.
fn create_group_with_dormant_device() -> (Simulation, [DeviceHandle; 3]) {
    let mut simulation = Simulation::from_seed(1);
    let devices @ [_, _, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    (simulation, devices)
}

#[test]
#[should_panic(expected = "premature sent")]
fn detects_a_confirmation_without_storage() {
    let (mut simulation, [author, ..]) = create_group_with_dormant_device();
    simulation.set_relay_defect(Some(RelayDefect::DiscardsWrites));
    send_until_sent(&mut simulation, author, 1);
}

#[test]
#[should_panic(expected = "premature synced")]
fn detects_a_drain_that_omits_cells() {
    let (mut simulation, [author, ..]) = create_group_with_dormant_device();
    send_until_sent(&mut simulation, author, 1);
    simulation.set_relay_defect(Some(RelayDefect::HidesBacklog));
    simulation.stop_faults();
    simulation.run_for(MINUTE);
}

#[test]
#[should_panic(expected = "premature synced")]
fn detects_a_restored_device_that_does_not_notice_its_restore() {
    let mut simulation = Simulation::from_seed(1);
    let [author, original] = simulation.create_group();
    let backup = simulation.take_backup(original);
    send_until_sent(&mut simulation, author, 1);
    simulation.run_until_converged();
    simulation.destroy(original);
    simulation.set_relay_defect(Some(RelayDefect::HidesTokens));
    simulation.restore_snapshot(&backup);
    simulation.run_for(MINUTE);
}

#[test]
#[should_panic(expected = "after removal")]
fn detects_a_removed_device_that_is_not_told() {
    let (mut simulation, [remover, _, removed]) = create_group_with_dormant_device();
    simulation.force_removal(remover, removed);
    simulation.set_relay_defect(Some(RelayDefect::IgnoresSeals));
    simulation.set_presence(removed, Presence::Online);
    simulation.run_for(MINUTE);
}

#[test]
#[should_panic(expected = "roster fork")]
fn detects_two_winners_of_one_slot() {
    let (mut simulation, [first, second, dormant_device]) = create_group_with_dormant_device();
    simulation.set_relay_defect(Some(RelayDefect::AcceptsEveryClaim));
    for remover in [first, second] {
        request_forced_removal(&mut simulation, remover, dormant_device);
    }
    simulation.run_for(MINUTE);
}

#[test]
#[should_panic(expected = "missing blob")]
fn detects_the_unreported_loss_of_a_sent_blob() {
    let mut simulation = Simulation::from_seed(1);
    let [author, recipient] = simulation.create_group();
    simulation.set_presence(recipient, Presence::Asleep);
    send_until_sent(&mut simulation, author, 1);
    simulation.destroy(author);
    simulation.wipe_relay_unnoticed();
    wake_and_converge(&mut simulation);
}

#[test]
#[should_panic(expected = "no silence")]
fn detects_traffic_in_the_silent_period() {
    let (mut simulation, [author, ..]) = create_group_with_dormant_device();
    // The members keep probing this copy, and then polling each other.
    send_until_sent(&mut simulation, author, 1);
    simulation.assert_silence();
}
