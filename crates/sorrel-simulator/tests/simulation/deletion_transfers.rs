//! Deletions that travel outside their streams: to a new device, in a repair answer, or instead of a copy.

use rand::seq::SliceRandom;
use sorrel_simulator::device::{
    BlobId, DAY, DeviceHandle, FaultRates, LinkProperties, MINUTE, Presence, SECOND, Simulation,
};
use sorrel_sync::{BlobState, InboxContent, Rejection, SyncState};
use sorrel_workload::derive_rng;

use crate::{evict_copies, send_until_sent, wait_until_sent, wait_until_synced, wake_and_converge};

/// Returns a phone that has deleted the first of two blobs of a dormant laptop. That lacks the deletion and its copy.
fn delete_beside_outdated_author(seed: u64) -> (Simulation, [DeviceHandle; 2], Vec<BlobId>) {
    let mut simulation = Simulation::from_seed(seed);
    let [phone, tablet, laptop] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, laptop, 2);
    simulation.run_until_converged();
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.delete_blobs(phone, &blobs[..1]);
    evict_copies(&mut simulation, laptop);
    simulation.set_presence(tablet, Presence::Asleep);
    (simulation, [phone, laptop], blobs)
}

#[test]
fn new_device_gets_history_without_the_deleted_blob_while_its_adder_sleeps() {
    let (mut simulation, [phone, laptop], blobs) = delete_beside_outdated_author(1);
    let new_device = simulation.add_dormant_device(phone);
    simulation.set_presence(phone, Presence::Asleep);

    simulation.set_presences(&[laptop, new_device], Presence::Online);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_read_blobs(new_device), blobs[1..]);
    wake_and_converge(&mut simulation);
}

/// The new device lacks the records between the deletion and the head that the remover has acknowledged.
#[test]
fn new_device_applies_the_deletions_of_its_removed_adder() {
    let mut simulation = Simulation::from_seed(1);
    let [phone, tablet, laptop] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, laptop, 2);
    simulation.run_until_converged();
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.delete_blobs(phone, &blobs[..1]);
    send_until_sent(&mut simulation, phone, 2);
    evict_copies(&mut simulation, laptop);
    let new_device = simulation.add_dormant_device(phone);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.force_removal(tablet, phone);
    simulation.set_presence(tablet, Presence::Asleep);

    simulation.set_presences(&[laptop, new_device], Presence::Online);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_read_blobs(new_device), blobs[1..]);
    wake_and_converge(&mut simulation);
}

#[test]
fn new_device_reads_nothing_before_the_deletions_of_a_slow_adder() {
    let (mut simulation, [phone, laptop], blobs) = delete_beside_outdated_author(2);
    let link = LinkProperties {
        latency: 2 * SECOND,
        ..LinkProperties::default()
    };
    simulation.set_link(phone, link);
    let (new_device, link_code) = simulation.link_device();
    (simulation.request_addition(phone, &link_code, true)).unwrap();
    simulation.run_until(|simulation| simulation.list_roster(new_device).contains(&phone));
    simulation.set_presence(phone, Presence::Asleep);

    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(MINUTE);

    let state = simulation.get_sync_state(new_device);
    let adder_id = simulation.get_device_id(phone);
    assert!(
        matches!(&state, SyncState::Waiting { silent_members, .. } if silent_members == &[adder_id]),
        "{state:?}"
    );
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_read_blobs(new_device), blobs[1..]);
}

/// Returns a new device of which `adder` has written only the roster entry and the welcome.
fn interrupt_addition(simulation: &mut Simulation, adder: DeviceHandle) -> DeviceHandle {
    let (new_device, link_code) = simulation.link_device();
    simulation.drop_updates(adder, new_device);
    (simulation.request_addition(adder, &link_code, true)).unwrap();
    simulation.run_until(|simulation| simulation.list_roster(new_device).contains(&adder));
    simulation.set_presence(adder, Presence::Asleep);
    simulation.cancel_update_faults();
    new_device
}

