//! Bounds the writes that a peer has not read, while the round trip of its link is raised.
//!
//! Behind a long queue, a replica would apply only writes that have failed and are being repeated. But a
//! longer route raises the round trip too. So the window is what the peer has recently read: that keeps a
//! queue short, and grows on a link without one.

use std::time::Duration;

/// The window applies while the round trip exceeds its recent minimum by this much. It leaves room for
/// a queue to grow until a probe reports it, and still stay below the write's timeout.
const MAX_DELAY: Duration = Duration::from_millis(500);

/// The minimum covers one to two such periods, so a longer route becomes the normal one.
const MINIMUM_PERIOD: Duration = Duration::from_secs(15);

/// The window is what the peer reads in this time, and [`MIN_WRITE_COUNT`].
const TARGET_DELAY: Duration = Duration::from_secs(1);
const MIN_WRITE_COUNT: f64 = 8.0;

/// A silent link may be a partition, which another coordinator avoids. So only a recent echo counts.
const ECHO_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct WriteWindow {
    /// The writes on this link.
    pub sent_count: u64,
    read_count: u64,
    /// The writes that were read since the round trip rose, with an exponential decay. `None` before that.
    recent_count: Option<f64>,
    echoed_at: Duration,
    /// The least round trips of the current period and of the previous one.
    minimums: [Option<Duration>; 2],
    period_end: Duration,
}

impl WriteWindow {
    /// Takes the echo of a probe that followed `write_count` writes.
    pub fn record_echo(&mut self, now: Duration, round_trip: Duration, write_count: u64) {
        if now >= self.period_end {
            (self.minimums, self.period_end) = ([None, self.minimums[0]], now + MINIMUM_PERIOD);
        }
        self.minimums[0] = Some(self.minimums[0].unwrap_or(round_trip).min(round_trip));
        let read_count = write_count.clamp(self.read_count, self.sent_count);
        let added_count = read_count - std::mem::replace(&mut self.read_count, read_count);
        let elapsed = now - std::mem::replace(&mut self.echoed_at, now);
        let is_raised = (self.minimums.iter().flatten()).any(|min| round_trip > *min + MAX_DELAY);
        let decay = (-elapsed.div_duration_f64(TARGET_DELAY)).exp();
        self.recent_count =
            is_raised.then(|| self.recent_count.unwrap_or(0.0) * decay + added_count as f64);
    }

    pub fn is_limiting(&self, now: Duration) -> bool {
        self.recent_count.is_some() && now < self.echoed_at + ECHO_LIFETIME
    }

    /// Other operations than appends free space or decide a slot, so they may use a quarter more.
    pub fn is_full(&self, now: Duration, is_append: bool) -> bool {
        let max_count = self.recent_count.unwrap_or(0.0) + MIN_WRITE_COUNT;
        self.is_limiting(now)
            && (self.sent_count - self.read_count) as f64
                >= max_count * if is_append { 1.0 } else { 1.25 }
    }
}
