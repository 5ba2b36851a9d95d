//! Asks the members what they hold, for a device that is about to be wiped.
//!
//! The polls also tell them not to count this device as a holder. Otherwise two devices could each be
//! wiped on the strength of the other.
//!
//! A member may have checked a leave or a removal before its poll arrived, and that claim can win its
//! slot at any later time. So a handover ends with a *barrier*: an entry that follows the polls in the
//! roster log. An earlier claim has then either won, or is checked again after a drain.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;

use super::{HandoverCalls, Holders, Holdings, count_stored_outside};
use crate::base::identity::DeviceId;
use crate::base::record::{BlobId, MAX_BLOB_BYTES};
use crate::base::timers::{Timer, Timers};
use crate::history::{BranchId, History};
use crate::peers::exchange::Exchange;
use crate::peers::peer_table::PeerTable;
use crate::roster::group::Group;
use crate::transport::context::Context;
use crate::transport::handover_slot::HandoverSlot;

/// The polls of this process's handover.
#[derive(Default)]
pub(crate) struct HandoverPolls {
    /// The epoch and the own ID that `polls` belong to.
    subject: Option<(u64, DeviceId)>,
    polls: BTreeMap<DeviceId, Poll>,
    /// The head of each branch when `polls` began.
    first_head_seqs: BTreeMap<BranchId, u64>,
    barrier: Barrier,
    pub calls: HandoverCalls,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Barrier {
    #[default]
    Unclaimed,
    /// The polls were uploaded, and then this device has claimed the next slot.
    Claimed,
    /// An entry has followed that claim, and the members are the same.
    Logged,
}

struct Poll {
    /// The epoch of `first_counter`.
    epoch: u64,
    /// The first status that was built after the handover began.
    first_counter: u64,
    /// The first such status in the current epoch.
    current_counter: u64,
    /// The number of inbox entries at the last poll.
    entry_count: u64,
    /// The least number of blobs from before the handover that the peer has lacked.
    min_lag_count: u64,
}

impl HandoverPolls {
    /// Discards the answers so far.
    pub fn restart_polls(&mut self) {
        self.subject = None;
    }

    /// Records that this device claims the next slot, once the polls [are uploaded](Self::are_uploaded).
    pub fn record_barrier_claim(&mut self) {
        self.barrier = Barrier::Claimed;
    }

    /// Returns whether the roster log has an entry that follows the polls.
    pub fn has_barrier(&self) -> bool {
        self.barrier == Barrier::Logged
    }

    /// Keeps the polls and their answers in the epochs that follow the claim of the barrier, unless the
    /// members have changed.
    pub fn carry_polls_over(
        &mut self,
        group: &Group,
        exchange: &mut Exchange,
        timers: &mut Timers,
    ) {
        let is_new_epoch = |(epoch, own_id)| epoch < group.epoch && own_id == group.own_id;
        if self.barrier != Barrier::Unclaimed
            && self.subject.is_some_and(is_new_epoch)
            && self.polls.keys().eq(group.peers.keys())
        {
            self.subject = Some((group.epoch, group.own_id));
            self.barrier = Barrier::Logged;
            for (&peer_id, poll) in &mut self.polls {
                poll.current_counter = exchange.schedule_full_status(peer_id, timers);
            }
            timers.start(Timer::CustodyPlan, Duration::ZERO);
        }
    }

    /// Polls every peer once per epoch, or tells them that the handover is over. All mailboxes are
    /// drained, so the status counters are past those of any other copy of this storage.
    pub fn drive(
        &mut self,
        (group, history): (&Group, &History),
        holdings: &mut Holdings,
        exchange: &mut Exchange,
        context: &mut Context,
    ) {
        let (slot, timers) = (&mut context.handover, &mut context.timers);
        if slot.is_running() {
            slot.call_id.get_or_insert_with(|| context.rng.random());
        }
        let (running_id, is_app) = (
            slot.get_running_id(),
            context.max_blob_bytes >= MAX_BLOB_BYTES,
        );
        let head = get_own_head(group, history);
        self.calls
            .remove_ended(running_id, head, is_app, timers.get_now());
        let Some(call_id) = running_id else {
            self.subject = None;
            if self.calls.is_empty() && holdings.is_handing_over() {
                holdings.set_handing_over(false);
                for peer_id in group.iterate_peer_ids() {
                    exchange.schedule_full_status(peer_id, timers);
                }
            }
            return;
        };
        let subject = Some((group.epoch, group.own_id));
        if self.subject != subject || !self.calls.contains(call_id) {
            holdings.set_handing_over(true);
            self.subject = subject;
            let entry_count = history.get_inbox().count_appended();
            let polls = group.iterate_peer_ids().map(|peer_id| {
                let first_counter = exchange.schedule_full_status(peer_id, timers);
                exchange.poll(peer_id, timers);
                (
                    peer_id,
                    Poll {
                        epoch: group.epoch,
                        first_counter,
                        current_counter: first_counter,
                        entry_count,
                        min_lag_count: u64::MAX,
                    },
                )
            });
            self.polls = polls.collect();
            let branches = history.iterate_branches();
            self.first_head_seqs = branches.map(|(id, branch)| (id, branch.head.seq)).collect();
            self.barrier = Barrier::Unclaimed;
            timers.start(Timer::CustodyPlan, Duration::ZERO);
        }
    }

