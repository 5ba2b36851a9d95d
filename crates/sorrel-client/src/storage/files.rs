//! The files of a device directory, which only their owner can read.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

pub(super) const DATABASE_FILE_NAME: &str = "device.sqlite";
pub(super) const WAL_FILE_NAME: &str = "device.sqlite-wal";
pub(super) const LOCK_FILE_NAME: &str = "device.lock";
const DIRECTORY_MODE: u32 = 0o700;
pub(super) const FILE_MODE: u32 = 0o600;

/// Durably creates `directory` and an empty database file, unless they exist. SQLite gives its
/// other files the mode of that one.
pub(super) fn create_database_file(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    DirBuilder::new()
        .recursive(true)
        .mode(DIRECTORY_MODE)
        .create(&directory)?;
    // A directory that has other content is not the device's alone, so it keeps its mode.
    if fs::read_dir(&directory)?.next().is_none() {
        fs::set_permissions(&directory, Permissions::from_mode(DIRECTORY_MODE))?;
    }

    // An existing database must not be opened here: closing any descriptor of a file drops every
    // POSIX lock that SQLite holds on it in this process.
    let creation = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(FILE_MODE)
        .open(directory.join(DATABASE_FILE_NAME));
    match creation {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        creation => drop(creation?),
    }

    // SQLite syncs only the directory of its log. Any ancestor may be as new as the device: the app
    // or an interrupted call may have created it. One that this process cannot open is older.
    File::open(&directory)?.sync_all()?;
    let file_system_id = fs::metadata(&directory)?.dev();
    let ancestors = directory.ancestors().skip(1);
    for ancestor in ancestors.map_while(|path| File::open(path).ok()) {
        if ancestor.metadata()?.dev() == file_system_id {
            ancestor.sync_all()?;
        }
    }
    Ok(())
}

/// Returns the inode number of the file, with its birth time if the file system records that. An inode
/// number alone is reused at once.
pub(super) fn read_instance_id(path: &Path) -> io::Result<u128> {
    let metadata = fs::metadata(path)?;
    let birth_time = metadata.created().ok();
    let since_epoch = birth_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(since_epoch.unwrap_or_default().as_nanos() << 64 | u128::from(metadata.ino()))
}

/// Durably creates an empty file at `path`, with a new inode.
pub(super) fn replace_empty_file(path: &Path) -> io::Result<()> {
    // If the file remains, its creation fails.
    let _ = fs::remove_file(path);
    let mut options = OpenOptions::new();
    (options.write(true).create_new(true).mode(FILE_MODE)).open(path)?;
    File::open(path.parent().expect("the path is absolute"))?.sync_all()
}

/// Returns the size of the file, or `None` if it does not exist.
pub(super) fn read_file_size(path: &Path) -> io::Result<Option<u64>> {
    match fs::metadata(path) {
        Ok(metadata) => Ok(Some(metadata.len())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

/// Opens the empty file on which processes announce their commits and their waits for the write lock.
pub(super) fn open_lock_file(directory: &Path) -> io::Result<File> {
    OpenOptions::new()
        .read(true)
        .append(true)
        .create(true)
        .mode(FILE_MODE)
        .open(directory.join(LOCK_FILE_NAME))
}
