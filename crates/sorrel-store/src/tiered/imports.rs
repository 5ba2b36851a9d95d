//! Imports: pages go straight into runs at the end of a shard's only layer.
//!
//! The log has no record of them, and its replay depends on the runs below it. So an import starts
//! only while the memtables have no change of the shard, and admits none until a manifest names its
//! last run. A crash then keeps a prefix of the runs, after which the next import continues.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::ChaCha20Rng;
use sorrel_wire::CELL_BYTES;

use super::TieredStore;
use super::background::Event;
use super::layer::{Layer, LayerHeader};
use super::run::import::{ImportWriter, ImportedRun, ShardContents};
use super::summaries::SummaryTable;
use crate::executor::{StepOutcome, TaskQueue};
use crate::{CellKey, ImportState, ShardId, ShardPage, SpaceClass, StoreError};

/// An import has no capacity while this much waits for its next job.
const MAX_QUEUED_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Imports {
    shards: BTreeMap<ShardId, Import>,
    last_id: u64,
}

struct Import {
    /// Tells its jobs from those of an aborted import.
    id: u64,
    /// The shard had runs when it opened.
    has_earlier_runs: bool,
    /// `None` once it is closing.
    next_key: Option<CellKey>,
    queued_pages: Vec<ShardPage>,
    queued_bytes: usize,
    writer: WriterState,
    finished_runs: VecDeque<ImportedRun>,
    /// Accepted, and not yet in the shard's layer.
    pending_cell_count: u64,
    pending_bytes: u64,
    /// The first manifest that names every installed run.
    manifest_number: u64,
}

enum WriterState {
    Idle(Box<ImportWriter>),
    Running,
    Finished,
}

/// The result of a job.
pub(super) struct ImportStep {
    pub shard: ShardId,
    import_id: u64,
    finished_runs: Vec<ImportedRun>,
    /// The writer, unless it has finished.
    result: Result<Option<Box<ImportWriter>>, StoreError>,
}

impl Imports {
    pub fn get_state(&self, shard: ShardId) -> ImportState {
        match self.shards.get(&shard) {
            Some(import) => (import.next_key).map_or(ImportState::Closing, ImportState::Open),
            None => ImportState::Inactive,
        }
    }

    pub fn is_active(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    pub fn has_earlier_runs(&self, shard: ShardId) -> bool {
        (self.shards.get(&shard)).is_some_and(|import| import.has_earlier_runs)
    }

    /// Returns whether the import of `shard` has room for a page, if there is one.
    pub fn find_capacity(&self, shard: ShardId) -> Option<bool> {
        Some(self.shards.get(&shard)?.queued_bytes < MAX_QUEUED_BYTES)
    }

    /// Returns whether an import would advance without another page.
    pub fn has_work(&self) -> bool {
        self.shards.values().any(|import| {
            !matches!(import.writer, WriterState::Idle(_)) || !import.finished_runs.is_empty()
        })
    }

    pub fn count_pending_cells(&self) -> u64 {
        let imports = self.shards.values();
        imports.map(|import| import.pending_cell_count).sum()
    }

    pub fn count_pending_bytes(&self) -> u64 {
        let imports = self.shards.values();
        imports.map(|import| import.pending_bytes).sum()
    }
}

impl TieredStore {
    pub(super) fn open_import(&mut self, shard_id: ShardId) {
        let shard = &self.state.shards[usize::from(shard_id.0)];
        let layers = shard.get_visible_layers();
        let last_id = (layers.first()).and_then(|layer| layer.get_runs().last());
        let range = (self.state.config.layout.get_range(shard_id))
            .skip_through(last_id.map(|run| run.descriptor.last_id));
        let mut memtables = (shard.get_visible_frozen().into_iter()).chain([&shard.active]);
        if self.imports.is_active(shard_id)
            || self.repairs.is_active(shard_id)
            || memtables.any(|memtable| !memtable.is_empty())
            || layers.len() > 1
            || range.first > range.last
        {
            return;
        }
        let contents = ShardContents {
            summaries: match shard.is_deletion_pending() {
                true => SummaryTable::default(),
                false => shard.cold.summaries.clone(),
            },
            totals: shard.totals.clone(),
            record_totals: shard.record_totals.clone(),
        };
        let rng = ChaCha20Rng::from_rng(&mut self.rng);
        let writer = ImportWriter::new(shard_id, contents, self.options.slice_bytes, rng);
        self.imports.last_id += 1;
        let import = Import {
            id: self.imports.last_id,
            has_earlier_runs: last_id.is_some(),
            next_key: Some(CellKey::from_mailbox_start(range.first)),
            queued_pages: Vec::new(),
            queued_bytes: 0,
            writer: WriterState::Idle(Box::new(writer)),
            finished_runs: VecDeque::new(),
            pending_cell_count: 0,
            pending_bytes: 0,
            manifest_number: 0,
        };
        self.imports.shards.insert(shard_id, import);
    }

