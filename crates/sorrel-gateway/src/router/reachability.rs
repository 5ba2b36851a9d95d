//! Measures the share of mailboxes that this worker can serve, and sends devices to other gateways
//! if they may do better.
//!
//! A count of links does not tell: half of the nodes may have a majority of every shard, or of none.
//! So after a failure the worker subscribes to random mailboxes, which stores nothing. Only a refusal
//! or a silent link counts against it. A late answer is an overload, which all gateways share.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use arrayvec::ArrayVec;
use rand::RngExt;
use sorrel_net::device::CloseReason;
use sorrel_wire::channel::{Channel, Context};
use sorrel_wire::frame::{NodeId, Tag, UpstreamBody};
use sorrel_wire::mailbox::SubscribeRequest;
use sorrel_wire::{ReadAuthorization, ReadKey};

use super::subscriptions::MAX_ATTEMPT_COUNT;
use super::{ConnectionId, Router};
use crate::token_bucket::TokenBucket;

const PROBES_PER_ROUND: usize = 32;

/// Consecutive rounds with a failed probe, after which the worker acts on their results.
const DECISION_ROUND_COUNT: usize = 3;

/// Consecutive rounds without a served probe, after which every connection is closed. A restart of
/// the nodes is usually over by then.
const EVICTION_ROUND_COUNT: usize = 8;

/// Below one half by twice the sampling error, so that two equal sides do not both count as minorities.
const MINORITY_PERCENT: usize = 40;

/// These bound the handshakes that devices waste if no gateway does better.
const MIN_CONNECTION_AGE: Duration = Duration::from_secs(20);
const MAX_CLOSES_PER_S: f64 = 200.0;

/// Replaces [`MIN_CONNECTION_AGE`] for a device whose own shard is unreachable.
const MIN_UNSERVED_CONNECTION_AGE: Duration = Duration::from_secs(1);

/// A shard is *unreachable* if a redirect names this many replicas, and none is reachable. That is
/// more likely a fault of the gateway's network than of all those nodes.
const MIN_UNREACHABLE_REPLICA_COUNT: usize = 3;

/// Each must have been unreachable for this long, because overloaded nodes miss pings too.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);

/// Which mailboxes a worker can serve, compared with other gateways.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Reachability {
    /// As far as it knows, all that any gateway can serve.
    #[default]
    Full,
    /// Not all, and it lacks a link. A device whose request fails is told to reconnect.
    Partial,
    /// A minority, or a shard and half of the nodes are unreachable. New devices are also delayed,
    /// so that they prefer any other gateway.
    Minority,
    /// None, and it lacks a link. It refuses and disconnects devices.
    Isolated,
}

pub(super) struct ReachabilityProbes {
    /// Keyed by link tag.
    open_probes: HashMap<Tag, Probe, foldhash::fast::FixedState>,
    /// The served probes of the open round, if there is one.
    served_count: Option<usize>,
    /// Those of the latest consecutive rounds with a failed probe, newest first.
    served_counts: VecDeque<usize>,
    round_started_at: Instant,
    /// A device's request has failed since then.
    has_failure: bool,
    /// The rounds that have ended since a probe last found a shard unreachable.
    rounds_since_unreachable_shard: usize,
    close_budget: TokenBucket,
}

struct Probe {
    request: UpstreamBody,
    /// The last one has the request.
    attempted_nodes: ArrayVec<NodeId, MAX_ATTEMPT_COUNT>,
}

impl ReachabilityProbes {
    pub fn new(now: Instant) -> Self {
        Self {
            open_probes: HashMap::default(),
            served_count: None,
            served_counts: VecDeque::new(),
            round_started_at: now,
            has_failure: false,
            rounds_since_unreachable_shard: usize::MAX,
            close_budget: TokenBucket::new(MAX_CLOSES_PER_S, MAX_CLOSES_PER_S, now),
        }
    }

    pub fn contains_tag(&self, tag: Tag) -> bool {
        self.open_probes.contains_key(&tag)
    }

    /// Returns whether no round is open or needed to confirm an earlier one.
    pub fn is_idle(&self) -> bool {
        self.served_count.is_none() && self.served_counts.is_empty()
    }

    /// Returns the served probes of the last `round_count` rounds, if each had a failed one.
    fn sum_served_counts(&self, round_count: usize) -> Option<usize> {
        let counts = self.served_counts.iter().take(round_count);
        (counts.len() == round_count).then(|| counts.sum())
    }
}

impl Router {
    /// Returns the result of the latest probes.
    pub fn get_reachability(&self) -> Reachability {
        let Some(served_count) = self.probes.sum_served_counts(DECISION_ROUND_COUNT) else {
            return Reachability::Full;
        };
        let is_minority = 100 * served_count
            < MINORITY_PERCENT * DECISION_ROUND_COUNT * PROBES_PER_ROUND
            && 2 * self.probes.served_counts[0] < PROBES_PER_ROUND;
        let lacks_link = self.nodes.count_reachable_nodes() < self.nodes.count_nodes();
        let is_cut_off = self.lacks_node_majority()
            && self.probes.rounds_since_unreachable_shard <= DECISION_ROUND_COUNT;
        match served_count {
            0 if lacks_link => Reachability::Isolated,
            // With all links, its pod is cut off from the other pods.
            1.. if is_minority || is_cut_off => Reachability::Minority,
            _ if lacks_link => Reachability::Partial,
            _ => Reachability::Full,
        }
    }

    /// Returns whether each of the latest rounds had a failed probe. No probe goes to a fallback node.
    pub fn has_unserved_shards(&self) -> bool {
        self.probes
            .sum_served_counts(DECISION_ROUND_COUNT)
            .is_some()
    }

