//! How many groups of links have a thread of their own.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use sorrel_relay::NodeConfig;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The weight of a sample in the smoothed loads. A burst or a stall of the host then starts no thread.
const SMOOTHING_FACTOR: f64 = 0.125;

/// A further thread starts after this many consecutive busy samples, if the smoothed load is high too.
const BUSY_SAMPLE_COUNT: u32 = 3;

/// The last thread ends after this many consecutive samples in which the node's thread, with that
/// thread's links, would have had a smoothed load below [`RETURN_FACTOR`] of the threshold.
const QUIET_SAMPLE_COUNT: u32 = 20;
const RETURN_FACTOR: f64 = 0.9;

/// The share of a link thread's CPU time that its links would take on the node's thread. The rest is for
/// wake-ups, further polls and cache misses (`journal/decisions/link-costs.md`).
const RETURNED_SHARE: f64 = 0.5;

const DEFAULT_PERCENT: u8 = 70;

/// With this many peers, system calls make a round long before the thread is busy, and a write waits for
/// about six rounds (`journal/measurements/where-the-time-goes.md`).
const LARGE_PEER_COUNT: usize = 10;
const LARGE_CLUSTER_PERCENT: u8 = 45;

const GROUP_COUNT: usize = 2;

/// It measures CPU time. A thread that only waits for a CPU would gain nothing by another thread.
pub struct OffloadPolicy {
    configured_percent: Option<u8>,
    max_thread_count: usize,
    thread_count: usize,
    sampled_at: Duration,
    node_cpu_time: Duration,
    smoothed_load: f64,
    /// As it would be without the last link thread.
    smoothed_combined_load: f64,
    busy_count: u32,
    quiet_count: u32,
}

impl OffloadPolicy {
    pub fn new(config: &NodeConfig) -> Self {
        let thread_count = (config.worker_threads).or(std::thread::available_parallelism().ok());
        Self::from_limits(
            config.link_thread_percent,
            thread_count.map_or(1, usize::from),
        )
    }

    pub fn is_sample_due(&self, now: Duration) -> bool {
        now >= self.sampled_at + SAMPLE_INTERVAL
    }

    /// Returns the number of link threads. `node_cpu_time` is the total of the node's thread, and
    /// `worker_time` is that of the last link thread since the previous sample.
    pub fn record_sample(
        &mut self,
        now: Duration,
        node_cpu_time: Duration,
        worker_time: Duration,
        peer_count: usize,
    ) -> usize {
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        let node_time = node_cpu_time - std::mem::replace(&mut self.node_cpu_time, node_cpu_time);
        let load = node_time.div_duration_f64(elapsed);
        let combined_load = load + worker_time.div_duration_f64(elapsed) * RETURNED_SHARE;
        self.smoothed_load += (load - self.smoothed_load) * SMOOTHING_FACTOR;
        self.smoothed_combined_load +=
            (combined_load - self.smoothed_combined_load) * SMOOTHING_FACTOR;
        let threshold = self.compute_threshold(peer_count);
        let is_busy = load >= threshold;
        let is_quiet = self.smoothed_combined_load < threshold * RETURN_FACTOR;
        self.busy_count = u32::from(is_busy) * self.busy_count.saturating_add(1);
        self.quiet_count = u32::from(is_quiet) * self.quiet_count.saturating_add(1);
        if self.busy_count >= BUSY_SAMPLE_COUNT
            && self.smoothed_load >= threshold
            && self.thread_count < self.max_thread_count
        {
            (self.thread_count, self.busy_count) = (self.thread_count + 1, 0);
        } else if self.quiet_count >= QUIET_SAMPLE_COUNT && self.thread_count > 0 {
            (self.thread_count, self.quiet_count) = (self.thread_count - 1, 0);
        }
        self.thread_count
    }

    fn compute_threshold(&self, peer_count: usize) -> f64 {
        let default_percent = match peer_count >= LARGE_PEER_COUNT {
            true => LARGE_CLUSTER_PERCENT,
            false => DEFAULT_PERCENT,
        };
        f64::from(self.configured_percent.unwrap_or(default_percent)) / 100.0
    }

    /// `total_thread_count` includes the node's thread.
    fn from_limits(configured_percent: Option<u8>, total_thread_count: usize) -> Self {
        Self {
            configured_percent,
            max_thread_count: (total_thread_count - 1).min(GROUP_COUNT),
            thread_count: 0,
            sampled_at: Duration::ZERO,
            node_cpu_time: Duration::ZERO,
            smoothed_load: 0.0,
            smoothed_combined_load: 0.0,
            busy_count: 0,
            quiet_count: 0,
        }
    }
}

/// Returns the CPU time of the calling thread.
pub fn read_thread_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::try_from(time).expect("CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of link threads after `sample_count` samples with these percentages.
    fn record_samples(policy: &mut OffloadPolicy, sample_count: u32, percents: [u32; 2]) -> usize {
        record_samples_with_peers(policy, sample_count, percents, 2)
    }

    fn record_samples_with_peers(
        policy: &mut OffloadPolicy,
        sample_count: u32,
        percents: [u32; 2],
        peer_count: usize,
    ) -> usize {
        let [node_time, worker_time] = percents.map(|percent| SAMPLE_INTERVAL * percent / 100);
        for _ in 0..sample_count {
            let now = policy.sampled_at + SAMPLE_INTERVAL;
            assert!(policy.is_sample_due(now));
            policy.record_sample(
                now,
                policy.node_cpu_time + node_time,
                worker_time,
                peer_count,
            );
        }
        policy.thread_count
    }

    /// Each step is a number of samples, their percentages, and the number of link threads after them.
    fn assert_thread_counts(steps: &[(u32, [u32; 2], usize)]) {
        let mut policy = OffloadPolicy::from_limits(Some(80), 8);
        for (index, &(sample_count, percents, expected_count)) in steps.iter().enumerate() {
            let thread_count = record_samples(&mut policy, sample_count, percents);
            assert_eq!(thread_count, expected_count, "index={index}");
        }
    }

    #[test]
    fn starts_threads_within_a_second_and_keeps_them_while_their_work_would_not_fit() {
        assert_thread_counts(&[
            (100, [79, 0], 0),
            (2, [100, 0], 0),
            (100, [55, 0], 0),
            (7, [100, 0], 1),
            (100, [55, 44], 1),
            (100, [95, 60], 2),
            (20, [30, 20], 2),
            (10, [30, 20], 1),
            (20, [30, 20], 0),
        ]);
    }

    #[test]
    fn a_burst_neither_starts_nor_keeps_a_thread() {
        assert_thread_counts(&[
            (100, [55, 0], 0),
            (5, [100, 0], 0),
            (2, [100, 0], 1),
            (15, [48, 31], 1),
            (1, [75, 40], 1),
            (15, [48, 31], 0),
        ]);
    }

    #[test]
    fn default_threshold_is_lower_with_many_peers() {
        for (configured_percent, peer_count, expected_count) in
            [(None, 2, 0), (None, 29, 2), (Some(70), 29, 0)]
        {
            let mut policy = OffloadPolicy::from_limits(configured_percent, 8);
            let thread_count = record_samples_with_peers(&mut policy, 50, [55, 0], peer_count);
            assert_eq!(thread_count, expected_count);
        }
    }

    #[test]
    fn starts_no_more_threads_than_there_are_cpus() {
        for (cpu_count, expected_count) in [(1, 0), (2, 1), (3, 2), (64, 2)] {
            let mut policy = OffloadPolicy::from_limits(Some(70), cpu_count);
            assert_eq!(record_samples(&mut policy, 20, [100, 0]), expected_count);
        }
    }
}
