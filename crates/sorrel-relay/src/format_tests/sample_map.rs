//! The map in the stored fixtures. The tests of `sorrel-control` include this file too.

use std::collections::BTreeSet;

use sorrel_fixtures::FixedValue;
use sorrel_store::ShardId;
use sorrel_wire::codec;
use sorrel_wire::frame::NodeId;

use super::{ClusterConfig, ClusterMap, MapChange, MemberConfig};

fn build_member(index: u32) -> MemberConfig {
    MemberConfig {
        node_id: NodeId(index),
        address: format!("node-{index}:1"),
        zone: format!("zone-{}", index % 4),
    }
}

pub fn build_initial_map(
    node_count: u32,
    shard_count: u32,
    replication_factor: usize,
) -> ClusterMap {
    let config = ClusterConfig {
        replication_factor,
        shard_count: shard_count.try_into().unwrap(),
        ..ClusterConfig::new((0..node_count).map(build_member).collect())
    };
    ClusterMap::from_config(&config).unwrap()
}

/// Returns a map with a control group and a move. The samples of `MapDelta` cover the other variants
/// of its entries.
pub fn build_sample_map() -> ClusterMap {
    let mut map = build_initial_map(3, 2, 3);
    map.start_group(9, BTreeSet::from([NodeId(1)]));
    let (shard, from, to) = (ShardId(1), NodeId(0), NodeId(3));
    for change in [
        MapChange::AddNode(build_member(3)),
        MapChange::StartMove { shard, from, to },
    ] {
        map.apply_change(&change).unwrap();
    }
    map
}

pub fn build_fixed_map() -> FixedValue {
    FixedValue {
        type_name: "ClusterMap",
        bytes: codec::encode(&build_sample_map()),
    }
}
