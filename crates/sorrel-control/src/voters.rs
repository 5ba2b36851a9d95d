//! The leader keeps the control group at full strength: it chooses the nodes, admits each as a
//! learner under a new member ID, promotes it, and removes the members that are gone.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use openraft::{BasicNode, ChangeMembers};
use sorrel_wire::frame::NodeId;
use tokio::time::{Instant, sleep, timeout};

use super::ControlPlane;
use super::client::{COMMIT_TIMEOUT, Reports, list_targets};
use super::member::Member;
use super::protocol::Request;
use super::raft::{Admission, MemberId, Membership};
use sorrel_relay::map::{ClusterMap, MapChange};

/// How often the leader checks a complete group.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// From this many active nodes, the group has 5 voters.
const LARGE_CLUSTER_NODE_COUNT: usize = 7;

/// When each node stopped answering the leader.
type Silences = BTreeMap<NodeId, Instant>;

/// One change of the group.
#[derive(Debug, PartialEq, Eq)]
enum Step {
    /// Adds a learner on this node.
    Admit(NodeId),
    RemoveLearners(BTreeSet<MemberId>),
    /// Promotes and removes members through a joint configuration.
    SetVoters(BTreeSet<MemberId>),
}

impl ControlPlane {
    pub(super) async fn manage_voters(&self) -> Infallible {
        let mut silences = Silences::new();
        loop {
            match self.find_leader() {
                Some(leader) => {
                    let step = self.advance_voters(&leader, &mut silences).await;
                    if step.is_none() {
                        sleep(CHECK_INTERVAL).await;
                    }
                }
                None => {
                    silences.clear();
                    self.wait_for_tick().await;
                }
            }
        }
    }

    /// Returns `None` if there is nothing to do now, or the step failed.
    async fn advance_voters(&self, leader: &Member, silences: &mut Silences) -> Option<()> {
        if leader.find_map().is_none() {
            self.abandon_empty_group().await;
        }
        let map = leader.catch_up(&self.core).await?;
        let membership = leader.find_metrics()?.membership_config;
        let membership = membership.membership();
        let member_nodes: BTreeSet<_> = membership.nodes().map(|(id, _)| id.node_id).collect();
        let listed_nodes: BTreeSet<_> = map.list_group_voters().collect();

        // A node in a crash loop answers now and then, but its heartbeats show the whole outage.
        let (status, _) = self.core.query_status().await?;
        let is_down = |node_id| {
            let mut silent_peers = status.silent_peers.iter();
            silent_peers.any(|(id, silence)| {
                *id == node_id && *silence >= self.config.get_reassign_timeout()
            })
        };
        let is_available = |node_id| match silences.get(&node_id) {
            _ if is_down(node_id) => false,
            Some(since) if member_nodes.contains(&node_id) => {
                since.elapsed() < self.config.get_reassign_timeout()
            }
            since => since.is_none(),
        };
        let current_nodes = match member_nodes.len() < get_voter_count(&map) {
            true => &listed_nodes,
            false => &member_nodes,
        };
        let selected_nodes = select_voters(&map, current_nodes, is_available);
        let involved_nodes = &member_nodes | &selected_nodes;
        let targets = list_targets(&map, involved_nodes.iter().copied());
        let mut reports = self.client.collect_reports(targets).await;
        // A node that cannot store the log is of as little use as a silent one.
        reports.retain(|_, report| report.is_writable);
        // Trying the nodes of a failed zone one by one could take longer than they are remembered.
        let candidate_ids = &selected_nodes - &member_nodes;
        let silent_ids = candidate_ids.iter().filter(|id| !reports.contains_key(id));
        let silent_zones =
            BTreeSet::from_iter(silent_ids.filter_map(|id| Some(&map.find_node(*id)?.zone)));
        let zone_ids = map.list_nodes().filter_map(|(node_id, node)| {
            (silent_zones.contains(&node.zone) && !involved_nodes.contains(&node_id))
                .then_some(node_id)
        });
        let zone_ids = BTreeSet::from_iter(zone_ids);
        let zone_targets = list_targets(&map, zone_ids.iter().copied());
        let zone_reports = self.client.collect_reports(zone_targets).await;
        // A node that is not a member is tried again after a while.
        silences.retain(|id, since| {
            member_nodes.contains(id) || since.elapsed() < self.config.get_reassign_timeout()
        });
        silences.retain(|node_id, _| !reports.contains_key(node_id));
        let silent_ids = (involved_nodes.iter().filter(|id| !reports.contains_key(id)))
            .chain(zone_ids.iter().filter(|id| !zone_reports.contains_key(id)));
        for node_id in silent_ids {
            silences.entry(*node_id).or_insert_with(Instant::now);
        }

        // The map lists a node before it joins and until it has left.
        let mut announced_nodes = involved_nodes;
        announced_nodes.retain(|id| member_nodes.contains(id) || reports.contains_key(id));
        if announced_nodes != listed_nodes {
            let changes = vec![MapChange::SetVoters(announced_nodes)];
            return (leader.commit_changes(&self.core, changes).await.ok()).map(drop);
        }
        let step = find_step(membership, &selected_nodes, &reports)?;
        tracing::info!(?step, "changing the control group");
        timeout(COMMIT_TIMEOUT * 2, self.perform_step(leader, &map, step))
            .await
            .ok()?
    }

