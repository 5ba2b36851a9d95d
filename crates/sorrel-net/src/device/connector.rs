//! The device's side of the handshake.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use data_encoding::BASE64;
use sorrel_wire::PROTOCOL_VERSION;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::{MessageSocket, VERSION_HEADER, compute_accept_key, get_upgrade_path};
use crate::credentials::Role;
use crate::relay_url::{AccessToken, HostPort, RelayUrl};
use crate::{http, listener, tls};

/// A rejection is not authenticated, so the delay that it can impose is limited.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(120);

/// Bounds the work of one [`GatewayConnector::connect`] call when the whole relay is down.
const MAX_ATTEMPT_COUNT: usize = 4;

/// Connects to the gateways of one relay. Clones share the URL and the TLS configuration.
#[derive(Clone)]
pub struct GatewayConnector {
    url: Arc<RelayUrl>,
    tls_connector: TlsConnector,
}

/// Options of [`GatewayConnector::connect`].
#[derive(Debug, Clone, Copy)]
pub struct ConnectOptions {
    /// For each gateway that is tried, from name resolution to the WebSocket upgrade.
    pub timeout: Duration,
    /// The source address. By default the operating system chooses.
    pub local_address: Option<IpAddr>,
    /// The gateway to try first, modulo their number. Random by default.
    pub first_gateway_index: Option<usize>,
}

/// Why no gateway accepted the connection.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// Retry with jitter, no earlier than `retry_after`.
    #[error("the gateway is overloaded or reaches no relay node, retry_after={retry_after:?}")]
    Overloaded {
        /// The least delay before the next attempt.
        retry_after: Duration,
    },

    /// The token is revoked or wrong. Retrying helps only once the URL or the gateway's configuration
    /// has changed.
    #[error("the gateway does not accept the access token of the relay URL")]
    Unauthorized,

    /// Retrying helps only after an upgrade: of this program if `gateway_version` is above
    /// [`PROTOCOL_VERSION`], else of the relay.
    #[error(
        "{} needs an upgrade: protocol_version={PROTOCOL_VERSION}, gateway_version={gateway_version}",
        if *gateway_version > PROTOCOL_VERSION { "this program" } else { "the relay" }
    )]
    UnsupportedVersion {
        /// The gateway's protocol version.
        gateway_version: u8,
    },

    /// The peer is not a gateway of this relay, for example a captive portal. Retry with backoff.
    #[error("the gateway's certificate does not match the trust anchor of the relay URL")]
    Untrusted,

    /// Retry with backoff.
    #[error("connecting to the gateway exceeded timeout={0:?}")]
    Timeout(Duration),

    /// Retry with backoff.
    #[error("cannot connect to the gateway: {0}")]
    Io(io::Error),
}

impl GatewayConnector {
    /// Creates a connector. It opens no connection.
    pub fn new(url: RelayUrl) -> Self {
        let config = tls::build_client_config(url.trust_anchor, None)
            .expect("the default provider supports TLS 1.3");
        Self {
            url: Arc::new(url),
            tls_connector: Arc::new(config).into(),
        }
    }

    /// Returns the relay's URL.
    pub fn get_url(&self) -> &RelayUrl {
        &self.url
    }

    /// Tries up to four gateways in rotation. The first message on the socket has the relay key.
    ///
    /// If all fail, an error that a gateway reported takes precedence over a network error.
    pub async fn connect(&self, options: ConnectOptions) -> Result<MessageSocket, ConnectError> {
        let gateways = &self.url.gateways;
        let first_index = options
            .first_gateway_index
            .unwrap_or_else(|| rand::random::<u32>() as usize);
        let rotation = gateways.iter().cycle();
        let rotation = rotation.skip(first_index % gateways.len().max(1));
        let mut reported_error = ConnectError::Io(io::Error::other("the URL lists no gateway"));
        for gateway in rotation.take(gateways.len().min(MAX_ATTEMPT_COUNT)) {
            // Boxed, so that the caller's task does not keep the handshake's state for life.
            let attempt = Box::pin(self.connect_to_gateway(gateway, options.local_address));
            let error = match timeout(options.timeout, attempt).await {
                Ok(Ok(socket)) => return Ok(socket),
                Ok(Err(error)) => error,
                Err(_) => ConnectError::Timeout(options.timeout),
            };
            if matches!(
                reported_error,
                ConnectError::Io(_) | ConnectError::Timeout(_)
            ) {
                reported_error = error;
            }
        }
        Err(reported_error)
    }

