//! Summaries of a shard's mailboxes and ranges.

use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use prefetch_index::prefetch_index;
use serde::{Deserialize, Serialize};
use sorrel_wire::MailboxId;

use super::memtable::Memtable;
use crate::{MailboxRange, ShardLayout, Summary};

/// Buckets divide the shard by this many further bits of the mailbox ID.
const BUCKET_BITS: u32 = u8::BITS;

/// A mailbox ID as a big-endian integer, and its summary.
pub(super) type SummaryRow = (u128, Summary);

/// Slots of a [`SummaryTable`] per row. A row is then two slots past its home on average.
const SLOTS_PER_ROW: f64 = 1.25;

/// The nonempty mailboxes at a checkpoint, at 40 bytes each.
///
/// It is both a sorted array and a hash table. Mailbox IDs are uniform, so an ID interpolates to a
/// *home* slot, and each row is in the first free slot from its home on. A lookup is then one cache
/// miss that can be prefetched, where a binary search is about eight in sequence. An unused slot
/// repeats the ID before it, with an empty summary.
#[derive(Clone, Default)]
pub(super) struct SummaryTable {
    slots: Arc<[SummaryRow]>,
    /// The ID whose home is slot 0.
    first_key: u128,
    /// Slots per unit of the upper 64 bits of an ID.
    scale: f64,
}

/// The current summaries of a whole shard and of its buckets.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ShardTotals {
    pub summary: Summary,
    pub mailbox_count: u64,
    /// Number of low bits of a mailbox ID that vary within a bucket.
    suffix_bits: u32,
    /// Empty until the first cell, because a node of a large cluster holds few shards. Shared with the
    /// clones that checkpoints and manifests take of every shard at once.
    #[serde(with = "sparse_buckets")]
    buckets: Arc<[Summary]>,
}

/// Encodes only the nonempty buckets.
mod sparse_buckets {
    use std::sync::Arc;

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::Summary;

    pub fn serialize<S: Serializer>(buckets: &[Summary], output: S) -> Result<S::Ok, S::Error> {
        let rows = (0..=u8::MAX)
            .zip(buckets)
            .filter(|row| row.1.cell_count > 0);
        rows.collect::<Vec<_>>().serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Arc<[Summary]>, D::Error> {
        let mut buckets = Vec::new();
        for (index, summary) in Vec::<(u8, Summary)>::deserialize(input)? {
            buckets.resize(1 << super::BUCKET_BITS, Summary::default());
            buckets[usize::from(index)] = summary;
        }
        Ok(buckets.into())
    }
}

impl SummaryTable {
    /// `rows` are sorted and nonempty mailboxes.
    pub fn from_rows(rows: &[SummaryRow]) -> Self {
        let (Some(first), Some(last)) = (rows.first(), rows.last()) else {
            return Self::default();
        };
        let slot_count = rows.len() as f64 * SLOTS_PER_ROW;
        let table = Self {
            slots: Arc::default(),
            first_key: first.0,
            scale: slot_count / (((last.0 - first.0) >> u64::BITS) as f64 + 1.0),
        };
        let mut slots = Vec::with_capacity(2 * rows.len());
        let mut unused_slot = (first.0, Summary::default());
        for row in rows {
            slots.resize(slots.len().max(table.get_home_index(row.0)), unused_slot);
            slots.push(*row);
            unused_slot.0 = row.0;
        }
        Self {
            slots: slots.into(),
            ..table
        }
    }

    #[inline]
    pub fn prefetch_row(&self, key: u128) {
        let home_index = self.get_home_index(key);
        prefetch_index(&self.slots, home_index);
        prefetch_index(&self.slots, home_index + 2);
    }

    pub fn get_summary(&self, mailbox_id: &MailboxId) -> Summary {
        let key = u128::from_be_bytes(mailbox_id.0);
        let row = self.select_slots_from(key).first();
        row.filter(|row| row.0 == key)
            .map(|row| row.1)
            .unwrap_or_default()
    }

    pub fn iterate_rows(&self, range: MailboxRange) -> impl Iterator<Item = SummaryRow> {
        let (first, last) = range.to_integers();
        let slots = self.select_slots_from(first).iter().copied();
        slots
            .take_while(move |row| row.0 <= last)
            .filter(|row| row.1.cell_count > 0)
    }

    /// Returns the table with `newer_rows`, which are sorted, in place of its own.
    pub fn apply_rows(&self, newer_rows: Vec<SummaryRow>) -> Self {
        if newer_rows.is_empty() {
            return self.clone();
        }
        let rows = overlay_rows(self.iterate_rows(MailboxRange::ALL), newer_rows);
        Self::from_rows(&rows.collect::<Vec<_>>())
    }

    /// Returns the slots from the first whose ID is at least `key`. The search doubles its step,
    /// so IDs that someone has chosen to share a home cost a logarithmic time.
    fn select_slots_from(&self, key: u128) -> &[SummaryRow] {
        let mut slots = &self.slots[self.get_home_index(key).min(self.slots.len())..];
        let mut step = 1;
        while slots.get(step - 1).is_some_and(|row| row.0 < key) {
            slots = &slots[step..];
            step *= 2;
        }
        let window = &slots[..slots.len().min(step - 1)];
        &slots[window.partition_point(|row| row.0 < key)..]
    }

    /// Never decreases as `key` grows.
    #[inline]
    fn get_home_index(&self, key: u128) -> usize {
        let distance = (key.saturating_sub(self.first_key) >> u64::BITS) as u64;
        (distance as f64 * self.scale) as u32 as usize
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
            buckets: Arc::default(),
        }
    }

    #[inline]
    pub fn prefetch_bucket(&self, key: u128) {
        // The reference count precedes the first bucket.
        prefetch_index(&self.buckets, 0);
        prefetch_index(&self.buckets, self.get_bucket_index(key));
    }

    /// Records that the summary of the mailbox `key` changed from `previous` to `summary`.
    pub fn replace_summary(&mut self, key: u128, previous: Summary, summary: Summary) {
        if self.buckets.is_empty() {
            self.buckets = [Summary::default(); 1 << BUCKET_BITS].into();
        }
        let bucket_index = self.get_bucket_index(key);
        for total in [
            &mut Arc::make_mut(&mut self.buckets)[bucket_index],
            &mut self.summary,
        ] {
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

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn table_finds_uniform_clustered_and_extreme_mailbox_ids() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (row_count, shift) in itertools::iproduct!([1, 2, 3, 1000], [0, 30, 100]) {
            let clustered_keys = (0..row_count).map(|_| rng.random::<u128>() >> shift | 1);
            let extreme_key = (row_count == 3).then_some(u128::MAX);
            let keys = clustered_keys.chain(extreme_key).sorted().dedup();
            let to_summary = |cell_count| Summary {
                cell_count,
                ..Summary::default()
            };
            let rows: Vec<_> = keys.zip((1..).map(to_summary)).collect();
            let table = SummaryTable::from_rows(&rows);
            let to_id = |key: u128| MailboxId(key.to_be_bytes());
            for (index, &(key, expected)) in rows.iter().enumerate() {
                assert_eq!(table.get_summary(&to_id(key)), expected);
                assert_eq!(table.get_summary(&to_id(key - 1)), Summary::default());
                let range = MailboxRange {
                    first: to_id(key - 1),
                    ..MailboxRange::ALL
                };
                assert!(table.iterate_rows(range).eq(rows[index..].iter().copied()));
            }
        }
    }
}
