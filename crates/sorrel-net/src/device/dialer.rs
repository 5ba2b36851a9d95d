//! Races TCP connections over the addresses of several gateways (RFC 8305).
//!
//! Libraries that do so return one connection per name. Here each address counts as a gateway: if
//! its handshake fails, the race continues with the others. While one of those is slow, it is dialed again.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use itertools::Itertools;
use rand::seq::SliceRandom;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, sleep_until, timeout};

use super::proxy::Route;
use super::{ConnectError, ConnectOptions};

/// The Connection Attempt Delay of RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// The system's resolver waits 5 s for each of up to three name servers, twice.
const RESOLUTION_TIMEOUT_FACTOR: u32 = 2;

/// Returns the addresses of a host, the preferred family first.
pub(super) type Resolver = fn(String) -> BoxFuture<'static, io::Result<Vec<IpAddr>>>;

/// A candidate without an address, and the addresses of its name.
type Resolution = (Candidate, Result<Vec<IpAddr>, ConnectError>);

pub(super) struct Dialer {
    options: ConnectOptions,
    resolver: Resolver,
    unresolved: VecDeque<Candidate>,
    resolutions: FuturesUnordered<BoxFuture<'static, Resolution>>,
    candidates: VecDeque<Candidate>,
    /// The candidate and start time of each open attempt, by the index that the attempt returns.
    attempted: Vec<Option<(Candidate, Instant)>>,
    attempts: FuturesUnordered<BoxFuture<'static, (usize, Result<TcpStream, ConnectError>)>>,
    /// The candidates that have failed, each with the time at which it is dialed again.
    redials: Vec<(Instant, Candidate)>,
    /// No redial starts later, so that a call ends even if some attempt is always open.
    redial_deadline: Option<Instant>,
    next_start_time: Instant,
    last_error: Option<ConnectError>,
}

/// An established TCP connection.
pub(super) struct Dialed {
    pub stream: TcpStream,
    pub candidate: Candidate,
    pub round_trip: Duration,
}

#[derive(Clone)]
pub(super) struct Candidate {
    pub route: Arc<Route>,
    /// It is `None` until the route's name is resolved.
    address: Option<SocketAddr>,
    pub failure_count: u32,
}

impl Dialer {
    pub fn new(routes: Vec<Route>, resolver: Resolver, options: ConnectOptions) -> Self {
        let create_candidate = |route| Candidate {
            route: Arc::new(route),
            address: None,
            failure_count: 0,
        };
        Self {
            options,
            resolver,
            unresolved: routes.into_iter().map(create_candidate).collect(),
            resolutions: FuturesUnordered::new(),
            candidates: VecDeque::new(),
            attempted: Vec::new(),
            attempts: FuturesUnordered::new(),
            redials: Vec::new(),
            redial_deadline: Instant::now().checked_add(options.timeout),
            next_start_time: Instant::now(),
            last_error: None,
        }
    }

    /// Returns the next connection, or `None` once all addresses are used up. Redials happen only while
    /// the dialer waits for something else, or the caller `has_open_handshake`. Cancel safe.
    pub async fn dial_next(&mut self, has_open_handshake: bool) -> Option<Dialed> {
        loop {
            let has_unstarted = !self.candidates.is_empty() || !self.unresolved.is_empty();
            let is_due = self.next_start_time <= Instant::now();
            if has_unstarted && is_due {
                self.start_next();
                continue;
            }
            let is_waiting =
                has_open_handshake || !self.attempts.is_empty() || !self.resolutions.is_empty();
            let redial_index = (self.redials.iter()).position_min_by_key(|(time, _)| *time);
            let redial_index = redial_index.filter(|_| is_waiting && !has_unstarted);
            let redial_time =
                redial_index.map_or(self.next_start_time, |index| self.redials[index].0);
            tokio::select! {
                biased;
                Some((index, result)) = self.attempts.next() => {
                    if let Some(dialed) = self.finish_attempt(index, result) {
                        return Some(dialed);
                    }
                }
                Some((name, result)) = self.resolutions.next() => {
                    match result {
                        Ok(addresses) => self.candidates.extend(order_candidates(&name, addresses)),
                        Err(error) => self.record_failure(name, error),
                    }
                    self.next_start_time = Instant::now();
                }
                () = sleep_until(self.next_start_time), if has_unstarted => {}
                () = sleep_until(redial_time), if redial_index.is_some() => {
                    self.candidates.push_back(self.redials.remove(redial_index?).1);
                }
                else => return None,
            }
        }
    }

