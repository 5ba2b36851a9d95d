//! Names the cells of damaged index pages, so that a node can tell when it has them again.
//!
//! Their IDs are [computed](super::id_solver) from the bodies' tags. The directory counts a mailbox's
//! cells and markers together, so a body may belong to one of several mailboxes, each with another ID.

use std::ops::Range;

use super::Run;
use super::format::{Entry, PAGE_ENTRIES};
use super::id_solver::IdSolver;
use super::page_cache::PageCache;
use super::rebuild::visit_intact_entries;
use crate::{CellKey, LostCell};

/// The entries and the bodies between two intact cells, without the intact markers.
struct Gap {
    entry_indexes: Vec<u32>,
    body_indexes: Range<u32>,
}

impl Run {
    /// Returns `None` for a reconstructed directory, after a read error, for a zeroed body, or for more
    /// keys than `key_budget`, from which it subtracts their count.
    pub(super) fn list_lost_cells(&self, key_budget: &mut usize) -> Option<Vec<LostCell>> {
        // Such a directory omits the mailboxes that have no intact cell.
        if self.is_directory_reconstructed {
            return None;
        }
        let (mut cells, solver) = (Vec::new(), IdSolver::new(self));
        let find_slot_index =
            |index: &u32| (self.directory).partition_point(|slot| slot.packed_end >> 1 <= *index);
        for gap in self.list_gaps()? {
            let marker_count = gap.entry_indexes.len() - gap.body_indexes.len();
            let windows = gap.entry_indexes.windows(marker_count + 1);
            for (body_index, window) in gap.body_indexes.zip(windows) {
                let key_tag = solver.read_key_tag(body_index).ok()??;
                let slot_indexes =
                    find_slot_index(window.first()?)..=find_slot_index(window.last()?);
                let slots = self.directory[slot_indexes].iter();
                let keys = (slots.filter(|slot| slot.packed_end & 1 == 1)).map(|slot| CellKey {
                    mailbox_id: slot.mailbox_id,
                    cell_id: solver.solve_cell_id(key_tag, slot.mailbox_id),
                });
                let candidate_keys = Vec::from_iter(keys);
                *key_budget = key_budget.checked_sub(candidate_keys.len())?;
                cells.push(LostCell { candidate_keys });
            }
        }
        Some(cells)
    }

    fn list_gaps(&self) -> Option<Vec<Gap>> {
        let (entry_count, page_cache) = (
            self.descriptor.entry_count,
            &mut PageCache::from_slot_count(1),
        );
        let (mut gaps, mut damaged_indexes, mut next_body_index) = (Vec::new(), Vec::new(), 0);
        let mut finish_gap = |damaged_indexes: &mut Vec<u32>, body_index| {
            gaps.extend((!damaged_indexes.is_empty()).then(|| Gap {
                entry_indexes: std::mem::take(damaged_indexes),
                body_indexes: next_body_index..body_index,
            }));
            next_body_index = body_index + 1;
        };
        for start in (0..entry_count).step_by(PAGE_ENTRIES as usize) {
            let indexes = start..entry_count.min(start + PAGE_ENTRIES);
            if self.is_page_damaged(start / PAGE_ENTRIES) {
                damaged_indexes.extend(indexes);
                continue;
            }
            let is_intact =
                visit_intact_entries(self, page_cache, indexes.clone(), |_, _, entry| {
                    if let Entry::Cell { body_index } = entry {
                        finish_gap(&mut damaged_indexes, body_index);
                    }
                });
            if !is_intact.ok()? {
                damaged_indexes.extend(indexes);
            }
        }
        finish_gap(&mut damaged_indexes, self.descriptor.cell_count);
        Some(gaps)
    }
}
