//! How a device learns which blobs were sent before it joined, or before it was restored or upgraded.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Completeness, CopyState};
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::history::History;
use crate::message::LossCause;
use crate::message::{HeadsState, LostHistory};
use crate::peers::peer_table::PeerTable;

#[derive(Serialize, Deserialize)]
pub(crate) enum Heads {
    /// A new device or a copy. A member's heads end this, or every member's answer that it has none.
    Missing(EpochTrust, EarlyReplay),
    /// They are from format version 1, whose backups no token reveals. The set has the peers of that
    /// version that have not answered.
    Unconfirmed(BTreeSet<DeviceId>),
    /// An abandonment has ended the wait. Statuses say that the heads are missing, so that the peers keep
    /// waiting. A member's heads end this.
    Partial,
    Known,
}

/// Whether a device without heads may take its epoch for the last.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EpochTrust {
    Trusted,
    /// The relay has lost data, which may include the entry that has ended the epoch.
    Doubted,
}

/// Nothing shows a loss before the first token, so a device that no member answers repeats its log once.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EarlyReplay {
    Due,
    Started,
}

/// What a peer's full status has changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HeadsChange {
    None,
    /// Only what this device's statuses say.
    Description,
    /// Missing heads have arrived.
    Arrival,
    Confirmation,
}

impl Default for Heads {
    fn default() -> Self {
        Self::Missing(EpochTrust::Trusted, EarlyReplay::Due)
    }
}

impl Completeness {
    /// Returns whether this device has founded the group, or has had the heads from anywhere.
    pub fn has_heads(&self) -> bool {
        !matches!(self.stored.heads, Heads::Missing(..))
    }

    pub fn has_unconfirmed_heads(&self) -> bool {
        matches!(self.stored.heads, Heads::Unconfirmed(_))
    }

    pub fn awaits_confirmation(&self, peer_id: DeviceId) -> bool {
        matches!(&self.stored.heads, Heads::Unconfirmed(ids) if ids.contains(&peer_id))
    }

    /// Returns whether this device expects its first heads from the recovering `peer_id`.
    pub fn awaits_recovery_of(&self, peer_id: DeviceId, peers: &PeerTable) -> bool {
        !self.has_heads() && peers.is_recovering(peer_id)
    }

    /// Takes the stored heads for complete: those of a founder, or of a device of format version 1.
    pub fn assume_heads(&mut self) {
        self.stored.heads = Heads::Known;
    }

    /// Waits for a member's heads, because the imported ones do not cover what this device is owed.
    pub fn discard_imported_heads(&mut self) {
        if self.has_heads() {
            self.stored.heads = Heads::default();
        }
    }

    /// Waits for a member's heads again, because the relay has lost the mailbox that had brought them.
    pub fn handle_lost_heads(&mut self) {
        self.stored.heads = Heads::Missing(EpochTrust::Doubted, EarlyReplay::Due);
    }

    /// Makes the imported heads unconfirmed until `peer_id` has answered too.
    pub fn await_confirmation(&mut self, peer_id: DeviceId) {
        match &mut self.stored.heads {
            Heads::Missing(..) => {}
            Heads::Unconfirmed(awaited_ids) => {
                awaited_ids.insert(peer_id);
            }
            heads => *heads = Heads::Unconfirmed([peer_id].into()),
        }
    }

    /// Returns true once in each wait for the heads.
    pub fn take_early_replay(&mut self) -> bool {
        let Heads::Missing(trust, EarlyReplay::Due) = self.stored.heads else {
            return false;
        };
        self.stored.heads = Heads::Missing(trust, EarlyReplay::Started);
        true
    }

    /// Applies the complete heads of the member `peer_id`, which has reported `lost_history`.
    pub fn handle_complete_heads(
        &mut self,
        (peer_id, mut lost_history): (DeviceId, Option<LostHistory>),
        history: &mut History,
        database: &mut Database,
    ) -> StorageResult<HeadsChange> {
        self.confirm_epoch();
        let change = match self.stored.heads {
            Heads::Known => return Ok(HeadsChange::None),
            Heads::Partial => {
                self.stored.heads = Heads::Known;
                return Ok(HeadsChange::Description);
            }
            Heads::Missing(..) => HeadsChange::Arrival,
            Heads::Unconfirmed(_) => HeadsChange::Confirmation,
        };
        let (silent_ids, is_copy) = (self.list_awaited_ids(), self.is_untraceable_copy());
        self.end_wait_for_heads(Heads::Known);
        // The members that this device awaits may answer before its drain ends.
        if !silent_ids.is_empty()
            && (lost_history.take_if(|lost| lost.cause == LossCause::CopiedDirectory)).is_some()
        {
            self.record_unproven_import(silent_ids);
            self.record_member_answer(peer_id);
            if is_copy && self.describe_unproven_import().is_none() {
                self.record_outdated_roster();
            }
        }
        let reported_epoch = self.stored.lost_history.map(|reported| reported.epoch);
        if let Some(lost) = lost_history.filter(|lost| Some(lost.epoch) > reported_epoch) {
            self.report_lost_history((lost.epoch, lost.cause), history, database)?;
        }
        Ok(change)
    }

