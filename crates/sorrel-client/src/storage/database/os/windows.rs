//! Windows. A file inherits the access control list of its directory.

#![allow(
    unsafe_code,
    reason = "the standard library has no stable file index, change time or free space"
)]

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::windows::ffi::OsStrExt;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::AsRawHandle;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use windows_sys::Win32::Foundation::{ERROR_CRC, ERROR_IO_DEVICE};
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, FILE_BASIC_INFO, FILE_READ_ATTRIBUTES, FileBasicInfo,
    GetDiskFreeSpaceExW, GetFileInformationByHandle, GetFileInformationByHandleEx,
};

use super::{DiskSpace, FileStatus, LockKind};

/// File times count units of 100 ns from the year 1601.
const UNIX_EPOCH_TICKS: i64 = 116_444_736_000_000_000;
const TICK_NANOSECONDS: u64 = 100;

pub fn build_private_options() -> OpenOptions {
    OpenOptions::new()
}

pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)
}

/// NTFS logs changes of directories in order, and the flush of any later file makes them durable.
pub fn sync_directory(_directory: &Path) -> io::Result<()> {
    Ok(())
}

pub fn sync_new_directory(directory: &Path) -> io::Result<()> {
    sync_directory(directory)
}

/// A creation time is no evidence here: backup programs restore it, and a new file takes over that of a
/// recently deleted one with its name. Instead, NTFS counts the reuses of a file index within it.
pub fn read_file_status(path: &Path) -> io::Result<FileStatus> {
    let file = OpenOptions::new()
        .access_mode(FILE_READ_ATTRIBUTES)
        .open(path)?;
    let (mut identity, mut times) = (
        BY_HANDLE_FILE_INFORMATION::default(),
        FILE_BASIC_INFO::default(),
    );
    let (handle, times_bytes) = (file.as_raw_handle(), size_of_val(&times) as u32);
    // SAFETY: `handle` is open, and each call writes at most the structure that it is given.
    let has_succeeded = unsafe {
        GetFileInformationByHandle(handle, &raw mut identity) != 0
            && GetFileInformationByHandleEx(
                handle,
                FileBasicInfo,
                (&raw mut times).cast(),
                times_bytes,
            ) != 0
    };
    has_succeeded
        .then_some(())
        .ok_or_else(io::Error::last_os_error)?;
    // A file system without change times reports zero.
    let ticks = if times.ChangeTime > 0 {
        times.ChangeTime
    } else {
        times.LastWriteTime
    };
    let ticks = u64::try_from(ticks.saturating_sub(UNIX_EPOCH_TICKS)).unwrap_or(0);
    let size_bytes = u64::from(identity.nFileSizeHigh) << 32 | u64::from(identity.nFileSizeLow);
    Ok(FileStatus {
        file_index: u64::from(identity.nFileIndexHigh) << 32 | u64::from(identity.nFileIndexLow),
        birth_time: None,
        change_time: UNIX_EPOCH + Duration::from_nanos(ticks.saturating_mul(TICK_NANOSECONDS)),
        size_bytes,
        // A file is sparse only on request.
        allocated_bytes: size_bytes,
    })
}

pub fn read_disk_space(directory: &Path) -> io::Result<DiskSpace> {
    let name = Vec::from_iter(directory.as_os_str().encode_wide().chain([0]));
    let (mut free_bytes, mut total_bytes) = (0, 0);
    // SAFETY: `name` ends with a zero, and the last output is optional.
    let status = unsafe {
        GetDiskFreeSpaceExW(
            name.as_ptr(),
            &raw mut free_bytes,
            &raw mut total_bytes,
            std::ptr::null_mut(),
        )
    };
    (status != 0)
        .then_some(DiskSpace {
            free_bytes,
            total_bytes,
        })
        .ok_or_else(io::Error::last_os_error)
}

/// Returns false if another process has a conflicting lock.
pub fn try_lock_file(file: &File, kind: LockKind) -> io::Result<bool> {
    let result = match kind {
        LockKind::Shared => file.try_lock_shared(),
        LockKind::Exclusive => file.try_lock(),
    };
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

pub fn unlock_file(file: &File) -> io::Result<()> {
    file.unlock()
}

/// Extends `file` to `size_bytes`, which allocates its clusters, and returns true.
pub fn allocate_file(file: &File, size_bytes: u64) -> io::Result<bool> {
    file.set_len(size_bytes).map(|()| true)
}

pub fn allocate_beyond_end(_: &File, _allocated_bytes: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn is_read_error(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error().map(i32::cast_unsigned),
        Some(ERROR_CRC | ERROR_IO_DEVICE)
    )
}

pub fn is_overwritten_in_place(_: &Path) -> bool {
    true
}
