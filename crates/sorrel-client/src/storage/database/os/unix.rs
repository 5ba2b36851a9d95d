//! Linux, Android and Apple's systems.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{FallocateFlags, FlockOperation, fallocate, flock};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

use super::{DiskSpace, FileStatus, LockKind};

const DIRECTORY_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;
const STAT_BLOCK_BYTES: u64 = 512;

/// Returns options that create a file which only its owner can read.
pub fn build_private_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.mode(FILE_MODE);
    options
}

pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    DirBuilder::new()
        .recursive(true)
        .mode(DIRECTORY_MODE)
        .create(directory)?;
    // A directory that has other content is not the device's alone, so it keeps its mode.
    if fs::read_dir(directory)?.next().is_none() {
        fs::set_permissions(directory, Permissions::from_mode(DIRECTORY_MODE))?;
    }
    Ok(())
}

pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Makes the entries of `directory` and its own path durable.
pub fn sync_new_directory(directory: &Path) -> io::Result<()> {
    // SQLite syncs only the directory of its log. Any ancestor may be as new as the device: the app
    // or an interrupted call may have created it. One that this process cannot open is older.
    sync_directory(directory)?;
    let file_system_id = fs::metadata(directory)?.dev();
    let ancestors = directory.ancestors().skip(1);
    for ancestor in ancestors.map_while(|path| File::open(path).ok()) {
        if ancestor.metadata()?.dev() == file_system_id {
            ancestor.sync_all()?;
        }
    }
    Ok(())
}

/// It opens no descriptor, whose closing would drop SQLite's locks.
pub fn read_file_status(path: &Path) -> io::Result<FileStatus> {
    let metadata = fs::metadata(path)?;
    let since_epoch = Duration::new(
        metadata.ctime().unsigned_abs(),
        metadata.ctime_nsec() as u32,
    );
    Ok(FileStatus {
        file_index: metadata.ino(),
        birth_time: metadata.created().ok(),
        change_time: UNIX_EPOCH + since_epoch,
        size_bytes: metadata.len(),
        allocated_bytes: metadata.blocks() * STAT_BLOCK_BYTES,
    })
}

/// Fails if the file system of `directory` reports no size.
pub fn read_disk_space(directory: &Path) -> io::Result<DiskSpace> {
    let statistics = rustix::fs::statvfs(directory)?;
    if statistics.f_blocks == 0 {
        return Err(io::ErrorKind::Unsupported.into());
    }
    Ok(DiskSpace {
        free_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize),
        total_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
    })
}

/// Returns false if another process has a conflicting lock. The standard library's `File::try_lock` is
/// unsupported on Android.
pub fn try_lock_file(file: &File, kind: LockKind) -> io::Result<bool> {
    let operation = match kind {
        LockKind::Shared => FlockOperation::NonBlockingLockShared,
        LockKind::Exclusive => FlockOperation::NonBlockingLockExclusive,
    };
    match flock(file, operation) {
        Err(Errno::WOULDBLOCK) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

pub fn unlock_file(file: &File) -> io::Result<()> {
    Ok(flock(file, FlockOperation::Unlock)?)
}

/// Extends `file` to `size_bytes` with allocated blocks. Returns false if its file system cannot.
pub fn allocate_file(file: &File, size_bytes: u64) -> io::Result<bool> {
    // The attempt would raise `SIGXFSZ`, which ends the process.
    if (getrlimit(Resource::Fsize).current).is_some_and(|max_bytes| size_bytes > max_bytes) {
        return Err(Errno::FBIG.into());
    }
    match fallocate(file, FallocateFlags::empty(), 0, size_bytes) {
        Err(Errno::OPNOTSUPP) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

#[cfg(any(target_os = "linux", target_os = "android"))]
pub fn allocate_beyond_end(file: &File, allocated_bytes: u64) -> io::Result<()> {
    Ok(fallocate(
        file,
        FallocateFlags::KEEP_SIZE,
        0,
        allocated_bytes,
    )?)
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub fn allocate_beyond_end(_: &File, _allocated_bytes: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn is_read_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::NXIO))
}

/// Returns false if the file system of `path` is known to put new bytes into new blocks.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub fn is_overwritten_in_place(path: &Path) -> bool {
    !rustix::fs::statfs(path)
        .is_ok_and(|statistics| super::is_copy_on_write(statistics.f_type as u32))
}

/// APFS puts new bytes into new blocks.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub fn is_overwritten_in_place(_: &Path) -> bool {
    !cfg!(target_vendor = "apple")
}
