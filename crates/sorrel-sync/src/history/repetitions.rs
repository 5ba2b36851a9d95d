//! Recognizes the blobs that [repeat](super::keys) another one, so that all apps show the same.
//!
//! Of the blobs with one hash, an app shows the first that its device has applied, and its own ones. Devices differ
//! in which that is. So a deletion of any of them ends all: a later one is a `Duplicate`, and one that the app has
//! already got is named by a `LateDuplicate` entry. The index has the blobs that the app shows, and the listed ones.

use super::content::StoredContent;
use super::keys::{HashPrefix, compute_directory_hash};
use super::{DeletionList, History, InboxContent, InboxEntry, StoredRecord};
use crate::base::blob_index::IndexEntry;
use crate::base::database::{Database, Key, Table};
use crate::base::identity::{DeviceId, Identity};
use crate::base::record::{BlobId, RecordId};
use crate::base::storage::StorageResult;
use crate::roster::Roster;

impl History {
    /// Returns the earlier blob that the new `record` repeats, or else stores that it is the first with its hash.
    pub(super) fn index_payload_hash(
        &mut self,
        record: &StoredRecord,
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult<Option<BlobId>> {
        let (id, mut first_id) = (BlobId::from(record.id), None);
        self.index_original_record(record, database)?;
        if self.aliases.get_alias(record.id).is_some()
            && (roster.is_copy(id.sender) || roster.has_copy(id.sender))
        {
            self.index_earlier_records(record, roster, database)?;
        }
        for hash in self.iterate_hashes(record, roster, database)? {
            let (ids, entry) = list_indexed_blobs(&hash, id.sender, roster, database)?;
            first_id = first_id.or(ids.first().copied());
            if ids.is_empty() || record.is_local() && !ids.contains(&id) {
                entry.insert_blob(id, database)?;
            }
            if record.is_local()
                && record.has_payload()
                && let Some(erased) = self.find_erased_record(&hash, &ids, database)?
                && let Some(deletion_id) = erased.get_deletion_id()
            {
                let is_replacement = DeletionList::load(deletion_id, database)?.is_replacement;
                self.append_late_duplicate(record.id, erased.id.into(), is_replacement, database)?;
            }
        }
        Ok(first_id)
    }

    /// Indexes the erased record `listed_id` by its `hash`, and tells the app of the repetitions that it has got.
    pub(super) fn index_listed_record(
        &mut self,
        (listed_id, hash, is_applied): (RecordId, HashPrefix, bool),
        is_replacement: bool,
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult {
        let first = BlobId::from(listed_id);
        let (ids, entry) = list_indexed_blobs(&hash, first.sender, roster, database)?;
        // An applied record is in the index or repeats one there, unless a release before 0.4.0 has applied it.
        if !ids.contains(&first) && (!ids.is_empty() || !is_applied) {
            entry.insert_blob(first, database)?;
        }
        for id in ids {
            // Only a fork gives two records one number.
            if id == first && is_applied && self.streams[&id.sender].branches.len() == 1 {
                continue;
            }
            for record in StoredRecord::list_applied(id.sender, id.seq, database)? {
                let mut hashes = self.iterate_hashes(&record, roster, database)?;
                if !record.is_erased() && hashes.any(|other| other == hash) {
                    if record.has_payload() && !record.is_local() {
                        database.put(record.get_key(Table::LateDuplicate), &first)?;
                    }
                    self.append_late_duplicate(record.id, first, is_replacement, database)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the erased blob that an own one with the key, payload and `replaces` of `call` would repeat.
    pub fn find_erased_original(
        &self,
        [first_identity, author]: [&Identity; 2],
        call: (&str, &[u8], &[RecordId]),
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult<Option<StoredRecord>> {
        let hash = compute_directory_hash(first_identity, call);
        let (ids, _) = list_indexed_blobs(&hash, author.device_id, roster, database)?;
        self.find_erased_record(&hash, &ids, database)
    }

    /// Iterates over the hashes of `record`: its own, and that of its alias.
    pub(super) fn iterate_hashes(
        &self,
        record: &StoredRecord,
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult<impl Iterator<Item = HashPrefix> + use<>> {
        let alias_hash = self.aliases.compute_hash(record, roster, database)?;
        Ok(std::iter::once(record.get_hash_prefix()).chain(alias_hash))
    }

    /// Returns an erased record with `hash` and one of `ids`.
    fn find_erased_record(
        &self,
        hash: &HashPrefix,
        ids: &[BlobId],
        database: &mut Database,
    ) -> StorageResult<Option<StoredRecord>> {
        for &id in ids {
            let mut records = self.list_erased_records(id, database)?.into_iter();
            if let Some(record) = records.find(|record| record.get_hash_prefix() == *hash) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    fn append_late_duplicate(
        &mut self,
        id: RecordId,
        first: BlobId,
        is_replacement: bool,
        database: &mut Database,
    ) -> StorageResult {
        let content = StoredContent::LateDuplicate {
            id,
            first,
            is_replacement,
        };
        self.stored.inbox.append(database, content)
    }
}

/// Makes a `Duplicate` of each of `entries` that a `LateDuplicate` entry names, so that the app never shows it.
pub(crate) fn mark_late_duplicates(
    entries: &mut [InboxEntry],
    database: &mut Database,
) -> StorageResult {
    let prefix = Key::new(Table::LateDuplicate);
    if entries.is_empty() || database.scan_prefix::<BlobId>(prefix, 1)?.is_empty() {
        return Ok(());
    }
    for InboxEntry { content, .. } in entries {
        if let InboxContent::Blob {
            id,
            sender,
            seq,
            ref data,
        }
        | InboxContent::Backfill {
            id,
            sender,
            seq,
            ref data,
            ..
        } = *content
            && let Some(first) = database.get(prefix.with_record(id))?
        {
            let data = data.clone();
            *content = InboxContent::Duplicate {
                id,
                sender,
                seq,
                data,
                first,
            };
        }
    }
    Ok(())
}

/// Returns the indexed blobs with `hash` that may be from the directory of `sender`, and the entry of that hash.
///
/// A modified member can sign the salt and the bytes of another one's blob. So a blob is no repetition if the
/// roster shows that the two authors have different directories.
pub(super) fn list_indexed_blobs(
    hash: &HashPrefix,
    sender: DeviceId,
    roster: &Roster,
    database: &mut Database,
) -> StorageResult<(Vec<BlobId>, IndexEntry)> {
    let digest = std::array::from_fn(|index| hash[index]);
    let entry = IndexEntry::load(Table::FirstBlobIndex, digest, database)?;
    let old_key = Key::new(Table::FirstBlob).with_bytes(hash);
    let mut ids: Vec<BlobId> = database.get(old_key)?.unwrap_or_default();
    ids.extend(entry.iterate_blobs());
    let find_holder_id = |id| Some(roster.get_listing(id)?.member.holder_id);
    ids.retain(|first| {
        let holder_ids = find_holder_id(first.sender).zip(find_holder_id(sender));
        holder_ids.is_none_or(|(first_holder_id, holder_id)| first_holder_id == holder_id)
    });
    Ok((ids, entry))
}
