//! A deletion erases only if its author was a member when the group got it.

use sorrel_simulator::device::{
    BlobId, DAY, DeviceHandle, FaultRates, LinkProperties, MINUTE, Presence, SECOND, Simulation,
};
use sorrel_sync::{BlobState, InboxContent, Rejection, SyncState};

use crate::{send_until_sent, wait_until_sent, wait_until_synced, wake_and_converge};

/// Returns a phone, a stolen device and a laptop, which all have the phone's blobs.
fn create_family(seed: u64) -> (Simulation, [DeviceHandle; 3], Vec<BlobId>) {
    let mut simulation = Simulation::from_seed(seed);
    let devices: [_; 3] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, devices[0], 3);
    simulation.run_until_converged();
    (simulation, devices, blobs)
}

fn count_stored_blobs(simulation: &mut Simulation, device: DeviceHandle) -> usize {
    let entries = simulation.read_stored_inbox(device).into_iter();
    (entries.filter(|entry| matches!(entry.content, InboxContent::Blob { .. }))).count()
}

fn count_deletions(simulation: &mut Simulation, device: DeviceHandle) -> usize {
    let entries = simulation.read_stored_inbox(device).into_iter();
    (entries.filter(|entry| matches!(entry.content, InboxContent::Deletion { .. }))).count()
}

#[test]
fn erases_nothing_after_the_relay_has_lost_the_removal() {
    let (mut simulation, [phone, stolen, laptop], blobs) = create_family(1);
    simulation.set_presences(&[stolen, laptop], Presence::Asleep);
    simulation.force_removal(phone, stolen);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.wipe_relay();

    simulation.set_presence(stolen, Presence::Offline);
    simulation.skip_deletion_check(stolen);
    simulation.delete_blobs(stolen, &blobs);
    simulation.set_presences(&[stolen, laptop], Presence::Online);
    simulation.run_sessions(DAY, 2);

    wake_and_converge(&mut simulation);
    assert_eq!(count_stored_blobs(&mut simulation, laptop), blobs.len());
}

/// The laptop's new token hides the relay's loss from its backup, whose entry takes the slot of the removal.
#[test]
fn copy_erases_nothing_while_its_peers_recover_from_a_lost_removal() {
    for seed in 0..8 {
        let (mut simulation, [phone, stolen, laptop], blobs) = create_family(seed);
        let backup = simulation.take_closed_backup(laptop);
        simulation.set_presences(&[stolen, laptop], Presence::Asleep);
        simulation.force_removal(phone, stolen);
        simulation.set_presence(phone, Presence::Asleep);
        simulation.wipe_relay();
        simulation.set_presence(stolen, Presence::Offline);
        if seed % 2 == 1 {
            simulation.skip_deletion_check(stolen);
        }
        simulation.delete_blobs(stolen, &blobs);
        simulation.set_presences(&[stolen, laptop], Presence::Online);
        simulation.run_for(10 * MINUTE);

        let copy = simulation.restore_backup(&backup);
        simulation.run_for(10 * MINUTE);

        assert_ne!(
            simulation.get_device_id(copy),
            simulation.get_device_id(laptop)
        );
        assert_eq!(count_stored_blobs(&mut simulation, copy), blobs.len());
    }
}

#[test]
fn erases_nothing_through_a_replica_without_the_seal() {
    let mut arrival_count = 0;
    for seed in 0..8 {
        let (mut simulation, [phone, stolen, laptop], blobs) = create_family(seed);
        simulation.set_presence(laptop, Presence::Asleep);
        let link = LinkProperties {
            latency: 2 * SECOND,
            ..LinkProperties::default()
        };
        simulation.set_link(stolen, link);
        simulation.run_for(MINUTE);
        simulation.set_fault_rates(FaultRates {
            unsealed_replica: 1.0,
            ..FaultRates::default()
        });
        simulation.force_removal(phone, stolen);

        simulation.skip_deletion_check(stolen);
        simulation.delete_blobs(stolen, &blobs);
        simulation.run_for(10 * MINUTE);
        arrival_count += simulation.count_stored_cells(laptop).data_cells;

        wake_and_converge(&mut simulation);
        assert_eq!(count_stored_blobs(&mut simulation, laptop), blobs.len());
    }
    assert!(arrival_count > 0);
}

