//! The status of a cluster, collected from its nodes over control links.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::Serialize;

use super::ControlRole;
use super::client::Reports;
use super::planner::plan_moves;
use super::voters::get_voter_count;
use crate::map::{ClusterMap, MapVersion, NodeState, PodId, Topology};
use crate::{MemberConfig, NodeStatus};

/// The state of a cluster.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct ClusterStatus {
    /// Every shard has all its replicas, caught up, no move is in progress, and the control group
    /// has a leader and all its voters.
    pub healthy: bool,
    /// Live cells, summed over all reachable replicas.
    pub stored_cells: u64,
    /// Shards with a move or a join in progress.
    pub changing_shards: usize,
    /// Moves that are needed for balance or a drain and have not started.
    pub planned_moves: usize,
    /// Pods that hold shards.
    pub pod_count: usize,
    /// The shards of the fullest node, divided by the mean of the nodes that hold any.
    pub max_shard_ratio: f64,
    /// How far the newest reported map has spread, if any node answered.
    pub map_spread: Option<MapSpread>,
    /// Every member, in ID order.
    pub nodes: Vec<MemberStatus>,
    /// The newest map, if any node answered.
    #[serde(skip)]
    pub map: Option<Arc<ClusterMap>>,
}

/// The distribution of the newest map that a node reported. [`ClusterStatus::map`] is fetched after
/// the reports, so it can be newer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct MapSpread {
    /// Its version.
    pub version: MapVersion,
    /// The nodes that have it.
    pub node_count: usize,
    /// From the first of them to receive it to the last, by their own clocks. It includes the time
    /// for which a node was down or cut off.
    pub duration_ms: u64,
}

/// The state of one member.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct MemberStatus {
    /// Its ID, address and zone.
    #[serde(flatten)]
    pub member: MemberConfig,
    /// Whether it should hold shards.
    pub state: NodeState,
    /// Its pod, once it has one.
    pub pod: Option<PodId>,
    /// An operator has declared its disk lost.
    pub is_lost: bool,
    /// Its role in the control group, if it answered and has one.
    pub control_role: Option<ControlRole>,
    /// The generations of the relay key that it has loaded, if it answered.
    pub key_epochs: Vec<u32>,
    /// `None` if it did not answer.
    pub status: Option<NodeStatus>,
}

impl ClusterStatus {
    pub(super) fn from_reports(
        seeds: &[MemberConfig],
        reports: &Reports,
        map: Option<Arc<ClusterMap>>,
    ) -> Self {
        let Some(map) = map else {
            let build_member = |member| MemberStatus::new(member, NodeState::Active, reports);
            return Self {
                healthy: false,
                stored_cells: 0,
                changing_shards: 0,
                planned_moves: 0,
                pod_count: 0,
                max_shard_ratio: 0.0,
                map_spread: None,
                nodes: seeds.iter().cloned().map(build_member).collect(),
                map: None,
            };
        };
        let nodes = map.list_nodes().map(|(node_id, node)| {
            let member = MemberConfig {
                node_id,
                address: node.address.clone(),
                zone: node.zone.clone(),
            };
            MemberStatus {
                pod: node.pod,
                is_lost: map.is_lost(node_id),
                ..MemberStatus::new(member, node.state, reports)
            }
        });
        let nodes: Vec<_> = nodes.collect();
        let list_statuses = || nodes.iter().filter_map(|node| node.status.as_ref());
        let list_entries = || map.list_shards().map(|(_, entry)| entry);
        let changing_shards = list_entries().filter(|entry| !entry.is_stable()).count();
        let replica_count: usize = list_entries().map(|entry| entry.replicas.len()).sum();
        let synced_count: usize = list_statuses()
            .filter(|status| status.map_version == map.get_version())
            .map(|status| status.synced_shard_count)
            .sum();
        // A silent node without shards has been replaced, or has not been started yet.
        let holders = map.list_holders();
        let absent_ids = (map.list_nodes().map(|(node_id, _)| node_id))
            .filter(|node_id| !holders.contains(node_id) && !reports.contains_key(node_id));
        Self {
            healthy: changing_shards == 0
                && synced_count == replica_count
                && is_group_complete(&map, reports),
            stored_cells: list_statuses().map(|status| status.cell_count).sum(),
            changing_shards,
            planned_moves: plan_moves(&map, &absent_ids.collect(), &BTreeSet::new()).len(),
            pod_count: Topology::new(&map).get_pod_count(),
            max_shard_ratio: compute_max_shard_ratio(&map),
            map_spread: MapSpread::from_reports(reports),
            nodes,
            map: Some(map),
        }
    }

