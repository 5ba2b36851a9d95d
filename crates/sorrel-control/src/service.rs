//! Answers the requests on accepted control links.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sorrel_net::link::{Link, LinkSender};
use sorrel_net::{RELEASE_VERSION, Role};
use sorrel_wire::codec;
use sorrel_wire::discovery::{GatewayQuery, NodeListAnswer, NodeListQuery};
use tokio::time::timeout;

use super::ControlPlane;
use super::client::{IDLE_TIMEOUT, SEND_QUEUE_BYTES, list_targets};
use super::protocol::{Outcomes, Refusal, Report, Request, Response};
use super::raft::{MemberId, RaftRequest, WriteCounts, handle_raft_request};
use sorrel_relay::map::{MapChange, MapVersion, NodeState};

/// Bounds what a node stores for one gateway. It allows over 200 access tokens.
const MAX_GATEWAY_QUERY_BYTES: usize = 4096;

impl ControlPlane {
    /// Returns when the link ends, stays idle or carries a malformed request.
    pub async fn serve_link(&self, link: Link) {
        let role = link.get_peer_role();
        let (mut reader, sender) = link.split(SEND_QUEUE_BYTES);
        // Longer than the client's timeout, so that a request never races with the close.
        while let Ok(Ok(message)) = timeout(IDLE_TIMEOUT * 2, reader.read_message()).await {
            if self.answer_message(role, &message, &sender).await.is_none() {
                break;
            }
        }
    }

    async fn answer_message(&self, role: Role, message: &[u8], sender: &LinkSender) -> Option<()> {
        if role == Role::Gateway {
            let message = (message.len() <= MAX_GATEWAY_QUERY_BYTES).then_some(message)?;
            let GatewayQuery {
                node_list,
                report,
                load,
            } = codec::decode(message).ok()?;
            if report.key_epoch > self.get_newest_key_epoch() {
                self.later_key_announced.notify_one();
            }
            let (key, now) = (
                (report.gateway_id, report.process_nonce),
                tokio::time::Instant::now(),
            );
            let mean_count = (self.lock_activity().gateway_loads).record_load(key, load, now);
            let has_silent_gateway =
                (self.lock_activity().gateway_loads).has_silent_gateway(load.max_age_s, now);
            self.lock_activity().record_gateway(report);
            let answer = self.build_node_list(node_list, mean_count, has_silent_gateway);
            return sender.send_frame(&answer).await.ok();
        }
        let request = codec::decode(message).ok()?;
        let response = match is_allowed(role, &request) {
            true => self.handle_request(request).await,
            false => Err(Refusal::Forbidden),
        };
        sender.send_frame(&response).await.ok()
    }

    fn build_node_list(
        &self,
        query: NodeListQuery,
        mean_connection_count: Option<u32>,
        has_silent_gateway: bool,
    ) -> NodeListAnswer {
        let (map, topology) = self.core.get_map_and_topology();
        let node_ids = topology.list_gateway_nodes(query.gateway_index);
        let nodes = list_targets(&map, node_ids.iter().copied());
        let is_known = NodeListQuery::from_nodes(query.gateway_index, &nodes) == query;
        NodeListAnswer {
            map_version: map.find_group().map(|_| map.get_version().0),
            nodes: (!is_known).then_some(nodes),
            mean_connection_count,
            has_silent_gateway,
            removed_node_ids: self.added_nodes.list_removed_ids(),
            revoked_token_digests: (!self.is_record_outdated())
                .then(|| self.directory_record.list_revoked_token_digests()),
        }
    }

    async fn handle_request(&self, request: Request) -> Result<Response, Refusal> {
        match request {
            Request::GetReport { known_version } => {
                return Ok(Response::Report(self.build_report(known_version).await?));
            }
            Request::MergeRecord(record) => {
                let record = self.directory_record.merge_record(*record).await?;
                return Ok(Response::Record(Box::new(record)));
            }
            Request::Propose(changes) => {
                return Ok(Response::Outcomes(self.commit_proposals(changes).await?));
            }
            Request::QueueProposals(_) | Request::TakeProposals => {
                return self
                    .answer_queue_request(&request)
                    .ok_or(Refusal::Unavailable);
            }
            Request::Raft {
                target,
                write_counts,
                request,
            } => return self.answer_member(target, &write_counts, *request).await,
            Request::ReportSilence | Request::ReportFullness => {
                self.find_leader().ok_or(Refusal::NotLeader)?;
                self.hints.lock().expect("not poisoned").request_survey();
            }
            Request::Invite(admission) if admission.member_id.node_id == self.node_id => {
                self.admit_member(admission).await?;
            }
            Request::Invite(_) => return Err(Refusal::WrongMember),
            Request::Dissolve(member_id, group_id) => {
                let result = self.discard_member(member_id, Some(group_id)).await;
                result.map_err(|_| Refusal::Unavailable)?;
            }
            Request::DeclareNotRestored => {
                tracing::warn!("an operator has declared that this disk was not restored");
                self.is_disk_trusted.store(true, Ordering::SeqCst);
                self.core.declare_not_restored().await;
            }
            Request::Recover(recovery) => self.form_group(Some(&recovery)).await?,
        }
        Ok(Response::Done)
    }

