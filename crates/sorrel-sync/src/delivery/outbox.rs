//! The outbox: the device's own records, and the upload of one copy for each recipient.
//!
//! The outbox is the own stream itself, and those of earlier identities. For each recipient, one
//! sequence number says how far its copies are confirmed, and a refusal for one holds up no other.

mod deletion_check;
mod leases;
mod recipients;
mod skipped_copies;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sorrel_wire::mailbox::RefusalReason;

use self::leases::UploadLeases;
pub(crate) use self::skipped_copies::SkippedCopies;
use self::uploads::PeerUpload;

use self::deletion_check::DeletionCheck;
pub(crate) use self::uploads::{OutboxInputs, derive_original_keys};
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identity::DeviceId;
use crate::base::record::BlobId;
use crate::base::storage::StorageResult;
use crate::history::{BranchId, History, Watermarks};
use crate::mailbox::reader::{Reader, Ticket};
use crate::peers::holders::{Holders, Seqs, find_run_end};
use crate::roster::Roster;
use crate::roster::group::Group;

/// How far one of the device's own blobs has come.
#[macro_rules_attribute::macro_rules_derive(export_definition!)]
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum BlobState {
    /// It is in the outbox.
    Queued,
    /// Every recipient's copy of it and of all its predecessors is confirmed by the relay or
    /// acknowledged.
    Sent,
    /// Every member has acknowledged it. It is `Sent` again while a new member has not.
    Delivered,
}

#[derive(Default)]
pub(crate) struct Outbox {
    stored: Cached<StoredOutbox>,
    /// The recipients whose upload [has probed](crate::transport::upload::UploadProgress::has_probed).
    probed_peer_ids: Cached<BTreeSet<DeviceId>>,
    /// By recipient and own stream: the last record whose copy [`Self::rewind_once`] has repeated.
    rewound_seqs: Cached<BTreeMap<DeviceId, Vec<u64>>>,
    history_seqs: Cached<BTreeMap<DeviceId, HistorySeqs>>,
    skipped_copies: Cached<SkippedCopies>,
    /// Those of this commit, by recipient.
    new_skips: Vec<(DeviceId, BlobId)>,
    uploads: BTreeMap<DeviceId, PeerUpload>,
    leases: UploadLeases,

