//! The status of a cluster as text for an operator.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use super::{ClusterStatus, GatewayStatus, MemberStatus};
use sorrel_net::link::PeerTrust;
use sorrel_relay::map::NodeState;
use sorrel_relay::message::SpaceLevel;
use sorrel_relay::{MemberConfig, NodeStatus, RecentLatencies};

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
        for problem in &self.problems {
            write!(formatter, "\nproblem: {problem}")?;
        }
        let versions = self.nodes.iter().filter_map(|node| node.version.as_ref());
        write_versions(formatter, "nodes", versions)?;
        let versions = self.gateways.iter().map(|gateway| &gateway.report.version);
        write_versions(formatter, "gateways", versions)?;
        if let Some(spread) = self.map_spread.filter(|_| self.pod_count > 1) {
            write!(
                formatter,
                "\n{} nodes in {} pods, the fullest with {:.2} times the mean number of shards",
                self.nodes.len(),
                self.pod_count,
                self.max_shard_ratio,
            )?;
            let (version, node_count) = (spread.version.0, spread.node_count);
            write!(
                formatter,
                "\nmap version {version} reached {node_count} nodes"
            )?;
            // Nodes that have started with this map have no arrival time.
            if spread.duration_ms > 0 {
                write!(formatter, " in {} ms", spread.duration_ms)?;
            }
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
        match self.gateways.len() {
            0..=MAX_LISTED_COUNT => {
                (self.gateways.iter()).try_for_each(|gateway| write!(formatter, "\n{gateway}"))?
            }
            gateway_count => omitted_count += gateway_count,
        }
        match omitted_count {
            0 => Ok(()),
            _ => write!(
                formatter,
                "\n{omitted_count} more processes; --json lists all"
            ),
        }
    }
}

impl fmt::Display for GatewayStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "gateway {}: version {}, key epoch {}, {} access tokens, reported {} s ago",
            self.report.gateway_id,
            self.report.version.escape_debug(),
            self.report.key_epoch,
            self.report.token_digests.len(),
            self.report_age_ms / 1000,
        )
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
            let state = match self.trust {
                Some(PeerTrust::OtherVersion) => "runs another release",
                _ if self.is_lost => "lost",
                _ => "unreachable",
            };
            return write!(formatter, ": {state}");
        };
        write!(
            formatter,
            ": {:?}, version {}, {} of {} shards caught up, {} incoming, {} cells, {}% full",
            self.state,
            self.version.as_deref().unwrap_or_default().escape_debug(),
            status.synced_shard_count,
            status.shard_count,
            status.incoming_shard_count,
            status.cell_count,
            status.used_percent,
        )?;
        match status
            .shard_count
            .saturating_sub(status.serving_shard_count)
        {
            0 => {}
            count => write!(formatter, ", {count} shards without a majority")?,
        }
        if self.is_lost {
            write!(formatter, ", declared lost")?;
        }
        (self.control_role.iter()).try_for_each(|role| write!(formatter, ", control {role:?}"))?;
        write_latencies(formatter, &status.latencies)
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

/// Writes nothing for a node that has had no writes recently.
fn write_latencies(formatter: &mut fmt::Formatter<'_>, latencies: &RecentLatencies) -> fmt::Result {
    if latencies.fsync_p99_us.or(latencies.quorum_p99_us).is_none() {
        return Ok(());
    }
    let slowest_vote = latencies.vote_p99_us.iter().max_by_key(|(_, us)| us);
    let vote_name = slowest_vote.map(|(node_id, _)| format!("vote of node {}", node_id.0));
    let mut separator = "; p99:";
    for (name, bound_us) in [
        ("fsync", latencies.fsync_p99_us),
        ("read", latencies.read_p99_us),
        ("round", latencies.round_p99_us),
        ("quorum", latencies.quorum_p99_us),
        (
            &vote_name.unwrap_or_default(),
            slowest_vote.map(|(_, us)| *us),
        ),
    ] {
        match bound_us {
            None => continue,
            Some(u32::MAX) => write!(formatter, "{separator} {name} above 2s")?,
            Some(us) => write!(
                formatter,
                "{separator} {name} {:?}",
                Duration::from_micros(us.into())
            )?,
        }
        separator = ",";
    }
    Ok(())
}

fn write_versions<'status>(
    formatter: &mut fmt::Formatter<'_>,
    kind: &str,
    versions: impl Iterator<Item = &'status String>,
) -> fmt::Result {
    let mut counts = BTreeMap::<_, usize>::new();
    for version in versions {
        *counts.entry(version).or_default() += 1;
    }
    counts.iter().try_for_each(|(version, count)| {
        write!(
            formatter,
            "\n{count} {kind} run version {}",
            version.escape_debug()
        )
    })
}
