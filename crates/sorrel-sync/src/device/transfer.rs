//! Repair, on the side that holds the records, and redeposits: records packed densely into cells
//! under fresh IDs.

use std::collections::VecDeque;

use bytes::Bytes;
use sorrel_wire::codec;
use sorrel_wire::mailbox::MAX_BATCH_CELLS;

use super::Device;
use super::lanes::Lane;
use crate::database::{Key, Table};
use crate::envelope::{FRAGMENT_BYTES, MessageKind};
use crate::history::{BranchReader, StoredRecord};
use crate::identity::DeviceId;
use crate::message::{
    AcceptedHeaders, MAX_REPAIR_RANGES, RecordBatch, RecordCopy, RecordRange, RepairOutcome,
    ShareCopy, Status, TransferPart,
};
use crate::parcel::Parcel;
use crate::peer::{Transfer, TransferPurpose};
use crate::record::RecordId;
use crate::storage::{Storage, StorageError};
use crate::stream::{BranchId, Marks};

/// Size after which an answer ends: an eighth of the default mailbox quota.
const WINDOW_BYTES: usize = 8 * 1024 * 1024;

/// Size of one part, unless a single record is larger. The padding of its last cell is under 2%.
const PART_BYTES: usize = MAX_BATCH_CELLS * FRAGMENT_BYTES;

/// What the confirmation of one part means.
pub(super) struct TransferStep {
    part: TransferPart,
    /// The transfer after this part.
    remainder: Transfer,
    /// The last record in the part, and the branch that it was read from.
    last_record: Option<(BranchId, RecordId)>,
}

/// The records of a part, all from one range.
#[derive(Default)]
struct PartContent {
    records: Vec<RecordCopy>,
    payloads: Vec<Bytes>,
    size_bytes: usize,
    last_record: Option<(BranchId, RecordId)>,
}

impl Transfer {
    pub fn new(nonce: u64, purpose: TransferPurpose, ranges: VecDeque<RecordRange>) -> Self {
        Self {
            nonce,
            purpose,
            ranges,
            next_index: 0,
            sent_bytes: 0,
            outcome: RepairOutcome::Complete,
        }
    }
}

impl<S: Storage> Device<S> {
    /// Takes the repair request from the peer's newest status, and what it says about this device's.
    pub(super) fn apply_repair_state(&mut self, sender: DeviceId, status: &Status) {
        let repair = &mut self.state.get_peer_mut(sender).repair;
        // The answer was uploaded before this status, so parts that have not arrived are lost.
        repair
            .request
            .take_if(|open| status.answered_nonce == Some(open.request.nonce));

        let request = status
            .repair_request
            .as_ref()
            .filter(|request| request.ranges.len() <= MAX_REPAIR_RANGES);
        let nonce = request.map(|request| request.nonce);
        // The peer is online, so it also fetches what a redeposit was to bring.
        repair
            .transfer
            .take_if(|transfer| Some(transfer.nonce) != nonce);
        if let Some(request) =
            request.filter(|_| repair.transfer.is_none() && repair.answered_nonce != nonce)
        {
            let purpose = TransferPurpose::Repair {
                accepted_headers: request.accepted_headers,
            };
            repair.transfer = Some(Transfer::new(
                request.nonce,
                purpose,
                request.ranges.clone(),
            ));
        }
    }

