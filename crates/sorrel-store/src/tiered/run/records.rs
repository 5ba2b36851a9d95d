//! The record section of a run: pages of records sorted by ID, each preceded by its large values.
//!
//! Memory holds one fence per page and a filter, together about 3 bytes per record and 2 per seal.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sorrel_wire::aead::{AeadKey, TAG_BYTES};
use sorrel_wire::{MailboxId, codec};

use super::Run;
use super::filter::{FilterBlocks, FilterProbe};
use super::format::{Section, create_nonce};
use crate::tiered::key_hasher::RecordHashes;
use crate::{
    Digest, DigestKey, LostRange, MAX_RECORD_BYTES, MailboxRange, Prefetch, ReadMode, Record,
    StoreError,
};

/// A longer value is stored outside its page, so that pages stay dense and fences few.
pub const MAX_INLINE_BYTES: usize = 256;

/// A page ends once it has this many bytes.
const FULL_PAGE_BYTES: usize = 2048;

/// Most bytes that a record takes in a run besides its value.
pub const RECORD_OVERHEAD_BYTES: u64 = 64;

/// The part of a run's directory that describes its records.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::tiered) struct RecordDirectory {
    fences: Vec<Fence>,
    filter: FilterBlocks,
    pub has_seals: bool,
}

/// The location of a page.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Fence {
    last_id: MailboxId,
    extent: Extent,
}

/// A ciphertext in the record section.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent {
    offset: u64,
    byte_count: u32,
}

/// A record as a page holds it. `Value` is a slice of the page, or a copy.
#[derive(Serialize, Deserialize)]
pub(in crate::tiered) struct PageEntry<Value = Bytes> {
    pub mailbox_id: MailboxId,
    pub digest: Digest,
    pub is_sealed: bool,
    inline_value: Value,
    large_value: Option<Extent>,
}

/// Encodes the section from records in ID order.
#[derive(Default)]
pub(super) struct RecordEncoder {
    /// Sealed bytes that the caller has yet to write.
    pub output: Vec<u8>,
    /// Length of the section so far.
    pub byte_count: u64,
    page: Vec<u8>,
    last_id: Option<MailboxId>,
    hashes: Vec<u64>,
    directory: RecordDirectory,
}

/// Reads the records of a run within a range, in ID order.
pub(in crate::tiered) struct RecordScanner<'a> {
    pub run: &'a Run,
    range: MailboxRange,
    read_mode: ReadMode,
    fences: &'a [Fence],
    entries: VecDeque<PageEntry>,
}

impl RecordEncoder {
    pub fn add_record(
        &mut self,
        key: &AeadKey,
        (mailbox_id, record): (MailboxId, &Record),
        digest: Digest,
        hashes: RecordHashes,
    ) {
        let is_inline = record.value.len() <= MAX_INLINE_BYTES;
        let entry = PageEntry {
            mailbox_id,
            digest,
            is_sealed: record.is_sealed,
            inline_value: if is_inline { &record.value[..] } else { &[] },
            large_value: (!is_inline).then(|| self.seal_bytes(key, &record.value)),
        };
        codec::encode_into(&entry, &mut self.page);
        self.last_id = Some(mailbox_id);
        self.hashes.push(hashes.record);
        self.hashes.extend(record.is_sealed.then_some(hashes.seal));
        self.directory.has_seals |= record.is_sealed;
        if self.page.len() >= FULL_PAGE_BYTES {
            self.seal_page(key);
        }
    }

    /// Moves the last page to `output`.
    pub fn finish_section(&mut self, key: &AeadKey) -> RecordDirectory {
        self.seal_page(key);
        self.directory.filter = FilterBlocks::from_hashes(&self.hashes);
        self.directory.fences.shrink_to_fit();
        std::mem::take(&mut self.directory)
    }

    fn seal_page(&mut self, key: &AeadKey) {
        if let Some(last_id) = self.last_id.take() {
            let page = std::mem::take(&mut self.page);
            let extent = self.seal_bytes(key, &page);
            self.directory.fences.push(Fence { last_id, extent });
        }
    }

    fn seal_bytes(&mut self, key: &AeadKey, plaintext: &[u8]) -> Extent {
        let (start, offset) = (self.output.len(), self.byte_count);
        let byte_count = plaintext.len() + TAG_BYTES;
        self.output.resize(start + byte_count, 0);
        let nonce = create_nonce(Section::Records, offset);
        key.seal_into(nonce, &[], plaintext, &mut self.output[start..]);
        self.byte_count += byte_count as u64;
        Extent {
            offset,
            byte_count: byte_count as u32,
        }
    }
}

