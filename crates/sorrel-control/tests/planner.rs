//! The planner against a model cluster in which moves finish in random order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel_control::planner::{Survey, plan_moves, schedule_changes};
use sorrel_relay::map::{ClusterMap, MapChange, MovePhase, NodeState, Topology};
use sorrel_relay::message::SpaceLevel;
use sorrel_relay::{ClusterConfig, ControlConfig, MemberConfig, NodeStatus};
use sorrel_wire::frame::NodeId;

const LONG_SILENCE: Duration = Duration::from_secs(100_000);

struct Model {
    map: ClusterMap,
    zone_count: u32,
    silences: BTreeMap<NodeId, Duration>,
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
    fn new(node_count: u32, zone_count: u32, replication_factor: usize) -> Self {
        Self::with_capacity(node_count, node_count, zone_count, replication_factor)
    }

    /// Uses the default number of shards for `max_node_count` nodes.
    fn with_capacity(
        node_count: u32,
        max_node_count: u32,
        zone_count: u32,
        replication_factor: usize,
    ) -> Self {
        let build_members =
            |count| Vec::from_iter((0..count).map(|index| build_member(index, zone_count)));
        let config = ClusterConfig {
            replication_factor,
            nodes: build_members(node_count),
            shard_count: (max_node_count * 4)
                .next_power_of_two()
                .max(64)
                .try_into()
                .unwrap(),
            ..ClusterConfig::new(build_members(max_node_count))
        };
        Self {
            map: ClusterMap::from_config(&config).unwrap(),
            zone_count,
            silences: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(node_count.into()),
        }
    }

    fn add_nodes(&mut self, indexes: std::ops::Range<u32>) {
        for member in indexes.map(|index| build_member(index, self.zone_count)) {
            self.map.apply_change(&MapChange::AddNode(member)).unwrap();
        }
    }

    fn drain_nodes(&mut self, indexes: std::ops::Range<u32>) {
        for node_id in indexes.map(NodeId) {
            let state = NodeState::Draining;
            let change = MapChange::SetNodeState { node_id, state };
            self.map.apply_change(&change).unwrap();
        }
    }

    fn build_survey(&self) -> Survey {
        let status = NodeStatus {
            map_version: self.map.get_version(),
            silent_peers: self.silences.clone().into_iter().collect(),
            ..NodeStatus::default()
        };
        let node_ids = self.map.list_nodes().map(|(node_id, _)| node_id);
        let node_ids = node_ids.filter(|node_id| !self.silences.contains_key(node_id));
        Survey {
            statuses: node_ids.map(|node_id| (node_id, status.clone())).collect(),
            ..Survey::default()
        }
    }

    /// Returns the changes that concern shards.
    fn apply_schedule(&mut self, survey: &Survey) -> Vec<MapChange> {
        let mut changes = schedule_changes(&self.map, survey, &ControlConfig::default());
        for change in &changes {
            self.map.apply_change(change).unwrap();
        }
        changes.retain(|change| !matches!(change, MapChange::SetPod { .. }));
        changes
    }

    /// Runs the planner until it is done, and returns the number of moves.
    fn run_moves(&mut self) -> usize {
        let survey = self.build_survey();
        let (mut move_count, mut holder_count) = (0, usize::MAX);
        loop {
            holder_count = holder_count.min(self.map.list_holders().len());
            move_count += self.apply_schedule(&survey).len();
            let mut steps = Vec::new();
            let mut incoming_counts: BTreeMap<NodeId, usize> = BTreeMap::new();
            for (shard, entry) in self.map.list_shards() {
                let Some(to) = entry.shard_move.map(|shard_move| shard_move.to) else {
                    continue;
                };
                *incoming_counts.entry(to).or_default() += 1;
                steps.push(match entry.find_move(MovePhase::Copying) {
                    Some(_) => MapChange::FinishCopy { shard, to },
                    None => MapChange::FinishJoin {
                        shard,
                        epoch: entry.epoch,
                        node_id: to,
                    },
                });
            }
            if steps.is_empty() {
                return move_count;
            }
            let shard_count = self.map.get_layout().get_shard_count();
            let node_share = 3 * shard_count / holder_count;
            let max_count = (shard_count / 32).min(node_share / 8).max(2);
            assert!(incoming_counts.values().all(|count| *count <= max_count));
            assert!(steps.len() <= self.map.get_layout().get_shard_count() / 4);
            for step in steps.iter().filter(|_| self.rng.random_bool(0.6)) {
                self.map.apply_change(step).unwrap();
            }
        }
    }