    /// Queues the next parts of the stored transfer, about one batch ahead of what is in flight.
    pub(super) fn fill_transfer(
        &mut self,
        peer_id: DeviceId,
        lane: &mut Lane,
    ) -> Result<(), StorageError> {
        let stored = self.state.peers[&peer_id].repair.transfer.as_ref();
        let expected_part = stored.map(|transfer| (transfer.nonce, transfer.next_index));
        if lane
            .transfer
            .iterate_tokens()
            .next()
            .is_some_and(|step| Some((step.part.nonce, step.part.index)) != expected_part)
        {
            lane.transfer = Default::default();
        }
        while lane.transfer.has_room() {
            let transfer = match (
                lane.transfer.iterate_tokens().next_back(),
                &self.state.peers[&peer_id].repair.transfer,
            ) {
                (Some(step), _) if step.part.outcome.is_none() => step.remainder.clone(),
                (None, Some(stored)) => stored.clone(),
                _ => break,
            };
            let (parcel, step) = self.build_part(peer_id, transfer)?;
            // An earlier process may have uploaded most of a large record.
            lane.transfer.should_probe |= parcel.keys.cell_count > 8 * MAX_BATCH_CELLS;
            #[cfg(feature = "simulation")]
            self.simulation.trace_parcel(
                &parcel.keys,
                &self.get_mailbox_of(peer_id).1,
                step.last_record.map(|(_, id)| id),
            );
            lane.transfer.push_parcel(parcel, step, 0);
        }
        Ok(())
    }

    pub(super) fn record_transfer_progress(
        &mut self,
        peer_id: DeviceId,
        lane: &mut Lane,
    ) -> Result<(), StorageError> {
        while let Some((
            parcel,
            TransferStep {
                part,
                remainder,
                last_record,
            },
        )) = lane.transfer.pop_confirmed()
        {
            let is_redeposit = remainder.purpose == TransferPurpose::Redeposit;
            if is_redeposit {
                let key = Key::new(Table::Redeposit)
                    .with_device(peer_id)
                    .with_integer(part.nonce);
                self.database
                    .put(key.with_integer(part.index.into()), &parcel.keys)?;
                self.state.get_peer_mut(peer_id).custody.has_redeposit = true;
                if let Some((branch_id, record_id)) = last_record {
                    self.raise_marks(
                        branch_id,
                        peer_id,
                        Marks {
                            redeposited: record_id.position.seq,
                            ..Marks::default()
                        },
                    );
                }
                self.schedule_review();
            }
            let repair = &mut self.state.get_peer_mut(peer_id).repair;
            if repair
                .transfer
                .take_if(|stored| (stored.nonce, stored.next_index) == (part.nonce, part.index))
                .is_some()
            {
                match part.outcome {
                    None => repair.transfer = Some(remainder),
                    Some(_) if !is_redeposit => repair.answered_nonce = Some(part.nonce),
                    Some(_) => {}
                }
            }
        }
        Ok(())
    }

    fn build_part(
        &mut self,
        peer_id: DeviceId,
        mut transfer: Transfer,
    ) -> Result<(Parcel, TransferStep), StorageError> {
        let mut content = PartContent::default();
        while content.records.is_empty()
            && let Some(mut range) = transfer.ranges.pop_front()
        {
            if !self.pack_range(peer_id, &mut transfer, &mut range, &mut content)? {
                transfer.ranges.push_front(range);
            }
        }
        transfer.sent_bytes += content.size_bytes;
        let is_window_full =
            transfer.purpose != TransferPurpose::Redeposit && transfer.sent_bytes >= WINDOW_BYTES;
        let outcome = if transfer.ranges.is_empty() {
            Some(transfer.outcome)
        } else {
            (is_window_full || self.state.peers[&peer_id].outbox.is_under_pressure)
                .then_some(RepairOutcome::Truncated)
        };
        let part = TransferPart {
            nonce: transfer.nonce,
            index: transfer.next_index,
            outcome,
        };
        transfer.next_index += 1;

        // The signatures in the batch cover the blobs, so it determines the whole message. The same
        // part gets the same cell IDs after a restart, and its upload resumes.
        let batch = codec::encode(&RecordBatch {
            part: Some(part),
            records: content.records,
        });
        let secret = self.identity.derive_secret("transfer secret", &batch);
        let segments = [batch.into()].into_iter().chain(content.payloads).collect();
        let step = TransferStep {
            part,
            remainder: transfer,
            last_record: content.last_record,
        };
        Ok((Parcel::new(MessageKind::Records, secret, segments), step))
    }

