//! Tells the [`PeerTable`](crate::peers::peer_table::PeerTable) which answers are due, and acts on the probes.

use sorrel_wire::CellId;

use super::Components;
use crate::base::identity::DeviceId;
use crate::base::shares::Dealer;
use crate::base::storage::StorageResult;
use crate::delivery::outbox::derive_original_keys;
use crate::history::StoredRecord;
use crate::roster::group::Group;
use crate::transport::context::Context;
use crate::transport::session::Address;

impl Components {
    pub(super) fn update_probe_timers(&mut self, group: &Group, context: &mut Context) {
        for peer_id in group.iterate_peer_ids() {
            let is_answer_due =
                self.awaits_status(peer_id, group) || self.awaits_acknowledgment(peer_id);
            self.peers
                .update_probe_timer(peer_id, is_answer_due, context);
        }
    }

    /// All mailboxes are drained, so no answer is unread.
    pub(super) fn probe_peers(&mut self, group: &Group, context: &mut Context) -> StorageResult {
        for peer_id in group.iterate_peer_ids() {
            if !self.probes.is_probe_due(peer_id, &context.timers)
                || self.exchange.is_busy(peer_id, &context.timers)
            {
                continue;
            }
            let awaits_status = self.awaits_status(peer_id, group);
            let status_cell = self
                .exchange
                .find_unseen_cell(peer_id, group)
                .filter(|_| awaits_status);
            if awaits_status || self.awaits_acknowledgment(peer_id) {
                let record_cells = self.list_record_cells(peer_id, group, context)?;
                self.probes
                    .start_probe(peer_id, status_cell, record_cells, group);
            }
        }
        for result in self.probes.poll_probes(group, &mut self.peers, context) {
            let peer_id = result.peer_id;
            if result.needs_poll || self.awaits_status(peer_id, group) && !result.has_unread_status
            {
                self.exchange.poll(peer_id, &mut context.timers);
                // Its last full status may have preceded the loss.
                if self.completeness.awaits_answer(peer_id, group, &self.peers) {
                    self.exchange
                        .schedule_full_status(peer_id, &mut context.timers);
                }
            }
            if result.has_lost_cells {
                match result.may_have_acks {
                    true => self.outbox.rewind_once(peer_id, &self.history),
                    false => self.outbox.rewind(peer_id),
                }
                self.evictions.forget_spared(peer_id);
                Self::schedule_plan(context);
                self.exchange
                    .request_full_status(peer_id, &mut context.timers);
            }
            // A peer that is awake acks its redeposits.
            let heard_at = self.peers.get_heard_at(peer_id);
            if heard_at + context.timing.get_poll_timeout() <= context.timers.get_now() {
                self.transfers.request_sample(peer_id);
            }
            self.replay_log(peer_id, result.has_unknown_cell);
            self.start_early_replay();
            self.request_fork_check(group);
            // A device that no member has answered may have claimed a lost slot.
            if !self.completeness.has_heads() {
                self.replay.request_fork_check();
            }
        }
        Ok(())
    }

    /// Makes redeposits cover the own copies that no member has acknowledged, because the relay has lost data
    /// in some shard. The custody plan covers the others.
    pub(super) fn inspect_exclusive_copies(&mut self) {
        for stream in self.outbox.get_streams() {
            let (id, history) = (stream.get_branch_id(), &self.history);
            let peer_ids = self.peers.iterate_peer_ids();
            let seqs = peer_ids.map(|peer_id| history.get_watermarks(id, peer_id).acknowledged);
            let after_seq = seqs.max().unwrap_or(0);
            for owner_id in self.peers.iterate_peer_ids() {
                // The upload of the next copy may resume after lost cells.
                let through_seq = (stream.get_uploaded_seq(owner_id, history) + 1)
                    .min(stream.get_head_seq(history));
                if after_seq < through_seq {
                    (self.evictions).start_sampled_redeposit(owner_id, id, after_seq..through_seq);
                }
            }
        }
    }

    /// Repeats the claims and seals that `peer_id` needs, if it may not know the current epoch.
    fn replay_log(&mut self, peer_id: DeviceId, has_loss: bool) {
        if self
            .get_group()
            .is_some_and(|group| self.peers.is_behind(peer_id, group))
        {
            let epoch = self.peers.get_undrained_epoch(peer_id);
            self.replay.start(peer_id, epoch, has_loss, &self.roster);
        }
    }

    fn awaits_status(&self, peer_id: DeviceId, group: &Group) -> bool {
        self.exchange.is_polled(peer_id)
            || self.peers.is_behind(peer_id, group)
            || self.completeness.awaits_answer(peer_id, group, &self.peers)
            || self.completeness.awaits_recovery_of(peer_id, &self.peers)
            || self.links.is_exchanging(peer_id)
            || self.repair.awaits_answer(peer_id)
            || self.shares.get_request(peer_id).is_some()
            || self.is_evicted(peer_id)
    }

    /// Returns whether only a status tells `peer_id` of some own records.
    fn is_evicted(&self, peer_id: DeviceId) -> bool {
        let id = self.outbox.get_current_stream().get_branch_id();
        self.history.get_watermarks(id, peer_id).is_evicted()
    }

    fn awaits_acknowledgment(&self, peer_id: DeviceId) -> bool {
        let is_refused = self.outbox.get_stored_refusal(peer_id).is_some();
        is_refused
            || self.outbox.get_streams().iter().any(|stream| {
                let settled_seq = self
                    .history
                    .get_watermarks(stream.get_branch_id(), peer_id)
                    .get_settled_seq();
                settled_seq < stream.get_uploaded_seq(peer_id, &self.history)
            })
    }

    /// Lists a cell of the first and of the last unacknowledged copy in the peer's current mailbox. It
    /// omits the records of a redeposit, whose copies a rewind of the outbox would duplicate.
    fn list_record_cells(
        &self,
        peer_id: DeviceId,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult<Vec<CellId>> {
        let (stream, mut cell_ids) = (self.outbox.get_current_stream(), Vec::new());
        let redeposit = self
            .evictions
            .get_redeposit(peer_id, stream.get_branch_id());
        let min_seq = redeposit.map_or(0, |redeposit| redeposit.through_seq) + 1;
        let range = (stream.find_stored_range(peer_id, &self.history))
            .filter(|&[_, last_seq]| min_seq <= last_seq);
        for seq in range.into_iter().flatten().map(|seq| seq.max(min_seq)) {
            let record = self
                .history
                .get_stream_of(stream.get_branch_id())
                .read_record(0, seq, &mut context.database)?;
            if !record.is_erased() {
                cell_ids.push(self.derive_first_cell_id(&record, group.get_address(peer_id)));
            }
        }
        cell_ids.dedup();
        Ok(cell_ids)
    }

    fn derive_first_cell_id(&self, record: &StoredRecord, address: &Address) -> CellId {
        let dealer = Dealer::new(self.identities.get_current(), record.id.position.hash);
        derive_original_keys(record, &self.history, dealer.get_secret()).derive_cell_id(0, address)
    }
}
