//! The shards whose writes find no majority, because their replicas are catching up after a start.
//!
//! Those replicas need their threads for that. So only one write per shard and tick asks them again, and
//! a shard that has waited for long takes no new ones.

use std::collections::BTreeMap;
use std::time::Duration;

use sorrel_store::ShardId;

/// New writes are refused after a wait of this length. A shorter one only delays them.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);

/// A shard is forgotten after this long without a waiting write.
const ENTRY_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct WaitingShards(BTreeMap<ShardId, Wait>);

struct Wait {
    started_at: Duration,
    /// When a write last asked again. `None` in the first tick, in which all of them do.
    retried_at: Option<Duration>,
    /// That was in this tick, so its votes would end the wait.
    has_open_retry: bool,
}

impl WaitingShards {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn start_tick(&mut self, now: Duration) {
        self.0.retain(|_, wait| {
            wait.has_open_retry = false;
            now < *wait.retried_at.get_or_insert(wait.started_at) + ENTRY_LIFETIME
        });
    }

    /// Returns whether a write that has found no majority in `shard` may ask again in this tick.
    pub fn admit_retry(&mut self, now: Duration, shard: ShardId) -> bool {
        let wait = self.0.entry(shard).or_insert(Wait {
            started_at: now,
            retried_at: None,
            has_open_retry: false,
        });
        wait.retried_at = wait.retried_at.and(Some(now));
        wait.retried_at.is_none() || !std::mem::replace(&mut wait.has_open_retry, true)
    }

    pub fn is_refusing(&self, now: Duration, shard: ShardId) -> bool {
        (self.0.get(&shard))
            .is_some_and(|wait| wait.has_open_retry && now >= wait.started_at + REFUSAL_DELAY)
    }

    pub fn record_majority(&mut self, shard: ShardId) {
        self.0.remove(&shard);
    }
}
