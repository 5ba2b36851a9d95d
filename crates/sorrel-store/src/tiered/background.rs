//! Schedules background jobs and applies their results.
//!
//! Jobs only read immutable data and write files. Every change of state happens here, on the
//! owner's thread, so lookups take no lock.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;

use super::TieredStore;
use super::checkpoint::Phase;
use super::context::Context;
use super::memtable::{Body, Memtable};

use super::policy::{MAX_SLOTS_PER_MAILBOX, Pressure};
use super::run::format::{MAX_RUN_ENTRIES, RunId};
use super::run::merge::Merge;
use super::run::{DirectorySlot, Run};
use super::space::{DiskSpace, count_live_bytes};
use super::summaries::SummaryTable;
use crate::executor::Lane;
use crate::fs::is_disk_full;
use crate::{PrefetchId, ScrubReport, ShardId, StoreError};

/// Time before jobs start again after one of them found the disk full.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The result of a job.
pub(super) enum Event {
    /// Sent for each shard before its flush, so that only one shard at a time has two tables.
    Summarized(ShardId, SummaryTable),
    /// The new run of each shard.
    Flushed(Result<Vec<Option<Run>>, StoreError>),
    MemtablesCleared {
        memtables: Vec<Memtable>,
        bodies: Vec<Body>,
    },
    /// On success, the log file of the manifest's first epoch.
    ManifestWritten {
        result: Result<usize, StoreError>,
        obsolete_runs: Vec<Arc<Run>>,
    },
    Trimmed(Result<(), StoreError>),
    Prefetched(PrefetchId),
    Merged {
        inputs: Vec<Arc<Run>>,
        result: Result<Option<Box<Run>>, StoreError>,
    },
    Scrubbed {
        run: Arc<Run>,
        result: Result<ScrubReport, StoreError>,
    },
    FilterBuilt {
        run: Arc<Run>,
        result: Result<(), StoreError>,
    },
}

impl TieredStore {
    pub(super) fn spawn_job(
        &self,
        lane: Lane,
        run_job: impl FnOnce(&Context) -> Event + Send + 'static,
    ) {
        let mut job = Some((run_job, self.context.clone(), self.event_sender.clone()));
        let task = move || {
            if let Some((run_job, context, event_sender)) = job.take() {
                // The send fails only if the store is gone.
                event_sender.send(run_job(&context)).ok();
            }
            false
        };
        self.executor.spawn_task(lane, Box::new(task));
    }

    /// Applies finished jobs and starts their successors. After an error it always fails.
    pub(super) fn poll_background(&mut self) -> Result<(), StoreError> {
        if self.failure.is_none()
            && let Err(error) = self.process_events()
        {
            self.failure = Some(match error {
                StoreError::Io(error) => error.to_string(),
                error => error.to_string(),
            });
        }
        match &self.failure {
            Some(message) => Err(io::Error::other(message.clone()).into()),
            None => Ok(()),
        }
    }

    /// Starts the work that is due at `monotonic_time`.
    pub(super) fn run_timers(&mut self, monotonic_time: Duration) -> Result<(), StoreError> {
        let previous_time = self.last_maintenance.replace(monotonic_time);
        self.now += monotonic_time.saturating_sub(previous_time.unwrap_or(monotonic_time));
        self.retry_time = self.retry_time.filter(|retry_time| self.now < *retry_time);
        self.measure_space()?;
        if self.is_checkpoint_due(self.now - self.last_checkpoint_time) {
            self.start_checkpoint();
        }
        self.advance_checkpoint();
        // Merges wait for this call to commit, so that several share one manifest.
        self.commit_manifest();
        self.start_merge_job();
        self.log.seal_idle_tail();
        self.log.request_sync(&*self.executor);
        Ok(())
    }

    pub(super) fn measure_space(&mut self) -> Result<(), StoreError> {
        let memory_bytes = self.state.active_bytes + self.frozen_bytes;
        self.space = DiskSpace::measure_disk(&self.context, &self.state, &self.log, memory_bytes)?;
        Ok(())
    }

    fn process_events(&mut self) -> Result<(), StoreError> {
        self.log_progress = self.log.poll_progress()?;
        while let Ok(event) = self.events.try_recv() {
            let may_need_merge = !matches!(event, Event::Prefetched(_) | Event::Summarized(..));
            match self.apply_event(event) {
                Err(StoreError::Io(error)) if is_disk_full(&error) => {
                    self.retry_time = Some(self.now + RETRY_DELAY);
                }
                result => result?,
            }
            if may_need_merge {
                self.start_merge_job();
            }
        }
        if !matches!(self.phase, Phase::Idle) {
            self.advance_checkpoint();
            if matches!(self.phase, Phase::Committing) {
                self.commit_manifest();
            }
        } else if self.is_checkpoint_required() {
            self.start_checkpoint();
        }
        Ok(())
    }

