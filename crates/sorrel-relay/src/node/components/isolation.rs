//! Keeps the components away from a shard while the store repairs it.

use sorrel_store::{ShardId, StoreError};

use super::Components;
use crate::node::context::Context;
use crate::node::sync::Purpose;

impl Components {
    /// Stops using `shard` until the store has repaired it. The node keeps its other votes.
    pub fn isolate_shard(&mut self, context: &mut Context, shard: ShardId) {
        context.store.start_repair(shard);
        context.corrupt_cells.isolated_shards.insert(shard);
        context.is_source[usize::from(shard.0)] = false;
        (self.pulls)
            .abort_pulls(|pull| pull.shard == shard && pull.purpose != Purpose::SourceCheck);
        self.subscriptions.check_leases(context);
        self.handoffs.restart_handoffs(shard);
        self.transfers.restart_transfer(shard);
    }

    pub(super) fn update_isolation(&mut self, context: &mut Context) -> Result<(), StoreError> {
        let faulty_shards = context.store.list_faulty_shards();
        for shard in context.corrupt_cells.isolated_shards.clone() {
            if !faulty_shards.contains(&shard) {
                self.transfers.restart_transfer(shard);
                context.end_isolation(shard)?;
            }
        }
        for shard in faulty_shards {
            self.isolate_shard(context, shard);
        }
        Ok(())
    }
}