    /// Moves records from `range` into `content`. Returns whether this device has no more of them.
    fn pack_range(
        &mut self,
        peer_id: DeviceId,
        transfer: &mut Transfer,
        range: &mut RecordRange,
        content: &mut PartContent,
    ) -> Result<bool, StorageError> {
        let author = range.author;
        let stream = self.state.get_stream_mut(author);
        // Without the last record, the longest branch may still have the first ones.
        let last_index = stream.find_branch(&mut self.database, range.last)?;
        let index = last_index.unwrap_or_else(|| stream.find_longest_branch());
        let branch_id = BranchId { author, index };
        let mut through_seq = range.last.seq.min(stream.branches[index].head.seq);
        if stream.branches[index].head.seq < range.last.seq {
            self.state.get_peer_mut(peer_id).repair.is_left_short = true;
        }
        if branch_id == self.get_own_branch_id() && through_seq > self.get_outbox_seq(peer_id) {
            through_seq = self.get_outbox_seq(peer_id);
            transfer.outcome = transfer.outcome.max(RepairOutcome::Uploading);
        }

        let mut reader = BranchReader::new(author, index, range.after_seq, through_seq);
        while let Some(record) =
            reader.read_next(&self.state.streams[&author], &mut self.database)?
        {
            if !self.pack_record(peer_id, transfer, branch_id, &record, content)? {
                return Ok(false);
            }
            range.after_seq = record.id.position.seq;
        }
        if last_index.is_some() {
            return Ok(true);
        }

        // The peer may have the records that this device lacks, or may skip them too.
        let mut orphans = self.state.streams[&author].scan_orphans(range.after_seq);
        while let Some((_, orphan)) = orphans.read_next(&mut self.database)?
            && orphan.id.position.seq <= range.last.seq
        {
            if self.state.streams[&author].is_valid_orphan(&orphan) {
                if !self.pack_record(peer_id, transfer, branch_id, &orphan, content)? {
                    return Ok(false);
                }
                range.after_seq = orphan.id.position.seq;
            }
        }
        Ok(true)
    }

    /// Adds `record` to `content`, unless it is pruned and `transfer` needs its blob. Returns false
    /// if `content` is full.
    fn pack_record(
        &mut self,
        peer_id: DeviceId,
        transfer: &mut Transfer,
        branch_id: BranchId,
        record: &StoredRecord,
        content: &mut PartContent,
    ) -> Result<bool, StorageError> {
        let needs_payload = match transfer.purpose {
            TransferPurpose::Repair { accepted_headers } => match accepted_headers {
                AcceptedHeaders::None => true,
                AcceptedHeaders::Unacknowledged => {
                    let marks = self.state.get_branch(branch_id).get_marks(peer_id);
                    record.id.position.seq <= marks.acknowledged
                }
                AcceptedHeaders::All => false,
            },
            TransferPurpose::Redeposit => false,
        };
        if needs_payload && !record.has_payload() {
            transfer.outcome = transfer.outcome.max(RepairOutcome::Pruned);
            // Below a fork the range starts among records that the peer has, so later ones may be
            // all that it lacks.
            return Ok(true);
        }
        let copy = RecordCopy {
            header: record.header,
            payload: record.get_payload_copy(),
            share: self
                .get_share_for(record, peer_id)
                .map(ShareCopy::Forwarded),
        };
        let payload_bytes = if record.has_payload() {
            record.header.payload_bytes as usize
        } else {
            0
        };
        let size_bytes = codec::get_encoded_size(&copy) + payload_bytes;
        if !content.records.is_empty() && content.size_bytes + size_bytes > PART_BYTES {
            return Ok(false);
        }
        if record.has_payload() {
            content.payloads.push(
                self.database
                    .get_required_bytes(record.get_key(Table::Payload))?,
            );
        }
        content.records.push(copy);
        content.size_bytes += size_bytes;
        content.last_record = Some((branch_id, record.id));
        Ok(true)
    }
}