    pub(super) fn queue_page(&mut self, shard: ShardId, page: ShardPage) -> Result<(), StoreError> {
        let import = self.imports.shards.get_mut(&shard);
        let Some((first_key, import)) = import.and_then(|import| Some((import.next_key?, import)))
        else {
            return Err(StoreError::Busy);
        };
        page.validate(first_key, self.state.config.layout.get_range(shard))?;
        if import.queued_bytes >= MAX_QUEUED_BYTES {
            return Err(StoreError::Busy);
        }
        let byte_count = page.count_bytes();
        if byte_count > 0
            && !(self.space).allocate_cells(
                byte_count.div_ceil(CELL_BYTES) as u64,
                0,
                SpaceClass::Repair,
            )
        {
            return Err(StoreError::DiskFull);
        }
        import.next_key = page.next_key;
        import.queued_bytes += byte_count;
        import.pending_bytes += byte_count as u64;
        import.pending_cell_count += page.count_cells() as u64;
        import.queued_pages.push(page);
        self.start_import_job(shard);
        Ok(())
    }

    pub(super) fn close_import(&mut self, shard: ShardId) {
        if let Some(import) = self.imports.shards.get_mut(&shard) {
            import.next_key = None;
            self.start_import_job(shard);
        }
    }

    /// Discards what the import of `shard` has not installed. Like any other, it stays active until a
    /// manifest names the rest.
    pub(super) fn abort_import(&mut self, shard: ShardId) {
        let Some(import) = self.imports.shards.get_mut(&shard) else {
            return;
        };
        self.imports.last_id += 1;
        (import.id, import.next_key) = (self.imports.last_id, None);
        (import.queued_pages, import.queued_bytes) = (Vec::new(), 0);
        (import.pending_cell_count, import.pending_bytes) = (0, 0);
        let writer = match std::mem::replace(&mut import.writer, WriterState::Finished) {
            WriterState::Idle(writer) => Some(writer),
            WriterState::Running | WriterState::Finished => None,
        };
        let runs = std::mem::take(&mut import.finished_runs);
        self.discard_output(runs.into(), writer);
        self.end_durable_imports(shard..=shard);
    }

    /// For a shard whose deletion is logged next. No later record depends on its runs.
    pub(super) fn delete_import(&mut self, shard: ShardId) {
        self.abort_import(shard);
        self.imports.shards.remove(&shard);
    }

    /// A failed job closes its import, which keeps the runs that were complete.
    pub(super) fn finish_import_job(&mut self, step: ImportStep) -> Result<(), StoreError> {
        let import = self.imports.shards.get_mut(&step.shard);
        let Some(import) = import.filter(|import| import.id == step.import_id) else {
            let (writer, result) = match step.result {
                Ok(writer) => (writer, Ok(())),
                Err(error) => (None, Err(error)),
            };
            self.discard_output(step.finished_runs, writer);
            return result;
        };
        import.finished_runs.extend(step.finished_runs);
        match step.result {
            Ok(Some(writer)) => {
                import.writer = WriterState::Idle(writer);
                self.start_import_job(step.shard);
                Ok(())
            }
            result => {
                (import.writer, import.next_key) = (WriterState::Finished, None);
                result.map(drop)
            }
        }
    }

