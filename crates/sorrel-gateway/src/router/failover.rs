//! Moves the subscriptions of a failed node, over a short period.
//!
//! Each one costs the remaining nodes a cold channel and a majority read. All at once, they would
//! delay the writes that are being rerouted too, and a false alarm would cost as much as a failure.
//! The most recently active go first, because they are the most likely to be owed a push.

use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use sorrel_wire::frame::{NodeId, Tag};

use super::Router;
use super::tag_table::SEGMENT_COUNT;
use crate::failure_detector::{Liveness, TICK_INTERVAL};

/// The period grows with the cluster, because a smaller share of the devices waits for it.
const PERIOD_PER_NODE: Duration = Duration::from_millis(70);
const MAX_PERIOD: Duration = Duration::from_secs(1);

/// A tick searches further segments of the table until it has visited this many subscriptions.
const VISITS_PER_TICK: usize = 8_192;

/// Each move costs a system call. With more subscriptions than this allows, the period is longer.
const MAX_MOVES_PER_TICK: usize = 512;

pub(super) struct SubscriptionFailover {
    started_at: Instant,
    next_segment_index: usize,
    /// Those found so far, by their last activity. Some may have ended meanwhile.
    tags: BinaryHeap<(Instant, Tag)>,
    count_per_tick: usize,
    /// Otherwise the node still has the subscriptions, and keeps the rest if it answers again.
    is_link_lost: bool,
}

impl Router {
    /// Does nothing if the node is only silent and its failover has begun.
    pub(super) fn start_failover(&mut self, node_id: NodeId, is_link_lost: bool, now: Instant) {
        if !is_link_lost && self.failovers.contains_key(&node_id) {
            return;
        }
        let subscription_count = self.nodes.get_mut(node_id).subscription_count;
        if subscription_count == 0 {
            return;
        }
        let period = MAX_PERIOD.min(PERIOD_PER_NODE * self.nodes.count_nodes() as u32);
        let count_per_tick = subscription_count as f64 * TICK_INTERVAL.div_duration_f64(period);
        let failover = SubscriptionFailover {
            started_at: now,
            next_segment_index: 0,
            tags: BinaryHeap::new(),
            count_per_tick: (count_per_tick.ceil() as usize).min(MAX_MOVES_PER_TICK),
            is_link_lost,
        };
        self.failovers.insert(node_id, failover);
    }

    /// Moves all subscriptions of a node at once. One that leaves the list has usually lost them before.
    pub(super) fn finish_failover(&mut self, node_id: NodeId, now: Instant) {
        if self.failovers.remove(&node_id).is_some() {
            let entries =
                (0..SEGMENT_COUNT).flat_map(|index| self.subscriptions.iterate_segment(index));
            let entries = entries.filter(|(_, entry)| entry.node_id == node_id);
            for tag in Vec::from_iter(entries.map(|(tag, _)| *tag)) {
                self.move_subscription(tag, now);
            }
        }
    }

    /// Moves the subscriptions of one tick.
    pub(super) fn advance_failovers(&mut self, now: Instant) {
        let (mut due_tags, mut visited_count) = (Vec::new(), 0);
        self.failovers.retain(|node_id, failover| {
            if !failover.is_link_lost && self.nodes.get_liveness(*node_id) == Liveness::Responsive {
                return false;
            }
            while visited_count < VISITS_PER_TICK && failover.next_segment_index < SEGMENT_COUNT {
                let entries = self
                    .subscriptions
                    .iterate_segment(failover.next_segment_index);
                (visited_count, failover.next_segment_index) = (
                    visited_count + entries.len(),
                    failover.next_segment_index + 1,
                );
                // Later ones are on the node's next link.
                let entries = entries.filter(|(_, entry)| {
                    entry.node_id == *node_id && entry.active_at <= failover.started_at
                });
                failover
                    .tags
                    .extend(entries.map(|(tag, entry)| (entry.active_at, *tag)));
            }
            let tags = std::iter::from_fn(|| failover.tags.pop());
            due_tags.extend(tags.take(failover.count_per_tick).map(|(_, tag)| tag));
            !failover.tags.is_empty() || failover.next_segment_index < SEGMENT_COUNT
        });
        for tag in due_tags {
            self.move_subscription(tag, now);
        }
    }
}
