//! What a device's driver exchanges with its transport, which is TCP or a browser's WebSocket.

use std::net::IpAddr;
use std::time::Duration;

use itertools::Itertools;

/// Options of an attempt to connect.
#[derive(Debug, Clone, Copy)]
pub struct ConnectOptions {
    /// For each step: TCP, the proxy's tunnel, TLS and the WebSocket upgrade. Name resolution gets
    /// twice as long. Default: 20 s.
    pub timeout: Duration,
    /// A further gateway is tried after this delay times the open handshakes, which continue. By default
    /// the delays add up to less than half of `timeout`. A browser always uses 1 s.
    pub fallback_delay: Option<Duration>,
    /// The source address. By default the operating system chooses.
    pub local_address: Option<IpAddr>,
    /// The gateway to try first, modulo their number. Random by default.
    pub first_gateway_index: Option<usize>,
}

/// The state of a connection, compared with its previous sample.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TransferSample {
    /// The peer's TCP has acknowledged everything. That is no progress: a proxy that discards a
    /// connection's data acknowledges it too.
    Idle,
    /// Output is unacknowledged, and nothing shows progress.
    Waiting,
    /// Part of a lasting backlog was acknowledged, input has arrived behind a lost segment, or TCP is
    /// waiting for the first expiry of a long retransmission timeout.
    Advancing,
}

impl Default for ConnectOptions {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(20),
            fallback_delay: None,
            local_address: None,
            first_gateway_index: None,
        }
    }
}

/// Returns each index below `count` once. The order alternates between two halves of the list, so
/// that the first few are not in one zone, whether the URL groups the zones or interleaves them.
pub fn list_gateway_indexes(first_index: usize, count: usize) -> impl Iterator<Item = usize> {
    let half_count = count.div_ceil(2);
    let offsets = (0..half_count).interleave(half_count..count);
    offsets.map(move |offset| (first_index % count + offset) % count)
}
