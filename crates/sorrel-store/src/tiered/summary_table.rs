//! The summaries of one shard's mailboxes, in ID order, at about 40 bytes per mailbox.

use sorrel_wire::MailboxId;

use crate::{MailboxRange, ShardLayout, Summary};

/// Buckets divide the shard by this many further bits of the mailbox ID, which is uniform.
const BUCKET_BITS: u32 = 8;

pub(super) struct SummaryTable {
    /// Number of low bits of a mailbox ID that vary within a bucket.
    suffix_bits: u32,
    /// Empty until the first mailbox, because a node of a large cluster holds few shards.
    buckets: Vec<Bucket>,
    total: Summary,
    mailbox_count: u64,
}

#[derive(Clone, Default)]
struct Bucket {
    total: Summary,
    /// Sorted by ID; no summary is empty.
    mailboxes: Vec<(u128, Summary)>,
}

impl SummaryTable {
    pub fn new(layout: ShardLayout) -> Self {
        Self {
            suffix_bits: u128::BITS - u32::from(layout.get_bit_count()) - BUCKET_BITS,
            buckets: Vec::new(),
            total: Summary::default(),
            mailbox_count: 0,
        }
    }

    pub fn get_total(&self) -> Summary {
        self.total
    }

    pub fn get_mailbox_count(&self) -> u64 {
        self.mailbox_count
    }

    pub fn get_summary(&self, mailbox_id: &MailboxId) -> Summary {
        let key = u128::from_be_bytes(mailbox_id.0);
        let bucket = self.buckets.get(self.get_bucket_index(key));
        bucket
            .and_then(|bucket| Some(bucket.mailboxes[bucket.find_index(key).ok()?].1))
            .unwrap_or_default()
    }

    pub fn set_summary(&mut self, mailbox_id: &MailboxId, summary: Summary) {
        self.buckets.resize_with(1 << BUCKET_BITS, Bucket::default);
        let key = u128::from_be_bytes(mailbox_id.0);
        let bucket_index = self.get_bucket_index(key);
        let bucket = &mut self.buckets[bucket_index];
        let search_result = bucket.find_index(key);
        let mailboxes = &mut bucket.mailboxes;
        let previous = match (search_result, summary.cell_count) {
            (Ok(index), 0) => {
                self.mailbox_count -= 1;
                if mailboxes.capacity() > 2 * mailboxes.len() + 8 {
                    mailboxes.shrink_to_fit();
                }
                mailboxes.remove(index).1
            }
            (Ok(index), _) => std::mem::replace(&mut mailboxes[index].1, summary),
            (Err(_), 0) => return,
            (Err(index), _) => {
                self.mailbox_count += 1;
                if mailboxes.len() == mailboxes.capacity() {
                    mailboxes.reserve_exact(mailboxes.len() / 4 + 1);
                }
                mailboxes.insert(index, (key, summary));
                Summary::default()
            }
        };
        for total in [&mut bucket.total, &mut self.total] {
            *total += summary;
            *total -= previous;
        }
    }

    /// `range` must be nonempty and within the shard.
    pub fn summarize_range(&self, range: MailboxRange) -> Summary {
        let (first, last) = range.to_integers();
        let suffix_mask = (1 << self.suffix_bits) - 1;
        if first & suffix_mask != 0 || last & suffix_mask != suffix_mask {
            return self
                .iterate_mailboxes(range)
                .map(|(_, summary)| summary)
                .sum();
        }
        match self.select_buckets(first, last) {
            buckets if buckets.len() == self.buckets.len() => self.total,
            buckets => buckets.iter().map(|bucket| bucket.total).sum(),
        }
    }

    /// `range` must be nonempty and within the shard.
    pub fn iterate_mailboxes(
        &self,
        range: MailboxRange,
    ) -> impl Iterator<Item = (MailboxId, Summary)> {
        let (first, last) = range.to_integers();
        self.select_buckets(first, last)
            .iter()
            .flat_map(move |bucket| {
                &bucket.mailboxes[bucket.mailboxes.partition_point(|entry| entry.0 < first)..]
            })
            .take_while(move |(key, _)| *key <= last)
            .map(|(key, summary)| (MailboxId(key.to_be_bytes()), *summary))
    }

    fn select_buckets(&self, first: u128, last: u128) -> &[Bucket] {
        self.buckets
            .get(self.get_bucket_index(first)..=self.get_bucket_index(last))
            .unwrap_or_default()
    }

    fn get_bucket_index(&self, key: u128) -> usize {
        (key >> self.suffix_bits) as usize % (1 << BUCKET_BITS)
    }
}

impl Bucket {
    fn find_index(&self, key: u128) -> Result<usize, usize> {
        self.mailboxes.binary_search_by_key(&key, |entry| entry.0)
    }
}
