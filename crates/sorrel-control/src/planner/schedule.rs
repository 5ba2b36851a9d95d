//! Chooses the planned moves that are safe to start, and the moves to cancel.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sorrel_wire::frame::NodeId;

use super::{PlannedMove, estimate_shard_limits, plan_moves, plan_moves_within};
use sorrel_relay::map::{ClusterMap, Incarnation, MapChange, MovePhase, NodeState, ShardMove};
use sorrel_relay::message::SpaceLevel;
use sorrel_relay::{ControlConfig, NodeStatus};

/// At most one in this many shards moves at a time.
const SHARDS_PER_MOVE: usize = 4;

/// If more than one in this many nodes is silent, the cause is probably the network or a whole
/// zone. Copying their shards would load and fill the remaining nodes, so none is replaced.
const NODES_PER_REPLACEMENT: usize = 4;

/// A target needs room for this many mean shards per incoming shard.
const SPACE_MARGIN_FACTOR: u64 = 2;

/// What the leader knows about the nodes.
#[derive(Debug, Clone, Default)]
pub struct Survey {
    /// The nodes that answered it.
    pub statuses: BTreeMap<NodeId, NodeStatus>,
    /// The nodes that recently cancelled a move for lack of space.
    pub full_ids: BTreeSet<NodeId>,
}

/// Returns the changes to commit now.
pub fn schedule_changes(
    map: &ClusterMap,
    survey: &Survey,
    config: &ControlConfig,
) -> Vec<MapChange> {
    let cancellations = list_cancellations(map, survey, config);
    if !cancellations.is_empty() {
        return cancellations;
    }
    let dead_ids = survey.list_dead_nodes(map, config.get_replace_timeout());
    let mut changes = list_pod_changes(map, &dead_ids);
    let limits = estimate_shard_limits(&survey.statuses);
    let mut moves = plan_moves_within(map, &dead_ids, &survey.list_full_nodes(config), &limits);
    // Restoring redundancy comes before balance.
    moves.sort_by_key(|planned| survey.is_reachable(planned.from));

    let mut incoming_counts: BTreeMap<NodeId, usize> = BTreeMap::new();
    for (_, entry) in map.list_shards() {
        let copy_target = entry.find_move(MovePhase::Copying).map(|copy| copy.to);
        for node_id in entry.joining.iter().copied().chain(copy_target) {
            *incoming_counts.entry(node_id).or_default() += 1;
        }
    }
    let move_count = map
        .list_shards()
        .filter(|(_, entry)| entry.shard_move.is_some());
    let max_move_count = map.get_layout().get_shard_count().div_ceil(SHARDS_PER_MOVE);
    let free_count = max_move_count.saturating_sub(move_count.count());
    let mut started_shards = BTreeSet::new();
    let moves = moves.into_iter().filter(|planned| {
        let incoming_count = incoming_counts.entry(planned.to).or_default();
        let may_start = *incoming_count < config.max_moves_per_node.get()
            && can_finish(map, planned, survey)
            && started_shards.insert(planned.shard);
        *incoming_count += usize::from(may_start);
        may_start
    });
    let moves = moves.take(free_count);
    changes.extend(
        moves.map(|PlannedMove { shard, from, to }| MapChange::StartMove { shard, from, to }),
    );
    changes
}

/// Returns whether [`schedule_changes`] would return any change if all nodes were healthy, or will
/// once the moves in progress have ended.
pub fn has_planned_changes(map: &ClusterMap) -> bool {
    let no_ids = BTreeSet::new();
    !list_pod_changes(map, &no_ids).is_empty() || !plan_moves(map, &no_ids, &no_ids).is_empty()
}

fn list_pod_changes(map: &ClusterMap, dead_ids: &BTreeSet<NodeId>) -> Vec<MapChange> {
    let pods = map.plan_pods(dead_ids).into_iter();
    pods.filter(|(node_id, pod)| {
        map.find_node(*node_id)
            .is_some_and(|node| node.pod != Some(*pod))
    })
    .map(|(node_id, pod)| MapChange::SetPod { node_id, pod })
    .collect()
}

impl Survey {
    /// Returns the nodes whose shards should move away because they stay silent.
    pub fn list_dead_nodes(&self, map: &ClusterMap, timeout: Duration) -> BTreeSet<NodeId> {
        let mut silent_holders = map.list_holders();
        silent_holders.retain(|id| !self.is_reachable(*id) && !map.is_lost(*id));
        let is_outage =
            silent_holders.len() > (map.list_nodes().count() / NODES_PER_REPLACEMENT).max(1);
        let node_ids = map.list_nodes().map(|(node_id, _)| node_id);
        node_ids
            .filter(|id| !(is_outage && silent_holders.contains(id)))
            .filter(|id| self.is_silent_for(map, *id, timeout))
            .collect()
    }

