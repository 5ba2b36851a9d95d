//! A backlog that exceeds the free space of its device.

use sorrel_simulator::device::{
    BlobId, DAY, DeviceHandle, DiskSpace, MINUTE, Presence, ShardLoss, Simulation,
};
use sorrel_sync::SyncState;

use super::{evict_copies, send_until_sent, wait_until_sent, wake_and_converge};

const DISK_BYTES: u64 = 1 << 20;

/// Sends blobs of `blob_bytes` that take about one and a half times [`DISK_BYTES`] on a device.
fn send_backlog(simulation: &mut Simulation, sender: DeviceHandle, blob_bytes: u32) -> Vec<BlobId> {
    let blob_count = DISK_BYTES * 3 / 2 / u64::from(blob_bytes + 600);
    let blobs = simulation.send_blobs(sender, blob_count as usize, blob_bytes);
    wait_until_sent(simulation, blobs[blobs.len() - 1]);
    blobs
}

/// Restarts, syncs and prunes until `device` is synced, or for ten rounds. Returns the number of downloaded data cells.
fn run_pruning_app(simulation: &mut Simulation, device: DeviceHandle) -> u64 {
    let mut cell_count = 0;
    simulation.set_disk_space(device, DiskSpace::Limited(DISK_BYTES));
    for _ in 0..10 {
        simulation.restart(device);
        simulation.set_presence(device, Presence::Online);
        simulation.run_for(MINUTE / 10);
        let is_synced = matches!(simulation.get_sync_state(device), SyncState::Synced { .. });
        simulation.set_presence(device, Presence::Asleep);
        simulation.prune(device);
        cell_count += simulation.get_counters(device).data_cells_received;
        if is_synced {
            break;
        }
    }
    cell_count
}

#[test]
fn receives_a_backlog_in_portions_with_at_most_four_downloads() {
    for (seed, blob_bytes) in (0..).zip([700, 3000, 20_000, 60_000, 150_000]) {
        let mut simulation = Simulation::from_seed(seed);
        let [author, laptop] = simulation.create_group();
        simulation.set_presence(laptop, Presence::Asleep);
        let blobs = send_backlog(&mut simulation, author, blob_bytes);
        // A cell that was acked without being stored would be a loss.
        simulation.destroy(author);
        let cell_count = simulation.count_stored_cells(laptop).data_cells;

        let received_count = run_pruning_app(&mut simulation, laptop);

        assert_eq!(simulation.list_read_blobs(laptop), blobs, "{blob_bytes}");
        assert!(
            (cell_count..4 * cell_count).contains(&received_count),
            "blob_bytes={blob_bytes} cell_count={cell_count} received_count={received_count}"
        );
    }
}

