//! Full disks, wrong clocks, shared storage and poison cells.

use sorrel_simulator::device::{
    DAY, DiskSpace, FaultRates, HOUR, MINUTE, Presence, SECOND, Simulation,
};
use sorrel_sync::{BlobState, DeviceError, Forgery, StorageError};

use crate::{
    SMALL_BLOB_BYTES, assert_inbox_after_waking, build_simulation_with_quota, list_sorted_inbox,
    send_until_sent, wake_and_converge,
};

const YEAR_MS: i64 = 365 * 86_400_000;

#[test]
fn a_device_with_a_full_disk_acknowledges_nothing_and_counts_as_no_holder() {
    let mut simulation = Simulation::from_seed(5);
    let [author, full_device, dormant_device] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presence(dormant_device, Presence::Asleep);
    simulation.set_disk_space(full_device, DiskSpace::Full);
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

/// With an empty mailbox, a status pass has read it in its first commit.
#[test]
fn uploads_accepted_blobs_when_only_the_reserve_is_left() {
    for seed in 0..16 {
        let mut simulation = Simulation::from_seed(seed);
        let [phone, laptop] = simulation.create_group();
        simulation.run_until_converged();
        simulation.set_presence(phone, Presence::Asleep);
        let blobs = simulation.send_blobs(phone, 8, 20_000);
        simulation.set_disk_space(phone, DiskSpace::Limited(0));

        simulation.set_presence(phone, Presence::Online);
        simulation.run_for(10 * SECOND);

        assert_eq!(simulation.list_inbox(laptop), blobs, "seed={seed}");
    }
}

#[test]
fn prunes_after_an_acknowledgment_that_follows_blobs_without_room() {
    for seed in 0..4 {
        let mut simulation = Simulation::from_seed(seed);
        let [phone, laptop] = simulation.create_group();
        simulation.run_until_converged();
        simulation.set_presence(laptop, Presence::Asleep);
        send_until_sent(&mut simulation, phone, 5);
        simulation.set_presence(phone, Presence::Asleep);
        simulation.set_presence(laptop, Presence::Online);
        let replies = simulation.send_blobs(laptop, 40, 20_000);
        simulation.run_for(MINUTE);
        simulation.set_disk_space(phone, DiskSpace::Low);

        simulation.set_presence(phone, Presence::Online);
        simulation.run_for(MINUTE);

        assert_eq!(simulation.list_inbox(phone), []);
        assert_eq!(simulation.prune(phone), 5);
        simulation.set_disk_space(phone, DiskSpace::Available);
        simulation.run_until_converged();
        assert_eq!(simulation.list_inbox(phone), replies);
    }
}

/// The phone has not acknowledged its last blobs when its disk fills, and never reaches the author's head.
#[test]
fn full_recipient_prunes_exactly_what_the_third_member_has() {
    for seed in 0..4 {
        let mut simulation = Simulation::from_seed(seed);
        let [author, phone, laptop] = simulation.create_group();
        simulation.run_until_converged();
        let mut blobs = simulation.send_blobs(author, 3, SMALL_BLOB_BYTES);
        simulation.run_until(|simulation| simulation.list_inbox(phone) == blobs);
        simulation.set_presence(phone, Presence::Asleep);
        simulation.run_for(MINUTE);
        simulation.set_presence(laptop, Presence::Asleep);
        blobs.extend(send_until_sent(&mut simulation, author, 2));
        simulation.set_presence(phone, Presence::Online);
        simulation.run_until(|simulation| simulation.list_inbox(phone) == blobs);
        simulation.set_presence(phone, Presence::Asleep);
        simulation.set_disk_space(phone, DiskSpace::Low);
        blobs.extend(simulation.send_blobs(author, 40, 20_000));
        simulation.run_for(MINUTE);

        simulation.set_presence(phone, Presence::Online);
        simulation.run_for(2 * MINUTE);
        assert_eq!(simulation.prune(phone), 3);
        simulation.set_presence(laptop, Presence::Online);
        simulation.run_for(10 * MINUTE);
        assert_eq!(simulation.prune(phone), 2);

        simulation.set_disk_space(phone, DiskSpace::Available);
        simulation.run_until_converged();
        assert_eq!(simulation.list_read_blobs(phone), blobs);
    }
}

#[test]
fn delivers_and_evicts_with_clocks_that_are_years_wrong_and_jump() {
    let mut simulation = Simulation::from_seed(6);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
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
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);

    assert_inbox_after_waking(&mut simulation, dormant_device, &blobs);
}

#[test]
fn a_forward_clock_jump_loses_no_blob_of_a_removed_device() {
    let mut simulation = Simulation::from_seed(1);
    let [remover, removed, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, removed, 5);
    simulation.remove_device(remover, removed).unwrap();
    simulation.set_clock_offset(remover, 20 * YEAR_MS);
    simulation.run_for(HOUR);
    simulation.destroy(remover);

    // The jump comes between its first two connections.
    simulation.set_presence(dormant_device, Presence::Online);
    simulation.run_for(SECOND / 10);
    simulation.set_clock_offset(dormant_device, 20 * YEAR_MS);
    simulation.reset_connections(dormant_device);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(dormant_device), blobs);
}

#[test]
fn two_processes_acknowledge_in_time_after_a_backward_clock_jump() {
    for seed in 0..10 {
        let mut simulation = Simulation::from_seed(seed);
        let [author, shared_device] = simulation.create_group();
        simulation.set_clock_offset(shared_device, YEAR_MS);
        simulation.set_process_count(shared_device, 2);
        for offset_ms in [0, -YEAR_MS, -2 * YEAR_MS] {
            simulation.run_for(MINUTE);
            simulation.set_clock_offset(shared_device, offset_ms);
            let blobs = send_until_sent(&mut simulation, author, 1);
            simulation.run_for(SECOND);
            // The remaining process inherits the deadline that the other may have stored.
            simulation.set_process_count(shared_device, 1);
            simulation.run_for(9 * SECOND);
            let state = simulation.get_blob_state(blobs[0]);
            assert_eq!(state, BlobState::Delivered, "seed={seed}");
            simulation.set_process_count(shared_device, 2);
        }
    }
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
    assert_eq!(simulation.list_roster(peer), [shared_device, peer]);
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

    assert_inbox_after_waking(&mut simulation, recipient, &blobs);
    assert_eq!(simulation.count_stored_cells(recipient).data_cells, 0);
    simulation.assert_silence();
}
