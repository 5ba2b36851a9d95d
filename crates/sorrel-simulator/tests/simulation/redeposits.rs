//! The last holder deposits copies again whose release has raised none of its watermarks.

use sorrel_simulator::device::{
    BlobId, DAY, DeviceHandle, MINUTE, Presence, RelayLimits, ShardLoss, Simulation,
};
use sorrel_sync::BlobState;

use crate::{
    build_simulation_with_quota, send_until_sent, upload_history_beside_pruner, wait_until_sent,
};

const QUOTA_CELLS: usize = 400;
pub const BACKLOG_QUOTA_CELLS: usize = 4000;

/// Lets `last_holder` run for 60 days, destroys it, and requires that `owner` then gets `expected`.
#[track_caller]
pub fn assert_redeposit(
    simulation: &mut Simulation,
    [last_holder, owner]: [DeviceHandle; 2],
    expected: &[BlobId],
) {
    simulation.set_presence(last_holder, Presence::Online);
    simulation.run_sessions(60 * DAY, 60);
    simulation.destroy(last_holder);
    simulation.set_presence(owner, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(owner), expected);
}

#[track_caller]
pub fn leave_group(simulation: &mut Simulation, device: DeviceHandle) {
    let change_id = simulation.request_departure(device, false).unwrap();
    simulation.wait_for_change(device, change_id).unwrap();
    simulation.destroy(device);
}

#[test]
fn deposits_a_copy_whose_prefix_it_has_released() {
    let mut simulation = build_simulation_with_quota(1, QUOTA_CELLS);
    let [author, holder, owner] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presence(owner, Presence::Asleep);
    simulation.inject_poison_cells(owner, 250);
    let blobs = simulation.send_blobs(author, 1, 200_000);
    wait_until_sent(&mut simulation, blobs[0]);
    simulation.set_presence(author, Presence::Asleep);
    assert!(simulation.get_relay_traffic().released_cells > 0);

    leave_group(&mut simulation, holder);

    assert_redeposit(&mut simulation, [author, owner], &blobs);
}

#[test]
fn deposits_copies_whose_release_was_never_confirmed() {
    let mut simulation = build_simulation_with_quota(2, QUOTA_CELLS);
    let [author, holder, owner] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presence(owner, Presence::Asleep);
    simulation.inject_poison_cells(owner, 310);
    let blobs = send_until_sent(&mut simulation, author, 10);
    simulation.run_until(|simulation| simulation.get_relay_traffic().released_cells > 0);
    simulation.set_presence(author, Presence::Asleep);

    leave_group(&mut simulation, holder);

    assert_redeposit(&mut simulation, [author, owner], &blobs);
}

#[test]
fn author_deposits_copies_that_custodians_have_released_while_it_was_dormant() {
    for do_custodians_leave in [true, false] {
        let mut simulation = Simulation::from_seed(3);
        let [author, owner, former_member, custodians @ ..]: [_; 5] = simulation.create_group();
        simulation.set_presences(&[owner, former_member], Presence::Asleep);
        simulation.set_presences(&custodians, Presence::Asleep);
        let blobs = send_until_sent(&mut simulation, author, 10);
        simulation.set_presence(author, Presence::Asleep);
        simulation.set_presences(&custodians, Presence::Online);
        simulation.run_for(MINUTE);
        // The author does not probe a sealed mailbox.
        simulation.force_removal(custodians[0], former_member);
        simulation.run_sessions(15 * DAY, 15);
        simulation.run_until(|simulation| simulation.count_stored_cells(owner).data_cells == 0);

        for custodian in custodians {
            match do_custodians_leave {
                true => leave_group(&mut simulation, custodian),
                false => simulation.destroy(custodian),
            }
        }

        assert_redeposit(&mut simulation, [author, owner], &blobs);
    }
}

#[test]
fn custodians_release_nothing_before_the_author_has_their_acknowledgment() {
    let mut simulation = Simulation::from_seed(4);
    let [author, owner, custodians @ ..]: [_; 4] = simulation.create_group();
    simulation.set_presence(owner, Presence::Asleep);
    for custodian in custodians {
        simulation.drop_updates(custodian, author);
    }
    send_until_sent(&mut simulation, author, 10);
    simulation.set_presence(author, Presence::Asleep);
    simulation.run_sessions(35 * DAY, 35);
    assert_eq!(simulation.count_stored_cells(owner).data_cells, 10);

    simulation.cancel_update_faults();
    simulation.run_sessions(35 * DAY, 35);
    assert_eq!(simulation.count_stored_cells(owner).data_cells, 0);
}

