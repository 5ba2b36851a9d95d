//! The repair of a shard with a damaged or unreadable run, while the other shards go on.
//!
//! Like an import, a rewrite changes the runs without the log, whose replay depends on them. So it
//! starts only when the memtables have no change of the shard, and admits none until a manifest names
//! its runs. The old runs are removed after that manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::ChaCha20Rng;
use sorrel_wire::Cell;

use super::TieredStore;
use super::background::Event;
use super::context::Context;
use super::run::Run;
use super::run::rebuild::{CellCopies, Rebuild, RebuiltShard};
use crate::executor::TaskQueue;
use crate::{CellKey, EntryState, LogPosition, LostData, ShardId, StoreError};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The store fails once no part of a run has been readable for this long.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(10);

/// More unreadable blocks in one shard point to a fault of the disk that may end.
const MAX_ABANDONED_BLOCKS: usize = 256;

#[derive(Default)]
pub(super) struct Repairs {
    shards: BTreeMap<ShardId, Repair>,
    last_id: u64,
    /// The part of [`crate::Usage::fault_count`] that the start has found outside the runs.
    pub fault_count: u64,
}

struct Repair {
    /// Tells its jobs from those of a repair that a deletion has ended.
    id: u64,
    step: Step,
    outage_start: Option<Duration>,
    /// The result of the last retry.
    unreadable_bodies: Vec<UnreadableBodies>,
    copies: CellCopies,
}

/// Unreadable blocks of one run that hold nothing irreplaceable but the bodies of `keys`.
struct UnreadableBodies {
    run: Arc<Run>,
    block_indexes: BTreeSet<u64>,
    keys: Vec<CellKey>,
}

enum Step {
    /// The next job is chosen at this time.
    Waiting(Duration),
    Running,
    /// The lost ranges are durable at this position.
    Installing(Box<RebuiltShard>, LogPosition),
    /// The manifest with this number names the new runs.
    Committing(u64),
}

/// The result of a job.
pub(super) struct RepairStep {
    shard: ShardId,
    repair_id: u64,
    outcome: Outcome,
}

enum Outcome {
    Outage,
    Retried(Vec<UnreadableBodies>),
    Rebuilt(Result<Box<RebuiltShard>, StoreError>),
}

impl Repairs {
    pub fn is_active(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    pub fn list_unreadable_cells(&self, shard: ShardId) -> Vec<CellKey> {
        let keys = self.shards.get(&shard).into_iter().flat_map(|repair| {
            let keys = repair
                .unreadable_bodies
                .iter()
                .flat_map(|bodies| &bodies.keys);
            keys.filter(|key| !repair.copies.contains_key(key))
        });
        keys.copied().collect()
    }

    pub fn add_copy(&mut self, shard: ShardId, key: CellKey, copy: Option<Cell>) {
        if let Some(repair) = self.shards.get_mut(&shard) {
            let stored_copy = repair.copies.entry(key).or_default();
            *stored_copy = stored_copy.take().or(copy);
        }
    }

    /// Returns whether a repair would advance without the passing of time.
    pub fn has_work(&self) -> bool {
        (self.shards.values()).any(|repair| !matches!(repair.step, Step::Waiting(_)))
    }
}

impl TieredStore {
    pub(super) fn open_repair(&mut self, shard_id: ShardId) {
        let shard = &mut self.state.shards[usize::from(shard_id.0)];
        if self.repairs.is_active(shard_id) || shard.is_deletion_pending() {
            return;
        }
        shard.cold.is_corrupt = true;
        self.abort_import(shard_id);
        self.repairs.last_id += 1;
        let repair = Repair {
            id: self.repairs.last_id,
            step: Step::Waiting(self.now),
            outage_start: None,
            unreadable_bodies: Vec::new(),
            copies: CellCopies::new(),
        };
        self.repairs.shards.insert(shard_id, repair);
    }

