//! A balanced, zone-aware assignment that differs from the current one in few replicas.
//!
//! No move raises the number of a shard's replicas in one zone, unless a node that may keep no shard
//! leaves no choice. Pods, fullness and balance all yield to that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;

use super::Survey;
use super::fullness::{
    MAX_EVACUATION_PERCENT, MAX_KEPT_PERCENT, MAX_RECEIVED_PERCENT, NodeSpace,
    list_shard_cell_counts,
};
use super::pod_shares::assign_shards;
use super::shrunken_zones::list_shrunken_zones;
use super::survey::Liveness;
use sorrel_relay::map::{ClusterMap, MovePhase, PodId, find_most_common};
use sorrel_relay::message::SpaceLevel;

/// The replacement of one replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PlannedMove {
    /// The shard.
    pub shard: ShardId,
    /// The replica that leaves.
    pub from: NodeId,
    /// The node that replaces it.
    pub to: NodeId,
}

/// What remains after the moves in progress.
#[derive(Debug)]
pub struct Plan {
    /// In the order of their shards.
    pub moves: Vec<PlannedMove>,
    /// The replicas that must leave their node, and that no working node has room for.
    pub unplaced_count: usize,
    /// The shards of which one zone has a majority now, and none after the moves.
    pub exposed_count: usize,
    /// The shards of which one zone has a majority after the moves.
    pub remaining_exposed_count: usize,
}

/// Returns the moves that remain after those in progress, if every node works and has room.
///
/// Draining and lost nodes and `dead_ids` lose their shards, and `full_ids` receive none. Each shard
/// is spread over as many zones as possible, and where that allows, is in one of the pods of
/// [`ClusterMap::plan_pods`].
/// Within those constraints, the shard counts of a pod end up differing by at most one.
pub fn plan_moves(
    map: &ClusterMap,
    dead_ids: &BTreeSet<NodeId>,
    full_ids: &BTreeSet<NodeId>,
) -> Vec<PlannedMove> {
    let survey = Survey::default();
    let pods = map.plan_pods(dead_ids, &BTreeSet::new());
    let assignment = Assignment::new(map, &survey, &pods, &BTreeSet::new(), |id| {
        !full_ids.contains(&id)
    });
    assignment.build_plan().moves
}

/// Like [`plan_moves`], but every target works and has room for its shards according to `survey`.
/// That takes precedence over more zones and equal shard counts.
pub fn plan_surveyed_moves(map: &ClusterMap, dead_ids: &BTreeSet<NodeId>, survey: &Survey) -> Plan {
    let liveness = Liveness::new(map, survey);
    let (pods, failed_pods) = (
        liveness.plan_pods(map, dead_ids),
        liveness.list_failed_pods(map),
    );
    let can_receive = |id| liveness.can_receive(map, id) && !failed_pods.contains(&pods[&id]);
    let mut assignment = Assignment::new(map, survey, &pods, &failed_pods, can_receive);
    for node in &mut assignment.nodes {
        node.is_working = liveness.is_working(node.node_id) && !map.is_lost(node.node_id);
        if let Some(status) = survey.statuses.get(&node.node_id) {
            let shards = node.shards.iter().map(|index| &assignment.shards[*index]);
            let shards = shards.map(|shard| (shard.shard_id, shard.cell_count));
            node.space = NodeSpace::new(status, shards);
            node.is_full = status.space_level != SpaceLevel::Normal;
        }
    }
    for shard in &mut assignment.shards {
        let entry = map.get_shard(shard.shard_id);
        let working = entry.replicas.iter().filter(|id| liveness.is_working(**id));
        shard.is_blocked = entry.joining.is_empty() && working.count() < entry.get_quorum_size();
    }
    assignment.build_plan()
}

/// Nodes and shards are named by their indexes here.
struct Assignment<'survey> {
    survey: &'survey Survey,
    nodes: Vec<Node>,
    shards: Vec<Shard>,
    targets: BTreeMap<PodId, Targets>,
    /// The zones with a node that is dead, lost or drained, or that was removed and has no successor.
    reduced_zones: BTreeSet<usize>,
}

/// A lower one is better.
type MoveRank = (i8, bool, bool);

