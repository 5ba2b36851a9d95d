//! The inbox entries of deferred blobs, and whether a device is `synced` without them.

use sorrel_simulator::device::{DAY, DeviceHandle, MINUTE, Presence, Simulation};
use sorrel_sync::{InboxContent, Rejection, SyncState};

use crate::skips::create_pruned_history;
use crate::{send_until_sent, wait_until_synced, wake_and_converge};

/// Returns the kind and the numbers of each stored entry of `device`.
pub fn describe_inbox(simulation: &mut Simulation, device: DeviceHandle) -> String {
    let entries = simulation.read_stored_inbox(device).into_iter();
    let texts = entries.map(|entry| match entry.content {
        InboxContent::Blob { seq, .. } => format!("blob {seq}"),
        InboxContent::Backfill { seq, .. } => format!("backfill {seq}"),
        InboxContent::Duplicate { seq, first, .. } => format!("duplicate {seq} of {}", first.seq),
        InboxContent::Deferred {
            first_seq,
            last_seq,
            ..
        } => format!("deferred {first_seq}-{last_seq}"),
        InboxContent::Lost {
            first_seq,
            last_seq,
            ..
        } => format!("lost {first_seq}-{last_seq}"),
        InboxContent::LostHistory { cause } => format!("{cause:?}"),
        content => format!("{content:?}"),
    });
    Vec::from_iter(texts).join(", ")
}

#[track_caller]
fn assert_synced(simulation: &mut Simulation, device: DeviceHandle, expected_count: u64) {
    let state = simulation.get_sync_state(device);
    assert!(
        matches!(state, SyncState::Synced { deferred_count, .. } if deferred_count == expected_count),
        "{state:?}"
    );
    assert_eq!(simulation.get_status(device).deferred_count, expected_count);
}

/// Returns an author, the dormant holder of its first 5 blobs, and a new device that has deferred them.
fn defer_history() -> (Simulation, [DeviceHandle; 3]) {
    let (mut simulation, devices @ [author, _, new_device], _) = create_pruned_history(1);
    send_until_sent(&mut simulation, author, 1);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(MINUTE);
    (simulation, devices)
}

/// No member has pruned the first blob. It precedes the new device because the adder has reported the second as lost.
#[test]
fn defers_the_history_below_a_lost_range() {
    let mut simulation = Simulation::from_seed(1);
    let [author, adder] = simulation.create_group();
    send_until_sent(&mut simulation, author, 1);
    simulation.run_until_converged();
    simulation.set_presence(adder, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 2);
    simulation.damage_cell(adder, blobs[0]);
    simulation.destroy(author);
    simulation.set_presence(adder, Presence::Online);
    simulation.force_removal(adder, author);
    simulation.run_until_converged();
    let new_device = simulation.add_dormant_device(adder);
    simulation.set_presence(adder, Presence::Asleep);

    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(MINUTE);

    let inbox = describe_inbox(&mut simulation, new_device);
    assert!(inbox.starts_with("deferred 1-"), "{inbox}");
    wake_and_converge(&mut simulation);
    assert!(describe_inbox(&mut simulation, new_device).contains("backfill 1"));
}

#[test]
fn keeps_history_deferred_until_its_silent_holder_is_removed() {
    let (mut simulation, [author, holder, new_device]) = defer_history();
    simulation.destroy(holder);
    simulation.run_sessions(400 * DAY, 8);
    simulation.restart(new_device);
    simulation.run_for(MINUTE);
    assert_eq!(
        describe_inbox(&mut simulation, new_device),
        "deferred 1-5, blob 6"
    );
    assert_synced(&mut simulation, new_device, 5);

    simulation.force_removal(author, holder);
    simulation.run_until_converged();

    assert_eq!(
        describe_inbox(&mut simulation, new_device),
        "deferred 1-5, blob 6, lost 1-5"
    );
    assert_synced(&mut simulation, new_device, 0);
    simulation.assert_silence();
}

