//! Compares and enumerates the deletions that have taken effect, whether or not they are in their streams.

use std::collections::{BTreeMap, BTreeSet};

use sorrel_wire::keys::derive_bytes;

use super::{History, StoredDeletion, StoredRecord};
use crate::base::database::{Database, Key, PagedScan, Table};
use crate::base::identity::DeviceId;
use crate::base::record::{MAX_SEQ, RecordId};
use crate::base::storage::StorageResult;
use crate::message::DeletionDigest;

impl History {
    /// Returns the digest of each author's deletions, through that author's last one.
    pub fn list_deletion_digests(
        &self,
        database: &mut Database,
    ) -> StorageResult<Vec<DeletionDigest>> {
        Ok(compute_deletion_digests(self.list_deletion_ids(database)?))
    }

    /// Returns by author the number through which the sender of `digests` has exactly this device's deletions.
    pub fn find_shared_deletions(
        &self,
        digests: &[DeletionDigest],
        database: &mut Database,
    ) -> StorageResult<BTreeMap<DeviceId, u64>> {
        self.find_shared_deletions_with(digests, BTreeSet::new(), database)
    }

    /// Like [`Self::find_shared_deletions`], if this device also had `ids`.
    pub fn find_shared_deletions_with(
        &self,
        digests: &[DeletionDigest],
        mut ids: BTreeSet<RecordId>,
        database: &mut Database,
    ) -> StorageResult<BTreeMap<DeviceId, u64>> {
        let digests = BTreeMap::from_iter(digests.iter().map(|digest| (digest.author, digest)));
        ids.extend(self.list_deletion_ids(database)?);
        ids.retain(|id| {
            (digests.get(&id.author)).is_some_and(|digest| id.position.seq <= digest.last_seq)
        });
        let own_digests = compute_deletion_digests(ids);
        let shared = (own_digests.iter()).filter(|&own| digests[&own.author] == own);
        Ok(shared.map(|own| (own.author, own.last_seq)).collect())
    }

    /// Lists the deletions of `author` with the lowest number in `after_seq < seq <= last_seq`. Only a fork has several.
    pub fn list_next_deletions(
        &self,
        author: DeviceId,
        (after_seq, last_seq): (u64, u64),
        database: &mut Database,
    ) -> StorageResult<Vec<StoredRecord>> {
        if !*self.has_deletions || last_seq <= after_seq {
            return Ok(Vec::new());
        }
        let prefix = Key::new(Table::Deletion).with_device(author);
        let [start, end] =
            [after_seq, last_seq].map(|seq| prefix.with_integer(seq.min(MAX_SEQ) + 1));
        let Some((_, first)) = database.scan::<StoredDeletion>(start, end, 1)?.pop() else {
            return Ok(Vec::new());
        };
        let prefix = prefix.with_integer(first.record.id.position.seq);
        let deletions = database.scan_prefix::<StoredDeletion>(prefix, u32::MAX as usize)?;
        Ok(Vec::from_iter(
            deletions.into_iter().map(|(_, deletion)| deletion.record),
        ))
    }

    pub fn has_any_deletion(&self) -> bool {
        *self.has_deletions
    }

    pub fn list_deletion_ids(&self, database: &mut Database) -> StorageResult<BTreeSet<RecordId>> {
        let mut ids = BTreeSet::new();
        let mut scan = PagedScan::<StoredDeletion>::with_prefix(Key::new(Table::Deletion));
        while *self.has_deletions
            && let Some((_, StoredDeletion { record, .. })) = scan.read_next(database)?
        {
            ids.insert(record.id);
        }
        Ok(ids)
    }
}

fn compute_deletion_digests(ids: BTreeSet<RecordId>) -> Vec<DeletionDigest> {
    let mut digests = BTreeMap::<DeviceId, DeletionDigest>::new();
    for RecordId { author, position } in ids {
        let previous = digests.get(&author).map(|digest| digest.hash);
        let hash = derive_bytes(
            "deletion digest",
            &[&previous.unwrap_or_default(), &position.hash.0],
        );
        let last_seq = position.seq;
        digests.insert(
            author,
            DeletionDigest {
                author,
                last_seq,
                hash,
            },
        );
    }
    digests.into_values().collect()
}
