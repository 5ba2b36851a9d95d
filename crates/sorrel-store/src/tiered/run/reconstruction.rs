//! Reconstructs a damaged directory that has no copy in memory.
//!
//! Only the directory stores the mailbox IDs, so they are [computed](super::id_solver) from the bodies'
//! tags. A tag then no longer authenticates its body. Another occurrence of the computed ID does.

use std::collections::BTreeMap;
use std::ops::Range;

use sorrel_wire::MailboxId;

use super::format::{DIRECTORY_PAGE_INDEX, DirectoryRecord, Entry, Section, create_nonce};
use super::id_solver::{IdSolver, decrypt_unverified};
use super::page_cache::PageCache;
use super::rebuild::visit_intact_entries;
use super::{Run, index_directory};
use crate::tiered::memtable::to_cell_id;
use crate::{DigestKey, MailboxRange, StoreError, Summary};

/// The index of a cell's entry, and its computed mailbox ID.
type SolvedCell = (u32, MailboxId);

impl Run {
    /// Lists the intact cells in `range`, the markers whose mailbox the cells around them show, and the
    /// records. The result has no summaries and no filter, so only a rebuild may read it.
    ///
    /// Returns whether that is every cell and every record of the run. Only markers are then missing.
    pub fn reconstruct_directory(
        &mut self,
        digest_key: &DigestKey,
        range: MailboxRange,
    ) -> Result<bool, StoreError> {
        let (mut known_ids, has_all_records) = self.reconstruct_fences(digest_key)?;
        let mut cells = self.solve_mailbox_ids()?;
        cells.retain(|(_, id)| range.contains(id));
        known_ids.insert(self.descriptor.last_id);
        known_ids.extend(self.find_ids_in_directory(&cells)?);
        // A repetition proves less, because equal damage to adjacent bodies repeats a wrong ID.
        let has_all_cells = cells.len() == self.descriptor.cell_count as usize
            && cells.is_sorted_by_key(|(_, id)| *id)
            && cells.iter().all(|(_, id)| known_ids.contains(id));
        let repetitions = cells.windows(2).filter(|pair| pair[0].1 == pair[1].1);
        known_ids.extend(repetitions.map(|pair| pair[0].1));
        cells.retain(|(_, id)| known_ids.contains(id));

        let (mut mailboxes, mut end_index) = (Vec::new(), 0);
        for (mailbox_id, mut indexes) in group_cells(&cells) {
            if mailbox_id == self.descriptor.last_id {
                indexes.end = self.descriptor.entry_count;
            }
            self.unassigned_indexes.extend(end_index..indexes.start);
            mailboxes.push(DirectoryRecord {
                mailbox_id,
                entry_count: indexes.end - std::mem::replace(&mut end_index, indexes.end),
                has_cells: true,
                summary: Summary::default(),
            });
        }
        self.directory = index_directory(&mailboxes);
        self.is_directory_reconstructed = true;
        Ok(has_all_cells && has_all_records)
    }

    fn solve_mailbox_ids(&self) -> Result<Vec<SolvedCell>, StoreError> {
        let (mut entries, page_cache) = (Vec::new(), &mut PageCache::from_slot_count(1));
        let indexes = 0..self.descriptor.entry_count;
        visit_intact_entries(self, page_cache, indexes, |index, key, entry| {
            if let Entry::Cell { body_index } = entry {
                entries.push((index, to_cell_id(key), body_index));
            }
        })?;
        let (mut cells, solver) = (Vec::new(), IdSolver::new(self));
        for (index, cell_id, body_index) in entries {
            let key_tag = solver.read_key_tag(body_index)?;
            cells.extend(key_tag.map(|tag| (index, solver.solve_mailbox_id(tag, cell_id))));
        }
        Ok(cells)
    }

    /// Returns the IDs of `cells` of which the damaged directory still has either half.
    fn find_ids_in_directory(&self, cells: &[SolvedCell]) -> Result<Vec<MailboxId>, StoreError> {
        let nonce = create_nonce(Section::Index, DIRECTORY_PAGE_INDEX);
        let plaintext = decrypt_unverified(&self.key, nonce, self.read_sealed_directory()?);
        let mut halves = BTreeMap::new();
        for (_, id) in cells {
            halves.extend(id.0.chunks(8).map(|half| (half, *id)));
        }
        let ids = plaintext.windows(8).filter_map(|half| halves.get(half));
        Ok(ids.copied().collect())
    }
}

/// Returns each mailbox with the indexes from its first to its last cell, in ID order.
fn group_cells(cells: &[SolvedCell]) -> Vec<(MailboxId, Range<u32>)> {
    let mut end_indexes = BTreeMap::new();
    end_indexes.extend(cells.iter().map(|(index, id)| (id, index + 1)));
    let (mut groups, mut end_index) = (Vec::<(MailboxId, _)>::new(), 0);
    for (index, id) in cells {
        if *index >= end_index {
            end_index = end_indexes[id];
            // Equal damage to adjacent bodies repeats a wrong ID. It may be either of two out of order.
            if groups.pop_if(|previous| previous.0 > *id).is_none() {
                groups.push((*id, *index..end_index));
            }
        }
    }
    groups
}
