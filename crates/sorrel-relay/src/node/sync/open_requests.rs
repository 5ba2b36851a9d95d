//! The requests of pulls that have no handled answer, and how a lost one is told from a slow one.
//!
//! No timeout repeats a request, because the peer would execute both. Instead a
//! [check](PeerMessage::RequestCheck) follows the late ones on their link, and the peer names those that it
//! does not have (`journal/decisions/request-checks.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use sorrel_wire::frame::NodeId;

use super::peer_windows::WindowId;
use crate::message::{PeerMessage, RequestCheck, RequestId, SyncQuery, SyncRequest};
use crate::node::context::Context;
use crate::node::interface::QueueStatus;

/// A request is late after this time, which doubles with each of its losses.
const CHECK_DELAY: Duration = Duration::from_secs(1);

/// The same for a page, which always waits for the peer's disk.
const PAGE_CHECK_DELAY: Duration = Duration::from_secs(3);

/// A peer that is not live gets this long to answer a check.
const SILENT_PEER_TIMEOUT: Duration = Duration::from_secs(2);

/// A live one gets this long, because the check waits behind the backlog of its link.
const LIVE_PEER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct OpenRequests {
    requests: BTreeMap<RequestId, OpenRequest>,
    /// For the peers with a late request.
    checks: BTreeMap<NodeId, CheckState>,
}

pub struct OpenRequest {
    pub pull_id: RequestId,
    pub peer_id: NodeId,
    pub request: SyncRequest,
    pub window_id: Option<WindowId>,
    /// The time of its last transmission.
    pub sent_at: Duration,
    /// Only the checks with a higher ID have followed that transmission.
    pub last_earlier_id: RequestId,
    pub loss_count: u32,
    /// Set while the answer waits on this node.
    pub answered_at: Option<Duration>,
}

#[derive(Default)]
struct CheckState {
    next_check_at: Duration,
    unanswered_since: Option<Duration>,
}

impl OpenRequests {
    pub fn insert(&mut self, request: OpenRequest) {
        self.requests.insert(request.request.request_id, request);
    }

    pub fn remove(&mut self, request_id: RequestId) -> Option<OpenRequest> {
        self.requests.remove(&request_id)
    }

    pub fn get_mut(&mut self, request_id: RequestId) -> Option<&mut OpenRequest> {
        self.requests.get_mut(&request_id)
    }

    pub fn iterate_requests(&self) -> impl Iterator<Item = &OpenRequest> {
        self.requests.values()
    }

    /// Removes the requests to `peer_id`, which will never be answered.
    pub fn remove_peer(&mut self, peer_id: NodeId) -> Vec<OpenRequest> {
        self.checks.remove(&peer_id);
        let requests = (self.requests).extract_if(.., |_, request| request.peer_id == peer_id);
        requests.map(|(_, request)| request).collect()
    }

    /// Sends the checks that are due. Removes and returns the late requests that match `is_obsolete`.
    pub fn send_checks(
        &mut self,
        context: &mut Context,
        is_obsolete: impl Fn(&OpenRequest) -> bool,
    ) -> Vec<OpenRequest> {
        let (now, mut late_ids) = (context.now, BTreeMap::<_, Vec<_>>::new());
        for (request_id, request) in self.requests.iter().filter(|(_, r)| r.is_late(now)) {
            (late_ids.entry(request.peer_id).or_default()).push(*request_id);
        }
        (self.checks).retain(|peer_id, _| late_ids.contains_key(peer_id));
        let mut cancelled = Vec::new();
        for (peer_id, request_ids) in late_ids {
            let state = self.checks.entry(peer_id).or_default();
            if now < state.next_check_at {
                continue;
            }
            let unanswered_since = *state.unanswered_since.get_or_insert(now);
            state.next_check_at = now + CHECK_DELAY.max((now - unanswered_since) / 2);
            let (cancelled_ids, late_ids): (Vec<_>, _) =
                (request_ids.into_iter()).partition(|id| is_obsolete(&self.requests[id]));
            cancelled.extend((cancelled_ids.iter()).filter_map(|id| self.requests.remove(id)));
            let check = RequestCheck {
                check_id: context.allocate_request_id(),
                late_ids,
                cancelled_ids,
            };
            context.send_message(peer_id, PeerMessage::RequestCheck(check.into()));
        }
        cancelled
    }

    pub fn record_check_answer(&mut self, peer_id: NodeId) {
        if let Some(state) = self.checks.get_mut(&peer_id) {
            state.unanswered_since = None;
        }
    }

    /// Returns the peers that have answered no check in time.
    pub fn list_unresponsive_peers(&self, context: &Context) -> Vec<NodeId> {
        let is_unresponsive = |(peer_id, state): &(&NodeId, &CheckState)| {
            let timeout = match context.peers.is_live(**peer_id) {
                true => LIVE_PEER_TIMEOUT,
                false => SILENT_PEER_TIMEOUT,
            };
            (state.unanswered_since).is_some_and(|since| context.now >= since + timeout)
        };
        let checks = self.checks.iter().filter(is_unresponsive);
        checks.map(|(peer_id, _)| *peer_id).collect()
    }

    pub fn get_status(&self, now: Duration) -> QueueStatus {
        let oldest = self.requests.values().next();
        QueueStatus {
            length: self.requests.len(),
            max_age: oldest.map_or(Duration::ZERO, |request| now - request.sent_at),
        }
    }
}

impl OpenRequest {
    /// Sends the request, and returns whether the link is open.
    pub fn send_message(&mut self, context: &mut Context) -> bool {
        (self.sent_at, self.last_earlier_id) = (context.now, context.last_request_id);
        let message = PeerMessage::SyncRequest(self.request.clone().into());
        context.send_message(self.peer_id, message)
    }

    fn is_late(&self, now: Duration) -> bool {
        let delay = match self.request.query {
            SyncQuery::Page(_) => PAGE_CHECK_DELAY,
            _ => CHECK_DELAY * (1 << self.loss_count),
        };
        self.answered_at.is_none() && now >= self.sent_at + delay
    }
}
