//! Finds a coordinator with a standing queue by the answers to its writes.
//!
//! Such a node reports its lag only after half a second, and pings need longer still. New writes can
//! avoid it sooner, because that repeats none (`journal/decisions/zone-outage.md`).

use std::time::Duration;

/// Answers are compared once per interval.
pub(crate) const COMPARISON_INTERVAL: Duration = Duration::from_millis(100);

/// Fewer answers may all have waited for one pause or one slow shard.
const MIN_ANSWER_COUNT: u32 = 4;

/// A node has a queue if its fastest answer exceeds twice the usual mean by this much.
const QUEUE_MARGIN: Duration = Duration::from_millis(30);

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

/// Returns the latency that shows a queue. At most half of the nodes exceed it.
pub(crate) fn compute_queue_threshold<'a>(
    latencies: impl Iterator<Item = &'a AnswerLatency>,
) -> Option<Duration> {
    let measured = latencies.filter(|latency| latency.count >= MIN_ANSWER_COUNT);
    let mut means = Vec::from_iter(measured.map(|latency| latency.sum / latency.count));
    let middle = means.len().checked_sub(1)? / 2;
    Some(*means.select_nth_unstable(middle).1 * 2 + QUEUE_MARGIN)
}