#[test]
fn reports_only_the_part_of_deferred_history_as_lost_that_its_holder_has_pruned() {
    let mut simulation = Simulation::from_seed(2);
    let [author, holder] = simulation.create_group();
    send_until_sent(&mut simulation, author, 2);
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(holder), 2);
    send_until_sent(&mut simulation, author, 2);
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 4);
    simulation.set_presence(holder, Presence::Asleep);
    let new_device = simulation.add_device(author);
    send_until_sent(&mut simulation, author, 1);
    simulation.run_for(MINUTE);

    wake_and_converge(&mut simulation);

    assert_eq!(
        describe_inbox(&mut simulation, new_device),
        "deferred 1-4, blob 5, backfill 3, backfill 4, lost 1-2"
    );
}

#[test]
fn copy_is_synced_without_the_history_that_its_original_had_deferred() {
    let (mut simulation, [_, _, new_device]) = defer_history();
    let backup = simulation.take_closed_backup(new_device);
    simulation.request_sync(new_device);
    send_until_sent(&mut simulation, new_device, 1);
    simulation.run_for(MINUTE);
    simulation.destroy(new_device);

    let copy = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);

    assert_ne!(
        simulation.get_device_id(copy),
        simulation.get_device_id(new_device)
    );
    assert_synced(&mut simulation, copy, 5);
}

/// Returns an author that has pruned 2 blobs, their dormant holder, and a copy of that holder from before them.
fn defer_blobs_of_original(may_change_roster: bool) -> (Simulation, [DeviceHandle; 3]) {
    let mut simulation = Simulation::from_seed(3);
    let [author] = simulation.create_group();
    let (original, link_code) = simulation.link_device();
    (simulation.request_addition(author, &link_code, may_change_roster)).unwrap();
    simulation.run_until_converged();
    let backup = simulation.take_closed_backup(original);
    send_until_sent(&mut simulation, author, 2);
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 2);
    simulation.set_presence(original, Presence::Asleep);
    let copy = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    send_until_sent(&mut simulation, author, 1);
    simulation.run_for(MINUTE);
    simulation.restart(copy);
    simulation.run_for(MINUTE);

    assert_eq!(
        describe_inbox(&mut simulation, copy),
        "deferred 1-2, blob 3"
    );
    let silent_members = vec![simulation.get_device_id(original)];
    assert_eq!(
        simulation.get_sync_state(copy),
        SyncState::Waiting {
            missing: 2,
            silent_members
        }
    );
    (simulation, [author, original, copy])
}

#[test]
fn copy_waits_for_deferred_blobs_until_they_arrive() {
    let (mut simulation, [_, _, copy]) = defer_blobs_of_original(true);

    wake_and_converge(&mut simulation);

    assert_eq!(
        describe_inbox(&mut simulation, copy),
        "deferred 1-2, blob 3, backfill 1, backfill 2"
    );
    assert_synced(&mut simulation, copy, 0);
}

#[test]
fn copy_waits_for_deferred_blobs_until_it_removes_their_holder_by_force() {
    let (mut simulation, [_, original, copy]) = defer_blobs_of_original(true);
    let result = simulation.remove_device(copy, original);
    assert!(
        matches!(
            result,
            Err(Rejection::MissingBlobs {
                missing_count: 2,
                ..
            })
        ),
        "{result:?}"
    );

    simulation.force_removal(copy, original);
    simulation.run_for(MINUTE);

    assert_eq!(
        describe_inbox(&mut simulation, copy),
        "deferred 1-2, blob 3, lost 1-2"
    );
    assert_synced(&mut simulation, copy, 0);
}

