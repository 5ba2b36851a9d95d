//! Adding and removing devices, and the mailbox moves that follow a removal.

use sorrel_sim::simulate::{
    DAY, DeviceHandle, HOUR, LinkProperties, MINUTE, Presence, SECOND, Simulation, map_in_parallel,
};
use sorrel_sync::{DeviceError, Event, MAX_GROUP_DEVICES};

use crate::{SMALL_BLOB_BYTES, build_simulation_with_quota, list_sorted_inbox, send_until_sent};

#[test]
fn completes_a_sleeper_after_twenty_replacements_of_its_holders() {
    let mut simulation = Simulation::from_seed(1);
    let [sleeper, original_holders @ ..]: [_; 4] = simulation.create_group();
    simulation.set_presence(sleeper, Presence::Asleep);
    let mut holders = original_holders.to_vec();
    let mut blobs = Vec::new();
    for _ in 0..20 {
        for &holder in &holders {
            blobs.extend(send_until_sent(&mut simulation, holder, 10));
        }
        holders.push(simulation.add_device(holders[2]));
        simulation.run_sessions(13 * DAY, 6);
        let replaced_holder = holders.remove(0);
        simulation.destroy(replaced_holder);
        simulation.remove_device(holders[0], replaced_holder);
        simulation.run_sessions(14 * DAY, 7);
    }
    assert!(simulation.get_relay_traffic().released_cells >= 500);

    simulation.set_presence(sleeper, Presence::Online);
    simulation.run_until_converged();
    assert_eq!(list_sorted_inbox(&simulation, sleeper), blobs);
    assert_eq!(
        simulation.list_roster(sleeper),
        [&[sleeper], &holders[..]].concat()
    );
    let counters = simulation.get_counters(sleeper);
    assert_eq!((counters.invalid_cells, counters.invalid_records), (0, 0));
    simulation.assert_silence();
}

