//! Connects to the web listeners of a relay's gateways.

use std::io;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use sorrel_net::RelayUrl;
use sorrel_net::device::{ConnectError, ConnectOptions, get_upgrade_path, list_gateway_indexes};
use sorrel_net::relay_url::HostPort;

use super::{Instant, MessageSocket, sleep, timeout};

/// A page sees no steps of a handshake, so the whole gets the timeouts of TCP, TLS and the upgrade.
const STEP_COUNT: u32 = 3;

/// The next gateway is tried when one fails, or after this delay times the open handshakes.
const FALLBACK_DELAY: Duration = Duration::from_secs(1);

/// It bounds the work of one call when the whole relay is down.
const MAX_ATTEMPT_COUNT: usize = 4;

/// Connects to the gateways of one relay.
#[derive(Clone)]
pub struct GatewayConnector(Rc<RelayUrl>);

impl GatewayConnector {
    pub fn new(url: RelayUrl) -> Self {
        Self(Rc::new(url))
    }

    pub fn get_url(&self) -> &RelayUrl {
        &self.0
    }

    pub fn with_url(&self, url: RelayUrl) -> Self {
        Self::new(url)
    }

    /// Also returns the duration of the handshake that has succeeded.
    ///
    /// If all gateways fail, an error that one has reported takes precedence over a network error.
    pub async fn connect_with_progress(
        &self,
        options: ConnectOptions,
        report_step: &dyn Fn(),
    ) -> Result<(MessageSocket, Duration), ConnectError> {
        report_step();
        let (gateways, time_limit) = (&self.0.gateways, options.timeout * STEP_COUNT);
        let first_index = options.first_gateway_index.unwrap_or_default();
        let indexes = list_gateway_indexes(first_index, gateways.len()).take(MAX_ATTEMPT_COUNT);
        // Each has its earliest start time, its index and its failure count.
        let start_time = Instant::now();
        let mut candidates = Vec::from_iter(indexes.map(|index| (start_time, index, 0)));
        let (mut handshakes, mut errors) = (FuturesUnordered::new(), Vec::new());
        loop {
            // A gateway that has failed is dialed again only while another is slow.
            let position = candidates.iter().position(|&(time, _, failure_count)| {
                failure_count == 0 || time <= Instant::now() && !handshakes.is_empty()
            });
            let candidate = position.map(|position| candidates.remove(position));
            handshakes.extend(candidate.map(async |(_, index, failure_count)| {
                let start_time = Instant::now();
                let address = format_address(&gateways[index]);
                let handshake = MessageSocket::connect(address, &self.0.access_token);
                (timeout(time_limit, handshake).await)
                    .unwrap_or(Err(ConnectError::Timeout(time_limit)))
                    .map(|socket| (socket, start_time.elapsed()))
                    .map_err(|error| (index, failure_count, error))
            }));
            let fallback = sleep(FALLBACK_DELAY * handshakes.len() as u32);
            tokio::select! {
                biased;
                result = handshakes.next() => match result {
                    Some(Ok(connection)) => return Ok(connection),
                    Some(Err((index, failure_count, error))) => {
                        if let Some(delay) = error.get_redial_delay(failure_count)
                            && start_time.elapsed() + delay < time_limit
                        {
                            candidates.push((Instant::now() + delay, index, failure_count + 1));
                        }
                        errors.push(error);
                    }
                    None => break,
                },
                () = fallback => {}
            }
        }
        let error = errors.into_iter().max_by_key(ConnectError::get_precedence);
        Err(error.unwrap_or_else(|| ConnectError::Io(io::Error::other("the URL lists no gateway"))))
    }
}

/// Only a loopback address gets no TLS. Browsers allow that on a secure page too.
fn format_address(HostPort { host, port }: &HostPort) -> String {
    let address = host.parse::<IpAddr>();
    let is_loopback =
        host.eq_ignore_ascii_case("localhost") || address.as_ref().is_ok_and(IpAddr::is_loopback);
    let (scheme, path) = (if is_loopback { "ws" } else { "wss" }, get_upgrade_path());
    match address {
        Ok(IpAddr::V6(_)) => format!("{scheme}://[{host}]:{port}{path}"),
        _ => format!("{scheme}://{host}:{port}{path}"),
    }
}
