//! The requests that an operator sends to a running cluster.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use sorrel_net::Role;
use sorrel_net::link::{LinkConnector, PeerTrust};
use sorrel_wire::frame::NodeId;
use tokio::time::{Instant, sleep};

use super::client::{
    CallError, Client, QUERY_TIMEOUT, get_survey_interval, list_member_targets, list_targets,
    list_unknown_peers,
};
use super::formation::{declare_lost, exclude_unwritable_nodes, requires_operator};
use super::protocol::{Outcomes, Recovery, Request, Response};
use super::{ClusterStatus, DirectoryRecord, Refusal};
use sorrel_relay::MemberConfig;
use sorrel_relay::map::{ChangeError, ClusterMap, MapChange, NodeState};

/// Covers several elections.
const LEADER_TIMEOUT: Duration = Duration::from_secs(20);

/// Covers two surveys of a large cluster with silent nodes.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// The surveys of this many attempts do not count toward [`LEADER_TIMEOUT`].
const MIN_ATTEMPT_COUNT: u32 = 3;

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// A cluster forms without at most one in this many founders.
const FOUNDERS_PER_ABSENCE: usize = 4;

/// A client of a cluster's control plane. Every operation may be repeated after a failure.
pub struct Operator {
    client: Client,
    seeds: Vec<MemberConfig>,
    may_lack_nodes: bool,
    has_served: bool,
}

/// Why an operation failed.
#[derive(Debug, thiserror::Error)]
pub enum OperatorError {
    /// The nodes are down or unreachable.
    #[error("no node answers")]
    NoAnswer,