#[test]
fn deposits_nothing_after_the_removal_of_a_member_that_never_had_the_blobs() {
    let mut simulation = Simulation::from_seed(5);
    let [author, former_member, owner] = simulation.create_group();
    simulation.set_presences(&[former_member, owner], Presence::Asleep);
    send_until_sent(&mut simulation, author, 10);

    simulation.force_removal(author, former_member);
    simulation.run_sessions(60 * DAY, 60);

    assert_eq!(simulation.count_stored_cells(owner).data_cells, 10);
}

/// The last holder would have no room in that mailbox for the redeposit of a released copy.
#[test]
fn loses_no_sent_blob_beside_a_mailbox_that_another_member_keeps_full() {
    let mut simulation = build_simulation_with_quota(1, QUOTA_CELLS);
    let [author, holder, dormant_author, owner] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presences(&[author, holder, owner], Presence::Asleep);
    simulation.send_blobs(dormant_author, 1, 500_000);
    simulation.run_for(MINUTE);
    simulation.destroy(dormant_author);
    simulation.set_presences(&[author, holder], Presence::Online);
    let mut blobs = simulation.send_blobs(author, 1, 20_000);
    simulation.run_for(MINUTE);

    simulation.destroy(holder);
    simulation.run_sessions(60 * DAY, 60);

    blobs.retain(|&blob| simulation.get_blob_state(blob) >= BlobState::Sent);
    assert_redeposit(&mut simulation, [author, owner], &blobs);
}

/// The later blobs put the mailbox under pressure, under which the wiped device counts as a holder.
#[test]
fn releases_no_original_ahead_of_its_redeposit() {
    let mut simulation = build_simulation_with_quota(6, 4000);
    let [author, holder, owner] = simulation.create_group();
    simulation.set_presence(owner, Presence::Asleep);
    let blobs = simulation.send_blobs(author, 28, 100_000);
    simulation.run_for(MINUTE);
    simulation.start_handover(holder, None);
    simulation.run_until(|simulation| simulation.is_destroyed(holder));
    let mut later_blobs = simulation.send_blobs(author, 25, 100_000);
    simulation.run_sessions(7 * DAY, 7);

    later_blobs.extend(simulation.send_blobs(author, 8, 100_000));
    simulation.run_sessions(7 * DAY, 7);

    assert_eq!(simulation.get_relay_traffic().released_cells, 0);
    assert_redeposit(
        &mut simulation,
        [author, owner],
        &[blobs, later_blobs].concat(),
    );
}

/// Requires that the last holder repeats a finished redeposit after `lose_data`.
#[track_caller]
fn assert_redeposit_after_loss(lose_data: impl FnOnce(&mut Simulation)) {
    let mut simulation = Simulation::from_seed(7);
    let [author, holder, owner] = simulation.create_group();
    simulation.set_presence(owner, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 5);
    crate::evict_copies(&mut simulation, owner);
    leave_group(&mut simulation, holder);
    simulation.run_sessions(10 * DAY, 10);
    assert_eq!(simulation.count_stored_cells(owner).data_cells, 5);

    lose_data(&mut simulation);

    assert_redeposit(&mut simulation, [author, owner], &blobs);
}

#[test]
fn repeats_a_redeposit_after_the_relay_has_lost_everything() {
    assert_redeposit_after_loss(Simulation::wipe_relay);
}

#[test]
fn repeats_a_redeposit_after_a_loss_that_only_a_probe_reveals() {
    assert_redeposit_after_loss(Simulation::wipe_relay_unnoticed);
}

#[test]
fn repeats_a_redeposit_after_the_loss_of_any_shard() {
    for shard_index in 0..8 {
        assert_redeposit_after_loss(|simulation| {
            simulation.lose_relay_shards(1 << shard_index, ShardLoss::Everything)
        });
    }
}

