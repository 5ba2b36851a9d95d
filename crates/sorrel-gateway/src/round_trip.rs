//! Measures a link's round trip with pings: the least one, which is the node's *distance*, and the
//! recent one, to find nodes that answer but are much slower than the rest.
//!
//! A majority hides a slow replica, but nothing hides a slow coordinator. Pings find one without
//! delaying a write, and also cover the nodes that get no writes (`journal/measurements/scale-run.md`).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The longest time between two pings. With [`SMOOTHING_DIVISOR`] it follows a change in about 2 s.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
const SMOOTHING_DIVISOR: u32 = 4;

/// Replaces [`PROBE_INTERVAL`] if only the distance is needed, and that has [`MIN_SAMPLE_COUNT`].
const DISTANCE_PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// The least of fewer samples may still be a queue or a stall.
const MIN_SAMPLE_COUNT: u32 = 8;

/// The distance is the least sample of one or two such periods, so it follows a change of the route.
const DISTANCE_PERIOD: Duration = Duration::from_secs(300);

/// Above any terrestrial round trip. It bounds what a stalled node adds to a timeout.
const MAX_DISTANCE: Duration = Duration::from_millis(400);

/// Above the distance. One stall must not mark a node for long.
const MAX_SAMPLE: Duration = Duration::from_millis(100);

/// With fewer nodes a median says little, and the others could not absorb a slow one's share.
pub(crate) const MIN_COMPARED_NODE_COUNT: usize = 6;

#[derive(Debug, Default)]
pub(crate) struct RoundTrip {
    /// A node answers pings in order. The failure detector closes a silent link, which bounds this.
    unanswered_pings: VecDeque<Instant>,
    last_ping_at: Option<Instant>,
    smoothed: Option<Duration>,
    sample_count: u32,
    /// The start of the current period, and the least samples of it and of the previous one.
    minimums: Option<(Instant, [Duration; 2])>,
}

impl RoundTrip {
    /// With `is_compared`, the recent round trip is needed too.
    pub fn is_probe_due(&self, is_compared: bool, now: Instant) -> bool {
        let interval = match is_compared || self.sample_count < MIN_SAMPLE_COUNT {
            true => PROBE_INTERVAL,
            false => DISTANCE_PROBE_INTERVAL,
        };
        self.unanswered_pings.is_empty()
            && (self.last_ping_at).is_none_or(|last_ping_at| now >= last_ping_at + interval)
    }

    /// Returns for how long a ping has waited beyond the distance. It waits behind the earlier writes.
    pub fn measure_backlog(&self, now: Instant) -> Duration {
        let age = self.unanswered_pings.front().map(|sent_at| now - *sent_at);
        age.unwrap_or_default().saturating_sub(self.get_distance())
    }

    /// Returns when the ping that the next pong answers was sent.
    pub fn find_oldest_ping(&self) -> Option<Instant> {
        self.unanswered_pings.front().copied()
    }

    pub fn is_unmeasured(&self) -> bool {
        self.last_ping_at.is_none()
    }

    pub fn record_ping(&mut self, now: Instant) {
        self.unanswered_pings.push_back(now);
        self.last_ping_at = Some(now);
    }

    pub fn record_pong(&mut self, now: Instant) {
        if let Some(sent_at) = self.unanswered_pings.pop_front() {
            let sample = now - sent_at;
            self.sample_count = self.sample_count.saturating_add(1);
            self.minimums = Some(match self.minimums {
                None => (now, [sample; 2]),
                Some((started_at, [current, _])) if now - started_at >= DISTANCE_PERIOD => {
                    (now, [sample, current])
                }
                Some((started_at, [current, previous])) => {
                    (started_at, [current.min(sample), previous])
                }
            });
            let sample = sample.min(self.get_distance() + MAX_SAMPLE);
            let smoothed = self.smoothed.unwrap_or(sample);
            self.smoothed = Some((smoothed * (SMOOTHING_DIVISOR - 1) + sample) / SMOOTHING_DIVISOR);
        }
    }

    /// Returns the least round trip, or zero before the first.
    pub fn get_distance(&self) -> Duration {
        (self.minimums).map_or(Duration::ZERO, |(_, [current, previous])| {
            current.min(previous).min(MAX_DISTANCE)
        })
    }

    /// Returns the distance once it has enough samples to rank the node by.
    pub fn get_settled_distance(&self) -> Option<Duration> {
        (self.sample_count >= MIN_SAMPLE_COUNT).then(|| self.get_distance())
    }

    pub fn get_smoothed(&self) -> Option<Duration> {
        self.smoothed
    }
}

/// Returns the round trip above which a node is slow: `margin` more than 1.5 times the median.
pub(crate) fn compute_slow_threshold(
    round_trips: impl Iterator<Item = Duration>,
    margin: Duration,
) -> Option<Duration> {
    let mut round_trips: Vec<_> = round_trips.collect();
    let middle = round_trips.len() / 2;
    (round_trips.len() >= MIN_COMPARED_NODE_COUNT)
        .then(|| (*round_trips.select_nth_unstable(middle).1 * 3 / 2).saturating_add(margin))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn matches_pongs_in_order_and_limits_the_effect_of_a_stall() {
        let (mut round_trip, start) = (RoundTrip::default(), Instant::now());
        round_trip.record_ping(start);
        round_trip.record_ping(start + MILLISECOND);
        round_trip.record_pong(start + 4 * MILLISECOND);
        assert_eq!(round_trip.get_smoothed(), Some(4 * MILLISECOND));
        assert!(!round_trip.is_probe_due(true, start + 2 * PROBE_INTERVAL));

        round_trip.record_pong(start + 5_000 * MILLISECOND);
        assert_eq!(round_trip.get_smoothed(), Some(29 * MILLISECOND));
        assert!(round_trip.is_probe_due(true, start + 5_000 * MILLISECOND));
    }

    #[test]
    fn distance_ignores_a_queue_and_follows_a_longer_route() {
        let (mut round_trip, mut now) = (RoundTrip::default(), Instant::now());
        let mut measure_distance = |duration: Duration, sample_ms| {
            for _ in 0..duration.as_secs() {
                now += Duration::from_secs(1);
                round_trip.record_ping(now - sample_ms * MILLISECOND);
                round_trip.record_pong(now);
            }
            round_trip.get_distance().as_millis()
        };
        assert_eq!(measure_distance(DISTANCE_PERIOD / 2, 10), 10);
        assert_eq!(measure_distance(DISTANCE_PERIOD, 150), 10);
        assert_eq!(measure_distance(DISTANCE_PERIOD, 150), 150);
    }

    #[test]
    fn sets_the_threshold_from_the_median_of_enough_nodes() {
        let compute_threshold = |round_trips_ms: &[u32]| {
            let round_trips = round_trips_ms.iter().map(|count| *count * MILLISECOND);
            compute_slow_threshold(round_trips, 2 * MILLISECOND)
        };
        assert_eq!(
            compute_threshold(&[90, 3, 4, 4, 3, 25]),
            Some(8 * MILLISECOND)
        );
        assert_eq!(compute_threshold(&[90, 3, 4, 4, 3]), None);
    }
}
