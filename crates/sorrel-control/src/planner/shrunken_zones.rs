//! Finds the zones from which a node was removed without a successor.
//!
//! A replaced machine must not count, however the other zones have grown since. The map stores no history,
//! but a removed entry keeps the version of its removal, and nodes get their IDs in ascending order.

use std::collections::BTreeMap;

use sorrel_relay::map::{ClusterMap, MapVersion, NodeEntry, NodeState};

type NodeCounts<'map> = BTreeMap<&'map String, usize>;

/// Returns the zones that have fewer nodes than another, and than a removal has left them in need of.
///
/// A zone needs its size from before a removal only as far as enough other zones for a shard's remaining
/// replicas were as large. Any further node was a successor, or added no room. Once every zone is below a
/// size, no zone needs it.
pub(super) fn list_shrunken_zones(map: &ClusterMap) -> Vec<&String> {
    let mut node_ids = Vec::from_iter(map.list_nodes().map(|(node_id, _)| node_id));
    node_ids.extend(map.list_removed_ids());
    node_ids.sort();
    let mut nodes = Vec::from_iter(node_ids.into_iter().filter_map(|id| map.find_node(id)));
    nodes.retain(|node| node.pod.is_some());
    let mut removed_nodes = nodes.clone();
    removed_nodes.retain(|node| node.state == NodeState::Removed);
    removed_nodes.sort_by_key(|node| node.get_change_version());

    let mut needed_counts = NodeCounts::new();
    for node in removed_nodes {
        let mut counts = count_nodes_at(&nodes, node.get_change_version());
        let max_count = counts.values().copied().max().unwrap_or(0);
        let previous_count = counts.remove(&node.zone).unwrap_or(0) + 1;
        let mut other_counts = Vec::from_iter(
            (counts.into_iter())
                .map(|(zone, count)| count.max(needed_counts.get(zone).copied().unwrap_or(0))),
        );
        other_counts.sort();
        let other_counts = other_counts.into_iter().rev();
        let other_count = other_counts.take(map.get_replication_factor() - 1).min();
        let needed_count = needed_counts.entry(&node.zone).or_default();
        *needed_count = previous_count
            .min(other_count.unwrap_or(0))
            .max(*needed_count);
        (needed_counts.values_mut()).for_each(|count| *count = max_count.min(*count));
    }
    let counts = count_nodes_at(&nodes, map.get_version());
    let max_count = counts.values().copied().max().unwrap_or(0);
    needed_counts
        .retain(|zone, count| counts.get(zone).copied().unwrap_or(0) < max_count.min(*count));
    needed_counts.into_keys().collect()
}

/// Counts the members at `version`, of `nodes` in ID order. The newest ones are missed if all of them have
/// changed since, which can only keep replicas in their zones.
fn count_nodes_at<'map>(nodes: &[&'map NodeEntry], version: MapVersion) -> NodeCounts<'map> {
    let mut counts = NodeCounts::new();
    let added_nodes = (nodes.iter().rev()).skip_while(|node| node.get_change_version() > version);
    for node in added_nodes {
        if node.state != NodeState::Removed || node.get_change_version() > version {
            *counts.entry(&node.zone).or_default() += 1;
        }
    }
    counts
}
