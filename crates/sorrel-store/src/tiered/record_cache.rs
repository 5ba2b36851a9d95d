//! The small records that were last used, and absent ones.
//!
//! It spares a subscriber's acks a page read after each checkpoint, so it should hold the mailboxes of
//! all online devices. Its segments grow and are emptied one at a time, so no call takes long.

use foldhash::HashMap;
use sorrel_wire::MailboxId;

use super::key_hasher::KeyHasher;
use super::run::records::MAX_INLINE_BYTES;
use crate::{Record, StoreOptions};

/// The cache has one entry per this many bytes of the memory tier, and takes about a sixth of its size.
const TIER_BYTES_PER_RECORD: usize = 600;

/// A segment is emptied at about this size, which fills a table of 2,048 buckets.
const MAX_SEGMENT_RECORDS: usize = 1792;

pub(super) struct RecordCache {
    hasher: KeyHasher,
    segments: Vec<Segment>,
    max_segment_records: usize,
    /// Counts the calls of [`Self::clear`].
    generation: u64,
}

#[derive(Default)]
struct Segment {
    records: HashMap<MailboxId, Option<Record>>,
    /// `records` are void unless this is the cache's generation.
    generation: u64,
}

impl RecordCache {
    pub fn new(hasher: &KeyHasher, options: &StoreOptions) -> Self {
        let max_count = (options.memory_tier_bytes / TIER_BYTES_PER_RECORD).max(1);
        let segment_count = max_count.div_ceil(MAX_SEGMENT_RECORDS);
        Self {
            hasher: hasher.clone(),
            segments: (0..segment_count).map(|_| Segment::default()).collect(),
            max_segment_records: max_count / segment_count,
            generation: 0,
        }
    }

    pub fn clear(&mut self) {
        self.generation += 1;
    }

    /// Returns `None` if the cache does not know whether the mailbox has a record.
    #[inline]
    pub fn find_record(&self, mailbox_id: &MailboxId) -> Option<&Option<Record>> {
        let segment = &self.segments[self.get_segment_index(mailbox_id)];
        (segment.records.get(mailbox_id)).filter(|_| segment.generation == self.generation)
    }

    pub fn remove_record(&mut self, mailbox_id: &MailboxId) {
        let index = self.get_segment_index(mailbox_id);
        self.segments[index].records.remove(mailbox_id);
    }

    pub fn replace_record(&mut self, mailbox_id: &MailboxId, record: Option<&Record>) {
        if record.is_some_and(|record| record.value.len() > MAX_INLINE_BYTES) {
            return self.remove_record(mailbox_id);
        }
        let index = self.get_segment_index(mailbox_id);
        let segment = &mut self.segments[index];
        if segment.records.len() >= self.max_segment_records
            || segment.generation != self.generation
        {
            segment.records.clear();
            segment.generation = self.generation;
        }
        segment.records.insert(*mailbox_id, record.cloned());
    }

    #[inline]
    fn get_segment_index(&self, mailbox_id: &MailboxId) -> usize {
        let hash = u128::from(self.hasher.hash_mailbox(mailbox_id));
        ((hash * self.segments.len() as u128) >> u64::BITS) as usize
    }
}
