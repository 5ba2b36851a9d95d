//! History from before a device joined, which blocks later blobs while its only holder is dormant.

use sorrel_simulator::device::{BlobId, DAY, DeviceHandle, MINUTE, Presence, SECOND, Simulation};
use sorrel_sync::{Rejection, SyncState};

use crate::{assert_waiting, evict_copies, send_until_sent, wait_until_synced, wake_and_converge};

/// Returns an author that has pruned the returned blobs, their dormant holder, and a dormant new device.
pub fn create_pruned_history(seed: u64) -> (Simulation, [DeviceHandle; 3], Vec<BlobId>) {
    let mut simulation = Simulation::from_seed(seed);
    let [author, holder] = simulation.create_group();
    let history = send_until_sent(&mut simulation, author, 5);
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 5);
    simulation.set_presence(holder, Presence::Asleep);
    let new_device = simulation.add_dormant_device(author);
    (simulation, [author, holder, new_device], history)
}

/// Lets `new_device` run for a minute, and requires that its inbox then has only `later_blobs`.
#[track_caller]
fn assert_skip(simulation: &mut Simulation, new_device: DeviceHandle, later_blobs: &[BlobId]) {
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(new_device), later_blobs);
}

/// Wakes every device, and requires that the inbox of `new_device` then has the later blobs and the history, in that order.
#[track_caller]
fn assert_backfill(simulation: &mut Simulation, new_device: DeviceHandle, parts: [Vec<BlobId>; 2]) {
    wake_and_converge(simulation);
    assert_eq!(simulation.list_inbox(new_device), parts.concat());
}

#[test]
fn delivers_later_blobs_first_and_recovers_the_history_without_a_common_session() {
    for is_author_online in [true, false] {
        let (mut simulation, [author, holder, new_device], history) = create_pruned_history(1);
        let later_blobs = send_until_sent(&mut simulation, author, 3);
        if !is_author_online {
            simulation.set_presence(author, Presence::Asleep);
        }
        assert_skip(&mut simulation, new_device, &later_blobs);
        let state = simulation.get_sync_state(new_device);
        assert_eq!(
            state,
            SyncState::Synced {
                members: 3,
                deferred_count: 5
            }
        );

        simulation.set_presence(new_device, Presence::Asleep);
        simulation.set_presence(holder, Presence::Online);
        simulation.run_for(MINUTE);
        simulation.set_presences(&[author, holder], Presence::Asleep);
        simulation.set_presence(new_device, Presence::Online);
        simulation.run_for(MINUTE);
        assert_eq!(
            simulation.list_inbox(new_device),
            [later_blobs, history].concat()
        );
        wake_and_converge(&mut simulation);
        simulation.assert_silence();
    }
}

#[test]
fn skips_history_across_syncs_that_are_shorter_than_the_skip_delay() {
    let (mut simulation, [author, _, new_device], _) = create_pruned_history(2);
    let later_blobs = send_until_sent(&mut simulation, author, 3);
    for _ in 0..3 {
        simulation.restart(new_device);
        simulation.set_presence(new_device, Presence::Online);
        simulation.run_for(SECOND);
        simulation.set_presence(new_device, Presence::Asleep);
        simulation.run_for(MINUTE);
    }
    assert_eq!(simulation.list_inbox(new_device), later_blobs);
}

#[test]
fn requests_skipped_history_again_after_the_relay_has_lost_the_answer() {
    let (mut simulation, [author, holder, new_device], history) = create_pruned_history(1);
    let later_blobs = send_until_sent(&mut simulation, author, 3);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.set_presence(new_device, Presence::Asleep);
    simulation.set_presence(holder, Presence::Online);
    simulation.run_for(MINUTE);

    simulation.wipe_relay();
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_sessions(DAY, 3);

    assert_eq!(
        simulation.list_inbox(new_device),
        [later_blobs, history].concat()
    );
}

