//! Who is a member: the roster operations of a run, agreement on the roster, and the leak check.

use std::collections::{BTreeMap, BTreeSet};

use sorrel_sync::DeviceId;

use super::{BlobId, DeviceHandle, Oracle, StreamProgress, Violation};

/// The devices that one process knew at some time, each with whether it counted as a member.
#[derive(Default)]
pub struct RosterView(pub BTreeMap<DeviceId, bool>);

impl RosterView {
    pub fn is_member(&self, device_id: DeviceId) -> bool {
        self.0.get(&device_id) == Some(&true)
    }

    pub fn is_excluded(&self, device_id: DeviceId) -> bool {
        self.0.get(&device_id) == Some(&false)
    }
}

impl Oracle {
    pub fn record_add(&mut self, adder: DeviceHandle, device: DeviceHandle) {
        self.get_identity_mut(device).adder = Some(adder);
        self.installations[device.0].app.unowed_blobs = self.get_app(adder).unowed_blobs.clone();
    }

    pub fn record_removal(&mut self, remover: DeviceHandle, device: DeviceHandle) {
        self.get_identity_mut(device).removers.push(remover);
        let device_id = self.get_device_id(device);
        let remover = &mut self.installations[remover.0];
        let progress = StreamProgress {
            authored_count: remover.authored_blobs.len() as u64,
            sent_count: remover.sent_count,
        };
        remover.removals.entry(device_id).or_insert(progress);
    }

    /// Returns whether any device has called `remove_device` for `device_id`.
    pub fn has_removal(&self, device_id: DeviceId) -> bool {
        !self.identities[&device_id].removers.is_empty()
    }

    /// Requires that the author of `blob_id` did not know of a removal of `recipient`, which has
    /// read the blob or has been sent a cell of it.
    ///
    /// A removal whose author is removed too may be void, and then its target stays a member.
    pub(super) fn check_leak(
        &self,
        recipient: DeviceHandle,
        blob_id: BlobId,
    ) -> Result<(), Violation> {
        let (blob, recipient_id) = (&self.blobs[blob_id.0], self.get_device_id(recipient));
        let is_valid =
            |remover: &DeviceHandle| self.is_certain_member(self.get_device_id(*remover));
        let own_removal = self.installations[blob.author.0]
            .removals
            .get(&recipient_id);
        let follows_own_removal = own_removal.is_some_and(|progress| {
            blob.stream_seq > progress.authored_count && is_valid(&blob.author)
        });
        let follows_known_removal = blob.roster.is_excluded(recipient_id)
            && self.has_removal(recipient_id)
            && self.was_admitted(recipient_id)
            && self.get_identity(recipient).removers.iter().all(is_valid);
        match follows_own_removal || follows_known_removal {
            true => Err(Violation::Leak {
                recipient,
                blob: blob_id,
            }),
            false => Ok(()),
        }
    }

    /// Returns the live installations of the members, once the group has converged.
    pub fn list_members(&mut self) -> Vec<DeviceHandle> {
        let (_, roster) = self.find_reference_roster();
        self.list_live_installations(&roster).collect()
    }

    /// Returns whether a member has no installation left, once the group has converged.
    pub fn has_destroyed_member(&mut self) -> bool {
        let (_, roster) = self.find_reference_roster();
        roster.iter().any(|device_id| {
            let mut installations = self.identities[device_id].installations.iter();
            installations.all(|device| self.is_destroyed(*device))
        })
    }

    /// Returns the live device that is most surely a member, and its roster. A removed device, or one
    /// whose add record is void, may never learn of that.
    fn find_reference_roster(&mut self) -> (DeviceHandle, BTreeSet<DeviceId>) {
        let mut candidates = Vec::new();
        for device in self.iterate_installations() {
            if !self.is_destroyed(device) {
                let roster: BTreeSet<DeviceId> = self.list_roster(device).into_iter().collect();
                let is_outsider = !roster.contains(&self.get_device_id(device));
                let removal_count = roster.iter().filter(|id| self.has_removal(**id)).count();
                let is_uncertain = !self.is_certain_member(self.get_device_id(device));
                candidates.push((is_outsider, is_uncertain, removal_count, device, roster));
            }
        }
        let (.., device, roster) = candidates.into_iter().min().expect("a live device remains");
        (device, roster)
    }

    /// Returns the roster that all remaining members agree on.
    pub(super) fn check_rosters(&mut self) -> Result<BTreeSet<DeviceId>, Violation> {
        let (reference, roster) = self.find_reference_roster();
        for (&device_id, identity) in &self.identities {
            let is_removed = (identity.removers.iter()).any(|&remover| self.is_reliable(remover));
            let is_listed = roster.contains(&device_id);
            if (is_listed && is_removed) || (!is_listed && self.is_certain_member(device_id)) {
                let member = self.get_handle(device_id);
                let expectation = format!("is_listed={} for {member:?}", !is_listed);
                return Err(self.build_roster_violation(reference, &roster, expectation));
            }
        }
        for device in self.list_live_installations(&roster).collect::<Vec<_>>() {
            let own_roster = self.list_roster(device).into_iter().collect();
            if own_roster != roster {
                let expectation = format!("that of {reference:?}");
                return Err(self.build_roster_violation(device, &own_roster, expectation));
            }
        }
        Ok(roster)
    }

    pub(super) fn list_live_installations(
        &self,
        roster: &BTreeSet<DeviceId>,
    ) -> impl Iterator<Item = DeviceHandle> {
        self.iterate_installations()
            .filter(|&device| !self.is_destroyed(device))
            .filter(|&device| roster.contains(&self.get_device_id(device)))
    }

    /// Returns whether every roster operation of `device` must take effect. One by a device that
    /// is removed or destroyed may or may not, as long as the members agree.
    fn is_reliable(&self, device: DeviceHandle) -> bool {
        !self.is_destroyed(device) && self.is_certain_member(self.get_device_id(device))
    }

    pub(super) fn is_certain_member(&self, device_id: DeviceId) -> bool {
        !self.has_removal(device_id) && self.was_admitted(device_id)
    }

    pub(super) fn was_admitted(&self, device_id: DeviceId) -> bool {
        let identity = &self.identities[&device_id];
        // A device that has joined stores its own addition, so that outlives the adder.
        let has_joined = (identity.installations.iter())
            .any(|&device| !self.is_destroyed(device) && self.get_app(device).has_synced);
        identity.is_established
            || identity.adder.is_some_and(|adder| {
                (has_joined || !self.is_destroyed(adder))
                    && self.is_certain_member(self.get_device_id(adder))
            })
    }

    fn build_roster_violation(
        &self,
        device: DeviceHandle,
        roster: &BTreeSet<DeviceId>,
        expectation: String,
    ) -> Violation {
        Violation::Roster {
            device,
            roster: roster.iter().map(|id| self.get_handle(*id)).collect(),
            expectation,
        }
    }
}
