//! The app's roster changes. Each needs the relay, so a call only stores it.

use super::{Device, Event};
use crate::base::error::DeviceError;
use crate::base::identity::{DeviceId, LinkCode};
use crate::base::limits::MAX_GROUP_DEVICES;
use crate::base::storage::Storage;
use crate::changes::{ChangeState, RejectedChange};
use crate::completeness::SyncState;
use crate::device::components::Components;
use crate::roster::{Change, ChangeId, Member};
use crate::transport::handover_slot::Handover;

impl<S: Storage> Device<S> {
    /// Adds the device that shows `code`, which need not be online. It gets every blob that any member
    /// still has. Without `may_change_roster` it can neither add nor remove devices. The change is rejected if the
    /// device is already a member with the other right.
    pub fn add_device(
        &mut self,
        code: &LinkCode,
        may_change_roster: bool,
    ) -> Result<ChangeId, DeviceError> {
        if code.relay_tag != self.relay_tag {
            return Err(DeviceError::OtherRelay);
        }
        let change = Change::Add {
            public_identity: code.public_identity.clone(),
            may_change_roster,
        };
        self.queue_change(change, false, |components| {
            let (roster, device_id) = (&components.roster, code.get_device_id());
            require_permission(components)?;
            if roster.is_member(device_id) {
                Ok(())
            } else if roster.get_public_identity(device_id).is_some() {
                Err(DeviceError::DeviceWasRemoved { device_id })
            } else if roster.iterate_members().count() >= MAX_GROUP_DEVICES
                && !components.changes.has_queued()
            {
                Err(DeviceError::GroupFull)
            } else {
                Ok(())
            }
        })
    }

    /// Removes a member. Unless `is_forced`, the change is rejected while this device lacks blobs,
    /// because that member may be their only holder, and while only that member keeps blobs that
    /// another lacks.
    ///
    /// A device that may not change the roster removes nobody. If `is_forced` and it waits for that member,
    /// it stops waiting, and returns [`DeviceError::NotRemoved`].
    ///
    /// A restored device that waits for its original names its own ID as a silent member. The forced removal
    /// of that ID makes it continue under a new one. A copy in a full group names its original, whose forced
    /// removal lets it join.
    pub fn remove_device(
        &mut self,
        device_id: DeviceId,
        is_forced: bool,
    ) -> Result<ChangeId, DeviceError> {
        if is_forced {
            self.replace_awaited_original(device_id)?;
        }
        if is_forced && self.abandon_member(device_id)? {
            return Err(DeviceError::NotRemoved { device_id });
        }
        self.queue_change(Change::Remove(device_id), is_forced, |components| {
            // The copy's own entry replaces its original, and needs no right.
            if components.find_blocking_original() != Some(device_id) {
                require_permission(components)?;
            }
            if device_id == components.identities.get_current_id() {
                return Err(DeviceError::SelfRemoval);
            }
            let public_identity = components.roster.get_public_identity(device_id);
            public_identity
                .map(drop)
                .ok_or(DeviceError::UnknownDevice { device_id })
        })
    }

    /// Removes this device. Unless `is_forced`, the change is rejected while it has
    /// [exclusive](super::Status::exclusive_count) blobs. It first signs the deletion of the blobs that wait as
    /// replaced, which is exclusive until a member has received it.
    pub fn leave_group(&mut self, is_forced: bool) -> Result<ChangeId, DeviceError> {
        self.queue_change(Change::Leave, is_forced, |components| {
            require_membership(components).map(drop)
        })
    }

    /// Returns the state of a change of any process, or `None` once 64 later ones have ended.
    pub fn get_change_state(&mut self, id: ChangeId) -> Result<Option<ChangeState>, DeviceError> {
        self.transact(|components, _| Ok(components.changes.get_state(id)))
    }

    /// Returns whether a rejection of any process has yet to be [taken](Self::take_rejected_changes).
    pub fn has_rejected_changes(&mut self) -> Result<bool, DeviceError> {
        self.transact(|components, _| Ok(components.changes.has_unreported_rejections()))
    }

    /// Takes the stored rejection of the change `id`, or with `None` the last 64. It omits those that
    /// a later change has made up for.
    pub fn take_rejected_changes(
        &mut self,
        id: Option<ChangeId>,
    ) -> Result<Vec<RejectedChange>, DeviceError> {
        self.transact(|components, _| {
            Ok(components.changes.take_rejections(id, &components.roster))
        })
    }

    /// Lists the [`Event::Restored`] of any process, as of the last commit, until they are confirmed.
    pub fn list_unreported_restores(&self) -> Vec<Event> {
        let restores = self.committed.unreported_restores.iter();
        Vec::from_iter(restores.map(|&(device_id, previous_id)| Event::Restored {
            device_id,
            previous_id,
        }))
    }

