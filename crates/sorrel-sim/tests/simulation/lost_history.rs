//! A new device whose history has no reachable holder still gets the blobs that were sent to it.

use sorrel_sim::simulate::{Backup, BlobId, DAY, DeviceHandle, HOUR, MINUTE, Presence, Simulation};

use crate::{has_synced, send_until_sent};

/// `new_device` is asleep, and its mailbox has `later_blobs`. `author` and `holder` have `history`.
struct Scenario {
    simulation: Simulation,
    /// `author`, `holder` and `new_device`.
    devices: [DeviceHandle; 3],
    history: Vec<BlobId>,
    later_blobs: Vec<BlobId>,
}

fn build_scenario() -> Scenario {
    let mut simulation = Simulation::from_seed(1);
    let [author, holder] = simulation.create_group();
    let history = send_until_sent(&mut simulation, author, 5);
    simulation.run_until_converged();
    let new_device = simulation.add_device(author);
    simulation.set_presence(new_device, Presence::Asleep);
    let mut later_blobs = simulation.send_blobs(author, 2, 10_000);
    later_blobs.extend(send_until_sent(&mut simulation, author, 3));
    simulation.run_for(MINUTE);
    Scenario {
        simulation,
        devices: [author, holder, new_device],
        history,
        later_blobs,
    }
}

#[test]
fn skips_history_once_its_lost_holders_are_removed_and_passes_later_blobs_on() {
    let Scenario {
        mut simulation,
        devices: [author, holder, new_device],
        later_blobs,
        ..
    } = build_scenario();
    simulation.destroy(author);
    simulation.destroy(holder);
    simulation.set_presence(new_device, Presence::Online);
    for lost_device in [author, holder] {
        simulation.run_for(MINUTE);
        assert_eq!(simulation.list_inbox(new_device), []);
        simulation.remove_device(new_device, lost_device);
    }
    simulation.run_for(MINUTE);
    let next_device = simulation.add_device(new_device);
    simulation.run_for(MINUTE);

    for device in [new_device, next_device] {
        assert_eq!(simulation.list_inbox(device), later_blobs);
        assert!(has_synced(&simulation, device));
        assert_eq!(simulation.get_status(device).missing_count, 0);
    }
    simulation.assert_silence();
}

#[test]
fn waits_for_history_whose_holders_sleep_for_eighteen_months() {
    let Scenario {
        mut simulation,
        devices: [author, holder, new_device],
        history,
        later_blobs,
    } = build_scenario();
    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_sessions(548 * DAY, 40);
    assert_eq!(simulation.list_inbox(new_device), []);
    assert!(!has_synced(&simulation, new_device));
    assert_eq!(simulation.get_status(new_device).missing_count, 5);

    simulation.set_presences(&[author, holder], Presence::Online);
    simulation.run_until_converged();
    assert_eq!(
        simulation.list_inbox(new_device),
        [history, later_blobs].concat()
    );
}

#[test]
fn does_not_skip_history_after_clock_jump() {
    let Scenario {
        mut simulation,
        devices: [author, holder, new_device],
        history,
        later_blobs,
    } = build_scenario();
    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.set_clock_offset(new_device, (365 * DAY).as_millis() as i64);
    simulation.run_for(HOUR);

    simulation.set_presences(&[author, holder], Presence::Online);
    simulation.run_until_converged();
    assert_eq!(
        simulation.list_inbox(new_device),
        [history, later_blobs].concat()
    );
}

#[test]
fn never_skips_evicted_blob_that_was_sent_to_the_new_device() {
    let Scenario {
        mut simulation,
        devices: [author, holder, new_device],
        history,
        mut later_blobs,
    } = build_scenario();
    simulation.run_sessions(21 * DAY, 21);
    assert_eq!(simulation.count_stored_cells(new_device).data_cells, 0);
    later_blobs.extend(send_until_sent(&mut simulation, author, 2));
    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_sessions(40 * DAY, 40);

    simulation.set_presences(&[author, holder], Presence::Online);
    simulation.run_until_converged();
    assert_eq!(
        simulation.list_inbox(new_device),
        [history, later_blobs].concat()
    );
}

/// `new_device` has skipped `history`, because `restored_author` answered that it lacks it.
struct RestoreScenario {
    simulation: Simulation,
    /// `restored_author` and `new_device`.
    devices: [DeviceHandle; 2],
    /// Backups of the author from before and after `history`.
    backups: [Backup; 2],
    history: Vec<BlobId>,
    expected_blobs: Vec<BlobId>,
}

