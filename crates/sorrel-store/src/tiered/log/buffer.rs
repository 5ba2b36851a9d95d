//! Records in the memory of their future frame, so that they are encrypted and written without a copy.

use super::frame::HEADER_BYTES;
use crate::fs::BLOCK_BYTES;

/// Padding up to an aligned address, room for a frame's header, and records.
#[derive(Default)]
pub(in crate::tiered) struct RecordBuffer {
    bytes: Vec<u8>,
    record_offset: usize,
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

    pub fn get_capacity(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn clear(&mut self) {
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
