//! Time: the wall clock that drivers supply, and the monotonic clock that timers use.

use std::cell::Cell;
use std::ops::Add;
use std::time::{Duration, SystemTime};

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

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
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Instant(pub u64);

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

    /// Returns whether the wall clock has gone back by more than a routine correction since this
    /// clock was `earlier`. The time that has really passed is then unknown.
    pub fn has_jumped_back_since(self, earlier: Self) -> bool {
        const MAX_CORRECTION_MS: u64 = 1000;
        self.offset_ms > earlier.offset_ms + MAX_CORRECTION_MS
    }
}

/// The current time, and the earliest deadline that was tested and has not passed.
///
/// Every commit tests each deadline that it waits for, so no timer is ever registered or cancelled.
#[derive(Debug, Default)]
pub(crate) struct Timers {
    pub now: Instant,
    next_deadline: Cell<Option<Instant>>,
}

impl Timers {
    pub fn new(now: Instant) -> Self {
        Self {
            now,
            next_deadline: Cell::new(None),
        }
    }

    /// Returns whether `deadline` has passed. If not, the device wakes for it.
    pub fn is_due(&self, deadline: Instant) -> bool {
        if deadline > self.now {
            self.wake_at(deadline);
        }
        deadline <= self.now
    }

    /// Like [`Self::is_due`], for a timer that may be unset.
    pub fn has_expired(&self, timer: Option<Instant>) -> bool {
        timer.is_some_and(|deadline| self.is_due(deadline))
    }

    /// Sets `timer` to expire after `delay`, unless it expires earlier already.
    pub fn start(&self, timer: &mut Option<Instant>, delay: Duration) {
        let deadline = self.now + delay;
        *timer = Some(timer.map_or(deadline, |current| current.min(deadline)));
    }

    pub fn wake_at(&self, deadline: Instant) {
        let earliest = self.next_deadline.get().unwrap_or(deadline).min(deadline);
        self.next_deadline.set(Some(earliest));
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.next_deadline.get()
    }
}

/// Measures a timeout whose effect is irreversible. Each period starts when the last is seen to have
/// ended, so a clock jump of any length takes only one.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct PeriodCounter {
    period_started_at: Instant,
    pub elapsed_periods: u32,
}

impl PeriodCounter {
    pub fn new(now: Instant) -> Self {
        Self {
            period_started_at: now,
            elapsed_periods: 0,
        }
    }

    pub fn has_period_ended(self, timers: &Timers, period: Duration) -> bool {
        timers.is_due(self.period_started_at + period)
    }

    /// Starts the next period if the current one has ended. Returns `elapsed_periods`.
    pub fn advance(&mut self, timers: &Timers, period: Duration) -> u32 {
        if self.has_period_ended(timers, period) {
            self.period_started_at = timers.now;
            self.elapsed_periods += 1;
            timers.wake_at(timers.now + period);
        }
        self.elapsed_periods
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
    /// Records a failure at `now` and returns the delay before the next attempt.
    pub fn record_failure(
        &mut self,
        now: Instant,
        limits: BackoffLimits,
        rng: &mut impl Rng,
    ) -> Duration {
        let factor = 2u32.saturating_pow(self.failure_count);
        let bound = limits.first.saturating_mul(factor).min(limits.longest);
        let delay = bound.mul_f64(rng.random());
        self.failure_count = self.failure_count.saturating_add(1);
        self.retry_at = now + delay;
        delay
    }

    /// Allows an attempt now. If it fails, the delays keep growing.
    pub fn skip_delay(&mut self) {
        self.retry_at = Instant::default();
    }

    pub fn has_failed(&self) -> bool {
        self.failure_count > 0
    }

    pub fn is_ready(&self, timers: &Timers) -> bool {
        timers.is_due(self.retry_at)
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
