//! The summaries and lists that both sides of a pull read from their stores.

use std::collections::BTreeMap;

use sorrel_store::{MailboxRange, StoreError, Summary};
use sorrel_wire::{CellId, MailboxId};

use crate::message::CellRange;
use crate::node::context::Context;

/// A range that differs is divided into `2^FAN_OUT_BITS` parts.
pub const FAN_OUT_BITS: u8 = 4;

/// The store keeps summaries of `2^BUCKET_BITS` equal parts of a shard. That of any narrower range
/// costs a pass over the shard's memtables, and a page of records from each layer.
const BUCKET_BITS: u32 = 8;

/// Such a pass costs about as much as visiting this many index entries.
const PASS_COST: usize = 512;

/// The live cells at the start of a range.
pub struct CellList {
    /// Ascending.
    pub cell_ids: Vec<CellId>,
    /// Set if the range may have further cells above this ID.
    pub resume_after: Option<CellId>,
}

/// Returns whether the parts of `range` are narrower than those whose summaries the store keeps.
pub fn is_narrow(context: &Context, range: MailboxRange) -> bool {
    let [first, last] = [range.first, range.last].map(|id| u128::from_be_bytes(id.0));
    let prefix_bits = context.map.get_layout().get_shard_count().ilog2() + BUCKET_BITS;
    last.saturating_sub(first) <= u128::MAX >> prefix_bits
}

/// Returns the summary of the cells and records in `range`.
pub fn summarize_range(context: &mut Context, range: MailboxRange) -> Result<Summary, StoreError> {
    if range.first == range.last {
        let mut summary = context.store.summarize_mailbox(&range.first);
        if let Some(record) = context.store.get_record(&range.first)? {
            summary += (context.options.digest_key).summarize_record(&range.first, &record);
        }
        return Ok(summary);
    }
    let mut summary = context.store.summarize_records(range)?;
    summary += context.store.summarize_range(range);
    Ok(summary)
}

/// Returns the summaries of the parts of `range`, with at most one pass over the memtables.
pub fn summarize_parts(
    context: &mut Context,
    range: MailboxRange,
) -> Result<Vec<Summary>, StoreError> {
    if is_narrow(context, range) {
        return Ok(sum_parts(
            range,
            &list_mailboxes(context, range, usize::MAX)?,
        ));
    }
    let parts = range.split(FAN_OUT_BITS);
    parts.map(|part| summarize_range(context, part)).collect()
}

/// Adds up `mailboxes` by the parts of `range`.
pub fn sum_parts(range: MailboxRange, mailboxes: &[(MailboxId, Summary)]) -> Vec<Summary> {
    let mut mailboxes = mailboxes.iter().peekable();
    let sum_part = |part: MailboxRange| {
        let members = std::iter::from_fn(|| mailboxes.next_if(|(id, _)| *id <= part.last));
        members.map(|(_, summary)| *summary).sum()
    };
    range.split(FAN_OUT_BITS).map(sum_part).collect()
}

/// Returns the mailboxes of `range` in ID order, each with the summary of its cells and its record. The
/// list is complete if it has fewer than `limit`.
pub fn list_mailboxes(
    context: &mut Context,
    range: MailboxRange,
    limit: usize,
) -> Result<Vec<(MailboxId, Summary)>, StoreError> {
    if range.first == range.last {
        let summary = summarize_range(context, range)?;
        return Ok(Vec::from_iter(
            (summary.cell_count > 0).then_some((range.first, summary)),
        ));
    }
    let records = context.store.list_records(range, None, limit)?;
    let mut mailboxes = BTreeMap::from_iter(context.store.list_mailboxes(range, None, limit));
    for (mailbox_id, digest) in records {
        let cell_count = 1;
        *mailboxes.entry(mailbox_id).or_default() += Summary { cell_count, digest };
    }
    (context.scheduler).record_sync_cost(PASS_COST + mailboxes.len());
    Ok(Vec::from_iter(mailboxes))
}

/// Lists `range` until it ends, or about `max_count` index entries are visited.
pub fn list_cells(
    context: &mut Context,
    mailbox_id: &MailboxId,
    range: CellRange,
    max_count: usize,
) -> Result<CellList, StoreError> {
    let mut list = CellList {
        cell_ids: Vec::new(),
        resume_after: range.after,
    };
    let mut visited_count = 0;
    while visited_count < max_count {
        let limit = list
            .cell_ids
            .len()
            .clamp(160, 1024)
            .min(max_count - visited_count);
        let page = context
            .store
            .scan_cell_ids(mailbox_id, list.resume_after, limit)?;
        visited_count += page.visited_count;
        list.resume_after = (page.resume_after)
            .filter(|last_id| range.through.is_none_or(|through| *last_id < through));
        let cell_ids = page.cell_ids.into_iter();
        (list.cell_ids).extend(cell_ids.take_while(|cell_id| !range.ends_before(cell_id)));
        if list.resume_after.is_none() {
            break;
        }
    }
    context.scheduler.record_sync_cost(visited_count);
    context.scheduler.record_lookups(list.cell_ids.len());
    context.counters.listed_cells += visited_count as u64;
    Ok(list)
}

pub fn summarize_cells(context: &Context, mailbox_id: &MailboxId, cell_ids: &[CellId]) -> Summary {
    let digest_key = &context.options.digest_key;
    let summaries = cell_ids.iter();
    summaries
        .map(|cell_id| digest_key.summarize_cell(mailbox_id, cell_id))
        .sum()
}