    /// Installs the finished runs of `shards`, and ends those of their imports that are durable.
    pub(super) fn advance_imports(&mut self, shards: impl RangeBounds<ShardId> + Clone) {
        for (shard_id, import) in self.imports.shards.range_mut(shards.clone()) {
            let shard = &mut self.state.shards[usize::from(shard_id.0)];
            // A checkpoint would overwrite the shard's totals with those that it has frozen.
            while shard.frozen.is_none()
                && !shard.is_deletion_pending()
                && let Some(ImportedRun {
                    run,
                    contents,
                    record_ids,
                }) = import.finished_runs.pop_front()
            {
                import.pending_cell_count -= u64::from(run.descriptor.cell_count);
                import.pending_bytes =
                    (import.pending_bytes).saturating_sub(run.descriptor.get_disk_bytes());
                // At level 0 the schedule removes this layer's boundary, which other replicas lack,
                // as soon as its limit on bytes allows.
                if shard.cold.layers.is_empty() {
                    (shard.cold.layers).push(Layer::new(LayerHeader::from_level(0), Vec::new()));
                }
                shard.cold.layers[0].append_run(run);
                shard.cold.summaries = contents.summaries;
                shard.cold.cell_count = contents.totals.summary.cell_count;
                shard.cold.record_totals = contents.record_totals.clone();
                (shard.totals, shard.record_totals) = (contents.totals, contents.record_totals);
                for mailbox_id in &record_ids {
                    self.state.record_cache.remove_record(mailbox_id);
                    (self.state.unsealed_cache).remove(&self.state.hasher, mailbox_id);
                }
                self.manifest.is_stale = true;
                import.manifest_number = self.manifest.started_count + 1;
            }
        }
        self.end_durable_imports(shards);
    }

    /// Apart from a deletion, nothing else ends an import.
    fn end_durable_imports(&mut self, shards: impl RangeBounds<ShardId>) {
        let is_durable = |_: &ShardId, import: &mut Import| {
            matches!(import.writer, WriterState::Finished)
                && import.finished_runs.is_empty()
                && import.manifest_number <= self.manifest.durable_count
        };
        (self.imports.shards.extract_if(shards, is_durable)).for_each(drop);
    }

    fn start_import_job(&mut self, shard: ShardId) {
        let import = (self.imports.shards.get_mut(&shard)).expect("the shard has an import");
        let is_last = import.next_key.is_none();
        let mut writer = match std::mem::replace(&mut import.writer, WriterState::Running) {
            WriterState::Idle(writer) if is_last || !import.queued_pages.is_empty() => writer,
            state => return import.writer = state,
        };
        let (pages, import_id) = (std::mem::take(&mut import.queued_pages), import.id);
        import.queued_bytes = 0;
        self.spawn_job(TaskQueue::Import, move |context| {
            let write_pages = || {
                for mailbox in pages.into_iter().flat_map(|page| page.mailboxes) {
                    context.yield_to_flush()?;
                    writer.add_mailbox(context, mailbox)?;
                }
                match is_last {
                    true => writer.finish_run(context),
                    false => Ok(()),
                }
            };
            let result = write_pages();
            Event::Imported(Box::new(ImportStep {
                shard,
                import_id,
                finished_runs: std::mem::take(&mut writer.finished_runs),
                result: result.map(|()| (!is_last).then_some(writer)),
            }))
        });
    }

    fn discard_output(&mut self, runs: Vec<ImportedRun>, mut writer: Option<Box<ImportWriter>>) {
        self.manifest.is_stale |= !runs.is_empty();
        let runs = runs.into_iter().map(|imported| Arc::new(imported.run));
        self.manifest.obsolete_runs.extend(runs);
        // Removing the incomplete file may take longer than the owner's thread can wait.
        let remove_file = move || {
            drop(writer.take());
            StepOutcome::Finished
        };
        (self.executor).spawn_task(TaskQueue::Import, Box::new(remove_file));
    }
}
