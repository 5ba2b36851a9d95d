//! What each gateway link has to push, and whose scan is next.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use sorrel_wire::Cell;
use sorrel_wire::frame::Tag;

use super::subscription::Subscription;
use crate::node::context::Context;
use crate::node::interface::{GatewayId, SubscriptionId};

/// Backlog scans pause while this many pushed cells wait for a gateway link.
const MAX_QUEUED_BACKLOG_CELLS: usize = 2048;

/// New cells are pushed up to this higher limit, so backlogs do not delay them. Beyond it they are
/// left to a scan.
const MAX_QUEUED_LIVE_CELLS: usize = 2 * MAX_QUEUED_BACKLOG_CELLS;

/// Pushes from other pods cannot pause, so beyond this limit their subscription ends.
const MAX_QUEUED_FORWARDED_CELLS: usize = 1 << 15;

/// A gateway session reports its progress at least this often, in cells.
pub const PUSH_REPORT_CELLS: usize = MAX_QUEUED_BACKLOG_CELLS / 4;

#[derive(Default)]
pub struct GatewayQueues {
    queues: HashMap<GatewayId, GatewayQueue>,
    /// The gateways whose `runnable` is not empty, so that a flush visits no others.
    scheduled_ids: BTreeSet<GatewayId>,
    next_scan_id: GatewayId,
}

#[derive(Default)]
struct GatewayQueue {
    queued_cell_count: usize,
    /// Subscriptions whose scan can advance, served round robin.
    runnable: VecDeque<Tag>,
}

impl GatewayQueues {
    /// Pushes those of the new `cells` that the link has room for, and leaves the rest to a scan.
    pub fn push_cells<'a>(
        &mut self,
        context: &mut Context,
        subscription: &mut Subscription,
        cells: impl Iterator<Item = &'a Cell>,
    ) {
        let queue = self.queues.entry(subscription.id.0).or_default();
        let room = MAX_QUEUED_LIVE_CELLS.saturating_sub(queue.queued_cell_count);
        queue.queued_cell_count += subscription.push_new_cells(context, cells, room);
        self.schedule_scan(subscription);
    }

    pub fn record_pushed_cells(&mut self, gateway_id: GatewayId, cell_count: usize) {
        self.queues.entry(gateway_id).or_default().queued_cell_count += cell_count;
    }

    pub fn reserve_forwarded_cells(&mut self, gateway_id: GatewayId, cell_count: usize) -> bool {
        let queue = self.queues.entry(gateway_id).or_default();
        let has_room = queue.queued_cell_count < MAX_QUEUED_FORWARDED_CELLS;
        queue.queued_cell_count += if has_room { cell_count } else { 0 };
        has_room
    }

    pub fn record_sent_cells(&mut self, gateway_id: GatewayId, cell_count: usize) {
        if let Some(queue) = self.queues.get_mut(&gateway_id) {
            queue.queued_cell_count = queue.queued_cell_count.saturating_sub(cell_count);
        }
    }

    pub fn schedule_scan(&mut self, subscription: &mut Subscription) {
        if subscription.claim_scan_turn() {
            let (gateway_id, tag) = subscription.id;
            self.schedule_gateway(gateway_id).push_back(tag);
        }
    }

    /// Puts the scan before the others of its gateway.
    pub fn schedule_scan_first(&mut self, (gateway_id, tag): SubscriptionId) {
        self.schedule_gateway(gateway_id).push_front(tag);
    }

    pub fn has_runnable_scan(&self) -> bool {
        self.scheduled_ids.iter().any(|id| self.has_scan_room(id))
    }

    pub fn pop_next_scan(&mut self) -> Option<SubscriptionId> {
        let later_ids = self.scheduled_ids.range(self.next_scan_id..);
        let mut gateway_ids = later_ids.chain(self.scheduled_ids.range(..self.next_scan_id));
        let gateway_id = *gateway_ids.find(|id| self.has_scan_room(id))?;
        self.next_scan_id = GatewayId(gateway_id.0.wrapping_add(1));
        let runnable = &mut self.queues.get_mut(&gateway_id)?.runnable;
        let tag = runnable.pop_front()?;
        if runnable.is_empty() {
            self.scheduled_ids.remove(&gateway_id);
        }
        Some((gateway_id, tag))
    }

    pub fn remove_gateway(&mut self, gateway_id: GatewayId) {
        self.queues.remove(&gateway_id);
        self.scheduled_ids.remove(&gateway_id);
    }

    /// Returns the gateway's `runnable`, to which the caller must add a tag.
    fn schedule_gateway(&mut self, gateway_id: GatewayId) -> &mut VecDeque<Tag> {
        self.scheduled_ids.insert(gateway_id);
        &mut self.queues.entry(gateway_id).or_default().runnable
    }

    fn has_scan_room(&self, gateway_id: &GatewayId) -> bool {
        self.queues[gateway_id].queued_cell_count < MAX_QUEUED_BACKLOG_CELLS
    }
}