/// The restored backup of a stolen phone removes it without the heads, because the laptop is dormant.
fn delete_after_removal_by_backup(is_program_modified: bool) {
    for seed in 0..8 {
        let mut simulation = Simulation::from_seed(seed);
        let [laptop, stolen] = simulation.create_group();
        let blobs = send_until_sent(&mut simulation, laptop, 3);
        simulation.run_until_converged();
        let backup = simulation.take_backup(stolen);
        simulation.set_presence(laptop, Presence::Asleep);
        let link = LinkProperties {
            latency: 2 * SECOND,
            ..LinkProperties::default()
        };
        simulation.set_link(stolen, link);
        send_until_sent(&mut simulation, stolen, 1);
        simulation.run_for(MINUTE);
        simulation.set_fault_rates(FaultRates {
            unsealed_replica: 1.0,
            ..FaultRates::default()
        });
        let copy = simulation.restore_backup(&backup);
        simulation.run_until(|simulation| simulation.list_roster(copy).len() == 3);
        simulation.force_removal(copy, stolen);

        if is_program_modified {
            simulation.skip_deletion_check(stolen);
        }
        simulation.delete_blobs(stolen, &blobs);
        simulation.run_for(10 * MINUTE);

        wake_and_converge(&mut simulation);
    }
}

#[test]
fn erases_nothing_after_a_removal_without_the_heads() {
    delete_after_removal_by_backup(false);
}

/// The laptop has asked the stolen phone for blobs, whose deletion would take their place in the answer.
#[test]
fn repair_answer_erases_nothing_after_a_removal_without_the_heads() {
    for seed in 0..8 {
        let mut simulation = Simulation::from_seed(seed);
        let [laptop, stolen] = simulation.create_group();
        let mut blobs = send_until_sent(&mut simulation, laptop, 3);
        simulation.run_until_converged();
        let backup = simulation.take_backup(stolen);
        simulation.set_presence(laptop, Presence::Asleep);
        let link = LinkProperties {
            latency: 2 * SECOND,
            ..LinkProperties::default()
        };
        simulation.set_link(stolen, link);
        blobs.extend(send_until_sent(&mut simulation, stolen, 1));
        send_until_sent(&mut simulation, stolen, 1);
        simulation.run_for(MINUTE);
        simulation.damage_cell(laptop, blobs[3]);
        simulation.set_fault_rates(FaultRates {
            unsealed_replica: 1.0,
            ..FaultRates::default()
        });
        // The request is still on the slow link when the removal returns.
        simulation.set_presence(laptop, Presence::Online);
        simulation.run_for(SECOND / 2);
        simulation.set_presence(laptop, Presence::Asleep);
        let copy = simulation.restore_backup(&backup);
        simulation.run_until(|simulation| simulation.list_roster(copy).len() == 3);
        simulation.force_removal(copy, stolen);

        simulation.delete_blobs(stolen, &blobs);
        simulation.run_for(10 * MINUTE);

        wake_and_converge(&mut simulation);
        assert!(
            blobs[..3]
                .iter()
                .all(|&blob| simulation.holds_blob(laptop, blob))
        );
    }
}

#[test]
fn modified_program_erases_nothing_after_a_removal_without_the_heads() {
    delete_after_removal_by_backup(true);
}