    fn count_shards(&self) -> BTreeMap<NodeId, usize> {
        let mut counts: BTreeMap<_, _> = self.map.list_nodes().map(|(id, _)| (id, 0)).collect();
        for (_, entry) in self.map.list_shards() {
            for node_id in &entry.replicas {
                *counts.get_mut(node_id).unwrap() += 1;
            }
        }
        counts
    }

    /// Runs the moves, and checks balance, zones and the number of moves against its lower bound.
    fn assert_minimal_rebalance(&mut self, description: &str) {
        self.assert_rebalance(description, 1.2);
    }

    fn assert_rebalance(&mut self, description: &str, max_move_ratio: f64) {
        let counts_before = self.count_shards();
        let move_count = self.run_moves();
        let mut counts = self.count_shards();
        counts.retain(|id, _| {
            self.map.find_node(*id).unwrap().is_active() && !self.silences.contains_key(id)
        });
        let replication_factor = self.map.get_replication_factor();
        let replica_count = self.map.get_layout().get_shard_count() * replication_factor;
        assert_eq!(
            counts.values().sum::<usize>(),
            replica_count,
            "{description}"
        );
        let mean = replica_count as f64 / counts.len() as f64;
        let max_ratio = *counts.values().max().unwrap() as f64 / mean;

        // In a balanced assignment, the fullest nodes keep one shard above the rounded-down mean.
        let mut kept: Vec<_> = counts.keys().map(|id| counts_before[id]).collect();
        kept.sort_by_key(|count| std::cmp::Reverse(*count));
        let (quota, remainder) = (replica_count / kept.len(), replica_count % kept.len());
        let kept = kept.iter().enumerate();
        let kept = kept.map(|(index, count)| (*count).min(quota + usize::from(index < remainder)));
        let min_move_count = replica_count - kept.sum::<usize>();
        println!(
            "{description}: moves={move_count} minimum={min_move_count} max/mean={max_ratio:.3}"
        );
        assert!(max_ratio <= 1.15, "{description}");
        assert!(
            move_count as f64 <= min_move_count as f64 * max_move_ratio,
            "{description}"
        );
        let topology = Topology::new(&self.map);
        for node_id in counts.keys() {
            let pod_size = topology
                .list_members(topology.find_pod(*node_id).unwrap())
                .len();
            assert!(
                pod_size <= 48 && pod_size >= counts.len().min(16),
                "{description}"
            );
        }
        for (shard, entry) in self.map.list_shards() {
            let members = topology.list_members(topology.get_shard_pod(shard));
            assert!(
                entry.replicas.iter().all(|id| members.contains(id)),
                "{description}"
            );
        }
        for (_, entry) in self.map.list_shards() {
            let zones: BTreeSet<_> =
                (entry.replicas.iter().map(|id| id.0 % self.zone_count)).collect();
            assert_eq!(
                zones.len(),
                replication_factor.min(self.zone_count as usize)
            );
        }
    }
}

#[test]
fn grows_and_shrinks_with_few_moves() {
    for (zone_count, replication_factor, [first, second, third]) in [
        (1, 3, [3, 10, 5]),
        (1, 5, [5, 12, 7]),
        (1, 3, [30, 31, 30]),
        (2, 3, [4, 10, 6]),
        (3, 3, [3, 12, 6]),
        (3, 5, [6, 18, 9]),
        (4, 3, [8, 20, 12]),
        (5, 5, [10, 30, 15]),
        (1, 3, [900, 1000, 950]),
        (10, 3, [900, 1000, 950]),
    ] {
        let mut model = Model::new(first, zone_count, replication_factor);
        let description = format!("zones={zone_count} replicas={replication_factor}");
        model.add_nodes(first..second);
        model.assert_minimal_rebalance(&format!("{description} nodes={first}->{second}"));
        model.drain_nodes(0..second - third);
        model.assert_minimal_rebalance(&format!("{description} nodes={second}->{third}"));
    }
}

#[test]
fn splits_and_merges_pods() {
    for (zone_count, sizes) in [
        (1, [30, 300, 120]),
        (3, [48, 51, 30]),
        (3, [96, 192, 45]),
        (1, [1000, 1001, 1000]),
    ] {
        let [first, second, third] = sizes;
        let mut model = Model::with_capacity(first, second, zone_count, 3);
        model.add_nodes(first..second);
        // A split or merge also moves the replicas that the new boundary separates from their shard.
        let max_move_ratio = if first == 48 { 7.0 } else { 1.5 };
        model.assert_rebalance(
            &format!("zones={zone_count} nodes={first}->{second}"),
            max_move_ratio,
        );
        model.drain_nodes(0..second - third);
        model.assert_rebalance(&format!("zones={zone_count} nodes={second}->{third}"), 1.5);
    }
}

