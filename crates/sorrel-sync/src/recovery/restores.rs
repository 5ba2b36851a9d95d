//! Restores that no token can reveal, because the relay has lost the tokens.
//!
//! A restored device then answers under its original's ID, and knows nothing of the blobs and the entries
//! that the original has written since the backup. The storage's instance ID shows that it may be such a
//! device, and a peer that remembers more of it than its storage does proves that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::identity::DeviceId;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Restores {
    /// The last [`Storage::get_instance_id`](crate::Storage::get_instance_id).
    instance_id: Option<u128>,
    /// The instance ID has changed, and no drain of intact mailboxes has followed.
    is_unchecked: bool,
    /// Random. It changes with each restore that the tokens could not rule out.
    own_id: Option<u64>,
    /// The original of that restore may have ended the epoch.
    awaits_original: bool,
    /// A peer has had a status or an acknowledgment from the original that this storage has not sent.
    is_proven: bool,
    /// The last `own_id` of each peer.
    peer_ids: BTreeMap<DeviceId, u64>,
}

impl Restores {
    pub fn get_instance_id(&self) -> Option<u128> {
        self.instance_id
    }

    pub fn record_instance_id(&mut self, instance_id: u128) {
        self.is_unchecked |= self.instance_id.replace(instance_id).is_some();
    }

    pub fn is_unchecked(&self) -> bool {
        self.is_unchecked
    }

    /// Ends the check. `restore_id` is set if the tokens could not decide it.
    pub fn finish_check(&mut self, restore_id: Option<u64>) {
        self.is_unchecked = false;
        self.awaits_original |= restore_id.is_some();
        self.own_id = restore_id.or(self.own_id);
    }

    pub fn get_own_id(&self) -> Option<u64> {
        self.own_id
    }

    pub fn awaits_original(&self) -> bool {
        self.awaits_original
    }

    pub fn end_wait(&mut self) {
        self.awaits_original = false;
    }

    pub fn is_proven(&self) -> bool {
        self.is_proven
    }

    pub fn record_proof(&mut self) {
        self.is_proven = true;
        self.is_unchecked |= !self.awaits_original;
    }

    /// No other storage has had the device's new ID.
    pub fn continue_as_copy(&mut self) {
        *self = Self {
            instance_id: self.instance_id,
            peer_ids: std::mem::take(&mut self.peer_ids),
            ..Self::default()
        };
    }

    /// Returns whether `restore_id` is new for `peer_id`.
    pub fn record_peer_id(&mut self, peer_id: DeviceId, restore_id: u64) -> bool {
        self.peer_ids.insert(peer_id, restore_id) != Some(restore_id)
    }
}
