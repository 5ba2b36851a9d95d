//! Removals and departures: their order, their guard, and the blobs that race with them.

use itertools::Itertools;
use sorrel_simulator::device::{DAY, FaultRates, HOUR, MINUTE, Presence, SECOND, Simulation};
use sorrel_sync::{BlobState, DeviceError, Event, Rejection, SyncState};

use crate::{
    SMALL_BLOB_BYTES, add_restricted_device, assert_inbox_after_waking,
    build_simulation_with_quota, evict_copies, list_sorted_inbox, request_forced_removal,
    send_until_sent, wait_until_synced, wake_and_converge,
};

#[test]
fn rejects_the_removal_that_a_stale_removed_device_requests_and_keeps_one_roster() {
    for is_online in [false, true] {
        let mut simulation = Simulation::from_seed(1);
        let [old_phone, laptop, tablet] = simulation.create_group();
        simulation.set_presences(&[laptop, tablet], Presence::Asleep);
        simulation.remove_device(old_phone, laptop).unwrap();
        let mut blobs = send_until_sent(&mut simulation, old_phone, 20);
        let new_phone = simulation.add_device(old_phone);
        wait_until_synced(&mut simulation, new_phone);
        simulation.remove_device(new_phone, old_phone).unwrap();
        simulation.destroy(old_phone);
        simulation.run_sessions(480 * DAY, 16);

        let presence = [Presence::Offline, Presence::Online][usize::from(is_online)];
        simulation.set_presence(laptop, presence);
        let change_id = request_forced_removal(&mut simulation, laptop, old_phone);
        simulation.set_presence(tablet, Presence::Online);
        blobs.extend(send_until_sent(&mut simulation, new_phone, 5));
        wake_and_converge(&mut simulation);

        let result = simulation.get_change_result(laptop, change_id);
        assert_eq!(result, Some(Err(Rejection::Removed)));
        assert_eq!(list_sorted_inbox(&simulation, tablet), blobs);
        assert_eq!(simulation.list_roster(tablet), [tablet, new_phone]);
    }
}

#[test]
fn a_removed_device_cannot_remove_its_remover_while_another_member_is_dormant() {
    let mut simulation = Simulation::from_seed(2);
    let [phone, partner, laptop, tablet] = simulation.create_group();
    simulation.set_presences(&[laptop, tablet], Presence::Asleep);
    simulation.remove_device(phone, laptop).unwrap();
    simulation.run_sessions(42 * DAY, 6);

    let change_id = request_forced_removal(&mut simulation, laptop, phone);
    simulation.set_presence(laptop, Presence::Online);
    let result = simulation.wait_for_change(laptop, change_id);
    assert_eq!(result, Err(Rejection::Removed));
    simulation.set_presence(tablet, Presence::Online);
    let blobs = send_until_sent(&mut simulation, phone, 6);
    simulation.run_until_converged();
    for member in [partner, tablet] {
        assert_eq!(simulation.list_inbox(member), blobs);
        assert_eq!(simulation.list_roster(member), [phone, partner, tablet]);
    }
}

#[test]
fn delivers_what_a_remover_sent_before_its_target_tried_to_remove_it() {
    let mut simulation = Simulation::from_seed(3);
    let [phone, laptop, tablet] = simulation.create_group();
    simulation.set_presences(&[laptop, tablet], Presence::Asleep);
    simulation.remove_device(phone, laptop).unwrap();
    let blobs = send_until_sent(&mut simulation, phone, 20);
    request_forced_removal(&mut simulation, laptop, phone);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(tablet), blobs);
    assert_eq!(simulation.list_roster(tablet), [phone, tablet]);
}

#[test]
fn applies_exactly_one_removal_when_two_devices_remove_each_other() {
    for (seed, group_size) in (0..20).cartesian_product([2, 4]) {
        let mut simulation = Simulation::from_seed(seed);
        let members = simulation.create_sized_group(group_size);
        simulation.set_fault_rates(FaultRates {
            max_request_delay: SECOND,
            minority_write: 0.3,
            ..FaultRates::default()
        });
        let changes = [(0, 1), (1, 0)].map(|(remover, target)| {
            request_forced_removal(&mut simulation, members[remover], members[target])
        });
        let results =
            [0, 1].map(|index| simulation.wait_for_change(members[index], changes[index]));
        let loser_index = usize::from(results[0].is_ok());
        assert_eq!(results[loser_index], Err(Rejection::Removed), "seed={seed}");
        assert_eq!(results[1 - loser_index], Ok(()), "seed={seed}");

        wake_and_converge(&mut simulation);
        let roster = simulation.list_roster(members[1 - loser_index]);
        assert_eq!(roster.len(), group_size - 1);
        let loser_events = simulation.list_events(members[loser_index]);
        assert!(loser_events.contains(&Event::Removed));
    }
}

