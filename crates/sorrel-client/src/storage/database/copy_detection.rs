//! Notices that a directory was copied, or that a backup has overwritten its files.
//!
//! | Question | Evidence | Result |
//! |---|---|---|
//! | Is this the directory that the device has last used? | [`instance_id`], of [`file_id`]s | The device checks for a restore. |
//! | Does the write-ahead log belong to the database? | [`commit_id`] | [`stale_wal`] discards the log. |
//! | Has only a checkpoint written to the database? | [`checkpoint_time`] | [`digest`] verifies all of it. |

mod checkpoint_time;
mod commit_id;
mod digest;
mod file_id;
mod instance_id;
mod stale_wal;

use std::cell::Cell;
use std::time::Duration;

use sorrel_sync::StorageError;

pub(super) use self::checkpoint_time::record_checkpoint;
pub(super) use self::digest::CREATE_DIGEST;
use self::file_id::Evidence;
use self::instance_id::Instance;
pub(super) use self::stale_wal::discard_stale_wal;
use super::{SqliteStorage, convert_error};

/// What one process knows of its directory's origin.
#[derive(Default)]
pub(super) struct CopyDetection {
    instance: Instance,
    divergence: Cell<Divergence>,
}

/// How far the directory differs from a backup that was made before this process opened it.
///
/// The first log of a closed directory would also continue that backup. So that log gets only a new commit
/// ID and instance file, and is emptied.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Divergence {
    /// Nothing differs.
    Pending,
    /// The first commit is in the log, which another process has kept from being emptied.
    Logged,
    /// It is in the database. The backup's instance file remains.
    Checkpointed,
    #[default]
    Complete,
}

impl CopyDetection {
    pub fn get_instance_id(&self) -> Option<u128> {
        self.instance.id
    }

    pub fn is_instance_id_volatile(&self) -> bool {
        self.instance.is_volatile
    }

    pub fn is_copy_of_version_1(&self) -> bool {
        self.instance.is_copy_of_version_1
    }
}

impl SqliteStorage {
    /// Gives a new database its evidence, in the open transaction.
    pub(super) fn initialize_copy_detection(&mut self) -> Result<(), StorageError> {
        (self.connection.execute_batch(CREATE_DIGEST))
            .and_then(|()| self.create_instance_file(&Evidence::ALL))
            .map_err(convert_error)?;
        self.copy_detection.instance = self.read_instance()?;
        checkpoint_time::verify_if_changed(self.get_directory(), || Ok(()))
    }

    /// Examines a directory that was just opened. Fails if it is a copy that is not whole.
    pub(super) fn detect_copy(&mut self) -> Result<(), StorageError> {
        let instance = self.read_instance()?;
        checkpoint_time::verify_if_changed(self.get_directory(), || self.verify_database())?;
        if self.is_wal_empty() || !instance.has_evidence {
            self.copy_detection.divergence.set(Divergence::Pending);
        }
        self.copy_detection.instance = instance;
        Ok(())
    }

    /// Starts a write transaction, or fails with `SQLITE_BUSY` after `timeout` or else the default.
    /// It first continues the [`Divergence`].
    pub(super) fn begin_write(&self, timeout: Option<Duration>) -> rusqlite::Result<()> {
        let begin = || (self.write_lock).begin_transaction(&self.connection, timeout);
        let divergence = &self.copy_detection.divergence;
        if let state @ (Divergence::Pending | Divergence::Logged) = divergence.get() {
            begin()?;
            let has_logged_entries = !self.is_wal_empty();
            (self.advance_commit_id())
                .and_then(|()| match state {
                    Divergence::Pending => self.create_instance_file(&Evidence::ALL),
                    _ => Ok(()),
                })
                .and_then(|()| self.connection.execute_batch("COMMIT"))
                .inspect_err(|_| drop(self.connection.execute_batch("ROLLBACK")))?;
            // The commit is durable in the log, so a failed checkpoint loses nothing.
            let truncation = match has_logged_entries {
                true => self.truncate_wal(),
                false => self.truncate_wal_without_erasure(),
            };
            divergence.set(match truncation {
                Ok(true) => Divergence::Checkpointed,
                _ => Divergence::Logged,
            });
        }
        begin()?;
        if divergence.get() != Divergence::Complete {
            self.delete_previous_instance_file();
        }
        if divergence.get() == Divergence::Checkpointed {
            divergence.set(Divergence::Complete);
        }
        Ok(())
    }
}
