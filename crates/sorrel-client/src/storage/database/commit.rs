//! Commits a transaction, so that one that has failed is not applied later.
//!
//! After a failed fsync SQLite rolls back, but leaves the complete transaction at the end of the
//! write-ahead log. If the process then crashes, the next one recovers it.

use rusqlite::ErrorCode;
use sorrel_sync::StorageError;

use super::{SqliteStorage, convert_error};

impl SqliteStorage {
    /// Commits the open transaction, or rolls it back.
    pub(super) fn commit_transaction(&self) -> Result<(), StorageError> {
        (self.require_margin(0))
            .and_then(|()| self.require_checkpoint_space())
            .inspect_err(|_| self.roll_back_transaction())?;
        self.transaction_size.set(None);
        let commit = || self.connection.prepare_cached("COMMIT")?.execute(());
        let Err(error) = self.write_lock.retry_while_busy(commit) else {
            self.limit_wal_size();
            return Ok(());
        };
        let is_io_error = error.sqlite_error_code() == Some(ErrorCode::SystemIoFailure);
        // Further system calls would replace the error number.
        let error = convert_error(error);
        self.roll_back_transaction();
        let may_be_recovered = is_io_error && !self.invalidate_failed_commit();
        Err(match error {
            StorageError::Backend(cause) if may_be_recovered => {
                let message = format!("{cause}; the change may still take effect after a crash");
                StorageError::Backend(message.into())
            }
            error => error,
        })
    }

    /// Overwrites the first frame after the last commit, which invalidates the checksums of the later
    /// frames. Returns whether that is durable. If only its fsync fails, it lasts until a reboot.
    fn invalidate_failed_commit(&self) -> bool {
        let result = (self.write_lock.begin_transaction(&self.connection, None))
            .and_then(|()| self.advance_commit_id())
            .and_then(|()| self.connection.execute_batch("COMMIT"));
        if result.is_err() {
            self.execute_rollback();
            // In a log without commits, SQLite writes no frame until it has synced the header.
            let _ = self.truncate_wal();
        }
        result.is_ok()
    }
}
