//! The two-holder rule, quota pressure and pruning.

use std::num::NonZeroUsize;

use sorrel_simulator::device::{
    DAY, HOUR, MINUTE, Presence, RelayLimits, SECOND, Simulation, UpdateFault, map_in_parallel,
    measure_retention,
};
use sorrel_sync::{BlobState, Event};
use sorrel_wire::mailbox::RefusalReason;
use sorrel_workload::Workload;

use crate::{
    SMALL_BLOB_BYTES, assert_inbox_after_waking, build_simulation_with_quota, list_sorted_inbox,
    send_until_sent, upload_history_beside_pruner, wait_until_sent, wake_and_converge,
};

#[test]
fn evicts_for_a_dormant_device_once_two_other_devices_hold_the_blobs() {
    let mut simulation = Simulation::from_seed(1);
    let [author, _, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 50);
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 50);
    simulation.run_sessions(21 * DAY, 21);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);

    assert_inbox_after_waking(&mut simulation, dormant_device, &blobs);
    simulation.assert_silence();
}

#[test]
fn two_holders_evict_without_the_author() {
    let mut simulation = Simulation::from_seed(2);
    let [author, _, _, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 50);
    simulation.destroy(author);
    simulation.run_sessions(35 * DAY, 35);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);

    assert_inbox_after_waking(&mut simulation, dormant_device, &blobs);
}

#[test]
fn one_holder_without_the_author_releases_nothing() {
    let mut simulation = build_simulation_with_quota(3, 64);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presences(&[holder, dormant_device], Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 50);
    simulation.destroy(author);

    // Neither age nor pressure lets the only holder release.
    simulation.set_presence(holder, Presence::Online);
    let later_blobs = simulation.send_blobs(holder, 50, SMALL_BLOB_BYTES);
    simulation.run_sessions(180 * DAY, 90);
    assert_eq!(simulation.list_inbox(holder), blobs);
    assert_eq!(simulation.get_relay_traffic().released_cells, 0);

    simulation.set_presence(dormant_device, Presence::Online);
    simulation.run_until_converged();
    let expected_blobs = [blobs, later_blobs].concat();
    assert_eq!(
        list_sorted_inbox(&simulation, dormant_device),
        expected_blobs
    );
}

