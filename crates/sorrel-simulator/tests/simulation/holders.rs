//! An acknowledgment is no possession: handovers, departures, pruning and releases need a holder.

mod pruning;
mod statements;

use sorrel_simulator::device::{
    Backup, BlobId, DAY, DeviceHandle, LinkProperties, MINUTE, Presence, SECOND, Simulation,
};
use sorrel_sync::Rejection;

use crate::{
    build_simulation_with_quota, evict_copies, list_sorted_inbox, send_until_sent,
    wake_and_converge,
};

const BLOB_COUNT: usize = 10;
const EXCLUSIVE_BLOBS: Result<(), Rejection> = Err(Rejection::ExclusiveBlobs {
    blob_count: BLOB_COUNT as u64,
});

/// Returns a group in which every member has the blobs of the first.
fn create_group_with_blobs<const SIZE: usize>() -> (Simulation, [DeviceHandle; SIZE], Vec<BlobId>) {
    let mut simulation = Simulation::from_seed(1);
    let devices = simulation.create_group();
    let blobs = deliver_blobs(&mut simulation, devices[0]);
    (simulation, devices, blobs)
}

fn deliver_blobs(simulation: &mut Simulation, sender: DeviceHandle) -> Vec<BlobId> {
    let blobs = send_until_sent(simulation, sender, BLOB_COUNT);
    simulation.run_until_converged();
    blobs
}

/// Returns whether `device` is safe to wipe, and so destroyed, within a minute.
fn try_handover(
    simulation: &mut Simulation,
    device: DeviceHandle,
    successor: Option<DeviceHandle>,
) -> bool {
    let successor_id = successor.map(|successor| simulation.get_device_id(successor));
    simulation.start_handover(device, successor_id);
    simulation.run_for(MINUTE);
    simulation.cancel_handover(device);
    simulation.is_destroyed(device)
}

fn try_leave(simulation: &mut Simulation, device: DeviceHandle) -> Result<(), Rejection> {
    let change_id = simulation.request_departure(device, false).unwrap();
    simulation.wait_for_change(device, change_id)
}

/// Destroys `device`, and runs until its `backup` has joined. That is asleep then, and has fetched nothing.
fn restore_briefly(
    simulation: &mut Simulation,
    device: DeviceHandle,
    backup: &Backup,
    peer: DeviceHandle,
) -> DeviceHandle {
    simulation.destroy(device);
    simulation.set_presence(peer, Presence::Asleep);
    let restored = simulation.restore_backup(backup);
    simulation.run_for(MINUTE);
    simulation.set_presence(restored, Presence::Asleep);
    simulation.set_presence(peer, Presence::Online);
    simulation.run_for(MINUTE);
    restored
}

/// Returns a phone, a laptop that is asleep and has a loss report for the blobs, and a restored tablet
/// that alone has them.
fn restore_only_holder() -> (Simulation, [DeviceHandle; 3], Vec<BlobId>) {
    let (mut simulation, [phone, tablet], blobs) = create_group_with_blobs();
    let backup = simulation.take_backup(tablet);
    for device in [phone, tablet] {
        assert_eq!(simulation.prune(device), BLOB_COUNT as u64);
    }
    let laptop = simulation.add_device(phone);
    simulation.run_until_converged();
    assert_eq!(simulation.list_lost_blobs(laptop), blobs);
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.destroy(tablet);
    let restored = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    (simulation, [phone, laptop, restored], blobs)
}

