//! Limits the writes that one worker has open at the nodes once those have a standing queue.
//!
//! A queue in a node serves writes in arrival order and delays acks and pings. The window moves it
//! to the gateway, which serves connections fairly. One window covers all nodes, because each write
//! needs several of them and a single link carries too few writes to measure.

use std::time::{Duration, Instant};

use sorrel_wire::frame::MAX_MESSAGE_BYTES;

/// The queueing delay in the nodes that the window aims at.
const TARGET_DELAY: Duration = Duration::from_millis(60);

const INTERVAL: Duration = Duration::from_millis(100);

/// An interval is congested if fewer than one in this many answers is timely. As in CoDel: a burst,
/// a slow node or a long fsync leaves some writes fast, and a standing queue does not.
const TIMELY_SHARE_DIVISOR: usize = 8;

/// Consecutive congested intervals that lower the limit. A single one may be a long fsync.
const MIN_CONGESTED_INTERVAL_COUNT: u32 = 2;

/// A lowered limit aims this far below the target latency, so that a queue stops causing late answers.
const LOWERED_LATENCY_SHARE: f64 = 0.75;

/// If answers are still late after this many reductions, the cause is a slow disk or network, and a
/// smaller window would only waste it. The target latency then rises.
const MAX_INEFFECTIVE_DECREASE_COUNT: u32 = 3;
const MAX_LATENCY_OFFSET: Duration = Duration::from_secs(2);

/// Replaces it while the links are full. This window then holds the writes back before those do, so that
/// writes keep their nodes. A lower one would halve the throughput of a network that is merely slow.
const MAX_QUEUED_LATENCY_OFFSET: Duration = Duration::from_millis(350);

/// Per uncongested interval.
const LATENCY_OFFSET_DECAY_FACTOR: f64 = 0.99;

/// The constant part of an increase, which lets the workers converge on equal shares.
const STEP_BYTES: usize = 8 << 10;

#[derive(Debug)]
pub(crate) struct WriteWindow {
    open_bytes: usize,
    limit_bytes: usize,
    min_limit_bytes: usize,
    min_latency: Option<Duration>,
    /// Latency above `min_latency` that no queue of writes causes.
    latency_offset: Duration,
    ineffective_decrease_count: u32,
    congested_interval_count: u32,
    /// Starts with its first answer, so that a pause of the nodes does not lower the measured rate.
    interval: Option<Interval>,
}

#[derive(Debug)]
struct Interval {
    started_at: Instant,
    answered_bytes: usize,
    answered_count: usize,
    timely_count: usize,
    min_latency: Duration,
    latency_sum: Duration,
}

impl WriteWindow {
    /// Creates a window without a limit, which overload lowers at most to `min_limit_bytes`.
    pub fn new(min_limit_bytes: usize) -> Self {
        Self {
            open_bytes: 0,
            limit_bytes: usize::MAX,
            // A window of zero would never get the answer that reopens it.
            min_limit_bytes: min_limit_bytes.max(1),
            min_latency: None,
            latency_offset: Duration::ZERO,
            ineffective_decrease_count: 0,
            congested_interval_count: 0,
            interval: None,
        }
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
        self.min_latency = Some(self.min_latency.unwrap_or(latency).min(latency));
        let is_late = latency > self.get_target_latency();
        let interval = self.count_answer(is_late, now);
        interval.answered_bytes += write_bytes;
        interval.min_latency = interval.min_latency.min(latency);
        interval.latency_sum += latency;
    }

    /// Records that a node has shed a write.
    pub fn record_overload(&mut self, now: Instant) {
        self.count_answer(true, now);
    }

    /// Records that the links are full, which shows that a queue of writes causes the latency.
    pub fn record_queue(&mut self) {
        self.latency_offset = self.latency_offset.min(MAX_QUEUED_LATENCY_OFFSET);
    }

    /// Updates the limit if an interval has ended.
    pub fn update_limit(&mut self, now: Instant) {
        // An interval covers a round trip, or it would not show the effect of the last update.
        let min_duration = INTERVAL.max(self.get_target_latency());
        let has_ended = |interval: &mut Interval| now - interval.started_at >= min_duration;
        let Some(interval) = self.interval.take_if(has_ended) else {
            return;
        };
        if interval.timely_count * TIMELY_SHARE_DIVISOR >= interval.answered_count {
            (
                self.congested_interval_count,
                self.ineffective_decrease_count,
            ) = (0, 0);
            self.latency_offset = self.latency_offset.mul_f64(LATENCY_OFFSET_DECAY_FACTOR);
            let step_bytes = self.limit_bytes / 4 + STEP_BYTES;
            self.limit_bytes = self.limit_bytes.saturating_add(step_bytes);
            return;
        }
        self.congested_interval_count = self.congested_interval_count.saturating_add(1);
        if self.congested_interval_count >= MIN_CONGESTED_INTERVAL_COUNT {
            self.lower_limit(&interval, now);
        }
    }

