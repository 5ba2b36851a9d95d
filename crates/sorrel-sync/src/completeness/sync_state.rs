//! What an app learns about its inbox.

use crate::base::identity::DeviceId;

/// How complete the inbox is.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SyncState {
    /// The device is not connected, or the relay has not sent all that it has.
    Draining,
    /// The relay has answered that no member has added this device.
    NotInGroup,
    /// The mailboxes are drained, and something must come from a peer.
    Waiting {
        /// The number of blobs that are known to be missing. It may be 0 while a new device, a copy,
        /// or a device whose mailbox the relay has lost waits to be told which blobs exist.
        missing: u64,
        /// The members that may have them. Removing these by force turns the wait into a loss report.
        /// After relay data loss, a restored device's own ID stands for its original.
        silent_members: Vec<DeviceId>,
    },
    /// Every blob that was sent to this device before its drain began, and its history, is in the
    /// inbox or in a loss report.
    Synced {
        /// The number of members, this device included.
        members: usize,
        /// The number of [deferred](crate::InboxContent::Deferred) blobs that may still arrive.
        deferred_count: u64,
    },
    /// This device was removed, or has left.
    Removed,
    /// The relay has lost confirmed writes, and the group has two roster logs since. Link the devices
    /// again.
    Forked,
}

impl SyncState {
    /// Keeps only the states that no drain changes.
    pub(crate) fn forget_drain(&mut self) {
        if !matches!(self, Self::Removed | Self::Forked) {
            *self = Self::Draining;
        }
    }
}
