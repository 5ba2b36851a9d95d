//! Sizes a subscription's credit by the rate of the link.
//!
//! Nothing overtakes cells that the relay has pushed. On a slow link, a response or a small blob
//! therefore waits behind all the credit of a large one (`journal/decisions/large-blobs.md`).

use std::time::Duration;

use sorrel_wire::mailbox::MAX_CREDIT_CELLS;

use crate::base::time::Instant;
use crate::base::timing::{CREDIT_INTERVAL, SLOW_CREDIT_INTERVAL};
use crate::transport::session::{SLOW_START_CELLS, SLOW_START_END_CELLS};

/// The credit of a new subscription, unless the link is known to be slow. It holds a blob of 24 KB.
const MIN_WINDOW_CELLS: u64 = 32;

/// Per sample. A traffic shaper lets a short burst pass at the full rate of the network.
const MAX_GROWTH_FACTOR: u64 = 8;

/// Per sample. One that includes a time without cells underestimates the rate.
const MAX_SHRINK_DIVISOR: u64 = 2;

pub(super) struct CreditWindow {
    window_cells: u64,
    min_window_cells: u64,
    /// Totals of the subscription.
    granted_cells: u64,
    received_cells: u64,
    sample: Option<RateSample>,
}

/// Lasts from a grant until the first cell that needed it, so it covers at least one round trip.
struct RateSample {
    started_at: Instant,
    /// The totals before that grant.
    granted_cells: u64,
    received_cells: u64,
}

impl Default for CreditWindow {
    fn default() -> Self {
        Self {
            window_cells: MIN_WINDOW_CELLS,
            min_window_cells: MIN_WINDOW_CELLS,
            granted_cells: 0,
            received_cells: 0,
            sample: None,
        }
    }
}

impl CreditWindow {
    pub fn new(is_slow: bool) -> Self {
        let mut window = Self::default();
        if is_slow {
            window.min_window_cells = SLOW_START_CELLS as u64;
            window.window_cells = window.min_window_cells;
        }
        window
    }

    /// Ends the slow start if the window has grown enough, and returns whether it did.
    pub fn finish_slow_start(&mut self) -> bool {
        self.window_cells >= SLOW_START_END_CELLS as u64
            && std::mem::replace(&mut self.min_window_cells, MIN_WINDOW_CELLS) < MIN_WINDOW_CELLS
    }

    /// Returns the number of cells from which an ack is not delayed. Their credit is then not missed, and
    /// few of them outlive a node's memory tier only because their ack is late.
    pub fn get_ack_threshold(&self) -> usize {
        (self.window_cells.min(MIN_WINDOW_CELLS) / 2) as usize
    }

    pub fn record_cells(&mut self, cell_count: usize, round_trip_time: Duration, now: Instant) {
        self.received_cells += cell_count as u64;
        let has_ended = |sample: &mut RateSample| self.received_cells > sample.granted_cells;
        if let Some(sample) = self.sample.take_if(has_ended) {
            let elapsed_ms = now.duration_since(sample.started_at).as_millis().max(1);
            let interval = match self.min_window_cells < MIN_WINDOW_CELLS {
                true => SLOW_CREDIT_INTERVAL,
                false => CREDIT_INTERVAL,
            };
            let interval_ms = (interval + 2 * round_trip_time).as_millis();
            let sampled_cells = u128::from(self.received_cells - sample.received_cells);
            self.window_cells = ((sampled_cells * interval_ms / elapsed_ms) as u64)
                .clamp(
                    self.window_cells / MAX_SHRINK_DIVISOR,
                    self.window_cells * MAX_GROWTH_FACTOR,
                )
                .clamp(self.min_window_cells, MAX_CREDIT_CELLS.into());
        }
    }

    /// Returns the credit that fills the window.
    pub fn take_grant(&mut self, now: Instant) -> u32 {
        let grant = (self.received_cells + self.window_cells).saturating_sub(self.granted_cells);
        if grant > 0 {
            self.sample.get_or_insert(RateSample {
                started_at: now,
                granted_cells: self.granted_cells,
                received_cells: self.received_cells,
            });
        }
        self.granted_cells += grant;
        grant as u32
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use sorrel_wire::mailbox::MAX_BATCH_CELLS;

    use super::*;

    /// Downloads `cell_count` cells in whole pushes. Returns the time that it took, and the longest
    /// time for which a push waited for the link or was on it.
    fn download_cells(cell_count: u64, cells_per_s: u64, round_trip_ms: u64) -> [Duration; 2] {
        let mut window = CreditWindow::default();
        let round_trip_time = Duration::from_millis(round_trip_ms);
        let mut pushes = VecDeque::new();
        let (mut now_ms, mut link_free_ms, mut max_wait_ms) = (0, 0, 0);
        while window.received_cells < cell_count {
            let mut credit_cells = u64::from(window.take_grant(Instant(now_ms)));
            while credit_cells > 0 {
                let push_cells = credit_cells.min(MAX_BATCH_CELLS as u64);
                credit_cells -= push_cells;
                let pushed_ms = now_ms + round_trip_ms;
                link_free_ms = pushed_ms.max(link_free_ms) + push_cells * 1_000 / cells_per_s;
                max_wait_ms = max_wait_ms.max(link_free_ms - pushed_ms);
                pushes.push_back((link_free_ms, push_cells as usize));
            }
            let (arrival_ms, push_cells) = pushes.pop_front().unwrap();
            now_ms = arrival_ms;
            window.record_cells(push_cells, round_trip_time, Instant(now_ms));
        }
        [now_ms, max_wait_ms].map(Duration::from_millis)
    }

    #[test]
    fn keeps_the_queue_of_a_slow_link_short() {
        for (cells_per_s, round_trip_ms, max_wait_s) in
            [(1, 100, 32), (1, 5_000, 32), (3, 100, 11), (120, 100, 6)]
        {
            let [duration, wait] = download_cells(3_000, cells_per_s, round_trip_ms);
            assert!(wait.as_secs() <= max_wait_s, "{cells_per_s}: {wait:?}");
            let utilization = 3_000.0 / cells_per_s as f64 / duration.as_secs_f64();
            assert!(utilization > 0.85, "{cells_per_s}: {utilization}");
        }
    }

    #[test]
    fn fills_a_fast_link_within_a_few_round_trips() {
        let [duration, _] = download_cells(2_000, 100_000, 100);
        assert!(duration < Duration::from_millis(500), "{duration:?}");
        // 1 Mbit/s with a round trip of 5 s, where the cells alone take 25 s.
        let [duration, _] = download_cells(3_000, 120, 5_000);
        assert!(duration < Duration::from_secs(60), "{duration:?}");
    }
}
