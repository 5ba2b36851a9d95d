//! Ports that stay free while their process is down.
//!
//! They lie below the ephemeral range, so no outgoing connection takes one. A UDP socket on the
//! same number marks a port as taken for other local clusters, and needs no cleanup after a crash.
//! After the cluster has stopped, a connection in `TIME_WAIT` marks it for about a minute.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// Ephemeral ports start at 32,768 on Linux and at 49,152 elsewhere.
const PORT_RANGE: Range<u16> = 10_000..32_000;

const MAX_ATTEMPT_COUNT: usize = 1_000;

const CONNECT_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct PortReservations(Vec<UdpSocket>);

impl PortReservations {
    /// Reserves a random free port of the loopback address.
    pub fn reserve_new(&mut self) -> Result<SocketAddr> {
        let (address, socket) = (0..MAX_ATTEMPT_COUNT)
            .map(|_| SocketAddr::from((Ipv4Addr::LOCALHOST, rand::random_range(PORT_RANGE))))
            .filter_map(|address| Some((address, UdpSocket::bind(address).ok()?)))
            .find(|(address, _)| try_bind(*address, false).is_ok())
            .with_context(|| format!("no free port in port_range={PORT_RANGE:?}"))?;
        self.0.push(socket);
        Ok(address)
    }

    /// Reserves a kept port if possible. A conflict that matters shows when its process starts.
    pub fn reserve_again(&mut self, address: SocketAddr) {
        self.0.extend(UdpSocket::bind(address));
    }
}

impl Drop for PortReservations {
    fn drop(&mut self) {
        for socket in &self.0 {
            // It fails if a process still listens there, whose connections then mark the port.
            let _ = socket.local_addr().and_then(leave_closed_connection);
        }
    }
}

/// The side that closes first stays in `TIME_WAIT`. That blocks only a bind without `SO_REUSEADDR`.
fn leave_closed_connection(address: SocketAddr) -> io::Result<()> {
    let listener = TcpListener::bind(address)?;
    let _client = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)?;
    listener.accept().map(drop)
}

/// Fails if something listens on `address`. It does not listen itself, so it blocks no server.
pub(super) fn check_free(address: SocketAddr) -> io::Result<()> {
    try_bind(address, true).map(drop)
}

/// The returned socket blocks no other. A process that another thread is starting has a copy of it until `exec`.
fn try_bind(address: SocketAddr, should_reuse: bool) -> io::Result<TcpSocket> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(should_reuse)?;
    socket.bind(address)?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn port_of_a_stopped_cluster_is_free_only_for_its_restart() {
        let address = PortReservations::default().reserve_new().unwrap();
        assert!(try_bind(address, false).is_err());
        TcpListener::bind(address).unwrap();
    }

    #[test]
    fn inherited_probe_does_not_block_its_port() {
        let inherited_socket = try_bind((Ipv4Addr::LOCALHOST, 0).into(), false).unwrap();
        let address = inherited_socket.local_addr().unwrap();

        check_free(address).unwrap();
        TcpListener::bind(address).unwrap();
    }
}