#[test]
fn copy_waits_for_deferred_blobs_until_it_abandons_their_holder() {
    let (mut simulation, [author, original, copy]) = defer_blobs_of_original(false);

    let original_id = simulation.get_device_id(original);
    simulation
        .request_removal(copy, original_id, true)
        .unwrap_err();
    simulation.run_for(MINUTE);
    // A new epoch discards all answers.
    simulation.add_dormant_device(author);
    simulation.run_for(MINUTE);

    assert_eq!(
        describe_inbox(&mut simulation, copy),
        "deferred 1-2, blob 3"
    );
    assert_synced(&mut simulation, copy, 2);
    wake_and_converge(&mut simulation);
    assert_synced(&mut simulation, copy, 0);
}

#[test]
fn defers_the_predecessor_of_a_removed_copy_that_its_silent_original_holds() {
    let mut simulation = Simulation::from_seed(4);
    let [original, adder] = simulation.create_group();
    send_until_sent(&mut simulation, original, 2);
    let backup = simulation.take_closed_backup(original);
    simulation.inject_seal(original);
    simulation.run_until_converged();
    let copy = simulation.restore_backup(&backup);
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(adder), 2);
    simulation.set_presence(original, Presence::Asleep);
    let new_device = simulation.add_dormant_device(adder);
    send_until_sent(&mut simulation, copy, 1);
    simulation.destroy(copy);
    simulation.force_removal(adder, copy);

    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(MINUTE);
    wake_and_converge(&mut simulation);

    assert_eq!(
        describe_inbox(&mut simulation, new_device),
        "deferred 1-2, blob 1, backfill 1, backfill 2"
    );
}

/// Returns an author and a new device that has had its first blob as a backfill, and a backup of the author
/// that has signed another first blob.
fn fork_after_backfill() -> (Simulation, [DeviceHandle; 3]) {
    let mut simulation = Simulation::from_seed(5);
    let [author, holder] = simulation.create_group();
    let backup = simulation.take_closed_backup(author);
    send_until_sent(&mut simulation, author, 1);
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 1);
    simulation.set_presence(holder, Presence::Asleep);
    let new_device = simulation.add_device(author);
    send_until_sent(&mut simulation, author, 1);
    simulation.run_for(MINUTE);
    wake_and_converge(&mut simulation);
    simulation.remove_device(author, holder).unwrap();
    simulation.run_until_converged();
    let copy = simulation.restore_backup(&backup);
    simulation.send_blob(copy, b"fork");
    (simulation, [author, new_device, copy])
}

#[test]
fn delivers_a_fork_with_a_backfilled_number_as_a_blob() {
    let (mut simulation, [_, new_device, _]) = fork_after_backfill();

    simulation.run_until_converged();

    assert_eq!(
        describe_inbox(&mut simulation, new_device),
        "deferred 1-1, blob 2, backfill 1, blob 1"
    );
}

#[test]
fn reports_the_loss_of_a_fork_with_a_backfilled_number() {
    let (mut simulation, [author, new_device, copy]) = fork_after_backfill();
    simulation.set_presence(new_device, Presence::Asleep);
    crate::evict_copies(&mut simulation, new_device);
    simulation.destroy(author);
    simulation.destroy(copy);

    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.force_removal(new_device, author);
    simulation.force_removal(new_device, copy);
    simulation.run_until_converged();

    assert_eq!(
        describe_inbox(&mut simulation, new_device),
        "deferred 1-1, blob 2, backfill 1, lost 1-1"
    );
}

