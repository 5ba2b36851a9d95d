//! Link state and liveness of other nodes.
//!
//! A node exchanges heartbeats only with its neighbors: the holders of its shards, and a few
//! nodes of a ring that keep map gossip connected. Other links open when a write needs them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sorrel_store::{ShardId, Summary};
use sorrel_wire::frame::NodeId;

use super::lag::LinkProbes;
use super::outage::Outage;
use crate::NodeMap;
use crate::map::{ClusterMap, History, MapVersion};
use crate::message::{ProcessTag, SpaceLevel};

/// A neighbor without a heartbeat for this long is not live. It is also the subscription lease.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a peer stays live after it says that it does not hear this node. If the cause was a
/// stall of this node, one round trip ends it.
const RECOVERY_TIMEOUT: Duration = Duration::from_millis(500);

/// A link on which an expected message is this late is replaced, because TCP backs off for minutes.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// A neighbor that takes part in writes is heard more often than this.
const MAX_ACTIVE_SILENCE: Duration = Duration::from_millis(400);

const RECONNECT_DELAY: Duration = Duration::from_millis(250);

/// The ring neighbors are at distances 1, 8, 64 and so on, in both directions.
const RING_DISTANCE_FACTOR: usize = 8;

#[derive(Default)]
pub struct Peers {
    peers: NodeMap<Peer>,
    /// Each neighbor, and the shards of which both nodes are replicas.
    neighbors: BTreeMap<NodeId, Vec<ShardId>>,
    /// Those that are not `Normal`. Every write looks here, and it is nearly always empty.
    space_levels: BTreeMap<NodeId, SpaceLevel>,
}

#[derive(Default)]
pub struct Peer {
    /// The newest version that the peer has reported or was sent on the current link.
    pub map_version: Option<MapVersion>,
    /// The last one that the peer has named. A replaced link may still deliver messages.
    pub history: Option<History>,
    /// Its cells in the shards of which both nodes are replicas, at its last heartbeat.
    pub shared_cell_count: u64,
    /// Those of these shards in which it did not vote then.
    pub abstained_shards: Vec<ShardId>,
    /// That of this node's last heartbeat to it.
    pub sent_summary: Option<Summary>,
    /// The process that has sent its last heartbeat.
    pub process_tag: ProcessTag,
    pub probes: LinkProbes,
    link: Link,
    /// The last attempt to connect failed.
    is_down: bool,
    unanswered_since: Option<Duration>,
    /// When the last message arrived, if it is recent.
    heard_at: Option<Duration>,
    /// When the peer last showed that it hears this node, if that is recent.
    acknowledged_at: Option<Duration>,
    /// Since when heartbeats have flowed in both directions, with an intact disk at the peer.
    live_since: Option<Duration>,
    /// The last tick or heartbeat at which it was live.
    live_at: Duration,
    /// For how long it had not been live before `live_since`.
    absence_duration: Duration,
    /// When the peer last sent a heartbeat or became a neighbor.
    silent_since: Duration,
    outage: Outage,
}

enum Link {
    Closed { retry_at: Duration },
    Connecting,
    Open,
}

impl Default for Link {
    fn default() -> Self {
        let retry_at = Duration::ZERO;
        Self::Closed { retry_at }
    }
}

impl Peers {
    pub fn get_peer(&mut self, node_id: NodeId) -> &mut Peer {
        self.peers.get_or_insert_default(node_id)
    }

    pub fn get_live_since(&self, node_id: NodeId) -> Option<Duration> {
        self.peers.get(&node_id)?.live_since
    }

    pub fn is_live(&self, node_id: NodeId) -> bool {
        self.get_live_since(node_id).is_some()
    }

    /// Only neighbors send heartbeats, so an open link must do for any other peer.
    pub fn is_reachable(&self, node_id: NodeId) -> bool {
        match self.is_neighbor(node_id) {
            true => self.is_live(node_id),
            false => self.peers.get(&node_id).is_some_and(Peer::is_connected),
        }
    }

    pub fn get_last_live_time(&self, node_id: NodeId) -> Duration {
        (self.peers.get(&node_id)).map_or(Duration::ZERO, |peer| peer.live_at)
    }

    /// Returns the duration of the last period in which the peer was not live.
    pub fn get_absence_duration(&self, node_id: NodeId) -> Duration {
        (self.peers.get(&node_id)).map_or(Duration::ZERO, |peer| peer.absence_duration)
    }

    pub fn get_process_tag(&self, node_id: NodeId) -> ProcessTag {
        (self.peers.get(&node_id)).map_or_else(ProcessTag::default, |peer| peer.process_tag)
    }

    pub fn is_abstaining(&self, node_id: NodeId, shard: ShardId) -> bool {
        (self.peers.get(&node_id))
            .is_some_and(|peer| peer.abstained_shards.binary_search(&shard).is_ok())
    }

