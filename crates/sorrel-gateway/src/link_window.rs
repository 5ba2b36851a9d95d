//! Bounds the writes that a node has not read from its link.
//!
//! A saturated node reads its links slowly, and a write cannot be taken back from one. Without a bound,
//! the node applies writes that have expired meanwhile and that their devices are repeating
//! (`journal/decisions/gateway-saturation.md`). A node reads in order, so an answer or a pong
//! shows that it has read everything before. A slow disk therefore does not fill this window.

use std::time::Duration;

/// The window is what the node reads in this time and two round trips.
const TARGET_DELAY: Duration = Duration::from_millis(500);

const MIN_LIMIT_BYTES: f64 = (64 << 10) as f64;

/// The number of bytes of writes that a link has carried up to some frame.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct LinkOffset(u64);

#[derive(Debug, Default)]
pub(crate) struct LinkWindow {
    sent_bytes: u64,
    read_bytes: u64,
    /// The bytes that were read, with an exponential decay.
    limit_bytes: f64,
}

impl LinkWindow {
    pub fn is_full(&self) -> bool {
        (self.sent_bytes - self.read_bytes) as f64 >= self.limit_bytes.max(MIN_LIMIT_BYTES)
    }

    pub fn get_offset(&self) -> LinkOffset {
        LinkOffset(self.sent_bytes)
    }

    pub fn add_write(&mut self, write_bytes: usize) {
        self.sent_bytes += write_bytes as u64;
    }

    /// Records that the node has read up to `offset`, or that the link has lost those writes.
    pub fn record_read(&mut self, offset: LinkOffset) {
        self.limit_bytes += offset.0.saturating_sub(self.read_bytes) as f64;
        self.read_bytes = self.read_bytes.max(offset.0);
    }

    pub fn decay_limit(&mut self, elapsed: Duration, distance: Duration) {
        self.limit_bytes *= (-elapsed.div_duration_f64(TARGET_DELAY + 2 * distance)).exp();
    }
}
