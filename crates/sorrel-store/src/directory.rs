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
