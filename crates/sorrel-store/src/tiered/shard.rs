//! One shard across all tiers: the active memtable, the one being flushed, and the layers.

use std::sync::Arc;

use sorrel_wire::{CELL_BYTES, CellId, MailboxId};

use super::cold::ColdTier;
use super::context::Context;
use super::key_hasher::KeyHasher;
use super::layer::{Layer, LayerHeader};
use super::marker::Generations;
use super::memtable::{Body, Memtable, prefetch_body};
use super::policy::MergeSchedule;
use super::records::RecordTotals;
use super::run::Run;
use super::run::rebuild::RebuiltShard;
use super::summaries::{ShardTotals, SummaryRow, SummaryTable, list_changed_rows, overlay_rows};
use crate::{MailboxRange, ShardId, ShardLayout, StoreOptions, Summary, Update};

/// More would evict each other before they are used.
const MAX_PREFETCH_CELLS: usize = 256;

pub(super) struct Shard {
    pub totals: ShardTotals,
    pub record_totals: RecordTotals,
    pub generations: Generations,
    pub active: Memtable,
    pub frozen: Option<Frozen>,
    /// An emptied memtable, which becomes active at the next checkpoint.
    pub spare: Memtable,
    pub cold: ColdTier,
}

/// A shard at the position of the checkpoint in progress.
#[derive(Clone)]
pub(super) struct Frozen {
    pub memtable: Arc<Memtable>,
    pub generations: Generations,
    cell_count: u64,
    record_totals: RecordTotals,
    /// The summaries that `memtable` changes, or has changed already.
    pub previous_summaries: SummaryTable,
}

impl Shard {
    pub fn new(context: &Context, id: ShardId, options: &StoreOptions) -> Self {
        Self {
            totals: ShardTotals::new(context.config.layout),
            record_totals: RecordTotals::new(context.config.layout),
            generations: Generations::INITIAL,
            active: Memtable::default(),
            frozen: None,
            spare: Memtable::default(),
            cold: ColdTier::new(
                context.config.layout,
                MergeSchedule::new(&context.config, options, id),
            ),
        }
    }

    /// Adds `cells`, which must be absent, and markers in `generation`. Each marker says whether its
    /// cell is live.
    pub fn edit_mailbox<'a>(
        &mut self,
        hasher: &KeyHasher,
        mailbox_id: &MailboxId,
        cells: impl Iterator<Item = (CellId, &'a [u8])>,
        markers: impl Iterator<Item = (CellId, bool)>,
        generation: u32,
        spare_bodies: &mut Vec<Body>,
    ) {
        let (frozen, cold) = (self.frozen.as_ref(), &self.cold);
        let is_after_deletion = self.active.is_after_deletion;
        let mut editor =
            self.active
                .edit_mailbox(hasher, *mailbox_id, || match is_after_deletion {
                    true => Summary::default(),
                    false => get_older_summary(frozen, cold, hasher, mailbox_id),
                });
        let previous_summary = editor.changes.summary;
        for (cell_id, bytes) in cells {
            // A copy, because a slice of a network buffer would keep the whole buffer allocated.
            let mut body = spare_bodies
                .pop()
                .unwrap_or_else(|| Box::new([0; CELL_BYTES]));
            spare_bodies
                .last()
                .inspect(|next_body| prefetch_body(next_body));
            body.copy_from_slice(bytes);
            editor.insert_cell(cell_id, body);
        }
        for (cell_id, was_live) in markers {
            spare_bodies.extend(editor.insert_marker(cell_id, generation, was_live));
            self.generations.tombstone_counts[0] += u64::from(generation != Generations::EXPIRED);
        }
        self.totals.replace_summary(
            u128::from_be_bytes(mailbox_id.0),
            previous_summary,
            editor.changes.summary,
        );
    }

