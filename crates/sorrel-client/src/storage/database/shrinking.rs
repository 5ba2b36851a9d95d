//! Returning free pages to the file system.
//!
//! SQLite moves the pages at the file's end into free ones, and truncates the file, which leaves their bytes in the
//! freed blocks. So a *filler*, a row of zeros, first takes their place. It gets those pages only if no other is free,
//! so further fillers hold the free pages until their turn.

use sorrel_sync::StorageError;

use super::{PAGE_BYTES, SqliteStorage, convert_error, os};

/// The value of `PRAGMA auto_vacuum` with which free pages can be returned in place.
const INCREMENTAL_VACUUM: u32 = 2;

/// About the pages that one step returns. It may move as many, through the write-ahead log.
const STEP_PAGES: u32 = 256;

/// A page of a large value begins with the number of the next one.
const OVERFLOW_PAGE_BYTES: u32 = PAGE_BYTES as u32 - 4;

/// A database without incremental vacuum is rewritten once at least one in this many pages is free.
const REWRITE_PAGE_RATIO: u32 = 16;

impl SqliteStorage {
    /// Shrinks the database by its free pages. Call it between transactions.
    ///
    /// A database that release 0.1.0 created is rewritten the first time, which needs room for two
    /// more copies of its contents: one in the directory, and one in `TMPDIR`.
    pub fn release_free_pages(&self) -> Result<(), StorageError> {
        while self.release_next_pages()? {}
        Ok(())
    }

    /// Runs one step of [`Self::release_free_pages`], and returns whether another is needed.
    pub(crate) fn release_next_pages(&self) -> Result<bool, StorageError> {
        let free_page_count: u32 = self.query_value("PRAGMA freelist_count")?;
        if free_page_count == 0 && self.find_filler()?.is_none() {
            return Ok(false);
        }
        let is_incremental = self.query_value::<u32>("PRAGMA auto_vacuum")? == INCREMENTAL_VACUUM;
        let exceeds_step = free_page_count > STEP_PAGES;
        if is_incremental {
            match (self.can_erase_tail()?, exceeds_step) {
                // The table's own pages must fit too.
                (true, true) => {
                    self.run_filler_transaction(|| self.insert_filler(STEP_PAGES - 2))?;
                }
                (true, false) => self.shrink_with_erasure()?,
                (false, true) => self.run_transaction(None, || self.vacuum_pages(STEP_PAGES))?,
                (false, false) => {
                    self.run_transaction(None, || self.release_filler(self.find_filler()?))?
                }
            }
        } else if free_page_count >= self.count_pages()? / REWRITE_PAGE_RATIO {
            // `VACUUM` keeps the commit ID, which no backup from before it may have.
            self.run_transaction(None, || Ok(()))?;
            self.rewrite_database().map_err(convert_error)?;
        }
        self.truncate_wal()?;
        Ok(is_incremental && (exceeds_step || self.find_filler()?.is_some()))
    }

    /// A nearly full disk gets its space back without the erasure. So does a log that another process keeps
    /// from being emptied, because the zeros would not reach the file.
    fn can_erase_tail(&self) -> Result<bool, StorageError> {
        let database_bytes = self.query_database_bytes()?;
        let step_bytes = u64::from(STEP_PAGES) * PAGE_BYTES;
        Ok(os::is_overwritten_in_place(&self.wal_path)
            && (self.require_space(database_bytes, database_bytes + step_bytes)).is_ok()
            && (self.is_wal_empty() || self.truncate_wal().unwrap_or(false)))
    }

    fn shrink_with_erasure(&self) -> Result<(), StorageError> {
        let result = self.run_filler_transaction(|| {
            let initial_page_count = self.count_pages()?;
            self.release_filler(self.find_filler()?)?;
            self.insert_filler(initial_page_count.saturating_sub(self.count_pages()?))
        });
        match result {
            Ok(rowid) => {
                self.truncate_wal()?;
                self.run_transaction(None, || self.release_filler(Some(rowid)))
            }
            // The filler can grow the file by some pages, beyond `max_database_bytes`.
            Err(StorageError::Full) => {
                self.run_transaction(None, || self.release_filler(self.find_filler()?))
            }
            Err(error) => Err(error),
        }
    }

    /// Runs `write`, whose filler may take every free page. The file can exceed `max_database_bytes`, and a refused
    /// filler would leave the earlier ones in it.
    fn run_filler_transaction(
        &self,
        write: impl FnOnce() -> Result<i64, StorageError>,
    ) -> Result<i64, StorageError> {
        self.run_transaction(None, || {
            self.exempt_free_pages();
            write()
        })
    }

