//! A shard at the position of the last checkpoint, which is what the manifest records.

use std::sync::Arc;
use std::time::Duration;

use sorrel_wire::MailboxId;

use super::layer::{Layer, LayerHeader, MergeId};
use super::layer_stack::LayerStack;
use super::marker::Generations;
use super::policy::{MergePlan, MergeSchedule, Pressure};
use super::records::RecordTotals;
use super::run::Run;
use super::run::format::{BODY_BYTES, ENTRY_BYTES};
use super::space::count_live_bytes;
use super::summaries::SummaryTable;
use crate::{MailboxRange, ShardLayout};

pub(super) struct ColdTier {
    pub layers: LayerStack,
    /// During a flush, these may include the frozen memtable's changes already.
    pub summaries: SummaryTable,
    pub generations: Generations,
    /// Live cells. The other bodies in `layers` are garbage.
    pub cell_count: u64,
    pub record_totals: RecordTotals,
    /// A run is damaged or unreadable, so the layers cannot be merged.
    pub is_corrupt: bool,
    /// Tells whether a job that found damage read the current layers.
    pub deletion_count: u64,
    pub schedule: MergeSchedule,
}

impl ColdTier {
    pub fn new(layout: ShardLayout, schedule: MergeSchedule) -> Self {
        Self {
            layers: LayerStack::default(),
            summaries: SummaryTable::default(),
            generations: Generations::INITIAL,
            cell_count: 0,
            record_totals: RecordTotals::new(layout),
            is_corrupt: false,
            deletion_count: 0,
            schedule,
        }
    }

    pub fn iterate_runs(&self) -> impl DoubleEndedIterator<Item = &Arc<Run>> {
        self.layers.iter().flat_map(Layer::get_runs)
    }

    pub fn delete_layers(&mut self, obsolete_runs: &mut Vec<Arc<Run>>) {
        obsolete_runs.extend(self.iterate_runs().cloned());
        self.layers.clear();
        self.is_corrupt = false;
        self.deletion_count += 1;
    }

    /// Returns about the most that a merge of `inputs` writes.
    pub fn bound_live_bytes(&self, inputs: &[Layer]) -> u64 {
        let record_bytes: u64 = inputs.iter().map(|layer| layer.totals.record_bytes).sum();
        count_live_bytes(self.cell_count, self.generations.tombstone_counts)
            + record_bytes.min(self.record_totals.byte_count)
    }

    /// Returns the index of each incomplete merge's output, and its inputs.
    pub fn iterate_merges(&self) -> impl Iterator<Item = (usize, &[Layer])> {
        let layers = self.layers.iter().enumerate();
        layers
            .filter(|(_, layer)| layer.header.input_count > 0)
            .map(|(index, layer)| (index, &self.layers[index + 1..][..layer.header.input_count]))
    }

    /// Returns the merge that the shard needs now, among the layers from `min_index` on that are above
    /// all incomplete merges.
    pub fn plan_merge(
        &mut self,
        min_index: usize,
        unix_time: Duration,
        pressure: Pressure,
    ) -> Option<MergePlan> {
        let last_merge = self.iterate_merges().last();
        let first_index = last_merge.map_or(0, |(index, inputs)| index + 1 + inputs.len());
        let first_index = first_index.max(min_index);
        let sizes: Vec<_> = self.layers[first_index..]
            .iter()
            .map(Layer::get_size)
            .collect();
        let garbage_bytes = match first_index {
            0 => self.count_garbage_bytes(),
            _ => 0,
        };
        let pressure = Pressure {
            excluded_layer_count: first_index,
            ..pressure
        };
        let plan = (self.schedule).plan_merge(unix_time, &sizes, garbage_bytes, pressure)?;
        Some(MergePlan {
            start: first_index + plan.start,
            ..plan
        })
    }

    /// Fixes the inputs of a merge, and returns its empty output.
    pub fn insert_merge(&mut self, plan: MergePlan) -> &mut Layer {
        let header = LayerHeader {
            input_count: self.layers.len() - plan.start,
            ..LayerHeader::from_level(plan.level)
        };
        (self.layers).insert(plan.start, Layer::new(header, Vec::new()));
        &mut self.layers[plan.start]
    }

    /// Removes a merge, unless it has finished a slice.
    pub fn cancel_unstarted_merge(&mut self, merge_id: MergeId) {
        let is_cancelled = |(index, inputs): &(usize, &[Layer])| {
            self.layers[*index].merge_id == merge_id
                && inputs[0].header.first_id == MailboxRange::ALL.first
        };
        let merge = self.iterate_merges().find(is_cancelled);
        if let Some((index, _)) = merge {
            self.layers.remove(index);
        }
    }

    /// Replaces the inputs' IDs up to `last_id` with `output`, and moves the runs that are no longer
    /// used to `obsolete_runs`.
    pub fn install_slice(
        &mut self,
        merge_id: MergeId,
        last_id: MailboxId,
        output: Option<Run>,
        obsolete_runs: &mut Vec<Arc<Run>>,
    ) {
        let is_merge = |(index, _): &(usize, _)| self.layers[*index].merge_id == merge_id;
        let Some((index, inputs)) = self.iterate_merges().find(is_merge) else {
            // The shard was deleted.
            return obsolete_runs.extend(output.map(Arc::new));
        };
        let input_indexes = index + 1..index + 1 + inputs.len();
        for input in &mut self.layers[input_indexes.clone()] {
            input.remove_through(last_id, obsolete_runs);
        }
        if let Some(run) = output {
            self.layers[index].append_run(run);
        }
        if last_id == MailboxRange::ALL.last {
            self.layers.drain(input_indexes);
            self.layers[index].header.input_count = 0;
            if self.layers[index].get_runs().is_empty() {
                self.layers.remove(index);
            }
        }
    }

    /// Returns the bytes of removed cells, expired markers and replaced records.
    fn count_garbage_bytes(&self) -> u64 {
        let (mut stored_bytes, mut record_bytes) = (0, 0);
        for Layer { totals, .. } in self.layers.iter() {
            stored_bytes += totals.cell_count * BODY_BYTES as u64;
            stored_bytes += totals.entry_count * ENTRY_BYTES as u64;
            record_bytes += totals.record_bytes;
        }
        // The counts of tombstones still include those that a repair has lost.
        stored_bytes.saturating_sub(count_live_bytes(
            self.cell_count,
            self.generations.tombstone_counts,
        )) + record_bytes.saturating_sub(self.record_totals.byte_count)
    }
}

pub(super) fn count_disk_bytes(layers: &[Layer]) -> u64 {
    layers.iter().map(|layer| layer.totals.disk_bytes).sum()
}
