//! What a device does about a peer that does not answer.
//!
//! While an answer is due, a slow timer probes the peer's mailbox. Cells that are still stored mean
//! that the peer is asleep, and nothing is sent. Otherwise the relay or the peer has lost something,
//! and it is sent again. Reconnecting does not probe.

use std::time::Duration;

use sorrel_wire::mailbox::{CellState, WriteOperation, WriteRequest};

use super::Device;
use super::control::{ControlQueue, ControlRequest, Effect};
use super::release::CellRange;
use crate::identity::DeviceId;
use crate::peer::{Peer, RosterNotice};
use crate::storage::{Storage, StorageError};
use crate::stream::Branch;
use crate::time::PeriodCounter;

/// Most status cells, and most record cells, in one probe. Successive probes cover the other records.
const MAX_PROBED_CELLS: usize = 512;

/// A peer that waits behind a gap answers every poll and acknowledges nothing. Its probe interval
/// grows by one step per this many probes, for at most [`MAX_STALLED_STEPS`]: to about 100 minutes.
const STALLED_PROBES_PER_STEP: u32 = 4;
const MAX_STALLED_STEPS: u32 = 3;

impl<S: Storage> Device<S> {
    /// Records that a cell from `peer_id` has arrived.
    pub(super) fn record_sign_of_life(&mut self, peer_id: DeviceId, is_data: bool) {
        let now = self.timers.now;
        let peer = self.state.get_peer_mut(peer_id);
        (peer.liveness.heard_at, peer.liveness.silent_since) = (now, None);
        peer.liveness.has_tried_home = false;
        if std::mem::take(&mut peer.liveness.probe_count) > 0 {
            peer.liveness.probe_due = None;
        }
        if let Some(open) = &mut peer.repair.request {
            open.silence = PeriodCounter::new(now);
            if is_data {
                open.progressed_at = now;
            }
        }
        if is_data {
            // Also for a duplicate or an incomplete record: the sender may have missed the last
            // acknowledgment, or be waiting for room in the mailbox.
            self.schedule_ack(peer_id);
        }
        if let Some(lane) = self.lanes.get_mut(&peer_id) {
            lane.retry_refused();
        }
    }

    /// Records that `peer_id` has acknowledged more own records.
    pub(super) fn record_ack_progress(&mut self, peer_id: DeviceId) {
        let roster_length = self.state.get_roster_length();
        let peer = self.state.get_peer_mut(peer_id);
        peer.custody.release_due = None;
        peer.liveness.stalled_probe_count = 0;
        if !peer.is_reply_pending(roster_length) {
            peer.liveness.probe_due = None;
        }
    }

    /// Starts or stops each peer's probe timer.
    pub(super) fn update_probe_timers(&mut self) {
        if !self.is_member() {
            return;
        }
        let (now, timing) = (self.timers.now, self.get_timing());
        let roster_length = self.state.get_roster_length();
        let own_branch = &self.state.streams[&self.identity.device_id].branches[0];
        for (&peer_id, peer) in
            (self.state.peers.iter_mut()).filter(|(_, peer)| peer.is_recipient())
        {
            let liveness = &peer.liveness;
            if is_answer_due(peer_id, peer, own_branch, roster_length) {
                if liveness.silent_since.is_none() || liveness.probe_due.is_none() {
                    let stalled_steps = liveness.stalled_probe_count / STALLED_PROBES_PER_STEP;
                    let step_count =
                        (liveness.probe_count).max(stalled_steps.min(MAX_STALLED_STEPS));
                    let delay = timing.draw_probe_delay(step_count, &mut self.rng);
                    peer.liveness.silent_since.get_or_insert(now);
                    (self.timers).wake_at(*peer.liveness.probe_due.get_or_insert(now + delay));
                }
            } else if liveness.probe_due.is_some() && peer.exchange.status_due.is_none() {
                (peer.liveness.silent_since, peer.liveness.probe_due) = (None, None);
            }
        }
    }

    /// Returns whether the probe timer has expired, and this commit is not about to stop it.
    pub(super) fn is_probe_due(&self, peer_id: DeviceId) -> bool {
        let (peer, roster_length) = (&self.state.peers[&peer_id], self.state.get_roster_length());
        let get_own_branch = || self.state.get_branch(self.get_own_branch_id());
        self.timers.has_expired(peer.liveness.probe_due)
            && (peer.exchange.status_due.is_some()
                || is_answer_due(peer_id, peer, get_own_branch(), roster_length))
    }