    async fn perform_step(&self, leader: &Member, map: &ClusterMap, step: Step) -> Option<()> {
        let raft = leader.find_raft()?;
        let change = match step {
            Step::Admit(node_id) => return self.admit_learner(leader, map, node_id).await,
            Step::RemoveLearners(learners) => ChangeMembers::RemoveNodes(learners),
            Step::SetVoters(voters) => ChangeMembers::ReplaceAllVoters(voters),
        };
        raft.change_membership(change, false).await.ok().map(drop)
    }

    /// A member ID is offered once. If the invitation fails, the learner is removed.
    async fn admit_learner(
        &self,
        leader: &Member,
        map: &ClusterMap,
        node_id: NodeId,
    ) -> Option<()> {
        let raft = leader.find_raft()?;
        let address = map.find_node(node_id)?.address.as_str();
        let member_id = MemberId::generate(node_id);
        let addition = raft.add_learner(member_id, BasicNode::new(address), false);
        let log_index = addition.await.ok()?.log_id.index;
        let request = Request::Invite(Admission {
            group_id: leader.get_admission().group_id,
            member_id,
            log_index,
            map_version: map.get_version(),
        });
        let invitation = (self.client).call_node((node_id, address), &request, COMMIT_TIMEOUT);
        invitation.await.ok()?;
        raft.trigger().reset_backoff([member_id]).await.ok()?;
        let replication = raft.wait(Some(CHECK_INTERVAL));
        let replication = replication.metrics(
            |metrics| {
                let matched = metrics
                    .replication
                    .as_ref()
                    .and_then(|all| *all.get(&member_id)?);
                matched.is_some_and(|log_id| log_id.index >= log_index)
            },
            "learner caught up",
        );
        replication.await.ok().map(drop)
    }
}

/// Returns the size that the control group should have: 5, 3, or 1 below 3 nodes.
pub fn get_voter_count(map: &ClusterMap) -> usize {
    let node_count = map
        .list_nodes()
        .filter(|(_, node)| node.is_active())
        .count();
    match node_count {
        LARGE_CLUSTER_NODE_COUNT.. => 5,
        5.. if map.get_replication_factor() == 5 => 5,
        3.. => 3,
        _ => 1,
    }
}

