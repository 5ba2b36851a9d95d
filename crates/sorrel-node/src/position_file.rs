//! A note of the durable log position outside the data directory, so that the node is its own
//! witness when only that directory is rolled back.
//!
//! It is written after the log's fsync, so it can be behind the log, but not ahead. It is synced, or a
//! power loss would roll it back too. A node that cannot write it relies on its neighbors alone.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use sorrel_store::LogPosition;
use sorrel_wire::codec;
use sorrel_wire::keys::derive_bytes;
use tokio::sync::watch;

use super::NodeError;
use sorrel_relay::NodeStatus;
use sorrel_relay::map::Incarnation;

const FILE_NAME: &str = "log-position";
const FORMAT_VERSION: u8 = 2;
const WRITE_INTERVAL: Duration = Duration::from_millis(300);

/// From version 2 on, the file ends with a checksum of all other bytes.
const CHECKSUM_BYTES: usize = 8;

/// Of constant length, so that one write within a sector replaces it.
type Contents = (u8, [u8; 8], [u8; 8]);

/// What an earlier process has noted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PositionNote {
    /// The file is missing, or its first write has failed.
    Absent,
    /// It is damaged or unreadable, and may have shown a rollback.
    Lost,
    Intact(Incarnation, LogPosition),
}

/// Reads the file in `directory`. Only an intact file of a later version is an error.
pub fn read_position(directory: &Path) -> Result<PositionNote, NodeError> {
    let path = directory.join(FILE_NAME);
    let bytes = match std::fs::read(&path) {
        Ok(bytes) if bytes.is_empty() => return Ok(PositionNote::Absent),
        Ok(bytes) => bytes,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(PositionNote::Absent),
        Err(_) => return Ok(PositionNote::Lost),
    };
    let contents = match bytes.split_last_chunk() {
        Some((contents, checksum)) if *checksum == compute_checksum(contents) => contents,
        _ if bytes[0] == 1 => &bytes,
        _ => return Ok(PositionNote::Lost),
    };
    if let Some(&version) = contents
        .first()
        .filter(|version| **version > FORMAT_VERSION)
    {
        return Err(NodeError::PositionFileVersion { path, version });
    }
    let Ok((_, incarnation, position)) = codec::decode::<Contents>(contents) else {
        return Ok(PositionNote::Lost);
    };
    let [incarnation, position] = [incarnation, position].map(u64::from_le_bytes);
    Ok(PositionNote::Intact(
        Incarnation(incarnation),
        LogPosition(position),
    ))
}

/// Keeps the file in `directory` up to date until a write fails.
pub async fn record_positions(directory: PathBuf, status: watch::Receiver<Option<NodeStatus>>) {
    let mut written = None;
    loop {
        // Before the first vote, the log may lack what this start has concluded from the old note.
        let current = (status.borrow().as_ref())
            .filter(|status| written.is_some() || status.voting_shard_count > 0)
            .map(|status| (status.incarnation, status.log_position));
        if let Some((incarnation, position)) = current.filter(|_| current != written) {
            let (parent, is_first_write) = (directory.clone(), written.is_none());
            let write = tokio::task::spawn_blocking(move || {
                write_position(&parent.join(FILE_NAME), incarnation, position)?;
                match is_first_write {
                    true => File::open(parent)?.sync_all(),
                    false => Ok(()),
                }
            });
            if let Ok(Err(error)) = write.await {
                return tracing::warn!(%error, ?directory, "cannot note the log position; only other nodes can detect a restored data directory");
            }
            written = current;
        }
        tokio::time::sleep(WRITE_INTERVAL).await;
    }
}

fn write_position(path: &Path, incarnation: Incarnation, position: LogPosition) -> io::Result<()> {
    let contents: Contents = (
        FORMAT_VERSION,
        incarnation.0.to_le_bytes(),
        position.0.to_le_bytes(),
    );
    let mut options = File::options();
    let file = (options.write(true).create(true).truncate(false).mode(0o600)).open(path)?;
    let bytes = append_checksum(codec::encode(&contents));
    file.write_all_at(&bytes, 0)?;
    if file.metadata()?.len() > bytes.len() as u64 {
        file.set_len(bytes.len() as u64)?;
    }
    file.sync_data()
}

fn append_checksum(mut contents: Vec<u8>) -> Vec<u8> {
    contents.extend(compute_checksum(&contents));
    contents
}

fn compute_checksum(contents: &[u8]) -> [u8; CHECKSUM_BYTES] {
    derive_bytes("log position", &[contents])
}

#[cfg(test)]
mod format_tests {
    use sorrel_fixtures::{Fixtures, assert_refusal};

    use super::*;

    const NOTE: PositionNote = PositionNote::Intact(Incarnation(0x0102), LogPosition(0x0304));

    fn write_note(directory: &Path) {
        write_position(
            &directory.join(FILE_NAME),
            Incarnation(0x0102),
            LogPosition(0x0304),
        )
        .unwrap();
    }

    #[test]
    fn reads_files_of_versions_1_and_2() {
        for version in [1, 2] {
            let directory =
                Fixtures::new("log-position", version).copy_directory("credentials", write_note);
            assert_eq!(read_position(directory.path()).unwrap(), NOTE);
        }
    }

    #[test]
    fn reports_damaged_and_unreadable_files_as_lost() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, path) = (directory.path(), directory.path().join(FILE_NAME));
        write_note(directory);
        let intact = std::fs::read(&path).unwrap();
        let flips = (0..8 * intact.len()).map(|bit_index| {
            let mut bytes = intact.clone();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            bytes
        });
        let flipped_version_1 = [&[3], &intact[1..17]].concat();
        for bytes in flips.chain([flipped_version_1, vec![0; 25], vec![99], vec![1; 4096]]) {
            std::fs::write(&path, &bytes).unwrap();
            assert_eq!(
                read_position(directory).unwrap(),
                PositionNote::Lost,
                "{bytes:?}"
            );
        }
        write_note(directory);
        assert_eq!(read_position(directory).unwrap(), NOTE);

        std::fs::remove_file(&path).unwrap();
        assert_eq!(read_position(directory).unwrap(), PositionNote::Absent);
        std::fs::create_dir(&path).unwrap();
        assert_eq!(read_position(directory).unwrap(), PositionNote::Lost);
    }

    #[test]
    fn ignores_empty_file_and_refuses_unknown_version() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        std::fs::write(directory.join(FILE_NAME), []).unwrap();
        assert_eq!(read_position(directory).unwrap(), PositionNote::Absent);
        std::fs::write(directory.join(FILE_NAME), append_checksum(vec![99])).unwrap();
        assert_refusal(directory, "format_version=99", || read_position(directory));
    }
}
