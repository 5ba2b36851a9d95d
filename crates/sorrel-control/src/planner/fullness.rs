//! The sizes of the shards, and how many more bytes each node has room for.

use std::collections::BTreeMap;

use sorrel_relay::NodeStatus;
use sorrel_relay::map::ClusterMap;
use sorrel_relay::message::SpaceLevel;
use sorrel_store::ShardId;
use sorrel_wire::CELL_BYTES;
use sorrel_wire::frame::NodeId;

/// A fuller node gives shards to those with room. It is below the watermark, so that the moves end
/// before any write is refused.
pub const MAX_KEPT_PERCENT: u8 = 75;

/// A move for balance, zones or fullness fills its target at most this far. The gap keeps a shard from
/// moving back.
pub const MAX_RECEIVED_PERCENT: u8 = 70;

/// The limit for a replica that must leave its node and fits nowhere else. At the watermark, the target
/// would cancel the move.
pub const MAX_EVACUATION_PERCENT: u8 = 79;

/// The space of one node under a plan. The default is unlimited.
#[derive(Default)]
pub struct NodeSpace {
    /// The used and the total bytes of its disk, and of its capacity.
    limits: Vec<(i128, i128)>,
    /// The growth once all moves have ended.
    final_growth_bytes: i128,
    /// The growth if every shard arrives before any is deleted.
    peak_growth_bytes: i128,
}

impl NodeSpace {
    /// `shards` has the size of each shard that the node holds once the moves in progress have ended.
    pub fn new(status: &NodeStatus, shards: impl Iterator<Item = (ShardId, u64)>) -> Self {
        let cell_bytes = count_bytes(status.cell_count);
        // With `disk_bytes=0` and `available_bytes=0`, a full disk would count as unlimited.
        let min_disk_bytes = u64::from(status.space_level == SpaceLevel::Full);
        let disk_bytes = i128::from(status.disk_bytes.max(min_disk_bytes));
        let mut limits = vec![(disk_bytes, disk_bytes + i128::from(status.available_bytes))];
        let details = &status.details;
        let (mut final_bytes, mut missing_bytes) = (0, 0);
        for (shard, cell_count) in shards {
            let stored_count = details.shard_cell_counts.get(&shard).copied();
            final_bytes += count_bytes(cell_count);
            missing_bytes += count_bytes(cell_count.saturating_sub(stored_count.unwrap_or(0)));
        }
        limits.extend((details.capacity_cells).map(|count| (cell_bytes, count_bytes(count))));
        let shard_counts = details.shard_cell_counts.values();
        let imported_bytes = cell_bytes - shard_counts.copied().map(count_bytes).sum::<i128>();
        Self {
            limits,
            final_growth_bytes: final_bytes - cell_bytes,
            peak_growth_bytes: missing_bytes - imported_bytes.clamp(0, missing_bytes),
        }
    }

    /// Returns whether `cell_count` further cells fill it to at most `percent` at any time.
    pub fn has_room(&self, cell_count: u64, percent: u8) -> bool {
        let growth_bytes = self.peak_growth_bytes + count_bytes(cell_count);
        (self.limits.iter())
            .all(|(used, total)| (used + growth_bytes) * 100 <= total * i128::from(percent))
    }

    /// Returns whether it would end above [`MAX_KEPT_PERCENT`] without `removed_count` cells. Like
    /// [`NodeStatus::used_percent`], it rounds down.
    pub fn is_overfull(&self, removed_count: u64) -> bool {
        let growth_bytes = self.final_growth_bytes - count_bytes(removed_count);
        self.limits.iter().any(|(used, total)| {
            *total > 0 && (used + growth_bytes) * 100 / total > i128::from(MAX_KEPT_PERCENT)
        })
    }

    /// Accounts for a shard that the plan adds or removes. `is_stored` if the node has it already.
    pub fn record_shard(&mut self, cell_count: u64, is_added: bool, is_stored: bool) {
        let growth_bytes = count_bytes(cell_count) * if is_added { 1 } else { -1 };
        self.final_growth_bytes += growth_bytes;
        if !is_stored {
            self.peak_growth_bytes += growth_bytes;
        }
    }
}

/// Returns the cells of each shard: the most that a holder reports. If none does, it counts as one of its
/// sources' mean shards.
pub fn list_shard_cell_counts(
    map: &ClusterMap,
    statuses: &BTreeMap<NodeId, NodeStatus>,
) -> Vec<u64> {
    let counts = map.list_shards().map(|(shard, entry)| {
        let list_statuses = || entry.list_sources().filter_map(|id| statuses.get(&id));
        let reported =
            list_statuses().filter_map(|status| status.details.shard_cell_counts.get(&shard));
        (reported.copied().max())
            .or_else(|| list_statuses().map(estimate_shard_cells).max())
            .unwrap_or(0)
    });
    counts.collect()
}

fn estimate_shard_cells(status: &NodeStatus) -> u64 {
    status.cell_count / status.shard_count.max(1) as u64
}

fn count_bytes(cell_count: u64) -> i128 {
    i128::from(cell_count) * CELL_BYTES as i128
}
