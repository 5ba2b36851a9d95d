//! The ID of a file, which a rename keeps and a copy does not.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::storage::native::files::{FILE_MODE, get_allocated_bytes, is_lack_of_space};

/// Above the blocks that extended attributes, such as a security label, add to a file.
const ALLOCATED_BYTES: u64 = 64 << 10;

/// What tells a file from a copy with the same inode number. File systems reuse those numbers at once.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Evidence {
    /// The standard library returns none on Android or with musl.
    #[default]
    BirthTime = 0,
    /// The file is empty, and has blocks beyond its end, which no program copies.
    Allocation = 1,
    /// The last choice, because `chmod`, `chown` and a new security label change it too.
    ChangeTime = 2,
}

impl Evidence {
    /// In the order of preference.
    pub const ALL: [Self; 3] = [Self::BirthTime, Self::Allocation, Self::ChangeTime];

    /// Returns `None` if the file lacks this evidence.
    pub fn find_value(self, metadata: &Metadata) -> Option<u128> {
        let time = match self {
            Self::BirthTime => metadata.created().ok()?,
            Self::Allocation => {
                return (get_allocated_bytes(metadata) >= ALLOCATED_BYTES).then_some(1);
            }
            Self::ChangeTime => get_change_time(metadata),
        };
        let nanoseconds = time.duration_since(UNIX_EPOCH).ok()?.as_nanos();
        // Some file systems report the epoch instead of no time.
        (nanoseconds > 0).then_some(nanoseconds)
    }

    pub fn compute_file_id(self, metadata: &Metadata) -> u128 {
        build_file_id(metadata.ino(), self.find_value(metadata).unwrap_or(0))
    }
}

pub(super) fn build_file_id(inode_number: u64, evidence_value: u128) -> u128 {
    evidence_value << 64 | u128::from(inode_number)
}

pub(super) fn get_change_time(metadata: &Metadata) -> SystemTime {
    UNIX_EPOCH
        + Duration::new(
            metadata.ctime().unsigned_abs(),
            metadata.ctime_nsec() as u32,
        )
}

/// Durably creates an empty file at `path` with a new inode, and with the first of `choices` that its file
/// system supports.
pub(super) fn replace_file(path: &Path, choices: &[Evidence]) -> io::Result<Evidence> {
    // If the file remains, its creation fails.
    let _ = fs::remove_file(path);
    let mut options = OpenOptions::new();
    let file = (options.write(true).create_new(true).mode(FILE_MODE)).open(path)?;
    for &evidence in choices {
        if evidence == Evidence::Allocation {
            match allocate_beyond_end(&file) {
                Err(error) if !is_lack_of_space(&error) => continue,
                result => result?,
            }
        }
        // The sync of the directory covers only the file's creation.
        if evidence != Evidence::BirthTime {
            file.sync_all()?;
        }
        if evidence.find_value(&file.metadata()?).is_some() {
            File::open(path.parent().expect("the path is absolute"))?.sync_all()?;
            return Ok(evidence);
        }
    }
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn allocate_beyond_end(file: &File) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    Ok(fallocate(
        file,
        FallocateFlags::KEEP_SIZE,
        0,
        ALLOCATED_BYTES,
    )?)
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn allocate_beyond_end(_: &File) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
