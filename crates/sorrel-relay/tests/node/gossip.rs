//! Map deltas that are damaged, or come from another history.

use std::collections::BTreeSet;
use std::sync::Arc;

use sorrel_relay::Input;
use sorrel_relay::map::{ClusterMap, MapChange, MapVersion};
use sorrel_wire::codec;
use sorrel_wire::frame::NodeId;

use crate::cluster::*;

/// Returns the map of a control group that has added `added_indexes` to the nodes 0, 1 and 2.
fn build_group_map(nonce: u64, added_indexes: &[u32]) -> ClusterMap {
    let mut map = ClusterMap::from_config(&build_config(3, 3, 1)).unwrap();
    map.start_group(nonce, BTreeSet::from([NodeId(0)]));
    for index in added_indexes {
        let change = MapChange::AddNode(build_member(*index, ""));
        map.apply_change(&change).unwrap();
    }
    map
}

#[test]
fn edited_delta_is_rejected_or_gives_a_map_that_loads_after_a_restart() {
    let base = build_group_map(1, &[]);
    let mut map = build_group_map(1, &[3]);
    let (shard, from, to) = (SHARD, NodeId(0), NodeId(3));
    for change in [
        MapChange::StartMove { shard, from, to },
        MapChange::FinishCopy { shard, to },
    ] {
        map.apply_change(&change).unwrap();
    }
    for base_version in [MapVersion::NONE, base.get_version()] {
        let bytes = codec::encode(&map.compute_delta(base_version));
        let merge_edited = |bit_index: usize| {
            let mut edited = bytes.clone();
            edited[bit_index / 8] ^= 1 << (bit_index % 8);
            base.merge_delta(codec::decode(&edited).ok()?)
        };
        let merged_maps: Vec<_> = (0..8 * bytes.len()).filter_map(merge_edited).collect();
        assert!(!merged_maps.is_empty());
        for merged in merged_maps {
            let (entry, base_entry) = (merged.get_shard(shard), base.get_shard(shard));
            assert!(base_version == MapVersion::NONE || entry.epoch > base_entry.epoch);
            assert_eq!(codec::decode(&codec::encode(&merged)), Ok(merged));
        }
    }
}

#[test]
fn newer_map_of_another_control_group_replaces_every_entry() {
    let mut cluster = Cluster::start_three();
    let now = cluster.now;
    let superseded_map = Arc::new(build_group_map(1, &[7]));
    cluster.map = build_group_map(2, &[3, 4]);
    let expected_map = Arc::new(cluster.map.clone());
    for (index, map) in [(0, &superseded_map), (1, &expected_map)] {
        let input = Input::Map(Arc::clone(map));
        cluster.get_node(index).handle_input(now, input).unwrap();
    }
    cluster.wait_until_healthy();
    for index in 0..3 {
        assert_eq!(cluster.get_node(index).get_map(), &expected_map);
    }
}