/// The shards that may move for balance, by source and target, so that no move scans all shards of its
/// source. An entry may be outdated.
type MoveQueues = BTreeMap<usize, BTreeMap<usize, BTreeSet<(MoveRank, usize)>>>;

/// The conditions on the target of a move.
#[derive(Clone, Copy)]
struct TargetLimit {
    max_percent: u8,
    /// Whether it may be one of [`Survey::delayed_ids`].
    allows_delayed: bool,
}

impl TargetLimit {
    /// For a replica that may stay where it is.
    const OPTIONAL: Self = Self::new(MAX_RECEIVED_PERCENT, false);

    /// For one of a majority in one zone.
    const REPAIR: Self = Self::new(MAX_KEPT_PERCENT, false);

    /// For one that must leave, in the order of preference.
    const EVACUATION: [Self; 3] = [
        Self::new(MAX_KEPT_PERCENT, false),
        Self::new(MAX_EVACUATION_PERCENT, false),
        Self::new(MAX_EVACUATION_PERCENT, true),
    ];

    const fn new(max_percent: u8, allows_delayed: bool) -> Self {
        Self {
            max_percent,
            allows_delayed,
        }
    }
}

/// The nodes of one pod that may receive shards.
#[derive(Default)]
struct Targets {
    /// As (shard count, index).
    nodes: BTreeSet<(usize, usize)>,
    zones: BTreeSet<usize>,
}

struct Node {
    node_id: NodeId,
    zone: usize,
    /// `None` if the node may keep no shard.
    pod: Option<PodId>,
    may_receive: bool,
    is_working: bool,
    /// It is above the watermark, so its empty shards refuse appends too.
    is_full: bool,
    space: NodeSpace,
    shards: BTreeSet<usize>,
}

struct Shard {
    shard_id: ShardId,
    pod: PodId,
    cell_count: u64,
    /// A move or join is in progress, so a further move would have to wait.
    is_busy: bool,
    /// It has no majority, so a move could not start, and would only distort the others' targets.
    is_blocked: bool,
    current: Vec<usize>,
    planned: Vec<usize>,
}

impl<'survey> Assignment<'survey> {
    fn new(
        map: &ClusterMap,
        survey: &'survey Survey,
        pods: &BTreeMap<NodeId, PodId>,
        failed_pods: &BTreeSet<PodId>,
        can_receive: impl Fn(NodeId) -> bool,
    ) -> Self {
        let mut reduced_zones = BTreeSet::new();
        let mut zones = BTreeMap::new();
        let mut indexes = BTreeMap::new();
        let mut nodes = Vec::new();
        for (index, (node_id, node)) in map.list_nodes().enumerate() {
            let pod = pods.get(&node_id).copied();
            indexes.insert(node_id, index);
            let zone = *zones.entry(&node.zone).or_insert(index);
            if pod.is_none() && node.pod.is_some() {
                reduced_zones.insert(zone);
            }
            nodes.push(Node {
                node_id,
                zone,
                pod,
                may_receive: pod.is_some() && can_receive(node_id),
                is_working: true,
                is_full: false,
                space: NodeSpace::default(),
                shards: BTreeSet::new(),
            });
        }
        reduced_zones.extend(
            list_shrunken_zones(map)
                .into_iter()
                .filter_map(|zone| zones.get(zone)),
        );
        let cell_counts = list_shard_cell_counts(map, &survey.statuses);
        let mut shards = Vec::new();
        for (shard_index, (shard_id, entry)) in map.list_shards().enumerate() {
            let copy = entry.find_move(MovePhase::Copying);
            let replicas = entry.replicas.iter().map(|replica| {
                let copy = copy.filter(|copy| copy.from == *replica);
                indexes[&copy.map_or(*replica, |copy| copy.to)]
            });
            let current: Vec<_> = replicas.collect();
            for index in &current {
                nodes[*index].shards.insert(shard_index);
            }
            let replica_pods = entry
                .replicas
                .iter()
                .filter_map(|id| map.find_node(*id)?.pod);
            shards.push(Shard {
                shard_id,
                pod: find_most_common(replica_pods).unwrap_or_default(),
                cell_count: cell_counts[shard_index],
                is_busy: !entry.is_stable(),
                is_blocked: false,
                planned: current.clone(),
                current,
            });
        }
        let mut targets: BTreeMap<PodId, Targets> = BTreeMap::new();
        let mut pod_sizes = BTreeMap::new();
        for (index, node) in nodes.iter().enumerate() {
            let Some(pod) = node.pod else { continue };
            *pod_sizes.entry(pod).or_default() += 1;
            let targets = targets.entry(pod).or_default();
            if node.may_receive {
                targets.nodes.insert((node.shards.len(), index));
                targets.zones.insert(node.zone);
            }
        }
        // The shards of a failed pod stay in it, except for the replicas that must leave their nodes.
        pod_sizes.retain(|pod, _| !failed_pods.contains(pod));
        if !pod_sizes.is_empty() {
            let shards = (shards.iter_mut()).filter(|shard| !failed_pods.contains(&shard.pod));
            let shards = Vec::from_iter(shards);
            let list_pods = |shard: &&mut Shard| {
                let pods = shard.current.iter().filter_map(|index| nodes[*index].pod);
                Vec::from_iter(pods.filter(|pod| pod_sizes.contains_key(pod)))
            };
            let replica_pods: Vec<_> = shards.iter().map(list_pods).collect();
            for (shard, pod) in shards
                .into_iter()
                .zip(assign_shards(&replica_pods, &pod_sizes))
            {
                shard.pod = pod;
            }
        }
        for shard in &shards {
            targets.entry(shard.pod).or_default();
        }
        Self {
            survey,
            nodes,
            shards,
            targets,
            reduced_zones,
        }
    }

