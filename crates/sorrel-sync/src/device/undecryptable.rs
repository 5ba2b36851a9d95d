//! Cells that no known key decrypts. They are kept, because a later roster entry may bring the key.

use sorrel_wire::Cell;

use super::Device;
use crate::database::{Key, PagedScan, Table};
use crate::storage::{Storage, StorageError};
use crate::timing::REORDER_TIMEOUT;

/// Most undecryptable cells stored during a drain: twice a default mailbox, whose cells may all
/// come before the roster entry of their sender.
const MAX_DRAINING_UNDECRYPTABLE_CELLS: u64 = 131_072;

/// Most that are kept after a drain. One that is dropped leaves a gap, which repair fills.
const MAX_KEPT_UNDECRYPTABLE_CELLS: u64 = 4096;

/// Cells decrypted at a time when stored ones are retried.
const RETRY_BATCH_CELLS: usize = 1024;

impl<S: Storage> Device<S> {
    /// Opens the stored cells that a new roster entry has brought the key for.
    pub(super) fn retry_undecryptable(&mut self) -> Result<(), StorageError> {
        let mut scan = PagedScan::<Cell>::with_prefix(Key::new(Table::Undecryptable));
        let mut is_finished = self.state.core.undecryptable.stored_count == 0;
        while !is_finished {
            let mut cells = Vec::new();
            while !is_finished && cells.len() < RETRY_BATCH_CELLS {
                match scan.read_next(&mut self.database)? {
                    Some((key, cell)) if self.decrypt_cell(&cell).is_some() => {
                        self.delete_undecryptable(key)?;
                        self.unchecked_cell_count = self.unchecked_cell_count.saturating_sub(1);
                        cells.push(cell);
                    }
                    Some(_) => {}
                    None => is_finished = true,
                }
            }
            let (records, _) = self.open_cells(cells)?;
            // They are in random order too. The spool is emptied later in this commit.
            self.spool_records(records)?;
        }
        Ok(())
    }

    /// Returns whether a cell has stayed undecryptable. It may be damaged, or sealed under a link key
    /// that this device has lost.
    pub(super) fn has_new_undecryptable_cell(&mut self) -> Result<bool, StorageError> {
        if !self
            .timers
            .has_expired(self.state.core.undecryptable.check_due)
        {
            return Ok(false);
        }
        self.counters.invalid_cells += std::mem::take(&mut self.unchecked_cell_count);
        let counters = &mut self.state.core.undecryptable;
        let prefix = Key::new(Table::Undecryptable);
        let start = prefix.with_integer(counters.checked_index);
        (counters.checked_index, counters.check_due) = (counters.next_index, None);
        Ok(!self
            .database
            .scan::<Cell>(start, prefix.get_prefix_end(), 1)?
            .is_empty())
    }

    pub(super) fn store_undecryptable(&mut self, cell: &Cell) -> Result<(), StorageError> {
        self.unchecked_cell_count += 1;
        let counters = &mut self.state.core.undecryptable;
        if counters.stored_count < MAX_DRAINING_UNDECRYPTABLE_CELLS {
            let key = Key::new(Table::Undecryptable).with_integer(counters.next_index);
            self.database.put(key, cell)?;
            counters.stored_count += 1;
            counters.next_index += 1;
        }
        self.timers.start(&mut counters.check_due, REORDER_TIMEOUT);
        Ok(())
    }

    pub(super) fn trim_undecryptable(&mut self) -> Result<(), StorageError> {
        let mut scan = PagedScan::<Cell>::with_prefix(Key::new(Table::Undecryptable));
        // A device that waits to be added has no member's key yet, so any cell may be a record.
        while self.state.core.undecryptable.stored_count > MAX_KEPT_UNDECRYPTABLE_CELLS
            && self.state.get_roster_length() > 0
            && let Some((key, _)) = scan.read_next(&mut self.database)?
        {
            self.delete_undecryptable(key)?;
        }
        Ok(())
    }

    fn delete_undecryptable(&mut self, key: Key) -> Result<(), StorageError> {
        self.state.core.undecryptable.stored_count -= 1;
        self.database.delete(key)
    }
}
