//! The messages of a link as bytes, without I/O.

use bytes::{Buf, Bytes, BytesMut};
use serde::Serialize;
use sorrel_wire::codec;

use super::{LinkError, MAX_LINK_MESSAGE_BYTES, SendError};

/// A message that has reached this length takes no further frame, so that the peer can start on it.
const TARGET_MESSAGE_BYTES: usize = 64 << 10;

/// After a burst a buffer shrinks to twice its last batch, within these bounds.
const MIN_RETAINED_BYTES: usize = 256 << 10;
const MAX_RETAINED_BYTES: usize = 1 << 20;

const PREFIX_BYTES: usize = size_of::<u32>();

/// The frames that wait for a link, as complete length-prefixed messages. Its owner bounds it.
#[derive(Debug, Default)]
pub struct FrameBuffer {
    bytes: Vec<u8>,
    last_message_offset: usize,
}

impl FrameBuffer {
    /// Appends the encoding of `frame`.
    pub fn push_frame<T: Serialize>(&mut self, frame: &T) -> Result<(), SendError> {
        self.push_with(|bytes| codec::encode_into(frame, bytes))
    }

    /// Appends one frame whose encoding is the concatenation of `parts`.
    pub fn push_encoded(&mut self, parts: &[&[u8]]) -> Result<(), SendError> {
        self.push_with(|bytes| parts.iter().for_each(|part| bytes.extend_from_slice(part)))
    }

    /// Appends the frame that `encode` appends to its argument. It must not change earlier bytes.
    pub fn push_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Result<(), SendError> {
        let (old_length, mut offset) = (self.bytes.len(), self.last_message_offset);
        if old_length == 0 || old_length - offset >= TARGET_MESSAGE_BYTES {
            offset = old_length;
            self.bytes.extend([0; PREFIX_BYTES]);
        }
        let frame_offset = self.bytes.len();
        encode(&mut self.bytes);
        let frame_bytes = self.bytes.len() - frame_offset;
        if frame_bytes > MAX_LINK_MESSAGE_BYTES {
            self.bytes.truncate(old_length);
            return Err(SendError::TooLarge { frame_bytes });
        }
        if self.bytes.len() - offset - PREFIX_BYTES > MAX_LINK_MESSAGE_BYTES {
            offset = frame_offset;
            self.bytes.splice(offset..offset, [0; PREFIX_BYTES]);
        }
        let (prefix, message) = self.bytes[offset..].split_at_mut(PREFIX_BYTES);
        prefix.copy_from_slice(&(message.len() as u32).to_le_bytes());
        self.last_message_offset = offset;
        Ok(())
    }

    /// Returns the length of all messages.
    pub fn get_queued_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Returns whether so much is queued that waiting for further frames would save nothing.
    pub fn has_full_message(&self) -> bool {
        self.bytes.len() >= TARGET_MESSAGE_BYTES
    }

    /// Empties it, and returns the messages as a peer would receive them.
    pub fn take_messages(&mut self) -> Vec<Bytes> {
        let mut bytes = BytesMut::from(&self.bytes[..]);
        self.clear();
        let take_next = || split_message(&mut bytes).expect("the messages are within the limit");
        Vec::from_iter(std::iter::from_fn(take_next).map(BytesMut::freeze))
    }

    pub(super) fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(super) fn clear(&mut self) {
        let retained_bytes = (2 * self.bytes.len()).clamp(MIN_RETAINED_BYTES, MAX_RETAINED_BYTES);
        self.bytes.clear();
        self.last_message_offset = 0;
        if self.bytes.capacity() > 2 * retained_bytes {
            self.bytes = Vec::with_capacity(retained_bytes);
        }
    }
}

/// Takes the first message from `input` if it is complete.
pub(super) fn split_message(input: &mut BytesMut) -> Result<Option<BytesMut>, LinkError> {
    let Some(prefix) = input.first_chunk() else {
        return Ok(None);
    };
    let message_bytes = u32::from_le_bytes(*prefix) as usize;
    if message_bytes > MAX_LINK_MESSAGE_BYTES {
        return Err(LinkError::MessageTooLarge { message_bytes });
    }
    let missing_bytes = (PREFIX_BYTES + message_bytes).saturating_sub(input.len());
    if missing_bytes > 0 {
        input.reserve(missing_bytes);
        return Ok(None);
    }
    input.advance(PREFIX_BYTES);
    Ok(Some(input.split_to(message_bytes)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_every_message_within_the_limit() {
        let (mut buffer, largest) = (FrameBuffer::default(), vec![7; MAX_LINK_MESSAGE_BYTES]);
        buffer.push_encoded(&[b"a", b"b"]).unwrap();
        let frame_bytes = MAX_LINK_MESSAGE_BYTES + 1;
        let result = buffer.push_encoded(&[&largest, b"x"]);
        assert_eq!(result, Err(SendError::TooLarge { frame_bytes }));
        for frame in [&b"c"[..], &largest, b"d"] {
            buffer.push_encoded(&[frame]).unwrap();
        }
        assert!(buffer.take_messages() == [&b"abc"[..], &largest, b"d"]);
        assert_eq!(buffer.get_queued_bytes(), 0);
    }
}
