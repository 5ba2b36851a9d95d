//! What a device may tell its app and its peers.

use std::collections::BTreeSet;

use super::Completeness;
use super::heads::{EpochTrust, Heads};
use crate::base::identity::DeviceId;
use crate::message::HeadsState;
use crate::roster::Roster;

/// Why a device does not know which blobs exist. It is [waiting](crate::SyncState::Waiting) until its
/// silent members have synced or are removed.
#[macro_rules_attribute::macro_rules_derive(export_definition!)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WaitCause {
    /// No member has told this new or restored device of the group's history.
    History,
    /// The relay has lost data, which may include this device's mailbox. No blob becomes `sent` meanwhile.
    RelayDataLoss,
    /// The directory is from release 0.1.0 and may be a backup, and no member has confirmed that it is current.
    Upgrade,
    /// The device has discarded parts of one sender's blobs, which exceeded its limit.
    DiscardedFragments,
    /// The directory is a copy, and its group has no room for it beside its original.
    FullGroup,
}

/// What the other components know once the mailboxes are drained.
pub(crate) struct InboxFacts {
    /// A sender has yet to name the records of fragments that this device has deleted.
    pub has_discarded_fragments: bool,
    /// The caller waits for blobs that are known to be missing.
    pub has_missing_blobs: bool,
    /// The current mailbox has a confirmed token, so this device would notice its loss.
    pub has_confirmed_token: bool,
    /// A member of format version 1 may have asked to be added, or may have started another log.
    pub has_unread_import_slots: bool,
}

/// The state of a drained device.
pub(crate) enum Verdict {
    AwaitsPeers,
    AwaitsRelay,
    Synced,
}

impl Completeness {
    /// Returns `None` if this device knows of every blob that it is owed, once it is drained.
    pub fn find_wait_cause(&self, has_discarded_fragments: bool) -> Option<WaitCause> {
        match self.stored.heads {
            _ if self.is_recovering() => Some(WaitCause::RelayDataLoss),
            Heads::Missing(..) => Some(WaitCause::History),
            Heads::Unconfirmed(_) => Some(WaitCause::Upgrade),
            Heads::Partial | Heads::Known => {
                has_discarded_fragments.then_some(WaitCause::DiscardedFragments)
            }
        }
    }

    /// Returns why no blob becomes `sent`, although an abandonment has ended the wait for the heads.
    pub fn find_send_wait_cause(&self) -> Option<WaitCause> {
        self.is_epoch_assumed()
            .then_some(match self.has_noticed_loss() {
                true => WaitCause::RelayDataLoss,
                false => WaitCause::History,
            })
    }

    pub fn judge_inbox(&self, facts: InboxFacts) -> Verdict {
        if self
            .find_wait_cause(facts.has_discarded_fragments)
            .is_some()
            || facts.has_missing_blobs
        {
            Verdict::AwaitsPeers
        } else if !facts.has_confirmed_token || facts.has_unread_import_slots {
            Verdict::AwaitsRelay
        } else {
            Verdict::Synced
        }
    }

    /// Returns whether a confirmed copy is in a mailbox that its owner reads, so that it may count as `sent`.
    /// Otherwise the relay may have lost the seal that ended this epoch, which a new device cannot notice
    /// before it has the heads.
    pub fn is_epoch_proven(&self, own_id: DeviceId, roster: &Roster) -> bool {
        match self.stored.heads {
            _ if self.is_recovering() => false,
            Heads::Missing(trust, _) => {
                // An imported member of epoch 0 has read that epoch's slot itself.
                (roster.is_copy(own_id) || roster.get_first_epoch() == 0)
                    && trust == EpochTrust::Trusted
                    && !self.has_unverified_entry()
                    && !self.awaits_original()
            }
            Heads::Unconfirmed(_) | Heads::Partial | Heads::Known => true,
        }
    }

    /// Returns what a full status says about its heads. `heard_ids` are the peers that have told this storage
    /// of their blobs in format version 1.
    pub fn describe_heads(&self, heard_ids: &BTreeSet<DeviceId>) -> HeadsState {
        match self.stored.heads {
            Heads::Missing(..) => HeadsState::Missing,
            _ if self.is_recovering() => HeadsState::Recovering,
            Heads::Unconfirmed(_) => HeadsState::Unconfirmed {
                is_direct: self.can_confirm_peer(heard_ids),
            },
            Heads::Partial => HeadsState::Missing,
            Heads::Known => HeadsState::Complete {
                lost_history: (self.stored.lost_history).or(self.describe_unproven_import()),
            },
        }
    }
}
