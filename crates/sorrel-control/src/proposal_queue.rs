//! Carries the proposals of a node that cannot dial the leader. The node leaves them with the other
//! voters, and the leader fetches them, because Raft guarantees only the leader's own dials.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use sorrel_relay::map::MapChange;
use tokio::time::{Instant, sleep};

use super::ControlPlane;
use super::client::{QUERY_TIMEOUT, list_targets};
use super::protocol::{Request, Response};

const FETCH_INTERVAL: Duration = Duration::from_secs(1);

/// Nodes repeat their proposals, so an older batch is dropped rather than committed late.
const BATCH_LIFETIME: Duration = Duration::from_secs(5);

/// Further batches are dropped.
const MAX_BATCH_COUNT: usize = 256;

/// The batches that wait for the leader, oldest first. An empty one asks for a survey.
#[derive(Default)]
pub struct ProposalQueue {
    batches: VecDeque<(Instant, Vec<MapChange>)>,
}

impl ProposalQueue {
    pub fn push_batch(&mut self, changes: Vec<MapChange>) {
        self.drop_expired_batches();
        if self.batches.len() < MAX_BATCH_COUNT {
            self.batches.push_back((Instant::now(), changes));
        }
    }

    pub fn take_batches(&mut self) -> Vec<Vec<MapChange>> {
        self.drop_expired_batches();
        (self.batches.drain(..).map(|(_, changes)| changes)).collect()
    }

    fn drop_expired_batches(&mut self) {
        (self.batches).retain(|(queued_at, _)| queued_at.elapsed() < BATCH_LIFETIME);
    }
}

impl ControlPlane {
    /// Leaves `changes` with every voter that answers. A repeated change is rejected or harmless.
    pub(super) async fn queue_at_voters(&self, changes: Vec<MapChange>) {
        self.call_voters(&Request::QueueProposals(changes)).await;
    }

    /// While this node leads, commits what the voters have queued.
    pub(super) async fn fetch_queued_proposals(&self) -> Infallible {
        loop {
            self.wait_for_tick().await;
            if self.find_leader().is_none() {
                continue;
            }
            for response in self.call_voters(&Request::TakeProposals).await {
                if let Response::Proposals(batches) = response
                    && !batches.is_empty()
                {
                    self.hints.lock().expect("not poisoned").request_survey();
                    let changes = batches.concat();
                    if !changes.is_empty() {
                        // The nodes repeat what fails.
                        let _ = self.commit_proposals(changes).await;
                    }
                }
            }
            sleep(FETCH_INTERVAL).await;
        }
    }

    async fn call_voters(&self, request: &Request) -> Vec<Response> {
        let map = self.core.get_map();
        let targets = list_targets(&map, map.list_group_voters());
        let calls = targets.iter().map(|(node_id, address)| async {
            match *node_id == self.node_id {
                true => self.answer_queue_request(request),
                false => (self
                    .client
                    .call_node((*node_id, address), request, QUERY_TIMEOUT)
                    .await)
                    .ok(),
            }
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Returns `None` for a request that does not concern the queue.
    pub(super) fn answer_queue_request(&self, request: &Request) -> Option<Response> {
        let mut queue = self.proposal_queue.lock().expect("not poisoned");
        match request {
            Request::QueueProposals(changes) => {
                queue.push_batch(changes.clone());
                Some(Response::Done)
            }
            Request::TakeProposals => Some(Response::Proposals(queue.take_batches())),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn returns_each_batch_once_unless_it_has_expired_or_exceeds_the_limit() {
        let mut queue = ProposalQueue::default();
        queue.push_batch(vec![MapChange::SetVoters([].into())]);
        sleep(BATCH_LIFETIME).await;
        (0..=MAX_BATCH_COUNT).for_each(|_| queue.push_batch(Vec::new()));

        assert_eq!(queue.take_batches(), vec![Vec::new(); MAX_BATCH_COUNT]);
        assert!(queue.take_batches().is_empty());
    }
}
