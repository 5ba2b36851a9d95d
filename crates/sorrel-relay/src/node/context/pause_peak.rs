//! Tells a silent counterpart from the ordinary pauses of a cluster (`journal/decisions/slow-nodes.md`).
//!
//! Busy threads pause for tens of milliseconds. A detector with fixed limits reacts to every such
//! pause, and each reaction repeats writes and opens channels on other nodes.

use std::time::Duration;

/// The most that ordinary pauses multiply a timeout by.
const MAX_TIMEOUT_FACTOR: u32 = 4;

/// A longer silence is a failure, which says nothing about the next pause.
const MAX_PAUSE: Duration = Duration::from_millis(250);

/// The time constant with which a pause is forgotten.
const PAUSE_DECAY: Duration = Duration::from_secs(30);

/// The longest recent delay of an answer, in any tunnel.
#[derive(Debug, Default)]
pub struct PausePeak(Duration);

impl PausePeak {
    /// Records that a peer has answered after `delay`.
    pub fn record_answer(&mut self, delay: Duration) {
        if delay <= MAX_PAUSE {
            self.0 = self.0.max(delay);
        }
    }

    /// Accounts for `elapsed` time.
    pub fn decay(&mut self, elapsed: Duration) {
        self.0 = (self.0).mul_f64((-elapsed.div_duration_f64(PAUSE_DECAY)).exp());
    }

    /// Returns the factor with which `timeout` exceeds the peak by a quarter, from 1 to
    /// [`MAX_TIMEOUT_FACTOR`].
    pub fn compute_timeout_factor(&self, timeout: Duration) -> u32 {
        let covers_peak = |factor: &u32| timeout.saturating_mul(*factor) >= self.0 * 5 / 4;
        (1..MAX_TIMEOUT_FACTOR)
            .find(covers_peak)
            .unwrap_or(MAX_TIMEOUT_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn a_pause_raises_the_timeout_for_a_while_and_a_failure_does_not() {
        let (mut peak, timeout) = (PausePeak::default(), 30 * MILLISECOND);
        for (delay_ms, expected_factor) in [(10_000, 1), (20, 1), (50, 3), (200, 4)] {
            peak.record_answer(delay_ms * MILLISECOND);
            assert_eq!(peak.compute_timeout_factor(timeout), expected_factor);
        }
        peak.decay(3 * PAUSE_DECAY);
        assert_eq!(peak.compute_timeout_factor(timeout), 1);
    }
}
