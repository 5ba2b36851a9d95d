//! Moving the write-ahead log into the database, and erasing the log.
//!
//! A truncated file leaves its bytes in the freed blocks. So the log is first overwritten with zeros.

use std::io;
use std::time::Duration;

use sorrel_sync::StorageError;

use super::copy_detection::record_checkpoint;
use super::os::fs::{self, File};
use super::wal_file::read_wal_summary;
use super::write_lock::is_busy;
use super::{PAGE_BYTES, SqliteStorage, files, os};

/// The log is reused from this size on. It is large, so that the checkpoint of a large blob delays neither
/// its receipt nor its upload.
const MAX_WAL_PAGES: u32 = 8192;

impl SqliteStorage {
    /// Returns whether the write-ahead log is empty. If not, a deleted value can remain in it, or in
    /// the database page that it replaces.
    pub fn is_wal_empty(&self) -> bool {
        fs::metadata(&self.wal_path).is_ok_and(|metadata| metadata.len() == 0)
    }

    /// Moves the write-ahead log into the database, erases and truncates it, and returns whether it did.
    /// Call it between transactions. It never waits: while another process is in a transaction, the log
    /// stays.
    pub fn truncate_wal(&self) -> Result<bool, StorageError> {
        let is_erased = self.is_wal_empty() || {
            // This checkpoint does the copying without the write lock.
            self.run_checkpoint("PASSIVE")?;
            // The frames of a commit that has failed look like those of one that is needed.
            self.erase_wal() || self.count_wal_pages() == Some(0)
        };
        let is_truncated = is_erased && self.truncate_wal_without_erasure()?;
        self.resize_reserve();
        Ok(is_truncated)
    }

    pub(super) fn truncate_wal_without_erasure(&self) -> Result<bool, StorageError> {
        self.run_checkpoint("TRUNCATE")
    }

    /// Follows each commit. It replaces SQLite's automatic checkpoint, which would look like a write of
    /// another program.
    pub(super) fn limit_wal_size(&self) {
        let Ok(Some(wal_bytes)) = files::read_file_size(&self.wal_path) else {
            return;
        };
        if !self.has_room_for_checkpoint(wal_bytes) {
            let _ = self.truncate_wal();
        } else if wal_bytes >= u64::from(MAX_WAL_PAGES) * PAGE_BYTES
            && self.count_wal_pages() >= Some(MAX_WAL_PAGES)
        {
            let _ = self.run_checkpoint("PASSIVE");
        }
    }

    /// Returns false if another process has blocked the checkpoint.
    pub(super) fn run_checkpoint(&self, mode: &str) -> Result<bool, StorageError> {
        let checkpoint = || self.query_value(&format!("PRAGMA wal_checkpoint({mode})"));
        record_checkpoint(self.get_directory(), checkpoint).map(|is_busy: bool| !is_busy)
    }

    fn count_wal_pages(&self) -> Option<u32> {
        (self
            .connection
            .query_one("PRAGMA wal_checkpoint(NOOP)", [], |row| row.get(1)))
        .ok()
    }

    /// Overwrites the frames of a checkpointed log. Returns false if another process still needs some.
    /// An I/O error does not prevent the truncation, which a full or failing disk needs.
    ///
    /// Only frames of an earlier generation may be overwritten: a recovery would apply the first part of
    /// the current one to the later database. So SQLite first starts a generation and syncs its header, for a
    /// page that is never committed.
    fn erase_wal(&self) -> bool {
        if !os::is_overwritten_in_place(&self.wal_path) {
            return true;
        }
        let begin = (self.write_lock).begin_transaction(&self.connection, Some(Duration::ZERO));
        if begin.is_err() {
            return !is_busy(&begin);
        }
        let restart = (self.connection)
            .execute_batch("UPDATE settings SET file_identity = file_identity || ' '")
            .and_then(|()| self.connection.cache_flush());
        let is_erased = restart.is_err() || self.overwrite_earlier_frames().unwrap_or(true);
        self.execute_rollback();
        is_erased
    }

    /// Returns false, and writes nothing, if the log's current generation has a commit.
    fn overwrite_earlier_frames(&self) -> io::Result<bool> {
        let summary = read_wal_summary(&self.wal_path)?;
        if summary.has_commit {
            return Ok(false);
        }
        let file = File::options().write(true).open(&self.wal_path)?;
        files::write_zeros(&file, summary.end_offset..file.metadata()?.len())?;
        // The truncation would otherwise discard the zeros before they reach the disk.
        file.sync_data()?;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use sorrel_fixtures::{read_files, write_files};
    use sorrel_sync::Storage;

    use super::*;
    use crate::StorageOptions;

    /// Returns the number of entries that a kill would leave in `directory`.
    fn count_recovered_entries(directory: &Path) -> usize {
        let copy = tempfile::tempdir().unwrap();
        write_files(copy.path(), &read_files(directory));
        let mut storage = SqliteStorage::open(copy.path(), &StorageOptions::default()).unwrap();
        storage.begin().unwrap();
        storage.scan(&[], &[u8::MAX], usize::MAX).unwrap().len()
    }

    #[test]
    fn loses_no_commit_if_the_truncation_does_not_follow_the_erasure() {
        let (directory, options) = (tempfile::tempdir().unwrap(), StorageOptions::default());
        let mut writer = SqliteStorage::create(directory.path(), "url", &options).unwrap();
        writer.commit().unwrap();
        let eraser = SqliteStorage::open(directory.path(), &options).unwrap();

        for index in 0..16 {
            let (has_reader, has_checkpoint) = (index & 1 != 0, index & 6 != 0);
            writer.begin().unwrap();
            writer.put(&[index], vec![7; 9000].into()).unwrap();
            writer.commit().unwrap();
            if has_reader {
                writer.begin_read().unwrap();
            }
            if has_checkpoint {
                eraser.run_checkpoint("PASSIVE").unwrap();
            }

            let is_erased = eraser.erase_wal();

            writer.end_read();
            if os::is_overwritten_in_place(directory.path()) {
                assert_eq!(is_erased, has_checkpoint && !has_reader, "index={index}");
            }
            assert_eq!(
                count_recovered_entries(directory.path()),
                usize::from(index) + 1
            );
        }
    }
}
