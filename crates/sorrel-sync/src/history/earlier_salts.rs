//! Repetitions of the keyed blobs that the original of a backup has sent with release 0.3.0.
//!
//! Such a [salt](super::keys) derives from the record's parent, so only a copy that has the record can tell that
//! a call repeats it. The copy then signs that salt, with the directory's as an alias.
//!
//! Until a copy has its original's blobs, it uploads none of its new keyed ones. One that then turns out to be a
//! repetition is signed already, so it gets the earlier salt as its alias.

use std::collections::{BTreeMap, BTreeSet};

use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use sorrel_wire::keys::derive_bytes;

use super::keys::{compute_directory_hash, derive_position_salt};
use super::repetitions::list_indexed_blobs;
use super::{BranchId, History, Origin, StoredRecord};
use crate::base::blob_index::IndexEntry;
use crate::base::database::{Cached, Database, Table};
use crate::base::identities::Identities;
use crate::base::identity::{DeviceId, Secret};
use crate::base::record::{BlobId, PayloadSalt, RecordId, RecordKind, compute_payload_hash};
use crate::base::storage::StorageResult;
use crate::roster::Roster;

#[derive(Default)]
pub(super) struct EarlierSalts {
    pub stored: Cached<StoredEarlierSalts>,
    /// The authors for which this process has run [`History::index_earlier_records`].
    indexed_ids: BTreeSet<DeviceId>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredEarlierSalts {
    /// The earlier own IDs whose original may have run 0.3.0, each with the key of its index entries.
    index_keys: BTreeMap<DeviceId, Secret>,
    /// This copy may still get blobs of those IDs.
    are_blobs_awaited: bool,
}

impl History {
    /// Indexes the further blobs of `original_id`, if this copy is a backup from before release 0.4.0.
    pub fn watch_original(&mut self, original_id: DeviceId, rng: &mut impl CryptoRng) {
        if self.has_position_salts() {
            let stored = &mut *self.earlier_salts.stored;
            stored.index_keys.insert(original_id, Secret(rng.random()));
            stored.are_blobs_awaited = true;
        }
    }

    pub fn awaits_original_blobs(&self) -> bool {
        self.earlier_salts.stored.are_blobs_awaited
    }

    /// Returns whether a member has named a blob of an original that this copy lacks.
    pub fn lacks_original_blobs(&self) -> bool {
        let ids = self.earlier_salts.stored.index_keys.keys();
        ids.filter_map(|&id| self.get_stream(id))
            .any(|stream| stream.count_missing_records() > 0)
    }

    /// Returns whether the own blob `id` must not be uploaded yet, because it may need an alias.
    pub fn is_upload_withheld(&self, id: BlobId, database: &mut Database) -> StorageResult<bool> {
        if !self.awaits_original_blobs() {
            return Ok(false);
        }
        let stream = self.get_stream_of(BranchId::first(id.sender));
        let record = stream.read_record(0, id.seq, database)?;
        Ok(self.find_new_key(&record).is_some())
    }

    /// Gives the own blob `id` an alias if it is withheld, and repeats a blob of an original.
    pub fn sign_late_alias(
        &mut self,
        id: BlobId,
        identities: &Identities,
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult {
        let stream = self.get_stream_of(BranchId::first(id.sender));
        let record = stream.read_record(0, id.seq, database)?;
        let Some(key) = self.find_new_key(&record) else {
            return Ok(());
        };
        let payload = record.load_payload(database)?;
        let call = (key, &payload[..], &[][..]);
        // A call with `replaces` has another hash.
        let expected_hash = compute_directory_hash(identities.get_first(), call);
        if (self.iterate_hashes(&record, roster, database)?).any(|hash| hash == expected_hash)
            && let Some(salt) = self.find_earlier_salt(identities, call, database)?
            && let Some(author) = identities.find_newest(|own_id| own_id == id.sender)
        {
            self.aliases.sign_salt(author, record.id, salt);
            self.index_payload_hash(&record, roster, database)?;
        }
        Ok(())
    }

    /// Follows [`Self::sign_late_alias`] for each blob that is not `sent`.
    pub fn end_wait_for_original_blobs(&mut self) {
        self.earlier_salts.stored.are_blobs_awaited = false;
    }

    /// Returns the key of the own `record`, unless it was signed before the upgrade, and so before the backup.
    fn find_new_key<'a>(&self, record: &'a StoredRecord) -> Option<&'a str> {
        let Origin::Local { key, .. } = &record.origin else {
            return None;
        };
        let is_new = self.aliases.get_alias(record.id).is_some()
            || !(self.earlier_salts.stored.index_keys).contains_key(&record.id.author);
        key.as_deref().filter(|_| is_new)
    }

