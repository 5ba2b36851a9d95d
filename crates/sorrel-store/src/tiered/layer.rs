//! A layer: what one flush or one merge wrote, as runs with disjoint ranges of mailbox IDs.
//!
//! A merge starts as an empty layer below its inputs, and moves one *slice* of IDs at a time from
//! them into it. Every state in between is complete, so the manifest can record it, and a job's time,
//! its disk space and what a crash discards are bounded by the slice.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_wire::MailboxId;

use super::policy::LayerSize;
use super::run::Run;
use super::run::filter::FilterProbe;
use super::run::format::RunId;
use crate::MailboxRange;

/// What the manifest records about a layer besides its runs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct LayerHeader {
    /// 0 for a flush, or the level of the merge.
    pub level: u8,
    /// Lower IDs have moved to the output of a merge, and are void here.
    pub first_id: MailboxId,
    /// If not 0, the layer is the incomplete merge of this many layers after it.
    pub input_count: usize,
}

/// Names an incomplete merge within one process.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct MergeId(pub u64);

pub(super) struct Layer {
    pub header: LayerHeader,
    pub merge_id: MergeId,
    /// The merge waits until then, unless space is short.
    pub start_time: Duration,
    /// In ID order.
    runs: Vec<Arc<Run>>,
    pub totals: LayerTotals,
}

/// Derived from the runs.
#[derive(Default)]
pub(super) struct LayerTotals {
    /// The fewest entries in a run without a filter.
    pub min_unfiltered_count: Option<u32>,
    /// The file and its size, if it has runs of other shards too.
    pub shared_file: Option<(RunId, u64)>,
    pub has_seals: bool,
    pub disk_bytes: u64,
    pub largest_run_bytes: u64,
    pub slot_count: usize,
    pub entry_count: u64,
    pub cell_count: u64,
    pub record_bytes: u64,
}

impl LayerHeader {
    pub fn from_level(level: u8) -> Self {
        Self {
            level,
            first_id: MailboxRange::ALL.first,
            input_count: 0,
        }
    }
}

impl Layer {
    pub fn new(header: LayerHeader, runs: Vec<Arc<Run>>) -> Self {
        let mut layer = Self {
            header,
            merge_id: MergeId::default(),
            start_time: Duration::ZERO,
            runs,
            totals: LayerTotals::default(),
        };
        layer.refresh_totals();
        layer
    }

    pub fn get_runs(&self) -> &[Arc<Run>] {
        &self.runs
    }

    /// Returns the layer's file, if that has runs of other shards too.
    pub fn get_shared_file_id(&self) -> Option<RunId> {
        Some(self.totals.shared_file?.0)
    }

    pub fn get_size(&self) -> LayerSize {
        LayerSize {
            disk_bytes: self.totals.disk_bytes,
            level: self.header.level,
            is_in_shared_file: self.get_shared_file_id().is_some(),
        }
    }

    /// Must follow every change of a run's filter.
    pub fn refresh_totals(&mut self) {
        let mut totals = LayerTotals::default();
        let first_run = self.runs.first().map(|run| &run.descriptor);
        totals.shared_file = first_run.and_then(|run| Some((run.file_id, run.shared_file_bytes?)));
        let unfiltered_runs = self.runs.iter().filter(|run| run.filter.get().is_none());
        totals.min_unfiltered_count = unfiltered_runs.map(|run| run.descriptor.entry_count).min();
        for run in &self.runs {
            let disk_bytes = run.descriptor.get_disk_bytes();
            totals.has_seals |= run.records.has_seals;
            totals.disk_bytes += disk_bytes;
            totals.largest_run_bytes = totals.largest_run_bytes.max(disk_bytes);
            totals.slot_count += run.get_slot_count();
            totals.entry_count += u64::from(run.descriptor.entry_count);
            totals.cell_count += u64::from(run.descriptor.cell_count);
            totals.record_bytes += run.descriptor.record_bytes;
        }
        self.totals = totals;
    }

    /// Returns the one run that may hold `mailbox_id`.
    pub fn find_run(&self, mailbox_id: &MailboxId) -> Option<&Arc<Run>> {
        let run = self.runs.get(self.count_runs_below(mailbox_id));
        run.filter(|_| *mailbox_id >= self.header.first_id)
    }

    /// Returns the run of `mailbox_id`, unless its filter excludes the cell of `probe`.
    pub fn probe_cell(&self, mailbox_id: &MailboxId, probe: FilterProbe) -> Option<&Arc<Run>> {
        self.find_run(mailbox_id)
            .filter(|run| (run.filter.get()).is_none_or(|filter| filter.blocks.may_contain(probe)))
    }

    /// Returns the runs that overlap `range` in ID order, each with its part of the range.
    pub fn select_runs(
        &self,
        range: MailboxRange,
    ) -> impl Iterator<Item = (&Arc<Run>, MailboxRange)> {
        let mut remainder = MailboxRange {
            first: range.first.max(self.header.first_id),
            ..range
        };
        let runs = &self.runs[self.count_runs_below(&remainder.first)..];
        runs.iter().map_while(move |run| {
            let part = MailboxRange {
                last: remainder.last.min(run.descriptor.last_id),
                ..remainder
            };
            remainder = remainder.skip_through(Some(part.last));
            (part.first <= part.last).then_some((run, part))
        })
    }

    pub fn append_run(&mut self, run: Run) {
        self.runs.push(Arc::new(run));
        self.refresh_totals();
    }

    /// Voids the IDs up to `last_id`, and moves the runs that hold no others to `obsolete_runs`.
    pub fn remove_through(&mut self, last_id: MailboxId, obsolete_runs: &mut Vec<Arc<Run>>) {
        let run_count = (self.runs).partition_point(|run| run.descriptor.last_id <= last_id);
        obsolete_runs.extend(self.runs.drain(..run_count));
        self.header.first_id = MailboxRange::ALL.skip_through(Some(last_id)).first;
        self.refresh_totals();
    }

    fn count_runs_below(&self, mailbox_id: &MailboxId) -> usize {
        (self.runs).partition_point(|run| run.descriptor.last_id < *mailbox_id)
    }
}

/// Returns the runs of `layers` that overlap `range`, newest layer first.
pub(super) fn select_runs(
    layers: &[Layer],
    range: MailboxRange,
) -> impl Iterator<Item = (&Arc<Run>, MailboxRange)> {
    (layers.iter().rev()).flat_map(move |layer| layer.select_runs(range))
}

/// Returns the shortest prefix of `range` in which `layers` hold about `byte_count` bytes, or all of
/// it. A mailbox is never divided.
pub(super) fn select_slice(layers: &[Layer], range: MailboxRange, byte_count: u64) -> MailboxRange {
    let is_full = |slice| {
        let mut total_bytes = 0;
        select_runs(layers, slice).any(|(run, part)| {
            total_bytes += run.estimate_bytes(part);
            total_bytes >= byte_count
        })
    };
    let (first, mut high) = range.to_integers();
    let mut low = if is_full(range) { first } else { high };
    while low < high {
        let middle = low + (high - low) / 2;
        match is_full(MailboxRange::from_integers(first, middle)) {
            true => high = middle,
            false => low = middle + 1,
        }
    }
    MailboxRange::from_integers(first, high)
}
