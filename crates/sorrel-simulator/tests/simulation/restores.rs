//! What the apps see of a restored or cloned device: its new blobs, their order, its roster changes and
//! its losses.

use sorrel_simulator::device::{
    BlobId, DeviceHandle, LossReason, MINUTE, Presence, SECOND, Simulation,
};
use sorrel_sync::{InboxContent, Rejection};

use super::restore_copy;
use crate::{assert_losses, evict_copies, send_until_sent, wait_until_sent, wake_and_converge};

/// Replaces `original` with a backup that lacks a blob of `peer`. Returns the restored device, and the
/// two blobs that it sends while `peer` sleeps: one under each of its IDs.
fn send_under_both_ids(
    simulation: &mut Simulation,
    [original, peer]: [DeviceHandle; 2],
    blob_bytes: [u32; 2],
) -> (DeviceHandle, [BlobId; 2]) {
    let backup = simulation.take_backup(original);
    send_until_sent(simulation, peer, 1);
    simulation.run_until_converged();
    simulation.destroy(original);
    simulation.set_presence(peer, Presence::Asleep);
    let restored = restore_copy(simulation, &backup);
    let blobs = blob_bytes.map(|blob_bytes| {
        let blob = simulation.send_blobs(restored, 1, blob_bytes)[0];
        wait_until_sent(simulation, blob);
        blob
    });
    assert_ne!(
        simulation.get_device_id(restored),
        simulation.get_device_id(original)
    );
    (restored, blobs)
}

#[test]
fn delivers_new_blob_that_repeats_the_bytes_of_the_original() {
    let mut simulation = Simulation::from_seed(1);
    let [original, peer] = simulation.create_group();
    let backup = simulation.take_backup(original);
    let first_blob = simulation.send_blob(original, b"ok");
    simulation.run_until_converged();
    simulation.destroy(original);

    let restored = restore_copy(&mut simulation, &backup);
    let second_blob = simulation.send_blob(restored, b"ok");
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(peer), [first_blob, second_blob]);
}

#[test]
fn delivers_blobs_in_order_across_ids_to_a_member_and_to_a_later_one() {
    for seed in 0..8 {
        let mut simulation = Simulation::from_seed(seed);
        let devices @ [_, peer] = simulation.create_group();
        let first_bytes = [200, 100_000][seed as usize % 2];
        let (restored, blobs) = send_under_both_ids(&mut simulation, devices, [first_bytes, 200]);
        wake_and_converge(&mut simulation);
        assert_eq!(simulation.list_inbox(peer), blobs, "seed={seed}");

        // The new device never learns from the roster that the two IDs are related.
        for device in [restored, devices[0]] {
            simulation.remove_device(peer, device).unwrap();
        }
        let new_device = simulation.add_device(peer);
        simulation.run_until_converged();
        let mut inbox = simulation.list_inbox(new_device).to_vec();
        inbox.retain(|blob| blobs.contains(blob));
        assert_eq!(inbox, blobs, "seed={seed}");
    }
}

#[test]
fn evicts_every_cell_of_a_first_blob_whose_trailer_needs_another_cell() {
    let mut simulation = Simulation::from_seed(1);
    let [original, peer] = simulation.create_group();
    let (restored, blobs) = send_under_both_ids(&mut simulation, [original, peer], [200, 800]);
    simulation.set_presence(peer, Presence::Online);

    // The destroyed original is the member that has read nothing.
    evict_copies(&mut simulation, original);

    assert!(simulation.holds_blob(restored, blobs[1]));
}

#[test]
fn delivers_blobs_of_the_new_id_after_the_loss_of_their_predecessor() {
    let mut simulation = Simulation::from_seed(1);
    let [original, peer] = simulation.create_group();
    let pruned_blobs = send_until_sent(&mut simulation, original, 2);
    let backup = simulation.take_backup(original);
    send_until_sent(&mut simulation, peer, 1);
    simulation.run_until_converged();
    simulation.destroy(original);
    let restored = restore_copy(&mut simulation, &backup);
    simulation.run_until_converged();
    simulation.remove_device(restored, original).unwrap();
    simulation.run_until_converged();
    for device in [restored, peer] {
        simulation.prune(device);
    }
    let blobs = send_until_sent(&mut simulation, restored, 2);

    let new_device = simulation.add_device(peer);
    simulation.run_until_converged();

    assert_eq!(simulation.list_inbox(new_device), blobs);
    assert!(
        simulation
            .list_lost_blobs(new_device)
            .starts_with(&pruned_blobs)
    );
}

#[test]
fn a_backup_from_any_moment_makes_no_change_that_its_original_has_rejected() {
    for step_count in 0..12 {
        let mut simulation = Simulation::from_seed(1);
        let [original, peer] = simulation.create_group();
        simulation.set_presence(peer, Presence::Asleep);
        send_until_sent(&mut simulation, original, 1);
        simulation.run_for(MINUTE);
        let change_id = simulation.request_departure(original, false).unwrap();
        simulation.run_for(SECOND / 25 * step_count);
        let backup = simulation.take_backup(original);
        let result = simulation.wait_for_change(original, change_id);
        assert!(
            matches!(result, Err(Rejection::ExclusiveBlobs { .. })),
            "{result:?}"
        );
        simulation.set_presence(original, Presence::Asleep);
        simulation.set_presence(peer, Presence::Online);
        simulation.run_for(MINUTE);

        let restored = restore_copy(&mut simulation, &backup);
        let result = simulation.wait_for_change(restored, change_id);
        simulation.run_for(MINUTE);

        assert!(result.is_err(), "step_count={step_count}");
        assert!(simulation.list_roster(peer).contains(&original));
    }
}

