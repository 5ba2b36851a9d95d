//! Sequential reads of a run.

use std::ops::Range;
use std::sync::Arc;

use sorrel_wire::MailboxId;

use super::Run;
use super::format::{
    BODY_BYTES, ENTRY_BYTES, Entry, MIN_DIRECT_BYTES, PAGE_BYTES, PAGE_ENTRIES, decode_entry,
};
use crate::fs::{Access, AlignedBuffer, BLOCK_BYTES, File, FileSystem};
use crate::tiered::memtable::to_cell_id;
use crate::{CellKey, MailboxRange, ReadMode, StoreError};

const PAGES_PER_READ: u32 = 32;
/// With the alignment, they fit half a MiB.
const BODIES_PER_READ: u32 = 490;

/// Reads the entries of a run in order, and their bodies on request.
pub(in crate::tiered) struct RunScanner<'a> {
    run: &'a Run,
    next_entry_index: u32,
    pages: Vec<u8>,
    page_indexes: Range<u32>,
    file_system: &'a dyn FileSystem,
    /// Opened at the first large read of bodies.
    direct_file: Option<Arc<dyn File>>,
    bodies: AlignedBuffer,
    /// Where the first of `body_indexes` starts in `bodies`.
    body_start: usize,
    body_indexes: Range<u32>,
    /// No read includes this body or later ones.
    end_body_index: u32,
}

/// An entry whose body, if it has one, was decrypted.
pub(in crate::tiered) enum VerifiedEntry<'a> {
    Cell(&'a [u8]),
    CorruptCell,
    Marker,
}

/// Reads, verifies and visits the entries of the mailboxes in `range`.
pub(in crate::tiered) fn visit_run(
    run: &Run,
    file_system: &dyn FileSystem,
    range: MailboxRange,
    mut visit_entry: impl FnMut(CellKey, VerifiedEntry<'_>),
) -> Result<(), StoreError> {
    let mut scanner = RunScanner::new(run, file_system);
    scanner.seek_mailbox(&range.first);
    for (mailbox_id, entries) in run
        .iterate_mailboxes(&range.first)
        .take_while(|(mailbox_id, _)| *mailbox_id <= range.last)
    {
        for _ in entries.indexes {
            let (key, entry) = scanner.read_entry()?;
            let cell_id = to_cell_id(key);
            let value = match entry {
                Entry::Marker(_) => VerifiedEntry::Marker,
                Entry::Cell { body_index } => scanner
                    .read_body(&mailbox_id, key, body_index)?
                    .map_or(VerifiedEntry::CorruptCell, VerifiedEntry::Cell),
            };
            visit_entry(
                CellKey {
                    mailbox_id,
                    cell_id,
                },
                value,
            );
        }
    }
    Ok(())
}

impl<'a> RunScanner<'a> {
    pub fn new(run: &'a Run, file_system: &'a dyn FileSystem) -> Self {
        Self {
            run,
            next_entry_index: 0,
            pages: Vec::new(),
            page_indexes: 0..0,
            file_system,
            direct_file: None,
            bodies: AlignedBuffer::default(),
            body_start: 0,
            body_indexes: 0..0,
            end_body_index: run.descriptor.cell_count,
        }
    }

    /// Ends the reads of bodies with the block in which the one at `body_index` ends.
    pub fn set_last_body(&mut self, body_index: u32) {
        let end_index = body_index + 1 + BLOCK_BYTES.div_ceil(BODY_BYTES) as u32;
        self.end_body_index = end_index.min(self.run.descriptor.cell_count);
    }

    /// Continues at the first mailbox from `first` on.
    pub fn seek_mailbox(&mut self, first: &MailboxId) {
        if let Some((_, entries)) = self.run.iterate_mailboxes(first).next() {
            self.next_entry_index = entries.indexes.start;
        }
    }

    /// Returns the next entry. The directory tells how many each mailbox has.
    #[inline]
    pub fn read_entry(&mut self) -> Result<(u128, Entry), StoreError> {
        let page_index = self.next_entry_index / PAGE_ENTRIES;
        if !self.page_indexes.contains(&page_index) {
            self.load_pages(page_index)?;
        }
        let page = &self.pages[(page_index - self.page_indexes.start) as usize * PAGE_BYTES..];
        let encoded =
            &page.as_chunks::<ENTRY_BYTES>().0[(self.next_entry_index % PAGE_ENTRIES) as usize];
        self.next_entry_index += 1;
        Ok(decode_entry(encoded))
    }

    /// Returns a body, or `None` if it is damaged. It decrypts in place, so indexes must ascend.
    pub fn read_body(
        &mut self,
        mailbox_id: &MailboxId,
        key: u128,
        body_index: u32,
    ) -> Result<Option<&[u8]>, StoreError> {
        let body_bytes = self.run.descriptor.get_body_bytes();
        if !self.body_indexes.contains(&body_index) {
            let end_index = self.end_body_index.min(body_index + BODIES_PER_READ);
            self.load_bodies(body_index..end_index)?;
        }
        let start = self.body_start + (body_index - self.body_indexes.start) as usize * body_bytes;
        let sealed_body = &mut self.bodies.get_slice(start + body_bytes)[start..];
        let body = (self.run).open_body(mailbox_id, &to_cell_id(key), body_index, sealed_body);
        Ok(body.map(|body| &*body))
    }

    fn load_pages(&mut self, first_index: u32) -> Result<(), StoreError> {
        let page_count = PAGES_PER_READ
            .min(self.run.descriptor.entry_count.div_ceil(PAGE_ENTRIES) - first_index);
        self.pages.resize(page_count as usize * PAGE_BYTES, 0);
        self.run
            .read_pages(&mut self.pages, first_index, ReadMode::Blocking)?;
        self.page_indexes = first_index..first_index + page_count;
        Ok(())
    }

    /// Reads whole blocks directly, and the partial block at the end through the page cache.
    fn load_bodies(&mut self, indexes: Range<u32>) -> Result<(), StoreError> {
        let descriptor = &self.run.descriptor;
        let offset = descriptor.get_body_offset(indexes.start);
        self.body_start = offset as usize % BLOCK_BYTES;
        let offset = offset - self.body_start as u64;
        let length = self.body_start + indexes.len() * descriptor.get_body_bytes();
        let is_last = indexes.end == descriptor.cell_count;
        let is_large = length >= MIN_DIRECT_BYTES;
        if is_large && self.direct_file.is_none() {
            // The run may have been unlinked, and is then readable only through its own handle.
            let name = descriptor.get_file_name();
            self.direct_file = self.file_system.open_file(&name, Access::DirectRead).ok();
        }
        let direct_file = self.direct_file.as_ref().filter(|_| is_large);
        let direct_length = direct_file.map_or(0, |_| length - length % BLOCK_BYTES);
        let (blocks, tail) = self.bodies.get_slice(length).split_at_mut(direct_length);
        self.body_indexes = indexes;
        if let Some(file) = direct_file {
            self.run.read_from_file(&**file, blocks, offset)?;
            if !is_last {
                // The next read starts with the body that the last block cuts.
                let body_count = (direct_length - self.body_start) / descriptor.get_body_bytes();
                self.body_indexes.end = self.body_indexes.start + body_count as u32;
                return Ok(());
            }
        }
        self.run
            .read_bytes(tail, offset + direct_length as u64, ReadMode::Blocking)
    }
}