    async fn connect_to_gateway(
        &self,
        gateway: &HostPort,
        local_address: Option<IpAddr>,
    ) -> Result<MessageSocket, ConnectError> {
        let stream = connect_tcp(gateway, local_address).await?;
        let mut stream = self.run_tls_handshake(stream).await?;
        let key = BASE64.encode(&rand::random::<[u8; 16]>());
        let request = format_upgrade_request(&key, &self.url.access_token);
        stream.write_all(request.as_bytes()).await?;
        stream.flush().await?;
        let head = http::read_head(&mut stream).await?;
        check_upgrade_response(&head, &key)?;
        Ok(MessageSocket::new(stream.into()))
    }

    async fn run_tls_handshake(
        &self,
        stream: TcpStream,
    ) -> Result<tokio_rustls::client::TlsStream<TcpStream>, ConnectError> {
        let server_name = Role::Gateway.to_server_name();
        // The ClientHello is sent here, to inspect the answer before the TLS library consumes it.
        let mut client_hello = Vec::new();
        let mut handshake = self
            .tls_connector
            .connect_with(server_name, stream, |session| {
                session
                    .write_tls(&mut client_hello)
                    .expect("writing to a Vec succeeds");
            });
        if let Some(stream) = handshake.get_mut() {
            stream.write_all(&client_hello).await?;
            let mut first_byte = [0];
            stream.peek(&mut first_byte).await?;
            if first_byte == *b"H" {
                return Err(parse_rejection(
                    &http::read_head(BufReader::new(stream)).await?,
                ));
            }
        }
        Ok(handshake.await?)
    }
}

impl ConnectError {
    /// Returns whether retrying is futile until the URL or the deployment changes.
    pub fn is_permanent(&self) -> bool {
        matches!(self, Self::Unauthorized | Self::UnsupportedVersion { .. })
    }
}

impl Default for ConnectOptions {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(5),
            local_address: None,
            first_gateway_index: None,
        }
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

async fn connect_tcp(gateway: &HostPort, local_address: Option<IpAddr>) -> io::Result<TcpStream> {
    let target = (gateway.host.as_str(), gateway.port);
    let stream = match local_address {
        None => TcpStream::connect(target).await?,
        Some(local_address) => {
            let address = tokio::net::lookup_host(target)
                .await?
                .find(|address| address.is_ipv4() == local_address.is_ipv4())
                .ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = listener::create_socket(address)?;
            socket.bind(SocketAddr::new(local_address, 0))?;
            socket.connect(address).await?
        }
    };
    stream.set_nodelay(true)?;
    Ok(stream)
}

pub(crate) fn format_upgrade_request(key: &str, access_token: &AccessToken) -> String {
    format!(
        "GET {} HTTP/1.1\r\nHost: {}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Key: {key}\r\nSec-WebSocket-Version: 13\r\n\
         Authorization: Bearer {access_token}\r\n\r\n",
        get_upgrade_path(),
        Role::Gateway.to_server_name().to_str(),
    )
}

pub(crate) fn check_upgrade_response(head: &[u8], key: &str) -> Result<(), ConnectError> {
    let mut headers = [httparse::EMPTY_HEADER; http::MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    response.parse(head).map_err(io::Error::other)?;
    let accept_key = http::find_header(response.headers, "Sec-WebSocket-Accept");
    match response.code.unwrap_or_default() {
        101 if accept_key == Some(&compute_accept_key(key)) => Ok(()),
        401 => Err(ConnectError::Unauthorized),
        404 => {
            let version = http::find_header(response.headers, VERSION_HEADER);
            // Version 1 sends no such header.
            let gateway_version = version.and_then(|text| text.parse().ok()).unwrap_or(1);
            Err(ConnectError::UnsupportedVersion { gateway_version })
        }
        code => Err(io::Error::other(format!("invalid upgrade response, status={code}")).into()),
    }
}

/// Interprets a plaintext answer to the ClientHello. It is unauthenticated, so no permanent error
/// may come from it.
pub fn parse_rejection(head: &[u8]) -> ConnectError {
    let mut headers = [httparse::EMPTY_HEADER; http::MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    let retry_after_s = response
        .parse(head)
        .ok()
        .filter(|_| response.code == Some(503))
        .and_then(|_| {
            http::find_header(response.headers, "Retry-After")?
                .parse()
                .ok()
        });
    retry_after_s.map_or(ConnectError::Untrusted, |seconds| {
        ConnectError::Overloaded {
            retry_after: Duration::from_secs(seconds).min(MAX_RETRY_AFTER),
        }
    })
}
