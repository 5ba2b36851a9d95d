//! This node's end of a tunnel to one peer: sequence numbers, open requests and liveness.

use std::collections::BTreeMap;
use std::time::Duration;

use sorrel_wire::frame::{Failure, NodeId, Tag};

use super::writes::ForwardedWrite;
use crate::message::{PeerMessage, RequestId, TunnelHeader, TunnelMessage};
use crate::node::context::Context;
use crate::node::context::tunnels::IDLE_PING_DELAY;
use crate::node::interface::{GatewayEvent, GatewayRequest, SubscriptionId};
use crate::node::subscriptions::PUSH_REPORT_CELLS;

/// The silence after which a tunnel is pinged: with open writes, and with subscriptions.
const WRITE_PING_DELAY: Duration = Duration::from_millis(20);
const SUBSCRIPTION_PING_DELAY: Duration = Duration::from_millis(500);

/// A peer whose answer to a ping is this much later than a round trip gets no new requests.
const SUSPECT_TIMEOUT: Duration = Duration::from_millis(24);

/// After this long it starts to lose its subscriptions, each of which costs a majority read.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_millis(70);

/// After this long the tunnel ends, and its subscriptions with it.
const DEAD_TIMEOUT: Duration = Duration::from_secs(1);

/// A first answer that takes longer shows a pause, and not a distance.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);

const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);

const REDIAL_INTERVAL: Duration = Duration::from_secs(1);

/// A tunnel that the map does not call for is dropped after this long without an open request.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(30);

pub struct OutgoingTunnel {
    /// The map makes the peer a member of this node's pod, or a counterpart.
    pub is_permanent: bool,
    peer_id: NodeId,
    /// The header of the next request, while the link is open.
    next_header: Option<TunnelHeader>,
    received_count: u64,
    /// By the sequence number of the request, which tells the peer nothing but the order.
    exchanges: BTreeMap<Tag, Exchange>,
    write_bytes: usize,
    /// No write with a lower tag waits for its answer.
    first_write_tag: Tag,
    next_expiry_at: Duration,
    unreported_cell_count: usize,
    /// When the peer last sent an event, or the first of the open writes was sent.
    quiet_since: Duration,
    pinged_at: Option<Duration>,
    /// That of the first ping, or the shortest of the link's probes. The timeouts begin after it.
    round_trip: Duration,
    is_suspect: bool,
    /// What the pauses of all peers multiply the timeouts by.
    timeout_factor: u32,
    used_at: Duration,
    next_dial_at: Duration,
}

/// An open request.
pub enum Exchange {
    Write(ForwardedWrite),
    Subscription(SubscriptionId),
    /// Its requester has an answer. The peer has yet to read it, so these bytes still count.
    ExpiredWrite(usize),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Normal,
    Suspect,
    Dead,
    /// It is closed, and no longer needed.
    Expired,
}

impl OutgoingTunnel {
    pub fn new(peer_id: NodeId, now: Duration) -> Self {
        Self {
            is_permanent: false,
            peer_id,
            next_header: None,
            received_count: 0,
            exchanges: BTreeMap::new(),
            write_bytes: 0,
            first_write_tag: Tag(0),
            next_expiry_at: now,
            unreported_cell_count: 0,
            quiet_since: now,
            pinged_at: None,
            round_trip: Duration::ZERO,
            is_suspect: false,
            timeout_factor: 1,
            used_at: now,
            next_dial_at: now,
        }
    }

    pub fn has_id(&self, tunnel_id: RequestId) -> bool {
        (self.next_header).is_some_and(|header| header.tunnel_id == tunnel_id)
    }

    /// Returns whether the peer has answered through this tunnel.
    pub fn is_established(&self) -> bool {
        self.received_count > 0
    }

    /// Returns whether the tunnel is established, and no answer is overdue.
    pub fn is_responsive(&self) -> bool {
        self.is_established() && !self.is_suspect
    }

