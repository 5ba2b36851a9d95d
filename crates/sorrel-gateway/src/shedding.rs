//! Closes some connections while a restarted gateway has too few, so that devices reach that one.
//!
//! Connections last for hours. Without this, a rolling restart would leave the first gateway with
//! twice its share and the last with none (`journal/decisions/idle-connections.md`).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use sorrel_wire::discovery::GatewayLoad;

use crate::metrics::Metrics;

/// A gateway keeps this many connections above the mean, and one in [`TOLERANCE_DIVISOR`] more.
/// Devices choose at random, so a smaller excess is not worth their handshakes.
const TOLERANCE_COUNT: u32 = 16;
const TOLERANCE_DIVISOR: u32 = 10;

/// Each answer of a node closes one in this many of the excess connections, up to a maximum.
const EXCESS_DIVISOR: u32 = 32;
const MAX_COUNT_PER_ANSWER: u32 = 400;

/// A gateway asks one node for about 4 s, so each node has most gateways' loads after this time per
/// node.
const LOAD_AGE_PER_NODE_S: u32 = 6;
const MAX_LOAD_AGE_S: u32 = 200;

/// The connections that the workers have yet to close.
#[derive(Default)]
pub(crate) struct ShedQuota {
    count: AtomicUsize,
    has_silent_gateway: AtomicBool,
}

pub(crate) struct Shedder {
    metrics: Arc<Metrics>,
    quota: Arc<ShedQuota>,
    started_at: Instant,
    /// The own connection counts during the time that the others' loads may date from.
    samples: VecDeque<(Instant, u32)>,
}

impl ShedQuota {
    pub fn has_silent_gateway(&self) -> bool {
        self.has_silent_gateway.load(Relaxed)
    }

    /// Returns how many connections one worker should close in its tick.
    pub fn take_share(&self) -> usize {
        const MAX_COUNT_PER_TICK: usize = 8;
        let subtract = |count: usize| (count > 0).then(|| count.saturating_sub(MAX_COUNT_PER_TICK));
        let result = self.count.fetch_update(Relaxed, Relaxed, subtract);
        result.map_or(0, |count| count.min(MAX_COUNT_PER_TICK))
    }
}

impl Shedder {
    pub fn new(metrics: Arc<Metrics>, quota: Arc<ShedQuota>, now: Instant) -> Self {
        Self {
            metrics,
            quota,
            started_at: now,
            samples: VecDeque::from([(now, 0)]),
        }
    }

    /// Returns the load for a query to one of `node_count` nodes.
    pub fn sample_load(&mut self, node_count: usize, now: Instant) -> GatewayLoad {
        let connection_count = self.metrics.connections.get() as u32;
        let max_age_s = (node_count as u32 * LOAD_AGE_PER_NODE_S).min(MAX_LOAD_AGE_S);
        let max_age = Duration::from_secs(max_age_s.into());
        while (self.samples.pop_front_if(|(time, _)| now - *time > max_age)).is_some() {}
        self.samples.push_back((now, connection_count));
        GatewayLoad {
            connection_count,
            uptime_s: (now - self.started_at).as_secs() as u32,
            max_age_s,
        }
    }

    /// Takes the answer to that query.
    pub fn apply_mean(&self, mean_count: Option<u32>, has_silent_gateway: bool) {
        // The mean is older than the own count, and lags while all gateways gain connections.
        let own_count = self.samples.iter().map(|(_, count)| *count).min();
        let excess_count = own_count
            .zip(mean_count)
            .map_or(0, |(own_count, mean_count)| {
                let tolerance = TOLERANCE_COUNT + mean_count / TOLERANCE_DIVISOR;
                own_count
                    .saturating_sub(mean_count)
                    .saturating_sub(tolerance)
            });
        let count = excess_count
            .div_ceil(EXCESS_DIVISOR)
            .min(MAX_COUNT_PER_ANSWER);
        (self.quota.has_silent_gateway).store(has_silent_gateway, Relaxed);
        self.quota.count.store(count as usize, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many connections are closed after each second of `counts`, own and mean.
    fn list_closed_counts(counts: impl Iterator<Item = (i64, Option<u32>)>) -> Vec<usize> {
        let mut now = Instant::now();
        let mut shedder = Shedder::new(Arc::default(), Arc::default(), now);
        let run_second = |(own_count, mean_count)| {
            now += Duration::from_secs(1);
            shedder.metrics.connections.set(own_count);
            shedder.sample_load(3, now);
            shedder.apply_mean(mean_count, false);
            (0..100).map(|_| shedder.quota.take_share()).sum()
        };
        counts.map(run_second).collect()
    }

    #[test]
    fn closes_a_bounded_share_of_a_lasting_excess() {
        for (counts, expected_count) in [
            ((2_000, Some(1_000)), 28),
            ((200_000, Some(100_000)), 400),
            ((1_116, Some(1_000)), 0),
            ((10, Some(5)), 0),
            ((2_000, None), 0),
        ] {
            let closed_counts = list_closed_counts(std::iter::repeat_n(counts, 19));
            assert_eq!(closed_counts[..18], [0; 18]);
            assert_eq!(closed_counts[18], expected_count);
        }
    }

    #[test]
    fn closes_nothing_while_the_mean_only_lags_behind_a_rise() {
        let get_count = |second: u32| 1_000 * second.min(60);
        let counts = (0..100).map(|second: u32| {
            let mean_count = get_count(second.saturating_sub(18));
            (get_count(second).into(), Some(mean_count))
        });
        assert_eq!(list_closed_counts(counts), [0; 100]);
    }
}