#[test]
fn replaces_dead_nodes_of_a_large_cluster() {
    let mut model = Model::new(1000, 1, 3);
    (model.silences).extend(
        (0..1000)
            .step_by(77)
            .map(|index| (NodeId(index), LONG_SILENCE)),
    );
    model.assert_rebalance("13 dead nodes of 1000", 1.5);
}

#[test]
fn creates_large_clusters_balanced_and_with_few_links() {
    for node_count in [49, 64, 100, 256, 333, 500, 1000, 1024, 3072] {
        for zone_count in [1, 3, 10] {
            let mut model = Model::new(node_count, zone_count, 3);
            let description = format!("zones={zone_count} nodes={node_count}");
            model.assert_rebalance(&description, 0.0);
            let topology = Topology::new(&model.map);
            let mut peers: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
            for (node_id, _) in model.map.list_nodes() {
                for peer_id in topology.list_peers(node_id) {
                    peers.entry(node_id).or_default().insert(peer_id);
                    peers.entry(peer_id).or_default().insert(node_id);
                }
            }
            let max_peer_count = peers.values().map(BTreeSet::len).max().unwrap();
            let expected_count = if node_count <= 1024 { 64 } else { 110 };
            assert!(
                max_peer_count <= expected_count,
                "{description}: {max_peer_count}"
            );
        }
    }
}

#[test]
fn plans_no_move_for_a_new_cluster() {
    for (node_count, zone_count) in (3..40).flat_map(|count| [(count, 1), (count, 3)]) {
        let map = Model::new(node_count, zone_count, 3).map;
        let moves = plan_moves(&map, &BTreeSet::new(), &BTreeSet::new());
        assert_eq!(moves, [], "node_count={node_count} zone_count={zone_count}");
    }
}

#[test]
fn spreads_shards_over_a_new_zone() {
    let mut model = Model::new(4, 2, 3);
    let member = MemberConfig {
        zone: "new".to_owned(),
        ..build_member(4, 2)
    };
    model.map.apply_change(&MapChange::AddNode(member)).unwrap();
    model.run_moves();
    assert_eq!(
        Vec::from_iter(model.count_shards().into_values()),
        [32, 32, 32, 32, 64]
    );
}

#[test]
fn replaces_a_node_only_after_the_timeout() {
    let mut model = Model::new(8, 1, 3);
    let timeout = ControlConfig::default().get_replace_timeout();
    model
        .silences
        .insert(NodeId(2), timeout - Duration::from_secs(1));
    assert_eq!(model.run_moves(), 0);
    model.silences.insert(NodeId(2), timeout);
    model.assert_minimal_rebalance("one dead node of 8");
}

#[test]
fn replaces_no_node_that_any_neighbor_still_hears() {
    let mut model = Model::new(8, 1, 3);
    model.silences.insert(NodeId(2), LONG_SILENCE);
    let mut survey = model.build_survey();
    let holders = model.map.list_shards().map(|(_, entry)| &entry.replicas);
    let holders: Vec<_> = holders
        .filter(|replicas| replicas.contains(&NodeId(2)))
        .collect();
    let neighbor = *holders[0].iter().find(|id| **id != NodeId(2)).unwrap();
    survey
        .statuses
        .get_mut(&neighbor)
        .unwrap()
        .silent_peers
        .clear();
    assert_eq!(model.apply_schedule(&survey), []);
}

#[test]
fn replaces_no_node_while_a_whole_zone_is_silent() {
    let mut model = Model::new(9, 3, 3);
    (model.silences).extend([0, 3, 6].map(|index| (NodeId(index), LONG_SILENCE)));
    assert_eq!(model.run_moves(), 0);
}

#[test]
fn moves_no_live_replica_of_a_shard_that_needs_it_for_its_quorum() {
    let mut model = Model::new(3, 1, 3);
    model.add_nodes(3..4);
    model.silences.insert(NodeId(0), Duration::from_secs(10));
    model.run_moves();
    let counts = model.count_shards();
    assert_eq!([counts[&NodeId(1)], counts[&NodeId(2)]], [64, 64]);
}

#[test]
fn moves_nothing_to_a_full_node() {
    let mut model = Model::new(3, 1, 3);
    model.add_nodes(3..6);
    let mut survey = model.build_survey();
    for (node_id, status) in &mut survey.statuses {
        (status.cell_count, status.shard_count) = (64_000, 64);
        status.available_bytes = if node_id.0 == 3 { 1 << 20 } else { 1 << 30 };
    }
    survey.statuses.get_mut(&NodeId(4)).unwrap().space_level = SpaceLevel::AboveWatermark;
    let changes = model.apply_schedule(&survey);
    assert_eq!(changes.len(), 2);
    for change in changes {
        assert!(matches!(change, MapChange::StartMove { to: NodeId(5), .. }));
    }
}