    pub fn is_down(&self, node_id: NodeId) -> bool {
        self.peers.get(&node_id).is_some_and(|peer| peer.is_down)
    }

    /// Returns whether the peer is down, and a message to it would not start another dial.
    pub fn is_down_and_dialed(&self, node_id: NodeId, now: Duration) -> bool {
        (self.peers.get(&node_id)).is_some_and(|peer| peer.is_down && !peer.is_dial_due(now))
    }

    pub fn find_probes(&self, node_id: NodeId) -> Option<&LinkProbes> {
        Some(&self.peers.get(&node_id)?.probes)
    }

    pub fn list_probes(&self) -> impl Iterator<Item = &LinkProbes> {
        self.peers.values().map(|peer| &peer.probes)
    }

    /// Calls `update` for every peer, and returns those for which it returns true. Its second
    /// argument is whether the peer is live.
    pub fn select_by_probes(
        &mut self,
        update: impl Fn(&mut LinkProbes, bool) -> bool,
    ) -> Vec<NodeId> {
        let peers = self.peers.iter_mut();
        peers
            .filter_map(|(id, peer)| {
                update(&mut peer.probes, peer.live_since.is_some()).then_some(*id)
            })
            .collect()
    }

    pub fn set_space_level(&mut self, node_id: NodeId, level: SpaceLevel) {
        match level {
            SpaceLevel::Normal => self.space_levels.remove(&node_id),
            _ => self.space_levels.insert(node_id, level),
        };
    }

    /// A peer that is not live cannot block writes, so its level is `Normal`.
    pub fn get_space_level(&self, node_id: NodeId) -> SpaceLevel {
        let level = self.space_levels.get(&node_id).copied();
        level.filter(|_| self.is_live(node_id)).unwrap_or_default()
    }

    pub fn get_shared_cell_count(&self, node_id: NodeId) -> u64 {
        (self.peers.get(&node_id)).map_or(0, |peer| peer.shared_cell_count)
    }

    pub fn count_open_links(&self) -> usize {
        self.peers
            .values()
            .filter(|peer| peer.is_connected())
            .count()
    }

    pub fn list_connected_peers(&self) -> Vec<NodeId> {
        let peers = self.peers.iter().filter(|(_, peer)| peer.is_connected());
        peers.map(|(node_id, _)| *node_id).collect()
    }

    pub fn is_neighbor(&self, node_id: NodeId) -> bool {
        self.neighbors.contains_key(&node_id)
    }

    pub fn list_neighbors(&self) -> Vec<NodeId> {
        self.neighbors.keys().copied().collect()
    }

    /// Returns the neighbors that may not be receiving this node's writes.
    pub fn list_absent_neighbors(&self, now: Duration) -> Vec<NodeId> {
        let is_present = |peer: &Peer| {
            peer.live_since.is_some()
                && (peer.heard_at).is_some_and(|time| now < time + MAX_ACTIVE_SILENCE)
        };
        let node_ids = self.neighbors.keys().copied();
        node_ids.filter(|id| !is_present(&self.peers[id])).collect()
    }

    pub fn list_shared_shards(&self, node_id: NodeId) -> &[ShardId] {
        self.neighbors.get(&node_id).map_or(&[], Vec::as_slice)
    }

    pub fn list_silent_neighbors(&self, now: Duration) -> Vec<(NodeId, Duration)> {
        let peers = self.neighbors.keys().map(|id| (*id, &self.peers[id]));
        peers
            .filter_map(|(node_id, peer)| {
                let silence = (!peer.is_heard()).then(|| now - peer.silent_since);
                Some((node_id, peer.outage.find_duration(silence)?))
            })
            .collect()
    }

    /// Returns the silent neighbors that this node has heard steadily before.
    pub fn list_measured_silences(&self, now: Duration) -> Vec<NodeId> {
        let node_ids = self.list_silent_neighbors(now).into_iter();
        (node_ids.map(|(node_id, _)| node_id))
            .filter(|node_id| self.peers[node_id].outage.has_known_start())
            .collect()
    }

    pub fn select_neighbors(&mut self, map: &ClusterMap, own_id: NodeId, now: Duration) {
        let ring_neighbors = list_ring_neighbors(map, own_id).into_iter();
        let mut neighbors: BTreeMap<_, _> = ring_neighbors.map(|id| (id, Vec::new())).collect();
        let shards = map.list_shards();
        for (shard, entry) in shards.filter(|(_, entry)| entry.is_holder(own_id)) {
            for holder in entry.list_holders() {
                let shared_shards = neighbors.entry(holder).or_default();
                if entry.replicas.contains(&own_id) && entry.replicas.contains(&holder) {
                    shared_shards.push(shard);
                }
            }
        }
        neighbors.remove(&own_id);
        for node_id in neighbors.keys() {
            if !self.neighbors.contains_key(node_id) {
                let peer = self.get_peer(*node_id);
                (peer.silent_since, peer.outage) = (now, Outage::default());
            }
        }
        self.neighbors = neighbors;
    }

