//! Exports an archive to a directory, which also holds each exporter's cursor.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use sorrel_sync::{ArchiveCursor, ArchiveKey};

use super::Client;
use crate::ClientError;

/// What [`Client::export_to_directory`] has written.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ExportSummary {
    /// The number of new segments.
    pub segment_count: u64,
    /// Their total size.
    pub exported_bytes: u64,
}

/// Why [`Client::export_to_directory`] has failed. The next call continues after the written segments.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// The device could not build a segment.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The directory could not be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Client {
    /// Writes the segments that `directory` lacks, or with `is_full` all that this device has again. Several
    /// members may share the directory, and [`Archive::from_directory`](crate::Archive::from_directory) reads it.
    ///
    /// It blocks the calling thread while it writes a file.
    pub async fn export_to_directory(
        &self,
        key: &ArchiveKey,
        directory: &Path,
        is_full: bool,
    ) -> Result<ExportSummary, ExportError> {
        let cursor_name = format!("{}.sorrel-cursor", self.get_device_id());
        let mut cursor = match is_full {
            true => None,
            false => read_cursor(directory, &cursor_name)?,
        };
        let mut summary = ExportSummary::default();
        while let Some(segment) = self.export_archive(key, cursor.as_ref()).await? {
            // After a crash in between, the next export repeats these blobs.
            write_file(directory, &segment.name, &segment.data)?;
            write_file(directory, &cursor_name, &segment.cursor.0)?;
            summary.segment_count += 1;
            summary.exported_bytes += segment.data.len() as u64;
            cursor = Some(segment.cursor);
        }
        Ok(summary)
    }
}

/// Returns `None` if the archive lacks the cursor or its last segment, so that the export starts over.
fn read_cursor(directory: &Path, name: &str) -> io::Result<Option<ArchiveCursor>> {
    let cursor = match fs::read(directory.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => ArchiveCursor(result?),
    };
    let has_segment =
        (cursor.get_segment_name()).map_or(Ok(false), |name| directory.join(name).try_exists())?;
    Ok(has_segment.then_some(cursor))
}

/// Makes the file appear whole and durable, or not at all.
fn write_file(directory: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(directory.join(name))?;
    // Windows cannot open a directory as a file.
    if cfg!(unix) {
        File::open(directory)?.sync_all()?;
    }
    Ok(())
}
