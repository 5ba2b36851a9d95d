//! One custody plan: releases, takeovers, and the check that released records still have holders.

mod blockages;
mod holders;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::{
    Copies, Custody, Releases, ShareExchange, Takeover, find_least_watermarks, start_release_timer,
};
use crate::base::identities::Identities;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::time::Instant;
use crate::base::timers::Timer;
use crate::base::timing::{REPLY_TIMEOUT, URGENT_PLAN_DELAY};
use crate::delivery::evictions::EvictionLedger;
use crate::delivery::outbox::{Outbox, OwnStream};
use crate::delivery::transfers::Transfers;
use crate::history::{Branch, BranchId, History};
use crate::message::RecordRange;
use crate::peers::exchange::Exchange;
use crate::peers::holders::{Holders, Seqs, find_run_start};
use crate::peers::peer_table::PeerTable;
use crate::roster::Roster;
use crate::roster::group::Group;
use crate::transport::context::Context;

/// What a plan reads and schedules of the other components.
pub(crate) struct PlannerInputs<'a> {
    pub identities: &'a Identities,
    pub roster: &'a Roster,
    pub group: &'a Group,
    pub history: &'a History,
    pub holders: &'a Holders<'a>,
    pub outbox: &'a Outbox,
    pub peers: &'a PeerTable,
    pub exchange: &'a mut Exchange,
    pub shares: &'a mut ShareExchange,
    pub releases: &'a mut Releases,
    pub evictions: &'a mut EvictionLedger,
    pub transfers: &'a mut Transfers,
}

struct Planner<'a> {
    inputs: PlannerInputs<'a>,
    context: &'a mut Context,
    /// The peers that have not left this device waiting for long. One that owes no answer is
    /// responsive, however long this device itself has slept.
    responsive_ids: BTreeSet<DeviceId>,
    /// The peers whose earlier release is not finished.
    busy_ids: BTreeSet<DeviceId>,
}

/// A member whose mailbox may hold copies of the records above `after_seq`.
#[derive(Clone, Copy)]
struct LaggingPeer {
    device_id: DeviceId,
    after_seq: u64,
}

impl Custody {
    /// Runs when [`Timer::CustodyPlan`] has expired, and sets it to the next time that matters.
    pub fn plan_releases<'a>(
        &mut self,
        inputs: PlannerInputs<'a>,
        context: &'a mut Context,
    ) -> StorageResult {
        let (group, history, peers) = (inputs.group, inputs.history, inputs.peers);
        let outbox = inputs.outbox;
        let busy_ids = group
            .iterate_peer_ids()
            .filter(|&id| inputs.releases.has_copies(id))
            .collect();
        let mut planner = Planner {
            inputs,
            context,
            responsive_ids: BTreeSet::new(),
            busy_ids,
        };
        for peer_id in group.iterate_peer_ids() {
            let timeout = planner.context.timing.get_holder_timeout();
            if !peers
                .get_silent_since(peer_id)
                .is_some_and(|since| planner.schedule_unless_due(since + timeout))
            {
                planner.responsive_ids.insert(peer_id);
            }
        }
        planner.plan_orphan_redeposits();
        for (id, branch) in history.iterate_branches() {
            let mut takeover = None;
            let own_stream = outbox.find_stream(id);
            if let Some(stream) = own_stream {
                planner.plan_own_branch(stream, branch);
            }
            // A custodian's release would pass the copies that this device is still to upload.
            let is_uploaded = |stream: &OwnStream| {
                let mut peer_ids = group.iterate_peer_ids();
                peer_ids
                    .all(|id| stream.get_uploaded_seq(id, history) == stream.get_head_seq(history))
            };
            if id == BranchId::first(group.own_id) {
                planner.publish_watermarks(branch);
            } else if own_stream.is_none_or(is_uploaded) {
                takeover = planner.plan_other_branch(id, branch, self.0.get(&id).copied())?;
                if takeover != self.0.get(&id).copied() {
                    self.0.remove(&id);
                    self.0.extend(takeover.map(|takeover| (id, takeover)));
                }
            }
            let is_author_gone = planner.is_author_gone(id, takeover);
            planner.plan_holder_checks(id, branch, is_author_gone)?;
            if planner.context.handover.is_active() {
                planner.deposit_lost_blobs(id, branch);
            }
        }
        planner.release_redeposits();
        planner.release_retired_answers()?;
        planner.release_unread_answers()
    }
}