/// Returns the nodes that should vote. It spreads them over zones, keeps `current_ids` where that
/// allows it, and then avoids common shards, so that losing all voters stops few mailboxes.
pub fn select_voters(
    map: &ClusterMap,
    current_ids: &BTreeSet<NodeId>,
    is_available: impl Fn(NodeId) -> bool,
) -> BTreeSet<NodeId> {
    let mut selected: BTreeMap<NodeId, &str> = BTreeMap::new();
    let mut common_shard_counts: BTreeMap<NodeId, usize> = BTreeMap::new();
    for _ in 0..get_voter_count(map) {
        let candidates =
            (map.list_nodes()).filter(|(id, _)| !selected.contains_key(id) && !map.is_lost(*id));
        let best = candidates.min_by_key(|(node_id, node)| {
            (
                !is_available(*node_id),
                !node.is_active(),
                selected.values().filter(|zone| **zone == node.zone).count(),
                !current_ids.contains(node_id),
                common_shard_counts.get(node_id).copied(),
            )
        });
        let Some((node_id, node)) = best else { break };
        selected.insert(node_id, &node.zone);
        let shards = map.list_shards().map(|(_, entry)| &entry.replicas);
        for replica in shards
            .filter(|replicas| replicas.contains(&node_id))
            .flatten()
        {
            *common_shard_counts.entry(*replica).or_default() += 1;
        }
    }
    selected.into_keys().collect()
}

/// Returns the next step toward one voter on each of `selected_nodes`.
fn find_step(
    membership: &Membership,
    selected_nodes: &BTreeSet<NodeId>,
    reports: &Reports,
) -> Option<Step> {
    let is_present = |id: &MemberId| {
        (reports.get(&id.node_id)).is_some_and(|report| report.find_member_id() == Some(*id))
    };
    let is_lost = |id: &MemberId| reports.contains_key(&id.node_id) && !is_present(id);
    let is_selected = |id: &MemberId| selected_nodes.contains(&id.node_id);
    let voters: BTreeSet<_> = membership.voter_ids().collect();
    let surviving_voters: BTreeSet<_> = voters.iter().copied().filter(|id| !is_lost(id)).collect();

    let unusable = membership.non_write_voter_ids();
    let unusable: BTreeSet<_> =
        (unusable.filter(|id| !is_present(id) || !is_selected(id))).collect();
    if !unusable.is_empty() {
        return Some(Step::RemoveLearners(unusable));
    }
    let members = surviving_voters
        .iter()
        .copied()
        .chain(membership.non_write_voter_ids());
    let member_nodes: BTreeSet<_> = members.map(|id| id.node_id).collect();
    let mut missing_nodes = selected_nodes.difference(&member_nodes);
    if let Some(node_id) = missing_nodes.find(|node_id| reports.contains_key(node_id)) {
        return Some(Step::Admit(*node_id));
    }

    let has_log = |id: &MemberId| {
        let member = reports[&id.node_id].member.as_ref();
        member.is_some_and(|member| {
            let view = member.view.as_ref();
            view.is_some_and(|view| view.log_index >= member.admission.log_index)
        })
    };
    let mut next_voters = surviving_voters;
    next_voters.extend(membership.non_write_voter_ids().filter(has_log));
    // A voter leaves only when its successor can vote.
    if next_voters.iter().filter(|id| is_selected(id)).count() == selected_nodes.len() {
        next_voters.retain(is_selected);
    }
    let has_quorum = next_voters.iter().filter(|id| is_present(id)).count() > next_voters.len() / 2;
    let is_joint = membership.get_joint_config().len() > 1;
    (has_quorum && (is_joint || next_voters != voters)).then_some(Step::SetVoters(next_voters))
}

#[cfg(test)]
mod tests {
    use sorrel_relay::{ClusterConfig, MemberConfig};

    use super::*;

    #[test]
    fn selects_a_voter_in_a_zone_that_has_returned_and_then_keeps_the_voters() {
        let members = (0..6).map(|index| MemberConfig {
            node_id: NodeId(index),
            address: format!("node-{index}:1"),
            zone: (index % 3).to_string(),
        });
        let map = ClusterMap::from_config(&ClusterConfig::new(members.collect())).unwrap();
        let current_ids = [0, 1, 3].map(NodeId).into();
        assert_eq!(
            select_voters(&map, &current_ids, |id| id.0 % 3 != 2),
            current_ids
        );

        let selected_ids = select_voters(&map, &current_ids, |_| true);

        let zones = BTreeSet::from_iter(selected_ids.iter().map(|id| id.0 % 3));
        assert_eq!(zones.len(), 3);
        assert_eq!((&selected_ids & &current_ids).len(), 2);
        assert_eq!(select_voters(&map, &selected_ids, |_| true), selected_ids);
    }
}
