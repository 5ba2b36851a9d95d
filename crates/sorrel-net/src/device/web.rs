//! The handshake of a gateway's listener for browsers.
//!
//! A page can set no request header, and can read neither the status nor the headers of the response. So
//! the access token is a subprotocol, and every well-formed upgrade succeeds. The gateway then admits the
//! device with one text message, its longest ping interval in decimal seconds, or sends a close frame.

use std::io;

use super::{CloseReason, ConnectError, SocketError};

/// The subprotocol that the gateway selects.
pub const SUBPROTOCOL: &str = "sorrel";

/// With the access token appended, it is the other subprotocol that a device offers.
pub const TOKEN_SUBPROTOCOL_PREFIX: &str = "sorrel.token.";

/// The reason of this close frame is the gateway's protocol version, in decimal.
pub const UNSUPPORTED_VERSION_CODE: u16 = 4004;

/// The reason of this close frame is the least delay before the next attempt, in decimal seconds.
pub const OVERLOADED_CODE: u16 = 4005;

/// Interprets a close frame that precedes the admission.
pub fn parse_refusal(code: u16, reason: &str) -> ConnectError {
    match (code, SocketError::from_close_code(code)) {
        (UNSUPPORTED_VERSION_CODE, _) if let Ok(gateway_version) = reason.parse() => {
            ConnectError::UnsupportedVersion { gateway_version }
        }
        (OVERLOADED_CODE, _) if let Ok(retry_after_s) = reason.parse() => {
            ConnectError::from_retry_after(retry_after_s)
        }
        (_, SocketError::ClosedByPeer(CloseReason::Unauthorized)) => ConnectError::Unauthorized,
        _ => ConnectError::Io(io::Error::other(format!(
            "the WebSocket closed with code={code}; is the address a gateway's web listener?"
        ))),
    }
}
