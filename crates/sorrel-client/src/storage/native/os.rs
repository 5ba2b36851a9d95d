//! The file operations that differ between Unix and Windows.

#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

use std::time::SystemTime;

#[cfg(unix)]
pub use self::unix::*;
#[cfg(windows)]
pub use self::windows::*;

/// What the file system records about a file.
pub struct FileStatus {
    /// The inode number. A rename keeps it.
    pub file_index: u64,
    /// Absent unless a copy is known to get another one.
    pub birth_time: Option<SystemTime>,
    pub change_time: SystemTime,
    pub size_bytes: u64,
    pub allocated_bytes: u64,
}

pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Copy)]
pub enum LockKind {
    Shared,
    Exclusive,
}
