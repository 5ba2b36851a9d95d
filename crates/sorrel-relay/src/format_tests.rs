//! The stored fixtures of peer messages and of the initial cluster map.

use std::collections::BTreeSet;

use sorrel_fixtures::{FixedValue, Fixtures};
use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;
use sorrel_wire::{PROTOCOL_VERSION, codec};

use crate::map::{ClusterMap, MapChange};
use crate::message::PeerMessage;
use crate::{ClusterConfig, MemberConfig};

fn build_member(index: u32) -> MemberConfig {
    MemberConfig {
        node_id: NodeId(index),
        address: format!("node-{index}:1"),
        zone: format!("zone-{}", index % 4),
    }
}

fn build_initial_map(node_count: u32, shard_count: u32, replication_factor: usize) -> ClusterMap {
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

#[test]
fn decodes_stored_peer_messages() {
    Fixtures::new("wire", PROTOCOL_VERSION.into())
        .assert_samples::<PeerMessage>("peer-message.txt");
}

/// A wiped or added node computes version 1 of the map, and receives only the entries that have
/// changed since. So every release must compute the same one.
#[test]
fn computes_stored_initial_maps() {
    let mut text = String::new();
    for (node_count, shard_count, replica_count) in [(3, 8, 3), (7, 16, 5), (100, 64, 3)] {
        let map = build_initial_map(node_count, shard_count, replica_count);
        let pods = Vec::from_iter(map.list_nodes().map(|(_, node)| node.pod.unwrap().0));
        let replicas = Vec::from_iter(
            (map.list_shards())
                .map(|(_, entry)| Vec::from_iter(entry.replicas.iter().map(|id| id.0))),
        );
        text += &format!("pods={pods:?}\nreplicas={replicas:?}\n");
    }
    Fixtures::new("node-metadata", 1).assert_text("initial-maps.txt", &text);
}
