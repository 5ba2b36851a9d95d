//! The file operations that differ between Unix, Windows and a JavaScript host.

#[cfg(not(target_family = "wasm"))]
mod native;
#[cfg(unix)]
mod unix;
#[cfg(target_family = "wasm")]
mod web;
#[cfg(windows)]
mod windows;

use std::time::SystemTime;

#[cfg(not(target_family = "wasm"))]
pub use self::native::*;
#[cfg(unix)]
pub use self::unix::*;
#[cfg(target_family = "wasm")]
pub use self::web::*;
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

/// Returns whether the file system with this `f_type` of Linux puts new bytes into new blocks.
#[cfg(any(target_os = "linux", target_os = "android", target_family = "wasm"))]
fn is_copy_on_write(linux_type: u32) -> bool {
    const BTRFS: u32 = 0x9123_683e;
    const F2FS: u32 = 0xf2f5_2010;
    const ZFS: u32 = 0x2fc1_2fc1;
    matches!(linux_type, BTRFS | F2FS | ZFS)
}
