//! The order of a restored sender's blobs across its IDs.

use sorrel_simulator::device::{MINUTE, Presence, Simulation};

use crate::deferrals::describe_inbox;
use crate::{send_until_sent, wake_and_converge};

/// Only the first record of the copy's ID has the predecessor in its trailer, and the new device skips it.
#[test]
fn defers_the_blobs_of_an_earlier_id_before_the_first_blob_of_a_copy() {
    for seed in 0..4 {
        let mut simulation = Simulation::from_seed(seed);
        let [original, holder] = simulation.create_group();
        send_until_sent(&mut simulation, original, 3);
        simulation.run_until_converged();
        let backup = simulation.take_closed_backup(original);
        send_until_sent(&mut simulation, holder, 1);
        simulation.run_until_converged();
        simulation.destroy(original);
        let copy = simulation.restore_backup(&backup);
        simulation.run_for(MINUTE);
        simulation.force_removal(copy, original);
        send_until_sent(&mut simulation, copy, 1);
        simulation.run_until_converged();
        assert_eq!(simulation.prune(copy), 5);
        simulation.set_presence(holder, Presence::Asleep);

        let new_device = simulation.add_device(copy);
        send_until_sent(&mut simulation, copy, 1);
        simulation.run_for(MINUTE);

        assert_eq!(
            describe_inbox(&mut simulation, new_device),
            // The last entry is for the holder's blob, which blocks none.
            "deferred 1-3, deferred 1-1, blob 2, deferred 1-1"
        );
        wake_and_converge(&mut simulation);
        let inbox = describe_inbox(&mut simulation, new_device);
        assert_eq!(inbox.matches("backfill").count(), 5, "{inbox}");
    }
}
