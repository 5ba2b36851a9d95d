//! Compares a mailbox by its newest changes, so that the cost follows the difference and not its size.
//!
//! Replicas nearly always differ by writes that were delayed or lost recently. The responder states
//! which of both sides' newest cells are live. The requester applies that to its own summary, and undoes
//! its other changes one by one. If the result is the responder's summary, it knows the responder's
//! cells exactly, as from a list of them. Otherwise it asks for more changes, and finally for that list.

use std::collections::{BTreeMap, BTreeSet};

use sorrel_store::{CellChange, EntryState, StoreError, Summary};
use sorrel_wire::{CellId, MailboxId};

use crate::message::{CellRange, ChangeAnswer, ChangeQuery, SyncQuery};
use crate::node::context::Context;

/// The least number of changes that are compared.
const MIN_CHANGE_COUNT: usize = 16;

/// Each further query asks for this many times as many.
const GROWTH_FACTOR: usize = 8;

/// A mailbox that needs more is listed.
const MAX_CHANGE_COUNT: usize = 1024;

/// The requester undoes this many changes beyond those that it has asked for.
const MAX_IN_FLIGHT_COUNT: usize = 64;

/// The cells in which a peer's mailbox differs from this node's.
#[derive(Default)]
pub struct CellDifference {
    /// Live at the peer, and absent here.
    pub absent_ids: Vec<CellId>,
    /// Live at the peer, with a tombstone here.
    pub removed_ids: Vec<CellId>,
    /// Live only here.
    pub own_ids: Vec<CellId>,
}

impl ChangeQuery {
    /// Returns the first query about a mailbox that probably has the requester's `summary`.
    pub fn from_summary(mailbox_id: MailboxId, summary: Summary) -> Self {
        Self {
            mailbox_id,
            summary,
            change_count: 0,
            cell_ids: Vec::new(),
        }
    }
}

/// Returns the next query about a mailbox that differs from `peer_summary`, after `previous_count` of
/// its changes have not explained that.
pub fn build_next_query(
    context: &mut Context,
    mailbox_id: MailboxId,
    peer_summary: Summary,
    previous_count: usize,
) -> Result<SyncQuery, StoreError> {
    let summary = context.store.summarize_mailbox(&mailbox_id);
    let Some(count) = select_change_count(previous_count * GROWTH_FACTOR, [summary, peer_summary])
    else {
        return Ok(SyncQuery::Cells(mailbox_id, CellRange::default(), summary));
    };
    let changes = list_changes(context, &mailbox_id, count)?;
    Ok(SyncQuery::Changes(ChangeQuery {
        mailbox_id,
        summary,
        change_count: count as u16,
        cell_ids: changes.iter().map(|change| change.cell_id).collect(),
    }))
}

/// Returns how many changes `answer` has compared at least.
pub fn count_compared_changes(query: &ChangeQuery, answer: &ChangeAnswer) -> usize {
    match query.change_count {
        0 if answer.live_ids.len() + answer.other_ids.len() > 0 => MIN_CHANGE_COUNT,
        count => count.into(),
    }
}

/// Returns `None` if a list of the mailbox is the cheaper answer.
pub fn answer_query(
    context: &mut Context,
    query: &ChangeQuery,
) -> Result<Option<ChangeAnswer>, StoreError> {
    let summary = context.store.summarize_mailbox(&query.mailbox_id);
    let count = select_change_count(query.change_count.into(), [summary, query.summary]);
    let Some(count) = count.filter(|_| query.cell_ids.len() <= MAX_CHANGE_COUNT) else {
        return Ok(None);
    };
    let mut cell_ids = BTreeSet::from_iter(query.cell_ids.iter().copied());
    let changes = list_changes(context, &query.mailbox_id, count)?;
    cell_ids.extend(changes.iter().map(|change| change.cell_id));
    context.scheduler.record_lookups(cell_ids.len());
    let mut answer = ChangeAnswer {
        summary,
        ..ChangeAnswer::default()
    };
    for cell_id in cell_ids {
        match context.store.get_state(&query.mailbox_id, &cell_id)? {
            EntryState::Live => answer.live_ids.push(cell_id),
            EntryState::Tombstone | EntryState::Absent => answer.other_ids.push(cell_id),
        }
    }
    Ok(Some(answer))
}

