//! One shard across all tiers: the active memtable, the one being flushed, and the runs.

use std::sync::Arc;
use std::time::Duration;

use sorrel_wire::aead::AeadKey;
use sorrel_wire::{CellId, MailboxId};

use super::context::Context;
use super::marker::Generations;
use super::memtable::Memtable;
use super::run::Run;
use super::summary_table::SummaryTable;
use crate::{DigestKey, ShardId, ShardLayout};

pub(super) struct Shard {
    pub summaries: SummaryTable,
    pub generations: Generations,
    pub active: Memtable,
    pub frozen: Option<Frozen>,
    pub cold: ColdTier,
    pub body_key: AeadKey,
}

/// A shard at the position of the checkpoint in progress.
#[derive(Clone)]
pub(super) struct Frozen {
    pub memtable: Arc<Memtable>,
    pub generations: Generations,
    cell_count: u64,
}

/// A shard at the position of the last checkpoint, which is what the manifest records.
pub(super) struct ColdTier {
    /// Oldest first.
    pub runs: Vec<Arc<Run>>,
    pub generations: Generations,
    /// Live cells. The other bodies in `runs` are garbage.
    pub cell_count: u64,
    /// A background task found a damaged index, so the runs cannot be merged.
    pub is_corrupt: bool,
    pub next_merge_time: Option<Duration>,
    /// Merge intervals since the last flush or merge.
    pub idle_interval_count: u64,
}

impl Shard {
    pub fn new(context: &Context, id: ShardId) -> Self {
        Self {
            summaries: SummaryTable::new(context.config.layout),
            generations: Generations::INITIAL,
            active: Memtable::default(),
            frozen: None,
            cold: ColdTier {
                runs: Vec::new(),
                generations: Generations::INITIAL,
                cell_count: 0,
                is_corrupt: false,
                next_merge_time: None,
                idle_interval_count: 0,
            },
            body_key: context.storage_key.derive_body_key(id),
        }
    }

    /// Adds `cells`, which must be absent, and markers in `generation`. Each marker says whether its
    /// cell is live.
    pub fn edit_mailbox<'a>(
        &mut self,
        digest_key: &DigestKey,
        mailbox_id: &MailboxId,
        cells: impl Iterator<Item = (CellId, &'a [u8])>,
        markers: impl Iterator<Item = (CellId, bool)>,
        generation: u32,
    ) {
        let mut editor = self
            .active
            .edit_mailbox(*mailbox_id, || self.summaries.get_summary(mailbox_id));
        for (cell_id, body) in cells {
            editor.insert_cell(&cell_id, body);
            editor.changes.summary += digest_key.summarize_cell(mailbox_id, &cell_id);
        }
        for (cell_id, was_live) in markers {
            editor.insert_marker(&cell_id, generation, was_live);
            self.generations.tombstone_counts[0] += u64::from(generation != Generations::EXPIRED);
            if was_live {
                editor.changes.summary -= digest_key.summarize_cell(mailbox_id, &cell_id);
            }
        }
        self.summaries
            .set_summary(mailbox_id, editor.changes.summary);
    }

    /// Hides everything at once. The next checkpoint removes the files.
    pub fn delete_contents(&mut self, layout: ShardLayout) {
        self.summaries = SummaryTable::new(layout);
        self.generations = Generations::INITIAL;
        self.active = Memtable {
            is_after_deletion: true,
            ..Memtable::default()
        };
    }

    /// Returns the frozen memtable, unless a deletion hides it.
    pub fn get_visible_frozen(&self) -> Option<&Memtable> {
        self.frozen
            .as_ref()
            .filter(|_| !self.active.is_after_deletion)
            .map(|frozen| &*frozen.memtable)
    }

    /// Returns the runs, unless a deletion hides them.
    pub fn get_visible_runs(&self) -> &[Arc<Run>] {
        if self.is_deletion_pending() {
            &[]
        } else {
            &self.cold.runs
        }
    }

    pub fn is_deletion_pending(&self) -> bool {
        self.active.is_after_deletion
            || self
                .frozen
                .as_ref()
                .is_some_and(|frozen| frozen.memtable.is_after_deletion)
    }

    pub fn freeze_memtable(&mut self) {
        self.frozen = Some(Frozen {
            memtable: Arc::new(std::mem::take(&mut self.active)),
            generations: self.generations,
            cell_count: self.summaries.get_total().cell_count,
        });
    }

    /// Replaces the frozen memtable with its `run`. Moves deleted runs to `obsolete_runs`.
    pub fn install_flush(
        &mut self,
        run: Option<Run>,
        obsolete_runs: &mut Vec<Arc<Run>>,
    ) -> Arc<Memtable> {
        let frozen = self
            .frozen
            .take()
            .expect("a checkpoint freezes every shard");
        if frozen.memtable.is_after_deletion {
            obsolete_runs.append(&mut self.cold.runs);
            self.cold.is_corrupt = false;
        }
        if let Some(run) = run {
            self.cold.runs.push(Arc::new(run));
            self.cold.idle_interval_count = 0;
        }
        self.cold.generations = frozen.generations;
        self.cold.cell_count = frozen.cell_count;
        frozen.memtable
    }
}

impl ColdTier {
    pub fn get_disk_bytes(&self) -> u64 {
        self.runs
            .iter()
            .map(|run| run.descriptor.get_disk_bytes())
            .sum()
    }

    /// Returns the index of `run`, unless the shard was deleted since.
    pub fn find_run(&self, run: &Arc<Run>) -> Option<usize> {
        self.runs
            .iter()
            .position(|candidate| Arc::ptr_eq(candidate, run))
    }

    /// Replaces `inputs` with `output`, and moves the runs that are no longer used to
    /// `obsolete_runs`.
    pub fn install_merge(
        &mut self,
        inputs: &[Arc<Run>],
        output: Option<Run>,
        obsolete_runs: &mut Vec<Arc<Run>>,
    ) {
        let output = output.map(Arc::new);
        match self.find_run(&inputs[0]) {
            Some(start) => {
                obsolete_runs.extend(self.runs.splice(start..start + inputs.len(), output))
            }
            None => obsolete_runs.extend(output),
        }
        self.idle_interval_count = 0;
    }
}
