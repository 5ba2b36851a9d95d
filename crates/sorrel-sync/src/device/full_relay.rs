//! Retries after `relay_full` refusals.
//!
//! Each upload backs off to an hour. A recipient that empties its mailbox ends that delay with its
//! next cell, but nothing announces free disk space. So the device also retries one refused lane at
//! a time, at a rate that does not grow with its group.

use std::time::Duration;

use rand::RngExt;

use super::Device;
use crate::storage::Storage;
use crate::time::Instant;
use crate::timing::FULL_RELAY_RETRY_INTERVAL;

#[derive(Default)]
pub(super) struct FullRelayRetry {
    due: Option<Instant>,
    /// As of the last commit.
    refused_lane_count: usize,
    /// Selects the lanes in turn.
    retry_count: usize,
}

impl<S: Storage> Device<S> {
    pub(super) fn retry_full_relay(&mut self) {
        let retry = &mut self.full_relay_retry;
        let mut lanes: Vec<_> = (self.lanes.values_mut())
            .filter(|lane| lane.is_relay_full())
            .collect();
        if lanes.is_empty() {
            return *retry = FullRelayRetry::default();
        }
        // After one lane has succeeded, the next probably does too.
        if lanes.len() < std::mem::replace(&mut retry.refused_lane_count, lanes.len()) {
            self.timers.start(&mut retry.due, Duration::ZERO);
        }
        if retry.due.take_if(|due| self.timers.is_due(*due)).is_some() {
            let index = retry.retry_count % lanes.len();
            lanes[index].skip_backoff_delays();
            retry.retry_count += 1;
        }
        if retry.due.is_none() {
            let delay = FULL_RELAY_RETRY_INTERVAL.mul_f64(self.rng.random_range(0.5..1.0));
            (self.timers).wake_at(*retry.due.insert(self.timers.now + delay));
        }
    }
}