impl RecordDirectory {
    pub fn may_have_record(&self, hashes: RecordHashes) -> bool {
        !self.fences.is_empty() && (self.filter).may_contain(FilterProbe::from_hash(hashes.record))
    }

    #[inline]
    pub fn may_have_seal(&self, hashes: RecordHashes) -> bool {
        self.has_seals && (self.filter).may_contain(FilterProbe::from_hash(hashes.seal))
    }

    /// Returns the bytes of the pages that end in `range`, and of their values.
    pub fn estimate_bytes(&self, range: MailboxRange) -> u64 {
        let get_end_offset = |fence_count: usize| {
            let extent = self.fences[..fence_count].last().map(|fence| fence.extent);
            extent.map_or(0, |extent| extent.offset + u64::from(extent.byte_count))
        };
        let start = self
            .fences
            .partition_point(|fence| fence.last_id < range.first);
        let end = self
            .fences
            .partition_point(|fence| fence.last_id <= range.last);
        get_end_offset(end) - get_end_offset(start)
    }

    /// Returns the pages that may hold an ID in `range`.
    fn select_fences(&self, range: MailboxRange) -> &[Fence] {
        let count_below = |id| self.fences.partition_point(|fence| fence.last_id < id);
        let end = self.fences.len().min(count_below(range.last) + 1);
        &self.fences[count_below(range.first).min(end)..end]
    }
}

impl PageEntry<&[u8]> {
    fn copy_entry(&self) -> PageEntry {
        PageEntry {
            mailbox_id: self.mailbox_id,
            digest: self.digest,
            is_sealed: self.is_sealed,
            inline_value: Bytes::copy_from_slice(self.inline_value),
            large_value: self.large_value,
        }
    }
}

impl Run {
    pub fn scan_records(&self, range: MailboxRange, read_mode: ReadMode) -> RecordScanner<'_> {
        RecordScanner {
            run: self,
            range,
            read_mode,
            fences: self.records.select_fences(range),
            entries: VecDeque::new(),
        }
    }

    /// Completes `entry`, which is from this run. A miss names the value's bytes.
    pub fn read_record(&self, entry: PageEntry, mode: ReadMode) -> Result<Record, StoreError> {
        Ok(Record {
            is_sealed: entry.is_sealed,
            value: match entry.large_value {
                Some(extent) => self.read_extent(extent, mode)?.into(),
                None => entry.inline_value[..].into(),
            },
        })
    }

    /// Adds to `prefetch` the pages that hold the first `limit` records in `range`.
    pub fn add_record_pages(&self, range: MailboxRange, limit: usize, prefetch: &mut Prefetch) {
        let min_page_entries =
            FULL_PAGE_BYTES / (MAX_INLINE_BYTES + RECORD_OVERHEAD_BYTES as usize);
        let fences = self.records.select_fences(range).iter();
        for fence in fences.take(limit / min_page_entries + 2) {
            prefetch.add_range(&self.file, self.locate_extent(fence.extent));
        }
    }

    /// Sets the fences of the pages before the first damaged ciphertext, and returns their records' IDs,
    /// and whether no ciphertext is damaged.
    pub(super) fn reconstruct_fences(
        &mut self,
        digest_key: &DigestKey,
    ) -> Result<(BTreeSet<MailboxId>, bool), StoreError> {
        let mut section = vec![0; self.descriptor.record_bytes as usize];
        self.read_bytes(
            &mut section,
            self.descriptor.get_record_offset(),
            ReadMode::Blocking,
        )?;
        let (mut plaintexts, mut offset) = (BTreeMap::new(), 0);
        while let Some(plaintext) = self.find_plaintext(&section, offset) {
            let byte_count = plaintext.len() + TAG_BYTES;
            plaintexts.insert(offset as u64, plaintext);
            offset += byte_count;
        }
        let mut mailbox_ids = BTreeSet::new();
        for (&offset, plaintext) in &plaintexts {
            let (mut input, mut last_id) = (plaintext.as_slice(), None);
            while let Ok((entry, remainder)) = postcard::take_from_bytes::<PageEntry<&[u8]>>(input)
            {
                let large_value =
                    (entry.large_value).and_then(|extent| plaintexts.get(&extent.offset));
                let record = Record {
                    is_sealed: entry.is_sealed,
                    value: large_value.map_or(entry.inline_value, Vec::as_slice).into(),
                };
                // A large value may decode as a page, but its writer does not know `digest_key`.
                if digest_key
                    .summarize_record(&entry.mailbox_id, &record)
                    .digest
                    != entry.digest
                {
                    break;
                }
                mailbox_ids.insert(entry.mailbox_id);
                (input, last_id) = (remainder, Some(entry.mailbox_id));
            }
            let byte_count = (plaintext.len() + TAG_BYTES) as u32;
            let extent = Extent { offset, byte_count };
            (self.records.fences).extend(last_id.map(|last_id| Fence { last_id, extent }));
        }
        Ok((mailbox_ids, offset == section.len()))
    }

    /// Decrypts the ciphertext at `offset` of `section` by trying each length, up to a zeroed part.
    fn find_plaintext(&self, section: &[u8], offset: usize) -> Option<Vec<u8>> {
        let nonce = create_nonce(Section::Records, offset as u64);
        (TAG_BYTES..=MAX_RECORD_BYTES + TAG_BYTES)
            .map_while(|byte_count| section.get(offset..offset + byte_count))
            .take_while(|bytes| !bytes.ends_with(&[0; TAG_BYTES]))
            .find_map(|bytes| {
                Some(
                    self.key
                        .open(nonce, &[], &mut bytes.to_vec())
                        .ok()?
                        .to_vec(),
                )
            })
    }

    fn locate_extent(&self, extent: Extent) -> Range<u64> {
        let start = self.descriptor.get_record_offset() + extent.offset;
        start..start + u64::from(extent.byte_count)
    }

    fn read_extent(&self, extent: Extent, mode: ReadMode) -> Result<Vec<u8>, StoreError> {
        let range = self.locate_extent(extent);
        let mut buffer = vec![0; extent.byte_count as usize];
        let mut result = self.read_bytes(&mut buffer, range.start, mode);
        if let Err(StoreError::NotCached(prefetch)) = &mut result {
            prefetch.add_range(&self.file, range);
        }
        result?;
        (self.key)
            .open(
                create_nonce(Section::Records, extent.offset),
                &[],
                &mut buffer,
            )
            .map_err(|_| self.record_damage())?;
        buffer.truncate(buffer.len() - TAG_BYTES);
        Ok(buffer)
    }
}

