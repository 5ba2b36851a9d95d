//! Transactions that only read.

use sorrel_sync::StorageError;

use super::{ReadOnlyError, SqliteStorage};

impl SqliteStorage {
    /// Starts a transaction that the next `begin` continues, in which a write fails with
    /// [`ReadOnlyError`]. It sees the last commit and takes no write lock. Returns [`Self::has_foreign_commit`].
    pub(crate) fn begin_read(&self) -> Result<bool, StorageError> {
        self.execute("BEGIN DEFERRED", ())?;
        self.has_foreign_commit()
            .inspect(|_| self.is_read_only.set(true))
            .inspect_err(|_| self.execute_rollback())
    }

    /// Ends the transaction of [`Self::begin_read`], unless the device has used and ended it.
    pub(crate) fn end_read(&self) {
        if self.is_read_only.replace(false) {
            self.execute_rollback();
        }
    }

    /// SQLite would upgrade a read transaction, which fails for good once another process has committed.
    pub(super) fn require_write_access(&self) -> Result<(), StorageError> {
        match self.is_read_only.get() {
            true => Err(StorageError::Backend(Box::new(ReadOnlyError))),
            false => Ok(()),
        }
    }

    /// SQLite rolls back by itself after some errors, and `ROLLBACK` then fails harmlessly.
    pub(super) fn execute_rollback(&self) {
        let _ = self.execute("ROLLBACK", ());
    }
}
