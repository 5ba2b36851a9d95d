//! An archive in a directory, whose host is not trusted.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;

use sorrel_sync::{ArchiveCursor, MAX_SEGMENT_BYTES, RecoveryKey, SEGMENT_EXTENSION};

use super::Archive;

/// The extension of a file with an exporter's cursor, beside the segments.
pub const CURSOR_EXTENSION: &str = "sorrel-cursor";

impl Archive {
    /// Lists the segments in `directory`, oldest first, and then those that only a cursor file names.
    pub fn from_directory(directory: impl AsRef<Path>, key: RecoveryKey) -> io::Result<Self> {
        let (directory, archive_key) = (directory.as_ref().to_owned(), key.derive_archive_key());
        let mut segment_names = list_file_names(&directory, SEGMENT_EXTENSION)?;
        for cursor in read_archive_cursors(&directory)?.into_values().flatten() {
            let name = cursor.get_required_segment_name(&archive_key);
            segment_names.extend(name.filter(|name| !segment_names.contains(name)));
        }
        Ok(Self {
            key,
            segment_names,
            read_segment: Arc::new(move |name| read_file(&directory.join(name))),
            allows_missing: false,
        })
    }
}

/// Reads each file of `directory` with the [`CURSOR_EXTENSION`], by its name.
pub fn read_archive_cursors(
    directory: &Path,
) -> io::Result<BTreeMap<String, io::Result<ArchiveCursor>>> {
    let read_cursor = |name| {
        let cursor = read_file(&directory.join(&name)).map(ArchiveCursor);
        (name, cursor)
    };
    let names = list_file_names(directory, CURSOR_EXTENSION)?;
    Ok(names.into_iter().map(read_cursor).collect())
}

/// Lists them oldest first.
fn list_file_names(directory: &Path, extension: &str) -> io::Result<Vec<String>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.path().extension().is_some_and(|other| other == extension)
            && let Ok(name) = entry.file_name().into_string()
            // macOS leaves `._NAME` files on some drives.
            && !name.starts_with('.')
        {
            files.push((entry.metadata()?.modified().ok(), name));
        }
    }
    files.sort();
    Ok(files.into_iter().map(|(_, name)| name).collect())
}

fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    // Opening a FIFO would block.
    let metadata = fs::metadata(path)?;
    if !metadata.is_file() || metadata.len() > MAX_SEGMENT_BYTES as u64 {
        let cause = format!("it is no regular file of up to max_bytes={MAX_SEGMENT_BYTES}");
        return Err(io::Error::other(cause));
    }
    let mut data = Vec::new();
    (File::open(path)?.take(MAX_SEGMENT_BYTES as u64)).read_to_end(&mut data)?;
    Ok(data)
}
