//! Store errors. None names a mailbox or a cell, so all may be logged.

use std::io;

use crate::{MAX_RECORD_BYTES, Prefetch, ShardId};

/// Why a store operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The update would grow its mailbox past the caller's limit. Nothing was applied.
    #[error("cell_count={cell_count} would exceed max_cell_count={max_cell_count}")]
    LimitExceeded {
        /// Live cells that the mailbox would hold after the update.
        cell_count: u64,
        /// The limit of the update.
        max_cell_count: u64,
    },

    /// The update appends more cells than one batch may hold. Nothing was applied.
    #[error("append_count={append_count} exceeds max_append_count={max_append_count}")]
    BatchTooLarge {
        /// Number of cells in the update.
        append_count: usize,
        /// [`sorrel_wire::mailbox::MAX_BATCH_CELLS`].
        max_append_count: usize,
    },

    /// The update's record is longer than [`MAX_RECORD_BYTES`]. Nothing was applied.
    #[error("value_bytes={value_bytes} exceeds max_record_bytes={MAX_RECORD_BYTES}")]
    RecordTooLarge {
        /// Length of the record's value.
        value_bytes: usize,
    },

    /// The layout has no such shard.
    #[error("shard={} is not below shard_count={shard_count}", shard.0)]
    UnknownShard {
        /// The shard that was given.
        shard: ShardId,
        /// Number of shards in the layout.
        shard_count: usize,
    },

    /// A page does not continue its import. Nothing was applied.
    #[error("page has keys out of order or outside its shard, or an oversize record")]
    InvalidPage,

    /// The write buffers are full, or the shard is being imported. Nothing was applied; retry later.
    #[error("write buffers are full")]
    Busy,

    /// In [`crate::ReadMode::CachedOnly`], the operation would have waited for the disk. Nothing was
    /// applied; pass the value to [`crate::Store::start_prefetch`], and retry when that finishes.
    #[error("data is not in the page cache")]
    NotCached(Prefetch),

    /// The disk has no space for more cells. Nothing was applied; reads and removals continue.
    #[error("disk is full")]
    DiskFull,

    /// An index page, a record or a run's directory failed its checksum. Nothing was applied; call
    /// [`crate::Store::start_repair`].
    #[error("index of shard={} is corrupt", shard.0)]
    CorruptShard {
        /// The damaged shard.
        shard: ShardId,
    },

    /// The disk cannot read a block of a run now. Its bytes may be intact. Nothing was applied; call
    /// [`crate::Store::start_repair`].
    #[error("a block of shard={} is unreadable", shard.0)]
    UnreadableShard {
        /// The affected shard.
        shard: ShardId,
    },

    /// Both manifests are damaged, or the only replica would lose data by a repair. No file was
    /// deleted.
    #[error(
        "store is corrupt: {detail}; its files are kept: restore them, or empty the data directory to start without its cells"
    )]
    Corrupt {
        /// The structure that failed its check.
        detail: String,
    },

    /// The directory belongs to another format version, credential or configuration. Its data may
    /// be intact, so it must not be erased automatically.
    #[error("store is incompatible: {detail}")]
    Incompatible {
        /// The parameter that differs.
        detail: String,
    },

    /// A system call failed. The node must stop: after a failed fsync the state of the page cache
    /// is unknown.
    #[error("storage I/O failed: {0}")]
    Io(io::Error),
}

// `#[from]` would make the cause a source as well, and a report would print it twice.
impl From<io::Error> for StoreError {
    fn from(cause: io::Error) -> Self {
        Self::Io(cause)
    }
}
