//! What a node has seen recently, for its answers to operators and gateways.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sorrel_wire::discovery::GatewayReport;
use tokio::time::Instant;

use super::gateway_loads::GatewayLoads;
use super::protocol::{KeyUse, WriteTotals};
use sorrel_relay::Counters;

/// A gateway reports to some node each second, and needs up to 7 s to get past two silent ones.
pub const GATEWAY_REPORT_LIFETIME: Duration = Duration::from_secs(10);

/// Reports of further gateway processes are dropped.
const MAX_GATEWAY_COUNT: usize = 4096;

/// The samples are a second apart.
const WRITE_SAMPLE_COUNT: usize = 5;

/// Covers the backoff of a device whose requests fail.
const KEY_SAMPLE_COUNT: usize = 60;

#[derive(Default)]
pub struct Activity {
    /// By gateway ID and process nonce.
    gateways: BTreeMap<(u32, u32), (GatewayReport, Instant)>,
    pub gateway_loads: GatewayLoads,
    write_samples: VecDeque<WriteTotals>,
    key_samples: VecDeque<KeyUse>,
}

impl Activity {
    pub fn record_gateway(&mut self, report: GatewayReport) {
        let key = (report.gateway_id, report.process_nonce);
        if self.gateways.len() < MAX_GATEWAY_COUNT || self.gateways.contains_key(&key) {
            self.gateways.insert(key, (report, Instant::now()));
        }
    }

    /// Call it once a second.
    pub fn record_tick(&mut self, counters: &Counters) {
        (self.gateways).retain(|_, (_, time)| time.elapsed() < GATEWAY_REPORT_LIFETIME);
        if self.write_samples.len() == WRITE_SAMPLE_COUNT {
            self.write_samples.pop_front();
        }
        self.write_samples.push_back(get_totals(counters));
        if self.key_samples.len() == KEY_SAMPLE_COUNT {
            self.key_samples.pop_front();
        }
        self.key_samples.push_back(KeyUse {
            answered_count: get_totals(counters).answered_count,
            later_key_count: counters.later_key_requests,
        });
    }

    /// Returns the requests between the oldest sample and the newest.
    pub fn count_key_use(&self) -> KeyUse {
        let is_complete = self.key_samples.len() == KEY_SAMPLE_COUNT;
        let oldest = self.key_samples.front().filter(|_| is_complete);
        let [oldest, newest] =
            [oldest, self.key_samples.back()].map(|sample| sample.copied().unwrap_or_default());
        KeyUse {
            answered_count: newest.answered_count - oldest.answered_count,
            later_key_count: newest.later_key_count - oldest.later_key_count,
        }
    }

    pub fn list_gateways(&self) -> Vec<(GatewayReport, Duration)> {
        let reports = self.gateways.values();
        (reports.map(|(report, time)| (report.clone(), time.elapsed()))).collect()
    }

    /// Returns the writes between the oldest sample and `counters`.
    pub fn count_recent_writes(&self, counters: &Counters) -> WriteTotals {
        let oldest = self.write_samples.front().copied().unwrap_or_default();
        let newest = get_totals(counters);
        WriteTotals {
            answered_count: newest.answered_count.saturating_sub(oldest.answered_count),
            failed_count: newest.failed_count.saturating_sub(oldest.failed_count),
        }
    }
}

fn get_totals(counters: &Counters) -> WriteTotals {
    WriteTotals {
        answered_count: counters.confirmed_updates + counters.refused_updates,
        failed_count: counters.failed_writes,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forgets_failed_writes_after_the_last_sample() {
        let (mut activity, mut counters) = (Activity::default(), Counters::default());
        activity.record_tick(&counters);
        counters.failed_writes = 20;
        for _ in 0..WRITE_SAMPLE_COUNT {
            assert_eq!(activity.count_recent_writes(&counters).failed_count, 20);
            activity.record_tick(&counters);
        }
        assert_eq!(activity.count_recent_writes(&counters).failed_count, 0);
    }
}
