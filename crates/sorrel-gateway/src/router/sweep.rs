//! The work that concerns every connection: timeouts, changed settings and the handoff before a stop.
//!
//! Cursors spread it over ticks, so that no tick grows with the number of connections.

use std::time::{Duration, Instant};

use sorrel_net::device::CloseReason;
use sorrel_wire::frame::{DownstreamBody, GatewayFrame};

use super::{ConnectionId, OVERLOADED, Router};
use crate::config::GatewayConfig;
use crate::failure_detector::TICK_INTERVAL;

/// Most slots of the connection table that one cursor visits in a tick.
const MAX_SLOTS_PER_TICK: usize = 1024;

/// Most connections that a tick wakes or closes, since each then costs a system call.
const MAX_CHANGES_PER_TICK: usize = 128;

/// Each connection's timeouts are checked this often, as far as [`MAX_SLOTS_PER_TICK`] allows.
const SWEEP_PERIOD: Duration = Duration::from_secs(1);

/// The least rate of a handoff. One worker of another gateway admits it without a queue.
const MIN_HANDOFFS_PER_TICK: usize = 2;

#[derive(Default)]
pub(super) struct Sweep {
    next_index: usize,
    /// The slots that remain to be visited at the highest rate, after a change of the settings.
    urgent_count: usize,
    /// Counts those changes. Each of the following is its value at the last change of that kind.
    pub version: u32,
    key_version: u32,
    terms_version: u32,
    eviction_version: u32,
    handoff: Option<Handoff>,
}

struct Handoff {
    deadline: Instant,
    next_index: usize,
    /// The connections that are not leaving yet, or more.
    remaining_count: usize,
}

impl Router {
    /// Closes connections whose token `config` omits, and sends a changed relay key and changed credit
    /// terms to the others.
    pub fn apply_credentials(&mut self, config: &GatewayConfig, now: Instant) {
        self.notifier.is_configured = config.notifier_address.is_some();
        let previous_terms = self.build_terms_frame();
        self.credit_policy.clone_from(&config.credit_policy);
        self.access_tokens = config.list_accepted_tokens();
        self.sweep.version += 1;
        if self.build_terms_frame() != previous_terms {
            self.sweep.terms_version = self.sweep.version;
        }
        if std::mem::replace(&mut self.relay_key, config.relay_key) != config.relay_key {
            self.sweep.key_version = self.sweep.version;
        }
        self.start_urgent_sweep(now);
    }

    /// Closes the connections one by one within `timeouts.handoff`, each once its writes are answered.
    pub fn start_draining(&mut self, now: Instant) {
        self.sweep.handoff = Some(Handoff {
            deadline: now + self.timeouts.handoff,
            next_index: 0,
            remaining_count: self.connections.len(),
        });
        self.advance_handoff(now);
    }

    pub(super) fn is_draining(&self) -> bool {
        self.sweep.handoff.is_some()
    }

    /// Tells every open connection to reconnect.
    pub(super) fn evict_connections(&mut self, now: Instant) {
        self.sweep.version += 1;
        self.sweep.eviction_version = self.sweep.version;
        self.start_urgent_sweep(now);
    }

    /// Applies the changes that the sweep has not brought to connection `id` yet.
    pub(super) fn refresh_connection(&mut self, id: ConnectionId, now: Instant) {
        let connection = self.connections.get_mut(id);
        if connection.settings_version == self.sweep.version {
            return;
        }
        let version = std::mem::replace(&mut connection.settings_version, self.sweep.version);
        if !self.access_tokens.contains(&connection.access_token) {
            self.connections.close(id, CloseReason::Unauthorized);
        } else if version < self.sweep.eviction_version {
            self.connections.close(id, CloseReason::Rebalance);
        }
        if version < self.sweep.terms_version {
            (self.connections).send_frame(id, &self.build_terms_frame(), now);
        }
        if version < self.sweep.key_version {
            (self.connections).send_frame(id, &GatewayFrame::RelayKey(self.relay_key), now);
        }
    }

    /// Visits the connections of one tick.
    pub(super) fn advance_sweep(&mut self, now: Instant) {
        let slot_count = self.connections.count_slots();
        let periodic_count = slot_count as f64 * TICK_INTERVAL.div_duration_f64(SWEEP_PERIOD);
        let visit_count = (periodic_count.ceil() as usize).max(self.sweep.urgent_count);
        let max_wake_count = self.connections.count_ready() + MAX_CHANGES_PER_TICK;
        for _ in 0..visit_count.min(MAX_SLOTS_PER_TICK) {
            if self.connections.count_ready() >= max_wake_count {
                break;
            }
            if self.sweep.next_index >= slot_count {
                self.sweep.next_index = 0;
            }
            if let Some(id) = self.connections.find_id(self.sweep.next_index) {
                self.refresh_connection(id, now);
                self.connections.check_timeouts(id, now, &self.timeouts);
            }
            self.sweep.next_index += 1;
            self.sweep.urgent_count = self.sweep.urgent_count.saturating_sub(1);
        }
    }

    /// Makes the connections of one tick leave.
    pub(super) fn advance_handoff(&mut self, now: Instant) {
        let Some(mut handoff) = self.sweep.handoff.take() else {
            return;
        };
        let remaining_duration = handoff.deadline.saturating_duration_since(now);
        let tick_count = remaining_duration.div_duration_f64(TICK_INTERVAL) as usize;
        // Without a node, a device gains nothing from staying.
        let mut quota = match tick_count > 0 && self.nodes.has_link() {
            true => (handoff.remaining_count.div_ceil(tick_count)).max(MIN_HANDOFFS_PER_TICK),
            false => MAX_SLOTS_PER_TICK,
        };
        let end_index =
            (self.connections.count_slots()).min(handoff.next_index + MAX_SLOTS_PER_TICK);
        while quota > 0 && handoff.next_index < end_index {
            if let Some(id) = self.connections.find_id(handoff.next_index) {
                self.start_leaving(id, now);
                handoff.remaining_count = handoff.remaining_count.saturating_sub(1);
                quota -= 1;
            }
            handoff.next_index += 1;
        }
        self.sweep.handoff = Some(handoff);
    }

    fn start_leaving(&mut self, id: ConnectionId, now: Instant) {
        for tag in self.connections.get_mut(id).writes.list_link_tags() {
            if self.writes[&tag].queue_finish.is_some() {
                self.finish_write(tag, DownstreamBody::Failure(OVERLOADED), now);
            }
        }
        self.connections.start_leaving(id);
    }

    fn start_urgent_sweep(&mut self, now: Instant) {
        self.sweep.urgent_count = self.connections.count_slots();
        self.advance_sweep(now);
    }
}
