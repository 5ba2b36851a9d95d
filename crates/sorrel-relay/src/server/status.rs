//! The status of a cluster, collected from its nodes over operator links.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use sorrel_net::link::{Link, LinkConnector};
use sorrel_wire::codec;
use sorrel_wire::frame::{NodeId, decode_frames};
use tokio::sync::oneshot;

use super::driver::{Event, Handle};
use crate::map::{ClusterMap, MapVersion, NodeState};
use crate::{MemberConfig, NodeStatus};

const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_QUERIES: usize = 128;
const SEND_QUEUE_BYTES: usize = 1 << 20;

/// The state of a cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ClusterStatus {
    /// Every shard has all its replicas, caught up, and no move is in progress.
    pub healthy: bool,
    /// Live cells, summed over all reachable replicas.
    pub stored_cells: u64,
    /// Shards with a move or a join in progress.
    pub changing_shards: usize,
    /// Every member, in ID order.
    pub nodes: Vec<MemberStatus>,
}

/// The state of one member.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct MemberStatus {
    /// Its ID, address and zone.
    #[serde(flatten)]
    pub member: MemberConfig,
    /// Whether it should hold shards.
    pub state: NodeState,
    /// `None` if it did not answer.
    pub status: Option<NodeStatus>,
}

/// A frame from an operator to a node.
#[derive(Serialize, Deserialize)]
enum OperatorRequest {
    GetStatus { known_version: Option<MapVersion> },
}

/// The answer to `GetStatus`.
#[derive(Serialize, Deserialize)]
struct StatusResponse {
    status: NodeStatus,
    /// Present if it is newer than `known_version`.
    map: Option<Arc<ClusterMap>>,
}

/// Asks `seeds` for the cluster map, then each member for its status. `connector` needs operator
/// credentials. A node that does not answer makes the result unhealthy.
pub async fn query_cluster_status(
    connector: &LinkConnector,
    seeds: &[MemberConfig],
) -> ClusterStatus {
    let mut map: Option<Arc<ClusterMap>> = None;
    let mut members: Vec<_> = (seeds.iter().cloned().map(build_active_member)).collect();
    // The second round asks the members that only the map lists.
    let mut asked_ids = Vec::new();
    for _ in 0..2 {
        let known_version = map.as_ref().map(|map| map.get_version());
        let unasked = members.iter_mut();
        let unasked: Vec<_> = unasked
            .filter(|member| !asked_ids.contains(&member.member.node_id))
            .collect();
        asked_ids.extend(unasked.iter().map(|member| member.member.node_id));
        let queries = unasked.into_iter();
        let queries = queries.map(|member| query_member(connector, member, known_version));
        let maps: Vec<_> = stream::iter(queries.collect::<Vec<_>>())
            .buffer_unordered(MAX_CONCURRENT_QUERIES)
            .collect()
            .await;
        let maps = maps.into_iter().flatten().chain(map);
        map = maps.max_by_key(|map| map.get_version());
        if let Some(map) = &map {
            members = list_members(map, &members);
        }
    }
    summarize_cluster(map.as_deref(), members)
}

pub async fn serve_link(link: Link, handle: Handle) {
    answer_requests(link, handle).await;
}

/// Returns when the link or the node ends.
async fn answer_requests(link: Link, handle: Handle) -> Option<()> {
    let (mut reader, sender) = link.split(SEND_QUEUE_BYTES);
    loop {
        for request in decode_frames(&reader.read_message().await.ok()?) {
            let OperatorRequest::GetStatus { known_version } = request.ok()?;
            let (reply, answer) = oneshot::channel();
            handle.events.send(Event::QueryStatus(reply)).await.ok()?;
            let (status, map) = answer.await.ok()?;
            let map = (Some(map.get_version()) > known_version).then_some(map);
            let response = StatusResponse { status, map };
            sender.send_frame(&response).await.ok()?;
        }
    }
}

/// Fills in `member.status`, and returns the member's map if it is newer than `known_version`.
async fn query_member(
    connector: &LinkConnector,
    member: &mut MemberStatus,
    known_version: Option<MapVersion>,
) -> Option<Arc<ClusterMap>> {
    let query = async {
        let (address, node_id) = (member.member.address.as_str(), member.member.node_id);
        let link = connector.connect(address, node_id).await.ok()?;
        let (mut reader, sender) = link.split(SEND_QUEUE_BYTES);
        let request = OperatorRequest::GetStatus { known_version };
        sender.send_frame(&request).await.ok()?;
        codec::decode::<StatusResponse>(&reader.read_message().await.ok()?).ok()
    };
    let response = tokio::time::timeout(QUERY_TIMEOUT, query).await.ok()??;
    member.status = Some(response.status);
    response.map
}

fn build_active_member(member: MemberConfig) -> MemberStatus {
    MemberStatus {
        member,
        state: NodeState::Active,
        status: None,
    }
}

fn list_members(map: &ClusterMap, answered: &[MemberStatus]) -> Vec<MemberStatus> {
    let members = map.list_nodes().map(|(node_id, node)| MemberStatus {
        member: MemberConfig {
            node_id,
            address: node.address.clone(),
            zone: node.zone.clone(),
        },
        state: node.state,
        status: find_status(answered, node_id).cloned(),
    });
    members.collect()
}

fn find_status(members: &[MemberStatus], node_id: NodeId) -> Option<&NodeStatus> {
    let mut members = members.iter();
    let member = members.find(|member| member.member.node_id == node_id)?;
    member.status.as_ref()
}

fn summarize_cluster(map: Option<&ClusterMap>, nodes: Vec<MemberStatus>) -> ClusterStatus {
    let list_shards = || map.into_iter().flat_map(ClusterMap::list_shards);
    let list_statuses = || nodes.iter().filter_map(|node| node.status.as_ref());
    let changing_shards = list_shards()
        .filter(|(_, entry)| !entry.is_stable())
        .count();
    let replica_count: usize = list_shards().map(|(_, entry)| entry.replicas.len()).sum();
    let synced_count: usize = list_statuses()
        .filter(|status| Some(status.map_version) == map.map(ClusterMap::get_version))
        .map(|status| status.synced_shard_count)
        .sum();
    ClusterStatus {
        healthy: map.is_some() && changing_shards == 0 && synced_count == replica_count,
        stored_cells: list_statuses().map(|status| status.cell_count).sum(),
        changing_shards,
        nodes,
    }
}

impl fmt::Display for ClusterStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let health = if self.healthy { "healthy" } else { "unhealthy" };
        write!(
            formatter,
            "{health}, {} stored cells, {} changing shards",
            self.stored_cells, self.changing_shards
        )?;
        for node in &self.nodes {
            let MemberConfig {
                node_id, address, ..
            } = &node.member;
            write!(formatter, "\nnode {} at {address}: ", node_id.0)?;
            let Some(status) = &node.status else {
                formatter.write_str("unreachable")?;
                continue;
            };
            write!(
                formatter,
                "{:?}, {} of {} shards caught up, {} incoming, {} cells, space {:?}",
                node.state,
                status.synced_shard_count,
                status.shard_count,
                status.incoming_shard_count,
                status.cell_count,
                status.space_level,
            )?;
        }
        Ok(())
    }
}
