//! The database on the files of a JavaScript host, which gives one worker at a time access to them.

pub(super) mod files;

use std::cell::Cell;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use rusqlite::Connection;
use sorrel_sync::{Storage, StorageError};

use super::cipher::ValueCipher;
use super::entries::classify_error;
use super::{OpenError, StorageOptions};

/// Stored as `user_version`. Zero means that no device was committed yet.
pub(super) const SCHEMA_VERSION: u32 = 1;

/// With the exclusive lock, the write-ahead log needs no shared memory. `auto_vacuum` must precede the
/// header, and has no effect later.
const CONNECTION_PRAGMAS: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA auto_vacuum = INCREMENTAL;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = ON;
    PRAGMA wal_autocheckpoint = 8192;
";

/// The pages that one step of [`SqliteStorage::release_next_pages`] returns.
const STEP_PAGES: u32 = 256;

/// [`Storage`] in the host's files. Every method blocks.
pub struct SqliteStorage {
    pub(super) connection: Connection,
    pub(super) cipher: Option<ValueCipher>,
    instance_id: Option<u128>,
    /// The open transaction is one of `begin_read`.
    pub(super) is_read_only: Cell<bool>,
}

/// No other process commits.
pub(crate) struct CommitWatcher;

impl CommitWatcher {
    pub(crate) async fn wait_for_commit(&mut self) {
        std::future::pending().await
    }
}

impl SqliteStorage {
    /// Creates the database, with its first transaction still open. `directory` only names it in errors.
    pub fn create(
        directory: &Path,
        relay_url: &str,
        options: &StorageOptions,
    ) -> Result<Self, OpenError> {
        let mut storage = Self::connect(options)?;
        storage.begin()?;
        storage.create_tables(directory, options.key.as_ref())?;
        storage.update_relay_url(relay_url)?;
        Ok(storage)
    }

    /// Opens the database. `directory` only names it in errors.
    pub fn open(directory: &Path, options: &StorageOptions) -> Result<Self, OpenError> {
        let (mut storage, directory) = (Self::connect(options)?, directory.to_owned());
        match storage.query_value("PRAGMA user_version")? {
            0 => return Err(OpenError::NotFound { directory }),
            SCHEMA_VERSION => storage.load_cipher(options.key.as_ref())?,
            schema_version => return Err(OpenError::UnsupportedSchema { schema_version }),
        }
        Ok(storage)
    }

    /// Returns false.
    pub fn has_foreign_commit(&self) -> Result<bool, StorageError> {
        Ok(false)
    }

    /// Replaces the relay URL durably. Call it between transactions.
    pub fn write_relay_url(&self, relay_url: &str) -> Result<(), StorageError> {
        self.update_relay_url(relay_url)
    }

    /// Returns whether the write-ahead log is empty. If not, a deleted value can remain in the files.
    pub fn is_wal_empty(&self) -> bool {
        files::is_wal_empty()
    }

    /// Moves the write-ahead log into the database, and returns whether it did.
    pub fn truncate_wal(&self) -> Result<bool, StorageError> {
        (self.query_value("PRAGMA wal_checkpoint(TRUNCATE)")).map(|is_busy: bool| !is_busy)
    }

    pub(crate) fn watch_commits(&self, _poll_interval: Duration) -> CommitWatcher {
        CommitWatcher
    }

    pub(crate) fn try_begin_write(&self, _timeout: Duration) -> bool {
        true
    }

    /// Shrinks the database by some of its free pages, and returns whether more are left.
    pub(crate) fn release_next_pages(&self) -> Result<bool, StorageError> {
        // Each row is one freed page, and the statement stops unless all are read.
        (self
            .connection
            .pragma(None, "incremental_vacuum", STEP_PAGES, |_| Ok(())))
        .map_err(convert_error)?;
        self.truncate_wal()?;
        Ok(self.query_value::<u32>("PRAGMA freelist_count")? > 0)
    }

    /// Runs `truncate_wal` for `prune`. A host has no reserve to release.
    pub(crate) fn checkpoint_with_reserve(&self) -> bool {
        let _ = self.truncate_wal();
        false
    }

    pub(crate) fn release_reserve(&self) -> bool {
        false
    }

    pub(crate) fn restore_reserve(&self) {}

    pub(super) fn is_migrated(&self) -> bool {
        true
    }

    pub(super) fn query_value<T: rusqlite::types::FromSql>(
        &self,
        sql: &str,
    ) -> Result<T, StorageError> {
        (self.connection.prepare_cached(sql))
            .and_then(|mut statement| statement.query_one([], |row| row.get(0)))
            .map_err(convert_error)
    }

    pub(super) fn execute(
        &self,
        sql: &str,
        parameters: impl rusqlite::Params,
    ) -> Result<(), StorageError> {
        (self.connection.prepare_cached(sql))
            .and_then(|mut statement| statement.execute(parameters).map(drop))
            .map_err(convert_error)
    }

    fn connect(options: &StorageOptions) -> Result<Self, StorageError> {
        files::register_file_system();
        let connection = Connection::open(files::DATABASE_FILE_NAME).map_err(convert_error)?;
        let pragmas = format!("{CONNECTION_PRAGMAS} {}", options.build_cache_pragma());
        connection.execute_batch(&pragmas).map_err(convert_error)?;
        let storage = Self {
            connection,
            cipher: None,
            instance_id: files::compute_instance_id(),
            is_read_only: Cell::new(false),
        };
        storage.limit_size(options.max_database_bytes)?;
        Ok(storage)
    }
}

impl Storage for SqliteStorage {
    fn get_instance_id(&self) -> Option<u128> {
        self.instance_id
    }

    fn estimate_free_bytes(&self) -> Result<Option<u64>, StorageError> {
        self.count_free_bytes(u64::MAX).map(Some)
    }

    fn begin(&mut self) -> Result<bool, StorageError> {
        // `create` and `begin_read` leave a transaction for the device.
        if self.connection.is_autocommit() {
            self.execute("BEGIN", ())?;
        }
        Ok(false)
    }

    fn commit(&mut self) -> Result<(), StorageError> {
        self.is_read_only.set(false);
        self.execute("COMMIT", ())
    }

    fn rollback(&mut self) {
        self.is_read_only.set(false);
        self.execute_rollback();
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.read_entry(key)
    }

    fn put(&mut self, key: &[u8], value: Bytes) -> Result<(), StorageError> {
        self.require_write_access()?;
        self.write_entry(key, value)
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), StorageError> {
        self.require_write_access()?;
        self.delete_entry(key)
    }

    fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, Bytes)>, StorageError> {
        self.scan_entries(start, end, limit)
    }
}

pub(super) fn convert_error(error: rusqlite::Error) -> StorageError {
    match (classify_error(error), files::take_last_error()) {
        (StorageError::Backend(error), Some(cause)) => {
            StorageError::Backend(format!("{error}: {cause}").into())
        }
        (error, _) => error,
    }
}