/// The copy has only the last blob of its original, whose arrival reveals a lost gap inside the deferred one.
#[test]
fn forked_stream_has_one_loss_report_per_number() {
    let mut simulation = Simulation::from_seed(1);
    let [original, phone] = simulation.create_group();
    send_until_sent(&mut simulation, original, 1);
    simulation.run_until_converged();
    let backup = simulation.take_closed_backup(original);
    send_until_sent(&mut simulation, original, 3);
    simulation.run_until_converged();
    assert_eq!(simulation.prune(phone), 4);
    send_until_sent(&mut simulation, original, 1);
    simulation.destroy(original);
    let copy = simulation.restore_backup(&backup);
    simulation.run_until_converged_with_removals();
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(phone), 1);
    simulation.set_presence(copy, Presence::Asleep);
    let tablet = simulation.add_device(phone);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.get_status(tablet).deferred_count, 5);

    wake_and_converge(&mut simulation);

    let entries = simulation.read_stored_inbox(tablet).into_iter();
    let mut lost_seqs = Vec::from_iter(entries.flat_map(|entry| match entry.content {
        InboxContent::Lost {
            first_seq,
            last_seq,
            ..
        } => Vec::from_iter(first_seq..=last_seq),
        _ => Vec::new(),
    }));
    lost_seqs.sort();
    assert_eq!(lost_seqs, [2, 3, 4]);
}

/// Bug 65.1. The copy signs numbers 1 and 2 again, and defers 3 to 6 of its original. The deletion of 6 reveals
/// the missing record 5 inside that gap, whose loss is reported before the rest.
#[test]
fn reports_a_lost_branch_whose_deferred_end_is_reported_first() {
    let mut simulation = Simulation::from_seed(1);
    let [original, peer] = simulation.create_group();
    let backup = simulation.take_closed_backup(original);
    let blobs = send_until_sent(&mut simulation, original, 6);
    simulation.run_until_converged();
    for device in [original, peer] {
        assert_eq!(simulation.prune(device), 6);
    }
    simulation.set_presence(peer, Presence::Asleep);
    let copy = simulation.restore_backup(&backup);
    simulation.send_blob(copy, b"first");
    simulation.send_blob(copy, b"second");
    simulation.run_for(MINUTE);
    send_until_sent(&mut simulation, original, 1);
    simulation.run_for(MINUTE);
    assert_eq!(
        describe_inbox(&mut simulation, copy),
        "deferred 3-6, blob 7"
    );

    simulation.set_presence(copy, Presence::Asleep);
    simulation.delete_blobs(original, &blobs[5..]);
    simulation.run_for(MINUTE);
    wake_and_converge(&mut simulation);

    assert_eq!(simulation.list_lost_blobs(copy), blobs[..5]);
    let inbox = describe_inbox(&mut simulation, copy);
    assert!(inbox.contains("lost 5-5, ForkedSender"), "{inbox}");
}

/// The author has a copy, so the loss of its second blob is reported before the rest of the deferred range.
#[test]
fn deleted_blob_below_a_lost_one_is_not_reported_as_lost() {
    let mut simulation = Simulation::from_seed(1);
    let [author, holder] = simulation.create_group();
    let backup = simulation.take_closed_backup(author);
    let pruned = send_until_sent(&mut simulation, author, 2);
    let copy = simulation.restore_backup(&backup);
    simulation.run_for(DAY);
    for device in [author, holder, copy] {
        assert_eq!(simulation.prune(device), 2);
    }
    send_until_sent(&mut simulation, author, 2);
    simulation.delete_blobs(author, &pruned[..1]);
    simulation.run_for(DAY);
    for device in [author, copy] {
        assert_eq!(simulation.prune(device), 2);
    }
    simulation.set_presence(holder, Presence::Asleep);
    let new_device = simulation.add_device(author);
    wait_until_synced(&mut simulation, new_device);

    wake_and_converge(&mut simulation);

    assert_eq!(simulation.list_lost_blobs(new_device), pruned[1..]);
}

