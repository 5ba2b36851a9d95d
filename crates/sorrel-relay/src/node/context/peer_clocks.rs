//! Detects that this machine has lost time, as it does when it returns to a snapshot with memory.
//!
//! No link survives such a restore, and the machine's monotonic clock continues from the snapshot. So a new
//! link counts only if its peer's wall clock has not gained on that clock, or after a round trip on a link that
//! counts, which may be a gateway's. If neither happens, the process ends, and the next start is
//! [unproven](super::generations).
//!
//! A process on the same machine returns with this one, so it neither shows nor refutes anything.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sorrel_wire::frame::{ClockProbe, NodeId};

use super::Context;
use crate::NodeMap;
use crate::message::PeerMessage;
use crate::node::interface::{GatewayEvent, GatewayId, StartClause};

/// A peer's clock may gain this much between two links. A reboot can change it by a second.
const MAX_GAIN_MS: i64 = ClockProbe::MAX_GAIN.as_millis() as i64;

/// Each heartbeat lowers the peer's offset by this, so that it follows a slower clock but no delay.
const OFFSET_DECAY_MS: i64 = 1;

/// For how many ticks another link can refute a clock that has gained.
const REFUTATION_TICK_COUNT: u32 = 30;

/// An offset is a wall clock minus this machine's monotonic clock.
#[derive(Default)]
pub struct PeerClocks {
    pub machine_id: u32,
    /// The peers whose last heartbeat had that ID.
    local_ids: BTreeSet<NodeId>,
    /// The machine's monotonic clock when `now` was 0.
    origin: Duration,
    own_offset_ms: i64,
    /// From each peer's heartbeats with the least delay.
    offsets_ms: NodeMap<i64>,
    /// The highest of those and of `saved_offset_ms`. It stands for a peer that has not been heard.
    max_offset_ms: Option<i64>,
    /// That of the previous process.
    saved_offset_ms: Option<i64>,
    unverified_links: BTreeMap<NodeId, UnverifiedLink>,
    gateway_links: BTreeMap<GatewayId, GatewayLink>,
}

struct GatewayLink {
    opened_at: Duration,
    /// Its echoes count. Its requests need not wait for that.
    is_verified: bool,
}

#[derive(Default)]
struct UnverifiedLink {
    opened_at: Duration,
    /// The peer's offset, if it has gained.
    gained_offset_ms: Option<i64>,
    /// The ticks since then.
    tick_count: u32,
}

impl PeerClocks {
    pub fn set_origin(&mut self, origin: Duration, max_offset_ms: Option<i64>) {
        self.origin = origin;
        (self.max_offset_ms, self.saved_offset_ms) = (max_offset_ms, max_offset_ms);
    }

    pub fn set_wall_time(&mut self, now: Duration, wall_time: Duration) {
        self.own_offset_ms = wall_time.as_millis() as i64 - self.read_monotonic_ms(now);
    }

    pub fn get_wall_time_ms(&self, now: Duration) -> u64 {
        (self.read_monotonic_ms(now) + self.own_offset_ms).cast_unsigned()
    }

    pub fn find_max_offset_ms(&self) -> Option<i64> {
        self.max_offset_ms
    }

    pub fn has_lost_time(&self) -> bool {
        (self.unverified_links.values()).any(|link| link.tick_count >= REFUTATION_TICK_COUNT)
    }

    /// Returns false if `message` must be dropped, because its link does not count yet.
    pub fn admit_message(&mut self, now: Duration, node_id: NodeId, message: &PeerMessage) -> bool {
        let PeerMessage::Heartbeat(heartbeat) = message else {
            return !self.unverified_links.contains_key(&node_id)
                || matches!(message, PeerMessage::History(_));
        };
        if self.machine_id != 0 && heartbeat.machine_id == self.machine_id {
            self.local_ids.insert(node_id);
            self.unverified_links.remove(&node_id);
            return true;
        }
        self.local_ids.remove(&node_id);
        let wall_time_ms = heartbeat.wall_time_ms.cast_signed();
        let offset_ms = wall_time_ms.saturating_sub(self.read_monotonic_ms(now));
        let expected_ms = self
            .offsets_ms
            .get(&node_id)
            .copied()
            .or(self.max_offset_ms);
        if let Some(link) = self.unverified_links.get_mut(&node_id)
            && expected_ms.is_some_and(|expected| offset_ms.saturating_sub(expected) > MAX_GAIN_MS)
        {
            link.gained_offset_ms = Some(offset_ms);
            return false;
        }
        self.unverified_links.remove(&node_id);
        self.record_offset(node_id, offset_ms);
        true
    }

