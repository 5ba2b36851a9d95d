//! Compares an operator's directory with the running cluster.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use sorrel_control::check_fixed_settings;
use sorrel_net::AccessToken;
use sorrel_net::config::load_toml;
use sorrel_net::link::PeerTrust;
use sorrel_relay::NodeConfig;
use sorrel_relay::map::ClusterMap;
use sorrel_wire::frame::NodeId;

use super::ClusterStatus;
use super::layout::Layout;
use super::shared_secrets::SharedSecrets;
use crate::output::print_note;

/// Fails if the cluster has changes that the directory lacks, as a restored backup does. Files that
/// are written from it would reuse IDs, and bring back revoked keys and tokens.
pub(super) async fn check_directory(layout: &Layout) -> Result<()> {
    layout.check_root_start_is_complete()?;
    compare_directory(layout).await.map(drop)
}

/// Like [`check_directory`], but accepts an interrupted `rotate-root start`.
pub(super) async fn compare_directory(layout: &Layout) -> Result<ClusterStatus> {
    let status = query_own_cluster(layout).await?;
    if status.map.is_none() {
        print_note("warning: no node answers, so the directory was not compared with the cluster");
    } else if !status.has_majority_of_answers() {
        print_note("warning: most nodes do not answer, so the directory may be outdated");
    }
    check_staleness(layout, &status).await?;
    Ok(status)
}

/// Returns the status, unless the nodes run with keys that the directory lacks and cannot get.
pub(super) async fn query_own_cluster(layout: &Layout) -> Result<ClusterStatus> {
    let status = layout.build_operator()?.query_status().await;
    status.check_authority()?;
    layout.compare_root_keys(&status)?;
    Ok(status)
}

/// Returns what needs an operator's attention, besides the status's own problems.
pub(super) async fn list_warnings(layout: &Layout, status: &ClusterStatus) -> Vec<String> {
    let Some(map) = &status.map else {
        return Vec::new();
    };
    let staleness = check_staleness(layout, status).await.err();
    let mut warnings = Vec::from_iter(staleness.map(|error| format!("{error:#}")));
    if layout.get_previous_tls_file().exists() {
        warnings.push(
            "the keys from before `rotate-root start` stay valid until its `finish` and `verify`"
                .to_owned(),
        );
    }
    let untrusted_ids = Vec::from_iter(status.list_untrusted_ids().iter().map(|id| id.0));
    if !untrusted_ids.is_empty() {
        warnings.push(format!(
            "node_ids={untrusted_ids:?} run with another certificate authority than this directory"
        ));
    }
    warnings.extend(list_key_warnings(layout));
    warnings.extend(find_fixed_setting_warning(layout, map));
    warnings.extend(find_shard_shortage(layout));
    warnings.extend(describe_absent_nodes(status));
    warnings
        .extend(find_zone_warning(map, &BTreeSet::new()).or_else(|| find_majority_warning(status)));
    let summary = &layout.summary;
    let list_reports = || status.gateways.iter().map(|gateway| &gateway.report);
    let mut silent_ids = Vec::from_iter(summary.gateways.iter().map(|entry| entry.gateway_id));
    silent_ids.retain(|id| list_reports().all(|report| report.gateway_id != *id));
    if !silent_ids.is_empty() {
        warnings.push(format!(
            "gateway_ids={silent_ids:?} have not reported to a node"
        ));
    }
    for report in list_reports() {
        let gateway_id = report.gateway_id;
        if summary.removed_gateway_ids.contains(&gateway_id) {
            warnings.push(format!(
                "gateway-{gateway_id} was removed, but has reported recently"
            ));
        }
        let mut digests = report.token_digests.iter();
        if (digests.clone()).any(|digest| summary.record.revoked_token_digests.contains(digest)) {
            warnings.push(format!(
                "gateway-{gateway_id} has an old file, whose access token was revoked"
            ));
        } else if digests.any(|digest| summary.revoked_token_digests.contains(digest)) {
            warnings.push(format!(
                "gateway-{gateway_id} still accepts a replaced access token"
            ));
        }
    }
    warnings
}

/// Returns a warning if the nodes have fewer than two replicas each, so that they cannot fill evenly.
fn find_shard_shortage(layout: &Layout) -> Option<String> {
    let config_file = layout.get_config_file(layout.list_stored_node_ids().ok()?[0]);
    let NodeConfig { cluster, .. } = load_toml(&config_file).ok()?;
    let (shard_count, node_count) = (u32::from(cluster.shard_count), layout.get_node_count());
    let replica_count = shard_count as usize * cluster.replication_factor;
    let effect = match node_count.saturating_sub(replica_count) {
        0 => {
            "each replica is a large part of a node, and further nodes add little space".to_owned()
        }
        empty_count => format!("{empty_count} nodes stay empty"),
    };
    (replica_count < 2 * node_count).then(|| {
        format!(
            "shard shortage: shards={shard_count} have {replica_count} replicas for nodes={node_count}, \
             so {effect}; the shard count is fixed, so use larger disks"
        )
    })
}

