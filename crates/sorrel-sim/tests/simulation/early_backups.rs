//! Backups that were taken before their device had finished joining, or before any remaining member
//! was added.

use std::ops::Range;

use sorrel_sim::simulate::{Backup, DeviceHandle, MINUTE, Presence, Simulation};

use crate::{SMALL_BLOB_BYTES, has_synced, send_until_sent};

const SEEDS: Range<u64> = 0..10;

#[test]
fn backup_from_before_joining_fetches_blobs_that_only_its_adder_pruned() {
    for seed in SEEDS {
        let mut simulation = Simulation::from_seed(seed);
        let [adder, holder] = simulation.create_group();
        let original = simulation.add_device(adder);
        let backup = simulation.take_backup(original);
        simulation.run_until_converged();
        let mut blobs = simulation.send_blobs(adder, 3, SMALL_BLOB_BYTES);
        simulation.run_until_converged();
        simulation.prune(adder);
        assert!(!simulation.holds_blob(adder, blobs[0]) && simulation.holds_blob(holder, blobs[0]));
        simulation.destroy(original);

        let restored = simulation.restore_backup(&backup);
        blobs.extend(simulation.send_blobs(adder, 1, SMALL_BLOB_BYTES));
        simulation.run_until_converged();

        assert_eq!(simulation.list_inbox(restored), blobs, "seed={seed}");
    }
}

#[test]
fn backup_that_lost_no_blob_joins_without_waiting_for_a_sleeper() {
    for seed in SEEDS {
        let mut simulation = Simulation::from_seed(seed);
        let [adder, sleeper] = simulation.create_group();
        let history = simulation.send_blobs(adder, 3, SMALL_BLOB_BYTES);
        simulation.run_until_converged();
        simulation.prune(adder);
        assert!(!simulation.holds_blob(adder, history[0]));
        simulation.set_presence(sleeper, Presence::Asleep);
        let original = simulation.add_device(adder);
        let backup = simulation.take_backup(original);
        simulation.destroy(original);

        let restored = simulation.restore_backup(&backup);
        let blobs = simulation.send_blobs(adder, 1, SMALL_BLOB_BYTES);
        simulation.run_for(MINUTE);

        assert!(has_synced(&simulation, restored), "seed={seed}");
        assert_eq!(simulation.list_inbox(restored), blobs, "seed={seed}");
    }
}

/// Replaces `original` with `backup`, which does not know `member`, and lets it send and prune.
/// Requires that both have each other's blobs once `member` has sent another.
fn assert_recovery_after_next_blob(
    simulation: &mut Simulation,
    original: DeviceHandle,
    backup: &Backup,
    member: DeviceHandle,
) {
    simulation.run_until_converged();
    let mut member_blobs = simulation.send_blobs(member, 3, SMALL_BLOB_BYTES);
    let mut own_blobs = simulation.send_blobs(original, 3, SMALL_BLOB_BYTES);
    simulation.run_until_converged();
    simulation.assert_silence();
    simulation.destroy(original);

    let restored = simulation.restore_backup(backup);
    own_blobs.extend(send_until_sent(simulation, restored, 2));
    simulation.run_for(MINUTE);
    simulation.prune(restored);
    member_blobs.extend(simulation.send_blobs(member, 1, SMALL_BLOB_BYTES));
    simulation.run_until_converged();

    assert_eq!(simulation.list_inbox(restored), member_blobs);
    assert_eq!(simulation.list_inbox(member), own_blobs);
    simulation.assert_silence();
}

#[test]
fn backup_of_a_group_of_one_recovers_when_a_later_member_sends() {
    for seed in SEEDS {
        let mut simulation = Simulation::from_seed(seed);
        let [original] = simulation.create_group();
        let backup = simulation.take_backup(original);
        let member = simulation.add_device(original);
        assert_recovery_after_next_blob(&mut simulation, original, &backup, member);
    }
}

#[test]
fn backup_whose_only_peer_was_removed_recovers_when_a_later_member_sends() {
    for seed in SEEDS {
        let mut simulation = Simulation::from_seed(seed);
        let [original, removed] = simulation.create_group();
        let backup = simulation.take_backup(original);
        let member = simulation.add_device(removed);
        simulation.run_until_converged();
        simulation.destroy(removed);
        simulation.remove_device(member, removed);
        assert_recovery_after_next_blob(&mut simulation, original, &backup, member);
    }
}
