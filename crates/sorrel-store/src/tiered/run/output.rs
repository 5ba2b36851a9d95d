//! A file of runs that is being written.
//!
//! The index and the directory go through the page cache, because every duplicate check and removal
//! may need them. Bodies mostly do not; see [`MIN_DIRECT_BYTES`]. No block is written both ways.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::Run;
use super::format::{BODY_BYTES, MIN_DIRECT_BYTES, RunId, count_index_bytes};
use crate::StoreError;
use crate::fs::{Access, AlignedBuffer, BLOCK_BYTES, File, FileSystem, sync_or_fail};
use crate::tiered::context::Context;
use crate::tiered::pacing::Pace;

/// Bytes per write. With one more body they fit half a MiB, and so the L2 cache.
pub const WRITE_BYTES: usize = (512 << 10) - BLOCK_BYTES;

/// A pause follows at least this many bytes.
const MIN_PACED_BYTES: u64 = 256 << 10;

/// Holds one run after another. Dropping it without [`Self::keep_file`] removes the file.
pub struct Output {
    pub context: Arc<Context>,
    file_system: Arc<dyn FileSystem>,
    pub file_id: RunId,
    pub file: Arc<dyn File>,
    /// Opened for the first run whose bodies may fill a direct write.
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
    max_unsynced_bytes: u64,
    pace: Option<Arc<Pace>>,
    /// `written_bytes` at the last pause.
    paced_bytes: u64,
}

impl Output {
    pub fn create(
        context: &Arc<Context>,
        file_id: RunId,
        max_unsynced_bytes: u64,
    ) -> Result<Self, StoreError> {
        Self::create_in(&context.file_system, context, file_id, max_unsynced_bytes)
    }

    pub fn create_in(
        file_system: &Arc<dyn FileSystem>,
        context: &Arc<Context>,
        file_id: RunId,
        max_unsynced_bytes: u64,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            file_system: file_system.clone(),
            context: context.clone(),
            file_id,
            file: file_system.create_file(&file_id.to_file_name())?,
            direct_file: None,
            is_complete: false,
            index_offset: 0,
            body_offset: 0,
            bodies: AlignedBuffer::default(),
            buffered_bytes: 0,
            written_bytes: 0,
            synced_bytes: 0,
            max_unsynced_bytes,
            pace: None,
            paced_bytes: 0,
        })
    }

    pub fn with_pace(mut self, pace: &Arc<Pace>) -> Self {
        self.pace = Some(pace.clone());
        self
    }

    /// Starts a run after the previous one's tail, and returns the offset of the space that it
    /// reserves for an index of `max_entry_count` entries.
    pub fn start_run(&mut self, max_entry_count: Option<u32>) -> Result<u64, StoreError> {
        self.index_offset = self.body_offset;
        self.body_offset += max_entry_count.map_or(0, count_index_bytes);
        let max_body_bytes =
            max_entry_count.map_or(usize::MAX, |count| count as usize * BODY_BYTES);
        if max_body_bytes >= MIN_DIRECT_BYTES {
            self.body_offset = self.body_offset.next_multiple_of(BLOCK_BYTES as u64);
            if self.direct_file.is_none() {
                let name = self.file_id.to_file_name();
                self.direct_file = Some(self.file_system.open_file(&name, Access::Direct)?);
            }
        }
        // Growing the buffer later would discard its contents.
        (self.bodies).get_slice(max_body_bytes.min(WRITE_BYTES + BODY_BYTES));
        Ok(self.index_offset)
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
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

    /// Frees the memory of the last run.
    pub fn release_buffer(&mut self) {
        self.bodies = AlignedBuffer::default();
    }

    pub fn sync_file(&mut self) -> Result<(), StoreError> {
        self.synced_bytes = self.written_bytes;
        Ok(sync_or_fail(self.file.sync_data())?)
    }

    /// Must follow [`Self::sync_file`].
    pub fn keep_file(mut self) {
        self.is_complete = true;
    }

    /// The same for a file that may have several of `runs`, whose descriptors then get its size.
    pub fn keep_shared_file<'a>(self, runs: impl IntoIterator<Item = &'a mut Run>) {
        let descriptors = runs.into_iter().map(|run| &mut run.descriptor);
        for descriptor in descriptors.filter(|run| run.file_id == self.file_id) {
            descriptor.shared_file_bytes =
                (self.written_bytes > descriptor.get_disk_bytes()).then_some(self.written_bytes);
        }
        self.keep_file();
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
        self.context.check_open()?;
        if self.written_bytes >= self.synced_bytes + self.max_unsynced_bytes {
            self.sync_file()?;
        }
        let unpaced_bytes = self.written_bytes - self.paced_bytes;
        if let Some(pace) = self
            .pace
            .as_ref()
            .filter(|_| unpaced_bytes >= MIN_PACED_BYTES)
        {
            self.paced_bytes = self.written_bytes;
            (self.file_system).pause_thread(pace.compute_pause(unpaced_bytes));
        }
        Ok(())
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        if !self.is_complete {
            // If this fails, the next start removes the file, because no manifest names it.
            self.context
                .file_system
                .remove_file(&self.file_id.to_file_name())
                .ok();
            (self.context.run_file_bytes).fetch_sub(self.written_bytes, Ordering::Relaxed);
        }
    }
}
