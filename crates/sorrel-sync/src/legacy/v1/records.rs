//! The records of version 1 that wait for the end of the drain, and which of them a removal voids.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use sorrel_wire::codec;

use super::formats::{self as v1, PayloadCopy};
use super::roster::Roster as OldRoster;
use crate::base::database::{Database, Key, Table};
use crate::base::identity::DeviceId;
use crate::base::record::{MAX_BLOB_BYTES, RecordId};
use crate::base::storage::StorageResult;
use crate::history::{Claim, History, Origin, StoredRecord, take_record};
use crate::message::RecordCopy;
use crate::roster::Roster;
use crate::transport::context::Context;

/// Bytes of records that are stored at a time.
const BATCH_BYTES: usize = 1024 * 1024;

#[derive(Serialize, Deserialize)]
pub(crate) struct ImportedRecord {
    pub record: StoredRecord,
    /// Empty for an orphan of version 1, whose blob stays in [`Table::Payload`].
    pub payload: Bytes,
    /// It had arrived before any removal of its author, so it stays valid.
    pub is_accepted: bool,
}

/// The positions that peers have named, by author.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Claims(BTreeMap<DeviceId, Vec<Claim>>);

/// The records of removed authors that precede a head which a removal keeps or a member has.
#[derive(Default)]
struct KeptRecords {
    ids: BTreeSet<RecordId>,
    /// Where a hash chain has a gap. The records below it cannot be checked, and may exist only here.
    gap_seqs: BTreeMap<DeviceId, u64>,
}

impl ImportedRecord {
    /// Saves the records of a message. A header without its blob is dropped: the gap ends in a repair
    /// or in a loss report.
    pub(super) fn save_message(
        mut content: Bytes,
        own_id: DeviceId,
        database: &mut Database,
    ) -> StorageResult {
        let mut payloads = &content[..];
        let Ok(batch) = codec::decode_next::<v1::RecordBatch>(&mut payloads) else {
            return Ok(());
        };
        content.advance(content.len() - payloads.len());
        for (header, payload, share) in batch.records {
            let PayloadCopy::Attached(payload_salt) = payload else {
                continue;
            };
            let copy = RecordCopy {
                header,
                payload_salt,
                share,
            };
            let Some((record, payload)) = take_record(copy, &mut content, Origin::Holder, own_id)
            else {
                break;
            };
            let imported = Self {
                record,
                payload,
                is_accepted: false,
            };
            imported.save(database)?;
        }
        Ok(())
    }

    /// Counts the saved records whose blobs exceed `max_blob_bytes`.
    pub(super) fn count_oversized(context: &mut Context) -> StorageResult<u64> {
        if context.max_blob_bytes >= MAX_BLOB_BYTES {
            return Ok(0);
        }
        let (mut start, mut oversized_count) = (Key::new(Table::ImportedRecord), 0);
        let end = start.get_prefix_end();
        while let Some((key, imported)) = context.database.scan::<Self>(start, end, 1)?.pop() {
            let blob_bytes = imported.record.header.get_payload_bytes();
            oversized_count += u64::from(blob_bytes > context.max_blob_bytes);
            start = key.get_successor();
        }
        Ok(oversized_count)
    }

    /// The first copy stays. Accepted orphans are saved before any other.
    pub(super) fn save(&self, database: &mut Database) -> StorageResult {
        let key = self.record.get_key(Table::ImportedRecord);
        if database.storage.get(&key)?.is_none() {
            database.put(key, self)?;
        }
        Ok(())
    }
}

impl Claims {
    pub fn insert(&mut self, id: RecordId, device_id: DeviceId, is_acknowledged: bool) {
        let claim = Claim {
            position: id.position,
            device_id,
            is_acknowledged,
        };
        let claims = self.0.entry(id.author).or_default();
        // Consecutive data cells repeat one acknowledgment.
        if claims.last() != Some(&claim) {
            claims.push(claim);
        }
    }

    fn iterate(&self) -> impl Iterator<Item = (RecordId, Claim)> {
        self.0.iter().flat_map(|(&author, claims)| {
            let name = move |&claim: &Claim| {
                let position = claim.position;
                (RecordId { author, position }, claim)
            };
            claims.iter().map(name)
        })
    }
}