#[test]
fn keeps_the_last_holder_until_the_new_member_has_what_the_others_have_pruned() {
    let (mut simulation, [old_phone, laptop], blobs) = create_group_with_blobs();
    simulation.prune(laptop);
    let new_phone = simulation.add_dormant_device(old_phone);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.get_status(old_phone).exclusive_count, 10);
    assert!(!try_handover(&mut simulation, old_phone, None));
    assert!(!try_handover(&mut simulation, old_phone, Some(laptop)));
    assert_eq!(try_leave(&mut simulation, old_phone), EXCLUSIVE_BLOBS);
    assert_eq!(simulation.remove_device(laptop, old_phone), EXCLUSIVE_BLOBS);

    simulation.set_presence(new_phone, Presence::Online);
    assert!(try_handover(&mut simulation, old_phone, None));
    assert_eq!(simulation.list_inbox(new_phone), blobs);
    assert_eq!(simulation.remove_device(laptop, old_phone), Ok(()));
}

#[test]
fn uploads_the_history_that_the_other_members_have_pruned() {
    let (mut simulation, [phone, laptop], mut blobs) = create_group_with_blobs();
    simulation.prune(laptop);
    blobs.extend(deliver_blobs(&mut simulation, phone));
    simulation.set_presence(laptop, Presence::Asleep);
    let tablet = simulation.add_dormant_device(phone);
    simulation.run_for(MINUTE);
    simulation.destroy(phone);

    simulation.set_presence(tablet, Presence::Online);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(tablet), blobs);
}

#[test]
fn deposits_the_history_that_a_holder_has_pruned_before_it_heard_of_the_new_member() {
    let (mut simulation, [phone, laptop], blobs) = create_group_with_blobs();
    simulation.set_presence(laptop, Presence::Asleep);
    let tablet = simulation.add_dormant_device(phone);
    assert_eq!(simulation.prune(laptop), 10);
    simulation.set_presence(laptop, Presence::Online);
    simulation.run_sessions(21 * DAY, 21);
    simulation.destroy(phone);

    simulation.set_presence(tablet, Presence::Online);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(tablet), blobs);
}

#[test]
fn hands_over_blobs_that_every_member_has_received_and_pruned() {
    let (mut simulation, [phone, laptop], _) = create_group_with_blobs();
    simulation.prune(laptop);
    assert!(try_handover(&mut simulation, phone, None));
}

#[test]
fn counts_no_holder_before_it_has_heard_of_the_new_member() {
    let (mut simulation, [old_phone, tablet], blobs) = create_group_with_blobs();
    simulation.set_presence(tablet, Presence::Asleep);
    let new_phone = simulation.add_dormant_device(old_phone);
    assert_eq!(try_leave(&mut simulation, old_phone), EXCLUSIVE_BLOBS);

    // The two are never online together.
    for (awake, asleep) in [(tablet, old_phone), (old_phone, tablet)] {
        simulation.set_presence(asleep, Presence::Asleep);
        simulation.set_presence(awake, Presence::Online);
        simulation.run_for(MINUTE);
    }
    assert_eq!(try_leave(&mut simulation, old_phone), Ok(()));

    assert_eq!(simulation.prune(tablet), 0);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(new_phone), blobs);
}

#[test]
fn hands_over_to_a_member_with_a_loss_report_only_once_it_has_recovered_the_blobs() {
    let (mut simulation, [_, laptop, tablet], blobs) = restore_only_holder();
    assert_eq!(simulation.get_status(tablet).exclusive_count, 10);
    assert!(!try_handover(&mut simulation, tablet, Some(laptop)));

    simulation.set_presence(laptop, Presence::Online);

    assert!(try_handover(&mut simulation, tablet, Some(laptop)));
    assert_eq!(simulation.list_inbox(laptop), blobs);
}

#[test]
fn deposits_blobs_that_a_member_has_reported_lost_during_a_handover() {
    let (mut simulation, [_, laptop, tablet], blobs) = restore_only_holder();
    assert!(!try_handover(&mut simulation, tablet, None));
    simulation.set_presence(tablet, Presence::Asleep);

    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(laptop), blobs);
}

#[test]
fn prunes_blobs_that_a_member_has_reported_lost_only_once_it_has_recovered_them() {
    let (mut simulation, [_, laptop, tablet], blobs) = restore_only_holder();
    assert_eq!(simulation.prune(tablet), 0);

    wake_and_converge(&mut simulation);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(laptop), blobs);
}

