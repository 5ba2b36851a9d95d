//! A blob that a copy of its sender has repeated, and whose deletion ends both on every device.

use sorrel_simulator::device::{BlobId, DeviceHandle, Presence, Simulation};
use sorrel_sync::InboxContent;

use crate::{DAY, MINUTE, send_until_sent, wake_and_converge};

/// Returns a phone, its copy and a tablet, with the phone's message and its repetition. The phone sleeps, and has not
/// uploaded the message. The tablet has read the repetition.
fn repeat_queued_message() -> (Simulation, [DeviceHandle; 3], [BlobId; 2]) {
    let mut simulation = Simulation::from_seed(13);
    let [phone, tablet] = simulation.create_group();
    simulation.run_until_converged();
    let backup = simulation.take_closed_backup(phone);
    // The acknowledgment of this blob lets the backup notice its restore.
    let earlier = send_until_sent(&mut simulation, tablet, 1);
    simulation.delete_blobs(tablet, &earlier);
    simulation.run_until_converged();
    simulation.set_presence(phone, Presence::Asleep);
    let first = simulation.send_blob(phone, b"message");
    let copy = simulation.restore_backup(&backup);
    simulation.run_for(10 * MINUTE);
    let repetition = simulation.repeat_replacement(copy, b"message", &[], false);
    simulation.run_for(10 * MINUTE);
    assert_eq!(simulation.list_shown_blobs(tablet), [repetition]);
    (simulation, [phone, copy, tablet], [first, repetition])
}

#[track_caller]
fn assert_views(simulation: &Simulation, devices: [DeviceHandle; 3], expected_blobs: &[BlobId]) {
    for device in devices {
        assert_eq!(
            simulation.list_shown_blobs(device),
            expected_blobs,
            "{device:?}"
        );
    }
}

/// Bug 30.15. The tablet gets the first blob only as `Erased`.
#[test]
fn repetition_that_an_app_has_read_before_the_deletion_becomes_a_duplicate() {
    let (mut simulation, devices @ [phone, _, tablet], [first, _]) = repeat_queued_message();

    simulation.set_presence(tablet, Presence::Asleep);
    simulation.delete_blobs(phone, &[first]);
    simulation.set_presence(phone, Presence::Online);
    simulation.run_for(10 * MINUTE);
    wake_and_converge(&mut simulation);

    assert_views(&simulation, devices, &[]);
    // An app that reads the entry only now ignores it.
    let mut inbox = simulation.read_stored_inbox(tablet).into_iter();
    assert!(inbox.any(|entry| matches!(entry.content, InboxContent::Duplicate { .. })));
}

/// Bug 55.2. The phone has applied the two blobs in one order, and the others in the opposite one.
#[test]
fn deletion_of_either_blob_ends_both_also_after_a_prune() {
    for (deleted_index, is_pruned) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut simulation, devices, blobs) = repeat_queued_message();
        wake_and_converge(&mut simulation);
        simulation.run_sessions(DAY, 2);
        if is_pruned {
            assert!(devices.iter().all(|&device| simulation.prune(device) > 0));
        }

        simulation.delete_blobs(devices[deleted_index], &[blobs[deleted_index]]);
        wake_and_converge(&mut simulation);

        assert_views(&simulation, devices, &[]);
    }
}

#[test]
fn replacement_of_the_first_blob_ends_its_repetition() {
    let (mut simulation, devices @ [phone, ..], [first, _]) = repeat_queued_message();

    let version = (simulation.try_replace_blobs(phone, b"edited", &[first], true)).unwrap();
    simulation.delete_blobs(phone, &[]);
    wake_and_converge(&mut simulation);

    assert_views(&simulation, devices, &[version]);
}

#[test]
fn deletion_of_both_blobs_needs_no_further_entry() {
    let (mut simulation, devices @ [.., tablet], blobs) = repeat_queued_message();
    wake_and_converge(&mut simulation);

    simulation.delete_blobs(tablet, &blobs);
    simulation.run_until_converged();

    for device in devices {
        let mut inbox = simulation.read_stored_inbox(device).into_iter();
        assert!(!inbox.any(|entry| matches!(entry.content, InboxContent::LateDuplicate { .. })));
    }
}

/// The copy sends after it has got the first blob, and before or after the deletion.
#[test]
fn sender_of_a_repetition_learns_that_no_other_device_shows_it() {
    for is_deleted_first in [false, true] {
        let mut simulation = Simulation::from_seed(14);
        let [phone, tablet] = simulation.create_group();
        simulation.run_until_converged();
        let backup = simulation.take_closed_backup(phone);
        let first = simulation.send_blob(phone, b"message");
        simulation.run_until_converged();
        let copy = simulation.restore_backup(&backup);
        simulation.run_until_converged();

        for is_deletion in [is_deleted_first, !is_deleted_first] {
            if is_deletion {
                simulation.delete_blobs(tablet, &[first]);
            } else {
                simulation.repeat_replacement(copy, b"message", &[], false);
            }
            simulation.run_until_converged();
        }

        assert_views(&simulation, [phone, copy, tablet], &[]);
    }
}
