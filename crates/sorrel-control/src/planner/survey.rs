//! What the leader knows about the nodes, and which of them that shows to be working, down or dead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sorrel_relay::NodeStatus;
use sorrel_relay::map::{ClusterMap, PodId};
use sorrel_relay::message::SpaceLevel;
use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;

/// If more than one in this many holders is down, the cause is probably the network or a whole
/// zone. Copying their shards would load and fill the remaining nodes, so none is replaced.
const NODES_PER_REPLACEMENT: usize = 4;

/// What the leader knows about the nodes.
#[derive(Debug, Clone, Default)]
pub struct Survey {
    /// The nodes that answered it.
    pub statuses: BTreeMap<NodeId, NodeStatus>,
    /// For how long the disk of each node has been stalled.
    pub disk_stall_times: BTreeMap<NodeId, Duration>,
    /// The copies and joins that have exceeded their timeout without progress.
    pub stalled_transfers: BTreeSet<(ShardId, NodeId)>,
    /// The transfers that failed recently. None of them is planned again.
    pub failed_transfers: BTreeSet<(ShardId, NodeId)>,
    /// The nodes at which one failed recently. They receive only replicas that must leave their node
    /// and have no other target.
    pub delayed_ids: BTreeSet<NodeId>,
}

/// The other nodes' reports about one node.
#[derive(Default)]
struct Observations {
    /// The answering nodes that share a shard with it.
    neighbor_count: usize,
    /// Those of them that hear it.
    hearing_count: usize,
    /// The longest silence that any node reports.
    max_silence: Option<Duration>,
    /// The shortest silence that a node has measured from its start.
    min_measured_silence: Option<Duration>,
}

/// The state of each node according to a [`Survey`]. A node that only some cannot reach is working.
pub(super) struct Liveness<'survey> {
    survey: &'survey Survey,
    observations: BTreeMap<NodeId, Observations>,
}

impl Survey {
    /// Returns the nodes whose shards should move away because they have been down for `timeout`.
    pub fn list_dead_nodes(&self, map: &ClusterMap, timeout: Duration) -> BTreeSet<NodeId> {
        let liveness = Liveness::new(map, self);
        let mut down_holders = map.list_holders();
        let max_down_count = (down_holders.len() / NODES_PER_REPLACEMENT).max(1);
        down_holders.retain(|id| !liveness.is_working(*id) && !map.is_lost(*id));
        let is_outage = down_holders.len() > max_down_count;
        let node_ids = map.list_nodes().map(|(node_id, _)| node_id);
        node_ids
            .filter(|id| !(is_outage && down_holders.contains(id)))
            .filter(|id| liveness.is_down_for(*id, timeout))
            .collect()
    }

    /// Returns whether either node reports that it does not hear the other.
    pub(super) fn is_link_down(&self, first_id: NodeId, second_id: NodeId) -> bool {
        let reports_silence = |node_id, peer_id| {
            (self.statuses.get(&node_id)).is_some_and(|status| is_silent_peer(status, peer_id))
        };
        reports_silence(first_id, second_id) || reports_silence(second_id, first_id)
    }
}

impl<'survey> Liveness<'survey> {
    pub fn new(map: &ClusterMap, survey: &'survey Survey) -> Self {
        let mut observations: BTreeMap<NodeId, Observations> = BTreeMap::new();
        let mut pairs = BTreeSet::new();
        for (_, entry) in map.list_shards() {
            for node_id in entry.list_holders() {
                // The target of a copy may not have the map that makes it a neighbor yet.
                let observers = entry.replicas.iter().filter(|id| **id != node_id);
                pairs.extend(observers.map(|observer_id| (node_id, *observer_id)));
            }
        }
        for (node_id, observer_id) in pairs {
            if let Some(status) = survey.statuses.get(&observer_id) {
                let node = observations.entry(node_id).or_default();
                node.neighbor_count += 1;
                node.hearing_count += usize::from(!is_silent_peer(status, node_id));
            }
        }
        for status in survey.statuses.values() {
            for &(node_id, silence) in &status.silent_peers {
                let node = observations.entry(node_id).or_default();
                node.max_silence = node.max_silence.max(Some(silence));
                if status.details.measured_silence_ids.contains(&node_id) {
                    let minimum = node.min_measured_silence.get_or_insert(silence);
                    *minimum = silence.min(*minimum);
                }
            }
        }
        Self {
            survey,
            observations,
        }
    }