#[test]
fn recovers_lost_blobs_from_a_member_that_has_recovered_them() {
    let (mut simulation, [phone, laptop, tablet], blobs) = restore_only_holder();
    let desktop = simulation.add_device(phone);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(desktop), blobs);
    assert_eq!(try_leave(&mut simulation, tablet), Ok(()));
    assert_eq!(simulation.prune(desktop), 0);

    wake_and_converge(&mut simulation);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(laptop), blobs);
}

#[test]
fn keeps_lost_blobs_on_a_device_that_joins_after_the_copy_has_left() {
    let (mut simulation, [phone, laptop, tablet], blobs) = restore_only_holder();
    let desktop = simulation.add_device(phone);
    simulation.run_for(MINUTE);
    assert_eq!(try_leave(&mut simulation, tablet), Ok(()));
    // The second successor shares no epoch with a holder that has known the copy.
    let mut holder = desktop;
    for _ in 0..2 {
        let successor = simulation.add_device(holder);
        simulation.run_for(MINUTE);
        assert_eq!(try_leave(&mut simulation, holder), Ok(()));
        simulation.run_for(MINUTE);
        assert_eq!(simulation.prune(successor), 0);
        holder = successor;
    }

    wake_and_converge(&mut simulation);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(laptop), blobs);
}

#[test]
fn prunes_on_a_new_device_only_once_a_dormant_member_has_sent_it_a_full_status() {
    let (mut simulation, [phone, laptop], _) = create_group_with_blobs();
    simulation.set_presence(laptop, Presence::Asleep);
    let tablet = simulation.add_device(phone);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.prune(tablet), 0);

    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.prune(tablet), BLOB_COUNT as u64);
}

#[test]
fn counts_no_storage_that_a_restore_has_replaced() {
    let mut simulation = Simulation::from_seed(1);
    let [phone, laptop] = simulation.create_group();
    let backup = simulation.take_backup(laptop);
    let mut blobs = deliver_blobs(&mut simulation, phone);
    let restored = restore_briefly(&mut simulation, laptop, &backup, phone);
    assert!(!try_handover(&mut simulation, phone, Some(laptop)));

    wake_and_converge(&mut simulation);
    blobs.extend(deliver_blobs(&mut simulation, phone));
    let restored = restore_briefly(&mut simulation, restored, &backup, phone);
    assert_eq!(simulation.get_status(phone).exclusive_count, 20);
    assert!(try_leave(&mut simulation, phone).is_err());

    simulation.set_presence(restored, Presence::Online);
    assert!(try_handover(&mut simulation, phone, None));
    assert_eq!(list_sorted_inbox(&simulation, restored), blobs);
}

#[test]
fn hands_over_only_on_an_answer_that_follows_the_call() {
    let (mut simulation, [phone, laptop], _) = create_group_with_blobs();
    simulation.set_presence(laptop, Presence::Asleep);
    assert!(!try_handover(&mut simulation, phone, None));
    // This answer is to the first call.
    simulation.set_presence(phone, Presence::Asleep);
    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.set_presence(phone, Presence::Online);
    simulation.start_handover(phone, None);
    simulation.run_for(MINUTE);

    // The two are never online together, and the call stays open.
    for (awake, asleep) in [(laptop, phone), (phone, laptop)] {
        assert!(!simulation.is_destroyed(phone));
        simulation.set_presence(asleep, Presence::Asleep);
        simulation.set_presence(awake, Presence::Online);
        simulation.run_for(MINUTE);
    }
    assert!(simulation.is_destroyed(phone));
}

