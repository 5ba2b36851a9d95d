//! The outbox: the device's own records, and the upload of one copy for each recipient.
//!
//! The outbox is the own stream itself. For each recipient, one sequence number says how far its
//! copies are confirmed, and a refusal for one recipient holds up no other.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use sorrel_wire::codec;

use super::Device;
use super::lanes::Lane;
use crate::database::Table;
use crate::envelope::MessageKind;
use crate::history::StoredRecord;
use crate::identity::{DeviceId, Secret};
use crate::message::{PayloadCopy, RecordBatch, RecordCopy, ShareCopy};
use crate::parcel::{Parcel, ParcelKeys};
use crate::record::RecordHeader;
use crate::shares::Dealer;
use crate::storage::{Storage, StorageError};

/// Size from which a blob that another lane has loaded is worth searching for.
const SHARED_PAYLOAD_BYTES: u32 = 64 * 1024;

/// The progress within a blob is stored in steps of this size, because each costs an fsync. After a
/// restart, probes find the remaining cells that are stored.
const PROGRESS_STEP_CELLS: usize = 1024;

pub(super) struct OutboxToken {
    seq: u64,
    payload: Bytes,
}

/// The own records that were loaded in this commit, for the next recipient.
#[derive(Default)]
pub(super) struct OutboxCache(BTreeMap<u64, LoadedRecord>);

struct LoadedRecord {
    record: StoredRecord,
    payload: Option<Bytes>,
    dealer: Dealer,
}

impl<S: Storage> Device<S> {
    pub(super) fn get_own_head_seq(&self) -> u64 {
        self.state.get_branch(self.get_own_branch_id()).head.seq
    }

    /// Returns the own record through which `peer_id` needs no further upload.
    ///
    /// Custodians may release past a copy that the relay has refused. That copy is still uploaded,
    /// because a blob is sent only once the relay has confirmed it.
    pub(super) fn get_outbox_seq(&self, peer_id: DeviceId) -> u64 {
        let marks = self.get_own_marks(peer_id);
        let released_seq = marks.released.min(self.state.core.sent_seq);
        let confirmed_seq = self.state.peers[&peer_id].outbox.confirmed_seq;
        marks.acknowledged.max(released_seq).max(confirmed_seq)
    }

    /// Returns the own record through which `peer_id` owes no acknowledgment.
    pub(super) fn get_delivered_seq(&self, peer_id: DeviceId) -> u64 {
        self.get_own_marks(peer_id)
            .acknowledged
            .max(self.state.peers[&peer_id].outbox.owed_after_seq)
    }

    /// Queues the next copies for `peer_id`, about one batch ahead of what is in flight.
    pub(super) fn fill_outbox(
        &mut self,
        peer_id: DeviceId,
        lane: &mut Lane,
        cache: &mut OutboxCache,
    ) -> Result<(), StorageError> {
        let outbox_seq = self.get_outbox_seq(peer_id);
        // An acknowledgment, a release, a loss or another process has moved the starting point.
        if lane
            .outbox
            .iterate_tokens()
            .next()
            .is_some_and(|token| token.seq != outbox_seq + 1)
        {
            let last_token = lane.outbox.iterate_tokens().next_back();
            lane.discarded_seq = lane
                .discarded_seq
                .max(last_token.map_or(0, |token| token.seq));
            // A discarded copy may have carried the acknowledgment.
            self.schedule_ack(peer_id);
            lane.outbox = Default::default();
            self.record_outbox_progress(peer_id, lane);
        }
        let queued_seq = lane
            .outbox
            .iterate_tokens()
            .next_back()
            .map_or(outbox_seq, |token| token.seq);
        let head_seq = self.get_own_head_seq();
        for seq in queued_seq + 1..=head_seq {
            if !lane.outbox.has_room() {
                break;
            }
            let LoadedRecord {
                record,
                payload,
                dealer,
            } = self.load_own_record(seq, cache)?;
            let is_history = seq <= self.state.peers[&peer_id].outbox.owed_after_seq;
            if payload.is_none() && !is_history {
                // A restored device got this record back without its blob, which all members had.
                if !lane.outbox.is_empty() {
                    break;
                }
                self.state.get_peer_mut(peer_id).outbox.confirmed_seq = seq;
                continue;
            }
            let payload = payload.clone().unwrap_or_default();
            let batch = encode_original(
                record.header,
                record.get_payload_copy(),
                dealer.derive_share(peer_id).value,
            );
            let mut parcel = Parcel::new(
                MessageKind::Records,
                dealer.get_secret(),
                vec![batch.into(), payload.clone()],
            );
            #[cfg(feature = "simulation")]
            self.simulation.trace_parcel(
                &parcel.keys,
                &self.get_mailbox_of(peer_id).1,
                Some(record.id),
            );

            // The relay keeps the first version of a cell, so a replay's report may never arrive.
            let is_replay = seq <= self.seq_at_open.max(self.state.core.sent_seq);
            lane.outbox.should_probe |= is_replay && lane.outbox.is_empty();
            // A report takes time in proportion to the group, and the recipient keeps only the last.
            let has_acknowledged = (seq == queued_seq + 1 || seq == head_seq)
                && self.attach_report(peer_id, record.header.parent, &mut parcel);
            let peer = self.state.get_peer_mut(peer_id);
            if has_acknowledged && !is_replay && seq > lane.discarded_seq {
                peer.exchange.ack_due = None;
            }
            let partial_upload = peer
                .outbox
                .partial_upload
                .filter(|&(partial_seq, _)| partial_seq == seq);
            let confirmed_cells = partial_upload.map_or(0, |(_, cell_count)| cell_count);
            lane.outbox
                .push_parcel(parcel, OutboxToken { seq, payload }, confirmed_cells);
        }
        Ok(())
    }

