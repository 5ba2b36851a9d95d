//! Incomplete messages: their acked fragments are kept while they are needed, and no longer.

use sorrel_simulator::device::{
    DAY, DeviceHandle, FaultRates, LOW_MEMORY_BLOB_BYTES, MINUTE, Presence, ProcessKind,
    RelayLimits, SECOND, Simulation,
};

use crate::{
    build_simulation_with_quota, evict_copies, request_forced_removal, wait_until_sent,
    wait_until_synced, wake_and_converge,
};

/// A blob of this size takes three cells.
const NOTE_BYTES: u32 = 2500;

const PHOTO_BYTES: u32 = 200_000;

/// Lets a sleeping recipient drain 600 notes and a part of a photo after `prepare_drain`. The sender
/// then uploads the rest, and is destroyed.
fn assert_photo_arrives(prepare_drain: fn(&mut Simulation, DeviceHandle)) {
    let mut simulation = build_simulation_with_quota(1, 600 * 3 + 50);
    let [sender, recipient] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presence(recipient, Presence::Asleep);
    let mut blobs = simulation.send_blobs(sender, 600, NOTE_BYTES);
    blobs.extend(simulation.send_blobs(sender, 1, PHOTO_BYTES));
    simulation.run_for(MINUTE);
    simulation.set_presence(sender, Presence::Asleep);

    prepare_drain(&mut simulation, recipient);
    simulation.set_presence(recipient, Presence::Online);
    simulation.run_for(5 * SECOND);
    simulation.set_fault_rates(FaultRates::default());
    wait_until_synced(&mut simulation, recipient);
    simulation.set_presence(recipient, Presence::Asleep);
    simulation.set_presence(sender, Presence::Online);
    wait_until_sent(&mut simulation, blobs[600]);
    simulation.destroy(sender);
    simulation.set_presence(recipient, Presence::Online);
    wait_until_synced(&mut simulation, recipient);

    assert_eq!(simulation.list_inbox(recipient), blobs);
    simulation.assert_no_fragments();
}

#[test]
fn keeps_a_partial_blob_while_two_processes_drain_a_backlog() {
    assert_photo_arrives(|simulation, recipient| simulation.set_process_count(recipient, 2));
}

#[test]
fn keeps_a_partial_blob_while_lost_acks_repeat_a_backlog() {
    assert_photo_arrives(|simulation, _| {
        simulation.set_fault_rates(FaultRates {
            lost_ack: 0.4,
            ..FaultRates::default()
        });
    });
}

#[test]
fn stores_nothing_for_the_duplicates_of_two_online_processes() {
    let mut simulation = Simulation::from_seed(2);
    let [sender, recipient] = simulation.create_group();
    simulation.set_process_count(recipient, 2);
    simulation.set_fault_rates(FaultRates {
        late_push: 0.5,
        duplicate_push: 0.3,
        ..FaultRates::default()
    });
    simulation.run_for(MINUTE);

    let blobs = simulation.send_blobs(sender, 50, 10_000);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(recipient), blobs);
    assert_eq!(simulation.count_fragment_entries(recipient), 0);
}

#[test]
fn deletes_a_partial_transfer_once_another_holder_has_supplied_its_blob() {
    let mut simulation = build_simulation_with_quota(3, 100);
    let [author, holder] = simulation.create_group();
    let blobs = simulation.send_blobs(author, 1, PHOTO_BYTES);
    simulation.run_until_converged();
    simulation.set_presence(holder, Presence::Asleep);
    let added = simulation.add_device(author);
    simulation.run_until(|simulation| simulation.count_fragment_entries(added) > 0);
    simulation.set_presence(author, Presence::Asleep);

    simulation.set_presence(holder, Presence::Online);
    simulation.run_until(|simulation| simulation.list_inbox(added) == blobs);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.count_fragment_entries(added), 0);
}