#[test]
fn counts_no_member_whose_removal_is_pending() {
    let (mut simulation, [tablet, old_phone], blobs) = create_group_with_blobs();
    let new_phone = simulation.add_dormant_device(old_phone);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.get_status(old_phone).exclusive_count, 0);
    simulation.set_presence(old_phone, Presence::Offline);
    let tablet_id = simulation.get_device_id(tablet);
    (simulation.request_removal(old_phone, tablet_id, false)).unwrap();
    assert_eq!(simulation.get_status(old_phone).exclusive_count, 10);

    simulation.set_presence(old_phone, Presence::Online);
    assert!(!try_handover(&mut simulation, old_phone, None));

    simulation.set_presence(new_phone, Presence::Online);
    assert!(try_handover(&mut simulation, old_phone, None));
    assert_eq!(simulation.list_inbox(new_phone), blobs);
}

#[test]
fn wipes_only_one_of_two_holders_that_hand_over_to_each_other() {
    let (mut simulation, holders @ [phone, tablet], blobs) = create_group_with_blobs();
    let new_phone = simulation.add_dormant_device(phone);
    simulation.run_for(MINUTE);
    for device in holders {
        simulation.start_handover(device, None);
    }
    simulation.run_for(MINUTE);
    assert!(
        !holders
            .iter()
            .any(|&device| simulation.is_destroyed(device))
    );

    simulation.cancel_handover(tablet);
    simulation.run_for(MINUTE);
    assert!(simulation.is_destroyed(phone));
    assert_eq!(try_leave(&mut simulation, tablet), EXCLUSIVE_BLOBS);

    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(new_phone), blobs);
}

#[test]
fn completes_either_a_handover_or_the_concurrent_leave_of_the_other_holder() {
    for step_count in 0..16 {
        let (mut simulation, [phone, tablet], _) = create_group_with_blobs();
        simulation.add_dormant_device(phone);
        let link = LinkProperties {
            latency: SECOND,
            ..LinkProperties::default()
        };
        simulation.set_link(tablet, link);
        simulation.run_for(MINUTE);
        let change_id = simulation.request_departure(tablet, false).unwrap();
        simulation.run_for(SECOND / 4 * step_count);

        simulation.start_handover(phone, None);
        let has_left = simulation.wait_for_change(tablet, change_id).is_ok();
        simulation.run_for(MINUTE);

        assert_ne!(
            simulation.is_destroyed(phone),
            has_left,
            "step_count={step_count}"
        );
    }
}

#[test]
fn completes_either_a_handover_or_the_interrupted_removal_of_the_other_holder() {
    for step_count in 0..12 {
        let (mut simulation, [phone, tablet, desktop], _) = create_group_with_blobs();
        // The new epoch's statuses tell the desktop that every member has the blobs.
        let laptop = simulation.add_device(phone);
        simulation.run_until_converged();
        assert_eq!(try_leave(&mut simulation, laptop), Ok(()));
        simulation.run_for(MINUTE);
        assert_eq!(simulation.prune(desktop), BLOB_COUNT as u64);
        simulation.add_dormant_device(phone);
        simulation.run_for(MINUTE);
        let tablet_id = simulation.get_device_id(tablet);
        let change_id = (simulation.request_removal(desktop, tablet_id, false)).unwrap();
        simulation.run_for(SECOND / 100 * step_count);
        simulation.set_presence(desktop, Presence::Offline);

        let is_wiped = try_handover(&mut simulation, phone, None);
        simulation.set_presence(desktop, Presence::Online);
        let is_removed = simulation.wait_for_change(desktop, change_id).is_ok();

        assert_ne!(is_wiped, is_removed, "step_count={step_count}");
    }
}

#[test]
fn counts_a_device_again_whose_handover_has_ended_with_its_process() {
    let (mut simulation, [phone, tablet], _) = create_group_with_blobs();
    simulation.set_presence(tablet, Presence::Asleep);
    simulation.start_handover(phone, None);
    simulation.run_for(10 * SECOND);
    simulation.restart(phone);

    wake_and_converge(&mut simulation);
    simulation.run_for(MINUTE);

    assert_eq!(try_leave(&mut simulation, tablet), Ok(()));
}