    /// Starts the cache misses of `update` together, so that it waits for one instead of for each.
    #[inline]
    pub fn prefetch_update(&self, hasher: &KeyHasher, update: &Update<'_>) {
        let mailbox_id = &update.mailbox_id;
        let mailbox_key = u128::from_be_bytes(mailbox_id.0);
        let frozen_memtable = self.frozen.as_ref().map(|frozen| &*frozen.memtable);
        for memtable in std::iter::once(&self.active).chain(frozen_memtable) {
            memtable.prefetch_mailbox(hasher, mailbox_id);
        }
        self.totals.prefetch_bucket(mailbox_key);
        if !update.append.is_empty() {
            self.cold.summaries.prefetch_row(mailbox_key);
        }
        for cell_id in update.remove.iter().take(MAX_PREFETCH_CELLS) {
            let hash = hasher.hash_cell(mailbox_id, cell_id);
            for memtable in std::iter::once(&self.active).chain(frozen_memtable) {
                memtable.entries.prefetch_slot(hash);
            }
        }
        for cell in update.append {
            let hash = hasher.hash_cell(mailbox_id, &cell.id);
            self.active.entries.prefetch_slot(hash);
            frozen_memtable.inspect(|memtable| memtable.entries.prefetch_tags(hash));
            for filter in self.cold.layers.get_totals().filters.iter().flatten() {
                filter.prefetch_block(hash);
            }
        }
    }

    /// Hides everything at once. The next checkpoint removes the files. Returns the memtable.
    pub fn delete_contents(&mut self, layout: ShardLayout) -> Memtable {
        self.totals = ShardTotals::new(layout);
        self.record_totals = RecordTotals::new(layout);
        self.generations = Generations::INITIAL;
        let memtable = std::mem::take(&mut self.active);
        self.active.is_after_deletion = true;
        memtable
    }

    /// Returns the wrapping sum of the digests of all cells and records.
    pub fn sum_digests(&self) -> u64 {
        (self.totals.summary.digest.0).wrapping_add(self.record_totals.summaries.summary.digest.0)
    }

    pub fn get_summary(&self, hasher: &KeyHasher, mailbox_id: &MailboxId) -> Summary {
        match self.active.find_mailbox(hasher, mailbox_id) {
            Some(changes) => changes.summary,
            None if self.active.is_after_deletion => Summary::default(),
            None => get_older_summary(self.frozen.as_ref(), &self.cold, hasher, mailbox_id),
        }
    }

    /// `range` must be nonempty and within the shard.
    pub fn summarize_range(&self, range: MailboxRange) -> Summary {
        self.totals
            .summarize_buckets(range)
            .unwrap_or_else(|| self.iterate_mailboxes(range).map(|row| row.1).sum())
    }

    /// Returns the nonempty mailboxes in `range`. Starting costs a pass over the memtables' mailboxes.
    pub fn iterate_mailboxes(&self, range: MailboxRange) -> impl Iterator<Item = SummaryRow> {
        let cold_rows =
            (!self.is_deletion_pending()).then(|| self.cold.summaries.iterate_rows(range));
        let frozen_rows = self
            .get_visible_frozen()
            .map(|frozen| list_changed_rows(frozen, range));
        let older_rows = overlay_rows(
            cold_rows.into_iter().flatten(),
            frozen_rows.unwrap_or_default(),
        );
        overlay_rows(older_rows, list_changed_rows(&self.active, range))
    }

    /// Returns the frozen memtable, unless a deletion hides it.
    pub fn get_visible_frozen(&self) -> Option<&Memtable> {
        self.frozen
            .as_ref()
            .filter(|_| !self.active.is_after_deletion)
            .map(|frozen| &*frozen.memtable)
    }

