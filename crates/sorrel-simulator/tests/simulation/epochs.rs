//! The roster log: concurrent and interrupted changes, seals, and a relay that loses them.

use std::time::Duration;

use itertools::Itertools;
use sorrel_simulator::device::{
    DAY, LinkProperties, MINUTE, Presence, RelayLimits, SECOND, Simulation,
};
use sorrel_sync::{BlobState, DeviceError, Event, MAX_GROUP_DEVICES, Rejection, SyncState};

use crate::{
    SMALL_BLOB_BYTES, evict_copies, fork_roster_log, list_sorted_inbox, request_forced_removal,
    send_until_sent, wait_until_sent, wait_until_synced, wake_and_converge,
};

#[test]
fn agrees_on_concurrent_roster_changes_in_every_reconnection_order() {
    for (seed, order) in (0..).zip((0..5).permutations(5)) {
        let mut simulation = Simulation::from_seed(seed);
        let [remover, adder, removed, dormant_device] = simulation.create_group();
        let (added, link_code) = simulation.link_device();
        let devices = [remover, adder, removed, dormant_device, added];
        simulation.set_presences(&devices, Presence::Offline);
        request_forced_removal(&mut simulation, remover, removed);
        simulation
            .request_addition(adder, &link_code, true)
            .unwrap();
        let blobs = [remover, dormant_device].map(|sender| simulation.send_blob(sender, b"note"));

        for index in order {
            simulation.set_presence(devices[index], Presence::Online);
            simulation.run_for(MINUTE);
        }
        simulation.run_until_converged();
        let roster = simulation.list_roster(added);
        assert_eq!(roster, [remover, adder, dormant_device, added]);
        assert_eq!(list_sorted_inbox(&simulation, added), blobs);
    }
}

#[test]
fn finishes_the_seals_of_an_interrupted_change_before_it_uses_the_epoch() {
    for step_count in 0..12 {
        let mut simulation = Simulation::from_seed(1);
        let [remover, author, dormant_device, removed] = simulation.create_group();
        simulation.set_presences(&[author, dormant_device], Presence::Asleep);
        let old_epoch = simulation.get_epoch(remover).unwrap();
        simulation.destroy(removed);
        simulation.drop_updates(remover, dormant_device);
        request_forced_removal(&mut simulation, remover, removed);
        simulation.run_for(SECOND / 50 * step_count);
        simulation.destroy(remover);

        // If the entry has no seal yet, the author finds it as the winner of the slot.
        simulation.set_presence(author, Presence::Online);
        request_forced_removal(&mut simulation, author, removed);
        simulation.run_until(|simulation| simulation.get_epoch(author) > Some(old_epoch));
        let blobs = send_until_sent(&mut simulation, author, 1);
        assert!(simulation.is_sealed(dormant_device, old_epoch));
        simulation.destroy(author);

        simulation.set_presence(dormant_device, Presence::Online);
        wait_until_synced(&mut simulation, dormant_device);
        assert_eq!(simulation.list_inbox(dormant_device), blobs);
    }
}

#[test]
fn welcomes_a_device_whose_adder_is_destroyed_after_the_claim() {
    let mut joined_count = 0;
    for step_count in 0..16 {
        let mut simulation = Simulation::from_seed(2);
        let [adder, peer] = simulation.create_group();
        let blobs = send_until_sent(&mut simulation, adder, 2);
        let (new_device, link_code) = simulation.link_device();
        simulation
            .request_addition(adder, &link_code, true)
            .unwrap();
        simulation.run_for(SECOND / 50 * step_count);
        simulation.destroy(adder);

        simulation.force_removal(peer, adder);
        simulation.run_until_converged();
        if simulation.list_roster(peer).contains(&new_device) {
            joined_count += 1;
            assert_eq!(simulation.list_inbox(new_device), blobs);
        }
    }
    assert!(
        (1..16).contains(&joined_count),
        "joined_count={joined_count}"
    );
}