/// Prints a warning if only some nodes have a zone, or the shards are too few for the nodes.
pub(super) fn warn_of_placement(layout: &Layout) {
    if let Some(warning) = find_shard_shortage(layout) {
        print_note(format_args!("warning: {warning}"));
    }
    let nodes = layout
        .summary
        .nodes
        .iter()
        .filter(|node| node.zone.is_empty());
    let node_ids = Vec::from_iter(nodes.map(|node| node.node_id.0));
    if (1..layout.get_node_count()).contains(&node_ids.len()) {
        print_note(format_args!(
            "warning: node_ids={node_ids:?} have no @ZONE, so they count as one further zone"
        ));
    }
}

/// Names the first node that would refuse its file in the directory.
fn find_fixed_setting_warning(layout: &Layout, map: &ClusterMap) -> Option<String> {
    layout.list_node_ids().into_iter().find_map(|id| {
        let config = load_toml(&layout.get_config_file(id)).ok()?;
        let error = check_fixed_settings(&config, map).err()?;
        Some(format!("{id}/config.toml: {error}"))
    })
}

/// Names the gateways whose files have, or would not reject, a relay key that devices refuse.
fn list_key_warnings(layout: &Layout) -> Vec<String> {
    let verifying_key = layout.get_url().verifying_key;
    let configs = layout.load_gateway_configs().unwrap_or_default();
    let warnings = configs.into_iter().filter_map(|(id, config)| {
        let defect = match config.relay_key.verify(&verifying_key) {
            None => "has a relay_key with an invalid signature",
            Some(_) if config.verifying_key != Some(verifying_key) => "lacks the verifying_key",
            Some(_) => return None,
        };
        Some(format!(
            "{id}/config.toml {defect}; run `sorrel cluster refresh`, and copy it out"
        ))
    });
    warnings.collect()
}

/// Names the active nodes that do not answer and are not declared lost, and how to continue without them.
pub(super) fn describe_absent_nodes(status: &ClusterStatus) -> Option<String> {
    let map = status.map.as_ref()?;
    let absent_nodes = status
        .nodes
        .iter()
        .filter(|node| node.is_absent() && node.trust != Some(PeerTrust::OtherVersion));
    let node_ids = Vec::from_iter(absent_nodes.map(|node| node.member.node_id.0));
    let advice = match map.list_group_voters().next() {
        None => "start them, or run `sorrel cluster form` to form a new cluster without them",
        Some(_) => {
            "start them, or if they are gone for good, run `sorrel cluster remove` (first \
             `recover` if they were a majority)"
        }
    };
    (!node_ids.is_empty()).then(|| format!("node_ids={node_ids:?} do not answer; {advice}"))
}

/// Returns whether nodes in `zones` can hold a shard so that each zone has a minority of its replicas.
fn can_survive_zone_loss(zones: &[&str], replica_count: usize) -> bool {
    let mut node_counts = BTreeMap::<_, usize>::new();
    (zones.iter()).for_each(|zone| *node_counts.entry(zone).or_default() += 1);
    let counts = (node_counts.values()).map(|count| (*count).min(replica_count / 2));
    counts.sum::<usize>() >= replica_count
}

/// Returns a warning if the members have enough zones, and yet the planner leaves shards dependent on one.
pub(super) fn find_majority_warning(status: &ClusterStatus) -> Option<String> {
    let (map, shard_count) = (status.map.as_ref()?, status.exposed_shards);
    let zones = Vec::from_iter(map.list_nodes().map(|(_, node)| node.zone.as_str()));
    (shard_count > 0 && can_survive_zone_loss(&zones, map.get_replication_factor())).then(|| {
        format!(
            "zone redundancy is lost for {shard_count} shards, because a zone has no running node with \
             room for them, and the failure of another zone stops their writes; add or start nodes there"
        )
    })
}

