//! A replica's side of an [offer](super::retention): it pulls the shard from a former holder.
//!
//! An offer is a quorum read of the whole shard by a node that does not hold it, which no pull sends.
//! The answer `Equal` says that this replica durably has every offered cell, or its tombstone.

use std::collections::BTreeMap;

use sorrel_store::{LogPosition, ShardId};
use sorrel_wire::frame::NodeId;

use super::anti_entropy::build_shard_query;
use super::context::Context;
use super::sync::{PullOutcome, PullResult, Pulls, Purpose};
use crate::map::Epoch;
use crate::message::{PeerMessage, SyncAnswer, SyncQuery, SyncRequest, SyncResponse};

const MAX_PULL_COUNT: usize = 4;

#[derive(Default)]
pub struct Handoffs {
    pull_count: usize,
    handoffs: BTreeMap<(ShardId, NodeId), Handoff>,
}

enum Handoff {
    Pulling,
    /// It is durable at this position.
    Complete(Epoch, LogPosition),
}

impl Handoffs {
    /// Returns false, and does nothing, unless `request` is an offer. Offers repeat, so one that
    /// cannot start a pull now is rejected.
    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        pulls: &mut Pulls,
        node_id: NodeId,
        request: &SyncRequest,
    ) -> bool {
        let (shard, layout) = (request.shard, context.map.get_layout());
        let is_offer = request.is_quorum_read
            && layout.check_shard(shard).is_ok()
            && matches!(request.query, SyncQuery::Mailboxes(range, _) if range == layout.get_range(shard))
            && !context.map.get_shard(shard).is_holder(node_id)
            && context.map.get_shard(shard).epoch == request.epoch;
        if !is_offer {
            return false;
        }
        let is_ready = (context.map.get_shard(shard).replicas).contains(&context.get_node_id())
            && context.is_registered()
            && context.witnesses.is_start_confirmed()
            && !context.is_suspended(shard);
        let mut answer = SyncAnswer::Rejected;
        match self.handoffs.get(&(shard, node_id)) {
            _ if !is_ready => {}
            Some(Handoff::Pulling) => {}
            Some(&Handoff::Complete(epoch, position))
                if epoch == request.epoch && position > context.durable_position => {}
            Some(&Handoff::Complete(epoch, _)) if epoch == request.epoch => {
                self.handoffs.remove(&(shard, node_id));
                answer = SyncAnswer::Equal;
            }
            _ if self.pull_count < MAX_PULL_COUNT => {
                self.pull_count += 1;
                self.handoffs.insert((shard, node_id), Handoff::Pulling);
                let query = build_shard_query(context, shard);
                pulls.start_pull(context, Purpose::Handoff, node_id, shard, query);
            }
            _ => {}
        }
        let response = SyncResponse {
            request_id: request.request_id,
            answer,
            mailbox: None,
        };
        context.send_message(node_id, PeerMessage::SyncResponse(response.into()));
        true
    }

    pub fn handle_outcome(&mut self, context: &mut Context, outcome: &PullOutcome) {
        self.pull_count -= 1;
        let key = (outcome.shard, outcome.peer_id);
        if self.handoffs.remove(&key).is_some() && outcome.result == PullResult::Complete {
            let position = context.store.get_applied_position();
            self.handoffs
                .insert(key, Handoff::Complete(outcome.epoch, position));
            context.store.request_sync();
        }
    }

    /// Forgets what was pulled into `shard`, because damage may have taken part of it.
    pub fn restart_handoffs(&mut self, shard: ShardId) {
        self.handoffs.retain(|(other, _), _| *other != shard);
    }
}
