//! The planner against a model cluster with shards of unequal sizes, limited disks and faulty nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use sorrel_control::planner::{Planner, Survey, plan_surveyed_moves};
use sorrel_relay::map::{ClusterMap, Incarnation, MapChange, MovePhase, NodeState, ShardEntry};
use sorrel_relay::message::SpaceLevel;
use sorrel_relay::{ClusterConfig, ControlConfig, MemberConfig, NodeStatus, StatusDetails};
use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;

const ROUND_INTERVAL: Duration = Duration::from_secs(4);
const REPLACE_TIMEOUT: Duration = Duration::from_secs(60);

/// Exceeds every timeout and retry delay of the planner together.
const IDLE_ROUND_COUNT: usize = 60;

const WATERMARK_PERCENT: u64 = 80;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    /// The others report its silence.
    Stopped,
    /// It was added and has not started, and no node reports that.
    NeverStarted,
    /// It answers every third survey, and the others report its silence throughout.
    CrashLoop,
    StalledDisk,
    /// Only the leader cannot reach it.
    CutOffFromLeader,
    /// It reports nothing unusual, but none of its transfers progresses.
    StalledTransfers,
}

struct Model {
    map: ClusterMap,
    config: ControlConfig,
    planner: Planner,
    cell_counts: Vec<u64>,
    capacities: BTreeMap<NodeId, u64>,
    /// Each with its start.
    faults: BTreeMap<NodeId, (Fault, Duration)>,
    /// Copies from working nodes progress, but never end.
    is_throttled: bool,
    now: Duration,
    move_count: usize,
    rng: ChaCha8Rng,
}

fn build_member(index: u32, zone_count: u32) -> MemberConfig {
    MemberConfig {
        node_id: NodeId(index),
        address: format!("node-{index}:1"),
        zone: (index % zone_count).to_string(),
    }
}

impl Model {
    /// The shards have 1,000 cells each, and the fullest node is `used_percent` full.
    fn new(node_count: u32, zone_count: u32, shard_count: u32, used_percent: u64) -> Self {
        let members = (0..node_count).map(|index| build_member(index, zone_count));
        let config = ClusterConfig {
            shard_count: shard_count.try_into().unwrap(),
            ..ClusterConfig::new(members.collect())
        };
        let mut model = Self {
            map: ClusterMap::from_config(&config).unwrap(),
            config: ControlConfig {
                replace_after_s: (REPLACE_TIMEOUT.as_secs() as u32).try_into().unwrap(),
                ..ControlConfig::default()
            },
            planner: Planner::default(),
            cell_counts: vec![1000; shard_count as usize],
            capacities: BTreeMap::new(),
            faults: BTreeMap::new(),
            is_throttled: false,
            now: Duration::ZERO,
            move_count: 0,
            rng: ChaCha8Rng::seed_from_u64(0),
        };
        model.set_capacities(used_percent);
        model
    }

    fn list_node_ids(&self) -> Vec<NodeId> {
        self.map.list_nodes().map(|(node_id, _)| node_id).collect()
    }

    fn set_capacities(&mut self, used_percent: u64) {
        let node_ids = self.list_node_ids();
        let max_count = node_ids.iter().map(|id| self.count_cells(*id)).max();
        let capacity = max_count.unwrap() * 100 / used_percent;
        self.capacities = node_ids.into_iter().map(|id| (id, capacity)).collect();
    }

    fn add_node(&mut self, zone_count: u32) -> NodeId {
        let member = build_member(self.capacities.len() as u32, zone_count);
        let node_id = member.node_id;
        self.capacities.insert(node_id, self.capacities[&NodeId(0)]);
        self.map.apply_change(&MapChange::AddNode(member)).unwrap();
        node_id
    }

    fn drain_node(&mut self, node_id: NodeId) {
        let state = NodeState::Draining;
        let change = MapChange::SetNodeState { node_id, state };
        self.map.apply_change(&change).unwrap();
    }

    fn start_fault(&mut self, node_id: NodeId, fault: Fault) {
        self.faults.insert(node_id, (fault, self.now));
    }

    fn find_fault(&self, node_id: NodeId) -> Option<Fault> {
        self.faults.get(&node_id).map(|(fault, _)| *fault)
    }

    fn is_working(&self, node_id: NodeId) -> bool {
        matches!(
            self.find_fault(node_id),
            None | Some(Fault::CutOffFromLeader | Fault::StalledTransfers)
        )
    }

