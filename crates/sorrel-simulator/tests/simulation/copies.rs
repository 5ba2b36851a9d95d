//! Restored backups and clones.

use std::ops::Range;

use sorrel_simulator::device::{
    DAY, DeviceHandle, DiskSpace, FaultRates, HOUR, LinkProperties, LossReason, MINUTE, Presence,
    RelayLimits, SECOND, Simulation,
};
use sorrel_sync::{BlobState, Event, SyncState};

use super::restore_copy;
use crate::{
    SMALL_BLOB_BYTES, assert_losses, evict_copies, has_synced, list_sorted_inbox, send_until_sent,
    wait_until_synced, wake_and_converge,
};

const SEEDS: Range<u64> = 0..8;

#[test]
fn a_restored_device_waits_for_the_blobs_that_its_original_had_acknowledged() {
    for is_closed in [false, true] {
        let mut simulation = Simulation::from_seed(1);
        let [laptop, phone] = simulation.create_group();
        let backup = match is_closed {
            true => simulation.take_closed_backup(phone),
            false => simulation.take_backup(phone),
        };
        let blobs = send_until_sent(&mut simulation, laptop, 20);
        simulation.run_until_converged();
        simulation.set_presence(laptop, Presence::Asleep);
        simulation.destroy(phone);

        let restored = restore_copy(&mut simulation, &backup);
        simulation.run_sessions(30 * DAY, 3);
        assert!(!has_synced(&simulation, restored));
        wake_and_converge(&mut simulation);
        assert_eq!(simulation.list_inbox(restored), blobs);
        assert!(simulation.list_events(restored).contains(&Event::Restored {
            device_id: simulation.get_device_id(restored),
            previous_id: simulation.get_device_id(phone),
        }));
    }
}

#[test]
fn recovers_after_a_restore_although_its_first_commits_fail() {
    for seed in 0..20 {
        let mut simulation = Simulation::from_seed(seed);
        let [author, original, _] = simulation.create_group();
        let backup = simulation.take_backup(original);
        let blobs = send_until_sent(&mut simulation, author, 3);
        simulation.run_until_converged();
        simulation.destroy(original);

        let restored = restore_copy(&mut simulation, &backup);
        simulation.run_for(SECOND / 50 * seed as u32);
        simulation.set_disk_space(restored, DiskSpace::Full);
        simulation.run_for(5 * SECOND);
        simulation.set_disk_space(restored, DiskSpace::Available);
        simulation.run_for(HOUR);
        assert_eq!(simulation.list_inbox(restored), blobs, "seed={seed}");
        assert!(is_told_of_copy(&simulation, restored), "seed={seed}");
    }
}

#[test]
fn a_restored_device_reports_the_blobs_that_its_peer_has_pruned_and_gets_the_later_ones() {
    let mut simulation = Simulation::from_seed(2);
    let [author, original] = simulation.create_group();
    let backup = simulation.take_backup(original);
    let pruned_blobs = send_until_sent(&mut simulation, author, 20);
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 20);
    simulation.destroy(original);

    let restored = restore_copy(&mut simulation, &backup);
    let blobs = send_until_sent(&mut simulation, author, 1);
    assert!(simulation.run_until_converged_with_removals());
    assert_eq!(simulation.list_inbox(restored), blobs);
    assert_losses(&simulation, restored, &pruned_blobs, LossReason::Pruned);
}

#[test]
fn reports_a_loss_when_every_holder_is_restored_to_an_older_backup() {
    let mut simulation = Simulation::from_seed(3);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let backups = [author, holder].map(|device| simulation.take_backup(device));
    let blobs = send_until_sent(&mut simulation, author, 3);
    crate::evict_copies(&mut simulation, dormant_device);
    for backup in &backups {
        simulation.destroy(backup.get_original());
        restore_copy(&mut simulation, backup);
    }
    simulation.stop_faults();
    assert!(simulation.run_until_converged_with_removals());
    assert_losses(&simulation, dormant_device, &blobs, LossReason::Restored);
}

#[test]
fn a_suspended_clone_gets_the_blobs_that_its_original_has_read_meanwhile() {
    let mut simulation = Simulation::from_seed(4);
    let [author, original] = simulation.create_group();
    let backup = simulation.take_backup(original);
    let clone = restore_copy(&mut simulation, &backup);
    simulation.run_for(MINUTE);
    simulation.set_presence(clone, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 20);
    simulation.run_for(MINUTE);

    simulation.set_presence(clone, Presence::Online);
    simulation.run_for(40 * SECOND);
    assert_eq!(simulation.list_inbox(clone), blobs);
}

