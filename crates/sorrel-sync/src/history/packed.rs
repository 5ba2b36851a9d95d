//! What remains of an applied record once its blob is pruned or erased: a *stub*, in a page of its stream.
//!
//! A device can still resolve every position that it has applied, so it tells a late copy from a fork. It can
//! also list the record in a deletion, and release the copies of an erased one.

use serde::{Deserialize, Serialize};
use sorrel_wire::signature::Signature;

use super::keys::INDEXED_HASH_BYTES;
use super::records::scan_records;
use super::{History, Origin, StoredRecord};
use crate::base::database::{Database, Key, Table};
use crate::base::identity::{DeviceId, Secret};
use crate::base::record::{Position, RecordHash, RecordHeader, RecordId, SIGNATURE_PREFIX_BYTES};
use crate::base::shares::Share;
use crate::base::storage::StorageResult;

/// The sequence numbers of one page. With pruned records it then just fits a page of SQLite.
const PAGE_SEQ_COUNT: u64 = 65;

/// Records that a caller collects for [`pack_records`], which bounds their memory.
pub(super) const MAX_BATCH_RECORDS: usize = 1024;

/// What a page or a deletion keeps of one record. Deletions are signed, so its encoding never changes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Stub {
    pub hash: RecordHash,
    /// A release needs the length.
    kind_and_length: u32,
    /// Identifies stale fragments.
    signature_prefix: [u8; SIGNATURE_PREFIX_BYTES],
    /// Identifies a repeated send.
    pub payload_hash_prefix: [u8; INDEXED_HASH_BYTES],
}

/// Consecutive records that differ only in their stubs and custody secrets. A page is a list of these.
#[derive(Serialize, Deserialize)]
pub(crate) struct PackedRun {
    parent: Position,
    branch_index: usize,
    origin: Origin,
    stubs: Vec<Stub>,
    /// The holder, and a share for each record.
    shares: Option<(DeviceId, Vec<Secret>)>,
    /// One for each record, or none.
    secrets: Vec<Secret>,
}

impl Stub {
    pub fn new(record: &StoredRecord) -> Self {
        Self {
            hash: record.id.position.hash,
            kind_and_length: record.header.kind_and_length,
            signature_prefix: record.header.get_signature_prefix(),
            payload_hash_prefix: record.get_hash_prefix(),
        }
    }

    /// Returns the record after `parent`, without a salt. Its signature and payload hash end in zeros.
    pub fn build_record(self, author: DeviceId, parent: Position, origin: Origin) -> StoredRecord {
        let (mut signature, mut payload_hash) = (Signature([[0; 32]; 2]), [0; 32]);
        signature.0[0][..SIGNATURE_PREFIX_BYTES].copy_from_slice(&self.signature_prefix);
        payload_hash[..INDEXED_HASH_BYTES].copy_from_slice(&self.payload_hash_prefix);
        let header = RecordHeader {
            author,
            parent,
            kind_and_length: self.kind_and_length,
            signature,
        };
        let position = Position {
            seq: parent.seq.saturating_add(1),
            hash: self.hash,
        };
        StoredRecord::with_id(RecordId { author, position }, header, payload_hash, origin)
    }
}

impl PackedRun {
    fn new(records: &[&StoredRecord]) -> Self {
        let (first, records) = (records[0], records.iter());
        let shares = (records.clone()).filter_map(|record| Some(record.share.clone()?.value));
        Self {
            parent: first.header.parent,
            branch_index: first.branch_index,
            origin: first.origin.clone(),
            stubs: records.clone().map(|record| Stub::new(record)).collect(),
            shares: (first.share.as_ref()).map(|share| (share.holder, shares.collect())),
            secrets: records.filter_map(|record| record.secret.clone()).collect(),
        }
    }

    fn can_join(parent: &StoredRecord, child: &StoredRecord) -> bool {
        let describe = |record: &StoredRecord| {
            let holder = record.share.as_ref().map(|share| share.holder);
            (record.branch_index, holder, record.secret.is_some())
        };
        child.is_child_of(parent)
            && child.origin == parent.origin
            && describe(child) == describe(parent)
    }

