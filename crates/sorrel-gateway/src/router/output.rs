//! The messages that wait for a device. Their buffers are reused, so an idle connection has none and a
//! message allocates none.

use std::collections::VecDeque;
use std::ops::Deref;

use sorrel_net::device::MAX_HEADER_BYTES;
use sorrel_wire::codec;
use sorrel_wire::frame::{GatewayFrame, MAX_MESSAGE_BYTES};

/// The buffers that a worker keeps for reuse, and the capacity of each.
const MAX_SPARE_COUNT: usize = 512;
const MAX_SPARE_BYTES: usize = 32 << 10;

/// A message for a device. It dereferences to the frames.
pub struct OutputMessage(Vec<u8>);

/// Concatenates frames into messages of at most [`MAX_MESSAGE_BYTES`]. Its owner bounds it.
#[derive(Default)]
pub(super) struct OutputQueue {
    full_messages: VecDeque<OutputMessage>,
    last_message: Option<OutputMessage>,
}

/// The last one is the most likely to be in the CPU's cache.
#[derive(Default)]
pub(super) struct SpareBuffers(Vec<Vec<u8>>);

impl OutputMessage {
    /// Returns the frames behind [`MAX_HEADER_BYTES`] of room for a header.
    pub fn get_buffer_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl Deref for OutputMessage {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0[MAX_HEADER_BYTES..]
    }
}

impl OutputQueue {
    /// Returns the length of the encoded `frame`.
    pub fn push_frame(&mut self, frame: &GatewayFrame, spares: &mut SpareBuffers) -> usize {
        let message = self
            .last_message
            .get_or_insert_with(|| spares.take_message());
        let offset = message.0.len();
        codec::encode_into(frame, &mut message.0);
        let frame_bytes = message.0.len() - offset;
        if message.len() > MAX_MESSAGE_BYTES && message.len() > frame_bytes {
            let mut next_message = spares.take_message();
            next_message.0.extend_from_slice(&message.0[offset..]);
            message.0.truncate(offset);
            message.0.shrink_to(MAX_HEADER_BYTES + MAX_MESSAGE_BYTES);
            (self.full_messages).push_back(std::mem::replace(message, next_message));
        }
        frame_bytes
    }

    pub fn pop_message(&mut self) -> Option<OutputMessage> {
        self.full_messages.pop_front().or_else(|| {
            // Frees the capacity that a backlog has left behind.
            self.full_messages = VecDeque::new();
            self.last_message.take()
        })
    }
}

impl SpareBuffers {
    pub fn recycle_message(&mut self, message: OutputMessage) {
        if self.0.len() < MAX_SPARE_COUNT && message.0.capacity() <= MAX_SPARE_BYTES {
            self.0.push(message.0);
        }
    }

    fn take_message(&mut self) -> OutputMessage {
        let mut buffer = self.0.pop().unwrap_or_default();
        buffer.resize(MAX_HEADER_BYTES, 0);
        OutputMessage(buffer)
    }
}