    /// The target of a copy has nothing until the copy ends.
    fn list_stored_shards(&self, node_id: NodeId) -> BTreeMap<ShardId, u64> {
        let shards = self.map.list_shards().filter(|(_, entry)| {
            entry.replicas.contains(&node_id) || entry.list_sources().any(|id| id == node_id)
        });
        (shards.map(|(shard, _)| (shard, self.cell_counts[usize::from(shard.0)]))).collect()
    }

    fn count_cells(&self, node_id: NodeId) -> u64 {
        self.list_stored_shards(node_id).values().sum()
    }

    fn compute_used_percent(&self, node_id: NodeId) -> u64 {
        self.count_cells(node_id) * 100 / self.capacities[&node_id]
    }

    fn can_progress(&self, entry: &ShardEntry, to: NodeId) -> bool {
        let sources = entry.list_sources().filter(|id| self.is_working(*id));
        self.is_working(to)
            && self.find_fault(to) != Some(Fault::StalledTransfers)
            && sources.count() >= entry.get_quorum_size()
    }

    fn build_status(&self, node_id: NodeId) -> NodeStatus {
        let silent_peers = self.faults.iter().filter_map(|(id, (fault, started_at))| {
            (*id != node_id && matches!(fault, Fault::Stopped | Fault::CrashLoop))
                .then_some((*id, self.now - *started_at))
        });
        let silent_peers = Vec::from_iter(silent_peers);
        let progressing = self.map.list_shards().filter(|(_, entry)| {
            (entry.shard_move).is_some_and(|other| other.to == node_id)
                && self.can_progress(entry, node_id)
        });
        NodeStatus {
            cell_count: self.count_cells(node_id),
            available_bytes: 1 << 50,
            space_level: match self.compute_used_percent(node_id) {
                WATERMARK_PERCENT.. => SpaceLevel::AboveWatermark,
                _ => SpaceLevel::Normal,
            },
            is_disk_stalled: self.find_fault(node_id) == Some(Fault::StalledDisk),
            details: StatusDetails {
                capacity_cells: Some(self.capacities[&node_id]),
                shard_cell_counts: self.list_stored_shards(node_id),
                transfer_idle_times: progressing.map(|(id, _)| (id, Duration::ZERO)).collect(),
                measured_silence_ids: silent_peers.iter().map(|(id, _)| *id).collect(),
            },
            silent_peers,
            ..NodeStatus::default()
        }
    }

    fn survey_nodes(&self) -> BTreeMap<NodeId, NodeStatus> {
        let mut node_ids = self.list_node_ids();
        node_ids.retain(|node_id| match self.find_fault(*node_id) {
            None | Some(Fault::StalledDisk | Fault::StalledTransfers) => true,
            Some(Fault::CrashLoop) => self.now.as_secs().is_multiple_of(3),
            Some(Fault::Stopped | Fault::NeverStarted | Fault::CutOffFromLeader) => false,
        });
        (node_ids.into_iter().map(|id| (id, self.build_status(id)))).collect()
    }

    /// Runs the planner, checks its limits, and advances some moves. Returns whether any has advanced.
    fn run_round(&mut self) -> bool {
        self.now += ROUND_INTERVAL;
        let statuses = self.survey_nodes();
        for change in (self.planner).plan_round(&self.map, statuses, &self.config, self.now) {
            self.map.apply_change(&change).unwrap();
        }
        let (mut steps, mut targets) = (Vec::new(), Vec::new());
        for (shard, entry) in self.map.list_shards() {
            let Some(shard_move) = entry.shard_move else {
                continue;
            };
            let (epoch, to) = (entry.epoch, shard_move.to);
            targets.push(to);
            steps.extend(match shard_move.phase {
                _ if !self.can_progress(entry, to) => None,
                MovePhase::Copying if self.is_throttled && self.is_working(shard_move.from) => None,
                MovePhase::Copying => Some((to, MapChange::FinishCopy { shard, to })),
                MovePhase::Joining => {
                    let node_id = to;
                    Some((
                        to,
                        MapChange::FinishJoin {
                            shard,
                            epoch,
                            node_id,
                        },
                    ))
                }
            });
        }
        assert!(targets.len() <= self.cell_counts.len() / 4);
        for to in &targets {
            let incoming_count = targets.iter().filter(|other| *other == to).count();
            assert!(incoming_count <= self.config.max_moves_per_node.get());
        }
        for (to, step) in &steps {
            if self.rng.random_bool(0.6) {
                self.map.apply_change(step).unwrap();
                self.move_count += usize::from(matches!(step, MapChange::FinishJoin { .. }));
                assert!(self.compute_used_percent(*to) < WATERMARK_PERCENT);
            }
        }
        !steps.is_empty()
    }

