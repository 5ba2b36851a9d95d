//! What a device knows while it recovers from the loss of its mailbox, and which of its peers do.
//!
//! Only a sender can say what it had sent. A member that is removed before it has said so causes a
//! loss report without a size, unless a peer has all that this member had sent.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::database::{Cached, Database, Direction, Singleton};
use crate::identity::DeviceId;
use crate::message::HeadsState;
use crate::roster::Roster;
use crate::storage::StorageResult;

#[derive(Default)]
pub(crate) struct Recovery {
    stored: Cached<StoredRecovery>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredRecovery {
    /// This device knows of all that was sent by the members whose removal precedes this epoch.
    complete_epoch: u64,
    /// The devices that have sent a full status since the loss.
    answered_ids: BTreeSet<DeviceId>,
    /// The peers whose newest full status of this epoch is [`HeadsState::Recovering`] or
    /// [`HeadsState::Unconfirmed`].
    recovering_ids: BTreeSet<DeviceId>,
}

impl Recovery {
    pub fn transfer(&mut self, database: &mut Database, direction: Direction) -> StorageResult {
        self.stored
            .transfer(database, Singleton::Recovery, direction)
    }

    /// Records the loss of the mailbox of `epoch`. With `is_repeated`, an earlier recovery is unfinished.
    pub fn record_loss(&mut self, epoch: u64, is_repeated: bool) {
        self.stored.answered_ids.clear();
        if !is_repeated {
            self.stored.complete_epoch = epoch;
        }
    }

    pub fn enter_epoch(&mut self) {
        if !self.stored.recovering_ids.is_empty() {
            self.stored.recovering_ids.clear();
        }
    }

    /// Records a full status that `peer_id` has sent in the current `epoch`, after the loss.
    pub fn record_answer(&mut self, peer_id: DeviceId, epoch: u64, state: HeadsState) {
        let stored = &mut *self.stored;
        stored.answered_ids.insert(peer_id);
        let covers_former_members = match state {
            HeadsState::Complete { lost_history_epoch } => {
                lost_history_epoch <= Some(stored.complete_epoch)
            }
            HeadsState::Recovering {
                covers_former_members,
            } => covers_former_members,
            HeadsState::Unconfirmed | HeadsState::Missing => false,
        };
        if covers_former_members {
            stored.complete_epoch = epoch;
        }
    }

    /// Records the `state` in the newest full status of `peer_id`.
    pub fn record_peer_state(&mut self, peer_id: DeviceId, state: HeadsState) {
        if matches!(
            state,
            HeadsState::Recovering { .. } | HeadsState::Unconfirmed
        ) {
            self.stored.recovering_ids.insert(peer_id);
        } else if self.stored.recovering_ids.contains(&peer_id) {
            self.stored.recovering_ids.remove(&peer_id);
        }
    }

    /// Returns the peers that will have the heads once every member has answered them.
    pub fn get_recovering_ids(&self) -> &BTreeSet<DeviceId> {
        &self.stored.recovering_ids
    }

    /// Returns whether this device knows of all that the former members had sent.
    pub fn covers_former_members(&self, roster: &Roster) -> bool {
        roster.iterate_listings().all(|(device_id, listing)| {
            listing.end_epoch <= Some(self.stored.complete_epoch)
                || self.stored.answered_ids.contains(&device_id)
        })
    }
}
