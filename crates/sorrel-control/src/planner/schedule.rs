//! Chooses the planned moves that are safe to start, and the moves to cancel.

use std::collections::{BTreeMap, BTreeSet};

use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;

use super::survey::Liveness;
use super::{PlannedMove, Survey, plan_moves, plan_surveyed_moves};
use sorrel_relay::ControlConfig;
use sorrel_relay::map::{ClusterMap, MapChange, MovePhase, NodeState, PodId};

/// At most one in this many shards moves at a time.
const SHARDS_PER_MOVE: usize = 4;

/// The inputs of one round.
struct Round<'round> {
    map: &'round ClusterMap,
    survey: &'round Survey,
    config: &'round ControlConfig,
    liveness: Liveness<'round>,
    dead_ids: BTreeSet<NodeId>,
}

/// A copy or join that counts toward the limits.
struct Transfer {
    shard: ShardId,
    to: NodeId,
    is_move: bool,
    /// It is a copy that restores no redundancy, so it yields to one that does.
    is_preemptible: bool,
}

/// Returns the changes to commit now.
pub fn schedule_changes(
    map: &ClusterMap,
    survey: &Survey,
    config: &ControlConfig,
) -> Vec<MapChange> {
    let round = Round {
        map,
        survey,
        config,
        liveness: Liveness::new(map, survey),
        dead_ids: survey.list_dead_nodes(map, config.get_replace_timeout()),
    };
    let mut changes = round.list_cancellations();
    if changes.is_empty() {
        changes = list_pod_changes(map, round.liveness.plan_pods(map, &round.dead_ids));
        changes.extend(round.list_starts());
    }
    changes
}

/// Returns whether [`schedule_changes`] would return any change if all nodes were healthy, or will
/// once the moves in progress have ended.
pub fn has_planned_changes(map: &ClusterMap) -> bool {
    let no_ids = BTreeSet::new();
    let pods = map.plan_pods(&no_ids, &BTreeSet::new());
    !list_pod_changes(map, pods).is_empty() || !plan_moves(map, &no_ids, &no_ids).is_empty()
}

fn list_pod_changes(map: &ClusterMap, pods: BTreeMap<NodeId, PodId>) -> Vec<MapChange> {
    pods.into_iter()
        .filter(|(node_id, pod)| {
            map.find_node(*node_id)
                .is_some_and(|node| node.pod != Some(*pod))
        })
        .map(|(node_id, pod)| MapChange::SetPod { node_id, pod })
        .collect()
}