    fn run_until_idle(&mut self) {
        let (mut idle_count, max_move_count) = (0, self.move_count + 6 * self.cell_counts.len());
        while idle_count < IDLE_ROUND_COUNT {
            idle_count = if self.run_round() { 0 } else { idle_count + 1 };
            assert!(self.move_count <= max_move_count, "the moves do not end");
        }
    }

    fn count_replicas(&self, node_id: NodeId) -> usize {
        self.list_stored_shards(node_id).len()
    }

    /// Returns a shard of `from` that can move, and a node without a fault that has room for it.
    ///
    /// While the zone of `from` has lost no node, the move must not raise the shard's count in a zone.
    fn find_possible_move(&self, from: NodeId, max_percent: u64) -> Option<(ShardId, NodeId)> {
        let get_zone = |id: NodeId| &self.map.find_node(id).unwrap().zone;
        let may_lose_zone = self.map.list_nodes().any(|(id, node)| {
            node.zone == *get_zone(from)
                && node.pod.is_some()
                && (!node.is_active() || !self.is_working(id))
        });
        let mut shards = self.list_stored_shards(from).into_iter();
        shards.find_map(|(shard, cell_count)| {
            let entry = self.map.get_shard(shard);
            let mut others = entry.replicas.iter().filter(|id| **id != from);
            let has_quorum = others.all(|id| self.is_working(*id));
            let count_in_zone = |node_id| {
                let others = entry.replicas.iter().filter(|id| **id != from);
                others
                    .filter(|id| get_zone(**id) == get_zone(node_id))
                    .count()
            };
            let (to, _) = self.map.list_nodes().find(|(to, node)| {
                node.is_active()
                    && self.find_fault(*to).is_none()
                    && !entry.is_holder(*to)
                    && (may_lose_zone || count_in_zone(*to) <= count_in_zone(from))
                    && (self.count_cells(*to) + cell_count) * 100
                        <= self.capacities[to] * max_percent
            })?;
            (has_quorum && cell_count > 0).then_some((shard, to))
        })
    }
}

fn check_random_cluster(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (node_count, zone_count) = (rng.random_range(4..=12), rng.random_range(1..=4));
    let mut model = Model::new(node_count, zone_count, 16 << rng.random_range(0..3), 50);
    let skew = rng.random_range(0..=4);
    for cell_count in &mut model.cell_counts {
        *cell_count = (rng.random::<f64>().powi(skew) * 10_000.0) as u64;
    }
    model.set_capacities(rng.random_range(20..=79));
    let small_id = NodeId(rng.random_range(0..node_count));
    *model.capacities.get_mut(&small_id).unwrap() /= rng.random_range(1..=2);
    model.config.max_moves_per_node = [1, 2, 24][rng.random_range(0..3)].try_into().unwrap();
    for _ in 0..rng.random_range(0..=3) {
        let node_id = model.add_node(zone_count);
        let faults = [Fault::NeverStarted, Fault::CrashLoop, Fault::StalledDisk];
        if let Some(fault) = faults.get(rng.random_range(0..4)) {
            model.start_fault(node_id, *fault);
        }
    }
    let node_ids = (0..node_count).map(NodeId).sample(&mut rng, 3);
    let [dead_id, drained_id, impaired_id] =
        [0, 1, 2].map(|index| node_ids[(index + seed as usize) % 3]);
    let is_draining = node_count > 4 && rng.random();
    if is_draining {
        model.drain_node(drained_id);
    }
    let faults = [Fault::CutOffFromLeader, Fault::StalledTransfers];
    if let Some(fault) = faults.get(rng.random_range(0..4)) {
        model.start_fault(impaired_id, *fault);
    }
    (0..rng.random_range(0..10)).for_each(|_| _ = model.run_round());
    let faults = [Fault::Stopped, Fault::CrashLoop, Fault::StalledDisk];
    model.start_fault(dead_id, faults[rng.random_range(0..3)]);
    model.rng = rng;

    model.run_until_idle();

    assert_eq!(model.find_possible_move(dead_id, 79), None);
    if is_draining {
        assert_eq!(model.find_possible_move(drained_id, 79), None);
    }
    for node_id in model.list_node_ids() {
        if model.find_fault(node_id).is_none() && model.compute_used_percent(node_id) > 75 {
            assert_eq!(model.find_possible_move(node_id, 70), None, "{node_id:?}");
        }
    }

    model.faults.clear();
    model.run_until_idle();

    assert!(model.map.list_shards().all(|(_, entry)| entry.is_stable()));
    let survey = Survey {
        statuses: model.survey_nodes(),
        ..Survey::default()
    };
    assert_eq!(
        plan_surveyed_moves(&model.map, &BTreeSet::new(), &survey).moves,
        []
    );
}

