//! Backups that were taken before their device had finished joining.

use std::ops::Range;

use sorrel_sim::simulate::{MINUTE, Presence, Simulation};

use crate::{SMALL_BLOB_BYTES, has_synced};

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