    /// Returns whether the node does its part as a replica, as far as is known.
    pub fn is_working(&self, node_id: NodeId) -> bool {
        match self.survey.statuses.get(&node_id) {
            Some(status) => !status.is_disk_stalled && !self.is_silent(node_id),
            None => (self.observations.get(&node_id))
                .is_some_and(|node| node.hearing_count * 2 > node.neighbor_count),
        }
    }

    /// Returns the pod that each node should be in, unless it may keep no shard. Pods are formed only from
    /// nodes that hold shards or work, since any other may never start.
    pub fn plan_pods(
        &self,
        map: &ClusterMap,
        dead_ids: &BTreeSet<NodeId>,
    ) -> BTreeMap<NodeId, PodId> {
        let holder_ids = map.list_holders();
        let node_ids = map.list_nodes().map(|(node_id, _)| node_id);
        let absent_ids = node_ids.filter(|id| !holder_ids.contains(id) && !self.is_working(*id));
        let excluded_ids = absent_ids.chain(dead_ids.iter().copied()).collect();
        map.plan_pods(&excluded_ids, &self.list_failed_pods(map))
    }

    /// Returns the pods in which at most half of the holders work, unless that is true of all. A node
    /// that entered one would have too few witnesses to restart, or to finish a move.
    pub fn list_failed_pods(&self, map: &ClusterMap) -> BTreeSet<PodId> {
        let mut margins = BTreeMap::<PodId, i32>::new();
        for node_id in map
            .list_holders()
            .into_iter()
            .filter(|id| !map.is_lost(*id))
        {
            if let Some(pod) = map.find_node(node_id).and_then(|node| node.pod) {
                *margins.entry(pod).or_default() += if self.is_working(node_id) { 1 } else { -1 };
            }
        }
        let has_working_pod = margins.values().any(|margin| *margin > 0);
        margins.retain(|_, margin| has_working_pod && *margin <= 0);
        margins.into_keys().collect()
    }

    /// Returns whether a move to the node can start now.
    pub fn can_receive(&self, map: &ClusterMap, node_id: NodeId) -> bool {
        self.is_working(node_id)
            && self.is_registered(map, node_id)
            && self.survey.statuses[&node_id].space_level == SpaceLevel::Normal
    }

    /// Returns whether the node answers, with the incarnation that `map` has for it.
    pub fn is_registered(&self, map: &ClusterMap, node_id: NodeId) -> bool {
        let registered = map.find_node(node_id).map(|node| node.incarnation);
        (self.survey.statuses.get(&node_id))
            .is_some_and(|status| Some(status.incarnation) == registered)
    }

    /// Returns whether its disk has been stalled for `timeout`, or no node has heard it for as long.
    pub fn is_down_for(&self, node_id: NodeId, timeout: Duration) -> bool {
        let is_long_silence =
            |node: &Observations| node.min_measured_silence.or(node.max_silence) >= Some(timeout);
        self.survey.disk_stall_times.get(&node_id) >= Some(&timeout)
            || (self.is_silent(node_id)
                && self.observations.get(&node_id).is_some_and(is_long_silence))
    }

    /// The nodes that share a shard with it decide. Without any, its answer to the leader does.
    fn is_silent(&self, node_id: NodeId) -> bool {
        match self.observations.get(&node_id) {
            Some(node) if node.neighbor_count > 0 => node.hearing_count == 0,
            _ => !self.survey.statuses.contains_key(&node_id),
        }
    }
}

fn is_silent_peer(status: &NodeStatus, peer_id: NodeId) -> bool {
    status.silent_peers.iter().any(|(id, _)| *id == peer_id)
}