#[test]
fn a_device_that_removes_the_others_first_keeps_the_group_and_they_are_told() {
    let mut simulation = Simulation::from_seed(4);
    let [stolen_device, phone, laptop] = simulation.create_group();
    simulation.set_presences(&[phone, laptop], Presence::Asleep);
    for member in [phone, laptop] {
        simulation.force_removal(stolen_device, member);
    }
    let change_id = request_forced_removal(&mut simulation, phone, stolen_device);
    wake_and_converge(&mut simulation);
    let result = simulation.get_change_result(phone, change_id);
    assert_eq!(result, Some(Err(Rejection::Removed)));
    for member in [phone, laptop] {
        assert_eq!(simulation.get_sync_state(member), SyncState::Removed);
    }
}

#[test]
fn a_device_without_the_right_to_change_the_roster_can_only_leave() {
    let mut simulation = Simulation::from_seed(5);
    let [phone] = simulation.create_group();
    let tablet = add_restricted_device(&mut simulation, phone);

    let result = simulation.request_removal(tablet, simulation.get_device_id(phone), true);
    assert!(
        matches!(result, Err(DeviceError::NotPermitted)),
        "{result:?}"
    );
    let (_, link_code) = simulation.link_device();
    let result = simulation.request_addition(tablet, &link_code, true);
    assert!(
        matches!(result, Err(DeviceError::NotPermitted)),
        "{result:?}"
    );
    let change_id = simulation.request_departure(tablet, false).unwrap();
    assert_eq!(simulation.wait_for_change(tablet, change_id), Ok(()));
    simulation.run_until_converged();
    assert_eq!(simulation.list_roster(phone), [phone]);
}

#[test]
fn refuses_the_departure_of_the_only_holder_of_a_blob() {
    let mut simulation = Simulation::from_seed(6);
    let [phone, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, phone, 3);
    let change_id = simulation.request_departure(phone, false).unwrap();
    let result = simulation.wait_for_change(phone, change_id);
    assert_eq!(result, Err(Rejection::ExclusiveBlobs { blob_count: 3 }));

    wake_and_converge(&mut simulation);
    let change_id = simulation.request_departure(phone, false).unwrap();
    assert_eq!(simulation.wait_for_change(phone, change_id), Ok(()));
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(laptop), blobs);
    assert_eq!(simulation.list_roster(laptop), [laptop]);
}

#[test]
fn refuses_to_replace_both_holders_of_evicted_blobs_before_their_successors_have_them() {
    let mut simulation = Simulation::from_seed(7);
    let [laptop, old_phones @ ..]: [_; 3] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let blobs = old_phones.map(|phone| send_until_sent(&mut simulation, phone, 50));
    evict_copies(&mut simulation, laptop);
    let new_phones = old_phones.map(|phone| simulation.add_dormant_device(phone));
    simulation.set_presences(&old_phones, Presence::Asleep);
    simulation.set_presences(&new_phones, Presence::Online);
    simulation.run_for(MINUTE);
    for (new_phone, old_phone) in new_phones.into_iter().zip(old_phones) {
        let result = simulation.remove_device(new_phone, old_phone);
        assert!(
            matches!(
                result,
                Err(Rejection::MissingBlobs {
                    missing_count: 100,
                    ..
                })
            ),
            "{result:?}"
        );
    }

    simulation.set_presences(&old_phones, Presence::Online);
    for (new_phone, old_phone) in new_phones.into_iter().zip(old_phones) {
        wait_until_synced(&mut simulation, new_phone);
        simulation.remove_device(new_phone, old_phone).unwrap();
    }
    wake_and_converge(&mut simulation);
    for device in [laptop, new_phones[0], new_phones[1]] {
        assert_eq!(list_sorted_inbox(&simulation, device), blobs.concat());
    }
}

#[test]
fn checks_a_queued_removal_again_when_it_reaches_the_relay() {
    let mut simulation = Simulation::from_seed(8);
    let [remover, author, holder] = simulation.create_group();
    simulation.set_presence(remover, Presence::Asleep);
    let changes = [author, holder].map(|target| {
        let target_id = simulation.get_device_id(target);
        simulation
            .request_removal(remover, target_id, false)
            .unwrap()
    });
    let blobs = send_until_sent(&mut simulation, author, 5);
    evict_copies(&mut simulation, remover);

    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.set_presence(remover, Presence::Online);
    for change_id in changes {
        let result = simulation.wait_for_change(remover, change_id);
        assert!(
            matches!(result, Err(Rejection::MissingBlobs { .. })),
            "{result:?}"
        );
    }
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(remover), blobs);
}

