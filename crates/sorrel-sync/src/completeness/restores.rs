//! Restores that no token can reveal, because the relay has lost the tokens or has never had any.
//!
//! A restored device then answers under its original's ID, and knows nothing of the blobs and the entries
//! that the original has written since the backup. The storage's instance ID shows that it may be such a
//! device, and a peer that remembers more of it than its storage does proves that.

use serde::{Deserialize, Serialize};
use sorrel_wire::mailbox::WriteResponse;

use super::heads::{EarlyReplay, EpochTrust, Heads};
use super::{Completeness, Evidence, RecoveryState};
use crate::base::database::Database;
use crate::base::storage::StorageResult;
use crate::history::History;
use crate::message::LossCause;
use crate::roster::Roster;
use crate::transport::context::Context;

/// Whether this storage is a backup that has kept its original's ID.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RestoreState {
    #[default]
    None,
    /// The instance ID has changed. A drain of intact mailboxes rules a restore out.
    Unchecked,
    /// No token can rule it out, so the original may have ended the epoch. The device keeps its ID once
    /// that is disproved.
    Assumed,
    /// Like `Assumed`, but a peer has had a status or an acknowledgment that this storage has not sent. The
    /// device then takes a new ID.
    Proven,
}

/// What remains to do for a copy that has had no token of its own.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CopyState {
    #[default]
    Settled,
    /// It was copied in format version 1, or before its founder's first sync, so even an intact relay may
    /// have no trace of its original. A member's heads end this, or else a report.
    Untraceable,
    /// It has taken a new ID. The slot of its entry, read after its first token, shows whether the relay has
    /// lost data in between.
    EntryUnverified,
    /// Like `Untraceable`, for a founder with a volatile instance ID. It has probably only been opened again, so it
    /// ends without a report.
    Reopened,
}

/// Whether an intact relay has a token of this storage.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TokenHistory {
    Confirmed,
    None,
    /// None, and no other device has ever been a member.
    NewFounder,
}

impl Completeness {
    pub fn is_restore_unchecked(&self) -> bool {
        self.stored.restore == RestoreState::Unchecked
    }

    pub fn is_restore_proven(&self) -> bool {
        self.stored.restore == RestoreState::Proven
    }

    pub fn awaits_original(&self) -> bool {
        matches!(
            self.stored.restore,
            RestoreState::Assumed | RestoreState::Proven
        )
    }

    pub fn has_unverified_entry(&self) -> bool {
        self.stored.copy == CopyState::EntryUnverified
    }

    /// Notices a storage that has been copied since its last commit. Returns whether it assumes a restore.
    pub fn handle_instance_id(&mut self, instance_id: u128, tokens: TokenHistory) -> bool {
        if self.stored.instance_id == Some(instance_id)
            || self.stored.instance_id.replace(instance_id).is_none()
        {
            return false;
        }
        *self.was_copied = true;
        if tokens == TokenHistory::NewFounder {
            self.handle_untraceable_copy();
            return false;
        }
        let is_checkable =
            tokens == TokenHistory::Confirmed && !self.is_recovering() && !self.awaits_original();
        match is_checkable {
            true => self.stored.restore = RestoreState::Unchecked,
            false => self.assume_restore(),
        }
        !is_checkable
    }

    /// Like [`Self::handle_instance_id`], for an ID that changes at each opening. Any opening may be that of a backup.
    ///
    /// An offline device gives no answer that depends on this, and on a full disk it must write nothing.
    pub fn handle_volatile_instance_id(
        &mut self,
        instance_id: u128,
        tokens: TokenHistory,
        is_connected: bool,
    ) -> bool {
        // Release 0.4.0 has stored no ID.
        if self.stored.instance_id.is_none() && tokens != TokenHistory::Confirmed {
            self.stored.instance_id = Some(instance_id);
        }
        if !is_connected || self.stored.instance_id == Some(instance_id) {
            return false;
        }
        self.stored.instance_id = Some(instance_id);
        *self.was_copied = true;
        match tokens {
            _ if self.awaits_original() => {}
            // Also during a recovery: the original has left later tokens, unless the relay has lost data again.
            TokenHistory::Confirmed => self.stored.restore = RestoreState::Unchecked,
            TokenHistory::NewFounder => self.stored.copy = CopyState::Reopened,
            TokenHistory::None => {
                // Unlike `assume_restore`, it records no loss: on an intact relay, an original has left tokens.
                self.stored.restore = RestoreState::Assumed;
                self.stored.evidence = Evidence::None;
                return true;
            }
        }
        false
    }

    pub fn handle_untraceable_copy(&mut self) {
        self.stored.copy = CopyState::Untraceable;
    }

