//! Background verification of the runs, a slice of mailboxes at a time.
//!
//! The cursor is a mailbox ID and not a file offset, so merges do not make a pass skip anything. The
//! manifest holds it, because a pass over a large store takes longer than the process may run.

use std::sync::Arc;
use std::time::Duration;

use sorrel_wire::{CELL_BYTES, MailboxId};

use super::TieredStore;
use super::background::Event;
use super::context::Context;
use super::layer::{select_runs, select_slice};
use super::run::Run;
use super::run::scanner::{VerifiedEntry, visit_run};
use crate::executor::TaskQueue;
use crate::{MailboxRange, ReadMode, ScrubReport, StoreError};

/// One job verifies about the bytes of this many cells, unless one mailbox has more.
const SLICE_ENTRIES: u32 = 4096;

/// A store that writes no other manifest saves the cursor this often.
const SAVE_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Scrub {
    /// Granted budget less the cells verified. A job starts while it is positive.
    credit: i64,
    /// The lowest mailbox ID that this pass has not verified and reported.
    cursor: u128,
    /// Where the slice ends that is being verified, or whose report is waiting.
    next_cursor: u128,
    saved_cursor: u128,
    save_time: Duration,
    is_running: bool,
    report: ScrubReport,
}

impl Scrub {
    pub fn new(cursor: u128, now: Duration) -> Self {
        Self {
            cursor,
            next_cursor: cursor,
            saved_cursor: cursor,
            save_time: now,
            ..Self::default()
        }
    }

    pub fn has_unsaved_progress(&self) -> bool {
        self.cursor != self.saved_cursor
    }

    pub fn is_save_due(&self, now: Duration) -> bool {
        self.has_unsaved_progress() && now >= self.save_time + SAVE_INTERVAL
    }

    /// Returns the cursor for a manifest.
    pub fn save_cursor(&mut self, now: Duration) -> u128 {
        (self.saved_cursor, self.save_time) = (self.cursor, now);
        self.cursor
    }
}

impl TieredStore {
    /// Returns what the jobs have found since the last call, and starts another if `cell_budget`
    /// and the unused budget of earlier calls allow it.
    pub(super) fn advance_scrub(&mut self, cell_budget: usize) -> Result<ScrubReport, StoreError> {
        let max_credit = cell_budget
            .max(SLICE_ENTRIES as usize)
            .try_into()
            .unwrap_or(i64::MAX);
        self.scrub.credit = self
            .scrub
            .credit
            .saturating_add_unsigned(cell_budget as u64)
            .min(max_credit);
        while self.scrub.credit > 0 && !self.scrub.is_running && !self.scrub.report.is_pass_complete
        {
            self.start_scrub_job();
        }
        if !self.scrub.is_running {
            self.scrub.cursor = self.scrub.next_cursor;
        }
        let mut report = std::mem::take(&mut self.scrub.report);
        // A damaged body may be garbage, or may have been replaced since.
        for key in std::mem::take(&mut report.corrupt_cells) {
            let page =
                self.read_blocking(&key.mailbox_id, |view| view.read_cells(&[key.cell_id]))?;
            if !page.corrupt_cell_ids.is_empty() {
                report.corrupt_cells.push(key);
            }
        }
        Ok(report)
    }

    /// Selects the next slice, and starts a job for it if it has runs.
    fn start_scrub_job(&mut self) {
        self.scrub.cursor = self.scrub.next_cursor;
        let first = MailboxId(self.scrub.cursor.to_be_bytes());
        let (layout, shard) = (self.state.config.layout, self.state.get_shard(&first));
        let remainder = MailboxRange {
            first,
            ..layout.get_range(layout.get_shard(&first))
        };
        // A repair reads all of a damaged shard.
        let layers = match shard.cold.is_corrupt {
            true => &[],
            false => shard.get_visible_layers(),
        };
        let slice = select_slice(
            layers,
            remainder,
            u64::from(SLICE_ENTRIES) * CELL_BYTES as u64,
        );
        let runs: Vec<_> = select_runs(layers, slice)
            .map(|(run, range)| (run.clone(), range))
            .collect();
        self.scrub.next_cursor = u128::from_be_bytes(slice.last.0).wrapping_add(1);
        if runs.is_empty() {
            self.scrub.report.is_pass_complete = self.scrub.next_cursor == 0;
            return;
        }
        self.scrub.is_running = true;
        let deletion_count = shard.cold.deletion_count;
        self.spawn_job(TaskQueue::Scan, move |context| Event::Scrubbed {
            deletion_count,
            result: verify_runs(context, &runs),
        });
    }

    pub(super) fn finish_scrub_job(
        &mut self,
        deletion_count: u64,
        result: Result<ScrubReport, StoreError>,
    ) -> Result<(), StoreError> {
        self.scrub.is_running = false;
        let report = self.confine_corruption(deletion_count, result)?;
        let checked_count = report.as_ref().map(|report| report.checked_count);
        self.scrub.credit -= checked_count.unwrap_or(SLICE_ENTRIES.into()) as i64;
        self.scrub.report = ScrubReport {
            is_pass_complete: self.scrub.next_cursor == 0,
            ..report.unwrap_or_default()
        };
        Ok(())
    }
}

fn verify_runs(
    context: &Context,
    runs: &[(Arc<Run>, MailboxRange)],
) -> Result<ScrubReport, StoreError> {
    let mut report = ScrubReport::default();
    for (run, range) in runs {
        context.yield_to_flush()?;
        // Only a merge or a start reads the directory otherwise. One slice has the run's last ID.
        if range.contains(&run.descriptor.last_id) {
            run.read_directory()?;
        }
        visit_run(
            run,
            &*context.file_system,
            *range,
            |key, value| match value {
                VerifiedEntry::Cell(_) => report.checked_count += 1,
                VerifiedEntry::CorruptCell => {
                    report.checked_count += 1;
                    report.corrupt_cells.push(key);
                }
                VerifiedEntry::Marker => {}
            },
        )?;
        let mut records = run.scan_records(*range, ReadMode::Blocking);
        while let Some(entry) = records.read_entry()? {
            run.read_record(entry, ReadMode::Blocking)?;
            report.checked_count += 1;
        }
    }
    Ok(report)
}