    fn get_targets(&self, shard: usize) -> &Targets {
        &self.targets[&self.shards[shard].pod]
    }

    fn build_plan(mut self) -> Plan {
        let unplaced_count = self.evacuate_nodes();
        self.gather_pods();
        self.relieve_full_nodes();
        self.spread_zones();
        self.balance_nodes();
        Plan {
            moves: self.list_moves(),
            unplaced_count,
            remaining_exposed_count: (self.shards.iter())
                .filter(|shard| self.has_zone_majority(&shard.planned))
                .count(),
            exposed_count: (self.shards.iter())
                .filter(|shard| {
                    self.has_zone_majority(&shard.current)
                        && !self.has_zone_majority(&shard.planned)
                })
                .count(),
        }
    }

    fn has_zone_majority(&self, replicas: &[usize]) -> bool {
        (replicas.iter())
            .any(|from| self.count_others(replicas, *from, *from) >= replicas.len() / 2)
    }

    /// Moves the replicas that must leave their node, and returns the number of those without a target.
    /// The room goes first to those that restore redundancy, and among them to the largest.
    fn evacuate_nodes(&mut self) -> usize {
        let mut replicas = Vec::new();
        for (index, shard) in self.shards.iter().enumerate() {
            for &from in &shard.current {
                let node = &self.nodes[from];
                let is_stalled =
                    (self.survey.stalled_transfers).contains(&(shard.shard_id, node.node_id));
                if self.must_leave(shard, from) && !shard.is_blocked {
                    let is_redundant = node.is_working && !is_stalled;
                    replicas.push((is_redundant, Reverse(shard.cell_count), index, from));
                }
            }
        }
        replicas.sort();
        let mut unplaced_count = 0;
        for (_, _, shard, from) in replicas {
            let mut limits = TargetLimit::EVACUATION.into_iter();
            match limits.find_map(|limit| self.select_target_in_any_pod(shard, from, |_| limit)) {
                Some(to) => self.move_replica(shard, from, to),
                None => unplaced_count += 1,
            }
        }
        unplaced_count
    }

    /// Moves the replicas that are outside their shard's pod.
    fn gather_pods(&mut self) {
        for shard in 0..self.shards.len() {
            for from in self.shards[shard].planned.clone() {
                if self.nodes[from]
                    .pod
                    .is_some_and(|pod| pod != self.shards[shard].pod)
                    && let Some(to) = self.select_target(shard, from)
                    && self.keeps_zones(shard, from, to)
                {
                    self.move_replica(shard, from, to);
                }
            }
        }
    }

    fn relieve_full_nodes(&mut self) {
        for from in 0..self.nodes.len() {
            while self.nodes[from].space.is_overfull(0)
                && let Some((shard, to)) = self.find_relieving_move(from)
            {
                self.move_replica(shard, from, to);
            }
        }
    }