#[test]
fn two_connected_clones_get_every_blob_although_each_acks_cells_that_the_other_misses() {
    for seed in 0..20 {
        let mut simulation = Simulation::from_seed(seed);
        let [author, original] = simulation.create_group();
        let backup = simulation.take_backup(original);
        let clone = restore_copy(&mut simulation, &backup);
        simulation.set_fault_rates(FaultRates {
            late_push: 0.7,
            lost_ack: 0.2,
            duplicate_request: 0.2,
            ..FaultRates::default()
        });
        let blobs = [(); 10].map(|()| send_until_sent(&mut simulation, author, 1)[0]);
        assert!(simulation.run_until_converged_with_removals());
        for device in [original, clone] {
            assert_eq!(simulation.list_inbox(device), blobs, "seed={seed}");
        }
    }
}

#[test]
fn every_device_gets_the_blobs_of_two_clones_once_each() {
    let mut simulation = Simulation::from_seed(5);
    let [original, peer] = simulation.create_group();
    let common_blobs = send_until_sent(&mut simulation, original, 5);
    let backup = simulation.take_backup(original);
    let clone = restore_copy(&mut simulation, &backup);
    let mut blobs = [Vec::new(), Vec::new()];
    for _ in 0..10 {
        for (sender, blobs) in [original, clone].into_iter().zip(&mut blobs) {
            blobs.extend(simulation.send_blobs(sender, 2, SMALL_BLOB_BYTES));
        }
        simulation.run_for(MINUTE);
    }
    assert!(simulation.run_until_converged_with_removals());
    assert!(is_told_of_copy(&simulation, original) || is_told_of_copy(&simulation, clone));
    assert_eq!(list_sorted_inbox(&simulation, original), blobs[1]);
    assert_eq!(list_sorted_inbox(&simulation, clone), blobs[0]);
    assert_eq!(simulation.list_inbox(peer).len(), common_blobs.len() + 40);
}

#[test]
fn delivers_both_branches_when_a_restored_device_reuses_sequence_numbers() {
    let mut simulation = Simulation::from_seed(6);
    let [original, peer, other_peer] = simulation.create_group();
    let mut blobs = send_until_sent(&mut simulation, original, 90);
    simulation.run_until_converged();
    let backup = simulation.take_backup(original);

    // A year of traffic, so that the link keys of the backup are out of date.
    let mut missed_blobs = Vec::new();
    for _ in 0..10 {
        let own_blob = send_until_sent(&mut simulation, original, 1)[0];
        blobs.push(own_blob);
        missed_blobs.extend([own_blob, send_until_sent(&mut simulation, peer, 1)[0]]);
        simulation.run_sessions(36 * DAY, 3);
    }
    simulation.destroy(original);
    let restored = restore_copy(&mut simulation, &backup);
    let branch_blob = simulation.send_blob(restored, b"a second record 91");
    assert_eq!(simulation.get_seq(branch_blob), 91);
    blobs.push(branch_blob);
    simulation.run_until_converged();

    assert_eq!(simulation.list_inbox(peer), blobs);
    assert_eq!(simulation.list_inbox(other_peer).len(), 111);
    assert_eq!(list_sorted_inbox(&simulation, restored), missed_blobs);
    simulation.remove_device(restored, original).unwrap();
    simulation.assert_silence();
}

#[test]
fn a_backup_that_knows_no_remaining_member_exchanges_blobs_with_the_present_one() {
    for is_alone in [false, true] {
        let mut simulation = Simulation::from_seed(7);
        let members = simulation.create_sized_group(2 - usize::from(is_alone));
        let laptop = members[0];
        let backup = simulation.take_backup(laptop);
        let new_phone = simulation.add_device(members[members.len() - 1]);
        simulation.run_until_converged();
        for &old_phone in &members[1..] {
            simulation.remove_device(new_phone, old_phone).unwrap();
            simulation.destroy(old_phone);
        }
        let phone_blobs = send_until_sent(&mut simulation, new_phone, 20);
        simulation.run_until_converged();
        simulation.destroy(laptop);

        let restored = restore_copy(&mut simulation, &backup);
        let laptop_blobs = simulation.send_blobs(restored, 1, SMALL_BLOB_BYTES);
        simulation.run_for(MINUTE);
        assert_eq!(simulation.list_inbox(restored), phone_blobs);
        assert_eq!(simulation.list_inbox(new_phone), laptop_blobs);
    }
}

