//! Keeps a second holder for released records, and releases what holders have uploaded.

use std::ops::Range;

use super::{LaggingPeer, Planner, PlannerInputs};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::custody::Takeover;
use crate::history::{Branch, BranchId};
use crate::peers::holders::{Seqs, find_run_end};

impl Planner<'_> {
    /// Returns whether the author of the branch `id` may have released copies that it will never announce.
    pub(super) fn is_author_gone(&mut self, id: BranchId, takeover: Option<Takeover>) -> bool {
        let poll_timeout = self.context.timing.get_poll_timeout();
        let taken_over_at = takeover.and_then(|takeover| takeover.taken_over_at);
        !self.responsive_ids.contains(&id.author)
            && taken_over_at.is_some_and(|time| self.schedule_unless_due(time + poll_timeout))
    }

    /// Checks that the records which are missing from a member's mailbox have a second holder. The
    /// last holder deposits them again.
    pub(super) fn plan_holder_checks(
        &mut self,
        id: BranchId,
        branch: &Branch,
        is_author_gone: bool,
    ) -> StorageResult {
        let group = self.inputs.group;
        let (holders, history) = (self.inputs.holders, self.inputs.history);
        for owner_id in group
            .iterate_peer_ids()
            .filter(|&id| !holders.is_replaced(id))
        {
            let watermarks = branch.get_watermarks(owner_id);
            let after_seq = watermarks.acknowledged.max(branch.pruned_seq);
            let released_seq = match is_author_gone {
                true => branch.head.seq,
                false => {
                    (self.find_max_released_seq(id, owner_id, after_seq)?).max(watermarks.released)
                }
            };
            if released_seq <= after_seq {
                continue;
            }
            let mut kept = holders.list_kept(history, id, owner_id, |id| self.is_reliable(id));
            if !self.inputs.identities.contains_id(id.author) {
                kept.extend(self.inputs.evictions.list_spared(owner_id, id));
            }
            let holder_ids =
                Vec::from_iter(holders.iterate_keeper_ids(owner_id).filter(|&holder_id| {
                    self.is_reliable(holder_id)
                        && holders.may_hold_blob(history, id, released_seq, holder_id)
                }));
            self.check_holders(owner_id, &holder_ids);
            if let Some(span) = find_uncovered_span(&kept, after_seq..released_seq)
                && self.poll_owner(owner_id)
            {
                self.inputs.evictions.start_redeposit(owner_id, id, span);
            }
        }
        Ok(())
    }

    /// Deposits the records that wait behind a gap, if their author is gone and no reliable member has
    /// acknowledged them. That gap is not lost before the dormant member has answered.
    pub(super) fn plan_orphan_redeposits(&mut self) {
        let PlannerInputs {
            group,
            history,
            holders,
            ..
        } = self.inputs;
        self.inputs.evictions.adopt_orphan_redeposits(history);
        for stream in history
            .iterate_streams()
            .filter(|stream| stream.orphan_count > 0)
        {
            let claims = (stream.claims.iter()).filter(|claim| {
                claim.is_acknowledged && claim.position.seq >= stream.highest_orphan_seq
            });
            let holder_ids =
                Vec::from_iter(claims.map(|claim| claim.device_id).chain([stream.author]));
            if holder_ids
                .iter()
                .any(|&id| id == group.own_id || self.is_reliable(id))
            {
                continue;
            }
            for owner_id in group.iterate_peer_ids() {
                if !holder_ids.contains(&owner_id)
                    && !holders.is_replaced(owner_id)
                    && self.poll_owner(owner_id)
                    && self
                        .inputs
                        .evictions
                        .start_orphan_redeposit(owner_id, stream)
                {
                    self.inputs.transfers.discard_window(owner_id);
                }
            }
        }
    }

    /// Returns whether `owner_id` has left a poll unanswered, and so needs a redeposit.
    fn poll_owner(&mut self, owner_id: DeviceId) -> bool {
        let poll_timeout = self.context.timing.get_poll_timeout();
        // An owner that answers fetches the records by itself.
        let silent_since = self.inputs.peers.get_silent_since(owner_id);
        if self.schedule_unless_due(
            silent_since.unwrap_or(self.context.timers.get_now()) + poll_timeout,
        ) {
            return true;
        }
        if silent_since.is_none()
            && !self.inputs.exchange.is_polled(owner_id)
            && self.schedule_unless_due(self.inputs.peers.get_heard_at(owner_id) + poll_timeout)
        {
            self.inputs
                .exchange
                .request_full_status(owner_id, &mut self.context.timers);
        }
        false
    }

    /// Returns the last own record whose copy for `owner_id` anybody may have released, if that is above
    /// `after_seq`. The later ones need no inspection, so a pair has none.
    ///
    /// The `released` watermark misses the release of a prefix, an unconfirmed one, and one whose custodian is
    /// gone. But a third member's acknowledgment precedes each. Those of former members are not kept.
    fn find_max_released_seq(
        &mut self,
        id: BranchId,
        owner_id: DeviceId,
        after_seq: u64,
    ) -> StorageResult<u64> {
        let PlannerInputs {
            group,
            history,
            roster,
            outbox,
            ..
        } = self.inputs;
        let Some(stream) = outbox.find_stream(id) else {
            return Ok(0);
        };
        let uploaded_seq = stream.get_uploaded_seq(owner_id, history);
        // The original of this copy may have read the acknowledgments.
        if stream.sender != group.own_id {
            return Ok(uploaded_seq);
        }
        let peer_ids = group.iterate_peer_ids();
        let seqs = peer_ids.map(|peer_id| history.get_watermarks(id, peer_id).acknowledged);
        let mut seq = seqs.fold(after_seq, u64::max);
        let earlier_seq = stream.get_earlier_seq(owner_id);
        let end_epochs = (roster.iterate_listings()).filter_map(|(_, listing)| listing.end_epoch);
        if seq < earlier_seq
            && let Some(end_epoch) = end_epochs.max()
        {
            let database = &mut self.context.database;
            let record = (history.get_stream_of(id)).read_record(id.index, seq + 1, database)?;
            if record.get_first_upload_epoch() < end_epoch {
                seq = earlier_seq;
            }
        }
        Ok(seq.min(uploaded_seq))
    }

    /// Ends a release before the records of a redeposit, unless a reliable holder keeps `through_seq`. The
    /// pressure of that redeposit would otherwise evict the originals on which it relies.
    pub(super) fn limit_to_redeposit(
        &self,
        id: BranchId,
        through_seq: u64,
        owner_id: DeviceId,
    ) -> u64 {
        let inputs = &self.inputs;
        let redeposit = inputs.evictions.get_redeposit(owner_id, id);
        let limit = redeposit
            .map(|redeposit| redeposit.after_seq)
            .filter(|&seq| {
                seq < through_seq
                    && !(inputs.holders)
                        .list_kept(inputs.history, id, owner_id, |id| self.is_reliable(id))
                        .contains(&(through_seq - 1))
            });
        limit.unwrap_or(through_seq)
    }

    /// Deposits the blobs that only this device keeps, and that a member may have acknowledged with a
    /// loss report. That member does not wait for them, and this device is about to be wiped.
    pub(super) fn deposit_lost_blobs(&mut self, id: BranchId, branch: &Branch) {
        let (holders, history) = (self.inputs.holders, self.inputs.history);
        let owner_ids = self.inputs.group.iterate_peer_ids();
        for owner_id in owner_ids.filter(|&id| !holders.is_replaced(id)) {
            let acknowledged = branch.pruned_seq..branch.get_watermarks(owner_id).acknowledged;
            let mut safe = holders.list_surely_received(history, id, owner_id);
            safe.extend(holders.list_kept(history, id, owner_id, |id| self.is_reliable(id)));
            if let Some(lost) = find_uncovered_span(&safe, acknowledged) {
                (self.inputs.evictions).start_redeposit(owner_id, id, lost);
            }
        }
    }

    /// Polls one of `holder_ids` if none has been heard from for long, and all if it does not answer.
    fn check_holders(&mut self, owner_id: DeviceId, holder_ids: &[DeviceId]) {
        let (peers, timing) = (self.inputs.peers, self.context.timing);
        let Some(&latest_id) = holder_ids.iter().max_by_key(|&&id| peers.get_heard_at(id)) else {
            return;
        };
        if !self.schedule_unless_due(
            peers.get_heard_at(latest_id) + timing.get_holder_check_interval(holder_ids.len()),
        ) {
            return;
        }
        let silent_since = peers
            .get_silent_since(latest_id)
            .unwrap_or(self.context.timers.get_now());
        let has_timed_out = self.schedule_unless_due(silent_since + timing.get_poll_timeout());
        let polled_ids = if has_timed_out {
            holder_ids
        } else {
            &[latest_id]
        };
        let (exchange, timers) = (&mut self.inputs.exchange, &mut self.context.timers);
        // The owner too: it may have caught up and told only an author that is gone.
        for &peer_id in polled_ids.iter().chain([&owner_id]) {
            if !exchange.is_polled(peer_id) {
                exchange.poll(peer_id, timers);
                // Only a full answer makes a member the holder of another author's blobs.
                if peer_id == owner_id || has_timed_out {
                    exchange.schedule_full_status(peer_id, timers);
                }
                timers.start(Timer::CustodyPlan, timing.get_holder_timeout());
            }
        }
    }

    /// Ends the redeposits that their owner has read, and releases those that have a second holder.
    pub(super) fn release_redeposits(&mut self) {
        let (holders, history) = (self.inputs.holders, self.inputs.history);
        // Returns the record through which the owner has received a redeposit that follows `after_seq`.
        let find_received_seq = |owner_id, id, after_seq| {
            find_run_end(
                &holders.list_surely_received(history, id, owner_id),
                after_seq,
            )
        };
        let (responsive_ids, busy_ids) = (&self.responsive_ids, &self.busy_ids);
        let redeposits = self
            .inputs
            .evictions
            .take_redeposits(|owner_id, id, redeposit| {
                let is_reliable = |id| responsive_ids.contains(&id) && !holders.is_handing_over(id);
                let kept = holders.list_kept(history, id, owner_id, is_reliable);
                let received_seq = find_received_seq(owner_id, id, redeposit.after_seq);
                (redeposit.through_seq <= received_seq
                    || kept.contains(&(redeposit.through_seq - 1)))
                    && !busy_ids.contains(&owner_id)
            });
        for ((device_id, id), redeposit) in redeposits {
            self.inputs.transfers.handle_ended_redeposit(device_id);
            let after_seq = find_received_seq(device_id, id, redeposit.after_seq);
            let peer = LaggingPeer {
                device_id,
                after_seq,
            };
            self.start_release(peer, id, redeposit.through_seq, Some(redeposit.number));
        }
    }
}

/// Returns the shortest range with every record of `range` that `seqs` lacks.
fn find_uncovered_span(seqs: &Seqs, range: Range<u64>) -> Option<Range<u64>> {
    let gaps = (!range.is_empty()).then(|| seqs.gaps(&range))?;
    gaps.reduce(|first, last| first.start..last.end)
}
