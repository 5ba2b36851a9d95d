//! A worker's links to the relay nodes, and the choice of a node for a request.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::seq::IteratorRandom;
use sorrel_wire::channel::ChannelHeader;
use sorrel_wire::frame::{Failure, GatewayLinkFrame, NodeId, Tag, UpstreamBody, UpstreamFrame};

use super::OVERLOADED;
use super::aperture::ActiveWidth;
use super::link_queue::LinkQueue;
use super::rebalancing::Displaced;
use crate::config::{Aperture, Timeouts};
use crate::failure_detector::{FailureDetector, LinkUsage, Liveness};
use crate::metrics::Metrics;
use crate::round_trip::{MIN_COMPARED_NODE_COUNT, RoundTrip, compute_slow_threshold};

/// Capacity of a link's send queue. Writes may fill half of it and acks three quarters, so that
/// acks, which free space, and `Unsubscribe` frames, which must not be lost, still fit.
const LINK_QUEUE_BYTES: usize = 32 << 20;

/// How long a node gets no new requests after another completed a write that it had not.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(1);

/// Longest wait of an ack for another frame to share a packet with.
const MAX_ACK_DELAY: Duration = Duration::from_millis(100);

/// A subscription takes a redirect, the request and a majority read. Two nodes are at most twice as far
/// apart as the farthest is from the gateway.
const ROUND_TRIPS_PER_REQUEST: u32 = 4;

/// A smaller share of near nodes than one zone of this many gets no preference.
const MAX_ZONE_COUNT: usize = 5;

pub(super) struct NodeTable {
    /// Sorted by ID, so that all gateways agree on the ring that their apertures divide.
    nodes: Vec<Node>,
    /// The indexes of those that are not distant, if some are and enough remain.
    near_indexes: Vec<usize>,
    /// The longest time that a request may spend in the network.
    network_delay: Duration,
    aperture: Aperture,
    pub active_width: ActiveWidth,
    metrics: Arc<Metrics>,
}

pub(super) struct Node {
    id: NodeId,
    link: Option<(LinkQueue, FailureDetector)>,
    has_had_link: bool,
    avoided_until: Option<Instant>,
    /// When the deferred acks are written, unless another frame has taken them along.
    ack_deadline: Option<Instant>,
    /// It has not been ready since it was last lagging, unresponsive or disconnected.
    is_absent: bool,
    /// It is `timeouts.distant` farther than the nearest node.
    is_distant: bool,
    /// For how long it has been unresponsive or disconnected.
    outage_duration: Duration,
    pub round_trip: RoundTrip,
    pub write_count: usize,
    pub subscription_count: usize,
    pub displaced: Displaced,
}

impl NodeTable {
    pub fn new(aperture: Aperture, metrics: Arc<Metrics>) -> Self {
        Self {
            nodes: Vec::new(),
            near_indexes: Vec::new(),
            network_delay: Duration::ZERO,
            aperture,
            active_width: ActiveWidth::new(aperture),
            metrics,
        }
    }

    /// Adds a node without a link, unless it is listed.
    pub fn insert(&mut self, id: NodeId) {
        if let Err(index) = self.find_index(id) {
            let node = Node {
                id,
                link: None,
                has_had_link: false,
                avoided_until: None,
                ack_deadline: None,
                is_absent: true,
                is_distant: false,
                outage_duration: Duration::ZERO,
                round_trip: RoundTrip::default(),
                write_count: 0,
                subscription_count: 0,
                displaced: Displaced::default(),
            };
            self.nodes.insert(index, node);
            self.near_indexes.clear();
        }
    }

    /// Removes a node that has no link and no request.
    pub fn remove(&mut self, id: NodeId) {
        self.nodes.retain(|node| node.id != id);
        self.near_indexes.clear();
    }

    /// Returns a node that has a link or an open request, and so is listed.
    pub fn get_mut(&mut self, id: NodeId) -> &mut Node {
        self.find_mut(id).expect("a node in use is listed")
    }

    pub fn find_mut(&mut self, id: NodeId) -> Option<&mut Node> {
        let index = self.find_index(id).ok()?;
        Some(&mut self.nodes[index])
    }