    /// Returns the layers, unless a deletion hides them.
    pub fn get_visible_layers(&self) -> &[Layer] {
        if self.is_deletion_pending() {
            &[]
        } else {
            &self.cold.layers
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
        let memtable = std::mem::replace(&mut self.active, std::mem::take(&mut self.spare));
        let previous_summaries = match memtable.is_after_deletion {
            true => SummaryTable::default(),
            false => self.cold.summaries.clone(),
        };
        self.frozen = Some(self.build_frozen(Arc::new(memtable), previous_summaries));
    }

    /// Moves the active memtable's changes into the frozen one, which no flush may be reading.
    pub fn extend_frozen_memtable(&mut self, hasher: &KeyHasher) {
        let mut frozen = self
            .frozen
            .take()
            .expect("a checkpoint freezes every shard");
        if self.active.is_after_deletion {
            return self.freeze_memtable();
        }
        let memtable = Arc::get_mut(&mut frozen.memtable).expect("no flush is running");
        let get_summary = |mailbox_id: &_| frozen.previous_summaries.get_summary(mailbox_id);
        memtable.absorb_changes(hasher, &std::mem::take(&mut self.active), get_summary);
        self.frozen = Some(self.build_frozen(frozen.memtable, frozen.previous_summaries));
    }

    fn build_frozen(&self, memtable: Arc<Memtable>, previous_summaries: SummaryTable) -> Frozen {
        Frozen {
            previous_summaries,
            memtable,
            generations: self.generations,
            cell_count: self.totals.summary.cell_count,
            record_totals: self.record_totals.clone(),
        }
    }

    /// Takes the summaries with the frozen memtable's changes. No lookup notices, because that memtable
    /// overrides them with the same values, so the flush need not succeed first.
    pub fn install_summaries(&mut self, summaries: SummaryTable) {
        let frozen = self.frozen.as_mut().expect("a flush is in progress");
        frozen.previous_summaries = summaries.clone();
        self.cold.summaries = summaries;
    }

    /// Replaces the frozen memtable with its run, and returns it. Moves deleted runs to `obsolete_runs`.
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
            self.cold.delete_layers(obsolete_runs);
        }
        let create_layer = |run| Layer::new(LayerHeader::from_level(0), vec![Arc::new(run)]);
        if let Some(run) = run {
            self.cold.layers.push(create_layer(run));
        }
        self.cold.generations = frozen.generations;
        self.cold.cell_count = frozen.cell_count;
        self.cold.record_totals = frozen.record_totals;
        frozen.memtable
    }

    /// Replaces the layers, and moves their runs to `obsolete_runs`. The memtables must be empty.
    pub fn install_rebuild(
        &mut self,
        layout: ShardLayout,
        rebuilt: RebuiltShard,
        obsolete_runs: &mut Vec<Arc<Run>>,
    ) {
        self.cold.delete_layers(obsolete_runs);
        if !rebuilt.runs.is_empty() {
            let runs = rebuilt.runs.into_iter().map(Arc::new).collect();
            (self.cold.layers).push(Layer::new(LayerHeader::from_level(0), runs));
        }
        self.set_cold_totals(layout, &rebuilt.rows, rebuilt.record_totals);
    }

    /// Sets the summaries and totals to those of the layers. The memtables must be empty.
    pub fn set_cold_totals(
        &mut self,
        layout: ShardLayout,
        rows: &[SummaryRow],
        record_totals: RecordTotals,
    ) {
        self.totals = ShardTotals::new(layout);
        for (key, summary) in rows {
            (self.totals).replace_summary(*key, Summary::default(), *summary);
        }
        self.cold.summaries = SummaryTable::from_rows(rows);
        self.cold.cell_count = self.totals.summary.cell_count;
        self.cold.record_totals = record_totals.clone();
        self.record_totals = record_totals;
    }
}

/// Returns a mailbox's summary before the active memtable.
fn get_older_summary(
    frozen: Option<&Frozen>,
    cold: &ColdTier,
    hasher: &KeyHasher,
    mailbox_id: &MailboxId,
) -> Summary {
    match frozen {
        Some(frozen) => match frozen.memtable.find_mailbox(hasher, mailbox_id) {
            Some(changes) => changes.summary,
            None => frozen.previous_summaries.get_summary(mailbox_id),
        },
        None => cold.summaries.get_summary(mailbox_id),
    }
}
