//! Background verification of the runs, a slice of mailboxes at a time.
//!
//! The cursor is a mailbox ID and not a file offset, so merges do not make a pass skip anything.

use std::sync::Arc;

use sorrel_wire::{CELL_BYTES, MailboxId};

use super::TieredStore;
use super::background::Event;
use super::context::Context;
use super::run::Run;
use super::run::scanner::{VerifiedEntry, visit_run};
use crate::executor::Lane;
use crate::{MailboxRange, ReadMode, ScrubReport, ShardId, StoreError};

/// Entries that one job verifies in the largest run, unless one mailbox has more.
const SLICE_ENTRIES: u32 = 4096;

#[derive(Default)]
pub(super) struct Scrub {
    /// Granted budget less the cells verified. A job starts while it is positive.
    credit: i64,
    /// The lowest mailbox ID that this pass has not verified.
    cursor: u128,
    is_running: bool,
    report: ScrubReport,
}

impl TieredStore {
    /// Returns what the jobs have found since the last call, and starts another if `cell_budget`
    /// and the unused budget of earlier calls allow it.
    pub(super) fn advance_scrub(&mut self, cell_budget: usize) -> Result<ScrubReport, StoreError> {
        let mut shards = self
            .state
            .config
            .layout
            .list_shards()
            .zip(&self.state.shards);
        if let Some((shard, _)) =
            shards.find(|(_, shard)| shard.cold.is_corrupt && !shard.is_deletion_pending())
        {
            return Err(StoreError::CorruptShard { shard });
        }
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

    /// Moves the cursor past one slice, and starts a job for it if its shard has runs.
    fn start_scrub_job(&mut self) {
        let first = MailboxId(self.scrub.cursor.to_be_bytes());
        let layout = self.state.config.layout;
        let runs = self.state.get_shard(&first).get_visible_runs().to_vec();
        let slice_ends = runs
            .iter()
            .flat_map(|run| {
                let record_bytes = u64::from(SLICE_ENTRIES) * CELL_BYTES as u64;
                [
                    run.find_slice_end(&first, SLICE_ENTRIES),
                    run.records.find_slice_end(&first, record_bytes),
                ]
            })
            .flatten();
        let last = slice_ends
            .min()
            .unwrap_or(layout.get_range(layout.get_shard(&first)).last);
        self.scrub.cursor = u128::from_be_bytes(last.0).wrapping_add(1);
        if runs.is_empty() {
            self.scrub.report.is_pass_complete = self.scrub.cursor == 0;
            return;
        }
        self.scrub.is_running = true;
        self.spawn_job(Lane::Merge, move |context| {
            let result = verify_slice(context, runs[0].shard, &runs, MailboxRange { first, last });
            Event::Scrubbed {
                run: runs[0].clone(),
                result,
            }
        });
    }

    pub(super) fn finish_scrub_job(
        &mut self,
        run: &Arc<Run>,
        result: Result<ScrubReport, StoreError>,
    ) -> Result<(), StoreError> {
        self.scrub.is_running = false;
        let report = self.confine_corruption(run, result)?.unwrap_or_default();
        self.scrub.credit -= report.checked_count as i64;
        self.scrub.report = ScrubReport {
            is_pass_complete: self.scrub.cursor == 0,
            ..report
        };
        Ok(())
    }
}

fn verify_slice(
    context: &Context,
    shard: ShardId,
    runs: &[Arc<Run>],
    range: MailboxRange,
) -> Result<ScrubReport, StoreError> {
    let body_key = context.storage_key.derive_body_key(shard);
    let mut report = ScrubReport::default();
    for run in runs {
        visit_run(
            run,
            &*context.file_system,
            &body_key,
            range,
            |key, value| match value {
                VerifiedEntry::Cell(_) => report.checked_count += 1,
                VerifiedEntry::CorruptCell => {
                    report.checked_count += 1;
                    report.corrupt_cells.push(key);
                }
                VerifiedEntry::Marker => {}
            },
        )?;
        let mut records = run.scan_records(range, ReadMode::Blocking);
        while let Some(entry) = records.read_entry()? {
            run.read_record(entry, ReadMode::Blocking)?;
            report.checked_count += 1;
        }
    }
    Ok(report)
}
