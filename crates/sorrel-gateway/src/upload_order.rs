//! Makes concurrent uploads finish one after another. With equal shares, none would before the end.
//!
//! The oldest upload gets as much of the [fair queue](crate::fair_queue) as all others together. So each
//! of those keeps half of its share, and a sender that never stops starves nobody.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::router::ConnectionId;

/// An upload has ended once its connection has queued no bulk write for one to two of these.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// After this time as the oldest, an upload counts as a new one.
const MAX_TURN_DURATION: Duration = Duration::from_secs(30);

pub(crate) struct UploadOrder {
    /// Oldest first.
    connection_ids: VecDeque<ConnectionId>,
    last_write_times: BTreeMap<ConnectionId, Instant>,
    turn_started_at: Instant,
    expired_at: Instant,
}

impl UploadOrder {
    pub fn new(now: Instant) -> Self {
        Self {
            connection_ids: VecDeque::new(),
            last_write_times: BTreeMap::new(),
            turn_started_at: now,
            expired_at: now,
        }
    }

    /// Records that connection `id` queues a bulk write, and returns the bytes that it counts for.
    pub fn charge_write(&mut self, id: ConnectionId, write_bytes: usize, now: Instant) -> usize {
        let previous_id = self.connection_ids.front().copied();
        if now - self.expired_at >= IDLE_INTERVAL {
            self.expire_uploads(now);
        }
        if self.last_write_times.insert(id, now).is_none() {
            self.connection_ids.push_back(id);
        }
        if previous_id != Some(self.connection_ids[0]) {
            self.turn_started_at = now;
        }
        match self.connection_ids[0] == id {
            true => write_bytes.div_ceil((self.connection_ids.len() - 1).max(1)),
            false => write_bytes,
        }
    }

    fn expire_uploads(&mut self, now: Instant) {
        self.expired_at = now;
        if now - self.turn_started_at >= MAX_TURN_DURATION
            && let Some(id) = self.connection_ids.front()
        {
            self.last_write_times.remove(id);
        }
        (self.last_write_times).retain(|_, time| now - *time < IDLE_INTERVAL);
        (self.connection_ids).retain(|id| self.last_write_times.contains_key(id));
    }
}
