//! The free space that a device leaves on its disk.
//!
//! A commit that frees space or acknowledges blobs needs room in the write-ahead log. On a full copy-on-write
//! file system, a write to SQLite's shared memory also kills the process with `SIGBUS`.
//!
//! A deletion stores its list before it frees anything. So its transaction may exceed the margin and
//! `max_database_bytes` by an allowance.

use sorrel_sync::StorageError;

use super::{PAGE_BYTES, SqliteStorage, convert_error, files, os};

const MAX_MARGIN_BYTES: u64 = 8 << 20;

/// The margin is at most one in this many bytes of a small volume.
const VOLUME_RATIO: u64 = 16;

/// A transaction that adds no more may use half of the margin, so that statuses still fit once blobs do not.
const SMALL_GROWTH_BYTES: u64 = 16 << 10;

/// SQLite writes a large transaction to the log before its commit, so each such amount of values is checked.
const CHECK_INTERVAL_BYTES: u64 = 1 << 20;

/// The growth that a deletion may need. That queues 2,000 blobs, and any number if it can be signed at once.
const DELETION_ALLOWANCE_BYTES: u64 = 1 << 20;

/// What a commit adds to the log once its other pages are there, with some slack.
const COMMIT_BYTES: u64 = 256 << 10;

/// How much a transaction has written.
#[derive(Clone, Copy)]
pub(super) struct TransactionSize {
    initial_database_bytes: u64,
    /// Measured only with `max_database_bytes`.
    initial_used_pages: u64,
    unchecked_value_bytes: u64,
    /// It has written [`CHECK_INTERVAL_BYTES`].
    is_large: bool,
}

impl SqliteStorage {
    /// Commits check the limit. SQLite's own limit only bounds the file.
    pub(super) fn limit_size(
        &mut self,
        max_database_bytes: Option<u64>,
    ) -> Result<(), StorageError> {
        self.max_page_count = max_database_bytes.map(|bytes| bytes.div_ceil(PAGE_BYTES));
        if let Some(bytes) = max_database_bytes {
            let file_bytes =
                (bytes.max(self.query_database_bytes()?)).saturating_add(DELETION_ALLOWANCE_BYTES);
            let page_count = file_bytes.div_ceil(PAGE_BYTES).min(u64::from(u32::MAX - 1));
            self.query_value::<i64>(&format!("PRAGMA max_page_count = {page_count}"))?;
        }
        Ok(())
    }

    pub(super) fn start_measuring(&self) -> Result<TransactionSize, StorageError> {
        Ok(TransactionSize {
            initial_database_bytes: self.query_database_bytes()?,
            initial_used_pages: self.count_limited_pages()?,
            unchecked_value_bytes: 0,
            is_large: false,
        })
    }

    /// Lets the open transaction use all pages that the file had at its start, also above `max_database_bytes`.
    pub(super) fn exempt_free_pages(&self) {
        self.transaction_size.update(|size| {
            size.map(|size| TransactionSize {
                initial_used_pages: size.initial_database_bytes / PAGE_BYTES,
                ..size
            })
        });
    }

    /// Precedes the write of a value.
    pub(super) fn admit_value(&self, value_bytes: u64) -> Result<(), StorageError> {
        if let Some(mut size) = self.transaction_size.get() {
            size.unchecked_value_bytes += value_bytes;
            if size.unchecked_value_bytes >= CHECK_INTERVAL_BYTES {
                (size.unchecked_value_bytes, size.is_large) = (0, true);
                self.require_margin(value_bytes)?;
            }
            self.transaction_size.set(Some(size));
        }
        Ok(())
    }