#[test]
fn storage_levels_off_and_the_space_of_removed_sleepers_comes_back() {
    const GROUP_COUNT: u64 = 1000;
    let cell_counts = map_in_parallel(0..GROUP_COUNT, 4.try_into().unwrap(), |seed| {
        let mut simulation = Simulation::from_seed(seed);
        let members: [_; 5] = simulation.create_group();
        let (sleepers, senders) = members.split_at(1 + seed as usize % 2);
        simulation.set_presences(sleepers, Presence::Asleep);
        let mut stored_cells = [0; 2];
        for half in &mut stored_cells {
            for &sender in senders.iter().cycle().take(15) {
                simulation.send_blobs(sender, 2, SMALL_BLOB_BYTES);
                simulation.run_for(MINUTE);
                simulation.skip_time(6 * DAY);
            }
            *half = simulation.count_relay_cells();
        }

        for (index, &sleeper) in sleepers.iter().enumerate() {
            if (seed as usize / 2 + index).is_multiple_of(2) {
                simulation.destroy(sleeper);
                simulation.remove_device(senders[0], sleeper);
            } else {
                simulation.set_presence(sleeper, Presence::Online);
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
fn transfers_history_to_a_new_device_across_restarts_while_writes_continue() {
    let mut simulation = Simulation::from_seed(3);
    let [author, peer] = simulation.create_group();
    let mut blobs = send_until_sent(&mut simulation, author, 7000);
    blobs.extend(send_until_sent(&mut simulation, peer, 3000));
    simulation.run_until_converged();

    let new_device = simulation.add_device(peer);
    let link = LinkProperties {
        bits_per_second: 1_000_000,
        ..LinkProperties::default()
    };
    simulation.set_link(new_device, link);
    for (minimum_count, restarted_devices) in
        [(3000, &[author, peer, new_device][..]), (10_000, &[])]
    {
        while simulation.list_inbox(new_device).len() < minimum_count {
            assert!(
                simulation.get_now() < HOUR,
                "{:?}",
                simulation.get_status(new_device)
            );
            blobs.extend(simulation.send_blobs(author, 1, SMALL_BLOB_BYTES));
            simulation.run_for(SECOND / 2);
        }
        for &device in restarted_devices {
            assert!(simulation.list_inbox(new_device).len() < 9000);
            simulation.restart(device);
        }
    }
    simulation.run_until_converged();
    assert_eq!(list_sorted_inbox(&simulation, new_device), blobs);
}

#[test]
fn gives_a_new_device_everything_above_what_its_adder_has_pruned() {
    let mut simulation = Simulation::from_seed(4);
    let [author, adder] = simulation.create_group();
    send_until_sent(&mut simulation, author, 10);
    simulation.run_sessions(7 * DAY, 7);
    assert_eq!(simulation.prune(adder), 10);
    let blobs = send_until_sent(&mut simulation, author, 10);

    // The author sends and prunes without having heard of the new device.
    simulation.set_presence(adder, Presence::Offline);
    let new_device = simulation.add_device(adder);
    let later_blobs = send_until_sent(&mut simulation, author, 10);
    simulation.prune(author);
    simulation.set_presence(adder, Presence::Online);
    simulation.run_until_converged();
    assert_eq!(
        simulation.list_inbox(new_device),
        [blobs, later_blobs].concat()
    );
}

#[test]
fn a_new_device_waits_for_history_that_only_its_sleeping_adder_has_kept() {
    let mut simulation = Simulation::from_seed(13);
    let [author, adder] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, author, 10);
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 10);

    let new_device = simulation.add_device(adder);
    simulation.set_presence(new_device, Presence::Asleep);
    simulation.run_for(MINUTE);
    simulation.set_presence(adder, Presence::Asleep);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_sessions(6 * DAY, 6);
    simulation.set_presence(adder, Presence::Online);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(new_device), blobs);
}

#[test]
fn refuses_the_fifty_first_device() {
    let mut simulation = Simulation::from_seed(5);
    let members = simulation.create_sized_group(MAX_GROUP_DEVICES);
    let result = simulation.try_add_device(members[1]);
    assert!(matches!(result, Err(DeviceError::GroupFull)), "{result:?}");
    assert_eq!(simulation.list_roster(members[1]), members);
}

#[test]
fn agrees_on_concurrent_roster_changes_in_every_reconnection_order() {
    for (seed, order) in list_permutations(5).into_iter().enumerate() {
        let mut simulation = Simulation::from_seed(seed as u64);
        let members @ [remover, adder, removed, sleeper] = simulation.create_group();
        simulation.set_presences(&members, Presence::Offline);
        simulation.remove_device(remover, removed);
        let secret_blob = simulation.send_blob(remover, b"after the removal");
        let added = simulation.add_device(adder);
        simulation.set_presence(added, Presence::Offline);
        let stale_blob = simulation.send_blob(sleeper, b"with the old roster");

        let devices = [remover, adder, removed, sleeper, added];
        for index in order {
            simulation.set_presence(devices[index], Presence::Online);
            simulation.run_for(MINUTE);
        }
        simulation.run_until_converged();
        assert_eq!(
            simulation.list_roster(added),
            [remover, adder, sleeper, added]
        );
        assert_eq!(
            list_sorted_inbox(&simulation, added),
            [secret_blob, stale_blob]
        );
        assert!(!simulation.holds_blob(removed, secret_blob));
    }
}

#[test]
fn peers_never_forward_a_blob_to_the_device_that_its_author_had_removed() {
    let mut simulation = Simulation::from_seed(6);
    let [remover, peer, removed] = simulation.create_group();
    simulation.run_for(MINUTE);
    let backup = simulation.take_backup(removed);
    simulation.destroy(removed);

    // The remover stops for good as soon as it has uploaded anything.
    simulation.remove_device(remover, removed);
    let blob = simulation.send_blob(remover, b"after the removal");
    simulation.run_until(|simulation| simulation.get_relay_traffic().appended.data_cells > 0);
    simulation.destroy(remover);

    // A restored device polls its peers, and asks for whatever they have.
    let restored = simulation.restore_backup(&backup);
    simulation.run_for(HOUR);
    assert_eq!(simulation.list_inbox(peer), [blob]);
    assert!(!simulation.holds_blob(restored, blob));
}

#[test]
fn applies_both_removals_when_two_devices_remove_each_other() {
    for (seed, order) in list_permutations(4).into_iter().enumerate() {
        let mut simulation = Simulation::from_seed(seed as u64);
        let members @ [first, second, third, fourth] = simulation.create_group();
        simulation.set_presences(&members, Presence::Offline);
        simulation.remove_device(first, second);
        simulation.remove_device(second, first);
        for index in order {
            simulation.set_presence(members[index], Presence::Online);
            simulation.run_for(MINUTE);
        }
        let blob = simulation.send_blob(third, b"note");
        simulation.run_until_converged();
        assert_eq!(
            simulation.list_roster(third),
            [third, fourth],
            "seed={seed}"
        );
        assert_eq!(simulation.list_inbox(fourth), [blob]);
    }
}

#[test]
fn delivers_the_only_blob_of_a_new_device_that_arrives_before_its_add_record() {
    let mut simulation = Simulation::from_seed(8);
    let [adder, recipient] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.drop_updates(adder, recipient);
    let new_device = simulation.add_device(adder);
    simulation.run_until(|simulation| simulation.list_roster(new_device).len() == 3);
    let blobs = send_until_sent(&mut simulation, new_device, 1);
    simulation.destroy(new_device);
    simulation.run_for(MINUTE);
    assert!(simulation.get_device_traffic(recipient).acked.data_cells > 0);

    simulation.restart(recipient);
    simulation.cancel_update_faults();
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(recipient), blobs);
}

#[test]
fn two_devices_that_move_their_mailboxes_concurrently_still_reach_each_other() {
    let mut simulation = Simulation::from_seed(9);
    let [remover, first, second, removed] = simulation.create_group();
    simulation.set_presences(&[first, second], Presence::Asleep);
    simulation.remove_device(remover, removed);
    simulation.run_for(MINUTE);
    simulation.destroy(remover);

    // Both learn of the removal at the same instant, and announce a move to an old mailbox.
    simulation.set_presences(&[first, second], Presence::Online);
    let mut blobs = [first, second].map(|sender| vec![simulation.send_blob(sender, b"during")]);
    simulation.run_for(HOUR);
    for (sender, blobs) in [first, second].into_iter().zip(&mut blobs) {
        assert_eq!(simulation.count_mailboxes(sender), 2);
        blobs.push(simulation.send_blob(sender, b"after"));
    }
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(second), blobs[0]);
    assert_eq!(simulation.list_inbox(first), blobs[1]);
}