    /// Prefers a move that keeps its shard's zones, and then the smallest shard that is enough, or else
    /// the largest. A replica enters a zone with more of them only if its own has lost a node, and so has
    /// too little room. An empty shard frees nothing, so it leaves last, and only a full node.
    fn find_relieving_move(&self, from: usize) -> Option<(usize, usize)> {
        let node = &self.nodes[from];
        let shards = node.shards.iter().copied();
        let moves = shards
            .filter(|shard| self.shards[*shard].cell_count > 0 || node.is_full)
            .filter_map(|shard| {
                let to = self.select_target_in_any_pod(shard, from, |_| TargetLimit::OPTIONAL)?;
                (self.keeps_zones(shard, from, to) || self.reduced_zones.contains(&node.zone))
                    .then_some((shard, to))
            });
        moves.min_by_key(|&(shard, to)| {
            let Shard {
                cell_count,
                is_busy,
                ..
            } = self.shards[shard];
            let loses_zone = !self.keeps_zones(shard, from, to);
            let size_rank = match node.space.is_overfull(cell_count) {
                true => u64::MAX - cell_count,
                false => cell_count,
            };
            (cell_count == 0, loses_zone, is_busy, size_rank)
        })
    }

    fn spread_zones(&mut self) {
        for shard in 0..self.shards.len() {
            while let Some((from, to)) = self.find_spreading_move(shard) {
                self.move_replica(shard, from, to);
            }
        }
    }

    /// A replica leaves its shard's pod only for a zone that stays a minority, from one with a majority.
    fn find_spreading_move(&self, shard: usize) -> Option<(usize, usize)> {
        let replicas = &self.shards[shard].planned;
        let count_in_own_zone = |from: usize| self.count_in_zone(shard, from, from);
        let from = (replicas.iter().copied())
            .filter(|from| count_in_own_zone(*from) > 0)
            .max_by_key(|from| (count_in_own_zone(*from), self.nodes[*from].shards.len()))?;
        let is_below = |to: &usize, count| self.count_in_zone(shard, from, *to) < count;
        let to =
            (self.select_target(shard, from)).filter(|to| is_below(to, count_in_own_zone(from)));
        if to.is_some() || !self.has_zone_majority(replicas) {
            return Some((from, to?));
        }
        // A node of a reduced zone at that limit would soon give the replica back.
        let get_limit = |zone| match self.reduced_zones.contains(&zone) {
            true => TargetLimit::OPTIONAL,
            false => TargetLimit::REPAIR,
        };
        let to = self.select_target_in_any_pod(shard, from, get_limit)?;
        is_below(&to, replicas.len() / 2).then_some((from, to))
    }