    /// Stores the running call. It is binding from the claim of its barrier on, or without `has_blobs`.
    pub fn store_call(
        &mut self,
        (group, history): (&Group, &History),
        has_blobs: impl FnOnce() -> bool,
        context: &Context,
    ) {
        if let Some(id) = context.handover.get_running_id() {
            let is_binding = context.handover.has_succeeded
                || self.barrier != Barrier::Unclaimed
                || !has_blobs();
            let binding_head = is_binding.then(|| get_own_head(group, history));
            (self.calls).renew_call(id, binding_head, context.timers.get_now());
        }
    }

    /// Returns whether the other processes know that the running call may succeed.
    pub fn is_binding(&self, (group, history): (&Group, &History), slot: &HandoverSlot) -> bool {
        let head = get_own_head(group, history);
        (slot.get_running_id()).is_some_and(|id| self.calls.is_binding(id, head))
    }

    /// Polls the peers again that lack blobs which have arrived since. They acknowledge those to their
    /// author only.
    pub fn repeat_polls(
        &mut self,
        (holders, history): (&Holders, &History),
        exchange: &mut Exchange,
        context: &mut Context,
    ) {
        let entry_count = history.get_inbox().count_appended();
        for (&peer_id, poll) in self.polls.iter_mut().filter(|_| self.subject.is_some()) {
            if poll.entry_count != entry_count && !exchange.is_polled(peer_id) {
                poll.entry_count = entry_count;
                if holders.count_unstated(history, peer_id) > 0 {
                    exchange.request_full_status(peer_id, &mut context.timers);
                }
            }
        }
    }

    /// Returns whether `peer_id` lacks fewer blobs from before this handover than ever.
    pub fn record_advance(
        &mut self,
        peer_id: DeviceId,
        holders: &Holders,
        (group, history): (&Group, &History),
    ) -> bool {
        let is_current = self.subject == Some((group.epoch, group.own_id));
        let poll = self.polls.get_mut(&peer_id).filter(|_| is_current);
        poll.is_some_and(|poll| {
            let lag_count = count_stored_outside(history, |id| {
                let first_head_seq = self.first_head_seqs.get(&id).copied().unwrap_or(0);
                let mut seqs = holders.list_received(history, id, peer_id);
                seqs.insert(first_head_seq..u64::MAX);
                seqs
            });
            let has_advanced = lag_count < poll.min_lag_count;
            poll.min_lag_count = poll.min_lag_count.min(lag_count);
            has_advanced
        })
    }

    /// Returns whether the relay has confirmed the poll of each peer in `group`. A peer without it would
    /// still count this device as a holder.
    pub fn are_uploaded(&self, group: &Group, exchange: &Exchange) -> bool {
        self.subject == Some((group.epoch, group.own_id))
            && self
                .polls
                .iter()
                .all(|(&peer_id, poll)| exchange.is_confirmed(peer_id, poll.current_counter))
    }

    /// Returns whether `peer_id` has sent a full status after it had read its poll.
    pub fn has_answer(&self, peer_id: DeviceId, peers: &PeerTable) -> bool {
        let answer = peers.get_holdings(peer_id).zip(self.polls.get(&peer_id));
        answer
            .filter(|_| self.subject.is_some())
            .is_some_and(|(peer, poll)| {
                peer.epoch >= poll.epoch && peer.seen_counter >= poll.first_counter
            })
    }
}

fn get_own_head(group: &Group, history: &History) -> BlobId {
    BlobId {
        sender: group.own_id,
        seq: history.get_head_seq(BranchId::first(group.own_id)),
    }
}
