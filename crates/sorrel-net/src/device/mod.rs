//! Connections between a device and a gateway: WebSocket over TLS 1.3.
//!
//! The upgrade request is `GET /v2` with `Authorization: Bearer ACCESS_TOKEN`. A gateway that
//! admits no connection answers the TLS ClientHello with a plaintext HTTP 503 and `Retry-After`
//! instead, which costs it no public-key operation.

#[cfg(feature = "server")]
mod acceptor;
#[cfg(not(target_family = "wasm"))]
mod connector;
#[cfg(not(target_family = "wasm"))]
mod dialer;
mod error;
#[cfg(not(target_family = "wasm"))]
mod handshake;
#[cfg(not(target_family = "wasm"))]
mod metered_stream;
#[cfg(test)]
mod network_tests;
#[cfg(not(target_family = "wasm"))]
mod proxy;
#[cfg(feature = "server")]
mod server_socket;
#[cfg(not(target_family = "wasm"))]
mod socket;
#[cfg(not(target_family = "wasm"))]
mod tcp_statistics;
mod transport;
pub mod web;
#[cfg(feature = "server")]
mod web_acceptor;
#[cfg(feature = "server")]
mod websocket;

use sorrel_wire::PROTOCOL_VERSION;

#[cfg(feature = "server")]
pub use acceptor::{AcceptError, DeviceAcceptor, reject_connection};
pub use error::{CloseReason, ConnectError, SocketError};
#[cfg(test)]
pub(crate) use handshake::{check_upgrade_response, format_upgrade_request};
pub use transport::{ConnectOptions, TransferSample, list_gateway_indexes};
#[cfg(not(target_family = "wasm"))]
pub use {
    connector::GatewayConnector,
    proxy::{Proxy, ProxyUrlError},
    socket::MessageSocket,
};

#[cfg(feature = "server")]
pub use {
    server_socket::{ClosingSocket, ServerSocket, SocketBuffers},
    web_acceptor::WebAcceptor,
    websocket::{MAX_HEADER_BYTES, WebSocketDecoder, WebSocketInput},
};

// For the fuzz targets.
#[cfg(feature = "server")]
#[doc(hidden)]
pub use {acceptor::check_upgrade_request, handshake::parse_rejection};

/// In the 404 response to another version's path, it holds the gateway's protocol version.
#[cfg(not(target_family = "wasm"))]
const VERSION_HEADER: &str = "Sorrel-Protocol-Version";

/// In the upgrade response, it holds the longest silence in seconds that the gateway allows.
#[cfg(not(target_family = "wasm"))]
const PING_INTERVAL_HEADER: &str = "Sorrel-Max-Ping-Interval";

/// Returns the path of the upgrade request.
pub fn get_upgrade_path() -> String {
    format!("/v{PROTOCOL_VERSION}")
}

/// Returns `Sec-WebSocket-Accept` for a `Sec-WebSocket-Key` (RFC 6455, section 4.2.2).
#[cfg(not(target_family = "wasm"))]
fn compute_accept_key(key: &str) -> String {
    use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};

    let input = format!("{key}258EAFA5-E914-47DA-95CA-C5AB0DC85B11");
    data_encoding::BASE64.encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, input.as_bytes()).as_ref())
}

#[cfg(test)]
mod tests {
    #[test]
    fn computes_accept_key_of_rfc_example() {
        let accept_key = super::compute_accept_key("dGhlIHNhbXBsZSBub25jZQ==");
        assert_eq!(accept_key, "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=");
    }
}