#[test]
fn new_device_gets_the_deletions_of_its_silent_adder_from_another_member() {
    for is_pruned in [false, true] {
        let mut simulation = Simulation::from_seed(9);
        let [phone, tablet, laptop] = simulation.create_group();
        let blobs = send_until_sent(&mut simulation, laptop, 2);
        simulation.run_until_converged();
        simulation.delete_blobs(tablet, &blobs[..1]);
        simulation.run_sessions(DAY, 2);
        if is_pruned {
            simulation.prune(tablet);
        }
        simulation.set_presence(laptop, Presence::Asleep);
        simulation.set_presences(&[phone, tablet], Presence::Online);
        let new_device = interrupt_addition(&mut simulation, phone);

        let later = send_until_sent(&mut simulation, tablet, 1);
        simulation.run_for(MINUTE);

        let mut shown_blobs = simulation.list_shown_blobs(new_device);
        assert_eq!(shown_blobs.pop(), Some(later[0]), "is_pruned={is_pruned}");
        assert_eq!(shown_blobs, &blobs[1..2 - usize::from(is_pruned)]);
        wake_and_converge(&mut simulation);
    }
}

#[test]
fn new_device_of_a_silent_adder_reads_nothing_until_a_member_has_its_deletions() {
    let mut simulation = Simulation::from_seed(10);
    let [phone, tablet, laptop] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, laptop, 2);
    simulation.run_until_converged();
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.delete_blobs(phone, &blobs[..1]);
    evict_copies(&mut simulation, laptop);
    simulation.set_presence(tablet, Presence::Asleep);
    simulation.set_presence(phone, Presence::Online);
    let new_device = interrupt_addition(&mut simulation, phone);

    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(new_device), []);
    simulation.set_presence(tablet, Presence::Online);
    wait_until_synced(&mut simulation, new_device);

    assert_eq!(simulation.list_read_blobs(new_device), blobs[1..]);
    wake_and_converge(&mut simulation);
}

/// The adder gets the deletion through repair. The latencies move that answer across the steps of the addition.
#[test]
fn new_device_reads_no_blob_whose_deletion_reaches_its_adder_during_the_addition() {
    let mut informed_count = 0;
    for latency_ms in (0..3000).step_by(150) {
        let mut simulation = Simulation::from_seed(11);
        let [phone, tablet, desktop, laptop] = simulation.create_group();
        let blobs = send_until_sent(&mut simulation, laptop, 2);
        simulation.run_until_converged();
        simulation.set_presences(&[phone, laptop], Presence::Asleep);
        simulation.delete_blobs(tablet, &blobs[..1]);
        evict_copies(&mut simulation, laptop);
        for (device, latency_ms) in [(phone, 500), (tablet, latency_ms), (desktop, latency_ms)] {
            let link = LinkProperties {
                latency: SECOND * latency_ms / 1000,
                ..LinkProperties::default()
            };
            simulation.set_link(device, link);
        }
        simulation.set_presences(&[phone, tablet, desktop], Presence::Online);
        let new_device = interrupt_addition(&mut simulation, phone);
        simulation.set_presences(&[tablet, desktop], Presence::Asleep);
        if simulation.list_shown_blobs(phone).contains(&blobs[0]) {
            continue;
        }
        informed_count += 1;

        simulation.set_presence(laptop, Presence::Online);
        simulation.run_for(MINUTE);

        let read_blobs = simulation.list_read_blobs(new_device);
        assert!(!read_blobs.contains(&blobs[0]), "latency_ms={latency_ms}");
        wake_and_converge(&mut simulation);
    }
    assert!(informed_count > 0);
}

/// The adder's last status can overtake the deletion, which the new device checks against its reservation. The
/// adder's next deletion stays in quarantine, and delays no blob.
#[test]
fn new_device_without_heads_gets_the_blobs_of_its_adder_and_no_deleted_one() {
    for seed in 0..20 {
        let mut simulation = Simulation::from_seed(seed);
        let [phone, laptop] = simulation.create_group();
        let blobs = send_until_sent(&mut simulation, laptop, 2);
        simulation.delete_blobs(laptop, &blobs[..1]);
        simulation.run_for(MINUTE);
        let backup = simulation.take_closed_backup(phone);
        send_until_sent(&mut simulation, phone, 1);
        simulation.set_presences(&[phone, laptop], Presence::Asleep);
        let copy = simulation.restore_backup(&backup);
        simulation.run_for(MINUTE);
        simulation.set_fault_rates(FaultRates {
            late_push: 0.5,
            ..FaultRates::default()
        });

        let new_device = simulation.add_device(copy);
        let draft = simulation.send_blob(copy, b"draft");
        simulation.run_for(seed as u32 % 2 * MINUTE);
        simulation.delete_blobs(copy, &[draft]);
        simulation.run_for(MINUTE);
        let later = simulation.send_blob(copy, b"later");
        simulation.run_for(MINUTE);

        let read_blobs = simulation.list_read_blobs(new_device);
        assert!(
            read_blobs.contains(&later) && !read_blobs.contains(&blobs[0]),
            "seed={seed}"
        );
        wake_and_converge(&mut simulation);
    }
}