    /// These nodes run with other credentials, and are at least as many as those that answer.
    #[error(
        "node_ids={:?} run with another certificate authority than this directory; it belongs to \
         another cluster, or it or their tls.pem is from before a `rotate-root`",
        .0.iter().map(|id| id.0).collect::<Vec<_>>()
    )]
    UnknownAuthority(Vec<NodeId>),

    /// These nodes run, with a release that has another link version.
    #[error(
        "node_ids={:?} run another release than this program; complete the upgrade, or use their release",
        .0.iter().map(|id| id.0).collect::<Vec<_>>()
    )]
    OtherRelease(Vec<NodeId>),

    /// A majority of the voters is down.
    #[error("the control group had no leader for timeout={LEADER_TIMEOUT:?}")]
    NoLeader,

    /// The cluster map does not allow the change.
    #[error(transparent)]
    Rejected(#[from] ChangeError),

    /// So many founders are silent that the cause is probably the network.
    #[error("absent_count={absent_count} of node_count={node_count} founders do not answer")]
    TooManyAbsent {
        /// The founders that did not answer.
        absent_count: usize,
        /// All founders.
        node_count: usize,
    },

    /// Only a new cluster may start without nodes that the operator has not named.
    #[error("the cluster is not new: node_id={} was added to it", .0.0)]
    NotNew(NodeId),

    /// Nodes that neither the operator nor the answering ones know of may be running.
    #[error(
        "most nodes have never served in this cluster, and this directory may lack nodes that were added to it"
    )]
    MayLackNodes,

    /// A node refused the request.
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl Operator {
    /// `connector` needs operator credentials. Any one of `seeds` leads to the other nodes.
    pub fn new(connector: LinkConnector, seeds: Vec<MemberConfig>) -> Self {
        let client = Client::new(connector);
        Self {
            client,
            seeds,
            may_lack_nodes: false,
            has_served: false,
        }
    }

    /// With `may_lack_nodes`, the seeds may be from before an addition. It then starts no control group
    /// among nodes that have mostly never served, since those cannot name the added ones either.
    #[must_use]
    pub fn set_may_lack_nodes(self, may_lack_nodes: bool) -> Self {
        Self {
            may_lack_nodes,
            ..self
        }
    }

    /// With `has_served`, the cluster was formed before. [`Self::form_cluster`] then records a loss in every shard.
    #[must_use]
    pub fn set_has_served(self, has_served: bool) -> Self {
        Self { has_served, ..self }
    }

    /// Asks every node for its status. A replica that does not answer makes the result unhealthy.
    pub async fn query_status(&self) -> ClusterStatus {
        let seeds = list_member_targets(&self.seeds);
        let (reports, map) = self.client.survey_cluster(seeds).await;
        let mut status = ClusterStatus::from_reports(&self.seeds, &reports, map);
        for node in &mut status.nodes {
            node.trust = self.find_trust(node.member.node_id);
        }
        if status.map.is_none() {
            status.problems = vec![self.explain_silence().to_string()];
        } else if let Err(error) =
            self.check_releases(status.nodes.iter().map(|node| node.member.node_id))
        {
            status.problems.insert(0, error.to_string());
            status.healthy = false;
        }
        status
    }

    /// Returns the error for a survey that no node has answered.
    fn explain_silence(&self) -> OperatorError {
        let seed_ids = self.seeds.iter().map(|seed| seed.node_id);
        let result = (self.check_authority(0)).and_then(|()| self.check_releases(seed_ids));
        result.err().unwrap_or(OperatorError::NoAnswer)
    }

    /// Fails if the last survey has found that one of `node_ids` runs another release.
    fn check_releases(&self, node_ids: impl Iterator<Item = NodeId>) -> Result<(), OperatorError> {
        let node_ids = Vec::from_iter(
            node_ids.filter(|id| self.find_trust(*id) == Some(PeerTrust::OtherVersion)),
        );
        match node_ids.is_empty() {
            true => Ok(()),
            false => Err(OperatorError::OtherRelease(node_ids)),
        }
    }

    fn check_authority(&self, answer_count: usize) -> Result<(), OperatorError> {
        let mut node_ids = Vec::from_iter(self.seeds.iter().map(|seed| seed.node_id));
        node_ids.retain(|id| self.find_trust(*id) == Some(PeerTrust::UnknownAuthority));
        check_authority(node_ids, answer_count)
    }

    fn find_trust(&self, node_id: NodeId) -> Option<PeerTrust> {
        (self.client.get_connector()).find_peer_trust(Role::Node(node_id))
    }

    /// Gives `record` to the nodes that answered for `status`. Returns its union with theirs, and the
    /// nodes that have not stored it and are not declared lost.
    pub async fn exchange_record(
        &self,
        status: &ClusterStatus,
        record: &DirectoryRecord,
    ) -> (DirectoryRecord, Vec<NodeId>) {
        let nodes = status.nodes.iter().filter(|node| node.status.is_some());
        let targets = nodes.map(|node| (node.member.node_id, node.member.address.clone()));
        let records = self.client.merge_record(targets.collect(), record).await;
        let is_lost = |node_id| status.map.as_ref().is_some_and(|map| map.is_lost(node_id));
        let mut node_ids = Vec::from_iter(status.nodes.iter().map(|node| node.member.node_id));
        node_ids.retain(|node_id| !records.contains_key(node_id) && !is_lost(*node_id));
        let mut union = record.clone();
        records.into_values().for_each(|record| union.merge(record));
        (union, node_ids)
    }

    /// Adds `members` in one step, so that no shard moves twice. They need not be running yet.
    pub async fn add_nodes(&self, members: &[MemberConfig]) -> Result<(), OperatorError> {
        let changes = members.iter().cloned().map(MapChange::AddNode).collect();
        let outcomes = self.commit_changes(changes).await?;
        for (member, outcome) in members.iter().zip(outcomes) {
            if let Err(error) = outcome {
                // An earlier attempt may have added it.
                let map = self.fetch_map().await?;
                let mut nodes = map.list_nodes();
                if !nodes.any(|(id, node)| id == member.node_id && node.address == member.address) {
                    return Err(error.into());
                }
            }
        }
        Ok(())
    }

    /// Sets the state of each of `node_ids`. Removal requires that they hold no shard.
    pub async fn set_node_states(
        &self,
        node_ids: &BTreeSet<NodeId>,
        state: NodeState,
    ) -> Result<(), OperatorError> {
        let map = self.fetch_map().await?;
        check_nodes_exist(&map, node_ids)?;
        let build_change = |&node_id| MapChange::SetNodeState { node_id, state };
        let outcomes = (self.commit_changes(node_ids.iter().map(build_change).collect())).await?;
        outcomes.into_iter().try_for_each(|outcome| match outcome {
            Err(ChangeError::UnknownNode(_)) if state == NodeState::Removed => Ok(()),
            Err(ChangeError::Obsolete) => Ok(()),
            outcome => Ok(outcome?),
        })
    }

    /// Declares that the disks of `lost_ids` are gone for good, and replaces the control group if
    /// they were its majority. Their shards continue from the replicas that survive.
    ///
    /// Those of `removed_ids` that an erased or outdated node takes for members count as lost too.
    pub async fn recover_cluster(
        &self,
        lost_ids: &BTreeSet<NodeId>,
        removed_ids: &BTreeSet<NodeId>,
    ) -> Result<(), OperatorError> {
        self.request_recovery(lost_ids, removed_ids, true).await
    }

    /// `has_served` is false for a new cluster, whose empty disks have lost nothing.
    async fn request_recovery(
        &self,
        lost_ids: &BTreeSet<NodeId>,
        removed_ids: &BTreeSet<NodeId>,
        has_served: bool,
    ) -> Result<(), OperatorError> {
        let seeds = list_member_targets(&self.seeds);
        let (mut reports, map) = self.client.survey_cluster(seeds.clone()).await;
        exclude_unwritable_nodes(&mut reports, lost_ids);
        self.check_authority(reports.len())?;
        // They may be confirming writes, which a second cluster would hide.
        self.check_releases(lost_ids.iter().copied())?;
        let map = map.ok_or(OperatorError::NoAnswer)?;
        if self.may_lack_nodes && requires_operator(&map, &reports) {
            let mut silent_ids = Vec::from_iter(seeds.iter().map(|(node_id, _)| *node_id));
            silent_ids.retain(|id| !reports.contains_key(id) && !lost_ids.contains(id));
            return Err(match silent_ids.is_empty() {
                true => OperatorError::MayLackNodes,
                false => Refusal::Unreachable(silent_ids).into(),
            });
        }
        let mut member_ids = list_unknown_peers(&map, &reports);
        member_ids.extend(map.list_nodes().map(|(node_id, _)| node_id));
        let lost_ids = lost_ids | &(removed_ids & &member_ids);
        let mut unknown_ids = &lost_ids - &member_ids;
        unknown_ids.retain(|id| self.seeds.iter().all(|seed| seed.node_id != *id));
        check_nodes_exist(&map, &unknown_ids)?;
        let mut targets = seeds.iter().filter(|(id, _)| reports.contains_key(id));
        let (node_id, address) = targets.next().ok_or(OperatorError::NoAnswer)?;
        let request = Request::Recover(Recovery {
            lost_ids: lost_ids.clone(),
            members: self.seeds.clone(),
            has_served,
        });
        let response = (self.client).call_node((*node_id, address), &request, RECOVERY_TIMEOUT);
        response.await.map_err(|error| match error {
            CallError::Refused(refusal) => refusal.into(),
            _ => OperatorError::NoAnswer,
        })?;
        // A new group has these changes already, so their outcomes do not matter.
        let changes = lost_ids.iter().copied().map(declare_lost).collect();
        self.commit_changes(changes).await.map(drop)
    }

    /// States that the running processes of `node_ids` did not start from restored disks. It needs no
    /// control group.
    pub async fn declare_not_restored(
        &self,
        node_ids: &BTreeSet<NodeId>,
    ) -> Result<(), OperatorError> {
        let map = self.fetch_map().await?;
        check_nodes_exist(&map, node_ids)?;
        let mut silent_ids = Vec::new();
        for (node_id, address) in list_targets(&map, node_ids.iter().copied()) {
            let request = &Request::DeclareNotRestored;
            let call = (self.client).call_node((node_id, &address), request, QUERY_TIMEOUT);
            silent_ids.extend(call.await.is_err().then_some(node_id));
        }
        match silent_ids.is_empty() {
            true => Ok(()),
            false => Err(Refusal::Unreachable(silent_ids).into()),
        }
    }

    /// Starts the control group of a new cluster once all its nodes answer, unless it has one. After
    /// `grace_period` it declares the founders that do not answer lost, and returns them. They join when
    /// they start.
    ///
    /// The nodes cannot do this by themselves: to them, a new cluster looks like one whose other nodes
    /// are cut off.
    pub async fn form_cluster(
        &self,
        grace_period: Duration,
    ) -> Result<BTreeSet<NodeId>, OperatorError> {
        let started_at = Instant::now();
        let mut absent_ids = BTreeSet::new();
        loop {
            let is_late = started_at.elapsed() >= grace_period;
            let (reports, map) = self
                .client
                .survey_cluster(list_member_targets(&self.seeds))
                .await;
            if let Some(map) = map.as_ref().filter(|map| map.find_group().is_some()) {
                absent_ids.retain(|node_id| map.is_lost(*node_id));
                return Ok(absent_ids);
            }
            if is_late
                && map.is_none()
                && let error @ OperatorError::UnknownAuthority(_) = self.explain_silence()
            {
                return Err(error);
            }
            absent_ids = self.seeds.iter().map(|seed| seed.node_id).collect();
            if let Some(map) = map.as_ref().filter(|_| is_late) {
                let node_ids = &absent_ids | &list_unknown_peers(map, &reports);
                if let Some(node_id) = node_ids.iter().find(|id| map.find_node(**id).is_none()) {
                    return Err(OperatorError::NotNew(*node_id));
                }
            }
            absent_ids.retain(|node_id| !reports.contains_key(node_id));
            let (absent_count, node_count) = (absent_ids.len(), self.seeds.len());
            if is_late && absent_count > node_count / FOUNDERS_PER_ABSENCE {
                return Err(OperatorError::TooManyAbsent {
                    absent_count,
                    node_count,
                });
            }
            if is_late || absent_ids.is_empty() {
                match self
                    .request_recovery(&absent_ids, &BTreeSet::new(), self.has_served)
                    .await
                {
                    // A node has started or stopped since the survey, or the new group is still busy.
                    Err(
                        OperatorError::Refused(_)
                        | OperatorError::NoLeader
                        | OperatorError::NoAnswer,
                    ) if started_at.elapsed() < grace_period.saturating_add(RECOVERY_TIMEOUT) => {}
                    result => return result.map(|()| absent_ids),
                }
            }
            sleep(map.map_or(RETRY_DELAY, |map| get_survey_interval(&map))).await;
        }
    }

    /// Returns the newest map that any node has.
    pub async fn fetch_map(&self) -> Result<Arc<ClusterMap>, OperatorError> {
        let seeds = list_member_targets(&self.seeds);
        let (_, map) = self.client.survey_cluster(seeds).await;
        map.ok_or_else(|| self.explain_silence())
    }

    async fn commit_changes(&self, changes: Vec<MapChange>) -> Result<Outcomes, OperatorError> {
        let request = Request::Propose(changes);
        let mut deadline = Instant::now() + LEADER_TIMEOUT;
        for attempt_index in 0.. {
            let started_at = Instant::now();
            if started_at >= deadline {
                break;
            }
            let map = self.fetch_map().await?;
            // A survey of a large cluster can take most of the timeout.
            if attempt_index < MIN_ATTEMPT_COUNT {
                deadline += started_at.elapsed();
            }
            if let Some(Response::Outcomes(outcomes)) =
                self.client.call_leader(&map, &request).await
            {
                return Ok(outcomes);
            }
            sleep(RETRY_DELAY).await;
        }
        Err(OperatorError::NoLeader)
    }
}

/// A node that has missed a root rotation accepts the directory from before it, and refuses the current
/// one. So the larger number of nodes decides which of the two an operator has.
pub(super) fn check_authority(
    unknown_ids: Vec<NodeId>,
    answer_count: usize,
) -> Result<(), OperatorError> {
    match unknown_ids.len() < answer_count.max(1) {
        true => Ok(()),
        false => Err(OperatorError::UnknownAuthority(unknown_ids)),
    }
}

fn check_nodes_exist(map: &ClusterMap, node_ids: &BTreeSet<NodeId>) -> Result<(), ChangeError> {
    match node_ids.iter().find(|id| map.find_node(**id).is_none()) {
        Some(node_id) => Err(ChangeError::UnknownNode(*node_id)),
        None => Ok(()),
    }
}
