//! The gateway's side of the handshake.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::ServerConfig;
use sorrel_wire::PROTOCOL_VERSION;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;

use super::metered_stream::MeteredStream;
use super::web::TOKEN_SUBPROTOCOL_PREFIX;
use super::{
    MessageSocket, PING_INTERVAL_HEADER, ServerSocket, VERSION_HEADER, compute_accept_key,
    get_upgrade_path,
};
use crate::credentials::{Credentials, CredentialsError};
use crate::relay_url::AccessToken;
use crate::tls::TlsStream;
use crate::{http, tls};

/// A browser adds its own headers, and proxies add more.
const MAX_REQUEST_HEADER_COUNT: usize = 64;

/// Accepts device connections. Cloning shares the TLS configuration.
#[derive(Clone)]
pub struct DeviceAcceptor {
    tls_config: Arc<ServerConfig>,
    max_ping_interval_s: u16,
}

/// Why a connection was not accepted.
#[derive(Debug, thiserror::Error)]
pub enum AcceptError {
    /// A socket or TLS error, or an oversize request.
    #[error(transparent)]
    Io(#[from] io::Error),

    /// Answered with status 400.
    #[error("the request is not a WebSocket upgrade")]
    Malformed,

    /// Answered with status 404.
    #[error("the gateway supports only protocol_version={PROTOCOL_VERSION}")]
    UnsupportedVersion,

    /// Answered with status 401.
    #[error("the access token is missing or not accepted")]
    Unauthorized,
}

/// A well-formed request for a WebSocket.
pub(super) struct UpgradeRequest {
    /// The value of `Sec-WebSocket-Accept`.
    pub accept_key: String,
    pub subprotocol_token: Option<AccessToken>,
    bearer_token: Option<AccessToken>,
    has_supported_version: bool,
}

impl DeviceAcceptor {
    /// Creates an acceptor that presents `credentials`.
    pub fn new(credentials: &Credentials) -> Result<Self, CredentialsError> {
        Ok(Self {
            tls_config: Arc::new(tls::build_public_server_config(credentials)?),
            max_ping_interval_s: 0,
        })
    }

    /// Tells devices that they may stay silent for `max_interval`.
    #[must_use]
    pub fn with_max_ping_interval(self, max_interval: Duration) -> Self {
        Self {
            max_ping_interval_s: clamp_ping_interval(max_interval),
            ..self
        }
    }

    /// Runs the TLS and WebSocket handshakes, and returns the token that the device used. The
    /// caller applies a timeout.
    pub async fn accept_device(
        &self,
        stream: TcpStream,
        access_tokens: &[AccessToken],
    ) -> Result<(ServerSocket, AccessToken), AcceptError> {
        stream.set_nodelay(true)?;
        let mut stream = TlsStream::accept(Arc::clone(&self.tls_config), stream).await?;
        let access_token = self.upgrade_stream(&mut stream, access_tokens).await?;
        Ok((
            ServerSocket::new(stream.into_socket()?, false),
            access_token,
        ))
    }

    /// Like [`Self::accept_device`], for the scripted gateways in tests of a device's side.
    #[doc(hidden)]
    pub async fn accept(
        &self,
        stream: TcpStream,
        access_tokens: &[AccessToken],
    ) -> Result<(MessageSocket, AccessToken), AcceptError> {
        stream.set_nodelay(true)?;
        let acceptor = TlsAcceptor::from(Arc::clone(&self.tls_config));
        let mut stream = acceptor.accept(MeteredStream::new(stream)).await?;
        let access_token = self.upgrade_stream(&mut stream, access_tokens).await?;
        Ok((
            MessageSocket::new(stream.into(), self.max_ping_interval_s),
            access_token,
        ))
    }

