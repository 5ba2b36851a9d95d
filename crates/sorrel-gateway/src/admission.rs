//! Admission control: which connections get a TLS handshake, and when.
//!
//! Connections wait briefly in one queue, which drains at the [`AdmissionRate`]. The others are told
//! when to return, and those times are spaced at that rate, so a reconnect storm comes back as a
//! steady stream.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use ipnet::IpNet;
use tokio::time::{sleep_until, timeout};

use crate::admission_rate::{AdmissionRate, AnswerTotals};
use crate::budget::{AddressBudget, Budget};
use crate::budget_file::BudgetFile;
use crate::config::Limits;
use crate::token_bucket::TokenBucket;

/// The queue holds the connections of this period at the current rate.
const QUEUE_PERIOD: Duration = Duration::from_secs(2);

/// Longest wait for the head of the queue, if the rate falls. Well below a device's connect timeout.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);

const MIN_RETRY_AFTER: Duration = Duration::from_secs(1);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(20);

/// The retry-after at a connection limit, which frees up at no predictable time.
const LIMIT_RETRY_AFTER: Duration = Duration::from_secs(5);

/// An address may use this many seconds' worth of its connection rate at once.
const ADDRESS_BURST_S: f64 = 2.0;

/// A device asks up to four gateways, and each books a time for it. The nodes should not be idle
/// when it returns, and a further rejection is cheap.
const RETRY_OVERBOOKING_FACTOR: f64 = 4.0;

/// Handshakes that may start at once, as a period at the current rate.
const HANDSHAKE_BURST: Duration = Duration::from_millis(50);

/// The addresses that one call of [`Admission::expire_addresses`] checks, and the start of the first.
const EXPIRY_BATCH_LENGTH: usize = 256;
pub(crate) const LEAST_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);

/// Clones share their state.
#[derive(Clone)]
pub(crate) struct Admission {
    state: Arc<Mutex<State>>,
    /// Its waiters are served in arrival order.
    queue: Arc<tokio::sync::Mutex<()>>,
}

/// Counts against the connection limits until it is dropped.
pub(crate) struct Permit {
    admission: Admission,
    network: Option<IpAddr>,
    budget: Budget,
    is_waiting: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Rejection {
    /// The metric label.
    pub reason: &'static str,
    pub retry_after: Duration,
}

struct State {
    limits: Limits,
    exempt_networks: Vec<IpNet>,
    rate: AdmissionRate,
    waiting_count: usize,
    next_slot_at: Instant,
    /// The latest time at which a rejected connection was told to return.
    last_retry_at: Instant,
    connection_count: usize,
    /// An entry lasts while it has connections or one of its buckets is not full. A hash table would
    /// rehash under the lock, which workers take when a connection ends.
    networks: BTreeMap<IpAddr, Network>,
    budget_file: Option<Arc<BudgetFile>>,
}

struct Network {
    connection_count: usize,
    bucket: TokenBucket,
    budget: AddressBudget,
}

impl Admission {
    pub fn new(
        limits: Limits,
        exempt_networks: Vec<IpNet>,
        worker_count: usize,
        now: Instant,
    ) -> Self {
        let max_rate_per_s = f64::from(limits.worker_connections_per_s.get()) * worker_count as f64;
        let state = State {
            limits,
            exempt_networks,
            rate: AdmissionRate::new(max_rate_per_s),
            waiting_count: 0,
            next_slot_at: now,
            last_retry_at: now,
            connection_count: 0,
            networks: BTreeMap::new(),
            budget_file: None,
        };
        Self {
            state: Arc::new(Mutex::new(state)),
            queue: Arc::default(),
        }
    }

    /// Makes the address budgets outlast the process.
    pub fn with_budget_file(self, file: BudgetFile) -> Self {
        self.lock_state().budget_file = Some(Arc::new(file));
        self
    }

    /// Admits a connection from `address` to the queue for handshakes.
    pub fn admit(&self, address: IpAddr, now: Instant) -> Result<Permit, Rejection> {
        let mut state = self.lock_state();
        let network = find_limited_network(address, &state.exempt_networks);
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
        if state.waiting_count as f64 >= state.rate.get_per_s() * QUEUE_PERIOD.as_secs_f64() {
            return Err(state.book_retry(now));
        }
        state.connection_count += 1;
        state.waiting_count += 1;
        let entry = network.and_then(|network| state.networks.get_mut(&network));
        let budget = entry.map_or_else(Budget::default, |entry| {
            entry.connection_count += 1;
            Budget::from_address(entry.budget.clone(), now)
        });
        Ok(Permit {
            admission: self.clone(),
            network,
            budget,
            is_waiting: true,
        })
    }

    /// Updates the rate from the totals of each kind of answer, and returns it.
    pub fn adjust_rate(&self, totals: AnswerTotals) -> f64 {
        let mut state = self.lock_state();
        let has_waiting_connections = state.waiting_count > 0;
        state.rate.record_interval(totals, has_waiting_connections);
        state.rate.get_per_s()
    }

