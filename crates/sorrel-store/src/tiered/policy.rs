//! Decides which runs of a shard to merge.
//!
//! Each boundary between two runs tells someone with the storage key how many of a mailbox's cells
//! arrived after some time, and mailboxes of one group receive the same cells. So a shard has few
//! runs, and merges follow a schedule in wall-clock time that differs between shards, so that group
//! mates share no boundary, but is the same on all replicas of a shard, so that three disks reveal
//! no more than one. A wrong clock only loses that last property.

use std::sync::Arc;
use std::time::Duration;

use sorrel_wire::keys::derive_bytes;

use super::run::Run;
use super::run::format::{BODY_BYTES, ENTRY_BYTES};
use super::shard::ColdTier;
use crate::{DigestKey, ShardId};

/// A merge into level `n + 1` happens once for this many merges into level `n`.
const LEVEL_RATIO: u64 = 20;

/// With the default interval, the levels are merged every 20 s, 7 minutes, 2 hours and 44 hours.
const MAX_LEVEL: u8 = 3;

/// A scheduled merge reads at most this much per second of its level's period; larger runs wait for
/// a higher level. This bounds the cost of the schedule under a burst or a bulk copy.
const MAX_BYTES_PER_SECOND: f64 = 512.0 * 1024.0;

/// All runs are merged once garbage exceeds the rest by this divisor. With 5% of overhead per cell,
/// disk use settles below 1.3 times the live cells.
const GARBAGE_DIVISOR: u64 = 5;

/// The same when the disk is nearly full.
const LOW_SPACE_GARBAGE_DIVISOR: u64 = 100;

/// With this many runs a shard merges its newest ones without waiting for the schedule.
const URGENT_RUN_COUNT: usize = 12;
const URGENT_SIZE_RATIO: u64 = 2;

/// With this many runs a shard refuses appends until merges catch up.
pub(super) const MAX_RUN_COUNT: usize = 48;

/// When one shard merges.
#[derive(Debug, Clone)]
pub struct MergeSchedule {
    interval: Duration,
    phase: Duration,
    last_tick: Option<u64>,
}

/// What the policy knows about a run.
#[derive(Debug, Clone, Copy)]
pub struct RunSize {
    /// Size of the file.
    pub disk_bytes: u64,
    /// 0 for a flush, or the level of the merge that wrote it.
    pub level: u8,
}

/// A decision to merge the run at `start` with all newer ones.
#[derive(Debug, Clone, Copy)]
pub struct MergePlan {
    /// Index of the oldest input.
    pub start: usize,
    /// Level of the output.
    pub level: u8,
}

impl MergeSchedule {
    /// Derives the schedule of `shard` from the cluster-wide `digest_key`.
    pub fn new(digest_key: &DigestKey, shard: ShardId, interval: Duration) -> Self {
        let random_value = u32::from_le_bytes(derive_bytes(
            "merge phase",
            &[&digest_key.0, &shard.0.to_le_bytes()],
        ));
        let interval_count = LEVEL_RATIO.pow(MAX_LEVEL.into()) as f64 * f64::from(random_value)
            / f64::from(u32::MAX);
        Self {
            interval,
            phase: interval.mul_f64(interval_count),
            last_tick: None,
        }
    }

    /// Returns the highest level whose merge has become due since the last call.
    pub fn poll_due_level(&mut self, unix_time: Duration) -> Option<u8> {
        let tick = (unix_time + self.phase).div_duration_f64(self.interval) as u64;
        let last_tick = self
            .last_tick
            .replace(tick)
            .filter(|last_tick| *last_tick != tick)?;

        (0..=MAX_LEVEL).rfind(|level| {
            let period = LEVEL_RATIO.pow((*level).into());
            tick / period != last_tick / period
        })
    }

    /// Plans the merge that is due at `level`. `runs` are oldest first, and `garbage_bytes` is what
    /// a merge of all of them would free.
    pub fn plan_due_merge(
        &self,
        level: u8,
        runs: &[RunSize],
        garbage_bytes: u64,
    ) -> Option<MergePlan> {
        let max_bytes = (MAX_BYTES_PER_SECOND * self.interval.as_secs_f64()) as u64
            * LEVEL_RATIO.pow(level.into());
        let is_input = |run: &RunSize, newer_bytes| {
            run.level <= level && run.disk_bytes + newer_bytes <= max_bytes
        };
        let start = select_garbage_start(runs, garbage_bytes, GARBAGE_DIVISOR)
            .or_else(|| select_start(runs, is_input))?;
        Some(create_plan(runs, start, level))
    }
}

/// Returns the merge that the shard of `cold` needs now.
pub(super) fn plan_merge(
    cold: &mut ColdTier,
    unix_time: Duration,
    is_space_low: bool,
) -> Option<MergePlan> {
    let due_level = cold.schedule.poll_due_level(unix_time);
    let is_urgent = cold.runs.len() >= URGENT_RUN_COUNT;
    if due_level.is_none() && !is_urgent && !is_space_low {
        return None;
    }
    let to_size = |run: &Arc<Run>| RunSize {
        disk_bytes: run.descriptor.get_disk_bytes(),
        level: run.descriptor.level,
    };
    let runs: Vec<_> = cold.runs.iter().map(to_size).collect();
    let garbage_bytes = count_garbage_bytes(cold);
    if is_space_low
        && let Some(start) = select_garbage_start(&runs, garbage_bytes, LOW_SPACE_GARBAGE_DIVISOR)
    {
        return Some(create_plan(&runs, start, 0));
    }
    due_level
        .and_then(|level| cold.schedule.plan_due_merge(level, &runs, garbage_bytes))
        .or_else(|| {
            let start = select_start(&runs, |run, newer_bytes| {
                is_urgent && run.disk_bytes <= URGENT_SIZE_RATIO * newer_bytes
            })?;
            Some(create_plan(&runs, start, 0))
        })
}

fn create_plan(runs: &[RunSize], start: usize, due_level: u8) -> MergePlan {
    MergePlan {
        start,
        level: runs[start..]
            .iter()
            .map(|run| run.level)
            .fold(due_level, u8::max),
    }
}

/// Returns the oldest run for which `is_input` holds, given the bytes in all newer runs.
fn select_start(runs: &[RunSize], is_input: impl Fn(&RunSize, u64) -> bool) -> Option<usize> {
    let mut start = None;
    let mut newer_bytes = runs.last()?.disk_bytes;
    for (index, run) in runs.iter().enumerate().rev().skip(1) {
        if is_input(run, newer_bytes) {
            start = Some(index);
        }
        newer_bytes += run.disk_bytes;
    }
    start
}

fn select_garbage_start(runs: &[RunSize], garbage_bytes: u64, divisor: u64) -> Option<usize> {
    (garbage_bytes * (divisor + 1) > runs.iter().map(|run| run.disk_bytes).sum()).then_some(0)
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
