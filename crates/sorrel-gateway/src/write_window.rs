//! Limits the unanswered writes on one node link once the node has a standing queue.
//!
//! Without it, an overloaded node works through seconds of writes whose deadline has passed, and
//! acks and pings wait behind them. As in CoDel, the signal is the *lowest* latency of an interval:
//! a burst, a slow shard or one long fsync leaves some write fast, and a standing queue does not.

use std::time::{Duration, Instant};

/// The queueing delay that the window aims at, and the length of a measurement interval.
const TARGET_LATENCY: Duration = Duration::from_millis(250);

/// Above two of the largest writes.
const MIN_LIMIT_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub(crate) struct WriteWindow {
    open_bytes: usize,
    limit_bytes: usize,
    /// Starts with its first response, so that a node's pause does not lower its measured rate.
    interval: Option<Interval>,
}

#[derive(Debug)]
struct Interval {
    started_at: Instant,
    min_latency: Duration,
    answered_bytes: usize,
}

impl WriteWindow {
    /// Creates a window without a limit.
    pub fn new() -> Self {
        Self {
            open_bytes: 0,
            limit_bytes: usize::MAX,
            interval: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.open_bytes == 0
    }

    pub fn is_full(&self) -> bool {
        self.open_bytes >= self.limit_bytes
    }

    pub fn add_write(&mut self, write_bytes: usize) {
        self.open_bytes += write_bytes;
    }

    pub fn remove_write(&mut self, write_bytes: usize) {
        self.open_bytes -= write_bytes;
    }

    pub fn record_response(&mut self, write_bytes: usize, latency: Duration, now: Instant) {
        let interval = self.interval.get_or_insert(Interval {
            started_at: now,
            min_latency: latency,
            answered_bytes: 0,
        });
        interval.min_latency = interval.min_latency.min(latency);
        interval.answered_bytes += write_bytes;
    }

    /// Updates the limit if an interval has ended.
    pub fn advance(&mut self, now: Instant) {
        let has_ended = |interval: &mut Interval| now - interval.started_at >= TARGET_LATENCY;
        let Some(interval) = self.interval.take_if(has_ended) else {
            return;
        };
        self.limit_bytes = if interval.min_latency > TARGET_LATENCY {
            // By Little's law, what the node completes in the target time keeps it busy that long.
            interval.answered_bytes.max(MIN_LIMIT_BYTES)
        } else {
            self.limit_bytes.saturating_add(self.limit_bytes / 2)
        };
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const WRITE_BYTES: usize = 1_000;
    const CAPACITY_PER_MS: usize = 10;

    /// A node that answers `CAPACITY_PER_MS` writes each millisecond, in order.
    struct Model {
        window: WriteWindow,
        queue: VecDeque<Instant>,
        now: Instant,
    }

    impl Model {
        /// Returns the number of answered writes and their highest latency.
        fn run(&mut self, offered_per_ms: usize, duration_ms: usize) -> (usize, Duration) {
            let (mut answered_count, mut max_latency) = (0, Duration::ZERO);
            for _ in 0..duration_ms {
                self.now += Duration::from_millis(1);
                for _ in 0..offered_per_ms {
                    if !self.window.is_full() {
                        self.window.add_write(WRITE_BYTES);
                        self.queue.push_back(self.now);
                    }
                }
                for sent_at in self.queue.drain(..CAPACITY_PER_MS.min(self.queue.len())) {
                    self.window.remove_write(WRITE_BYTES);
                    self.window
                        .record_response(WRITE_BYTES, self.now - sent_at, self.now);
                    max_latency = max_latency.max(self.now - sent_at);
                    answered_count += 1;
                }
                self.window.advance(self.now);
            }
            (answered_count, max_latency)
        }
    }

    #[test]
    fn keeps_an_overloaded_node_busy_with_a_short_queue_and_reopens() {
        let mut model = Model {
            window: WriteWindow::new(),
            queue: VecDeque::new(),
            now: Instant::now(),
        };
        model.run(3 * CAPACITY_PER_MS, 5_000);
        let (answered_count, max_latency) = model.run(3 * CAPACITY_PER_MS, 10_000);
        assert_eq!(answered_count, CAPACITY_PER_MS * 10_000);
        assert!(max_latency < 4 * TARGET_LATENCY, "{max_latency:?}");
        model.run(1, 60_000);
        assert_eq!(model.window.limit_bytes, usize::MAX);
    }

    #[test]
    fn ignores_slow_writes_among_fast_ones() {
        let (mut window, now) = (WriteWindow::new(), Instant::now());
        window.record_response(WRITE_BYTES, Duration::from_secs(3), now);
        window.record_response(WRITE_BYTES, Duration::from_millis(5), now);
        window.advance(now + TARGET_LATENCY);
        assert_eq!(window.limit_bytes, usize::MAX);
    }
}
