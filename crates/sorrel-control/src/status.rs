//! The status of a cluster, collected from its nodes over control links.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::Serialize;
use sorrel_net::link::PeerTrust;
use sorrel_wire::discovery::GatewayReport;
use sorrel_wire::frame::NodeId;

use super::ControlRole;
use super::client::Reports;
use super::health::{
    find_failure_problem, find_key_problem, list_refusal_problems, list_replication_problems,
};
use super::operator::{OperatorError, check_authority};
use super::planner::{Survey, plan_surveyed_moves};
use super::waits::{Wait, list_waits};
use sorrel_relay::map::{ClusterMap, MapVersion, NodeState, PodId, Topology};
use sorrel_relay::{MemberConfig, NodeStatus};

/// The state of a cluster.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct ClusterStatus {
    /// The cluster is replicated and accepts writes.
    pub healthy: bool,
    /// Why it is not healthy.
    pub problems: Vec<String>,
    /// The restarted nodes that wait for others. Each wait is among `problems` too.
    pub waits: Vec<Wait>,
    /// Every shard has all its replicas, caught up, no move is in progress, and the control group
    /// has a leader and all its voters.
    pub is_replicated: bool,
    /// Live cells, summed over all reachable replicas.
    pub stored_cells: u64,
    /// Shards with a move or a join in progress.
    pub changing_shards: usize,
    /// Moves that are needed for balance or a drain and have not started.
    pub planned_moves: usize,
    /// Shards of which one zone has a majority even after those moves.
    #[serde(skip)]
    pub exposed_shards: usize,
    /// Pods that hold shards.
    pub pod_count: usize,
    /// The shards of the fullest node, divided by the mean of the nodes that hold any.
    pub max_shard_ratio: f64,
    /// How far the newest reported map has spread, if any node answered.
    pub map_spread: Option<MapSpread>,
    /// Every member, in ID order.
    pub nodes: Vec<MemberStatus>,
    /// The gateway processes that have reported to a node recently, in ID order.
    pub gateways: Vec<GatewayStatus>,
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

