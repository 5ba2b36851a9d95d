//! Tells a peer which of its late requests are lost, and drops those that it has cancelled.

use std::collections::BTreeSet;

use sorrel_wire::frame::NodeId;

use super::Components;
use crate::message::{PeerMessage, RequestCheck, RequestId, SyncAnswer};
use crate::node::context::Context;
use crate::node::sync::send_answer;

impl Components {
    /// A request that waits for a hung disk is rejected, so that its pull moves to another peer. One that
    /// waits for a generation counts as lost, since its repetition only replaces it.
    pub(super) fn answer_check(
        &mut self,
        context: &mut Context,
        node_id: NodeId,
        check: RequestCheck,
    ) {
        let cancelled_ids = BTreeSet::from_iter(check.cancelled_ids);
        context.counters.cancelled_steps +=
            (self.postponed_steps).cancel_requests(node_id, &cancelled_ids);

        let mut lost_ids = BTreeSet::from_iter(check.late_ids);
        let queued_messages = self.postponed_steps.list_messages(node_id);
        for request_id in queued_messages.filter_map(find_request_id) {
            lost_ids.remove(&request_id);
        }
        let parked_messages = context.cold_reads.list_messages(node_id);
        let deferred_ids = (context.deferred.iter()).filter_map(|entry| match entry {
            (_, id, PeerMessage::SyncResponse(response)) if *id == node_id => {
                Some(response.request_id)
            }
            _ => None,
        });
        let disk_bound_ids: Vec<_> = (parked_messages.filter_map(find_request_id))
            .chain(deferred_ids)
            .chain(self.exports.list_request_ids(node_id))
            .filter(|request_id| lost_ids.remove(request_id))
            .collect();
        if context.lag.is_store_stalled() || self.exports.is_stalled(context.now) {
            for request_id in disk_bound_ids {
                send_answer(context, node_id, request_id, SyncAnswer::Rejected);
            }
        }
        let message = PeerMessage::LostRequests(check.check_id, Vec::from_iter(lost_ids));
        context.send_message(node_id, message);
    }
}

fn find_request_id(message: &PeerMessage) -> Option<RequestId> {
    match message {
        PeerMessage::SyncRequest(request) => Some(request.request_id),
        _ => None,
    }
}
