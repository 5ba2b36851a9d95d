//! The status of a cluster as text for an operator.

use std::fmt;

use super::{ClusterStatus, MemberStatus};
use crate::map::NodeState;
use crate::message::SpaceLevel;
use crate::{MemberConfig, NodeStatus};

/// The text of a larger cluster's status lists only voters and the nodes that need attention.
const MAX_LISTED_COUNT: usize = 64;

impl fmt::Display for ClusterStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let health = if self.healthy { "healthy" } else { "unhealthy" };
        write!(
            formatter,
            "{health}, {} stored cells, {} changing shards, {} planned moves",
            self.stored_cells, self.changing_shards, self.planned_moves
        )?;
        if self.find_leader().is_none() {
            formatter.write_str("\nthe control group has no leader, so the map cannot change")?;
        }
        if let Some(spread) = self.map_spread.filter(|_| self.pod_count > 1) {
            write!(
                formatter,
                "\n{} nodes in {} pods, the fullest with {:.2} times the mean number of shards\nmap version {} reached {} nodes in {} ms",
                self.nodes.len(),
                self.pod_count,
                self.max_shard_ratio,
                spread.version.0,
                spread.node_count,
                spread.duration_ms
            )?;
        }
        let is_long = self.nodes.len() > MAX_LISTED_COUNT;
        let nodes = self
            .nodes
            .iter()
            .filter(|node| !(is_long && node.is_ordinary()));
        let mut omitted_count = self.nodes.len();
        for node in nodes.take(MAX_LISTED_COUNT) {
            write!(formatter, "\n{node}")?;
            omitted_count -= 1;
        }
        match omitted_count {
            0 => Ok(()),
            _ => write!(formatter, "\n{omitted_count} more nodes; --json lists all"),
        }
    }
}

impl fmt::Display for MemberStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let MemberConfig {
            node_id,
            address,
            zone,
        } = &self.member;
        write!(
            formatter,
            "node {} at {}",
            node_id.0,
            address.escape_debug()
        )?;
        if !zone.is_empty() {
            write!(formatter, " in zone {}", zone.escape_debug())?;
        }
        let Some(status) = &self.status else {
            let state = if self.is_lost { "lost" } else { "unreachable" };
            return write!(formatter, ": {state}");
        };
        write!(
            formatter,
            ": {:?}, {} of {} shards caught up, {} incoming, {} cells, space {:?}",
            self.state,
            status.synced_shard_count,
            status.shard_count,
            status.incoming_shard_count,
            status.cell_count,
            status.space_level,
        )?;
        (self.control_role.iter()).try_for_each(|role| write!(formatter, ", control {role:?}"))
    }
}

impl MemberStatus {
    /// Returns whether the node is active, has caught up, has space and has no control role.
    fn is_ordinary(&self) -> bool {
        let is_ready = |status: &NodeStatus| {
            status.synced_shard_count == status.shard_count
                && status.incoming_shard_count == 0
                && status.space_level == SpaceLevel::Normal
        };
        self.state == NodeState::Active
            && self.control_role.is_none()
            && self.status.as_ref().is_some_and(is_ready)
    }
}
