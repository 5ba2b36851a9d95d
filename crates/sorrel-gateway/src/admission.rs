//! Admission control: which connections get a TLS handshake, and when.
//!
//! Handshakes are paced at a rate that follows the nodes' answers: multiplicative decrease while
//! they are late or report overload, additive increase otherwise. A connection waits briefly for
//! its slot. Beyond that it is told when to return, and those times are spaced at the same rate,
//! so a reconnect storm comes back as a steady stream.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::config::Limits;
use crate::token_bucket::TokenBucket;

/// How often the listener calls [`Admission::adjust_rate`].
pub(crate) const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(250);

/// Longest wait for a handshake slot. Well below a device's connect timeout.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);

const MIN_RETRY_AFTER: Duration = Duration::from_secs(1);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(60);

/// The retry-after at a connection limit, which frees up at no predictable time.
const LIMIT_RETRY_AFTER: Duration = Duration::from_secs(5);

/// An address may use this many seconds' worth of its connection rate at once.
const ADDRESS_BURST_S: f64 = 2.0;

/// The rate falls if more than this share of answers, and `MIN_CONGESTED_COUNT`, are congested.
const CONGESTED_SHARE: f64 = 0.2;
const MIN_CONGESTED_COUNT: u64 = 16;
const RATE_DECREASE_FACTOR: f64 = 0.7;

/// The additive increase, and the least rate, as shares of the configured rate.
const RATE_STEP_SHARE: f64 = 0.05;

/// Clones share their state.
#[derive(Clone)]
pub(crate) struct Admission(Arc<Mutex<State>>);

/// Counts against the connection limits until it is dropped.
pub(crate) struct Permit {
    admission: Admission,
    network: Option<IpAddr>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Rejection {
    /// The metric label.
    pub reason: &'static str,
    pub retry_after: Duration,
}

struct State {
    limits: Limits,
    max_rate_per_s: f64,
    rate_per_s: f64,
    next_slot_at: Instant,
    /// The latest time at which a rejected connection was told to return.
    last_retry_at: Instant,
    connection_count: usize,
    /// An entry lasts while it has connections or its bucket is not full.
    networks: HashMap<IpAddr, Network>,
}

struct Network {
    connection_count: usize,
    bucket: TokenBucket,
}

impl Admission {
    pub fn new(limits: Limits, worker_count: usize, now: Instant) -> Self {
        let max_rate_per_s = f64::from(limits.worker_connections_per_s.get()) * worker_count as f64;
        Self(Arc::new(Mutex::new(State {
            limits,
            max_rate_per_s,
            rate_per_s: max_rate_per_s,
            next_slot_at: now,
            last_retry_at: now,
            connection_count: 0,
            networks: HashMap::new(),
        })))
    }

    /// Admits a connection from `address`, and returns when its handshake may start.
    pub fn admit(&self, address: IpAddr, now: Instant) -> Result<(Permit, Instant), Rejection> {
        let network = get_limited_network(address);
        let mut state = self.lock_state();
        if state.connection_count >= state.limits.connections {
            return Err(Rejection {
                reason: "connection_limit",
                retry_after: LIMIT_RETRY_AFTER,
            });
        }
        // Checked first, so that one address cannot take the slots of the others.
        if let Some(network) = network {
            state.charge_network(network, now)?;
        }
        let slot_at = state.reserve_slot(now)?;
        state.connection_count += 1;
        if let Some(entry) = network.and_then(|network| state.networks.get_mut(&network)) {
            entry.connection_count += 1;
        }
        let admission = self.clone();
        Ok((Permit { admission, network }, slot_at))
    }

    /// Updates the rate from the answers since the last call, and returns it.
    pub fn adjust_rate(&self, answered_count: u64, congested_count: u64) -> f64 {
        let mut state = self.lock_state();
        let step = state.max_rate_per_s * RATE_STEP_SHARE;
        let is_congested = congested_count >= MIN_CONGESTED_COUNT
            && congested_count as f64 > answered_count as f64 * CONGESTED_SHARE;
        state.rate_per_s = if is_congested {
            (state.rate_per_s * RATE_DECREASE_FACTOR).max(step)
        } else {
            (state.rate_per_s + step).min(state.max_rate_per_s)
        };
        state.rate_per_s
    }

    /// Forgets the addresses that no limit applies to any more.
    pub fn expire_addresses(&self, now: Instant) {
        let networks = &mut self.lock_state().networks;
        networks.retain(|_, network| network.connection_count > 0 || !network.bucket.is_full(now));
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("admission control does not panic")
    }
}

impl Rejection {
    /// The gateway has no node link, so a connection would be useless.
    pub const NO_NODES: Self = Self {
        reason: "no_nodes",
        retry_after: MIN_RETRY_AFTER,
    };
}

impl State {
    fn charge_network(&mut self, network: IpAddr, now: Instant) -> Result<(), Rejection> {
        let rate_per_s = f64::from(self.limits.address_connections_per_s.get());
        let entry = self.networks.entry(network).or_insert_with(|| Network {
            connection_count: 0,
            bucket: TokenBucket::new(rate_per_s, rate_per_s * ADDRESS_BURST_S, now),
        });
        if entry.connection_count < self.limits.address_connections
            && entry.bucket.try_take(1.0, now)
        {
            return Ok(());
        }
        Err(Rejection {
            reason: "address_limit",
            retry_after: LIMIT_RETRY_AFTER,
        })
    }