/// An attachment has no predecessor, so the new device asks for that record, which every member has pruned.
#[test]
fn deletion_that_begins_the_stream_of_a_copy_is_not_reported_as_lost() {
    for has_dormant_member in [false, true] {
        let mut simulation = Simulation::from_seed(1);
        let [original, holder] = simulation.create_group();
        let backup = simulation.take_closed_backup(original);
        let blobs = send_until_sent(&mut simulation, original, 1);
        let copy = simulation.restore_backup(&backup);
        simulation.run_until_converged();
        simulation.delete_blobs(copy, &blobs);
        let pruned = send_until_sent(&mut simulation, copy, 1);
        simulation.run_for(DAY);
        for device in [original, holder, copy] {
            assert_eq!(simulation.prune(device), 1);
        }
        simulation.delete_blobs(copy, &pruned);
        simulation.run_until_converged();
        if has_dormant_member {
            simulation.set_presence(holder, Presence::Asleep);
        }
        let new_device = simulation.add_device(copy);
        wait_until_synced(&mut simulation, new_device);

        wake_and_converge(&mut simulation);

        assert_eq!(simulation.list_lost_blobs(new_device), []);
    }
}

/// The only member that has the deletion in its stream is dormant. The others lack its predecessor, if it has one.
#[test]
fn defers_a_deletion_that_begins_the_stream_of_a_former_member() {
    let mut simulation = Simulation::from_seed(1);
    let [phone, deleter, laptop] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, phone, 1);
    simulation.run_until_converged();
    simulation.delete_blobs(deleter, &blobs);
    let mut blobs = send_until_sent(&mut simulation, deleter, 1);
    simulation.run_until_converged();
    simulation.run_sessions(30 * DAY, 8);
    assert_eq!(simulation.prune(phone), 1);
    blobs.extend(send_until_sent(&mut simulation, deleter, 1));
    simulation.run_until_converged();
    simulation.delete_blobs(phone, &blobs);
    simulation.run_until_converged();
    simulation.force_removal(phone, deleter);
    simulation.run_until_converged();
    simulation.set_presence(laptop, Presence::Asleep);
    let mut adder = phone;
    for _ in 0..3 {
        let new_device = simulation.add_device(adder);
        simulation.run_for(MINUTE);

        let state = simulation.get_sync_state(new_device);
        assert!(matches!(state, SyncState::Synced { .. }), "{state:?}");
        simulation.force_removal(new_device, adder);
        adder = new_device;
    }
}

/// Returns the state of a new device beside a dormant member, after its adder has deleted the deferred blob that
/// follows a lost one. With `is_copy`, that member is a copy of the author.
fn delete_deferred_blob_above_loss(is_copy: bool) -> SyncState {
    let mut simulation = Simulation::from_seed(1);
    let [author, adder] = simulation.create_group();
    let backup = simulation.take_closed_backup(author);
    send_until_sent(&mut simulation, author, 1);
    let dormant = match is_copy {
        true => simulation.restore_backup(&backup),
        false => simulation.add_device(author),
    };
    simulation.run_until_converged();
    simulation.set_presences(&[adder, dormant], Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 2);
    simulation.damage_cell(adder, blobs[0]);
    simulation.damage_cell(dormant, blobs[0]);
    simulation.destroy(author);
    simulation.set_presences(&[adder, dormant], Presence::Online);
    simulation.force_removal(adder, author);
    simulation.run_until_converged();
    simulation.prune(adder);
    simulation.set_presence(dormant, Presence::Asleep);
    let new_device = simulation.add_device(adder);
    simulation.run_for(3 * MINUTE);
    assert_synced(&mut simulation, new_device, 3);

    simulation.delete_blobs(adder, &blobs[1..]);
    simulation.run_for(3 * MINUTE);

    let state = simulation.get_sync_state(new_device);
    wake_and_converge(&mut simulation);
    state
}

#[test]
fn stays_synced_after_a_deletion_above_a_lost_blob() {
    let state = delete_deferred_blob_above_loss(false);
    assert!(matches!(state, SyncState::Synced { .. }), "{state:?}");
}

#[test]
#[should_panic(expected = "known issue: 81.9: Waiting { missing: 1,")]
fn stays_synced_after_a_deletion_above_a_lost_blob_of_a_restored_author() {
    let state = delete_deferred_blob_above_loss(true);
    assert!(
        matches!(state, SyncState::Synced { .. }),
        "known issue: 81.9: {state:?}"
    );
}
