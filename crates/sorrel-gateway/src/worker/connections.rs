//! A worker's sockets to devices: serving, moving and closing them.

use std::time::{Duration, Instant};

use sorrel_net::AccessToken;
use sorrel_net::device::{CloseReason, ClosingSocket, ServerSocket, SocketError};
use sorrel_net::event_loop::Readiness;
use sorrel_wire::notifier::NotifierRequest;
use sorrel_wire::relay_key::SignedRelayKey;

use super::{CLOSING_KIND, CONNECTION_KIND, Command, Worker, encode_token};
use crate::listener::Permits;
use crate::router::{ConnectionId, Directive};

/// For a device to receive its close reason.
pub(super) const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// A closing device that sends more between two polls is not waited for.
const MAX_DISCARDED_READS: usize = 64;

/// Least time between two moves of a connection. One that saturates any worker would never rest.
const MOVE_INTERVAL: Duration = Duration::from_secs(60);

/// A connection that has completed its handshake.
pub(crate) struct Established {
    socket: ServerSocket,
    access_token: AccessToken,
    permits: Permits,
    last_move: Option<Box<Move>>,
}

/// What a connection brings from a busy worker.
struct Move {
    moved_at: Instant,
    /// The one that the device has.
    relay_key: SignedRelayKey,
    will: Option<NotifierRequest>,
}

pub(super) struct Closing {
    socket: ClosingSocket,
    deadline: Instant,
    _permits: Permits,
}

/// Why a worker stops serving a connection.
enum Departure {
    Close(CloseReason),
    Move { worker_index: usize },
    Lost,
}

impl Established {
    pub fn new(socket: ServerSocket, access_token: AccessToken, permits: Permits) -> Self {
        Self {
            socket,
            access_token,
            permits,
            last_move: None,
        }
    }
}

impl From<SocketError> for Departure {
    fn from(error: SocketError) -> Self {
        match error {
            SocketError::MessageTooLarge => Self::Close(CloseReason::MessageTooLarge),
            SocketError::Malformed => Self::Close(CloseReason::Malformed),
            _ => Self::Lost,
        }
    }
}

impl Worker {
    pub(super) fn add_connection(&mut self, mut connection: Established, now: Instant) {
        let id = self.router.add_connection(
            connection.access_token.clone(),
            connection.permits.0.get_budget(),
            (connection.last_move.as_ref()).map(|last_move| last_move.relay_key),
            now,
        );
        if let Some(last_move) = &mut connection.last_move {
            self.router.set_will(id, last_move.will.take());
        }
        (self.router).set_partial_message(id, connection.socket.has_buffered_input(), now);
        let token = encode_token(CONNECTION_KIND, id.0);
        let result = self.event_loop.register(connection.socket.get_tls(), token);
        self.connections.insert(id.0, connection);
        if result.is_err() {
            self.remove_connection(id, Departure::Lost, now);
        }
    }

    /// Reads and writes as far as the router and the socket allow.
    pub(super) fn serve_connection(
        &mut self,
        id: ConnectionId,
        event: Option<Readiness>,
        now: Instant,
    ) {
        if let Err(departure) = self.transfer_messages(id, event, now) {
            self.remove_connection(id, departure, now);
        }
    }

    pub(super) fn advance_closing(&mut self, index: usize, event: Readiness) {
        let Some(Closing { socket, .. }) = self.closing.get_mut(&index) else {
            return;
        };
        let result = socket.tls.handle_readiness(event);
        let reads = (0..MAX_DISCARDED_READS).map(|_| socket.advance(&mut self.buffers).ok());
        if result.is_err()
            || reads.into_iter().find(|has_more| *has_more != Some(true)) != Some(Some(false))
        {
            self.closing.remove(&index);
        }
    }

    pub(super) fn expire_closing(&mut self, now: Instant) {
        while let Some(entry) = self.closing.first_entry()
            && entry.get().deadline <= now
        {
            entry.remove();
        }
    }