/// The state of one gateway process.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct GatewayStatus {
    /// Its last report.
    #[serde(flatten)]
    pub report: GatewayReport,
    /// The time from that report until the node answered. A running gateway reports each second.
    pub report_age_ms: u64,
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
    /// The release that it runs, if it answered.
    pub version: Option<String>,
    /// The generations of the relay key that it has loaded, if it answered.
    pub key_epochs: Vec<u32>,
    /// What its certificates show, if it has presented any.
    #[serde(skip)]
    pub trust: Option<PeerTrust>,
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
                problems: vec!["no node answers".to_owned()],
                waits: Vec::new(),
                is_replicated: false,
                gateways: Vec::new(),
                stored_cells: 0,
                changing_shards: 0,
                planned_moves: 0,
                exposed_shards: 0,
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
        let gateways = list_gateways(reports);
        let waits = list_waits(reports);
        let mut problems = list_replication_problems(&map, reports, &waits);
        let is_replicated = problems.is_empty();
        problems.extend(find_failure_problem(reports));
        problems.extend(list_refusal_problems(reports, &gateways));
        problems.extend(find_key_problem(reports));
        let statuses = reports
            .iter()
            .map(|(id, report)| (*id, report.build_planner_status()));
        let survey = Survey {
            statuses: statuses.collect(),
            ..Survey::default()
        };
        let plan = plan_surveyed_moves(&map, &BTreeSet::new(), &survey);
        if plan.unplaced_count > 0 && plan.moves.is_empty() && changing_shards == 0 {
            problems.push(format!(
                "{} replicas must leave their nodes, but no working node has room; start or add nodes",
                plan.unplaced_count
            ));
        }
        if plan.exposed_count > 0 {
            problems.push(format!(
                "one zone has a majority of the replicas of {} shards, until planned moves have ended",
                plan.exposed_count
            ));
        }
        if !plan.moves.is_empty() && reports.values().any(|report| report.is_paused) {
            problems.push(format!(
                "{} moves wait for the end of a maintenance pause; `sorrel cluster tune --pause 0s` ends it",
                plan.moves.len()
            ));
        }
        Self {
            healthy: problems.is_empty(),
            problems,
            waits,
            is_replicated,
            gateways,
            stored_cells: list_statuses().map(|status| status.cell_count).sum(),
            changing_shards,
            planned_moves: plan.moves.len() + plan.unplaced_count,
            exposed_shards: plan.remaining_exposed_count,
            pod_count: Topology::new(&map).get_pod_count(),
            max_shard_ratio: compute_max_shard_ratio(&map),
            map_spread: MapSpread::from_reports(reports),
            nodes,
            map: Some(map),
        }
    }

    /// Returns whether the cluster is replicated, no move remains and every active node answers.
    pub fn is_settled(&self) -> bool {
        self.is_replicated
            && self.planned_moves == 0
            && !self.nodes.iter().any(MemberStatus::is_absent)
    }

    /// Returns the number of nodes that have answered.
    pub fn count_answers(&self) -> usize {
        self.nodes
            .iter()
            .filter(|node| node.status.is_some())
            .count()
    }

    /// Returns whether most of the nodes that are not declared lost have answered.
    pub fn has_majority_of_answers(&self) -> bool {
        let nodes = self.nodes.iter().filter(|node| !node.is_lost);
        let answer_count = nodes.clone().filter(|node| node.status.is_some()).count();
        2 * answer_count > nodes.count()
    }

    /// Returns the nodes that run with a certificate authority that the operator's credentials lack.
    pub fn list_untrusted_ids(&self) -> Vec<NodeId> {
        let nodes =
            (self.nodes.iter()).filter(|node| node.trust == Some(PeerTrust::UnknownAuthority));
        nodes.map(|node| node.member.node_id).collect()
    }

    /// Fails if such nodes exist, and are at least as many as those that have answered.
    pub fn check_authority(&self) -> Result<(), OperatorError> {
        check_authority(self.list_untrusted_ids(), self.count_answers())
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
    /// Returns whether it did not answer, although it is active and not declared lost.
    pub fn is_absent(&self) -> bool {
        self.status.is_none() && self.state == NodeState::Active && !self.is_lost
    }

    fn new(member: MemberConfig, state: NodeState, reports: &Reports) -> Self {
        let report = reports.get(&member.node_id);
        Self {
            member,
            state,
            pod: None,
            is_lost: false,
            control_role: report.and_then(|report| Some(report.member.as_ref()?.role)),
            version: report.map(|report| report.version.clone()),
            key_epochs: report.map_or_else(Vec::new, |report| report.key_epochs.clone()),
            trust: None,
            status: report.map(|report| report.status.clone()),
        }
    }
}

fn compute_max_shard_ratio(map: &ClusterMap) -> f64 {
    let counts = map.count_replicas();
    let max_count = counts.values().copied().max().unwrap_or(0);
    (max_count * counts.len()) as f64 / counts.values().sum::<usize>() as f64
}

