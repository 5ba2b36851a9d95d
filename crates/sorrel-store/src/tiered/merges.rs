//! Starts merges, and schedules their slices.
//!
//! Small merges keep a shard's layers few, so they have a queue of their own. In each queue the merge
//! with the fewest input bytes goes first, and may overtake another after any slice.

use std::time::Duration;

use rand::RngExt;

use super::TieredStore;
use super::background::Event;
use super::cold::count_disk_bytes;
use super::layer::{MergeId, select_runs, select_slice};
use super::merge_budget::MergeBudget;
use super::policy::{MAX_SLOTS_PER_MAILBOX, Pressure, SpacePressure};
use super::run::format::RunId;
use super::run::merge::Merge;
use super::run::{DirectorySlot, Run};
use crate::executor::TaskQueue;
use crate::{MailboxRange, MergeStatus, ShardId, StoreError};

/// A small merge reads at most this fraction of a slice.
const SMALL_MERGE_DIVISOR: u64 = 32;

/// Replicas plan the same merges at the same time. So that their disks are rarely busy together, a
/// merge waits for a random part of the time that its bytes above the minimum would take at this speed.
const DELAY_BYTES_PER_SECOND: f64 = 50e6;
const MIN_DELAYED_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct Merges {
    /// The merges of which a slice is being written, in [`TaskQueue::Merge`] and [`TaskQueue::LargeMerge`].
    running_ids: [Option<MergeId>; 2],
    /// The estimated output of each queue's last slice.
    output_bytes: [u64; 2],
    last_id: MergeId,
    /// The shard that was planned last.
    shard_index: usize,
    /// Per shard: without pressure, it needs no merge before this time unless its layers change.
    idle_deadlines: Vec<Duration>,
    /// The last budget had space to free a shared file.
    pub is_reclaiming: bool,
    /// The size of the last flush.
    pub flush_bytes: u64,
    /// Bytes that merges have written since the store was opened.
    pub written_bytes: u64,
    /// The part of `written_bytes` that a durable manifest names.
    pub committed_bytes: u64,
}

/// A slice that a job has merged.
pub(super) struct MergedSlice {
    merge_id: MergeId,
    shard_index: usize,
    deletion_count: u64,
    range: MailboxRange,
    result: Result<Option<Run>, StoreError>,
}

impl Merges {
    pub fn is_running(&self) -> bool {
        self.running_ids != [None; 2]
    }

    pub fn forget_idle_shards(&mut self) {
        self.idle_deadlines.clear();
    }

    pub fn allocate_id(&mut self) -> MergeId {
        self.last_id.0 += 1;
        self.last_id
    }
}

impl TieredStore {
    /// Gives each idle merge queue a slice.
    pub(super) fn start_merge_jobs(&mut self) {
        if self.retry_time.is_some() {
            return;
        }
        // `run_timers` reports a failed measurement.
        let Ok(budget) = &mut self.measure_merge_budget() else {
            return;
        };
        self.merges.is_reclaiming = budget.has_reclaimable_file();
        if self.merges.written_bytes - self.merges.committed_bytes > budget.max_uncommitted_bytes {
            self.manifest.next_merge_commit_time = self.now;
            return;
        }
        // While the queue is busy flushes accumulate, and then take one merge.
        if self.merges.running_ids[0].is_none() && !self.start_slice(false, budget) {
            self.plan_merges(budget);
        }
        if self.merges.running_ids[1].is_none() {
            self.start_slice(true, budget);
        }
    }

