//! Adds, drains, removes and recovers nodes of a running cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use sorrel_control::{Operator, OperatorError, Refusal};
use sorrel_relay::MemberConfig;
use sorrel_relay::map::{ChangeError, ClusterMap, NodeState};
use sorrel_wire::frame::NodeId;

use super::ClusterStatus;
use super::diagnosis::{check_directory, find_majority_warning, find_zone_warning};
use super::endpoint::Endpoint;
use super::layout::Layout;
use super::progress::wait_for_status;
use crate::output::print_note;

/// Covers a node's timeouts for its silent peers.
const WAIT_END_TIMEOUT: Duration = Duration::from_secs(30);

/// Writes the files of new nodes and adds them to the cluster map. Repeating it after an interruption
/// between the two finishes the work.
pub(super) async fn add_nodes(
    layout: &mut Layout,
    endpoints: &[Endpoint],
) -> Result<Vec<MemberConfig>> {
    let operator = layout.build_operator()?;
    // An empty change fails here, before any file is written, if the map cannot change.
    operator.add_nodes(&[]).await.map_err(explain_error)?;
    layout.mark_as_formed();
    check_directory(layout).await?;
    let map = operator.fetch_map().await.map_err(explain_error)?;
    let pending_members = list_pending_members(layout, &map);
    let members = endpoints.iter().map(|endpoint| {
        let member = pending_members.iter().find(|member| {
            member.address == endpoint.format_address()
                && member.zone == endpoint.zone
                && (layout.load_addresses(member.node_id.into()))
                    .is_ok_and(|bind| bind == endpoint.bind)
        });
        member.cloned()
    });
    let members = match members.collect() {
        Some(members) => layout.save_nodes().map(|()| members)?,
        None => layout.create_nodes(endpoints)?,
    };
    match operator.add_nodes(&members).await {
        Ok(()) => Ok(members),
        Err(error @ OperatorError::Rejected(_)) => {
            Err(error).context("the cluster rejects the new nodes; do not start them")
        }
        Err(error) => Err(error)
            .context("the new nodes' files are written; they add themselves when they start"),
    }
}

/// Returns the nodes that an interrupted `add-node` has listed in `cluster.toml` only.
fn list_pending_members(layout: &Layout, map: &ClusterMap) -> Vec<MemberConfig> {
    let mut members = layout.summary.nodes.clone();
    members.retain(|member| map.find_node(member.node_id).is_none());
    members
}

/// Sets the nodes' state to draining, and waits until they hold no shard and do not vote.
pub(super) async fn drain_nodes(
    operator: &Operator,
    node_ids: &BTreeSet<NodeId>,
    timeout: Option<Duration>,
) -> Result<()> {
    let result = operator
        .set_node_states(node_ids, NodeState::Draining)
        .await;
    result.map_err(explain_error)?;
    let status = operator.query_status().await;
    let warning = (status.map.as_ref()).and_then(|map| find_zone_warning(map, node_ids));
    if let Some(warning) = warning.or_else(|| find_majority_warning(&status)) {
        print_note(format_args!(
            "warning: {warning}; `sorrel cluster drain --cancel` undoes the drain"
        ));
    }
    let is_drained = |status: &ClusterStatus| {
        status.map.as_ref().is_some_and(|map| {
            map.list_holders().is_disjoint(node_ids)
                && map.list_group_voters().all(|id| !node_ids.contains(&id))
        })
    };
    wait_for_status(operator, timeout, is_drained)
        .await
        .map(drop)
}

