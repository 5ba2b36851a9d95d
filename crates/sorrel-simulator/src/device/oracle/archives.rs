//! The archive that all installations export to, and the check of its restore.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use sorrel_sync::{
    ArchiveKey, ArchiveRestore, Device, DeviceConfig, DeviceError, InboxContent, LossCause,
    MemoryStorage, RecoveryKey, Timestamp,
};
use sorrel_workload::history::PayloadDigest;

use super::{BlobId, DeviceHandle, Oracle};

/// Small, so that a run has many segments.
const MAX_SEGMENT_BYTES: usize = 8192;

pub(super) struct Archive {
    recovery_key: RecoveryKey,
    key: ArchiveKey,
    segments: Vec<Bytes>,
    /// What each exporting app had read or sent, and not pruned.
    exported_blobs: BTreeSet<BlobId>,
    /// What the `Deletion` entries of those apps had listed.
    deleted_blobs: BTreeSet<BlobId>,
}

impl Oracle {
    pub fn start_archive(&mut self) {
        let recovery_key = RecoveryKey::generate(&mut StdRng::seed_from_u64(0));
        self.archive = Some(Archive {
            key: recovery_key.derive_archive_key(),
            recovery_key,
            segments: Vec::new(),
            exported_blobs: BTreeSet::new(),
            deleted_blobs: BTreeSet::new(),
        });
    }

    /// Exports the committed state of `device`, if there is an archive. That changes no run.
    pub fn export_archive(&mut self, device: DeviceHandle) {
        let Some(mut archive) = self.archive.take() else {
            return;
        };
        let mut cursor = self.get_app(device).archive_cursor.clone();
        while let Some(segment) = (self.inspect(device))
            .export_small_segment(&archive.key, cursor.as_ref(), MAX_SEGMENT_BYTES)
            .expect("the disk is intact")
        {
            archive.segments.push(segment.data);
            cursor = Some(segment.cursor);
        }
        let app = &mut self.installations[device.0].app;
        app.archive_cursor = cursor;
        archive.exported_blobs.extend(&app.retained_blobs);
        archive.deleted_blobs.extend(&app.listed_blobs);
        self.archive = Some(archive);
    }

    /// Restores the segments in a random order, with repetitions, and in a third of the calls without one.
    pub fn check_archive(&self, rng: &mut impl Rng) -> Result<(), String> {
        let Some(archive) = self
            .archive
            .as_ref()
            .filter(|archive| !archive.segments.is_empty())
        else {
            return Ok(());
        };
        let mut segments = archive.segments.clone();
        segments.shuffle(rng);
        let is_whole = !rng.random_ratio(1, 3) || segments.pop().is_none();
        segments.extend_from_within(..segments.len().min(2));
        let inbox = (self.restore_inbox(&archive.recovery_key, segments))
            .map_err(|error| error.to_string())?;
        self.check_restored_inbox(&inbox, is_whole.then_some(archive))
    }

    fn restore_inbox(
        &self,
        key: &RecoveryKey,
        segments: Vec<Bytes>,
    ) -> Result<Vec<InboxContent>, DeviceError> {
        let (storage, config) = (
            MemoryStorage::default(),
            DeviceConfig {
                name: String::new(),
                release_after: sorrel_sync::DEFAULT_RELEASE_AFTER,
            },
        );
        let mut runtime = self.inspector_config.clone();
        runtime.rng_seed = [0xa5; 32];
        let mut restore = ArchiveRestore::start(storage, config, runtime, Timestamp(0))?;
        for segment in segments {
            restore.import_segment(key, segment.into())?;
        }
        let mut device: Device<_> = restore.finish()?;
        let (mut inbox, mut cursor) = (Vec::new(), None);
        while let entries @ [.., last] = &device.read_inbox(cursor, usize::MAX)?[..] {
            cursor = Some(last.cursor);
            inbox.extend(entries.iter().map(|entry| entry.content.clone()));
        }
        Ok(inbox)
    }

