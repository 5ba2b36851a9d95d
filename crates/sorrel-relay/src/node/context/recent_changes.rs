//! The last updates of each shard, with which a node tells writes in flight from a difference.
//!
//! Under load, a peer's summary always differs from this node's. If this node had that summary at some
//! time, it has every cell and record of the peer or their successors, and the peer has applied every
//! tombstone from before that time. So that range needs no comparison.

use std::collections::VecDeque;
use std::time::Duration;

use prefetch_index::prefetch_index;
use sorrel_store::{Digest, MailboxRange, ShardId, Summary};
use sorrel_wire::MailboxId;

use crate::prefetch::prefetch_value;

/// A change is kept for this long, and at most twice as long. It covers a round trip between regions,
/// and a tick.
const CHANGE_LIFETIME: Duration = Duration::from_millis(500);

/// Beyond this many changes, a new one replaces the oldest of its shard.
const MAX_CHANGE_COUNT: usize = 1 << 16;

/// The same within one shard, which bounds a search.
const MAX_SHARD_CHANGE_COUNT: usize = 1024;

pub struct RecentChanges {
    shard_changes: Vec<ShardChanges>,
    /// The shards that have any.
    changed_shards: Vec<ShardId>,
    change_count: usize,
    next_expiry_at: Duration,
}

#[derive(Default)]
struct ShardChanges {
    /// Oldest first. A search reads consecutive memory.
    changes: VecDeque<Change>,
    /// How many of them the next expiry drops.
    expiring_count: usize,
}

struct Change {
    time: Duration,
    mailbox_id: MailboxId,
    /// What it has added to the digest, with wrapping.
    difference: Digest,
}

impl RecentChanges {
    pub fn new(shard_count: usize) -> Self {
        Self {
            shard_changes: Vec::from_iter((0..shard_count).map(|_| ShardChanges::default())),
            changed_shards: Vec::new(),
            change_count: 0,
            next_expiry_at: Duration::ZERO,
        }
    }

    /// Starts loading the queue of `shard` into the CPU's cache.
    pub fn prefetch_shard(&self, shard: ShardId) {
        prefetch_value(&self.shard_changes[usize::from(shard.0)]);
    }

    /// The same for its next entry. It reads the queue, so it should follow [`Self::prefetch_shard`].
    pub fn prefetch_next_entry(&self, shard: ShardId) {
        if let Some(newest) = self.shard_changes[usize::from(shard.0)].changes.back() {
            let entries = std::slice::from_ref(newest);
            prefetch_index(entries, 1);
            prefetch_index(entries, 2);
        }
    }

    /// Records an update that has added `difference` to the digest of `shard`.
    pub fn record_change(
        &mut self,
        time: Duration,
        shard: ShardId,
        mailbox_id: MailboxId,
        difference: Digest,
    ) {
        if difference == Digest(0) {
            return;
        }
        let ShardChanges {
            changes,
            expiring_count,
        } = &mut self.shard_changes[usize::from(shard.0)];
        if changes.is_empty() {
            self.changed_shards.push(shard);
        } else if changes.len() == MAX_SHARD_CHANGE_COUNT || self.change_count >= MAX_CHANGE_COUNT {
            changes.pop_front();
            *expiring_count = expiring_count.saturating_sub(1);
            self.change_count -= 1;
        }
        self.change_count += 1;
        changes.push_back(Change {
            time,
            mailbox_id,
            difference,
        });
    }

    /// Once per [`CHANGE_LIFETIME`], drops the changes that the previous such call has kept. Reading
    /// their times would miss the cache several times per shard.
    pub fn expire_changes(&mut self, now: Duration) {
        if now < self.next_expiry_at {
            return;
        }
        self.next_expiry_at = now + CHANGE_LIFETIME;
        self.changed_shards.retain(|shard| {
            let ShardChanges {
                changes,
                expiring_count,
            } = &mut self.shard_changes[usize::from(shard.0)];
            changes.drain(..*expiring_count);
            self.change_count -= std::mem::replace(expiring_count, changes.len());
            if changes.capacity() > 8 * changes.len() {
                changes.shrink_to(2 * changes.len());
            }
            !changes.is_empty()
        });
    }

