//! The free space that a device leaves on its disk.
//!
//! A commit that frees space or acknowledges blobs needs room in the write-ahead log. On a full copy-on-write
//! file system, a write to SQLite's shared memory also kills the process with `SIGBUS`.

use sorrel_sync::StorageError;

use super::{PAGE_BYTES, SqliteStorage, files, os};

const MAX_MARGIN_BYTES: u64 = 8 << 20;

/// The margin is at most one in this many bytes of a small volume.
const VOLUME_RATIO: u64 = 16;

/// A transaction that adds no more may use half of the margin, so that statuses still fit once blobs do not.
const SMALL_GROWTH_BYTES: u64 = 16 << 10;

/// SQLite writes a large transaction to the log before its commit, so each such amount of values is checked.
const CHECK_INTERVAL_BYTES: u64 = 1 << 20;

/// How much a transaction has written.
#[derive(Clone, Copy)]
pub(super) struct TransactionSize {
    initial_database_bytes: u64,
    unchecked_value_bytes: u64,
}

impl SqliteStorage {
    pub(super) fn start_measuring(&self) -> Result<TransactionSize, StorageError> {
        Ok(TransactionSize {
            initial_database_bytes: self.query_database_bytes()?,
            unchecked_value_bytes: 0,
        })
    }

    /// Precedes the write of a value.
    pub(super) fn admit_value(&self, value_bytes: u64) -> Result<(), StorageError> {
        if let Some(mut size) = self.transaction_size.get() {
            size.unchecked_value_bytes += value_bytes;
            if size.unchecked_value_bytes >= CHECK_INTERVAL_BYTES {
                size.unchecked_value_bytes = 0;
                self.require_margin(value_bytes)?;
            }
            self.transaction_size.set(Some(size));
        }
        Ok(())
    }

    /// Fails if the open transaction, with `added_bytes` more, would grow the database into the margin.
    pub(super) fn require_margin(&self, added_bytes: u64) -> Result<(), StorageError> {
        let Some(size) = self.transaction_size.get() else {
            return Ok(());
        };
        let database_bytes = self.query_database_bytes()? + added_bytes;
        self.require_space(size.initial_database_bytes, database_bytes)
    }

    /// Fails if a growth from `initial_bytes` to `database_bytes` would reach into the margin.
    pub(super) fn require_space(
        &self,
        initial_bytes: u64,
        database_bytes: u64,
    ) -> Result<(), StorageError> {
        let growth_bytes = database_bytes.saturating_sub(initial_bytes);
        let database_path = self.get_directory().join(files::DATABASE_FILE_NAME);
        if growth_bytes > 0
            && let Ok(space) = os::read_disk_space(self.get_directory())
            && let Ok(Some(file_bytes)) = files::read_file_size(&database_path)
        {
            let mut margin_bytes = MAX_MARGIN_BYTES.min(space.total_bytes / VOLUME_RATIO);
            if growth_bytes <= SMALL_GROWTH_BYTES {
                margin_bytes /= 2;
            }
            // The log gets the new pages, and a checkpoint then adds them and earlier ones to the file.
            let needed_bytes = growth_bytes + database_bytes.saturating_sub(file_bytes);
            if space.free_bytes < needed_bytes + margin_bytes {
                return Err(StorageError::Full);
            }
        }
        Ok(())
    }

    pub(super) fn query_database_bytes(&self) -> Result<u64, StorageError> {
        Ok(u64::from(self.query_value::<u32>("PRAGMA page_count")?) * PAGE_BYTES)
    }
}
