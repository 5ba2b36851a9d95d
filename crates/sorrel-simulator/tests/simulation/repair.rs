//! Gap detection, and repair from peers after eviction.

use sorrel_simulator::device::{
    BlobId, DAY, DeviceHandle, LinkProperties, MINUTE, Presence, SECOND, Simulation,
};
use sorrel_sync::BlobState;

use crate::{
    SMALL_BLOB_BYTES, build_simulation_with_quota, evict_copies, has_synced, list_missing_counts,
    list_sorted_inbox, send_until_sent, wait_until_sent, wake_and_converge,
};

#[test]
fn completes_a_device_that_slept_through_110_000_evicted_blobs() {
    let mut simulation = Simulation::from_seed(1);
    let [main_author, first_holder, second_holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let mut blobs = Vec::new();
    for _ in 0..550 {
        blobs.extend(simulation.send_blobs(main_author, 160, SMALL_BLOB_BYTES));
        blobs.extend(simulation.send_blobs(first_holder, 35, SMALL_BLOB_BYTES));
        blobs.extend(simulation.send_blobs(second_holder, 5, 3000));
        simulation.run_for(MINUTE);
        simulation.skip_time(DAY);
    }
    assert_eq!(blobs.len(), 110_000);
    assert!(simulation.count_stored_cells(dormant_device).data_cells < 5500);
    simulation.destroy(main_author);

    simulation.set_presences(&[first_holder, second_holder], Presence::Asleep);
    simulation.clear_events(dormant_device);
    simulation.set_presence(dormant_device, Presence::Online);
    simulation.run_for(DAY);
    let missing_counts = list_missing_counts(&simulation, dormant_device);
    assert!(missing_counts.last() > Some(&100_000), "{missing_counts:?}");
    assert!(!has_synced(&simulation, dormant_device));

    simulation.set_presence(second_holder, Presence::Online);
    simulation.run_until(|simulation| has_synced(simulation, dormant_device));
    assert_eq!(list_sorted_inbox(&simulation, dormant_device), blobs);
    simulation.set_presence(first_holder, Presence::Online);
    simulation.run_until_converged();
}

#[test]
fn repairs_when_the_dormant_device_and_its_holder_are_never_online_together() {
    let mut simulation = build_simulation_with_quota(2, 2048);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let mut blobs = Vec::new();
    for _ in 0..10 {
        blobs.extend(simulation.send_blobs(author, 200, 3000));
        simulation.run_sessions(3 * DAY, 3);
    }
    simulation.run_sessions(21 * DAY, 21);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);
    simulation.destroy(author);
    simulation.set_presence(holder, Presence::Asleep);

    // The backlog is three times the quota, so it takes several windows.
    let mut round_count = 0;
    while simulation.list_inbox(dormant_device).len() < blobs.len() {
        round_count += 1;
        assert!(
            round_count <= 20,
            "{:?}",
            simulation.get_status(dormant_device)
        );
        for device in [dormant_device, holder] {
            simulation.set_presence(device, Presence::Online);
            simulation.run_for(MINUTE);
            simulation.set_presence(device, Presence::Asleep);
            simulation.run_for(DAY / 2);
        }
    }
    println!("round_count={round_count}");
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
}

