//! The order in which writes enter a full [window](crate::write_window).
//!
//! It is self-clocked fair queueing: connections with waiting writes get equal shares of bytes. A
//! short send therefore overtakes uploads and outbox replays, and a greedy client delays only itself.

use std::collections::BTreeSet;

use sorrel_wire::frame::Tag;

/// The number of bytes that a connection which always has writes waiting would have sent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct VirtualTime(u64);

/// `limits.worker_request_bytes` bounds it.
#[derive(Debug, Default)]
pub(crate) struct FairQueue {
    /// Each write with its finish time. The second set has the [bulk](crate::bulk_window) writes.
    entries: [BTreeSet<(VirtualTime, Tag)>; 2],
    /// The latest finish time of the writes that have left.
    now: VirtualTime,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.entries.iter().all(BTreeSet::is_empty)
    }

    pub fn has_writes(&self, is_bulk: bool) -> bool {
        !self.entries[usize::from(is_bulk)].is_empty()
    }

    /// Queues a write of a connection whose previous one finishes at `previous_finish`, and returns
    /// its own finish time.
    pub fn push_write(
        &mut self,
        tag: Tag,
        write_bytes: usize,
        is_bulk: bool,
        previous_finish: VirtualTime,
    ) -> VirtualTime {
        let finish = VirtualTime(self.now.max(previous_finish).0 + write_bytes as u64);
        self.entries[usize::from(is_bulk)].insert((finish, tag));
        finish
    }

    /// Returns the latest finish time of a connection with `open_bytes`. Only one whose writes have left
    /// out of turn is beyond it.
    pub fn bound_finish(&self, open_bytes: usize) -> VirtualTime {
        VirtualTime(self.now.0 + open_bytes as u64)
    }

    /// Returns the next write and its finish time.
    pub fn find_next_write(&self, allows_bulk: bool) -> Option<(VirtualTime, Tag)> {
        let sets = self.entries[..=usize::from(allows_bulk)].iter();
        sets.filter_map(|set| set.first().copied()).min()
    }

    /// Records that the result of [`Self::find_next_write`] leaves.
    pub fn advance_time(&mut self, finish: VirtualTime) {
        self.now = self.now.max(finish);
    }

    pub fn remove_write(&mut self, tag: Tag, is_bulk: bool, finish: VirtualTime) {
        self.entries[usize::from(is_bulk)].remove(&(finish, tag));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_writes(queue: &mut FairQueue, tags: std::ops::Range<u64>, write_bytes: usize) {
        tags.fold(VirtualTime::default(), |previous_finish, tag| {
            queue.push_write(Tag(tag), write_bytes, tag % 2 == 0, previous_finish)
        });
    }

    fn pop_tags(queue: &mut FairQueue, tag_count: usize) -> Vec<u64> {
        let tags = std::iter::from_fn(|| {
            let (finish, tag) = queue.find_next_write(true)?;
            queue.advance_time(finish);
            queue.remove_write(tag, tag.0 % 2 == 0, finish);
            Some(tag)
        });
        tags.take(tag_count).map(|tag| tag.0).collect()
    }

    #[test]
    fn shares_bytes_equally_and_gives_an_idle_connection_no_credit() {
        let mut queue = FairQueue::default();
        push_writes(&mut queue, 10..14, 2_000);
        assert_eq!(pop_tags(&mut queue, 2), [10, 11]);
        push_writes(&mut queue, 20..25, 900);
        assert_eq!(pop_tags(&mut queue, 9), [20, 21, 12, 22, 23, 13, 24]);
        assert!(queue.is_empty());
    }
}
