//! The recovery from the loss of this device's mailbox.
//!
//! Only a sender can say what it had sent, and a sender that has returned to a snapshot cannot even do that.
//! So no set of answers proves that nothing is missing, and every recovery tells the app.

use serde::{Deserialize, Serialize};
use sorrel_wire::loss::LossGeneration;

use super::Completeness;
use super::heads::{EpochTrust, Heads};
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::history::History;
use crate::message::HeadsState;
use crate::message::LossCause;
use crate::peers::peer_table::PeerTable;
use crate::roster::group::Group;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RecoveryState {
    /// Nothing has ever suggested that the relay has lost data.
    #[default]
    NoLoss,
    /// Something has, so a silent peer may be on another branch of the log.
    PastLoss,
    /// The mailbox may be lost. The device is not `synced`, and reports no blob as `sent`.
    Recovering,
    /// Like `Recovering`, but the app has its report, and only the wait for an original remains.
    Reported,
}

/// What the device has learned since the last loss or restore.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Evidence {
    #[default]
    None,
    /// It has won a slot, or has had a complete answer in an earlier epoch. So no original has a later epoch
    /// that it could still follow.
    LastEpoch,
    /// A peer with complete heads has answered in this epoch.
    CompleteAnswer,
}

/// The answers of a recovering device's peers in the current epoch.
pub(crate) struct Answers {
    pub epoch: u64,
    /// Every peer has sent a full status, or is abandoned.
    pub are_complete: bool,
    pub has_abandoned_peer: bool,
    /// A member, or this device, answers for an original that may have ended the epoch.
    pub has_awaited_original: bool,
}

impl Completeness {
    pub fn is_recovering(&self) -> bool {
        matches!(
            self.stored.recovery,
            RecoveryState::Recovering | RecoveryState::Reported
        )
    }

    pub fn has_noticed_loss(&self) -> bool {
        self.stored.recovery != RecoveryState::NoLoss
    }

    pub fn is_last_epoch(&self) -> bool {
        self.stored.evidence >= Evidence::LastEpoch
    }

    pub fn get_generation(&self) -> Option<LossGeneration> {
        self.stored.generation
    }

    /// Returns whether `peer_id` has yet to say what it had sent to a mailbox that the relay has lost.
    pub fn awaits_answer(&self, peer_id: DeviceId, group: &Group, peers: &PeerTable) -> bool {
        self.is_recovering() && peers.get_inventory_epoch(peer_id) != Some(group.epoch)
    }

    /// Applies a new loss notice. A device without a checkpoint has no mailbox to lose, but its epoch may
    /// be over.
    pub fn handle_loss_notice(&mut self, generation: LossGeneration, has_checkpoint: bool) {
        self.stored.generation = Some(generation);
        self.record_possible_loss();
        if !has_checkpoint {
            self.set_epoch_trust(EpochTrust::Doubted);
        }
    }

    /// Starts a recovery, or starts it again.
    pub fn handle_mailbox_loss(&mut self) {
        let stored = &mut *self.stored;
        (stored.recovery, stored.evidence) = (RecoveryState::Recovering, Evidence::None);
    }

    /// Returns whether an abandoned member may have ended this epoch. The device may be `synced`, because it has
    /// reported a loss, but reports no blob as `sent`.
    pub fn is_epoch_assumed(&self) -> bool {
        self.stored.is_epoch_assumed.is_some()
    }

    pub fn assume_epoch(&mut self) {
        self.stored.is_epoch_assumed = Some(true);
    }

    /// Every member has answered, or one with complete heads has, or this device has won a slot.
    pub fn confirm_epoch(&mut self) {
        if self.is_epoch_assumed() {
            self.stored.is_epoch_assumed = None;
        }
    }

    pub fn handle_won_slot(&mut self) {
        self.confirm_epoch();
        if !self.is_last_epoch() {
            self.stored.evidence = Evidence::LastEpoch;
        }
    }

    /// Applies a full status that a peer has sent in the current epoch, after the loss.
    pub fn handle_answer(&mut self, state: HeadsState) {
        if self.is_recovering() && matches!(state, HeadsState::Complete { .. }) {
            self.stored.evidence = Evidence::CompleteAnswer;
        }
    }

    /// Tells the app of the loss once `answers` suffice, and ends the recovery unless an original is awaited.
    /// The log is on the relay again. Returns whether the recovery has ended.
    pub fn advance_recovery(
        &mut self,
        answers: Answers,
        history: &mut History,
        database: &mut Database,
    ) -> StorageResult<bool> {
        let has_complete_answer = self.stored.evidence == Evidence::CompleteAnswer;
        if !(self.is_recovering() && (answers.are_complete || has_complete_answer)) {
            return Ok(false);
        }
        // A device without heads inherits the report with them. The others do not wait for the user, who
        // may take long to remove an original.
        if self.stored.recovery == RecoveryState::Recovering && self.has_heads() {
            self.stored.recovery = RecoveryState::Reported;
            self.report_lost_history((answers.epoch, LossCause::RelayDataLoss), history, database)?;
        }
        if answers.has_awaited_original {
            return Ok(false);
        }
        self.stored.recovery = RecoveryState::PastLoss;
        self.set_epoch_trust(EpochTrust::Trusted);
        if answers.has_abandoned_peer && !has_complete_answer {
            self.assume_epoch();
            if matches!(self.stored.heads, Heads::Known) {
                self.stored.heads = Heads::Partial;
            }
        }
        Ok(true)
    }

    pub(super) fn record_possible_loss(&mut self) {
        if !self.has_noticed_loss() {
            self.stored.recovery = RecoveryState::PastLoss;
        }
    }
}
