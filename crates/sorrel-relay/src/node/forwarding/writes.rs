//! Writes in a cluster of several pods. The counterpart in the shard's pod coordinates them.
//!
//! Nothing may tell the gateway which pod a write is for. So a write for this node's own pod takes the
//! same hop, to another member. And if the counterpart is down, a write goes to another peer in that
//! pod, or takes a *detour* through a node with another counterpart, instead of failing.

use std::time::Duration;

use rand::seq::IteratorRandom;
use sorrel_wire::frame::{Failure, NodeId, Tag};

use super::outgoing::Exchange;
use super::{Forwarder, RoutingScope};
use crate::map::PodId;
use crate::message::MailboxWrite;
use crate::node::context::Context;
use crate::node::coordinator::{OVERLOADED, WRITE_TIMEOUT, estimate_bytes};
use crate::node::interface::{GatewayEvent, GatewayId, GatewayRequest};

/// Memory for the open writes of one tunnel, and of all. Beyond it, writes fail as overloaded. With
/// the pushes of the opposite tunnel, one tunnel's writes fit in the link's send queue.
const MAX_TUNNEL_BYTES: usize = 8 << 20;
const MAX_TOTAL_BYTES: usize = 64 << 20;

/// With a third of all nodes down, one write in 700 finds no path in this many attempts.
const MAX_ATTEMPT_COUNT: u8 = 6;

/// A peer that is only slow still carries out a write that has moved on, so fewer attempts follow
/// a suspicion than a failure.
const MAX_STALLED_COUNT: u8 = 2;

/// A peer with a backlog keeps its tunnel alive with earlier answers, so a write fails after this time. It
/// covers a retry that starts just before [`WRITE_TIMEOUT`], its coordinator's timeout, and the links.
const FORWARD_TIMEOUT: Duration = WRITE_TIMEOUT.saturating_mul(3);

/// A write in a tunnel.
pub struct ForwardedWrite {
    pub requester: (GatewayId, Tag),
    write: MailboxWrite,
    scope: RoutingScope,
    started_at: Duration,
    attempt_count: u8,
}

impl ForwardedWrite {
    pub fn get_bytes(&self) -> usize {
        estimate_bytes(&self.write)
    }

    pub fn is_expired(&self, now: Duration) -> bool {
        now >= self.started_at + FORWARD_TIMEOUT
    }

    fn get_pod(&self, context: &Context) -> PodId {
        (context.topology).get_shard_pod(context.get_shard(&self.write.mailbox_id))
    }

    pub fn fail(&self, context: &mut Context, failure: Failure) {
        let (gateway_id, tag) = self.requester;
        context.counters.failed_writes += u64::from(self.scope == RoutingScope::Anywhere);
        context.send_event(gateway_id, GatewayEvent::Failure(tag, failure));
    }
}

impl Forwarder {
    /// Returns `write` if this node coordinates it.
    pub(super) fn route_write(
        &mut self,
        context: &mut Context,
        requester: (GatewayId, Tag),
        write: MailboxWrite,
        scope: RoutingScope,
    ) -> Option<MailboxWrite> {
        let topology = &context.topology;
        let pod = topology.get_shard_pod(context.get_shard(&write.mailbox_id));
        // A node without shards has no counterparts. Gateways stop using it within seconds.
        let is_local = (topology.find_pod(context.get_node_id())).is_none_or(|own_pod| {
            own_pod == pod
                && (scope != RoutingScope::Anywhere
                    || topology.get_pod_count() == 1
                    || self.select_member(context, pod).is_none())
        });
        if is_local {
            return Some(write);
        }
        let write = ForwardedWrite {
            requester,
            write,
            scope,
            started_at: context.now,
            attempt_count: 0,
        };
        let tunnels = self.tunnels.values();
        if tunnels
            .map(|tunnel| tunnel.get_write_bytes())
            .sum::<usize>()
            >= MAX_TOTAL_BYTES
        {
            write.fail(context, OVERLOADED);
        } else {
            context.counters.forwarded_writes += 1;
            self.send_write(context, write);
        }
        None
    }