/// There are more deletions than the relay keeps markers, and the last one is marked and never uploaded.
#[test]
fn dormant_member_applies_each_sent_deletion_after_a_removal_without_the_heads() {
    let mut simulation = Simulation::from_seed(8);
    let [laptop, phone] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, laptop, 71);
    simulation.run_until_converged();
    let backup = simulation.take_backup(phone);
    simulation.set_presence(laptop, Presence::Asleep);
    for blob in &blobs[1..] {
        simulation.delete_blobs(phone, &[*blob]);
        send_until_sent(&mut simulation, phone, 1);
    }
    simulation.drop_updates(phone, laptop);
    simulation.delete_blobs(phone, &blobs[..1]);
    simulation.run_for(MINUTE);
    simulation.destroy(phone);
    simulation.cancel_update_faults();
    let copy = simulation.restore_backup(&backup);
    simulation.run_until(|simulation| simulation.list_roster(copy).len() == 3);
    simulation.force_removal(copy, phone);
    simulation.set_presence(copy, Presence::Asleep);

    simulation.set_presence(laptop, Presence::Online);
    wait_until_synced(&mut simulation, laptop);

    assert_eq!(count_deletions(&mut simulation, laptop), blobs.len() - 1);
    wake_and_converge(&mut simulation);
}

/// The relay keeps no marker for the middle of the series, in which the upload ends.
#[test]
fn dormant_member_applies_an_interrupted_series_of_deletions() {
    let mut simulation = Simulation::from_seed(10);
    let [laptop, phone] = simulation.create_group();
    let blobs = simulation.send_blobs(laptop, 48 * 256, 8);
    simulation.run_until_converged();
    let backup = simulation.take_backup(phone);
    simulation.set_presence(laptop, Presence::Asleep);
    let link = LinkProperties {
        bits_per_second: 1_000_000,
        ..LinkProperties::default()
    };
    simulation.set_link(phone, link);
    simulation.delete_blobs(phone, &blobs);
    // Each deletion has about 16 cells.
    simulation.run_until(|simulation| simulation.count_stored_cells(laptop).data_cells > 35 * 16);
    simulation.destroy(phone);
    let copy = simulation.restore_backup(&backup);
    simulation.run_until(|simulation| simulation.list_roster(copy).len() == 3);
    simulation.force_removal(copy, phone);

    wake_and_converge(&mut simulation);

    let deletion_count = count_deletions(&mut simulation, laptop);
    assert!(
        (32..48).contains(&deletion_count),
        "deletion_count={deletion_count}"
    );
}

/// The phone uploads its deletion and its marker again after the loss.
#[test]
fn dormant_member_applies_a_marked_deletion_after_relay_data_loss() {
    let mut simulation = Simulation::from_seed(9);
    let [laptop, phone] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, laptop, 1);
    simulation.run_until_converged();
    let backup = simulation.take_closed_backup(phone);
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.delete_blobs(phone, &blobs);
    simulation.run_for(MINUTE);
    simulation.wipe_relay();
    simulation.run_for(MINUTE);
    simulation.destroy(phone);
    let copy = simulation.restore_backup(&backup);
    simulation.run_until(|simulation| simulation.list_roster(copy).len() == 3);
    simulation.force_removal(copy, phone);

    wake_and_converge(&mut simulation);

    assert_eq!(count_deletions(&mut simulation, laptop), 1);
}

#[test]
fn marked_deletion_proves_earlier_ones_across_a_gap() {
    let mut simulation = Simulation::from_seed(9);
    let [laptop, phone] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, laptop, 3);
    simulation.run_until_converged();
    let backup = simulation.take_backup(phone);
    simulation.set_presence(laptop, Presence::Asleep);
    for blob in &blobs {
        let damaged = send_until_sent(&mut simulation, phone, 1);
        simulation.damage_cell(laptop, damaged[0]);
        simulation.delete_blobs(phone, &[*blob]);
        simulation.run_for(SECOND);
    }
    simulation.destroy(phone);
    let copy = simulation.restore_backup(&backup);
    simulation.run_until(|simulation| simulation.list_roster(copy).len() == 3);
    simulation.force_removal(copy, phone);

    wake_and_converge(&mut simulation);

    assert_eq!(count_deletions(&mut simulation, laptop), blobs.len());
}