#[test]
fn keeps_the_order_if_the_holder_is_online() {
    let (mut simulation, [author, _, new_device], history) = create_pruned_history(3);
    let later_blobs = send_until_sent(&mut simulation, author, 3);
    wake_and_converge(&mut simulation);
    assert_eq!(
        simulation.list_inbox(new_device),
        [history, later_blobs].concat()
    );
}

#[test]
fn waits_for_an_evicted_blob_that_was_sent_after_the_join() {
    let (mut simulation, [author, holder, new_device], history) = create_pruned_history(4);
    simulation.set_presence(holder, Presence::Online);
    send_until_sent(&mut simulation, author, 2);
    // The holder deposits the history, and the author evicts the two blobs.
    simulation.run_sessions(21 * DAY, 21);
    simulation.set_presence(holder, Presence::Asleep);
    send_until_sent(&mut simulation, author, 1);
    simulation.set_presence(author, Presence::Asleep);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_sessions(DAY, 2);
    assert_waiting(&mut simulation, new_device, 2);
    assert_eq!(simulation.list_inbox(new_device), history);
}

#[test]
fn keeps_the_holder_of_skipped_history_in_the_group() {
    let (mut simulation, [author, holder, new_device], _) = create_pruned_history(5);
    send_until_sent(&mut simulation, author, 3);
    simulation.set_presence(author, Presence::Asleep);
    simulation.set_presence(new_device, Presence::Online);
    wait_until_synced(&mut simulation, new_device);

    let result = simulation.remove_device(new_device, holder);

    assert!(
        matches!(result, Err(Rejection::ExclusiveBlobs { .. })),
        "{result:?}"
    );
}

#[test]
fn does_not_prune_skipped_history_on_an_aggregate_that_precedes_the_loss_report() {
    let (mut simulation, [author, holder, new_device], history) = create_pruned_history(6);
    let later_blobs = send_until_sent(&mut simulation, author, 3);
    simulation.drop_updates(new_device, holder);
    assert_skip(&mut simulation, new_device, &later_blobs);
    simulation.set_presence(holder, Presence::Online);
    simulation.run_sessions(DAY, 2);

    assert_eq!(simulation.prune(holder), 0);

    assert_backfill(&mut simulation, new_device, [later_blobs, history]);
}

#[test]
fn a_later_member_does_not_prune_the_history_that_a_dormant_one_has_skipped() {
    let (mut simulation, [author, holder, new_device], _) = create_pruned_history(7);
    let later_blobs = send_until_sent(&mut simulation, author, 3);
    assert_skip(&mut simulation, new_device, &later_blobs);
    simulation.set_presence(new_device, Presence::Asleep);
    simulation.set_presence(holder, Presence::Online);
    let later_device = simulation.add_device(author);
    wait_until_synced(&mut simulation, later_device);
    simulation.run_sessions(DAY, 2);

    assert_eq!(simulation.prune(later_device), 0);
}

#[test]
fn defers_a_branch_that_blocks_no_blob() {
    let mut simulation = Simulation::from_seed(8);
    let [original, holder] = simulation.create_group();
    let backup = simulation.take_backup(original);
    let unrelated_blobs = send_until_sent(&mut simulation, original, 1);
    simulation.run_until_converged();
    simulation.destroy(original);
    let copy = simulation.restore_backup(&backup);
    simulation.send_blob(copy, b"first");
    simulation.send_blob(copy, b"second");
    simulation.run_until_converged();
    simulation.remove_device(copy, original).unwrap();
    simulation.run_until_converged();
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(copy), 3);
    simulation.set_presence(holder, Presence::Asleep);
    let new_device = simulation.add_dormant_device(copy);
    let later_blobs = send_until_sent(&mut simulation, copy, 1);

    assert_skip(&mut simulation, new_device, &later_blobs);
    simulation.assert_progress(&[copy, new_device]);
    wake_and_converge(&mut simulation);
    assert!((simulation.list_inbox(new_device)).contains(&unrelated_blobs[0]));
}

