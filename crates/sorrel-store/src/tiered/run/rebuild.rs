//! Rewrites a damaged shard with every entry and record that is still intact.
//!
//! It uses the directories in memory, and computes the summaries anew. So a damaged directory costs
//! nothing, and a damaged page costs only its own entries.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rand::RngExt;
use rand::rngs::ChaCha20Rng;
use sorrel_wire::{Cell, MailboxId};

use super::Run;
use super::format::{Entry, PAGE_ENTRIES, RunId, decode_entry};
use super::merge::SYNC_BYTES;
use super::output::Output;
use super::page_cache::PageCache;
use super::records::read_newest_entry;
use super::scanner::RunScanner;
use super::writer::RunWriter;
use crate::tiered::cold::ColdTier;
use crate::tiered::context::Context;
use crate::tiered::layer::{select_runs, select_slice};
use crate::tiered::marker::Generations;
use crate::tiered::memtable::to_cell_id;
use crate::tiered::records::{RecordChange, RecordTotals};
use crate::tiered::summaries::{SummaryRow, SummaryTable};
use crate::{CellKey, LostCell, LostRange, MailboxRange, ReadMode, ShardId, StoreError, Summary};

/// More lost ranges than this are replaced by one that covers them all.
const MAX_RANGE_COUNT: usize = 64;

/// Bounds the keys in a shard's [`LostRange::cells`], which are metadata. One page needs at most 2,550.
const MAX_LOST_KEY_COUNT: usize = 8192;

/// The runs that overlap a slice, newest layer first, each with its part of the slice.
type SliceInputs = Vec<(Arc<Run>, MailboxRange)>;

/// Other replicas' copies of unreadable cells. `None` means that a replica has removed the cell.
pub(in crate::tiered) type CellCopies = BTreeMap<CellKey, Option<Cell>>;

pub(in crate::tiered) struct Rebuild {
    pub copies: CellCopies,
    shard: ShardId,
    slices: Vec<SliceInputs>,
    generations: Generations,
    /// The summaries before the damage, unless a run is missing from `slices`.
    expected_summaries: Option<SummaryTable>,
    rng: ChaCha20Rng,
}

/// The new contents of a shard.
pub(in crate::tiered) struct RebuiltShard {
    /// In ID order, and synced.
    pub runs: Vec<Run>,
    pub rows: Vec<SummaryRow>,
    pub record_totals: RecordTotals,
    pub lost_ranges: Vec<LostRange>,
}

impl Rebuild {
    /// `has_all_runs` says that the summaries of `cold` are those of its complete contents.
    pub fn new(
        context: &Context,
        (shard, cold): (ShardId, &ColdTier),
        has_all_runs: bool,
        slice_bytes: u64,
        rng: ChaCha20Rng,
    ) -> Self {
        let (mut slices, mut remainder) = (Vec::new(), context.config.layout.get_range(shard));
        while remainder.first <= remainder.last {
            let slice = select_slice(&cold.layers, remainder, slice_bytes);
            let runs = select_runs(&cold.layers, slice);
            slices.push(runs.map(|(run, range)| (run.clone(), range)).collect());
            remainder = remainder.skip_through(Some(slice.last));
        }
        Self {
            copies: CellCopies::new(),
            shard,
            slices,
            generations: cold.generations,
            expected_summaries: has_all_runs.then(|| cold.summaries.clone()),
            rng,
        }
    }

    /// After an error it leaves no file.
    pub fn write_runs(mut self, context: &Arc<Context>) -> Result<RebuiltShard, StoreError> {
        let mut rebuilt = RebuiltShard {
            runs: Vec::new(),
            rows: Vec::new(),
            record_totals: RecordTotals::new(context.config.layout),
            lost_ranges: Vec::new(),
        };
        let (mut outputs, mut key_budget) = (Vec::new(), MAX_LOST_KEY_COUNT);
        for inputs in std::mem::take(&mut self.slices) {
            let entry_counts = inputs.iter().map(|(run, range)| run.count_entries(*range));
            let (id, entry_count) = (RunId(self.rng.random()), Some(entry_counts.sum()));
            let output = Output::create(context, id, SYNC_BYTES)?;
            let mut writer = RunWriter::new(output, self.shard, id, entry_count, self.generations)?;
            let range_count = rebuilt.lost_ranges.len();
            self.copy_mailboxes(context, &inputs, &mut writer, &mut rebuilt)?;
            add_lost_cells(
                &inputs,
                &mut rebuilt.lost_ranges[range_count..],
                &mut key_budget,
            );
            copy_records(context, &inputs, &mut writer, &mut rebuilt)?;
            if let (Some(run), mut output) = writer.finish_run()? {
                output.sync_file()?;
                output.release_buffer();
                outputs.push(output);
                rebuilt.runs.push(run);
            }
        }
        outputs.into_iter().for_each(Output::keep_file);
        rebuilt.reduce_lost_ranges();
        Ok(rebuilt)
    }

