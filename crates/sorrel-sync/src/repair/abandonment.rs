//! The members for which a device without the right to remove them has stopped waiting.
//!
//! An *abandoned* member counts as having answered that it has nothing, until it is heard from. It stays
//! a member, and is still asked for what this device lacks. No other device stops waiting for it.

use super::Repair;
use crate::group::Group;
use crate::identity::DeviceId;

impl Repair {
    pub fn abandon_peer(&mut self, peer_id: DeviceId) {
        self.abandoned_ids.insert(peer_id);
    }

    pub fn is_abandoned(&self, peer_id: DeviceId) -> bool {
        self.abandoned_ids.contains(&peer_id)
    }

    /// Returns whether an abandonment has ended this device's wait for the heads, and no member has sent
    /// them since. Its statuses then say that it has none, so that its peers keep waiting.
    pub fn has_partial_heads(&self) -> bool {
        *self.has_partial_heads
    }

    /// Records that a loss report without a size has ended the wait for the heads of `group`.
    pub fn record_unsized_loss(&mut self, group: &Group) {
        if group.iterate_peer_ids().any(|id| self.is_abandoned(id)) {
            *self.has_partial_heads = true;
        }
    }

    /// Returns [`Self::has_partial_heads`] and clears it, because a member has sent its heads.
    pub fn take_partial_heads(&mut self) -> bool {
        self.has_partial_heads() && std::mem::take(&mut *self.has_partial_heads)
    }

    /// `peer_id` has been heard from, or is no member any more.
    pub fn end_abandonment(&mut self, peer_id: DeviceId) {
        if self.is_abandoned(peer_id) {
            self.abandoned_ids.remove(&peer_id);
        }
    }
}