#[test]
fn delivers_later_blobs_of_an_author_that_has_left() {
    let (mut simulation, [author, _, new_device], history) = create_pruned_history(1);
    let successor = simulation.add_device(author);
    let later_blobs = send_until_sent(&mut simulation, author, 3);
    simulation.run_for(MINUTE);
    simulation.force_removal(successor, author);

    assert_skip(&mut simulation, new_device, &later_blobs);
    assert_backfill(&mut simulation, new_device, [later_blobs, history]);
}

#[test]
fn keeps_the_order_if_a_stalled_connection_delays_an_online_holder() {
    let (mut simulation, [author, holder, new_device], history) = create_pruned_history(9);
    let later_blobs = send_until_sent(&mut simulation, author, 3);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(5 * SECOND);

    simulation.stall_connections(new_device);
    simulation.set_presence(holder, Presence::Online);
    simulation.run_until_converged();

    assert_eq!(
        simulation.list_inbox(new_device),
        [history, later_blobs].concat()
    );
}

#[test]
fn counts_no_member_as_a_holder_of_history_that_it_may_have_skipped() {
    let (mut simulation, [author, holder, first], history) = create_pruned_history(8);
    let new_devices = [first, simulation.add_dormant_device(author)];
    // Their full statuses to `holder` precede the skip, and the later ones are lost.
    simulation.set_presences(&new_devices, Presence::Online);
    simulation.run_for(MINUTE);
    for new_device in new_devices {
        simulation.drop_updates(new_device, holder);
    }
    let later_blobs = send_until_sent(&mut simulation, author, 3);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(first), later_blobs);
    simulation.set_presences(&new_devices, Presence::Asleep);
    simulation.set_presence(holder, Presence::Online);
    simulation.run_sessions(DAY, 2);

    let change_id = simulation.request_departure(holder, false).unwrap();

    assert_eq!(
        simulation.wait_for_change(holder, change_id),
        Err(Rejection::ExclusiveBlobs { blob_count: 5 })
    );
    wake_and_converge(&mut simulation);
    simulation.run_for(MINUTE);
    assert_eq!(
        simulation.list_inbox(first),
        [later_blobs, history].concat()
    );
    assert_eq!(simulation.get_status(holder).exclusive_count, 0);
}

#[test]
fn stays_synced_after_a_skip_if_a_copy_of_the_author_recovers_the_history_first() {
    let mut simulation = Simulation::from_seed(10);
    let [author, holder] = simulation.create_group();
    let backup = simulation.take_closed_backup(author);
    let history = send_until_sent(&mut simulation, author, 3);
    let adder = simulation.add_device(author);
    simulation.run_until_converged();
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(adder), 3);
    simulation.set_presence(holder, Presence::Asleep);
    let later_blobs = send_until_sent(&mut simulation, author, 1);
    simulation.run_for(MINUTE);
    simulation.destroy(author);
    let copy = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    let new_device = simulation.add_device(adder);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(new_device), later_blobs);

    simulation.set_presence(new_device, Presence::Asleep);
    simulation.drop_updates(holder, new_device);
    simulation.drop_updates(copy, new_device);
    simulation.set_presence(holder, Presence::Online);
    simulation.run_until(|simulation| simulation.holds_blob(copy, history[0]));
    simulation.set_presence(new_device, Presence::Online);
    wait_until_synced(&mut simulation, new_device);

    assert_eq!(simulation.list_inbox(new_device), later_blobs);
    assert_backfill(&mut simulation, new_device, [later_blobs, history]);
}

#[test]
fn delivers_the_blob_of_a_silent_copy_whose_predecessor_is_inside_a_lost_range() {
    for is_removed in [true, false] {
        let mut simulation = Simulation::from_seed(11);
        let [original, tablet] = simulation.create_group();
        send_until_sent(&mut simulation, original, 2);
        simulation.run_until_converged();
        let backup = simulation.take_closed_backup(original);
        send_until_sent(&mut simulation, original, 2);
        simulation.run_until_converged();
        simulation.destroy(original);
        let copy = simulation.restore_backup(&backup);
        simulation.run_until_converged();
        simulation.force_removal(copy, original);
        simulation.run_sessions(DAY, 2);
        assert_eq!([copy, tablet].map(|d| simulation.prune(d)), [4, 4]);
        let laptop = simulation.add_device(copy);
        simulation.run_until_converged();
        simulation.set_presences(&[tablet, laptop], Presence::Asleep);
        let blobs = send_until_sent(&mut simulation, copy, 1);
        simulation.destroy(copy);

        simulation.set_presence(laptop, Presence::Online);
        if is_removed {
            simulation.force_removal(laptop, copy);
        }
        simulation.run_for(MINUTE);

        assert_eq!(
            simulation.list_inbox(laptop),
            blobs,
            "is_removed={is_removed}"
        );
    }
}

