//! Slows the devices down while most writes are unavailable.
//!
//! A device repeats an unavailable write soon, because usually one shard is affected, and briefly. If most
//! are, those repeats compete with the catch-up that would restore the majorities.

use std::time::{Duration, Instant};

use sorrel_wire::frame::Failure;

const INTERVAL: Duration = Duration::from_secs(1);

/// Fewer failures in an interval start no outage: they load no node.
const MIN_FAILURE_COUNT: u32 = 50;

/// The retry-after is this share of the outage so far, so it prolongs a short one only a little.
const RETRY_AFTER_SHARE: f64 = 0.25;
const MAX_RETRY_AFTER: Duration = Duration::from_secs(10);

pub(crate) struct FailureRate {
    interval_started_at: Instant,
    response_count: u32,
    failure_count: u32,
    /// Since when most writes have been unavailable.
    outage_started_at: Option<Instant>,
}

impl FailureRate {
    pub fn new(now: Instant) -> Self {
        Self {
            interval_started_at: now,
            response_count: 0,
            failure_count: 0,
            outage_started_at: None,
        }
    }

    pub fn record_response(&mut self) {
        self.response_count += 1;
    }

    /// Records an unavailable write, and returns the failure for its device.
    pub fn record_failure(&mut self, now: Instant) -> Failure {
        self.failure_count += 1;
        self.outage_started_at
            .map_or(Failure::Unavailable, |started_at| {
                let retry_after = (now - started_at).mul_f64(RETRY_AFTER_SHARE);
                Failure::Overloaded {
                    retry_after_ms: retry_after.min(MAX_RETRY_AFTER).as_millis() as u32,
                }
            })
    }

    pub fn handle_tick(&mut self, now: Instant) {
        if now - self.interval_started_at < INTERVAL {
            return;
        }
        if self.response_count > self.failure_count {
            self.outage_started_at = None;
        } else if self.failure_count >= MIN_FAILURE_COUNT {
            self.outage_started_at
                .get_or_insert(self.interval_started_at);
        }
        (
            self.interval_started_at,
            self.response_count,
            self.failure_count,
        ) = (now, 0, 0);
    }
}
