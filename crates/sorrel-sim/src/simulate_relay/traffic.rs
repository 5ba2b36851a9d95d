//! Random, open-loop client traffic through random coordinators.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use sorrel_wire::frame::{NodeId, Tag};
use sorrel_wire::mailbox::MAX_BATCH_CELLS;

use super::cluster::Cluster;
use super::gateway::{ReadMode, Write};
use super::oracle::{CellIndex, MailboxIndex};
use super::world::Event;
use crate::engine::time::EventKey;

/// Requests often overlap, and average about 40 per second.
const REQUEST_INTERVAL: Range<Duration> = Duration::from_micros(200)..Duration::from_millis(160);

/// Probes and retries concern this many of a mailbox's latest cells, which may still be in flight.
const RECENT_CELL_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Traffic {
    next_request: Option<EventKey>,
    /// The latest subscription of each mailbox.
    subscriptions: BTreeMap<MailboxIndex, Tag>,
}

impl Cluster {
    /// Starts random appends, retries of unconfirmed cells, releases, probes and subscriptions.
    ///
    /// A quarter of the mailboxes have an owner that acks. Another quarter stay subscribed without
    /// acking. The rest are read now and then, also without acking, so their cells stay owed.
    pub fn start_traffic(&mut self) {
        if self.traffic.next_request.is_none() {
            self.set_audit_probability(0.02);
            self.send_random_request();
        }
    }

    /// Stops sending requests. Subscriptions stay open.
    pub fn stop_traffic(&mut self) {
        self.world.queue.cancel(self.traffic.next_request.take());
    }

    pub(super) fn send_random_request(&mut self) {
        let delay = self.world.draw_duration(REQUEST_INTERVAL);
        self.traffic.next_request = Some(self.world.queue.schedule(delay, Event::Request));
        let rng = &mut self.world.rng;
        let Some(node_id) = self.gateway.list_connected_nodes().choose(rng) else {
            return;
        };
        let mailbox = MailboxIndex(rng.random_range(0..self.world.options.mailbox_count));
        let (append, release) = match rng.random_range(0..100) {
            0 => (self.create_cells(mailbox, MAX_BATCH_CELLS), Vec::new()),
            1..45 => {
                let cell_count = rng.random_range(1..4);
                (self.create_cells(mailbox, cell_count), Vec::new())
            }
            45..50 => (self.create_cells(mailbox, 1), self.draw_releases(mailbox)),
            50..55 => (Vec::new(), self.draw_releases(mailbox)),
            55..65 => {
                let mut cells = self.list_recent_cells(mailbox);
                cells.retain(|index| !self.gateway.oracle.cells[index.0].is_confirmed);
                (cells, Vec::new())
            }
            65..75 => {
                let write = Write::Probe(self.list_recent_cells(mailbox));
                (self.gateway).start_write(&mut self.world, node_id, mailbox, write);
                return;
            }
            _ => return self.renew_subscription(node_id, mailbox),
        };
        let write = Write::Update { append, release };
        (self.gateway).start_write(&mut self.world, node_id, mailbox, write);
    }

    fn list_recent_cells(&self, mailbox: MailboxIndex) -> Vec<CellIndex> {
        let cells = &self.gateway.oracle.mailboxes[mailbox.0].cells;
        cells[cells.len().saturating_sub(RECENT_CELL_COUNT)..].to_vec()
    }

    /// Some of the cells may be unconfirmed, or removed already.
    fn draw_releases(&mut self, mailbox: MailboxIndex) -> Vec<CellIndex> {
        let cells = &self.gateway.oracle.mailboxes[mailbox.0].cells;
        let cell_count = self.world.rng.random_range(1..16);
        (cells.sample(&mut self.world.rng, cell_count).copied()).collect()
    }

    fn renew_subscription(&mut self, node_id: NodeId, mailbox: MailboxIndex) {
        let (mode, is_long_lived) = match mailbox.0 % 4 {
            0 => (ReadMode::Consume, true),
            1 => (ReadMode::Observe, true),
            _ => (ReadMode::Observe, false),
        };
        if let Some(tag) = self.traffic.subscriptions.get(&mailbox) {
            if is_long_lived && self.get_subscription(*tag).is_open {
                return;
            }
            self.gateway.close_subscription(&mut self.world, *tag);
        }
        let tag = self.open_subscription(node_id, mailbox, mode);
        self.traffic.subscriptions.insert(mailbox, tag);
    }
}