/// Returns the number of deletions that the dormant laptop applies. The relay has damaged its copies of the second
/// of `deletion_count` deletions and of the blob before that. The phone's backup then removes the phone.
fn count_deletions_around_damage(deletion_count: usize) -> usize {
    let mut simulation = Simulation::from_seed(9);
    let [laptop, phone] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, laptop, deletion_count);
    simulation.run_until_converged();
    let backup = simulation.take_backup(phone);
    simulation.set_presence(laptop, Presence::Asleep);
    for (index, blob) in blobs.iter().enumerate() {
        let earlier = send_until_sent(&mut simulation, phone, 1)[0];
        simulation.delete_blobs(phone, &[*blob]);
        simulation.run_for(SECOND);
        if index == 1 {
            simulation.damage_cell(laptop, earlier);
            let deletion = simulation.find_last_own_blob(phone).unwrap();
            simulation.damage_cell(laptop, deletion);
        }
    }
    simulation.destroy(phone);
    let copy = simulation.restore_backup(&backup);
    simulation.run_until(|simulation| simulation.list_roster(copy).len() == 3);
    simulation.force_removal(copy, phone);
    wake_and_converge(&mut simulation);
    count_deletions(&mut simulation, laptop)
}

#[test]
fn dormant_member_applies_a_deletion_that_precedes_a_missing_one() {
    assert_eq!(count_deletions_around_damage(15), 14);
}

#[test]
#[should_panic(expected = "known issue: 49.1")]
fn dormant_member_applies_an_unmarked_deletion_that_precedes_a_missing_one() {
    assert_eq!(count_deletions_around_damage(20), 19, "known issue: 49.1");
}

#[test]
fn dormant_member_applies_the_sent_deletion_of_a_former_member_alone() {
    for is_departure in [false, true] {
        let (mut simulation, [phone, deleter, laptop], blobs) = create_family(2);
        simulation.set_presence(laptop, Presence::Asleep);
        for blob in &blobs {
            simulation.delete_blobs(deleter, &[*blob]);
            let later = send_until_sent(&mut simulation, deleter, 1);
            simulation.delete_blobs(deleter, &later);
        }
        simulation.run_for(MINUTE);
        if is_departure {
            simulation.set_presence(phone, Presence::Asleep);
            let change_id = simulation.request_departure(deleter, true).unwrap();
            assert_eq!(simulation.wait_for_change(deleter, change_id), Ok(()));
        } else {
            simulation.force_removal(phone, deleter);
        }
        simulation.set_presences(&[phone, deleter], Presence::Asleep);

        simulation.set_presence(laptop, Presence::Online);
        wait_until_synced(&mut simulation, laptop);

        assert_eq!(count_stored_blobs(&mut simulation, laptop), 0);
    }
}

/// Three backups lack the heads. The last has got no copy of the deletion. It or the recipient is the first to end its wait.
#[test]
fn applies_the_deletion_of_a_device_that_has_left_before_a_restore() {
    for is_remover_first in [false, true] {
        let mut simulation = Simulation::from_seed(2);
        let [original] = simulation.create_group();
        let blobs = send_until_sent(&mut simulation, original, 3);
        let backup = simulation.take_closed_backup(original);
        send_until_sent(&mut simulation, original, 1);
        simulation.destroy(original);
        let [recipient, deleter] = [(); 2].map(|()| simulation.restore_backup(&backup));
        simulation.run_for(MINUTE);
        simulation.set_presence(recipient, Presence::Asleep);
        simulation.delete_blobs(deleter, &blobs);
        // The deleter's next status would name the deletion.
        simulation.run_for(if is_remover_first { SECOND / 2 } else { MINUTE });
        let change_id = simulation.request_departure(deleter, true).unwrap();
        assert_eq!(simulation.wait_for_change(deleter, change_id), Ok(()));
        // The remover would read the original's copy.
        simulation.delete_cells(original, 2);
        let remover = simulation.restore_backup(&backup);
        // A slow remover gets the recipient's status before it sends its own.
        let link = LinkProperties {
            latency: SECOND / if is_remover_first { 2 } else { 50 },
            ..LinkProperties::default()
        };
        simulation.set_link(remover, link);
        simulation.set_presence(recipient, Presence::Online);
        simulation.run_for(MINUTE);

        simulation.force_removal(remover, original);
        wake_and_converge(&mut simulation);

        assert_eq!(count_deletions(&mut simulation, recipient), 1);
    }
}