#[test]
fn delivers_what_a_removed_device_sent_before_its_removal_and_nothing_later() {
    for sleep_duration in [HOUR, 60 * DAY] {
        let mut simulation = Simulation::from_seed(10);
        let [remover, peer, sleeper, removed] = simulation.create_group();
        simulation.set_presence(sleeper, Presence::Asleep);
        let earlier_blobs = send_until_sent(&mut simulation, removed, 5);

        // The removed device does not learn of its removal, and keeps writing.
        simulation.set_presence(removed, Presence::Asleep);
        for member in [remover, peer] {
            simulation.drop_updates(member, removed);
        }
        simulation.remove_device(remover, removed);
        simulation.run_for(MINUTE);
        simulation.set_presence(removed, Presence::Online);
        send_until_sent(&mut simulation, removed, 5);
        let accomplice = simulation.add_device(removed);
        simulation.run_sessions(sleep_duration, 6);

        simulation.set_presence(sleeper, Presence::Online);
        let later_blob = simulation.send_blob(remover, b"after the removal");
        simulation.run_until_converged();
        let expected_blobs = [earlier_blobs.clone(), vec![later_blob]].concat();
        for member in [peer, sleeper] {
            assert_eq!(list_sorted_inbox(&simulation, member), expected_blobs);
            assert_eq!(simulation.list_roster(member), [remover, peer, sleeper]);
        }
        assert_eq!(simulation.list_inbox(remover), earlier_blobs);
        assert!(!simulation.holds_blob(accomplice, later_blob));
    }
}

