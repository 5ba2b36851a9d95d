//! Unforced departures of members that hold a new device's history.

use sorrel_simulator::device::{DAY, MINUTE, Presence, SECOND, Simulation};
use sorrel_sync::Rejection;

use crate::{build_simulation_with_quota, send_until_sent};

#[test]
fn rejects_the_removal_of_the_only_holder_of_deferred_history() {
    for (has_partial_backfill, blob_count) in [(false, 6), (true, 4)] {
        let mut simulation = build_simulation_with_quota(1, 400);
        let [author, holder] = simulation.create_group();
        simulation.send_blobs(author, 6, 100_000);
        simulation.run_sessions(DAY, 2);
        assert_eq!(simulation.prune(author), 6);
        simulation.set_presence(holder, Presence::Asleep);
        let new_device = simulation.add_device(author);
        simulation.send_blob(author, b"later");
        simulation.run_for(MINUTE);
        if has_partial_backfill {
            simulation.set_presence(new_device, Presence::Asleep);
            simulation.run_short_sync(holder, 10 * SECOND);
            simulation.set_presence(new_device, Presence::Online);
            simulation.run_for(MINUTE);
        }
        assert_eq!(simulation.get_status(new_device).deferred_count, blob_count);

        let result = simulation.remove_device(new_device, holder);

        assert_eq!(result, Err(Rejection::ExclusiveBlobs { blob_count }));
    }
}

#[test]
fn new_device_counts_no_blob_as_exclusive_that_every_member_has_received() {
    let mut simulation = Simulation::from_seed(2);
    let [author, dormant_device] = simulation.create_group();
    send_until_sent(&mut simulation, author, 5);
    simulation.run_sessions(DAY, 2);
    simulation.set_presence(dormant_device, Presence::Asleep);
    let new_device = simulation.add_device(author);
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(author), 5);
    send_until_sent(&mut simulation, author, 1);
    simulation.run_sessions(30 * DAY, 30);

    let exclusive_count = simulation.get_status(new_device).exclusive_count;

    assert_eq!(exclusive_count, 0);
}

#[test]
fn new_device_leaves_beside_a_dormant_member_and_a_pruner() {
    let mut simulation = Simulation::from_seed(5);
    let [author, pruner, dormant_device] = simulation.create_group();
    send_until_sent(&mut simulation, author, 5);
    simulation.run_sessions(DAY, 2);
    simulation.set_presence(dormant_device, Presence::Asleep);
    let new_device = simulation.add_device(author);
    simulation.run_sessions(DAY, 2);
    assert_eq!(
        [author, pruner].map(|device| simulation.prune(device)),
        [5, 5]
    );
    simulation.force_removal(pruner, author);
    simulation.run_sessions(DAY, 2);

    let change_id = simulation.request_departure(new_device, false).unwrap();

    assert_eq!(simulation.wait_for_change(new_device, change_id), Ok(()));
}

#[test]
fn pruning_before_a_member_has_joined_proves_no_receipt_by_it() {
    let mut simulation = Simulation::from_seed(3);
    let [author, holder] = simulation.create_group();
    send_until_sent(&mut simulation, author, 5);
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(author), 5);
    simulation.set_presence(holder, Presence::Asleep);
    // It defers the history, and acknowledges past it.
    let dormant_device = simulation.add_device(author);
    send_until_sent(&mut simulation, author, 1);
    simulation.run_for(10 * MINUTE);
    simulation.set_presence(dormant_device, Presence::Asleep);
    let new_device = simulation.add_device(author);
    simulation.set_presence(holder, Presence::Online);
    simulation.run_until(|simulation| simulation.list_inbox(new_device).len() == 6);
    simulation.destroy(holder);
    simulation.force_removal(author, holder);
    simulation.run_for(10 * MINUTE);

    assert_eq!(simulation.get_status(new_device).exclusive_count, 5);
}

#[test]
fn pruning_on_both_sides_of_a_backfill_proves_no_receipt_by_a_later_member() {
    let mut simulation = Simulation::from_seed(4);
    let [author, holder] = simulation.create_group();
    send_until_sent(&mut simulation, author, 5);
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(author), 5);
    simulation.set_presence(holder, Presence::Asleep);
    let pruner = simulation.add_device(author);
    send_until_sent(&mut simulation, author, 1);
    simulation.run_for(MINUTE);
    simulation.set_presence(holder, Presence::Online);
    simulation.run_sessions(DAY, 2);
    let pruned_counts = [holder, pruner].map(|device| simulation.prune(device));
    assert_eq!(pruned_counts, [6, 6]);
    simulation.set_presence(holder, Presence::Asleep);
    simulation.force_removal(author, holder);

    simulation.add_dormant_device(author);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.get_status(author).exclusive_count, 1);
}
