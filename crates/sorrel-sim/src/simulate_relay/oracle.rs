//! The ground truth: what clients wrote, what the relay promised, and what it then delivered.
//!
//! It sees only what clients see. No client sends a confirmed cell again, so no replay can hide a
//! loss.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use sorrel_wire::frame::Tag;
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::{CellState, Push};
use sorrel_wire::{CELL_BYTES, Cell, CellId, MailboxId, ReadKey, ReleaseKey};

use super::violation::Violation;
use super::world::World;

/// How long an open subscription may withhold an owed cell. It covers a lease that expires, and
/// several rounds of anti-entropy on a lossy network.
const MAX_PUSH_DELAY: Duration = Duration::from_secs(20);

/// Names a mailbox of a simulation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct MailboxIndex(pub usize);

/// Names a cell of a simulation. Indexes ascend in the order of creation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CellIndex(pub usize);

pub(super) struct Oracle {
    pub mailboxes: Vec<MailboxRecord>,
    pub cells: Vec<CellRecord>,
    indexes: BTreeMap<CellId, CellIndex>,
    subscriptions: BTreeMap<Tag, SubscriptionRecord>,
}

pub(super) struct MailboxRecord {
    pub read_key: ReadKey,
    pub id: MailboxId,
    /// The confirmed cells that no client has acked or released, with their confirmation times.
    pub owed_cells: BTreeMap<CellIndex, Duration>,
    /// Every cell that was created for it.
    pub cells: Vec<CellIndex>,
}

pub(super) struct CellRecord {
    pub mailbox: MailboxIndex,
    pub id: CellId,
    pub release_key: ReleaseKey,
    pub is_confirmed: bool,
    /// A client has sent an ack or a release, whatever became of it.
    pub is_removal_requested: bool,
}

struct SubscriptionRecord {
    mailbox: MailboxIndex,
    opened_at: Duration,
    pushed_cells: BTreeSet<CellIndex>,
}

impl Oracle {
    pub fn new(world: &mut World) -> Self {
        let mailboxes = (0..world.options.mailbox_count).map(|_| {
            let read_key = ReadKey(world.rng.random());
            MailboxRecord {
                id: read_key.derive_write_key().derive_mailbox_id(),
                read_key,
                owed_cells: BTreeMap::new(),
                cells: Vec::new(),
            }
        });
        Self {
            mailboxes: mailboxes.collect(),
            cells: Vec::new(),
            indexes: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
        }
    }

    pub fn create_cell(&mut self, mailbox: MailboxIndex) -> CellIndex {
        let index = CellIndex(self.cells.len());
        let release_key = ReleaseKey(derive_bytes("simulated cell", &[&index.0.to_le_bytes()]));
        let record = &mut self.mailboxes[mailbox.0];
        let id = release_key.derive_cell_id(&record.id);
        record.cells.push(index);
        self.indexes.insert(id, index);
        self.cells.push(CellRecord {
            mailbox,
            id,
            release_key,
            is_confirmed: false,
            is_removal_requested: false,
        });
        index
    }

    pub fn build_cell(&self, index: CellIndex) -> Cell {
        let id = self.cells[index.0].id;
        let body = Bytes::from(id.0.repeat(CELL_BYTES / id.0.len()));
        let body = body.try_into().expect("the body has CELL_BYTES bytes");
        Cell { id, body }
    }

    /// Returns the index of `cell` if it is exactly what a client wrote to `mailbox`.
    pub fn verify_cell(&self, mailbox: MailboxIndex, cell: &Cell) -> Result<CellIndex, Violation> {
        let index = self.indexes.get(&cell.id).copied();
        index
            .filter(|index| self.cells[index.0].mailbox == mailbox)
            .filter(|index| self.build_cell(*index) == *cell)
            .ok_or(Violation::CorruptCell)
    }

    pub fn list_owed_cells(&self) -> impl Iterator<Item = CellIndex> {
        (self.mailboxes.iter()).flat_map(|mailbox| mailbox.owed_cells.keys().copied())
    }

    pub fn record_removal_request(&mut self, index: CellIndex) {
        let cell = &mut self.cells[index.0];
        cell.is_removal_requested = true;
        self.mailboxes[cell.mailbox.0].owed_cells.remove(&index);
    }

    pub fn record_confirmation(&mut self, world: &mut World, index: CellIndex) {
        let cell = &mut self.cells[index.0];
        if !std::mem::replace(&mut cell.is_confirmed, true) {
            world.statistics.confirmed_cells += 1;
            if !cell.is_removal_requested {
                (self.mailboxes[cell.mailbox.0].owed_cells).insert(index, world.get_now());
            }
        }
    }

    /// A device skips the upload of a cell that is `Stored`, so that is a confirmation too.
    pub fn record_probe(&mut self, world: &mut World, index: CellIndex, state: CellState) {
        match state {
            CellState::Stored => self.record_confirmation(world, index),
            CellState::Removed if !self.cells[index.0].is_removal_requested => {
                world.report_violation(Violation::FalselyRemoved(index));
            }
            CellState::Removed | CellState::Unknown => {}
        }
    }

    pub fn open_subscription(&mut self, now: Duration, tag: Tag, mailbox: MailboxIndex) {
        let record = SubscriptionRecord {
            mailbox,
            opened_at: now,
            pushed_cells: BTreeSet::new(),
        };
        self.subscriptions.insert(tag, record);
    }

    pub fn close_subscription(&mut self, tag: Tag) {
        self.subscriptions.remove(&tag);
    }

    /// Returns the cells of `push`.
    pub fn check_push(&mut self, tag: Tag, push: &Push) -> Result<Vec<CellIndex>, Violation> {
        let mailbox = self.subscriptions[&tag].mailbox;
        let cells = push
            .cells
            .iter()
            .map(|cell| self.verify_cell(mailbox, cell));
        let cells = cells.collect::<Result<Vec<_>, _>>()?;
        let subscription = (self.subscriptions.get_mut(&tag)).expect("the subscription is open");
        for index in &cells {
            let is_new = subscription.pushed_cells.insert(*index);
            if !is_new && !self.cells[index.0].is_removal_requested {
                return Err(Violation::DuplicatePush(tag, *index));
            }
        }
        let opened_at = subscription.opened_at;
        if push.is_caught_up
            && let Some(index) = self.find_unpushed_cell(tag, opened_at)
        {
            return Err(Violation::PrematureCaughtUp(tag, index));
        }
        Ok(cells)
    }

    /// Checks that every open subscription has pushed what was confirmed a while ago.
    pub fn check_freshness(&self, now: Duration) -> Result<(), Violation> {
        for (tag, subscription) in &self.subscriptions {
            if now >= subscription.opened_at + MAX_PUSH_DELAY
                && let Some(index) = self.find_unpushed_cell(*tag, now - MAX_PUSH_DELAY)
            {
                return Err(Violation::StaleSubscription(*tag, index));
            }
        }
        Ok(())
    }

    fn find_unpushed_cell(&self, tag: Tag, confirmed_by: Duration) -> Option<CellIndex> {
        let subscription = &self.subscriptions[&tag];
        let mut owed_cells = self.mailboxes[subscription.mailbox.0].owed_cells.iter();
        let (index, _) = owed_cells.find(|(index, confirmed_at)| {
            **confirmed_at <= confirmed_by && !subscription.pushed_cells.contains(index)
        })?;
        Some(*index)
    }
}
