//! Measures for how long work has waited for the store without any progress.
//!
//! An overloaded store has long queues whose heads change. A hung one has a head that stays. Time is
//! counted in ticks, so a pause of the whole process is no stall.

use std::collections::BTreeMap;
use std::time::Duration;

use sorrel_store::{LogPosition, PrefetchId, ShardId};

use super::Context;

/// The part of a read's wait that does not count. Every replica commits each write, but only one reads
/// a backlog, so the peers may be as slow without showing it. A drive also retries a sector for seconds.
const READ_GRACE_PERIOD: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct StoreStall {
    /// Of the answers that wait for an fsync.
    commit_head: QueueHead<LogPosition>,
    /// Of the work that waits for a read.
    read_head: QueueHead<PrefetchId>,
    /// The shards that were too busy for their last append, and for how long repair could not make up for it.
    busy_shards: BTreeMap<ShardId, Duration>,
}

struct QueueHead<T> {
    item: Option<T>,
    wait: Duration,
}

impl StoreStall {
    pub fn record_append(&mut self, shard: ShardId, is_busy: bool) {
        if is_busy {
            self.busy_shards.entry(shard).or_default();
        } else {
            self.busy_shards.remove(&shard);
        }
    }

    /// Returns for how long the same answer has been the next to wait for an fsync, and the same work for a read.
    pub fn get_head_waits(&self) -> [Duration; 2] {
        [self.commit_head.wait, self.read_head.wait]
    }

    pub fn get_read_duration(&self) -> Duration {
        self.read_head.wait.saturating_sub(READ_GRACE_PERIOD)
    }

    /// Returns the longest time without progress.
    pub fn get_duration(&self) -> Duration {
        (self.busy_shards.values().copied())
            .chain([self.commit_head.wait, self.get_read_duration()])
            .max()
            .unwrap_or_default()
    }
}

impl<T> Default for QueueHead<T> {
    fn default() -> Self {
        Self {
            item: None,
            wait: Duration::ZERO,
        }
    }
}

impl<T: PartialEq> QueueHead<T> {
    fn record_item(&mut self, item: Option<T>, elapsed: Duration) {
        self.wait = match item.is_some() && item == self.item {
            true => self.wait + elapsed,
            false => Duration::ZERO,
        };
        self.item = item;
    }
}

impl Context {
    /// Accounts for one tick of `elapsed`.
    pub fn measure_store_stall(&mut self, elapsed: Duration) {
        let stall = &mut self.lag.store_stall;
        let position = self.deferred.front().map(|(position, ..)| *position);
        stall.commit_head.record_item(position, elapsed);
        (stall.read_head).record_item(self.cold_reads.find_oldest_prefetch(), elapsed);
        stall.busy_shards.retain(|shard, duration| {
            *duration += elapsed;
            !self.store.has_bulk_capacity(*shard)
        });
    }
}