    /// Returns whether the cluster is healthy, no move remains and every active node answers.
    pub fn is_settled(&self) -> bool {
        let is_absent = |node: &MemberStatus| {
            node.status.is_none() && node.state == NodeState::Active && !node.is_lost
        };
        self.healthy && self.planned_moves == 0 && !self.nodes.iter().any(is_absent)
    }

    /// Returns the leader of the control group.
    pub fn find_leader(&self) -> Option<&MemberStatus> {
        let mut nodes = self.nodes.iter();
        nodes.find(|node| node.control_role == Some(ControlRole::Leader))
    }
}

impl MapSpread {
    fn from_reports(reports: &Reports) -> Option<Self> {
        let versions = reports.values().map(|report| report.status.map_version);
        let version = versions.max()?;
        let list_current = || {
            reports
                .values()
                .filter(|report| report.status.map_version == version)
        };
        let list_times = || list_current().filter_map(|report| report.map_received_at);
        let duration = (list_times().min().zip(list_times().max()))
            .and_then(|(first, last)| last.duration_since(first).ok());
        Some(Self {
            version,
            node_count: list_current().count(),
            duration_ms: duration.unwrap_or_default().as_millis() as u64,
        })
    }
}

impl MemberStatus {
    fn new(member: MemberConfig, state: NodeState, reports: &Reports) -> Self {
        let report = reports.get(&member.node_id);
        Self {
            member,
            state,
            pod: None,
            is_lost: false,
            control_role: report.and_then(|report| Some(report.member.as_ref()?.role)),
            key_epochs: report.map_or_else(Vec::new, |report| report.key_epochs.clone()),
            status: report.map(|report| report.status.clone()),
        }
    }
}

fn compute_max_shard_ratio(map: &ClusterMap) -> f64 {
    let counts = map.count_replicas();
    let max_count = counts.values().copied().max().unwrap_or(0);
    (max_count * counts.len()) as f64 / counts.values().sum::<usize>() as f64
}

/// Returns whether the leader's voters are those in the map, are enough, and all vote.
fn is_group_complete(map: &ClusterMap, reports: &Reports) -> bool {
    let list_members = || reports.values().filter_map(|report| report.member.as_ref());
    let leader = list_members().find(|member| member.role == ControlRole::Leader);
    let Some(view) = leader.and_then(|leader| leader.view.as_ref()) else {
        return false;
    };
    let voters = view.list_voters();
    let voting = list_members().filter(|member| member.role >= ControlRole::Voter);
    let voting: BTreeSet<_> = voting.map(|member| member.admission.member_id).collect();
    view.voter_sets.len() == 1
        && voters.len() >= get_voter_count(map).min(reports.len())
        && voters.is_subset(&voting)
        && (voters.iter().map(|voter| voter.node_id)).eq(map.list_group_voters())
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use sorrel_wire::frame::NodeId;

    use super::*;
    use crate::ClusterConfig;
    use crate::control::protocol::Report;
    use crate::map::Incarnation;

    fn build_report(map_version: MapVersion, arrival_time_ms: u64) -> Report {
        let status = NodeStatus {
            map_version,
            incarnation: Incarnation(1),
            log_position: Default::default(),
            shard_count: 0,
            voting_shard_count: 0,
            synced_shard_count: 0,
            incoming_shard_count: 0,
            silent_peers: Vec::new(),
            space_level: Default::default(),
            cell_count: 0,
            mailbox_count: 0,
            tombstone_count: 0,
            disk_bytes: 0,
            available_bytes: 0,
            subscription_count: 0,
            forwarded_subscription_count: 0,
            peer_link_count: 0,
            counters: Default::default(),
        };
        Report {
            status,
            member: None,
            key_epochs: Vec::new(),
            map_received_at: Some(UNIX_EPOCH + Duration::from_millis(arrival_time_ms)),
            map: None,
        }
    }

    #[test]
    fn measures_spread_of_newest_reported_version_when_fetched_map_is_newer() {
        let members = (0..3).map(|index| MemberConfig {
            node_id: NodeId(index),
            address: format!("node-{index}:1"),
            zone: String::new(),
        });
        let mut map = ClusterMap::from_config(&ClusterConfig::new(members.collect())).unwrap();
        let old_version = map.get_version();
        map.start_group(1, BTreeSet::new());
        let version = map.get_version();
        map.start_group(2, BTreeSet::new());
        assert!(old_version < version && version < map.get_version());
        let reports = Reports::from([
            (NodeId(0), build_report(version, 1000)),
            (NodeId(1), build_report(version, 1250)),
            (NodeId(2), build_report(old_version, 10)),
        ]);

        let status = ClusterStatus::from_reports(&[], &reports, Some(Arc::new(map)));

        let expected_spread = MapSpread {
            version,
            node_count: 2,
            duration_ms: 250,
        };
        assert_eq!(status.map_spread, Some(expected_spread));
    }
}
