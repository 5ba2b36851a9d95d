//! One atomic change to a mailbox, and the rules that decide its effect.

use sorrel_wire::mailbox::MAX_BATCH_CELLS;
use sorrel_wire::{Cell, CellId, MailboxId};

use crate::{Digest, EntryState, LogPosition, Record, StoreError};

/// Appends, removals and a new record in one mailbox, applied entirely or not at all.
#[derive(Debug, Clone, Copy)]
pub struct Update<'a> {
    /// The mailbox.
    pub mailbox_id: MailboxId,
    /// At most [`MAX_BATCH_CELLS`] cells. One that is live, has a tombstone or is also in `remove`
    /// is skipped.
    pub append: &'a [Cell],
    /// Cells that get a tombstone, whether or not they are stored.
    pub remove: &'a [CellId],
    /// The update fails with [`StoreError::LimitExceeded`] if it grows the mailbox and the result
    /// has more live cells than this. `u64::MAX` means no limit.
    pub max_cell_count: u64,
    /// Replaces the mailbox's record, except that a seal stays.
    pub record: Option<&'a Record>,
    /// Which disk space `append` may use.
    pub space_class: SpaceClass,
}

/// The priority of new cells on a disk that is nearly full. Each class is refused before the next.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum SpaceClass {
    /// Limited to [`crate::Usage::available_bytes`].
    #[default]
    Normal,
    /// Copies of another replica's cells, which may have been confirmed.
    Repair,
    /// A reserved write, which devices need to release other cells.
    Reserved,
    /// Copies that a delivery is waiting for. They may use the space for merges and the reserve file.
    Delivery,
}

/// The result of a successful [`Update`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Applied {
    /// Confirm the update once this position is durable. For a duplicate it covers the earlier
    /// write, which may still be in flight.
    pub position: LogPosition,
    /// Live cells in the mailbox after the update.
    pub cell_count: u64,
    /// Bit `i` is set if `append[i]` became live through this update.
    pub inserted_mask: u64,
    /// Number of live cells that the update removed.
    pub removed_count: u64,
    /// What the update added to the wrapping sum of the mailbox's cell and record digests.
    pub digest_change: Digest,
}

/// The effect of an update, computed before anything changes. Reused to avoid allocation.
#[derive(Debug, Default)]
pub struct UpdatePlan {
    /// See [`Applied::inserted_mask`].
    pub inserted_mask: u64,
    /// The distinct cells that get a new tombstone, in ascending order, and whether each was live.
    pub tombstones: Vec<(CellId, bool)>,
    /// See [`Applied::removed_count`].
    pub removed_count: u64,
    /// See [`Applied::cell_count`].
    pub cell_count: u64,
}

impl<'a> Update<'a> {
    /// Returns an update that appends `cells` without a limit.
    pub fn from_appends(mailbox_id: MailboxId, cells: &'a [Cell]) -> Self {
        Self {
            mailbox_id,
            append: cells,
            remove: &[],
            max_cell_count: u64::MAX,
            record: None,
            space_class: SpaceClass::Normal,
        }
    }

    /// Returns an update that only replaces the record.
    pub fn from_record(mailbox_id: MailboxId, record: &'a Record) -> Self {
        Self {
            record: Some(record),
            ..Self::from_appends(mailbox_id, &[])
        }
    }

    /// Returns an update that removes `cell_ids`.
    pub fn from_removals(mailbox_id: MailboxId, cell_ids: &'a [CellId]) -> Self {
        Self {
            remove: cell_ids,
            ..Self::from_appends(mailbox_id, &[])
        }
    }
}

impl Applied {
    /// Returns the cells of the update's `append` that became live.
    pub fn select_inserted<'a>(
        &self,
        append: &'a [Cell],
    ) -> impl Iterator<Item = &'a Cell> + use<'a> {
        select_by_mask(append, self.inserted_mask)
    }
}

impl UpdatePlan {
    /// Plans `update` for a mailbox that has `cell_count` live cells.
    pub fn compute(
        &mut self,
        update: &Update<'_>,
        cell_count: u64,
        mut get_state: impl FnMut(&CellId) -> Result<EntryState, StoreError>,
    ) -> Result<(), StoreError> {
        if update.append.len() > MAX_BATCH_CELLS {
            return Err(StoreError::BatchTooLarge {
                append_count: update.append.len(),
                max_append_count: MAX_BATCH_CELLS,
            });
        }
        self.tombstones.clear();
        for cell_id in update.remove {
            match get_state(cell_id)? {
                EntryState::Tombstone => {}
                state => self.tombstones.push((*cell_id, state == EntryState::Live)),
            }
        }
        self.tombstones.sort_unstable();
        self.tombstones.dedup();
        self.removed_count = self.tombstones.iter().filter(|entry| entry.1).count() as u64;

        self.inserted_mask = 0;
        for (index, cell) in update.append.iter().enumerate() {
            let is_skipped = update.append[..index]
                .iter()
                .any(|other| other.id == cell.id)
                || self
                    .tombstones
                    .binary_search_by_key(&cell.id, |entry| entry.0)
                    .is_ok();
            if !is_skipped && get_state(&cell.id)? == EntryState::Absent {
                self.inserted_mask |= 1 << index;
            }
        }

        self.cell_count =
            cell_count + u64::from(self.inserted_mask.count_ones()) - self.removed_count;
        if self.cell_count > cell_count.max(update.max_cell_count) {
            return Err(StoreError::LimitExceeded {
                cell_count: self.cell_count,
                max_cell_count: update.max_cell_count,
            });
        }
        Ok(())
    }

    /// Returns whether the update changes no cell.
    pub fn is_empty(&self) -> bool {
        self.inserted_mask == 0 && self.tombstones.is_empty()
    }

    /// Returns the cells of the update's `append` that become live.
    pub fn select_inserted<'a>(
        &self,
        append: &'a [Cell],
    ) -> impl Iterator<Item = &'a Cell> + use<'a> {
        select_by_mask(append, self.inserted_mask)
    }

    /// Returns the result of the update, once it is logged at `position`.
    pub fn to_applied(&self, position: LogPosition, digest_change: Digest) -> Applied {
        Applied {
            digest_change,
            position,
            cell_count: self.cell_count,
            inserted_mask: self.inserted_mask,
            removed_count: self.removed_count,
        }
    }
}

fn select_by_mask(cells: &[Cell], mask: u64) -> impl Iterator<Item = &Cell> {
    let indexed_cells = cells.iter().zip(0..u64::BITS);
    indexed_cells.filter_map(move |(cell, index)| (mask >> index & 1 == 1).then_some(cell))
}
