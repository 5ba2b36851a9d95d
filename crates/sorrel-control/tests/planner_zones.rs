//! The planner's invariants after every single move, in random histories of clusters with pods and zones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use sorrel_control::planner::{Survey, plan_surveyed_moves, schedule_changes};
use sorrel_relay::map::{ClusterMap, MapChange, MovePhase, NodeState, PodId};
use sorrel_relay::{ClusterConfig, ControlConfig, MemberConfig, NodeStatus};
use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;

const SHARD_CELLS: u64 = 1000;
const LONG_SILENCE: Duration = Duration::from_secs(100_000);

struct Model {
    map: ClusterMap,
    zone_count: usize,
    next_id: u32,
    /// In cells. A node without an entry has no limit.
    capacities: BTreeMap<NodeId, u64>,
    unstarted_ids: BTreeSet<NodeId>,
    dead_ids: BTreeSet<NodeId>,
    /// The most nodes that each zone has had.
    peak_counts: Vec<usize>,
    /// The size that a zone needs to make up for its removed nodes.
    needed_counts: Vec<usize>,
    rng: ChaCha8Rng,
}

fn build_member(index: u32, zone: usize) -> MemberConfig {
    MemberConfig {
        node_id: NodeId(index),
        address: format!("node-{index}:1"),
        zone: zone.to_string(),
    }
}

