//! Slots in which a device that epoch 0 lacks asks to be added, with its additions of version 1.
//!
//! The author of epoch 0 may be a backup from before those additions, so that no member knows the device.

use std::collections::BTreeSet;

use sorrel_wire::codec;
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::WriteOperation;

use super::first_entry::OVERFLOW_SLOT_ADDITIONS;
use super::roster::Entry;
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identity::{DeviceId, PublicIdentity, Secret};
use crate::base::limits::MAX_GROUP_DEVICES;
use crate::base::storage::StorageResult;
use crate::base::time::Backoff;
use crate::base::timing::JOIN_REQUEST_BACKOFF;
use crate::roster::membership::get_slot_value;
use crate::roster::{GroupId, Roster, Slot};
use crate::transport::context::Context;
use crate::transport::request::Requests;

const SLOT_COUNT: u32 = MAX_GROUP_DEVICES as u32;

/// Claims one slot after another, until one has this device's request.
pub(super) struct JoinClaim {
    group_id: GroupId,
    /// They lead from this device towards the founder.
    additions: Vec<Entry>,
    slot_index: u32,
    claim: Option<Requests>,
}

/// Reads the requests, until another device of version 1 has answered. That one adds those that it knows.
#[derive(Default)]
pub(crate) struct JoinRequests {
    /// The devices that were removed in version 1. `None` if this device reads no requests.
    removed_ids: Cached<Option<BTreeSet<DeviceId>>>,
    slot_index: u32,
    read: Option<Requests>,
    backoff: Backoff,
    /// A read since the last drain has found no further request.
    is_checked: bool,
}

impl JoinClaim {
    pub fn new(group_id: GroupId, mut additions: Vec<Entry>) -> Self {
        additions.truncate(OVERFLOW_SLOT_ADDITIONS);
        Self {
            group_id,
            additions,
            slot_index: 0,
            claim: None,
        }
    }

    /// Returns whether the request is stored, or no slot is left.
    pub fn drive(&mut self, context: &mut Context) -> bool {
        while self.slot_index < SLOT_COUNT {
            let slot = derive_slot(self.group_id, self.slot_index);
            let claim = self.claim.get_or_insert_with(|| {
                let operation = WriteOperation::ClaimSlot(slot.seal(&self.additions));
                Requests::new(&slot.get_address(), operation)
            });
            let Some(stored) = poll_additions(claim, &slot, context) else {
                return false;
            };
            self.claim = None;
            if codec::encode(&stored) == codec::encode(&Some(&self.additions)) {
                break;
            }
            self.slot_index += 1;
        }
        true
    }
}

impl JoinRequests {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        (self.removed_ids).transfer_state(database, Singleton::JoinRequests, direction)
    }

    pub(super) fn start_reading(&mut self, removed_ids: BTreeSet<DeviceId>) {
        *self.removed_ids = Some(removed_ids);
    }

    pub fn stop_reading(&mut self) {
        if self.removed_ids.is_some() {
            *self.removed_ids = None;
        }
    }

    /// Returns whether the relay may have had an unread request when the last drain ended.
    pub fn is_check_pending(&self) -> bool {
        self.removed_ids.is_some() && !self.is_checked
    }

    /// Returns the devices of the valid requests that it has read.
    pub fn poll(
        &mut self,
        roster: &Roster,
        is_new_drain: bool,
        context: &mut Context,
    ) -> Vec<PublicIdentity> {
        let mut requesters = Vec::new();
        if is_new_drain {
            (self.is_checked, self.read, self.backoff) = Default::default();
        }
        while let Some(removed_ids) = &*self.removed_ids
            && self.backoff.is_ready(&context.timers)
        {
            let slot = derive_slot(roster.get_group_id(), self.slot_index);
            let build_read = || Requests::new(&slot.get_address(), WriteOperation::ReadSlot);
            let read = self.read.get_or_insert_with(build_read);
            let Some(additions) = poll_additions(read, &slot, context) else {
                break;
            };
            self.read = None;
            let Some(additions) = additions.filter(|_| self.slot_index < SLOT_COUNT) else {
                self.is_checked = true;
                context.record_failure(&mut self.backoff, JOIN_REQUEST_BACKOFF);
                break;
            };
            self.slot_index += 1;
            requesters.extend(verify_request(&additions, roster, removed_ids).cloned());
        }
        requesters
    }
}

/// Returns the device of the first of `additions`, if they lead to a member without a removed device.
fn verify_request<'a>(
    additions: &'a [Entry],
    roster: &Roster,
    removed_ids: &BTreeSet<DeviceId>,
) -> Option<&'a PublicIdentity> {
    let requester = additions.first()?.get_public_identity()?;
    let requester_id = requester.derive_device_id();
    if removed_ids.contains(&requester_id) || roster.get_listing(requester_id).is_some() {
        return None;
    }
    for (index, addition) in additions.iter().enumerate() {
        let listing = roster.get_listing(addition.author);
        let author = match listing {
            Some(listing) => &listing.member.public_identity,
            None => additions.get(index + 1)?.get_public_identity()?,
        };
        let is_valid = addition.is_within_limits()
            && !removed_ids.contains(&addition.author)
            && author.derive_device_id() == addition.author
            && addition.verify(author);
        is_valid.then_some(())?;
        if let Some(listing) = listing {
            let may_add = listing.end_epoch.is_none() && listing.member.may_change_roster;
            return may_add.then_some(requester);
        }
    }
    None
}

/// Once `requests` is answered, returns the content of `slot`. A malformed value has no additions.
fn poll_additions(
    requests: &mut Requests,
    slot: &Slot,
    context: &mut Context,
) -> Option<Option<Vec<Entry>>> {
    let value = requests.poll(context)?.pop().and_then(get_slot_value);
    Some(value.map(|value| slot.open(&value).unwrap_or_default()))
}

fn derive_slot(group_id: GroupId, index: u32) -> Slot {
    let secret = Secret(derive_bytes("join request", &[&group_id.0]));
    Slot::for_entry(&secret, index)
}