#[test]
fn counts_a_device_that_has_answered_since_its_clone_joined() {
    let mut simulation = build_simulation_with_quota(1, 100);
    let [phone, tablet, laptop] = simulation.create_group();
    let backup = simulation.take_backup(tablet);
    deliver_blobs(&mut simulation, phone);
    let clone = simulation.restore_backup(&backup);
    simulation.run_until_converged();
    simulation.remove_device(tablet, clone).unwrap();
    simulation.set_presence(laptop, Presence::Asleep);

    send_until_sent(&mut simulation, phone, 300);

    evict_copies(&mut simulation, laptop);
    assert_eq!(simulation.get_status(phone).exclusive_count, 0);
}

#[test]
fn serves_a_long_range_of_recovered_blobs() {
    let mut simulation = Simulation::from_seed(1);
    let [phone, tablet] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, phone, 300);
    simulation.run_until_converged();
    let backup = simulation.take_backup(tablet);
    for device in [phone, tablet] {
        assert_eq!(simulation.prune(device), 300);
    }
    let laptop = simulation.add_device(phone);
    simulation.run_until_converged();
    simulation.destroy(tablet);
    let restored = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(laptop), blobs);
    simulation.force_removal(phone, restored);

    let desktop = simulation.add_device(phone);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(desktop), blobs);
}

#[test]
fn counts_the_supplier_of_recovered_blobs_that_has_lost_a_later_blob() {
    let (mut simulation, [phone, tablet], blobs) = create_group_with_blobs();
    simulation.set_presence(tablet, Presence::Asleep);
    send_until_sent(&mut simulation, phone, 1);
    let backup = simulation.take_backup(phone);
    assert_eq!(simulation.prune(phone), BLOB_COUNT as u64);
    simulation.force_removal(phone, tablet);
    let laptop = simulation.add_device(phone);
    let later_blobs = send_until_sent(&mut simulation, phone, 1);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.prune(laptop), 2);
    simulation.destroy(phone);
    let restored = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    simulation.force_removal(restored, phone);
    simulation.run_for(MINUTE);
    assert!(simulation.list_inbox(laptop).ends_with(&blobs));
    assert_eq!(simulation.list_lost_blobs(restored), later_blobs);

    assert_eq!(simulation.get_status(laptop).exclusive_count, 0);
    assert_eq!(simulation.prune(laptop), BLOB_COUNT as u64);
}

/// Returns the exclusive blobs of a device that has recovered its history from a backup, which is now dormant,
/// after a second backup has forked that stream at the last recovered blob.
fn count_exclusive_after_fork(has_same_directory: bool) -> u64 {
    let (mut simulation, [phone, tablet], blobs) = create_group_with_blobs();
    let early_backup = simulation.take_backup(phone);
    let [supplier_original, pruner] = match has_same_directory {
        true => [phone, tablet],
        false => [tablet, phone],
    };
    assert_eq!(simulation.prune(pruner), BLOB_COUNT as u64);
    send_until_sent(&mut simulation, phone, 1);
    simulation.run_sessions(DAY, 2);
    let backup = simulation.take_backup(supplier_original);
    assert_eq!(simulation.prune(supplier_original), BLOB_COUNT as u64 + 1);
    let laptop = simulation.add_device(phone);
    send_until_sent(&mut simulation, phone, 1);
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(laptop), 2);
    simulation.destroy(phone);
    simulation.destroy(tablet);
    let supplier = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    simulation.force_removal(laptop, tablet);
    simulation.run_for(MINUTE);
    assert!(simulation.list_inbox(laptop).ends_with(&blobs));
    simulation.set_presence(supplier, Presence::Asleep);
    let fork = simulation.restore_snapshot(&early_backup);
    let forked_blob = simulation.send_blob(fork, b"fork");
    simulation.run_for(MINUTE);
    simulation.destroy(fork);
    for device in [fork, phone] {
        simulation.force_removal(laptop, device);
    }
    assert!(simulation.list_inbox(laptop).contains(&forked_blob));

    let exclusive_count = simulation.get_status(laptop).exclusive_count;
    simulation.set_presence(supplier, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.get_status(laptop).exclusive_count, 0);
    exclusive_count
}

