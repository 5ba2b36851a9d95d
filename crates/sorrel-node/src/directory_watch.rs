//! Detects a volume that is mounted at the data directory's path while the node runs.
//!
//! The node's files are then hidden below the mount, and its next start would lack what it confirms.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::NodeError;

const CHECK_INTERVAL: Duration = Duration::from_millis(300);

/// The device and inode that a path resolved to.
#[derive(Clone)]
pub struct DirectoryWatch {
    path: PathBuf,
    file_id: (u64, u64),
}

impl DirectoryWatch {
    /// Creates the directory at `path` if it is missing.
    pub fn new(path: &Path) -> Result<Self, NodeError> {
        let file_id = std::fs::create_dir_all(path).and_then(|()| read_file_id(path));
        Ok(Self {
            path: path.to_owned(),
            file_id: file_id.map_err(sorrel_store::StoreError::Io)?,
        })
    }

    /// Fails if the path resolves to another directory, or to none. The store reports other errors.
    pub fn check_path(&self) -> Result<(), NodeError> {
        let is_replaced = match read_file_id(&self.path) {
            Ok(file_id) => file_id != self.file_id,
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        match is_replaced {
            true => Err(NodeError::DataDirectoryReplaced(self.path.clone())),
            false => Ok(()),
        }
    }

    /// Returns the first error of [`Self::check_path`].
    pub async fn wait_for_replacement(&self) -> NodeError {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let watch = self.clone();
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || watch.check_path()).await {
                return error;
            }
        }
    }
}

fn read_file_id(path: &Path) -> io::Result<(u64, u64)> {
    let metadata = path.metadata()?;
    Ok((metadata.dev(), metadata.ino()))
}