#[test]
fn deletes_the_fragments_of_an_answer_that_arrive_after_its_blob() {
    let mut simulation = Simulation::from_seed(6);
    let [author, holder] = simulation.create_group();
    let blobs = simulation.send_blobs(author, 1, PHOTO_BYTES);
    simulation.run_until_converged();
    simulation.set_presence(holder, Presence::Asleep);
    let added = simulation.add_device(author);
    simulation.run_until(|simulation| simulation.count_stored_cells(added).data_cells > 0);
    simulation.set_presences(&[author, added], Presence::Asleep);
    simulation.run_for(MINUTE);
    let delayed_cells = simulation.copy_cells(added);
    simulation.delete_cells(added, simulation.get_epoch(added).unwrap());
    simulation.set_presences(&[holder, added], Presence::Online);
    simulation.run_until(|simulation| simulation.list_inbox(added) == blobs);
    simulation.run_for(MINUTE);

    simulation.restore_cells(added, &delayed_cells[..5]);
    simulation.run_for(SECOND);

    assert_eq!(simulation.count_fragment_entries(added), 0);
}

#[test]
fn deletes_the_fragments_of_an_original_that_a_repair_has_overtaken() {
    let (mut simulation, [author, recipient]) = overtake_original();

    simulation.set_presence(author, Presence::Online);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.count_fragment_entries(recipient), 0);
}

#[test]
#[should_panic(expected = "known issue: 20.147")]
fn prunes_the_fragments_of_an_original_while_its_author_sleeps() {
    let (mut simulation, [_, recipient]) = overtake_original();

    assert!(simulation.prune(recipient) > 0);

    let entry_count = simulation.count_fragment_entries(recipient);
    assert_eq!(entry_count, 0, "known issue: 20.147");
}

/// Returns a sleeping author, and a connected recipient that has its photo from a holder. The
/// recipient also has a few fragments of the original, without the first.
fn overtake_original() -> (Simulation, [DeviceHandle; 2]) {
    let mut simulation = Simulation::from_seed(7);
    let [author, _, recipient] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presence(recipient, Presence::Asleep);
    let mut blobs = simulation.send_blobs(author, 1, PHOTO_BYTES);
    simulation.run_for(MINUTE);
    let photo_cells = simulation.copy_cells(recipient);
    blobs.extend(simulation.send_blobs(author, 1, NOTE_BYTES));
    simulation.run_for(MINUTE);
    simulation.set_presence(author, Presence::Asleep);
    let mut cells = simulation.copy_cells(recipient);
    // It tells the oracle that the relay withholds cells.
    simulation.damage_cell(recipient, blobs[0]);
    simulation.delete_cells(recipient, simulation.get_epoch(recipient).unwrap());
    simulation.set_presence(recipient, Presence::Online);
    simulation.run_for(MINUTE);

    cells.retain(|cell| photo_cells[5..].iter().all(|other| other.id != cell.id));
    simulation.restore_cells(recipient, &cells);
    simulation.run_until(|simulation| simulation.list_inbox(recipient) == blobs);
    simulation.run_for(MINUTE);
    assert!(simulation.count_fragment_entries(recipient) > 0);
    (simulation, [author, recipient])
}

#[test]
fn deletes_the_fragments_of_a_backlog_that_was_released_during_its_drain() {
    let mut simulation = Simulation::from_seed(4);
    let [author, _, dormant_device] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = simulation.send_blobs(author, 200, NOTE_BYTES);
    simulation.run_for(MINUTE);
    simulation.set_presence(dormant_device, Presence::Online);
    simulation.run_until(|simulation| simulation.count_fragment_entries(dormant_device) > 20);
    simulation.set_presence(dormant_device, Presence::Asleep);
    evict_copies(&mut simulation, dormant_device);

    wake_and_converge(&mut simulation);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(dormant_device), blobs);
    assert_eq!(simulation.count_fragment_entries(dormant_device), 0);
    simulation.assert_silence();
}

#[test]
#[should_panic(expected = "leftover fragments")]
fn detects_leftover_fragments() {
    let (mut simulation, _) = interrupt_upload();
    simulation.assert_no_fragments();
}

#[test]
fn deletes_the_partial_blob_of_a_removed_sender() {
    let (mut simulation, [sender, recipient]) = interrupt_upload();

    request_forced_removal(&mut simulation, recipient, sender);
    simulation.run_until_converged();

    assert_eq!(simulation.count_fragment_entries(recipient), 0);
}

