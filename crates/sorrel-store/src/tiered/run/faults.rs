//! Reads of a run's file, and the faults that they have met.
//!
//! A read error says nothing about the stored bytes, so it is an error of its own. A block reads as
//! zeros, which then fail their checksum, only past the end of the file or once it is abandoned.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use super::Run;
use super::format::{Entry, count_index_bytes};
use super::page_cache::PageCache;
use super::rebuild::visit_intact_entries;
use crate::executor::lock_mutex;
use crate::fs::{BLOCK_BYTES, File, FileSystem, is_unreadable};
use crate::tiered::manifest::Manifest;
use crate::tiered::memtable::to_cell_id;
use crate::{CellKey, MailboxRange, StoreError};

/// The failed reads and checksums of all runs of a store. Clones share the count.
#[derive(Clone, Default)]
pub(in crate::tiered) struct FaultCounter(Arc<AtomicU64>);

pub(super) struct RunFaults {
    state: Mutex<Faults>,
    counter: FaultCounter,
}

#[derive(Default)]
struct Faults {
    is_damaged: bool,
    damaged_page_indexes: BTreeSet<u32>,
    /// Indexes of the blocks whose last read failed, apart from `abandoned_blocks`.
    unreadable_blocks: BTreeSet<u64>,
    abandoned_blocks: BTreeSet<u64>,
}

impl FaultCounter {
    pub fn get_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    fn record_fault(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

impl RunFaults {
    pub fn new(counter: &FaultCounter) -> Self {
        Self {
            state: Mutex::default(),
            counter: counter.clone(),
        }
    }
}

impl Run {
    /// Returns whether the run has to be rewritten.
    pub fn is_damaged(&self) -> bool {
        lock_mutex(&self.faults.state).is_damaged
    }

    pub fn count_unreadable_blocks(&self) -> usize {
        lock_mutex(&self.faults.state).unreadable_blocks.len()
    }

    pub fn count_abandoned_blocks(&self) -> usize {
        lock_mutex(&self.faults.state).abandoned_blocks.len()
    }

    /// Returns the indexes of the unreadable blocks.
    pub fn list_unreadable_blocks(&self) -> BTreeSet<u64> {
        lock_mutex(&self.faults.state).unreadable_blocks.clone()
    }

    /// Abandons those of `block_indexes` that are still unreadable.
    pub fn abandon_unreadable_blocks(&self, block_indexes: &BTreeSet<u64>) {
        let faults = &mut *lock_mutex(&self.faults.state);
        let blocks =
            (faults.unreadable_blocks).extract_if(.., |index| block_indexes.contains(index));
        faults.abandoned_blocks.extend(blocks);
        faults.is_damaged |= !faults.abandoned_blocks.is_empty();
    }

    /// Reads the unreadable blocks again. Returns false if some still fail, and so do the first and
    /// the last block of the run, or its only block and the manifest. That points to an outage of the disk.
    pub fn retry_unreadable_blocks(&self, file_system: &dyn FileSystem) -> bool {
        let is_readable = |block_index: &u64| {
            let offset = block_index * BLOCK_BYTES as u64;
            let result = self.file.read_exact_at(&mut [0; BLOCK_BYTES], offset);
            !result.is_err_and(|error| is_unreadable(&error))
        };
        let mut blocks = self.list_unreadable_blocks();
        blocks.retain(is_readable);
        (lock_mutex(&self.faults.state).unreadable_blocks).retain(|index| !blocks.contains(index));
        let descriptor = &self.descriptor;
        let end_blocks = [
            descriptor.index_offset.min(descriptor.body_offset),
            descriptor.get_directory_offset() + descriptor.directory_bytes - 1,
        ]
        .map(|offset| offset / BLOCK_BYTES as u64);
        self.count_unreadable_blocks() == 0
            || end_blocks.iter().any(is_readable)
            || (end_blocks[0] == end_blocks[1] && Manifest::is_readable(file_system))
    }

    /// Returns the cells with a body in `block_indexes`, or `None` if those also have index pages or records.
    pub fn list_cells_in_blocks(&self, block_indexes: &BTreeSet<u64>) -> Option<Vec<CellKey>> {
        let is_affected = |offset: u64, byte_count: u64| {
            let blocks =
                offset / BLOCK_BYTES as u64..(offset + byte_count).div_ceil(BLOCK_BYTES as u64);
            byte_count > 0 && block_indexes.range(blocks).next().is_some()
        };
        let descriptor = &self.descriptor;
        if is_affected(
            descriptor.index_offset,
            count_index_bytes(descriptor.entry_count),
        ) || is_affected(descriptor.get_record_offset(), descriptor.record_bytes)
        {
            return None;
        }
        let (mut keys, page_cache) = (Vec::new(), &mut PageCache::from_slot_count(1));
        let body_bytes = descriptor.get_body_bytes() as u64;
        for (mailbox_id, entries) in self.iterate_mailboxes(&MailboxRange::ALL.first) {
            let visit_entry = |_, key, entry| {
                if let Entry::Cell { body_index } = entry
                    && is_affected(descriptor.get_body_offset(body_index), body_bytes)
                {
                    let cell_id = to_cell_id(key);
                    keys.push(CellKey {
                        mailbox_id,
                        cell_id,
                    });
                }
            };
            visit_intact_entries(self, page_cache, entries.indexes, visit_entry).ok()?;
        }
        Some(keys)
    }

    /// Marks the run as damaged, and returns the error for a failed checksum.
    pub(super) fn record_damage(&self) -> StoreError {
        lock_mutex(&self.faults.state).is_damaged = true;
        self.faults.counter.record_fault();
        StoreError::CorruptShard { shard: self.shard }
    }

    /// The same for an index page.
    pub(super) fn record_page_damage(&self, page_index: u32) -> StoreError {
        (lock_mutex(&self.faults.state).damaged_page_indexes).insert(page_index);
        self.record_damage()
    }

    /// Returns whether any read of the page has failed its checksum, even if a later one passed.
    pub(super) fn is_page_damaged(&self, page_index: u32) -> bool {
        (lock_mutex(&self.faults.state).damaged_page_indexes).contains(&page_index)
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
                self.faults.counter.record_fault();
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
                    let mut faults = lock_mutex(&self.faults.state);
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
