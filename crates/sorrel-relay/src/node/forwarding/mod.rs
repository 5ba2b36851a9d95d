//! Passes the requests for shards of other pods through tunnels.
//!
//! A tunnel makes this node a gateway of a peer. It runs over their ordinary link, which may drop
//! messages, so both ends number theirs and end the tunnel at a gap. Whatever depends on pods here
//! is only the choice of a link: any node can coordinate any write, so a stale map costs a hop or a
//! connection, never a wrong answer.

mod outgoing;
mod subscriptions;
mod writes;

use std::collections::BTreeMap;
use std::time::Duration;

use sorrel_wire::frame::{Failure, NodeId, Tag};

use self::outgoing::{Exchange, Health, OutgoingTunnel};
use super::context::Context;
use super::interface::{GatewayEvent, GatewayId, GatewayRequest, SubscriptionId};
use super::subscriptions::Subscriptions;
use crate::message::{RequestId, TunnelHeader};

/// Where a request may go from this node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RoutingScope {
    /// It came from a gateway, and may take a detour if the direct tunnel is down.
    Anywhere,
    /// It is on a detour, and may only go on into the pod of its shard.
    ShardPod,
    /// It has arrived.
    Here,
}

#[derive(Default)]
pub struct Forwarder {
    tunnels: BTreeMap<NodeId, OutgoingTunnel>,
    /// The peer that serves each forwarded subscription, and its tag there.
    subscriptions: BTreeMap<SubscriptionId, (NodeId, Tag)>,
    /// When a tunnel with open writes is next due for a ping or a suspicion.
    deadline: Option<Duration>,
}

impl Forwarder {
    /// Forwards, redirects or fails `request`, or returns it if this node should handle it.
    pub fn route_request(
        &mut self,
        context: &mut Context,
        gateway_id: GatewayId,
        request: GatewayRequest,
        scope: RoutingScope,
    ) -> Option<GatewayRequest> {
        // A single pod has no tunnels, once those of earlier maps have expired.
        if self.tunnels.is_empty() || scope == RoutingScope::Here {
            return Some(request);
        }
        match request {
            GatewayRequest::Write(tag, write) => {
                let write = self.route_write(context, (gateway_id, tag), write, scope)?;
                Some(GatewayRequest::Write(tag, write))
            }
            GatewayRequest::Subscribe(tag, ref subscription)
            | GatewayRequest::SubscribeInOrder(tag, ref subscription, _) => {
                let position = request.get_position();
                (!self.route_subscription(context, (gateway_id, tag), subscription, position))
                    .then_some(request)
            }
            GatewayRequest::Ack(tag, ack) => {
                let ack = self.route_ack(context, (gateway_id, tag), ack)?;
                Some(GatewayRequest::Ack(tag, ack))
            }
            GatewayRequest::Unsubscribe(tag) => {
                (!self.cancel_subscription(context, (gateway_id, tag))).then_some(request)
            }
            GatewayRequest::PushesSent(_) | GatewayRequest::Ping | GatewayRequest::Stamp(_) => {
                Some(request)
            }
        }
    }

    /// Handles what a peer has sent back through this node's tunnel.
    pub fn handle_event(
        &mut self,
        context: &mut Context,
        local: &mut Subscriptions,
        peer_id: NodeId,
        header: TunnelHeader,
        event: GatewayEvent,
    ) {
        let tunnel = self.tunnels.get_mut(&peer_id);
        let Some(tunnel) = tunnel.filter(|tunnel| tunnel.has_id(header.tunnel_id)) else {
            return;
        };
        if !tunnel.accept_event(context, header, &event) {
            return self.close_tunnel(context, peer_id);
        }
        match event {
            GatewayEvent::Push(tag, push) => {
                if let Some(Exchange::Subscription(id)) = tunnel.find_exchange(tag) {
                    let id = *id;
                    self.pass_push(context, local, id, push);
                }
            }
            GatewayEvent::Response(tag, response) => {
                if let Some(Exchange::Write(write)) = tunnel.remove_exchange(tag) {
                    let (gateway_id, tag) = write.requester;
                    context.send_event(gateway_id, GatewayEvent::Response(tag, response));
                }
            }
            GatewayEvent::Failure(tag, failure) => {
                if let Some(exchange) = tunnel.remove_exchange(tag) {
                    self.fail_exchange(context, exchange, failure);
                }
            }
            GatewayEvent::Redirect(tag, replica_ids) => match tunnel.remove_exchange(tag) {
                Some(Exchange::Subscription(id)) => {
                    self.subscriptions.remove(&id);
                    self.redirect_subscription(context, id, &replica_ids);
                }
                // Another first node has another counterpart.
                Some(Exchange::Write(write)) => {
                    let (gateway_id, tag) = write.requester;
                    context.send_event(gateway_id, GatewayEvent::Redirect(tag, Vec::new()));
                }
                Some(Exchange::ExpiredWrite(_)) | None => {}
            },
            GatewayEvent::Pong | GatewayEvent::Lagging | GatewayEvent::Stamp(_) => {}
        }
    }

