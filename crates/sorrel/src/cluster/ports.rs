//! Ports that stay free while their process is down.
//!
//! They lie below the ephemeral range, so no outgoing connection takes one. A UDP socket on the
//! same number marks a port as taken for other local clusters, and needs no cleanup after a crash.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// Ephemeral ports start at 32,768 on Linux and at 49,152 elsewhere.
const PORT_RANGE: Range<u16> = 10_000..32_000;

const MAX_ATTEMPT_COUNT: usize = 1_000;

#[derive(Default)]
pub(super) struct PortReservations(Vec<UdpSocket>);

impl PortReservations {
    /// Reserves a random free port of the loopback address.
    pub fn reserve_new(&mut self) -> Result<SocketAddr> {
        let (address, socket) = (0..MAX_ATTEMPT_COUNT)
            .map(|_| SocketAddr::from((Ipv4Addr::LOCALHOST, rand::random_range(PORT_RANGE))))
            .filter(|address| check_free(*address).is_ok())
            .find_map(|address| Some((address, UdpSocket::bind(address).ok()?)))
            .with_context(|| format!("no free port in port_range={PORT_RANGE:?}"))?;
        self.0.push(socket);
        Ok(address)
    }

    /// Reserves a kept port if possible. A conflict that matters shows when its process starts.
    pub fn reserve_again(&mut self, address: SocketAddr) {
        self.0.extend(UdpSocket::bind(address));
    }
}

/// Fails if something listens on `address`. It does not listen itself, so it blocks no server.
pub(super) fn check_free(address: SocketAddr) -> io::Result<()> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}
