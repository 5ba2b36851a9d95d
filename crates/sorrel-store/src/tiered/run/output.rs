//! The file of a run that is being written.
//!
//! The index and the directory go through the page cache, because every duplicate check and removal
//! may need them. Bodies mostly do not; see [`MIN_DIRECT_BYTES`]. No block is written both ways.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::format::{BODY_BYTES, MIN_DIRECT_BYTES, RunId, count_index_bytes};
use crate::StoreError;
use crate::fs::{Access, AlignedBuffer, BLOCK_BYTES, File, sync_or_fail};
use crate::tiered::context::Context;

/// Bytes per write. With one more body they fit half a MiB, and so the L2 cache.
pub const WRITE_BYTES: usize = (512 << 10) - BLOCK_BYTES;

/// Bytes between syncs. A commit of the log flushes the disk's whole write cache, so it waits for up
/// to this much of each run that is being written: 14 ms at 150 MB/s.
const SYNC_BYTES: u64 = 2 << 20;

/// Dropping it before [`Self::finish_file`] removes the file.
pub struct Output<'a> {
    context: &'a Context,
    name: String,
    file: Arc<dyn File>,
    /// Set if the bodies may fill a direct write. They then start at a block boundary.
    direct_file: Option<Arc<dyn File>>,
    is_complete: bool,
    /// Where the next index page goes.
    index_offset: u64,
    /// Where the first byte of `bodies` goes.
    body_offset: u64,
    bodies: AlignedBuffer,
    buffered_bytes: usize,
    written_bytes: u64,
    synced_bytes: u64,
}

impl<'a> Output<'a> {
    pub fn create(
        context: &'a Context,
        id: RunId,
        max_entry_count: u32,
    ) -> Result<Self, StoreError> {
        let name = id.to_file_name();
        let mut output = Self {
            context,
            file: context.file_system.create_file(&name)?,
            name,
            direct_file: None,
            is_complete: false,
            index_offset: 0,
            body_offset: count_index_bytes(max_entry_count),
            bodies: AlignedBuffer::default(),
            buffered_bytes: 0,
            written_bytes: 0,
            synced_bytes: 0,
        };
        let max_body_bytes = max_entry_count as usize * BODY_BYTES;
        if max_body_bytes >= MIN_DIRECT_BYTES {
            output.body_offset = output.body_offset.next_multiple_of(BLOCK_BYTES as u64);
            output.direct_file = Some(
                context
                    .file_system
                    .open_file(&output.name, Access::Direct)?,
            );
        }
        // Growing the buffer later would discard its contents.
        output
            .bodies
            .get_slice(max_body_bytes.min(WRITE_BYTES + BODY_BYTES));
        Ok(output)
    }

    /// Returns where the next body goes.
    pub fn get_body_offset(&self) -> u64 {
        self.body_offset + self.buffered_bytes as u64
    }

    /// Writes `pages` after the previous ones, and empties it.
    pub fn append_index(&mut self, pages: &mut Vec<u8>) -> Result<(), StoreError> {
        self.file.write_all_at(pages, self.index_offset)?;
        self.index_offset += pages.len() as u64;
        self.record_write(pages.len());
        pages.clear();
        self.pace_writes()
    }

    /// Adds the body that `write_body` puts in its argument.
    pub fn append_body(&mut self, write_body: impl FnOnce(&mut [u8])) -> Result<(), StoreError> {
        let start = self.buffered_bytes;
        self.buffered_bytes += BODY_BYTES;
        write_body(&mut self.bodies.get_slice(self.buffered_bytes)[start..]);
        if self.buffered_bytes >= WRITE_BYTES {
            self.write_whole_blocks()?;
            self.pace_writes()?;
        }
        Ok(())
    }

    /// Writes `bytes` after the bodies and any earlier tail, and empties it. No body may follow.
    pub fn append_tail(&mut self, bytes: &mut Vec<u8>) -> Result<(), StoreError> {
        if self.buffered_bytes >= MIN_DIRECT_BYTES {
            self.write_whole_blocks()?;
        }
        let bodies = self
            .bodies
            .get_slice(std::mem::take(&mut self.buffered_bytes));
        let tail = [bodies, &bytes[..]].concat();
        self.file.write_all_at(&tail, self.body_offset)?;
        self.body_offset += tail.len() as u64;
        self.record_write(tail.len());
        bytes.clear();
        self.pace_writes()
    }

    /// Syncs the file.
    pub fn finish_file(mut self) -> Result<Arc<dyn File>, StoreError> {
        sync_or_fail(self.file.sync_data())?;
        self.is_complete = true;
        Ok(self.file.clone())
    }

    fn write_whole_blocks(&mut self) -> Result<(), StoreError> {
        let file = (self.direct_file.as_ref()).expect("max_entry_count bounds the bodies");
        let bodies = self.bodies.get_slice(self.buffered_bytes);
        let byte_count = bodies.len() - bodies.len() % BLOCK_BYTES;
        file.write_all_at(&bodies[..byte_count], self.body_offset)?;
        bodies.copy_within(byte_count.., 0);
        self.buffered_bytes -= byte_count;
        self.body_offset += byte_count as u64;
        self.record_write(byte_count);
        Ok(())
    }

    fn record_write(&mut self, byte_count: usize) {
        self.written_bytes += byte_count as u64;
        (self.context.run_file_bytes).fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    fn pace_writes(&mut self) -> Result<(), StoreError> {
        if self.context.is_closing.load(Ordering::Relaxed) {
            return Err(std::io::Error::other("store is closing").into());
        }
        if self.written_bytes >= self.synced_bytes + SYNC_BYTES {
            self.synced_bytes = self.written_bytes;
            sync_or_fail(self.file.sync_data())?;
        }
        Ok(())
    }
}

impl Drop for Output<'_> {
    fn drop(&mut self) {
        if !self.is_complete {
            // If this fails, the next start removes the file, because no manifest names it.
            self.context.file_system.remove_file(&self.name).ok();
            (self.context.run_file_bytes).fetch_sub(self.written_bytes, Ordering::Relaxed);
        }
    }
}
