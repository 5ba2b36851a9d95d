//! The order in which a subscription pushes stored cells: those with priority first, each class in
//! ID order.

use sorrel_store::{Store, StoreError};
use sorrel_wire::mailbox::MAX_BATCH_CELLS;
use sorrel_wire::{CellId, WriteKey};

use super::cell_set::CellSet;
use crate::node::interface::MailboxSubscription;

/// One more than a push holds, so that a scan sees its end without further credit.
const PAGE_SIZE: usize = MAX_BATCH_CELLS + 1;

/// Further new cells with priority wait for the next scan.
const MAX_URGENT_COUNT: usize = 4 * MAX_BATCH_CELLS;

#[derive(Default)]
pub struct Scan {
    cursor: Cursor,
    /// A cell has arrived that this scan may have passed.
    pub needs_rescan: bool,
    /// Those of these cells that have priority, in arrival order. They interrupt the second pass.
    urgent_ids: Vec<CellId>,
}

#[derive(Clone, Copy, Default)]
struct Cursor {
    is_second_pass: bool,
    after: Option<CellId>,
    /// The first pass has left a cell to the second.
    has_skipped: bool,
    /// The scan has found a cell for which there is no credit.
    needs_credit: bool,
}

/// The next cells of a scan. Selecting them changes nothing, because their read may miss the cache.
pub struct Page {
    pub cell_ids: Vec<CellId>,
    urgent_count: usize,
    /// `None` at the end of the scan.
    next_cursor: Option<Cursor>,
}

impl Scan {
    pub fn needs_credit(&self) -> bool {
        self.cursor.needs_credit
    }

    /// Takes a new cell that could not be pushed on arrival.
    pub fn defer_cell(&mut self, write_key: &WriteKey, cell_id: CellId) {
        self.needs_rescan = true;
        if self.urgent_ids.len() < MAX_URGENT_COUNT
            && write_key.has_priority(&cell_id)
            && !self.urgent_ids.contains(&cell_id)
        {
            self.urgent_ids.push(cell_id);
        }
    }

    /// Selects at most `request.credit_cells` cells that are not in `unacked`.
    pub fn select_page(
        &self,
        store: &mut dyn Store,
        request: &MailboxSubscription,
        unacked: &CellSet,
    ) -> Result<Page, StoreError> {
        let credit_cells = request.credit_cells as usize;
        let limit = MAX_BATCH_CELLS.min(credit_cells);
        let mut cursor = self.cursor;
        if cursor.is_second_pass && !self.urgent_ids.is_empty() {
            let urgent_count = limit.min(self.urgent_ids.len());
            let mut cell_ids = self.urgent_ids[..urgent_count].to_vec();
            cell_ids.retain(|cell_id| !unacked.contains(cell_id));
            cursor.needs_credit = limit == 0;
            return Ok(Page {
                cell_ids,
                urgent_count,
                next_cursor: Some(cursor),
            });
        }
        if cursor.after.is_none() {
            // If the credit covers all cells, the first pass would gain nothing.
            let cell_count = store.summarize_mailbox(&request.mailbox_id).cell_count;
            cursor.is_second_pass |= cell_count <= (credit_cells + unacked.count_cells()) as u64;
        }
        let listed_ids = store.list_cell_ids(&request.mailbox_id, cursor.after, PAGE_SIZE)?;
        let mut cell_ids = Vec::new();
        cursor.needs_credit = false;
        for cell_id in listed_ids.iter().filter(|id| !unacked.contains(id)) {
            if !cursor.is_second_pass && !request.write_key.has_priority(cell_id) {
                cursor.has_skipped = true;
            } else if cell_ids.len() < limit {
                cell_ids.push(*cell_id);
            } else {
                let passed_count = listed_ids.partition_point(|other| other < cell_id);
                cursor.after = listed_ids[..passed_count].last().copied().or(cursor.after);
                cursor.needs_credit = true;
                break;
            }
        }
        let next_cursor = if cursor.needs_credit {
            Some(cursor)
        } else if listed_ids.len() == PAGE_SIZE {
            let after = listed_ids.last().copied();
            Some(Cursor { after, ..cursor })
        } else {
            (cursor.has_skipped && !cursor.is_second_pass).then_some(Cursor {
                is_second_pass: true,
                ..Cursor::default()
            })
        };
        Ok(Page {
            cell_ids,
            urgent_count: 0,
            next_cursor,
        })
    }

    /// Moves past `page`. Returns whether the scan is complete.
    pub fn advance(&mut self, page: &Page) -> bool {
        self.urgent_ids.drain(..page.urgent_count);
        self.cursor = page.next_cursor.unwrap_or_default();
        page.next_cursor.is_none()
    }
}
