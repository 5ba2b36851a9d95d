//! Makes concurrent uploads finish one after another. With equal shares, none would before the end.
//!
//! For each byte of a bulk write that the [fair queue](crate::fair_queue) selects, a byte of the oldest
//! waiting upload leaves out of turn. So each other upload keeps half of its share, and a sender that never
//! stops starves nobody.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use sorrel_wire::frame::Tag;

use crate::router::ConnectionId;

/// An upload has ended once its connection has sent no bulk write for one to two of these.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// After this time as the oldest, an upload counts as a new one.
const MAX_TURN_DURATION: Duration = Duration::from_secs(30);

/// Orders the queued bulk writes by the start of their uploads, and then by their arrival.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct UploadPosition {
    upload_index: u64,
    write_index: u64,
}

pub(crate) struct UploadOrder {
    /// The index of each connection's upload, and the time of its last write.
    uploads: BTreeMap<ConnectionId, (u64, Instant)>,
    queued_writes: BTreeMap<UploadPosition, Tag>,
    last_write_index: u64,
    /// The bytes that may leave out of turn.
    credit_bytes: isize,
    /// The index of the oldest upload, and when it became that.
    turn: Option<(u64, Instant)>,
    expired_at: Instant,
}

impl UploadOrder {
    pub fn new(now: Instant) -> Self {
        Self {
            uploads: BTreeMap::new(),
            queued_writes: BTreeMap::new(),
            last_write_index: 0,
            credit_bytes: 0,
            turn: None,
            expired_at: now,
        }
    }

    /// Records a bulk write of connection `id`, whether or not it has to wait.
    pub fn record_write(&mut self, id: ConnectionId, now: Instant) -> UploadPosition {
        if now - self.expired_at >= IDLE_INTERVAL {
            self.expire_uploads(now);
        }
        self.last_write_index += 1;
        let write_index = self.last_write_index;
        let upload = self.uploads.entry(id).or_insert((write_index, now));
        upload.1 = now;
        UploadPosition {
            upload_index: upload.0,
            write_index,
        }
    }

    pub fn add_write(&mut self, position: UploadPosition, tag: Tag) {
        self.queued_writes.insert(position, tag);
    }

    pub fn remove_write(&mut self, position: UploadPosition) {
        self.queued_writes.remove(&position);
    }

    /// Returns the write that leaves instead of the fair queue's next bulk write, if one is due.
    pub fn find_preferred_write(&self) -> Option<Tag> {
        let tag = self.queued_writes.values().next();
        tag.filter(|_| self.credit_bytes > 0).copied()
    }

    /// Records that a bulk write leaves the queue.
    pub fn record_dispatch(&mut self, write_bytes: usize, is_preferred: bool) {
        self.credit_bytes += write_bytes as isize * if is_preferred { -1 } else { 1 };
    }

    fn expire_uploads(&mut self, now: Instant) {
        self.expired_at = now;
        let ended_turn = (self.turn).filter(|(_, since)| now - *since >= MAX_TURN_DURATION);
        self.uploads.retain(|_, (index, last_write_at)| {
            now - *last_write_at < IDLE_INTERVAL && ended_turn.is_none_or(|turn| turn.0 != *index)
        });
        let oldest_index = self.uploads.values().map(|upload| upload.0).min();
        if oldest_index != self.turn.map(|turn| turn.0) {
            self.turn = oldest_index.map(|index| (index, now));
        }
    }
}
