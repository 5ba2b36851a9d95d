//! The last updates of each shard, with which a node tells writes in flight from a difference.
//!
//! Under load, a peer's summary always differs from this node's. If this node had that summary at some
//! time, it has every cell and record of the peer or their successors, and the peer has applied every
//! tombstone from before that time. So that range needs no comparison.

use std::collections::VecDeque;
use std::time::Duration;

use sorrel_store::{Digest, MailboxRange, ShardId, Summary};
use sorrel_wire::MailboxId;

/// It covers a round trip between regions, and a tick.
const CHANGE_LIFETIME: Duration = Duration::from_millis(500);

/// Beyond this many changes, the oldest is dropped.
const MAX_CHANGE_COUNT: usize = 1 << 14;

/// A search visits this many changes of a shard at most.
const MAX_SEARCH_COUNT: usize = 1024;

pub struct RecentChanges {
    /// Oldest first.
    changes: VecDeque<Change>,
    /// Changes are numbered from 1. This is the number of the oldest.
    first_number: u64,
    /// Per shard, the number of its newest change.
    newest_numbers: Vec<u64>,
}

struct Change {
    time: Duration,
    mailbox_id: MailboxId,
    /// What it has added to the digest, with wrapping.
    difference: Digest,
    /// The shard's previous change.
    previous_number: u64,
}

impl RecentChanges {
    pub fn new(shard_count: usize) -> Self {
        Self {
            changes: VecDeque::new(),
            first_number: 1,
            newest_numbers: vec![0; shard_count],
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
        if self.changes.len() == MAX_CHANGE_COUNT {
            self.drop_changes(1);
        }
        let number = self.first_number + self.changes.len() as u64;
        let newest_number = &mut self.newest_numbers[usize::from(shard.0)];
        self.changes.push_back(Change {
            time,
            mailbox_id,
            difference,
            previous_number: std::mem::replace(newest_number, number),
        });
    }

    pub fn expire_changes(&mut self, now: Duration) {
        let is_expired = |change: &Change| now >= change.time + CHANGE_LIFETIME;
        self.drop_changes(self.changes.partition_point(is_expired));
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
        let find_change = |number: u64| {
            self.changes
                .get(number.checked_sub(self.first_number)? as usize)
        };
        let newest = find_change(self.newest_numbers[usize::from(shard.0)]);
        std::iter::successors(newest, move |change| find_change(change.previous_number))
            .take(MAX_SEARCH_COUNT)
            .take_while(move |change| change.time >= since)
            .filter(move |change| range.contains(&change.mailbox_id))
    }

    fn drop_changes(&mut self, change_count: usize) {
        self.changes.drain(..change_count);
        self.first_number += change_count as u64;
    }
}