#[test]
fn an_idle_clone_gets_the_blobs_that_its_original_sends_while_the_peer_sleeps() {
    for is_closed in [true, false] {
        let mut simulation = Simulation::from_seed(1);
        let [original, peer] = simulation.create_group();
        simulation.set_presence(peer, Presence::Asleep);
        send_until_sent(&mut simulation, original, 1);
        simulation.run_for(MINUTE);
        let backup = match is_closed {
            true => simulation.take_closed_backup(original),
            false => simulation.take_backup(original),
        };
        let clone = restore_copy(&mut simulation, &backup);
        simulation.run_for(MINUTE);

        let blobs = send_until_sent(&mut simulation, original, 5);
        simulation.run_for(if is_closed { 15 * SECOND } else { MINUTE });

        assert_eq!(simulation.list_inbox(clone), blobs, "is_closed={is_closed}");
    }
}

#[test]
fn an_idle_clone_gets_a_blob_whose_seq_its_original_has_used_under_an_earlier_id() {
    let mut simulation = Simulation::from_seed(1);
    let [original, peer] = simulation.create_group();
    send_until_sent(&mut simulation, original, 1);
    simulation.run_until_converged();
    let backup = simulation.take_backup(original);
    let first_clone = restore_copy(&mut simulation, &backup);
    // That token makes the running process of `original` take a new ID.
    send_until_sent(&mut simulation, first_clone, 1);
    simulation.run_until_converged();
    for device in [peer, first_clone] {
        simulation.set_presence(device, Presence::Asleep);
    }
    let backup = simulation.take_backup(original);
    let clone = restore_copy(&mut simulation, &backup);
    simulation.run_for(MINUTE);

    let blobs = send_until_sent(&mut simulation, original, 1);
    simulation.run_for(2 * MINUTE);

    assert_eq!(simulation.list_inbox(clone).last(), blobs.last());
}

/// Returns whether the inbox of `device` has a loss of unknown size.
fn has_loss_of_unknown_size(simulation: &mut Simulation, device: DeviceHandle) -> bool {
    let entries = simulation.read_stored_inbox(device);
    entries
        .iter()
        .any(|entry| matches!(entry.content, InboxContent::LostHistory { .. }))
}

#[test]
fn reports_only_the_lost_blobs_of_a_restored_sender() {
    let mut simulation = Simulation::from_seed(1);
    let [original, holder, dormant_device] = simulation.create_group();
    send_until_sent(&mut simulation, original, 10);
    simulation.run_until_converged();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let backup = simulation.take_backup(original);
    let lost_blobs = send_until_sent(&mut simulation, original, 2);
    evict_copies(&mut simulation, dormant_device);
    simulation.destroy(original);
    simulation.destroy(holder);

    restore_copy(&mut simulation, &backup);
    simulation.stop_faults();
    assert!(simulation.run_until_converged_with_removals());

    assert_losses(
        &simulation,
        dormant_device,
        &lost_blobs,
        LossReason::Restored,
    );
    assert!(!has_loss_of_unknown_size(&mut simulation, dormant_device));
}

#[test]
fn reports_a_loss_of_unknown_size_for_a_lost_branch_beside_a_received_one() {
    let mut simulation = Simulation::from_seed(1);
    let [original, holder, dormant_device] = simulation.create_group();
    let backup = simulation.take_backup(original);
    send_until_sent(&mut simulation, original, 3);
    simulation.run_until_converged();
    simulation.destroy(original);
    simulation.set_presence(dormant_device, Presence::Asleep);
    let restored = restore_copy(&mut simulation, &backup);
    let lost_blobs = send_until_sent(&mut simulation, restored, 5);
    evict_copies(&mut simulation, dormant_device);
    simulation.destroy(restored);
    simulation.destroy(holder);

    simulation.stop_faults();
    assert!(simulation.run_until_converged_with_removals());

    assert_eq!(simulation.list_lost_blobs(dormant_device), lost_blobs);
    assert!(has_loss_of_unknown_size(&mut simulation, dormant_device));
}

#[test]
fn asks_a_member_again_once_a_backup_answers_for_its_original() {
    let mut simulation = Simulation::from_seed(20);
    let [author, holder, reader] = simulation.create_group();
    simulation.run_for(MINUTE);
    let backup = simulation.take_closed_backup(author);
    simulation.set_presences(&[holder, reader], Presence::Asleep);
    let blobs = crate::send_until_sent(&mut simulation, author, 2);
    simulation.set_presence(author, Presence::Asleep);
    for device in [holder, reader] {
        simulation.damage_cell(device, blobs[0]);
    }
    // The holder answers that it lacks the blob, and then gets it from the author.
    simulation.set_presences(&[holder, reader], Presence::Online);
    simulation.run_for(10 * MINUTE);
    simulation.set_presence(reader, Presence::Asleep);
    simulation.set_presence(author, Presence::Online);
    simulation.run_until(|simulation| simulation.list_inbox(holder) == blobs);
    simulation.set_presence(holder, Presence::Asleep);
    simulation.destroy(author);
    simulation.wipe_relay();

    restore_copy(&mut simulation, &backup);
    simulation.set_presence(reader, Presence::Online);
    simulation.run_for(60 * MINUTE);

    assert_eq!(simulation.list_lost_blobs(reader), []);
    simulation.set_presence(holder, Presence::Online);
    simulation.run_until(|simulation| simulation.list_inbox(reader) == blobs);
}