#[test]
fn does_not_count_the_acknowledgment_of_a_removed_device_toward_a_release() {
    let mut simulation = Simulation::from_seed(9);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 5);
    simulation.run_for(MINUTE);
    simulation.remove_device(author, holder).unwrap();
    simulation.run_sessions(60 * DAY, 20);

    simulation.destroy(author);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
}

#[test]
fn delivers_the_backlog_of_a_device_that_stops_at_sent_and_is_removed_by_a_new_one() {
    let mut simulation = Simulation::from_seed(10);
    let [old_phone, laptop] = simulation.create_group();
    simulation.set_presence(old_phone, Presence::Asleep);
    let new_phone = simulation.add_device(laptop);
    wait_until_synced(&mut simulation, new_phone);
    simulation.set_presence(laptop, Presence::Asleep);
    let blobs = simulation.send_blobs(old_phone, 500, SMALL_BLOB_BYTES);
    simulation.set_presence(old_phone, Presence::Online);
    crate::wait_until_sent(&mut simulation, blobs[499]);
    simulation.destroy(old_phone);

    simulation.remove_device(new_phone, old_phone).unwrap();
    simulation.destroy(new_phone);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(laptop), blobs);
}

#[test]
fn delivers_what_a_removed_device_sent_before_its_removal_and_nothing_later() {
    for sleep_duration in [HOUR, 60 * DAY] {
        let mut simulation = Simulation::from_seed(11);
        let [remover, peer, dormant_device, removed] = simulation.create_group();
        simulation.set_presence(dormant_device, Presence::Asleep);
        let earlier_blobs = send_until_sent(&mut simulation, removed, 5);
        simulation.set_presence(removed, Presence::Asleep);
        simulation.remove_device(remover, removed).unwrap();

        let late_blobs = simulation.send_blobs(removed, 5, SMALL_BLOB_BYTES);
        let (accomplice, link_code) = simulation.link_device();
        let change_id = simulation
            .request_addition(removed, &link_code, true)
            .unwrap();
        simulation.set_presence(removed, Presence::Online);
        let result = simulation.wait_for_change(removed, change_id);
        assert_eq!(result, Err(Rejection::Removed));
        simulation.run_sessions(sleep_duration, 6);
        let later_blob = simulation.send_blob(remover, b"after the removal");
        wake_and_converge(&mut simulation);

        let expected_blobs = [earlier_blobs.clone(), vec![later_blob]].concat();
        for member in [peer, dormant_device] {
            assert_eq!(list_sorted_inbox(&simulation, member), expected_blobs);
            assert_eq!(
                simulation.list_roster(member),
                [remover, peer, dormant_device]
            );
        }
        assert_eq!(simulation.list_inbox(remover), earlier_blobs);
        assert_eq!(simulation.get_blob_state(late_blobs[0]), BlobState::Queued);
        assert_eq!(simulation.get_sync_state(accomplice), SyncState::NotInGroup);
    }
}

#[test]
fn a_blob_that_races_with_the_removal_of_its_author_reaches_everyone_if_it_is_sent() {
    let mut sent_count = 0;
    for seed in 0..40 {
        let mut simulation = Simulation::from_seed(seed);
        let [remover, peer, dormant_device, removed] = simulation.create_group();
        simulation.set_presence(dormant_device, Presence::Asleep);
        // A confirmation can arrive after the removal has returned.
        simulation.set_fault_rates(FaultRates {
            max_request_delay: SECOND,
            unsealed_replica: 0.5,
            ..FaultRates::default()
        });
        request_forced_removal(&mut simulation, remover, removed);
        simulation.run_for(SECOND / 20 * seed as u32);
        let Ok(blob) = simulation.try_send_blob(removed, b"racing") else {
            continue;
        };
        simulation.run_for(MINUTE);
        wake_and_converge(&mut simulation);

        if simulation.get_blob_state(blob) >= BlobState::Sent {
            sent_count += 1;
            for member in [remover, peer, dormant_device] {
                assert_eq!(simulation.list_inbox(member), [blob], "seed={seed}");
            }
        }
    }
    assert!((1..40).contains(&sent_count), "sent_count={sent_count}");
}

#[test]
fn passes_on_a_blob_that_its_removed_author_had_uploaded_for_one_member() {
    let mut simulation = Simulation::from_seed(12);
    let [author, witness, remover] = simulation.create_group();
    simulation.set_presence(witness, Presence::Asleep);
    simulation.drop_updates(author, remover);
    let blob = simulation.send_blob(author, b"note");
    simulation.run_for(MINUTE);
    simulation.destroy(author);
    simulation.remove_device(remover, author).unwrap();
    wake_and_converge(&mut simulation);
    simulation.run_for(MINUTE);
    for member in [witness, remover] {
        assert_eq!(simulation.list_inbox(member), [blob]);
    }
}