#[test]
fn backup_gets_a_deletion_that_its_peer_has_never_had_in_a_stream() {
    let mut simulation = Simulation::from_seed(3);
    let [phone, tablet] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, phone, 2);
    simulation.run_until_converged();
    let backup = simulation.take_closed_backup(tablet);
    simulation.delete_blobs(phone, &blobs[1..]);
    send_until_sent(&mut simulation, phone, 1);
    simulation.run_sessions(DAY, 2);
    assert_eq!(simulation.prune(phone), 2);
    simulation.destroy(tablet);
    let new_phone = simulation.add_device(phone);
    wait_until_synced(&mut simulation, new_phone);
    simulation.destroy(phone);
    simulation.force_removal(new_phone, phone);

    let copy = simulation.restore_backup(&backup);
    simulation.run_until_converged_with_removals();

    let mut entries = simulation.read_stored_inbox(copy).into_iter();
    assert!(entries.any(|entry| matches!(entry.content, InboxContent::Deletion { seq: 3, .. })));
}

/// A list has about 55 bytes per blob.
#[test]
fn interleaved_replacements_cost_a_new_and_a_waking_device_200_bytes_per_blob() {
    const EDIT_COUNT: usize = 6000;
    let mut simulation = Simulation::from_seed(4);
    let [phone, tablet, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let mut edits = simulation.send_blobs(phone, EDIT_COUNT, 8);
    wait_until_sent(&mut simulation, edits[EDIT_COUNT - 1]);
    simulation.run_for(MINUTE);
    edits.shuffle(&mut derive_rng(4, "edits", 0));
    for edits in edits.chunks(256) {
        (simulation.try_replace_blobs(tablet, b"snapshot", edits, true)).unwrap();
        simulation.delete_blobs(tablet, &[]);
        simulation.run_for(SECOND);
    }
    evict_copies(&mut simulation, laptop);
    let initial_bytes = simulation.get_device_traffic(laptop).downloaded_bytes;

    let new_device = simulation.add_device(phone);
    wake_and_converge(&mut simulation);

    let downloaded_bytes = [(new_device, 0), (laptop, initial_bytes)]
        .map(|(device, bytes)| simulation.get_device_traffic(device).downloaded_bytes - bytes);
    println!("downloaded_bytes={downloaded_bytes:?}");
    assert!(
        downloaded_bytes
            .iter()
            .all(|&bytes| bytes <= 200 * EDIT_COUNT as u64)
    );
}

#[test]
fn dormant_member_gets_the_entry_of_a_sent_blob_whose_deleter_is_gone() {
    let mut simulation = Simulation::from_seed(5);
    let [phone, tablet, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.drop_updates(phone, laptop);
    simulation.drop_updates(tablet, laptop);
    let blob = simulation.send_blob(phone, b"message");
    simulation.run_until(|simulation| simulation.list_inbox(tablet) == [blob]);
    simulation.delete_blobs(tablet, &[blob]);
    simulation.run_for(SECOND);
    simulation.destroy(tablet);
    assert_eq!(simulation.get_blob_state(blob), BlobState::Queued);

    simulation.cancel_update_faults();
    simulation.restart(phone);
    wait_until_sent(&mut simulation, blob);
    simulation.run_for(SECOND);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(MINUTE);

    let mut entries = simulation.read_stored_inbox(laptop).into_iter();
    assert!(entries.any(|entry| matches!(entry.content, InboxContent::Erased { .. })));
}

#[test]
fn device_with_an_unsigned_deletion_neither_leaves_nor_hands_over() {
    let mut simulation = Simulation::from_seed(6);
    let [phone, tablet, laptop] = simulation.create_group();
    let secret = send_until_sent(&mut simulation, phone, 1);
    simulation.run_until_converged();
    simulation.set_presence(laptop, Presence::Asleep);
    // The deletion waits behind a blob that is not `sent`, and that the tablet keeps for the laptop.
    simulation.drop_updates(phone, laptop);
    simulation.send_blob(phone, b"message");
    simulation.delete_blobs(phone, &secret);
    simulation.run_for(MINUTE);

    let change_id = simulation.request_departure(phone, false).unwrap();
    let result = simulation.wait_for_change(phone, change_id);
    simulation.start_handover(phone, Some(simulation.get_device_id(tablet)));
    simulation.run_for(MINUTE);

    assert_eq!(result, Err(Rejection::ExclusiveBlobs { blob_count: 1 }));
    assert!(!simulation.is_destroyed(phone));
    simulation.stop_faults();
    simulation.run_until(|simulation| simulation.is_destroyed(phone));
    assert!(
        !simulation
            .read_stored_inbox(tablet)
            .iter()
            .any(|entry| matches!(entry.content, InboxContent::Blob { seq: 1, .. }))
    );
}

#[test]
fn handover_signs_the_deletion_of_the_blobs_that_wait_as_replaced() {
    let mut simulation = Simulation::from_seed(7);
    let [phone, tablet] = simulation.create_group();
    let edits = send_until_sent(&mut simulation, phone, 2);
    let snapshot = (simulation.try_replace_blobs(phone, b"snapshot", &edits, true)).unwrap();

    simulation.start_handover(phone, None);
    simulation.run_until(|simulation| simulation.is_destroyed(phone));

    let new_device = simulation.add_device(tablet);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_read_blobs(new_device), [snapshot]);
}

#[test]
fn leave_signs_the_deletion_of_the_blobs_that_wait_as_replaced() {
    let mut simulation = Simulation::from_seed(8);
    let [phone, tablet] = simulation.create_group();
    let edits = send_until_sent(&mut simulation, phone, 2);
    let snapshot = (simulation.try_replace_blobs(phone, b"snapshot", &edits, true)).unwrap();
    simulation.run_until_converged();

    let results = [(); 2].map(|()| {
        let change_id = simulation.request_departure(phone, false).unwrap();
        let result = simulation.wait_for_change(phone, change_id);
        simulation.run_for(MINUTE);
        result
    });

    let rejection = Rejection::ExclusiveBlobs { blob_count: 1 };
    assert_eq!(results, [Err(rejection), Ok(())]);
    assert_eq!(simulation.list_shown_blobs(tablet), [snapshot]);
}

/// The copy has all deletions of its adder, but cannot check them until its original is removed.
#[test]
fn backup_of_a_new_device_names_its_original_after_relay_data_loss() {
    let mut simulation = Simulation::from_seed(5);
    let [phone] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, phone, 2);
    simulation.delete_blobs(phone, &blobs[..1]);
    let tablet = simulation.add_dormant_device(phone);
    let backup = simulation.take_closed_backup(tablet);
    simulation.destroy(tablet);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.wipe_relay();

    let copy = simulation.restore_backup(&backup);
    simulation.set_presences(&[phone, copy], Presence::Online);
    simulation.run_for(MINUTE);

    let state = simulation.get_sync_state(copy);
    let original_id = simulation.get_device_id(copy);
    assert!(
        matches!(&state, SyncState::Waiting { silent_members, .. } if silent_members.contains(&original_id)),
        "{state:?}"
    );
    simulation.run_until_converged_with_removals();
    assert_eq!(simulation.list_read_blobs(copy), blobs[1..]);
}