#[test]
fn a_pair_never_evicts() {
    let mut simulation = Simulation::from_seed(4);
    let [author, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let mut blobs = Vec::new();
    for _ in 0..18 {
        blobs.extend(send_until_sent(&mut simulation, author, 20));
        simulation.run_sessions(30 * DAY, 10);
        assert_eq!(simulation.prune(author), 0);
    }
    assert_eq!(simulation.get_relay_traffic().released_cells, 0);

    simulation.destroy(author);
    assert_inbox_after_waking(&mut simulation, dormant_device, &blobs);
}

#[test]
fn a_group_of_five_continues_through_eviction_when_a_quota_fills() {
    let mut simulation = build_simulation_with_quota(5, 256);
    let [dormant_device, senders @ ..]: [_; 5] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let mut blobs = Vec::new();
    for sender in senders.repeat(10) {
        blobs.extend(send_until_sent(&mut simulation, sender, 50));
    }
    // Pressure, not age, has caused the releases.
    assert!(simulation.get_now() < DAY, "now={:?}", simulation.get_now());

    simulation.set_presence(dormant_device, Presence::Online);
    simulation.run_until_converged();
    assert_eq!(list_sorted_inbox(&simulation, dormant_device), blobs);
}

#[test]
fn a_pair_gets_a_typed_refusal_when_a_quota_fills_and_resumes_on_wake() {
    let mut simulation = build_simulation_with_quota(6, 256);
    let [sender, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = simulation.send_blobs(sender, 400, SMALL_BLOB_BYTES);
    simulation.run_sessions(30 * DAY, 30);

    let dormant_device_id = simulation.get_status(dormant_device).device_id;
    assert!(simulation.list_events(sender).iter().any(|event| matches!(
        event,
        Event::Refused { recipient, reason: RefusalReason::MailboxQuota, .. }
            if *recipient == dormant_device_id
    )));
    assert_eq!(simulation.get_blob_state(blobs[0]), BlobState::Sent);
    assert_eq!(simulation.get_blob_state(blobs[399]), BlobState::Queued);
    assert_eq!(simulation.get_relay_traffic().released_cells, 0);

    simulation.set_presence(dormant_device, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
    simulation.run_until_converged();
}

#[test]
fn a_refusal_for_one_recipient_does_not_delay_the_others() {
    let mut simulation = build_simulation_with_quota(7, 256);
    let [sender, recipient, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    simulation.inject_poison_cells(dormant_device, 256);
    let blobs = simulation.send_blobs(sender, 1000, SMALL_BLOB_BYTES);
    // A new epoch would end the refusal after 20 s.
    simulation.run_for(MINUTE / 4);
    assert_eq!(simulation.list_inbox(recipient), blobs);
    assert_eq!(simulation.get_blob_state(blobs[0]), BlobState::Queued);
}

#[test]
fn a_full_relay_frees_itself_through_eviction() {
    let mut simulation = Simulation::from_seed(8);
    let [author, _, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let mut blobs = send_until_sent(&mut simulation, author, 500);
    simulation.set_relay_limits(RelayLimits {
        watermark_cells: 400,
        ..RelayLimits::default()
    });
    blobs.extend(send_until_sent(&mut simulation, author, 100));
    assert!(simulation.get_now() < DAY, "now={:?}", simulation.get_now());

    assert_inbox_after_waking(&mut simulation, dormant_device, &blobs);
}

#[test]
fn resumes_sending_within_a_minute_after_hours_of_a_full_relay() {
    let mut simulation = Simulation::from_seed(20);
    let [author, dormant_devices @ ..]: [_; 8] = simulation.create_group();
    simulation.set_presences(&dormant_devices, Presence::Asleep);
    send_until_sent(&mut simulation, author, 500);
    simulation.set_relay_limits(RelayLimits {
        watermark_cells: 400,
        ..RelayLimits::default()
    });
    let blob = simulation.send_blob(author, b"note");
    simulation.run_for(180 * MINUTE);
    let initial_count = simulation.get_relay_traffic().write_requests;
    simulation.run_for(60 * MINUTE);
    // Under one request per 10 s, for all seven mailboxes together.
    assert!(simulation.get_relay_traffic().write_requests - initial_count < 360);
    assert_eq!(simulation.get_blob_state(blob), BlobState::Queued);

    simulation.set_relay_limits(RelayLimits::default());
    simulation.run_for(MINUTE);
    assert_eq!(simulation.get_blob_state(blob), BlobState::Sent);
}

#[test]
fn keeps_retrying_a_refused_copy_after_the_holders_have_released_past_it() {
    let mut simulation = build_simulation_with_quota(9, 64);
    let [author, _, _, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let mut blobs = send_until_sent(&mut simulation, author, 10);
    simulation.inject_poison_cells(dormant_device, 100);
    blobs.extend(simulation.send_blobs(author, 5, SMALL_BLOB_BYTES));
    let epoch = simulation.get_epoch(author);
    // A new epoch would end the refusal after 20 s.
    simulation.run_for(MINUTE / 4);
    assert_eq!(simulation.get_blob_state(blobs[10]), BlobState::Queued);
    simulation.set_presence(author, Presence::Asleep);
    simulation.run_sessions(35 * DAY, 35);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);

    simulation.set_relay_limits(RelayLimits::default());
    simulation.set_presence(author, Presence::Online);
    blobs.extend(send_until_sent(&mut simulation, author, 1));
    assert_eq!(simulation.get_epoch(author), epoch);
    assert_inbox_after_waking(&mut simulation, dormant_device, &blobs);
}

#[test]
fn cells_released_during_the_sleep_of_their_author_do_not_come_back_for_good() {
    let mut simulation = Simulation::from_seed(10);
    let [author, _, _, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    send_until_sent(&mut simulation, author, 100);
    simulation.set_presence(author, Presence::Asleep);
    simulation.run_sessions(35 * DAY, 35);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);

    // The tombstones have expired, so a probe now answers `Unknown`.
    simulation.set_presence(author, Presence::Online);
    simulation.run_sessions(35 * DAY, 35);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);
}

#[test]
fn holders_prune_after_the_author_is_destroyed() {
    let mut simulation = Simulation::from_seed(11);
    let [author, holders @ ..]: [_; 5] = simulation.create_group();
    simulation.set_presences(&holders, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 10);
    simulation.destroy(author);
    simulation.set_presences(&holders, Presence::Online);
    simulation.run_sessions(35 * DAY, 35);
    for holder in holders {
        assert_eq!(simulation.prune(holder), 10, "holder={holder:?}");
        assert!(!simulation.holds_blob(holder, blobs[9]));
    }
    simulation.assert_silence();
}

#[test]
fn deposits_the_copies_again_when_one_holder_remains() {
    let mut simulation = Simulation::from_seed(12);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 50);
    simulation.run_sessions(21 * DAY, 21);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);

    simulation.destroy(author);
    simulation.run_sessions(120 * DAY, 120);
    simulation.destroy(holder);
    assert_inbox_after_waking(&mut simulation, dormant_device, &blobs);
}

#[test]
fn extends_a_redeposit_to_earlier_blobs() {
    let mut simulation = Simulation::from_seed(12);
    let [author, holder, partial_holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let mut blobs = send_until_sent(&mut simulation, author, 9);
    simulation.run_sessions(DAY, 2);
    simulation.set_presence(partial_holder, Presence::Asleep);
    blobs.extend(send_until_sent(&mut simulation, author, 1));
    simulation.run_sessions(10 * DAY, 10);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);

    simulation.remove_device(author, holder).unwrap();
    simulation.run_sessions(120 * DAY, 120);
    simulation.destroy(author);
    simulation.destroy(partial_holder);
    assert_inbox_after_waking(&mut simulation, dormant_device, &blobs);
}

#[test]
fn stops_a_redeposit_at_pressure_across_restarts() {
    let mut simulation = build_simulation_with_quota(12, 16_384);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    for _ in 0..20 {
        let blobs = simulation.send_blobs(author, 1, 1_000_000);
        wait_until_sent(&mut simulation, blobs[0]);
    }
    simulation.run_sessions(21 * DAY, 21);
    simulation.destroy(holder);
    simulation.run_sessions(120 * DAY, 120);
    let cell_count = simulation.count_stored_cells(dormant_device).data_cells;
    assert!(cell_count >= 12_288, "cell_count={cell_count}");

    for _ in 0..10 {
        simulation.restart(author);
        simulation.run_for(MINUTE);
    }

    let cells = simulation.count_stored_cells(dormant_device);
    assert_eq!(cells.data_cells, cell_count);
    send_until_sent(&mut simulation, author, 1);

    simulation.set_relay_limits(RelayLimits::default());
    simulation.restart(author);
    simulation.run_for(MINUTE);
    let cells = simulation.count_stored_cells(dormant_device);
    assert!(cells.data_cells > 20_000, "cell_count={}", cells.data_cells);
}

#[test]
fn does_not_count_a_device_as_a_holder_before_it_has_the_blob() {
    let mut simulation = Simulation::from_seed(13);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presences(&[holder, dormant_device], Presence::Asleep);
    simulation.inject_update_fault(holder, UpdateFault::MinorityWrite(HOUR));
    let blob = simulation.send_blob(author, b"note");
    wait_until_sent(&mut simulation, blob);
    simulation.run_sessions(60 * DAY, 30);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 1);
    assert_eq!(simulation.get_relay_traffic().released_cells, 0);
}

#[test]
fn stores_under_five_percent_of_the_droppable_cells_after_eighteen_months() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../workloads/reference.toml"
    );
    let mut workload = Workload::load(path.as_ref()).unwrap();
    workload.devices = 24;
    workload.group_sizes = vec![(4, 1.0)];
    let by_size = measure_retention(&workload, 548 * DAY, 0.5, NonZeroUsize::MIN);
    let retention = by_size[&4];
    assert!(retention.droppable_cells > 1000, "{retention:?}");
    assert!(
        retention.stored_cells >= retention.undroppable_cells,
        "{retention:?}"
    );
    assert!(retention.compute_droppable_share() <= 0.05, "{retention:?}");
}