#[test]
fn moves_empty_shards_off_a_full_disk_on_which_the_store_has_no_bytes() {
    let mut model = Model::new(6, 3, 3);
    let mut survey = model.build_survey();
    for (node_id, status) in &mut survey.statuses {
        match node_id.0 {
            2 => (status.space_level, status.used_percent) = (SpaceLevel::Full, 100),
            _ => status.available_bytes = 1 << 30,
        }
    }
    let changes = model.apply_schedule(&survey);
    assert!(!changes.is_empty());
    for change in changes {
        assert!(matches!(change, MapChange::StartMove { from, .. } if from == NodeId(2)));
    }
}

#[test]
fn moves_shards_off_a_small_disk_before_its_watermark_and_not_back() {
    for zone_count in [1, 3] {
        let mut model = Model::new(9, zone_count, 3);
        let mean_count = 3 * model.map.get_layout().get_shard_count() / 9;
        // Node 0 has half the disk of the others, which fill from 20% to 55%.
        for mean_percent in 20..=55 {
            let survey = loop {
                let (mut survey, shard_counts) = (model.build_survey(), model.count_shards());
                for (node_id, status) in &mut survey.statuses {
                    status.shard_count = shard_counts[node_id];
                    status.cell_count = (1000 * mean_percent * status.shard_count) as u64;
                    status.available_bytes = 1 << 50;
                    let factor = if node_id.0 == 0 { 2 } else { 1 };
                    status.used_percent =
                        (factor * mean_percent * status.shard_count / mean_count) as u8;
                    status.details.capacity_cells = Some((100_000 * mean_count / factor) as u64);
                    status.details.shard_cell_counts = (model.map.list_shards())
                        .filter(|(_, entry)| entry.replicas.contains(node_id))
                        .map(|(shard, _)| (shard, 1000 * mean_percent as u64))
                        .collect();
                }
                let changes = model.apply_schedule(&survey);
                if changes.is_empty() {
                    break survey;
                }
                for change in changes {
                    let MapChange::StartMove { shard, to, .. } = change else {
                        panic!("unexpected {change:?}");
                    };
                    assert_ne!(to, NodeId(0));
                    model
                        .map
                        .apply_change(&MapChange::FinishCopy { shard, to })
                        .unwrap();
                    let (epoch, node_id) = (model.map.get_shard(shard).epoch, to);
                    model
                        .map
                        .apply_change(&MapChange::FinishJoin {
                            shard,
                            epoch,
                            node_id,
                        })
                        .unwrap();
                }
            };
            let used_percents = survey.statuses.values().map(|status| status.used_percent);
            assert!(
                used_percents.max() <= Some(75),
                "zone_count={zone_count} mean_percent={mean_percent}"
            );
        }
    }
}

#[test]
fn moves_the_same_share_of_a_node_at_a_time_with_more_shards() {
    for (shard_count, expected_count) in [(64, 2), (256, 8), (2048, 64)] {
        let mut model = Model::with_capacity(3, shard_count / 4, 1, 3);
        model.add_nodes(3..4);
        let changes = model.apply_schedule(&model.build_survey());
        assert_eq!(changes.len(), expected_count);
    }
}

#[test]
fn cancels_the_moves_to_a_node_that_dies() {
    let mut model = Model::new(3, 1, 3);
    model.add_nodes(3..4);
    assert_eq!(model.apply_schedule(&model.build_survey()).len(), 2);
    let timeout = ControlConfig::default().get_reassign_timeout();
    model.silences.insert(NodeId(3), timeout);
    model.apply_schedule(&model.build_survey());
    assert!(model.map.list_shards().all(|(_, entry)| entry.is_stable()));
    assert_eq!(model.run_moves(), 0);
}

/// It takes a fraction of a second. With a scan of the source's shards for each move, it takes minutes.
#[test]
fn plans_the_growth_of_three_nodes_with_many_shards_in_linear_time() {
    const SHARD_COUNT: u32 = 1 << 16;
    let mut model = Model::with_capacity(3, SHARD_COUNT / 4, 3, 3);
    model.add_nodes(3..6);
    let started_at = std::time::Instant::now();

    let moves = plan_moves(&model.map, &BTreeSet::new(), &BTreeSet::new());

    assert_eq!(moves.len() as u32, 3 * SHARD_COUNT / 2);
    assert!(started_at.elapsed() < Duration::from_secs(60));
}
