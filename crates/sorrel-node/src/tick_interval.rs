//! The length of the node's tick, which follows the load (`journal/one-tick.md`).

use std::num::NonZeroU32;
use std::time::Duration;

use sorrel_relay::NodeConfig;

/// Each multiple of this rate adds `batch_interval_us` to the tick, up to [`MAX_LOAD_FACTOR`] in all.
/// Below it the node has CPU to spare, and a longer tick would only add latency.
const INPUTS_PER_S_PER_STEP: f64 = 10_000.0;
const MAX_LOAD_FACTOR: f64 = 3.0;

/// The rate of inputs is measured over this time.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// Bounds the delay that `peer_writes_per_s` adds to a hop.
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(10);

pub struct TickInterval {
    min_interval: Duration,
    peer_writes_per_s: NonZeroU32,
    sampled_at: Duration,
    input_count: usize,
    /// Zero at a low load, where the runtime's own minimum applies.
    load_interval: Duration,
}

impl TickInterval {
    pub fn new(config: &NodeConfig) -> Self {
        let min_interval = Duration::from_micros(config.batch_interval_us.into());
        Self::from_limits(min_interval, config.peer_writes_per_s)
    }

    pub fn record_inputs(&mut self, input_count: usize) {
        self.input_count += input_count;
    }

    /// Returns the length of a tick that starts `now` and writes to `link_count` peer links. With
    /// dozens of peers, a short one would send each a packet with one or two messages.
    pub fn compute_interval(&mut self, now: Duration, link_count: usize) -> Duration {
        let elapsed = now - self.sampled_at;
        if elapsed >= SAMPLE_INTERVAL {
            self.sampled_at = now;
            let inputs_per_s = std::mem::take(&mut self.input_count) as f64 / elapsed.as_secs_f64();
            let factor = (inputs_per_s / INPUTS_PER_S_PER_STEP).min(MAX_LOAD_FACTOR);
            self.load_interval = match factor > 1.0 {
                true => self.min_interval.mul_f64(factor),
                false => Duration::ZERO,
            };
        }
        let write_interval = Duration::from_secs(link_count as u64) / self.peer_writes_per_s.get();
        write_interval
            .min(MAX_WRITE_INTERVAL)
            .max(self.load_interval)
    }

    fn from_limits(min_interval: Duration, peer_writes_per_s: NonZeroU32) -> Self {
        Self {
            min_interval,
            peer_writes_per_s,
            sampled_at: Duration::ZERO,
            input_count: 0,
            load_interval: Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_input_rate_and_the_number_of_written_links() {
        let writes_per_s = NonZeroU32::new(8_000).unwrap();
        let mut interval = TickInterval::from_limits(Duration::from_millis(1), writes_per_s);
        let mut now = Duration::ZERO;
        for (inputs_per_s, link_count, expected_us) in [
            (5_000, 2, 250),
            (20_000, 2, 2_000),
            (500_000, 2, 3_000),
            (500_000, 29, 3_625),
            (500_000, 1_000, 10_000),
            (0, 0, 0),
        ] {
            now += Duration::from_secs(1);
            interval.record_inputs(inputs_per_s);
            let actual = interval.compute_interval(now, link_count);
            assert_eq!(actual.as_micros(), expected_us);
        }
    }
}
