//! Starts a control group: the first one, or the successor of one that lost its majority for good.
//!
//! Silence never starts a group, because the old one may be running behind a partition. Every node
//! that anyone knows of must answer, or be declared lost by an operator. The old group's members are then
//! deleted, so it cannot commit again, and the new group continues from the newest map.
//!
//! Only nodes that have served know of the added ones. Unless they are the majority, an operator must
//! start the group.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use openraft::BasicNode;
use sorrel_wire::frame::NodeId;
use tokio::time::sleep;

use super::added_nodes::ListOrigin;
use super::client::{
    COMMIT_TIMEOUT, Reports, Target, get_survey_interval, list_all_targets, list_member_targets,
    list_targets, list_unknown_peers,
};
use super::protocol::{ControlRole, Recovery, Refusal, Request};
use super::raft::{Admission, Command, MemberId};
use super::voters::select_voters;
use super::{ControlPlane, TICK_INTERVAL};
use sorrel_relay::MemberConfig;
use sorrel_relay::map::{ClusterMap, GroupId, History, Incarnation, MapChange, NodeState};

/// How often the initiator checks that the group can still reach a quorum.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl ControlPlane {
    /// On the initiator, starts a group whenever none can exist.
    pub(super) async fn watch_group(&self) -> Infallible {
        let mut logged_refusal = None;
        loop {
            let map = self.core.get_map();
            let mut delay = CHECK_INTERVAL;
            if find_initiator(&map) == Some(self.node_id) {
                let voters = list_targets(&map, map.list_group_voters());
                let reports = self.client.collect_reports(voters).await;
                if !is_group_viable(&map, &reports, &BTreeSet::new()) {
                    let refusal = self.form_group(None).await.err();
                    if let Some(reason) = refusal.as_ref().filter(|_| refusal != logged_refusal) {
                        tracing::warn!(%reason, "cannot start a control group yet");
                    }
                    logged_refusal = refusal;
                    delay = get_survey_interval(&map);
                }
            }
            sleep(delay).await;
        }
    }

    /// Starts a group on this node, unless the existing one is viable. Without `recovery`, only the
    /// initiator does. With it, the operator has chosen this node.
    pub(super) async fn form_group(&self, recovery: Option<&Recovery>) -> Result<(), Refusal> {
        let _guard = self.formation_lock.lock().await;
        // The old group is deleted below, so this node must be able to start the new one.
        if !self.is_writable() {
            return Err(Refusal::NotWritable);
        }
        let Recovery {
            lost_ids,
            members,
            has_served,
        } = recovery.unwrap_or(&NO_RECOVERY);
        let own_map = self.core.get_map();
        let members = [&self.added_nodes.list_unknown_nodes(&own_map), &members[..]].concat();
        let mut seeds = list_all_targets(&own_map);
        seeds.extend(list_member_targets(&members));
        let seeds: Vec<_> = BTreeMap::from_iter(seeds).into_iter().collect();

        let (reports, map) = self.survey_nodes(&seeds, lost_ids).await?;
        let is_chosen = recovery.is_some() || find_initiator(&map) == Some(self.node_id);
        if !is_chosen || is_group_viable(&map, &reports, lost_ids) {
            return check_answers(list_required_nodes(&map), &reports, lost_ids);
        }
        check_answers(
            list_known_nodes(&map, &members, &reports),
            &reports,
            lost_ids,
        )?;
        if recovery.is_none() && requires_operator(&map, &reports) {
            return Err(Refusal::NotFormed);
        }
        self.dissolve_members(&map, &seeds, &reports).await?;
        // A member may have applied further entries before it was deleted.
        let (reports, map) = self.survey_nodes(&seeds, lost_ids).await?;
        check_answers(
            list_known_nodes(&map, &members, &reports),
            &reports,
            lost_ids,
        )?;
        if reports.values().any(|report| report.member.is_some()) {
            return Err(Refusal::Unavailable);
        }
        let history = (map.find_history()).unwrap_or_else(|| begin_history(lost_ids));
        let map = update_members(Arc::unwrap_or_clone(map), members, lost_ids);
        self.start_group(map, history, &reports, *has_served).await
    }

    async fn survey_nodes(
        &self,
        seeds: &[Target],
        lost_ids: &BTreeSet<NodeId>,
    ) -> Result<(Reports, Arc<ClusterMap>), Refusal> {
        let (mut reports, map) = self.client.survey_cluster(seeds.to_vec()).await;
        exclude_unwritable_nodes(&mut reports, lost_ids);
        let map = map.ok_or(Refusal::Unavailable)?;
        match lost_ids.iter().find(|id| reports.contains_key(id)) {
            Some(node_id) => Err(Refusal::NotLost(*node_id)),
            None => Ok((reports, map)),
        }
    }

    async fn dissolve_members(
        &self,
        map: &ClusterMap,
        seeds: &[Target],
        reports: &Reports,
    ) -> Result<(), Refusal> {
        let targets = list_all_targets(map).into_iter();
        for (node_id, address) in BTreeMap::from_iter(targets.chain(seeds.iter().cloned())) {
            if let Some(member) = reports
                .get(&node_id)
                .and_then(|report| report.member.as_ref())
            {
                let request =
                    Request::Dissolve(member.admission.member_id, member.admission.group_id);
                let result = (self.client).call_node((node_id, &address), &request, COMMIT_TIMEOUT);
                (result.await).map_err(|_| Refusal::Unreachable(vec![node_id]))?;
            }
        }
        Ok(())
    }

    /// The group starts with this node as its only voter. The others join as learners.
    async fn start_group(
        &self,
        mut map: ClusterMap,
        history: History,
        reports: &Reports,
        has_served: bool,
    ) -> Result<(), Refusal> {
        let node = map.find_node(self.node_id).ok_or(Refusal::Unavailable)?;
        let member_id = MemberId::generate(self.node_id);
        let members = BTreeMap::from([(member_id, BasicNode::new(&node.address))]);
        let own_ids = BTreeSet::from([self.node_id]);
        let mut voters = select_voters(&map, &own_ids, |id| reports.contains_key(&id));
        voters.insert(self.node_id);
        let is_erased =
            map.find_history().is_none() && (has_served || count_served_nodes(reports) > 0);
        let group_id = map.start_group(history.build_nonce(rand::random()), voters);
        if is_erased {
            map.record_erasure();
        }
        let admission = Admission {
            group_id,
            member_id,
            log_index: 0,
            map_version: map.get_version(),
        };
        tracing::info!(
            map_version = map.get_version().0,
            "starting a control group"
        );
        let member = self.admit_member(admission).await?;
        let raft = member.find_raft().ok_or(Refusal::Unavailable)?;
        (raft.initialize(members).await).map_err(|_| Refusal::Unavailable)?;
        let election = raft.wait(Some(COMMIT_TIMEOUT));
        let election = election.current_leader(member_id, "first election").await;
        election.map_err(|_| Refusal::Unavailable)?;
        member
            .commit_command(Command::Install(Arc::new(map)))
            .await?;
        // The next check must find the new voters in the core's map.
        sleep(TICK_INTERVAL).await;
        Ok(())
    }

    /// Deletes a group whose initiator stopped before it had committed the first map.
    pub(super) async fn abandon_empty_group(&self) {
        let _guard = self.formation_lock.lock().await;
        if let Some(leader) = self.find_leader()
            && leader
                .commit_command(Command::Change(Vec::new()))
                .await
                .is_ok()
            && leader.find_map().is_none()
        {
            // If the file cannot be deleted, the supervisor meets the same error and stops the node.
            let _ = self.discard_member(leader.get_id(), None).await;
        }
    }
}

