//! Discards a write-ahead log that does not belong to the database beside it.
//!
//! A closed directory has no log, or an empty one. A backup that is copied over the directory of a killed process
//! therefore leaves that process's log in place, and SQLite would mix the pages of both states. Without
//! the log, the directory is exactly the backup.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use rand::RngExt;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};
use sorrel_sync::StorageError;

use super::commit_id::CommitId;
use crate::storage::database::os::{self, fs::OpenOptions};
use crate::storage::database::structure_check::{is_corrupt, is_intact};
use crate::storage::database::wal_file::read_wal_summary;
use crate::storage::database::write_lock::is_lock_conflict;
use crate::storage::database::{OpenError, convert_error, files, wrap_io_error};

const MAX_RETRY_DELAY: Duration = Duration::from_millis(5);

#[derive(Debug, thiserror::Error)]
enum CheckError {
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Empties the log in `directory` if it is stale. Call it before this process connects to the database.
pub(in crate::storage) fn discard_stale_wal(
    directory: &Path,
    timeout: Duration,
) -> Result<(), OpenError> {
    let mut first_conflict_time = None;
    loop {
        match try_discard_stale_wal(directory) {
            Ok(()) => return Ok(()),
            // A checkpoint of the other process, between two reads of the check, looks like a stale log.
            Err(CheckError::Sqlite(error)) if is_lock_conflict(&error) => {
                if first_conflict_time
                    .get_or_insert_with(Instant::now)
                    .elapsed()
                    >= timeout
                {
                    let cause = format!(
                        "{} does not belong to {}, and another process has them open",
                        files::WAL_FILE_NAME,
                        files::DATABASE_FILE_NAME
                    );
                    return Err(wrap_io_error(directory, io::Error::other(cause)));
                }
                std::thread::sleep(MAX_RETRY_DELAY.mul_f64(rand::rng().random()));
            }
            Err(CheckError::Sqlite(error)) => return Err(convert_error(error).into()),
            Err(CheckError::Io(error)) => return Err(wrap_io_error(directory, error)),
            Err(CheckError::Storage(error)) => return Err(error.into()),
        }
    }
}

fn try_discard_stale_wal(directory: &Path) -> Result<(), CheckError> {
    let database_path = os::resolve_path(directory.join(files::DATABASE_FILE_NAME))?;
    let wal_path = directory.join(files::WAL_FILE_NAME);
    if files::read_file_size(&wal_path)?.unwrap_or(0) == 0 {
        return Ok(());
    }
    let connect = || connect_with_wal(&database_path);
    if !is_stale(&database_path, &wal_path, || is_intact(&connect()?))? {
        return Ok(());
    }
    // In this mode the first read takes a lock that excludes every other connection, and keeps it even if
    // the mixed pages make the read fail.
    let connection = connect()?;
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    let read = connection.query_one("PRAGMA user_version", [], |row| row.get::<_, i64>(0));
    if !is_corrupt(&read) {
        read?;
    }
    if is_stale(&database_path, &wal_path, || is_intact(&connection))? {
        if !is_intact(&connect_without_wal(&database_path)?)? {
            let cause = format!("database_path={database_path:?} fails SQLite's integrity check");
            return Err(StorageError::Corrupt(cause).into());
        }
        let wal = OpenOptions::new().write(true).open(wal_path)?;
        wal.set_len(0)?;
        wal.sync_all()?;
    }
    Ok(())
}

/// A log belongs to the state that it began at, and to each of its own commits, which a checkpoint may
/// have copied. Without IDs on both sides, only `is_intact_with_wal` can tell.
fn is_stale(
    database_path: &Path,
    wal_path: &Path,
    is_intact_with_wal: impl FnOnce() -> rusqlite::Result<bool>,
) -> Result<bool, CheckError> {
    let connection = connect_without_wal(database_path)?;
    // After an interrupted checkpoint, the header may count more pages than the file has.
    connection.execute_batch("PRAGMA writable_schema = ON")?;
    let stored_id = CommitId(connection.query_one("PRAGMA application_id", [], |row| row.get(0))?);
    let wal = read_wal_summary(wal_path)?;
    let Some(&first_id) = wal.application_ids.first() else {
        return Ok(wal.has_commit && !is_intact_with_wal()?);
    };
    let is_related =
        CommitId(first_id).is_successor_of(stored_id) || wal.application_ids.contains(&stored_id.0);
    Ok(!is_related || stored_id == CommitId::NONE && !is_intact_with_wal()?)
}

/// The connection changes neither file.
fn connect_with_wal(database_path: &Path) -> rusqlite::Result<Connection> {
    let connection = os::open_connection(database_path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.busy_timeout(Duration::ZERO)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    Ok(connection)
}

/// Reads the database file alone. Only SQLite may open it: closing any other descriptor would drop the
/// locks of this process's connections.
fn connect_without_wal(database_path: &Path) -> rusqlite::Result<Connection> {
    let bytes = database_path.as_os_str().as_encoded_bytes().iter();
    let escaped_path = String::from_iter(bytes.map(|byte| format!("%{byte:02x}")));
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    os::open_connection(format!("file:{escaped_path}?immutable=1"), flags)
}
