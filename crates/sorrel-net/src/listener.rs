//! Listening sockets.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// An address that could not be bound.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on address={address}: {cause}")]
pub struct BindError {
    /// The address.
    pub address: SocketAddr,
    /// The error of the operating system.
    pub cause: io::Error,
}

/// Listens on `address`, also if connections of a previous process are still in `TIME_WAIT`.
///
/// `[::]` accepts both address families, or only IPv4 if the kernel has no IPv6.
pub fn bind_listener(address: SocketAddr) -> Result<TcpListener, BindError> {
    bind_configured_listener(address, |_| {})
}

/// Accepted connections inherit the options that `configure` sets.
pub(crate) fn bind_configured_listener(
    address: SocketAddr,
    configure: fn(&TcpSocket),
) -> Result<TcpListener, BindError> {
    let listen = || {
        let mut address = address;
        if address.ip() == Ipv6Addr::UNSPECIFIED && TcpSocket::new_v6().is_err() {
            address.set_ip(Ipv4Addr::UNSPECIFIED.into());
        }
        let socket = create_socket(address)?;
        if address.is_ipv6() {
            // The default depends on `net.ipv6.bindv6only`.
            SockRef::from(&socket).set_only_v6(false)?;
        }
        configure(&socket);
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().map_err(|cause| BindError { address, cause })
}

/// Returns the next connection, and retries errors such as the open-file limit. Cancel safe.
pub async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, address)) => {
                // A dual-stack listener reports IPv4 peers as IPv4-mapped IPv6 addresses.
                return (stream, (address.ip().to_canonical(), address.port()).into());
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept connections");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    match address {
        SocketAddr::V4(_) => TcpSocket::new_v4(),
        SocketAddr::V6(_) => TcpSocket::new_v6(),
    }
}
