//! Restores, clones, full disks, wrong clocks, shared storage and poison cells.

use sorrel_sim::simulate::{
    DAY, FaultRates, HOUR, MINUTE, Presence, RelayLimits, SECOND, Simulation,
};
use sorrel_sync::{BlobState, DeviceError, Event, Forgery, StorageError};

use crate::{
    SMALL_BLOB_BYTES, build_simulation_with_quota, list_missing_counts, list_sorted_inbox,
    send_until_sent,
};

const YEAR_MS: i64 = 365 * 86_400_000;

#[test]
fn delivers_both_branches_when_a_restored_device_reuses_sequence_numbers() {
    let mut simulation = Simulation::from_seed(1);
    let [original, peer, other_peer] = simulation.create_group();
    let mut blobs = send_until_sent(&mut simulation, original, 90);
    simulation.run_until_converged();
    let backup = simulation.take_backup(original);

    // A year of traffic, so that the link keys of the backup are out of date.
    let mut peer_blobs = Vec::new();
    for _ in 0..10 {
        blobs.extend(send_until_sent(&mut simulation, original, 1));
        peer_blobs.extend(send_until_sent(&mut simulation, peer, 1));
        simulation.run_sessions(36 * DAY, 3);
    }
    simulation.destroy(original);
    let restored = simulation.restore_backup(&backup);
    let branch_blob = simulation.send_blob(restored, b"a second record 91");
    assert_eq!(simulation.get_seq(branch_blob), 91);
    blobs.push(branch_blob);
    simulation.run_until_converged();

    assert_eq!(simulation.list_inbox(peer), blobs);
    assert_eq!(simulation.list_inbox(other_peer).len(), 111);
    assert_eq!(simulation.list_inbox(restored), peer_blobs);
    assert!(simulation.list_events(restored).contains(&Event::Restored));
    simulation.assert_silence();
}

#[test]
fn a_restored_device_that_sends_nothing_gets_back_what_it_had_acknowledged() {
    let mut simulation = Simulation::from_seed(2);
    let [author, original] = simulation.create_group();
    let backup = simulation.take_backup(original);
    let blobs = send_until_sent(&mut simulation, author, 20);
    simulation.run_until_converged();
    simulation.destroy(original);
    simulation.skip_time(30 * DAY);

    let restored = simulation.restore_backup(&backup);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(restored), blobs);
    assert!(simulation.list_events(restored).contains(&Event::Restored));
}

#[test]
fn a_restored_device_continues_past_blobs_that_every_peer_has_pruned() {
    let mut simulation = Simulation::from_seed(3);
    let [author, original] = simulation.create_group();
    let backup = simulation.take_backup(original);
    send_until_sent(&mut simulation, author, 20);
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 20);
    simulation.destroy(original);

    let restored = simulation.restore_backup(&backup);
    let blobs = send_until_sent(&mut simulation, author, 5);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(restored), blobs);
}

#[test]
fn an_open_repair_request_in_an_old_backup_does_not_count_as_timed_out() {
    let mut simulation = Simulation::from_seed(4);
    let [author, pruner, original] = simulation.create_group();
    simulation.set_presence(original, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 3);
    simulation.run_sessions(21 * DAY, 21);
    simulation.set_presences(&[author, pruner], Presence::Asleep);
    simulation.set_presence(original, Presence::Online);
    simulation.run_for(MINUTE);
    let backup = simulation.take_backup(original);
    simulation.set_presences(&[author, pruner], Presence::Online);
    simulation.run_sessions(10 * DAY, 10);
    assert_eq!(simulation.prune(pruner), 3);

    simulation.destroy(original);
    simulation.set_presence(author, Presence::Asleep);
    let restored = simulation.restore_backup(&backup);
    simulation.run_sessions(2 * DAY, 2);
    simulation.set_presence(author, Presence::Online);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(restored), blobs);
}

