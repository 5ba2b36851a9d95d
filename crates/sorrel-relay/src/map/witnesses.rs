//! Which nodes record a node's starts. The map alone decides that, so an outage changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use sorrel_wire::frame::NodeId;

use super::{ClusterMap, NodeState, PodId};

/// With three witnesses, every kind of start can spare one.
const MIN_GROUP_SIZE: usize = 4;

impl ClusterMap {
    /// Returns the other nodes of the pod of `node_id` that hold shards and are not declared lost.
    ///
    /// A pod with fewer than four such nodes, as while it forms or dissolves, counts as part of an
    /// adjacent one. A cluster with three also keeps one drained node until that is removed. The relation
    /// is symmetric. It is empty with one replica, which has no other copy to catch up from.
    pub fn list_witnesses(&self, node_id: NodeId) -> BTreeSet<NodeId> {
        let holder_ids = self.list_holders();
        let nodes = self.list_nodes().filter(|(id, _)| !self.is_lost(*id));
        let (holders, others): (Vec<_>, _) = nodes.partition(|(id, _)| holder_ids.contains(id));
        let mut pods = BTreeMap::<PodId, Vec<NodeId>>::new();
        for (id, node) in &holders {
            pods.entry(node.pod.unwrap_or_default())
                .or_default()
                .push(*id);
        }
        let mut groups = Vec::<Vec<NodeId>>::new();
        for members in pods.into_values() {
            match groups.last_mut() {
                Some(group) if group.len() < MIN_GROUP_SIZE => group.extend(members),
                _ => groups.push(members),
            }
        }
        if let [.., previous, last] = &mut groups[..]
            && last.len() < MIN_GROUP_SIZE
        {
            previous.append(last);
        }
        if holders.len() == MIN_GROUP_SIZE - 1 {
            let drained = (others.iter()).find(|(_, node)| node.state == NodeState::Draining);
            groups[0].extend(drained.map(|(id, _)| *id));
        }
        let group = (groups.into_iter())
            .find(|group| group.contains(&node_id) && self.replication_factor > 1);
        (group.into_iter().flatten().filter(|id| *id != node_id)).collect()
    }
}