    /// Stores what the lane's upload has achieved. A crash before this commits repeats an upload.
    pub(super) fn record_outbox_progress(&mut self, peer_id: DeviceId, lane: &mut Lane) {
        while let Some((_, token)) = lane.outbox.pop_confirmed() {
            if token.seq == self.get_outbox_seq(peer_id) + 1 {
                let peer = self.state.get_peer_mut(peer_id);
                peer.outbox.confirmed_seq = token.seq;
                peer.link.renew_lease(self.timers.now);
            }
        }
        let first_seq = lane.outbox.iterate_tokens().next().map(|token| token.seq);
        let outbox = &mut self.state.get_peer_mut(peer_id).outbox;
        let cell_count = lane.outbox.count_confirmed_cells();
        let stored_count = cell_count - cell_count % PROGRESS_STEP_CELLS;
        outbox.partial_upload = first_seq.zip((stored_count > 0).then_some(stored_count));
        outbox.refusal = lane.outbox.refusal;
    }

    /// Returns the keys of the original copies of `record`, if this device knows its custody secret.
    pub(super) fn derive_original_keys(&self, record: StoredRecord) -> Option<ParcelKeys> {
        let secret = match record.id.author == self.identity.device_id {
            true => Dealer::new(&self.identity, record.id.position.hash).get_secret(),
            false => record.secret?,
        };
        let batch_bytes = encode_original(
            record.header,
            PayloadCopy::Attached([0; 16]),
            Secret([0; 32]),
        )
        .len();
        Some(ParcelKeys::new(
            secret,
            batch_bytes + record.header.payload_bytes as usize,
        ))
    }

    fn load_own_record<'cache>(
        &mut self,
        seq: u64,
        cache: &'cache mut OutboxCache,
    ) -> Result<&'cache LoadedRecord, StorageError> {
        let entry = match cache.0.entry(seq) {
            Entry::Occupied(entry) => return Ok(entry.into_mut()),
            Entry::Vacant(entry) => entry,
        };
        let record =
            self.state.streams[&self.identity.device_id].read_record(&mut self.database, 0, seq)?;
        let mut payload = None;
        if record.header.payload_bytes >= SHARED_PAYLOAD_BYTES {
            let mut tokens = self
                .lanes
                .values()
                .flat_map(|lane| lane.outbox.iterate_tokens());
            payload = tokens
                .find(|token| token.seq == seq)
                .map(|token| token.payload.clone());
        }
        if payload.is_none() && record.has_payload() {
            payload = Some(
                self.database
                    .get_required_bytes(record.get_key(Table::Payload))?,
            );
        }
        let dealer = Dealer::new(&self.identity, record.id.position.hash);
        Ok(entry.insert(LoadedRecord {
            record,
            payload,
            dealer,
        }))
    }
}

/// Encodes the start of an original copy. Its length is the same for every recipient.
pub(super) fn encode_original(
    header: RecordHeader,
    payload: PayloadCopy,
    share_value: Secret,
) -> Vec<u8> {
    let share = Some(ShareCopy::Own(share_value));
    let records = vec![RecordCopy {
        header,
        payload,
        share,
    }];
    codec::encode(&RecordBatch {
        part: None,
        records,
    })
}