    /// Ends and starts rounds of probes. Call it after each [`Self::handle_tick`].
    pub fn probe_reachability(&mut self, now: Instant) {
        let is_due = now - self.probes.round_started_at >= self.timeouts.probe;
        if is_due || self.probes.open_probes.is_empty() {
            self.finish_probe_round(now);
        }
        let is_suspected = self.probes.has_failure
            || !self.probes.served_counts.is_empty()
            || self.lacks_node_majority();
        if is_due && is_suspected {
            self.start_probe_round(now);
        }
    }

    /// Records that a request of connection `id` was unavailable, and closes the connection if
    /// another gateway may serve the request.
    pub(super) fn record_unavailable_request(&mut self, id: ConnectionId, now: Instant) {
        self.probes.has_failure = true;
        if let Reachability::Partial | Reachability::Minority = self.get_reachability() {
            self.close_failing_connection(id, MIN_CONNECTION_AGE, now);
        }
    }

    /// Closes connection `id` if its subscription was redirected to an unreachable shard. Probes would
    /// miss a small share of the mailboxes.
    pub(super) fn record_redirect(&mut self, id: ConnectionId, replicas: &[NodeId], now: Instant) {
        if self.is_shard_unreachable(replicas) {
            self.close_failing_connection(id, MIN_UNSERVED_CONNECTION_AGE, now);
        }
    }

    fn is_shard_unreachable(&self, replicas: &[NodeId]) -> bool {
        replicas.len() >= MIN_UNREACHABLE_REPLICA_COUNT
            && (replicas.iter())
                .all(|id| self.nodes.get_outage_duration(*id) >= MIN_OUTAGE_DURATION)
    }

    fn lacks_node_majority(&self) -> bool {
        2 * self.nodes.count_reachable_nodes() <= self.nodes.count_nodes()
    }

    fn close_failing_connection(&mut self, id: ConnectionId, min_age: Duration, now: Instant) {
        let connection = self.connections.get_mut(id);
        if !connection.is_closing()
            && now - connection.opened_at >= min_age
            && self.probes.close_budget.try_take(1.0, now)
        {
            self.connections.close(id, CloseReason::Rebalance);
        }
    }

    /// Sends the probe with `tag`, if there is one, to one of `replicas`, or to any node if that is empty.
    pub(super) fn retry_probe(&mut self, tag: Tag, replicas: &[NodeId]) {
        if let Some(probe) = self.probes.open_probes.remove(&tag) {
            if self.is_shard_unreachable(replicas) {
                self.probes.rounds_since_unreachable_shard = 0;
            }
            self.send_probe(probe, replicas);
        }
    }

    /// Ends the open probe with `tag`. It counts as served unless its node is unreachable.
    pub(super) fn finish_probe(&mut self, tag: Tag) {
        let probe = (self.probes.open_probes.remove(&tag)).expect("the probe is open");
        let node_id = *probe.attempted_nodes.last().expect("the probe was sent");
        if self.nodes.is_reachable(node_id) {
            *self.probes.served_count.get_or_insert(0) += 1;
        }
        if let Some(node) = self.nodes.find_mut(node_id) {
            // It fails only if the link is closed, which ends the subscription too.
            let _ = node.send_frame(tag, UpstreamBody::Unsubscribe);
        }
    }

    fn start_probe_round(&mut self, now: Instant) {
        (self.probes.round_started_at, self.probes.has_failure) = (now, false);
        let relay_key = self.relay_key.get_unverified_key();
        let Ok(channel) = Channel::initiate(&relay_key, &mut self.rng) else {
            return;
        };
        self.probes.served_count = Some(0);
        for _ in 0..PROBES_PER_ROUND {
            let request = SubscribeRequest {
                authorization: ReadAuthorization::Key(ReadKey(self.rng.random())),
                credit_cells: 0,
                should_seal: false,
            };
            let sealed = channel.seal(Context::Subscribe, &request, &mut self.rng);
            let probe = Probe {
                request: UpstreamBody::Subscribe(channel.get_header(), sealed),
                attempted_nodes: ArrayVec::new(),
            };
            self.send_probe(probe, &[]);
        }
    }

    /// Drops `probe` if no further node can take it, so that it does not count as served.
    fn send_probe(&mut self, mut probe: Probe, replicas: &[NodeId]) {
        let excluded = &probe.attempted_nodes;
        let node_id = (self.nodes).draw_reachable_node(replicas, excluded, &mut self.rng);
        if let Some(node_id) = node_id
            && probe.attempted_nodes.try_push(node_id).is_ok()
        {
            let tag = self.generate_link_tag();
            // A full queue is an overload, so the probe counts as served when its round ends.
            let _ = (self.nodes.get_mut(node_id)).send_frame(tag, probe.request.clone());
            self.probes.open_probes.insert(tag, probe);
        }
    }

    fn finish_probe_round(&mut self, now: Instant) {
        for tag in Vec::from_iter(self.probes.open_probes.keys().copied()) {
            self.finish_probe(tag);
        }
        match self.probes.served_count.take() {
            None => return,
            Some(PROBES_PER_ROUND) => self.probes.served_counts.clear(),
            Some(served_count) => self.probes.served_counts.push_front(served_count),
        }
        let round_count = &mut self.probes.rounds_since_unreachable_shard;
        *round_count = round_count.saturating_add(1);
        self.probes.served_counts.truncate(EVICTION_ROUND_COUNT);
        if self.probes.sum_served_counts(EVICTION_ROUND_COUNT) == Some(0)
            && self.get_reachability() == Reachability::Isolated
        {
            self.evict_connections(now);
        }
    }
}