    /// Returns the last time, from `since` on, at which `range` had `peer_summary`, given that it has `summary` now.
    /// Only updates are undone, so a cell that was since discarded as corrupt prevents a match.
    pub fn find_match(
        &self,
        shard: ShardId,
        range: MailboxRange,
        since: Duration,
        [summary, peer_summary]: [Summary; 2],
    ) -> Option<Duration> {
        let (mut changes, Digest(mut digest)) =
            (self.list_changes(shard, range, since), summary.digest);
        let change = changes.find(|change| {
            digest = digest.wrapping_sub(change.difference.0);
            digest == peer_summary.digest.0
        });
        Some(change?.time)
    }

    /// Returns the newest first.
    fn list_changes(
        &self,
        shard: ShardId,
        range: MailboxRange,
        since: Duration,
    ) -> impl Iterator<Item = &Change> {
        (self.shard_changes[usize::from(shard.0)]
            .changes
            .iter()
            .rev())
        .take_while(move |change| change.time >= since)
        .filter(move |change| range.contains(&change.mailbox_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAILBOX_ID: MailboxId = MailboxId([0; 16]);

    /// Returns the time at which `shard` had `undone_count` fewer changes, each of which has added 1.
    fn find_time(changes: &RecentChanges, shard: u16, undone_count: usize) -> Option<Duration> {
        let summaries = [undone_count as u64, 0].map(|digest| Summary {
            digest: Digest(digest),
            ..Summary::default()
        });
        changes.find_match(ShardId(shard), MailboxRange::ALL, Duration::ZERO, summaries)
    }

    #[test]
    fn keeps_the_newest_changes_of_each_shard_until_they_expire() {
        let mut changes = RecentChanges::new(2);
        changes.record_change(Duration::ZERO, ShardId(0), MAILBOX_ID, Digest(1));
        for index in 0..=MAX_SHARD_CHANGE_COUNT as u64 {
            let time = Duration::from_micros(index);
            if index == 2 {
                changes.expire_changes(time);
            }
            changes.record_change(time, ShardId(1), MAILBOX_ID, Digest(1));
        }
        let oldest_time = Duration::from_micros(1);
        assert_eq!(find_time(&changes, 0, 1), Some(Duration::ZERO));
        assert_eq!(
            find_time(&changes, 1, MAX_SHARD_CHANGE_COUNT),
            Some(oldest_time)
        );
        assert_eq!(find_time(&changes, 1, MAX_SHARD_CHANGE_COUNT + 1), None);

        changes.expire_changes(CHANGE_LIFETIME);
        assert_eq!(find_time(&changes, 0, 1), Some(Duration::ZERO));

        changes.expire_changes(2 * CHANGE_LIFETIME);
        assert_eq!(find_time(&changes, 0, 1), None);
        assert_eq!(find_time(&changes, 1, MAX_SHARD_CHANGE_COUNT), None);
        assert!(find_time(&changes, 1, MAX_SHARD_CHANGE_COUNT - 1).is_some());
        assert_eq!(changes.changed_shards, [ShardId(1)]);
    }

    #[test]
    fn bounds_the_changes_of_all_shards_and_keeps_the_newest_of_each() {
        let shard_count = 2 * MAX_CHANGE_COUNT / MAX_SHARD_CHANGE_COUNT;
        let mut changes = RecentChanges::new(shard_count);
        for index in 0..2 * MAX_CHANGE_COUNT {
            let shard = ShardId((index / MAX_SHARD_CHANGE_COUNT) as u16);
            changes.record_change(Duration::ZERO, shard, MAILBOX_ID, Digest(1));
        }
        let change_count: usize = (changes.shard_changes.iter())
            .map(|shard| shard.changes.len())
            .sum();
        assert_eq!(change_count, changes.change_count);
        assert!(change_count <= MAX_CHANGE_COUNT + shard_count);
        assert!((0..shard_count as u16).all(|shard| find_time(&changes, shard, 1).is_some()));
    }
}