/// The laptop adds the device while the deletion is evicted from its mailbox, and both holders are dormant.
#[test]
fn new_device_gets_no_blob_whose_deletion_its_adder_lacks() {
    for is_deleter_lost in [false, true] {
        let (mut simulation, [phone, laptop], blobs) = delete_beside_outdated_author(1);
        simulation.set_presence(phone, Presence::Asleep);
        simulation.set_presence(laptop, Presence::Online);
        let new_device = simulation.add_device(laptop);

        simulation.run_for(MINUTE);
        simulation.restart(new_device);
        simulation.run_for(MINUTE);

        assert_eq!(simulation.list_read_blobs(new_device), []);
        let (state, phone_id) = (
            simulation.get_sync_state(new_device),
            simulation.get_device_id(phone),
        );
        assert!(
            matches!(&state, SyncState::Waiting { silent_members, .. } if silent_members.contains(&phone_id)),
            "{state:?}"
        );
        if is_deleter_lost {
            simulation.destroy(phone);
            simulation.force_removal(laptop, phone);
        }
        wake_and_converge(&mut simulation);
        let read_blobs = simulation.list_read_blobs(new_device);
        assert!(!read_blobs.contains(&blobs[0]) && read_blobs.contains(&blobs[1]));
    }
}

/// The adder has a gap in the tablet's stream. The phone has marked a deletion, and has uploaded no copy of it.
#[test]
fn new_device_awaits_no_deletion_that_was_never_uploaded() {
    let mut simulation = Simulation::from_seed(12);
    let [phone, tablet, laptop] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, laptop, 2);
    simulation.run_until_converged();
    simulation.set_presence(laptop, Presence::Asleep);
    let later = send_until_sent(&mut simulation, tablet, 2);
    simulation.damage_cell(laptop, later[0]);
    simulation.run_for(MINUTE);
    simulation.set_presence(tablet, Presence::Asleep);
    simulation.drop_updates(phone, tablet);
    simulation.drop_updates(phone, laptop);
    simulation.delete_blobs(phone, &blobs[..1]);
    simulation.run_for(SECOND);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.cancel_update_faults();
    simulation.set_presence(laptop, Presence::Online);

    let new_device = simulation.add_device(laptop);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_read_blobs(new_device), blobs);
    wake_and_converge(&mut simulation);
}

