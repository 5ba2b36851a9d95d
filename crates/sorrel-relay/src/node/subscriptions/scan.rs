//! The order in which a subscription pushes the cells that it could not push on arrival.
//!
//! 1. A first pass over the mailbox, in ID order, takes the cells with priority.
//! 2. New cells with priority, in arrival order. They interrupt the later steps.
//! 3. A second pass takes the rest of the mailbox.
//! 4. Other new cells, in arrival order, so that a large upload completes its messages one by one.
//!
//! The passes omit the new cells, and a new cell overtakes older ones only within an allowance. So the
//! time to the end of the passes, or to any waiting cell, does not depend on how fast a writer continues.
//!
//! An ordered subscription has only the two passes, and may start within either.

use std::collections::VecDeque;

use sorrel_store::{Store, StoreError};
use sorrel_wire::mailbox::MAX_BATCH_CELLS;
use sorrel_wire::{CellId, ReadPosition, WriteKey};

use super::cell_set::CellSet;
use crate::node::interface::MailboxSubscription;

/// One more than a push holds, so that a pass sees its end without further credit.
const PAGE_SIZE: usize = MAX_BATCH_CELLS + 1;

/// Further new cells of a class wait for another scan.
const MAX_QUEUED_COUNT: usize = 1 << 14;

/// Beyond this many cells, new ones get no more credit than those that they overtake.
const MAX_OVERTAKING_COUNT: usize = MAX_BATCH_CELLS;

#[derive(Default)]
pub struct Scan {
    /// `None` after the passes, or in a scan of new cells only.
    cursor: Option<Cursor>,
    priority_queue: ArrivalQueue,
    other_queue: ArrivalQueue,
    /// The cells of both queues, during the passes.
    queued_ids: CellSet,
    /// The cells that have overtaken older ones, less the older ones that were pushed since.
    overtaking_count: usize,
    /// The scan has found a cell for which there is no credit.
    needs_credit: bool,
}

#[derive(Clone, Copy, Default)]
struct Cursor {
    is_second_pass: bool,
    after: Option<CellId>,
    /// The first pass has left a cell to the second.
    has_skipped: bool,
    /// Each pass takes exactly its own class of cells.
    is_ordered: bool,
}

#[derive(Default)]
struct ArrivalQueue {
    cell_ids: VecDeque<CellId>,
    /// It then takes no more, so that it empties and another scan starts.
    has_overflowed: bool,
}

/// The next cells of a scan. Selecting them changes nothing, because their read may miss the cache.
#[derive(Default)]
pub struct Page {
    pub cell_ids: Vec<CellId>,
    /// The index entries that selecting them took.
    pub visited_count: usize,
    priority_count: usize,
    other_count: usize,
    next_cursor: Option<Cursor>,
    needs_credit: bool,
}

impl Scan {
    /// Returns a scan of the whole mailbox. The default takes new cells only.
    pub fn with_passes() -> Self {
        Self {
            cursor: Some(Cursor::default()),
            ..Self::default()
        }
    }

    /// Returns the scan of an ordered subscription.
    pub fn from_position(position: ReadPosition, write_key: &WriteKey) -> Self {
        let cursor = Cursor {
            is_second_pass: (position.after).is_some_and(|id| !write_key.has_priority(&id)),
            after: position.after,
            has_skipped: true,
            is_ordered: true,
        };
        Self {
            cursor: Some(cursor),
            ..Self::default()
        }
    }

    pub fn needs_credit(&self) -> bool {
        self.needs_credit
    }

    /// Returns whether it has passed every cell that the mailbox had at its start.
    pub fn has_finished_passes(&self) -> bool {
        self.cursor.is_none()
    }

    /// Returns how many new cells may be pushed before the waiting ones.
    pub fn get_overtaking_limit(&self) -> usize {
        match self.cursor.is_some() || !self.other_queue.cell_ids.is_empty() {
            true => MAX_OVERTAKING_COUNT.saturating_sub(self.overtaking_count),
            false => usize::MAX,
        }
    }

    pub fn record_overtaking(&mut self, cell_count: usize) {
        self.overtaking_count = (self.overtaking_count + cell_count).min(MAX_OVERTAKING_COUNT);
    }

    /// Takes a new cell that could not be pushed on arrival.
    pub fn defer_cell(&mut self, write_key: &WriteKey, cell_id: CellId) {
        let queue = match write_key.has_priority(&cell_id) {
            true => &mut self.priority_queue,
            false => &mut self.other_queue,
        };
        queue.has_overflowed |= queue.cell_ids.len() == MAX_QUEUED_COUNT;
        if !queue.has_overflowed {
            queue.cell_ids.push_back(cell_id);
            if self.cursor.is_some() && !self.queued_ids.contains(&cell_id) {
                self.queued_ids.insert(cell_id);
            }
        }
    }

