//! The file that holds a member's durable state.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sorrel_store::fs::{Access, DiskFileSystem, FileSystem, is_disk_full};

use super::store::StateFileError;

/// The size of a file that keeps room for the next write. Without it, disks that another program has filled
/// would end the control group, which the nodes that have space need in order to take over the shards.
const RESERVE_BYTES: u64 = 1 << 20;
const RESERVE_STEP_BYTES: u64 = 64 << 10;

/// A file in the directory that its path resolved to at [`Self::locate`], even if a volume is
/// mounted at that path later. It has one writer at a time.
#[derive(Clone)]
pub struct StateFile {
    path: PathBuf,
    directory: Arc<DiskFileSystem>,
    name: String,
}

impl StateFile {
    /// Opens the parent directory of `path`. The file need not exist.
    pub fn locate(path: &Path) -> Result<Self, StateFileError> {
        let directory = DiskFileSystem::open_unlocked(&path.with_file_name("."));
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        Ok(Self {
            path: path.to_owned(),
            directory: Arc::new(directory.map_err(|cause| build_io_error(path, cause))?),
            name: name.into_owned(),
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns `None` if the file is missing.
    pub fn read_bytes(&self) -> Result<Option<Vec<u8>>, StateFileError> {
        let read = || {
            let file = self.directory.open_file(&self.name, Access::Read)?;
            let mut bytes = vec![0; file.get_length()? as usize];
            file.read_exact_at(&mut bytes, 0).map(|()| bytes)
        };
        match read() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => (result.map(Some)).map_err(|cause| build_io_error(&self.path, cause)),
        }
    }

    /// Replaces the file atomically and durably.
    pub fn write_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        let mut result = self.replace_file(bytes);
        if result.as_ref().is_err_and(is_disk_full) && self.remove_reserve().is_ok() {
            result = self.replace_file(bytes);
        }
        if result.is_ok() {
            // The next write continues where this has failed.
            self.refill_reserve().ok();
        }
        result
    }

    fn replace_file(&self, bytes: &[u8]) -> io::Result<()> {
        let temporary_name = format!("{}.tmp", self.name);
        let write = || {
            let file = self.directory.create_file(&temporary_name)?;
            file.write_all_at(bytes, 0)?;
            file.sync_data()?;
            self.directory.rename_file(&temporary_name, &self.name)?;
            self.directory.sync_directory()
        };
        write().map_err(|error| {
            // The temporary file is missing if its creation failed, or if it was renamed.
            self.directory.remove_file(&temporary_name).ok();
            io::Error::new(
                error.kind(),
                format!("cannot write {:?}: {error}", self.path),
            )
        })
    }

    fn get_reserve_name(&self) -> String {
        format!("{}.reserve", self.name)
    }

    fn remove_reserve(&self) -> io::Result<()> {
        self.directory.remove_file(&self.get_reserve_name())
    }

    /// It takes what is free in steps, because a failed allocation may keep nothing.
    fn refill_reserve(&self) -> io::Result<()> {
        let name = self.get_reserve_name();
        let file = match self.directory.open_file(&name, Access::Direct) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.directory.create_file(&name)?
            }
            result => result?,
        };
        (file.get_length()?..RESERVE_BYTES)
            .step_by(RESERVE_STEP_BYTES as usize)
            .try_for_each(|offset| file.allocate_range(offset..offset + RESERVE_STEP_BYTES))
    }

    pub fn delete_durably(&self) -> Result<(), StateFileError> {
        self.remove_reserve().ok();
        let result = match self.directory.remove_file(&self.name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| self.directory.sync_directory()),
        };
        result.map_err(|cause| build_io_error(&self.path, cause))
    }
}

pub(super) fn build_io_error(path: &Path, cause: io::Error) -> StateFileError {
    let path = path.to_owned();
    StateFileError::Io { path, cause }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn leaves_a_directory_that_replaces_its_own_unchanged() {
        let root = tempfile::tempdir().unwrap();
        let (directory, hidden) = (root.path().join("data"), root.path().join("hidden"));
        fs::create_dir(&directory).unwrap();
        let file = StateFile::locate(&directory.join("state")).unwrap();
        fs::rename(&directory, &hidden).unwrap();
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("state"), "volume").unwrap();

        file.write_bytes(b"mount point").unwrap();
        assert_eq!(file.read_bytes().unwrap().unwrap(), b"mount point");
        file.delete_durably().unwrap();
        assert_eq!(fs::read(directory.join("state")).unwrap(), b"volume");
    }
}
