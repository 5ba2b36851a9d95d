//! Time: the wall clock that drivers supply, and the monotonic clock that timers use.

use std::ops::Add;
use std::time::{Duration, SystemTime};

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use crate::base::timers::{Timer, Timers};

/// Wall-clock milliseconds since the Unix epoch. It may jump in either direction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Converts `time`. A time before the epoch wraps into the year after it, so that it still
    /// advances: a constant would stop every timer.
    pub fn from_system_time(time: SystemTime) -> Self {
        const YEAR_MS: u64 = 365 * 24 * 60 * 60 * 1000;
        match time.duration_since(SystemTime::UNIX_EPOCH) {
            Ok(elapsed) => Self(elapsed.as_millis() as u64),
            Err(error) => Self(YEAR_MS - error.duration().as_millis() as u64 % YEAR_MS),
        }
    }
}

/// A point on a device's [`Clock`], in milliseconds. It stays valid across restarts.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    minicbor::Encode,
    minicbor::Decode,
)]
#[cbor(transparent)]
pub(crate) struct Instant(#[n(0)] pub u64);

impl Instant {
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        let milliseconds = u64::try_from(duration.as_millis()).unwrap_or(u64::MAX);
        Self(self.0.saturating_add(milliseconds))
    }
}

/// The wall clock with its backward jumps removed.
///
/// A backward jump would otherwise postpone every timer by its length. A forward jump looks like
/// sleep: timers expire early, which costs only traffic.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Clock {
    offset_ms: u64,
    latest: Instant,
}

impl Clock {
    pub fn advance(&mut self, wall_time: Timestamp) -> Instant {
        let time = Instant(wall_time.0.saturating_add(self.offset_ms));
        self.offset_ms += self.latest.0.saturating_sub(time.0);
        self.latest = self.latest.max(time);
        self.latest
    }

    /// Adopts the jumps that another process on the same storage has seen, so that both read the
    /// same time.
    pub fn merge(&mut self, stored: Self) {
        self.offset_ms = self.offset_ms.max(stored.offset_ms);
        self.latest = self.latest.max(stored.latest);
    }

    /// Returns how far this clock is ahead of the wall clock.
    pub fn get_offset_ms(self) -> u64 {
        self.offset_ms
    }

    pub fn get_latest(self) -> Instant {
        self.latest
    }
}

/// Exponential backoff with full jitter.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Backoff {
    failure_count: u32,
    retry_at: Instant,
}

/// The upper bounds of the first and of the longest delay of a [`Backoff`].
#[derive(Debug, Clone, Copy)]
pub(crate) struct BackoffLimits {
    pub first: Duration,
    pub longest: Duration,
}

impl Backoff {
    /// Records a failure, wakes the device for the next attempt, and returns the delay before it.
    pub fn record_failure(
        &mut self,
        limits: BackoffLimits,
        timers: &mut Timers,
        rng: &mut impl Rng,
    ) -> Duration {
        let delay = self.draw_delay(limits, rng);
        self.retry_at = timers.get_now() + delay;
        timers.start(Timer::Retry(self.retry_at), delay);
        delay
    }

    /// Like [`Self::record_failure`], for a caller that waits by itself.
    pub fn draw_delay(&mut self, limits: BackoffLimits, rng: &mut impl Rng) -> Duration {
        let factor = 2u32.saturating_pow(self.failure_count);
        let bound = limits.first.saturating_mul(factor).min(limits.longest);
        self.failure_count = self.failure_count.saturating_add(1);
        bound.mul_f64(rng.random()).max(Duration::from_millis(1))
    }

    /// Allows an attempt now. If it fails, the delays keep growing.
    pub fn skip_delay(&mut self) {
        self.retry_at = Instant::default();
    }

    pub fn get_retry_time(&self) -> Instant {
        self.retry_at
    }

    pub fn has_failed(&self) -> bool {
        self.failure_count > 0
    }

    pub fn is_ready(&self, timers: &Timers) -> bool {
        self.retry_at <= timers.get_now()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamp_advances_before_epoch() {
        let [earlier, later] = [7, 2].map(|seconds| {
            Timestamp::from_system_time(SystemTime::UNIX_EPOCH - Duration::from_secs(seconds))
        });
        assert_eq!(later.0 - earlier.0, 5000);
    }

    #[test]
    fn clock_absorbs_backward_jump_and_keeps_running() {
        let mut clock = Clock::default();
        let times = [1000, 10, 25].map(|wall_ms| clock.advance(Timestamp(wall_ms)).0);
        assert_eq!(times, [1000, 1000, 1015]);
    }
}