    fn reserve_slot(&mut self, now: Instant) -> Result<Instant, Rejection> {
        let spacing = Duration::from_secs_f64(1.0 / self.rate_per_s);
        let slot_at = self.next_slot_at.max(now);
        if slot_at - now <= MAX_QUEUE_DELAY {
            self.next_slot_at = slot_at + spacing;
            return Ok(slot_at);
        }
        self.last_retry_at =
            (self.last_retry_at + spacing).clamp(now + MIN_RETRY_AFTER, now + MAX_RETRY_AFTER);
        Err(Rejection {
            reason: "rate",
            retry_after: self.last_retry_at - now,
        })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.admission.lock_state();
        state.connection_count -= 1;
        if let Some(entry) = self
            .network
            .and_then(|network| state.networks.get_mut(&network))
        {
            entry.connection_count -= 1;
        }
    }
}

/// Returns what per-address limits apply to. One IPv6 subscriber controls a whole /64.
fn get_limited_network(address: IpAddr) -> Option<IpAddr> {
    match address.to_canonical() {
        address if address.is_loopback() => None,
        IpAddr::V6(address) => Some(Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into()),
        address => Some(address),
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use super::*;

    const LOOPBACK: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);

    fn admit_from(
        admission: &Admission,
        address: &str,
        now: Instant,
    ) -> Result<Permit, &'static str> {
        let result = admission.admit(address.parse().unwrap(), now);
        result
            .map(|(permit, _)| permit)
            .map_err(|rejection| rejection.reason)
    }

    #[test]
    fn paces_a_storm_and_spaces_the_retries_at_the_same_rate() {
        let now = Instant::now();
        let limits = Limits {
            worker_connections_per_s: NonZeroU32::new(50).unwrap(),
            ..Limits::default()
        };
        let admission = Admission::new(limits, 2, now);
        for index in 0..=200 {
            let (_, slot_at) = admission.admit(LOOPBACK, now).unwrap();
            assert_eq!(slot_at - now, Duration::from_millis(10) * index);
        }
        for index in 0..10_000 {
            let rejection = admission.admit(LOOPBACK, now).err().unwrap();
            let expected = MIN_RETRY_AFTER + Duration::from_millis(10) * index;
            assert_eq!(rejection.retry_after, expected.min(MAX_RETRY_AFTER));
        }
        assert!(admission.admit(LOOPBACK, now + MIN_RETRY_AFTER).is_ok());
    }

    #[test]
    fn lowers_the_rate_under_congestion_and_recovers() {
        let admission = Admission::new(Limits::default(), 1, Instant::now());
        assert_eq!(admission.adjust_rate(1_000, 100), 2_000.0);
        assert_eq!(admission.adjust_rate(3, 3), 2_000.0);
        let falling_rates = (0..20).map(|_| admission.adjust_rate(1_000, 500));
        assert_eq!(falling_rates.fold(f64::MAX, f64::min), 100.0);
        let rising_rates = (0..20).map(|_| admission.adjust_rate(0, 0));
        assert_eq!(rising_rates.fold(0.0, f64::max), 2_000.0);
    }

    #[test]
    fn limits_open_connections_per_network_and_in_total() {
        let now = Instant::now();
        let limits = Limits {
            connections: 4,
            address_connections: 1,
            ..Limits::default()
        };
        let admission = Admission::new(limits, 1, now);
        let admit = |address| admit_from(&admission, address, now);
        let first_permit = admit("2001:db8::1").unwrap();
        assert_eq!(admit("2001:db8::2").err(), Some("address_limit"));
        let _second_permit = admit("192.0.2.1").unwrap();
        assert_eq!(admit("::ffff:192.0.2.1").err(), Some("address_limit"));
        let _loopback_permits = [admit("127.0.0.1").unwrap(), admit("127.0.0.1").unwrap()];
        assert_eq!(admit("192.0.2.2").err(), Some("connection_limit"));
        drop(first_permit);
        assert!(admit("2001:db8::2").is_ok());
    }

    #[test]
    fn limits_the_rate_of_one_address_and_then_forgets_it() {
        let now = Instant::now();
        let admission = Admission::new(Limits::default(), 1, now);
        let attempts = (0..1_000).map(|_| admit_from(&admission, "192.0.2.1", now));
        assert_eq!(attempts.filter(Result::is_ok).count(), 400);
        assert!(admit_from(&admission, "192.0.2.2", now).is_ok());
        admission.expire_addresses(now);
        assert_eq!(admission.lock_state().networks.len(), 2);
        admission.expire_addresses(now + Duration::from_secs(3));
        assert!(admission.lock_state().networks.is_empty());
    }
}