#[test]
fn storage_levels_off_and_the_space_of_removed_dormant_devices_comes_back() {
    const GROUP_COUNT: u64 = 1000;
    let cell_counts = map_in_parallel(0..GROUP_COUNT, 4.try_into().unwrap(), |seed| {
        let mut simulation = Simulation::from_seed(seed);
        let members: [_; 5] = simulation.create_group();
        let (dormant_devices, senders) = members.split_at(1 + seed as usize % 2);
        simulation.set_presences(dormant_devices, Presence::Asleep);
        let mut stored_cells = [0; 2];
        for half in &mut stored_cells {
            for &sender in senders.iter().cycle().take(15) {
                simulation.send_blobs(sender, 2, SMALL_BLOB_BYTES);
                simulation.run_for(MINUTE);
                simulation.skip_time(6 * DAY);
            }
            *half = simulation.count_relay_cells();
        }

        for (index, &dormant_device) in dormant_devices.iter().enumerate() {
            if (seed as usize / 2 + index).is_multiple_of(2) {
                simulation.destroy(dormant_device);
                simulation
                    .remove_device(senders[0], dormant_device)
                    .unwrap();
            } else {
                simulation.set_presence(dormant_device, Presence::Online);
            }
        }
        simulation.run_until_converged();
        simulation.run_sessions(21 * DAY, 3);
        for device in members {
            let data_cells = simulation.count_stored_cells(device).data_cells;
            assert_eq!(data_cells, 0, "seed={seed} {device:?}");
        }
        [
            stored_cells[0],
            stored_cells[1],
            simulation.count_relay_cells(),
        ]
    });
    let [day_90_cells, day_180_cells, final_cells] = [0, 1, 2].map(|index| {
        cell_counts
            .iter()
            .map(|counts| counts[index])
            .sum::<usize>()
    });
    println!("day_90_cells={day_90_cells} day_180_cells={day_180_cells} final_cells={final_cells}");
    // Without eviction the count would double.
    assert!(day_180_cells * 10 <= day_90_cells * 11);
}