/// Returns a warning if the members could survive the loss of any zone, but those that stay active
/// without `draining_ids` cannot.
pub(super) fn find_zone_warning(
    map: &ClusterMap,
    draining_ids: &BTreeSet<NodeId>,
) -> Option<String> {
    let replica_count = map.get_replication_factor();
    let is_redundant = |zones: &[&str]| can_survive_zone_loss(zones, replica_count);
    let all_zones = Vec::from_iter(map.list_nodes().map(|(_, node)| node.zone.as_str()));
    let active_nodes =
        (map.list_nodes()).filter(|(id, node)| node.is_active() && !draining_ids.contains(id));
    let active_zones = Vec::from_iter(active_nodes.map(|(_, node)| node.zone.as_str()));
    (is_redundant(&all_zones) && !is_redundant(&active_zones)).then(|| {
        format!(
            "zone redundancy is lost: with the remaining zones={:?}, one zone holds a majority of a \
             shard's replicas={replica_count}, and its failure stops writes",
            Vec::from_iter(BTreeSet::from_iter(active_zones))
        )
    })
}

async fn check_staleness(layout: &Layout, status: &ClusterStatus) -> Result<()> {
    status.check_authority()?;
    if let Some(name) = layout.compare_root_keys(status)? {
        let change = format!("it lacks the `rotate-root finish` that {name} has");
        bail!(describe_staleness(layout, &change));
    }
    check_other_changes(layout, status).await
}

/// Compares all but the root keys. Also gives the directory's record to the nodes that have missed it.
pub(super) async fn check_other_changes(layout: &Layout, status: &ClusterStatus) -> Result<()> {
    let (record, _) = layout.exchange_record(status).await?;
    let secrets = layout.load_shared_secrets()?;
    let has_current_url = secrets
        .access_tokens
        .contains(&layout.get_url().access_token);
    let change = find_node_change(layout, &secrets, status)
        .or_else(|| find_gateway_change(layout, &secrets, status))
        .or_else(|| {
            (!has_current_url).then(|| "a gateway-N has revoked the token of its URL".to_owned())
        })
        .or_else(|| layout.find_record_change(&record));
    match change {
        Some(change) => bail!(describe_staleness(layout, &change)),
        None => Ok(()),
    }
}

fn describe_staleness(layout: &Layout, change: &str) -> String {
    format!(
        "{:?} is older than the cluster: {change}; use the current copy, or copy each node-N and \
         gateway-N back from its machine and run `sorrel cluster refresh`",
        layout.get_directory()
    )
}

fn find_node_change(
    layout: &Layout,
    secrets: &SharedSecrets,
    status: &ClusterStatus,
) -> Option<String> {
    let next_id = layout.summary.get_next_node_id();
    if (status.map.as_ref()).is_some_and(|map| map.find_node(next_id).is_some()) {
        return Some(format!("it lacks node-{}", next_id.0));
    }
    let mut removed_ids = status.map.iter().flat_map(|map| map.list_removed_ids());
    if let Some(node_id) =
        removed_ids.find(|id| layout.summary.nodes.iter().any(|node| node.node_id == *id))
    {
        return Some(format!("it lacks the removal of node-{}", node_id.0));
    }
    let key_epochs = Vec::from_iter(secrets.relay_keys.iter().map(|key| key.key_epoch));
    // A node gains and loses a key only after the directory has.
    let node = status.nodes.iter().find(|node| {
        node.key_epochs.iter().max() > key_epochs.iter().max()
            || node.key_epochs.iter().min() > key_epochs.iter().min()
    });
    node.map(|node| {
        format!(
            "it has key_epochs={key_epochs:?}, and the running node-{} has {:?}",
            node.member.node_id.0, node.key_epochs
        )
    })
}

fn find_gateway_change(
    layout: &Layout,
    secrets: &SharedSecrets,
    status: &ClusterStatus,
) -> Option<String> {
    let summary = &layout.summary;
    let digests = Vec::from_iter(
        secrets
            .access_tokens
            .iter()
            .map(AccessToken::compute_digest),
    );
    let is_known =
        |digest| digests.contains(digest) || summary.revoked_token_digests.contains(digest);
    let key_epoch = secrets.announced_key_epoch;
    status.gateways.iter().find_map(|gateway| {
        let report = &gateway.report;
        let is_accepted = |digest: Option<&String>| {
            digest.is_some_and(|digest| report.token_digests.contains(digest))
        };
        let change = if report.gateway_id >= summary.get_next_gateway_id() {
            "is not in its list".to_owned()
        } else if report.key_epoch > key_epoch {
            format!("announces key_epoch={}, not {key_epoch}", report.key_epoch)
        } else if !report.token_digests.last().is_some_and(is_known) {
            "accepts an access token that it lacks".to_owned()
        } else if is_accepted(digests.last()) && !is_accepted(digests.first()) {
            "has revoked one of its access tokens".to_owned()
        } else {
            return None;
        };
        Some(format!(
            "the running gateway-{} {change}",
            report.gateway_id
        ))
    })
}
