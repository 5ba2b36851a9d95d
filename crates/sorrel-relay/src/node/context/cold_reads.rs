//! Work that waits for the disk, while the node goes on with everything else.
//!
//! The node reads its store in [`ReadMode::CachedOnly`]. A handler whose read misses the page cache
//! has changed nothing, or only what it may change twice. Its input is parked here, and is handled
//! again from the start, against the map and the store of that time. To the protocol that is a
//! message that the network has delayed.

use std::collections::BTreeMap;

use sorrel_store::{Prefetch, PrefetchClass, PrefetchId, ReadMode, StoreError};
use sorrel_wire::frame::NodeId;
use sorrel_wire::mailbox::Ack;

use super::Context;
use crate::message::PeerMessage;
use crate::node::interface::SubscriptionId;

/// Beyond this many parked messages, further ones are dropped, as a full link drops them. They hold
/// up to 64 KiB each. Acks and releases free space, so they may wait up to twice this count.
const MAX_MESSAGE_COUNT: usize = 2048;

/// Beyond this many parked scans, a subscription that needs the disk fails as overloaded.
const MAX_SCAN_COUNT: usize = 1 << 14;

/// An operation misses twice if it needs both index and bodies, and again after a merge or an
/// eviction. After this many misses it blocks, so that it always ends, with the read's error if
/// there is one.
const MAX_MISS_COUNT: u8 = 6;

/// What to repeat when a prefetch has finished.
pub enum Work {
    Message(NodeId, PeerMessage),
    Ack(SubscriptionId, Ack),
    Scan(SubscriptionId),
}

/// How often one operation has missed the page cache.
#[derive(Debug, Clone, Copy, Default)]
pub struct MissCount(u8);

#[derive(Default)]
pub struct ColdReads {
    parked: BTreeMap<PrefetchId, (Work, MissCount)>,
    scan_count: usize,
    /// The earlier misses of the operation in progress.
    miss_count: MissCount,
}

impl ColdReads {
    pub fn find_oldest_prefetch(&self) -> Option<PrefetchId> {
        self.parked.keys().next().copied()
    }

    /// Returns the parked messages of `node_id`.
    pub fn list_messages(&self, node_id: NodeId) -> impl Iterator<Item = &PeerMessage> {
        self.parked
            .values()
            .filter_map(move |(work, _)| match work {
                Work::Message(id, message) if *id == node_id => Some(message),
                _ => None,
            })
    }

    pub fn count_parked_work(&self) -> usize {
        self.parked.len()
    }
}

impl Work {
    fn is_removal(&self) -> bool {
        match self {
            Self::Ack(..) | Self::Message(_, PeerMessage::Remove(_)) => true,
            Self::Message(_, PeerMessage::Write { write, .. }) => {
                !write.operation.get_changes().1.is_empty()
            }
            Self::Message(..) | Self::Scan(_) => false,
        }
    }
}

impl Context {
    /// Parks the work of `create_work` if `result` is a miss, and returns any other error.
    #[inline]
    pub fn park_on_miss(
        &mut self,
        result: Result<(), StoreError>,
        create_work: impl FnOnce() -> Work,
    ) -> Result<(), StoreError> {
        let Err(StoreError::NotCached(prefetch)) = result else {
            return result;
        };
        self.park_work(prefetch, create_work());
        Ok(())
    }

    /// Starts `prefetch` for `work`. Returns false, and drops both, if too much is parked.
    pub fn park_work(&mut self, prefetch: Prefetch, work: Work) -> bool {
        let reads = &mut self.cold_reads;
        let max_message_count = MAX_MESSAGE_COUNT * if work.is_removal() { 2 } else { 1 };
        let class = match work {
            Work::Scan(_) if reads.scan_count < MAX_SCAN_COUNT => PrefetchClass::Backlog,
            Work::Message(..) | Work::Ack(..)
                if reads.parked.len() - reads.scan_count < max_message_count =>
            {
                PrefetchClass::Request
            }
            _ => {
                self.counters.shed_cold_reads += 1;
                return false;
            }
        };
        reads.scan_count += usize::from(class == PrefetchClass::Backlog);
        let id = self.store.start_prefetch(prefetch, class);
        (reads.parked).insert(id, (work, MissCount(reads.miss_count.0 + 1)));
        self.counters.cold_reads += 1;
        true
    }

    /// Returns work whose prefetch has finished. Run it with [`Self::repeat_work`].
    pub fn poll_ready_work(&mut self) -> Option<(Work, MissCount)> {
        let id = self.store.poll_finished_prefetch()?;
        let reads = &mut self.cold_reads;
        let (work, miss_count) = reads.parked.remove(&id).expect("each prefetch has work");
        reads.scan_count -= usize::from(matches!(work, Work::Scan(_)));
        Some((work, miss_count))
    }

    /// Runs an operation that has missed `miss_count` times.
    pub fn repeat_work<T>(&mut self, miss_count: MissCount, run: impl FnOnce(&mut Self) -> T) -> T {
        self.cold_reads.miss_count = miss_count;
        if miss_count.0 >= MAX_MISS_COUNT {
            self.store.set_read_mode(ReadMode::Blocking);
        }
        let result = run(self);
        self.store.set_read_mode(ReadMode::CachedOnly);
        self.cold_reads.miss_count = MissCount::default();
        result
    }
}
