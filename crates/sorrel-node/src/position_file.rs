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
use tokio::sync::watch;

use super::NodeError;
use sorrel_relay::NodeStatus;
use sorrel_relay::map::Incarnation;

const FILE_NAME: &str = "log-position";
const FORMAT_VERSION: u8 = 1;
const WRITE_INTERVAL: Duration = Duration::from_millis(300);

/// Of constant length, so that one write within a sector replaces it.
type Contents = (u8, [u8; 8], [u8; 8]);

/// Returns what an earlier process noted in `directory`, if that can be read. A power loss can leave
/// a new file empty or zeroed, so only a later version is an error.
pub fn read_position(directory: &Path) -> Result<Option<(Incarnation, LogPosition)>, NodeError> {
    let path = directory.join(FILE_NAME);
    let bytes = std::fs::read(&path).unwrap_or_default();
    if let Some(&version) = bytes.first().filter(|version| **version > FORMAT_VERSION) {
        return Err(NodeError::PositionFileVersion { path, version });
    }
    let Ok((FORMAT_VERSION, incarnation, position)) = codec::decode::<Contents>(&bytes) else {
        return Ok(None);
    };
    let [incarnation, position] = [incarnation, position].map(u64::from_le_bytes);
    Ok(Some((Incarnation(incarnation), LogPosition(position))))
}

/// Keeps the file in `directory` up to date until a write fails.
pub async fn record_positions(directory: PathBuf, status: watch::Receiver<Option<NodeStatus>>) {
    let mut written = None;
    loop {
        let current =
            (status.borrow().as_ref()).map(|status| (status.incarnation, status.log_position));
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
    file.write_all_at(&codec::encode(&contents), 0)?;
    file.sync_data()
}

#[cfg(test)]
mod format_tests {
    use sorrel_fixtures::{Fixtures, assert_refusal};

    use super::*;

    #[test]
    fn reads_version_1_file() {
        let (incarnation, position) = (Incarnation(0x0102), LogPosition(0x0304));
        let directory = Fixtures::new("log-position", 1).copy_directory("credentials", |path| {
            write_position(&path.join(FILE_NAME), incarnation, position).unwrap();
        });
        let noted = read_position(directory.path()).unwrap();
        assert_eq!(noted, Some((incarnation, position)));
    }

    #[test]
    fn ignores_unsynced_file_and_refuses_unknown_version() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        for bytes in [&[][..], &[0; 17]] {
            std::fs::write(directory.join(FILE_NAME), bytes).unwrap();
            assert_eq!(read_position(directory).unwrap(), None);
        }
        std::fs::write(directory.join(FILE_NAME), [99]).unwrap();
        assert_refusal(directory, "format_version=99", || read_position(directory));
    }
}