    /// The peer no longer has the tunnel `tunnel_id`.
    pub fn handle_reset(&mut self, context: &mut Context, peer_id: NodeId, tunnel_id: RequestId) {
        if (self.tunnels.get(&peer_id)).is_some_and(|tunnel| tunnel.has_id(tunnel_id)) {
            self.close_tunnel(context, peer_id);
        }
    }

    /// Starts the tunnel anew, because the previous link may have lost messages.
    pub fn handle_link_change(&mut self, context: &mut Context, peer_id: NodeId) {
        self.close_tunnel(context, peer_id);
    }

    /// Keeps a tunnel to each peer of the new map. The others stay until they are unused.
    pub fn handle_map_change(&mut self, context: &Context) {
        (self.tunnels.values_mut()).for_each(|tunnel| tunnel.is_permanent = false);
        if context.topology.get_pod_count() > 1 {
            for peer_id in context.topology.list_peers(context.get_node_id()) {
                self.get_or_add_tunnel(context, peer_id).is_permanent = true;
            }
        }
    }

    /// Returns when [`Self::check_tunnels`] is due, unless the node's tick comes first.
    pub fn get_deadline(&self) -> Duration {
        self.deadline.unwrap_or(Duration::MAX)
    }

    /// `stall` is the time in which this node did not read its links.
    pub fn check_tunnels(&mut self, context: &mut Context, stall: Duration) {
        let mut findings = Vec::new();
        self.tunnels.retain(|peer_id, tunnel| {
            tunnel.expire_writes(context);
            let health = tunnel.check_health(context, stall);
            if matches!(health, Health::Suspect | Health::Dead) {
                findings.push((*peer_id, health));
            }
            health != Health::Expired
        });
        for (peer_id, health) in findings {
            match health {
                Health::Dead => self.close_tunnel(context, peer_id),
                _ => self.move_stalled_writes(context, peer_id),
            }
        }
        let tunnels = self.tunnels.values();
        self.deadline = tunnels.filter_map(OutgoingTunnel::find_deadline).min();
    }

    fn get_or_add_tunnel(&mut self, context: &Context, peer_id: NodeId) -> &mut OutgoingTunnel {
        (self.tunnels.entry(peer_id)).or_insert_with(|| OutgoingTunnel::new(peer_id, context.now))
    }

    fn is_responsive(&self, peer_id: NodeId) -> bool {
        (self.tunnels.get(&peer_id)).is_some_and(OutgoingTunnel::is_responsive)
    }

    fn close_tunnel(&mut self, context: &mut Context, peer_id: NodeId) {
        if let Some(tunnel) = self.tunnels.get_mut(&peer_id) {
            for exchange in tunnel.restart(context) {
                self.fail_exchange(context, exchange, Failure::Unavailable);
            }
        }
    }

    fn fail_exchange(&mut self, context: &mut Context, exchange: Exchange, failure: Failure) {
        match exchange {
            Exchange::Write(write) => self.retry_write(context, write, failure),
            Exchange::ExpiredWrite(_) => {}
            Exchange::Subscription(id @ (gateway_id, tag)) => {
                self.subscriptions.remove(&id);
                context.send_event(gateway_id, GatewayEvent::Failure(tag, failure));
            }
        }
    }
}