#[test]
fn deposits_spared_copies_that_the_relay_has_lost() {
    let (mut simulation, [author, owner], blobs) = upload_history_beside_pruner(8);
    simulation.run_sessions(30 * DAY, 30);

    simulation.wipe_relay();

    assert_redeposit(&mut simulation, [author, owner], &blobs);
}

/// Sends blobs that use about 60% of [`BACKLOG_QUOTA_CELLS`], and lets the online members acknowledge them.
pub fn send_backlog(simulation: &mut Simulation, author: DeviceHandle) -> Vec<BlobId> {
    let blobs = simulation.send_blobs(author, 23, 100_000);
    wait_until_sent(simulation, blobs[22]);
    simulation.run_for(MINUTE);
    blobs
}

#[test]
fn deposits_released_copies_before_presumably_released_ones() {
    for should_swap_authors in [false, true] {
        let mut simulation = build_simulation_with_quota(9, BACKLOG_QUOTA_CELLS);
        let [mut author, mut former_member, owner] = simulation.create_group();
        if should_swap_authors {
            std::mem::swap(&mut author, &mut former_member);
        }
        simulation.set_presence(owner, Presence::Asleep);
        let released_blobs = send_backlog(&mut simulation, former_member);
        crate::evict_copies(&mut simulation, owner);
        let intact_blobs = send_backlog(&mut simulation, author);

        leave_group(&mut simulation, former_member);

        let expected = [intact_blobs, released_blobs].concat();
        assert_redeposit(&mut simulation, [author, owner], &expected);
    }
}

#[test]
fn deposits_the_copies_of_a_removed_author_before_its_own_presumably_released_ones() {
    for should_swap_authors in [false, true] {
        let mut simulation = build_simulation_with_quota(10, 2 * BACKLOG_QUOTA_CELLS);
        let [mut author, mut former_member, owner] = simulation.create_group();
        if should_swap_authors {
            std::mem::swap(&mut author, &mut former_member);
        }
        simulation.set_presence(owner, Presence::Asleep);
        let released_blobs = send_backlog(&mut simulation, former_member);
        let intact_blobs = send_backlog(&mut simulation, author);
        simulation.set_presence(author, Presence::Asleep);
        // No status tells `author` of the release.
        simulation.drop_updates(former_member, author);
        let cell_count = simulation.count_stored_cells(owner).data_cells;
        while simulation.count_stored_cells(owner).data_cells > cell_count / 2 {
            simulation.run_sessions(DAY, 1);
        }
        simulation.destroy(former_member);
        simulation.set_relay_limits(RelayLimits {
            mailbox_quota_cells: BACKLOG_QUOTA_CELLS,
            ..RelayLimits::default()
        });

        simulation.set_presence(author, Presence::Online);
        simulation.force_removal(author, former_member);

        let expected = [intact_blobs, released_blobs].concat();
        assert_redeposit(&mut simulation, [author, owner], &expected);
    }
}

#[test]
fn uploads_each_blob_once_after_relay_data_loss() {
    for does_holder_leave in [true, false] {
        for lose_data in [Simulation::wipe_relay, Simulation::wipe_relay_unnoticed] {
            let mut simulation = build_simulation_with_quota(11, BACKLOG_QUOTA_CELLS);
            let [author, holder, owner] = simulation.create_group();
            simulation.set_presence(owner, Presence::Asleep);
            let blobs = send_backlog(&mut simulation, author);
            let expected_count = simulation.count_stored_cells(owner).data_cells;
            match does_holder_leave {
                true => leave_group(&mut simulation, holder),
                false => {
                    simulation.start_handover(holder, None);
                    simulation.run_until(|simulation| simulation.is_destroyed(holder));
                }
            }
            simulation.run_sessions(10 * DAY, 10);

            lose_data(&mut simulation);
            simulation.run_sessions(10 * DAY, 10);

            let cell_count = simulation.count_stored_cells(owner).data_cells;
            assert_eq!(cell_count, expected_count);
            assert_redeposit(&mut simulation, [author, owner], &blobs);
        }
    }
}