impl RecordScanner<'_> {
    /// Returns the ID of the next entry.
    pub fn peek_id(&mut self) -> Result<Option<MailboxId>, StoreError> {
        while self.entries.is_empty()
            && let Some(fence) = self.fences.split_off_first()
        {
            self.load_page(fence)?;
        }
        Ok(self.entries.front().map(|entry| entry.mailbox_id))
    }

    /// Advances to the next intact entry, and adds the IDs of the damaged pages before it to
    /// `lost_ranges`.
    pub fn skip_damaged_pages(
        &mut self,
        lost_ranges: &mut Vec<LostRange>,
    ) -> Result<(), StoreError> {
        while self.entries.is_empty()
            && let Some(fence) = self.fences.split_off_first()
        {
            match self.load_page(fence) {
                Err(StoreError::CorruptShard { .. }) => {
                    let mut fences = self.run.records.fences.iter();
                    let previous = fences.rfind(|other| other.last_id < fence.last_id);
                    let range = MailboxRange {
                        last: self.range.last.min(fence.last_id),
                        ..self.range.skip_through(previous.map(|other| other.last_id))
                    };
                    lost_ranges
                        .extend((range.first <= range.last).then_some(LostRange::from(range)));
                }
                result => result?,
            }
        }
        Ok(())
    }

    fn load_page(&mut self, fence: &Fence) -> Result<(), StoreError> {
        let page = self.run.read_extent(fence.extent, self.read_mode)?;
        let mut input = &page[..];
        while !input.is_empty() {
            let entry: PageEntry<&[u8]>;
            (entry, input) =
                postcard::take_from_bytes(input).map_err(|_| self.run.record_damage())?;
            if self.range.contains(&entry.mailbox_id) {
                self.entries.push_back(entry.copy_entry());
            }
        }
        Ok(())
    }

    pub fn read_entry(&mut self) -> Result<Option<PageEntry>, StoreError> {
        self.peek_id()?;
        Ok(self.entries.pop_front())
    }
}

/// Returns the next ID's entry from the first of `scanners` that has it, and skips it in the others.
pub(in crate::tiered) fn read_newest_entry<'a>(
    scanners: &mut [RecordScanner<'a>],
) -> Result<Option<(&'a Run, PageEntry)>, StoreError> {
    let mut next_id = None;
    for scanner in &mut *scanners {
        next_id = scanner.peek_id()?.into_iter().chain(next_id).min();
    }
    let mut newest = None;
    for scanner in scanners {
        if scanner.peek_id()? == next_id {
            newest = newest.or(scanner.read_entry()?.map(|entry| (scanner.run, entry)));
        }
    }
    Ok(newest)
}
