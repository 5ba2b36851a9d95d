//! Races TCP connections over the addresses of several gateways (RFC 8305).
//!
//! Libraries that do so return one connection per name. Here each address counts as a gateway: if
//! its handshake fails, the race continues with the others.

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

pub(super) struct Dialer {
    options: ConnectOptions,
    resolver: Resolver,
    unresolved: VecDeque<Arc<Route>>,
    resolutions: FuturesUnordered<BoxFuture<'static, Result<Vec<Candidate>, ConnectError>>>,
    candidates: VecDeque<Candidate>,
    /// The candidate and start time of each open attempt, by the index that the attempt returns.
    attempted: Vec<Option<(Candidate, Instant)>>,
    attempts: FuturesUnordered<BoxFuture<'static, (usize, Result<TcpStream, ConnectError>)>>,
    next_start_time: Instant,
    last_error: Option<ConnectError>,
}

/// An established TCP connection.
pub(super) struct Dialed {
    pub stream: TcpStream,
    pub route: Arc<Route>,
    pub round_trip: Duration,
}

#[derive(Clone)]
struct Candidate {
    route: Arc<Route>,
    address: SocketAddr,
}

impl Dialer {
    pub fn new(routes: Vec<Route>, resolver: Resolver, options: ConnectOptions) -> Self {
        Self {
            options,
            resolver,
            unresolved: routes.into_iter().map(Arc::new).collect(),
            resolutions: FuturesUnordered::new(),
            candidates: VecDeque::new(),
            attempted: Vec::new(),
            attempts: FuturesUnordered::new(),
            next_start_time: Instant::now(),
            last_error: None,
        }
    }

    /// Returns a connection to an address that no earlier call has returned, or `None` once all are
    /// used up. Cancel safe.
    pub async fn dial_next(&mut self) -> Option<Dialed> {
        loop {
            let has_unstarted = !self.candidates.is_empty() || !self.unresolved.is_empty();
            let is_due = self.next_start_time <= Instant::now();
            if has_unstarted && is_due {
                self.start_next();
                continue;
            }
            tokio::select! {
                biased;
                Some((index, result)) = self.attempts.next() => {
                    if let Some(dialed) = self.finish_attempt(index, result) {
                        return Some(dialed);
                    }
                }
                Some(result) = self.resolutions.next() => {
                    match result {
                        Ok(candidates) => self.candidates.extend(candidates),
                        Err(error) => self.last_error = Some(error),
                    }
                    self.next_start_time = Instant::now();
                }
                () = sleep_until(self.next_start_time), if has_unstarted => {}
                else => return None,
            }
        }
    }

    /// Returns the latest failure of a resolution or a connection attempt.
    pub fn into_error(self) -> Option<ConnectError> {
        self.last_error
    }

    /// A name is resolved only when the addresses before it have failed or are slow.
    fn start_next(&mut self) {
        self.next_start_time = Instant::now() + ATTEMPT_DELAY;
        let options = self.options;
        if let Some(candidate) = self.candidates.pop_front() {
            let index = self.attempted.len();
            self.attempted
                .push(Some((candidate.clone(), Instant::now())));
            let Candidate { route, address } = candidate;
            self.attempts.push(Box::pin(async move {
                let attempt = connect_tcp(address, options.local_address);
                (index, run_step(&route, options.timeout, attempt).await)
            }));
        } else if let Some(route) = self.unresolved.pop_front() {
            let resolution = (self.resolver)(route.get_first_hop().host.clone());
            self.resolutions.push(Box::pin(async move {
                let resolution_timeout = options.timeout.saturating_mul(RESOLUTION_TIMEOUT_FACTOR);
                let addresses = run_step(&route, resolution_timeout, resolution).await?;
                Ok(order_candidates(&route, addresses))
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
        let stream = result.map_err(|error| self.last_error = Some(error)).ok()?;
        // Each connection that completes takes one of its gateway's admission slots.
        self.attempts.clear();
        let cancelled = self.attempted.drain(..).flatten();
        (self.candidates).extend(cancelled.map(|(candidate, _)| candidate));
        Some(Dialed {
            stream,
            route: candidate.route,
            round_trip: start_time.elapsed(),
        })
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
fn order_candidates(route: &Arc<Route>, addresses: Vec<IpAddr>) -> Vec<Candidate> {
    let is_ipv6_preferred = addresses.first().is_some_and(IpAddr::is_ipv6);
    let (mut preferred, mut others): (Vec<_>, Vec<_>) =
        (addresses.into_iter().unique()).partition(|ip| ip.is_ipv6() == is_ipv6_preferred);
    preferred.shuffle(&mut rand::rng());
    others.shuffle(&mut rand::rng());
    let create_candidate = |ip| Candidate {
        route: Arc::clone(route),
        address: SocketAddr::new(ip, route.get_first_hop().port),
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