static NO_RECOVERY: Recovery = Recovery {
    lost_ids: BTreeSet::new(),
    members: Vec::new(),
    has_served: false,
};

/// Returns whether a group must start, and the nodes that answered may not start it by themselves.
pub fn requires_operator(map: &ClusterMap, reports: &Reports) -> bool {
    count_served_nodes(reports) <= reports.len() / 2
        && !is_group_viable(map, reports, &BTreeSet::new())
}

/// Counts the nodes whose state directories say that they have served in the cluster.
fn count_served_nodes(reports: &Reports) -> usize {
    let origins = reports.values().map(|report| report.list_origin);
    origins
        .filter(|origin| *origin == ListOrigin::Cluster)
        .count()
}

/// Treats those of `lost_ids` that run but cannot write as silent. They can neither vote nor witness.
pub fn exclude_unwritable_nodes(reports: &mut Reports, lost_ids: &BTreeSet<NodeId>) {
    reports.retain(|node_id, report| report.is_writable || !lost_ids.contains(node_id));
}

/// Returns the change that records that a node's disk is gone for good.
pub fn declare_lost(node_id: NodeId) -> MapChange {
    MapChange::SetIncarnation {
        node_id,
        incarnation: Incarnation::LOST,
    }
}

/// Returns the history of a group that starts now from the initial map.
fn begin_history(lost_ids: &BTreeSet<NodeId>) -> History {
    let time_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let time_s = time_s.try_into().unwrap_or(u32::MAX);
    match lost_ids.is_empty() {
        true => History::Automatic(Reverse(time_s)),
        false => History::Declared(time_s),
    }
}