    fn copy_mailboxes(
        &self,
        context: &Context,
        inputs: &SliceInputs,
        writer: &mut RunWriter,
        rebuilt: &mut RebuiltShard,
    ) -> Result<(), StoreError> {
        let mut scanners: Vec<_> = (inputs.iter())
            .map(|(run, _)| RunScanner::new(run, &*context.file_system))
            .collect();
        let mut page_caches: Vec<_> = inputs
            .iter()
            .map(|_| PageCache::from_slot_count(1))
            .collect();
        let mailbox_ids = inputs.iter().map(|(run, range)| {
            let ids = run.iterate_mailboxes(&range.first).map(|(id, _)| id);
            ids.take_while(|id| *id <= range.last)
        });
        let mut was_previous_damaged = false;
        for mailbox_id in mailbox_ids.kmerge().dedup() {
            let (mut entries, mut is_damaged) = (BTreeMap::new(), false);
            for (source_index, (run, range)) in inputs.iter().enumerate() {
                let found = run.find_mailbox(&mailbox_id);
                if let Some(found) = found.filter(|_| range.contains(&mailbox_id)) {
                    let page_cache = &mut page_caches[source_index];
                    is_damaged |=
                        !visit_intact_entries(run, page_cache, found.indexes, |_, key, entry| {
                            entries.entry(key).or_insert((source_index, entry));
                        })?;
                }
            }
            let expected_summary =
                (self.expected_summaries.as_ref()).map(|table| table.get_summary(&mailbox_id));
            let mut summary = Summary::default();
            for (key, (source_index, entry)) in entries {
                context.yield_to_flush()?;
                match entry {
                    // A damaged page had the marker that removed this cell.
                    Entry::Cell { .. } if expected_summary == Some(Summary::default()) => {}
                    Entry::Cell { body_index } => {
                        let body =
                            scanners[source_index].read_body(&mailbox_id, key, body_index)?;
                        let cell_id = to_cell_id(key);
                        let copy = self.copies.get(&CellKey {
                            mailbox_id,
                            cell_id,
                        });
                        let body = body.or_else(|| Some(copy?.as_ref()?.body.as_ref()));
                        writer.add_cell(&mailbox_id, key, body)?;
                        let digest_key = &context.config.digest_key;
                        summary += digest_key.summarize_cell(&mailbox_id, &cell_id);
                    }
                    Entry::Marker(mut marker) => {
                        marker.is_shadowing = false;
                        writer.add_marker(&mailbox_id, key, marker)?;
                    }
                }
            }
            writer.finish_mailbox(mailbox_id, summary);
            let row = (u128::from_be_bytes(mailbox_id.0), summary);
            rebuilt.rows.extend((summary.cell_count > 0).then_some(row));
            if is_damaged {
                rebuilt.add_lost_mailbox(mailbox_id, expected_summary, was_previous_damaged);
            }
            was_previous_damaged = is_damaged;
        }
        Ok(())
    }
}

impl RebuiltShard {
    fn add_lost_mailbox(
        &mut self,
        mailbox_id: MailboxId,
        expected_summary: Option<Summary>,
        is_adjacent: bool,
    ) {
        match self.lost_ranges.last_mut().filter(|_| is_adjacent) {
            Some(lost) => {
                lost.range.last = mailbox_id;
                lost.expected_summary = [lost.expected_summary, expected_summary].into_iter().sum();
            }
            None => self.lost_ranges.push(LostRange {
                range: MailboxRange::from_mailbox(mailbox_id),
                expected_summary,
                cells: None,
            }),
        }
    }