    /// Verifies the links that were open when the probe of this echo was sent.
    pub fn record_echo(&mut self, sent_at: Duration) {
        for link in self.gateway_links.values_mut() {
            link.is_verified |= link.opened_at <= sent_at;
        }
        let links = (self.unverified_links).extract_if(.., |_, link| link.opened_at <= sent_at);
        for (node_id, link) in Vec::from_iter(links) {
            if let Some(offset_ms) = link.gained_offset_ms {
                self.record_offset(node_id, offset_ms);
            }
        }
    }

    pub fn record_gateway_echo(&mut self, gateway_id: GatewayId, sent_at: Duration) {
        if self
            .gateway_links
            .get(&gateway_id)
            .is_some_and(|link| link.is_verified)
        {
            self.record_echo(sent_at);
        }
    }

    pub fn forget_gateway_link(&mut self, gateway_id: GatewayId) {
        self.gateway_links.remove(&gateway_id);
    }

    fn record_offset(&mut self, node_id: NodeId, offset_ms: i64) {
        let previous_ms = self.offsets_ms.get(&node_id).copied().unwrap_or(i64::MIN);
        let offset_ms = offset_ms.max(previous_ms.saturating_sub(OFFSET_DECAY_MS));
        self.offsets_ms.insert(node_id, offset_ms);
        self.max_offset_ms = self
            .offsets_ms
            .values()
            .copied()
            .max()
            .max(self.saved_offset_ms);
    }

    fn read_monotonic_ms(&self, now: Duration) -> i64 {
        (self.origin + now).as_millis() as i64
    }
}

impl Context {
    /// For a new link to a peer.
    pub fn require_clock_check(&mut self, node_id: NodeId) {
        if self.needs_clock_checks() {
            let links = &mut self.peer_clocks.unverified_links;
            links.entry(node_id).or_default().opened_at = self.now;
        }
    }

    pub fn record_gateway_link(&mut self, gateway_id: GatewayId) {
        let link = GatewayLink {
            opened_at: self.now,
            is_verified: !self.needs_clock_checks(),
        };
        self.peer_clocks.gateway_links.insert(gateway_id, link);
    }

    /// A machine that has heard no peer since its boot has nothing to compare, and no vote.
    fn needs_clock_checks(&self) -> bool {
        self.peer_clocks.max_offset_ms.is_some()
            && !self.options.disks_are_never_restored
            && self.options.applies(StartClause::NewLinkNeedsClockCheck)
    }

    /// Accounts for one tick, and probes the links that count while another does not.
    pub fn check_peer_clocks(&mut self) {
        let links = &mut self.peer_clocks.unverified_links;
        // A link that has closed before its first heartbeat has shown nothing.
        links.retain(|node_id, link| {
            link.tick_count += u32::from(link.gained_offset_ms.is_some());
            link.tick_count > 0 || self.peers.get_peer(*node_id).is_connected()
        });
        let gateway_links = &self.peer_clocks.gateway_links;
        if links.is_empty() && gateway_links.values().all(|link| link.is_verified) {
            return;
        }
        let has_gain = links.values().any(|link| link.tick_count > 0);
        let verified = (gateway_links.iter()).filter(|(_, link)| has_gain && link.is_verified);
        for (gateway_id, opened_at) in
            Vec::from_iter(verified.map(|(id, link)| (*id, link.opened_at)))
        {
            let probe = ClockProbe {
                sent_at: self.now,
                link_age: self.now - opened_at,
                machine_id: self.peer_clocks.machine_id,
            };
            self.send_event(gateway_id, GatewayEvent::ClockProbe(Box::new(probe)));
        }
        // Only a neighbor's link has heartbeats, which keep it from outlasting a restore.
        let mut node_ids = self.peers.list_neighbors();
        node_ids.retain(|id| {
            self.peers.get_peer(*id).is_heard() && !self.peer_clocks.local_ids.contains(id)
        });
        for node_id in node_ids {
            self.send_message(node_id, PeerMessage::ClockProbe(self.now));
        }
    }
}
