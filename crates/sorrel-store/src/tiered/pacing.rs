//! Spreads the writes of flushes and merges over time.
//!
//! A commit's sync waits for everything in the disk's queue and write cache, so a burst of background
//! writes delays every confirmation. Pacing ends whenever the work falls behind.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use super::TieredStore;
use super::policy::{BACKLOG_LAYER_COUNT, SpacePressure};

/// A flush takes this fraction of the time in which its cells arrived.
const FLUSH_TIME_SHARE: f64 = 0.25;

const MIN_FLUSH_BYTES_PER_SECOND: f64 = 16e6;

/// Merges pause as if the disk had this speed, and their debt were due within [`DEBT_DURATION`].
const MIN_MERGE_BYTES_PER_SECOND: u64 = 64 << 20;
const DEBT_DURATION: Duration = Duration::from_secs(10);

/// A flush is behind once the memory tier or the log is this full.
const MAX_PACED_SHARE: f64 = 0.75;

/// A limit of the write rate, which the store changes while a job runs.
#[derive(Default)]
pub(super) struct Pace {
    /// 0 means no limit.
    bytes_per_second: AtomicU64,
}

impl Pace {
    pub fn remove_limit(&self) {
        self.set_limit(0);
    }

    pub fn has_limit(&self) -> bool {
        self.bytes_per_second.load(Ordering::Relaxed) > 0
    }

    /// Returns the pause after a write of `byte_count` bytes.
    pub fn compute_pause(&self, byte_count: u64) -> Duration {
        match self.bytes_per_second.load(Ordering::Relaxed) {
            0 => Duration::ZERO,
            rate => Duration::from_secs_f64(byte_count as f64 / rate as f64),
        }
    }

    fn set_limit(&self, bytes_per_second: u64) {
        (self.bytes_per_second).store(bytes_per_second, Ordering::Relaxed);
    }
}

impl TieredStore {
    /// Paces a flush of `byte_count` bytes, which arrived within `duration`.
    pub(super) fn start_flush_pace(&self, byte_count: u64, duration: Duration) {
        let rate = byte_count as f64 / (FLUSH_TIME_SHARE * duration.as_secs_f64());
        (self.context.flush_pace).set_limit(rate.max(MIN_FLUSH_BYTES_PER_SECOND) as u64);
        self.update_flush_pace();
    }

    pub(super) fn update_flush_pace(&self) {
        let is_behind = |used: u64, limit: u64| used as f64 >= MAX_PACED_SHARE * limit as f64;
        let memory_bytes = self.state.active_bytes + self.frozen_bytes;
        if is_behind(memory_bytes as u64, self.options.memory_tier_bytes as u64)
            || is_behind(self.count_epoch_bytes(), self.options.log_bytes)
            || self.space.is_low()
        {
            self.context.flush_pace.remove_limit();
        }
    }

    pub(super) fn update_merge_pace(&self) {
        let status = self.measure_merges();
        let is_behind = status.max_layer_count >= BACKLOG_LAYER_COUNT as u64
            || self.space.get_pressure() == SpacePressure::High;
        let rate = MIN_MERGE_BYTES_PER_SECOND + status.debt_bytes / DEBT_DURATION.as_secs();
        (self.context.merge_pace).set_limit(if is_behind { 0 } else { rate });
    }
}
