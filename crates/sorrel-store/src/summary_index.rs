//! In-memory summaries of every mailbox and of every 16-bit prefix.

use std::collections::BTreeMap;
use std::ops::Bound;

use sorrel_wire::MailboxId;

use crate::{MailboxRange, Summary};

const SUFFIX_BITS: u32 = 112;
const SUFFIX_MASK: u128 = (1 << SUFFIX_BITS) - 1;

pub(crate) struct SummaryIndex {
    mailboxes: BTreeMap<u128, Summary>,
    buckets: Vec<Summary>,
    cell_count: u64,
}

impl SummaryIndex {
    pub fn new() -> Self {
        Self {
            mailboxes: BTreeMap::new(),
            buckets: vec![Summary::default(); 1 << 16],
            cell_count: 0,
        }
    }

    pub fn get_mailbox_count(&self) -> usize {
        self.mailboxes.len()
    }

    pub fn get_cell_count(&self) -> u64 {
        self.cell_count
    }

    pub fn get_summary(&self, mailbox_id: &MailboxId) -> Summary {
        self.mailboxes
            .get(&u128::from_be_bytes(mailbox_id.0))
            .copied()
            .unwrap_or_default()
    }

    pub fn set_summary(&mut self, mailbox_id: &MailboxId, summary: Summary) {
        let key = u128::from_be_bytes(mailbox_id.0);
        let previous = match summary.cell_count {
            0 => self.mailboxes.remove(&key),
            _ => self.mailboxes.insert(key, summary),
        };
        let bucket = &mut self.buckets[(key >> SUFFIX_BITS) as usize];
        self.cell_count += summary.cell_count;
        self.cell_count -= previous.unwrap_or_default().cell_count;
        *bucket += summary;
        *bucket -= previous.unwrap_or_default();
    }

    pub fn summarize_range(&self, range: MailboxRange) -> Summary {
        let first = u128::from_be_bytes(range.first.0);
        let last = u128::from_be_bytes(range.last.0);
        if first < last && first & SUFFIX_MASK == 0 && last & SUFFIX_MASK == SUFFIX_MASK {
            let indexes = (first >> SUFFIX_BITS) as usize..=(last >> SUFFIX_BITS) as usize;
            return self.buckets[indexes].iter().copied().sum();
        }
        self.iterate_mailboxes(range, None)
            .map(|(_, summary)| summary)
            .sum()
    }

    pub fn iterate_mailboxes(
        &self,
        range: MailboxRange,
        after: Option<MailboxId>,
    ) -> impl Iterator<Item = (MailboxId, Summary)> {
        let start = match after {
            Some(after) if after >= range.first => Bound::Excluded(u128::from_be_bytes(after.0)),
            _ => Bound::Included(u128::from_be_bytes(range.first.0)),
        };
        self.mailboxes
            .range((start, Bound::Unbounded))
            .map(|(key, summary)| (MailboxId(key.to_be_bytes()), *summary))
            .take_while(move |(mailbox_id, _)| *mailbox_id <= range.last)
    }
}
