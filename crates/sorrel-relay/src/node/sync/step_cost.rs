//! Tells the steps of pulls that may visit thousands of entries from the others, which do not wait for them.

use crate::message::{SyncAnswer, SyncQuery};

/// A comparison of more changes is a bulk step.
const MAX_SMALL_CHANGE_COUNT: u64 = 32;

/// Returns whether `query` is a bulk step at the responder.
pub fn is_bulk_query(query: &SyncQuery) -> bool {
    match query {
        SyncQuery::Mailboxes(..) | SyncQuery::Cells(..) | SyncQuery::Page(_) => true,
        SyncQuery::Changes(query) => u64::from(query.change_count) > MAX_SMALL_CHANGE_COUNT,
        SyncQuery::Exchange { .. } | SyncQuery::Seal(..) | SyncQuery::Missed(_) => false,
    }
}

/// Returns whether `answer` to `query` is a bulk step at the requester.
pub fn is_bulk_answer(query: &SyncQuery, answer: &SyncAnswer) -> bool {
    let own_summary = match query {
        SyncQuery::Seal(_, summary) => summary,
        SyncQuery::Changes(query) => &query.summary,
        _ => return is_bulk_query(query),
    };
    // The requester lists twice as many changes as the counts differ.
    is_bulk_query(query)
        || !matches!(answer, SyncAnswer::Changes(answer)
            if answer.summary.cell_count.abs_diff(own_summary.cell_count) <= MAX_SMALL_CHANGE_COUNT / 2)
}
