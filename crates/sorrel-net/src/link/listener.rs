//! Accepts links on a socket, with a bound on the handshakes in progress.

use std::collections::VecDeque;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

use super::{Link, LinkAcceptor, LinkError};
use crate::listener::accept_connection;

/// Runs handshakes concurrently. Dropping it closes those in progress.
///
/// Anyone can start a handshake, so without a bound they could take the file descriptors that the
/// store needs. At the bound the oldest is closed, because idle ones must not keep peers out.
pub struct LinkListener<'socket> {
    socket: &'socket TcpListener,
    acceptor: LinkAcceptor,
    max_handshake_count: usize,
    handshakes: JoinSet<Result<Link, LinkError>>,
    /// In arrival order, from the oldest that was in progress at the last arrival.
    recent_handshakes: VecDeque<AbortHandle>,
}

impl<'socket> LinkListener<'socket> {
    /// A handshake is closed once `max_handshake_count` later connections have arrived.
    pub fn new(
        socket: &'socket TcpListener,
        acceptor: LinkAcceptor,
        max_handshake_count: usize,
    ) -> Self {
        Self {
            socket,
            acceptor,
            max_handshake_count,
            handshakes: JoinSet::new(),
            recent_handshakes: VecDeque::new(),
        }
    }

    /// Returns the next authenticated link. Failed handshakes are not reported. Cancel safe.
    pub async fn accept_link(&mut self) -> Link {
        loop {
            tokio::select! {
                biased;
                Some(result) = self.handshakes.join_next() => {
                    if let Ok(Ok(link)) = result {
                        return link;
                    }
                }
                (stream, _) = accept_connection(self.socket) => self.start_handshake(stream),
            }
        }
    }

    fn start_handshake(&mut self, stream: TcpStream) {
        let acceptor = self.acceptor.clone();
        let handshake = async move { acceptor.accept(stream).await };
        let recent = &mut self.recent_handshakes;
        recent.push_back(self.handshakes.spawn(handshake));
        while let Some(oldest) = recent.front()
            && (oldest.is_finished() || recent.len() > self.max_handshake_count)
        {
            oldest.abort();
            recent.pop_front();
        }
    }
}