    /// Forgets the addresses that no limit applies to any more, of a batch from `start`. Returns the start
    /// of the next batch.
    pub fn expire_addresses(&self, start: IpAddr, now: Instant) -> Option<IpAddr> {
        let networks = &mut self.lock_state().networks;
        let next_start = networks
            .range(start..)
            .nth(EXPIRY_BATCH_LENGTH)
            .map(|entry| *entry.0);
        let range = (
            Bound::Included(start),
            next_start.map_or(Bound::Unbounded, Bound::Excluded),
        );
        let expired = networks.extract_if(range, |_, network| {
            network.connection_count == 0
                && network.bucket.is_full(now)
                && network.budget.is_full(now)
        });
        expired.for_each(drop);
        next_start
    }

    /// Forgets the budgets in the file that have refilled.
    pub fn expire_saved_budgets(&self) {
        let file = self.lock_state().budget_file.clone();
        file.inspect(|file| file.expire_entries(SystemTime::now()));
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("admission control does not panic")
    }
}

impl Rejection {
    /// The gateway can serve no mailbox, so a connection would be useless.
    pub const NO_NODES: Self = Self {
        reason: "no_nodes",
        retry_after: MIN_RETRY_AFTER,
    };
}

impl State {
    fn charge_network(&mut self, network: IpAddr, now: Instant) -> Result<(), Rejection> {
        let rate_per_s = f64::from(self.limits.address_connections_per_s.get());
        let entry = self.networks.entry(network).or_insert_with(|| {
            let budget = AddressBudget::new(&self.limits, now);
            if let Some(file) = &self.budget_file {
                budget.attach_file(Arc::clone(file), network, now);
            }
            Network {
                connection_count: 0,
                bucket: TokenBucket::new(rate_per_s, rate_per_s * ADDRESS_BURST_S, now),
                budget,
            }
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

    /// Returns when the next handshake may start.
    fn reserve_slot(&mut self, now: Instant) -> Instant {
        let earliest_at = now.checked_sub(HANDSHAKE_BURST).unwrap_or(now);
        let slot_at = self.next_slot_at.max(earliest_at);
        self.next_slot_at = slot_at + Duration::from_secs_f64(1.0 / self.rate.get_per_s());
        slot_at
    }

    fn book_retry(&mut self, now: Instant) -> Rejection {
        let rate_per_s = self.rate.get_mean_per_s() * RETRY_OVERBOOKING_FACTOR;
        self.last_retry_at = (self.last_retry_at + Duration::from_secs_f64(1.0 / rate_per_s))
            .clamp(now + MIN_RETRY_AFTER, now + MAX_RETRY_AFTER);
        Rejection {
            reason: "rate",
            retry_after: self.last_retry_at - now,
        }
    }
}

impl Permit {
    pub fn get_budget(&self) -> Budget {
        self.budget.clone()
    }

    /// Waits until the handshake may start. Only the head of the queue has a slot, so a lower rate
    /// applies at once to the connections behind it.
    pub async fn wait_for_slot(mut self) -> Result<Self, Rejection> {
        let admission = &self.admission;
        // The timeout ends at the head. In a full queue, every head would otherwise reach it just
        // before its slot, and none would be admitted.
        let Ok(head) = timeout(QUEUE_TIMEOUT, admission.queue.lock()).await else {
            return Err(admission.lock_state().book_retry(Instant::now()));
        };
        let now = Instant::now();
        let slot_at = admission.lock_state().reserve_slot(now);
        if slot_at > now {
            sleep_until(slot_at.into()).await;
        }
        drop(head);
        admission.lock_state().waiting_count -= 1;
        self.is_waiting = false;
        Ok(self)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.admission.lock_state();
        state.connection_count -= 1;
        state.waiting_count -= usize::from(self.is_waiting);
        if let Some(entry) = self
            .network
            .and_then(|network| state.networks.get_mut(&network))
        {
            entry.connection_count -= 1;
        }
    }
}

/// Returns what per-address limits apply to. One IPv6 site controls up to a /48 (RFC 6177).
fn find_limited_network(address: IpAddr, exempt_networks: &[IpNet]) -> Option<IpAddr> {
    match address.to_canonical() {
        address
            if exempt_networks
                .iter()
                .any(|network| network.contains(&address)) =>
        {
            None
        }
        IpAddr::V6(address) => Some(Ipv6Addr::from_bits(address.to_bits() >> 80 << 80).into()),
        address => Some(address),
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use sorrel_wire::channel::{ChannelHeader, Sealed};
    use sorrel_wire::frame::UpstreamBody;

    use super::*;
    use crate::config::list_loopback_networks;

    const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

    fn admit_from(
        admission: &Admission,
        address: &str,
        now: Instant,
    ) -> Result<Permit, &'static str> {
        let result = admission.admit(address.parse().unwrap(), now);
        result.map_err(|rejection| rejection.reason)
    }

    fn create_admission(connections_per_s: u32, now: Instant) -> Admission {
        let limits = Limits {
            worker_connections_per_s: NonZeroU32::new(connections_per_s).unwrap(),
            ..Limits::default()
        };
        Admission::new(limits, list_loopback_networks(), 1, now)
    }

    #[test]
    fn bounds_the_queue_and_spaces_the_retries_by_the_rate() {
        let now = Instant::now();
        // It starts at 25 connections per second.
        let admission = create_admission(200, now);
        let mut permits: Vec<_> = (0..50)
            .map(|_| admission.admit(LOOPBACK, now).unwrap())
            .collect();
        for index in 0..10_000 {
            let rejection = admission.admit(LOOPBACK, now).err().unwrap();
            let expected = MIN_RETRY_AFTER + Duration::from_millis(10) * index;
            assert_eq!(rejection.retry_after, expected.min(MAX_RETRY_AFTER));
        }
        permits.pop();
        assert!(admission.admit(LOOPBACK, now).is_ok());
    }

    #[tokio::test]
    async fn paces_the_handshakes() {
        let start = Instant::now();
        let admission = create_admission(200, start);
        for _ in 0..6 {
            let permit = admission.admit(LOOPBACK, start).unwrap();
            permit.wait_for_slot().await.unwrap();
        }
        assert!(start.elapsed() >= Duration::from_millis(5 * 40) - HANDSHAKE_BURST);
        assert_eq!(admission.lock_state().waiting_count, 0);
    }

    #[tokio::test]
    async fn admits_the_head_of_the_queue_even_if_its_slot_is_after_the_timeout() {
        let admission = create_admission(8, Instant::now());
        admission
            .lock_state()
            .reserve_slot(Instant::now() + QUEUE_TIMEOUT);
        let permit = admission.admit(LOOPBACK, Instant::now()).unwrap();
        assert!(permit.wait_for_slot().await.is_ok());
    }

    #[test]
    fn limits_open_connections_per_network_and_in_total() {
        let now = Instant::now();
        let limits = Limits {
            connections: 4,
            address_connections: 1,
            ..Limits::default()
        };
        let admission = Admission::new(limits, list_loopback_networks(), 1, now);
        let admit = |address| admit_from(&admission, address, now);
        let first_permit = admit("2001:db8::1").unwrap();
        assert_eq!(admit("2001:db8:0:ffff::2").err(), Some("address_limit"));
        let _second_permit = admit("192.0.2.1").unwrap();
        assert_eq!(admit("::ffff:192.0.2.1").err(), Some("address_limit"));
        let _loopback_permits = [admit("127.0.0.1").unwrap(), admit("127.0.0.1").unwrap()];
        assert_eq!(admit("192.0.2.2").err(), Some("connection_limit"));
        drop(first_permit);
        assert!(admit("2001:db8::2").is_ok());
    }

    #[test]
    fn remembers_a_used_budget_until_it_has_refilled_and_none_of_an_exempt_network() {
        let now = Instant::now();
        let exempt_networks = vec!["198.51.100.0/24".parse().unwrap()];
        let admission = Admission::new(Limits::default(), exempt_networks, 1, now);
        let channel = ChannelHeader {
            key_epoch: 1,
            encapsulated_key: [0; 32],
        };
        let sealed = Sealed {
            nonce: [0; 12],
            ciphertext: vec![0; 1 << 20].into(),
        };
        let write = UpstreamBody::ReservedWrite(channel, sealed);
        for address in ["192.0.2.1", "::ffff:198.51.100.7"] {
            let permit = admit_from(&admission, address, now).unwrap();
            permit
                .get_budget()
                .charge_frame(&write, false, now)
                .unwrap();
        }
        admission.expire_addresses(LEAST_ADDRESS, now + Duration::from_secs(31));
        assert_eq!(admission.lock_state().networks.len(), 1);
        admission.expire_addresses(LEAST_ADDRESS, now + Duration::from_secs(33));
        assert!(admission.lock_state().networks.is_empty());
    }

    #[test]
    fn expires_addresses_in_batches() {
        let now = Instant::now();
        let admission = Admission::new(Limits::default(), Vec::new(), 1, now);
        for index in 1..=300 {
            admission
                .admit(Ipv4Addr::from_bits(index).into(), now)
                .unwrap();
            admission
                .admit(Ipv6Addr::from_bits(u128::from(index) << 80).into(), now)
                .unwrap();
        }
        let (mut start, mut counts) = (Some(LEAST_ADDRESS), Vec::new());
        while let Some(address) = start {
            start = admission.expire_addresses(address, now + Duration::from_secs(3));
            counts.push(admission.lock_state().networks.len());
        }
        assert_eq!(counts, [344, 88, 0]);
    }

    #[test]
    fn limits_the_rate_of_one_address_and_then_forgets_it() {
        let now = Instant::now();
        let admission = Admission::new(Limits::default(), list_loopback_networks(), 1, now);
        let attempts = (0..1_000).map(|_| admit_from(&admission, "192.0.2.1", now));
        assert_eq!(attempts.filter(Result::is_ok).count(), 400);
        assert!(admit_from(&admission, "192.0.2.2", now).is_ok());
        admission.expire_addresses(LEAST_ADDRESS, now);
        assert_eq!(admission.lock_state().networks.len(), 2);
        admission.expire_addresses(LEAST_ADDRESS, now + Duration::from_secs(3));
        assert!(admission.lock_state().networks.is_empty());
    }
}
