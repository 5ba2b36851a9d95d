//! The cold tier: immutable, encrypted files that each hold part of one shard, sorted by key.

pub(super) mod filter;
pub(super) mod format;
pub(super) mod merge;
mod output;
pub(super) mod page_cache;
pub(super) mod records;
pub(super) mod scanner;
pub(super) mod writer;

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use sorrel_wire::MailboxId;
use sorrel_wire::aead::AeadKey;

use self::filter::Filter;
use self::format::{
    DIRECTORY_PAGE_INDEX, DirectoryRecord, PAGE_BYTES, PAGE_ENTRIES, RunDescriptor, RunId,
    count_index_bytes, create_nonce,
};
use self::records::RecordDirectory;
use self::scanner::RunScanner;
use super::StorageKey;
use super::context::Context;
use super::memtable::to_cell_id;
use crate::fs::{Access, File, FileSystem, read_or_zero_at};
use crate::{MailboxRange, Prefetch, ReadMode, ShardId, StoreError};

/// An open run. Memory holds 20 bytes per mailbox and nothing per cell, except for a filter while
/// the budget allows.
pub(super) struct Run {
    pub descriptor: RunDescriptor,
    pub shard: ShardId,
    pub filter: OnceLock<Filter>,
    pub records: RecordDirectory,
    file: Arc<dyn File>,
    key: AeadKey,
    directory: Box<[DirectorySlot]>,
}

pub(super) struct DirectorySlot {
    mailbox_id: MailboxId,
    /// The index after the mailbox's last entry, shifted left by one, plus 1 if it has a cell.
    packed_end: u32,
}

/// One mailbox's part of a run's index.
pub(super) struct MailboxEntries {
    pub indexes: Range<u32>,
    pub has_cells: bool,
}

impl StorageKey {
    fn derive_run_key(&self, id: RunId) -> AeadKey {
        self.derive_key("store run", &id.0.to_le_bytes())
    }

    pub(super) fn derive_body_key(&self, shard: ShardId) -> AeadKey {
        self.derive_key("store body", &shard.0.to_le_bytes())
    }
}

