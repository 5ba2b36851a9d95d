//! Steps of pulls that wait for a later flush, because this one has used its budget for them. To the
//! protocol, the network has delayed them.

use std::collections::VecDeque;

use sorrel_wire::frame::NodeId;

use super::Pulls;
use crate::message::{PeerMessage, SyncAnswer, SyncQuery};
use crate::node::context::Context;

/// Beyond this many steps in a queue, further ones are dropped, as a full link drops them.
const MAX_STEP_COUNT: usize = 1 << 15;

#[derive(Default)]
pub struct PostponedSteps {
    /// Those of quorum reads, for which devices may be waiting, and then the others.
    queues: [VecDeque<(NodeId, PeerMessage)>; 2],
    /// The queue that had the last turn.
    last_index: usize,
}

impl PostponedSteps {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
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
        let is_quorum_read = match &message {
            PeerMessage::SyncRequest(request) if !matches!(request.query, SyncQuery::Page(_)) => {
                request.is_quorum_read
            }
            PeerMessage::SyncResponse(response)
                if !matches!(response.answer, SyncAnswer::Page(_) | SyncAnswer::Equal) =>
            {
                pulls.is_quorum_read(response.request_id)
            }
            _ => return Some(message),
        };
        let queue = &mut self.queues[usize::from(!is_quorum_read)];
        if queue.is_empty() && context.scheduler.can_sync() {
            return Some(message);
        }
        if queue.len() < MAX_STEP_COUNT {
            queue.push_back((node_id, message));
        }
        None
    }

    /// Returns the next step, if the budget allows one. The queues take turns.
    pub fn poll_step(&mut self, context: &Context) -> Option<(NodeId, PeerMessage)> {
        if !self.queues[1 - self.last_index].is_empty() {
            self.last_index = 1 - self.last_index;
        }
        self.queues[self.last_index].pop_front_if(|_| context.scheduler.can_sync())
    }

    pub fn drop_steps(&mut self, node_id: NodeId) {
        for queue in &mut self.queues {
            queue.retain(|(sender_id, _)| *sender_id != node_id);
        }
    }
}