    pub(super) fn abort_repair(&mut self, shard: ShardId) {
        let step = self.repairs.shards.remove(&shard).map(|repair| repair.step);
        if let Some(Step::Installing(rebuilt, _)) = step {
            self.discard_rebuilt_runs(*rebuilt);
        }
    }

    pub(super) fn abandon_blocks(&mut self, shard: ShardId) {
        if self.has_only_bad_sectors(shard) {
            for run in self.state.shards[usize::from(shard.0)].cold.iterate_runs() {
                run.abandon_unreadable_blocks(&run.list_unreadable_blocks());
            }
        }
    }

    /// Returns whether `shard` is being repaired, and has too few unreadable blocks for an outage.
    fn has_only_bad_sectors(&self, shard: ShardId) -> bool {
        let runs = self.state.shards[usize::from(shard.0)].cold.iterate_runs();
        let counts = runs.map(|run| run.count_unreadable_blocks() + run.count_abandoned_blocks());
        let repair = self.repairs.shards.get(&shard);
        repair.is_some_and(|repair| repair.outage_start.is_none())
            && counts.sum::<usize>() <= MAX_ABANDONED_BLOCKS
    }

    /// Abandons the blocks whose live cells all have a copy, and keeps the others in the repair.
    fn replace_bodies(&mut self, shard: ShardId, mut unreadable_bodies: Vec<UnreadableBodies>) {
        if !self.has_only_bad_sectors(shard) {
            unreadable_bodies.clear();
        }
        for bodies in &mut unreadable_bodies {
            bodies.keys.retain(|key| {
                let state =
                    self.read_blocking(&key.mailbox_id, |view| view.get_state(&key.cell_id));
                !matches!(state, Ok(EntryState::Absent | EntryState::Tombstone))
            });
        }
        self.repairs.shards.entry(shard).and_modify(|repair| {
            let has_copies = |bodies: &mut UnreadableBodies| {
                bodies
                    .keys
                    .iter()
                    .all(|key| repair.copies.contains_key(key))
            };
            for bodies in unreadable_bodies.extract_if(.., has_copies) {
                bodies.run.abandon_unreadable_blocks(&bodies.block_indexes);
            }
            repair.unreadable_bodies = unreadable_bodies;
        });
    }

    /// Takes the step of each repair whose conditions hold.
    pub(super) fn advance_repairs(&mut self) {
        for (shard_id, repair) in std::mem::take(&mut self.repairs.shards) {
            let shard = &mut self.state.shards[usize::from(shard_id.0)];
            let step = match repair.step {
                Step::Waiting(time) if self.now >= time => {
                    self.start_repair_job(shard_id, repair.id, &repair.copies)
                }
                // A checkpoint would overwrite the shard's totals with those that it has frozen.
                Step::Installing(rebuilt, position)
                    if shard.frozen.is_none() && position <= self.log_progress.durable_position =>
                {
                    let layout = self.state.config.layout;
                    shard.install_rebuild(layout, *rebuilt, &mut self.manifest.obsolete_runs);
                    self.state.record_cache.clear();
                    self.manifest.is_stale = true;
                    Some(Step::Committing(self.manifest.started_count + 1))
                }
                Step::Committing(number) if number <= self.manifest.durable_count => None,
                step => Some(step),
            };
            (self.repairs.shards).extend(step.map(|step| (shard_id, Repair { step, ..repair })));
        }
    }