#[test]
fn counts_a_dormant_supplier_of_recovered_blobs_after_a_fork_has_extended_them() {
    assert_eq!(count_exclusive_after_fork(false), 1);
}

/// The second backup may have been restored over the supplier.
#[test]
fn counts_no_dormant_supplier_whose_directory_has_been_restored_again() {
    assert_eq!(count_exclusive_after_fork(true), BLOB_COUNT as u64 + 1);
}

/// A client's `handover` times out unless `repair_steps` increases.
#[test]
fn counts_the_progress_of_a_successor_that_also_receives_later_blobs() {
    let mut simulation = Simulation::from_seed(1);
    let [phone, laptop, successor] = simulation.create_group();
    // The successor's backlog is in the outbox of the phone, whose uploads are slow.
    let link = LinkProperties {
        bits_per_second: 200_000,
        ..LinkProperties::default()
    };
    simulation.set_link(phone, link);
    simulation.run_for(MINUTE);
    let blobs = simulation.send_blobs(phone, 70, 100_000);
    simulation.start_handover(phone, Some(simulation.get_device_id(successor)));

    for minute in 0..4 {
        let step_count = simulation.get_counters(phone).repair_steps;
        for _ in 0..30 {
            simulation.send_blobs(laptop, 1, crate::SMALL_BLOB_BYTES);
            simulation.run_for(2 * SECOND);
        }
        assert!(!simulation.list_inbox(successor).contains(&blobs[69]));
        let has_advanced = simulation.get_counters(phone).repair_steps > step_count;
        assert!(has_advanced, "minute={minute}");
    }
}

/// Returns an original that alone has the blobs, its clone that has pruned them before its first
/// connection, and a dormant new member.
fn prune_on_undetected_clone(
    original_presence: Presence,
) -> (Simulation, [DeviceHandle; 3], Vec<BlobId>) {
    let (mut simulation, [original, laptop], blobs) = create_group_with_blobs();
    simulation.prune(laptop);
    let backup = simulation.take_backup(original);
    let tablet = simulation.add_dormant_device(original);
    simulation.run_for(MINUTE);
    simulation.set_presence(original, original_presence);
    let clone = simulation.restore_backup(&backup);
    assert_eq!(simulation.prune(clone), BLOB_COUNT as u64);
    simulation.run_for(MINUTE);
    (simulation, [original, clone, tablet], blobs)
}

#[test]
fn rejects_the_removal_of_an_original_that_holds_what_its_clone_has_pruned() {
    let (mut simulation, [original, clone, tablet], blobs) =
        prune_on_undetected_clone(Presence::Online);

    assert_eq!(simulation.remove_device(clone, original), EXCLUSIVE_BLOBS);

    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(tablet), blobs);
    assert_eq!(simulation.remove_device(clone, original), Ok(()));
}

#[test]
fn rejects_the_removal_of_an_offline_original_that_holds_what_its_clone_has_pruned() {
    let (mut simulation, [original, clone, _], _) = prune_on_undetected_clone(Presence::Asleep);

    let result = simulation.remove_device(clone, original);

    assert_eq!(result, EXCLUSIVE_BLOBS);
}

/// The restored device has the same observations as the clone above.
#[test]
fn removes_a_destroyed_original_only_by_force_while_a_member_lacks_pruned_blobs() {
    let (mut simulation, [original, laptop], _) = create_group_with_blobs();
    simulation.prune(laptop);
    simulation.prune(original);
    let backup = simulation.take_backup(original);
    simulation.add_dormant_device(original);
    simulation.destroy(original);
    let restored = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);

    assert_eq!(
        simulation.remove_device(restored, original),
        EXCLUSIVE_BLOBS
    );
    simulation.force_removal(restored, original);
}

