//! How long a coordinator waits for quorums, and for the votes of each replica.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use sorrel_wire::frame::NodeId;

use crate::message::RequestId;

/// The least time between two writes whose votes are timed.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// A later vote is not recorded.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);

/// The durations of the writes that a node has coordinated since its process started.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct WriteTimings {
    /// From the start of each write to its answer or failure.
    pub quorums: DurationHistogram,
    /// From the start of a sampled write to each replica's vote, even if the quorum did not need it.
    pub votes: BTreeMap<NodeId, DurationHistogram>,
}

/// Upper bounds of the 99th percentiles of the last 10 to 20 s. Each is `None` without a sample.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentLatencies {
    /// An fsync of the log.
    pub fsync_p99_us: Option<u32>,
    /// A read that missed the page cache.
    pub read_p99_us: Option<u32>,
    /// A round of the node's thread.
    pub round_p99_us: Option<u32>,
    /// See [`WriteTimings::quorums`].
    pub quorum_p99_us: Option<u32>,
    /// See [`WriteTimings::votes`].
    pub vote_p99_us: Vec<(NodeId, u32)>,
}

/// Counts durations in buckets.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct DurationHistogram {
    /// One for each of [`Self::BOUNDS_US`], and one for longer durations. They are not cumulative.
    pub counts: [u64; Self::BOUNDS_US.len() + 1],
    /// The total of all durations.
    pub sum: Duration,
}

#[derive(Default)]
pub struct WriteTimer {
    pub timings: WriteTimings,
    /// A coordinator forgets a write at its quorum, which precedes the vote of the slowest replica.
    sample_start_times: HashMap<RequestId, Duration>,
    next_sample_at: Duration,
}

impl DurationHistogram {
    /// The inclusive upper bounds of the buckets.
    pub const BOUNDS_US: [u32; 15] = [
        100, 250, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 30_000, 50_000, 100_000, 200_000,
        500_000, 1_000_000, 2_000_000,
    ];

    /// Adds `duration`.
    pub fn record_duration(&mut self, duration: Duration) {
        self.record_durations(duration, 1);
    }

    /// Adds `duration`, `count` times.
    pub fn record_durations(&mut self, duration: Duration, count: u32) {
        let is_exceeded = |bound_us: &u32| Duration::from_micros((*bound_us).into()) < duration;
        self.counts[Self::BOUNDS_US.partition_point(is_exceeded)] += u64::from(count);
        self.sum += duration * count;
    }

    /// Returns the bound of the 99th percentile of the durations that were added since the copy
    /// `earlier`, if there are any. Beyond the last bound it is `u32::MAX`.
    pub fn compute_p99_us(&self, earlier: &Self) -> Option<u32> {
        let counts = (self.counts.iter().zip(&earlier.counts)).map(|(now, before)| now - before);
        let mut excess_count = counts.clone().sum::<u64>() / 100;
        let index = counts.rev().position(|count| {
            let is_percentile = count > excess_count;
            excess_count = excess_count.saturating_sub(count);
            is_percentile
        })?;
        let bound_us = Self::BOUNDS_US.get(Self::BOUNDS_US.len() - index);
        Some(bound_us.copied().unwrap_or(u32::MAX))
    }
}

impl WriteTimer {
    /// The node's own replica is listed from the start, so that the metric exists.
    pub fn new(own_id: NodeId) -> Self {
        let mut timer = Self::default();
        timer.timings.votes.entry(own_id).or_default();
        timer
    }

    pub fn record_start(&mut self, request_id: RequestId, now: Duration) {
        if now >= self.next_sample_at {
            self.next_sample_at = now + SAMPLE_INTERVAL;
            self.sample_start_times.insert(request_id, now);
        }
    }

    pub fn record_vote(&mut self, request_id: RequestId, node_id: NodeId, now: Duration) {
        if let Some(start_time) = self.sample_start_times.get(&request_id) {
            let histogram = self.timings.votes.entry(node_id).or_default();
            histogram.record_duration(now - *start_time);
        }
    }

    pub fn expire_samples(&mut self, now: Duration) {
        (self.sample_start_times).retain(|_, start_time| now < *start_time + SAMPLE_LIFETIME);
    }
}