    /// Applies a full status of `peer_id` whose heads are not complete. It names all that this peer has, but
    /// only direct heads cover the other members. `heard_ids` are those of [`Self::has_direct_heads`].
    pub fn handle_incomplete_heads(
        &mut self,
        peer_id: DeviceId,
        state: HeadsState,
        heard_ids: &BTreeSet<DeviceId>,
    ) -> HeadsChange {
        // That peer will send complete heads, unless it waits for this device's recovery.
        if !self.has_unconfirmed_heads()
            || matches!(state, HeadsState::Recovering) && !self.is_recovering()
        {
            return HeadsChange::None;
        }
        let had_direct_heads = self.has_direct_heads(heard_ids);
        let mut has_all_answers = false;
        if let Heads::Unconfirmed(awaited_ids) = &mut self.stored.heads {
            awaited_ids.remove(&peer_id);
            has_all_answers = awaited_ids.is_empty();
        }
        let has_direct_heads = self.has_direct_heads(heard_ids);
        let is_original = matches!(state, HeadsState::Unconfirmed { is_direct: true });
        if has_all_answers || has_direct_heads && is_original {
            let (silent_ids, is_copy) = (self.list_awaited_ids(), self.is_untraceable_copy());
            self.end_wait_for_heads(Heads::Known);
            if !has_all_answers {
                self.record_unproven_import(silent_ids);
            } else if is_copy && !is_original {
                self.record_outdated_roster();
            }
            HeadsChange::Confirmation
        } else if has_direct_heads != had_direct_heads {
            HeadsChange::Description
        } else {
            HeadsChange::None
        }
    }

    /// Ends the wait for missing or unconfirmed heads with a report, because no member of `epoch` is left
    /// that could end it. With `has_abandoned_peer`, one may still return.
    pub fn handle_unavailable_heads(
        &mut self,
        epoch: u64,
        has_abandoned_peer: bool,
        history: &mut History,
        database: &mut Database,
    ) -> StorageResult {
        self.end_wait_for_heads(match has_abandoned_peer {
            true => Heads::Partial,
            false => Heads::Known,
        });
        self.report_lost_history((epoch, LossCause::NoMemberWithHeads), history, database)
    }

    /// Returns whether the heads are unconfirmed, and each awaited peer is among `heard_ids`, which have told
    /// this storage of their blobs themselves. Otherwise the heads may come from an adder that is a backup.
    fn has_direct_heads(&self, heard_ids: &BTreeSet<DeviceId>) -> bool {
        matches!(&self.stored.heads, Heads::Unconfirmed(ids) if ids.is_subset(heard_ids))
    }

    /// Returns whether these unconfirmed heads may confirm a peer's. Those of a copied directory lack what
    /// its original has received since.
    pub(super) fn can_confirm_peer(&self, heard_ids: &BTreeSet<DeviceId>) -> bool {
        self.has_direct_heads(heard_ids) && !self.is_untraceable_copy()
    }

    pub(super) fn is_untraceable_copy(&self) -> bool {
        self.stored.copy == CopyState::Untraceable
    }

    pub(super) fn set_epoch_trust(&mut self, trust: EpochTrust) {
        if let Heads::Missing(_, replay) = self.stored.heads {
            self.stored.heads = Heads::Missing(trust, replay);
        }
    }

    fn list_awaited_ids(&self) -> BTreeSet<DeviceId> {
        match &self.stored.heads {
            Heads::Unconfirmed(ids) => ids.clone(),
            _ => BTreeSet::new(),
        }
    }

    fn end_wait_for_heads(&mut self, heads: Heads) {
        if self.unproven_import.is_some() {
            self.record_unproven_import(BTreeSet::new());
        }
        self.stored.heads = heads;
        self.settle_untraceable_copy();
    }
}