#[test]
fn does_not_count_a_holder_that_pruned_before_the_owner_of_the_copy_joined() {
    let (mut simulation, [author, new_device], blobs) = upload_history_beside_pruner(14);
    simulation.run_sessions(60 * DAY, 30);
    assert_eq!(simulation.count_stored_cells(new_device).data_cells, 3);

    simulation.destroy(author);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(new_device), blobs);
}

#[test]
fn keeps_an_acknowledged_blob_that_is_not_yet_sent_for_a_new_member() {
    for step_count in 0..20 {
        let mut simulation = Simulation::from_seed(15);
        let [author, peer] = simulation.create_group();
        simulation.run_for(MINUTE);
        let blob = simulation.send_blob(author, b"note");
        simulation.run_until(|s| s.get_device_traffic(peer).appended.data_cells > 0);
        simulation.set_presence(author, Presence::Asleep);
        simulation.run_for(MINUTE);
        assert_eq!(simulation.get_blob_state(blob), BlobState::Queued);
        // The author reads the acknowledgment, and cannot use its sealed epoch.
        simulation.inject_seal(author);
        simulation.set_presence(author, Presence::Online);
        simulation.run_for(SECOND / 50 * step_count);
        simulation.prune(author);
        simulation.set_presence(author, Presence::Asleep);

        let new_device = simulation.add_device(peer);
        wake_and_converge(&mut simulation);
        assert_eq!(simulation.list_inbox(new_device), [blob]);
    }
}

#[test]
fn frees_the_cells_of_the_removed_member_of_a_pair() {
    let mut simulation = build_simulation_with_quota(21, 256);
    let [author, partner] = simulation.create_group();
    simulation.set_presence(partner, Presence::Asleep);
    simulation.send_blobs(author, 10, 50_000);
    simulation.run_for(MINUTE);
    assert!(simulation.count_stored_cells(partner).data_cells > 250);

    simulation.remove_device(author, partner).unwrap();
    simulation.run_for(MINUTE);
    assert_eq!(simulation.count_relay_cells(), 0);
}

#[test]
fn a_refused_sender_uploads_little_at_each_start() {
    // The quota ends within the second blob, before its first stored step of progress.
    let mut simulation = build_simulation_with_quota(22, 2000);
    let [author, partner] = simulation.create_group();
    simulation.set_presence(partner, Presence::Asleep);
    simulation.send_blobs(author, 3, 1_000_000);
    simulation.run_for(MINUTE);

    for _ in 0..3 {
        let initial_bytes = simulation.get_device_traffic(author).uploaded_bytes;
        simulation.restart(author);
        simulation.run_for(10 * SECOND);
        let uploaded_bytes = simulation.get_device_traffic(author).uploaded_bytes - initial_bytes;
        assert!(uploaded_bytes < 50_000, "uploaded_bytes={uploaded_bytes}");
    }
}

#[test]
fn evicts_at_once_after_a_clock_jump_that_follows_the_sends() {
    let mut simulation = Simulation::from_seed(23);
    let [author, _, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    send_until_sent(&mut simulation, author, 50);
    simulation.run_for(10 * SECOND);

    simulation.set_clock_offset(author, (15 * DAY).as_millis() as i64);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);
}

#[test]
fn releases_the_newer_copies_of_an_evicted_device_within_two_days() {
    let mut simulation = Simulation::from_seed(24);
    let [author, _, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let mut blobs = send_until_sent(&mut simulation, author, 5);
    simulation.run_sessions(21 * DAY, 21);

    blobs.extend(send_until_sent(&mut simulation, author, 5));
    simulation.run_sessions(2 * DAY, 4);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
}