    /// Lets an untraceable copy count as a restore that only its mailbox could rule out. Returns whether it is one.
    pub fn suspect_untraceable_copy(&mut self) -> bool {
        let is_untraceable =
            (self.stored.copy == CopyState::Reopened) | self.settle_untraceable_copy();
        if is_untraceable {
            self.stored.restore = RestoreState::Unchecked;
        }
        is_untraceable
    }

    /// The relay has lost the checkpoint, which could have ruled a restore out. Returns whether this device
    /// assumes one.
    pub fn handle_lost_tokens(&mut self) -> bool {
        let is_unchecked = self.is_restore_unchecked();
        if is_unchecked {
            self.assume_restore();
        }
        is_unchecked
    }

    /// A peer remembers more of this device than its storage does. Returns whether the restore is news.
    pub fn handle_restore_proof(&mut self) -> bool {
        let is_new = !self.awaits_original();
        if is_new {
            self.assume_restore();
        }
        self.stored.restore = RestoreState::Proven;
        is_new
    }

    /// The mailboxes are drained, so their tokens would have revealed a restore. An untraceable copy or an
    /// unproven import that waits for no member tells the app. A recovery ends with its own report.
    pub fn handle_drain(
        &mut self,
        history: &mut History,
        database: &mut Database,
    ) -> StorageResult {
        if self.is_restore_unchecked() {
            self.stored.restore = RestoreState::None;
        }
        if matches!(self.stored.heads, Heads::Known)
            && (self.settle_untraceable_copy()
                | (!self.is_recovering() && self.take_import_report()))
        {
            history.append_lost_history(LossCause::CopiedDirectory, database)?;
        }
        Ok(())
    }

    /// The import has found cells of an unknown device. A backup that waits for no member has nobody to ask
    /// for their blobs.
    pub fn handle_unreadable_cells(
        &mut self,
        history: &mut History,
        database: &mut Database,
    ) -> StorageResult {
        if matches!(self.stored.heads, Heads::Known) {
            self.settle_untraceable_copy();
            self.take_import_report();
            history.append_lost_history(LossCause::Import, database)?;
        }
        Ok(())
    }

    /// Returns whether this device awaits its original, and knows that its epoch is the last.
    pub fn can_finish_restore(&self) -> bool {
        self.awaits_original()
            && (self.is_last_epoch() || self.has_heads() && !self.is_recovering())
    }

    /// Ends the wait for the original, whose ID this device keeps.
    pub fn continue_as_original(&mut self) {
        self.stored.restore = RestoreState::None;
    }

    /// Starts over under an ID that no other storage has had. A member's heads will cover a lost mailbox too.
    pub fn continue_as_copy(&mut self) {
        let mut trust = EpochTrust::Trusted;
        if self.is_recovering() {
            (trust, self.stored.recovery) = (EpochTrust::Doubted, RecoveryState::PastLoss);
        }
        let stored = &mut *self.stored;
        stored.heads = Heads::Missing(trust, EarlyReplay::Due);
        // The members may have had another loss in the same epoch since the backup.
        stored.lost_history = None;
        (stored.restore, stored.copy) = (RestoreState::None, CopyState::EntryUnverified);
        self.entry_read = None;
    }

    /// Reads the entry that began `epoch`. Returns whether the relay has it, once that is known.
    pub fn verify_entry(
        &mut self,
        epoch: u64,
        roster: &Roster,
        context: &mut Context,
    ) -> StorageResult<Option<bool>> {
        if self.entry_read.is_none() {
            let transition = roster.load_transition(epoch, &mut context.database)?;
            self.entry_read = transition.map(|transition| transition.build_read());
        }
        let is_present = match &mut self.entry_read {
            Some((requests, expected)) => (requests.poll(context))
                .map(|responses| responses == [WriteResponse::Slot(Some(expected.clone()))]),
            None => Some(true),
        };
        if is_present.is_some() {
            (self.stored.copy, self.entry_read) = (CopyState::Settled, None);
        }
        Ok(is_present)
    }

    /// Returns whether this storage was an untraceable copy.
    pub(super) fn settle_untraceable_copy(&mut self) -> bool {
        let is_untraceable = self.stored.copy == CopyState::Untraceable;
        if is_untraceable || self.stored.copy == CopyState::Reopened {
            self.stored.copy = CopyState::Settled;
        }
        is_untraceable
    }

    /// The answers and the report so far may precede the backup.
    fn assume_restore(&mut self) {
        self.record_possible_loss();
        let stored = &mut *self.stored;
        stored.evidence = Evidence::None;
        if stored.recovery == RecoveryState::Reported {
            stored.recovery = RecoveryState::Recovering;
        }
        if stored.restore != RestoreState::Proven {
            stored.restore = RestoreState::Assumed;
        }
    }
}
