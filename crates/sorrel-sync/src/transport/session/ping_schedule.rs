//! How long an idle connection stays silent before a ping.
//!
//! Pings keep NAT entries and proxies' connections, whose timeouts differ between networks. So the
//! interval rises while connections survive it, and falls when one ends during a silence
//! (`journal/decisions/idle-connections.md`).

use std::time::Duration;

use crate::base::timing::PING_INTERVALS;

/// Each fall multiplies the successes that the next rise needs. At the maximum, a network with a
/// timeout of 30 s costs a reconnection every 3.5 hours.
const BACKOFF_FACTOR: u32 = 8;
const MAX_REQUIRED_COUNT: u32 = 512;

/// It outlives a connection.
#[derive(Default)]
pub(super) struct PingSchedule {
    /// The longest interval that the current gateway allows.
    pub max_interval: Duration,
    /// In [`PING_INTERVALS`].
    interval_index: usize,
    /// Silences of the current interval that connections have survived.
    success_count: u32,
    failure: Option<Failure>,
}

/// An interval that has failed and has not succeeded since.
#[derive(Clone, Copy)]
struct Failure {
    interval_index: usize,
    required_count: u32,
}

impl PingSchedule {
    pub fn get_interval(&self) -> Duration {
        PING_INTERVALS[self.get_allowed_index()]
    }

    /// Records a frame from the gateway after `silence` in both directions.
    pub fn record_success(&mut self, silence: Duration) {
        let index = self.interval_index;
        // The interval starts at the last sent frame, a round trip before the silence.
        if silence < PING_INTERVALS[index] * 3 / 4 || self.get_allowed_index() < index {
            return;
        }
        self.failure
            .take_if(|failure| failure.interval_index <= index);
        self.success_count = self.success_count.saturating_add(1);
        let required_count = self.failure.map_or(1, |failure| failure.required_count);
        if self.success_count >= required_count && index + 1 < PING_INTERVALS.len() {
            (self.interval_index, self.success_count) = (index + 1, 0);
        }
    }

    /// Records that the connection has ended, with no frame from the gateway since `silence`.
    pub fn record_failure(&mut self, silence: Duration) {
        let silence = silence.min(self.get_interval());
        let failed_index = PING_INTERVALS.partition_point(|interval| *interval < silence);
        if failed_index > 0 {
            let required_count = self.failure.map_or(1, |failure| failure.required_count);
            self.failure = Some(Failure {
                interval_index: failed_index,
                required_count: (required_count * BACKOFF_FACTOR).min(MAX_REQUIRED_COUNT),
            });
            (self.interval_index, self.success_count) = (failed_index - 1, 0);
        }
    }

    fn get_allowed_index(&self) -> usize {
        let allowed_count =
            PING_INTERVALS.partition_point(|interval| *interval <= self.max_interval);
        self.interval_index.min(allowed_count.saturating_sub(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(24 * 60 * 60);

    /// Returns the pings and the lost connections of an idle day.
    fn run_idle_day(schedule: &mut PingSchedule, network_timeout_s: u64) -> (u32, u32) {
        let (mut elapsed, mut ping_count, mut failure_count) = (Duration::ZERO, 0, 0);
        while elapsed < DAY {
            let silence = schedule.get_interval();
            (elapsed, ping_count) = (elapsed + silence, ping_count + 1);
            if silence.as_secs() < network_timeout_s {
                schedule.record_success(silence);
            } else {
                schedule.record_failure(silence);
                failure_count += 1;
            }
        }
        (ping_count, failure_count)
    }

    #[test]
    fn settles_below_the_timeouts_of_the_network_and_the_gateway() {
        for (network_timeout_s, max_interval_s, expected_interval_s, max_failure_count) in [
            (3_600, 3_600, 240, 0),
            (3_600, 60, 55, 0),
            (3_600, 30, 25, 0),
            (3_600, 0, 25, 0),
            (120, 240, 115, 4),
            (60, 240, 55, 6),
            (30, 240, 25, 9),
        ] {
            let mut schedule = PingSchedule {
                max_interval: Duration::from_secs(max_interval_s),
                ..PingSchedule::default()
            };
            let (ping_count, failure_count) = run_idle_day(&mut schedule, network_timeout_s);
            assert!(ping_count.abs_diff(DAY.as_secs() as u32 / expected_interval_s) <= 15);
            assert!(failure_count <= max_failure_count, "{failure_count}");
        }
    }

    #[test]
    fn follows_a_change_of_network_and_recovers_from_a_single_disconnection() {
        let mut schedule = PingSchedule {
            max_interval: DAY,
            ..PingSchedule::default()
        };
        run_idle_day(&mut schedule, 3_600);
        assert!(run_idle_day(&mut schedule, 30).1 <= 10);
        run_idle_day(&mut schedule, 3_600);
        assert_eq!(schedule.get_interval().as_secs(), 240);
        schedule.record_failure(Duration::from_secs(40));
        assert_eq!(schedule.get_interval().as_secs(), 25);
        assert!(run_idle_day(&mut schedule, 3_600).0 <= 370);
    }
}
