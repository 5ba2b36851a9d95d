//! Copies that keep their storage's instance ID, so that only tokens reveal them.

#![expect(clippy::duplicate_mod, reason = "`restore_copy` differs")]

#[path = "copies.rs"]
mod copies;
#[path = "restores.rs"]
mod restores;

use std::time::Duration;

use sorrel_simulator::device::{
    Backup, BlobId, DeviceHandle, FaultRates, MINUTE, Presence, SECOND, Simulation,
};
use sorrel_sync::SyncState;

use crate::{
    SMALL_BLOB_BYTES, list_sorted_inbox, send_until_sent, wait_until_sent, wake_and_converge,
};

fn restore_copy(simulation: &mut Simulation, backup: &Backup) -> DeviceHandle {
    simulation.restore_snapshot(backup)
}

/// Returns two suspended snapshots of one process that has a token session, and their peer.
fn clone_running_process(seed: u64) -> (Simulation, [DeviceHandle; 2], DeviceHandle) {
    let [(mut simulation, [original, peer]), (replay, _)] = [(); 2].map(|()| {
        let mut simulation = Simulation::from_seed(seed);
        let devices @ [original, _] = simulation.create_group();
        simulation.run_until_converged();
        simulation.set_presence(original, Presence::Asleep);
        (simulation, devices)
    });
    let clone = simulation.clone_process(original, replay);
    (simulation, [original, clone], peer)
}

/// Resumes two snapshots `interval` apart. Each sends a blob while their peer sleeps.
fn send_from_both_snapshots(
    seed: u64,
    interval: Duration,
) -> (Simulation, [DeviceHandle; 3], [BlobId; 2]) {
    let (mut simulation, clones, peer) = clone_running_process(seed);
    simulation.set_presence(peer, Presence::Asleep);
    let blobs = clones.map(|clone| {
        let blob = simulation.send_blobs(clone, 1, SMALL_BLOB_BYTES)[0];
        simulation.set_presence(clone, Presence::Online);
        simulation.run_for(interval);
        blob
    });
    simulation.run_for(10 * MINUTE);
    for (clone, blob) in clones.into_iter().zip(blobs) {
        wait_until_sent(&mut simulation, blob);
        simulation.request_sync(clone);
    }
    simulation.run_for(MINUTE);
    (simulation, [clones[0], clones[1], peer], blobs)
}

#[test]
fn running_snapshots_that_resume_a_second_apart_are_synced_with_each_others_blobs() {
    for seed in 0..8 {
        let (mut simulation, [first, second, _], blobs) = send_from_both_snapshots(seed, SECOND);
        for clone in [first, second] {
            crate::wait_until_synced(&mut simulation, clone);
        }
        assert_eq!(simulation.list_inbox(first), [blobs[1]], "seed={seed}");
        assert_eq!(simulation.list_inbox(second), [blobs[0]], "seed={seed}");
    }
}

/// They make equal numbers of commits so only the sessions of their connections tell their tokens apart.
#[test]
fn running_snapshots_that_resume_together_are_not_falsely_synced() {
    let (simulation, [first, second, _], blobs) = send_from_both_snapshots(0, Duration::ZERO);
    for (clone, blob) in [(first, blobs[1]), (second, blobs[0])] {
        let is_synced = matches!(simulation.get_sync_state(clone), SyncState::Synced { .. });
        assert!(
            !is_synced || simulation.list_inbox(clone) == [blob],
            "{clone:?} is synced without {blob:?}"
        );
    }
}

#[test]
fn running_snapshots_that_resume_together_get_each_others_blobs_from_their_peer() {
    for seed in 0..8 {
        let (mut simulation, [first, second, peer], blobs) =
            send_from_both_snapshots(seed, Duration::ZERO);
        wake_and_converge(&mut simulation);
        assert_eq!(simulation.list_inbox(first), [blobs[1]], "seed={seed}");
        assert_eq!(simulation.list_inbox(second), [blobs[0]], "seed={seed}");
        assert_eq!(list_sorted_inbox(&simulation, peer), blobs, "seed={seed}");
    }
}

#[test]
fn running_snapshots_get_every_blob_although_each_acks_cells_that_the_other_misses() {
    for seed in 0..20 {
        let (mut simulation, clones, peer) = clone_running_process(seed);
        simulation.set_fault_rates(FaultRates {
            late_push: 0.7,
            lost_ack: 0.2,
            duplicate_request: 0.2,
            ..FaultRates::default()
        });
        simulation.set_presences(&clones, Presence::Online);
        let blobs = [(); 10].map(|()| send_until_sent(&mut simulation, peer, 1)[0]);
        assert!(simulation.run_until_converged_with_removals());
        for clone in clones {
            assert_eq!(simulation.list_inbox(clone), blobs, "seed={seed}");
        }
    }
}
