//! The files of a device directory, which only their owner can read.

use std::io::{self, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;

use super::os;
use super::os::fs::{self, File};

pub(in crate::storage) use super::os::{DATABASE_FILE_NAME, WAL_FILE_NAME};

/// On it, processes announce their commits and their waits for the write lock.
pub(super) const LOCK_FILE_NAME: &str = "device.lock";

/// Durably creates `directory` and an empty database file, unless they exist. SQLite gives its
/// other files the mode of that one.
pub(super) fn create_database_file(directory: &Path) -> io::Result<()> {
    let directory = os::resolve_path(directory)?;
    os::create_private_directory(&directory)?;

    // An existing database must not be opened here: closing any descriptor of a file drops every
    // POSIX lock that SQLite holds on it in this process.
    let creation = os::build_private_options()
        .write(true)
        .create_new(true)
        .open(directory.join(DATABASE_FILE_NAME));
    match creation {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        creation => drop(creation?),
    }
    os::sync_new_directory(&directory)
}

/// Returns `None` instead of the error for a file that does not exist.
pub(super) fn allow_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the size of the file, or `None` if it does not exist.
pub(super) fn read_file_size(path: &Path) -> io::Result<Option<u64>> {
    Ok(allow_absence(fs::metadata(path))?.map(|metadata| metadata.len()))
}

/// Opens or creates a file of which only the locks and the times are used.
pub(super) fn open_empty_file(path: &Path) -> io::Result<File> {
    os::build_private_options()
        .read(true)
        .append(true)
        .create(true)
        .open(path)
}

pub(super) fn write_zeros(mut file: &File, offsets: Range<u64>) -> io::Result<()> {
    const CHUNK_BYTES: usize = 256 << 10;
    let zeros = vec![0; CHUNK_BYTES];
    file.seek(SeekFrom::Start(offsets.start))?;
    offsets.clone().step_by(CHUNK_BYTES).try_for_each(|offset| {
        let length = (offsets.end - offset).min(CHUNK_BYTES as u64);
        file.write_all(&zeros[..length as usize])
    })
}

pub(super) fn lacks_space_for_file(directory: &Path) -> bool {
    let path = directory.join("device.probe");
    let result = open_empty_file(&path).and_then(|_| fs::remove_file(path));
    result.is_err_and(|error| is_lack_of_space(&error))
}

pub(super) fn is_lack_of_space(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}