    /// Returns the nodes that cannot take another shard.
    pub fn list_full_nodes(&self, config: &ControlConfig) -> BTreeSet<NodeId> {
        let statuses = self.statuses.values();
        let (cell_count, shard_count) = statuses.fold((0, 0), |(cells, shards), status| {
            (
                cells + status.cell_count,
                shards + status.shard_count as u64,
            )
        });
        let shard_bytes = cell_count * sorrel_wire::CELL_BYTES as u64 / shard_count.max(1);
        let required_bytes =
            shard_bytes * SPACE_MARGIN_FACTOR * config.max_moves_per_node.get() as u64;
        let full = self.statuses.iter().filter(|(_, status)| {
            status.space_level > SpaceLevel::Normal || status.available_bytes < required_bytes
        });
        (full.map(|(node_id, _)| node_id).chain(&self.full_ids))
            .copied()
            .collect()
    }

    fn is_reachable(&self, node_id: NodeId) -> bool {
        self.statuses.contains_key(&node_id)
    }

    /// Returns whether neither the leader nor any node that shares a shard with `node_id` hears it,
    /// and some node has not for `timeout`. A node that only some cannot reach is not silent.
    fn is_silent_for(&self, map: &ClusterMap, node_id: NodeId, timeout: Duration) -> bool {
        let find_silence = |status: &NodeStatus| {
            let mut silent_peers = status.silent_peers.iter();
            silent_peers.find_map(|(id, silence)| (*id == node_id).then_some(*silence))
        };
        let shards = map
            .list_shards()
            .filter(|(_, entry)| entry.is_holder(node_id));
        let mut neighbors = (shards.flat_map(|(_, entry)| entry.list_holders()))
            .filter_map(|holder| self.statuses.get(&holder));
        !self.is_reachable(node_id)
            && self
                .statuses
                .values()
                .any(|status| find_silence(status) >= Some(timeout))
            && neighbors.all(|status| find_silence(status).is_some())
    }
}

fn list_cancellations(map: &ClusterMap, survey: &Survey, config: &ControlConfig) -> Vec<MapChange> {
    let is_gone = |node_id| {
        (map.find_node(node_id)).is_none_or(|node| node.incarnation == Incarnation::LOST)
            || survey.is_silent_for(map, node_id, config.get_reassign_timeout())
    };
    let is_active =
        |node_id| (map.find_node(node_id)).is_some_and(|node| node.state == NodeState::Active);
    let shards = map.list_shards();
    let moves = shards.filter_map(|(shard, entry)| Some((shard, entry.shard_move?)));
    let obsolete = moves.filter(|(shard, shard_move)| {
        // A copy cannot finish while a replica is joining. If that replica is gone, the copy would
        // keep the capacity, and the target, that its replacement needs.
        let is_blocked = || map.get_shard(*shard).joining.iter().copied().any(is_gone);
        is_gone(shard_move.to)
            || (shard_move.phase == MovePhase::Copying
                && (!is_active(shard_move.to) || is_blocked()))
    });
    let cancel = |(shard, shard_move): (_, ShardMove)| MapChange::CancelMove {
        shard,
        to: shard_move.to,
    };
    obsolete.map(cancel).collect()
}

/// Returns whether the move can run to its end, with the shard accepting writes throughout.
fn can_finish(map: &ClusterMap, planned: &PlannedMove, survey: &Survey) -> bool {
    let entry = map.get_shard(planned.shard);
    if !survey.is_reachable(planned.to) || entry.is_holder(planned.to) {
        return false;
    }
    if entry.joining.contains(&planned.from) {
        // The target of a move finishes it first. Any other joining replica has no vote to lose, but
        // without a majority of sources the join needs what it has kept.
        let is_intact = |node_id: &NodeId| {
            let registered = map.find_node(*node_id).map(|node| node.incarnation);
            (survey.statuses.get(node_id))
                .is_some_and(|status| Some(status.incarnation) == registered)
        };
        let source_count = entry.list_sources().filter(is_intact).count();
        return entry
            .shard_move
            .is_none_or(|other| other.to != planned.from)
            && (source_count >= entry.get_quorum_size() || map.is_lost(planned.from));
    }
    // While the target joins, the other replicas must form a quorum without it.
    let reachable = entry.replicas.iter().filter(|id| survey.is_reachable(**id));
    let other_count = reachable.clone().filter(|id| **id != planned.from).count();
    entry.is_stable()
        && reachable.count() >= entry.get_quorum_size()
        && other_count >= entry.get_quorum_size().min(entry.replicas.len() - 1)
}
