//! The mailbox whose contents prove that the relay has lost nothing since this device last knew of every blob.
//!
//! An empty mailbox of a later epoch proves nothing. So a connection reads the checkpoint's mailbox before
//! the current one, until a token in the current one replaces the checkpoint.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{Source, Subscription};
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::encoding::{Tagged, positional};
use crate::base::storage::StorageResult;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Checkpoint {
    /// The mailbox of this epoch has a confirmed token. Every update of its tokens adds a later one, so it
    /// has none, or only earlier ones, only if the relay has lost confirmed writes.
    Token(u64),
    /// The mailbox of this epoch has the status that brought the heads, or the token of its ack.
    Heads(u64),
}

#[derive(Default)]
pub(crate) struct CheckpointState {
    stored: Cached<StoredCheckpoint, Tagged>,
    pending_check: Option<PendingCheck>,
    /// Since the checkpoint was set or checked, each subscription has replaced one that was open. A relay
    /// that loses its data ends every subscription, so the checkpoint needs no further check.
    is_continuous: bool,
}

#[derive(Default, Encode, Decode)]
#[cfg_attr(test, derive(serde::Serialize, serde::Deserialize))]
pub(crate) struct StoredCheckpoint {
    #[cbor(n(0), with = "positional")]
    pub checkpoint: Option<Checkpoint>,
    /// The epoch whose first token was sent, but perhaps not confirmed. A check of the checkpoint has
    /// preceded that token, so its presence in the mailbox proves as much as another check.
    #[n(1)]
    pub sent_token_epoch: Option<u64>,
    /// The highest counter of the confirmed tokens in the mailbox of `checkpoint`.
    #[n(2)]
    #[cfg_attr(test, serde(default, skip_serializing_if = "Option::is_none"))]
    pub token_counter: Option<u32>,
    /// The epoch and the counter of the last confirmed marker, until the relay is known to have lost data.
    #[n(3)]
    #[cfg_attr(test, serde(default, skip_serializing_if = "Option::is_none"))]
    pub marker: Option<(u64, u32)>,
}

/// What the first push of the open subscription decides.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PendingCheck {
    /// It is from the mailbox of this checkpoint, which is lost unless the push has a token with at least
    /// this counter.
    Direct(Checkpoint, u32),
    /// It is from a later mailbox, and is valid only if it has a token.
    Skipped,
}

impl Checkpoint {
    pub fn get_epoch(self) -> u64 {
        let (Self::Token(epoch) | Self::Heads(epoch)) = self;
        epoch
    }
}

impl CheckpointState {
    pub fn get_checkpoint(&self) -> Option<Checkpoint> {
        self.stored.checkpoint
    }

    /// Returns whether this device would notice the loss of its mailbox of `epoch`.
    pub fn has_confirmed_token(&self, epoch: u64) -> bool {
        self.stored.checkpoint == Some(Checkpoint::Token(epoch))
    }

    pub fn has_any_token(&self) -> bool {
        matches!(self.stored.checkpoint, Some(Checkpoint::Token(_)))
    }

    /// Returns whether the device has the heads, and has yet to have its first token confirmed.
    pub fn awaits_first_token(&self) -> bool {
        matches!(self.stored.checkpoint, Some(Checkpoint::Heads(_)))
    }

    /// The mailbox of `epoch` has brought the heads, or a group has begun in it.
    pub fn handle_heads(&mut self, epoch: u64) {
        if !self.has_any_token() {
            self.stored.checkpoint = Some(Checkpoint::Heads(epoch));
            self.is_continuous = true;
        }
    }

    /// For a device that waits for a member's heads again.
    pub fn clear_checkpoint(&mut self) {
        *self.stored = StoredCheckpoint::default();
    }

