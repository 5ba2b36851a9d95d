//! A gateway's end of a device connection, for an [`EventLoop`](crate::event_loop::EventLoop).

use std::io;
use std::net::Shutdown;
use std::time::Instant;

use bytes::{Buf, Bytes, BytesMut};

use super::socket::HEARTBEAT_INTERVAL;
use super::tcp_statistics::TcpStatistics;
use super::websocket::{
    Opcode, WebSocketDecoder, WebSocketInput, encode_close_frame, encode_frame, prepend_header,
};
use super::{CloseReason, SocketError, TransferSample};
use crate::tls::{TlsBuffers, TlsSocket};

/// The answer to a peer's close frame.
const NORMAL_CLOSURE_CODE: u16 = 1000;

/// Carries binary messages. No method blocks, and an idle one holds no buffer.
pub struct ServerSocket {
    tls: TlsSocket,
    decoder: WebSocketDecoder,
    /// The thread's plaintext buffer, for as long as it has bytes that `decoder` has not consumed.
    unread: BytesMut,
    /// Reading stops while the answer to a WebSocket ping is unsent, which bounds those answers.
    is_pong_unsent: bool,
    /// A page sees no pong, so its heartbeat is an empty message.
    is_web: bool,
    /// Is set while a message is incomplete.
    heartbeat_time: Option<Instant>,
    last_statistics: TcpStatistics,
}

/// A connection that waits for its peer to close, so that no reset overtakes the close frame.
pub struct ClosingSocket {
    /// For its registration and its edges.
    pub tls: TlsSocket,
    is_output_closed: bool,
}

/// The scratch space of one thread.
#[derive(Default)]
pub struct SocketBuffers {
    /// The thread's links may use it too.
    pub tls: TlsBuffers,
    plaintext: BytesMut,
}

impl ServerSocket {
    pub(super) fn new(tls: TlsSocket, is_web: bool) -> Self {
        Self {
            tls,
            decoder: WebSocketDecoder::default(),
            unread: BytesMut::new(),
            is_pong_unsent: false,
            is_web,
            heartbeat_time: None,
            last_statistics: TcpStatistics::default(),
        }
    }

    /// Returns the connection, for its registration and its state.
    pub fn get_tls(&self) -> &TlsSocket {
        &self.tls
    }

    /// Returns the connection, for its edges.
    pub fn get_tls_mut(&mut self) -> &mut TlsSocket {
        &mut self.tls
    }

    /// Returns the next message, or `None` until the next edge. Each has its own allocation.
    ///
    /// A WebSocket ping or pong yields an empty message, so that the caller can limit their rate.
    pub fn receive_message(
        &mut self,
        buffers: &mut SocketBuffers,
        now: Instant,
    ) -> Result<Option<Bytes>, SocketError> {
        self.is_pong_unsent &= self.is_blocked();
        while !self.is_pong_unsent && (!self.unread.is_empty() || self.tls.is_readable()) {
            let Some(input) = self.decode_input(buffers)? else {
                self.send_due_heartbeat(buffers, now)?;
                continue;
            };
            self.heartbeat_time = None;
            return Ok(Some(match input {
                WebSocketInput::Message(message) => message.into(),
                WebSocketInput::Pong => Bytes::new(),
                WebSocketInput::Ping(payload) => {
                    (self.tls).send(&mut buffers.tls, &encode_frame(Opcode::Pong, &payload))?;
                    self.is_pong_unsent = true;
                    Bytes::new()
                }
                WebSocketInput::Close(code) => {
                    let answer = encode_close_frame(NORMAL_CLOSURE_CODE, "");
                    self.tls.send(&mut buffers.tls, &answer)?;
                    return Err(code.map_or(SocketError::Closed, SocketError::from_close_code));
                }
            }));
        }
        Ok(None)
    }