#[test]
fn restores_redundancy_whenever_possible_and_then_stops_moving() {
    for seed in 0..300 {
        println!("seed={seed}");
        check_random_cluster(seed);
    }
}

#[test]
fn shares_a_dead_nodes_shards_between_zones_once_its_zone_is_full() {
    let mut model = Model::new(6, 3, 64, 48);
    model.start_fault(NodeId(5), Fault::Stopped);
    model.run_until_idle();
    assert_eq!(model.count_replicas(NodeId(5)), 0);
    assert!((73..=75).contains(&model.compute_used_percent(NodeId(2))));

    model.cell_counts.fill(1120);
    model.run_until_idle();

    assert!((0..5).all(|index| model.compute_used_percent(NodeId(index)) <= 75));
}

#[test]
fn replaces_a_dead_node_during_a_drain_that_uses_all_capacity() {
    for dead_id in (1..8).map(NodeId) {
        let mut model = Model::new(8, 1, 16, 20);
        model.is_throttled = true;
        model.drain_node(NodeId(0));
        model.run_round();
        model.start_fault(dead_id, Fault::Stopped);
        model.run_until_idle();
        assert_eq!(model.count_replicas(dead_id), 0);
    }
}

#[test]
fn cancels_no_slow_move_that_progresses() {
    let mut model = Model::new(8, 1, 16, 20);
    model.is_throttled = true;
    model.drain_node(NodeId(0));
    model.run_round();
    let version = model.map.get_version();
    model.run_until_idle();
    assert_eq!(model.map.get_version(), version);
}

#[test]
fn drains_a_dead_node_while_the_rest_of_its_zone_is_down() {
    let mut model = Model::new(6, 3, 64, 20);
    model.start_fault(NodeId(2), Fault::Stopped);
    model.start_fault(NodeId(5), Fault::Stopped);
    model.drain_node(NodeId(2));
    model.run_until_idle();
    assert_eq!(model.count_replicas(NodeId(2)), 0);
}

#[test]
fn replaces_a_replica_whose_join_makes_no_progress() {
    let mut model = Model::new(4, 1, 16, 20);
    let (node_id, incarnation) = (NodeId(3), sorrel_relay::map::Incarnation(7));
    let change = MapChange::SetIncarnation {
        node_id,
        incarnation,
    };
    model.map.apply_change(&change).unwrap();
    while model.now < REPLACE_TIMEOUT {
        model.run_round();
    }
    assert_eq!(model.count_replicas(node_id), 12);

    (0..20).for_each(|_| _ = model.run_round());

    assert!(model.count_replicas(node_id) < 12);
}

#[test]
fn counts_a_node_as_dead_only_after_the_shortest_measured_silence() {
    let mut model = Model::new(5, 1, 64, 20);
    model.start_fault(NodeId(4), Fault::Stopped);
    model.now += Duration::from_secs(10);
    let mut survey = Survey {
        statuses: model.survey_nodes(),
        ..Survey::default()
    };
    survey.statuses.get_mut(&NodeId(0)).unwrap().silent_peers[0].1 = REPLACE_TIMEOUT;
    assert_eq!(
        survey.list_dead_nodes(&model.map, REPLACE_TIMEOUT),
        [].into()
    );

    // The others have restarted, so they do not know when the silence began.
    for (_, status) in survey.statuses.iter_mut().skip(1) {
        status.details.measured_silence_ids.clear();
    }
    assert_eq!(
        survey.list_dead_nodes(&model.map, REPLACE_TIMEOUT),
        [NodeId(4)].into()
    );
}

#[test]
fn replacements_of_lost_nodes_start_in_different_shards() {
    let mut model = Model::new(3, 1, 64, 50);
    for node_id in [NodeId(0), NodeId(1)] {
        model.start_fault(node_id, Fault::Stopped);
        let incarnation = Incarnation::LOST;
        let change = MapChange::SetIncarnation {
            node_id,
            incarnation,
        };
        model.map.apply_change(&change).unwrap();
    }

    let added_ids = [(); 2].map(|()| {
        let node_id = model.add_node(1);
        model.run_round();
        node_id
    });

    let shards = added_ids.map(|id| BTreeSet::from_iter(model.list_stored_shards(id).into_keys()));
    assert_eq!(shards.each_ref().map(BTreeSet::len), [2, 2]);
    assert!(shards[0].is_disjoint(&shards[1]), "{shards:?}");
}