#[test]
fn deposits_copies_that_custodians_have_released_from_the_current_mailbox() {
    let mut simulation = Simulation::from_seed(12);
    let [author, owner, custodians @ ..]: [_; 4] = simulation.create_group();
    simulation.set_presence(owner, Presence::Asleep);
    simulation.set_presences(&custodians, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 10);
    simulation.wipe_relay_unnoticed();
    simulation.run_sessions(5 * DAY, 5);
    simulation.set_presence(author, Presence::Asleep);
    simulation.set_presences(&custodians, Presence::Online);
    simulation.run_sessions(15 * DAY, 15);
    assert_eq!(simulation.count_stored_cells(owner).data_cells, 10);
    simulation.run_until(|simulation| simulation.count_stored_cells(owner).data_cells == 0);

    for custodian in custodians {
        simulation.destroy(custodian);
    }

    assert_redeposit(&mut simulation, [author, owner], &blobs);
}

/// Returns the author, the dormant pruner and the dormant new member, and the pruned blobs.
fn add_owner_after_pruning(simulation: &mut Simulation) -> ([DeviceHandle; 3], Vec<BlobId>) {
    let [author, pruner] = simulation.create_group();
    // Without the acknowledgment, the author uploads its history for the owner.
    simulation.drop_updates(pruner, author);
    let blobs = send_backlog(simulation, author);
    assert_eq!(simulation.prune(pruner), 23);
    simulation.set_presence(pruner, Presence::Asleep);
    simulation.cancel_update_faults();
    let owner = simulation.add_dormant_device(author);
    ([author, pruner, owner], blobs)
}

#[test]
fn deposits_pruned_history_whose_upload_a_status_has_ended() {
    let mut simulation = Simulation::from_seed(13);
    let ([author, pruner, owner], blobs) = add_owner_after_pruning(&mut simulation);

    simulation.set_presence(pruner, Presence::Online);

    assert_redeposit(&mut simulation, [author, owner], &blobs);
}

#[test]
fn deposits_released_copies_before_spared_ones() {
    let mut simulation = build_simulation_with_quota(13, 2 * BACKLOG_QUOTA_CELLS);
    let ([author, pruner, owner], spared_blobs) = add_owner_after_pruning(&mut simulation);
    simulation.run_for(MINUTE);
    simulation.set_presence(pruner, Presence::Online);
    let released_blobs = send_backlog(&mut simulation, author);
    let cell_count = simulation.count_stored_cells(owner).data_cells;
    simulation.run_sessions(30 * DAY, 30);
    let spared_count = simulation.count_stored_cells(owner).data_cells;
    assert_eq!(spared_count, cell_count / 2);
    simulation.set_relay_limits(RelayLimits {
        mailbox_quota_cells: BACKLOG_QUOTA_CELLS,
        ..RelayLimits::default()
    });

    leave_group(&mut simulation, pruner);

    let expected = [spared_blobs, released_blobs].concat();
    assert_redeposit(&mut simulation, [author, owner], &expected);
}

#[test]
fn restored_author_releases_no_original_ahead_of_its_redeposit() {
    let mut simulation = build_simulation_with_quota(14, BACKLOG_QUOTA_CELLS);
    let [author, holder, owner] = simulation.create_group();
    simulation.set_presence(owner, Presence::Asleep);
    let mut blobs = send_backlog(&mut simulation, author);
    simulation.start_handover(holder, None);
    simulation.run_until(|simulation| simulation.is_destroyed(holder));
    let backup = simulation.take_backup(author);
    blobs.extend(send_until_sent(&mut simulation, author, 1));
    simulation.run_for(MINUTE);
    simulation.destroy(author);
    let restored = crate::restore_copy(&mut simulation, &backup);
    simulation.run_for(MINUTE);

    let later_blobs = send_backlog(&mut simulation, restored);

    let expected = [blobs, later_blobs].concat();
    assert_redeposit(&mut simulation, [restored, owner], &expected);
}

#[test]
fn repeats_a_redeposit_after_a_second_loss_that_only_a_probe_reveals() {
    assert_redeposit_after_loss(|simulation| {
        let owner = *simulation.list_live_devices().last().unwrap();
        let cell_counts = [(); 2].map(|()| {
            simulation.wipe_relay_unnoticed();
            simulation.run_sessions(30 * DAY, 30);
            simulation.count_stored_cells(owner).data_cells
        });
        assert_eq!(cell_counts, [5, 5]);
    });
}

