//! Steps of pulls that wait for a later flush, because this one has used its budget for them, or for a
//! later tick, because repair has used its share of a saturated thread. To the protocol, the network has delayed them.

use std::collections::VecDeque;

use sorrel_wire::frame::NodeId;

use super::Pulls;
use crate::message::{PeerMessage, SyncAnswer, SyncQuery};
use crate::node::context::Context;
use crate::node::context::scheduler::WeightedScheduler;

/// Beyond this many steps in a queue, further ones are dropped, as a full link drops them.
const MAX_STEP_COUNT: usize = 1 << 15;

#[derive(Default)]
pub struct PostponedSteps {
    /// The urgent ones, and then the others.
    queues: [VecDeque<(NodeId, PeerMessage)>; 2],
    /// The queue that had the last turn.
    last_index: usize,
}

impl PostponedSteps {
    /// Returns whether the next flush would handle a step.
    pub fn has_ready_step(&self, scheduler: &WeightedScheduler) -> bool {
        !self.queues[0].is_empty() || (!self.queues[1].is_empty() && scheduler.has_sync_credit())
    }

    /// Returns `message` if it should be handled now.
    pub fn admit_message(
        &mut self,
        context: &Context,
        pulls: &Pulls,
        node_id: NodeId,
        message: PeerMessage,
    ) -> Option<PeerMessage> {
        // The pages of an import must keep their order, and have a window of their own.
        let is_urgent = match &message {
            PeerMessage::SyncRequest(request) if !matches!(request.query, SyncQuery::Page(_)) => {
                request.is_urgent
            }
            PeerMessage::SyncResponse(response)
                if !matches!(response.answer, SyncAnswer::Page(_) | SyncAnswer::Equal) =>
            {
                pulls.is_urgent(response.request_id)
            }
            _ => return Some(message),
        };
        let queue = &mut self.queues[usize::from(!is_urgent)];
        if queue.is_empty() && context.scheduler.can_sync(is_urgent) {
            return Some(message);
        }
        if queue.len() < MAX_STEP_COUNT {
            queue.push_back((node_id, message));
        }
        None
    }

    /// Returns the next step, if the budget allows one. The queues take turns.
    pub fn poll_step(&mut self, context: &Context) -> Option<(NodeId, PeerMessage)> {
        let scheduler = &context.scheduler;
        let mut indexes = [1 - self.last_index, self.last_index].into_iter();
        self.last_index = indexes
            .find(|index| !self.queues[*index].is_empty() && scheduler.can_sync(*index == 0))?;
        self.queues[self.last_index].pop_front()
    }

    pub fn drop_steps(&mut self, node_id: NodeId) {
        for queue in &mut self.queues {
            queue.retain(|(sender_id, _)| *sender_id != node_id);
        }
    }
}