#[test]
fn detects_an_evicted_tail_before_any_peer_is_online() {
    let mut simulation = Simulation::from_seed(3);
    let [author, holder, dormant_device] = simulation.create_group();
    send_until_sent(&mut simulation, author, 5);
    simulation.run_until_converged();
    simulation.set_presence(dormant_device, Presence::Asleep);
    send_until_sent(&mut simulation, author, 3);
    simulation.run_sessions(21 * DAY, 21);

    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.clear_events(dormant_device);
    simulation.set_presence(dormant_device, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(
        list_missing_counts(&simulation, dormant_device).last(),
        Some(&3)
    );
    assert!(!has_synced(&simulation, dormant_device));
}

#[test]
fn the_last_of_fifty_devices_wakes_to_few_acknowledgments_and_can_send_meanwhile() {
    for is_evicted in [false, true] {
        let mut simulation = Simulation::from_seed(4);
        let [dormant_device, senders @ ..]: [_; 50] = simulation.create_group();
        simulation.run_for(10 * MINUTE);
        simulation.set_presence(dormant_device, Presence::Asleep);
        let mut blobs = Vec::new();
        for sender in senders.into_iter().cycle().take(250) {
            blobs.extend(simulation.send_blobs(sender, 4, 2200));
            simulation.run_for(2 * SECOND);
        }
        if is_evicted {
            simulation.run_sessions(21 * DAY, 7);
            assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);
        }

        let initial_cells = simulation.get_device_traffic(dormant_device).acked;
        let link = LinkProperties {
            bits_per_second: 1_000_000,
            ..LinkProperties::default()
        };
        simulation.set_link(dormant_device, link);
        simulation.clear_events(dormant_device);
        simulation.set_presence(dormant_device, Presence::Online);
        let own_blob = simulation.send_blob(dormant_device, b"awake");
        simulation.run_until(|simulation| has_synced(simulation, dormant_device));
        assert_eq!(list_sorted_inbox(&simulation, dormant_device), blobs);
        let final_cells = simulation.get_device_traffic(dormant_device).acked;
        let control_cells = final_cells.control_cells - initial_cells.control_cells;
        let data_cells = final_cells.data_cells - initial_cells.data_cells;
        println!("is_evicted={is_evicted} control_cells={control_cells} data_cells={data_cells}");
        assert!(control_cells * 10 < control_cells + data_cells);
        if is_evicted {
            assert!(simulation.get_blob_state(own_blob) >= BlobState::Sent);
            let missing_counts = list_missing_counts(&simulation, dormant_device);
            assert!(missing_counts.len() > 1, "no progress: {missing_counts:?}");
        }
        wait_until_sent(&mut simulation, own_blob);
        simulation.run_until_converged();
    }
}

#[test]
fn spreads_blob_that_destroyed_author_uploaded_for_one_recipient() {
    let mut simulation = Simulation::from_seed(18);
    let [author, holder, other] = simulation.create_group();
    simulation.drop_updates(author, other);
    let blob = simulation.send_blob(author, b"note");
    simulation.run_until(|simulation| simulation.list_inbox(holder) == [blob]);
    simulation.destroy(author);
    simulation.cancel_update_faults();

    // The takeover comes after 2.5 times `release_after`, plus an eighth per rank.
    simulation.run_sessions(20 * DAY, 20);
    assert_eq!(simulation.list_inbox(other), [blob]);
}

/// Each answer fills the mailbox until it is under pressure, at three quarters of 64 MiB.
#[test]
fn repairs_100_mb_in_three_rounds_when_the_holders_are_only_woken_in_turn() {
    let mut simulation = Simulation::from_seed(19);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = simulation.send_blobs(author, 100, 1_000_000);
    wait_until_sent(&mut simulation, blobs[99]);
    evict_copies(&mut simulation, dormant_device);
    simulation.set_presences(&[author, holder], Presence::Asleep);

    let run_alone = |simulation: &mut Simulation, device| {
        simulation.set_presence(device, Presence::Online);
        simulation.run_for(MINUTE);
        simulation.set_presence(device, Presence::Asleep);
    };
    run_alone(&mut simulation, dormant_device);
    let mut inbox_counts = Vec::new();
    for _ in 0..3 {
        for device in [author, holder, dormant_device] {
            run_alone(&mut simulation, device);
        }
        inbox_counts.push(simulation.list_inbox(dormant_device).len());
    }
    assert_eq!(
        inbox_counts[2],
        blobs.len(),
        "inbox_counts={inbox_counts:?}"
    );
}