    /// Sends the message that follows the first [`MAX_HEADER_BYTES`](super::MAX_HEADER_BYTES) of `buffer`,
    /// and overwrites those. Check [`Self::is_blocked`] first.
    pub fn send_message(
        &mut self,
        buffers: &mut SocketBuffers,
        buffer: &mut [u8],
    ) -> Result<(), SocketError> {
        Ok((self.tls).send(&mut buffers.tls, prepend_header(Opcode::Binary, buffer))?)
    }

    /// Returns whether earlier output waits for the next edge.
    pub fn is_blocked(&self) -> bool {
        self.tls.get_unsent_bytes() > 0
    }

    /// Returns whether the socket keeps a buffer, for input that it has not returned.
    pub fn has_buffered_input(&self) -> bool {
        !self.unread.is_empty() || self.decoder.has_partial_input()
    }

    /// Asks the kernel for progress that reading does not show. It costs a system call.
    pub fn sample_transfer(&mut self) -> TransferSample {
        let (stream, written_bytes) = (self.tls.get_stream(), self.tls.get_written_bytes());
        let statistics = TcpStatistics::read(stream, written_bytes);
        statistics.compare_with(std::mem::replace(&mut self.last_statistics, statistics))
    }

    /// Sends `reason` after the unsent output, and frees the input.
    pub fn close(
        self,
        reason: CloseReason,
        buffers: &mut SocketBuffers,
    ) -> io::Result<ClosingSocket> {
        let mut tls = self.tls;
        tls.send(&mut buffers.tls, &encode_close_frame(reason.get_code(), ""))?;
        tls.send_close_notify(&mut buffers.tls)?;
        Ok(ClosingSocket {
            tls,
            is_output_closed: false,
        })
    }

    /// Reads at most once.
    fn decode_input(
        &mut self,
        buffers: &mut SocketBuffers,
    ) -> Result<Option<WebSocketInput>, SocketError> {
        if self.unread.is_empty() {
            self.unread = std::mem::take(&mut buffers.plaintext);
            let result = self.tls.receive(&mut buffers.tls, &mut self.unread);
            if let Err(error) = result {
                buffers.plaintext = std::mem::take(&mut self.unread);
                buffers.plaintext.clear();
                return Err(match error.kind() {
                    io::ErrorKind::UnexpectedEof => SocketError::Closed,
                    _ => error.into(),
                });
            }
        }
        let mut remainder = &self.unread[..];
        let input = self.decoder.decode_next(&mut remainder)?;
        if remainder.is_empty() {
            self.unread.clear();
            buffers.plaintext = std::mem::take(&mut self.unread);
        } else {
            self.unread.advance(self.unread.len() - remainder.len());
        }
        Ok(input)
    }

    fn send_due_heartbeat(&mut self, buffers: &mut SocketBuffers, now: Instant) -> io::Result<()> {
        if !self.decoder.has_partial_input() && !self.tls.has_incomplete_input() {
            return Ok(());
        }
        // With unsent output it would only wait in the queue.
        if *self.heartbeat_time.get_or_insert(now + HEARTBEAT_INTERVAL) > now || self.is_blocked() {
            return Ok(());
        }
        self.heartbeat_time = Some(now + HEARTBEAT_INTERVAL);
        let opcode = if self.is_web {
            Opcode::Binary
        } else {
            Opcode::Pong
        };
        self.tls.send(&mut buffers.tls, &encode_frame(opcode, &[]))
    }
}

impl ClosingSocket {
    /// Ends the output once it is sent, and discards one read. Returns whether more may be readable. It
    /// ends with an error, at the latest when the peer has closed; the caller applies a timeout.
    pub fn advance(&mut self, buffers: &mut SocketBuffers) -> io::Result<bool> {
        if self.tls.get_unsent_bytes() == 0 && !std::mem::replace(&mut self.is_output_closed, true)
        {
            self.tls.get_stream().shutdown(Shutdown::Write)?;
        }
        let result = self.tls.receive(&mut buffers.tls, &mut buffers.plaintext);
        buffers.plaintext.clear();
        result
    }
}
