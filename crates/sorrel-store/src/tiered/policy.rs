//! Decides which runs of a shard to merge.
//!
//! Each boundary between two runs tells someone with the storage key how many of a mailbox's cells
//! arrived before some time, and mailboxes of one group have the same counts. So the policy keeps
//! few runs, and draws its thresholds at random so that shards do not share boundaries.

use super::run::format::{BODY_BYTES, ENTRY_BYTES, MAX_RUN_ENTRIES, RunDescriptor};
use super::shard::ColdTier;

/// A run is merged with the newer ones once it is at most about this many times their size.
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
pub(super) const URGENT_RUN_COUNT: usize = 12;

/// With this many runs a shard refuses appends until merges catch up.
pub(super) const MAX_RUN_COUNT: usize = 48;

/// Returns the index of the oldest run to merge with all newer ones.
pub(super) fn select_merge_start(
    cold: &ColdTier,
    is_due: bool,
    is_space_low: bool,
) -> Option<usize> {
    if !is_due && !is_space_low && cold.runs.len() < URGENT_RUN_COUNT {
        return None;
    }
    let descriptors: Vec<_> = cold.runs.iter().map(|run| run.descriptor).collect();
    let garbage_bytes = count_garbage_bytes(cold, &descriptors);
    let divisor = if is_space_low {
        LOW_SPACE_GARBAGE_DIVISOR
    } else {
        GARBAGE_DIVISOR
    };
    let start = if garbage_bytes * (divisor + 1) > cold.get_disk_bytes() {
        0
    } else if is_due || descriptors.len() >= URGENT_RUN_COUNT {
        select_by_size(
            &descriptors,
            IDLE_ALLOWANCE_BYTES * (cold.idle_interval_count + 1),
        )?
    } else {
        return None;
    };
    let entry_count: u64 = descriptors[start..]
        .iter()
        .map(|run| u64::from(run.entry_count))
        .sum();
    (entry_count <= MAX_RUN_ENTRIES).then_some(start)
}

/// Returns the oldest run that is small relative to the runs after it.
fn select_by_size(runs: &[RunDescriptor], allowance_bytes: u64) -> Option<usize> {
    let mut start = None;
    let mut newer_bytes = runs.last()?.get_disk_bytes();
    for (index, run) in runs.iter().enumerate().rev().skip(1) {
        // The run ID is random, which scales the ratio by 0.5 to 1.5.
        let ratio_percent = SIZE_RATIO * (50 + (run.id.0 % 101) as u64);
        if run.get_disk_bytes() <= allowance_bytes.max(newer_bytes * ratio_percent / 100) {
            start = Some(index);
        }
        newer_bytes += run.get_disk_bytes();
    }
    start
}

/// Returns the bytes that a merge of all runs would free: removed cells and expired markers.
fn count_garbage_bytes(cold: &ColdTier, runs: &[RunDescriptor]) -> u64 {
    let body_count: u64 = runs.iter().map(|run| u64::from(run.cell_count)).sum();
    let marker_count: u64 = runs
        .iter()
        .map(|run| u64::from(run.entry_count - run.cell_count))
        .sum();
    let tombstone_count: u64 = cold.generations.tombstone_counts.iter().sum();
    (body_count - cold.cell_count) * (BODY_BYTES + ENTRY_BYTES) as u64
        + (marker_count - tombstone_count) * ENTRY_BYTES as u64
}