    fn lower_limit(&mut self, interval: &Interval, now: Instant) {
        // Until the open writes are within the limit, the nodes still have the earlier queue.
        let is_in_effect = self.open_bytes <= self.limit_bytes.saturating_add(MAX_MESSAGE_BYTES);
        self.ineffective_decrease_count = if is_in_effect {
            self.ineffective_decrease_count.saturating_add(1)
        } else {
            0
        };
        if self.ineffective_decrease_count > MAX_INEFFECTIVE_DECREASE_COUNT {
            let step = self.get_target_latency() / 2;
            self.latency_offset = MAX_LATENCY_OFFSET.min(self.latency_offset + step);
            return;
        }
        // What writes take beyond the fastest is no standing queue, so the window leaves room for it.
        let mean_latency = interval.latency_sum / interval.answered_count as u32;
        let spread = mean_latency.saturating_sub(interval.min_latency);
        // By Little's law, what the nodes complete in some time keeps them busy that long.
        let latency = self.get_target_latency().mul_f64(LOWERED_LATENCY_SHARE) + spread;
        let share = latency.div_duration_f64(now - interval.started_at);
        let sustained_bytes = (interval.answered_bytes as f64 * share) as usize;
        self.limit_bytes = sustained_bytes.clamp(self.min_limit_bytes, self.limit_bytes);
    }

    fn count_answer(&mut self, is_late: bool, now: Instant) -> &mut Interval {
        let interval = self.interval.get_or_insert(Interval {
            started_at: now,
            answered_bytes: 0,
            answered_count: 0,
            timely_count: 0,
            min_latency: Duration::MAX,
            latency_sum: Duration::ZERO,
        });
        interval.answered_count += 1;
        interval.timely_count += usize::from(!is_late);
        interval
    }

    fn get_target_latency(&self) -> Duration {
        self.min_latency.unwrap_or_default() + TARGET_DELAY + self.latency_offset
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::ops::Range;

    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const MIN_LIMIT_BYTES: usize = 32 << 10;
    const WRITE_BYTES: usize = 1_000;
    const CAPACITY_PER_MS: usize = 10;

    /// Nodes that serve `CAPACITY_PER_MS` writes each millisecond, and answer after an fsync.
    struct Model {
        window: WriteWindow,
        queue: VecDeque<Instant>,
        /// When each served write was sent, and when it is answered.
        syncing: Vec<(Instant, Instant)>,
        /// The range of the latency, which is uniform.
        sync_latency_ms: Range<u64>,
        rng: ChaCha8Rng,
        now: Instant,
    }

    impl Model {
        fn new() -> Self {
            Self {
                window: WriteWindow::new(MIN_LIMIT_BYTES),
                queue: VecDeque::new(),
                syncing: Vec::new(),
                sync_latency_ms: 8..9,
                rng: ChaCha8Rng::seed_from_u64(1),
                now: Instant::now(),
            }
        }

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
                let served = self.queue.drain(..CAPACITY_PER_MS.min(self.queue.len()));
                let latency_ms = self.rng.random_range(self.sync_latency_ms.clone());
                let answered_at = self.now + Duration::from_millis(latency_ms);
                (self.syncing).extend(served.map(|sent_at| (sent_at, answered_at)));
                for (sent_at, _) in self.syncing.extract_if(.., |at| at.1 <= self.now) {
                    self.window.remove_write(WRITE_BYTES);
                    (self.window).record_response(WRITE_BYTES, self.now - sent_at, self.now);
                    max_latency = max_latency.max(self.now - sent_at);
                    answered_count += 1;
                }
                self.window.update_limit(self.now);
            }
            (answered_count, max_latency)
        }
    }

    #[test]
    fn keeps_overloaded_nodes_busy_with_a_short_queue_and_reopens() {
        let mut model = Model::new();
        model.run(3 * CAPACITY_PER_MS, 2_000);
        let (answered_count, max_latency) = model.run(3 * CAPACITY_PER_MS, 60_000);
        assert_eq!(answered_count, CAPACITY_PER_MS * 60_000);
        assert!(max_latency < 3 * TARGET_DELAY, "{max_latency:?}");
        model.run(1, 60_000);
        assert_eq!(model.window.limit_bytes, usize::MAX);
    }

    #[test]
    fn regains_the_throughput_after_the_disks_become_slow_or_erratic() {
        for latency_ms in [300..301, 5..300, 40..120] {
            let mut model = Model::new();
            model.run(CAPACITY_PER_MS / 2, 1_000);
            model.sync_latency_ms = latency_ms.clone();
            model.run(CAPACITY_PER_MS / 2, 10_000);
            // The model drops what does not fit the window, where a gateway would queue it.
            let (answered_count, _) = model.run(CAPACITY_PER_MS / 2, 60_000);
            let share = answered_count as f64 / (CAPACITY_PER_MS / 2 * 60_000) as f64;
            assert!(share > 0.8, "{latency_ms:?}: share={share}");
        }
    }

    #[test]
    fn ignores_one_stall_and_slow_writes_among_fast_ones() {
        let (mut window, mut now) = (WriteWindow::new(MIN_LIMIT_BYTES), Instant::now());
        for latencies_ms in [[5; 4], [300; 4], [5, 900, 900, 900], [5, 900, 900, 900]] {
            for latency_ms in latencies_ms {
                window.record_response(WRITE_BYTES, Duration::from_millis(latency_ms), now);
            }
            now += INTERVAL;
            window.update_limit(now);
            assert_eq!(window.limit_bytes, usize::MAX);
        }
    }

    #[test]
    fn closes_while_nodes_shed_writes() {
        let (mut window, mut now) = (WriteWindow::new(MIN_LIMIT_BYTES), Instant::now());
        for _ in 0..5 {
            window.record_overload(now);
            now += INTERVAL;
            window.update_limit(now);
        }
        assert_eq!(window.limit_bytes, MIN_LIMIT_BYTES);
    }
}
