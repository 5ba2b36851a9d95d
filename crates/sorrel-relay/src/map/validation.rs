//! Rejects a decoded or merged map that no sequence of changes can produce, because its users index
//! by shard and by node without checking.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{ClusterMap, MAX_REPLICA_COUNT, MovePhase, NodeState, ShardEntry};

// The inherent functions that these call are the derived ones, by `#[serde(remote = "Self")]`.
impl Serialize for ClusterMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for ClusterMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let map = Self::deserialize(deserializer)?;
        match map.is_consistent() {
            true => Ok(map),
            false => Err(D::Error::custom("the cluster map is inconsistent")),
        }
    }
}

impl ClusterMap {
    pub(super) fn is_consistent(&self) -> bool {
        (1..=MAX_REPLICA_COUNT).contains(&self.replication_factor)
            && self.pod_size >= self.replication_factor
            && self.shards.len() == self.layout.get_shard_count()
            && self.shards.iter().all(|entry| self.is_valid_entry(entry))
    }

    fn is_valid_entry(&self, entry: &ShardEntry) -> bool {
        let is_replica = |node_id| entry.replicas.contains(&node_id);
        let is_move_valid = entry.shard_move.is_none_or(|shard_move| {
            let is_copying = shard_move.phase == MovePhase::Copying;
            is_replica(shard_move.from) == is_copying && is_replica(shard_move.to) != is_copying
        });
        let is_distinct_member = |(index, node_id)| {
            self.find_node(node_id)
                .is_some_and(|node| node.state != NodeState::Removed)
                && !entry.list_holders().take(index).any(|id| id == node_id)
        };
        entry.replicas.len() == self.replication_factor
            && entry.joining.iter().copied().all(is_replica)
            && is_move_valid
            && entry.list_holders().enumerate().all(is_distinct_member)
    }
}
