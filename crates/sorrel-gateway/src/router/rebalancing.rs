//! Moves subscriptions back to a node that has returned.
//!
//! A subscription is *displaced* if it opened while its *home*, the node that it came from or would
//! have gone to, was absent. Only those move, and each only once. Evening out the nodes' counts
//! instead would never end, because a gateway cannot tell which nodes are able to serve a mailbox.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use sorrel_wire::frame::{DownstreamBody, DownstreamFrame, Failure, GatewayFrame, NodeId, Tag};

use super::{ConnectionId, LINK_TAG_BITS, Router};
use crate::failure_detector::TICK_INTERVAL;

/// The displaced subscriptions of one home node.
#[derive(Default)]
pub(super) struct Displaced {
    /// Each with the `ready_duration` at which it moves.
    entries: BTreeSet<(Duration, Tag)>,
    /// The total time in which the node could have taken more load. An absence only pauses it,
    /// because the false alarms of a busy machine would reset it again and again.
    ready_duration: Duration,
}

/// Where and when a displaced subscription moves.
#[derive(Clone, Copy)]
pub(super) struct Displacement {
    pub home_id: NodeId,
    due_duration: Duration,
}

impl Displaced {
    /// Tags are random, so the moves spread evenly over the second `period`.
    pub fn add_subscription(
        &mut self,
        home_id: NodeId,
        tag: Tag,
        period: Duration,
    ) -> Displacement {
        let offset = period.mul_f64(tag.0 as f64 / (1_u64 << LINK_TAG_BITS) as f64);
        let due_duration = self
            .ready_duration
            .saturating_add(period)
            .saturating_add(offset);
        self.entries.insert((due_duration, tag));
        Displacement {
            home_id,
            due_duration,
        }
    }

    pub fn remove_subscription(&mut self, tag: Tag, displacement: Displacement) {
        self.entries.remove(&(displacement.due_duration, tag));
    }

    /// Accounts for one tick in which the node is ready, and returns the subscriptions that are due.
    pub fn handle_tick(&mut self) -> impl Iterator<Item = Tag> {
        self.ready_duration += TICK_INTERVAL;
        let due = (self.entries).extract_if(..(self.ready_duration, Tag(0)), |_| true);
        due.map(|(_, tag)| tag)
    }
}

impl Router {
    /// Ends the displaced subscriptions that are due, so that their devices subscribe again.
    pub(super) fn rebalance_subscriptions(&mut self, now: Instant) {
        // Each costs a majority read, which overloaded nodes cannot spare.
        if self.is_overloaded() {
            return;
        }
        for (home_id, tag) in self.nodes.take_due_subscriptions() {
            self.metrics.rebalanced_subscriptions.inc();
            let id = self.request_resubscription(tag, now);
            self.connections.get_mut(id).next_home_id = Some(home_id);
        }
    }

    /// Ends a subscription so that its device subscribes again, and returns the connection.
    pub(super) fn request_resubscription(&mut self, tag: Tag, now: Instant) -> ConnectionId {
        let origin = self.cancel_subscription(tag).origin;
        // Nothing has failed, so `failures_total` does not count it.
        let frame = GatewayFrame::Forward(DownstreamFrame {
            tag: origin.device_tag,
            body: DownstreamBody::Failure(Failure::Unavailable),
        });
        self.connections
            .send_frame(origin.connection_id, &frame, now);
        origin.connection_id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_for_one_period_and_spreads_the_moves_over_the_next() {
        let mut displaced = Displaced::default();
        for index in 0..64 {
            let tag = Tag((2 * index + 1) << (LINK_TAG_BITS - 7));
            displaced.add_subscription(NodeId(0), tag, 4 * TICK_INTERVAL);
        }
        let counts = [(); 9].map(|()| displaced.handle_tick().count());
        assert_eq!(counts, [0, 0, 0, 0, 16, 16, 16, 16, 0]);
    }
}