    pub fn set_link(&mut self, id: NodeId, is_open: bool) {
        let node = self.get_mut(id);
        let change = i64::from(is_open) - i64::from(node.link.is_some());
        node.link = is_open.then(|| (LinkQueue::default(), FailureDetector::new()));
        node.has_had_link |= is_open;
        node.round_trip = RoundTrip::default();
        node.is_absent |= node.link.is_none();
        self.metrics.node_links.inc_by(change);
    }

    pub fn has_link(&self) -> bool {
        self.nodes.iter().any(|node| node.link.is_some())
    }

    /// Returns whether every node is ready and has answered its pings.
    pub fn is_settled(&self) -> bool {
        let has_answered = |link: &(_, FailureDetector)| !link.1.is_ping_unanswered();
        (self.nodes.iter()).all(|node| node.is_ready() && node.link.iter().all(has_answered))
    }

    pub fn get_network_delay(&self) -> Duration {
        self.network_delay
    }

    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_liveness(&self, id: NodeId) -> Liveness {
        self.find_index(id).map_or(Liveness::Disconnected, |index| {
            self.nodes[index].get_liveness()
        })
    }

    /// Returns whether the node has a link, and has not been silent for `timeouts.unresponsive`.
    pub fn is_reachable(&self, id: NodeId) -> bool {
        self.get_liveness(id) < Liveness::Unresponsive
    }

    /// Returns for how long `id` has not been reachable.
    pub fn get_outage_duration(&self, id: NodeId) -> Duration {
        (self.find_index(id)).map_or(Duration::ZERO, |index| self.nodes[index].outage_duration)
    }

    pub fn count_reachable_nodes(&self) -> usize {
        self.list_reachable_ids().count()
    }

    /// Returns a random reachable node that is not `excluded`, of `candidates` unless that is empty.
    pub fn draw_reachable_node(
        &self,
        candidates: &[NodeId],
        excluded: &[NodeId],
        rng: &mut impl Rng,
    ) -> Option<NodeId> {
        let is_candidate = |id: &NodeId| candidates.is_empty() || candidates.contains(id);
        let ids = self.list_reachable_ids().filter(is_candidate);
        ids.filter(|id| !excluded.contains(id)).choose(rng)
    }

    /// Returns a random responsive node that is not `excluded`, even an avoided one.
    pub fn draw_responsive_node(&self, excluded: &[NodeId], rng: &mut impl Rng) -> Option<NodeId> {
        let nodes = self
            .nodes
            .iter()
            .filter(|node| !excluded.contains(&node.id));
        let responsive = nodes.filter(|node| node.get_liveness() == Liveness::Responsive);
        responsive.map(|node| node.id).choose(rng)
    }

    pub fn is_absent(&self, id: NodeId) -> bool {
        (self.find_index(id)).is_ok_and(|index| self.nodes[index].is_absent)
    }

    /// Returns the node for `channel` while all nodes are ready.
    pub fn find_first_choice(&self, channel: &ChannelHeader) -> Option<NodeId> {
        let index = self.rank_nodes(channel, self.nodes.len()).next()?;
        Some(self.nodes[index].id)
    }

    /// Returns whether a silent node has open writes while another node is responsive.
    pub fn has_reroutable_writes(&self) -> bool {
        let is_responsive = |node: &Node| node.get_liveness() == Liveness::Responsive;
        let is_blocking = |node: &Node| node.write_count > 0 && !is_responsive(node);
        self.nodes.iter().any(is_blocking) && self.nodes.iter().any(is_responsive)
    }

    /// Returns the best node for `channel` that is not `excluded` and no worse than `worst`. The first
    /// choice is among `width` nodes of the aperture.
    pub fn choose_for_channel(
        &self,
        channel: &ChannelHeader,
        width: usize,
        excluded: &[NodeId],
        worst: Liveness,
    ) -> Option<NodeId> {
        let indexes = self.rank_nodes(channel, width);
        choose_node(indexes.map(|index| &self.nodes[index]), excluded, worst)
    }

    /// Returns the best connected node of `candidates` that is not `excluded`. A near one is better.
    pub fn choose_from(&self, candidates: &[NodeId], excluded: &[NodeId]) -> Option<NodeId> {
        let indexes = candidates.iter().filter_map(|id| self.find_index(*id).ok());
        let nodes = indexes.map(|index| &self.nodes[index]);
        let near_nodes = nodes.clone().filter(|node| !node.is_distant);
        choose_node(near_nodes.chain(nodes), excluded, Liveness::Unresponsive)
    }