/// Returns the number of the 3 blobs that the laptop keeps. A second run with the same seed supplies the cells that a
/// cut-off node stores after the leave.
fn delete_after_leave(claims_snapshot: bool) -> usize {
    let [
        (mut simulation, [phone, deleter, laptop], blobs),
        (mut replay, ..),
    ] = [(); 2].map(|()| {
        let (mut simulation, devices @ [phone, _, laptop], blobs) = create_family(11);
        simulation.set_presences(&[phone, laptop], Presence::Asleep);
        (simulation, devices, blobs)
    });
    replay.delete_blobs(deleter, &blobs);
    replay.run_for(SECOND);
    let change_id = simulation.request_departure(deleter, true).unwrap();
    if claims_snapshot {
        assert_eq!(simulation.wait_for_change(deleter, change_id), Ok(()));
    } else {
        let epoch = simulation.get_epoch(laptop).unwrap();
        simulation.run_until(|simulation| simulation.is_sealed(laptop, epoch));
    }
    simulation.destroy(deleter);

    assert!(replay.count_stored_cells(laptop).data_cells > 0);
    let epoch = simulation.get_epoch(laptop).unwrap();
    simulation.store_cells_in_epoch(laptop, epoch, &replay.copy_cells(laptop));

    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.set_presence(phone, Presence::Online);
    simulation.run_for(MINUTE);
    count_stored_blobs(&mut simulation, laptop)
}

#[test]
fn modified_program_erases_nothing_after_its_leave() {
    assert_eq!(delete_after_leave(true), 3);
}

/// Known issue 67.3. The oracle reports the deletion that the laptop applies.
#[test]
#[should_panic(expected = "unknown blob: device2 read seq=1 of device1")]
fn modified_program_erases_nothing_after_a_leave_without_a_snapshot() {
    delete_after_leave(false);
}

/// Known issue 49.1. The remover stops after its statuses, where a removal of release 0.4.0 returns. A second run
/// supplies the cells that a cut-off node stores then. The oracle reports the deletion that the laptop applies.
#[test]
#[should_panic(expected = "unknown blob: device0 read seq=2 of device1")]
fn erases_nothing_after_a_removal_without_a_snapshot() {
    let [
        (mut simulation, [laptop, stolen], blobs, backup),
        (mut replay, ..),
    ] = [(); 2].map(|()| {
        let mut simulation = Simulation::from_seed(12);
        let devices @ [laptop, stolen] = simulation.create_group();
        let blobs = send_until_sent(&mut simulation, laptop, 3);
        simulation.run_until_converged();
        let backup = simulation.take_closed_backup(stolen);
        simulation.set_presence(laptop, Presence::Asleep);
        send_until_sent(&mut simulation, stolen, 1);
        (simulation, devices, blobs, backup)
    });
    replay.delete_blobs(stolen, &blobs);
    replay.run_for(SECOND);
    simulation.destroy(stolen);
    let copy = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    (simulation.request_removal(copy, simulation.get_device_id(stolen), true)).unwrap();
    simulation.run_until(|simulation| {
        simulation.list_roster(copy).len() == 2
            && simulation.count_stored_cells(laptop).control_cells > 0
    });
    simulation.set_presence(copy, Presence::Asleep);

    let epoch = simulation.get_epoch(laptop).unwrap();
    simulation.store_cells_in_epoch(laptop, epoch, &replay.copy_cells(laptop));

    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(MINUTE);
}

#[test]
fn backup_deletes_the_same_blobs_as_its_removed_original() {
    let (mut simulation, [phone, original, _], blobs) = create_family(13);
    let backup = simulation.take_closed_backup(original);
    simulation.set_presence(original, Presence::Offline);
    simulation.force_removal(phone, original);
    simulation.delete_blobs(original, &blobs);
    let copy = simulation.restore_backup(&backup);
    simulation.set_presence(copy, Presence::Offline);

    simulation.delete_blobs(copy, &blobs);

    wake_and_converge(&mut simulation);
    assert_eq!(count_deletions(&mut simulation, phone), 0);
}