    fn apply_event(&mut self, event: Event) -> Result<(), StoreError> {
        match event {
            Event::Summarized(shard, summaries) => {
                self.state.shards[usize::from(shard.0)].install_summaries(summaries)
            }
            Event::Flushed(result) => self.finish_flush(result)?,
            Event::MemtablesCleared {
                memtables,
                mut bodies,
            } => {
                for (shard, memtable) in self.state.shards.iter_mut().zip(memtables) {
                    shard.spare = memtable;
                }
                bodies.append(&mut self.state.spare_bodies);
                self.state.spare_bodies = bodies;
                self.frozen_bytes = 0;
            }
            Event::ManifestWritten {
                result,
                mut obsolete_runs,
            } => {
                self.manifest.is_writing = false;
                self.manifest.is_stale |= result.is_err();
                self.manifest.obsolete_runs.append(&mut obsolete_runs);
                self.manifest.file_index = result?;
            }
            Event::Trimmed(result) => {
                self.phase = Phase::Idle;
                result?;
            }
            Event::Prefetched(id) => self.finished_prefetches.push_back(id),
            Event::Merged { inputs, result } => {
                self.is_merge_lane_busy = false;
                if let Some(output) = self.confine_corruption(&inputs[0], result)? {
                    let cold = &mut self.state.shards[usize::from(inputs[0].shard.0)].cold;
                    cold.install_merge(
                        &inputs,
                        output.map(|run| *run),
                        &mut self.manifest.obsolete_runs,
                    );
                    self.manifest.is_stale = true;
                }
            }
            Event::FilterBuilt { run, result } => {
                self.is_merge_lane_busy = false;
                self.state.shards[usize::from(run.shard.0)]
                    .cold
                    .refresh_filters();
                self.confine_corruption(&run, result)?;
            }
            Event::Scrubbed { run, result } => self.finish_scrub_job(&run, result)?,
        }
        Ok(())
    }

    /// Confines corruption to the shard of `input`, which the scrub then reports.
    pub(super) fn confine_corruption<T>(
        &mut self,
        input: &Arc<Run>,
        result: Result<T, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        match result {
            Err(StoreError::CorruptShard { shard }) => {
                let cold = &mut self.state.shards[usize::from(shard.0)].cold;
                cold.is_corrupt |= cold.find_run(input).is_some();
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn start_merge_job(&mut self) {
        if self.is_merge_lane_busy || self.retry_time.is_some() {
            return;
        }
        let pressure = self.measure_pressure();
        for _ in 0..self.state.shards.len() {
            self.merge_cursor = (self.merge_cursor + 1) % self.state.shards.len();
            let shard = &self.state.shards[self.merge_cursor];
            if shard.get_visible_runs().is_empty() || shard.cold.is_corrupt {
                continue;
            }
            let budget = &self.context.filter_budget;
            let needs_filter = |run: &&Arc<Run>| {
                run.filter.get().is_none() && budget.has_room_for(run.descriptor.entry_count)
            };
            if let Some(run) = shard.cold.runs.iter().rev().find(needs_filter).cloned() {
                self.spawn_job(Lane::Merge, |context| {
                    let result = run.build_filter(context);
                    Event::FilterBuilt { run, result }
                });
            } else if let Some(merge) = self.plan_merge(self.merge_cursor, pressure) {
                self.spawn_job(Lane::Merge, |context| {
                    let result = merge.write_run(context).map(|run| run.map(Box::new));
                    Event::Merged {
                        inputs: merge.inputs,
                        result,
                    }
                });
            } else {
                continue;
            }
            self.is_merge_lane_busy = true;
            return;
        }
    }

    fn measure_pressure(&self) -> Pressure {
        let mut allowed_count = self.options.directory_bytes / size_of::<DirectorySlot>();
        let mut slot_count = 0;
        for shard in &self.state.shards {
            allowed_count += MAX_SLOTS_PER_MAILBOX * shard.totals.mailbox_count as usize;
            slot_count += shard
                .cold
                .runs
                .iter()
                .map(|run| run.get_slot_count())
                .sum::<usize>();
        }
        Pressure {
            space: self.space.get_pressure(),
            has_excess_slots: slot_count > allowed_count,
        }
    }

    fn plan_merge(&mut self, shard_index: usize, pressure: Pressure) -> Option<Merge> {
        let cold = &mut self.state.shards[shard_index].cold;
        let plan = cold.plan_merge(self.now, pressure)?;
        let inputs = cold.runs[plan.start..].to_vec();
        let entry_count: u64 = inputs
            .iter()
            .map(|run| u64::from(run.descriptor.entry_count))
            .sum();
        let input_bytes: u64 = inputs
            .iter()
            .map(|run| run.descriptor.get_disk_bytes())
            .sum();
        let output_bytes = input_bytes.min(
            count_live_bytes(cold.cell_count, cold.generations.tombstone_counts)
                + cold.record_totals.byte_count,
        );
        (output_bytes <= self.space.free_bytes && entry_count <= MAX_RUN_ENTRIES).then(|| Merge {
            inputs,
            includes_oldest: plan.start == 0,
            level: plan.level,
            generations: cold.generations,
            output_id: RunId(self.rng.random()),
        })
    }
}
