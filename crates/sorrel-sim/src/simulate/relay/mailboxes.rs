//! What the model relay stores: per mailbox, a set of cells with expiring tombstones.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::Duration;

use sorrel_wire::mailbox::{CellState, RefusalReason};
use sorrel_wire::{Cell, CellBody, CellId, MailboxId};

use crate::engine::time::HOUR;

/// Above the disk watermark, a mailbox may still grow to this many cells.
const RESERVE_CELLS: usize = 64;

/// The limits of the model relay.
#[derive(Debug, Clone, Copy)]
pub struct RelayLimits {
    /// Most cells in one mailbox.
    pub mailbox_quota_cells: usize,
    /// The disk watermark, in cells over all mailboxes.
    pub watermark_cells: usize,
    /// How long a removed cell counts as stored for appends.
    pub tombstone_lifetime: Duration,
}

impl Default for RelayLimits {
    fn default() -> Self {
        Self {
            mailbox_quota_cells: 65_536,
            watermark_cells: usize::MAX,
            tombstone_lifetime: HOUR,
        }
    }
}

/// How many replicas hold a cell.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Replication {
    Minority,
    Majority,
}

#[derive(Default)]
pub struct Mailboxes {
    pub limits: RelayLimits,
    cells: BTreeMap<MailboxId, BTreeMap<CellId, (CellBody, Replication)>>,
    cell_count: usize,
    tombstones: HashSet<(MailboxId, CellId)>,
    /// Tombstones with their creation time, oldest first.
    tombstone_queue: VecDeque<(Duration, MailboxId, CellId)>,
}

impl Mailboxes {
    pub fn count_all_cells(&self) -> usize {
        self.cell_count
    }

    pub fn count_cells(&self, mailbox_id: MailboxId) -> usize {
        self.cells.get(&mailbox_id).map_or(0, BTreeMap::len)
    }

    pub fn list_cell_ids(&self, mailbox_id: MailboxId) -> Vec<CellId> {
        let cells = self.cells.get(&mailbox_id).into_iter();
        cells.flat_map(BTreeMap::keys).copied().collect()
    }

    pub fn get_cell(&self, mailbox_id: MailboxId, id: CellId) -> Option<Cell> {
        let body = self.cells.get(&mailbox_id)?.get(&id)?.0.clone();
        Some(Cell { id, body })
    }

    pub fn get_state(&self, mailbox_id: MailboxId, cell_id: CellId) -> CellState {
        match self.get_replication(mailbox_id, cell_id) {
            Some(Replication::Majority) => CellState::Stored,
            _ if self.tombstones.contains(&(mailbox_id, cell_id)) => CellState::Removed,
            _ => CellState::Unknown,
        }
    }

    pub fn get_replication(&self, mailbox_id: MailboxId, cell_id: CellId) -> Option<Replication> {
        Some(self.cells.get(&mailbox_id)?.get(&cell_id)?.1)
    }

    pub fn is_under_pressure(&self, mailbox_id: MailboxId) -> bool {
        self.count_cells(mailbox_id) > self.limits.mailbox_quota_cells / 4 * 3
            || self.cell_count >= self.limits.watermark_cells
    }

    /// Charges the net growth of an update against the limits.
    pub fn check_limits(
        &self,
        mailbox_id: MailboxId,
        append: &[Cell],
        released_ids: &[CellId],
    ) -> Result<(), RefusalReason> {
        let is_present = |cell_id| self.get_replication(mailbox_id, cell_id).is_some();
        let is_new = |id| !is_present(id) && !self.tombstones.contains(&(mailbox_id, id));
        let added_count = append.iter().filter(|cell| is_new(cell.id)).count();
        let freed_count = released_ids.iter().filter(|id| is_present(**id)).count();
        if added_count <= freed_count {
            return Ok(());
        }
        let resulting_count = self.count_cells(mailbox_id) + added_count - freed_count;
        if resulting_count > self.limits.mailbox_quota_cells {
            Err(RefusalReason::MailboxQuota)
        } else if self.cell_count >= self.limits.watermark_cells && resulting_count > RESERVE_CELLS
        {
            Err(RefusalReason::RelayFull)
        } else {
            Ok(())
        }
    }

    /// Stores `cell` unless it has a tombstone. Returns whether it was absent and is now stored.
    pub fn insert(&mut self, mailbox_id: MailboxId, cell: Cell, replication: Replication) -> bool {
        if self.tombstones.contains(&(mailbox_id, cell.id)) {
            return false;
        }
        let cells = self.cells.entry(mailbox_id).or_default();
        if let Some((_, stored_replication)) = cells.get_mut(&cell.id) {
            *stored_replication = replication.max(*stored_replication);
            return false;
        }
        cells.insert(cell.id, (cell.body, replication));
        self.cell_count += 1;
        true
    }

    /// Deletes a cell without leaving a tombstone, and returns it.
    pub fn delete(&mut self, mailbox_id: MailboxId, id: CellId) -> Option<Cell> {
        let (body, _) = self.cells.get_mut(&mailbox_id)?.remove(&id)?;
        self.cell_count -= 1;
        Some(Cell { id, body })
    }

    pub fn add_tombstone(&mut self, now: Duration, mailbox_id: MailboxId, cell_id: CellId) {
        if self.tombstones.insert((mailbox_id, cell_id)) {
            self.tombstone_queue.push_back((now, mailbox_id, cell_id));
        }
    }

    pub fn expire_tombstones(&mut self, now: Duration) {
        while let Some(&(created_at, mailbox_id, cell_id)) = self.tombstone_queue.front()
            && created_at + self.limits.tombstone_lifetime <= now
        {
            self.tombstones.remove(&(mailbox_id, cell_id));
            self.tombstone_queue.pop_front();
        }
    }

    /// Loses every cell and tombstone.
    pub fn clear(&mut self) {
        *self = Self {
            limits: self.limits,
            ..Self::default()
        };
    }
}
