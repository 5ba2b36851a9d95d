//! Syncing the write-ahead log.

use std::io;

use sorrel_sync::StorageError;

use super::os::fs::File;
use super::{SqliteStorage, files};

impl SqliteStorage {
    /// Makes every commit up to `data_version` durable. SQLite recovers a commit whose process was
    /// killed before the fsync, and does not sync it. A transaction that finds a repeated key writes
    /// nothing, so its own commit syncs nothing either.
    pub(super) fn sync_wal(&mut self, data_version: i64) -> Result<(), StorageError> {
        if self.synced_data_version == Some(data_version) {
            return Ok(());
        }
        let result = if self.has_wal_sync_failed {
            Err(io::Error::other("an earlier sync failed"))
        } else {
            // SQLite holds no POSIX lock on the log, so closing this descriptor releases none.
            // Windows flushes only a handle with write access.
            (File::options()
                .read(true)
                .write(cfg!(windows))
                .open(&self.wal_path))
            .and_then(|file| (file.sync_data()).inspect_err(|_| self.has_wal_sync_failed = true))
        };
        result.map_err(|error| match files::is_lack_of_space(&error) {
            true => StorageError::Full,
            false => {
                let cause = format!("cannot sync wal_path={:?}: {error}", self.wal_path);
                StorageError::Backend(cause.into())
            }
        })?;
        self.synced_data_version = Some(data_version);
        Ok(())
    }

    /// A failed fsync is never repeated: Linux marks the pages as clean, and then reports success.
    /// A checkpoint writes them again, into the database.
    pub(super) fn recover_from_failed_sync(&mut self) {
        if self.has_wal_sync_failed && self.truncate_wal().unwrap_or(false) {
            self.has_wal_sync_failed = false;
        }
    }
}