    /// Returns `None` if the shard has no fault any more.
    fn start_repair_job(
        &mut self,
        shard_id: ShardId,
        repair_id: u64,
        copies: &CellCopies,
    ) -> Option<Step> {
        let to_event = move |outcome| {
            Event::Repaired(RepairStep {
                shard: shard_id,
                repair_id,
                outcome,
            })
        };
        let shard = &mut self.state.shards[usize::from(shard_id.0)];
        let runs = shard.cold.iterate_runs().cloned();
        let unreadable_runs: Vec<_> = runs
            .filter(|run| run.count_unreadable_blocks() > 0)
            .collect();
        if !unreadable_runs.is_empty() {
            self.spawn_job(TaskQueue::Scan, move |context| {
                to_event(retry_runs(context, unreadable_runs))
            });
            return Some(Step::Running);
        }
        if !shard.cold.iterate_runs().any(|run| run.is_damaged()) {
            shard.cold.is_corrupt = false;
            return None;
        }
        if !shard.active.is_empty() {
            self.start_checkpoint();
            return Some(Step::Waiting(self.now));
        }
        if (shard.get_visible_frozen()).is_some_and(|memtable| !memtable.is_empty())
            || shard.cold.bound_live_bytes(&shard.cold.layers) > self.space.free_bytes
        {
            return Some(Step::Waiting(self.now));
        }
        let (input, rng) = (
            (shard_id, &shard.cold),
            ChaCha20Rng::from_rng(&mut self.rng),
        );
        let mut rebuild = Rebuild::new(&self.context, input, true, self.options.slice_bytes, rng);
        rebuild.copies = copies.clone();
        self.spawn_job(TaskQueue::LargeMerge, move |context| {
            to_event(Outcome::Rebuilt(rebuild.write_runs(context).map(Box::new)))
        });
        Some(Step::Running)
    }

    pub(super) fn finish_repair_job(&mut self, step: RepairStep) -> Result<(), StoreError> {
        let (shard, now) = (step.shard, self.now);
        let repair = self.repairs.shards.get_mut(&shard);
        let Some(repair) = repair.filter(|repair| repair.id == step.repair_id) else {
            if let Outcome::Rebuilt(Ok(rebuilt)) = step.outcome {
                self.discard_rebuilt_runs(*rebuilt);
            }
            return Ok(());
        };
        repair.step = Step::Waiting(now + RETRY_INTERVAL);
        match step.outcome {
            Outcome::Retried(unreadable_bodies) => {
                repair.outage_start = None;
                self.replace_bodies(shard, unreadable_bodies);
            }
            Outcome::Outage => {
                if now >= *repair.outage_start.get_or_insert(now) + OUTAGE_TIMEOUT {
                    let message = format!(
                        "reads of shard={} have failed for timeout={OUTAGE_TIMEOUT:?}",
                        shard.0
                    );
                    return Err(io::Error::other(message).into());
                }
            }
            Outcome::Rebuilt(Err(StoreError::UnreadableShard { .. })) => {}
            Outcome::Rebuilt(result) => {
                let rebuilt = result?;
                if self.options.is_only_replica && !rebuilt.lost_ranges.is_empty() {
                    let detail = format!("shard={} is damaged, and has no other replica", shard.0);
                    return Err(StoreError::Corrupt { detail });
                }
                let mut lost_data = LostData::load(self)?;
                lost_data.ranges.extend_from_slice(&rebuilt.lost_ranges);
                let step = Step::Installing(rebuilt, lost_data.save(self)?);
                (self.repairs.shards.entry(shard)).and_modify(|repair| repair.step = step);
            }
        }
        Ok(())
    }

    fn discard_rebuilt_runs(&mut self, rebuilt: RebuiltShard) {
        self.manifest.is_stale = true;
        (self.manifest.obsolete_runs).extend(rebuilt.runs.into_iter().map(Arc::new));
    }
}

fn retry_runs(context: &Context, runs: Vec<Arc<Run>>) -> Outcome {
    let is_failing = |run: &&Arc<Run>| !run.retry_unreadable_blocks(&*context.file_system);
    if runs.iter().filter(is_failing).count() > 0 {
        return Outcome::Outage;
    }
    let unreadable_bodies = runs.into_iter().filter_map(|run| {
        let block_indexes = Some(run.list_unreadable_blocks()).filter(|set| !set.is_empty())?;
        let keys = run.list_cells_in_blocks(&block_indexes)?;
        Some(UnreadableBodies {
            run,
            block_indexes,
            keys,
        })
    });
    Outcome::Retried(unreadable_bodies.collect())
}