/// The clone is suspended at each step of the repair of blobs that every peer has pruned.
#[test]
fn a_clone_that_accepts_pruned_records_still_fetches_later_blobs_that_one_peer_has_kept() {
    for step_index in 0..16 {
        let mut simulation = Simulation::from_seed(3);
        let [author, holder, original] = simulation.create_group();
        let backup = simulation.take_backup(original);
        let deliver_and_prune = |simulation: &mut Simulation, pruners: &[_]| {
            simulation.set_presence(original, Presence::Online);
            let blobs = send_until_sent(simulation, author, 3);
            simulation.run_sessions(DAY, 3);
            for &pruner in pruners {
                assert_eq!(simulation.prune(pruner), 3);
            }
            simulation.set_presence(original, Presence::Asleep);
            blobs
        };
        deliver_and_prune(&mut simulation, &[author, holder]);
        let clone = simulation.restore_backup(&backup);
        simulation.run_until(|simulation| !list_missing_counts(simulation, clone).is_empty());
        simulation.run_for(step_index / 2 * SECOND / 25);
        simulation.set_presence(clone, Presence::Asleep);
        let pruner = [author, holder][step_index as usize % 2];
        let expected_blobs = deliver_and_prune(&mut simulation, &[pruner]);

        simulation.set_presence(clone, Presence::Online);
        simulation.restart(clone);
        simulation.run_for(MINUTE);
        assert_eq!(
            simulation.list_inbox(clone),
            expected_blobs,
            "step_index={step_index}"
        );
    }
}

#[test]
fn a_device_restored_from_before_all_its_peers_were_replaced_is_found_again() {
    let mut simulation = Simulation::from_seed(10);
    let [old_peer, original] = simulation.create_group();
    let backup = simulation.take_backup(original);
    let new_peer = simulation.add_device(old_peer);
    simulation.run_until_converged();
    simulation.destroy(old_peer);
    simulation.remove_device(new_peer, old_peer);
    simulation.run_for(HOUR);
    assert_eq!(simulation.count_mailboxes(original), 2);
    simulation.destroy(original);

    let restored = simulation.restore_backup(&backup);
    let blobs = send_until_sent(&mut simulation, new_peer, 3);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(restored), blobs);
}

#[test]
fn introduces_the_group_again_to_a_device_restored_from_before_it_joined() {
    let mut simulation = Simulation::from_seed(11);
    let [author, _] = simulation.create_group();
    let original = simulation.add_device(author);
    let backup = simulation.take_backup(original);
    simulation.run_sessions(DAY, 2);
    simulation.destroy(original);

    // The restored device acks cells that it cannot decrypt, and they leave no trace.
    simulation.set_relay_limits(RelayLimits {
        tombstone_lifetime: SECOND,
        ..RelayLimits::default()
    });
    let restored = simulation.restore_backup(&backup);
    let blobs = send_until_sent(&mut simulation, author, 3);
    simulation.run_for(HOUR);
    assert_eq!(simulation.list_inbox(restored), blobs);
}

#[test]
fn peers_get_the_blobs_of_two_clones_once_each() {
    let mut simulation = Simulation::from_seed(4);
    let [original, peer] = simulation.create_group();
    let mut blobs = send_until_sent(&mut simulation, original, 5);
    let backup = simulation.take_backup(original);
    let clone = simulation.restore_backup(&backup);
    for sender in [original, clone].repeat(10) {
        blobs.extend(send_until_sent(&mut simulation, sender, 2));
        simulation.run_for(MINUTE);
    }
    assert_eq!(list_sorted_inbox(&simulation, peer), blobs);
    let is_told = |device| simulation.list_events(device).contains(&Event::Restored);
    assert!(is_told(original) || is_told(clone));

    // The user is told, and retires one of the two.
    let peer_blobs = send_until_sent(&mut simulation, peer, 5);
    simulation.run_for(MINUTE);
    simulation.destroy(original);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(clone), peer_blobs);
}

#[test]
fn a_device_with_a_full_disk_acknowledges_nothing_and_counts_as_no_holder() {
    let mut simulation = Simulation::from_seed(5);
    let [author, full_device, sleeper] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presence(sleeper, Presence::Asleep);
    simulation.set_disk_full(full_device, true);
    let result = simulation.try_send_blob(full_device, b"note");
    assert!(
        matches!(result, Err(DeviceError::Storage(StorageError::Full))),
        "{result:?}"
    );

    let blobs = send_until_sent(&mut simulation, author, 20);
    simulation.run_sessions(30 * DAY, 10);
    simulation.restart(full_device);
    assert_eq!(
        simulation.get_device_traffic(full_device).acked.data_cells,
        0
    );
    assert_eq!(simulation.get_relay_traffic().released_cells, 0);
    assert_eq!(simulation.get_blob_state(blobs[0]), BlobState::Sent);

    simulation.stop_faults();
    let own_blob = simulation.send_blob(full_device, b"note");
    simulation.run_until_converged();
    assert_eq!(simulation.get_seq(own_blob), 1);
    assert_eq!(simulation.list_inbox(full_device), blobs);
}