    /// Records that the app has got the events of [`Self::list_unreported_restores`].
    pub fn confirm_restores(&mut self) -> Result<(), DeviceError> {
        let confirmed = self.committed.unreported_restores.clone();
        self.transact(|components, _| {
            (components.unreported_restores).retain(|restore| !confirmed.contains(restore));
            Ok(())
        })
    }

    /// Prepares to wipe this device: after a new drain, it asks each member what it holds. The members
    /// stop counting this device as a holder, until the result is dropped without a success, or after
    /// one for 7 days or until the next send. Once the answers suffice for `successor`, it begins a new epoch.
    pub fn start_handover(&mut self, successor: Option<DeviceId>) -> Handover {
        self.request_sync();
        self.components.handover.restart_polls();
        self.context.handover.start_handover(successor)
    }

    /// Returns whether the running handover has succeeded, so that this device may be wiped. Only answers
    /// that members gave after [`Self::start_handover`] count, and `successor` must be that of the call.
    ///
    /// This device must be synced, with no pending roster change. `successor` must have received each
    /// stored blob, or with `None` any member must hold it unless all have pruned it. And a member must
    /// keep it for those that lack it.
    pub fn check_handover(&mut self, successor: Option<DeviceId>) -> Result<bool, DeviceError> {
        let sync_state = self.get_sync_state();
        self.transact(|components, context| {
            if sync_state == SyncState::NotInGroup {
                return Err(DeviceError::NotInGroup);
            }
            let own_id = components.identities.get_current_id();
            if let Some(device_id) =
                successor.filter(|&id| id == own_id || !components.roster.is_member(id))
            {
                return Err(DeviceError::UnknownDevice { device_id });
            }
            let is_safe = matches!(sync_state, SyncState::Synced { .. })
                && components.history.count_missing_records() == 0
                && components.has_handed_over(successor, &context.handover);
            if is_safe {
                context.handover.record_success();
            }
            Ok(is_safe)
        })
    }

    /// Continues as a copy if `device_id` is this device's own ID, and it awaits its original. The ID need
    /// not be listed as silent: after each new epoch, that list has only the members that have yet to answer.
    fn replace_awaited_original(&mut self, device_id: DeviceId) -> Result<(), DeviceError> {
        self.transact(|components, context| {
            if device_id == components.identities.get_current_id()
                && components.awaits_own_original()
            {
                if !require_membership(components)?.may_change_roster {
                    components.repair.abandon_peer(device_id);
                }
                // A restore since the last commit concerns the old ID.
                components.check_instance_id(context);
                components.continue_as_copy(context)?;
            }
            Ok(())
        })
    }

    /// Stops waiting for `device_id`, if it is silent and this device may not remove it. Returns whether it
    /// is abandoned.
    fn abandon_member(&mut self, device_id: DeviceId) -> Result<bool, DeviceError> {
        let is_abandoned = self.transact(|components, context| {
            if require_membership(components).is_ok_and(|member| !member.may_change_roster)
                && components.find_blocking_original().is_none()
                && components
                    .list_silent_members(&mut context.database)?
                    .contains(&device_id)
            {
                components.repair.abandon_peer(device_id);
            }
            Ok(components.repair.is_abandoned(device_id))
        })?;
        self.committed.is_idle &= !is_abandoned;
        Ok(is_abandoned)
    }

    fn queue_change(
        &mut self,
        change: Change,
        is_forced: bool,
        check: impl FnOnce(&Components) -> Result<(), DeviceError>,
    ) -> Result<ChangeId, DeviceError> {
        let id = self.transact(|components, context| {
            check(components)?;
            if let Some(original_id) = components.find_blocking_original()
                && !(is_forced && matches!(change, Change::Remove(id) if id == original_id))
            {
                return Err(DeviceError::CopyInFullGroup { original_id });
            }
            Ok(components.changes.push(
                change,
                is_forced,
                components.identities.get_current_id(),
                context,
            ))
        })?;
        self.committed.is_idle = false;
        Ok(id)
    }
}

/// Returns this device as a member. A copy that has yet to join counts as its original.
pub(super) fn require_membership(components: &Components) -> Result<&Member, DeviceError> {
    let identity = components
        .roster
        .find_acting_identity(&components.identities);
    let listing = identity.and_then(|identity| components.roster.get_listing(identity.device_id));
    match listing.ok_or(DeviceError::NotInGroup)? {
        listing if listing.end_epoch.is_none() => Ok(&listing.member),
        _ => Err(DeviceError::Removed),
    }
}

fn require_permission(components: &Components) -> Result<(), DeviceError> {
    let may_change_roster = require_membership(components)?.may_change_roster;
    may_change_roster
        .then_some(())
        .ok_or(DeviceError::NotPermitted)
}
