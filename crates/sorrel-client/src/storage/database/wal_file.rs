//! Reads the frame headers of a [write-ahead log](https://www.sqlite.org/fileformat2.html#the_write_ahead_log).
//!
//! SQLite holds no POSIX lock on that file, so closing a descriptor of it releases none.

use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use super::os::fs::File;

const WAL_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;

/// The offset of `application_id` in the first page.
const APPLICATION_ID_OFFSET: usize = 68;

/// What the frames of a log's current generation say.
#[derive(Default)]
pub(super) struct WalSummary {
    pub has_commit: bool,
    /// Of each version of the first page.
    pub application_ids: Vec<i32>,
    /// SQLite reads nothing from this offset on.
    pub end_offset: u64,
}

pub(super) fn read_wal_summary(wal_path: &Path) -> io::Result<WalSummary> {
    let mut summary = WalSummary::default();
    let result = File::open(wal_path).and_then(|mut file| -> io::Result<()> {
        let mut header = [0; WAL_HEADER_BYTES];
        file.read_exact(&mut header)?;
        let page_bytes = u32::from_be_bytes(header.as_chunks().0[2]);
        let mut frame = [0; FRAME_HEADER_BYTES + APPLICATION_ID_OFFSET + 4];
        summary.end_offset = WAL_HEADER_BYTES as u64;
        loop {
            file.seek(SeekFrom::Start(summary.end_offset))?;
            file.read_exact(&mut frame)?;
            // Frames with other salts remain from before the log was last restarted.
            if frame[8..16] != header[16..24] {
                return Ok(());
            }
            let (&[page_number, page_count, .., application_id], _) = frame.as_chunks() else {
                unreachable!("frame has more than three words");
            };
            summary.has_commit |= page_count != [0; 4];
            if u32::from_be_bytes(page_number) == 1 {
                (summary.application_ids).push(i32::from_be_bytes(application_id));
            }
            summary.end_offset += FRAME_HEADER_BYTES as u64 + u64::from(page_bytes);
        }
    });
    match result {
        Err(error)
            if !matches!(
                error.kind(),
                io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound
            ) =>
        {
            Err(error)
        }
        _ => Ok(summary),
    }
}
