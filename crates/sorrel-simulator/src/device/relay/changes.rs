//! How a change of a mailbox reaches a minority or a majority of the replicas.

use rand::RngExt;
use sorrel_wire::mailbox::TokenUpdate;
use sorrel_wire::{Cell, CellId, MailboxId};

use super::mailboxes::Replication;
use super::{ModelRelay, RelayAction, RelayTask};

/// What a replica applies atomically.
#[derive(Clone)]
pub enum Change {
    Update(Update),
    Seal,
    Token(TokenUpdate),
    Ack(Vec<CellId>, TokenUpdate),
}

#[derive(Clone)]
pub struct Update {
    pub append: Vec<Cell>,
    pub released_ids: Vec<CellId>,
    pub marker: Option<TokenUpdate>,
    /// The epoch of the sending process, for the oracle.
    pub sender_epoch: u64,
}

/// Returns the ID under which the markers of `mailbox_id` are stored as tokens.
pub fn derive_marker_id(mailbox_id: MailboxId) -> MailboxId {
    MailboxId(mailbox_id.0.map(|byte| !byte))
}

impl Change {
    pub fn is_refused_by_seal(&self) -> bool {
        match self {
            Self::Update(update) => !update.append.is_empty(),
            Self::Token(_) => true,
            Self::Seal | Self::Ack(..) => false,
        }
    }
}

impl ModelRelay {
    /// Removals take effect only once they spread.
    pub(super) fn apply_to_minority(&mut self, mailbox_id: MailboxId, change: &Change) {
        let replication = Replication::Minority;
        match change {
            Change::Update(update) => {
                if let Some(marker) = &update.marker {
                    (self.mailboxes).update_tokens(
                        derive_marker_id(mailbox_id),
                        marker,
                        replication,
                    );
                }
                return self.store_cells(mailbox_id, &update.append, replication);
            }
            Change::Seal => self.mailboxes.add_seal(mailbox_id, replication),
            Change::Token(update) | Change::Ack(_, update) => {
                (self.mailboxes).update_tokens(mailbox_id, update, replication);
            }
        }
        self.notify_subscriptions(mailbox_id, &[]);
    }

    /// The only replica that has `change` is lost.
    pub(super) fn lose_minority(&mut self, mailbox_id: MailboxId, change: Change) {
        match change {
            Change::Update(update) => {
                if let Some(marker) = update.marker {
                    (self.mailboxes)
                        .lose_minority_token(derive_marker_id(mailbox_id), marker.token);
                }
                for cell in update.append {
                    let replication = self.mailboxes.get_replication(mailbox_id, cell.id);
                    if replication == Some(Replication::Minority) {
                        self.mailboxes.delete(mailbox_id, cell.id);
                    }
                }
            }
            Change::Seal => self.mailboxes.lose_minority_seal(mailbox_id),
            Change::Token(update) | Change::Ack(_, update) => {
                self.mailboxes.lose_minority_token(mailbox_id, update.token);
            }
        }
    }

    /// Returns false if the mailbox has too many tokens. Like anti-entropy, it ignores a seal.
    pub(super) fn apply_to_majority(&mut self, mailbox_id: MailboxId, change: Change) -> bool {
        let replication = Replication::Majority;
        let (removed_ids, token_update) = match change {
            Change::Update(update) => {
                self.apply_update(mailbox_id, update);
                return true;
            }
            Change::Seal => {
                self.mailboxes.add_seal(mailbox_id, replication);
                self.notify_subscriptions(mailbox_id, &[]);
                return true;
            }
            Change::Token(update) => (Vec::new(), update),
            Change::Ack(cell_ids, update) => (cell_ids, update),
        };
        let is_applied = (self.mailboxes).update_tokens(mailbox_id, &token_update, replication);
        if is_applied {
            for cell_id in removed_ids {
                self.remove_cell(mailbox_id, cell_id);
            }
            for token in token_update.replaced {
                let change = Change::Token(TokenUpdate::from_token(token));
                self.schedule_resurrection(RelayTask::Spread(mailbox_id, change));
            }
            self.notify_subscriptions(mailbox_id, &[]);
        }
        is_applied
    }

    pub(super) fn schedule_duplicate(&mut self, mailbox_id: MailboxId, change: &Change) {
        if self.rng.random_bool(self.faults.duplicate_request) {
            let max_delay = 2 * self.mailboxes.limits.tombstone_lifetime;
            self.defer_task(max_delay, RelayTask::Replay(mailbox_id, change.clone()));
        }
    }

    /// Stores `cells` regardless of the limits and the seal, and pushes them.
    pub fn store_cells(&mut self, mailbox_id: MailboxId, cells: &[Cell], replication: Replication) {
        let mut changed_ids = Vec::new();
        for cell in cells {
            let previous_replication = self.mailboxes.get_replication(mailbox_id, cell.id);
            if self.mailboxes.insert(mailbox_id, cell.clone(), replication)
                || previous_replication.is_some_and(|previous| previous < replication)
            {
                changed_ids.push(cell.id);
            }
        }
        self.notify_subscriptions(mailbox_id, &changed_ids);
    }

    fn apply_update(&mut self, mailbox_id: MailboxId, mut update: Update) {
        if let Some(marker) = update.marker.take() {
            self.apply_to_majority(derive_marker_id(mailbox_id), Change::Token(marker));
        }
        update.released_ids.retain(|&cell_id| {
            let is_effective =
                self.remove_cell(mailbox_id, cell_id) || self.has_tombstones_for_absent_cells;
            if is_effective {
                self.mailboxes.add_tombstone(self.now, mailbox_id, cell_id);
            }
            is_effective
        });
        self.actions.extend([
            RelayAction::Released(mailbox_id, update.released_ids, update.sender_epoch),
            RelayAction::Appended {
                mailbox_id,
                cell_ids: update.append.iter().map(|cell| cell.id).collect(),
                is_replicated: self.mailboxes.get_seal(mailbox_id) != Some(Replication::Majority),
            },
        ]);
        self.store_cells(mailbox_id, &update.append, Replication::Majority);
    }

    /// Replaces a cell with a tombstone. Returns whether it was stored.
    fn remove_cell(&mut self, mailbox_id: MailboxId, cell_id: CellId) -> bool {
        let Some(cell) = self.mailboxes.delete(mailbox_id, cell_id) else {
            return false;
        };
        self.mailboxes.add_tombstone(self.now, mailbox_id, cell_id);
        self.schedule_resurrection(RelayTask::Resurrect(mailbox_id, cell));
        true
    }

    fn schedule_resurrection(&mut self, task: RelayTask) {
        if self.rng.random_bool(self.faults.resurrection) {
            let lifetime = self.mailboxes.limits.tombstone_lifetime;
            let delay = lifetime.mul_f64(self.rng.random_range(1.0..2.0));
            self.actions.push_back(RelayAction::Schedule(delay, task));
        }
    }
}