#[test]
fn uploads_a_partly_confirmed_blob_to_a_member_that_was_added_meanwhile() {
    let mut simulation = Simulation::from_seed(3);
    let [author, adder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    simulation.drop_updates(author, dormant_device);
    let blobs = simulation.send_blobs(author, 1, 10_000);
    simulation.run_for(MINUTE);
    simulation.set_presence(author, Presence::Asleep);
    simulation.cancel_update_faults();
    let new_device = simulation.add_dormant_device(adder);
    assert_eq!(simulation.get_blob_state(blobs[0]), BlobState::Queued);

    simulation.set_presence(author, Presence::Online);
    wait_until_sent(&mut simulation, blobs[0]);
    simulation.destroy(author);
    simulation.destroy(adder);
    for device in [dormant_device, new_device] {
        simulation.set_presence(device, Presence::Online);
        wait_until_synced(&mut simulation, device);
        assert_eq!(simulation.list_inbox(device), blobs);
        simulation.set_presence(device, Presence::Asleep);
    }
}

#[test]
fn releases_nothing_from_a_sealed_mailbox_without_a_status_in_the_next_one() {
    let mut simulation = Simulation::from_seed(4);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 5);
    simulation.run_for(MINUTE);
    simulation.inject_seal(dormant_device);
    evict_copies(&mut simulation, dormant_device);

    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.set_presence(dormant_device, Presence::Online);
    crate::assert_waiting(&mut simulation, dormant_device, 5);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
}

#[test]
fn evicts_the_copies_of_every_epoch_since_the_last_acknowledgment() {
    let mut simulation = Simulation::from_seed(5);
    let [author, _, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let mut blobs = Vec::new();
    for _ in 0..3 {
        blobs.extend(send_until_sent(&mut simulation, author, 5));
        simulation.add_device(author);
    }
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 15);
    evict_copies(&mut simulation, dormant_device);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
}

#[test]
fn a_full_relay_admits_the_removal_that_frees_it() {
    let mut simulation = Simulation::from_seed(6);
    let [author, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    send_until_sent(&mut simulation, author, 500);
    simulation.set_relay_limits(RelayLimits {
        mailbox_quota_cells: 0,
        watermark_cells: 0,
        ..RelayLimits::default()
    });
    simulation.force_removal(author, dormant_device);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);
}