/// Returns a laptop that has been online for 6 s, with `disk_bytes` for its backlog.
fn take_first_portion(blob_bytes: u32, disk_bytes: u64) -> (Simulation, DeviceHandle) {
    let mut simulation = Simulation::from_seed(3);
    let [author, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    send_backlog(&mut simulation, author, blob_bytes);
    simulation.set_disk_space(laptop, DiskSpace::Limited(disk_bytes));
    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(MINUTE / 10);
    (simulation, laptop)
}

#[test]
fn stores_no_further_portion_until_the_app_prunes() {
    let (mut simulation, laptop) = take_first_portion(5000, DISK_BYTES);
    let blob_count = simulation.list_inbox(laptop).len();

    simulation.run_for(4 * MINUTE);
    assert_eq!(simulation.list_inbox(laptop).len(), blob_count);

    simulation.prune(laptop);
    simulation.run_for(2 * MINUTE);
    assert!(simulation.list_inbox(laptop).len() > blob_count);
}

/// Bug 92.4. The first portion leaves blobs that fit.
#[test]
fn receives_a_backlog_that_fits_without_a_prune() {
    let (mut simulation, laptop) = take_first_portion(5000, DISK_BYTES * 7 / 4);

    simulation.run_for(2 * MINUTE);

    let state = simulation.get_sync_state(laptop);
    assert!(matches!(state, SyncState::Synced { .. }), "{state:?}");
}

#[test]
fn receives_the_backlog_of_two_authors_in_a_group_of_three() {
    let mut simulation = Simulation::from_seed(1);
    let [first, second, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let mut blobs = send_backlog(&mut simulation, first, 20_000);
    blobs.extend(send_backlog(&mut simulation, second, 100_000));

    run_pruning_app(&mut simulation, laptop);

    let mut read_blobs = simulation.list_read_blobs(laptop);
    read_blobs.sort();
    assert_eq!(read_blobs, blobs);
}

#[test]
fn receives_a_backlog_that_follows_a_deleted_blob() {
    let mut simulation = Simulation::from_seed(5);
    let [author, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let drafts = send_until_sent(&mut simulation, author, 1);
    let blobs = send_backlog(&mut simulation, author, 20_000);
    simulation.delete_blobs(author, &drafts);
    simulation.run_for(MINUTE);

    run_pruning_app(&mut simulation, laptop);

    assert_eq!(simulation.list_read_blobs(laptop), blobs);
}

#[test]
fn receives_a_backlog_whose_author_was_replaced() {
    let mut simulation = Simulation::from_seed(6);
    let [author, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let blobs = send_backlog(&mut simulation, author, 20_000);
    let successor = simulation.add_device(author);
    simulation.run_until(|simulation| simulation.list_inbox(successor) == blobs);
    simulation.remove_device(successor, author).unwrap();

    run_pruning_app(&mut simulation, laptop);

    assert_eq!(simulation.list_read_blobs(laptop), blobs);
}

/// It acks nothing in the mailbox of its original, so each pass has the earlier portions too.
#[test]
fn copy_receives_the_backlog_of_its_original() {
    for blob_bytes in [700, 20_000] {
        let mut simulation = Simulation::from_seed(2);
        let [author, original] = simulation.create_group();
        let backup = simulation.take_closed_backup(original);
        send_until_sent(&mut simulation, original, 1);
        simulation.run_until_converged();
        simulation.destroy(original);
        let blobs = send_backlog(&mut simulation, author, blob_bytes);
        simulation.set_presence(author, Presence::Asleep);
        let copy = simulation.restore_backup(&backup);
        simulation.set_disk_space(copy, DiskSpace::Limited(2 * DISK_BYTES));

        for _ in 0..4 {
            simulation.request_sync(copy);
            simulation.run_for(MINUTE);
        }

        assert_eq!(simulation.list_read_blobs(copy), blobs, "{blob_bytes}");
    }
}

#[test]
fn device_that_does_not_prune_has_a_prefix_and_room_for_a_send() {
    let mut simulation = Simulation::from_seed(3);
    let [author, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let blobs = send_backlog(&mut simulation, author, 20_000);
    simulation.set_disk_space(laptop, DiskSpace::Limited(DISK_BYTES));

    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(MINUTE / 10);

    let inbox = simulation.list_inbox(laptop).to_vec();
    assert!(inbox.len() > 20 && blobs.starts_with(&inbox), "{inbox:?}");
    assert_eq!(simulation.get_sync_state(laptop), SyncState::Draining);
    simulation.send_blobs(laptop, 1, 50_000);
}

#[test]
fn receives_a_backlog_that_follows_evicted_blobs() {
    let mut simulation = Simulation::from_seed(4);
    let [author, _holder, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let mut blobs = send_until_sent(&mut simulation, author, 3);
    simulation.run_sessions(35 * DAY, 35);
    assert_eq!(simulation.count_stored_cells(laptop).data_cells, 0);
    simulation.set_presence(author, Presence::Online);
    blobs.extend(send_backlog(&mut simulation, author, 20_000));

    run_pruning_app(&mut simulation, laptop);

    assert_eq!(simulation.list_read_blobs(laptop), blobs);
}

/// Bug 83.1. The answer arrives after the drain, and from its end.
#[test]
fn receives_evicted_blobs_that_exceed_the_free_space() {
    for (seed, blob_bytes) in (0..).zip([3000, 20_000, 100_000, 300_000]) {
        let mut simulation = Simulation::from_seed(seed);
        let [author, _holder, laptop] = simulation.create_group();
        simulation.set_presence(laptop, Presence::Asleep);
        let blobs = send_backlog(&mut simulation, author, blob_bytes);
        evict_copies(&mut simulation, laptop);

        run_pruning_app(&mut simulation, laptop);

        assert_eq!(simulation.list_read_blobs(laptop), blobs, "{blob_bytes}");
    }
}

/// The repair answers are in a later mailbox than the backlog, and exceed the free space too.
#[test]
fn receives_evicted_blobs_and_a_backlog_after_both_holders_were_replaced() {
    for (seed, blob_bytes) in (0..).zip([3000, 20_000, 100_000]) {
        let mut simulation = Simulation::from_seed(seed);
        let [author, holder, laptop] = simulation.create_group();
        simulation.set_presence(laptop, Presence::Asleep);
        let mut blobs = send_backlog(&mut simulation, author, blob_bytes);
        evict_copies(&mut simulation, laptop);
        blobs.extend(send_backlog(&mut simulation, author, blob_bytes));
        for device in [author, holder] {
            let successor = simulation.add_device(device);
            simulation.run_until(|simulation| simulation.list_inbox(successor) == blobs);
            simulation.run_for(MINUTE);
            simulation.remove_device(successor, device).unwrap();
        }

        run_pruning_app(&mut simulation, laptop);
        run_pruning_app(&mut simulation, laptop);

        assert_eq!(simulation.list_read_blobs(laptop), blobs, "{blob_bytes}");
    }
}

#[test]
fn prunes_its_portions_on_the_word_of_a_third_member_while_the_author_sleeps() {
    let mut simulation = Simulation::from_seed(7);
    let [author, _holder, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let blobs = send_backlog(&mut simulation, author, 20_000);
    simulation.set_presence(author, Presence::Asleep);

    run_pruning_app(&mut simulation, laptop);

    assert_eq!(simulation.list_read_blobs(laptop), blobs);
}

/// Bug 83.2. Every answer names a head that the laptop lacks, in a stream with two branches.
#[test]
fn prunes_its_portions_of_a_forked_stream() {
    let mut simulation = Simulation::from_seed(13);
    let [author, laptop] = simulation.create_group();
    let backup = simulation.take_closed_backup(author);
    simulation.set_presence(author, Presence::Asleep);
    let copy = simulation.restore_backup(&backup);
    simulation.set_presence(copy, Presence::Asleep);
    simulation.send_blobs(copy, 1, 100);
    simulation.set_presence(author, Presence::Online);
    send_until_sent(&mut simulation, author, 2);
    wake_and_converge(&mut simulation);
    simulation.set_presence(laptop, Presence::Asleep);
    let blobs = send_backlog(&mut simulation, author, 20_000);

    run_pruning_app(&mut simulation, laptop);

    assert!(simulation.list_read_blobs(laptop).ends_with(&blobs));
}

/// A token in the later mailbox must not replace the checkpoint of the undrained one.
#[test]
fn notices_the_loss_of_any_shard_between_two_portions() {
    for shard_index in 0..8 {
        let mut simulation = Simulation::from_seed(8);
        let [author, laptop] = simulation.create_group();
        simulation.set_presence(laptop, Presence::Asleep);
        let blobs = send_backlog(&mut simulation, author, 20_000);
        simulation.add_device(author);
        simulation.set_disk_space(laptop, DiskSpace::Limited(DISK_BYTES));
        simulation.run_short_sync(laptop, MINUTE);
        simulation.set_presence(author, Presence::Asleep);

        simulation.lose_relay_shards(1 << shard_index, ShardLoss::Everything);
        simulation.set_disk_space(laptop, DiskSpace::Available);
        simulation.run_short_sync(laptop, MINUTE);

        wake_and_converge(&mut simulation);
        assert_eq!(simulation.list_read_blobs(laptop), blobs);
    }
}

/// Returns a full, sleeping phone of a pair. Its mailbox has the acknowledgment of its 5 blobs, and a reply.
fn fill_sender_of_pair() -> (Simulation, DeviceHandle) {
    let mut simulation = Simulation::from_seed(9);
    let [phone, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    send_until_sent(&mut simulation, phone, 5);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.set_presence(laptop, Presence::Online);
    simulation.send_blobs(laptop, 1, 20_000);
    simulation.run_for(MINUTE);
    simulation.set_disk_space(phone, DiskSpace::Low);

    (simulation, phone)
}

/// Bug 73.2. The acknowledgment and the replies that do not fit arrive in one commit.
#[test]
fn sender_of_a_pair_prunes_after_a_pass_of_one_commit() {
    let (mut simulation, phone) = fill_sender_of_pair();

    simulation.run_short_sync(phone, MINUTE);

    assert_eq!(simulation.prune(phone), 5);
}

/// Bug 78.3.
#[test]
fn full_sender_prunes_after_relay_data_loss() {
    let (mut simulation, phone) = fill_sender_of_pair();
    simulation.wipe_relay();
    simulation.run_for(MINUTE);

    for _ in 0..3 {
        simulation.run_short_sync(phone, MINUTE);
    }

    assert_eq!(simulation.prune(phone), 5);
}

/// Returns how many blobs a full phone prunes that it has queued offline.
fn prune_queued_blobs(has_data_loss: bool) -> u64 {
    let mut simulation = Simulation::from_seed(9);
    let [phone, laptop] = simulation.create_group();
    simulation.set_presence(phone, Presence::Asleep);
    simulation.send_blobs(phone, 5, 100);
    if has_data_loss {
        simulation.wipe_relay();
    }
    simulation.send_blobs(laptop, 1, 20_000);
    simulation.run_for(MINUTE);
    simulation.set_disk_space(phone, DiskSpace::Low);
    for _ in 0..4 {
        simulation.run_short_sync(phone, MINUTE);
    }
    simulation.prune(phone)
}

#[test]
#[should_panic(expected = "known issue: 78.3")]
fn full_sender_prunes_blobs_that_were_not_sent_before_relay_data_loss() {
    assert_eq!(prune_queued_blobs(false), 5);
    assert_eq!(prune_queued_blobs(true), 5, "known issue: 78.3");
}

/// Bug 78.3. If the old peer has pruned the blobs, only the phone can give them to its successor.
#[test]
fn full_sender_prunes_after_its_peer_was_replaced() {
    let mut pruned_counts = Vec::new();
    for (is_acknowledged, is_pruned, has_left) in
        (0..8).map(|bits| (bits & 1 > 0, bits & 2 > 0, bits & 4 > 0))
    {
        let mut simulation = Simulation::from_seed(9);
        let [phone, laptop] = simulation.create_group();
        simulation.set_presence(laptop, Presence::Asleep);
        send_until_sent(&mut simulation, phone, 5);
        if !is_acknowledged {
            simulation.set_presence(phone, Presence::Asleep);
        }
        simulation.set_presence(laptop, Presence::Online);
        simulation.run_for(MINUTE);
        simulation.set_presence(phone, Presence::Asleep);
        simulation.send_blobs(laptop, 1, 20_000);
        if is_pruned {
            simulation.prune(laptop);
        }
        let successor = simulation.add_device(laptop);
        simulation.run_for(MINUTE);
        simulation.send_blobs(successor, 1, 20_000);
        if has_left {
            let change_id = simulation.request_departure(laptop, true).unwrap();
            simulation.wait_for_change(laptop, change_id).unwrap();
        } else {
            simulation.remove_device(successor, laptop).unwrap();
        }
        simulation.run_for(MINUTE);
        simulation.set_disk_space(phone, DiskSpace::Low);

        for _ in 0..4 {
            simulation.run_short_sync(phone, MINUTE);
        }

        pruned_counts.push(simulation.prune(phone));
    }
    assert_eq!(pruned_counts, [5; 8]);
}

#[test]
fn new_device_receives_a_backlog_that_follows_pruned_history() {
    let mut simulation = Simulation::from_seed(10);
    let [author, _holder] = simulation.create_group();
    send_until_sent(&mut simulation, author, 3);
    simulation.run_until_converged();
    for device in simulation.list_live_devices() {
        simulation.prune(device);
    }
    let laptop = simulation.add_dormant_device(author);
    let blobs = send_backlog(&mut simulation, author, 20_000);

    run_pruning_app(&mut simulation, laptop);

    assert_eq!(simulation.list_read_blobs(laptop), blobs);
}

/// Returns whether a laptop reads its backlog behind three lost blobs. The only other member is an earlier backup of
/// the author or of the holder. With `has_deletion`, that backup lacks a deletion that the laptop has.
fn read_behind_lost_blobs(blob_bytes: u32, restored_index: usize, has_deletion: bool) -> bool {
    let mut simulation = Simulation::from_seed(11);
    let [author, holder, laptop] = simulation.create_group();
    let backup = simulation.take_closed_backup([author, holder][restored_index]);
    if has_deletion {
        let drafts = send_until_sent(&mut simulation, author, 1);
        simulation.delete_blobs(author, &drafts);
        simulation.run_until_converged();
    }
    simulation.set_presence(laptop, Presence::Asleep);
    let lost_blobs = send_until_sent(&mut simulation, author, 3);
    evict_copies(&mut simulation, laptop);
    let blobs = send_backlog(&mut simulation, author, blob_bytes);
    simulation.destroy(author);
    simulation.destroy(holder);
    let copy = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    for device in [author, holder] {
        simulation.force_removal(copy, device);
    }

    run_pruning_app(&mut simulation, laptop);
    run_pruning_app(&mut simulation, laptop);

    simulation.list_lost_blobs(laptop) == lost_blobs
        && simulation.list_read_blobs(laptop).ends_with(&blobs)
}

/// Bug 48.1.
#[test]
fn receives_a_backlog_that_follows_lost_blobs() {
    for blob_bytes in [20_000, 700, 3000, 100_000] {
        for restored_index in [1, 0] {
            assert!(
                read_behind_lost_blobs(blob_bytes, restored_index, false),
                "blob_bytes={blob_bytes} restored_index={restored_index}"
            );
        }
    }
}

#[test]
fn receives_a_backlog_that_follows_a_deletion_and_lost_blobs() {
    assert!(read_behind_lost_blobs(20_000, 1, true));
    assert!(read_behind_lost_blobs(20_000, 0, true));
}

#[test]
fn passes_the_deletion_of_a_former_member_while_the_other_holder_sleeps() {
    let mut simulation = Simulation::from_seed(12);
    let [author, holder, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let drafts = send_until_sent(&mut simulation, author, 1);
    simulation.delete_blobs(author, &drafts);
    send_backlog(&mut simulation, author, 20_000);
    simulation.force_removal(holder, author);
    simulation.set_presence(holder, Presence::Asleep);

    run_pruning_app(&mut simulation, laptop);

    assert!(simulation.list_read_blobs(laptop).len() > 20);
}

/// Bug 31.4. The deletion has several cells, and follows blobs that do not fit.
/// The tablet acknowledges the blobs that follow each deletion, and that the full laptop drops.
#[test]
fn full_device_applies_the_deletion_of_a_former_member() {
    for has_left in [false, true] {
        let mut simulation = Simulation::from_seed(1);
        let [author, tablet, laptop] = simulation.create_group();
        let mut send_note = |index| simulation.try_replace_blobs(author, &[index; 6000], &[], true);
        let notes = Vec::from_iter((0..200).map(|index| send_note(index).unwrap()));
        simulation.run_until_converged();
        simulation.set_presence(laptop, Presence::Asleep);
        let mut blobs = simulation.send_blobs(author, 60, 6000);
        simulation.delete_blobs(author, &notes);
        simulation.run_for(MINUTE);
        blobs.extend(simulation.send_blobs(author, 2, 6000));
        simulation.delete_blobs(author, &[blobs.pop().unwrap()]);
        simulation.run_for(MINUTE);
        blobs.extend(simulation.send_blobs(author, 2, 6000));
        simulation.run_for(MINUTE);
        if has_left {
            let change_id = simulation.request_departure(author, true).unwrap();
            assert_eq!(simulation.wait_for_change(author, change_id), Ok(()));
        } else {
            simulation.force_removal(tablet, author);
        }
        simulation.run_for(MINUTE);
        simulation.set_presence(tablet, Presence::Asleep);

        simulation.set_disk_space(laptop, DiskSpace::Limited(DISK_BYTES));
        simulation.set_presence(laptop, Presence::Online);
        simulation.run_for(10 * MINUTE);

        assert_eq!(
            simulation.list_shown_blobs(laptop),
            blobs,
            "has_left={has_left}"
        );
    }
}

#[test]
fn device_that_retained_blobs_have_filled_gets_their_deletion() {
    for seed in 0..4 {
        let mut simulation = Simulation::from_seed(seed);
        let [author, laptop] = simulation.create_group();
        let mut send_note = |index| simulation.try_replace_blobs(author, &[index; 6000], &[], true);
        let notes = Vec::from_iter((0..200).map(|index| send_note(index).unwrap()));
        simulation.run_until_converged();
        simulation.set_presence(laptop, Presence::Asleep);
        let blobs = simulation.send_blobs(author, 60, 6000);
        simulation.delete_blobs(author, &notes);
        simulation.run_for(MINUTE);
        simulation.destroy(author);

        simulation.set_disk_space(laptop, DiskSpace::Limited(DISK_BYTES));
        simulation.set_presence(laptop, Presence::Online);
        simulation.run_for(10 * MINUTE);

        assert_eq!(simulation.list_shown_blobs(laptop), blobs, "seed={seed}");
    }
}