    /// Requires each blob at most once, intact and in order. With `whole_archive`, it also requires each
    /// exported blob that is not deleted, and none that an exporter had deleted.
    fn check_restored_inbox(
        &self,
        inbox: &[InboxContent],
        whole_archive: Option<&Archive>,
    ) -> Result<(), String> {
        let (mut restored_blobs, mut passed_blobs) = (BTreeSet::new(), BTreeSet::new());
        for content in inbox {
            let (id, data) = match content {
                InboxContent::Blob { id, data, .. } | InboxContent::Duplicate { id, data, .. } => {
                    (id, data)
                }
                InboxContent::Backfill { .. } | InboxContent::Deferred { .. } => {
                    return Err(format!("unexpected {content:?}"));
                }
                _ => continue,
            };
            let blob =
                *(self.blobs_by_record.get(id)).ok_or_else(|| format!("unknown {content:?}"))?;
            if self.get_blob(blob).digest != PayloadDigest::compute(data)
                || !restored_blobs.insert(blob)
                || passed_blobs.contains(&blob)
            {
                return Err(format!("{blob:?} is corrupted, repeated or misordered"));
            }
            let mut earlier = self.get_blob(blob).predecessor;
            while let Some(blob) = earlier.filter(|&blob| passed_blobs.insert(blob)) {
                earlier = self.get_blob(blob).predecessor;
            }
        }
        if inbox.last()
            != Some(&InboxContent::LostHistory {
                cause: LossCause::Archive,
            })
        {
            return Err("the inbox does not end with LostHistory".into());
        }
        let Some(archive) = whole_archive else {
            return Ok(());
        };
        let is_owed =
            |&&blob: &&BlobId| !self.is_deleted(blob) && self.get_blob(blob).listed_blobs.is_none();
        if let Some(blob) = archive
            .exported_blobs
            .difference(&restored_blobs)
            .find(is_owed)
        {
            return Err(format!("{blob:?} was exported, and is missing"));
        }
        match archive.deleted_blobs.intersection(&restored_blobs).next() {
            Some(blob) => Err(format!("{blob:?} was deleted, and is restored")),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::device::Simulation;

    #[test]
    fn ignores_the_cursor_of_another_member() {
        let mut simulation = Simulation::from_seed(1);
        let [author, reader] = simulation.create_group();
        simulation.send_blobs(author, 2, 10);
        simulation.run_until_converged();
        let key = RecoveryKey::generate(&mut StdRng::seed_from_u64(0)).derive_archive_key();
        let mut export = |device, cursor| {
            let segment = simulation
                .oracle
                .inspect(device)
                .export_archive(&key, cursor);
            segment.unwrap().map(|segment| segment.cursor)
        };

        let cursor = export(author, None).unwrap();

        assert!(export(author, Some(&cursor)).is_none());
        assert!(export(reader, Some(&cursor)).is_some());
    }

    /// Bug 23.1.
    #[test]
    fn restores_the_blobs_of_a_copy_that_has_not_joined() {
        let mut simulation = Simulation::from_seed(1);
        let [original, _] = simulation.create_group();
        let backup = simulation.take_backup(original);
        simulation.send_blobs(original, 1, 10);
        simulation.run_until_converged();
        let copy = simulation.restore_backup(&backup);
        simulation.set_presence(copy, crate::device::Presence::Online);
        let original_id = simulation.oracle.get_device_id(original);
        let has_new_id = (0..1000).any(|_| {
            simulation.run_for(std::time::Duration::from_millis(1));
            simulation.oracle.get_device_id(copy) != original_id
        });
        assert!(has_new_id);
        simulation.send_blobs(copy, 1, 10);
        let oracle = &mut simulation.oracle;
        oracle.start_archive();

        oracle.export_archive(copy);

        let archive = oracle.archive.as_ref().unwrap();
        let inbox =
            (oracle.restore_inbox(&archive.recovery_key, archive.segments.clone())).unwrap();
        assert_eq!(oracle.check_restored_inbox(&inbox, Some(archive)), Ok(()));
    }

    #[test]
    fn rejects_a_missing_a_repeated_a_misordered_and_a_deleted_blob() {
        let mut simulation = Simulation::from_seed(1);
        let [author, _] = simulation.create_group();
        let blobs = simulation.send_blobs(author, 2, 10);
        let oracle = &mut simulation.oracle;
        oracle.start_archive();
        oracle.export_archive(author);
        let mut archive = oracle.archive.take().unwrap();
        let inbox =
            (oracle.restore_inbox(&archive.recovery_key, archive.segments.clone())).unwrap();
        let is_accepted = |indexes: &[usize], archive: &Archive| {
            let inbox = Vec::from_iter(indexes.iter().map(|&index| inbox[index].clone()));
            oracle.check_restored_inbox(&inbox, Some(archive)).is_ok()
        };

        assert!(is_accepted(&[0, 1, 2], &archive));
        for indexes in [&[0, 2][..], &[0, 1, 1, 2], &[1, 0, 2], &[0, 1]] {
            assert!(!is_accepted(indexes, &archive), "{indexes:?}");
        }
        archive.deleted_blobs.insert(blobs[0]);
        assert!(!is_accepted(&[0, 1, 2], &archive));
    }
}