    pub(super) fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.stored
            .transfer_state(database, Singleton::Checkpoint, direction)
    }

    /// Returns the epoch of the checkpoint, if its mailbox must be read before that of `current_epoch`.
    pub(super) fn find_unchecked_epoch(&self, current_epoch: u64) -> Option<u64> {
        let is_checked = self.is_continuous || self.stored.sent_token_epoch == Some(current_epoch);
        (self.stored.checkpoint.filter(|_| !is_checked)).map(Checkpoint::get_epoch)
    }

    pub(super) fn handle_new_subscription(&mut self, source: Source) {
        let token_counter = self.stored.token_counter.unwrap_or(0);
        self.pending_check = self.stored.checkpoint.and_then(|checkpoint| {
            let is_skipped =
                checkpoint.get_epoch() < source.epoch && !self.is_continuous && !source.is_final;
            match checkpoint.get_epoch() == source.epoch {
                true => Some(PendingCheck::Direct(checkpoint, token_counter)),
                false => is_skipped.then_some(PendingCheck::Skipped),
            }
        });
    }

    /// No subscription is open.
    pub(super) fn handle_interruption(&mut self) {
        self.is_continuous = false;
    }

    /// Returns whether the open subscription, whose first push has arrived, is valid. If not, the checkpoint
    /// is read next.
    pub(super) fn validate_skip(&mut self, has_own_token: bool) -> bool {
        if self
            .pending_check
            .take_if(|check| *check == PendingCheck::Skipped)
            .is_none()
        {
            return true;
        }
        match has_own_token {
            true => self.is_continuous = true,
            false => self.stored.sent_token_epoch = None,
        }
        has_own_token
    }

    /// Ends the check with the first push of the open subscription. Returns the checkpoint if it is lost.
    pub(super) fn finish_check(&mut self, subscription: &Subscription) -> Option<Checkpoint> {
        let Some(PendingCheck::Direct(checkpoint, min_counter)) = self.pending_check else {
            return None;
        };
        let has_token = subscription.had_tokens()
            && (subscription.get_max_counter()).is_none_or(|counter| min_counter <= counter);
        (self.pending_check, self.is_continuous) = (None, true);
        // Another process may have had a token confirmed since that push.
        let is_replaced = matches!(checkpoint, Checkpoint::Heads(_))
            && self.stored.checkpoint != Some(checkpoint);
        (!has_token && !is_replaced).then_some(checkpoint)
    }

    pub(super) fn handle_sent_token(&mut self, epoch: u64) {
        if self.stored.sent_token_epoch != Some(epoch) {
            self.stored.sent_token_epoch = Some(epoch);
        }
    }

    pub(super) fn handle_confirmed_token(&mut self, epoch: u64, counter: u32) {
        let known = match self.stored.checkpoint {
            Some(Checkpoint::Token(known_epoch)) => Some((known_epoch, self.stored.token_counter)),
            _ => None,
        };
        if known < Some((epoch, Some(counter))) {
            self.stored.checkpoint = Some(Checkpoint::Token(epoch));
            self.stored.token_counter = Some(counter);
        }
    }

    pub(super) fn handle_confirmed_marker(&mut self, epoch: u64, counter: u32) {
        if self.stored.marker < Some((epoch, counter)) {
            self.stored.marker = Some((epoch, counter));
        }
    }

    /// The relay is known to have lost data, which explains the loss of the last marker.
    pub fn clear_marker(&mut self) {
        if self.stored.marker.is_some() {
            self.stored.marker = None;
        }
    }

    /// Returns the counter of the last confirmed marker, if that is from `epoch`.
    pub(super) fn get_marker_counter(&self, epoch: u64) -> Option<u32> {
        let (marker_epoch, counter) = self.stored.marker?;
        (marker_epoch == epoch).then_some(counter)
    }

    /// Returns the highest counter of the confirmed tokens and markers.
    pub(super) fn get_max_counter(&self) -> u32 {
        let marker_counter = self.stored.marker.map(|(_, counter)| counter);
        self.stored.token_counter.max(marker_counter).unwrap_or(0)
    }

    /// Returns whether the relay may have lost uploads of `epoch` during an interruption, and no token.
    pub(super) fn needs_marker_check(&self, epoch: u64) -> bool {
        !self.is_continuous && self.stored.token_counter < self.get_marker_counter(epoch)
    }
}