    /// Occupies at least `page_count` pages, and returns the filler's row ID.
    fn insert_filler(&self, page_count: u32) -> Result<i64, StorageError> {
        self.execute("CREATE TABLE IF NOT EXISTS fillers (zeros BLOB)", ())?;
        self.execute(
            "INSERT INTO fillers VALUES (zeroblob(?1))",
            [page_count * OVERFLOW_PAGE_BYTES],
        )?;
        Ok(self.connection.last_insert_rowid())
    }

    /// Returns the row ID of the oldest filler, which may be from an interrupted call.
    fn find_filler(&self) -> Result<Option<i64>, StorageError> {
        match self.query_value("SELECT count(*) FROM sqlite_schema WHERE name = 'fillers'")? {
            true => self.query_value("SELECT min(rowid) FROM fillers"),
            false => Ok(None),
        }
    }

    /// Shrinks the database by the filler `rowid`, if any, and by at least [`STEP_PAGES`] other free pages.
    fn release_filler(&self, rowid: Option<i64>) -> Result<(), StorageError> {
        if let Some(rowid) = rowid {
            self.execute("DELETE FROM fillers WHERE rowid = ?1", [rowid])?;
        }
        self.vacuum_pages(4 * STEP_PAGES)
    }

    fn vacuum_pages(&self, max_page_count: u32) -> Result<(), StorageError> {
        // Each row is one freed page, and the statement stops unless all are read.
        (self
            .connection
            .pragma(None, "incremental_vacuum", max_page_count, |_| Ok(())))
        .map_err(convert_error)
    }

    fn count_pages(&self) -> Result<u32, StorageError> {
        self.query_value("PRAGMA page_count")
    }

    fn rewrite_database(&self) -> rusqlite::Result<()> {
        // With `temp_store = MEMORY`, the whole copy would be in memory.
        const REWRITE: &str = "PRAGMA temp_store = FILE; PRAGMA auto_vacuum = INCREMENTAL; VACUUM";
        let result = (self.write_lock).retry_while_busy(|| self.connection.execute_batch(REWRITE));
        result.and(self.connection.execute_batch("PRAGMA temp_store = MEMORY"))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use sorrel_fixtures::{read_files, write_files};
    use sorrel_sync::Storage;

    use super::*;
    use crate::StorageOptions;

    #[test]
    fn keeps_all_entries_and_returns_all_space_after_a_kill_between_any_steps() {
        const VALUE_BYTES: usize = 100_000;
        let (directory, options) = (tempfile::tempdir().unwrap(), StorageOptions::default());
        let mut storage = SqliteStorage::create(directory.path(), "url", &options).unwrap();
        storage.put(&[0], vec![7; 4 << 20].into()).unwrap();
        let entries = Vec::from_iter(
            (1..50).map(|index| (vec![index], Bytes::from(vec![index; VALUE_BYTES]))),
        );
        for (key, value) in &entries {
            storage.put(key, value.clone()).unwrap();
        }
        storage.delete(&[0]).unwrap();
        storage.commit().unwrap();

        let mut step_count = 0;
        while storage.release_next_pages().unwrap() {
            step_count += 1;
            for max_database_bytes in [None, Some(storage.query_database_bytes().unwrap())] {
                let copy = tempfile::tempdir().unwrap();
                write_files(copy.path(), &read_files(directory.path()));
                let options = StorageOptions {
                    max_database_bytes,
                    ..StorageOptions::default()
                };
                let mut recovered = SqliteStorage::open(copy.path(), &options).unwrap();

                recovered.release_free_pages().unwrap();

                let metadata = copy
                    .path()
                    .join(crate::storage::DATABASE_FILE_NAME)
                    .metadata();
                assert!(metadata.unwrap().len() < 51 * VALUE_BYTES as u64);
                recovered.begin().unwrap();
                assert!(recovered.scan(&[], &[u8::MAX], usize::MAX).unwrap() == entries);
            }
        }
        assert!(step_count >= 3, "{step_count}");
    }

    #[test]
    fn returns_all_space_of_a_file_above_max_database_bytes() {
        const VALUE_BYTES: usize = 100_000;
        for max_database_bytes in [1 << 20, 3 << 20, 4 << 20] {
            let (directory, options) = (tempfile::tempdir().unwrap(), StorageOptions::default());
            let mut storage = SqliteStorage::create(directory.path(), "url", &options).unwrap();
            storage.put(&[0], vec![7; 5 << 20].into()).unwrap();
            storage.put(&[1], vec![1; VALUE_BYTES].into()).unwrap();
            storage.delete(&[0]).unwrap();
            storage.commit().unwrap();
            storage.limit_size(Some(max_database_bytes)).unwrap();

            storage.release_free_pages().unwrap();

            assert!(storage.query_database_bytes().unwrap() < 2 * VALUE_BYTES as u64);
        }
    }
}
