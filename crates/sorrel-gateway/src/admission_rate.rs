//! The rate of new connections that the nodes sustain.
//!
//! It follows the answers that a newcomer depends on: the first push of a subscription, and the
//! response to a low-volume write. Other writes wait in the fair queue without harming newcomers. Every
//! step is a factor, so the control works the same for one gateway and for hundreds.

use std::time::Duration;

/// How often the listener calls [`AdmissionRate::record_interval`].
pub(crate) const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(250);

/// The rate falls if more than this share of one kind of answer, and `MIN_CONGESTED_COUNT`, are
/// congested.
const CONGESTED_SHARE: f64 = 0.2;
const MIN_CONGESTED_COUNT: u64 = 4;

const DECREASE_FACTOR: f64 = 0.75;
const INCREASE_FACTOR: f64 = 1.2;

/// The increase below the mean rate. Congestion outlasts its cause, so the rate falls too far.
const RECOVERY_FACTOR: f64 = 2.0;

/// The rate while no connection waits, as a share of the maximum. A storm starts at it, because the
/// nodes' answers come too late to limit its first few hundred milliseconds.
const IDLE_SHARE: f64 = 1.0 / 8.0;

/// The least rate, as a share of the maximum. Devices can connect even to overloaded nodes.
const MIN_SHARE: f64 = 1.0 / 100.0;

/// Replaces it while congestion is severe. Hundreds of gateways would otherwise admit a whole storm.
const SEVERE_SHARE: f64 = 1.0 / 1000.0;

/// With any maximum, so that no wait for a slot outlasts a device's connect timeout.
const LEAST_PER_S: f64 = 1.0;

/// The weight of one interval in the mean rate, which thus covers about 5 s.
const MEAN_WEIGHT: f64 = 0.05;

/// What one answer says about the load of the nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Congestion {
    None,
    Moderate,
    /// More devices would make the requests of the admitted ones fail.
    Severe,
}

/// The first answers to one kind of request since the gateway started.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct AnswerCounts {
    pub answered_count: u64,
    /// It includes `severe_count`.
    pub congested_count: u64,
    pub severe_count: u64,
}

/// For subscriptions and for low-volume writes. A sum would hide the rarer kind.
pub(crate) type AnswerTotals = [AnswerCounts; 2];

#[derive(Debug)]
pub(crate) struct AdmissionRate {
    max_per_s: f64,
    per_s: f64,
    mean_per_s: f64,
    previous_totals: AnswerTotals,
}

impl AdmissionRate {
    pub fn new(max_per_s: f64) -> Self {
        let per_s = (max_per_s * IDLE_SHARE).max(LEAST_PER_S);
        Self {
            max_per_s,
            per_s,
            mean_per_s: per_s,
            previous_totals: AnswerTotals::default(),
        }
    }

    pub fn get_per_s(&self) -> f64 {
        self.per_s
    }

    pub fn get_mean_per_s(&self) -> f64 {
        self.mean_per_s
    }

    pub fn record_interval(&mut self, totals: AnswerTotals, has_waiting_connections: bool) {
        let previous_totals = std::mem::replace(&mut self.previous_totals, totals);
        let (mut has_answers, mut is_congested, mut is_severe) = (false, false, false);
        for (total, previous) in std::iter::zip(totals, previous_totals) {
            let answered_count = total.answered_count - previous.answered_count;
            let is_frequent = |count: u64| {
                count >= MIN_CONGESTED_COUNT
                    && count as f64 > answered_count as f64 * CONGESTED_SHARE
            };
            has_answers |= answered_count > 0;
            is_congested |= is_frequent(total.congested_count - previous.congested_count);
            is_severe |= is_frequent(total.severe_count - previous.severe_count);
        }
        let goal_share = match (is_congested, has_waiting_connections && has_answers) {
            _ if is_severe => SEVERE_SHARE,
            (true, _) => MIN_SHARE,
            (false, true) => 1.0,
            (false, false) => IDLE_SHARE,
        };
        let recovered_per_s = self.mean_per_s.min(self.per_s * RECOVERY_FACTOR);
        let highest_per_s = recovered_per_s.max(self.per_s * INCREASE_FACTOR);
        let goal_per_s = (self.max_per_s * goal_share).max(LEAST_PER_S);
        self.per_s = goal_per_s.clamp(self.per_s * DECREASE_FACTOR, highest_per_s);
        self.mean_per_s += (self.per_s - self.mean_per_s) * MEAN_WEIGHT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the rate after 10 s in which each interval has these answered and congested counts.
    fn run_intervals(rate: &mut AdmissionRate, counts: [(u64, u64); 2], has_waiting: bool) -> f64 {
        for _ in 0..40 {
            let mut totals = rate.previous_totals;
            for (total, (answered_count, congested_count)) in totals.iter_mut().zip(counts) {
                total.answered_count += answered_count;
                total.congested_count += congested_count;
            }
            rate.record_interval(totals, has_waiting);
        }
        rate.get_per_s()
    }

    #[test]
    fn rises_only_while_connections_wait_and_nodes_answer() {
        let rate = &mut AdmissionRate::new(2_000.0);
        assert_eq!(run_intervals(rate, [(100, 0), (100, 0)], false), 250.0);
        assert_eq!(run_intervals(rate, [(0, 0), (0, 0)], true), 250.0);
        assert_eq!(run_intervals(rate, [(100, 10), (3, 3)], true), 2_000.0);
        assert_eq!(run_intervals(rate, [(100, 0), (100, 0)], false), 250.0);
    }

    #[test]
    fn falls_further_while_congestion_is_severe() {
        let rate = &mut AdmissionRate::new(2_000.0);
        for count in (0..40).map(|index| 100 * index) {
            let counts = AnswerCounts {
                answered_count: count,
                congested_count: count,
                severe_count: count / 2,
            };
            rate.record_interval([counts; 2], true);
        }
        assert_eq!(rate.get_per_s(), 2.0);
        assert_eq!(run_intervals(rate, [(10, 10), (10, 10)], true), 20.0);
    }

    #[test]
    fn falls_while_either_kind_of_answer_is_congested_and_recovers() {
        let rate = &mut AdmissionRate::new(2_000.0);
        assert_eq!(run_intervals(rate, [(10, 10), (1_000, 0)], true), 20.0);
        assert_eq!(run_intervals(rate, [(0, 0), (0, 0)], false), 250.0);
        assert_eq!(run_intervals(rate, [(10, 0), (1_000, 500)], true), 20.0);
    }
}