    /// In a group of one: the token that makes these heads `sent`.
    sole_ticket: Option<(Ticket, Vec<u64>)>,
    deletion_check: DeletionCheck,
    /// The first record that this process has signed. Another may have uploaded the earlier ones.
    first_own_id: Option<BlobId>,
    /// The last record that this process has signed.
    last_own_id: Option<BlobId>,
    /// The last [`Self::send_copies`] has stopped at a blob that is too large for this process.
    has_deferred: bool,
    /// The last [`Self::send_copies`] has found nothing to upload.
    was_idle: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredOutbox {
    /// One per identity, oldest first.
    streams: Vec<OwnStream>,
    refusals: BTreeMap<DeviceId, RefusalReason>,
    /// A blob whose upload is under way in this epoch, and its confirmed cells.
    partial_uploads: BTreeMap<DeviceId, (BlobId, usize)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OwnStream {
    pub sender: DeviceId,
    /// The head at which an earlier identity has stopped. Its original may continue the branch.
    final_seq: Option<u64>,
    pub sent_seq: u64,
    /// The blobs through here have been `delivered` at some time.
    pub delivered_seq: u64,
    /// Has every peer.
    cursors: BTreeMap<DeviceId, Cursor>,
}

/// The own blobs that were `sent` before a recipient joined.
#[derive(Serialize, Deserialize)]
pub(crate) struct HistorySeqs {
    /// By own stream.
    last_seqs: Vec<u64>,
    /// Their upload has ended at pressure.
    is_deferred: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Cursor {
    /// The relay has confirmed the copies through here, except for skipped history.
    confirmed_seq: u64,
    /// The copies through here went to earlier epochs, or may be skipped history.
    earlier_seq: u64,
}

impl Outbox {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.probed_peer_ids
            .transfer_state(database, Singleton::ProbedPeers, direction)?;
        self.rewound_seqs
            .transfer_state(database, Singleton::RewoundSeqs, direction)?;
        self.history_seqs
            .transfer_state(database, Singleton::HistorySeqs, direction)?;
        (self.skipped_copies).transfer_state(database, Singleton::SkippedCopies, direction)?;
        self.stored
            .transfer_state(database, Singleton::Outbox, direction)
    }

    /// Ends the current stream, and starts that of a new identity.
    pub fn start_stream(&mut self, sender: DeviceId, history: &History) {
        if let Some(stream) = self.stored.streams.last_mut() {
            stream.final_seq = Some(stream.get_head_seq(history));
        }
        self.stored.streams.push(OwnStream {
            sender,
            final_seq: None,
            sent_seq: 0,
            delivered_seq: 0,
            cursors: BTreeMap::new(),
        });

        self.first_own_id = None;
    }

    /// Starts the stream of a device of version 1, with the confirmed copies of each peer.
    pub fn import_stream(
        &mut self,
        sender: DeviceId,
        [sent_seq, delivered_seq]: [u64; 2],
        confirmed_seqs: BTreeMap<DeviceId, u64>,
    ) {
        let cursors = confirmed_seqs.into_iter().map(|(peer_id, seq)| {
            (
                peer_id,
                Cursor {
                    confirmed_seq: seq,
                    earlier_seq: seq,
                },
            )
        });
        self.stored.streams.push(OwnStream {
            sender,
            final_seq: None,
            sent_seq,
            delivered_seq,
            cursors: cursors.collect(),
        });
    }

    pub fn get_streams(&self) -> &[OwnStream] {
        &self.stored.streams
    }

    pub fn get_current_stream(&self) -> &OwnStream {
        self.stored
            .streams
            .last()
            .expect("each identity has a stream")
    }

    /// Returns the stream whose blobs are on the branch `id`.
    pub fn find_stream(&self, id: BranchId) -> Option<&OwnStream> {
        self.stored
            .streams
            .iter()
            .find(|stream| stream.get_branch_id() == id)
    }

    /// Returns the last own record, under any ID.
    pub fn find_last_blob(&self, history: &History) -> Option<BlobId> {
        let ids = self.stored.streams.iter().rev().map(|stream| BlobId {
            sender: stream.sender,
            seq: stream.get_head_seq(history),
        });
        ids.into_iter().find(|id| id.seq > 0)
    }

    /// Returns whether the own record `id` and those of earlier IDs are `sent`.
    pub fn is_sent_through(&self, id: BlobId, history: &History) -> bool {
        let mut streams = self.stored.streams.iter();
        let first_open = streams.find(|stream| {
            stream.sender == id.sender || stream.sent_seq < stream.get_head_seq(history)
        });
        first_open.is_some_and(|stream| stream.sender == id.sender && id.seq <= stream.sent_seq)
    }

    pub fn record_send(&mut self, id: BlobId) {
        self.first_own_id.get_or_insert(id);
        self.last_own_id = Some(id);
    }

    /// Returns the last refusal of a copy for `peer_id`, in any process.
    pub fn get_stored_refusal(&self, peer_id: DeviceId) -> Option<RefusalReason> {
        self.stored.refusals.get(&peer_id).copied()
    }

    /// Returns the blob whose upload to `peer_id` is under way, and its confirmed cells.
    pub fn get_partial_upload(&self, peer_id: DeviceId) -> Option<(BlobId, usize)> {
        self.stored.partial_uploads.get(&peer_id).copied()
    }

    /// Returns whether `peer_id` lacks history that its mailbox had no room for.
    pub fn has_deferred_history(&self, peer_id: DeviceId, history: &History) -> bool {
        let seqs = (self.history_seqs.get(&peer_id)).filter(|seqs| seqs.is_deferred);
        let last_seqs = seqs.into_iter().flat_map(|seqs| &seqs.last_seqs);
        (self.stored.streams.iter().zip(last_seqs)).any(|(stream, &seq)| {
            (history.get_watermarks(stream.get_branch_id(), peer_id)).acknowledged < seq
        })
    }

    /// Makes each new member a recipient of all that is not `sent`.
    ///
    /// It fetches earlier blobs from any holder. Those that only their author has are uploaded for it
    /// as well, so that it need not wait for the author's next connection. No holder knows of the new
    /// member yet. If one prunes before it does, the custody plan deposits those blobs.
    ///
    /// So are those that are still in another member's mailbox. Only the author can give the new member
    /// a share of its own, without which it cannot be the second holder in a release.
    ///
    /// Both [stop at pressure](Self::skip_remaining_history).
    pub fn enter_epoch(
        &mut self,
        (group, roster): (&Group, &Roster),
        holders: &Holders,
        history: &mut History,
    ) {
        self.probed_peer_ids.clear();
        self.rewound_seqs.clear();
        self.restart_skipped_copies(|peer_id| group.peers.contains_key(&peer_id));
        self.history_seqs
            .retain(|peer_id, _| group.peers.contains_key(peer_id));
        for peer_id in group.iterate_peer_ids() {
            let streams = &self.stored.streams;
            if !streams[0].cursors.contains_key(&peer_id) {
                let seqs = HistorySeqs {
                    last_seqs: streams.iter().map(|stream| stream.sent_seq).collect(),
                    is_deferred: false,
                };
                self.history_seqs.insert(peer_id, seqs);
            }
        }
        let stored = &mut *self.stored;
        stored.partial_uploads.clear();
        stored
            .refusals
            .retain(|peer_id, _| group.peers.contains_key(peer_id));
        for stream in &mut stored.streams {
            stream
                .cursors
                .retain(|peer_id, _| group.peers.contains_key(peer_id));
            let id = stream.get_branch_id();
            for (peer_id, member) in roster
                .iterate_members()
                .filter(|&(id, _)| id != group.own_id)
            {
                if !stream.cursors.contains_key(&peer_id)
                    && let Some(branch) = history.find_branch(id)
                {
                    // A copy has most of the history already.
                    let is_copy =
                        member.previous_id.is_some() || member.holder_id == group.own_holder_id;
                    let holder_ids = holders
                        .iterate_holder_ids()
                        .filter(|&id| !holders.is_handing_over(id));
                    let held = Seqs::from_iter(
                        holder_ids.flat_map(|holder_id| holders.list_held(history, id, holder_id)),
                    );
                    let start_seq = if is_copy {
                        u64::MAX
                    } else {
                        let earlier_ids = stream.cursors.keys().copied();
                        let settled_seq =
                            branch.find_least_watermark(earlier_ids, Watermarks::get_settled_seq);
                        find_run_end(&held, branch.pruned_seq)
                            .min(settled_seq.max(branch.pruned_seq))
                    };
                    history.raise_watermarks(
                        id,
                        peer_id,
                        Watermarks::from_released_here(start_seq.min(stream.sent_seq)),
                    );
                }
                let cursor = stream.cursors.entry(peer_id).or_default();
                cursor.earlier_seq = cursor.confirmed_seq;
            }
        }
    }

    /// Ends the upload of history to `peer_id`, whose mailbox is under pressure. The rest would leave no
    /// room for new blobs, and without a second holder none of it is released. That device requests it.
    fn skip_remaining_history(&mut self, peer_id: DeviceId, history: &History) {
        while let Some((index, seq)) = self.find_remaining_history(peer_id, history) {
            let cursor = Cursor {
                confirmed_seq: seq,
                earlier_seq: seq,
            };
            self.stored.streams[index].cursors.insert(peer_id, cursor);
            (self.history_seqs.entry(peer_id)).and_modify(|seqs| seqs.is_deferred = true);
        }
    }

    /// Returns the index of the first stream with history that is not uploaded for `peer_id`, and the
    /// last record of that history.
    fn find_remaining_history(&self, peer_id: DeviceId, history: &History) -> Option<(usize, u64)> {
        let mut seqs = (self.history_seqs.get(&peer_id)?.last_seqs.iter().copied()).enumerate();
        seqs.find(|&(index, seq)| {
            self.stored.streams[index].get_uploaded_seq(peer_id, history) < seq
        })
    }

    /// Makes the copies for `peer_id` that are not settled unconfirmed, because the relay has lost some.
    pub fn rewind(&mut self, peer_id: DeviceId) {
        self.restart_upload(peer_id);
        self.rewound_seqs.remove(&peer_id);
        self.stored.partial_uploads.remove(&peer_id);
        for stream in &mut self.stored.streams {
            stream.cursors.insert(peer_id, Cursor::default());
        }
    }

    /// Makes the copies of the records that are not `sent` unconfirmed, because their mailboxes may have had
    /// their final drain before the upload.
    pub fn rewind_unsent(&mut self) {
        for stream in &mut self.stored.streams {
            for cursor in stream.cursors.values_mut() {
                cursor.confirmed_seq = cursor.confirmed_seq.min(stream.sent_seq);
            }
        }
    }

    /// Like [`Self::rewind`], unless the copies that the last call has repeated are not settled yet.
    ///
    /// A probe cannot tell a lost cell from one that was acked long ago, by a peer that is still draining.
    /// Further repetitions would keep it from ever finishing. If they are lost again, it asks for them.
    pub fn rewind_once(&mut self, peer_id: DeviceId, history: &History) {
        let streams = &self.stored.streams;
        let is_unsettled = |(stream, &seq): (&OwnStream, &u64)| {
            history
                .get_watermarks(stream.get_branch_id(), peer_id)
                .get_settled_seq()
                < seq
        };
        let rewound_seqs = self.rewound_seqs.get(&peer_id).into_iter().flatten();
        if streams.iter().zip(rewound_seqs).any(is_unsettled) {
            return;
        }
        let partial_id = self
            .stored
            .partial_uploads
            .get(&peer_id)
            .map(|partial| partial.0);
        let seqs = Vec::from_iter(streams.iter().map(|stream| {
            let partial_id = partial_id.filter(|id| id.sender == stream.sender);
            (stream.get_uploaded_seq(peer_id, history)).max(partial_id.map_or(0, |id| id.seq))
        }));
        self.rewind(peer_id);
        self.rewound_seqs.insert(peer_id, seqs);
    }

    /// Advances `sent`. The epoch is usable and proven, and its tokens are checked.
    pub fn advance_sent(&mut self, group: &Group, history: &History, reader: &mut Reader) {
        let sole_seqs = group
            .peers
            .is_empty()
            .then(|| self.confirm_alone(history, reader));
        for index in 0..self.stored.streams.len() {
            let stream = &self.stored.streams[index];
            let uploaded_seqs = group
                .iterate_peer_ids()
                .map(|id| self.find_announced_seq(stream, id, history));
            let sole_seq = sole_seqs.as_ref().and_then(|seqs| seqs.get(index).copied());
            let sent_seq = uploaded_seqs.min().or(sole_seq).unwrap_or(0);
            if sent_seq > stream.sent_seq {
                self.stored.streams[index].sent_seq = sent_seq;
            }
        }
    }

    /// Advances `delivered`, up to `sent`. It needs no proof of the epoch: a member that this device does not know
    /// has joined after those blobs were `sent`.
    pub fn advance_delivered(&mut self, history: &History) {
        for index in 0..self.stored.streams.len() {
            let stream = &self.stored.streams[index];
            let delivered_seq = stream.find_acknowledged_seq(history).min(stream.sent_seq);
            if delivered_seq > stream.delivered_seq {
                self.stored.streams[index].delivered_seq = delivered_seq;
            }
        }
    }

    /// Returns the heads that a token has shown to be queued before any later epoch. A group of one
    /// uploads nothing, and would otherwise never learn that it is the backup of a larger one.
    fn confirm_alone(&mut self, history: &History, reader: &mut Reader) -> Vec<u64> {
        let confirmed = self
            .sole_ticket
            .take_if(|(ticket, _)| reader.is_confirmed(*ticket));
        let confirmed_seqs = confirmed.map(|(_, seqs)| seqs).unwrap_or_default();
        let streams = &self.stored.streams;
        let head_seqs = Vec::from_iter(streams.iter().map(|stream| stream.get_head_seq(history)));
        let has_queued = streams
            .iter()
            .zip(&head_seqs)
            .any(|(stream, &seq)| stream.sent_seq < seq);
        if self.sole_ticket.is_none() && has_queued && head_seqs != confirmed_seqs {
            self.sole_ticket = Some((reader.request_token(), head_seqs));
        }
        confirmed_seqs
    }
}

impl OwnStream {
    pub fn get_branch_id(&self) -> BranchId {
        BranchId::first(self.sender)
    }

    pub fn get_head_seq(&self, history: &History) -> u64 {
        self.final_seq
            .unwrap_or_else(|| history.get_head_seq(self.get_branch_id()))
    }

    pub fn get_confirmed_seq(&self, peer_id: DeviceId) -> u64 {
        (self.cursors.get(&peer_id)).map_or(0, |cursor| cursor.confirmed_seq)
    }

    /// Returns the record through which `peer_id` needs no further upload.
    ///
    /// Custodians may release past a copy that the relay has refused. That copy is still uploaded,
    /// because a blob is sent only once the relay has confirmed it.
    pub fn get_uploaded_seq(&self, peer_id: DeviceId, history: &History) -> u64 {
        let watermarks = history.get_watermarks(self.get_branch_id(), peer_id);
        let uploaded_seq = self
            .get_confirmed_seq(peer_id)
            .max(watermarks.acknowledged)
            .max(watermarks.released.min(self.sent_seq));
        uploaded_seq.min(self.get_head_seq(history))
    }

    /// Records that `peer_id` needs no upload of the records through `seq`, if it needs none through `after_seq`.
    fn confirm_copies(&mut self, peer_id: DeviceId, after_seq: u64, seq: u64, history: &History) {
        if (after_seq..seq).contains(&self.get_uploaded_seq(peer_id, history))
            && let Some(cursor) = self.cursors.get_mut(&peer_id)
        {
            cursor.confirmed_seq = seq;
        }
    }

    /// Returns the first and the last record whose copy should be in the current mailbox of `peer_id`.
    pub fn find_stored_range(&self, peer_id: DeviceId, history: &History) -> Option<[u64; 2]> {
        let cursor = self.cursors.get(&peer_id)?;
        let watermarks = history.get_watermarks(self.get_branch_id(), peer_id);
        let after_seq = watermarks.get_settled_seq().max(cursor.earlier_seq);
        (after_seq < cursor.confirmed_seq).then_some([after_seq + 1, cursor.confirmed_seq])
    }

    /// Returns the last record whose copy for `peer_id` went to an earlier epoch, or may be skipped history.
    pub fn get_earlier_seq(&self, peer_id: DeviceId) -> u64 {
        (self.cursors.get(&peer_id)).map_or(0, |cursor| cursor.earlier_seq)
    }

    pub fn get_state(&self, seq: u64, history: &History) -> BlobState {
        if seq > self.sent_seq {
            BlobState::Queued
        } else if seq > self.find_delivered_seq(history) {
            BlobState::Sent
        } else {
            BlobState::Delivered
        }
    }

    /// Returns the last blob that is `delivered` now. It never precedes the event, which after a removal waits
    /// until the next epoch is writable.
    pub fn find_delivered_seq(&self, history: &History) -> u64 {
        self.find_acknowledged_seq(history).min(self.delivered_seq)
    }

    /// Returns the last `sent` or queued record that every peer has acknowledged.
    fn find_acknowledged_seq(&self, history: &History) -> u64 {
        history
            .find_branch(self.get_branch_id())
            .map_or(0, |branch| {
                branch.find_least_watermark(self.cursors.keys().copied(), |watermarks| {
                    watermarks.acknowledged
                })
            })
    }
}
