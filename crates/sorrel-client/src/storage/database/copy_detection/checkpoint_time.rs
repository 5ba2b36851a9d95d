//! Tells whether anything but a checkpoint has written to the database file.
//!
//! No program can set a file's change time. After each checkpoint, the database's change time is stored as
//! the modification time of an empty file, which needs neither space nor an fsync. A kill in between, a
//! power loss or a `chmod` only causes a needless verification. A browser has no change time, and so
//! verifies the database whenever it opens it.

use std::io;
use std::path::Path;
use std::time::SystemTime;

use sorrel_sync::StorageError;

use crate::storage::database::files;
use crate::storage::database::os::fs::File;
use crate::storage::database::os::{LockKind, read_file_status, try_lock_file, unlock_file};

const TIME_FILE_NAME: &str = "device.checkpoint";

/// Runs `verify` unless the database in `directory` is as a checkpoint or an earlier `verify` has left it.
pub(super) fn verify_if_changed(
    directory: &Path,
    verify: impl FnOnce() -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    if is_unchanged(directory).unwrap_or(false) {
        return Ok(());
    }
    let verified_time = read_change_time(directory).ok();
    verify()?;
    // Otherwise the checkpoint of another process has stored a later time.
    if let Some(time) = verified_time
        && read_change_time(directory).ok() == verified_time
    {
        let _ = open_time_file(directory).and_then(|file| file.set_modified(time));
    }
    Ok(())
}

/// Runs `checkpoint` on the verified database in `directory`.
pub(in crate::storage) fn record_checkpoint<T>(
    directory: &Path,
    checkpoint: impl FnOnce() -> T,
) -> T {
    let Ok(time_file) = open_time_file(directory) else {
        return checkpoint();
    };
    let _ = try_lock_file(&time_file, LockKind::Exclusive);
    let previous_time = read_change_time(directory).ok();
    let result = checkpoint();
    // A checkpoint that had nothing to write must not hide the write of another program.
    if let Ok(time) = read_change_time(directory)
        && Some(time) != previous_time
    {
        let _ = time_file.set_modified(time);
    }
    // Closing the file would leave the lock to a child that the app has forked meanwhile.
    let _ = unlock_file(&time_file);
    result
}

fn is_unchanged(directory: &Path) -> io::Result<bool> {
    let time_file = File::open(directory.join(TIME_FILE_NAME))?;
    // A process that is in a checkpoint has made this check itself.
    Ok(
        matches!(try_lock_file(&time_file, LockKind::Shared), Ok(false))
            || time_file.metadata()?.modified()? == read_change_time(directory)?,
    )
}

fn read_change_time(directory: &Path) -> io::Result<SystemTime> {
    Ok(read_file_status(&directory.join(files::DATABASE_FILE_NAME))?.change_time)
}

fn open_time_file(directory: &Path) -> io::Result<File> {
    files::open_empty_file(&directory.join(TIME_FILE_NAME))
}