    /// Moves replicas from the fullest node to the emptiest that the zones allow. Each move lowers
    /// the sum of the squared shard counts, so the loop ends.
    fn balance_nodes(&mut self) {
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            let sources = self.nodes.iter().enumerate();
            let sources = sources.filter(|(_, node)| node.pod.is_some());
            let mut sources: BTreeSet<_> =
                (sources.map(|(index, node)| (node.shards.len(), index))).collect();
            let mut queues = MoveQueues::new();
            while let Some((_, from)) = sources.pop_last() {
                if let Some((shard, to)) = self.find_balancing_move(from, &mut queues) {
                    self.move_replica(shard, from, to);
                    self.queue_balancing_moves(shard, &mut queues);
                    sources.insert((self.nodes[from].shards.len(), from));
                    has_moved = true;
                }
            }
        }
    }

    /// Adds the moves that a change of `shard` has allowed or made cheaper.
    fn queue_balancing_moves(&self, shard: usize, queues: &mut MoveQueues) {
        for &from in &self.shards[shard].planned {
            for (&to, queue) in queues.get_mut(&from).into_iter().flatten() {
                let rank = self.rank_balancing_move(shard, from, to);
                queue.extend(rank.map(|rank| (rank, shard)));
            }
        }
    }

    fn find_balancing_move(&self, from: usize, queues: &mut MoveQueues) -> Option<(usize, usize)> {
        let shards = &self.nodes[from].shards;
        let targets = self.targets[&self.nodes[from].pod?].nodes.iter();
        let mut targets = targets
            .take_while(|(shard_count, _)| shard_count + 1 < shards.len())
            .filter(|(_, to)| self.nodes[*to].space.has_room(0, MAX_RECEIVED_PERCENT));
        targets.find_map(|&(_, to)| {
            let build_entry = |shard| Some((self.rank_balancing_move(shard, from, to)?, shard));
            let queue = (queues.entry(from).or_default().entry(to))
                .or_insert_with(|| shards.iter().copied().filter_map(build_entry).collect());
            loop {
                let entry @ (_, shard) = queue.pop_first()?;
                match build_entry(shard) {
                    Some(current_entry) if current_entry == entry => return Some((shard, to)),
                    current_entry => queue.extend(current_entry),
                }
            }
        })
    }

    /// Returns `None` if the move is not allowed.
    fn rank_balancing_move(&self, shard: usize, from: usize, to: usize) -> Option<MoveRank> {
        let Shard {
            pod,
            current,
            planned,
            is_busy,
            ..
        } = &self.shards[shard];
        let is_allowed = self.nodes[from].pod == Some(*pod)
            && planned.contains(&from)
            && self.keeps_zones(shard, from, to)
            && self.can_move(shard, from, to, TargetLimit::OPTIONAL);
        // Changing the target of a planned move costs nothing.
        let cost = i8::from(current.contains(&from)) - i8::from(current.contains(&to));
        is_allowed.then(|| (cost, *is_busy, planned != current))
    }

    /// Returns the emptiest node of its pod in the zones that the other replicas of `shard` use least.
    fn select_target(&self, shard: usize, from: usize) -> Option<usize> {
        let pods = [self.get_targets(shard)];
        self.select_target_among(pods, shard, from, |_| TargetLimit::OPTIONAL)
    }

    /// The same, in another pod if that has a better zone. `get_limit` takes the target's zone.
    fn select_target_in_any_pod(
        &self,
        shard: usize,
        from: usize,
        get_limit: impl Fn(usize) -> TargetLimit,
    ) -> Option<usize> {
        let others = (self.targets.iter()).filter(|(pod, _)| **pod != self.shards[shard].pod);
        let pods = [self.get_targets(shard)]
            .into_iter()
            .chain(others.map(|(_, targets)| targets));
        self.select_target_among(pods, shard, from, get_limit)
    }

    fn select_target_among<'pods>(
        &self,
        pods: impl IntoIterator<Item = &'pods Targets>,
        shard: usize,
        from: usize,
        get_limit: impl Fn(usize) -> TargetLimit,
    ) -> Option<usize> {
        let (mut best, mut best_count) = (None, usize::MAX);
        for Targets { nodes, zones } in pods {
            // A zone is named by the index of one of its nodes.
            let counts = zones
                .iter()
                .map(|zone| self.count_in_zone(shard, from, *zone));
            let least_count = counts.min().unwrap_or(usize::MAX);
            for &(_, to) in nodes {
                if best_count <= least_count {
                    break;
                }
                let count = self.count_in_zone(shard, from, to);
                if count < best_count
                    && self.can_move(shard, from, to, get_limit(self.nodes[to].zone))
                {
                    (best, best_count) = (Some(to), count);
                }
            }
            if best_count == 0 {
                break;
            }
        }
        best
    }

    /// Returns whether `to` has room for `shard`, and is not known to be unable to fetch it.
    fn can_move(&self, shard: usize, from: usize, to: usize, limit: TargetLimit) -> bool {
        let (shard, target) = (&self.shards[shard], &self.nodes[to]);
        let transfer = (shard.shard_id, target.node_id);
        let is_unreachable_source = |index: &usize| {
            let source = &self.nodes[*index];
            *index != from
                && source.is_working
                && self.survey.is_link_down(source.node_id, target.node_id)
        };
        let added_count = if shard.current.contains(&to) {
            0
        } else {
            shard.cell_count
        };
        !shard.is_blocked
            && !shard.planned.contains(&to)
            && target.space.has_room(added_count, limit.max_percent)
            && (limit.allows_delayed || !self.survey.delayed_ids.contains(&target.node_id))
            && !self.survey.failed_transfers.contains(&transfer)
            && !self.survey.stalled_transfers.contains(&transfer)
            && !shard.current.iter().any(is_unreachable_source)
    }

    /// Returns the number of replicas of `shard`, other than `from`, in the zone of `node`.
    fn count_in_zone(&self, shard: usize, from: usize, node: usize) -> usize {
        self.count_others(&self.shards[shard].planned, from, node)
    }

    fn count_others(&self, replicas: &[usize], from: usize, node: usize) -> usize {
        let others = replicas.iter().filter(|other| **other != from);
        (others.filter(|other| self.nodes[**other].zone == self.nodes[node].zone)).count()
    }

    fn keeps_zones(&self, shard: usize, from: usize, to: usize) -> bool {
        self.count_in_zone(shard, from, to) <= self.count_in_zone(shard, from, from)
    }

    fn move_replica(&mut self, shard: usize, from: usize, to: usize) {
        for index in [from, to] {
            let node = &mut self.nodes[index];
            let previous_count = node.shards.len();
            let Shard {
                cell_count,
                current,
                ..
            } = &self.shards[shard];
            (node.space).record_shard(*cell_count, index == to, current.contains(&index));
            match index == to {
                true => node.shards.insert(shard),
                false => node.shards.remove(&shard),
            };
            if let Some(targets) = node.pod.and_then(|pod| self.targets.get_mut(&pod))
                && targets.nodes.remove(&(previous_count, index))
            {
                targets.nodes.insert((node.shards.len(), index));
            }
        }
        let replicas = self.shards[shard].planned.iter_mut();
        replicas
            .filter(|replica| **replica == from)
            .for_each(|replica| *replica = to);
    }

    /// Pairs each replica that leaves with one that arrives, in the same zone if there is one, so
    /// that the shard stays spread between its moves.
    ///
    /// Any of a shard's moves may start first. So one that would crowd a zone until another has ended
    /// is left to a later plan.
    fn list_moves(&self) -> Vec<PlannedMove> {
        let mut moves = Vec::new();
        for shard in self
            .shards
            .iter()
            .filter(|shard| shard.planned != shard.current)
        {
            let subtract = |left: &[usize], right: &[usize]| {
                Vec::from_iter(left.iter().copied().filter(|index| !right.contains(index)))
            };
            let count_others = |from, node| self.count_others(&shard.current, from, node);
            let is_same_zone =
                |from: usize, to: usize| self.nodes[from].zone == self.nodes[to].zone;
            let mut arriving = subtract(&shard.planned, &shard.current);
            let mut leaving = subtract(&shard.current, &shard.planned);
            leaving.sort_by_key(|from| {
                let changes_zone = arriving.iter().all(|to| !is_same_zone(*from, *to));
                (
                    changes_zone,
                    self.nodes[*from].pod.is_some(),
                    Reverse(count_others(*from, *from)),
                )
            });
            let mut pairs = Vec::new();
            for from in leaving {
                let index = (0..arriving.len()).min_by_key(|index| {
                    let to = arriving[*index];
                    (!is_same_zone(from, to), count_others(from, to))
                });
                pairs.push((
                    from,
                    arriving.remove(index.expect("as many arrive as leave")),
                ));
            }
            let keeps_zones =
                |&(from, to): &(usize, usize)| count_others(from, to) <= count_others(from, from);
            if pairs.iter().any(keeps_zones) {
                pairs.retain(|pair| keeps_zones(pair) || self.must_leave(shard, pair.0));
            }
            // A move for balance can be the same in every plan, and must not keep the others waiting.
            pairs.sort_by_key(|&(from, to)| {
                let adds_zone = count_others(from, to) < count_others(from, from);
                (!adds_zone, self.nodes[from].pod == self.nodes[to].pod)
            });
            moves.extend(pairs.into_iter().map(|(from, to)| PlannedMove {
                shard: shard.shard_id,
                from: self.nodes[from].node_id,
                to: self.nodes[to].node_id,
            }));
        }
        moves
    }

    fn must_leave(&self, shard: &Shard, from: usize) -> bool {
        let node = &self.nodes[from];
        node.pod.is_none()
            || (self.survey.stalled_transfers).contains(&(shard.shard_id, node.node_id))
    }
}