#[test]
fn repairs_the_cells_that_a_removed_device_releases_from_a_sealed_mailbox() {
    let mut simulation = Simulation::from_seed(13);
    let [remover, removed, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, removed, 5);
    let old_epoch = simulation.get_epoch(remover).unwrap();
    simulation.remove_device(remover, removed).unwrap();
    simulation.delete_cells(dormant_device, old_epoch);

    simulation.set_presence(remover, Presence::Asleep);
    simulation.set_presence(dormant_device, Presence::Online);
    crate::assert_waiting(&mut simulation, dormant_device, 5);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
}

#[test]
fn peers_never_forward_a_blob_to_the_device_that_its_author_had_removed() {
    let mut simulation = Simulation::from_seed(14);
    let [remover, peer, removed] = simulation.create_group();
    simulation.run_for(MINUTE);
    let backup = simulation.take_backup(removed);
    simulation.destroy(removed);

    // The remover stops for good as soon as it has uploaded anything.
    simulation.force_removal(remover, removed);
    let blob = simulation.send_blob(remover, b"after the removal");
    simulation.run_until(|simulation| simulation.get_relay_traffic().appended.data_cells > 0);
    simulation.destroy(remover);

    let restored = simulation.restore_backup(&backup);
    simulation.run_for(HOUR);
    assert_eq!(simulation.list_inbox(peer), [blob]);
    assert!(!simulation.holds_blob(restored, blob));
    assert_eq!(simulation.get_sync_state(restored), SyncState::Removed);
}

#[test]
fn a_removed_device_is_told_and_cannot_block_the_group_by_filling_old_mailboxes() {
    let mut simulation = build_simulation_with_quota(15, 128);
    let [remover, peer, removed] = simulation.create_group();
    simulation.set_presence(peer, Presence::Asleep);
    simulation.inject_poison_cells(peer, 200);
    simulation.remove_device(remover, removed).unwrap();
    simulation.run_for(SECOND);
    assert!(simulation.list_events(removed).contains(&Event::Removed));
    let result = simulation.try_send_blob(removed, b"note");
    assert!(matches!(result, Err(DeviceError::Removed)), "{result:?}");

    let blobs = send_until_sent(&mut simulation, remover, 50);
    assert_inbox_after_waking(&mut simulation, peer, &blobs);
}

#[test]
fn a_restored_device_rejects_the_pending_removal_that_its_original_has_rejected() {
    let mut simulation = Simulation::from_seed(16);
    let [original, author, holder] = simulation.create_group();
    simulation.set_presence(original, Presence::Asleep);
    send_until_sent(&mut simulation, author, 1);
    evict_copies(&mut simulation, original);
    let author_id = simulation.get_device_id(author);
    let change_id = simulation
        .request_removal(original, author_id, false)
        .unwrap();
    let backup = simulation.take_backup(original);
    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.set_presence(original, Presence::Online);
    assert!(simulation.wait_for_change(original, change_id).is_err());
    simulation.destroy(original);

    let restored = simulation.restore_backup(&backup);
    wake_and_converge(&mut simulation);
    let result = simulation.get_change_result(restored, change_id);
    assert_eq!(result, Some(Err(Rejection::Restored)));
    assert!(simulation.list_roster(restored).contains(&author));
}

#[test]
fn a_clone_rejects_the_pending_departure_of_its_original() {
    let mut simulation = Simulation::from_seed(17);
    let [original, peer] = simulation.create_group();
    simulation.set_presence(peer, Presence::Asleep);
    send_until_sent(&mut simulation, original, 1);
    let change_id = simulation.request_departure(original, false).unwrap();
    let backup = simulation.take_backup(original);
    assert!(simulation.wait_for_change(original, change_id).is_err());
    wake_and_converge(&mut simulation);
    // The original's delayed ack leaves the token by which the clone finds out.
    simulation.run_for(MINUTE);

    let clone = simulation.restore_backup(&backup);
    simulation.run_until_converged();
    let result = simulation.get_change_result(clone, change_id);
    assert_eq!(result, Some(Err(Rejection::Restored)));
    assert_eq!(simulation.list_roster(peer), [original, peer, clone]);
}

#[test]
fn rejects_a_removal_while_every_holder_already_has_a_repair_request() {
    let mut simulation = Simulation::from_seed(18);
    let [author, holder, remover] = simulation.create_group();
    simulation.set_presence(remover, Presence::Asleep);
    send_until_sent(&mut simulation, author, 1);
    evict_copies(&mut simulation, remover);
    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.set_presence(remover, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.restart(remover);
    let result = simulation.remove_device(remover, author);
    assert!(
        matches!(result, Err(Rejection::MissingBlobs { .. })),
        "{result:?}"
    );
}
