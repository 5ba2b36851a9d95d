//! Subscriptions to mailboxes in other pods.
//!
//! A gateway links to all nodes of one pod, and each replica elsewhere has a counterpart among
//! them. So the gateway is redirected to the counterparts as it would be to the replicas, and a push
//! takes one hop more than within a pod.

use rand::seq::IteratorRandom;
use sorrel_wire::ReadPosition;
use sorrel_wire::frame::{Failure, NodeId, Tag};
use sorrel_wire::mailbox::{Ack, Push};

use super::Forwarder;
use super::outgoing::{Exchange, OutgoingTunnel};
use crate::node::context::Context;
use crate::node::coordinator::OVERLOADED;
use crate::node::interface::{
    GatewayEvent, GatewayId, GatewayRequest, MailboxSubscription, SubscriptionId,
};
use crate::node::subscriptions::{Subscriptions, list_redirect_targets};

/// With this many tunnels that the map does not call for, a node opens no further one.
const MAX_TEMPORARY_COUNT: usize = 32;

/// Per tick, an unresponsive peer loses one in this many of its subscriptions, and a few more. All at
/// once, they would delay the writes at the other replicas.
const EVACUATION_DIVISOR: usize = 4;
const MIN_EVACUATION_COUNT: usize = 64;

impl Forwarder {
    /// Ends some subscriptions of unresponsive peers, and some of any peer while this node lags.
    pub fn shed_subscriptions(&mut self, context: &mut Context) {
        // Forwarding needs no store, so a stall that most nodes share is no reason to move them.
        let surplus_count = match context.lag.is_lagging() {
            true => context.lag.count_surplus(self.subscriptions.len()),
            false => 0,
        };
        context.counters.shed_subscriptions += surplus_count as u64;
        let mut ids = Vec::from_iter(self.subscriptions.keys().copied().take(surplus_count));
        for tunnel in (self.tunnels.values()).filter(|tunnel| tunnel.is_unresponsive(context.now)) {
            let count = tunnel.list_subscriptions().count() / EVACUATION_DIVISOR;
            ids.extend((tunnel.list_subscriptions()).take(count + MIN_EVACUATION_COUNT));
        }
        for id @ (gateway_id, tag) in ids {
            if self.cancel_subscription(context, id) {
                context.send_event(gateway_id, GatewayEvent::Failure(tag, Failure::Unavailable));
            }
        }
    }

    /// Ends the forwarded subscriptions of a gateway link.
    pub fn close_gateway(&mut self, context: &mut Context, gateway_id: GatewayId) {
        let range = (gateway_id, Tag(0))..=(gateway_id, Tag(u64::MAX));
        let ids: Vec<_> = self.subscriptions.range(range).map(|(id, _)| *id).collect();
        for id in ids {
            self.cancel_subscription(context, id);
        }
    }

    /// Returns the number of subscriptions that other nodes serve through this one.
    pub fn count_subscriptions(&self) -> usize {
        self.subscriptions.len()
    }

    /// Returns false if this node answers the subscription as it would in a cluster of one pod.
    pub(super) fn route_subscription(
        &mut self,
        context: &mut Context,
        id: SubscriptionId,
        request: &MailboxSubscription,
        position: Option<ReadPosition>,
    ) -> bool {
        let mailbox_id = request.mailbox_id;
        if context.topology.get_pod_count() == 1
            || context.has_lease(context.get_shard(&mailbox_id))
        {
            return false;
        }
        let replica_ids = list_redirect_targets(context, &mailbox_id);
        let own_pod = context.topology.find_pod(context.get_node_id());
        // A temporary tunnel that took subscriptions without need would never expire.
        let needs_temporary = !self.has_established(&list_counterparts(context, &replica_ids));
        let reachable_ids = replica_ids.iter().copied().filter(|replica_id| {
            context.topology.find_pod(*replica_id) != own_pod
                && (self.tunnels.get(replica_id)).is_some_and(|tunnel| {
                    tunnel.is_responsive() && (tunnel.is_permanent || needs_temporary)
                })
        });
        let Some(peer_id) = reachable_ids.choose(&mut context.rng) else {
            self.redirect_subscription(context, id, &replica_ids);
            return true;
        };
        let build_request = |tag| GatewayRequest::from_subscription(tag, request.clone(), position);
        let tunnel = self.get_or_add_tunnel(context, peer_id);
        let tag = tunnel.start_exchange(context, Exchange::Subscription(id), false, build_request);
        self.subscriptions.insert(id, (peer_id, tag));
        true
    }