#[test]
fn downloads_a_backlog_once_when_several_holders_come_online_together() {
    let mut simulation = Simulation::from_seed(20);
    let [dormant_device, holders @ ..]: [_; 4] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = simulation.send_blobs(holders[0], 100, 100_000);
    evict_copies(&mut simulation, dormant_device);
    simulation.set_presences(&holders, Presence::Asleep);
    simulation.set_presence(dormant_device, Presence::Online);
    simulation.run_for(MINUTE);

    let link = LinkProperties {
        bits_per_second: 10_000_000,
        ..LinkProperties::default()
    };
    for holder in holders {
        simulation.set_link(holder, link);
    }
    simulation.set_presences(&holders, Presence::Online);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
    let cell_count = simulation
        .get_device_traffic(dormant_device)
        .acked
        .data_cells;
    assert!(cell_count < 15_000, "cell_count={cell_count}");
}

/// Returns a group whose last member has asked for three times its quota, and has not read the answer.
fn fill_mailbox_with_answer() -> (Simulation, [DeviceHandle; 3], Vec<BlobId>) {
    let mut simulation = build_simulation_with_quota(21, 8192);
    let devices @ [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = simulation.send_blobs(author, 100, 240_000);
    evict_copies(&mut simulation, dormant_device);
    simulation.set_presences(&[author, holder], Presence::Asleep);
    for device in [dormant_device, holder] {
        simulation.set_presence(device, Presence::Online);
        simulation.run_for(MINUTE);
        simulation.set_presence(device, Presence::Asleep);
    }
    simulation.set_presence(holder, Presence::Online);
    assert!(simulation.count_stored_cells(dormant_device).data_cells > 6144);
    (simulation, devices, blobs)
}

#[test]
fn releases_half_of_an_unread_answer_that_has_put_the_mailbox_under_pressure() {
    let (mut simulation, [author, _, dormant_device], blobs) = fill_mailbox_with_answer();
    simulation.set_presence(author, Presence::Online);
    simulation.run_sessions(21 * DAY, 7);
    let cell_count = simulation.count_stored_cells(dormant_device).data_cells;
    assert!(
        (3000..6144).contains(&cell_count),
        "cell_count={cell_count}"
    );

    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
}

#[test]
fn releases_an_unread_answer_when_its_requester_is_removed() {
    let (mut simulation, [_, holder, dormant_device], _) = fill_mailbox_with_answer();
    simulation.force_removal(holder, dormant_device);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);
}

#[test]
fn keeps_an_unread_answer_without_a_second_holder() {
    let mut simulation = build_simulation_with_quota(22, 8192);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    simulation.send_blobs(author, 100, 240_000);
    evict_copies(&mut simulation, dormant_device);
    simulation.force_removal(holder, author);
    simulation.set_presence(holder, Presence::Asleep);
    simulation.set_presence(dormant_device, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.set_presence(dormant_device, Presence::Asleep);

    let initial_count = simulation.get_relay_traffic().released_cells;
    simulation.set_presence(holder, Presence::Online);
    simulation.run_sessions(21 * DAY, 7);
    assert!(simulation.count_stored_cells(dormant_device).data_cells > 6144);
    assert_eq!(simulation.get_relay_traffic().released_cells, initial_count);
}

#[test]
fn new_device_learns_the_head_from_an_adder_with_many_gaps() {
    let mut simulation = Simulation::from_seed(1);
    let [author, holder, adder] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presence(adder, Presence::Asleep);
    crate::send_until_sent(&mut simulation, author, 600);
    simulation.set_presence(adder, Presence::Online);
    simulation.run_until(|simulation| simulation.count_stored_cells(adder).data_cells < 450);
    simulation.set_presence(adder, Presence::Asleep);
    crate::send_until_sent(&mut simulation, author, 400);
    crate::evict_copies(&mut simulation, adder);
    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.set_presence(adder, Presence::Online);
    simulation.run_for(MINUTE);

    let added = simulation.add_device(adder);
    simulation.run_for(MINUTE);

    let missing_count = simulation.get_status(adder).missing_count;
    assert!(missing_count > 400);
    assert!(simulation.get_status(added).missing_count >= missing_count);
}

/// Each turn transfers one mailbox of the large blob, and reveals another gap.
#[test]
fn completes_a_large_answer_while_later_blobs_are_evicted() {
    let mut simulation = build_simulation_with_quota(1, 400);
    let [author, holder] = simulation.create_group();
    let large_blob = simulation.send_blobs(holder, 1, 1_000_000)[0];
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 1);
    simulation.set_presence(holder, Presence::Asleep);
    let requester = simulation.add_dormant_device(author);
    simulation.set_presence(holder, Presence::Online);

    for _ in 0..10 {
        simulation.send_blobs(author, 350, SMALL_BLOB_BYTES);
        simulation.run_for(5 * MINUTE);
        simulation.set_presences(&[author, holder], Presence::Asleep);
        simulation.set_presence(requester, Presence::Online);
        simulation.run_for(MINUTE);
        simulation.set_presence(requester, Presence::Asleep);
        simulation.set_presences(&[author, holder], Presence::Online);
    }

    assert!(simulation.list_inbox(requester).contains(&large_blob));
}

