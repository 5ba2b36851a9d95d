//! A check that convergence cannot make: with every member online, some peer always reveals a clone.

use rand::RngExt;
use rand::seq::IndexedRandom;
use sorrel_sync::SyncState;

use super::Schedule;
use crate::device::simulation::Presence;
use crate::engine::time::MINUTE;

impl Schedule {
    /// Requires that a connected, idle clone does not stay synced without a blob that its original sends
    /// while every other member sleeps.
    pub(super) fn check_idle_clone(&mut self) {
        let members = self.list_synced_devices();
        let (simulation, rng) = (&mut self.simulation, &mut self.rng);
        let devices = simulation.list_live_devices();
        let has_model_relay = simulation.relay.find_cluster().is_none();
        let Some(&original) = members.choose(rng).filter(|_| has_model_relay) else {
            return;
        };
        simulation.set_presences(&devices, Presence::Asleep);
        simulation.set_presence(original, Presence::Online);
        // The backup may then cover the first token of the original's process.
        simulation.send_blobs(original, rng.random_range(0..2), 100);
        simulation.run_for(2 * MINUTE);
        let backup = match rng.random() {
            true => simulation.take_backup(original),
            false => simulation.take_closed_backup(original),
        };
        let clone = simulation.restore_backup(&backup);
        self.copy_count += 1;
        simulation.run_for(MINUTE);
        let blob = simulation.send_blobs(original, 1, 100)[0];
        simulation.run_for(2 * MINUTE);
        if matches!(simulation.get_sync_state(clone), SyncState::Synced { .. })
            && !simulation.list_inbox(clone).contains(&blob)
        {
            simulation.fail(format_args!(
                "the idle {clone:?} is synced without {blob:?}"
            ));
        }
        simulation.stop_faults();
        simulation.run_until_converged_with_removals();
    }
}