    fn transfer_messages(
        &mut self,
        id: ConnectionId,
        event: Option<Readiness>,
        now: Instant,
    ) -> Result<(), Departure> {
        let connection = self
            .connections
            .get_mut(id.0)
            .expect("the connection is open");
        let (socket, router) = (&mut connection.socket, &mut self.router);
        if let Some(event) = event {
            (socket.get_tls_mut().handle_readiness(event)).map_err(SocketError::Io)?;
        }
        router.check_output_progress(id, || socket.sample_transfer(), now);
        let previous_bytes = socket.get_tls().get_received_bytes();
        let had_buffered_input = socket.has_buffered_input();
        while let Directive::Read = router.poll_directive(id, now)
            && let Some(message) = socket.receive_message(&mut self.buffers, now)?
        {
            router.handle_device_message(id, message, now);
        }
        if had_buffered_input != socket.has_buffered_input() {
            router.set_partial_message(id, !had_buffered_input, now);
        }
        if socket.get_tls().get_received_bytes() > previous_bytes {
            router.handle_partial_input(id, now);
        }
        self.write_output(id, now)?;
        match self.router.poll_directive(id, now) {
            Directive::Close(reason) => Err(Departure::Close(reason)),
            _ if self.load_sampler.is_shedding() => self.offer_move(id, now),
            Directive::Read | Directive::Pause => Ok(()),
        }
    }

    /// The socket holds at most one message, so the router accounts for the rest.
    fn write_output(&mut self, id: ConnectionId, now: Instant) -> Result<(), SocketError> {
        let connection = self
            .connections
            .get_mut(id.0)
            .expect("the connection is open");
        while !connection.socket.is_blocked()
            && let Some(mut message) = self.router.pop_message(id, now)
        {
            (connection.socket).send_message(&mut self.buffers, message.get_buffer_mut())?;
            self.router.recycle_message(message);
        }
        Ok(())
    }

    /// A connection that has just had traffic moves more load than a silent one.
    fn offer_move(&mut self, id: ConnectionId, now: Instant) -> Result<(), Departure> {
        let connection = self
            .connections
            .get_mut(id.0)
            .expect("the connection is open");
        let has_rested = |last_move: &Move| now >= last_move.moved_at + MOVE_INTERVAL;
        if !connection.socket.is_blocked()
            && connection.last_move.as_deref().is_none_or(has_rested)
            && self.router.is_movable(id)
            && let Some(worker_index) = self.load_sampler.take_move(&self.context.loads)
        {
            let relay_key = self.router.prepare_move(id, now);
            while let Some(mut message) = self.router.pop_message(id, now) {
                (connection.socket).send_message(&mut self.buffers, message.get_buffer_mut())?;
            }
            connection.last_move = Some(Box::new(Move {
                moved_at: now,
                relay_key,
                will: self.router.take_will(id),
            }));
            return Err(Departure::Move { worker_index });
        }
        Ok(())
    }

    fn remove_connection(&mut self, id: ConnectionId, departure: Departure, now: Instant) {
        self.router.remove_connection(id);
        let connection = self
            .connections
            .remove(id.0)
            .expect("the connection is open");
        let label = match departure {
            Departure::Lost => "peer",
            Departure::Close(reason) => {
                // The connection ends whether or not the device learns why.
                let _ = self.start_closing(connection, reason, now);
                get_close_label(reason)
            }
            Departure::Move { worker_index } => {
                let queue = &self.context.queues[worker_index];
                if self
                    .event_loop
                    .deregister(connection.socket.get_tls())
                    .is_ok()
                    && queue
                        .send(Command::AddConnection(connection.into()))
                        .is_ok()
                {
                    return;
                }
                "move"
            }
        };
        self.context.metrics.closed_connections.increment(label);
    }

    fn start_closing(
        &mut self,
        connection: Established,
        reason: CloseReason,
        now: Instant,
    ) -> std::io::Result<()> {
        let socket = connection.socket.close(reason, &mut self.buffers)?;
        self.next_closing_index += 1;
        let token = encode_token(CLOSING_KIND, self.next_closing_index);
        self.event_loop.deregister(&socket.tls)?;
        self.event_loop.register(&socket.tls, token)?;
        let closing = Closing {
            socket,
            deadline: now + CLOSE_TIMEOUT,
            _permits: connection.permits,
        };
        self.closing.insert(self.next_closing_index, closing);
        Ok(())
    }
}

fn get_close_label(reason: CloseReason) -> &'static str {
    match reason {
        CloseReason::Shutdown => "shutdown",
        CloseReason::Malformed => "malformed",
        CloseReason::MessageTooLarge => "too_large",
        CloseReason::Idle => "idle",
        CloseReason::SlowReader => "slow_reader",
        CloseReason::Unauthorized => "unauthorized",
        CloseReason::Rebalance => "rebalance",
    }
}
