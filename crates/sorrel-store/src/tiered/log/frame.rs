//! Log frames. One group commit is one frame, padded to whole blocks so that a torn write never
//! damages an earlier commit. Header, records and padding are all encrypted.

use sorrel_wire::aead::{AeadKey, NONCE_BYTES, Nonce, TAG_BYTES};

use crate::fs::{AlignedBuffer, BLOCK_BYTES, File};
use crate::tiered::cipher::{ENVELOPE_BYTES, open_envelope, seal_envelope};
use crate::{LogPosition, StoreError};

/// The header envelope holds the length of the records and the position before the first.
const HEADER_BYTES: usize = ENVELOPE_BYTES + 16;

/// Bytes that [`seal_frame`] needs in front of the records.
pub const PREFIX_BYTES: usize = HEADER_BYTES;

/// How far past an invalid frame recovery looks for a later one. A frame has less than two full
/// batches and one record, and the largest records are metadata of a few MiB.
const SEARCH_BYTES: u64 = 6 * super::FULL_BATCH_BYTES as u64;

const READ_BYTES: usize = 1 << 20;

/// One commit, decrypted.
pub struct Frame<'a> {
    pub previous_position: LogPosition,
    pub records: &'a [u8],
}

/// Reads the frames of one epoch.
pub struct FrameReader<'a> {
    file: &'a dyn File,
    key: AeadKey,
    file_bytes: u64,
    /// Where the next frame starts.
    pub offset: u64,
    window: AlignedBuffer,
    window_range: std::ops::Range<u64>,
}

struct Header {
    nonce: Nonce,
    record_bytes: usize,
    previous_position: LogPosition,
}

pub fn count_frame_bytes(record_bytes: usize) -> usize {
    (HEADER_BYTES + record_bytes + TAG_BYTES).next_multiple_of(BLOCK_BYTES)
}

/// Encrypts `frame` in place. It has [`count_frame_bytes`] bytes, with the records after
/// [`PREFIX_BYTES`].
///
/// `nonce` is random, because after a crash or a rollback a frame is written over an earlier one.
/// The offset is authenticated, so a frame is valid nowhere else.
pub fn seal_frame(
    key: &AeadKey,
    nonce: Nonce,
    offset: u64,
    previous_position: LogPosition,
    record_bytes: usize,
    frame: &mut [u8],
) {
    let (header, payload) = frame.split_at_mut(HEADER_BYTES);
    let fields = [
        (record_bytes as u64).to_le_bytes(),
        previous_position.0.to_le_bytes(),
    ];
    header[NONCE_BYTES..][..16].copy_from_slice(fields.as_flattened());
    seal_envelope(key, nonce, &offset.to_le_bytes(), header);
    payload[record_bytes..].fill(0);
    key.seal(derive_payload_nonce(nonce), &[], payload);
}

fn derive_payload_nonce(mut header_nonce: Nonce) -> Nonce {
    header_nonce[0] ^= 1;
    header_nonce
}

impl<'a> FrameReader<'a> {
    pub fn new(file: &'a dyn File, key: AeadKey) -> Result<Self, StoreError> {
        let file_bytes = file.get_length()? / BLOCK_BYTES as u64 * BLOCK_BYTES as u64;
        Ok(Self {
            file,
            key,
            file_bytes,
            offset: 0,
            window: AlignedBuffer::default(),
            window_range: 0..0,
        })
    }

    /// Returns the next frame, or `None` at the end of the log.
    ///
    /// A frame is written only after the one before it is synced. So an invalid frame is a torn
    /// tail, which was never reported as durable, if nothing valid follows it, and corruption otherwise.
    pub fn read_frame(&mut self) -> Result<Option<Frame<'_>>, StoreError> {
        if let Some(header) = self.read_header(self.offset)? {
            let frame_bytes = count_frame_bytes(header.record_bytes);
            if self.offset + frame_bytes as u64 <= self.file_bytes {
                let range = self.load_window(self.offset, frame_bytes)?;
                let payload = &mut self.window.get_slice(range.end)[range.start + HEADER_BYTES..];
                if self
                    .key
                    .open(derive_payload_nonce(header.nonce), &[], payload)
                    .is_ok()
                {
                    self.offset += frame_bytes as u64;
                    let records = &self.window.get_slice(range.end)[range.start + HEADER_BYTES..]
                        [..header.record_bytes];
                    return Ok(Some(Frame {
                        previous_position: header.previous_position,
                        records,
                    }));
                }
            }
        }
        // A failed decryption has overwritten the window.
        self.window_range = 0..0;
        let search_end = self.file_bytes.min(self.offset + SEARCH_BYTES);
        for offset in (self.offset..search_end).step_by(BLOCK_BYTES).skip(1) {
            if self.read_header(offset)?.is_some() {
                let detail = format!(
                    "log frame at offset={} is damaged and is not the last",
                    self.offset
                );
                return Err(StoreError::Corrupt { detail });
            }
        }
        Ok(None)
    }

    fn read_header(&mut self, offset: u64) -> Result<Option<Header>, StoreError> {
        if offset >= self.file_bytes {
            return Ok(None);
        }
        let range = self.load_window(offset, HEADER_BYTES)?;
        let mut envelope = [0; HEADER_BYTES];
        envelope.copy_from_slice(&self.window.get_slice(range.end)[range.start..]);
        let nonce = *envelope
            .first_chunk()
            .expect("the header starts with a nonce");
        Ok(
            open_envelope(&self.key, &offset.to_le_bytes(), &mut envelope).map(|plaintext| {
                let fields = plaintext.as_chunks().0;
                Header {
                    nonce,
                    record_bytes: u64::from_le_bytes(fields[0]) as usize,
                    previous_position: LogPosition(u64::from_le_bytes(fields[1])),
                }
            }),
        )
    }

    /// Makes the window cover `length` bytes at the aligned `offset`, and returns their range in it.
    fn load_window(
        &mut self,
        offset: u64,
        length: usize,
    ) -> Result<std::ops::Range<usize>, StoreError> {
        if offset < self.window_range.start || offset + length as u64 > self.window_range.end {
            let end = self.file_bytes.min(offset + length.max(READ_BYTES) as u64);
            self.file
                .read_exact_at(self.window.get_slice((end - offset) as usize), offset)?;
            self.window_range = offset..end;
        }
        let start = (offset - self.window_range.start) as usize;
        Ok(start..start + length)
    }
}