#[test]
fn waits_for_an_evicted_predecessor_of_a_removed_copy_whose_number_is_reported_as_lost() {
    let mut simulation = Simulation::from_seed(12);
    let [original, tablet] = simulation.create_group();
    let backup = simulation.take_closed_backup(original);
    send_until_sent(&mut simulation, original, 3);
    simulation.run_sessions(DAY, 2);
    assert_eq!([original, tablet].map(|d| simulation.prune(d)), [3, 3]);
    let laptop = simulation.add_device(original);
    let mut blobs = send_until_sent(&mut simulation, original, 1);
    simulation.run_until_converged();
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.destroy(original);
    let copy = simulation.restore_backup(&backup);
    blobs.extend(send_until_sent(&mut simulation, copy, 1));
    simulation.force_removal(tablet, original);
    evict_copies(&mut simulation, laptop);
    // The copy has skipped the other branch, so it reports the number of its blob as pruned.
    assert_eq!(simulation.list_inbox(copy), &blobs[..1]);
    blobs.extend(send_until_sent(&mut simulation, copy, 1));
    simulation.set_presence(tablet, Presence::Asleep);
    simulation.destroy(copy);

    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(SECOND);
    simulation.force_removal(laptop, copy);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(laptop), &blobs[..1]);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(laptop), blobs);
}

#[test]
fn skips_history_of_a_group_of_one_whose_first_cells_follow_the_join() {
    let mut simulation = Simulation::from_seed(13);
    let [author] = simulation.create_group();
    let history = send_until_sent(&mut simulation, author, 1);
    let backup = simulation.take_closed_backup(author);
    // The token of the next epoch reveals the clone.
    simulation.inject_seal(author);
    simulation.run_for(MINUTE);
    let clone = simulation.restore_backup(&backup);
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(clone), 1);
    let new_device = simulation.add_dormant_device(clone);
    // Its repair answer has the first cells of the history.
    let holder = simulation.add_device(clone);
    wait_until_synced(&mut simulation, holder);
    simulation.set_presences(&[author, holder], Presence::Asleep);
    let later_blobs = send_until_sent(&mut simulation, clone, 1);

    assert_skip(&mut simulation, new_device, &later_blobs);
    assert_backfill(&mut simulation, new_device, [later_blobs, history]);
}

#[test]
fn gets_the_start_of_a_deferred_gap_from_a_copy_of_the_author() {
    let mut simulation = Simulation::from_seed(14);
    let [author, adder, holder] = simulation.create_group();
    let prefix = send_until_sent(&mut simulation, author, 2);
    simulation.run_until_converged();
    let backup = simulation.take_closed_backup(author);
    send_until_sent(&mut simulation, author, 2);
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(adder), 4);
    let later_blobs = send_until_sent(&mut simulation, author, 1);
    simulation.run_for(MINUTE);
    simulation.set_presences(&[author, holder], Presence::Asleep);
    let new_device = simulation.add_dormant_device(adder);
    let copy = simulation.restore_backup(&backup);
    // The request precedes the copy's status, so it names only the end of the gap.
    simulation.drop_updates(copy, new_device);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.set_presence(new_device, Presence::Asleep);
    simulation.cancel_update_faults();
    simulation.run_for(10 * MINUTE);
    simulation.set_presence(copy, Presence::Asleep);

    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(new_device), later_blobs);

    simulation.set_presence(copy, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(
        simulation.list_inbox(new_device),
        [later_blobs, prefix].concat()
    );
}
