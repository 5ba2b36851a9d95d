//! Operations on a whole data directory.

use std::path::Path;
use std::{fs, io};

/// Deletes the contents of the data directory of a closed store. The directory itself stays,
/// because it may be a mount point.
pub fn erase_directory(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
        } else {
            fs::remove_file(entry.path())?;
        }
    }
    fs::File::open(directory)?.sync_all()
}

/// Returns the bytes that an unprivileged process can allocate on the file system of `directory`.
pub(crate) fn get_available_bytes(directory: &Path) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(directory)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}