    fn into_records(self, author: DeviceId) -> impl Iterator<Item = StoredRecord> {
        let mut shares = (self.shares.into_iter()).flat_map(|(holder, values)| {
            values.into_iter().map(move |value| Share { holder, value })
        });
        let (mut secrets, mut parent) = (self.secrets.into_iter(), self.parent);
        self.stubs.into_iter().map(move |stub| {
            let mut record = stub.build_record(author, parent, self.origin.clone());
            (record.share, record.secret) = (shares.next(), secrets.next());
            (record.branch_index, parent) = (self.branch_index, record.id.position);
            record
        })
    }
}

impl History {
    /// Packs up to `max_count` records that earlier releases have pruned, which also erases their idempotency keys.
    /// Returns whether none is left.
    pub fn pack_old_records(
        &mut self,
        max_count: usize,
        database: &mut Database,
    ) -> StorageResult<bool> {
        let (mut batch, mut packed_count) = (Vec::new(), 0);
        for (&author, stream) in &self.streams {
            let pruned_seqs = stream.branches.iter().map(|branch| branch.pruned_seq);
            let pruned_seq = pruned_seqs.max().unwrap_or(0);
            let packed_seq = self.packed_seqs.get(&author).copied().unwrap_or(0);
            if pruned_seq <= packed_seq {
                continue;
            }
            let mut records = scan_records(Table::Record, author, packed_seq, pruned_seq);
            while let Some((_, mut record)) = records.read_next(database)? {
                if record.has_payload() {
                    continue;
                }
                if packed_count == max_count {
                    self.packed_seqs.insert(author, record.id.position.seq - 1);
                    return pack_records(&batch, database).map(|()| false);
                }
                record.take_key();
                batch.push(record);
                packed_count += 1;
                if batch.len() == MAX_BATCH_RECORDS {
                    pack_records(&std::mem::take(&mut batch), database)?;
                }
            }
            self.packed_seqs.insert(author, pruned_seq);
        }
        pack_records(&batch, database).map(|()| true)
    }
}

/// Stores `records`, which are applied and have no blob or key, as stubs.
pub(super) fn pack_records(records: &[StoredRecord], database: &mut Database) -> StorageResult {
    let get_key = |record: &StoredRecord| get_page_key(record.id.author, record.id.position.seq);
    for chunk in records.chunk_by(|first, second| *get_key(first) == *get_key(second)) {
        let RecordId { author, position } = chunk[0].id;
        let stored = load_page(author, position.seq, database)?;
        let mut merged = Vec::from_iter(chunk.iter().chain(&stored));
        merged.sort_by_key(|record| (record.branch_index, record.id));
        merged.dedup_by_key(|record| record.id);
        let runs = merged.chunk_by(|parent, child| PackedRun::can_join(parent, child));
        database.put(
            get_key(&chunk[0]),
            &Vec::from_iter(runs.map(PackedRun::new)),
        )?;
        for record in chunk {
            database.delete(record.get_key(Table::Record))?;
        }
    }
    Ok(())
}

/// Returns the records of the page that has the number `seq`.
pub(super) fn load_page(
    author: DeviceId,
    seq: u64,
    database: &mut Database,
) -> StorageResult<Vec<StoredRecord>> {
    let runs = database.get(get_page_key(author, seq))?;
    Ok(unpack_runs(author, runs.unwrap_or_default()))
}

/// Returns the records of the first page with a number from `first_seq` to `last_seq`, and the last number that
/// needs no further page.
pub(super) fn load_first_page(
    author: DeviceId,
    [first_seq, last_seq]: [u64; 2],
    database: &mut Database,
) -> StorageResult<(Vec<StoredRecord>, u64)> {
    let (start, last) = (
        get_page_key(author, first_seq),
        get_page_key(author, last_seq),
    );
    let runs = database.scan(start, last.get_successor(), 1)?.pop();
    let records = unpack_runs(author, runs.map(|(_, runs)| runs).unwrap_or_default());
    let seq = records
        .first()
        .map_or(last_seq, |record| record.id.position.seq);
    Ok((records, (seq / PAGE_SEQ_COUNT + 1) * PAGE_SEQ_COUNT - 1))
}

fn unpack_runs(author: DeviceId, runs: Vec<PackedRun>) -> Vec<StoredRecord> {
    Vec::from_iter(runs.into_iter().flat_map(|run| run.into_records(author)))
}

fn get_page_key(author: DeviceId, seq: u64) -> Key {
    (Key::new(Table::PackedRecords).with_device(author)).with_integer(seq / PAGE_SEQ_COUNT)
}