/// The laptop applies a deletion while its author is a member. The phone removes that author before it has the
/// deletion or its number.
fn remove_author_of_unsent_deletion(has_marker: bool) {
    let (mut simulation, [phone, deleter, laptop], blobs) = create_family(12);
    simulation.drop_updates(deleter, phone);
    simulation.drop_updates(laptop, phone);
    if !has_marker {
        simulation.skip_deletion_check(deleter);
    }
    simulation.delete_blobs(deleter, &blobs);
    simulation.run_until(|simulation| count_deletions(simulation, laptop) == 1);
    simulation.destroy(deleter);
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.force_removal(phone, deleter);
    simulation.cancel_update_faults();

    wake_and_converge(&mut simulation);

    assert_eq!(count_deletions(&mut simulation, phone), 1);
}

#[test]
fn remover_applies_a_marked_deletion_that_a_member_has_applied() {
    remove_author_of_unsent_deletion(true);
}

/// Known issue 81.6. An author of release 0.4.0 leaves no marker, so the remover's snapshot voids the deletion.
#[test]
#[should_panic(expected = "false loss: device0 reports blob3, which the member device2 holds")]
fn remover_applies_an_unmarked_deletion_that_a_member_has_applied() {
    remove_author_of_unsent_deletion(false);
}

#[test]
fn deletion_during_a_recovery_delays_no_later_blob() {
    let (mut simulation, [phone, tablet, laptop], blobs) = create_family(3);
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.wipe_relay();
    simulation.run_until(|s| matches!(s.get_sync_state(phone), SyncState::Waiting { .. }));

    simulation.delete_blobs(phone, &blobs);
    let later = simulation.send_blob(phone, b"later");
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(tablet).last(), Some(&later));
    assert_eq!(simulation.get_blob_state(later), BlobState::Queued);
    simulation.set_presence(laptop, Presence::Online);
    wait_until_sent(&mut simulation, later);
    simulation.run_until_converged();
    assert_eq!(count_stored_blobs(&mut simulation, tablet), 1);
}

#[test]
fn deletion_from_before_a_relay_loss_delays_no_later_blob() {
    for is_draft_delivered in [false, true] {
        let (mut simulation, [phone, tablet, laptop], _) = create_family(5);
        simulation.set_presence(laptop, Presence::Asleep);
        if !is_draft_delivered {
            simulation.set_presence(tablet, Presence::Asleep);
        }
        let draft = send_until_sent(&mut simulation, phone, 1);
        simulation.run_for(MINUTE);
        simulation.set_presence(tablet, Presence::Asleep);
        simulation.delete_blobs(phone, &draft);
        let later = send_until_sent(&mut simulation, phone, 1);
        simulation.wipe_relay();

        simulation.set_presence(tablet, Presence::Online);
        simulation.run_for(10 * MINUTE);

        assert_eq!(simulation.list_inbox(tablet).last(), later.last());
        wake_and_converge(&mut simulation);
        assert_eq!(count_stored_blobs(&mut simulation, tablet), 4);
    }
}

/// The tablet never gets the draft, so only the deletion makes its repetition a `Duplicate`.
#[test]
fn deletion_of_a_restored_author_delays_only_a_repetition() {
    for (seed, is_repetition_late) in [(6, false), (7, true)] {
        let (mut simulation, [original, tablet, laptop], _) = create_family(seed);
        let backup = simulation.take_closed_backup(original);
        send_until_sent(&mut simulation, original, 1);
        let phone = simulation.restore_backup(&backup);
        simulation.run_until_converged();
        simulation.set_presences(&[tablet, laptop], Presence::Asleep);
        let draft = simulation.send_blob(original, b"draft");
        simulation.run_for(MINUTE);
        simulation.delete_blobs(phone, &[draft]);
        let later = send_until_sent(&mut simulation, phone, 1);
        simulation.set_presence(original, Presence::Asleep);
        if !is_repetition_late {
            simulation.try_repeat_blob(phone, b"draft").unwrap();
        }
        simulation.wipe_relay();

        simulation.set_presence(tablet, Presence::Online);
        simulation.run_for(10 * MINUTE);
        if is_repetition_late {
            simulation.restart(tablet);
            simulation.try_repeat_blob(phone, b"draft").unwrap();
            simulation.run_for(10 * MINUTE);
        }

        assert_eq!(simulation.list_inbox(tablet).last(), later.last());
        wake_and_converge(&mut simulation);
        assert_eq!(simulation.list_shown_blobs(tablet).last(), later.last());
    }
}

