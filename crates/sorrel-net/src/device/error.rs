//! Why a device's connection, or its attempt to connect, has ended.

use std::io;
use std::time::Duration;

use sorrel_wire::PROTOCOL_VERSION;
use sorrel_wire::frame::MAX_MESSAGE_BYTES;

/// The rejection of a connection is not authenticated, so the delay that it can impose is limited.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(120);

/// The delay before an attempt dials a gateway again. It doubles with each failure.
const MIN_REDIAL_DELAY: Duration = Duration::from_secs(1);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(4);

const CLOSE_CODES: [(CloseReason, u16); 7] = [
    (CloseReason::Shutdown, 1001),
    (CloseReason::Malformed, 1002),
    (CloseReason::MessageTooLarge, 1009),
    (CloseReason::Idle, 4000),
    (CloseReason::SlowReader, 4001),
    (CloseReason::Unauthorized, 4002),
    (CloseReason::Rebalance, 4003),
];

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

/// Why a gateway closes a connection, sent as the WebSocket close code.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CloseReason {
    /// Code 1001. Reconnect; another gateway may accept.
    #[error("the gateway is shutting down")]
    Shutdown,
    /// Code 1002.
    #[error("a frame was malformed or reused an open tag")]
    Malformed,
    /// Code 1009.
    #[error("a message exceeded max_bytes={MAX_MESSAGE_BYTES}")]
    MessageTooLarge,
    /// Code 4000.
    #[error("the connection was idle for too long")]
    Idle,
    /// Code 4001.
    #[error("the device did not read its messages")]
    SlowReader,
    /// Code 4002.
    #[error("the access token is no longer accepted")]
    Unauthorized,
    /// Code 4003. Reconnect.
    #[error("other gateways have fewer connections or reach more nodes")]
    Rebalance,
}

/// Why a connection ended. Reconnect with backoff.
#[derive(Debug, thiserror::Error)]
pub enum SocketError {
    /// The peer closed the connection without a known reason.
    #[error("the connection is closed")]
    Closed,

    /// The peer closed the connection and said why.
    #[error("the gateway closed the connection: {0}")]
    ClosedByPeer(CloseReason),

    /// The peer announced an oversize message.
    #[error("received a message above max_bytes={MAX_MESSAGE_BYTES}")]
    MessageTooLarge,

    /// The peer violated the WebSocket protocol or sent a text message.
    #[error("received a malformed WebSocket message")]
    Malformed,

    /// A socket or TLS error.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl ConnectError {
    pub(super) fn from_retry_after(retry_after_s: u64) -> Self {
        Self::Overloaded {
            retry_after: Duration::from_secs(retry_after_s).min(MAX_RETRY_AFTER),
        }
    }

    /// Returns whether retrying is futile until the URL or the deployment changes.
    pub fn is_permanent(&self) -> bool {
        matches!(self, Self::Unauthorized | Self::UnsupportedVersion { .. })
    }

    /// Returns when an attempt that still waits for another gateway dials this one again, which has failed
    /// `failure_count` times before. Only a gateway that may be starting gets a delay.
    pub fn get_redial_delay(&self, failure_count: u32) -> Option<Duration> {
        let backoff =
            (MIN_REDIAL_DELAY * 2_u32.saturating_pow(failure_count)).min(MAX_REDIAL_DELAY);
        match self {
            Self::Io(_) => Some(backoff),
            Self::Overloaded { retry_after } => Some(backoff.max(*retry_after)),
            _ => None,
        }
    }

    /// Selects among the errors of several gateways. An overloaded one may accept a later attempt,
    /// so that error hides a permanent one.
    pub fn get_precedence(&self) -> u8 {
        match self {
            Self::Io(_) | Self::Timeout(_) => 0,
            Self::Untrusted => 1,
            Self::Unauthorized | Self::UnsupportedVersion { .. } => 2,
            Self::Overloaded { .. } => 3,
        }
    }
}

impl CloseReason {
    /// Returns the WebSocket close code.
    pub fn get_code(self) -> u16 {
        let entry = CLOSE_CODES.iter().find(|entry| entry.0 == self);
        entry.expect("every reason has a code").1
    }
}

impl SocketError {
    /// Returns the error for the peer's WebSocket close `code`.
    pub fn from_close_code(code: u16) -> Self {
        let entry = CLOSE_CODES.iter().find(|entry| entry.1 == code);
        entry.map_or(Self::Closed, |entry| Self::ClosedByPeer(entry.0))
    }
}
