//! Reads of a run's file, and the faults that they have met.
//!
//! A read error says nothing about the stored bytes, so it is an error of its own. A block reads as
//! zeros, which then fail their checksum, only past the end of the file or once it is abandoned.

use std::collections::BTreeSet;
use std::io;
use std::sync::Mutex;

use super::Run;
use crate::StoreError;
use crate::executor::lock_mutex;
use crate::fs::{BLOCK_BYTES, File, is_unreadable};

#[derive(Default)]
pub(super) struct RunFaults(Mutex<Faults>);

#[derive(Default)]
struct Faults {
    is_damaged: bool,
    /// Indexes of the blocks whose last read failed, apart from `abandoned_blocks`.
    unreadable_blocks: BTreeSet<u64>,
    abandoned_blocks: BTreeSet<u64>,
    unreported_count: u64,
}

impl Run {
    /// Returns whether the run has to be rewritten.
    pub fn is_damaged(&self) -> bool {
        lock_mutex(&self.faults.0).is_damaged
    }

    pub fn count_unreadable_blocks(&self) -> usize {
        lock_mutex(&self.faults.0).unreadable_blocks.len()
    }

    pub fn count_abandoned_blocks(&self) -> usize {
        lock_mutex(&self.faults.0).abandoned_blocks.len()
    }

    /// Returns the failed reads and checksums since the last call.
    pub fn take_fault_count(&self) -> u64 {
        std::mem::take(&mut lock_mutex(&self.faults.0).unreported_count)
    }

    pub fn abandon_unreadable_blocks(&self) {
        let faults = &mut *lock_mutex(&self.faults.0);
        faults.is_damaged |= !faults.unreadable_blocks.is_empty();
        (faults.abandoned_blocks).append(&mut faults.unreadable_blocks);
    }

    /// Reads the unreadable blocks again. Returns false if some still fail, and so do the first and
    /// the last byte of the run, which points to an outage of the disk and not to bad sectors.
    pub fn retry_unreadable_blocks(&self) -> bool {
        let is_readable = |offset| {
            let result = self.file.read_exact_at(&mut [0], offset);
            !result.is_err_and(|error| is_unreadable(&error))
        };
        let mut blocks = lock_mutex(&self.faults.0).unreadable_blocks.clone();
        blocks.retain(|block_index| is_readable(block_index * BLOCK_BYTES as u64));
        (lock_mutex(&self.faults.0).unreadable_blocks).retain(|index| !blocks.contains(index));
        let descriptor = &self.descriptor;
        self.count_unreadable_blocks() == 0
            || is_readable(descriptor.index_offset.min(descriptor.body_offset))
            || is_readable(descriptor.get_directory_offset() + descriptor.directory_bytes - 1)
    }

    /// Marks the run as damaged, and returns the error for a failed checksum.
    pub(super) fn record_damage(&self) -> StoreError {
        let mut faults = lock_mutex(&self.faults.0);
        faults.is_damaged = true;
        faults.unreported_count += 1;
        StoreError::CorruptShard { shard: self.shard }
    }

    /// Fills `buffer` from `offset` of `file`, which is a handle of this run's file.
    pub(super) fn read_from_file(
        &self,
        file: &dyn File,
        buffer: &mut [u8],
        offset: u64,
    ) -> Result<(), StoreError> {
        match file.read_exact_at(buffer, offset) {
            Err(error) if is_unreadable(&error) || error.kind() == io::ErrorKind::UnexpectedEof => {
                lock_mutex(&self.faults.0).unreported_count += 1;
                self.read_each_block(buffer, offset)
            }
            result => Ok(result?),
        }
    }

    #[cold]
    fn read_each_block(&self, buffer: &mut [u8], mut offset: u64) -> Result<(), StoreError> {
        let stored_bytes = self.file.get_length()?.saturating_sub(offset);
        let (mut buffer, truncated) = buffer.split_at_mut(buffer.len().min(stored_bytes as usize));
        truncated.fill(0);
        let mut result = Ok(());
        while !buffer.is_empty() {
            let length = (buffer.len()).min(BLOCK_BYTES - offset as usize % BLOCK_BYTES);
            let (block, remainder) = buffer.split_at_mut(length);
            match self.file.read_exact_at(block, offset) {
                Err(error) if is_unreadable(&error) => {
                    let mut faults = lock_mutex(&self.faults.0);
                    let block_index = offset / BLOCK_BYTES as u64;
                    if faults.abandoned_blocks.contains(&block_index) {
                        block.fill(0);
                    } else {
                        faults.unreadable_blocks.insert(block_index);
                        result = Err(StoreError::UnreadableShard { shard: self.shard });
                    }
                }
                other => other?,
            }
            (buffer, offset) = (remainder, offset + length as u64);
        }
        result
    }
}