    /// Indexes the new `record` by its bytes, if [`Self::watch_original`] has named its author.
    pub(super) fn index_original_record(
        &self,
        record: &StoredRecord,
        database: &mut Database,
    ) -> StorageResult {
        if let Some(index_key) = self.earlier_salts.stored.index_keys.get(&record.id.author)
            && record.has_payload()
            && !record.is_local()
        {
            let entry = load_index_entry(index_key, &record.load_payload(database)?, database)?;
            entry.insert_blob(record.id.into(), database)?;
        }
        Ok(())
    }

    /// Returns the salt of the blob that an original has sent under 0.3.0 with this key and payload. That
    /// release had no `replaces`.
    pub fn find_earlier_salt(
        &self,
        identities: &Identities,
        (key, payload, replaces): (&str, &[u8], &[RecordId]),
        database: &mut Database,
    ) -> StorageResult<Option<PayloadSalt>> {
        for author in identities.get_all().iter().filter(|_| replaces.is_empty()) {
            let Some(index_key) = self.earlier_salts.stored.index_keys.get(&author.device_id)
            else {
                continue;
            };
            for id in load_index_entry(index_key, payload, database)?.iterate_blobs() {
                for record in StoredRecord::list_applied(id.sender, id.seq, database)? {
                    let salt = derive_position_salt(author, record.header.parent, key, payload);
                    if !record.is_local()
                        && compute_payload_hash(&salt, payload)
                            .starts_with(&record.get_hash_prefix())
                    {
                        return Ok(Some(salt));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Indexes the other blobs of the directory that has signed an alias for `new_record`. No release before 0.4.0
    /// has indexed the blobs that it applied.
    pub(super) fn index_earlier_records(
        &mut self,
        new_record: &StoredRecord,
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult {
        let holder_id = roster.get_holder_id(new_record.id.author);
        for (&author, stream) in &self.streams {
            // An own record is not stored yet.
            if author == new_record.id.author && new_record.is_local()
                || roster.get_holder_id(author) != holder_id
                || !self.earlier_salts.indexed_ids.insert(author)
            {
                continue;
            }
            for (index, branch) in stream.branches.iter().enumerate() {
                let mut records = stream.read_branch(index, branch.base.seq, branch.head.seq);
                while let Some(record) = records.read_next(stream, database)? {
                    let hash = record.get_hash_prefix();
                    let (ids, entry) = list_indexed_blobs(&hash, author, roster, database)?;
                    if ids.is_empty()
                        && record.id != new_record.id
                        && record.header.get_kind() != RecordKind::Deletion
                    {
                        entry.insert_blob(record.id.into(), database)?;
                    }
                }
            }
        }
        Ok(())
    }
}

/// The entry outlasts a prune, so it depends on only 16 bits of a hash of `payload`, which confirm no guess.
fn load_index_entry(
    index_key: &Secret,
    payload: &[u8],
    database: &mut Database,
) -> StorageResult<IndexEntry> {
    let bucket: [u8; 2] = derive_bytes("original payload bucket", &[&index_key.0, payload]);
    let digest = derive_bytes("original payload index", &[&index_key.0, &bucket]);
    IndexEntry::load(Table::FirstBlobIndex, digest, database)
}