#[test]
fn a_backup_from_before_joining_fetches_the_blobs_that_only_its_adder_has_pruned() {
    for seed in SEEDS {
        let mut simulation = Simulation::from_seed(seed);
        let [adder, _] = simulation.create_group();
        let original = simulation.add_dormant_device(adder);
        let backup = simulation.take_backup(original);
        let mut blobs = simulation.send_blobs(adder, 3, SMALL_BLOB_BYTES);
        wake_and_converge(&mut simulation);
        assert_eq!(simulation.prune(adder), 3);
        simulation.destroy(original);

        let restored = restore_copy(&mut simulation, &backup);
        blobs.extend(simulation.send_blobs(adder, 1, SMALL_BLOB_BYTES));
        simulation.run_until_converged();
        assert_eq!(simulation.list_inbox(restored), blobs, "seed={seed}");
    }
}

#[test]
fn a_backup_from_before_it_removed_its_only_peer_sends_nothing_to_that_peer() {
    let mut simulation = Simulation::from_seed(8);
    let [original, removed] = simulation.create_group();
    let backup = simulation.take_backup(original);
    simulation.set_presence(removed, Presence::Asleep);
    simulation.remove_device(original, removed).unwrap();
    simulation.destroy(original);

    let restored = restore_copy(&mut simulation, &backup);
    let blobs = send_until_sent(&mut simulation, restored, 1);
    simulation.stop_faults();
    assert!(simulation.run_until_converged_with_removals());
    assert!(!simulation.list_roster(restored).contains(&removed));
    assert_eq!(
        simulation.get_device_traffic(removed).appended.data_cells,
        0
    );
    assert!(!simulation.holds_blob(removed, blobs[0]));
}

#[test]
fn a_backup_of_a_group_of_one_reports_nothing_sent_after_its_removal() {
    let mut simulation = Simulation::from_seed(9);
    let [original] = simulation.create_group();
    let backup = simulation.take_backup(original);
    let successor = simulation.add_device(original);
    wait_until_synced(&mut simulation, successor);
    simulation.remove_device(successor, original).unwrap();

    let restored = restore_copy(&mut simulation, &backup);
    simulation.set_presence(restored, Presence::Offline);
    let blob = simulation.send_blob(restored, b"note");
    simulation.run_for(MINUTE);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.get_blob_state(blob), BlobState::Queued);
    assert_eq!(simulation.get_sync_state(restored), SyncState::Removed);
}

#[test]
fn delivers_the_blob_of_a_backup_whose_link_key_the_peer_has_erased() {
    for seed in SEEDS {
        let mut simulation = Simulation::from_seed(seed);
        let [original, peer] = simulation.create_group();
        let backup = simulation.take_backup(original);
        for _ in 0..3 {
            simulation.run_sessions(31 * DAY, 31);
            send_until_sent(&mut simulation, original, 1);
            simulation.run_for(MINUTE);
        }
        simulation.destroy(original);
        simulation.set_presence(peer, Presence::Asleep);
        let restored = restore_copy(&mut simulation, &backup);
        let blobs = send_until_sent(&mut simulation, restored, 1);
        simulation.destroy(restored);

        simulation.set_presence(peer, Presence::Online);
        simulation.run_for(MINUTE);
        assert_eq!(simulation.list_inbox(peer).last(), blobs.last());
    }
}

#[test]
fn a_backup_from_any_moment_of_a_key_exchange_gets_the_blobs_under_the_new_key() {
    for step_count in 0..24 {
        let mut simulation = Simulation::from_seed(10);
        let [original, peer] = simulation.create_group();
        simulation.run_sessions(31 * DAY, 1);
        let mut blobs = send_until_sent(&mut simulation, peer, 1);
        simulation.run_for(SECOND / 2 * step_count);
        let backup = simulation.take_backup(original);
        // The original answers the key offer, and stops before it can ack anything else.
        let initial_cells = simulation.get_device_traffic(peer).appended;
        let deadline = simulation.get_now() + MINUTE;
        simulation.run_until(|simulation| {
            simulation.get_device_traffic(peer).appended != initial_cells
                || simulation.get_now() > deadline
        });
        simulation.destroy(original);
        simulation.run_for(MINUTE);
        blobs.extend(send_until_sent(&mut simulation, peer, 1));

        let restored = restore_copy(&mut simulation, &backup);
        simulation.run_until_converged();
        assert_eq!(simulation.list_inbox(restored), blobs);
    }
}