#[test]
fn deposits_a_released_prefix_before_the_intact_copies_of_a_removed_author() {
    let mut simulation = build_simulation_with_quota(15, QUOTA_CELLS);
    let [author, holder, owner] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.set_presence(owner, Presence::Asleep);
    let [intact_blob, released_blob] = [holder, author].map(|sender| {
        let blob = simulation.send_blobs(sender, 1, 240_000)[0];
        wait_until_sent(&mut simulation, blob);
        blob
    });
    simulation.set_presence(author, Presence::Asleep);
    assert!(simulation.get_relay_traffic().released_cells > 0);
    leave_group(&mut simulation, holder);

    simulation.set_presence(author, Presence::Online);
    simulation.run_sessions(60 * DAY, 60);
    simulation.destroy(author);
    simulation.set_presence(owner, Presence::Online);
    simulation.run_for(MINUTE);

    assert!(simulation.holds_blob(owner, intact_blob));
    assert!(simulation.holds_blob(owner, released_blob));
}

/// Returns two dormant holders of two evicted blobs, a running member that has only the second, and a
/// dormant member that has neither. Also returns the second blob.
fn evict_blob_behind_gap() -> (Simulation, [DeviceHandle; 4], BlobId) {
    let mut simulation = Simulation::from_seed(17);
    let devices @ [author, holder, last_holder, owner] = simulation.create_group();
    simulation.set_presences(&[last_holder, owner], Presence::Asleep);
    send_until_sent(&mut simulation, author, 1);
    crate::evict_copies(&mut simulation, last_holder);
    let blob = send_until_sent(&mut simulation, author, 1)[0];
    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.run_short_sync(last_holder, MINUTE);
    for device in [author, holder] {
        simulation.drop_updates(device, last_holder);
        simulation.set_presence(device, Presence::Online);
    }
    crate::evict_copies(&mut simulation, owner);
    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.cancel_update_faults();
    simulation.set_presence(last_holder, Presence::Online);
    crate::assert_waiting(&mut simulation, last_holder, 1);
    assert!(simulation.holds_blob(last_holder, blob));
    (simulation, devices, blob)
}

#[test]
fn deposits_a_blob_that_it_holds_behind_a_gap() {
    for are_holders_removed in [false, true] {
        let (mut simulation, [holders @ .., last_holder, owner], blob) = evict_blob_behind_gap();
        for holder in holders {
            simulation.destroy(holder);
            if are_holders_removed {
                simulation.force_removal(last_holder, holder);
            }
        }

        assert_redeposit(&mut simulation, [last_holder, owner], &[]);

        assert!(simulation.holds_blob(owner, blob));
    }
}

#[test]
fn releases_a_blob_that_it_has_deposited_behind_a_gap_once_a_holder_returns() {
    let (mut simulation, [_, holder, _, owner], _) = evict_blob_behind_gap();
    simulation.run_sessions(60 * DAY, 60);
    assert_eq!(simulation.count_stored_cells(owner).data_cells, 1);

    simulation.set_presence(holder, Presence::Online);

    crate::evict_copies(&mut simulation, owner);
}

#[test]
fn resumes_a_paused_redeposit_when_a_probe_misses_its_originals() {
    let mut simulation = Simulation::from_seed(16);
    let [author, holder, owner] = simulation.create_group();
    simulation.set_presence(owner, Presence::Asleep);
    let mut blobs = send_until_sent(&mut simulation, author, 10);
    simulation.run_for(MINUTE);
    simulation.destroy(holder);
    // `holder` counts as silent only while it owes an acknowledgment.
    blobs.extend(send_until_sent(&mut simulation, author, 1));
    simulation.wipe_relay_unnoticed();
    simulation.run_sessions(5 * DAY, 5);
    assert_eq!(simulation.count_stored_cells(owner).data_cells, 11);
    // `holder` becomes unreliable before `author` has released anything.
    simulation.set_presence(author, Presence::Asleep);
    simulation.run_for(30 * DAY);

    simulation.wipe_relay_unnoticed();

    assert_redeposit(&mut simulation, [author, owner], &blobs);
}