    /// A coordinator answers `Unavailable` only after [`WRITE_TIMEOUT`], so an earlier one means
    /// that the path was broken, and another may work.
    pub(super) fn retry_write(
        &mut self,
        context: &mut Context,
        write: ForwardedWrite,
        failure: Failure,
    ) {
        let is_retryable = failure == Failure::Unavailable
            && write.scope == RoutingScope::Anywhere
            && write.attempt_count < MAX_ATTEMPT_COUNT
            && context.now < write.started_at + WRITE_TIMEOUT;
        match is_retryable {
            true => self.send_write(context, write),
            false => write.fail(context, failure),
        }
    }

    /// Sends the writes of a suspect peer through other tunnels. Its late answers are ignored.
    pub(super) fn move_stalled_writes(&mut self, context: &mut Context, peer_id: NodeId) {
        let writes = self.tunnels[&peer_id].list_writes();
        let movable: Vec<_> = writes
            .filter(|(_, write)| write.attempt_count <= MAX_STALLED_COUNT)
            .filter(|(_, write)| write.scope == RoutingScope::Anywhere)
            .map(|(tag, write)| (tag, write.get_pod(context)))
            .collect();
        for (tag, pod) in movable {
            if self
                .select_peer(context, pod, RoutingScope::Anywhere)
                .is_some()
                && let Some(tunnel) = self.tunnels.get_mut(&peer_id)
                && let Some(Exchange::Write(write)) = tunnel.remove_exchange(tag)
            {
                self.send_write(context, write);
            }
        }
    }

    fn send_write(&mut self, context: &mut Context, mut write: ForwardedWrite) {
        let pod = write.get_pod(context);
        let Some(peer_id) = self.select_peer(context, pod, write.scope) else {
            return write.fail(context, Failure::Unavailable);
        };
        let tunnel = self.get_or_add_tunnel(context, peer_id);
        if tunnel.get_write_bytes() >= MAX_TUNNEL_BYTES {
            return write.fail(context, OVERLOADED);
        }
        let is_detour = context.topology.find_pod(peer_id) != Some(pod);
        context.counters.detoured_writes += u64::from(is_detour);
        write.attempt_count += 1;
        let payload = write.write.clone();
        let build_request = |tag| GatewayRequest::Write(tag, payload);
        tunnel.start_exchange(context, Exchange::Write(write), is_detour, build_request);
        let deadlines = tunnel.find_deadline().into_iter().chain(self.deadline);
        self.deadline = deadlines.min();
    }

    /// Returns the counterpart in `pod`, or else another peer there. In this node's own pod that is the
    /// next by ID, so each member gets the writes of one other.
    fn select_member(&self, context: &Context, pod: PodId) -> Option<NodeId> {
        let (own_id, topology) = (context.get_node_id(), &context.topology);
        let peers = (self.tunnels.range(own_id..)).chain(self.tunnels.range(..own_id));
        let members = (peers.map(|(id, _)| *id)).filter(|id| topology.find_pod(*id) == Some(pod));
        let mut candidates = topology
            .find_counterpart(own_id, pod)
            .into_iter()
            .chain(members);
        candidates.find(|id| self.is_responsive(*id))
    }

    /// Returns a peer in `pod`, or else one for a detour.
    fn select_peer(
        &self,
        context: &mut Context,
        pod: PodId,
        scope: RoutingScope,
    ) -> Option<NodeId> {
        let direct_id = self.select_member(context, pod);
        if direct_id.is_some() || scope != RoutingScope::Anywhere {
            return direct_id;
        }
        let topology = &context.topology;
        let counterpart_id = topology.find_counterpart(context.get_node_id(), pod)?;
        (self.tunnels.keys().copied())
            .filter(|id| self.is_responsive(*id))
            .filter(|id| topology.find_counterpart(*id, pod) != Some(counterpart_id))
            .choose(&mut context.rng)
    }
}