    /// Selects at most `request.credit_cells` cells that are not in `unacked`.
    pub fn select_page(
        &self,
        store: &mut dyn Store,
        request: &MailboxSubscription,
        unacked: &CellSet,
    ) -> Result<Page, StoreError> {
        let overtaking_limit = self.get_overtaking_limit();
        let has_priority_cells = !self.priority_queue.cell_ids.is_empty() && overtaking_limit > 0;
        if let Some(cursor) = self.cursor
            && !(cursor.is_second_pass && has_priority_cells)
        {
            return cursor.select_page(store, request, unacked, &self.queued_ids);
        }
        let limit = MAX_BATCH_CELLS.min(request.credit_cells as usize);
        let mut page = Page {
            next_cursor: self.cursor,
            needs_credit: limit == 0,
            ..Page::default()
        };
        let (queue, taken_count, limit) = match has_priority_cells {
            true => (
                &self.priority_queue,
                &mut page.priority_count,
                limit.min(overtaking_limit),
            ),
            false => (&self.other_queue, &mut page.other_count, limit),
        };
        *taken_count = limit.min(queue.cell_ids.len());
        for cell_id in queue.cell_ids.range(..*taken_count) {
            // A cell that was discarded as corrupt arrives a second time.
            if !unacked.contains(cell_id) && !page.cell_ids.contains(cell_id) {
                page.cell_ids.push(*cell_id);
            }
        }
        Ok(page)
    }

    /// Moves past `page`. Returns false if no cell is left.
    pub fn skip_page(&mut self, page: &Page) -> bool {
        for cell_id in self.priority_queue.cell_ids.drain(..page.priority_count) {
            self.queued_ids.remove(&cell_id);
        }
        match page.priority_count {
            0 => self.overtaking_count = self.overtaking_count.saturating_sub(page.cell_ids.len()),
            cell_count => self.record_overtaking(cell_count),
        }
        if page.next_cursor.is_none() {
            self.queued_ids = CellSet::default();
        }
        self.other_queue.cell_ids.drain(..page.other_count);
        (self.cursor, self.needs_credit) = (page.next_cursor, page.needs_credit);
        let queues = [&self.priority_queue, &self.other_queue];
        self.cursor.is_some() || queues.iter().any(|queue| !queue.cell_ids.is_empty())
    }

    pub fn has_overflowed(&self) -> bool {
        self.priority_queue.has_overflowed || self.other_queue.has_overflowed
    }
}

impl Cursor {
    fn select_page(
        mut self,
        store: &mut dyn Store,
        request: &MailboxSubscription,
        unacked: &CellSet,
        queued_ids: &CellSet,
    ) -> Result<Page, StoreError> {
        let credit_cells = request.credit_cells as usize;
        if self.after.is_none() && !self.is_ordered {
            // If the credit covers all cells, the first pass would gain nothing.
            let cell_count = store.summarize_mailbox(&request.mailbox_id).cell_count;
            self.is_second_pass |= cell_count <= (credit_cells + unacked.count_cells()) as u64;
        }
        let listed = store.scan_cell_ids(&request.mailbox_id, self.after, PAGE_SIZE)?;
        let mut page = Page {
            visited_count: listed.visited_count,
            ..Page::default()
        };
        for cell_id in &listed.cell_ids {
            let is_in_first_pass = || request.write_key.has_priority(cell_id);
            let is_omitted = match self.is_ordered {
                true => self.is_second_pass && is_in_first_pass(),
                false => unacked.contains(cell_id) || queued_ids.contains(cell_id),
            };
            if !is_omitted {
                if !self.is_second_pass && !is_in_first_pass() {
                    self.has_skipped = true;
                } else if page.cell_ids.len() < MAX_BATCH_CELLS.min(credit_cells) {
                    page.cell_ids.push(*cell_id);
                } else {
                    page.needs_credit = true;
                    break;
                }
            }
            self.after = Some(*cell_id);
        }
        page.next_cursor = if page.needs_credit {
            Some(self)
        } else if let after @ Some(_) = listed.resume_after {
            Some(Self { after, ..self })
        } else {
            (self.has_skipped && !self.is_second_pass).then_some(Self {
                is_second_pass: true,
                is_ordered: self.is_ordered,
                ..Self::default()
            })
        };
        Ok(page)
    }
}