#[test]
fn a_copy_drains_the_mailbox_of_its_previous_id() {
    let mut simulation = Simulation::from_seed(11);
    let [original, peer] = simulation.create_group();
    simulation.run_for(MINUTE);
    let backup = simulation.take_closed_backup(original);
    // The upload leaves a token that the backup lacks.
    let mut blobs = send_until_sent(&mut simulation, original, 1);
    simulation.destroy(original);
    let peer_blobs = send_until_sent(&mut simulation, peer, 20);
    simulation.destroy(peer);

    let restored = restore_copy(&mut simulation, &backup);
    assert!(simulation.run_until_converged_with_removals());
    assert!(is_told_of_copy(&simulation, restored));
    assert_eq!(simulation.list_inbox(restored), peer_blobs);
    blobs.retain(|blob| !simulation.list_lost_blobs(restored).contains(blob));
    assert_eq!(blobs, []);
}

#[test]
fn counts_a_copy_and_its_original_as_two_holders_only_while_both_answer() {
    let mut simulation = Simulation::from_seed(12);
    let [original, dormant_device] = simulation.create_group();
    let clone = create_detected_clone(&mut simulation, original, dormant_device);
    simulation.set_presence(dormant_device, Presence::Asleep);
    send_until_sent(&mut simulation, original, 5);
    send_until_sent(&mut simulation, clone, 5);
    evict_copies(&mut simulation, dormant_device);
    assert_eq!(simulation.get_status(original).exclusive_count, 0);

    // A restore replaces the clone, whose acknowledgments then count for nothing.
    let backup = simulation.take_backup(clone);
    send_until_sent(&mut simulation, original, 5);
    simulation.run_for(MINUTE);
    simulation.destroy(clone);
    simulation.set_presence(original, Presence::Asleep);
    let restored = restore_copy(&mut simulation, &backup);
    simulation.run_for(MINUTE);
    simulation.set_presence(restored, Presence::Asleep);
    simulation.set_presence(original, Presence::Online);
    simulation.run_sessions(60 * DAY, 30);
    // The 5 exclusive blobs stay. `restored` and `original` have each deposited the 10 released ones
    // again, since neither has heard from the other.
    let stored_count = simulation.count_stored_cells(dormant_device).data_cells;
    assert_eq!(stored_count, 5 + 2 * 10);
    assert_eq!(simulation.get_status(original).exclusive_count, 5);
}

#[test]
fn prunes_again_once_the_previous_id_of_a_copy_is_removed() {
    let mut simulation = Simulation::from_seed(13);
    let [original, peer] = simulation.create_group();
    let clone = create_detected_clone(&mut simulation, original, peer);
    simulation.destroy(original);
    let blobs = send_until_sent(&mut simulation, peer, 5);
    simulation.run_until_converged();
    simulation.prune(peer);
    assert!(simulation.holds_blob(peer, blobs[0]));

    simulation.remove_device(clone, original).unwrap();
    simulation.run_until_converged();
    assert_eq!(simulation.prune(peer), 5);
}

#[test]
fn locks_out_a_copy_once_both_of_its_ids_are_removed() {
    let mut simulation = Simulation::from_seed(14);
    let [original, peer] = simulation.create_group();
    let backup = simulation.take_backup(original);
    let clone = create_detected_clone(&mut simulation, original, peer);
    for device in [clone, original] {
        simulation.force_removal(peer, device);
    }
    let blobs = send_until_sent(&mut simulation, peer, 1);
    let second_clone = restore_copy(&mut simulation, &backup);
    simulation.run_until_converged();
    assert_eq!(simulation.list_roster(peer), [peer]);
    for device in [original, clone, second_clone] {
        assert_eq!(simulation.get_sync_state(device), SyncState::Removed);
        assert!(!simulation.holds_blob(device, blobs[0]));
    }
}

#[test]
fn applies_a_pending_addition_once_across_two_processes_and_a_backup() {
    let mut simulation = Simulation::from_seed(15);
    let [original, peer] = simulation.create_group();
    simulation.set_process_count(original, 2);
    let (visitor, link_code) = simulation.link_device();
    let change_id = simulation
        .request_addition(original, &link_code, true)
        .unwrap();
    let backup = simulation.take_backup(original);
    let old_epoch = simulation.get_epoch(peer).unwrap();
    simulation.run_until_converged();
    assert_eq!(simulation.get_epoch(peer), Some(old_epoch + 1));
    simulation.remove_device(peer, visitor).unwrap();
    simulation.destroy(original);

    let restored = restore_copy(&mut simulation, &backup);
    simulation.run_until_converged();
    assert!(simulation.get_change_result(restored, change_id).is_some());
    assert!(!simulation.list_roster(peer).contains(&visitor));
}