/// Moves the valid imported records to `history`, and makes it wait for the other valid ones that the
/// peers and the removals have named. No cutoff applies to the authors in `uncut_ids`.
///
/// A void record may have been `sent`. It counts as missing, so it comes from a member that had accepted
/// it before the removal, or is reported as lost.
pub(super) fn apply_records(
    mut claims: Claims,
    uncut_ids: &BTreeSet<DeviceId>,
    (old_roster, roster): (&OldRoster, &Roster),
    history: &mut History,
    context: &mut Context,
) -> StorageResult {
    let mut heads = BTreeSet::new();
    for (_, entry) in old_roster.iterate_valid_entries() {
        let Some(cutoff) = entry.get_cutoff() else {
            continue;
        };
        for &position in &cutoff.heads {
            let author = cutoff.target;
            heads.insert(RecordId { author, position });
            if position.seq <= cutoff.awaited_seq {
                claims.insert(RecordId { author, position }, entry.author, false);
            }
        }
    }
    let is_from_member = |(_, claim): &(_, Claim)| old_roster.is_member(claim.device_id);
    heads.extend(claims.iterate().filter(is_from_member).map(|(id, _)| id));
    heads.retain(|id| !uncut_ids.contains(&id.author));
    let kept = KeptRecords::find(heads, history, &mut context.database)?;
    let is_known = |id: RecordId| roster.get_public_identity(id.author).is_some();
    let is_valid = |id: RecordId| uncut_ids.contains(&id.author) || kept.contains(id);

    let (mut batch, mut batch_bytes, mut void_heads) = (Vec::new(), 0, BTreeSet::new());
    let table = Key::new(Table::ImportedRecord);
    while let Some((_, imported)) = context.database.take_first::<ImportedRecord>(table)? {
        let (record, database) = (imported.record, &mut context.database);
        let (id, payload_key) = (record.id, record.get_key(Table::Payload));
        if history.locate_record(id, database)?.is_some() {
            continue;
        }
        if is_known(id) && (imported.is_accepted || is_valid(id)) {
            let payload = match imported.payload.len() == record.header.get_payload_bytes() {
                true => imported.payload,
                false => database.get_required_bytes(payload_key)?,
            };
            batch_bytes += payload.len() + size_of::<StoredRecord>();
            batch.push((record, payload));
        } else {
            database.delete(payload_key)?;
            let position = record.header.parent;
            void_heads.remove(&RecordId { position, ..id });
            void_heads.extend(is_known(id).then_some(id));
        }
        if batch_bytes >= BATCH_BYTES {
            history.store_records(std::mem::take(&mut batch), roster, context)?;
            batch_bytes = 0;
        }
    }
    history.store_records(batch, roster, context)?;
    for id in void_heads {
        history.record_claim(id, id.author, false, &mut context.database)?;
    }

    for (id, claim) in claims.iterate() {
        let (sender, is_acknowledged) = (claim.device_id, claim.is_acknowledged);
        if is_known(id)
            && is_valid(id)
            && let Some(branch_id) =
                history.record_claim(id, sender, is_acknowledged, &mut context.database)?
            && is_acknowledged
            && roster.is_member(sender)
        {
            history.record_statement(branch_id, sender, id.position.seq);
        }
    }
    Ok(())
}

impl KeptRecords {
    /// Follows the hash chain back from each of `heads`. A removed author could sign another record
    /// with a number that its removal keeps.
    fn find(
        heads: BTreeSet<RecordId>,
        history: &History,
        database: &mut Database,
    ) -> StorageResult<Self> {
        let mut kept = Self::default();
        for mut id in heads {
            while kept.ids.insert(id) && history.locate_record(id, database)?.is_none() {
                let key = Key::new(Table::ImportedRecord).with_record(id);
                match database.get::<ImportedRecord>(key)? {
                    Some(imported) => id.position = imported.record.header.parent,
                    None => {
                        let gap_seq = kept.gap_seqs.entry(id.author).or_default();
                        *gap_seq = id.position.seq.max(*gap_seq);
                    }
                }
            }
        }
        Ok(kept)
    }

    fn contains(&self, id: RecordId) -> bool {
        let gap_seq = self.gap_seqs.get(&id.author);
        self.ids.contains(&id) || gap_seq.is_some_and(|&seq| id.position.seq < seq)
    }
}