    /// Drops the ranges that have all their cells, and bounds the number of the others.
    fn reduce_lost_ranges(&mut self) {
        let summaries = SummaryTable::from_rows(&self.rows);
        self.lost_ranges.retain(|lost| {
            let rows = summaries.iterate_rows(lost.range);
            lost.expected_summary != Some(rows.map(|row| row.1).sum())
        });
        // A cell is listed in the range of each of its candidate keys.
        let cells = (self.lost_ranges.iter()).flat_map(|lost| lost.cells.iter().flatten());
        let key_count: usize = cells.clone().map(|cell| cell.candidate_keys.len()).sum();
        if self.lost_ranges.len() > MAX_RANGE_COUNT || key_count > MAX_LOST_KEY_COUNT {
            let are_cells_known = self.lost_ranges.iter().all(|lost| lost.cells.is_some());
            let cells = are_cells_known.then(|| cells.unique().cloned().collect());
            let ranges = self.lost_ranges.iter().map(|lost| lost.range);
            let covering_range = ranges.reduce(|left, right| MailboxRange {
                first: left.first.min(right.first),
                last: left.last.max(right.last),
            });
            self.lost_ranges = Vec::from_iter(covering_range.map(|range| LostRange {
                cells,
                ..range.into()
            }));
        }
    }
}

/// Sets the cells of `lost_ranges`, which are the mailboxes with a damaged index page in `inputs`.
fn add_lost_cells(inputs: &SliceInputs, lost_ranges: &mut [LostRange], key_budget: &mut usize) {
    let (mut cells, mut page_cache) = (Vec::new(), PageCache::from_slot_count(1));
    for (index, (run, _)) in inputs.iter().enumerate() {
        if lost_ranges.is_empty() || !run.is_damaged() {
            continue;
        }
        let Some(mut run_cells) = run.list_lost_cells(key_budget) else {
            return;
        };
        let mut has_newer_entry = |key: &CellKey| {
            let mut newer_runs = inputs[..index]
                .iter()
                .filter(|(_, range)| range.contains(&key.mailbox_id));
            newer_runs.any(|(run, _)| {
                run.find_mailbox(&key.mailbox_id).is_some_and(|entries| {
                    let key = u128::from_be_bytes(key.cell_id.0);
                    matches!(
                        page_cache.find_entry(run, entries.indexes, key),
                        Ok(Some(_))
                    )
                })
            })
        };
        run_cells.retain(|cell| !cell.candidate_keys.iter().any(&mut has_newer_entry));
        cells.extend(run_cells);
    }
    for lost in lost_ranges {
        let may_be_in_range = |cell: &&LostCell| {
            (cell.candidate_keys.iter()).any(|key| lost.range.contains(&key.mailbox_id))
        };
        lost.cells = Some(cells.iter().filter(may_be_in_range).cloned().collect());
    }
}

/// Returns whether every page of `indexes` is intact.
pub(super) fn visit_intact_entries(
    run: &Run,
    page_cache: &mut PageCache,
    mut indexes: Range<u32>,
    mut visit_entry: impl FnMut(u32, u128, Entry),
) -> Result<bool, StoreError> {
    let mut is_intact = true;
    while !indexes.is_empty() {
        match page_cache.read_entries(run, indexes.clone()) {
            Ok(entries) => {
                for (index, (key, entry)) in indexes.clone().zip(entries.iter().map(decode_entry)) {
                    if !run.unassigned_indexes.contains(&index) {
                        visit_entry(index, key, entry);
                    }
                }
            }
            Err(StoreError::CorruptShard { .. }) => is_intact = false,
            Err(error) => return Err(error),
        }
        indexes.start = (indexes.start + 1).next_multiple_of(PAGE_ENTRIES);
    }
    Ok(is_intact)
}

fn copy_records(
    context: &Context,
    inputs: &SliceInputs,
    writer: &mut RunWriter,
    rebuilt: &mut RebuiltShard,
) -> Result<(), StoreError> {
    let digest_key = &context.config.digest_key;
    let mut scanners: Vec<_> = (inputs.iter())
        .map(|(run, range)| run.scan_records(*range, ReadMode::Blocking))
        .collect();
    loop {
        context.yield_to_flush()?;
        for scanner in &mut scanners {
            scanner.skip_damaged_pages(&mut rebuilt.lost_ranges)?;
        }
        let Some((run, entry)) = read_newest_entry(&mut scanners)? else {
            return Ok(());
        };
        let (mailbox_id, digest) = (entry.mailbox_id, entry.digest);
        match run.read_record(entry, ReadMode::Blocking) {
            Ok(record) => {
                writer.add_record(mailbox_id, &record, digest)?;
                let change = RecordChange::new(digest_key, &mailbox_id, None, record);
                (rebuilt.record_totals).apply_change(digest_key, &mailbox_id, &change);
            }
            Err(StoreError::CorruptShard { .. }) => {
                rebuilt.add_lost_mailbox(mailbox_id, None, false)
            }
            Err(error) => return Err(error),
        }
    }
}