    pub(super) fn finish_slice(&mut self, slice: MergedSlice) -> Result<(), StoreError> {
        for running_id in &mut self.merges.running_ids {
            running_id.take_if(|id| *id == slice.merge_id);
        }
        if let Some(time) = self.merges.idle_deadlines.get_mut(slice.shard_index) {
            *time = Duration::ZERO;
        }
        if slice.result.is_err() {
            // Its next plan includes the removals that arrive meanwhile, and so writes less.
            (self.state.shards[slice.shard_index].cold).cancel_unstarted_merge(slice.merge_id);
        }
        if let Some(output) = self.confine_corruption(slice.deletion_count, slice.result)? {
            let output_bytes = output.as_ref().map(|run| run.descriptor.get_disk_bytes());
            self.merges.written_bytes += output_bytes.unwrap_or(0);
            self.state.shards[slice.shard_index].cold.install_slice(
                slice.merge_id,
                slice.range.last,
                output,
                &mut self.manifest.obsolete_runs,
            );
            self.manifest.has_new_merges = true;
        }
        Ok(())
    }

    pub(super) fn measure_merges(&self) -> MergeStatus {
        let mut status = MergeStatus {
            written_bytes: self.merges.written_bytes,
            ..MergeStatus::default()
        };
        for cold in self.state.shards.iter().map(|shard| &shard.cold) {
            status.max_layer_count = status.max_layer_count.max(cold.layers.len() as u64);
            status.run_count += cold.layers.get_totals().run_count;
            status.debt_bytes += cold.layers.get_totals().debt_bytes;
        }
        status
    }

    /// Visits the shards in turn until one has started a small merge.
    fn plan_merges(&mut self, budget: &mut MergeBudget) {
        let pressure = self.measure_pressure();
        let shard_count = self.state.shards.len();
        if pressure.space != SpacePressure::None || pressure.has_excess_slots {
            self.merges.forget_idle_shards();
        }
        (self.merges.idle_deadlines).resize(shard_count, Duration::ZERO);
        for _ in 0..shard_count {
            self.merges.shard_index = (self.merges.shard_index + 1) % shard_count;
            if self.now >= self.merges.idle_deadlines[self.merges.shard_index]
                && self.plan_merge(self.merges.shard_index, pressure, budget)
                && self.start_slice(false, budget)
            {
                return;
            }
        }
    }

    /// Returns whether the shard has a new merge.
    fn plan_merge(&mut self, shard_index: usize, pressure: Pressure, budget: &MergeBudget) -> bool {
        let shard = &mut self.state.shards[shard_index];
        if shard.get_visible_layers().is_empty()
            || shard.cold.is_corrupt
            || self.imports.is_active(ShardId(shard_index as u16))
        {
            return false;
        }
        let cold = &mut shard.cold;
        let mut plan = cold.plan_merge(0, self.now, pressure);
        if plan.is_none() {
            self.merges.idle_deadlines[shard_index] = cold.schedule.compute_next_tick_time();
        }
        if plan.is_some_and(|plan| !budget.has_space_for_slice(cold, &cold.layers[plan.start..])) {
            // Otherwise its flushes would accumulate, until the shard refuses deliveries.
            plan = cold.plan_merge(budget.find_fallback_index(cold), self.now, pressure);
        }
        let Some(plan) = plan else {
            return false;
        };
        let inputs = &cold.layers[plan.start..];
        if !budget.has_space_for_slice(cold, inputs) {
            return false;
        }
        let delayed_bytes = count_disk_bytes(inputs)
            .saturating_sub(MIN_DELAYED_BYTES.min(self.options.slice_bytes));
        let delay_seconds =
            self.rng.random::<f64>() * delayed_bytes as f64 / DELAY_BYTES_PER_SECOND;
        let output = self.state.shards[shard_index].cold.insert_merge(plan);
        output.merge_id = self.merges.allocate_id();
        output.start_time = self.now + Duration::from_secs_f64(delay_seconds);
        true
    }

    /// Many slices can finish between two measurements of `space`, so this one queries the disk.
    fn measure_merge_budget(&self) -> Result<MergeBudget, StoreError> {
        let slices = self.merges.running_ids.iter().zip(self.merges.output_bytes);
        let mut budget = MergeBudget::new(
            self.context.file_system.get_available_bytes()?,
            slices.filter_map(|(id, bytes)| id.map(|_| bytes)).sum(),
            &self.context.reserve_file,
            self.options.slice_bytes,
        );
        if self.space.is_low() {
            budget.select_reclaimable_files(&self.state.shards);
        }
        Ok(budget)
    }

