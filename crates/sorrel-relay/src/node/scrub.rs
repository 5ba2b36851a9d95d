//! Background verification of stored cells, so that damage is repaired before a second copy fails.

use std::time::Duration;

use sorrel_store::StoreError;

use super::context::Context;
use super::rate_limit::RateLimit;

const BATCH_CELLS: usize = 64;

/// The pause between two passes, which keeps a small store from being read continuously.
const PASS_DELAY: Duration = Duration::from_secs(60);

pub struct Scrubber {
    rate_limit: RateLimit,
    resume_at: Duration,
}

impl Scrubber {
    pub fn new(cells_per_s: u64, now: Duration) -> Self {
        Self {
            rate_limit: RateLimit::new(cells_per_s, now),
            resume_at: now,
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) -> Result<(), StoreError> {
        self.rate_limit.refill(context.now);
        while context.now >= self.resume_at && self.rate_limit.try_consume(BATCH_CELLS as u64) {
            let report = context.store.scrub_cells(BATCH_CELLS)?;
            context.counters.scrubbed_cells += report.checked_count;
            context.discard_keys(report.corrupt_cells)?;
            if report.is_pass_complete {
                self.resume_at = context.now + PASS_DELAY;
            }
        }
        Ok(())
    }
}
