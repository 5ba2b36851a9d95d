//! The app's calls that export an archive, and that restore one.

use super::{Device, DeviceConfig, RuntimeConfig};
use crate::archive::{
    ArchiveCursor, ArchiveKey, RecoveryKey, Segment, export_segment, import_segment,
    report_missing_records,
};
use crate::base::database::Singleton;
use crate::base::error::DeviceError;
use crate::base::storage::Storage;
use crate::base::time::Timestamp;
use crate::message::LossCause;

/// A segment takes no further record from this size on. With the largest blob it stays below
/// [`MAX_SEGMENT_BYTES`](crate::MAX_SEGMENT_BYTES).
const FULL_SEGMENT_BYTES: usize = 4 << 20;

/// A new device and group, into which an archive is being restored. Its storage opens only once that has
/// [finished](Self::finish), so no app reads a blob that a later segment deletes.
pub struct ArchiveRestore<S> {
    device: Device<S>,
    now: Timestamp,
}

impl<S: Storage> Device<S> {
    /// Returns the next segment of the archive for `key`: the blobs and deletions that are in order on this
    /// device, own ones included, and that `after` does not cover. `None` means that there are no more.
    ///
    /// It only reads. Export before you [prune](Self::prune), since pruned blobs are left out. Another
    /// member's cursor covers nothing.
    pub fn export_archive(
        &mut self,
        key: &ArchiveKey,
        after: Option<&ArchiveCursor>,
    ) -> Result<Option<Segment>, DeviceError> {
        self.export_archive_segment(key, after, FULL_SEGMENT_BYTES)
    }

    pub(super) fn export_archive_segment(
        &mut self,
        key: &ArchiveKey,
        after: Option<&ArchiveCursor>,
        max_bytes: usize,
    ) -> Result<Option<Segment>, DeviceError> {
        self.transact(|components, context| {
            export_segment(
                (key, after),
                max_bytes,
                (&components.history, &components.roster),
                &components.identities,
                context,
            )
        })
    }
}

impl<S: Storage> ArchiveRestore<S> {
    /// Creates a device and a new group in empty `storage`. [Check](crate::ArchiveCheck) the segments first.
    pub fn start(
        storage: S,
        config: DeviceConfig,
        runtime: RuntimeConfig,
        now: Timestamp,
    ) -> Result<Self, DeviceError> {
        let mut device = Device::load(storage, Some((config, true)), &runtime, now)?;
        device.transact(|_, context| {
            Ok(context
                .database
                .put(Singleton::UnfinishedRestore.into(), &true)?)
        })?;
        device.commit(now)?;
        Ok(Self { device, now })
    }

    /// Stores the records of a segment, and commits. Segments may come in any order, and repeat. The order of
    /// their export is the fastest.
    pub fn import_segment(&mut self, key: &RecoveryKey, data: Vec<u8>) -> Result<(), DeviceError> {
        self.device.transact(|components, context| {
            let own_id = components.identities.get_current_id();
            import_segment(
                (key, data),
                own_id,
                (&mut components.history, &mut components.roster),
                context,
            )
        })?;
        self.device.commit(self.now)
    }

    /// Reports the missing blobs, and commits. The inbox ends with [`LossCause::Archive`].
    pub fn finish(mut self) -> Result<Device<S>, DeviceError> {
        self.device.transact(|components, context| {
            let (own_id, history) = (
                components.identities.get_current_id(),
                &mut components.history,
            );
            report_missing_records(own_id, history, &components.roster, context)?;
            let (loss, database) = ((0, LossCause::Archive), &mut context.database);
            (components.completeness).report_lost_history(loss, history, database)?;
            Ok(database.delete(Singleton::UnfinishedRestore.into())?)
        })?;
        self.device.commit(self.now)?;
        Ok(self.device)
    }
}
