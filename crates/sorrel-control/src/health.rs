//! The conditions under which a cluster is not healthy, each as a sentence for an operator.

use std::collections::BTreeSet;

use super::client::{Reports, list_unknown_peers};
use super::formation::requires_operator;
use super::protocol::{Refusal, Report};
use super::voters::get_voter_count;
use super::{ControlRole, GatewayStatus, Wait};
use sorrel_relay::map::ClusterMap;
use sorrel_relay::message::SpaceLevel;

/// Fewer failed writes in the last seconds can be those that were open when a node stopped.
const MIN_FAILED_WRITE_COUNT: u64 = 10;

/// Returns why the cluster tolerates fewer failures than it should.
pub fn list_replication_problems(
    map: &ClusterMap,
    reports: &Reports,
    waits: &[Wait],
) -> Vec<String> {
    let list_entries = || map.list_shards().map(|(_, entry)| entry);
    let changing_count = list_entries().filter(|entry| !entry.is_stable()).count();
    let replica_count: usize = list_entries().map(|entry| entry.replicas.len()).sum();
    let synced_count: usize = (reports.values())
        .filter(|report| report.status.map_version == map.get_version())
        .map(|report| report.status.synced_shard_count)
        .sum();
    let mut problems = Vec::new();
    if changing_count > 0 {
        problems.push(format!("{changing_count} shards are moving or joining"));
    }
    if synced_count != replica_count {
        problems.push(format!(
            "{synced_count} of {replica_count} replicas are caught up"
        ));
    }
    problems.extend(waits.iter().map(Wait::describe));
    if let Some(problem) = find_group_problem(map, reports) {
        problems.push(problem.to_owned());
        problems.extend(find_unknown_peer_problem(map, reports));
        problems.extend(requires_operator(map, reports).then(|| Refusal::NotFormed.to_string()));
    }
    problems
}

/// Returns why the cluster refuses writes.
pub fn list_refusal_problems(reports: &Reports, gateways: &[GatewayStatus]) -> Vec<String> {
    let describe_nodes = |text: &str, is_affected: &dyn Fn(&Report) -> bool| {
        let reports = reports.iter().filter(|(_, report)| is_affected(report));
        let node_ids: Vec<_> = reports.map(|(node_id, _)| node_id.0).collect();
        (!node_ids.is_empty()).then(|| format!("node_ids={node_ids:?} {text}"))
    };
    let mut problems = Vec::new();
    problems.extend(describe_nodes(
        "refuse appends for lack of space",
        &|report| report.status.shard_count > 0 && report.status.space_level > SpaceLevel::Normal,
    ));
    problems.extend(describe_nodes(
        "cannot write to or read from their disks",
        &|report| !report.is_writable,
    ));
    let key_epochs = gateways.iter().map(|gateway| gateway.report.key_epoch);
    for key_epoch in BTreeSet::from_iter(key_epochs) {
        let text = format!("lack key_epoch={key_epoch}, which a gateway announces");
        problems.extend(describe_nodes(&text, &|report| {
            !report.key_epochs.contains(&key_epoch)
        }));
    }
    problems
}

/// Returns a problem if over 1% of the recent writes timed out or were shed, for whatever cause.
pub fn find_failure_problem(reports: &Reports) -> Option<String> {
    let list_totals = || reports.values().map(|report| report.recent_writes);
    let failed_count: u64 = list_totals().map(|totals| totals.failed_count).sum();
    let answered_count: u64 = list_totals().map(|totals| totals.answered_count).sum();
    let write_count = failed_count + answered_count;
    (failed_count >= MIN_FAILED_WRITE_COUNT && failed_count > write_count / 100)
        .then(|| format!("{failed_count} of {write_count} writes failed in the last 5 s"))
}

/// Names the added nodes that keep a control group from starting, although `map` lacks them.
fn find_unknown_peer_problem(map: &ClusterMap, reports: &Reports) -> Option<String> {
    let node_ids = list_unknown_peers(map, reports).into_iter();
    let node_ids = Vec::from_iter(
        node_ids
            .filter(|id| !reports.contains_key(id))
            .map(|id| id.0),
    );
    (!node_ids.is_empty()).then(|| {
        format!(
            "node_ids={node_ids:?} were added to the cluster and do not answer; start them, or run \
             `sorrel cluster recover` and name those that are lost"
        )
    })
}

/// The entry of a status's problems while devices cannot use the relay's key.
pub const OUTDATED_KEY_PROBLEM: &str = "devices use a later relay key than the nodes have, as after a rebuild from an old backup; \
     run all steps of `sorrel cluster rotate-key`";

/// Returns a problem if most requests have a later relay key than the nodes. Any client can claim
/// one, so a few show nothing.
pub fn find_key_problem(reports: &Reports) -> Option<String> {
    // The other nodes await their restart in the rotation that ends the problem.
    let newest_epoch = reports.values().flat_map(|report| &report.key_epochs).max();
    let reports =
        (reports.values()).filter(|report| report.key_epochs.iter().max() == newest_epoch);
    let samples = Vec::from_iter(reports.map(|report| report.key_use));
    let later_count: u64 = samples.iter().map(|sample| sample.later_key_count).sum();
    let answered_count: u64 = samples.iter().map(|sample| sample.answered_count).sum();
    (later_count > answered_count).then(|| OUTDATED_KEY_PROBLEM.to_owned())
}

/// The leader's voters must be those in the map, be enough, and all vote. Each must have stored that
/// membership: one with the joint membership before it still needs a majority of the former voters.
fn find_group_problem(map: &ClusterMap, reports: &Reports) -> Option<&'static str> {
    let list_members = || reports.values().filter_map(|report| report.member.as_ref());
    let leader = list_members().find(|member| member.role == ControlRole::Leader);
    let Some(view) = leader.and_then(|leader| leader.view.as_ref()) else {
        return Some("the control group has no leader, so the map cannot change");
    };
    let voters = view.list_voters();
    let voting = list_members()
        .filter(|member| member.role >= ControlRole::Voter && member.view.as_ref() == Some(view));
    let voting: BTreeSet<_> = voting.map(|member| member.admission.member_id).collect();
    let is_complete = view.voter_sets.len() == 1
        && voters.len() >= get_voter_count(map).min(reports.len())
        && voters.is_subset(&voting)
        && (voters.iter().map(|voter| voter.node_id)).eq(map.list_group_voters());
    (!is_complete).then_some("the control group lacks a voter")
}
