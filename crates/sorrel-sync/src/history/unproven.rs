//! *Unproven* records: version 1 has applied them, and the app may or may not have had their blobs.
//!
//! They stay applied. Statuses name them as lost, so their holders keep the blobs, and they are requested
//! like lost ones. Each blob enters the inbox once, with `may_be_duplicate`.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::losses::SeqSet;
use super::records::scan_records;
use super::{BranchId, History, Origin, StoredContent, StoredRecord};
use crate::base::database::{Cached, Database, Table};
use crate::base::storage::StorageResult;
use crate::message::{MAX_REPAIR_RANGES, RecordRange};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UnprovenRecords {
    /// Those whose blob is not stored.
    missing: BranchSeqs,
    /// Those whose entry is in the inbox. It may follow the entries of later records of its branch.
    unpruned: BranchSeqs,
}

/// A set of applied records.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BranchSeqs(BTreeMap<BranchId, SeqSet>);

impl History {
    /// Stores the unproven records among those that the import has left as candidates, also in release 0.3.0.
    pub fn collect_unproven_records(&mut self, database: &mut Database) -> StorageResult {
        if self.unproven_seqs.as_ref().is_none_or(BTreeMap::is_empty) {
            return Ok(());
        }
        for (author, last_seq) in self
            .unproven_seqs
            .replace(BTreeMap::new())
            .into_iter()
            .flatten()
        {
            let mut records = scan_records(Table::Record, author, 0, last_seq);
            while let Some((_, record)) = records.read_next(database)? {
                if record.origin == Origin::Holder && !record.has_payload() {
                    self.unproven.missing.insert(&record);
                }
            }
        }
        Ok(())
    }

    /// Appends the entry of the unproven `record`, whose blob is stored.
    pub fn append_unproven_blob(
        &mut self,
        record: &StoredRecord,
        database: &mut Database,
    ) -> StorageResult {
        self.unproven.unpruned.insert(record);
        (self.stored.inbox).append(database, StoredContent::UnprovenBlob { id: record.id })
    }

    /// Returns whether the applied `record` is unproven, and its blob has not arrived.
    pub fn awaits_unproven_blob(&self, record: &StoredRecord) -> bool {
        self.unproven.missing.contains(record)
    }

    /// Counts such records.
    pub fn count_awaited_unproven_blobs(&self) -> u64 {
        let ranges = self.unproven.missing.0.values().flat_map(SeqSet::iter);
        ranges.map(|seqs| seqs.end() - seqs.start() + 1).sum()
    }

    /// Returns the last such record that may be on the path of the branch `id`, or 0.
    pub fn find_unproven_seq(&self, id: BranchId) -> u64 {
        let sets = (self.unproven.missing.0.iter()).filter(|(other, _)| other.author == id.author);
        let last_seq = sets.filter_map(|(_, seqs)| Some(*seqs.last()?.end())).max();
        last_seq.map_or(0, |seq| {
            seq.min(self.get_stream_of(id).find_pruned_seq(id.index))
        })
    }

    /// Stops waiting for the blob of `record`, which is erased.
    pub(super) fn forget_unproven_record(&mut self, record: &StoredRecord) {
        if self.awaits_unproven_blob(record) {
            self.unproven.missing.remove(record);
        }
    }

    pub(super) fn extend_with_unproven_ranges(
        &self,
        ranges: &mut Vec<RecordRange>,
        database: &mut Database,
    ) -> StorageResult {
        for (&id, seqs) in &self.unproven.missing.0 {
            for seqs in seqs.iter().take(MAX_REPAIR_RANGES - ranges.len()) {
                let last = self
                    .get_stream_of(id)
                    .read_id(id.index, *seqs.end(), database)?;
                ranges.push(RecordRange {
                    author: id.author,
                    after_seq: seqs.start() - 1,
                    last: last.position,
                });
            }
        }
        Ok(())
    }

    /// Stores `payload` if the known record `arrived` is unproven. Its ID covers the blob, so that is authentic.
    pub(super) fn refill_unproven_record(
        &mut self,
        arrived: &StoredRecord,
        payload: Bytes,
        database: &mut Database,
    ) -> StorageResult {
        if !self.unproven.missing.0.is_empty()
            && let Some(mut record) = StoredRecord::load(Table::Record, arrived.id, database)?
            && self.awaits_unproven_blob(&record)
        {
            self.unproven.missing.remove(&record);
            (record.header, record.payload_hash) = (arrived.header, arrived.payload_hash);
            record.payload_salt = arrived.payload_salt;
            record.save(Table::Record, database)?;
            database.put_bytes(record.get_key(Table::Payload), payload)?;
            self.append_unproven_blob(&record, database)?;
        }
        Ok(())
    }
}

impl UnprovenRecords {
    pub(super) fn has_entry(&self, record: &StoredRecord) -> bool {
        self.unpruned.contains(record)
    }
}

/// Records that an inbox entry of `record` is pruned. Returns whether it was an unproven one.
pub(super) fn take_unproven_entry(
    unproven: &mut Cached<UnprovenRecords>,
    record: &StoredRecord,
) -> bool {
    let has_entry = unproven.has_entry(record);
    if has_entry {
        unproven.unpruned.remove(record);
    }
    has_entry
}

impl BranchSeqs {
    pub fn contains(&self, record: &StoredRecord) -> bool {
        let seqs = self.0.get(&get_branch_id(record));
        seqs.is_some_and(|seqs| seqs.contains(&record.id.position.seq))
    }

    pub fn insert(&mut self, record: &StoredRecord) {
        let seq = record.id.position.seq;
        (self.0.entry(get_branch_id(record)).or_default()).insert(seq..=seq);
    }

    fn remove(&mut self, record: &StoredRecord) {
        let seq = record.id.position.seq;
        (self.0.entry(get_branch_id(record)).or_default()).remove(seq..=seq);
        self.0.retain(|_, seqs| !seqs.is_empty());
    }
}

fn get_branch_id(record: &StoredRecord) -> BranchId {
    BranchId {
        author: record.id.author,
        index: record.branch_index,
    }
}