    /// Expires heartbeats, and returns the peers whose links should be closed.
    ///
    /// `stall` is the time in which this node did not read its links. It is not held against the
    /// peers, or a slow node would end all its subscriptions and pass the load to the next.
    pub fn expire_peers(&mut self, now: Duration, stall: Duration) -> Vec<NodeId> {
        let mut unresponsive = Vec::new();
        for (node_id, peer) in self.peers.iter_mut() {
            let times = [
                &mut peer.heard_at,
                &mut peer.acknowledged_at,
                &mut peer.unanswered_since,
            ];
            for time in times.into_iter().flatten() {
                *time = now.min(*time + stall);
            }
            let is_expired = |time: &mut Duration| now >= *time + HEARTBEAT_TIMEOUT;
            if peer.heard_at.take_if(is_expired).is_some() {
                peer.outage.record_interruption();
            }
            if peer.acknowledged_at.take_if(is_expired).is_some() {
                peer.live_since = None;
            }
            if peer.live_since.is_some() {
                peer.live_at = now;
            }
            if (peer.unanswered_since).is_some_and(|since| now >= since + ANSWER_TIMEOUT) {
                unresponsive.push(*node_id);
            }
        }
        unresponsive
    }
}

impl Peer {
    pub fn is_connected(&self) -> bool {
        matches!(self.link, Link::Open)
    }

    pub fn is_heard(&self) -> bool {
        self.heard_at.is_some()
    }

    fn is_dial_due(&self, now: Duration) -> bool {
        matches!(self.link, Link::Closed { retry_at } if now >= retry_at)
    }

    /// Returns whether the caller should dial now.
    pub fn start_connecting(&mut self, now: Duration) -> bool {
        let is_due = self.is_dial_due(now);
        if is_due {
            self.link = Link::Connecting;
        }
        is_due
    }

    pub fn record_connection(&mut self) {
        self.link = Link::Open;
        self.is_down = false;
        self.map_version = None;
        self.reset_liveness();
    }

    pub fn record_disconnection(&mut self, now: Duration) {
        // An open link may have ended because it was idle, so only a failed dial means down.
        self.is_down = !self.is_connected();
        let delay = if self.is_down {
            self.outage.record_interruption();
            RECONNECT_DELAY
        } else {
            Duration::ZERO
        };
        self.link = Link::Closed {
            retry_at: now + delay,
        };
        self.reset_liveness();
    }

    pub fn expect_answer(&mut self, now: Duration) {
        self.unanswered_since.get_or_insert(now);
    }

    /// Any message extends what heartbeats have established, because a full send queue drops them.
    pub fn record_message(&mut self, now: Duration, is_answer: bool) {
        self.unanswered_since = None;
        self.heard_at = self.heard_at.and(Some(now));
        if is_answer {
            self.acknowledged_at = self.acknowledged_at.and(Some(now));
        }
    }

    pub fn record_heartbeat(&mut self, now: Duration, is_intact: bool, is_receiving: bool) {
        self.heard_at = Some(now);
        self.outage.record_heartbeat(now, now - self.silent_since);
        self.silent_since = now;
        if !is_intact {
            self.acknowledged_at = None;
            self.live_since = None;
        } else if is_receiving {
            self.acknowledged_at = Some(now);
            if self.live_since.is_none() {
                (self.live_since, self.absence_duration) = (Some(now), now - self.live_at);
            }
            self.live_at = now;
        } else {
            let earliest = (now + RECOVERY_TIMEOUT).saturating_sub(HEARTBEAT_TIMEOUT);
            self.acknowledged_at = self.acknowledged_at.min(Some(earliest));
            // Either side may have missed writes, so earlier pulls no longer count.
            self.live_since = self.live_since.and(Some(now));
        }
    }

    fn reset_liveness(&mut self) {
        self.probes = LinkProbes::default();
        self.unanswered_since = None;
        self.heard_at = None;
        self.acknowledged_at = None;
        self.live_since = None;
    }
}

/// The relation is symmetric among members. A node that its map does not list yet contacts the
/// neighbors of the first member, which send it a newer map.
fn list_ring_neighbors(map: &ClusterMap, own_id: NodeId) -> BTreeSet<NodeId> {
    if map.find_node(own_id).is_some() && map.list_nodes().all(|(id, _)| id != own_id) {
        return BTreeSet::new();
    }
    let ring: Vec<_> = map.list_nodes().map(|(node_id, _)| node_id).collect();
    let index = ring.binary_search(&own_id).unwrap_or(0);
    std::iter::successors(Some(1), |distance| Some(distance * RING_DISTANCE_FACTOR))
        .take_while(|distance| *distance < ring.len())
        .flat_map(|distance| [distance, ring.len() - distance])
        .chain([0])
        .map(|distance| ring[(index + distance) % ring.len()])
        .collect()
}