/// The holder needs over 5 minutes for the large blob. Each sync of the requester finds newly evicted blobs.
#[test]
fn completes_a_slow_answer_while_later_blobs_are_evicted() {
    let mut simulation = build_simulation_with_quota(1, 4000);
    let [author, holder, second_holder] = simulation.create_group();
    let large_blob = simulation.send_blobs(author, 1, 4_000_000)[0];
    simulation.run_until_converged();
    simulation.run_sessions(DAY, 2);
    for device in [author, second_holder] {
        assert_eq!(simulation.prune(device), 1);
    }
    let link = LinkProperties {
        bits_per_second: 100_000,
        ..LinkProperties::default()
    };
    simulation.set_link(holder, link);
    let requester = simulation.add_dormant_device(author);

    for _ in 0..20 {
        simulation.send_blobs(author, 3, 1_000_000);
        simulation.run_for(2 * MINUTE);
        simulation.set_presence(requester, Presence::Online);
        simulation.run_for(SECOND);
        simulation.set_presence(requester, Presence::Asleep);
    }

    assert!(simulation.list_inbox(requester).contains(&large_blob));
}

/// Returns whether a device recovers a skipped blob of 3 mailboxes in 10 syncs. Its author sends
/// `blobs_per_sync` blobs before each.
fn try_recover_large_blob(blobs_per_sync: usize) -> bool {
    let mut simulation = build_simulation_with_quota(1, 400);
    let [author, holder] = simulation.create_group();
    let large_blob = simulation.send_blobs(author, 1, 1_000_000)[0];
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 1);
    simulation.set_presence(holder, Presence::Asleep);
    let requester = simulation.add_device(author);
    simulation.send_blobs(author, 1, SMALL_BLOB_BYTES);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(requester).len(), 1);

    for _ in 0..10 {
        simulation.set_presence(requester, Presence::Asleep);
        simulation.set_presences(&[author, holder], Presence::Online);
        simulation.send_blobs(author, blobs_per_sync, SMALL_BLOB_BYTES);
        simulation.run_for(5 * MINUTE);
        simulation.set_presence(holder, Presence::Asleep);
        simulation.set_presence(requester, Presence::Online);
        simulation.run_for(MINUTE);
    }

    simulation.list_inbox(requester).contains(&large_blob)
}

#[test]
fn recovers_a_large_skipped_blob_across_syncs() {
    assert!(try_recover_large_blob(0));
}

#[test]
fn recovers_a_large_skipped_blob_while_each_sync_finds_a_new_gap() {
    assert!(try_recover_large_blob(1));
}