/// Drains the nodes and removes them. Repeating it after an interruption finishes the work.
pub(super) async fn remove_nodes(
    layout: &Layout,
    node_ids: &BTreeSet<NodeId>,
    timeout: Option<Duration>,
) -> Result<()> {
    let operator = layout.build_operator()?;
    let map = operator.fetch_map().await.map_err(explain_error)?;
    // A restored backup cannot get the directory of a node that was added later and is gone. Such a
    // node is removed from the map alone, after which `refresh` succeeds.
    let next_id = layout.summary.get_next_node_id();
    let is_unlisted = node_ids.iter().all(|id| *id >= next_id);
    if !is_unlisted {
        // An interrupted command may have removed the nodes from the map only.
        let mut layout = Layout::load(layout.get_directory())?;
        let removed_ids = map.list_removed_ids().filter(|id| node_ids.contains(id));
        layout.summary.remove_nodes(&removed_ids.collect());
        check_directory(&layout).await?;
    }
    // Only an entry in the map records the removal, and keeps the node from adding itself.
    let mut pending_members = list_pending_members(layout, &map);
    pending_members.retain(|member| node_ids.contains(&member.node_id));
    if !pending_members.is_empty() {
        operator
            .add_nodes(&pending_members)
            .await
            .map_err(explain_error)?;
        let is_added = |status: &ClusterStatus| {
            status.map.as_ref().is_some_and(|map| {
                (pending_members.iter()).all(|member| map.find_node(member.node_id).is_some())
            })
        };
        wait_for_status(&operator, timeout, is_added).await?;
    }
    let mut member_ids = node_ids.clone();
    member_ids
        .retain(|id| (map.find_node(*id)).is_none_or(|node| node.state != NodeState::Removed));
    drain_nodes(&operator, &member_ids, timeout).await?;
    let result = operator.set_node_states(&member_ids, NodeState::Removed);
    result.await.map_err(explain_error)?;
    if is_unlisted {
        return Ok(());
    }

    // A drain can take hours, during which other commands may change the files.
    let (mut layout, _lock) = Layout::load_exclusively(layout.get_directory()).await?;
    layout.summary.remove_nodes(node_ids);
    layout.save_nodes()
}

/// Declares `lost_ids` lost, and with them the removed nodes that an erased map lists again.
pub(super) async fn recover_cluster(
    layout: &Layout,
    lost_ids: BTreeSet<NodeId>,
    has_no_other_nodes: bool,
) -> Result<()> {
    let operator = layout.build_forming_operator(has_no_other_nodes)?;
    let removed_ids = layout.summary.removed_node_ids.iter().copied().collect();
    (operator.recover_cluster(&lost_ids, &removed_ids).await).map_err(explain_error)?;
    layout.mark_as_formed();
    Ok(())
}

/// Declares that the disks of `node_ids` were not restored, and fails if one of them keeps waiting.
pub(super) async fn end_waits(operator: &Operator, node_ids: &BTreeSet<NodeId>) -> Result<()> {
    operator.declare_not_restored(node_ids).await?;
    let have_waits_ended = |status: &ClusterStatus| {
        (status.waits.iter()).all(|wait| wait.node_ids.is_disjoint(node_ids))
    };
    (wait_for_status(operator, Some(WAIT_END_TIMEOUT), have_waits_ended).await).map(drop)
}

/// Adds what the operator can do about `error`.
pub(super) fn explain_error(error: OperatorError) -> anyhow::Error {
    let advice = match error {
        OperatorError::NoAnswer | OperatorError::TooManyAbsent { .. } => {
            "check that the nodes run and that this machine reaches them"
        }
        OperatorError::NoLeader => {
            "start the nodes that `sorrel cluster status` shows as unreachable, or run \
             `sorrel cluster recover` if they are gone for good"
        }
        OperatorError::MayLackNodes => {
            "if those run behind a partition, a second cluster would hide confirmed writes. If the \
             cluster is new, or every node that this directory lacks is off for good, add --no-other-nodes"
        }
        OperatorError::NotNew(_) => {
            "start all nodes, or run `sorrel cluster recover` and name those that are lost"
        }
        OperatorError::Rejected(ChangeError::TooFewNodes { .. }) => {
            "run `sorrel cluster add-node` first"
        }
        OperatorError::Refused(Refusal::Unreachable(_)) => "start them, or name them as lost too",
        OperatorError::Refused(Refusal::NotLost(_)) => "stop it, or leave it out",
        _ => return error.into(),
    };
    anyhow::anyhow!("{error}; {advice}")
}
