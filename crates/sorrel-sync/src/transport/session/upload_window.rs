//! How many cells one connection has in open requests.
//!
//! When the relay or the network is slow, cells wait in the outbox instead of a gateway's memory,
//! and leave it in larger batches.

use std::time::Duration;

use sorrel_wire::mailbox::MAX_BATCH_CELLS;

use super::{SLOW_START_CELLS, SLOW_START_END_CELLS};

/// Just below a gateway's default `connection_request_bytes`.
const MAX_LIMIT_CELLS: usize = 56 * MAX_BATCH_CELLS;
const INITIAL_LIMIT_CELLS: usize = 16 * MAX_BATCH_CELLS;
const MIN_LIMIT_CELLS: usize = 16;

/// The time beyond two round trips above which a response has waited in a queue.
const TARGET_LATENCY: Duration = Duration::from_secs(1);

/// The limit exceeds the initial one only while responses wait less than this. Round trips then
/// bound the upload, and neither the link nor the relay does.
const FAST_LATENCY: Duration = Duration::from_millis(150);

pub(crate) struct UploadWindow {
    limit_cells: usize,
    /// The limit has started at its minimum, which is lower, and requests are a fraction of it.
    is_in_slow_start: bool,
}

impl Default for UploadWindow {
    fn default() -> Self {
        Self {
            limit_cells: INITIAL_LIMIT_CELLS,
            is_in_slow_start: false,
        }
    }
}

impl UploadWindow {
    /// Selects how a new connection starts.
    pub fn set_slow_start(&mut self, is_slow: bool) {
        if std::mem::replace(&mut self.is_in_slow_start, is_slow) || is_slow {
            self.limit_cells = if is_slow {
                SLOW_START_CELLS
            } else {
                INITIAL_LIMIT_CELLS
            };
        }
    }

    pub fn is_in_slow_start(&self) -> bool {
        self.is_in_slow_start
    }

    /// Ends the slow start if the limit has grown enough, and returns whether it did.
    pub fn finish_slow_start(&mut self) -> bool {
        self.limit_cells >= SLOW_START_END_CELLS && std::mem::take(&mut self.is_in_slow_start)
    }

    pub fn get_batch_limit(&self) -> usize {
        match self.is_in_slow_start {
            true => (self.limit_cells / 2).min(MAX_BATCH_CELLS),
            false => MAX_BATCH_CELLS,
        }
    }

    /// The last request may exceed the limit.
    pub fn has_room(&self, open_cell_count: usize) -> bool {
        open_cell_count < self.limit_cells
    }

    /// A window of late responses halves the limit, and one of timely responses doubles it.
    pub fn record_response(
        &mut self,
        cell_count: usize,
        open_cell_count: usize,
        latency: Duration,
    ) {
        let increased_cells = self.limit_cells + cell_count;
        // A limit above what is open has had no effect.
        let decreased_cells = (self.limit_cells.min(open_cell_count + cell_count))
            .saturating_sub(cell_count.div_ceil(2));
        self.limit_cells = if latency > TARGET_LATENCY {
            decreased_cells.max(self.get_min_limit())
        } else if latency > FAST_LATENCY {
            increased_cells.min(decreased_cells.max(INITIAL_LIMIT_CELLS))
        } else {
            increased_cells.min(MAX_LIMIT_CELLS)
        };
    }

    /// Records that no cell is in transit. The next upload may meet another network or load.
    pub fn record_idle(&mut self) {
        self.limit_cells = self.limit_cells.min(INITIAL_LIMIT_CELLS);
    }

    pub fn record_overload(&mut self) {
        self.limit_cells = self.get_min_limit();
    }

    fn get_min_limit(&self) -> usize {
        match self.is_in_slow_start {
            true => SLOW_START_CELLS,
            false => MIN_LIMIT_CELLS,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the window with requests of two cells, and returns how many cells it held.
    fn run_round_trip(window: &mut UploadWindow, latency: Duration) -> usize {
        let cell_count = window.limit_cells;
        for _ in 0..cell_count / 2 {
            window.record_response(2, cell_count - 2, latency);
        }
        cell_count
    }

    #[test]
    fn halves_per_late_round_trip_and_doubles_per_timely_one() {
        let window = &mut UploadWindow::default();
        let late_counts = [(); 8].map(|()| run_round_trip(window, 2 * TARGET_LATENCY));
        assert_eq!(late_counts, [1024, 512, 256, 128, 64, 32, 16, 16]);
        let timely_counts = [(); 8].map(|()| run_round_trip(window, TARGET_LATENCY));
        assert_eq!(timely_counts, [16, 32, 64, 128, 256, 512, 1024, 1024]);
    }

    #[test]
    fn exceeds_the_initial_limit_only_during_a_fast_upload() {
        let window = &mut UploadWindow::default();
        let fast_counts = [(); 4].map(|()| run_round_trip(window, FAST_LATENCY));
        assert_eq!(fast_counts, [1024, 2048, 3584, 3584]);
        let slower_counts = [(); 4].map(|()| run_round_trip(window, 2 * FAST_LATENCY));
        assert_eq!(slower_counts, [3584, 1792, 1024, 1024]);
        run_round_trip(window, FAST_LATENCY);
        window.record_idle();
        assert_eq!(window.limit_cells, INITIAL_LIMIT_CELLS);
    }
}
