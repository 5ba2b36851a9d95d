//! Incoming records: verification, deduplication, and their entry into the inbox in stream order.
//!
//! A record is *applied* once its parent is. Until then it is stored as an *orphan*. A record is
//! applied at most once, because its position names it, so the app sees each blob once.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use sorrel_wire::codec;
use sorrel_wire::signature::VerifyingKey;

use super::Device;
use crate::database::Table;
use crate::history::{Origin, StoredRecord};
use crate::identity::DeviceId;
use crate::message::{PayloadCopy, RecordBatch, RecordCopy, ShareCopy};
use crate::record::{MAX_BLOB_BYTES, MAX_SEQ, Position, compute_payload_hash};
use crate::shares::Share;
use crate::state::JoinProgress;
use crate::storage::{Storage, StorageError};
use crate::stream::Marks;

#[derive(Serialize, Deserialize)]
pub(super) struct ArrivedRecord {
    pub record: StoredRecord,
    payload: Option<Bytes>,
}

impl<S: Storage> Device<S> {
    /// Appends the records of a message to `arrived`. Returns `None` if the message is malformed.
    pub(super) fn parse_records(
        &mut self,
        sender: DeviceId,
        mut content: Bytes,
        arrived: &mut Vec<ArrivedRecord>,
    ) -> Option<()> {
        let mut payloads = &content[..];
        let batch: RecordBatch = codec::decode_next(&mut payloads).ok()?;
        content.advance(content.len() - payloads.len());
        let accepts_pruned = match batch.part {
            Some(part) => self.record_transfer_part(sender, part),
            // An adder sends a new member its own pruned records that no other member holds. Any
            // other author, once removed, could replace its `sent` blobs with their headers.
            None => {
                self.state.core.progress != JoinProgress::Joined
                    && self.state.roster.get_adder(self.identity.device_id) == Some(sender)
                    && (batch.records.iter()).all(|record| record.header.author == sender)
            }
        };
        for RecordCopy {
            header,
            payload,
            share,
        } in batch.records
        {
            let payload_bytes = header.payload_bytes as usize;
            let is_valid = payload_bytes <= MAX_BLOB_BYTES
                && header.parent.seq < MAX_SEQ
                && (header.parent.seq > 0 || header.parent == Position::default())
                && (matches!(payload, PayloadCopy::Pruned(_)) || payload_bytes <= content.len());
            let (payload, payload_salt, payload_hash) = match payload {
                _ if !is_valid => return None,
                PayloadCopy::Pruned(_) if !accepts_pruned => continue,
                PayloadCopy::Pruned(hash) => (None, None, hash),
                PayloadCopy::Attached(salt) => {
                    let payload = content.split_to(payload_bytes);
                    let hash = compute_payload_hash(&salt, &payload);
                    (Some(payload), Some(salt), hash)
                }
            };
            let share = share.map(|share| match share {
                ShareCopy::Own(value) => Share {
                    holder: self.identity.device_id,
                    value,
                },
                ShareCopy::Forwarded(share) => share,
            });
            let record = StoredRecord {
                share,
                is_original: batch.part.is_none(),
                ..StoredRecord::new(header, payload_hash, payload_salt)
            };
            arrived.push(ArrivedRecord { record, payload });
        }
        Some(())
    }

    /// Stores the new ones of `arrived`. They are applied only if `may_apply`: until the mailbox is
    /// drained, it may hold the removal of their author.
    pub(super) fn store_records(
        &mut self,
        mut arrived: Vec<ArrivedRecord>,
        may_apply: bool,
    ) -> Result<(), StorageError> {
        // The first copy of a record is applied, so one with the blob precedes a pruned one.
        arrived.sort_by_key(|arrival| (arrival.record.id, !arrival.record.has_payload()));
        verify_chains(&mut arrived, |author| {
            Some(&self.state.roster.get_card(author)?.verifying_key)
        });
        for ArrivedRecord {
            mut record,
            payload,
        } in arrived
        {
            let (author, position) = (record.id.author, record.id.position);
            let is_original = record.is_original;
            let mut orphan = None;
            if let Some(stream) = self.state.streams.get(&author) {
                orphan = stream.get_orphan(&mut self.database, position)?;
                if stream.find_branch(&mut self.database, position)?.is_some() {
                    continue;
                }
            }
            let is_improvement = |orphan: &StoredRecord| {
                orphan.origin == Origin::Unverified || record.has_payload() && !orphan.has_payload()
            };
            if !orphan.as_ref().is_none_or(is_improvement) || !self.verify_record(&mut record) {
                continue;
            }
            if let Some(payload) = payload {
                self.database
                    .put_bytes(record.get_key(Table::Payload), payload)?;
            }
            self.gaps.invalidate_stream(author);

            let stream = self.state.get_stream_mut(author);
            let may_apply = may_apply
                && stream.cutoffs.is_none()
                && orphan.is_none()
                && !stream.may_be_skipped(position);
            if may_apply
                && let Some(parent_index) =
                    stream.find_branch(&mut self.database, record.header.parent)?
            {
                self.apply_with_descendants(record, parent_index)?;
                if is_original {
                    self.gaps.restart_timer(author);
                }
                continue;
            }
            match orphan {
                Some(orphan) => {
                    record.payload_salt = record.payload_salt.or(orphan.payload_salt);
                    record.is_delivered_or_skipped = orphan.is_delivered_or_skipped;
                    if orphan.origin != Origin::Unverified {
                        record.origin = orphan.origin;
                    }
                }
                None => stream.orphan_count += 1,
            }
            if may_apply && record.origin == Origin::Verified {
                record.origin = Origin::Accepted;
            }
            stream.highest_orphan_seq = stream.highest_orphan_seq.max(position.seq);
            stream.has_unchecked_orphans |= !may_apply;
            if is_original {
                stream.raise_awaited_seq(position.seq);
            }
            self.database.put(record.get_key(Table::Orphan), &record)?;
        }
        Ok(())
    }