    /// Fails if the open transaction, with `added_bytes` more, would grow the database into the margin or past
    /// `max_database_bytes`.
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
        if self.deletion.get().is_some()
            && database_bytes <= size.initial_database_bytes + DELETION_ALLOWANCE_BYTES
        {
            return Ok(());
        }
        let used_pages = self.count_limited_pages()?;
        if (self.max_page_count)
            .is_some_and(|count| used_pages > count.max(size.initial_used_pages))
        {
            return Err(StorageError::Full);
        }
        self.require_space(size.initial_database_bytes, database_bytes)
    }

    /// Precedes a commit. A large transaction or a deletion can fill the disk with rewritten pages, which the margin does not
    /// count. The log would then stay forever, because its checkpoint could not extend the file.
    pub(super) fn require_checkpoint_space(&self) -> Result<(), StorageError> {
        #[cfg(target_family = "wasm")]
        self.allocate_pending_growth()?;
        if self
            .transaction_size
            .get()
            .is_some_and(|size| size.is_large || self.deletion.get().is_some())
            && self.count_pending_growth()? > 0
        {
            self.connection.cache_flush().map_err(convert_error)?;
            if self.lacks_space(COMMIT_BYTES)? {
                return Err(StorageError::Full);
            }
        }
        Ok(())
    }

    /// A browser states no free space, and grants its quota in steps of up to 128 MiB, which no reserve covers. So
    /// the file gets its next size before the commit.
    #[cfg(target_family = "wasm")]
    fn allocate_pending_growth(&self) -> Result<(), StorageError> {
        let (Some(size), Err(_)) = (
            self.transaction_size.get(),
            os::read_disk_space(self.get_directory()),
        ) else {
            return Ok(());
        };
        let database_bytes = self.query_database_bytes()?;
        // It leaves room for statuses once blobs do not fit.
        let margin_bytes = match database_bytes.saturating_sub(size.initial_database_bytes) {
            0 => return Ok(()),
            1..=SMALL_GROWTH_BYTES => 0,
            _ => COMMIT_BYTES,
        };
        let file_bytes = database_bytes + margin_bytes;
        (os::fs::File::options().write(true))
            .open(self.get_directory().join(files::DATABASE_FILE_NAME))
            .and_then(|file| file.set_len(file_bytes.max(file.metadata()?.len())))
            .map_err(|error| match files::is_lack_of_space(&error) {
                true => StorageError::Full,
                false => StorageError::Backend(Box::new(error)),
            })
    }

    /// Returns whether the disk lacks `bytes` beside what the next checkpoint adds to the file.
    pub(super) fn lacks_space(&self, bytes: u64) -> Result<bool, StorageError> {
        let needed_bytes = self.count_pending_growth()? + bytes;
        Ok(os::read_disk_space(self.get_directory())
            .is_ok_and(|space| space.free_bytes < needed_bytes))
    }

    fn count_pending_growth(&self) -> Result<u64, StorageError> {
        let file_bytes =
            files::read_file_size(&self.get_directory().join(files::DATABASE_FILE_NAME));
        Ok((self.query_database_bytes()?)
            .saturating_sub(file_bytes.ok().flatten().unwrap_or(u64::MAX)))
    }

    /// Counts the used pages, if they have a limit.
    fn count_limited_pages(&self) -> Result<u64, StorageError> {
        if self.max_page_count.is_none() {
            return Ok(0);
        }
        let free_count: u32 = self.query_value("PRAGMA freelist_count")?;
        Ok(self.query_database_bytes()? / PAGE_BYTES - u64::from(free_count))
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

    /// Returns the bytes of the unused pages, and of up to `max_growth_bytes` more, within `max_database_bytes`.
    pub(super) fn count_free_bytes(&self, max_growth_bytes: u64) -> Result<u64, StorageError> {
        let unused_bytes =
            u64::from(self.query_value::<u32>("PRAGMA freelist_count")?) * PAGE_BYTES;
        let allowed_pages =
            (self.max_page_count.unwrap_or(u64::MAX)).saturating_sub(self.count_limited_pages()?);
        Ok((unused_bytes.saturating_add(max_growth_bytes))
            .min(allowed_pages.saturating_mul(PAGE_BYTES)))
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