#[test]
fn a_blob_that_races_with_the_removal_of_its_author_reaches_everyone_or_no_one() {
    let mut delivered_count = 0;
    for seed in 0..40 {
        let mut simulation = Simulation::from_seed(seed);
        let [remover, peer, sleeper, removed] = simulation.create_group();
        simulation.set_presence(sleeper, Presence::Asleep);
        // The remover never gets the blob from its author, who never hears of the removal.
        simulation.drop_updates(removed, remover);
        simulation.drop_updates(remover, removed);
        let link = LinkProperties {
            latency: SECOND / 20,
            ..LinkProperties::default()
        };
        simulation.set_link(remover, link);
        simulation.run_for(MINUTE);
        simulation.set_presence(removed, Presence::Offline);
        simulation.send_blob(removed, b"racing");
        simulation.remove_device(remover, removed);
        simulation.run_for(SECOND / 200 * seed as u32);
        simulation.set_presence(removed, Presence::Online);
        simulation.run_for(MINUTE);
        simulation.set_presence(sleeper, Presence::Online);
        simulation.run_until_converged();

        let inboxes = [remover, peer, sleeper].map(|member| simulation.list_inbox(member));
        assert!(
            inboxes.iter().all(|inbox| *inbox == inboxes[0]),
            "seed={seed}"
        );
        delivered_count += inboxes[0].len();
    }
    assert!(
        (1..40).contains(&delivered_count),
        "one outcome never occurred"
    );
}

#[test]
fn a_removed_device_is_told_and_cannot_block_the_group_by_filling_old_mailboxes() {
    let mut simulation = build_simulation_with_quota(12, 128);
    let [remover, peer, removed]: [DeviceHandle; 3] = simulation.create_group();
    simulation.remove_device(remover, removed);
    simulation.run_sessions(7 * DAY, 7);
    assert!(simulation.list_events(removed).contains(&Event::Removed));
    let result = simulation.try_send_blob(removed, b"note");
    assert!(matches!(result, Err(DeviceError::Removed)), "{result:?}");

    for member in [remover, peer] {
        assert_eq!(simulation.count_mailboxes(member), 2);
        simulation.inject_poison_cells(member, 200);
    }
    simulation.set_presence(peer, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, remover, 50);
    simulation.set_presence(peer, Presence::Online);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(peer), blobs);
}

/// Returns every order of the indexes below `length`.
fn list_permutations(length: usize) -> Vec<Vec<usize>> {
    let Some(last_index) = length.checked_sub(1) else {
        return vec![Vec::new()];
    };
    let insert_everywhere = |shorter: Vec<usize>| {
        (0..length).map(move |index| [&shorter[..index], &[last_index], &shorter[index..]].concat())
    };
    let shorter_permutations = list_permutations(last_index).into_iter();
    shorter_permutations.flat_map(insert_everywhere).collect()
}

#[test]
fn delivers_sent_blobs_to_new_device_whose_only_peer_is_lost_before_it_connects() {
    for is_history_pruned in [false, true] {
        let mut simulation = Simulation::from_seed(33);
        let [phone] = simulation.create_group();
        let mut expected_blobs = send_until_sent(&mut simulation, phone, 7);
        if is_history_pruned {
            // A group of one keeps its own blobs.
            assert_eq!(simulation.prune(phone), 0);
            let former_member = simulation.add_device(phone);
            simulation.run_until_converged();
            assert_eq!(simulation.prune(phone), 7);
            simulation.destroy(former_member);
            simulation.remove_device(phone, former_member);
            expected_blobs.clear();
        }
        let laptop = simulation.add_device(phone);
        simulation.set_presence(laptop, Presence::Asleep);
        expected_blobs.extend(send_until_sent(&mut simulation, phone, 7));
        simulation.destroy(phone);

        simulation.set_presence(laptop, Presence::Online);
        simulation.run_for(MINUTE);
        assert_eq!(simulation.list_inbox(laptop), expected_blobs);
    }
}

#[test]
fn reports_blob_sent_to_new_device_only_after_its_refused_introduction() {
    for seed in 0..16 {
        let mut simulation = crate::build_simulation_with_quota(seed, 0);
        let [phone] = simulation.create_group();
        let laptop = simulation.add_device(phone);
        simulation.set_presence(laptop, Presence::Asleep);
        let blob = simulation.send_blob(phone, b"note");
        simulation.run_for(MINUTE);
        simulation.set_relay_limits(Default::default());
        crate::wait_until_sent(&mut simulation, blob);
        simulation.destroy(phone);

        simulation.set_presence(laptop, Presence::Online);
        simulation.run_for(MINUTE);
        assert_eq!(simulation.list_inbox(laptop), [blob], "seed={seed}");
    }
}
