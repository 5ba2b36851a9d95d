//! Whether this node knows every start of a peer.
//!
//! It does while, without a gap, it either hears the peer or has its dials refused, which shows that
//! no process listens there. A restart, a pause or a partition of this node leaves a gap.

use std::time::Duration;

/// Above the intervals of heartbeats and dials.
pub const MAX_CONTACT_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Contact {
    last_event_at: Option<Duration>,
    /// Heartbeats that follow a gap may have waited in a buffer, so they count only from then on.
    fresh_from: Duration,
    knows_every_start: bool,
}

impl Contact {
    pub fn knows_every_start(&self, now: Duration) -> bool {
        self.knows_every_start && !self.has_gap(now)
    }

    /// A handshake takes a round trip, so nothing on a new link is old.
    pub fn record_connection(&mut self, now: Duration) {
        self.record_event(now);
        self.fresh_from = now;
    }

    /// A process whose start is confirmed continues the disk's true history. If it does not hear this
    /// node, it may drop it as a witness.
    pub fn record_heartbeat(
        &mut self,
        now: Duration,
        is_start_confirmed: bool,
        is_receiving: bool,
    ) {
        self.record_event(now);
        if is_start_confirmed {
            self.knows_every_start = is_receiving && now >= self.fresh_from;
        }
    }

    pub fn record_refusal(&mut self, now: Duration) {
        self.record_event(now);
    }

    fn record_event(&mut self, now: Duration) {
        if self.has_gap(now) {
            (self.knows_every_start, self.fresh_from) = (false, now + MAX_CONTACT_GAP);
        }
        self.last_event_at = Some(now);
    }

    fn has_gap(&self, now: Duration) -> bool {
        (self.last_event_at).is_none_or(|time| now > time + MAX_CONTACT_GAP)
    }
}