impl Round<'_> {
    fn list_cancellations(&self) -> Vec<MapChange> {
        let is_gone = |node_id| {
            self.map.is_lost(node_id)
                || (self.liveness).is_down_for(node_id, self.config.get_reassign_timeout())
        };
        let cancellations = self.map.list_shards().filter_map(|(shard, entry)| {
            let shard_move = entry.shard_move?;
            let to = shard_move.to;
            // A copy cannot finish while a replica is joining. If that replica is gone, the copy would
            // keep the capacity, and the target, that its replacement needs.
            let is_blocked = entry.joining.iter().copied().any(is_gone);
            let is_obsolete_copy = shard_move.phase == MovePhase::Copying
                && (self.has_state(to, NodeState::Draining)
                    || is_blocked
                    || self.delays_repair(shard, shard_move.from));
            (is_gone(to)
                || is_obsolete_copy
                || self.survey.stalled_transfers.contains(&(shard, to)))
            .then_some(MapChange::CancelMove { shard, to })
        });
        cancellations.collect()
    }

    /// Returns the moves to start, each preceded by any cancellations that free its capacity.
    fn list_starts(&self) -> Vec<MapChange> {
        let mut moves = plan_surveyed_moves(self.map, &self.dead_ids, self.survey).moves;
        moves.retain(|planned| {
            self.can_finish(planned) && !self.delays_repair(planned.shard, planned.from)
        });
        moves.sort_by_key(|planned| {
            let is_repair = self.is_repair(planned.shard, planned.from);
            // One join may restore the shard's majority, after which the next need not wait for offers.
            let mut joiner_ids = self.map.get_shard(planned.shard).joining.iter();
            let is_recovering =
                self.map.is_lost(planned.from) && joiner_ids.any(|id| !self.map.is_lost(*id));
            (
                !is_repair,
                self.liveness.is_working(planned.from),
                is_recovering,
            )
        });
        let max_move_count = (self.map.get_layout().get_shard_count()).div_ceil(SHARDS_PER_MOVE);
        let max_incoming_count =
            self.config.max_moves_per_node.get() * self.count_shards_per_slot();
        let mut transfers = self.list_transfers();
        let mut move_count = transfers.iter().filter(|other| other.is_move).count();
        let mut incoming_counts: BTreeMap<NodeId, usize> = BTreeMap::new();
        for transfer in &transfers {
            *incoming_counts.entry(transfer.to).or_default() += 1;
        }
        transfers.retain(|transfer| transfer.is_preemptible);
        let (mut changes, mut started_shards) = (Vec::new(), BTreeSet::new());
        for PlannedMove { shard, from, to } in moves {
            if started_shards.contains(&shard) {
                continue;
            }
            let has_capacity = loop {
                let is_target_busy = incoming_counts.get(&to) >= Some(&max_incoming_count);
                if !is_target_busy && move_count < max_move_count {
                    break true;
                }
                if !self.is_repair(shard, from) {
                    break false;
                }
                let is_blocking = |other: &Transfer| !is_target_busy || other.to == to;
                let Some(index) = transfers.iter().position(is_blocking) else {
                    break false;
                };
                let Transfer { shard, to, .. } = transfers.swap_remove(index);
                changes.push(MapChange::CancelMove { shard, to });
                incoming_counts.entry(to).and_modify(|count| *count -= 1);
                move_count -= 1;
            };
            if !has_capacity {
                continue;
            }
            started_shards.insert(shard);
            *incoming_counts.entry(to).or_default() += 1;
            move_count += 1;
            changes.push(MapChange::StartMove { shard, from, to });
        }
        changes
    }

    /// A move takes about a second even if its shard is empty. So in a cluster with many shards, several
    /// count as one toward `max_moves_per_node`, and the same share of a node's data moves at a time.
    fn count_shards_per_slot(&self) -> usize {
        let shard_count = self.map.get_layout().get_shard_count();
        let replica_count = shard_count * self.map.get_replication_factor();
        let shards_per_node = replica_count / self.map.list_holders().len().max(1);
        (shard_count / 64).min(shards_per_node / 16).max(1)
    }

    fn list_transfers(&self) -> Vec<Transfer> {
        let mut transfers = Vec::new();
        for (shard, entry) in self.map.list_shards() {
            let copy = entry.find_move(MovePhase::Copying);
            let targets = entry.joining.iter().copied();
            transfers.extend(targets.chain(copy.map(|copy| copy.to)).map(|to| Transfer {
                shard,
                to,
                is_move: entry.shard_move.is_some_and(|other| other.to == to),
                is_preemptible:
                    copy.is_some_and(|copy| copy.to == to && !self.is_repair(shard, copy.from)),
            }));
        }
        transfers
    }

    fn has_state(&self, node_id: NodeId, state: NodeState) -> bool {
        (self.map.find_node(node_id)).is_some_and(|node| node.state == state)
    }

    /// Returns whether the replica on `from` must leave, and adds nothing to its shard's redundancy.
    fn is_repair(&self, shard: ShardId, from: NodeId) -> bool {
        self.dead_ids.contains(&from)
            || self.map.is_lost(from)
            || self.survey.stalled_transfers.contains(&(shard, from))
            || (self.has_state(from, NodeState::Draining) && !self.liveness.is_working(from))
    }

    /// Returns whether another replica of `shard` must move first. A shard has one move at a time.
    fn delays_repair(&self, shard: ShardId, from: NodeId) -> bool {
        let mut replicas = self.map.get_shard(shard).replicas.iter();
        !self.is_repair(shard, from) && replicas.any(|id| self.is_repair(shard, *id))
    }

    /// Returns whether the move can run to its end, with the shard accepting writes throughout.
    fn can_finish(&self, planned: &PlannedMove) -> bool {
        let entry = self.map.get_shard(planned.shard);
        if entry.is_holder(planned.to) {
            return false;
        }
        if entry.joining.contains(&planned.from) {
            // The target of a move finishes it first. Any other joining replica has no vote to lose, but
            // without a majority of sources the join needs what it has kept.
            let sources = entry.list_sources();
            let intact = sources.filter(|id| self.liveness.is_registered(self.map, *id));
            return entry
                .shard_move
                .is_none_or(|other| other.to != planned.from)
                && (intact.count() >= entry.get_quorum_size() || self.map.is_lost(planned.from));
        }
        // While the target joins, the other replicas must form a quorum without it.
        let working = (entry.replicas.iter()).filter(|id| self.liveness.is_working(**id));
        let other_count = working.clone().filter(|id| **id != planned.from).count();
        entry.is_stable()
            && working.count() >= entry.get_quorum_size()
            && other_count >= entry.get_quorum_size().min(entry.replicas.len() - 1)
    }
}
