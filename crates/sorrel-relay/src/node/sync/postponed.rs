//! Steps of pulls that wait for a later flush, because this one has used its budget for them, or for a
//! later tick, because repair has used its share of a saturated thread. To the protocol, the network has delayed them.
//!
//! The requesters' [windows](super::peer_windows) bound the queues, and no step expires in them.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use sorrel_wire::frame::NodeId;

use super::Pulls;
use super::step_cost::is_bulk_query;
use crate::message::{PeerMessage, RequestId, SyncQuery};
use crate::node::context::Context;
use crate::node::context::scheduler::WeightedScheduler;
use crate::node::interface::QueueStatus;

/// Beyond this many steps in a queue, further ones are dropped, as a full link drops them.
const MAX_STEP_COUNT: usize = 1 << 15;

/// Selects the queue of a step.
#[derive(Clone, Copy)]
pub struct StepClass {
    pub is_urgent: bool,
    pub is_bulk: bool,
}

/// The queues that have steps get equal shares of the cost.
#[derive(Default)]
pub struct PostponedSteps {
    /// Urgent and small, urgent and bulk, and the same for the others.
    queues: [Queue; 4],
    /// The queue of the last step, and the scheduler's total cost before that.
    last_step: Option<(usize, u64)>,
    /// The `spent_cost` of that queue then. A queue saves up no share while it cannot run.
    virtual_time: u64,
}

#[derive(Default)]
struct Queue {
    steps: VecDeque<Step>,
    spent_cost: u64,
}

struct Step {
    node_id: NodeId,
    message: PeerMessage,
    queued_at: Duration,
}

impl PostponedSteps {
    /// Returns whether the next flush would handle a step.
    pub fn has_ready_step(&self, scheduler: &WeightedScheduler) -> bool {
        let mut queues = self.queues.iter().enumerate();
        queues.any(|(index, queue)| {
            !queue.steps.is_empty() && (is_urgent_queue(index) || scheduler.has_sync_credit())
        })
    }

    /// Returns whether a step that has just arrived may run without taking the turn of another.
    pub fn has_budget(&self, scheduler: &WeightedScheduler, is_urgent: bool) -> bool {
        scheduler.can_sync(is_urgent) && !self.has_ready_step(scheduler)
    }

    /// Returns `message` if it should be handled now.
    pub fn admit_message(
        &mut self,
        context: &mut Context,
        pulls: &mut Pulls,
        node_id: NodeId,
        message: PeerMessage,
    ) -> Option<PeerMessage> {
        let class = match &message {
            // The pages of an import must keep their order, and have a window of their own.
            PeerMessage::SyncRequest(request)
                if !matches!(request.query, SyncQuery::Page(_))
                    && !request.query.is_summary_check() =>
            {
                Some(StepClass {
                    is_urgent: request.is_urgent,
                    is_bulk: is_bulk_query(&request.query),
                })
            }
            PeerMessage::SyncResponse(response) => pulls.record_arrival(context.now, response),
            _ => None,
        };
        let Some(class) =
            class.filter(|class| !self.has_budget(&context.scheduler, class.is_urgent))
        else {
            return Some(message);
        };
        let index = 2 * usize::from(!class.is_urgent) + usize::from(class.is_bulk);
        let steps = &mut self.queues[index].steps;
        if steps.len() < MAX_STEP_COUNT {
            steps.push_back(Step {
                node_id,
                message,
                queued_at: context.now,
            });
        } else {
            context.counters.dropped_steps += 1;
            if let PeerMessage::SyncResponse(response) = &message {
                pulls.record_dropped_answer(response.request_id);
            }
        }
        None
    }

    /// Returns the next step, if the budget allows one. Call it again after that step.
    pub fn poll_step(&mut self, scheduler: &WeightedScheduler) -> Option<(NodeId, PeerMessage)> {
        if let Some((index, cost)) = self.last_step.take() {
            self.queues[index].spent_cost += scheduler.get_total_sync_cost() - cost;
        }
        let (index, queue) = (self.queues.iter_mut().enumerate())
            .filter(|(index, queue)| {
                !queue.steps.is_empty() && scheduler.can_sync(is_urgent_queue(*index))
            })
            .min_by_key(|(_, queue)| queue.spent_cost)?;
        queue.spent_cost = queue.spent_cost.max(self.virtual_time);
        self.virtual_time = queue.spent_cost;
        self.last_step = Some((index, scheduler.get_total_sync_cost()));
        let step = queue.steps.pop_front()?;
        Some((step.node_id, step.message))
    }

    /// Returns the waiting messages of `node_id`.
    pub fn list_messages(&self, node_id: NodeId) -> impl Iterator<Item = &PeerMessage> {
        let steps = self.queues.iter().flat_map(|queue| &queue.steps);
        steps.filter_map(move |step| (step.node_id == node_id).then_some(&step.message))
    }

    /// Drops the steps of a link that has ended, and returns their number.
    pub fn drop_steps(&mut self, node_id: NodeId) -> u64 {
        self.remove_steps(|step| step.node_id == node_id)
    }

    /// Drops the requests of `node_id` with `request_ids`, and returns their number.
    pub fn cancel_requests(&mut self, node_id: NodeId, request_ids: &BTreeSet<RequestId>) -> u64 {
        self.remove_steps(|step| {
            step.node_id == node_id
                && matches!(&step.message, PeerMessage::SyncRequest(request)
                    if request_ids.contains(&request.request_id))
        })
    }

    pub fn get_status(&self, now: Duration) -> QueueStatus {
        let first_steps = self.queues.iter().filter_map(|queue| queue.steps.front());
        QueueStatus {
            length: self.queues.iter().map(|queue| queue.steps.len()).sum(),
            max_age: (first_steps.map(|step| now - step.queued_at).max()).unwrap_or_default(),
        }
    }

    fn remove_steps(&mut self, is_obsolete: impl Fn(&Step) -> bool) -> u64 {
        let remove_from_queue = |queue: &mut Queue| {
            let previous_count = queue.steps.len();
            queue.steps.retain(|step| !is_obsolete(step));
            (previous_count - queue.steps.len()) as u64
        };
        self.queues.iter_mut().map(remove_from_queue).sum()
    }
}

fn is_urgent_queue(index: usize) -> bool {
    index < 2
}