/// Returns `None` if the mailboxes also differ in older cells.
pub fn find_difference(
    context: &mut Context,
    query: &ChangeQuery,
    answer: &ChangeAnswer,
) -> Result<Option<CellDifference>, StoreError> {
    let mailbox_id = query.mailbox_id;
    let mut estimate = PeerEstimate {
        mailbox_id,
        digest: context.store.summarize_mailbox(&mailbox_id).digest.0,
        cells: BTreeMap::new(),
    };
    for (cell_ids, is_live) in [(&answer.live_ids, true), (&answer.other_ids, false)] {
        for cell_id in cell_ids {
            estimate.set_cell(context, *cell_id, is_live)?;
        }
    }
    if estimate.digest != answer.summary.digest.0 {
        let stated_ids = BTreeSet::from_iter(estimate.cells.keys().copied());
        let count = usize::from(query.change_count).max(MIN_CHANGE_COUNT) + MAX_IN_FLIGHT_COUNT;
        for change in list_changes(context, &mailbox_id, count)? {
            if estimate.digest != answer.summary.digest.0 && !stated_ids.contains(&change.cell_id) {
                estimate.set_cell(context, change.cell_id, change.was_live)?;
            }
        }
    }
    Ok((estimate.digest == answer.summary.digest.0).then(|| estimate.into_difference()))
}

/// The live cells that a peer may have: this node's, except for `cells`.
struct PeerEstimate {
    mailbox_id: MailboxId,
    digest: u64,
    /// Each with its state here, and whether it is live at the peer.
    cells: BTreeMap<CellId, (EntryState, bool)>,
}

impl PeerEstimate {
    fn set_cell(
        &mut self,
        context: &mut Context,
        cell_id: CellId,
        is_live: bool,
    ) -> Result<(), StoreError> {
        context.scheduler.record_lookups(1);
        let state = context.store.get_state(&self.mailbox_id, &cell_id)?;
        let previous = self.cells.insert(cell_id, (state, is_live));
        if is_live != previous.map_or(state == EntryState::Live, |(_, was_live)| was_live) {
            let summary = (context.options.digest_key).summarize_cell(&self.mailbox_id, &cell_id);
            self.digest = match is_live {
                true => self.digest.wrapping_add(summary.digest.0),
                false => self.digest.wrapping_sub(summary.digest.0),
            };
        }
        Ok(())
    }

    fn into_difference(self) -> CellDifference {
        let mut difference = CellDifference::default();
        for (cell_id, states) in self.cells {
            match states {
                (EntryState::Absent, true) => difference.absent_ids.push(cell_id),
                (EntryState::Tombstone, true) => difference.removed_ids.push(cell_id),
                (EntryState::Live, false) => difference.own_ids.push(cell_id),
                _ => {}
            }
        }
        difference
    }
}

/// Returns how many changes to compare, at least `min_count`, or `None` to list the mailbox.
fn select_change_count(min_count: usize, summaries: [Summary; 2]) -> Option<usize> {
    let [own_count, peer_count] = summaries.map(|summary| summary.cell_count);
    let count = (own_count.abs_diff(peer_count).saturating_mul(2))
        .max(min_count.max(MIN_CHANGE_COUNT) as u64);
    // The list of a small mailbox is no cheaper than two queries, because it visits its tombstones.
    let second_count = (MIN_CHANGE_COUNT * GROWTH_FACTOR) as u64;
    let max_count = (own_count.max(peer_count)).clamp(second_count, MAX_CHANGE_COUNT as u64);
    (count <= max_count).then_some(count as usize)
}

fn list_changes(
    context: &mut Context,
    mailbox_id: &MailboxId,
    limit: usize,
) -> Result<Vec<CellChange>, StoreError> {
    let changes = context.store.list_cell_changes(mailbox_id, limit)?;
    context.scheduler.record_lookups(changes.len());
    context.counters.listed_cells += changes.len() as u64;
    Ok(changes)
}