#[test]
fn a_snapshot_from_before_a_sent_blob_does_not_let_a_new_device_sync_without_it() {
    let mut simulation = Simulation::from_seed(16);
    let [original, peer] = simulation.create_group();
    simulation.set_presence(peer, Presence::Asleep);
    // The original acks nothing from here on, and its session already has a token.
    let mut blobs = send_until_sent(&mut simulation, original, 1);
    let backup = simulation.take_backup(original);
    blobs.extend(send_until_sent(&mut simulation, original, 1));
    simulation.destroy(original);

    let restored = restore_copy(&mut simulation, &backup);
    let new_device = simulation.add_device(restored);
    simulation.run_for(HOUR);
    assert!(!has_synced(&simulation, new_device));
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(new_device), blobs);
}

#[test]
fn an_original_acknowledges_the_blob_that_its_clone_has_signed_with_their_id() {
    let mut simulation = Simulation::from_seed(17);
    let [original, peer] = simulation.create_group();
    let backup = simulation.take_backup(original);
    send_until_sent(&mut simulation, peer, 1);
    simulation.run_until_converged();
    let clone = restore_copy(&mut simulation, &backup);
    // The blob arrives long after the statuses that begin the clone's epoch.
    let link = LinkProperties {
        bits_per_second: 500_000,
        ..LinkProperties::default()
    };
    simulation.set_link(clone, link);
    let blob = simulation.send_blobs(clone, 1, 2_000_000)[0];
    simulation.run_until(|simulation| simulation.list_inbox(original).contains(&blob));
    simulation.run_for(40 * SECOND);
    assert_eq!(simulation.get_blob_state(blob), BlobState::Delivered);
}

/// Starts a clone of `original` that continues as a new device, because it missed a blob of `peer`.
fn create_detected_clone(
    simulation: &mut Simulation,
    original: DeviceHandle,
    peer: DeviceHandle,
) -> DeviceHandle {
    let backup = simulation.take_backup(original);
    send_until_sent(simulation, peer, 1);
    simulation.run_until_converged();
    let clone = restore_copy(simulation, &backup);
    simulation.run_until_converged();
    assert!(is_told_of_copy(simulation, clone));
    clone
}

fn is_told_of_copy(simulation: &Simulation, device: DeviceHandle) -> bool {
    let mut events = simulation.list_events(device).iter();
    events.any(|event| matches!(event, Event::Restored { .. }))
}

#[test]
fn two_copies_send_an_inherited_outbox_that_exceeds_the_quota_of_a_dormant_device() {
    for seed in 0..8 {
        let mut simulation = Simulation::from_seed(seed);
        let [original, dormant_device, _, _] = simulation.create_group();
        simulation.set_relay_limits(RelayLimits {
            mailbox_quota_cells: 100,
            ..RelayLimits::default()
        });
        simulation.set_presence(dormant_device, Presence::Asleep);
        simulation.set_presence(original, Presence::Asleep);
        for _ in 0..16 {
            simulation.send_blob(original, &[0; 19_000]);
        }
        let backup = simulation.take_backup(original);
        simulation.set_presence(original, Presence::Online);
        simulation
            .run_until(|simulation| simulation.count_stored_cells(dormant_device).data_cells > 0);
        simulation.destroy(original);
        let copies = [(); 2].map(|()| restore_copy(&mut simulation, &backup));
        simulation.run_for(30 * MINUTE);
        for copy in copies {
            assert_eq!(simulation.get_status(copy).queued_count, 0, "seed={seed}");
        }
    }
}

#[test]
fn keeps_the_order_across_ids_if_a_loss_report_has_the_number_of_the_predecessor() {
    // The order of the two IDs, and of their cells, depends on the seed.
    for seed in 0..8 {
        let mut simulation = Simulation::from_seed(seed);
        let [phone, tablet] = simulation.create_group();
        let backup = simulation.take_closed_backup(phone);
        send_until_sent(&mut simulation, phone, 3);
        simulation.run_until_converged();
        simulation.force_removal(phone, tablet);
        let desktop = simulation.add_device(phone);
        simulation.run_sessions(DAY, 2);
        for device in [phone, desktop] {
            assert_eq!(simulation.try_prune(device).unwrap(), 3);
        }
        let laptop = simulation.add_device(phone);
        simulation.run_until_converged();
        simulation.set_presence(laptop, Presence::Asleep);
        simulation.destroy(phone);

        let restored = restore_copy(&mut simulation, &backup);
        let mut blobs = send_until_sent(&mut simulation, restored, 1);
        blobs.extend(send_until_sent(&mut simulation, restored, 1));
        simulation.set_presence(laptop, Presence::Online);
        simulation.run_for(MINUTE);
        assert_eq!(simulation.list_inbox(laptop), blobs, "seed={seed}");
    }
}
