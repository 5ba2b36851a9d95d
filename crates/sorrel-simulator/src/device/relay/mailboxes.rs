//! What the model relay stores: per mailbox, cells with expiring tombstones, a seal and tokens.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::Duration;

use sorrel_wire::mailbox::{
    CellState, MAX_READER_TOKENS, RESERVED_CELLS, RefusalReason, TokenUpdate,
};
use sorrel_wire::{Cell, CellBody, CellId, MailboxId, ReaderToken};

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

/// How many replicas hold a cell, a seal or a token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Replication {
    Minority,
    Majority,
}

#[derive(Clone, Default)]
pub struct Mailboxes {
    pub limits: RelayLimits,
    cells: BTreeMap<MailboxId, BTreeMap<CellId, (CellBody, Replication)>>,
    cell_count: usize,
    seals: BTreeMap<MailboxId, Replication>,
    tokens: BTreeMap<MailboxId, BTreeMap<ReaderToken, Replication>>,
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

    pub fn get_seal(&self, mailbox_id: MailboxId) -> Option<Replication> {
        self.seals.get(&mailbox_id).copied()
    }

    pub fn add_seal(&mut self, mailbox_id: MailboxId, replication: Replication) {
        let seal = self.seals.entry(mailbox_id).or_insert(replication);
        *seal = replication.max(*seal);
    }

    pub fn lose_minority_seal(&mut self, mailbox_id: MailboxId) {
        if self.get_seal(mailbox_id) == Some(Replication::Minority) {
            self.seals.remove(&mailbox_id);
        }
    }

    pub fn list_tokens(&self, mailbox_id: MailboxId) -> Vec<(ReaderToken, Replication)> {
        let tokens = self.tokens.get(&mailbox_id).into_iter().flatten();
        tokens
            .map(|(token, replication)| (*token, *replication))
            .collect()
    }

    /// Returns false, and changes nothing, if `update` would leave too many tokens. A replaced token
    /// has no tombstone, so a late update brings it back.
    pub fn update_tokens(
        &mut self,
        mailbox_id: MailboxId,
        update: &TokenUpdate,
        replication: Replication,
    ) -> bool {
        let tokens = self.tokens.entry(mailbox_id).or_default();
        let is_kept = |token: &ReaderToken| !update.replaced.contains(token);
        let other_tokens = tokens.keys().filter(|&token| *token != update.token);
        if other_tokens.filter(|token| is_kept(token)).count() >= MAX_READER_TOKENS {
            return false;
        }
        if replication == Replication::Majority {
            tokens.retain(|token, _| is_kept(token));
        }
        let stored_replication = tokens.entry(update.token).or_insert(replication);
        *stored_replication = replication.max(*stored_replication);
        true
    }

    pub fn lose_minority_token(&mut self, mailbox_id: MailboxId, token: ReaderToken) {
        let tokens = self.tokens.entry(mailbox_id).or_default();
        if tokens.get(&token) == Some(&Replication::Minority) {
            tokens.remove(&token);
        }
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
        is_reserved: bool,
    ) -> Result<(), RefusalReason> {
        let is_present = |cell_id| self.get_replication(mailbox_id, cell_id).is_some();
        let is_new = |id| !is_present(id) && !self.tombstones.contains(&(mailbox_id, id));
        let added_count = append.iter().filter(|cell| is_new(cell.id)).count();
        let freed_count = released_ids.iter().filter(|id| is_present(**id)).count();
        if added_count <= freed_count {
            return Ok(());
        }
        let resulting_count = self.count_cells(mailbox_id) + added_count - freed_count;
        if is_reserved {
            let limit = (self.limits.mailbox_quota_cells.saturating_mul(2))
                .saturating_add(RESERVED_CELLS as usize);
            return (resulting_count <= limit)
                .then_some(())
                .ok_or(RefusalReason::MailboxQuota);
        }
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

    /// Loses each cell, seal, tombstone and token set for which `is_lost(mailbox_id, is_token_set)` is true.
    pub fn lose_writes(&mut self, mut is_lost: impl FnMut(MailboxId, bool) -> bool) {
        for (&mailbox_id, cells) in &mut self.cells {
            cells.retain(|_, _| !is_lost(mailbox_id, false));
        }
        self.cells.retain(|_, cells| !cells.is_empty());
        self.cell_count = self.cells.values().map(BTreeMap::len).sum();
        self.seals
            .retain(|&mailbox_id, _| !is_lost(mailbox_id, false));
        self.tombstone_queue.retain(|&(_, mailbox_id, cell_id)| {
            !(is_lost(mailbox_id, false) && self.tombstones.remove(&(mailbox_id, cell_id)))
        });
        self.tokens
            .retain(|&mailbox_id, _| !is_lost(mailbox_id, true));
    }

    /// Loses every cell, tombstone, seal and token.
    pub fn clear(&mut self) {
        *self = Self {
            limits: self.limits,
            ..Self::default()
        };
    }
}
