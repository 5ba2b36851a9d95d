//! The layout of a run: index pages, cell bodies, records, and the directory.
//!
//! Every part is encrypted and authenticated, and ordered by (mailbox ID, cell ID) alone.

use serde::{Deserialize, Serialize};
use sorrel_wire::aead::{Nonce, TAG_BYTES};
use sorrel_wire::{CELL_BYTES, CellId, MailboxId};

use crate::Summary;
use crate::tiered::cipher::ENVELOPE_BYTES;
use crate::tiered::marker::Marker;

const FILE_SUFFIX: &str = ".run";
pub const ENTRY_BYTES: usize = 20;
pub const PAGE_ENTRIES: u32 = 100;
pub const PAGE_BYTES: usize = PAGE_ENTRIES as usize * ENTRY_BYTES + TAG_BYTES;
/// A body is sealed under its run's key, with its index as the nonce.
pub const BODY_BYTES: usize = CELL_BYTES + TAG_BYTES;
/// In version 1 it has its shard's key, and a random nonce in front.
const VERSION_1_BODY_BYTES: usize = CELL_BYTES + ENVELOPE_BYTES;
/// Bodies are written and scanned with direct I/O in pieces of at least this size. That saves a
/// copy and a fresh page-cache page per four cells, and leaves the page cache to the indexes.
pub const MIN_DIRECT_BYTES: usize = 64 << 10;
/// Stands for the directory in [`create_nonce`].
pub const DIRECTORY_PAGE_INDEX: u32 = u32::MAX;

const MARKER_FLAG: u32 = 1 << 31;
const SHADOWING_FLAG: u32 = 1 << 30;

/// Names a file, or selects a run's key. Random, so it has no order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId(pub u128);

/// What the manifest records about a run.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RunDescriptor {
    pub id: RunId,
    pub file_id: RunId,
    /// Bytes of all runs in the file, if there are several.
    pub shared_file_bytes: Option<u64>,
    /// The highest ID of a mailbox or record in the run, or a bound of it.
    pub last_id: MailboxId,
    /// The index precedes the bodies, except that an import writes it after the directory.
    pub index_offset: u64,
    pub entry_count: u32,
    pub cell_count: u32,
    /// Where the bodies start. A merge knows only an upper bound of the index size when it starts,
    /// and leaves the unused part as a hole.
    pub body_offset: u64,
    pub record_bytes: u64,
    pub directory_bytes: u64,
    /// The store format that wrote the run. Version 1 has no records.
    pub version: u32,
}

/// One mailbox in the directory. Its entries follow those of the mailbox before it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DirectoryRecord {
    pub mailbox_id: MailboxId,
    pub entry_count: u32,
    pub has_cells: bool,
    /// Summary of the mailbox in this and all older runs.
    pub summary: Summary,
}

/// The value of an index entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Entry {
    Cell { body_index: u32 },
    Marker(Marker),
}

/// The parts of a run, and what numbers their ciphertexts.
#[derive(Clone, Copy)]
pub enum Section {
    /// The page index.
    Index = 0,
    /// The offset in the section.
    Records = 1,
    /// The body index.
    Bodies = 2,
}

/// A cell ID, big-endian, and an [`Entry`].
pub type EncodedEntry = [u8; ENTRY_BYTES];

impl RunId {
    pub fn to_file_name(self) -> String {
        format!("{:032x}{FILE_SUFFIX}", self.0)
    }

    pub fn is_file_name(name: &str) -> bool {
        let digits = name.strip_suffix(FILE_SUFFIX).unwrap_or_default();
        u128::from_str_radix(digits, 16).is_ok_and(|id| Self(id).to_file_name() == name)
    }
}

impl RunDescriptor {
    pub fn get_file_name(&self) -> String {
        self.file_id.to_file_name()
    }

    /// Returns the allocated size of the file.
    pub fn get_file_bytes(&self) -> u64 {
        self.shared_file_bytes.unwrap_or(self.get_disk_bytes())
    }

    pub fn get_page_offset(&self, page_index: u32) -> u64 {
        self.index_offset + u64::from(page_index) * PAGE_BYTES as u64
    }

    pub fn get_body_bytes(&self) -> usize {
        match self.version {
            1 => VERSION_1_BODY_BYTES,
            _ => BODY_BYTES,
        }
    }

    pub fn get_body_offset(&self, body_index: u32) -> u64 {
        self.body_offset + u64::from(body_index) * self.get_body_bytes() as u64
    }

    pub fn get_record_offset(&self) -> u64 {
        self.get_body_offset(self.cell_count)
    }

    pub fn get_directory_offset(&self) -> u64 {
        self.get_record_offset() + self.record_bytes
    }

    /// Returns the allocated size of the run.
    pub fn get_disk_bytes(&self) -> u64 {
        count_index_bytes(self.entry_count)
            + u64::from(self.cell_count) * self.get_body_bytes() as u64
            + self.record_bytes
            + self.directory_bytes
    }
}

pub fn count_index_bytes(entry_count: u32) -> u64 {
    u64::from(entry_count.div_ceil(PAGE_ENTRIES)) * PAGE_BYTES as u64
}

/// Each run has its own key and is written once, so a section and an index in it are a unique nonce.
#[inline]
pub fn create_nonce(section: Section, index: impl Into<u64>) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[..8].copy_from_slice(&index.into().to_le_bytes());
    nonce[8] = section as u8;
    nonce
}

/// Returns the associated data that binds a body to its key.
pub fn create_body_context(mailbox_id: &MailboxId, cell_id: &CellId) -> [[u8; 16]; 2] {
    [mailbox_id.0, cell_id.0]
}

#[inline]
pub fn encode_entry(key: u128, entry: Entry) -> EncodedEntry {
    let value = match entry {
        Entry::Cell { body_index } => body_index,
        Entry::Marker(marker) => {
            MARKER_FLAG | (u32::from(marker.is_shadowing) * SHADOWING_FLAG) | marker.generation
        }
    };
    let mut encoded = [0; ENTRY_BYTES];
    encoded[..16].copy_from_slice(&key.to_be_bytes());
    encoded[16..].copy_from_slice(&value.to_le_bytes());
    encoded
}

#[inline]
pub fn decode_entry(encoded: &EncodedEntry) -> (u128, Entry) {
    let [key @ .., byte0, byte1, byte2, byte3] = *encoded;
    let value = u32::from_le_bytes([byte0, byte1, byte2, byte3]);
    let entry = match value & MARKER_FLAG {
        0 => Entry::Cell { body_index: value },
        _ => Entry::Marker(Marker {
            generation: value & (SHADOWING_FLAG - 1),
            is_shadowing: value & SHADOWING_FLAG != 0,
        }),
    };
    (u128::from_be_bytes(key), entry)
}
