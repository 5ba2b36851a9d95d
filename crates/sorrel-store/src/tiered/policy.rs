//! Decides which runs of a shard to merge.
//!
//! Each boundary between two runs tells someone with the storage key how many of a mailbox's cells
//! arrived before some time, and mailboxes of one group have the same counts. So the policy keeps
//! few runs, and draws its thresholds at random so that shards do not share boundaries.

use super::run::format::{BODY_BYTES, ENTRY_BYTES, MAX_RUN_ENTRIES};
use super::shard::ColdTier;

/// A run is merged with the newer ones once it is at most this many times their size, times a
/// random factor from 0.5 to 1.5.
const SIZE_RATIO: u64 = 8;

/// A run is merged regardless of the ratio if it is at most this large, times the number of merge
/// intervals for which the shard has been idle. An idle shard therefore ends as one run.
const IDLE_ALLOWANCE_BYTES: u64 = 2 << 20;

/// All runs are merged once garbage exceeds the rest by this divisor. With 3.5% of overhead per
/// cell, disk use settles below 1.25 times the live cells.
const GARBAGE_DIVISOR: u64 = 5;

/// The same when the disk is nearly full.
const LOW_SPACE_GARBAGE_DIVISOR: u64 = 100;

/// With this many runs a shard merges without waiting for its interval.
const URGENT_RUN_COUNT: usize = 12;

/// With this many runs a shard refuses appends until merges catch up.
pub(super) const MAX_RUN_COUNT: usize = 48;

/// What the policy knows about a run.
#[derive(Debug, Clone, Copy)]
pub struct RunSize {
    /// Size of the file.
    pub disk_bytes: u64,
    /// A random number that stays with the run.
    pub random_value: u64,
}

/// Returns the index of the oldest of `runs` to merge with all newer ones, when a shard's merge
/// interval ends. `garbage_bytes` is what a merge of all runs would free.
pub fn select_periodic_merge(
    runs: &[RunSize],
    garbage_bytes: u64,
    idle_interval_count: u64,
) -> Option<usize> {
    if exceeds_garbage_limit(runs, garbage_bytes, GARBAGE_DIVISOR) {
        return Some(0);
    }
    let allowance_bytes = IDLE_ALLOWANCE_BYTES * (idle_interval_count + 1);
    let mut start = None;
    let mut newer_bytes = runs.last()?.disk_bytes;
    for (index, run) in runs.iter().enumerate().rev().skip(1) {
        let ratio_percent = SIZE_RATIO * (50 + run.random_value % 101);
        if run.disk_bytes <= allowance_bytes.max(newer_bytes * ratio_percent / 100) {
            start = Some(index);
        }
        newer_bytes += run.disk_bytes;
    }
    start
}

/// Returns the index of the oldest run of `cold` to merge now.
pub(super) fn select_merge_start(
    cold: &ColdTier,
    is_due: bool,
    is_space_low: bool,
) -> Option<usize> {
    let is_due = is_due || cold.runs.len() >= URGENT_RUN_COUNT;
    if !is_due && !is_space_low {
        return None;
    }
    let descriptors = cold.runs.iter().map(|run| run.descriptor);
    let sizes: Vec<_> = descriptors
        .clone()
        .map(|run| RunSize {
            disk_bytes: run.get_disk_bytes(),
            random_value: run.id.0 as u64,
        })
        .collect();
    let garbage_bytes = count_garbage_bytes(cold);
    let start = match is_space_low
        && exceeds_garbage_limit(&sizes, garbage_bytes, LOW_SPACE_GARBAGE_DIVISOR)
    {
        true => 0,
        false => select_periodic_merge(&sizes, garbage_bytes, cold.idle_interval_count)
            .filter(|_| is_due)?,
    };
    let entry_count: u64 = descriptors
        .skip(start)
        .map(|run| u64::from(run.entry_count))
        .sum();
    (entry_count <= MAX_RUN_ENTRIES).then_some(start)
}

fn exceeds_garbage_limit(runs: &[RunSize], garbage_bytes: u64, divisor: u64) -> bool {
    garbage_bytes * (divisor + 1) > runs.iter().map(|run| run.disk_bytes).sum()
}

/// Returns the bytes of removed cells and expired markers.
fn count_garbage_bytes(cold: &ColdTier) -> u64 {
    let body_count: u64 = cold
        .runs
        .iter()
        .map(|run| u64::from(run.descriptor.cell_count))
        .sum();
    let entry_count: u64 = cold
        .runs
        .iter()
        .map(|run| u64::from(run.descriptor.entry_count))
        .sum();
    let tombstone_count: u64 = cold.generations.tombstone_counts.iter().sum();
    (body_count - cold.cell_count) * BODY_BYTES as u64
        + (entry_count - cold.cell_count - tombstone_count) * ENTRY_BYTES as u64
}
