//! Repeats a `Leave` whose slot a member has taken after the relay had lost it.
//!
//! The device stays removed, and stores nothing of the members' branch of the log. So each of its syncs follows
//! that branch again, up to an entry that removes it.

use sorrel_wire::mailbox::{WriteOperation, WriteResponse};
use sorrel_wire::slot::SlotValue;

use super::membership::get_slot_value;
use super::{Change, ChangeId, Entry, Epoch, Members, Roster, Slot, derive_welcome_signal_key};
use crate::base::database::Database;
use crate::base::identity::Identity;
use crate::base::storage::StorageResult;
use crate::transport::context::Context;
use crate::transport::request::Requests;
use crate::transport::session::Address;

pub(super) struct RepeatedLeave {
    change_id: ChangeId,
    /// The last epoch that it has reached on the members' branch.
    epoch: Epoch,
    members: Members,
    attempt: u32,
    /// What finishes that epoch. A later entry tells the members that this was done.
    finish_requests: Requests,
    step: Step,
    requests: Requests,
}

#[derive(Clone, Copy)]
enum Step {
    /// A read or a claim of the next slot.
    Slot,
    FinishEpoch,
    /// The seals that follow the own entry.
    SealMailboxes,
}

impl RepeatedLeave {
    /// Starts at the slot of the entry `number`. Returns `None` unless the last entry of `roster` is a `Leave` of
    /// `identity`, and the device knows the epoch before `number`.
    pub fn new(
        number: u64,
        roster: &Roster,
        identity: &Identity,
        database: &mut Database,
    ) -> StorageResult<Option<Self>> {
        let Some(last_number) = (roster.get_epoch()).filter(|_| number > roster.get_first_epoch())
        else {
            return Ok(None);
        };
        let entry = Epoch::load(last_number, database)?.entry;
        let Some((_, Entry { body, .. })) = entry.filter(|(_, entry)| is_leave_of(entry, identity))
        else {
            return Ok(None);
        };
        let epoch = Epoch::load(number - 1, database)?;
        Ok(Some(Self {
            change_id: body.change_id,
            members: roster.copy_members(epoch.number),
            attempt: 0,
            finish_requests: Requests::default(),
            step: Step::Slot,
            requests: Requests::new(&epoch.get_slot(0).get_address(), WriteOperation::ReadSlot),
            epoch,
        }))
    }

    pub fn has_failed(&self) -> bool {
        self.requests.has_failed()
    }

    /// Returns whether it has ended.
    pub fn drive(&mut self, identity: &Identity, context: &mut Context) -> bool {
        while let Some(mut responses) = self.requests.poll(context) {
            let next = match self.step {
                Step::Slot => match responses.pop().and_then(get_slot_value) {
                    Some(value) => self.apply_value(&value, identity),
                    None => Some((Step::FinishEpoch, std::mem::take(&mut self.finish_requests))),
                },
                // Only a member can write the missing welcome. The next sync tries again.
                Step::FinishEpoch if responses.contains(&WriteResponse::Slot(None)) => None,
                Step::FinishEpoch => self.build_claim(identity).map(|claim| (Step::Slot, claim)),
                Step::SealMailboxes => None,
            };
            let Some(next) = next else {
                return true;
            };
            (self.step, self.requests) = next;
        }
        false
    }

    /// Follows the `value` of the next slot, and returns the next step.
    fn apply_value(&mut self, value: &SlotValue, identity: &Identity) -> Option<(Step, Requests)> {
        let slot = self.epoch.get_slot(self.attempt);
        self.attempt += 1;
        if let Some(entry) = slot.open::<Entry>(value)
            && let Some(members) = entry.verify(&slot, self.members.clone())
        {
            if !members.contains_key(&identity.device_id) {
                return is_leave_of(&entry, identity)
                    .then(|| (Step::SealMailboxes, self.build_seals()));
            }
            if let Some(secret) = entry.open_secret(identity, &members) {
                self.finish_requests = self.build_finish_requests(&entry.body.change);
                (self.epoch.secret, self.members, self.attempt) = (secret, members, 0);
                self.epoch.number += 1;
            }
        }
        let address = self.epoch.get_slot(self.attempt).get_address();
        Some((
            Step::Slot,
            Requests::new(&address, WriteOperation::ReadSlot),
        ))
    }

    /// The entry is the same each time, so its claim after a further loss does not differ from the members' replay.
    /// That loss still forks the log if this device syncs first: it then replays its stored, first `Leave` into the
    /// slot of the members' entry.
    fn build_claim(&self, identity: &Identity) -> Option<Requests> {
        let slot = self.epoch.get_slot(self.attempt);
        let members = Change::Leave.apply(identity.device_id, self.members.clone())?;
        let secret = identity.derive_secret("repeated leave", &slot.derive_digest(&()));
        let change = (self.change_id, Change::Leave);
        let value = slot.seal(&Entry::sign(identity, change, &slot, &secret, &members));
        let claim = WriteOperation::ClaimSlot(value);
        Some(Requests::new(&slot.get_address(), claim))
    }

    /// Returns the seals of this epoch, which `change` ends, and the check of a new member's welcome.
    fn build_finish_requests(&self, change: &Change) -> Requests {
        let mut requests = self.build_seals();
        if let Change::Add {
            public_identity, ..
        } = change
        {
            let signal_key = derive_welcome_signal_key(public_identity).derive_write_key();
            requests.push(&Address::new(signal_key, None), WriteOperation::Seal);
            let address = Slot::for_welcome(public_identity).get_address();
            requests.push(&address, WriteOperation::ReadSlot);
        }
        requests
    }

    fn build_seals(&self) -> Requests {
        let mut requests = Requests::default();
        for (&device_id, member) in &self.members {
            let write_key = (self.epoch).derive_write_key(device_id, &member.public_identity);
            requests.push(&Address::new(write_key, None), WriteOperation::Seal);
        }
        requests
    }
}

fn is_leave_of(entry: &Entry, identity: &Identity) -> bool {
    matches!(entry.body.change, Change::Leave) && entry.body.author == identity.device_id
}
