//! The members for which a device without the right to remove them has stopped waiting.
//!
//! An *abandoned* member counts as having answered that it has nothing, until it is heard from. It stays
//! a member, and is still asked for what this device lacks. No other device stops waiting for it.

use super::Repair;
use crate::base::identity::DeviceId;
use crate::roster::group::Group;

impl Repair {
    pub fn abandon_peer(&mut self, peer_id: DeviceId) {
        self.stored.abandoned_ids.insert(peer_id);
    }

    pub fn is_abandoned(&self, peer_id: DeviceId) -> bool {
        self.stored.abandoned_ids.contains(&peer_id)
    }

    pub fn has_abandoned_peer(&self, group: &Group) -> bool {
        group.iterate_peer_ids().any(|id| self.is_abandoned(id))
    }

    /// `peer_id` has been heard from, or is no member any more.
    pub fn end_abandonment(&mut self, peer_id: DeviceId) {
        if self.is_abandoned(peer_id) {
            self.stored.abandoned_ids.remove(&peer_id);
        }
    }
}