impl Planner<'_> {
    /// Returns whether `deadline` has passed. If not, another plan runs then.
    fn schedule_unless_due(&mut self, deadline: Instant) -> bool {
        let is_due = deadline <= self.context.timers.get_now();
        if !is_due {
            self.context.timers.start_at(Timer::CustodyPlan, deadline);
        }
        is_due
    }

    fn is_under_pressure(&self, peer_id: DeviceId) -> bool {
        self.context
            .session
            .is_under_pressure(self.inputs.group.get_address(peer_id))
    }

    /// Returns whether `holder_id` is neither silent for long nor about to be wiped.
    fn is_reliable(&self, holder_id: DeviceId) -> bool {
        self.responsive_ids.contains(&holder_id) && !self.inputs.holders.is_handing_over(holder_id)
    }

    /// A holder that is not reliable counts only where the alternative is a refusal.
    fn is_holder_counted(&self, holder_id: DeviceId, owner_id: DeviceId) -> bool {
        self.is_under_pressure(owner_id) || self.is_reliable(holder_id)
    }

    /// Lists the blobs of the branch `id` that a second holder keeps for `owner_id`.
    fn list_kept(&self, id: BranchId, owner_id: DeviceId) -> Seqs {
        let is_counted = |holder_id| self.is_holder_counted(holder_id, owner_id);
        (self.inputs.holders).list_kept(self.inputs.history, id, owner_id, is_counted)
    }

    /// Returns the record at which a release of the copies of `owner_id` may end. It spares those
    /// through [`Self::find_unheld_seq`].
    fn find_releasable_seq(&self, id: BranchId, owner_id: DeviceId) -> u64 {
        let (holders, history) = (self.inputs.holders, self.inputs.history);
        let keeper_ids = holders.iterate_keeper_ids(owner_id);
        let keeper_ids = keeper_ids.filter(|&id| self.is_holder_counted(id, owner_id));
        let seqs = keeper_ids.map(|keeper_id| holders.find_stated_seq(history, id, keeper_id));
        seqs.max().unwrap_or(0)
    }

    /// Returns the record through which the copies of `owner_id` stay in its mailbox in a release that
    /// ends at `seq`, because the second holders have pruned or lost those blobs.
    fn find_unheld_seq(&self, id: BranchId, seq: u64, owner_id: DeviceId) -> u64 {
        find_run_start(&self.list_kept(id, owner_id), seq)
    }

    /// `own_stream` is that of `branch`, if this device releases as its uploader.
    fn list_lagging_peers(
        &self,
        branch: &Branch,
        own_stream: Option<&OwnStream>,
    ) -> Vec<LaggingPeer> {
        let peers = self.inputs.group.iterate_peer_ids().map(|device_id| {
            let watermarks = branch.get_watermarks(device_id);
            let after_seq = match own_stream {
                // An earlier identity has its records without having read their copies.
                Some(stream) if stream.sender == device_id => watermarks.released_here,
                Some(_) => watermarks.acknowledged.max(watermarks.released_here),
                None => watermarks.get_settled_seq(),
            };
            LaggingPeer {
                device_id,
                after_seq: after_seq.max(branch.pruned_seq),
            }
        });
        peers
            .filter(|peer| peer.after_seq < branch.head.seq)
            .collect()
    }

    /// Returns whether there was anything to release.
    fn start_release(
        &mut self,
        peer: LaggingPeer,
        id: BranchId,
        through_seq: u64,
        redeposit: Option<u64>,
    ) -> bool {
        let owner_id = peer.device_id;
        if through_seq <= peer.after_seq || self.busy_ids.contains(&owner_id) {
            return false;
        }
        let unheld_seq = self.find_unheld_seq(id, through_seq, owner_id);
        let seqs = peer.after_seq.max(unheld_seq)..through_seq;
        let copies = self.announce_release(owner_id, id, seqs, redeposit);
        let inputs = &mut self.inputs;
        if redeposit.is_none() && !inputs.identities.contains_id(id.author) {
            (inputs.evictions).record_spared(
                owner_id,
                id,
                copies.after_seq..through_seq,
                peer.after_seq..unheld_seq,
            );
        }
        let epochs = inputs.peers.get_undrained_epoch(owner_id)..=inputs.group.epoch;
        inputs.releases.push_copies(owner_id, epochs, copies);
        true
    }

    /// Makes the statuses due that must precede the release of the records `seqs`, and returns its copies.
    fn announce_release(
        &mut self,
        owner_id: DeviceId,
        branch_id: BranchId,
        seqs: Range<u64>,
        redeposit: Option<u64>,
    ) -> Copies {
        let timers = &mut self.context.timers;
        let copies = Copies {
            branch_id,
            after_seq: seqs.start,
            through_seq: seqs.end,
            redeposit,
            status_counter: self.inputs.exchange.schedule_full_status(owner_id, timers),
        };
        if let Some(author) = copies.find_author_to_notify(self.inputs.group) {
            timers.start(Timer::Status(author), Duration::ZERO);
        }
        copies
    }

    /// Releases the copies that this device has uploaded, under any of its identities.
    fn plan_own_branch(&mut self, stream: &OwnStream, branch: &Branch) {
        let (id, history, timing) = (
            stream.get_branch_id(),
            self.inputs.history,
            self.context.timing,
        );
        let peers = self.list_lagging_peers(branch, Some(stream)).into_iter();
        for peer in peers.filter(|peer| peer.after_seq < stream.get_head_seq(history)) {
            let (peer_id, timer) = (peer.device_id, Timer::Release(peer.device_id));
            start_release_timer(peer_id, branch.get_watermarks(peer_id), self.context);
            // An online peer empties its mailbox by itself.
            let heard_at = self.inputs.peers.get_heard_at(peer_id);
            // A refused sender waits only for a peer that this connection has heard, since it may be short.
            let is_unheard = self.inputs.outbox.get_stored_refusal(peer_id).is_some()
                && self.context.session.is_established_after(heard_at);
            let is_urgent = self.is_under_pressure(peer_id)
                && (is_unheard
                    || self.schedule_unless_due(heard_at + timing.get_presence_timeout()));
            let deadline = self.context.timers.get_deadline(timer);
            if !is_urgent && !deadline.is_some_and(|deadline| self.schedule_unless_due(deadline)) {
                continue;
            }
            // A copy that is still to be uploaded would stay behind the released watermark.
            let uploaded_seq = stream.get_uploaded_seq(peer_id, history);
            let through_seq = self
                .find_releasable_seq(id, peer_id)
                .min(uploaded_seq.max(stream.sent_seq));
            let through_seq = self.limit_to_redeposit(id, through_seq, peer_id);
            if self.start_release(peer, id, through_seq, None) {
                self.context.timers.stop(timer);
            } else if is_urgent
                && through_seq <= peer.after_seq
                && (self.release_refused_prefix(stream, peer_id) || uploaded_seq > peer.after_seq)
            {
                self.poll_next_holder(peer_id);
            }
        }
    }

    /// The other holders need the aggregate of the own `branch` to prune, and to know that no takeover
    /// is due. In a pair, it is the recipient's own acknowledgment.
    fn publish_watermarks(&mut self, branch: &Branch) {
        let group = self.inputs.group;
        let watermarks = find_least_watermarks(branch, group);
        for peer_id in group.iterate_peer_ids().filter(|_| group.peers.len() > 1) {
            let published = self.inputs.exchange.get_published_watermarks(peer_id);
            // An author that has a new blob at each sync never sees a recipient at its head.
            let can_prune_more = published.0 < watermarks.0;
            let has_head = branch.get_watermarks(peer_id).acknowledged == branch.head.seq;
            if can_prune_more || published != watermarks && has_head {
                self.context
                    .timers
                    .start(Timer::Status(peer_id), Duration::ZERO);
            }
        }
    }

    /// Polls the most recently heard holder that is not polled yet, to get its acknowledgment without
    /// the usual delay. The next plan tries another.
    fn poll_next_holder(&mut self, owner_id: DeviceId) {
        let PlannerInputs {
            holders,
            peers,
            exchange,
            ..
        } = &mut self.inputs;
        let candidates = holders
            .iterate_holder_ids()
            .filter(|&id| id != owner_id && !exchange.is_polled(id));
        if let Some(holder_id) = candidates.max_by_key(|&id| peers.get_heard_at(id)) {
            exchange.poll(holder_id, &mut self.context.timers);
            self.context.timers.start(Timer::CustodyPlan, REPLY_TIMEOUT);
        }
    }

    fn plan_other_branch(
        &mut self,
        id: BranchId,
        branch: &Branch,
        takeover: Option<Takeover>,
    ) -> StorageResult<Option<Takeover>> {
        let peers = self.list_lagging_peers(branch, None);
        let is_urgent = peers
            .iter()
            .any(|peer| self.is_under_pressure(peer.device_id));
        let takeover = self.update_takeover(id, branch, takeover, &peers, is_urgent);
        let poll_timeout = self.context.timing.get_poll_timeout();
        let timeout = if is_urgent {
            poll_timeout.min(REPLY_TIMEOUT)
        } else {
            poll_timeout
        };
        let taken_over_at = takeover.and_then(|takeover| takeover.taken_over_at);
        if !taken_over_at.is_some_and(|time| self.schedule_unless_due(time + timeout)) {
            return Ok(takeover);
        }
        let secrets_seq = if self.inputs.identities.contains_id(id.author) {
            u64::MAX
        } else {
            self.inputs.shares.get_secrets_seq(id)
        };
        let mut peer_missing_shares: Option<LaggingPeer> = None;
        for peer in peers {
            let releasable_seq = self.find_releasable_seq(id, peer.device_id);
            let through_seq =
                self.limit_to_redeposit(id, releasable_seq.min(secrets_seq), peer.device_id);
            self.start_release(peer, id, through_seq, None);
            let after_seq = secrets_seq.max(peer.after_seq);
            if releasable_seq > after_seq
                && peer_missing_shares.is_none_or(|other| after_seq < other.after_seq)
            {
                peer_missing_shares = Some(LaggingPeer { after_seq, ..peer });
            }
        }
        if let Some(peer) = peer_missing_shares {
            self.request_shares(id, branch, peer, timeout)?;
        }
        Ok(takeover)
    }

    /// Starts, ends or escalates the wait for another device to settle a branch.
    fn update_takeover(
        &mut self,
        id: BranchId,
        branch: &Branch,
        mut takeover: Option<Takeover>,
        peers: &[LaggingPeer],
        is_urgent: bool,
    ) -> Option<Takeover> {
        let (group, timing, now) = (
            self.inputs.group,
            self.context.timing,
            self.context.timers.get_now(),
        );
        let is_settled =
            |takeover: &mut Takeover| peers.iter().all(|peer| peer.after_seq >= takeover.seq);
        if takeover
            .take_if(is_settled)
            .is_some_and(|takeover| takeover.taken_over_at.is_some())
        {
            // The other holders need not take over, nor the author upload the copies again.
            self.inputs.shares.withdraw_requests(id.author);
            for peer_id in group.iterate_peer_ids() {
                if !branch.get_watermarks(peer_id).is_evicted() {
                    self.inputs
                        .exchange
                        .schedule_full_status(peer_id, &mut self.context.timers);
                }
            }
        }
        if peers.is_empty() {
            return None;
        }
        let mut takeover = takeover.unwrap_or(Takeover {
            seq: branch.head.seq,
            started_at: now,
            taken_over_at: None,
        });
        let rank = group
            .iterate_peer_ids()
            .filter(|&peer_id| peer_id < group.own_id && peer_id != id.author)
            .count();
        let mut delay = timing.get_takeover_delay(self.responsive_ids.contains(&id.author), rank);
        // Only an earlier member can reach the mailboxes from before this device joined, so those go first.
        let holders = self.inputs.holders;
        if peers
            .iter()
            .any(|peer| holders.is_silent_since_join(peer.device_id))
        {
            delay += timing.get_takeover_delay(true, group.peers.len());
        }
        if is_urgent {
            delay = delay.min(timing.get_urgent_takeover_delay(rank));
        }
        if takeover.taken_over_at.is_none() && self.schedule_unless_due(takeover.started_at + delay)
        {
            takeover.taken_over_at = Some(now);
            // Members acknowledge to the author, so this device may know of holders only from aggregates.
            let lacks_keeper = (peers.iter())
                .any(|peer| self.find_releasable_seq(id, peer.device_id) < branch.head.seq);
            let history = self.inputs.history;
            let unstated_ids = group.iterate_peer_ids().filter(|&peer_id| {
                lacks_keeper
                    && history.get_stated_seq(id, peer_id)
                        < branch.get_watermarks(peer_id).acknowledged
            });
            let polled_ids = (peers.iter().map(|peer| peer.device_id))
                .chain([id.author])
                .chain(unstated_ids);
            for peer_id in polled_ids.filter(|peer_id| group.peers.contains_key(peer_id)) {
                self.inputs
                    .exchange
                    .request_full_status(peer_id, &mut self.context.timers);
            }
        }
        Some(takeover)
    }

    /// Asks one more holder for its shares above `peer.after_seq`, unless a request is recent.
    fn request_shares(
        &mut self,
        id: BranchId,
        branch: &Branch,
        peer: LaggingPeer,
        timeout: Duration,
    ) -> StorageResult {
        let (holders, peers) = (self.inputs.holders, self.inputs.peers);
        let holder_ids = holders.iterate_holder_ids().filter(|&holder_id| {
            holder_id != peer.device_id
                && branch.get_watermarks(holder_id).acknowledged > peer.after_seq
        });
        let shares = &*self.inputs.shares;
        let requests = holder_ids
            .clone()
            .filter_map(|holder_id| shares.get_request(holder_id));
        let requested_at = requests
            .filter(|&(request, _)| RecordRange::from(request).author == id.author)
            .map(|(_, time)| time)
            .max();
        let candidates = holder_ids.filter(|&holder_id| {
            shares.get_request(holder_id).is_none() && !shares.has_failed(id, holder_id)
        });
        let candidate = candidates.max_by_key(|&holder_id| peers.get_heard_at(holder_id));
        if !requested_at.is_none_or(|time| self.schedule_unless_due(time + timeout)) {
            return Ok(());
        }
        if let Some(holder_id) = candidate {
            self.inputs.shares.request_shares(
                holder_id,
                id,
                peer.after_seq,
                self.inputs.history,
                self.context,
            )?;
            self.context.timers.start(Timer::CustodyPlan, timeout);
        } else if self.inputs.shares.skip_failed_range(id) {
            self.context
                .timers
                .start(Timer::CustodyPlan, URGENT_PLAN_DELAY);
        }
        Ok(())
    }
}