fn build_restore_scenario(history_blob_bytes: u32) -> RestoreScenario {
    let mut simulation = Simulation::from_seed(2);
    let [author, holder] = simulation.create_group();
    let old_backup = simulation.take_backup(author);
    let history = simulation.send_blobs(author, 5, history_blob_bytes);
    simulation.run_until_converged();
    let new_device = simulation.add_device(author);
    simulation.set_presence(new_device, Presence::Asleep);
    let expected_blobs = send_until_sent(&mut simulation, author, 2);
    let new_backup = simulation.take_backup(author);
    simulation.destroy(author);
    simulation.destroy(holder);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.remove_device(new_device, holder);
    let restored_author = simulation.restore_backup(&old_backup);
    simulation.run_sessions(4 * DAY, 4);
    assert_eq!(simulation.list_inbox(new_device), expected_blobs);
    RestoreScenario {
        simulation,
        devices: [restored_author, new_device],
        backups: [old_backup, new_backup],
        history,
        expected_blobs,
    }
}

#[test]
fn delivers_blobs_of_restored_author_that_reuse_skipped_sequence_numbers() {
    let RestoreScenario {
        mut simulation,
        devices: [restored_author, new_device],
        mut expected_blobs,
        ..
    } = build_restore_scenario(200);
    for blob_count in [1, 8] {
        expected_blobs.extend(send_until_sent(
            &mut simulation,
            restored_author,
            blob_count,
        ));
        simulation.run_for(MINUTE);
        assert_eq!(simulation.list_inbox(new_device), expected_blobs);
    }
}

#[test]
fn delivers_blobs_that_reuse_skipped_sequence_numbers_before_the_restore_is_detected() {
    // The new branch ends above, at and below the last skipped sequence number.
    for blob_count in [9, 5, 3] {
        let RestoreScenario {
            mut simulation,
            devices: [restored_author, new_device],
            backups: [old_backup, _],
            mut expected_blobs,
            ..
        } = build_restore_scenario(200);
        simulation.destroy(restored_author);
        let restored_author = simulation.restore_backup(&old_backup);
        expected_blobs.extend(simulation.send_blobs(restored_author, blob_count, 200));
        // `old_backup` knows no remaining member, so one must write to it.
        send_until_sent(&mut simulation, new_device, 1);
        simulation.run_sessions(4 * DAY, 4);
        assert_eq!(simulation.list_inbox(new_device), expected_blobs);
    }
}

#[test]
fn shows_no_unsent_blob_of_another_branch_below_the_end_of_the_history() {
    let mut simulation = Simulation::from_seed(3);
    let [author, witness, member] = simulation.create_group();
    let backup = simulation.take_backup(author);
    simulation.set_presence(witness, Presence::Asleep);
    simulation.drop_updates(author, member);
    let unsent_blobs = simulation.send_blobs(author, 3, 200);
    simulation.run_for(MINUTE);
    simulation.destroy(author);
    simulation.damage_cell(witness, unsent_blobs[0]);
    simulation.cancel_update_faults();

    let restored = simulation.restore_backup(&backup);
    let history = send_until_sent(&mut simulation, restored, 2);
    simulation.set_presence(witness, Presence::Online);
    simulation.run_for(MINUTE);
    let new_device = simulation.add_device(restored);
    simulation.run_for(HOUR);
    assert_eq!(simulation.list_inbox(new_device), history);
}

#[test]
fn shows_no_skipped_blob_when_a_holder_returns_after_its_author_was_restored() {
    // The larger history needs two repair windows.
    for history_blob_bytes in [200, 2 << 20] {
        let RestoreScenario {
            mut simulation,
            devices: [restored_author, new_device],
            backups: [_, new_backup],
            history,
            mut expected_blobs,
        } = build_restore_scenario(history_blob_bytes);
        assert_eq!(simulation.prune(new_device), 0);
        simulation.restart(new_device);
        simulation.destroy(restored_author);

        let holder = simulation.restore_backup(&new_backup);
        expected_blobs.extend(send_until_sent(&mut simulation, holder, 2));
        simulation.run_until_converged();
        assert_eq!(simulation.list_inbox(new_device), expected_blobs);
        assert!(simulation.holds_blob(new_device, history[0]));
    }
}