    /// Returns the shard and the output layer of the merge that a queue should advance.
    fn select_merge(&self, is_large: bool, budget: &MergeBudget) -> Option<(usize, usize)> {
        let is_space_short = self.space.get_pressure() != SpacePressure::None;
        let mut candidates = Vec::new();
        for (shard_index, shard) in self.state.shards.iter().enumerate() {
            let has_merge = shard.cold.layers.get_totals().has_merge;
            if !has_merge || shard.is_deletion_pending() || shard.cold.is_corrupt {
                continue;
            }
            for (index, inputs) in shard.cold.iterate_merges() {
                let (output, input_bytes) = (&shard.cold.layers[index], count_disk_bytes(inputs));
                if is_large == (input_bytes > self.options.slice_bytes / SMALL_MERGE_DIVISOR)
                    && !self.merges.running_ids.contains(&Some(output.merge_id))
                    && (is_space_short || output.start_time <= self.now)
                    && budget.has_space_for_slice(&shard.cold, inputs)
                {
                    // A started merge occupies space, and one of the oldest layer frees it.
                    let is_started = inputs[0].header.first_id != MailboxRange::ALL.first;
                    let space_rank = is_space_short.then_some((!is_started, index > 0));
                    candidates.push(((space_rank, input_bytes), (shard_index, index)));
                }
            }
        }
        Some(candidates.into_iter().min()?.1)
    }

    /// Returns whether the queue has a job now.
    fn start_slice(&mut self, is_large: bool, budget: &mut MergeBudget) -> bool {
        let Some((shard_index, index)) = self.select_merge(is_large, budget) else {
            return false;
        };
        let cold = &self.state.shards[shard_index].cold;
        let output = &cold.layers[index];
        let inputs = &cold.layers[index + 1..][..output.header.input_count];
        let remainder = MailboxRange {
            first: inputs[0].header.first_id,
            ..MailboxRange::ALL
        };
        let range = select_slice(inputs, remainder, self.options.slice_bytes);
        let merge = Merge {
            inputs: select_runs(inputs, range)
                .map(|(run, _)| run.clone())
                .collect(),
            range,
            includes_oldest: index == 0,
            generations: cold.generations,
            output_id: RunId(self.rng.random()),
        };
        let (merge_id, deletion_count) = (output.merge_id, cold.deletion_count);
        self.merges.running_ids[usize::from(is_large)] = Some(merge_id);
        let output_bytes = budget.estimate_output_bytes(cold, inputs);
        self.merges.output_bytes[usize::from(is_large)] = output_bytes;
        budget.allocate_bytes(output_bytes);
        let queue = if is_large {
            TaskQueue::LargeMerge
        } else {
            TaskQueue::Merge
        };
        self.spawn_job(queue, move |context| {
            Event::Merged(Box::new(MergedSlice {
                merge_id,
                shard_index,
                deletion_count,
                range,
                result: merge.write_run(context),
            }))
        });
        true
    }

    fn measure_pressure(&self) -> Pressure {
        let mut allowed_count = self.options.directory_bytes / size_of::<DirectorySlot>();
        let (mut slot_count, mut shard_count) = (0, 0);
        for shard in &self.state.shards {
            let layers = &shard.cold.layers;
            allowed_count += MAX_SLOTS_PER_MAILBOX * shard.totals.mailbox_count as usize;
            slot_count += layers.get_totals().slot_count;
            shard_count += u32::from(!layers.is_empty());
        }
        Pressure {
            space: self.space.get_pressure(),
            has_excess_slots: slot_count > allowed_count,
            shard_count,
            flush_bytes: self.merges.flush_bytes,
        }
    }
}
