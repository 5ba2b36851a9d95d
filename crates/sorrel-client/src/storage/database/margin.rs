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
        // The pages of a blob's fragments are free when the blob is written.
        let unused_bytes = match added_bytes {
            0 => 0,
            _ => self.count_free_bytes(0)?,
        };
        let database_bytes =
            self.query_database_bytes()? + added_bytes.saturating_sub(unused_bytes);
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
            let mut margin_bytes = compute_margin(space.total_bytes);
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

    /// Returns by how many bytes the database can grow before it reaches into the margin, over several commits.
    pub(super) fn estimate_max_growth(&self) -> Result<u64, StorageError> {
        let Ok(space) = os::read_disk_space(self.get_directory()) else {
            return Ok(u64::MAX);
        };
        let read_size = |path| files::read_file_size(path).ok().flatten().unwrap_or(0);
        let database_path = self.get_directory().join(files::DATABASE_FILE_NAME);
        let database_bytes = self.query_database_bytes()?;
        // A checkpoint moves the pages of the log into the file, and frees the log.
        let free_bytes = (space.free_bytes + read_size(&self.wal_path) + read_size(&database_path))
            .saturating_sub(database_bytes);
        let held_bytes = compute_margin(space.total_bytes)
            + self.predict_reserve_growth(database_bytes, free_bytes);
        Ok(free_bytes.saturating_sub(held_bytes))
    }

    pub(super) fn query_database_bytes(&self) -> Result<u64, StorageError> {
        Ok(u64::from(self.query_value::<u32>("PRAGMA page_count")?) * PAGE_BYTES)
    }
}

fn compute_margin(volume_bytes: u64) -> u64 {
    MAX_MARGIN_BYTES.min(volume_bytes / VOLUME_RATIO)
}
