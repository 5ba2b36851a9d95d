//! Limits the *bulk* writes that one worker has open at the nodes, so that they do not delay the others.
//!
//! The [write window](crate::write_window) lets the nodes' queue grow to 60 ms, which keeps them busy
//! but is several times the latency of a quiet relay. This one keeps the latency near its usual value,
//! and only heavy senders wait for it (`journal/measurements/busy-neighbors.md`).

use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(100);

/// The limit applies until light senders have been silent for this many of their mean gaps, within these
/// bounds. Otherwise nobody gains by it.
const PROTECTED_GAP_COUNT: u32 = 16;
const MIN_PROTECTION_PERIOD: Duration = Duration::from_millis(200);
const MAX_PROTECTION_PERIOD: Duration = Duration::from_secs(5);

/// An interval is congested if its mean latency is this many times the usual one.
const CONGESTED_LATENCY_FACTOR: f64 = 1.3;

/// A loaded node lengthens its ticks until a write takes this long. That is no queue, and a lower limit
/// would only slow the heavy senders.
const MIN_USUAL_LATENCY_S: f64 = 0.012;

/// The least limit grows with the usual latency, from [`MIN_USUAL_LATENCY_S`] up to this multiple, so that
/// it allows the same rate. In a large cluster the latency varies for other causes, which keeps the limit there.
const MAX_MIN_LIMIT_FACTOR: f64 = 4.0;

const DECREASE_FACTOR: f64 = 0.7;
const INCREASE_FACTOR: f64 = 1.1;

/// The weights of an interval in the usual latency. A rise may be the bulk writes of other gateways.
const RISE_WEIGHT: f64 = 1.0 / 64.0;
const FALL_WEIGHT: f64 = 1.0 / 16.0;

/// Bulk writes may always have this many times the open bytes of the others. If those alone load the
/// nodes, a lower limit would starve the heavy senders for little gain.
const MIN_BULK_RATIO: usize = 2;

pub(crate) struct BulkWindow {
    open_bytes: usize,
    other_open_bytes: usize,
    limit_bytes: usize,
    min_limit_bytes: usize,
    light_write_at: Instant,
    /// A moving sum of the last [`PROTECTED_GAP_COUNT`] gaps between the writes of light senders.
    gap_sum: Duration,
    protected_until: Instant,
    /// The mean latency of the intervals in which the window was never full.
    usual_latency_s: Option<f64>,
    interval: Interval,
}

struct Interval {
    started_at: Instant,
    answered_count: u32,
    latency_sum: Duration,
    /// The open bulk writes have reached the limit, whether or not it applied.
    was_full: bool,
}

impl BulkWindow {
    pub fn new(min_limit_bytes: usize, now: Instant) -> Self {
        Self {
            open_bytes: 0,
            other_open_bytes: 0,
            limit_bytes: min_limit_bytes,
            min_limit_bytes,
            light_write_at: now,
            gap_sum: Duration::ZERO,
            protected_until: now,
            usual_latency_s: None,
            interval: Interval::start(now),
        }
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.has_reached_limit() && now < self.protected_until
    }

    /// Records that a light sender has a write.
    pub fn start_protection(&mut self, now: Instant) {
        let gap = now - std::mem::replace(&mut self.light_write_at, now);
        self.gap_sum =
            MAX_PROTECTION_PERIOD.min(self.gap_sum - self.gap_sum / PROTECTED_GAP_COUNT + gap);
        self.protected_until = now + self.gap_sum.max(MIN_PROTECTION_PERIOD);
    }

    pub fn add_write(&mut self, write_bytes: usize, is_bulk: bool) {
        *self.get_open_bytes_mut(is_bulk) += write_bytes;
        self.interval.was_full |= self.has_reached_limit();
    }

    pub fn remove_write(&mut self, write_bytes: usize, is_bulk: bool) {
        *self.get_open_bytes_mut(is_bulk) -= write_bytes;
    }

    /// Records the time that the nodes took for a write of any kind.
    pub fn record_response(&mut self, latency: Duration) {
        self.interval.answered_count += 1;
        self.interval.latency_sum += latency;
    }

    /// Updates the limit if an interval has ended.
    pub fn update_limit(&mut self, now: Instant) {
        // An interval covers a round trip, or it would not show the effect of the last update.
        let min_duration =
            INTERVAL.max(Duration::from_secs_f64(self.usual_latency_s.unwrap_or(0.0)));
        if now - self.interval.started_at < min_duration || self.interval.answered_count == 0 {
            return;
        }
        let interval = std::mem::replace(&mut self.interval, Interval::start(now));
        self.interval.was_full = self.has_reached_limit();
        let latency_s = interval.latency_sum.as_secs_f64() / f64::from(interval.answered_count);
        let usual_s = self.usual_latency_s.get_or_insert(latency_s);
        let factor = if latency_s < *usual_s {
            *usual_s += (latency_s - *usual_s) * FALL_WEIGHT;
            INCREASE_FACTOR
        } else if !interval.was_full {
            *usual_s += (latency_s - *usual_s) * RISE_WEIGHT;
            1.0
        } else if latency_s < usual_s.max(MIN_USUAL_LATENCY_S) * CONGESTED_LATENCY_FACTOR {
            INCREASE_FACTOR
        } else {
            DECREASE_FACTOR
        };
        if interval.was_full {
            let min_factor = (*usual_s / MIN_USUAL_LATENCY_S).clamp(1.0, MAX_MIN_LIMIT_FACTOR);
            let min_bytes = self.min_limit_bytes as f64 * min_factor;
            self.limit_bytes = (self.limit_bytes as f64 * factor).max(min_bytes) as usize;
        }
    }

    fn has_reached_limit(&self) -> bool {
        self.open_bytes >= self.limit_bytes.max(MIN_BULK_RATIO * self.other_open_bytes)
    }

    fn get_open_bytes_mut(&mut self, is_bulk: bool) -> &mut usize {
        match is_bulk {
            true => &mut self.open_bytes,
            false => &mut self.other_open_bytes,
        }
    }
}

impl Interval {
    fn start(now: Instant) -> Self {
        Self {
            started_at: now,
            answered_count: 0,
            latency_sum: Duration::ZERO,
            was_full: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn least_limit_follows_the_usual_latency_and_not_the_congested_one() {
        for (usual_ms, expected_bytes) in [(5, 1_000), (30, 2_500), (90, 4_000)] {
            let mut now = Instant::now();
            let mut window = BulkWindow::new(1_000, now);
            for interval_index in 0..100 {
                let latency_ms = if interval_index == 0 { usual_ms } else { 200 };
                window.record_response(Duration::from_millis(latency_ms));
                now += INTERVAL;
                window.update_limit(now);
                window.add_write(10_000, true);
            }
            assert_eq!(window.limit_bytes, expected_bytes, "usual_ms={usual_ms}");
        }
    }

    #[test]
    fn protection_ends_sooner_after_denser_light_writes() {
        for (gap_ms, expected_ms) in [(1, 200), (100, 1_600), (3_000, 5_000)] {
            let mut now = Instant::now();
            let mut window = BulkWindow::new(1, now);
            window.add_write(1, true);
            for _ in 0..200 {
                now += Duration::from_millis(gap_ms);
                window.start_protection(now);
            }
            let is_full = |offset_ms| window.is_full(now + Duration::from_millis(offset_ms));
            assert!(is_full(expected_ms - 10) && !is_full(expected_ms + 10));
        }
    }
}
