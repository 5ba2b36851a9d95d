//! The gateways' connection counts, from which they balance their devices after a restart.

use std::collections::BTreeMap;
use std::time::Duration;

use sorrel_wire::discovery::GatewayLoad;
use tokio::time::Instant;

/// A gateway that is below the mean for longer is meant to be, or devices cannot reach it.
const MAX_UPTIME_S: u32 = 600;

const MAX_LOAD_AGE: Duration = Duration::from_secs(300);

/// Loads of further gateways are dropped.
const MAX_GATEWAY_COUNT: usize = 4096;

/// A gateway ID and a process nonce. Replicas that share one gateway's files differ only in the nonce.
pub type GatewayKey = (u32, u32);

/// The last load of each gateway process, and when it arrived.
#[derive(Default)]
pub struct GatewayLoads {
    loads: BTreeMap<GatewayKey, (GatewayLoad, Instant)>,
    /// The last arrival for each gateway ID. It does not expire, because an outage can last.
    arrival_times: BTreeMap<u32, Instant>,
}

impl GatewayLoads {
    /// Returns the mean connection count, if another gateway that has started recently is below it.
    pub fn record_load(&mut self, key: GatewayKey, load: GatewayLoad, now: Instant) -> Option<u32> {
        self.loads.retain(|_, (_, time)| now - *time < MAX_LOAD_AGE);
        if self.loads.len() < MAX_GATEWAY_COUNT || self.loads.contains_key(&key) {
            self.loads.insert(key, (load, now));
        }
        if self.arrival_times.len() < MAX_GATEWAY_COUNT || self.arrival_times.contains_key(&key.0) {
            self.arrival_times.insert(key.0, now);
        }
        let max_age = Duration::from_secs(load.max_age_s.into());
        let loads = (self.loads.iter()).filter(|(_, (_, time))| now - *time <= max_age);
        let mut loads = loads.map(|(id, (load, _))| (*id, load));
        let counts = loads
            .clone()
            .map(|(_, load)| u64::from(load.connection_count));
        let mean_count = counts
            .sum::<u64>()
            .checked_div(loads.clone().count() as u64)? as u32;
        let has_underused_gateway = loads.any(|(id, load)| {
            id != key && load.uptime_s < MAX_UPTIME_S && load.connection_count < mean_count
        });
        has_underused_gateway.then_some(mean_count)
    }

    /// Returns whether no process of a known gateway has sent a load within `max_age_s`.
    pub fn has_silent_gateway(&self, max_age_s: u32, now: Instant) -> bool {
        (self.arrival_times.values()).any(|time| (now - *time).as_secs() >= max_age_s.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_load(connection_count: u32, uptime_s: u32) -> GatewayLoad {
        GatewayLoad {
            connection_count,
            uptime_s,
            max_age_s: 20,
        }
    }

    #[test]
    fn reports_a_silent_gateway_until_a_process_with_its_id_returns() {
        let (mut loads, start) = (GatewayLoads::default(), Instant::now());
        loads.record_load((0, 0), create_load(100, 5), start);
        assert!(!loads.has_silent_gateway(20, start + Duration::from_secs(19)));
        let now = start + 2 * MAX_LOAD_AGE;
        loads.record_load((1, 0), create_load(100, 5), now);
        assert!(loads.has_silent_gateway(20, now));
        loads.record_load((0, 1), create_load(100, 5), now);
        assert!(!loads.has_silent_gateway(20, now));
    }

    #[test]
    fn reports_the_mean_only_while_a_restarted_gateway_is_below_it() {
        for (other_load, age_s, expected) in [
            (create_load(100, 5), 20, Some(1_000)),
            (create_load(100, 5), 21, None),
            (create_load(100, MAX_UPTIME_S), 0, None),
            (create_load(2_000, 5), 0, None),
        ] {
            let (mut loads, start) = (GatewayLoads::default(), Instant::now());
            assert_eq!(loads.record_load((0, 1), other_load, start), None);
            let now = start + Duration::from_secs(age_s);
            assert_eq!(
                loads.record_load((0, 0), create_load(1_900, 5), now),
                expected
            );
        }
    }
}
