//! A link for an [`EventLoop`](crate::event_loop::EventLoop).

use bytes::BytesMut;

use super::frame_buffer::split_message;
use super::{FrameBuffer, LinkError, MAX_LINK_MESSAGE_BYTES};
use crate::tls::{TlsBuffers, TlsSocket};

/// No method blocks. After an error, drop it.
pub struct LinkSocket {
    tls: TlsSocket,
    /// Its allocation is reused once the messages that were split from it are dropped.
    input: BytesMut,
}

impl LinkSocket {
    pub(super) fn new(tls: TlsSocket) -> Self {
        let input = BytesMut::new();
        Self { tls, input }
    }

    /// Returns the connection, for its registration and its state.
    pub fn get_tls(&self) -> &TlsSocket {
        &self.tls
    }

    /// Returns the connection, for its edges.
    pub fn get_tls_mut(&mut self) -> &mut TlsSocket {
        &mut self.tls
    }

    /// See [`TlsSocket::receive`]. Take all complete messages first.
    pub fn receive(&mut self, buffers: &mut TlsBuffers) -> Result<bool, LinkError> {
        if self.input.is_empty() {
            // Asking for more than the rest returns to the start, which the CPU's cache may still hold.
            let _ = self.input.try_reclaim(self.input.capacity() + 1);
        }
        Ok(self.tls.receive(buffers, &mut self.input)?)
    }

    /// Returns the next complete message. It shares the read buffer: copy a part that outlives the request.
    pub fn next_message(&mut self) -> Result<Option<BytesMut>, LinkError> {
        split_message(&mut self.input)
    }

    /// Returns whether [`Self::next_message`] would return a message or an error.
    pub fn has_complete_message(&self) -> bool {
        self.input
            .split_first_chunk()
            .is_some_and(|(prefix, rest)| {
                let message_bytes = u32::from_le_bytes(*prefix) as usize;
                message_bytes <= rest.len() || message_bytes > MAX_LINK_MESSAGE_BYTES
            })
    }

    /// Empties `frames` into the socket, unless an earlier batch is unsent. Then call it again after
    /// the next edge.
    pub fn send(
        &mut self,
        buffers: &mut TlsBuffers,
        frames: &mut FrameBuffer,
    ) -> Result<(), LinkError> {
        if self.tls.get_unsent_bytes() == 0 {
            self.tls.send(buffers, frames.get_bytes())?;
            frames.clear();
        }
        Ok(())
    }
}
