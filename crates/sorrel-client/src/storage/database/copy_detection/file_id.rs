//! The ID of a file, which a rename keeps and a copy does not.

use std::io;
use std::path::Path;
use std::time::UNIX_EPOCH;

use crate::storage::database::files::is_lack_of_space;
use crate::storage::database::os::{self, FileStatus, fs};

/// Above the blocks that extended attributes, such as a security label, add to a file.
const ALLOCATED_BYTES: u64 = 64 << 10;

/// What tells a file from a copy with the same inode number. File systems reuse those numbers at once.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Evidence {
    /// The standard library returns none on Android or with musl, and that of Windows is no evidence.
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
    pub fn find_value(self, status: &FileStatus) -> Option<u128> {
        let time = match self {
            Self::BirthTime => status.birth_time?,
            Self::Allocation => {
                return (status.allocated_bytes >= ALLOCATED_BYTES).then_some(1);
            }
            Self::ChangeTime => status.change_time,
        };
        let nanoseconds = time.duration_since(UNIX_EPOCH).ok()?.as_nanos();
        // Some file systems report the epoch instead of no time.
        (nanoseconds > 0).then_some(nanoseconds)
    }

    pub fn compute_file_id(self, status: &FileStatus) -> u128 {
        build_file_id(status.file_index, self.find_value(status).unwrap_or(0))
    }
}

#[cfg(not(target_family = "wasm"))]
pub(super) fn read_database_id(path: &Path) -> io::Result<u128> {
    Ok(Evidence::BirthTime.compute_file_id(&os::read_file_status(path)?))
}

#[cfg(target_family = "wasm")]
pub(super) use os::read_database_id;

pub(super) fn build_file_id(inode_number: u64, evidence_value: u128) -> u128 {
    evidence_value << 64 | u128::from(inode_number)
}

/// Durably creates an empty file at `path` with a new inode, and with the first of `choices` that its file
/// system supports.
pub(super) fn replace_file(path: &Path, choices: &[Evidence]) -> io::Result<Evidence> {
    // If the file remains, its creation fails.
    let _ = fs::remove_file(path);
    let file = (os::build_private_options().write(true).create_new(true)).open(path)?;
    for &evidence in choices {
        if evidence == Evidence::Allocation {
            match os::allocate_beyond_end(&file, ALLOCATED_BYTES) {
                Err(error) if !is_lack_of_space(&error) => continue,
                result => result?,
            }
        }
        // The sync of the directory covers only the file's creation.
        if evidence != Evidence::BirthTime {
            file.sync_all()?;
        }
        if evidence.find_value(&os::read_file_status(path)?).is_some() {
            os::sync_directory(path.parent().expect("the path is absolute"))?;
            return Ok(evidence);
        }
    }
    Err(io::ErrorKind::Unsupported.into())
}
