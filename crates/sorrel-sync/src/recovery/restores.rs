//! Restores that no token can reveal, because the relay has lost the tokens.
//!
//! A restored device then answers under its original's ID, and knows nothing of the blobs that the
//! original had sent since the backup. Only the storage's instance ID shows that it may be such a device.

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
        self.own_id = restore_id.or(self.own_id);
    }

    pub fn get_own_id(&self) -> Option<u64> {
        self.own_id
    }

    /// Returns whether `restore_id` is new for `peer_id`.
    pub fn record_peer_id(&mut self, peer_id: DeviceId, restore_id: u64) -> bool {
        self.peer_ids.insert(peer_id, restore_id) != Some(restore_id)
    }
}