    /// Returns whether the peer is silent for so long that its subscriptions should move.
    pub fn is_unresponsive(&self, now: Duration) -> bool {
        let timeout = self.round_trip + UNRESPONSIVE_TIMEOUT * self.timeout_factor;
        (self.pinged_at).is_some_and(|pinged_at| now >= pinged_at + timeout)
    }

    /// Returns when [`Self::check_health`] is due for the sake of open writes.
    pub fn find_deadline(&self) -> Option<Duration> {
        (self.write_bytes > 0 && !self.is_suspect).then(|| match self.pinged_at {
            Some(pinged_at) => pinged_at + self.round_trip + SUSPECT_TIMEOUT * self.timeout_factor,
            None => self.quiet_since + WRITE_PING_DELAY,
        })
    }

    /// Returns the memory of the open writes.
    pub fn get_write_bytes(&self) -> usize {
        self.write_bytes
    }

    /// Sends the request that `build_request` makes for a new tag, and returns that tag.
    ///
    /// # Panics
    /// If the tunnel is not responsive.
    pub fn start_exchange(
        &mut self,
        context: &mut Context,
        exchange: Exchange,
        is_detour: bool,
        build_request: impl FnOnce(Tag) -> GatewayRequest,
    ) -> Tag {
        let tag = Tag(self.next_header.expect("the tunnel is open").sequence);
        if let Exchange::Write(write) = &exchange {
            if self.write_bytes == 0 {
                self.quiet_since = context.now;
            }
            self.write_bytes += write.get_bytes();
        }
        self.used_at = context.now;
        self.exchanges.insert(tag, exchange);
        self.send_numbered(context, build_request(tag), is_detour);
        tag
    }

    /// Sends a request that has no answer of its own.
    pub fn send_request(&mut self, context: &mut Context, request: GatewayRequest) {
        self.send_numbered(context, request, false);
    }

    pub fn find_exchange(&self, tag: Tag) -> Option<&Exchange> {
        self.exchanges.get(&tag)
    }

    pub fn list_writes(&self) -> impl Iterator<Item = (Tag, &ForwardedWrite)> {
        (self.exchanges.iter()).filter_map(|(tag, exchange)| match exchange {
            Exchange::Write(write) => Some((*tag, write)),
            Exchange::Subscription(_) | Exchange::ExpiredWrite(_) => None,
        })
    }

    pub fn list_subscriptions(&self) -> impl Iterator<Item = SubscriptionId> {
        (self.exchanges.values()).filter_map(|exchange| match exchange {
            Exchange::Write(_) | Exchange::ExpiredWrite(_) => None,
            Exchange::Subscription(id) => Some(*id),
        })
    }

    pub fn remove_exchange(&mut self, tag: Tag) -> Option<Exchange> {
        let exchange = self.exchanges.remove(&tag)?;
        self.write_bytes -= match &exchange {
            Exchange::Write(write) => write.get_bytes(),
            Exchange::ExpiredWrite(write_bytes) => *write_bytes,
            Exchange::Subscription(_) => 0,
        };
        Some(exchange)
    }

    /// Fails the writes that are past their deadline. It visits no subscription that precedes them all.
    pub fn expire_writes(&mut self, context: &mut Context) {
        let Some(header) = (self.next_header).filter(|_| context.now >= self.next_expiry_at) else {
            return;
        };
        self.next_expiry_at = context.now + EXPIRY_INTERVAL;
        let first_tag = std::mem::replace(&mut self.first_write_tag, Tag(header.sequence));
        for (tag, exchange) in self.exchanges.range_mut(first_tag..) {
            let Exchange::Write(write) = exchange else {
                continue;
            };
            if write.is_expired(context.now) {
                write.fail(context, Failure::Unavailable);
                *exchange = Exchange::ExpiredWrite(write.get_bytes());
            } else {
                self.first_write_tag = self.first_write_tag.min(*tag);
            }
        }
    }

