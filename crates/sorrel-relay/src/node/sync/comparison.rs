//! Turns a peer's summaries into the next queries of a pull.

use sorrel_store::{EntryState, MailboxRange, StoreError, Summary};
use sorrel_wire::mailbox::{MAX_BATCH_CELLS, MAX_BATCH_IDS};
use sorrel_wire::{CellId, MailboxId};

use super::{FAN_OUT_BITS, list_cell_range, summarize_cells, summarize_range};
use crate::message::{CellRange, SyncQuery};
use crate::node::context::Context;

/// Returns a query for each part that differs. A part that is empty at the peer offers nothing,
/// and the peer's own pull covers the other direction.
pub fn compare_mailbox_ranges(
    context: &mut Context,
    range: MailboxRange,
    peer_summaries: &[Summary],
) -> Result<Vec<SyncQuery>, StoreError> {
    let mut queries = Vec::new();
    let parts = std::iter::zip(range.split(FAN_OUT_BITS), peer_summaries);
    for (part, peer_summary) in parts.filter(|(_, summary)| summary.cell_count > 0) {
        let summary = summarize_range(context, part)?;
        if summary != *peer_summary {
            queries.push(SyncQuery::Mailboxes(part, summary));
        }
    }
    Ok(queries)
}

/// Returns a query for each mailbox that differs. Its answer has the peer's record.
pub fn compare_mailboxes(
    context: &mut Context,
    range: MailboxRange,
    peer_mailboxes: &[(MailboxId, Summary)],
) -> Result<Vec<SyncQuery>, StoreError> {
    let mut queries = Vec::new();
    for &(mailbox_id, peer_summary) in peer_mailboxes.iter().filter(|(id, _)| range.contains(id)) {
        let cell_summary = context.store.summarize_mailbox(&mailbox_id);
        let mut summary = cell_summary;
        if let Some(record) = context.store.get_record(&mailbox_id)? {
            summary += (context.options.digest_key).summarize_record(&mailbox_id, &record);
        }
        if summary != peer_summary {
            queries.push(SyncQuery::Cells(
                mailbox_id,
                CellRange::default(),
                cell_summary,
            ));
        }
    }
    Ok(queries)
}

pub fn compare_cell_ranges(
    context: &mut Context,
    mailbox_id: MailboxId,
    range: CellRange,
    peer_parts: &[(Option<CellId>, Summary)],
) -> Result<Vec<SyncQuery>, StoreError> {
    let cell_ids = list_cell_range(context, &mailbox_id, range)?;
    let mut remainder = cell_ids.as_slice();
    let mut after = range.after;
    let mut queries = Vec::new();
    for &(through, peer_summary) in peer_parts {
        let part = CellRange { after, through };
        let part_ids;
        (part_ids, remainder) =
            remainder.split_at(remainder.partition_point(|cell_id| !part.ends_before(cell_id)));
        let summary = summarize_cells(context, &mailbox_id, part_ids);
        if summary != peer_summary {
            queries.push(SyncQuery::Cells(mailbox_id, part, summary));
        }
        after = through;
    }
    Ok(queries)
}

pub fn compare_cell_ids(
    context: &mut Context,
    mailbox_id: MailboxId,
    range: CellRange,
    peer_ids: &[CellId],
) -> Result<Vec<SyncQuery>, StoreError> {
    let mut own_ids = list_cell_range(context, &mailbox_id, range)?;
    let (mut absent_ids, mut removed_ids) = (Vec::new(), Vec::new());
    for cell_id in peer_ids {
        if own_ids.binary_search(cell_id).is_err() {
            match context.store.get_state(&mailbox_id, cell_id)? {
                EntryState::Tombstone => removed_ids.push(*cell_id),
                EntryState::Absent => absent_ids.push(*cell_id),
                EntryState::Live => {}
            }
        }
    }
    own_ids.retain(|cell_id| peer_ids.binary_search(cell_id).is_err());
    let record = match removed_ids.is_empty() {
        true => None,
        false => context.store.get_record(&mailbox_id)?,
    };

    let mut fetch_batches = absent_ids.chunks(MAX_BATCH_CELLS);
    let mut remove_batches = removed_ids.chunks(MAX_BATCH_IDS);
    let mut check_batches = own_ids.chunks(MAX_BATCH_IDS);
    let queries = std::iter::from_fn(|| {
        let batches = [&mut fetch_batches, &mut remove_batches, &mut check_batches];
        let [fetch, remove, check] = batches.map(|ids| ids.next().unwrap_or_default().to_vec());
        (fetch.len() + remove.len() + check.len() > 0).then_some(SyncQuery::Exchange {
            mailbox_id,
            record: record.clone().filter(|_| !remove.is_empty()),
            fetch,
            remove,
            check,
        })
    });
    Ok(queries.collect())
}