/// Adds `members` to `map`, and records `lost_ids`. One without an address is recorded as removed, so
/// that the nodes drop it from their lists of added nodes.
fn update_members(
    mut map: ClusterMap,
    members: Vec<MemberConfig>,
    lost_ids: &BTreeSet<NodeId>,
) -> ClusterMap {
    // A rejected change is one that the map has already.
    for member in members {
        let _ = map.apply_change(&MapChange::AddNode(member));
    }
    for &node_id in lost_ids {
        let member = MemberConfig {
            node_id,
            address: String::new(),
            zone: String::new(),
        };
        let state = NodeState::Removed;
        let change = match map.apply_change(&MapChange::AddNode(member)) {
            Ok(()) => MapChange::SetNodeState { node_id, state },
            Err(_) => declare_lost(node_id),
        };
        let _ = map.apply_change(&change);
    }
    map
}

/// Fails unless each of `node_ids` has answered or is among `lost_ids`.
fn check_answers(
    mut node_ids: BTreeSet<NodeId>,
    reports: &Reports,
    lost_ids: &BTreeSet<NodeId>,
) -> Result<(), Refusal> {
    node_ids.retain(|id| !reports.contains_key(id) && !lost_ids.contains(id));
    match node_ids.is_empty() {
        true => Ok(()),
        false => Err(Refusal::Unreachable(node_ids.into_iter().collect())),
    }
}

/// Returns the nodes that must answer before a group starts. `map` may be the initial one, or come from
/// a node that was down for long, so a node that it gives no shard or lacks may hold the newest.
fn list_known_nodes(
    map: &ClusterMap,
    members: &[MemberConfig],
    reports: &Reports,
) -> BTreeSet<NodeId> {
    let member_ids = members.iter().map(|member| member.node_id);
    let mut node_ids = list_unknown_peers(map, reports);
    node_ids.extend(member_ids.filter(|id| map.find_node(*id).is_none()));
    node_ids.extend((map.list_nodes().map(|(id, _)| id)).filter(|id| !map.is_lost(*id)));
    node_ids
}

/// Returns the one node that may start a group by itself.
fn find_initiator(map: &ClusterMap) -> Option<NodeId> {
    let founders = map.list_nodes().map(|(node_id, _)| node_id);
    map.list_group_voters().chain(founders).next()
}

/// Returns the nodes that may vote, or may have acted on a map that no other node has.
fn list_required_nodes(map: &ClusterMap) -> BTreeSet<NodeId> {
    let node_ids = map
        .list_holders()
        .into_iter()
        .chain(map.list_group_voters());
    node_ids.filter(|node_id| !map.is_lost(*node_id)).collect()
}

/// Returns whether the newest group has a quorum if all silent nodes return with their disks.
///
/// A restarted voter reports itself as a learner until its Raft starts. It may be waiting for one of
/// `lost_ids`, which only a commit would end, so a recovery does not count it.
fn is_group_viable(map: &ClusterMap, reports: &Reports, lost_ids: &BTreeSet<NodeId>) -> bool {
    let get_rank = |group_id: GroupId| (group_id.get_history(), group_id.start_version);
    let rank = map.find_group().map(|group| get_rank(group.group_id));
    let members = reports.values().filter_map(|report| report.member.as_ref());
    let views = members
        .filter(|member| Some(get_rank(member.admission.group_id)) >= rank)
        .filter_map(|member| Some((member.admission.group_id, member.view.as_ref()?)));
    let Some((_, view)) = views.max_by_key(|(group_id, view)| (*group_id, view.log_index)) else {
        return false;
    };
    view.has_quorum(|voter| match reports.get(&voter.node_id) {
        Some(report) => report.member.as_ref().is_some_and(|member| {
            let may_await_lost_node = !lost_ids.is_empty() && member.role == ControlRole::Learner;
            member.admission.member_id == voter && !may_await_lost_node
        }),
        None => !lost_ids.contains(&voter.node_id),
    })
}
