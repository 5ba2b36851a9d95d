//! A shard's layers, with cached totals.
//!
//! Maintenance needs the totals of every shard ten times a second, and few shards change meanwhile.

use std::cell::OnceCell;
use std::ops::{Deref, DerefMut};

use super::layer::Layer;
use super::run::filter::FilterBlocks;

/// Oldest first. Any mutable access discards the totals.
#[derive(Default)]
pub(super) struct LayerStack {
    layers: Vec<Layer>,
    totals: OnceCell<StackTotals>,
}

#[derive(Default)]
pub(super) struct StackTotals {
    /// Per layer, the filter of its only run. Reaching it through the layer and the run would cost an
    /// append three dependent cache misses per layer.
    pub filters: Vec<Option<FilterBlocks>>,
    pub disk_bytes: u64,
    /// The part of `disk_bytes` that is in shared files.
    pub shared_run_bytes: u64,
    /// The sum of each layer's largest run.
    pub largest_run_bytes: u64,
    /// Bytes that incomplete merges have yet to read.
    pub debt_bytes: u64,
    pub slot_count: usize,
    pub run_count: u64,
    pub has_merge: bool,
    /// The fewest entries in a run without a filter.
    pub min_unfiltered_count: Option<u32>,
}

impl LayerStack {
    #[inline]
    pub fn get_totals(&self) -> &StackTotals {
        self.totals.get_or_init(|| self.compute_totals())
    }

    fn compute_totals(&self) -> StackTotals {
        let (mut totals, mut input_count) = (StackTotals::default(), 0);
        for layer in &self.layers {
            totals.filters.push(match layer.get_runs() {
                [run] => run.filter.get().map(|filter| filter.blocks.clone()),
                _ => None,
            });
            let disk_bytes = layer.totals.disk_bytes;
            totals.disk_bytes += disk_bytes;
            totals.shared_run_bytes += layer.get_shared_file_id().map_or(0, |_| disk_bytes);
            totals.largest_run_bytes += layer.totals.largest_run_bytes;
            totals.debt_bytes += u64::from(input_count > 0) * disk_bytes;
            totals.slot_count += layer.totals.slot_count;
            totals.run_count += layer.get_runs().len() as u64;
            totals.has_merge |= layer.header.input_count > 0;
            let counts = [
                totals.min_unfiltered_count,
                layer.totals.min_unfiltered_count,
            ];
            totals.min_unfiltered_count = counts.into_iter().flatten().min();
            input_count = layer.header.input_count.max(input_count.max(1) - 1);
        }
        totals
    }
}

impl Deref for LayerStack {
    type Target = Vec<Layer>;

    #[inline]
    fn deref(&self) -> &Vec<Layer> {
        &self.layers
    }
}

impl DerefMut for LayerStack {
    fn deref_mut(&mut self) -> &mut Vec<Layer> {
        self.totals.take();
        &mut self.layers
    }
}
