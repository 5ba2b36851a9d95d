//! The archive from which a recovery key restores a group that has lost all its devices.

#[cfg(not(target_family = "wasm"))]
mod directory;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use sorrel_net::RelayUrl;
use sorrel_sync::{
    ArchiveCheck, ArchiveCursor, ArchiveError, ArchiveKey, ArchiveRestore, DeviceConfig,
    DeviceError, RecoveryKey, Segment, StorageError,
};

#[cfg(not(target_family = "wasm"))]
pub use self::directory::{CURSOR_EXTENSION, read_archive_cursors};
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
    /// Restore it although a segment is missing or unreadable. Its blobs are then reported as lost.
    pub allows_missing: bool,
}

/// See [`Archive::read_segment`].
pub type SegmentReader = Arc<dyn Fn(&str) -> io::Result<Vec<u8>> + Send + Sync>;

/// Returns a new recovery key, from the operating system's random source.
pub fn generate_recovery_key() -> RecoveryKey {
    RecoveryKey::generate(&mut rand::rng())
}

impl Archive {
    /// Reads every segment, and lists the names of those that are missing or unreadable. It fails if there is one,
    /// unless `allows_missing`, and if no segment is readable.
    pub fn list_missing_segments(&self) -> Result<BTreeSet<String>, ClientError> {
        let (mut check, mut names) = (ArchiveCheck::default(), BTreeSet::new());
        let mut first_error = None;
        for name in &self.segment_names {
            if let Err(error) = self.check_segment(name, &mut check) {
                if !self.allows_missing {
                    return Err(error);
                }
                names.insert(name.clone());
                first_error.get_or_insert(error);
            }
        }
        names.extend(check.list_missing_segments());
        match check.finish(self.allows_missing) {
            Ok(()) => Ok(names),
            Err(error) => Err(first_error.unwrap_or_else(|| DeviceError::from(error).into())),
        }
    }

    fn check_segment(&self, name: &str, check: &mut ArchiveCheck) -> Result<(), ClientError> {
        let name = name.to_owned();
        let cause = match (self.read_segment)(&name).map(|data| check.add_segment(&self.key, data))
        {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) => error.to_string(),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(DeviceError::from(ArchiveError::MissingSegment { name }).into());
            }
            Err(error) => error.to_string(),
        };
        Err(ClientError::UnreadableSegment { name, cause })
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
        // The segments, and the names of the missing ones.
        let source = Arc::new((archive, OnceLock::new()));
        let checked_source = Arc::clone(&source);
        let open_storage = move |options: &StorageOptions| {
            let (archive, missing_names) = &*checked_source;
            let names = archive.list_missing_segments()?;
            missing_names.get_or_init(|| names);
            create_storage(options)
        };
        let restore_device = move |storage, runtime, now| {
            let mut restore = ArchiveRestore::start(storage, config, runtime, now)?;
            let (archive, missing_names) = &*source;
            let is_present = |name: &&String| {
                !missing_names
                    .get()
                    .is_some_and(|names| names.contains(*name))
            };
            for name in archive.segment_names.iter().filter(is_present) {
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
    /// Export before you [prune](Self::prune), since pruned blobs are left out. So is an own deletion until it is
    /// sent. Remove older segments only after one that [`is_complete`](Segment::is_complete).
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
