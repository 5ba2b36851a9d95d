//! An established TLS connection for an [`EventLoop`](crate::event_loop::EventLoop).

use std::io;
use std::net::TcpStream;

use bytes::BytesMut;

use super::session::{Connection, Session, TlsBuffers};
use crate::event_loop::Readiness;

/// No method blocks. After an error, drop it.
pub struct TlsSocket {
    stream: TcpStream,
    session: Box<Session>,
    /// What arrived with the end of the handshake.
    early_plaintext: BytesMut,
    received_bytes: u64,
    is_readable: bool,
    is_closed: bool,
}

impl TlsSocket {
    pub(super) fn new(stream: TcpStream, session: Box<Session>, plaintext: &[u8]) -> Self {
        Self {
            stream,
            session,
            early_plaintext: plaintext.into(),
            received_bytes: 0,
            is_readable: true,
            is_closed: false,
        }
    }

    /// Returns one without encryption, for a nonblocking `stream` behind a proxy that terminates TLS.
    /// `unread` has been read from it already.
    pub fn from_plain(stream: TcpStream, unread: &[u8]) -> Self {
        let session = Session::new(Connection::Plain).expect("it has no handshake");
        Self::new(stream, Box::new(session), unread)
    }

    /// Records an edge, and writes the unsent bytes if there is room for them.
    pub fn handle_readiness(&mut self, readiness: Readiness) -> io::Result<()> {
        self.is_readable |= readiness.is_readable;
        self.is_closed |= readiness.is_closed;
        match readiness.is_writable {
            true => self.flush().map(drop),
            false => Ok(()),
        }
    }

    /// Returns whether [`Self::receive`] may find input. It is true for a new socket.
    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    /// Reads at most once, and appends to `plaintext`. Returns [`Self::is_readable`]; while that is
    /// true, no edge announces further input.
    ///
    /// The end of the input is an error of the kind `UnexpectedEof`, after the last plaintext.
    pub fn receive(
        &mut self,
        buffers: &mut TlsBuffers,
        plaintext: &mut BytesMut,
    ) -> io::Result<bool> {
        if !self.early_plaintext.is_empty() {
            plaintext.extend_from_slice(&std::mem::take(&mut self.early_plaintext));
        } else if self.is_readable {
            self.is_readable = match self.session.receive(&self.stream, buffers, plaintext) {
                Ok((read_bytes, has_more)) => {
                    self.received_bytes += read_bytes as u64;
                    has_more || self.is_closed
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => false,
                Err(error) => return Err(error),
            };
        }
        Ok(self.is_readable)
    }

    /// Encrypts `plaintext` and writes it. What the kernel does not accept waits for an edge, without
    /// a limit, so check [`Self::get_unsent_bytes`] first.
    pub fn send(&mut self, buffers: &mut TlsBuffers, plaintext: &[u8]) -> io::Result<()> {
        self.session.send(&self.stream, buffers, plaintext)
    }

    /// Like [`Self::send`], for the alert that ends the output.
    pub fn send_close_notify(&mut self, buffers: &mut TlsBuffers) -> io::Result<()> {
        self.session.send_close_notify(&self.stream, buffers)
    }

    /// Writes unsent bytes, and returns whether none are left.
    pub fn flush(&mut self) -> io::Result<bool> {
        self.session.flush(&self.stream)
    }

    /// Returns the encrypted bytes that the kernel has not accepted.
    pub fn get_unsent_bytes(&self) -> usize {
        self.session.get_unsent_bytes()
    }

    /// Returns the encrypted bytes read since the handshake.
    pub fn get_received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// Returns the encrypted bytes that the kernel has accepted.
    pub fn get_written_bytes(&self) -> u64 {
        self.session.get_written_bytes()
    }

    /// Returns whether a part of a record has arrived.
    pub fn has_incomplete_input(&self) -> bool {
        self.session.has_incomplete_input()
    }

    /// Returns the socket, for its options and statistics.
    pub fn get_stream(&self) -> &TcpStream {
        &self.stream
    }
}
