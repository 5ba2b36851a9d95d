//! The part of the cluster map that names the control group, which orders the map's changes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sorrel_wire::frame::NodeId;

use super::{ChangeError, ClusterMap, MapVersion};

/// What [`ClusterMap::start_group`] adds to the version and to each epoch. It exceeds the lead that
/// an unreachable node can have over the newest map that the reachable ones hold.
const SUPERSEDING_INCREMENT: u64 = 1 << 20;

/// The Raft group that committed a version of the map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlGroup {
    /// Changes when a group replaces one that lost its majority.
    pub group_id: GroupId,
    /// The nodes that vote in it, or are about to start or stop voting.
    pub voters: BTreeSet<NodeId>,
}

/// Names a control group. A group is greater than the one that it replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupId {
    /// The version of its first map.
    pub start_version: MapVersion,
    /// Its [`History`](super::History), and random bits that separate groups which started from the
    /// same map.
    pub nonce: u64,
}

impl ClusterMap {
    /// Returns the control group, or `None` in the initial map.
    pub fn find_group(&self) -> Option<&ControlGroup> {
        self.group.as_ref()
    }

    /// Returns the nodes of the control group in ID order.
    pub fn list_group_voters(&self) -> impl Iterator<Item = NodeId> {
        (self.group.iter()).flat_map(|group| group.voters.iter().copied())
    }

    /// Makes this map the first one of a new control group, and returns that group's ID.
    ///
    /// The initial map advances by one version and keeps its epochs, because no node votes in it.
    pub fn start_group(&mut self, nonce: u64, voters: BTreeSet<NodeId>) -> GroupId {
        match self.version {
            MapVersion::INITIAL => self.version.0 += 1,
            _ => self.supersede_descendants(),
        }
        let group_id = GroupId {
            start_version: self.version,
            nonce,
        };
        self.group = Some(ControlGroup { group_id, voters });
        group_id
    }

    /// Advances past every map that may have descended from this one unseen. Every entry counts as
    /// changed, so a delta overwrites such a map completely, and every epoch fences its requests.
    pub fn supersede_descendants(&mut self) {
        self.version.0 += SUPERSEDING_INCREMENT;
        for node in self.nodes.values_mut() {
            node.changed_in = self.version;
        }
        for entry in &mut self.shards {
            entry.epoch.0 += SUPERSEDING_INCREMENT;
            entry.changed_in = self.version;
        }
    }

    /// Returns whether this map comes from a [`Self::supersede_descendants`] that `other` predates.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.version.0 >= other.version.0 + SUPERSEDING_INCREMENT / 2
    }

    pub(super) fn set_voters(&mut self, voters: &BTreeSet<NodeId>) -> Result<(), ChangeError> {
        let group = self.group.as_mut().filter(|group| group.voters != *voters);
        group.ok_or(ChangeError::Obsolete)?.voters = voters.clone();
        Ok(())
    }
}