    /// Sends pings and closes dead links. Returns the nodes that should lose their subscriptions.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        elapsed: Duration,
        timeouts: &Timeouts,
    ) -> Vec<NodeId> {
        let node_count = self.count_nodes();
        let is_unused = |node: &Node| node.write_count + node.subscription_count == 0;
        let is_worker_idle = self.nodes.iter().all(is_unused);
        for node in &mut self.nodes {
            let was_responsive = node.get_liveness() == Liveness::Responsive;
            node.handle_tick(now, elapsed, node_count, is_worker_idle, timeouts);
            if was_responsive && node.get_liveness() != Liveness::Responsive {
                self.metrics.node_suspicions.inc();
            }
            node.is_absent = node.get_liveness() >= Liveness::Unresponsive
                || (node.is_absent && !node.is_ready());
        }
        self.avoid_slow_nodes(now, timeouts.slow);
        self.update_distances(timeouts.distant);
        self.active_width.handle_tick(node_count, now);
        // If half of the nodes are silent, the cause is shared, and moving devices adds only load.
        let count_nodes = |liveness| {
            let nodes = self.nodes.iter();
            nodes.filter(|node| node.get_liveness() == liveness).count()
        };
        let linked_count = self.nodes.len() - count_nodes(Liveness::Disconnected);
        if 2 * count_nodes(Liveness::Responsive) <= linked_count {
            return Vec::new();
        }
        let nodes = self.nodes.iter();
        nodes
            .filter(|node| node.get_liveness() == Liveness::Unresponsive)
            .filter(|node| node.subscription_count > 0)
            .map(|node| node.id)
            .collect()
    }

    /// Returns the displaced subscriptions that move in this tick, each with its home.
    pub fn take_due_subscriptions(&mut self) -> Vec<(NodeId, Tag)> {
        let mut due = Vec::new();
        for node in self.nodes.iter_mut().filter(|node| node.is_ready()) {
            due.extend(node.displaced.handle_tick().map(|tag| (node.id, tag)));
        }
        due
    }

    /// Returns the indexes of all nodes, the near ones first and then once more.
    fn rank_nodes(&self, channel: &ChannelHeader, width: usize) -> impl Iterator<Item = usize> {
        let near_ranks = rank_indexes(self.aperture, channel, self.near_indexes.len(), width);
        (near_ranks.map(|rank| self.near_indexes[rank])).chain(rank_indexes(
            self.aperture,
            channel,
            self.nodes.len(),
            width,
        ))
    }

    fn update_distances(&mut self, margin: Duration) {
        let distances = self.nodes.iter().map(|node| node.round_trip.get_distance());
        self.network_delay = distances.max().unwrap_or_default() * ROUND_TRIPS_PER_REQUEST;
        let get_distance = |node: &Node| node.round_trip.get_settled_distance();
        let Some(least_distance) = self.nodes.iter().filter_map(get_distance).min() else {
            return;
        };
        self.near_indexes.clear();
        for (index, node) in self.nodes.iter_mut().enumerate() {
            // A node without a link keeps its class, so that the others keep their channels.
            if let Some(distance) = get_distance(node) {
                node.is_distant = distance - least_distance > margin;
            }
            self.near_indexes
                .extend((!node.is_distant).then_some(index));
        }
        // Fewer coordinators would each see more of one blob's copies arrive together, or be overloaded.
        let min_count = (self.aperture.width.get() as usize).max(self.nodes.len() / MAX_ZONE_COUNT);
        if !(min_count..self.nodes.len()).contains(&self.near_indexes.len()) {
            self.near_indexes.clear();
        }
    }

    fn avoid_slow_nodes(&mut self, now: Instant, margin: Duration) {
        let round_trips = self.nodes.iter().map(|node| node.round_trip.get_smoothed());
        let Some(threshold) = compute_slow_threshold(round_trips.flatten(), margin) else {
            return;
        };
        for node in &mut self.nodes {
            if node.round_trip.get_smoothed() > Some(threshold) {
                if node.avoided_until.is_none() {
                    self.metrics.slow_nodes.inc();
                }
                node.start_avoidance(now);
            }
        }
    }

    fn list_reachable_ids(&self) -> impl Iterator<Item = NodeId> {
        let ids = self.nodes.iter().map(|node| node.id);
        ids.filter(|id| self.is_reachable(*id))
    }

    fn find_index(&self, id: NodeId) -> Result<usize, usize> {
        self.nodes.binary_search_by_key(&id, |node| node.id)
    }
}