    /// Dials `candidate` again later, if its `error` may be temporary.
    pub fn schedule_redial(&mut self, mut candidate: Candidate, error: &ConnectError) {
        let delay = error.get_redial_delay(candidate.failure_count);
        if let Some(time) = delay.map(|delay| Instant::now() + delay)
            && self.redial_deadline.is_none_or(|deadline| time < deadline)
        {
            candidate.failure_count += 1;
            self.redials.push((time, candidate));
        }
    }

    /// Leaves only the redials.
    pub fn discard_other_candidates(&mut self) {
        self.unresolved.clear();
        self.resolutions.clear();
        self.candidates.clear();
    }

    /// Returns the latest failure of a resolution or a connection attempt.
    pub fn into_error(self) -> Option<ConnectError> {
        self.last_error
    }

    /// A name is resolved only when the addresses before it have failed or are slow.
    fn start_next(&mut self) {
        self.next_start_time = Instant::now() + ATTEMPT_DELAY;
        let options = self.options;
        let Some(candidate) = (self.candidates.pop_front()).or_else(|| self.unresolved.pop_front())
        else {
            return;
        };
        let route = Arc::clone(&candidate.route);
        if let Some(address) = candidate.address {
            let index = self.attempted.len();
            self.attempted.push(Some((candidate, Instant::now())));
            self.attempts.push(Box::pin(async move {
                let attempt = connect_tcp(address, options.local_address);
                (index, run_step(&route, options.timeout, attempt).await)
            }));
        } else {
            let resolution = (self.resolver)(route.get_first_hop().host.clone());
            self.resolutions.push(Box::pin(async move {
                let resolution_timeout = options.timeout.saturating_mul(RESOLUTION_TIMEOUT_FACTOR);
                (
                    candidate,
                    run_step(&route, resolution_timeout, resolution).await,
                )
            }));
        }
    }

    fn finish_attempt(
        &mut self,
        index: usize,
        result: Result<TcpStream, ConnectError>,
    ) -> Option<Dialed> {
        let (candidate, start_time) = self.attempted[index].take()?;
        self.next_start_time = Instant::now();
        let stream = result
            .map_err(|error| self.record_failure(candidate.clone(), error))
            .ok()?;
        // Each connection that completes takes one of its gateway's admission slots.
        self.attempts.clear();
        let cancelled = self.attempted.drain(..).flatten();
        (self.candidates).extend(cancelled.map(|(candidate, _)| candidate));
        Some(Dialed {
            stream,
            candidate,
            round_trip: start_time.elapsed(),
        })
    }

    fn record_failure(&mut self, candidate: Candidate, error: ConnectError) {
        self.schedule_redial(candidate, &error);
        self.last_error = Some(error);
    }
}

/// Calls `getaddrinfo` for an IP address too, unlike the standard library. On a network with only
/// IPv6, that is where Apple's systems synthesize the NAT64 address.
pub(super) fn resolve_host(host: String) -> BoxFuture<'static, io::Result<Vec<IpAddr>>> {
    let resolve = move || match dns_lookup::lookup_host(&host) {
        Ok(addresses) => Ok(addresses.collect()),
        Err(error) => Err(io::Error::other(format!("host={host}: {error}"))),
    };
    async { tokio::task::spawn_blocking(resolve).await? }.boxed()
}

/// Alternates the address families. Within each the order is random, which spreads the devices.
fn order_candidates(name: &Candidate, addresses: Vec<IpAddr>) -> Vec<Candidate> {
    let is_ipv6_preferred = addresses.first().is_some_and(IpAddr::is_ipv6);
    let (mut preferred, mut others): (Vec<_>, Vec<_>) =
        (addresses.into_iter().unique()).partition(|ip| ip.is_ipv6() == is_ipv6_preferred);
    preferred.shuffle(&mut rand::rng());
    others.shuffle(&mut rand::rng());
    let create_candidate = |ip| Candidate {
        address: Some(SocketAddr::new(ip, name.route.get_first_hop().port)),
        ..name.clone()
    };
    let addresses = preferred.into_iter().interleave(others);
    addresses.map(create_candidate).collect()
}

async fn run_step<T>(
    route: &Route,
    step_timeout: Duration,
    step: impl Future<Output = io::Result<T>>,
) -> Result<T, ConnectError> {
    let result = timeout(step_timeout, step).await;
    let result = result.map_err(|_| ConnectError::Timeout(step_timeout))?;
    result.map_err(|error| ConnectError::Io(route.add_error_context(error)))
}

async fn connect_tcp(address: SocketAddr, local_address: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    if let Some(local_address) = local_address {
        socket.bind(SocketAddr::new(local_address, 0))?;
    }
    socket.set_nodelay(true)?;
    socket.connect(address).await
}