    /// Commits `changes`, unless they drain too many nodes. That check is not part of the state machine,
    /// whose results for a stored log must not change.
    pub(super) async fn commit_proposals(
        &self,
        changes: Vec<MapChange>,
    ) -> Result<Outcomes, Refusal> {
        let leader = self.find_leader().ok_or(Refusal::NotLeader)?;
        (self.hints.lock().expect("not poisoned")).record_proposals(&changes);
        let drained_ids = changes.iter().filter_map(|change| match *change {
            MapChange::SetNodeState {
                node_id,
                state: NodeState::Draining,
            } => Some(node_id),
            _ => None,
        });
        let drained_ids: BTreeSet<_> = drained_ids.collect();
        if drained_ids.is_empty() {
            return self.commit_current_changes(&leader, changes).await;
        }
        let _guard = self.drain_lock.lock().await;
        // This applies any drain that a timeout or an earlier leader has left in the log.
        leader.commit_changes(&self.core, Vec::new()).await?;
        let map = leader.find_map().ok_or(Refusal::NotLeader)?;
        match map.check_drain(&drained_ids) {
            Ok(()) => self.commit_current_changes(&leader, changes).await,
            Err(error) => Ok(vec![Err(error); changes.len()]),
        }
    }

    async fn build_report(&self, known_version: MapVersion) -> Result<Box<Report>, Refusal> {
        // The member is read first: if it is gone, the map includes everything that it applied.
        let member = self.find_member().map(|member| member.build_report());
        let (mut status, map) = self.core.query_status().await.ok_or(Refusal::Unavailable)?;
        // The node that starts a group must hear from these too.
        let unknown_nodes = self.added_nodes.list_unknown_nodes(&map).into_iter();
        (status.silent_peers).extend(unknown_nodes.map(|node| (node.node_id, Duration::ZERO)));
        let list_origin = self.added_nodes.update_origin(&status, &map).await;
        let activity = self.lock_activity();
        Ok(Box::new(Report {
            version: RELEASE_VERSION.to_owned(),
            is_writable: self.is_writable() && !status.is_disk_stalled,
            recent_writes: activity.count_recent_writes(&status.counters),
            key_use: activity.count_key_use(),
            is_paused: self.is_paused(),
            list_origin,
            gateways: activity.list_gateways(),
            status,
            member,
            key_epochs: self.key_epochs.clone(),
            map_received_at: self.core.find_arrival_time(map.get_version()),
            map: (map.get_version() > known_version).then_some(map),
        }))
    }

    async fn answer_member(
        &self,
        target: MemberId,
        write_counts: &WriteCounts,
        request: RaftRequest,
    ) -> Result<Response, Refusal> {
        let member = self
            .find_member()
            .filter(|member| member.get_id() == target);
        let member = member.ok_or(Refusal::WrongMember)?;
        let store = member.get_store();
        store.merge_write_counts(write_counts);
        let raft = member.find_raft().filter(|_| !store.is_rolled_back());
        let response = handle_raft_request(raft.ok_or(Refusal::Unavailable)?, request).await;
        let response = Box::new(response.ok_or(Refusal::Unavailable)?);
        Ok(Response::Raft(store.get_write_counts(), response))
    }
}

fn is_allowed(role: Role, request: &Request) -> bool {
    match (role, request) {
        (Role::Gateway | Role::Notifier, _) => false,
        (Role::Node(node_id), Request::Propose(changes) | Request::QueueProposals(changes)) => {
            changes.iter().all(|change| match change {
                MapChange::AddNode(member) => member.node_id == node_id,
                MapChange::SetIncarnation { node_id: id, .. }
                | MapChange::FinishJoin { node_id: id, .. }
                | MapChange::FinishCopy { to: id, .. }
                | MapChange::CancelMove { to: id, .. } => *id == node_id,
                MapChange::RecordLosses
                | MapChange::RenumberLosses { .. }
                | MapChange::RecordDamage { .. } => true,
                _ => false,
            })
        }
        (Role::Node(_), Request::MergeRecord(record)) => **record == Default::default(),
        (Role::Node(_), request) => {
            !matches!(request, Request::Recover(_) | Request::DeclareNotRestored)
        }
        (Role::Operator, request) => matches!(
            request,
            Request::GetReport { .. }
                | Request::MergeRecord(_)
                | Request::Propose(_)
                | Request::Recover(_)
                | Request::DeclareNotRestored
        ),
    }
}
