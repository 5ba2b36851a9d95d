//! The mailbox quota and the node watermark.
//!
//! Devices free space by exchanging cells, so a node that refused everything above its watermark
//! could never empty itself. The space above the watermark is therefore a reserve for nearly empty
//! mailboxes, which are those whose owners are online.

use sorrel_store::{ShardId, Summary, Usage};
use sorrel_wire::frame::NodeId;
use sorrel_wire::mailbox::MAX_BATCH_CELLS;

use super::Context;
use crate::message::SpaceLevel;

const WATERMARK_PERCENT: u8 = 80;
const CRITICAL_PERCENT: u8 = 90;

/// Repair may exceed `capacity_cells`, because reserved writes do, and because the other replicas
/// accept appends while a full one restarts.
const MAX_REPAIR_PERCENT: u128 = 110;

/// A node at the critical level has space to catch up if it lacks at most this fraction of its cells.
const MISSING_CELLS_DIVISOR: u64 = 5;

/// A restarted node that lacks at most this many cells fetches them at any level.
const MAX_START_CELLS: u64 = 2048;

/// Cells up to which a mailbox grows above the watermark: any one request fits an empty mailbox.
const RESERVE_MAILBOX_CELLS: u64 = MAX_BATCH_CELLS as u64;

/// The same at the critical level. Mailboxes that filled the first part of the reserve are past it.
const CRITICAL_MAILBOX_CELLS: u64 = 8;

pub struct Space {
    capacity_cells: Option<u64>,
    cell_count: u64,
    disk_percent: u8,
    used_percent: u8,
}

impl Space {
    pub fn new(capacity_cells: Option<u64>, usage: Usage) -> Self {
        let mut space = Self {
            capacity_cells,
            cell_count: 0,
            disk_percent: 0,
            used_percent: 0,
        };
        space.record_usage(usage);
        space
    }

    pub fn get_level(&self) -> SpaceLevel {
        match self.used_percent {
            100.. => SpaceLevel::Full,
            CRITICAL_PERCENT.. => SpaceLevel::Critical,
            WATERMARK_PERCENT.. => SpaceLevel::AboveWatermark,
            _ => SpaceLevel::Normal,
        }
    }

    pub fn get_used_percent(&self) -> u8 {
        self.used_percent
    }

    /// Returns whether `capacity_cells` admits repair. The store enforces the limit of the disk.
    fn has_repair_capacity(&self) -> bool {
        self.capacity_cells.is_none_or(|capacity| {
            u128::from(self.cell_count) * 100 < u128::from(capacity) * MAX_REPAIR_PERCENT
        })
    }

    pub fn record_usage(&mut self, usage: Usage) {
        let total_bytes = usage.disk_bytes.saturating_add(usage.available_bytes);
        self.disk_percent = compute_percent(usage.disk_bytes, total_bytes);
        self.cell_count = usage.cell_count;
        self.record_update(0, 0);
    }

    pub fn record_update(&mut self, inserted_count: u64, removed_count: u64) {
        self.cell_count = (self.cell_count + inserted_count).saturating_sub(removed_count);
        self.used_percent = self.capacity_cells.map_or(self.disk_percent, |capacity| {
            compute_percent(self.cell_count, capacity).max(self.disk_percent)
        });
    }
}

impl Context {
    /// Returns whether to store more cells from `source_id`. A node that is too small to catch up keeps
    /// its reserve, or it would make shards refuse appends that their other replicas have space for.
    pub fn has_repair_space(&self, source_id: NodeId) -> bool {
        let can_catch_up =
            || self.count_missing_cells(source_id) <= self.space.cell_count / MISSING_CELLS_DIVISOR;
        match self.peers.get_space_level(source_id) {
            _ if self.space.get_level() < SpaceLevel::Critical => true,
            // It has stored these cells beyond its own capacity.
            SpaceLevel::Full => true,
            SpaceLevel::Critical => self.space.has_repair_capacity(),
            _ => self.space.has_repair_capacity() && can_catch_up(),
        }
    }

    /// Like [`Self::has_repair_space`], for the cells without which a restarted node cannot vote.
    pub fn has_start_space(&self, source_id: NodeId) -> bool {
        self.has_repair_space(source_id) || self.count_missing_cells(source_id) <= MAX_START_CELLS
    }

    fn count_missing_cells(&self, source_id: NodeId) -> u64 {
        let own_count = self
            .summarize_shared_shards(source_id)
            .sum::<Summary>()
            .cell_count;
        (self.peers.get_shared_cell_count(source_id)).saturating_sub(own_count)
    }

    /// Returns the level of the fullest live replica. If the others kept accepting cells that one
    /// refuses, repair would fill its disk.
    pub fn get_shard_space_level(&self, shard: ShardId) -> SpaceLevel {
        let replicas = self.map.get_shard(shard).replicas.iter();
        replicas
            .map(|node_id| self.peers.get_space_level(*node_id))
            .fold(self.space.get_level(), SpaceLevel::max)
    }
}

/// Returns the size up to which a mailbox may grow.
pub fn get_mailbox_limit(level: SpaceLevel, quota_cells: u64) -> u64 {
    quota_cells.min(match level {
        SpaceLevel::Normal => u64::MAX,
        SpaceLevel::AboveWatermark => RESERVE_MAILBOX_CELLS,
        SpaceLevel::Critical => CRITICAL_MAILBOX_CELLS,
        SpaceLevel::Full => 0,
    })
}

/// Returns whether the writers of a mailbox with `cell_count` cells should release what they can.
pub fn is_under_pressure(level: SpaceLevel, cell_count: u64, quota_cells: u64) -> bool {
    level > SpaceLevel::Normal || u128::from(cell_count) * 4 > u128::from(quota_cells) * 3
}

/// Rounds down, so 100 means that nothing is left.
fn compute_percent(used: u64, total: u64) -> u8 {
    match used >= total {
        true => 100,
        false => (u128::from(used) * 100 / u128::from(total)) as u8,
    }
}
