//! Summaries of a shard's mailboxes and ranges.

use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use prefetch_index::prefetch_index;
use sorrel_wire::MailboxId;

use super::memtable::Memtable;
use crate::{MailboxRange, ShardLayout, Summary};

/// Buckets divide the shard by this many further bits of the mailbox ID.
const BUCKET_BITS: u32 = 8;

/// A mailbox ID as a big-endian integer, and its summary.
pub(super) type SummaryRow = (u128, Summary);

/// The nonempty mailboxes at a checkpoint in ID order, at 32 bytes each.
#[derive(Clone, Default)]
pub(super) struct SummaryTable(Arc<[SummaryRow]>);

/// The current summaries of a whole shard and of its buckets.
pub(super) struct ShardTotals {
    pub summary: Summary,
    pub mailbox_count: u64,
    /// Number of low bits of a mailbox ID that vary within a bucket.
    suffix_bits: u32,
    /// Empty until the first cell, because a node of a large cluster holds few shards.
    buckets: Vec<Summary>,
}

impl SummaryTable {
    pub fn get_summary(&self, mailbox_id: &MailboxId) -> Summary {
        let search = self
            .0
            .binary_search_by_key(&u128::from_be_bytes(mailbox_id.0), |row| row.0);
        search.map(|index| self.0[index].1).unwrap_or_default()
    }

    pub fn select_rows(&self, range: MailboxRange) -> &[SummaryRow] {
        let (first, last) = range.to_integers();
        let rows = &self.0[self.0.partition_point(|row| row.0 < first)..];
        &rows[..rows.partition_point(|row| row.0 <= last)]
    }

    /// Returns the table with `newer_rows`, which are sorted, in place of its own.
    pub fn apply_rows(&self, newer_rows: Vec<SummaryRow>) -> Self {
        if newer_rows.is_empty() {
            return self.clone();
        }
        Self(overlay_rows(self.0.iter().copied(), newer_rows).collect())
    }
}

/// Returns the summaries that `memtable` changed in `range`, sorted.
pub(super) fn list_changed_rows(memtable: &Memtable, range: MailboxRange) -> Vec<SummaryRow> {
    let (first, last) = range.to_integers();
    let rows = memtable
        .mailboxes
        .iterate_entries()
        .map(|(mailbox_id, changes)| (u128::from_be_bytes(mailbox_id.0), changes.summary));
    let mut rows: Vec<_> = rows.filter(|row| (first..=last).contains(&row.0)).collect();
    rows.sort_unstable_by_key(|row| row.0);
    rows
}

/// Merges two sorted sequences, prefers `newer_rows`, and omits empty mailboxes.
pub(super) fn overlay_rows(
    rows: impl Iterator<Item = SummaryRow>,
    newer_rows: Vec<SummaryRow>,
) -> impl Iterator<Item = SummaryRow> {
    rows.merge_join_by(newer_rows, |older, newer| older.0.cmp(&newer.0))
        .map(EitherOrBoth::into_right)
        .filter(|row: &SummaryRow| row.1.cell_count > 0)
}

impl ShardTotals {
    pub fn new(layout: ShardLayout) -> Self {
        Self {
            summary: Summary::default(),
            mailbox_count: 0,
            suffix_bits: u128::BITS - u32::from(layout.get_bit_count()) - BUCKET_BITS,
            buckets: Vec::new(),
        }
    }

    #[inline]
    pub fn prefetch_bucket(&self, key: u128) {
        prefetch_index(&self.buckets, self.get_bucket_index(key));
    }

    /// Records that the summary of the mailbox `key` changed from `previous` to `summary`.
    pub fn replace_summary(&mut self, key: u128, previous: Summary, summary: Summary) {
        if self.buckets.is_empty() {
            self.buckets = vec![Summary::default(); 1 << BUCKET_BITS];
        }
        let bucket_index = self.get_bucket_index(key);
        for total in [&mut self.buckets[bucket_index], &mut self.summary] {
            *total += summary;
            *total -= previous;
        }
        self.mailbox_count += u64::from(summary.cell_count > 0);
        self.mailbox_count -= u64::from(previous.cell_count > 0);
    }

    /// Returns the summary of `range`, which is within the shard, if it consists of whole buckets.
    pub fn summarize_buckets(&self, range: MailboxRange) -> Option<Summary> {
        let (first, last) = range.to_integers();
        let suffix_mask = (1 << self.suffix_bits) - 1;
        (first & suffix_mask == 0 && last & suffix_mask == suffix_mask).then(|| {
            match self
                .buckets
                .get(self.get_bucket_index(first)..=self.get_bucket_index(last))
            {
                Some(buckets) if buckets.len() < self.buckets.len() => {
                    buckets.iter().copied().sum()
                }
                _ => self.summary,
            }
        })
    }

    fn get_bucket_index(&self, key: u128) -> usize {
        (key >> self.suffix_bits) as usize % (1 << BUCKET_BITS)
    }
}
