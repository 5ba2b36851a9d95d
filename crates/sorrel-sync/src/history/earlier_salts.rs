//! Repetitions of the keyed blobs that the original of a backup has sent with release 0.3.0.
//!
//! Such a [salt](super::keys) derives from the record's parent, so only a copy that has the record can tell that
//! a call repeats it. The copy then signs that salt, with the directory's as an alias.

use std::collections::{BTreeMap, BTreeSet};

use rand::{CryptoRng, RngExt};
use sorrel_wire::keys::derive_bytes;

use super::keys::derive_position_salt;
use super::repetitions::list_indexed_blobs;
use super::{History, StoredRecord};
use crate::base::blob_index::IndexEntry;
use crate::base::database::{Cached, Database, Table};
use crate::base::identities::Identities;
use crate::base::identity::{DeviceId, Secret};
use crate::base::record::{PayloadSalt, RecordId, RecordKind, compute_payload_hash};
use crate::base::storage::StorageResult;
use crate::roster::Roster;

#[derive(Default)]
pub(super) struct EarlierSalts {
    /// The earlier own IDs whose original may have run 0.3.0, each with the key of its index entries.
    pub index_keys: Cached<BTreeMap<DeviceId, Secret>>,
    /// The authors for which this process has run [`History::index_earlier_records`].
    indexed_ids: BTreeSet<DeviceId>,
}

impl History {
    /// Indexes the further blobs of `original_id`, if this copy is a backup from before release 0.4.0.
    pub fn watch_original(&mut self, original_id: DeviceId, rng: &mut impl CryptoRng) {
        if self.has_position_salts() {
            (self.earlier_salts.index_keys).insert(original_id, Secret(rng.random()));
        }
    }

    /// Indexes the new `record` by its bytes, if [`Self::watch_original`] has named its author.
    pub(super) fn index_original_record(
        &self,
        record: &StoredRecord,
        database: &mut Database,
    ) -> StorageResult {
        if let Some(index_key) = self.earlier_salts.index_keys.get(&record.id.author)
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
            let Some(index_key) = self.earlier_salts.index_keys.get(&author.device_id) else {
                continue;
            };
            for id in load_index_entry(index_key, payload, database)?.iterate_blobs() {
                for record in StoredRecord::list_applied(id.sender, id.seq, database)? {
                    let salt = derive_position_salt(author, record.header.parent, key, payload);
                    if compute_payload_hash(&salt, payload).starts_with(&record.get_hash_prefix()) {
                        return Ok(Some(salt));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Indexes the blobs of the other IDs of the directory of `copy_id`, which has signed an alias. No release
    /// before 0.4.0 has indexed the blobs that it applied.
    pub(super) fn index_earlier_records(
        &mut self,
        copy_id: DeviceId,
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult {
        let holder_id = roster.get_holder_id(copy_id);
        for (&author, stream) in &self.streams {
            if author == copy_id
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
                    if ids.is_empty() && record.header.get_kind() != RecordKind::Deletion {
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