impl Model {
    fn new(
        seed: u64,
        node_count: u32,
        zone_count: usize,
        replication_factor: usize,
        pod_size: usize,
    ) -> Self {
        let members = (0..node_count).map(|index| build_member(index, index as usize % zone_count));
        let config = ClusterConfig {
            replication_factor,
            pod_size,
            shard_count: (node_count * 2)
                .next_power_of_two()
                .max(64)
                .try_into()
                .unwrap(),
            ..ClusterConfig::new(members.collect())
        };
        Self {
            map: ClusterMap::from_config(&config).unwrap(),
            zone_count,
            next_id: node_count,
            capacities: BTreeMap::new(),
            unstarted_ids: BTreeSet::new(),
            dead_ids: BTreeSet::new(),
            peak_counts: vec![0; zone_count],
            needed_counts: vec![0; zone_count],
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    fn apply_change(&mut self, change: MapChange) {
        self.map.apply_change(&change).unwrap();
    }

    fn add_node(&mut self, zone: usize) -> NodeId {
        let member = build_member(self.next_id, zone);
        let node_id = member.node_id;
        self.next_id += 1;
        self.apply_change(MapChange::AddNode(member));
        node_id
    }

    fn set_state(&mut self, node_id: NodeId, state: NodeState) {
        if state == NodeState::Removed && self.find_pod(node_id).is_some() {
            self.record_removal(self.get_zone(node_id));
        }
        self.apply_change(MapChange::SetNodeState { node_id, state });
    }

    fn record_removal(&mut self, zone: usize) {
        let mut counts = vec![0; self.zone_count];
        (self.map.list_nodes()).for_each(|(id, _)| counts[self.get_zone(id)] += 1);
        let mut other_count = 0;
        for (other_zone, peak_count) in self.peak_counts.iter_mut().enumerate() {
            *peak_count = counts[other_zone].max(*peak_count);
            if other_zone != zone {
                other_count = other_count.max(*peak_count);
            }
        }
        self.needed_counts[zone] = counts[zone].min(other_count).max(self.needed_counts[zone]);
        counts[zone] -= 1;
        let max_count = counts.into_iter().max().unwrap();
        (self.needed_counts.iter_mut()).for_each(|count| *count = max_count.min(*count));
    }

    fn get_zone(&self, node_id: NodeId) -> usize {
        self.map.find_node(node_id).unwrap().zone.parse().unwrap()
    }

    fn find_pod(&self, node_id: NodeId) -> Option<PodId> {
        self.map.find_node(node_id).unwrap().pod
    }

    fn is_running(&self, node_id: NodeId) -> bool {
        !self.unstarted_ids.contains(&node_id) && !self.dead_ids.contains(&node_id)
    }

    /// Returns the nodes that run and are not drained.
    fn list_usable_ids(&self) -> Vec<NodeId> {
        let nodes =
            (self.map.list_nodes()).filter(|(id, node)| node.is_active() && self.is_running(*id));
        nodes.map(|(node_id, _)| node_id).collect()
    }

    fn fill_nodes(&mut self, node_ids: &[NodeId], percent: u64) {
        let counts = self.map.count_replicas();
        for node_id in node_ids.iter().filter(|id| counts.contains_key(id)) {
            self.capacities.insert(
                *node_id,
                counts[node_id] as u64 * SHARD_CELLS * 100 / percent,
            );
        }
    }

    fn build_survey(&self) -> Survey {
        let mut statuses = BTreeMap::new();
        for (node_id, _) in self.map.list_nodes().filter(|(id, _)| self.is_running(*id)) {
            let mut status = NodeStatus {
                available_bytes: 1 << 50,
                ..NodeStatus::default()
            };
            status.details.capacity_cells = self.capacities.get(&node_id).copied();
            statuses.insert(node_id, status);
        }
        for (shard, entry) in self.map.list_shards() {
            for node_id in &entry.replicas {
                let Some(status) = statuses.get_mut(node_id) else {
                    continue;
                };
                status.cell_count += SHARD_CELLS;
                status.details.shard_cell_counts.insert(shard, SHARD_CELLS);
                let dead_ids = entry.list_holders().filter(|id| self.dead_ids.contains(id));
                status
                    .silent_peers
                    .extend(dead_ids.map(|id| (id, LONG_SILENCE)));
            }
        }
        let moves = (self.map.list_shards())
            .filter_map(|(shard, entry)| Some((shard, entry.shard_move?.to)));
        Survey {
            statuses,
            stalled_transfers: moves.filter(|(_, to)| !self.is_running(*to)).collect(),
            ..Survey::default()
        }
    }

    /// Returns the number of zones that a shard with `replicas` can lose, whichever they are.
    fn count_spare_zones(&self, replicas: impl Iterator<Item = NodeId>) -> usize {
        let mut counts = vec![0; self.zone_count];
        replicas.for_each(|node_id| counts[self.get_zone(node_id)] += 1);
        counts.sort();
        let mut lost_count = 0;
        let zones = counts.iter().rev().take_while(|count| {
            lost_count += **count;
            lost_count <= self.map.get_replication_factor() / 2
        });
        zones.count()
    }

    fn count_spare_zones_after(&self, shard: ShardId, from: NodeId, to: NodeId) -> usize {
        let replicas = self.map.get_shard(shard).replicas.iter();
        self.count_spare_zones(replicas.map(|id| if *id == from { to } else { *id }))
    }

    /// Returns a node that could take `from`'s replica whatever else is planned, and leave `spare_count`.
    fn find_choice(&self, shard: ShardId, from: NodeId, spare_count: usize) -> Option<NodeId> {
        let failed_pods = self.list_failed_pods();
        self.list_usable_ids().into_iter().find(|to| {
            !self.capacities.contains_key(to)
                && self
                    .find_pod(*to)
                    .is_none_or(|pod| !failed_pods.contains(&pod))
                && !self.map.get_shard(shard).is_holder(*to)
                && self.count_spare_zones_after(shard, from, *to) >= spare_count
        })
    }

    fn list_failed_pods(&self) -> BTreeSet<PodId> {
        let mut margins = BTreeMap::<_, i32>::new();
        for node_id in self.map.list_holders() {
            *margins.entry(self.find_pod(node_id).unwrap()).or_default() +=
                if self.is_running(node_id) { 1 } else { -1 };
        }
        let has_working_pod = margins.values().any(|margin| *margin > 0);
        margins.retain(|_, margin| has_working_pod && *margin <= 0);
        margins.into_keys().collect()
    }

    /// Returns whether a node that had run without a successor was removed from `zone`, and another zone is now larger.
    fn lacks_successor(&self, zone: usize) -> bool {
        let count_nodes = |zone| {
            let nodes = self.map.list_nodes().filter(|(_, node)| node.pod.is_some());
            nodes.filter(|(id, _)| self.get_zone(*id) == zone).count()
        };
        count_nodes(zone) < self.needed_counts[zone]
            && (0..self.zone_count).any(|other| count_nodes(other) > count_nodes(zone))
    }

    fn check_move(&self, shard: ShardId, from: NodeId, to: NodeId) {
        assert!(self.is_running(to));
        let spare_count = self.count_spare_zones_after(shard, from, from);
        if self.count_spare_zones_after(shard, from, to) < spare_count {
            let mut nodes = self.map.list_nodes();
            let has_zone_lost_node = nodes.any(|(id, node)| {
                self.get_zone(id) == self.get_zone(from)
                    && (!node.is_active() || self.dead_ids.contains(&id))
            });
            assert!(
                has_zone_lost_node || self.lacks_successor(self.get_zone(from)),
                "{shard:?} loses a zone from {from:?} to {to:?}"
            );
            // Two replicas that must leave can need the same free node or zone.
            let mut others = (self.map.get_shard(shard).replicas.iter()).filter(|id| **id != from);
            if others.all(|id| self.is_running(*id) && self.map.find_node(*id).unwrap().is_active())
            {
                assert_eq!(
                    self.find_choice(shard, from, spare_count),
                    None,
                    "{shard:?} {from:?} {to:?}"
                );
            }
        }
    }

    fn check_witnesses(&mut self) {
        let holder_ids = self.map.list_holders();
        let node_id = *holder_ids.iter().choose(&mut self.rng).unwrap();
        let mut pod_sizes = BTreeMap::<_, usize>::new();
        (holder_ids.iter()).for_each(|id| *pod_sizes.entry(self.find_pod(*id)).or_default() += 1);
        let smallest_id = holder_ids
            .iter()
            .min_by_key(|id| pod_sizes[&self.find_pod(**id)]);
        for node_id in [node_id, *smallest_id.unwrap()] {
            let witness_ids = self.map.list_witnesses(node_id);
            assert!(
                witness_ids.len() >= 3.min(holder_ids.len() - 1),
                "{node_id:?}"
            );
            assert!(
                self.map
                    .list_witnesses(*witness_ids.last().unwrap())
                    .contains(&node_id)
            );
        }
    }

    /// Returns whether anything has changed, or is moving.
    fn run_round(&mut self) -> bool {
        let changes = schedule_changes(&self.map, &self.build_survey(), &ControlConfig::default());
        let (mut is_busy, failed_pods) = (!changes.is_empty(), self.list_failed_pods());
        for change in changes {
            match change {
                MapChange::StartMove { shard, from, to } => self.check_move(shard, from, to),
                MapChange::SetPod { node_id, pod } => {
                    assert!(!self.unstarted_ids.contains(&node_id));
                    assert!(!failed_pods.contains(&pod), "{node_id:?} enters {pod:?}");
                }
                _ => {}
            }
            self.apply_change(change);
        }
        self.check_witnesses();
        for shard in self.map.get_layout().list_shards() {
            let entry = self.map.get_shard(shard);
            let Some(shard_move) = entry.shard_move else {
                continue;
            };
            let (epoch, to) = (entry.epoch, shard_move.to);
            is_busy = true;
            if self.is_running(to) && self.rng.random_bool(0.8) {
                self.apply_change(match shard_move.phase {
                    MovePhase::Copying => MapChange::FinishCopy { shard, to },
                    MovePhase::Joining => MapChange::FinishJoin {
                        shard,
                        epoch,
                        node_id: to,
                    },
                });
            }
        }
        is_busy
    }

    fn run_until_idle(&mut self) {
        assert!((0..2000).any(|_| !self.run_round()), "the moves do not end");
    }

    fn apply_random_event(&mut self) {
        let usable_ids = self.list_usable_ids();
        let zone = self.rng.random_range(0..self.zone_count);
        let count = self.rng.random_range(1..=usable_ids.len().div_ceil(2));
        let mut selected_ids = Vec::from_iter(usable_ids.sample(&mut self.rng, count).copied());
        let is_one_zone: bool = self.rng.random();
        selected_ids.retain(|id| !is_one_zone || self.get_zone(*id) == zone);
        let can_shrink = usable_ids.len() - selected_ids.len() >= 8;
        match self.rng.random_range(0..8) {
            0 | 1 => {
                let is_started = self.rng.random::<bool>();
                for index in 0..count.min(1000_usize.saturating_sub(usable_ids.len())) {
                    let node_id = self.add_node(if is_one_zone {
                        zone
                    } else {
                        index % self.zone_count
                    });
                    self.unstarted_ids.extend((!is_started).then_some(node_id));
                }
            }
            2 => {
                let node_ids = self.unstarted_ids.iter().copied();
                self.unstarted_ids = node_ids.filter(|id| self.get_zone(*id) != zone).collect();
            }
            3 => {
                let percent = self.rng.random_range(60..80);
                self.fill_nodes(
                    if is_one_zone {
                        &selected_ids
                    } else {
                        &usable_ids
                    },
                    percent,
                );
            }
            4 if can_shrink => {
                (selected_ids.into_iter()).for_each(|id| self.set_state(id, NodeState::Draining))
            }
            5 if can_shrink => self
                .dead_ids
                .extend(selected_ids.iter().take(count.div_ceil(4))),
            6 if can_shrink => {
                let pod = self.find_pod(usable_ids[count - 1]);
                let node_ids = usable_ids
                    .iter()
                    .filter(|id| self.find_pod(**id) == pod)
                    .skip(1);
                self.dead_ids.extend(Vec::from_iter(node_ids));
            }
            _ => self.remove_empty_nodes(),
        }
    }

    fn remove_empty_nodes(&mut self) {
        let holder_ids = self.map.list_holders();
        let nodes = self.map.list_nodes().filter(|(id, node)| {
            !holder_ids.contains(id) && (!node.is_active() || self.dead_ids.contains(id))
        });
        for node_id in Vec::from_iter(nodes.map(|(node_id, _)| node_id)) {
            self.set_state(node_id, NodeState::Removed);
        }
    }

    /// Requires that no single move to a node with room would end a zone's majority.
    fn assert_no_avoidable_majority(&self) {
        for (shard, entry) in self.map.list_shards() {
            if self.count_spare_zones(entry.replicas.iter().copied()) == 0 {
                for from in &entry.replicas {
                    assert_eq!(self.find_choice(shard, *from, 1), None, "{shard:?}");
                }
            }
        }
        assert_eq!(self.count_exposed_shards(), 0);
    }

    fn count_exposed_shards(&self) -> usize {
        plan_surveyed_moves(&self.map, &BTreeSet::new(), &self.build_survey()).exposed_count
    }

    /// Returns the most shards of a node, divided by the mean.
    fn compute_max_ratio(&self) -> f64 {
        let counts = self.map.count_replicas();
        (counts.values().max().unwrap() * counts.len()) as f64
            / counts.values().sum::<usize>() as f64
    }
}

fn check_random_history(seed: u64, max_node_count: u32) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let node_count = rng.random_range(9.max(max_node_count / 2)..=max_node_count);
    let (zone_count, replica_count) = *[(3, 3), (3, 3), (4, 3), (2, 3), (3, 5), (5, 5)]
        .choose(&mut rng)
        .unwrap();
    let pod_size = if node_count > 60 {
        32
    } else {
        *[8, 12, 32].choose(&mut rng).unwrap()
    };
    println!(
        "seed={seed} nodes={node_count} zones={zone_count} replicas={replica_count} pod_size={pod_size}"
    );
    let mut model = Model::new(seed, node_count, zone_count, replica_count, pod_size);
    for _ in 0..8 {
        model.apply_random_event();
        match rng.random() {
            true => model.run_until_idle(),
            false => (0..rng.random_range(0..6)).for_each(|_| _ = model.run_round()),
        }
    }

    model.dead_ids.clear();
    model.run_until_idle();

    model.assert_no_avoidable_majority();
}

#[test]
fn keeps_zones_and_witnesses_in_histories_of_small_clusters() {
    (0..300).for_each(|seed| check_random_history(seed, [16, 30, 60][seed as usize % 3]));
}

#[test]
fn keeps_zones_and_witnesses_in_histories_of_large_clusters() {
    (0..12).for_each(|seed| check_random_history(seed, [120, 300, 1000][seed as usize % 3]));
}

#[test]
fn settles_in_histories_that_have_repeated_moves() {
    for seed in [1039, 1082, 4115, 10634] {
        check_random_history(seed, [16, 30, 60][seed as usize % 3]);
    }
}

/// Release 0.4.0 has left such maps: each pod has two zones, or the nodes are too full for other moves.
#[test]
fn repairs_shards_with_a_majority_in_one_zone() {
    for used_percent in [None, Some(72)] {
        let mut model = Model::new(0, 60, 3, 3, 32);
        let node_ids = model.list_usable_ids();
        if let Some(percent) = used_percent {
            model.fill_nodes(&node_ids, percent);
        }
        for shard in (0..12).map(ShardId) {
            let replicas = model.map.get_shard(shard).replicas.clone();
            let targets = (node_ids.iter().copied()).filter(|id| {
                !replicas.contains(id) && model.get_zone(*id) == model.get_zone(replicas[1])
            });
            let (from, to) = (replicas[0], Vec::from_iter(targets)[usize::from(shard.0)]);
            model.apply_change(MapChange::StartMove { shard, from, to });
            model.apply_change(MapChange::FinishCopy { shard, to });
            let epoch = model.map.get_shard(shard).epoch;
            model.apply_change(MapChange::FinishJoin {
                shard,
                epoch,
                node_id: to,
            });
        }
        for node_id in node_ids {
            let pod = PodId(u16::from(
                model.get_zone(node_id) == 0 || node_id.0 % 6 == 1,
            ));
            let _ = model.map.apply_change(&MapChange::SetPod { node_id, pod });
        }
        assert_eq!(model.count_exposed_shards(), 12);

        model.run_until_idle();

        for (_, entry) in model.map.list_shards() {
            assert_eq!(model.count_spare_zones(entry.replicas.iter().copied()), 1);
        }
    }
}

#[test]
fn keeps_the_mix_of_zones_while_every_machine_is_replaced() {
    for seed in 0..5 {
        let mut model = Model::new(seed, 60, 3, 3, 32);
        let mut node_ids = model.list_usable_ids();
        node_ids.shuffle(&mut model.rng);
        for node_id in node_ids {
            model.add_node(model.get_zone(node_id));
            model.run_until_idle();
            model.set_state(node_id, NodeState::Draining);
            model.run_until_idle();
            model.remove_empty_nodes();

            let node_ids = model.list_usable_ids();
            let mut counts = BTreeMap::<_, usize>::new();
            for node_id in node_ids {
                *counts
                    .entry((model.find_pod(node_id), model.get_zone(node_id)))
                    .or_default() += 1;
            }
            assert!(
                counts.values().all(|count| (8..=12).contains(count)),
                "{counts:?}"
            );
        }
    }
}

#[test]
fn keeps_zones_while_a_full_cluster_grows_after_a_replacement() {
    for is_successor_first in [false, true] {
        let mut model = Model::new(0, 6, 3, 3, 32);
        for is_addition in [is_successor_first, !is_successor_first] {
            match is_addition {
                true => _ = model.add_node(1),
                false => model.set_state(NodeId(4), NodeState::Draining),
            }
            model.run_until_idle();
            model.remove_empty_nodes();
        }
        model.fill_nodes(&model.list_usable_ids(), 77);

        for zone in [0, 2] {
            model.add_node(zone);
            model.run_until_idle();
            for (_, entry) in model.map.list_shards() {
                assert_eq!(model.count_spare_zones(entry.replicas.iter().copied()), 1);
            }
        }
    }
}

#[test]
fn keeps_zones_while_a_full_cluster_grows_after_a_replacement_in_every_zone() {
    let mut model = Model::new(0, 3, 3, 3, 32);
    (0..3).for_each(|zone| _ = model.add_node(zone));
    for node_id in (0..3).map(NodeId) {
        model.run_until_idle();
        model.set_state(node_id, NodeState::Draining);
        model.run_until_idle();
        model.remove_empty_nodes();
    }
    model.fill_nodes(&model.list_usable_ids(), 77);

    model.add_node(0);
    model.run_until_idle();

    for (_, entry) in model.map.list_shards() {
        assert_eq!(model.count_spare_zones(entry.replicas.iter().copied()), 1);
    }
}

#[test]
fn relieves_the_full_nodes_of_zones_that_were_shrunk_one_after_the_other() {
    let mut model = Model::new(0, 9, 3, 3, 32);
    for node_id in [NodeId(1), NodeId(2)] {
        model.set_state(node_id, NodeState::Draining);
        model.run_until_idle();
        model.remove_empty_nodes();
    }
    let previous_counts = model.map.count_replicas();
    let node_ids = [4, 5, 7, 8].map(NodeId);
    model.fill_nodes(&node_ids, 79);

    model.run_until_idle();

    let counts = model.map.count_replicas();
    assert!(node_ids.iter().all(|id| counts[id] < previous_counts[id]));
}

#[test]
fn restores_the_mix_of_zones_after_one_pod_has_lost_a_zone() {
    let mut model = Model::new(0, 60, 3, 3, 32);
    let mut node_ids = model.list_usable_ids();
    node_ids.retain(|id| model.get_zone(*id) == 0 && model.find_pod(*id) == Some(PodId(0)));
    (node_ids.into_iter()).for_each(|id| model.set_state(id, NodeState::Draining));

    model.run_until_idle();

    // The zone's ten nodes need 1.67 times the mean.
    assert!(
        model.compute_max_ratio() < 2.2,
        "{}",
        model.compute_max_ratio()
    );
}

#[test]
fn unstarted_nodes_neither_form_a_pod_nor_let_a_zone_be_replaced() {
    let mut model = Model::new(0, 30, 3, 3, 32);
    model.unstarted_ids = (0..19).map(|index| model.add_node(index % 3)).collect();
    assert!(!model.run_round());

    model.dead_ids = (0..30).step_by(3).map(NodeId).collect();

    assert!(!model.run_round());
}