/// The laptop is dormant, so the new device would otherwise get no blob at all.
#[test]
#[should_panic(expected = "known issue: 30.16")]
fn new_device_gets_no_blob_whose_deletion_its_restored_adder_lacks() {
    let mut simulation = Simulation::from_seed(13);
    let [phone, laptop] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, phone, 2);
    simulation.run_until_converged();
    let backup = simulation.take_closed_backup(phone);
    simulation.delete_blobs(phone, &blobs[..1]);
    simulation.run_for(MINUTE);
    simulation.destroy(phone);
    simulation.set_presence(laptop, Presence::Asleep);
    let copy = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);

    let new_device = simulation.add_device(copy);
    simulation.run_for(MINUTE);

    let read_blobs = simulation.list_read_blobs(new_device);
    assert!(!read_blobs.contains(&blobs[0]), "known issue: 30.16");
}

/// The relay has lost the markers, and the members that could write them again are dormant.
#[test]
#[should_panic(expected = "known issue: 30.16")]
fn new_device_gets_no_deleted_blob_after_relay_data_loss() {
    let (mut simulation, [phone, laptop], blobs) = delete_beside_outdated_author(1);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.wipe_relay();
    simulation.set_presence(laptop, Presence::Online);
    let new_device = simulation.add_device(laptop);

    simulation.run_for(MINUTE);

    let read_blobs = simulation.list_read_blobs(new_device);
    assert!(!read_blobs.contains(&blobs[0]), "known issue: 30.16");
}

/// The tablet is dormant, so the recovery does not end.
#[test]
fn new_device_gets_the_blobs_that_follow_a_deletion_during_a_recovery() {
    for is_added_first in [false, true] {
        let mut simulation = Simulation::from_seed(14);
        let [phone, _laptop, tablet] = simulation.create_group();
        let mut blobs = send_until_sent(&mut simulation, phone, 2);
        simulation.delete_blobs(phone, &[blobs.pop().unwrap()]);
        blobs.extend(send_until_sent(&mut simulation, phone, 2));
        simulation.run_until_converged();
        let new_device = is_added_first.then(|| simulation.add_dormant_device(phone));
        simulation.set_presence(tablet, Presence::Asleep);
        simulation.wipe_relay();
        simulation.run_for(MINUTE);

        let new_device = new_device.unwrap_or_else(|| simulation.add_dormant_device(phone));
        simulation.set_presence(new_device, Presence::Online);
        blobs.push(simulation.send_blob(phone, b"new"));
        simulation.run_for(10 * MINUTE);

        let read_blobs = simulation.list_read_blobs(new_device);
        assert_eq!(read_blobs, blobs, "is_added_first={is_added_first}");
        wake_and_converge(&mut simulation);
    }
}