/// The repetition waits for the first deletion, so the gap of the second is not the only obstacle of the last blob.
#[test]
fn defers_no_ordinary_blob_between_a_repetition_and_a_deletion() {
    let (mut simulation, [original, tablet, laptop], blobs) = create_family(6);
    let backup = simulation.take_closed_backup(original);
    send_until_sent(&mut simulation, original, 1);
    let phone = simulation.restore_backup(&backup);
    simulation.run_until_converged();
    simulation.set_presences(&[tablet, laptop], Presence::Asleep);
    let draft = simulation.send_blob(original, b"draft");
    simulation.run_for(MINUTE);
    simulation.delete_blobs(phone, &[draft]);
    let later = send_until_sent(&mut simulation, phone, 1);
    simulation.try_repeat_blob(phone, b"draft").unwrap();
    let mut delayed = send_until_sent(&mut simulation, phone, 1);
    simulation.delete_blobs(phone, &blobs[..1]);
    delayed.extend(send_until_sent(&mut simulation, phone, 1));
    simulation.set_presence(original, Presence::Asleep);
    simulation.wipe_relay();

    simulation.set_presence(tablet, Presence::Online);
    simulation.run_for(10 * MINUTE);

    assert_eq!(simulation.list_inbox(tablet).last(), later.last());
    wake_and_converge(&mut simulation);
    assert!(simulation.list_shown_blobs(tablet).ends_with(&delayed));
}

#[test]
fn rejects_the_addition_of_a_member_with_the_other_right() {
    for first_right in [false, true] {
        let mut simulation = Simulation::from_seed(4);
        let [phone] = simulation.create_group();
        let (_, link_code) = simulation.link_device();

        let change_ids = [first_right, !first_right, first_right]
            .map(|right| (simulation.request_addition(phone, &link_code, right)).unwrap());

        let results = change_ids.map(|id| simulation.wait_for_change(phone, id));
        assert_eq!(results, [Ok(()), Err(Rejection::RightMismatch), Ok(())]);
    }
}

/// Bug 82.1. The phone still has the deletion in its quarantine, so its status does not name it.
#[test]
fn dormant_member_applies_a_deletion_that_was_sent_before_a_recovering_member_sealed_the_epoch() {
    let (mut simulation, [phone, deleter, laptop], blobs) = create_family(11);
    simulation.set_presences(&[deleter, laptop], Presence::Asleep);
    simulation.wipe_relay();
    simulation.run_for(MINUTE);
    let (epoch, deleter_id) = (
        simulation.get_epoch(phone),
        simulation.get_device_id(deleter),
    );
    simulation.request_removal(phone, deleter_id, true).unwrap();
    simulation.run_until(|simulation| simulation.get_epoch(phone) > epoch);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.set_presences(&[deleter, laptop], Presence::Online);
    wait_until_synced(&mut simulation, deleter);
    wait_until_synced(&mut simulation, laptop);
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.delete_blobs(deleter, &blobs);
    simulation.run_for(MINUTE);
    simulation.destroy(deleter);
    simulation.run_short_sync(phone, MINUTE);

    simulation.set_presence(laptop, Presence::Online);
    wait_until_synced(&mut simulation, laptop);

    assert_eq!(count_deletions(&mut simulation, laptop), 1);
    wake_and_converge(&mut simulation);
    assert_eq!(count_deletions(&mut simulation, phone), 1);
}