/// Returns a destroyed sender, and a recipient that has a part of its blob.
fn interrupt_upload() -> (Simulation, [DeviceHandle; 2]) {
    let mut simulation = build_simulation_with_quota(5, 100);
    let [sender, recipient] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presence(recipient, Presence::Asleep);
    simulation.send_blobs(sender, 1, PHOTO_BYTES);
    simulation.run_for(MINUTE);
    simulation.destroy(sender);
    simulation.set_relay_limits(RelayLimits::default());
    simulation.set_presence(recipient, Presence::Online);
    wait_until_synced(&mut simulation, recipient);
    (simulation, [sender, recipient])
}

#[test]
fn keeps_fragments_if_an_interim_status_follows_a_lost_head_request() {
    let mut simulation = build_simulation_with_quota(8, 20);
    let devices @ [sender, other_sender, recipient] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presences(&devices, Presence::Asleep);
    let run_session = |simulation: &mut Simulation, devices: &[DeviceHandle]| {
        simulation.set_presences(devices, Presence::Online);
        simulation.run_for(MINUTE);
        simulation.set_presences(devices, Presence::Asleep);
    };
    simulation.set_presence(sender, Presence::Online);
    let photo = simulation.send_blobs(sender, 1, 2 * PHOTO_BYTES)[0];
    run_session(&mut simulation, &[sender]);
    // The first fragments are late, so the recipient sends a head request. That is lost.
    let late_cells = simulation.copy_cells(recipient);
    simulation.delete_cells(recipient, simulation.get_epoch(recipient).unwrap());
    run_session(&mut simulation, &[sender]);
    simulation.drop_updates(recipient, sender);
    run_session(&mut simulation, &[recipient]);
    simulation.restart_processes(recipient, &[ProcessKind::LowMemory]);
    simulation.set_presence(other_sender, Presence::Online);
    simulation.send_blobs(other_sender, 1, 2 * LOW_MEMORY_BLOB_BYTES);
    simulation.set_relay_limits(RelayLimits::default());
    run_session(&mut simulation, &[other_sender]);
    simulation.cancel_update_faults();
    simulation.set_presence(recipient, Presence::Online);
    simulation.send_blobs(recipient, 1, NOTE_BYTES);
    run_session(&mut simulation, &[recipient]);
    simulation.set_relay_limits(RelayLimits {
        mailbox_quota_cells: 0,
        ..RelayLimits::default()
    });
    // The sender sees the interim status, and its next one does not name the photo.
    run_session(&mut simulation, &[sender]);
    simulation.restart_processes(recipient, &[ProcessKind::App]);
    run_session(&mut simulation, &[recipient]);

    simulation.set_relay_limits(RelayLimits::default());
    simulation.restore_cells(recipient, &late_cells);
    simulation.set_presence(sender, Presence::Online);
    wait_until_sent(&mut simulation, photo);
    simulation.destroy(sender);
    run_session(&mut simulation, &[recipient]);

    assert!(simulation.list_inbox(recipient).contains(&photo));
}

#[test]
fn deletes_the_start_of_a_blob_that_its_restored_sender_has_never_had() {
    for later_blob_count in [0, 1] {
        let mut simulation = build_simulation_with_quota(9, 100);
        let [sender, recipient] = simulation.create_group();
        simulation.run_for(MINUTE);
        let backup = simulation.take_closed_backup(sender);
        simulation.set_presence(recipient, Presence::Asleep);
        simulation.send_blobs(sender, 1, PHOTO_BYTES);
        simulation.run_for(MINUTE);
        simulation.destroy(sender);
        simulation.set_presence(recipient, Presence::Online);
        wait_until_synced(&mut simulation, recipient);
        // Without the tokens of its original, the backup keeps its ID.
        simulation.wipe_relay();
        let copy = simulation.restore_snapshot(&backup);
        simulation.send_blobs(copy, later_blob_count, NOTE_BYTES);
        simulation.run_for(10 * MINUTE);
        assert!(simulation.count_fragment_entries(recipient) > 0);

        simulation.run_sessions(2 * DAY, 2);

        assert_eq!(simulation.count_fragment_entries(recipient), 0);
    }
}