#[test]
fn changes_the_roster_after_a_member_has_claimed_the_slot_with_an_invalid_entry() {
    let mut simulation = Simulation::from_seed(7);
    let [remover, dormant_device, faulty_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    simulation.inject_invalid_entry(faulty_device);
    simulation.remove_device(remover, faulty_device).unwrap();
    let blobs = send_until_sent(&mut simulation, remover, 1);
    wake_and_converge(&mut simulation);
    assert_eq!(
        simulation.list_roster(dormant_device),
        [remover, dormant_device]
    );
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
}

#[test]
fn continues_in_a_new_epoch_after_a_seal_without_an_entry() {
    for presence in [Presence::Online, Presence::Asleep] {
        let mut simulation = Simulation::from_seed(8);
        let members @ [author, recipient, _] = simulation.create_group();
        let old_epoch = simulation.get_epoch(author).unwrap();
        simulation.set_presence(recipient, presence);
        simulation.inject_seal(recipient);
        let blobs = send_until_sent(&mut simulation, author, 3);
        wake_and_converge(&mut simulation);
        assert_eq!(simulation.get_epoch(recipient), Some(old_epoch + 1));
        assert_eq!(simulation.list_roster(recipient), members);
        assert_eq!(simulation.list_inbox(recipient), blobs);
    }
}

/// Bug 23.20. The device forgets the seal with its connection, and had not read its markers again.
#[test]
fn continues_after_a_disconnection_between_a_sealed_marker_read_and_the_slot_read() {
    for lifetime in (20..200).step_by(10).map(Duration::from_millis) {
        let mut simulation = Simulation::from_seed(8);
        let [device, peer] = simulation.create_group();
        let old_epoch = simulation.get_epoch(device).unwrap();
        simulation.set_presence(peer, Presence::Asleep);
        simulation.inject_seal(peer);
        let link = LinkProperties {
            connection_lifetime: Some(lifetime),
            ..LinkProperties::default()
        };
        simulation.set_link(device, link);
        simulation.restart(device);
        simulation.run_for(lifetime);
        simulation.set_link(device, LinkProperties::default());

        simulation.run_for(MINUTE);

        assert_eq!(
            simulation.get_epoch(device),
            Some(old_epoch + 1),
            "lifetime={lifetime:?}"
        );
    }
}

#[test]
fn repeats_the_claims_and_seals_for_a_dormant_device_after_the_relay_loses_everything() {
    let mut simulation = Simulation::from_seed(9);
    let [author, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let old_epoch = simulation.get_epoch(author).unwrap();
    let new_devices = [(); 3].map(|()| simulation.add_device(author));
    let blobs = send_until_sent(&mut simulation, author, 3);
    simulation.run_for(MINUTE);
    simulation.wipe_relay_unnoticed();
    simulation.run_sessions(14 * DAY, 14);
    assert!(simulation.is_sealed(dormant_device, old_epoch));

    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
    assert_eq!(simulation.list_roster(dormant_device)[2..], new_devices);
}

#[test]
fn waits_for_every_peer_after_the_relay_has_lost_its_mailbox() {
    let mut simulation = Simulation::from_seed(16);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presences(&[holder, dormant_device], Presence::Asleep);
    let new_device = simulation.add_device(author);
    let blobs = send_until_sent(&mut simulation, author, 3);
    simulation.set_presences(&[author, new_device], Presence::Asleep);
    simulation.wipe_relay();

    simulation.set_presences(&[holder, dormant_device], Presence::Online);
    simulation.run_for(MINUTE);
    let expected_state = SyncState::Waiting {
        missing: 0,
        silent_members: vec![simulation.get_device_id(author)],
    };
    assert_eq!(simulation.get_sync_state(dormant_device), expected_state);

    // The author notices the loss too, and does not wait for its probe timer.
    simulation.set_presences(&[author, new_device], Presence::Online);
    simulation.run_for(20 * SECOND);
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
    assert_eq!(
        simulation.get_sync_state(dormant_device),
        SyncState::Synced {
            members: 4,
            deferred_count: 0
        }
    );
}

#[test]
fn reports_a_fork_when_a_lost_slot_gets_another_winner() {
    let mut simulation = Simulation::from_seed(10);
    let [phone, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    fork_roster_log(&mut simulation, [phone, laptop]);

    simulation.set_presence(phone, Presence::Online);
    simulation.run_sessions(14 * DAY, 14);
    assert!(simulation.list_events(phone).contains(&Event::Forked));
    assert_eq!(simulation.get_sync_state(phone), SyncState::Forked);
}

#[test]
fn refuses_a_link_code_that_another_group_has_used() {
    let mut simulation = Simulation::from_seed(11);
    let [phone] = simulation.create_group();
    let (laptop, link_code) = simulation.link_device();
    simulation
        .request_addition(phone, &link_code, true)
        .unwrap();
    simulation.run_until_converged();
    let result = simulation.add_to_other_group(&link_code);
    assert_eq!(result, Err(Rejection::LinkCodeUsed));

    let blobs = simulation.send_blobs(phone, 1, SMALL_BLOB_BYTES);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(laptop), blobs);
}

#[test]
fn refuses_the_fifty_first_device_and_lets_a_copy_replace_its_original_only_by_force() {
    let mut simulation = Simulation::from_seed(12);
    let members = simulation.create_sized_group(MAX_GROUP_DEVICES);
    let (new_device, link_code) = simulation.link_device();
    let result = simulation.request_addition(members[1], &link_code, true);
    assert!(matches!(result, Err(DeviceError::GroupFull)), "{result:?}");
    assert_eq!(simulation.list_roster(members[1]), members);
    simulation.destroy(new_device);

    let backup = simulation.take_backup(members[0]);
    let blobs = send_until_sent(&mut simulation, members[1], 1);
    simulation.run_for(MINUTE);
    let restored = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    let original_id = simulation.get_device_id(members[0]);
    let expected_state = SyncState::Waiting {
        missing: 0,
        silent_members: vec![original_id],
    };
    assert_eq!(simulation.get_sync_state(restored), expected_state);
    let result = simulation.request_removal(restored, original_id, false);
    assert!(
        matches!(result, Err(DeviceError::CopyInFullGroup { .. })),
        "{result:?}"
    );
    assert_eq!(simulation.list_roster(members[1]), members);

    simulation.destroy(members[0]);
    simulation.force_removal(restored, members[0]);

    simulation.run_until_converged();
    let expected_roster = [&members[1..], &[restored]].concat();
    assert_eq!(simulation.list_roster(restored), expected_roster);
    assert_eq!(simulation.list_inbox(restored), blobs);
}

#[test]
fn clone_joins_a_full_group_beside_its_original_once_another_member_is_removed() {
    let mut simulation = Simulation::from_seed(14);
    let [phone, laptop] = simulation.create_group();
    simulation.set_presence(phone, Presence::Asleep);
    let dormant_devices =
        Vec::from_iter((2..MAX_GROUP_DEVICES).map(|_| simulation.add_dormant_device(laptop)));
    simulation.set_presence(phone, Presence::Online);
    simulation.run_for(MINUTE);
    let backup = simulation.take_closed_backup(phone);
    let mut blobs = send_until_sent(&mut simulation, phone, 1);
    let clone = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    blobs.extend(send_until_sent(&mut simulation, phone, 1));

    simulation.force_removal(laptop, dormant_devices[0]);

    simulation.run_for(3 * MINUTE);
    assert_eq!(simulation.list_inbox(clone), blobs);
    let roster = simulation.list_roster(laptop);
    assert!(roster.contains(&phone) && roster.contains(&clone));
}

#[test]
fn repeats_the_seals_although_its_last_status_follows_the_loss() {
    let mut simulation = Simulation::from_seed(13);
    let [author, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let old_epoch = simulation.get_epoch(author).unwrap();
    let visitor = simulation.add_device(author);
    simulation.run_for(SECOND);
    simulation.wipe_relay_unnoticed();
    // Every probe of the next epoch's mailbox finds its cells.
    simulation.remove_device(author, visitor).unwrap();
    let blobs = send_until_sent(&mut simulation, author, 1);
    simulation.run_sessions(14 * DAY, 14);
    assert!(simulation.is_sealed(dormant_device, old_epoch));

    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
}

#[test]
fn a_device_that_waits_to_be_added_sends_no_requests_and_joins_at_once() {
    let mut simulation = Simulation::from_seed(17);
    let [phone] = simulation.create_group();
    let (laptop, link_code) = simulation.link_device();
    simulation.run_for(SECOND);
    assert_eq!(simulation.get_sync_state(laptop), SyncState::NotInGroup);
    let initial_count = simulation.get_relay_traffic().write_requests;
    simulation.run_for(10 * MINUTE);
    assert_eq!(simulation.get_relay_traffic().write_requests, initial_count);

    simulation
        .request_addition(phone, &link_code, true)
        .unwrap();
    simulation.run_for(SECOND);
    assert_eq!(
        simulation.get_sync_state(laptop),
        SyncState::Synced {
            members: 2,
            deferred_count: 0
        }
    );
}

/// With `has_room`, a member makes room before the copy's claim, so only a `Remove` entry could remove the original.
#[test]
fn restricted_copy_replaces_its_original_only_while_the_group_is_full() {
    for has_room in [false, true] {
        let mut simulation = Simulation::from_seed(15);
        let [laptop] = simulation.create_group();
        let dormant_devices =
            Vec::from_iter((2..MAX_GROUP_DEVICES).map(|_| simulation.add_dormant_device(laptop)));
        let (phone, link_code) = simulation.link_device();
        (simulation.request_addition(laptop, &link_code, false)).unwrap();
        simulation.run_for(MINUTE);
        let backup = simulation.take_closed_backup(phone);
        let blobs = send_until_sent(&mut simulation, laptop, 1);
        simulation.run_for(MINUTE);
        simulation.destroy(phone);
        let copy = simulation.restore_backup(&backup);
        simulation.run_for(MINUTE);
        simulation.set_presence(copy, Presence::Offline);

        let request = simulation.request_removal(copy, simulation.get_device_id(phone), true);
        if has_room {
            simulation.force_removal(laptop, dormant_devices[0]);
        }
        simulation.set_presence(copy, Presence::Online);

        let result = simulation.wait_for_change(copy, request.unwrap());
        assert_eq!(result.err(), has_room.then_some(Rejection::Restored));
        simulation.run_for(MINUTE);
        assert_eq!(simulation.list_inbox(copy), blobs);
        assert_eq!(simulation.list_roster(laptop).contains(&phone), has_room);
    }
}
