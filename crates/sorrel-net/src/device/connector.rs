//! Connects a device to one of its relay's gateways.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};
use tokio_rustls::TlsConnector;

use super::dialer::{Dialer, Resolver, resolve_host};
use super::handshake::Handshake;
use super::proxy::{Proxy, Route};
use super::{ConnectError, ConnectOptions, MessageSocket, list_gateway_indexes};
use crate::relay_url::RelayUrl;
use crate::tls;

/// A handshake counts as slow after this fraction of the timeout plus this many round trips. Each
/// earlier one that is still open halves the fraction.
const FALLBACK_DELAY_DIVISOR: u32 = 4;
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 3;

/// These bound the work of one [`GatewayConnector::connect`] call when the whole relay is down.
const MAX_ROUTE_COUNT: usize = 32;
const MAX_ATTEMPT_COUNT: usize = 4;

/// Connects to the gateways of one relay. Clones share the URL and the TLS configuration.
#[derive(Clone)]
pub struct GatewayConnector {
    url: Arc<RelayUrl>,
    tls_connector: TlsConnector,
    proxy: Proxy,
    pub(super) resolver: Resolver,
}

impl GatewayConnector {
    /// Creates a connector. It opens no connection.
    pub fn new(url: RelayUrl) -> Self {
        let config = tls::build_device_config(url.trust_anchor);
        Self {
            url: Arc::new(url),
            tls_connector: Arc::new(config).into(),
            proxy: Proxy::DIRECT,
            resolver: resolve_host,
        }
    }

    /// Returns the relay's URL.
    pub fn get_url(&self) -> &RelayUrl {
        &self.url
    }

    /// Connects through `proxy`, instead of directly.
    #[must_use]
    pub fn with_proxy(self, proxy: Proxy) -> Self {
        Self { proxy, ..self }
    }

    /// Returns a connector for `url` with the same proxy.
    #[must_use]
    pub fn with_url(&self, url: RelayUrl) -> Self {
        Self::new(url).with_proxy(self.proxy.clone())
    }

    /// Races the addresses of up to 32 of the URL's gateways, and runs handshakes with up to four. While
    /// one is slow, those that have refused are dialed again. The first message on the socket has the relay key.
    ///
    /// If all fail, an error that a gateway reported takes precedence over a network error.
    pub async fn connect(&self, options: ConnectOptions) -> Result<MessageSocket, ConnectError> {
        Ok(self.connect_with_progress(options, &|| {}).await?.0)
    }

    /// Like [`Self::connect`], and calls `report_step` after each completed step. Also returns the
    /// duration of the handshake that has succeeded.
    pub async fn connect_with_progress(
        &self,
        options: ConnectOptions,
        report_step: &(dyn Fn() + Sync),
    ) -> Result<(MessageSocket, Duration), ConnectError> {
        let dialer = Dialer::new(self.list_routes(options)?, self.resolver, options);
        let handshake = Handshake {
            tls_connector: &self.tls_connector,
            access_token: &self.url.access_token,
            step_timeout: options.timeout,
            report_step,
        };
        // Boxed, so that the caller's task does not keep the handshakes' state for life.
        Box::pin(run_handshakes(dialer, &handshake, options)).await
    }

    fn list_routes(&self, options: ConnectOptions) -> Result<Vec<Route>, ConnectError> {
        let gateways = &self.url.gateways;
        let first_index = options
            .first_gateway_index
            .unwrap_or_else(|| rand::random::<u32>() as usize);
        (list_gateway_indexes(first_index, gateways.len()).take(MAX_ROUTE_COUNT))
            .map(|index| self.proxy.find_route(&gateways[index]))
            .collect::<Result<_, _>>()
            .map_err(|error| ConnectError::Io(io::Error::other(error)))
    }
}

/// Runs one handshake at a time, since each costs a gateway a key exchange and the link 4 kB. The
/// next starts when the previous has failed or is slow, and a slow one continues.
async fn run_handshakes(
    mut dialer: Dialer,
    handshake: &Handshake<'_>,
    options: ConnectOptions,
) -> Result<(MessageSocket, Duration), ConnectError> {
    let mut handshakes = FuturesUnordered::new();
    let mut remaining_count = MAX_ATTEMPT_COUNT;
    let mut fallback_delay = Duration::ZERO;
    let mut last_event_time = Instant::now();
    let mut reported_error: Option<ConnectError> = None;
    let mut can_dial = true;
    while can_dial || !handshakes.is_empty() {
        let is_dial_delayed = !handshakes.is_empty();
        let fallback_time = last_event_time + fallback_delay;
        let dial = async {
            if is_dial_delayed {
                sleep_until(fallback_time).await;
            }
            dialer.dial_next(is_dial_delayed).await
        };
        // A gateway's answer is not withheld until the dead addresses have timed out.
        let has_answer = (reported_error.as_ref()).is_some_and(|error| error.get_precedence() > 0);
        tokio::select! {
            biased;
            Some(result) = handshakes.next() => {
                let (candidate, error) = match result {
                    Ok(connection) => return Ok(connection),
                    Err(failure) => failure,
                };
                dialer.schedule_redial(candidate, &error);
                can_dial = true;
                let errors = [reported_error, Some(error)].into_iter().flatten();
                reported_error = errors.max_by_key(ConnectError::get_precedence);
            }
            dialed = dial, if can_dial && handshakes.len() < MAX_ATTEMPT_COUNT => match dialed {
                Some(dialed) => {
                    let candidate = dialed.candidate.clone();
                    remaining_count = remaining_count.saturating_sub(usize::from(candidate.failure_count == 0));
                    if remaining_count == 0 {
                        dialer.discard_other_candidates();
                    }
                    fallback_delay = compute_fallback_delay(options, handshakes.len() as u32)
                        + dialed.round_trip * HANDSHAKE_ROUND_TRIP_COUNT;
                    let start_time = Instant::now();
                    handshakes.push(async move {
                        let result = handshake.run(dialed).await;
                        result.map(|socket| (socket, start_time.elapsed())).map_err(|error| (candidate, error))
                    });
                }
                None => can_dial = false,
            },
            () = sleep_until(fallback_time), if has_answer && !is_dial_delayed => break,
        }
        last_event_time = Instant::now();
    }
    let error = reported_error.or_else(|| dialer.into_error());
    Err(error.unwrap_or_else(|| io::Error::other("the URL lists no gateway").into()))
}

/// Returns how long the next handshake waits for one that starts beside `open_count` others.
fn compute_fallback_delay(options: ConnectOptions, open_count: u32) -> Duration {
    match options.fallback_delay {
        Some(delay) => delay * (open_count + 1),
        None => options.timeout / (FALLBACK_DELAY_DIVISOR << open_count),
    }
}

impl From<io::Error> for ConnectError {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => Self::Untrusted,
            _ => Self::Io(error),
        }
    }
}
