//! The bytes that each import from one peer keeps in flight.
//!
//! Live traffic waits behind them in the source's disk and on the link. So the window follows the time
//! that a page takes beyond the shortest round trip.

use std::time::Duration;

/// A node decodes a page in one round, so a larger window consists of several pages.
pub const MAX_PAGE_BYTES: u32 = 512 << 10;

/// The most pages of one import that are in flight.
pub const MAX_PAGE_COUNT: usize = 16;

/// A smaller window would not shorten a delay that other work causes, and would only slow the import.
const MIN_WINDOW_BYTES: u32 = 192 << 10;

/// The first page measures the round trip of an idle link.
const FIRST_PAGE_BYTES: u32 = 16 << 10;

const TARGET_DELAY: Duration = Duration::from_millis(25);

#[derive(Clone, Copy)]
pub struct ImportWindow {
    pub byte_count: u32,
    min_round_trip: Duration,
}

impl Default for ImportWindow {
    fn default() -> Self {
        Self {
            byte_count: FIRST_PAGE_BYTES,
            min_round_trip: Duration::MAX,
        }
    }
}

impl ImportWindow {
    /// Adapts the window to the `round_trip` of one page.
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.min_round_trip = self.min_round_trip.min(round_trip);
        let (_, page_bytes) = divide_window(self.byte_count);
        let byte_count = match round_trip - self.min_round_trip {
            delay if delay <= TARGET_DELAY / 2 => self.byte_count + page_bytes / 2,
            delay if delay <= TARGET_DELAY => self.byte_count + page_bytes / 16,
            _ => self.byte_count - page_bytes / 8,
        };
        self.byte_count =
            byte_count.clamp(MIN_WINDOW_BYTES, MAX_PAGE_BYTES * MAX_PAGE_COUNT as u32);
    }
}

/// Returns the number and the size of the pages that fill `window_bytes`.
pub fn divide_window(window_bytes: u32) -> (usize, u32) {
    let page_count = window_bytes.div_ceil(MAX_PAGE_BYTES).max(1);
    (page_count as usize, window_bytes / page_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_delay_near_its_target_on_a_link_of_any_speed_and_length() {
        for (bytes_per_second, latency_ms) in [(5e6, 1), (30e6, 1), (30e6, 80), (200e6, 150)] {
            let mut window = ImportWindow::default();
            for index in 0..200 {
                let delay =
                    Duration::from_secs_f64(f64::from(window.byte_count) / bytes_per_second);
                let is_near_target = (TARGET_DELAY * 3 / 4..TARGET_DELAY * 2).contains(&delay);
                assert!(index < 100 || is_near_target, "{delay:?}");
                window.record_round_trip(Duration::from_millis(latency_ms) + delay);
            }
        }
    }
}