/// Returns the newest report of each gateway process. A gateway asks the nodes in turn.
fn list_gateways(reports: &Reports) -> Vec<GatewayStatus> {
    let gateways = reports.values().flat_map(|report| &report.gateways);
    let gateways = gateways.map(|(report, age)| GatewayStatus {
        report: report.clone(),
        report_age_ms: age.as_millis() as u64,
    });
    let mut gateways: Vec<_> = gateways.collect();
    let get_key =
        |gateway: &GatewayStatus| (gateway.report.gateway_id, gateway.report.process_nonce);
    gateways.sort_by_key(|gateway| (get_key(gateway), gateway.report_age_ms));
    gateways.dedup_by_key(|gateway| get_key(gateway));
    gateways
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;
    use crate::protocol::{MemberReport, Report};
    use crate::raft::{Admission, MemberId, RaftPosition, VoterView};
    use sorrel_relay::ClusterConfig;
    use sorrel_relay::map::Incarnation;

    fn build_report(map_version: MapVersion, arrival_time_ms: u64) -> Report {
        let status = NodeStatus {
            map_version,
            incarnation: Incarnation(1),
            ..NodeStatus::default()
        };
        Report {
            status,
            member: None,
            key_epochs: Vec::new(),
            map_received_at: Some(UNIX_EPOCH + Duration::from_millis(arrival_time_ms)),
            map: None,
            version: String::new(),
            is_writable: true,
            is_paused: false,
            recent_writes: Default::default(),
            key_use: Default::default(),
            list_origin: Default::default(),
            gateways: Vec::new(),
        }
    }

    /// Node 1 was wiped and has a new member. The leader is the first to store the final membership.
    #[test]
    fn control_group_is_incomplete_while_a_voter_has_the_joint_membership() {
        let members = (0..3).map(|index| MemberConfig {
            node_id: NodeId(index),
            address: format!("node-{index}:1"),
            zone: String::new(),
        });
        let mut map = ClusterMap::from_config(&ClusterConfig::new(members.collect())).unwrap();
        let group_id = map.start_group(1, (0..3).map(NodeId).collect());
        let [old_ids, new_ids] = [[0, 0, 0], [0, 1, 0]].map(|nonces| {
            let pairs = (0..).map(NodeId).zip(nonces);
            BTreeSet::from_iter(pairs.map(|(node_id, nonce)| MemberId { node_id, nonce }))
        });
        let joint_view = VoterView {
            log_index: 7,
            voter_sets: vec![old_ids, new_ids.clone()],
        };
        let final_view = VoterView {
            log_index: 8,
            voter_sets: vec![new_ids.clone()],
        };
        for (follower_view, expected) in [(&joint_view, true), (&final_view, false)] {
            let reports = new_ids.iter().map(|&member_id| {
                let (role, view) = match member_id.node_id {
                    NodeId(0) => (ControlRole::Leader, &final_view),
                    _ => (ControlRole::Voter, follower_view),
                };
                let mut report = build_report(map.get_version(), 0);
                report.member = Some(MemberReport {
                    admission: Admission {
                        group_id,
                        member_id,
                        log_index: 0,
                        map_version: map.get_version(),
                    },
                    role,
                    view: Some(view.clone()),
                    write_counts: Default::default(),
                    position: RaftPosition {
                        vote: None,
                        last_log_id: None,
                    },
                    awaited_voter_ids: BTreeSet::new(),
                });
                (member_id.node_id, report)
            });
            let problems = list_replication_problems(&map, &reports.collect(), &[]);
            let problem = "the control group lacks a voter".to_owned();
            assert_eq!(problems.contains(&problem), expected, "{problems:?}");
        }
    }

    #[test]
    fn reports_failed_writes_above_a_count_and_a_share() {
        for (failed_count, answered_count, expected) in
            [(9, 0, false), (10, 0, true), (10, 2000, false)]
        {
            let mut report = build_report(MapVersion::NONE, 0);
            report.recent_writes.failed_count = failed_count;
            report.recent_writes.answered_count = answered_count;
            let problem = find_failure_problem(&[(NodeId(0), report)].into());
            assert_eq!(problem.is_some(), expected, "{problem:?}");
        }
    }

    #[test]
    fn offers_a_command_only_for_a_wait_for_silent_nodes() {
        for (awaited_id, can_skip_wait, expected_command) in [
            (1, true, None),
            (2, true, Some("sorrel cluster recover --not-restored 0")),
            (2, false, Some("sorrel cluster recover --lost 2")),
        ] {
            let [mut report, other_report] = [0, 1].map(|_| build_report(MapVersion::NONE, 0));
            report.status.awaited_witnesses = vec![NodeId(1), NodeId(awaited_id)];
            report.status.can_skip_wait = can_skip_wait;
            let waits = list_waits(&[(NodeId(0), report), (NodeId(1), other_report)].into());
            assert_eq!(waits.len(), 1);
            assert_eq!(waits[0].awaited_node_ids, [NodeId(awaited_id)].into());
            assert_eq!(waits[0].command.as_deref(), expected_command);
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