#[test]
fn delivers_and_evicts_with_clocks_that_are_years_wrong_and_jump() {
    let mut simulation = Simulation::from_seed(6);
    let [author, holder, sleeper] = simulation.create_group();
    simulation.set_presence(sleeper, Presence::Asleep);
    let mut blobs = Vec::new();
    for offset_years in [20, -50, 0, 5, -5] {
        simulation.set_clock_offset(author, offset_years * YEAR_MS);
        simulation.set_clock_offset(holder, -offset_years * YEAR_MS);
        blobs.extend(simulation.send_blobs(author, 10, SMALL_BLOB_BYTES));
        simulation.run_for(MINUTE);
        assert_eq!(simulation.list_inbox(holder), blobs);
        simulation.restart(author);
    }
    simulation.run_sessions(35 * DAY, 35);
    assert_eq!(simulation.count_stored_cells(sleeper).data_cells, 0);

    simulation.set_presence(sleeper, Presence::Online);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(sleeper), blobs);
}

#[test]
fn two_crashing_processes_on_one_storage_act_as_one_device() {
    let mut simulation = Simulation::from_seed(7);
    let [shared_device, peer] = simulation.create_group();
    simulation.set_process_count(shared_device, 2);
    simulation.set_fault_rates(FaultRates {
        crash: 0.05,
        ..FaultRates::default()
    });
    let (mut own_blobs, mut peer_blobs) = (Vec::new(), Vec::new());
    for _ in 0..200 {
        own_blobs.extend(simulation.send_blobs(shared_device, 1, 3000));
        peer_blobs.extend(simulation.send_blobs(peer, 1, 3000));
        simulation.run_for(SECOND / 10);
    }
    simulation.stop_faults();
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(peer), own_blobs);
    assert_eq!(simulation.list_inbox(shared_device), peer_blobs);
    assert!(
        !simulation
            .list_events(shared_device)
            .contains(&Event::Restored)
    );
    simulation.assert_silence();
}

#[test]
fn repairs_a_damaged_blob_and_counts_poison_cells_without_delaying_other_senders() {
    let mut simulation = Simulation::from_seed(8);
    let [author, other_author, recipient] = simulation.create_group();
    simulation.set_presence(recipient, Presence::Asleep);
    let mut blobs = send_until_sent(&mut simulation, author, 5);
    for forgery in [Forgery::UnknownVersion, Forgery::BadSignature] {
        simulation.inject_forgery(author, recipient, forgery);
    }
    blobs.extend(send_until_sent(&mut simulation, author, 45));
    let other_blobs = send_until_sent(&mut simulation, other_author, 50);
    simulation.damage_cell(recipient, blobs[10]);
    simulation.inject_poison_cells(recipient, 20);

    simulation.set_presences(&[author, other_author], Presence::Asleep);
    simulation.set_presence(recipient, Presence::Online);
    simulation.run_for(5 * SECOND);
    assert_eq!(
        list_sorted_inbox(&simulation, recipient),
        [&blobs[..10], &other_blobs].concat()
    );
    assert_eq!(simulation.count_stored_cells(recipient), Default::default());
    let counters = simulation.get_counters(recipient);
    assert_eq!((counters.invalid_cells, counters.invalid_records), (21, 2));

    simulation.set_presence(other_author, Presence::Online);
    simulation.run_for(HOUR);
    assert_eq!(
        list_sorted_inbox(&simulation, recipient),
        [blobs, other_blobs].concat()
    );
    simulation.set_presence(author, Presence::Online);
    simulation.run_until_converged();
    simulation.assert_silence();
}

#[test]
fn drains_a_flooded_mailbox_and_then_receives_the_refused_blobs() {
    let mut simulation = build_simulation_with_quota(9, 20_000);
    let [author, recipient] = simulation.create_group();
    simulation.set_presence(recipient, Presence::Asleep);
    let mut blobs = send_until_sent(&mut simulation, author, 10);
    simulation.inject_poison_cells(recipient, 20_000);
    blobs.extend(simulation.send_blobs(author, 10, SMALL_BLOB_BYTES));
    simulation.run_for(HOUR);

    simulation.set_presence(recipient, Presence::Online);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(recipient), blobs);
    assert_eq!(simulation.count_stored_cells(recipient).data_cells, 0);
    simulation.assert_silence();
}
