//! Estimates for how long an overloaded relay delays a write.
//!
//! The peers' writes are then as late, so a gap or a missing answer says little. Timeouts that ignored this would
//! add requests for cells that are on their way, and so sustain the overload (`journal/bugs/bug-24.22-devices-amplify-an-overload.md`).

use std::time::Duration;

use crate::base::time::Instant;

/// Most cells in transit with which a request's latency is not the link's own.
pub(super) const MAX_SAMPLED_CELLS: usize = 4;

/// A failover stays below this delay.
const TOLERATED_DELAY: Duration = Duration::from_secs(1);

/// Also bounds the effect of a process that was suspended during a request.
const MAX_SAMPLE: Duration = Duration::from_secs(10);

/// The sample for a request that the relay has declined as overloaded.
pub(super) const OVERLOAD_SAMPLE: Duration = Duration::from_secs(8);

/// Without a sample, the estimate halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Congestion {
    delay: Duration,
    sampled_at: Instant,
}

impl Congestion {
    /// Records the time that a request has taken beyond its round trips.
    ///
    /// The estimate falls more slowly than it rises, because an overloaded relay answers some requests at once.
    pub fn record_sample(&mut self, delay: Duration, now: Instant) {
        let (previous, delay) = (self.decay_delay(now), delay.min(MAX_SAMPLE));
        (self.delay, self.sampled_at) = (((previous + delay) / 2).max(previous * 3 / 4), now);
    }

    /// Returns the delay beyond the tolerated one. A request without an answer has waited for `open_delay`.
    pub fn estimate_delay(&self, open_delay: Duration, now: Instant) -> Duration {
        let delay = self.decay_delay(now).max(open_delay.min(MAX_SAMPLE));
        delay.saturating_sub(TOLERATED_DELAY)
    }

    fn decay_delay(&self, now: Instant) -> Duration {
        let halving_count = now.duration_since(self.sampled_at).as_secs() / HALF_LIFE.as_secs();
        self.delay / 2u32.saturating_pow(halving_count.min(31) as u32)
    }
}