    async fn upgrade_stream(
        &self,
        mut stream: impl AsyncBufRead + AsyncWrite + Unpin,
        access_tokens: &[AccessToken],
    ) -> Result<AccessToken, AcceptError> {
        let head = http::read_head(&mut stream).await?;
        let (accept_key, access_token) = match check_upgrade_request(&head, access_tokens) {
            Ok(result) => result,
            Err(error) => return Err(reject_upgrade(stream, error).await),
        };
        let header = format!("{PING_INTERVAL_HEADER}: {}", self.max_ping_interval_s);
        (stream.write_all(format_upgrade_response(&accept_key, &header).as_bytes())).await?;
        stream.flush().await?;
        Ok(access_token)
    }
}

impl UpgradeRequest {
    pub fn parse(head: &[u8]) -> Option<Self> {
        let mut headers = [httparse::EMPTY_HEADER; MAX_REQUEST_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut headers);
        request.parse(head).ok()?;
        let find_header = |name| http::find_header(request.headers, name);
        let is_upgrade = request.method == Some("GET")
            && find_header("Upgrade").is_some_and(|value| value.eq_ignore_ascii_case("websocket"))
            && find_header("Sec-WebSocket-Version") == Some("13");
        let mut subprotocols = http::list_headers(request.headers, "Sec-WebSocket-Protocol")
            .flat_map(|value| value.split(','));
        Some(Self {
            accept_key: compute_accept_key(
                find_header("Sec-WebSocket-Key").filter(|_| is_upgrade)?,
            ),
            subprotocol_token: subprotocols.find_map(|name| {
                name.trim()
                    .strip_prefix(TOKEN_SUBPROTOCOL_PREFIX)?
                    .parse()
                    .ok()
            }),
            bearer_token: find_header("Authorization")
                .and_then(|value| value.strip_prefix("Bearer ")?.parse().ok()),
            has_supported_version: request.path == Some(&get_upgrade_path()),
        })
    }

    /// Checks the version, and then `token`.
    pub fn authorize(
        &self,
        token: Option<AccessToken>,
        access_tokens: &[AccessToken],
    ) -> Result<AccessToken, AcceptError> {
        if !self.has_supported_version {
            return Err(AcceptError::UnsupportedVersion);
        }
        (token.filter(|token| access_tokens.contains(token))).ok_or(AcceptError::Unauthorized)
    }
}

/// Tells a device to come back after `retry_after`, rounded up to seconds, without a TLS
/// handshake. The caller applies a timeout.
pub async fn reject_connection(mut stream: TcpStream, retry_after: Duration) -> io::Result<()> {
    let headers = format!("Retry-After: {}\r\n", retry_after.as_secs_f64().ceil());
    http::write_response(&mut stream, "503 Service Unavailable", &headers, "").await?;
    discard_input(stream).await
}

/// Returns the value of `Sec-WebSocket-Accept` and the device's token.
pub fn check_upgrade_request(
    head: &[u8],
    access_tokens: &[AccessToken],
) -> Result<(String, AccessToken), AcceptError> {
    let request = UpgradeRequest::parse(head).ok_or(AcceptError::Malformed)?;
    let access_token = request.authorize(request.bearer_token.clone(), access_tokens)?;
    Ok((request.accept_key, access_token))
}

/// Returns the seconds that a device is told, which it parses as 16 bits.
pub(super) fn clamp_ping_interval(interval: Duration) -> u16 {
    interval.as_secs().try_into().unwrap_or(u16::MAX)
}

/// Closing with input unread would send a reset, which can overtake the response.
pub(super) async fn discard_input(mut stream: impl AsyncRead + Unpin) -> io::Result<()> {
    (tokio::io::copy(&mut stream, &mut tokio::io::sink()).await).map(drop)
}

pub(super) fn format_upgrade_response(accept_key: &str, header: &str) -> String {
    format!(
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n\
         Connection: Upgrade\r\nSec-WebSocket-Accept: {accept_key}\r\n{header}\r\n\r\n"
    )
}

/// Answers with the status of `error`, and returns that error or the one of the stream.
pub(super) async fn reject_upgrade(
    stream: impl AsyncWrite + Unpin,
    error: AcceptError,
) -> AcceptError {
    let version_header = format!("{VERSION_HEADER}: {PROTOCOL_VERSION}\r\n");
    let (status, headers) = match error {
        AcceptError::Unauthorized => ("401 Unauthorized", "WWW-Authenticate: Bearer\r\n"),
        AcceptError::UnsupportedVersion => ("404 Not Found", &*version_header),
        AcceptError::Malformed | AcceptError::Io(_) => ("400 Bad Request", ""),
    };
    let result = http::write_response(stream, status, headers, &format!("{error}\n")).await;
    result.map_or_else(AcceptError::Io, |()| error)
}