    pub(super) fn plan_probe(
        &mut self,
        peer_id: DeviceId,
        queue: &mut ControlQueue,
    ) -> Result<(), StorageError> {
        let (write_key, mailbox_id) = self.get_mailbox_of(peer_id);
        let peer = &self.state.peers[&peer_id];
        let is_reply_pending = peer.is_reply_pending(self.state.get_roster_length());
        let parcels = peer
            .exchange
            .stored_parcels
            .iter()
            .filter(|_| is_reply_pending);
        let status_keys = parcels.flat_map(|(_, keys)| keys.iterate_release_keys(&mailbox_id));
        let mut keys: Vec<_> = status_keys.take(MAX_PROBED_CELLS).collect();
        let status_cell_count = keys.len();

        let confirmed_seq = peer.outbox.confirmed_seq;
        let after_seq = self
            .get_own_marks(peer_id)
            .get_settled_seq()
            // A pruned record of the history has fewer cells than its header implies.
            .max(
                peer.outbox
                    .owed_after_seq
                    .min(self.state.get_branch(self.get_own_branch_id()).pruned_seq),
            )
            .max(peer.liveness.probed_seq % confirmed_seq.max(1));
        let mut range = CellRange::new(self.get_own_branch_id(), after_seq, confirmed_seq);
        self.collect_release_keys(
            &mut range,
            &mailbox_id,
            status_cell_count + MAX_PROBED_CELLS,
            &mut keys,
        )?;

        let liveness = &mut self.state.get_peer_mut(peer_id).liveness;
        liveness.probed_seq = range.get_started_seq().min(confirmed_seq);
        liveness.probe_count = liveness.probe_count.saturating_add(1);
        liveness.probe_due = None;
        if is_reply_pending && status_cell_count == 0 {
            self.schedule_status(peer_id, Duration::ZERO);
        } else if !keys.is_empty() {
            let cell_ids = keys
                .iter()
                .map(|key| key.derive_cell_id(&mailbox_id))
                .collect();
            let operation = WriteOperation::Probe { cell_ids };
            queue.push_request(ControlRequest {
                write: WriteRequest {
                    write_key,
                    operation,
                },
                effects: vec![Effect::Probed { status_cell_count }],
            });
        }
        Ok(())
    }

    pub(super) fn apply_probe_result(
        &mut self,
        peer_id: DeviceId,
        status_states: &[CellState],
        record_states: &[CellState],
    ) {
        let (now, timing) = (self.timers.now, self.get_timing());
        let roster_length = self.state.get_roster_length();
        let peer = self.state.get_peer_mut(peer_id);
        if record_states.contains(&CellState::Unknown) {
            // The upload starts again after the last settled record, and probes before it appends.
            (peer.outbox.confirmed_seq, peer.outbox.partial_upload) = (0, None);
            // The relay may have lost a status with a removal too.
            if peer.exchange.known_roster_length < roster_length {
                peer.exchange.roster_notice = RosterNotice::Unsent;
            }
        }
        let is_status_gone = status_states
            .iter()
            .any(|&state| state != CellState::Stored);
        let is_unread = !is_status_gone && !status_states.is_empty();
        // A device that was restored from before its move, and that knows no current member, can
        // only be reached at home.
        let is_long_silence = peer.mailbox.generation > 0
            && (peer.liveness.silent_since)
                .is_some_and(|time| now >= time + timing.get_poll_timeout())
            && !std::mem::replace(&mut peer.liveness.has_tried_home, true);
        // An unknown cell may have been acked by a peer that cannot decrypt it, and its tombstone has
        // expired. Uploading it again would then repeat forever.
        let is_record_gone = record_states
            .iter()
            .any(|&state| state != CellState::Stored);
        peer.liveness.stalled_probe_count += u32::from(is_record_gone);
        peer.exchange.is_introduction_due |=
            is_status_gone || is_long_silence || record_states.contains(&CellState::Unknown);
        peer.exchange.is_home_copy_due |= is_long_silence;
        // A removed record cell proves nothing, and appending it again would hit its tombstone. The
        // poll names the head, so a peer that lacks the record fetches it under fresh cell IDs.
        if is_status_gone || is_long_silence || is_record_gone && !is_unread {
            self.poll_peer(peer_id);
        }
    }
}

/// Returns whether `peer` owes a reply to a status, or an acknowledgment of `own_branch`.
fn is_answer_due(
    peer_id: DeviceId,
    peer: &Peer,
    own_branch: &Branch,
    roster_length: usize,
) -> bool {
    let attempted_seq = match peer.outbox.refusal {
        Some(_) => own_branch.head.seq,
        None => peer.outbox.confirmed_seq,
    };
    peer.is_reply_pending(roster_length)
        || own_branch.get_marks(peer_id).get_settled_seq() < attempted_seq
}