/// Returns a destroyed author, a dormant member whose mailbox has the only copy of that author's last blob,
/// that blob, and a backup from before it, which no token or marker reveals.
fn upload_without_marker() -> (Simulation, [DeviceHandle; 2], BlobId, Backup) {
    let (mut simulation, mut devices, _) = create_group_with_blobs();
    devices.sort_by_key(|&device| simulation.get_device_id(device));
    let [author, marker_owner, holder] = devices;
    send_until_sent(&mut simulation, author, 1);
    simulation.run_until_converged();
    simulation.run_for(MINUTE);
    simulation.set_presences(&[marker_owner, holder], Presence::Asleep);
    let backup = simulation.take_backup(author);
    simulation.drop_updates(author, marker_owner);
    let blob = simulation.send_blob(author, b"uploaded without a marker");
    simulation.run_for(SECOND);
    simulation.destroy(author);
    simulation.cancel_update_faults();
    (simulation, [author, holder], blob, backup)
}

/// Returns the only holder of a blob, and two dormant copies of its destroyed author that lack it. The
/// first copy has found no foreign token, and has sent a status under the author's ID since the second joined.
fn restore_twice_after_unmarked_upload() -> (Simulation, [DeviceHandle; 3]) {
    let (mut simulation, [author, holder], blob, backup) = upload_without_marker();
    let undetected_copy = simulation.restore_backup(&backup);
    send_until_sent(&mut simulation, undetected_copy, 1);
    let detected_copy = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    let author_id = simulation.get_device_id(author);
    assert_eq!(simulation.get_device_id(undetected_copy), author_id);
    assert_ne!(simulation.get_device_id(detected_copy), author_id);
    simulation.set_presences(&[undetected_copy, detected_copy], Presence::Asleep);
    simulation.set_presence(holder, Presence::Online);
    simulation.run_for(MINUTE);
    assert!(simulation.holds_blob(holder, blob));
    (simulation, [holder, undetected_copy, detected_copy])
}

#[test]
fn counts_a_blob_as_exclusive_that_an_undetected_copy_of_its_author_lacks() {
    let (mut simulation, [holder, _, _]) = restore_twice_after_unmarked_upload();

    assert_eq!(simulation.get_status(holder).exclusive_count, 1);
}

#[test]
fn keeps_the_redeposit_of_a_blob_that_an_undetected_copy_of_its_author_lacks() {
    let (mut simulation, [holder, undetected_copy, detected_copy]) =
        restore_twice_after_unmarked_upload();
    simulation.drop_updates(holder, undetected_copy);
    simulation.run_sessions(60 * DAY, 60);
    assert_eq!(simulation.count_stored_cells(detected_copy).data_cells, 1);

    simulation.set_presence(undetected_copy, Presence::Online);
    send_until_sent(&mut simulation, undetected_copy, 1);
    simulation.run_for(SECOND);
    simulation.set_presence(undetected_copy, Presence::Asleep);
    simulation.cancel_update_faults();
    simulation.run_sessions(2 * DAY, 4);

    assert_eq!(simulation.count_stored_cells(detected_copy).data_cells, 2);
}

#[test]
fn repairs_a_blob_that_an_undetected_copy_of_its_author_lacks() {
    let (mut simulation, [holder, undetected_copy, detected_copy]) =
        restore_twice_after_unmarked_upload();

    wake_and_converge(&mut simulation);

    let expected_blobs = list_sorted_inbox(&simulation, holder);
    for copy in [undetected_copy, detected_copy] {
        assert!((expected_blobs.iter()).all(|&blob| simulation.holds_blob(copy, blob)));
    }
}
