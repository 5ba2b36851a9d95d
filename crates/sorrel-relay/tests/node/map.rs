//! Placement, changes and deltas of the cluster map.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use sorrel_relay::map::{
    ClusterConfigError, ClusterMap, Epoch, Incarnation, MapChange, MovePhase, NodeState,
};
use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;

use crate::cluster::{build_config, build_member};

#[test]
fn placement_is_balanced_zoned_and_independent_of_node_order() {
    let mut config = build_config(0, 3, 4096);
    let build_zoned_member = |index| build_member(index, &format!("zone{}", index % 4));
    config.nodes = (0..1000).map(build_zoned_member).collect();
    let map = ClusterMap::from_config(&config).unwrap();
    let mut shard_counts = BTreeMap::<_, usize>::new();
    for (_, entry) in map.list_shards() {
        let zones: BTreeSet<_> = entry.replicas.iter().map(|node_id| node_id.0 % 4).collect();
        assert_eq!(zones.len(), 3);
        for node_id in &entry.replicas {
            *shard_counts.entry(*node_id).or_default() += 1;
        }
    }
    assert_eq!(shard_counts.len(), 1000);
    assert!(shard_counts.values().all(|count| (12..=13).contains(count)));
    config.nodes.reverse();
    assert_eq!(ClusterMap::from_config(&config).unwrap(), map);
}

#[test]
fn invalid_cluster_configuration_is_rejected() {
    let build_map = |config| ClusterMap::from_config(&config);
    assert_eq!(
        build_map(build_config(4, 2, 1)),
        Err(ClusterConfigError::ReplicationFactor(2))
    );
    assert!(matches!(
        build_map(build_config(2, 3, 1)),
        Err(ClusterConfigError::TooFewNodes { .. })
    ));
    let mut config = build_config(3, 3, 1);
    config.nodes.push(build_member(0, ""));
    assert!(matches!(
        build_map(config),
        Err(ClusterConfigError::Node(_))
    ));
}

fn generate_change() -> impl Strategy<Value = MapChange> {
    let arguments = (0..12, 0..3_u16, 0..6_u32, 0..6_u32, 1..5_u64);
    arguments.prop_map(|(kind, shard, from, to, number)| {
        let (shard, node_id, from, to) = (ShardId(shard), NodeId(to), NodeId(from), NodeId(to));
        match kind {
            0 => MapChange::AddNode(build_member(node_id.0, "")),
            1 => MapChange::SetNodeState {
                node_id,
                state: [NodeState::Active, NodeState::Draining, NodeState::Removed]
                    [number as usize % 3],
            },
            2 => MapChange::SetIncarnation {
                node_id,
                incarnation: Incarnation(number),
            },
            3 => MapChange::CancelMove { shard, to },
            4..7 => MapChange::StartMove { shard, from, to },
            7..9 => MapChange::FinishCopy { shard, to },
            _ => MapChange::FinishJoin {
                shard,
                epoch: Epoch(number),
                node_id,
            },
        }
    })
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn any_changes_keep_the_map_consistent_and_reachable_by_delta(
        changes in prop::collection::vec(generate_change(), 0..120),
    ) {
        let mut map = ClusterMap::from_config(&build_config(5, 3, 2)).unwrap();
        let mut history = vec![map.clone()];
        for change in &changes {
            let previous = map.clone();
            if map.apply_change(change).is_err() {
                prop_assert_eq!(&map, &previous);
                continue;
            }
            for (shard, entry) in map.list_shards() {
                let holders: BTreeSet<_> = entry.list_holders().collect();
                prop_assert_eq!(holders.len(), 3 + usize::from(entry.shard_move.is_some()));
                prop_assert!(holders.iter().all(|id| map.list_nodes().any(|node| node.0 == *id)));
                prop_assert!(entry.joining.iter().all(|id| entry.replicas.contains(id)));
                if let Some(shard_move) = entry.find_move(MovePhase::Joining) {
                    prop_assert!(entry.joining.contains(&shard_move.to));
                }
                let old_entry = previous.get_shard(shard);
                prop_assert!(entry.epoch > old_entry.epoch || entry.replicas == old_entry.replicas);
            }
            for base in &history {
                let merged = base.merge_delta(map.compute_delta(base.get_version()));
                prop_assert_eq!(merged.as_ref(), Some(&map));
            }
            prop_assert!(map.merge_delta(previous.compute_delta(history[0].get_version())).is_none());
            history.push(map.clone());
        }
    }
}