impl Run {
    /// Opens a run and returns its directory too. Reads nothing else.
    pub fn open(
        file_system: &dyn FileSystem,
        storage_key: &StorageKey,
        shard: ShardId,
        descriptor: RunDescriptor,
    ) -> Result<(Self, Vec<DirectoryRecord>), StoreError> {
        let file = match file_system.open_file(&descriptor.id.to_file_name(), Access::Read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(StoreError::CorruptShard { shard });
            }
            result => result?,
        };
        let mut run = Self {
            descriptor,
            shard,
            filter: OnceLock::new(),
            records: RecordDirectory::default(),
            file,
            key: storage_key.derive_run_key(descriptor.id),
            directory: Box::default(),
        };
        // Damage at this point erases the whole store, so a read error must not count as damage.
        let mut buffer = vec![0; descriptor.directory_bytes as usize];
        (run.file
            .read_exact_at(&mut buffer, descriptor.get_directory_offset()))
        .map_err(|error| run.classify_read_error(error))?;
        let mailboxes;
        (mailboxes, run.records) = run.decode_directory(&mut buffer)?;
        run.directory = index_directory(&mailboxes);
        Ok((run, mailboxes))
    }

    /// Lets the disk read the directories of many runs at once. [`Self::open`] reports any error.
    pub fn start_directory_readahead(file_system: &dyn FileSystem, descriptor: &RunDescriptor) {
        if let Ok(file) = file_system.open_file(&descriptor.id.to_file_name(), Access::Read) {
            let offset = descriptor.get_directory_offset();
            file.start_readahead(offset..offset + descriptor.directory_bytes);
        }
    }

    pub fn get_slot_count(&self) -> usize {
        self.directory.len()
    }

    pub fn find_mailbox(&self, mailbox_id: &MailboxId) -> Option<MailboxEntries> {
        let (found_id, entries) = self.iterate_mailboxes(mailbox_id).next()?;
        (found_id == *mailbox_id).then_some(entries)
    }

    /// Returns the mailboxes from `first` on, in ID order.
    pub fn iterate_mailboxes(
        &self,
        first: &MailboxId,
    ) -> impl Iterator<Item = (MailboxId, MailboxEntries)> + use<'_> {
        let first = u128::from_be_bytes(first.0);
        let first_index = self
            .directory
            .partition_point(|slot| u128::from_be_bytes(slot.mailbox_id.0) < first);
        let mut end = first_index
            .checked_sub(1)
            .map_or(0, |index| self.directory[index].packed_end >> 1);
        self.directory[first_index..].iter().map(move |slot| {
            let start = std::mem::replace(&mut end, slot.packed_end >> 1);
            (
                slot.mailbox_id,
                MailboxEntries {
                    indexes: start..end,
                    has_cells: slot.packed_end & 1 == 1,
                },
            )
        })
    }

    /// Returns the mailbox at which those from `first` on reach `entry_count` entries, if they do.
    pub fn find_slice_end(&self, first: &MailboxId, entry_count: u32) -> Option<MailboxId> {
        let mut total_count = 0;
        self.iterate_mailboxes(first)
            .find_map(|(mailbox_id, entries)| {
                total_count += entries.indexes.len();
                (total_count >= entry_count as usize).then_some(mailbox_id)
            })
    }

    /// Builds the filter from the index, if the budget allows.
    pub fn build_filter(&self, context: &Context) -> Result<(), StoreError> {
        let Some(mut filter) = context
            .filter_budget
            .allocate_filter(self.descriptor.entry_count)
        else {
            return Ok(());
        };
        let mut scanner = RunScanner::new(self, &*context.file_system);
        for (mailbox_id, entries) in self.iterate_mailboxes(&MailboxRange::ALL.first) {
            for _ in entries.indexes {
                let cell_id = to_cell_id(scanner.read_entry()?.0);
                filter.insert_hash(context.hasher.hash_cell(&mailbox_id, &cell_id));
            }
        }
        self.filter.get_or_init(|| filter.finish_filter());
        Ok(())
    }

    pub fn read_directory(&self) -> Result<Vec<DirectoryRecord>, StoreError> {
        let mut buffer = vec![0; self.descriptor.directory_bytes as usize];
        self.read_bytes(
            &mut buffer,
            self.descriptor.get_directory_offset(),
            ReadMode::Blocking,
        )?;
        Ok(self.decode_directory(&mut buffer)?.0)
    }

    fn decode_directory(
        &self,
        buffer: &mut [u8],
    ) -> Result<(Vec<DirectoryRecord>, RecordDirectory), StoreError> {
        let plaintext = self
            .key
            .open(create_nonce(DIRECTORY_PAGE_INDEX), &[], buffer);
        plaintext
            .ok()
            .and_then(|plaintext| match self.descriptor.version {
                1 => Some((
                    postcard::from_bytes(plaintext).ok()?,
                    RecordDirectory::default(),
                )),
                _ => postcard::from_bytes(plaintext).ok(),
            })
            .ok_or(self.create_corruption_error())
    }

    /// Adds the index pages of a mailbox to `prefetch`.
    pub fn add_index_range(&self, mailbox_id: &MailboxId, prefetch: &mut Prefetch) {
        if let Some(MailboxEntries { indexes, .. }) = self.find_mailbox(mailbox_id) {
            let start = u64::from(indexes.start / PAGE_ENTRIES) * PAGE_BYTES as u64;
            prefetch.add_range(&self.file, start..count_index_bytes(indexes.end));
        }
    }

    /// Adds the bodies at `indexes` to `prefetch`.
    pub fn add_body_range(&self, indexes: Range<u32>, prefetch: &mut Prefetch) {
        let get_offset = |index| self.descriptor.get_body_offset(index);
        prefetch.add_range(
            &self.file,
            get_offset(indexes.start)..get_offset(indexes.end),
        );
    }

    /// Reads raw bytes. After a miss the [`Prefetch`] is empty, because only the caller knows what
    /// else its operation reads.
    pub fn read_bytes(
        &self,
        buffer: &mut [u8],
        offset: u64,
        mode: ReadMode,
    ) -> Result<(), StoreError> {
        if mode == ReadMode::CachedOnly {
            return match self.file.read_cached_at(buffer, offset)? {
                true => Ok(()),
                false => Err(StoreError::NotCached(Prefetch::default())),
            };
        }
        read_or_zero_at(&*self.file, buffer, offset)
            .map_err(|error| self.classify_read_error(error))
    }

    /// A truncated file is corruption, not an I/O failure.
    fn classify_read_error(&self, error: io::Error) -> StoreError {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => self.create_corruption_error(),
            _ => error.into(),
        }
    }

    /// Reads and decrypts consecutive index pages, which fill `buffer`.
    fn read_pages(
        &self,
        buffer: &mut [u8],
        first_page_index: u32,
        mode: ReadMode,
    ) -> Result<(), StoreError> {
        self.read_bytes(
            buffer,
            u64::from(first_page_index) * PAGE_BYTES as u64,
            mode,
        )?;
        for (page, page_index) in buffer.chunks_exact_mut(PAGE_BYTES).zip(first_page_index..) {
            self.key
                .open(create_nonce(page_index), &[], page)
                .map_err(|_| self.create_corruption_error())?;
        }
        Ok(())
    }

    fn create_corruption_error(&self) -> StoreError {
        StoreError::CorruptShard { shard: self.shard }
    }
}

fn index_directory(records: &[DirectoryRecord]) -> Box<[DirectorySlot]> {
    let mut end = 0;
    let create_slot = |record: &DirectoryRecord| {
        end += record.entry_count;
        DirectorySlot {
            mailbox_id: record.mailbox_id,
            packed_end: end << 1 | u32::from(record.has_cells),
        }
    };
    records.iter().map(create_slot).collect()
}
