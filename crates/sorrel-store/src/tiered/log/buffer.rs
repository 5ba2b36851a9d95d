//! Records in the memory of their future frame, so that they are encrypted and written without a copy.

use super::frame::HEADER_BYTES;
use crate::fs::BLOCK_BYTES;

/// The total capacity of the buffers in a [`BufferPool`].
const MAX_POOL_BYTES: usize = super::MAX_PENDING_BYTES as usize;

/// Padding up to an aligned address, room for a frame's header, and records.
#[derive(Default)]
pub(in crate::tiered) struct RecordBuffer {
    bytes: Vec<u8>,
    record_offset: usize,
}

/// Written buffers, for reuse. A new buffer costs the store's owner a copy at each doubling and a page
/// fault for each page, so the pool keeps those of a backlog until an epoch has not needed them.
#[derive(Default)]
pub(super) struct BufferPool {
    buffers: Vec<RecordBuffer>,
    /// This many at the start of `buffers` were not taken since the last [`Self::remove_unused`].
    unused_count: usize,
}

impl BufferPool {
    pub fn take_buffer(&mut self) -> RecordBuffer {
        let buffer = self.buffers.pop().unwrap_or_default();
        self.unused_count = self.unused_count.min(self.buffers.len());
        buffer
    }

    /// Leaves in `buffers` those that exceed [`MAX_POOL_BYTES`].
    pub fn add_buffers(&mut self, buffers: &mut Vec<RecordBuffer>) {
        let mut pool_bytes: usize = self.buffers.iter().map(RecordBuffer::get_capacity).sum();
        let has_room = |buffer: &mut RecordBuffer| {
            let has_room = pool_bytes + buffer.get_capacity() <= MAX_POOL_BYTES;
            pool_bytes += usize::from(has_room) * buffer.get_capacity();
            has_room
        };
        for mut buffer in buffers.extract_if(.., has_room) {
            buffer.clear();
            self.buffers.push(buffer);
        }
    }

    /// Moves the buffers that were not taken since the last call to `output`.
    pub fn remove_unused(&mut self, output: &mut Vec<RecordBuffer>) {
        output.extend(self.buffers.drain(..self.unused_count));
        self.unused_count = self.buffers.len();
    }
}

impl RecordBuffer {
    pub fn get_records(&self) -> &[u8] {
        &self.bytes[self.record_offset..]
    }

    /// Returns a vector that may only be appended to.
    #[inline]
    pub fn get_output(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    fn get_capacity(&self) -> usize {
        self.bytes.capacity()
    }

    fn clear(&mut self) {
        self.record_offset = self.compute_record_offset();
        self.bytes.resize(self.record_offset, 0);
    }

    /// Returns `frame_bytes` aligned bytes: room for the header, the records, and zeros. The records are
    /// then void. They move only if the buffer is new or has grown.
    pub fn extend_to_frame(&mut self, frame_bytes: usize) -> &mut [u8] {
        let records = self.record_offset..self.bytes.len();
        (self.bytes).reserve((BLOCK_BYTES + frame_bytes).saturating_sub(records.end));
        self.record_offset = self.compute_record_offset();
        let record_end = self.record_offset + records.len();
        if self.record_offset != records.start {
            self.bytes.resize(records.end.max(record_end), 0);
            self.bytes.copy_within(records, self.record_offset);
            self.bytes.truncate(record_end);
        }
        let frame_offset = self.record_offset - HEADER_BYTES;
        self.bytes.resize(frame_offset + frame_bytes, 0);
        &mut self.bytes[frame_offset..]
    }

    /// Must follow [`Self::extend_to_frame`].
    pub fn get_frame(&self) -> &[u8] {
        &self.bytes[self.record_offset - HEADER_BYTES..]
    }

    fn compute_record_offset(&self) -> usize {
        self.bytes.as_ptr().align_offset(BLOCK_BYTES) + HEADER_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_buffer(capacity: usize) -> RecordBuffer {
        RecordBuffer {
            bytes: Vec::with_capacity(capacity),
            record_offset: 0,
        }
    }

    #[test]
    fn pool_is_bounded_and_releases_the_buffers_that_an_epoch_has_not_taken() {
        let (mut pool, capacity) = (BufferPool::default(), MAX_POOL_BYTES / 4);
        let mut buffers: Vec<_> = (0..5).map(|_| create_buffer(capacity)).collect();
        pool.add_buffers(&mut buffers);
        assert_eq!(buffers.len(), 1);
        pool.remove_unused(&mut buffers);
        assert_eq!(pool.buffers.len(), 4);

        let buffer = pool.take_buffer();
        assert_eq!(buffer.get_capacity(), capacity);
        pool.add_buffers(&mut vec![buffer]);
        pool.remove_unused(&mut buffers);
        assert_eq!((pool.buffers.len(), buffers.len()), (1, 4));
    }
}
