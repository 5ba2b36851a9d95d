//! Finds a coordinator with a standing queue by the answers to its writes.
//!
//! Such a node reports its lag only after half a second, and pings need longer still. New writes can
//! avoid it sooner, because that repeats none (`journal/decisions/zone-outage.md`).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Answers are compared once per interval.
pub(crate) const COMPARISON_INTERVAL: Duration = Duration::from_millis(100);

/// Fewer answers may all have waited for one pause or one slow shard.
const MIN_ANSWER_COUNT: u32 = 4;

/// A node has a queue if its fastest answer exceeds twice the usual mean by this much.
const QUEUE_MARGIN: Duration = Duration::from_millis(30);

/// A [`LateWrites`] forgets older dispatches, which bounds it.
const MAX_DISPATCH_AGE: Duration = Duration::from_secs(1);

/// The answers of one node in the current interval.
#[derive(Debug, Default)]
pub(crate) struct AnswerLatency {
    count: u32,
    sum: Duration,
    min: Option<Duration>,
}

impl AnswerLatency {
    pub fn record_answer(&mut self, latency: Duration) {
        (self.count, self.sum) = (self.count + 1, self.sum + latency);
        self.min = Some(self.min.unwrap_or(latency).min(latency));
    }

    /// Returns whether there are enough answers, and all took longer than `threshold`.
    pub fn exceeds_threshold(&self, threshold: Duration) -> bool {
        self.count >= MIN_ANSWER_COUNT && self.min > Some(threshold)
    }
}

/// The writes that one node got after the last that it has answered in time. They show a queue before
/// their answers do.
#[derive(Debug, Default)]
pub(crate) struct LateWrites {
    dispatch_times: VecDeque<Instant>,
}

impl LateWrites {
    pub fn record_dispatch(&mut self, now: Instant) {
        self.dispatch_times.push_back(now);
    }

    /// Forgets the writes up to `dispatched_at`.
    pub fn remove_through(&mut self, dispatched_at: Instant) {
        while (self
            .dispatch_times
            .pop_front_if(|time| *time <= dispatched_at))
        .is_some()
        {}
    }

    pub fn expire_dispatches(&mut self, now: Instant) {
        while (self
            .dispatch_times
            .pop_front_if(|time| now - *time > MAX_DISPATCH_AGE))
        .is_some()
        {}
    }

    /// Returns whether enough writes are older than `threshold`, and precede `timely_dispatch`.
    pub fn is_overtaken(
        &self,
        threshold: Duration,
        timely_dispatch: Instant,
        now: Instant,
    ) -> bool {
        (self.dispatch_times.get(MIN_ANSWER_COUNT as usize - 1))
            .is_some_and(|time| *time < timely_dispatch && now - *time > threshold)
    }
}

/// Returns the latency that shows a queue. At most half of the nodes exceed it.
pub(crate) fn compute_queue_threshold<'a>(
    latencies: impl Iterator<Item = &'a AnswerLatency>,
) -> Option<Duration> {
    let measured = latencies.filter(|latency| latency.count >= MIN_ANSWER_COUNT);
    let mut means = Vec::from_iter(measured.map(|latency| latency.sum / latency.count));
    let middle = means.len().checked_sub(1)? / 2;
    Some(*means.select_nth_unstable(middle).1 * 2 + QUEUE_MARGIN)
}
