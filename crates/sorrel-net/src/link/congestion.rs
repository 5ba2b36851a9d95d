//! The congestion control of links.
//!
//! BBR paces each batch by the link's past rate, and limits a busy link to 4 packets in flight for 200 ms
//! every 10 s. Both delay writes (`benchmarks/link-congestion`), so links replace it. They do so before
//! TCP's handshake, because a connection that has started with BBR keeps its pacing.

use std::io;
use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpSocket, TcpStream, ToSocketAddrs, lookup_host};

use crate::listener::{BindError, bind_configured_listener, create_socket};

/// Like [`bind_listener`](crate::listener::bind_listener), for a [`LinkListener`](super::LinkListener).
pub fn bind_link_listener(address: SocketAddr) -> Result<TcpListener, BindError> {
    bind_configured_listener(address, replace_bbr)
}

/// Like [`TcpStream::connect`], it tries each address and returns the last error.
pub(super) async fn connect_stream(addresses: impl ToSocketAddrs) -> io::Result<TcpStream> {
    let mut last_error = io::Error::new(io::ErrorKind::InvalidInput, "the host has no address");
    for address in lookup_host(addresses).await? {
        let connect = async {
            create_socket(address)
                .inspect(replace_bbr)?
                .connect(address)
                .await
        };
        match connect.await {
            Ok(stream) => return Ok(stream),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// Any other default of the system stays.
#[cfg(target_os = "linux")]
fn replace_bbr(socket: &TcpSocket) {
    let socket = socket2::SockRef::from(socket);
    if (socket.tcp_congestion()).is_ok_and(|name| name.starts_with(b"bbr")) {
        // Every process may select Reno. A link works with BBR too, so a failure is no error.
        let _ =
            (socket.set_tcp_congestion(b"cubic")).or_else(|_| socket.set_tcp_congestion(b"reno"));
    }
}

#[cfg(not(target_os = "linux"))]
fn replace_bbr(_socket: &TcpSocket) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::fd::AsFd;

    use socket2::SockRef;

    use super::*;

    fn get_algorithm(socket: &impl AsFd) -> String {
        let name = SockRef::from(socket).tcp_congestion().unwrap();
        String::from_utf8(name).unwrap().replace('\0', "")
    }

    #[test]
    fn replaces_only_bbr() {
        for (initial_name, expected_names) in [("bbr", ["cubic", "reno"]), ("reno", ["reno"; 2])] {
            let socket = TcpSocket::new_v4().unwrap();
            // A kernel need not have BBR, or allow it.
            if (SockRef::from(&socket).set_tcp_congestion(initial_name.as_bytes())).is_ok() {
                replace_bbr(&socket);
                assert!(expected_names.contains(&&*get_algorithm(&socket)));
            }
        }
    }

    #[tokio::test]
    async fn neither_end_of_a_link_uses_bbr() {
        let listener = bind_link_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let client = connect_stream(listener.local_addr().unwrap()).await;
        for stream in [client.unwrap(), listener.accept().await.unwrap().0] {
            assert!(!get_algorithm(&stream).starts_with("bbr"));
        }
    }
}