    /// Returns false if the signature is wrong. It stays unverified while the author is unknown.
    pub(super) fn verify_record(&mut self, record: &mut StoredRecord) -> bool {
        if record.origin == Origin::Unverified
            && let Some(card) = self.state.roster.get_card(record.id.author)
        {
            if !record
                .header
                .verify(&record.payload_hash, &card.verifying_key)
            {
                self.reject_message();
                return false;
            }
            record.origin = Origin::Verified;
        }
        true
    }

    /// Appends `record`, whose parent is on branch `parent_index`. Returns its own branch.
    pub(super) fn apply_record(
        &mut self,
        mut record: StoredRecord,
        parent_index: usize,
    ) -> Result<usize, StorageError> {
        let (author, position) = (record.id.author, record.id.position);
        let stream = self.state.get_stream_mut(author);
        record.branch_index = stream.append(parent_index, record.header.parent, position);
        self.database.put(record.get_key(Table::Record), &record)?;
        if author != self.identity.device_id {
            let marks = Marks::from_acknowledged(position.seq);
            stream.raise_marks(record.branch_index, author, stream.cutoffs.is_none(), marks);
            if record.has_payload() && !record.is_delivered_or_skipped {
                self.state
                    .core
                    .inbox
                    .append(&mut self.database, record.id)?;
            }
            self.schedule_ack(author);
        }
        self.schedule_review();
        Ok(record.branch_index)
    }
}

/// Verifies each run of consecutive records in sorted `arrived` with one signature: the last one
/// covers the hashes of the others. If it is wrong, they stay unverified and are checked one by one.
fn verify_chains<'key>(
    arrived: &mut [ArrivedRecord],
    get_key: impl Fn(DeviceId) -> Option<&'key VerifyingKey>,
) {
    let is_linked = |parent: &ArrivedRecord, child: &ArrivedRecord| {
        parent.record.id.author == child.record.id.author
            && parent.record.id.position == child.record.header.parent
    };
    for chain in arrived.chunk_by_mut(is_linked) {
        if let [_, .., ArrivedRecord { record, .. }] = &*chain
            && let Some(key) = get_key(record.id.author)
            && record.header.verify(&record.payload_hash, key)
        {
            for arrival in chain {
                arrival.record.origin = Origin::Verified;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::{Identity, Secret};
    use crate::record::RecordHeader;

    /// Signs five records, lets `tamper` change the one at `index`, and returns which are verified.
    fn verify_tampered(index: usize, tamper: impl Fn(&mut StoredRecord)) -> [bool; 5] {
        let identity = Identity::new(Secret([1; 32]), String::new());
        let mut parent = Position::default();
        let mut arrived = [0, 1, 2, 3, 4].map(|payload_byte| {
            let payload_hash = compute_payload_hash(&[0; 16], &[payload_byte]);
            let header = RecordHeader::sign(&identity, parent, 1, &payload_hash);
            let record = StoredRecord::new(header, payload_hash, None);
            parent = record.id.position;
            ArrivedRecord {
                record,
                payload: None,
            }
        });
        let record = &mut arrived[index].record;
        tamper(record);
        record.id = record.header.compute_id(&record.payload_hash);

        verify_chains(&mut arrived, |_| Some(&identity.card.verifying_key));
        arrived.map(|arrival| arrival.record.origin == Origin::Verified)
    }

    #[test]
    fn verifies_no_tampered_record_through_its_chain() {
        assert_eq!(verify_tampered(0, |_| {}), [true; 5]);
        let other_identity = Identity::new(Secret([2; 32]), String::new());
        let other_signature = other_identity.signing_key.sign(&[0; 32]);
        for index in 0..5 {
            assert!(!verify_tampered(index, |record| record.payload_hash[0] ^= 1)[index]);
            assert!(
                !verify_tampered(index, |record| record.header.signature = other_signature)[index]
            );
        }
    }
}
