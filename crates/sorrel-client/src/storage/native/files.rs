//! The files of a device directory, which only their owner can read.

use std::fs::{self, DirBuilder, File, Metadata, OpenOptions, Permissions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

pub(in crate::storage) const DATABASE_FILE_NAME: &str = "device.sqlite";
pub(super) const WAL_FILE_NAME: &str = "device.sqlite-wal";
/// On it, processes announce their commits and their waits for the write lock.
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

/// Returns `None` if the file does not exist.
pub(super) fn read_metadata(path: &Path) -> io::Result<Option<Metadata>> {
    match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the size of the file, or `None` if it does not exist.
pub(super) fn read_file_size(path: &Path) -> io::Result<Option<u64>> {
    Ok(read_metadata(path)?.map(|metadata| metadata.len()))
}

/// Opens or creates a file of which only the locks and the times are used.
pub(super) fn open_empty_file(path: &Path) -> io::Result<File> {
    OpenOptions::new()
        .read(true)
        .append(true)
        .create(true)
        .mode(FILE_MODE)
        .open(path)
}

pub(super) fn get_allocated_bytes(metadata: &Metadata) -> u64 {
    const STAT_BLOCK_BYTES: u64 = 512;
    metadata.blocks() * STAT_BLOCK_BYTES
}

pub(super) fn write_zeros(file: &File, offsets: Range<u64>) -> io::Result<()> {
    const CHUNK_BYTES: usize = 256 << 10;
    let zeros = vec![0; CHUNK_BYTES];
    offsets.clone().step_by(CHUNK_BYTES).try_for_each(|offset| {
        let length = (offsets.end - offset).min(CHUNK_BYTES as u64);
        file.write_all_at(&zeros[..length as usize], offset)
    })
}

pub(super) struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

/// Fails if the file system of `directory` reports no size.
pub(super) fn read_disk_space(directory: &Path) -> io::Result<DiskSpace> {
    let statistics = rustix::fs::statvfs(directory)?;
    if statistics.f_blocks == 0 {
        return Err(io::ErrorKind::Unsupported.into());
    }
    Ok(DiskSpace {
        free_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize),
        total_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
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

/// Returns false if the file system of `path` is known to put new bytes into new blocks.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub(super) fn is_overwritten_in_place(path: &Path) -> bool {
    const BTRFS: u32 = 0x9123_683e;
    const F2FS: u32 = 0xf2f5_2010;
    const ZFS: u32 = 0x2fc1_2fc1;
    !rustix::fs::statfs(path)
        .is_ok_and(|statistics| matches!(statistics.f_type as u32, BTRFS | F2FS | ZFS))
}

/// APFS puts new bytes into new blocks.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub(super) fn is_overwritten_in_place(_: &Path) -> bool {
    !cfg!(target_vendor = "apple")
}