impl Node {
    /// Queues a frame. An `Unsubscribe` that does not fit closes the link, which has the same effect.
    pub fn send_frame(&mut self, tag: Tag, body: UpstreamBody) -> Result<(), Failure> {
        self.queue_frame(tag, body, true)?;
        self.ack_deadline = None;
        Ok(())
    }

    /// Queues an ack that waits for the link's next frame, or at most [`MAX_ACK_DELAY`].
    pub fn send_deferred_ack(
        &mut self,
        tag: Tag,
        ack: UpstreamBody,
        now: Instant,
    ) -> Result<(), Failure> {
        self.ack_deadline.get_or_insert(now + MAX_ACK_DELAY);
        self.queue_frame(tag, ack, false)
    }

    pub fn get_queue_mut(&mut self) -> Option<&mut LinkQueue> {
        self.link.as_mut().map(|link| &mut link.0)
    }

    fn queue_frame(&mut self, tag: Tag, body: UpstreamBody, is_due: bool) -> Result<(), Failure> {
        let queue = self.get_queue_mut().filter(|queue| !queue.is_closed);
        let queue = queue.ok_or(Failure::Unavailable)?;
        let max_queued_bytes = match body {
            UpstreamBody::Write(..)
            | UpstreamBody::ReservedWrite(..)
            | UpstreamBody::FreeWrite(..)
            | UpstreamBody::SharedWrite(..)
            | UpstreamBody::ReservedSubscribe(..)
            | UpstreamBody::Subscribe(..) => LINK_QUEUE_BYTES / 2,
            UpstreamBody::Ack(_) => LINK_QUEUE_BYTES / 4 * 3,
            UpstreamBody::Unsubscribe => usize::MAX,
        };
        if queue.get_queued_bytes() > max_queued_bytes {
            return Err(OVERLOADED);
        }
        queue.push_frame(
            &GatewayLinkFrame::Forward(UpstreamFrame { tag, body }),
            is_due,
        );
        queue.is_closed = queue.get_queued_bytes() > LINK_QUEUE_BYTES;
        Ok(())
    }

    pub fn record_message(&mut self) {
        if let Some((_, detector)) = &mut self.link {
            detector.record_message();
        }
    }

    /// Prefers other nodes for a while: this one answers pings, but is slow or cut off.
    pub fn start_avoidance(&mut self, now: Instant) {
        self.avoided_until = Some(now + AVOIDANCE_PERIOD);
    }

    /// The node ends subscriptions by itself. They return as after an absence.
    pub fn record_lag(&mut self, now: Instant) {
        self.start_avoidance(now);
        self.is_absent = true;
    }

    /// Returns whether the node is responsive and not avoided.
    pub fn is_ready(&self) -> bool {
        self.get_liveness() == Liveness::Responsive && self.avoided_until.is_none()
    }

    fn get_liveness(&self) -> Liveness {
        let link = self.link.as_ref();
        link.map_or(Liveness::Disconnected, |link| link.1.get_liveness())
    }

    fn handle_tick(
        &mut self,
        now: Instant,
        elapsed: Duration,
        node_count: usize,
        is_worker_idle: bool,
        timeouts: &Timeouts,
    ) {
        if self.get_liveness() >= Liveness::Unresponsive {
            // When it returns, it first has to link to its peers or work through what they have sent.
            // The order in which a new worker's links open says nothing about the nodes.
            if self.has_had_link {
                self.start_avoidance(now);
            }
            self.outage_duration += elapsed;
        } else {
            self.outage_duration = Duration::ZERO;
        }
        self.avoided_until.take_if(|deadline| *deadline <= now);
        let Some((queue, detector)) = &mut self.link else {
            return;
        };
        if self
            .ack_deadline
            .take_if(|deadline| *deadline <= now)
            .is_some()
        {
            queue.flush_frames();
        }
        let usage = match (self.write_count, self.subscription_count) {
            (1.., _) => LinkUsage::Writes,
            (0, 1..) => LinkUsage::Subscriptions { node_count },
            (0, 0) if is_worker_idle => LinkUsage::Idle,
            (0, 0) => LinkUsage::Unused,
        };
        let is_compared =
            node_count >= MIN_COMPARED_NODE_COUNT && !matches!(usage, LinkUsage::Unused);
        let is_probe_due = match usage {
            LinkUsage::Idle => self.round_trip.is_unmeasured(),
            _ => self.round_trip.is_probe_due(is_compared, now),
        };
        detector.distance = self.round_trip.get_distance();
        if detector.handle_tick(elapsed, usage, timeouts) || is_probe_due {
            queue.push_frame(&GatewayLinkFrame::Ping, true);
            self.round_trip.record_ping(now);
        }
        if detector.get_liveness() == Liveness::Disconnected && !queue.is_closed {
            tracing::warn!(node_id = self.id.0, timeout = ?timeouts.link, "closing a silent node link");
            queue.is_closed = true;
        }
    }
}

