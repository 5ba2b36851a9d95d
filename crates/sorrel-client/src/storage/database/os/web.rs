//! The files of a JavaScript host, which gives one worker at a time access to one directory.
//!
//! Only a path's file name counts. A browser has no files except SQLite's and the reserve, no file status
//! and no figure for its free space. The operations that need those fail with `Unsupported` or `NotFound`.

pub mod fs;
mod host;
mod vfs;

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::{Connection, OpenFlags};

use self::fs::{File, OpenOptions};
use self::host::{convert_exception, convert_time, get_file_name};
pub use self::vfs::{take_last_error, take_write_refusal};
use super::{DiskSpace, FileStatus, LockKind};

/// It differs from a native device's, whose directory has other locks.
pub const DATABASE_FILE_NAME: &str = "device.db";
pub const WAL_FILE_NAME: &str = "device.db-wal";

/// No other process commits.
pub struct CommitWatcher;

impl CommitWatcher {
    pub fn new(_lock_path: PathBuf, _poll_interval: Duration) -> Self {
        Self
    }

    pub async fn wait_for_commit(&mut self) {
        std::future::pending().await
    }
}

pub fn resolve_path(path: impl AsRef<Path>) -> io::Result<PathBuf> {
    Ok(get_file_name(path.as_ref()).into())
}

/// With the exclusive lock, the write-ahead log needs no shared memory.
pub fn open_connection(path: impl AsRef<Path>, flags: OpenFlags) -> rusqlite::Result<Connection> {
    vfs::register_file_system();
    let connection = Connection::open_with_flags(path, flags)?;
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    Ok(connection)
}

/// The host creates only private files.
pub fn build_private_options() -> OpenOptions {
    OpenOptions::new()
}

/// The host has created the directory, to lock it.
pub fn create_private_directory(_directory: &Path) -> io::Result<()> {
    Ok(())
}

pub fn sync_directory(_directory: &Path) -> io::Result<()> {
    host::sync_directory().map_err(convert_exception)
}

/// The host has synced the ancestors.
pub use self::sync_directory as sync_new_directory;

/// Node reports the change time where a file system has no birth time, so that is never used.
pub fn read_file_status(path: &Path) -> io::Result<FileStatus> {
    let status = host::read_status(get_file_name(path)).map_err(convert_exception)?;
    Ok(FileStatus {
        file_index: status.get_file_index() as u64,
        birth_time: None,
        change_time: convert_time(status.get_change_time_ms()),
        size_bytes: fs::metadata(path)?.len(),
        allocated_bytes: status.get_allocated_bytes() as u64,
    })
}

/// Returns an ID that differs in a copy of the database.
pub fn read_database_id(_path: &Path) -> io::Result<u128> {
    let text = host::read_database_id().map_err(convert_exception)?;
    let hash = blake3::hash(text.as_bytes());
    Ok(u128::from_le_bytes(hash.as_bytes().as_chunks().0[0]))
}

pub fn read_disk_space(_directory: &Path) -> io::Result<DiskSpace> {
    let volume = host::read_volume().map_err(convert_exception)?;
    Ok(DiskSpace {
        free_bytes: volume.get_free_bytes() as u64,
        total_bytes: volume.get_total_bytes() as u64,
    })
}

/// The host's lock excludes every other process.
pub fn try_lock_file(_file: &File, _kind: LockKind) -> io::Result<bool> {
    Ok(true)
}

pub fn unlock_file(_file: &File) -> io::Result<()> {
    Ok(())
}

/// Returns false, because no host can allocate blocks without writing them.
pub fn allocate_file(_file: &File, _size_bytes: u64) -> io::Result<bool> {
    Ok(false)
}

pub fn allocate_beyond_end(_file: &File, _allocated_bytes: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// A host's exception has no error number that would tell a read from a write.
pub fn is_read_error(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::Other && error.get_ref().is_some()
}

/// Returns false if the file system is unknown, or is known to put new bytes into new blocks.
pub fn is_overwritten_in_place(_path: &Path) -> bool {
    let linux_type = (host::read_volume().ok()).and_then(|volume| volume.get_linux_type());
    linux_type.is_some_and(|linux_type| !super::is_copy_on_write(linux_type as u32))
}
