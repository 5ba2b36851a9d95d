//! Decides when the gateway also links to another pod, and when it tries a different one.
//!
//! In a partition, a shard's majority may be on a side that has no node of the gateway's pod. Any node on that
//! side can serve it. A gateway learns no shard, so it draws pods until its requests stop failing.

use std::time::{Duration, Instant};

/// A pod is kept for at least this long, which bounds the handshakes while a shard is down for everyone.
const MIN_DURATION: Duration = Duration::from_secs(15);

/// Only the failures in this last part of that time count, because its links open first.
const SETTLING_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum FallbackChange {
    DrawPod,
    RemovePod,
}

/// Is `None` without a fallback pod.
#[derive(Default)]
pub(crate) struct FallbackPod(Option<Trial>);

struct Trial {
    started_at: Instant,
    /// The gateway's failed requests after [`SETTLING_DURATION`].
    failure_count: u64,
}

impl FallbackPod {
    /// `failure_count` is the total of the failed writes and subscriptions. [`FallbackChange::DrawPod`] is
    /// repeated until [`Self::record_draw`].
    pub fn poll_change(
        &mut self,
        has_unserved_shards: bool,
        failure_count: u64,
        now: Instant,
    ) -> Option<FallbackChange> {
        let Some(trial) = &mut self.0 else {
            return has_unserved_shards.then_some(FallbackChange::DrawPod);
        };
        let age = now - trial.started_at;
        if age < SETTLING_DURATION {
            trial.failure_count = failure_count;
        }
        if age < MIN_DURATION {
            None
        } else if !has_unserved_shards {
            self.0 = None;
            Some(FallbackChange::RemovePod)
        } else {
            (failure_count > trial.failure_count).then_some(FallbackChange::DrawPod)
        }
    }

    pub fn record_draw(&mut self, failure_count: u64, now: Instant) {
        self.0 = Some(Trial {
            started_at: now,
            failure_count,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::FallbackChange::{DrawPod, RemovePod};
    use super::*;

    #[test]
    fn draws_pods_until_no_request_fails_and_removes_the_last_once_the_own_pod_serves() {
        let (mut pod, start) = (FallbackPod::default(), Instant::now());
        for (time_s, has_unserved_shards, failure_count, expected) in [
            (0, false, 9, None),
            (1, true, 9, Some(DrawPod)),
            (15, true, 20, None),
            (16, true, 20, Some(DrawPod)),
            (18, true, 25, None),
            (600, true, 25, None),
            (601, false, 25, Some(RemovePod)),
            (602, false, 30, None),
        ] {
            let now = start + Duration::from_secs(time_s);
            assert_eq!(
                pod.poll_change(has_unserved_shards, failure_count, now),
                expected
            );
            if expected == Some(DrawPod) {
                pod.record_draw(failure_count, now);
            }
        }
    }
}
