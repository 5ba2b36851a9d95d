//! The archive from which a recovery key restores a group that has lost all its devices.

use std::io;
use std::path::Path;
use std::sync::Arc;

use sorrel_net::RelayUrl;
use sorrel_sync::{
    ArchiveCheck, ArchiveCursor, ArchiveKey, ArchiveRestore, DeviceConfig, DeviceError,
    RecoveryKey, Segment, StorageError,
};

use super::startup::build_storage_creator;
use super::{Client, ClientOptions};
use crate::{ClientError, StorageOptions};

/// The segments of an archive.
pub struct Archive {
    /// The key that the user has written down.
    pub key: RecoveryKey,
    /// In any order. The order of their export is the fastest.
    pub segment_names: Vec<String>,
    /// Returns the bytes of a segment. It is called twice for each, on the client's thread.
    pub read_segment: SegmentReader,
    /// Restore it although a segment is missing. Its blobs are then reported as lost.
    pub allows_missing: bool,
}

/// See [`Archive::read_segment`].
pub type SegmentReader = Arc<dyn Fn(&str) -> io::Result<Vec<u8>> + Send + Sync>;

/// Returns a new recovery key, from the operating system's random source.
pub fn generate_recovery_key() -> RecoveryKey {
    RecoveryKey::generate(&mut rand::rng())
}

impl Archive {
    /// Lists the segments in `directory`, oldest first.
    #[cfg(not(target_family = "wasm"))]
    pub fn from_directory(directory: impl AsRef<Path>, key: RecoveryKey) -> io::Result<Self> {
        use std::io::Read;

        let (directory, mut files) = (directory.as_ref().to_owned(), Vec::new());
        for entry in std::fs::read_dir(&directory)? {
            let entry = entry?;
            let path = entry.path();
            if path.extension().is_some_and(|extension| extension == sorrel_sync::SEGMENT_EXTENSION)
                && let Ok(name) = entry.file_name().into_string()
                // macOS leaves `._NAME` files on some drives.
                && !name.starts_with('.')
            {
                files.push((entry.metadata()?.modified().ok(), name));
            }
        }
        files.sort();
        let read_segment = move |name: &str| {
            let (file, mut data) = (std::fs::File::open(directory.join(name))?, Vec::new());
            file.take(sorrel_sync::MAX_SEGMENT_BYTES as u64 + 1)
                .read_to_end(&mut data)?;
            Ok(data)
        };
        Ok(Self {
            key,
            segment_names: files.into_iter().map(|(_, name)| name).collect(),
            read_segment: Arc::new(read_segment),
            allows_missing: false,
        })
    }

    fn check_segments(&self) -> Result<(), ClientError> {
        let mut check = ArchiveCheck::default();
        for name in &self.segment_names {
            let describe = |cause: String| ClientError::UnreadableSegment {
                name: name.clone(),
                cause,
            };
            let data = (self.read_segment)(name).map_err(|error| describe(error.to_string()))?;
            (check.add_segment(&self.key, data)).map_err(|error| describe(error.to_string()))?;
        }
        Ok(check
            .finish(self.allows_missing)
            .map_err(DeviceError::from)?)
    }
}

impl Client {
    /// Creates a device and a new group in `directory`, with the blobs of `archive` in its inbox. Their senders,
    /// order and IDs stay the same. The inbox ends with [`LossCause::Archive`](crate::LossCause::Archive).
    ///
    /// It checks every segment before it creates anything. If it is interrupted later, the directory does not
    /// open. A device that has survived must be linked again.
    pub async fn create_from_archive(
        directory: impl AsRef<Path>,
        relay_url: &RelayUrl,
        config: DeviceConfig,
        options: ClientOptions,
        archive: Archive,
    ) -> Result<Self, ClientError> {
        let create_storage = build_storage_creator(directory.as_ref(), relay_url);
        let archive = Arc::new(archive);
        let checked_archive = Arc::clone(&archive);
        let open_storage = move |options: &StorageOptions| {
            checked_archive.check_segments()?;
            create_storage(options)
        };
        let restore_device = move |storage, runtime, now| {
            let mut restore = ArchiveRestore::start(storage, config, runtime, now)?;
            for name in &archive.segment_names {
                let data = (archive.read_segment)(name)
                    .map_err(|error| StorageError::Backend(error.into()))?;
                restore.import_segment(&archive.key, data)?;
            }
            restore.finish()
        };
        Self::start(open_storage, restore_device, options).await
    }

    /// Returns the next segment of the archive for `key`, or `None` if `after` covers everything. Store the
    /// segment, then its cursor, and call again. Without `after`, the segments have all that this device has.
    ///
    /// Export before you [prune](Self::prune), since pruned blobs are left out.
    pub async fn export_archive(
        &self,
        key: &ArchiveKey,
        after: Option<&ArchiveCursor>,
    ) -> Result<Option<Segment>, ClientError> {
        let (key, after) = (key.clone(), after.cloned());
        self.read_device(move |device| Ok(device.export_archive(&key, after.as_ref())?))
            .await
    }
}
