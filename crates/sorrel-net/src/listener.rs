//! Listening sockets.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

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
pub fn bind_listener(address: SocketAddr) -> Result<TcpListener, BindError> {
    let listen = || {
        let socket = create_socket(address)?;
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
            Ok(connection) => return connection,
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