/// Returns the first of the nodes in the best state.
fn choose_node<'table>(
    nodes: impl Iterator<Item = &'table Node>,
    excluded: &[NodeId],
    worst: Liveness,
) -> Option<NodeId> {
    let mut best = None;
    for node in nodes.filter(|node| node.get_liveness() <= worst && !excluded.contains(&node.id)) {
        let state = (node.get_liveness(), node.avoided_until.is_some());
        if state == (Liveness::Responsive, false) {
            return Some(node.id);
        }
        if best.is_none_or(|(best_state, _)| state < best_state) {
            best = Some((state, node.id));
        }
    }
    best.map(|(_, id)| id)
}

/// Returns a permutation of `0..node_count`. Only the first index is within `aperture`, so the
/// channels of a failed node spread over all others.
fn rank_indexes(
    aperture: Aperture,
    channel: &ChannelHeader,
    node_count: usize,
    width: usize,
) -> impl Iterator<Item = usize> {
    // The encapsulated key is a fresh public key, so its bytes serve as the hash.
    let words = channel.encapsulated_key.as_chunks().0;
    let [hash, offset] = [words[0], words[1]].map(u32::from_le_bytes);
    let first = aperture.select_active_index(hash, node_count.max(1), width);
    (0..node_count).map(move |rank| match rank {
        0 => first,
        _ => (first + 1 + (offset as usize + rank) % (node_count - 1)) % node_count,
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn generate_channel(rng: &mut ChaCha8Rng) -> ChannelHeader {
        ChannelHeader {
            key_epoch: 0,
            encapsulated_key: rng.random(),
        }
    }

    #[test]
    fn avoids_a_slow_node_until_it_recovers() {
        let mut table = NodeTable::new(Aperture::default(), Arc::new(Metrics::new()));
        (0..6).for_each(|index| table.insert(NodeId(index)));
        let mut now = Instant::now();
        let mut measure_pings = |first_round_trip_ms| {
            for _ in 0..20 {
                now += AVOIDANCE_PERIOD;
                for node in &mut table.nodes {
                    let round_trip_ms = if node.id.0 == 0 {
                        first_round_trip_ms
                    } else {
                        4
                    };
                    node.round_trip
                        .record_ping(now - Duration::from_millis(round_trip_ms));
                    node.round_trip.record_pong(now);
                    node.avoided_until = None;
                }
                table.avoid_slow_nodes(now, Timeouts::default().slow);
            }
            let avoided = table
                .nodes
                .iter()
                .filter(|node| node.avoided_until.is_some());
            avoided.map(|node| node.id.0).collect::<Vec<_>>()
        };
        assert!(measure_pings(6).is_empty());
        assert_eq!(measure_pings(20), [0]);
        assert!(measure_pings(4).is_empty());
    }

    #[test]
    fn ranks_every_node_once() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for node_count in 0..40 {
            let mut indexes: Vec<_> = rank_indexes(
                Aperture::default(),
                &generate_channel(&mut rng),
                node_count,
                2,
            )
            .collect();
            indexes.sort();
            assert_eq!(indexes, Vec::from_iter(0..node_count));
        }
    }

    #[test]
    fn spreads_first_and_second_choices_evenly() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        let mut pair_counts = std::collections::BTreeMap::new();
        for _ in 0..20_000 {
            let pair: Vec<_> = rank_indexes(Aperture::default(), &generate_channel(&mut rng), 5, 2)
                .take(2)
                .collect();
            *pair_counts.entry(pair).or_insert(0) += 1;
        }
        assert_eq!(pair_counts.len(), 5 * 4);
        assert!(
            pair_counts
                .values()
                .all(|count| (850..1_150).contains(count))
        );
    }
}
