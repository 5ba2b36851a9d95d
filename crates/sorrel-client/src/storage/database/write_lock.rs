//! Fair acquisition of SQLite's write lock across processes.
//!
//! SQLite has no queue for the lock: waiters poll. A process that drains a backlog starts each
//! transaction microseconds after its previous one, and would starve them. So a waiter holds a
//! shared lock on a separate file, and a process that sees that lock yields before it begins. The
//! file lock never blocks, so a suspended waiter costs the others [`YIELD_DURATION`] per
//! transaction and no more.

use std::thread;
use std::time::{Duration, Instant};

use rusqlite::{Connection, ErrorCode};

use super::os::fs::File;
use super::os::{LockKind, try_lock_file, unlock_file};
use crate::platform::read_wall_clock;

const RETRY_INTERVAL: Duration = Duration::from_micros(500);
const YIELD_DURATION: Duration = Duration::from_millis(2);

pub(super) struct WriteLock {
    /// A browser has none, and no other process.
    lock_file: Option<File>,
    timeout: Duration,
}

impl WriteLock {
    pub(super) fn new(lock_file: Option<File>, timeout: Duration) -> Self {
        Self { lock_file, timeout }
    }

    /// Starts a write transaction, or fails with `SQLITE_BUSY` after `timeout` or else the default.
    pub(super) fn begin_transaction(
        &self,
        connection: &Connection,
        timeout: Option<Duration>,
    ) -> rusqlite::Result<()> {
        // Errors of `lock_file` are ignored throughout: it affects fairness, never exclusion.
        if let Some(lock_file) = &self.lock_file {
            match try_lock_file(lock_file, LockKind::Exclusive) {
                Ok(true) => drop(unlock_file(lock_file)),
                Ok(false) => thread::sleep(YIELD_DURATION),
                Err(_) => {}
            }
        }
        self.retry_as_waiter(timeout.unwrap_or(self.timeout), || {
            connection.prepare_cached("BEGIN IMMEDIATE")?.execute([])?;
            Ok(())
        })
    }

    /// [`retry_for`] with the default timeout.
    pub(super) fn retry_while_busy<T>(
        &self,
        operation: impl FnMut() -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        self.retry_as_waiter(self.timeout, operation)
    }

    /// Wakes every [`CommitWatcher`](super::CommitWatcher) of the directory. After a failure they
    /// find the commit at their next poll.
    pub(super) fn announce_commit(&self) {
        if let Some(lock_file) = &self.lock_file {
            let _ = lock_file.set_modified(read_wall_clock());
        }
    }

    fn retry_as_waiter<T>(
        &self,
        timeout: Duration,
        operation: impl FnMut() -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        let mut locked_file = None;
        let result = retry_for(timeout, operation, || {
            let try_lock = |file: &&File| try_lock_file(file, LockKind::Shared).unwrap_or(false);
            locked_file = locked_file.or_else(|| self.lock_file.as_ref().filter(try_lock));
        });
        if let Some(lock_file) = locked_file {
            let _ = unlock_file(lock_file);
        }
        result
    }
}

/// Repeats `operation` until it returns something other than `SQLITE_BUSY`, or `timeout` passes.
///
/// SQLite's own busy handler is not used: it sleeps for up to 100 ms at a time, and SQLite skips it
/// when two processes switch a new database to WAL mode together.
pub(super) fn retry_for<T>(
    timeout: Duration,
    mut operation: impl FnMut() -> rusqlite::Result<T>,
    mut announce_wait: impl FnMut(),
) -> rusqlite::Result<T> {
    let mut result = operation();
    if !is_busy(&result) {
        return result;
    }
    let start = Instant::now();
    while is_busy(&result) && start.elapsed() < timeout {
        announce_wait();
        thread::sleep(RETRY_INTERVAL);
        result = operation();
    }
    result
}

pub(super) fn is_busy<T>(result: &rusqlite::Result<T>) -> bool {
    matches!(result, Err(error) if is_lock_conflict(error))
}

/// SQLite reports `SQLITE_PROTOCOL` instead of `SQLITE_BUSY` if the other process is suspended in an
/// update of the log's shared index. That blocks readers too.
pub(super) fn is_lock_conflict(error: &rusqlite::Error) -> bool {
    matches!(
        error.sqlite_error_code(),
        Some(ErrorCode::DatabaseBusy | ErrorCode::FileLockingProtocolFailed)
    )
}