    /// Names the counterparts of `replica_ids` in this node's pod, the responsive ones first.
    ///
    /// If all others are down, this node opens its own tunnels to the replicas. They serve the
    /// device's next attempt, so a shard stays readable without its counterparts.
    pub(super) fn redirect_subscription(
        &mut self,
        context: &mut Context,
        (gateway_id, tag): SubscriptionId,
        replica_ids: &[NodeId],
    ) {
        let own_id = context.get_node_id();
        let mut node_ids = list_counterparts(context, replica_ids);
        node_ids.sort_by_key(|node_id| !self.is_responsive(*node_id));
        // A node that is short of CPU suspects all its peers, and must not dial more for that.
        let temporary = self.tunnels.values().filter(|tunnel| !tunnel.is_permanent);
        if !self.has_established(&node_ids) && temporary.count() < MAX_TEMPORARY_COUNT {
            for replica_id in replica_ids.iter().filter(|id| **id != own_id) {
                self.get_or_add_tunnel(context, *replica_id);
            }
        }
        let event = match node_ids.is_empty() {
            true => GatewayEvent::Failure(tag, Failure::Unavailable),
            false => GatewayEvent::Redirect(tag, node_ids),
        };
        context.send_event(gateway_id, event);
    }

    /// Returns `ack` if its subscription is not forwarded.
    pub(super) fn route_ack(
        &mut self,
        context: &mut Context,
        id: SubscriptionId,
        ack: Ack,
    ) -> Option<Ack> {
        let Some((tunnel, tag)) = self.find_subscription(id) else {
            return Some(ack);
        };
        tunnel.send_request(context, GatewayRequest::Ack(tag, ack));
        None
    }

    /// Returns whether the subscription was forwarded.
    pub(super) fn cancel_subscription(
        &mut self,
        context: &mut Context,
        id: SubscriptionId,
    ) -> bool {
        if let Some((tunnel, tag)) = self.find_subscription(id) {
            tunnel.remove_exchange(tag);
            tunnel.send_request(context, GatewayRequest::Unsubscribe(tag));
        }
        self.subscriptions.remove(&id).is_some()
    }

    /// A tunnel serves many gateways, so one that reads too slowly loses subscriptions instead of
    /// pausing the tunnel.
    pub(super) fn pass_push(
        &mut self,
        context: &mut Context,
        local: &mut Subscriptions,
        id @ (gateway_id, tag): SubscriptionId,
        push: Push,
    ) {
        let event = if local.reserve_forwarded_cells(gateway_id, push.cells.len()) {
            GatewayEvent::Push(tag, push)
        } else {
            self.cancel_subscription(context, id);
            GatewayEvent::Failure(tag, OVERLOADED)
        };
        context.send_event(gateway_id, event);
    }

    fn has_established(&self, peer_ids: &[NodeId]) -> bool {
        let mut tunnels = peer_ids
            .iter()
            .filter_map(|peer_id| self.tunnels.get(peer_id));
        tunnels.any(OutgoingTunnel::is_established)
    }

    fn find_subscription(&mut self, id: SubscriptionId) -> Option<(&mut OutgoingTunnel, Tag)> {
        let (peer_id, tag) = self.subscriptions.get(&id)?;
        Some((self.tunnels.get_mut(peer_id)?, *tag))
    }
}

/// Returns the counterparts of `replica_ids` in this node's pod, other than itself.
fn list_counterparts(context: &Context, replica_ids: &[NodeId]) -> Vec<NodeId> {
    let (own_id, topology) = (context.get_node_id(), &context.topology);
    let own_pod = topology.find_pod(own_id);
    let counterparts = (replica_ids.iter())
        .filter_map(|replica_id| topology.find_counterpart(*replica_id, own_pod?));
    counterparts.filter(|id| *id != own_id).collect()
}