    /// Accounts for an event. Returns false if an earlier one was lost.
    pub fn accept_event(
        &mut self,
        context: &mut Context,
        header: TunnelHeader,
        event: &GatewayEvent,
    ) -> bool {
        if header.sequence != self.received_count {
            return false;
        }
        self.received_count += 1;
        self.quiet_since = context.now;
        if let Some(pinged_at) = self.pinged_at.take() {
            let delay = context.now - pinged_at;
            if header.sequence == 0 {
                self.round_trip = delay.min(MAX_ROUND_TRIP);
            }
            let probes = &context.peers.get_peer(self.peer_id).probes;
            self.round_trip = (probes.find_min_round_trip())
                .map_or(self.round_trip, |minimum| minimum.min(self.round_trip));
            (context.lag.pause_peak).record_answer(delay.saturating_sub(self.round_trip));
        }
        self.is_suspect = false;
        if let GatewayEvent::Push(_, push) = event {
            self.unreported_cell_count += push.cells.len();
            if self.unreported_cell_count >= PUSH_REPORT_CELLS {
                let cell_count = std::mem::take(&mut self.unreported_cell_count);
                self.send_request(context, GatewayRequest::PushesSent(cell_count));
            }
        }
        true
    }

    /// Ends the tunnel, opens its successor if the link is open, and returns the open requests.
    ///
    /// The peer drops the old tunnel when it sees the new one, or loses the link too.
    pub fn restart(&mut self, context: &mut Context) -> impl Iterator<Item = Exchange> + use<> {
        let successor = Self {
            is_permanent: self.is_permanent,
            used_at: self.used_at,
            next_dial_at: self.next_dial_at,
            ..Self::new(self.peer_id, context.now)
        };
        let previous = std::mem::replace(self, successor);
        self.open(context);
        previous.exchanges.into_values()
    }

    /// Opens the tunnel or pings the peer when that is due.
    pub fn check_health(&mut self, context: &mut Context, stall: Duration) -> Health {
        let now = context.now;
        if self.is_permanent || !self.exchanges.is_empty() {
            self.used_at = now;
        } else if now >= self.used_at + UNUSED_TIMEOUT {
            return Health::Expired;
        }
        self.timeout_factor = (context.lag.pause_peak).compute_timeout_factor(SUSPECT_TIMEOUT);
        if self.next_header.is_none() {
            self.open(context);
            return Health::Normal;
        }
        let Some(pinged_at) = &mut self.pinged_at else {
            let delay = match (self.write_bytes, self.exchanges.len()) {
                (1.., _) => WRITE_PING_DELAY,
                (0, 1..) => SUBSCRIPTION_PING_DELAY,
                (0, 0) => IDLE_PING_DELAY,
            };
            if now >= self.quiet_since + delay {
                self.send_ping(context);
            }
            return Health::Normal;
        };
        *pinged_at = now.min(*pinged_at + stall);
        self.is_suspect =
            now >= *pinged_at + self.round_trip + SUSPECT_TIMEOUT * self.timeout_factor;
        match self.is_suspect {
            true if now >= *pinged_at + DEAD_TIMEOUT => Health::Dead,
            true => Health::Suspect,
            false => Health::Normal,
        }
    }

    fn open(&mut self, context: &mut Context) {
        if context.peers.get_peer(self.peer_id).is_connected() {
            self.next_header = Some(TunnelHeader {
                tunnel_id: context.allocate_request_id(),
                sequence: 0,
            });
            self.send_ping(context);
        } else if context.now >= self.next_dial_at {
            self.next_dial_at = context.now + REDIAL_INTERVAL;
            context.share_map(self.peer_id);
        }
    }

    fn send_ping(&mut self, context: &mut Context) {
        self.pinged_at = Some(context.now);
        self.send_request(context, GatewayRequest::Ping);
        (context.peers.get_peer(self.peer_id)).expect_answer(context.now);
    }

    fn send_numbered(&mut self, context: &mut Context, request: GatewayRequest, is_detour: bool) {
        if let Some(next_header) = &mut self.next_header {
            let header = next_header.take_next();
            let message = TunnelMessage::Request {
                header,
                is_detour,
                request,
            };
            context.send_message(self.peer_id, PeerMessage::Tunnel(Box::new(message)));
        }
    }
}
