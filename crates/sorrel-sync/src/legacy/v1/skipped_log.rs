//! The log of a first entry whose author this device knows to be removed.
//!
//! Members that have missed the removal follow that entry. So this device removes the author from its
//! log, with every other device that its own roster does not have as a member. Unless one of those has
//! removed a member first, the log is then safe to follow.

use std::collections::BTreeSet;

use rand::RngExt;
use sorrel_wire::mailbox::WriteOperation;

use crate::base::database::Database;
use crate::base::identities::Identities;
use crate::base::identity::{DeviceId, Secret};
use crate::base::storage::{MemoryStorage, StorageResult};
use crate::roster::membership::get_slot_value;
use crate::roster::{Change, ChangeId, Entry, Epoch, Members, Roster, Welcome};
use crate::transport::context::Context;
use crate::transport::request::Requests;

/// Nothing here is stored: a new process reads the log again.
pub(super) struct SkippedLog {
    pub first_members: Members,
    pub first_secret: Secret,
    /// The devices to remove, with those that they have added and their copies.
    pub excluded_ids: BTreeSet<DeviceId>,
    /// None of them has removed a member.
    pub is_intact: bool,
    /// This device follows another log, so the members of this one must stop sending to it.
    pub should_leave: bool,
    /// The members of version 1. They are not excluded, whoever adds them.
    member_ids: BTreeSet<DeviceId>,
    roster: Roster,
    database: Database<MemoryStorage>,
    /// The claim of the next slot, or the seals and the welcome that finish an entry.
    step: Option<(Step, Requests)>,
}

#[derive(Clone, Copy)]
enum Step {
    Claim,
    Finish,
}

impl SkippedLog {
    pub fn new(welcome: Welcome, member_ids: BTreeSet<DeviceId>) -> StorageResult<Self> {
        let (mut roster, mut database) =
            (Roster::default(), Database::new(MemoryStorage::default()));
        let first_secret = welcome.secret.clone();
        roster.start(welcome, &mut database)?;
        let first_members = roster.copy_members(0);
        Ok(Self {
            excluded_ids: (first_members.keys().copied())
                .filter(|id| !member_ids.contains(id))
                .collect(),
            first_members,
            first_secret,
            is_intact: true,
            should_leave: false,
            member_ids,
            roster,
            database,
            step: None,
        })
    }

    /// Returns whether no change is left that this device must and can make.
    pub fn drive(&mut self, identities: &Identities, context: &mut Context) -> StorageResult<bool> {
        loop {
            let Some((step, requests)) = &mut self.step else {
                let Some(claim) = self.build_claim(identities, context)? else {
                    return Ok(true);
                };
                self.step = Some((Step::Claim, claim));
                continue;
            };
            let (step, Some(mut responses)) = (*step, requests.poll(context)) else {
                return Ok(false);
            };
            self.step = None;
            if let (Step::Claim, Some(value)) = (step, responses.pop().and_then(get_slot_value))
                && let Some(entry) =
                    (self.roster).apply_value(&value, identities, &mut self.database)?
            {
                self.step = Some((Step::Finish, self.finish_entry(&entry)?));
            }
        }
    }

    fn build_claim(
        &mut self,
        identities: &Identities,
        context: &mut Context,
    ) -> StorageResult<Option<Requests>> {
        let mut excluded_ids = self.excluded_ids.iter();
        let change = match excluded_ids.find(|&&id| self.roster.is_member(id)) {
            Some(&target) => Change::Remove(target),
            None if self.should_leave => Change::Leave,
            None => return Ok(None),
        };
        let slot = self.roster.get_next_slot(&mut self.database)?;
        let (change, secret) = (
            (ChangeId(context.rng.random()), change),
            Secret(context.rng.random()),
        );
        // A device that is removed from this log, or is its last member, proposes nothing.
        let author = self.roster.find_acting_identity(identities);
        let value = author.and_then(|author| self.roster.propose(author, change, &secret, &slot));
        Ok(value.map(|value| Requests::new(&slot.get_address(), WriteOperation::ClaimSlot(value))))
    }

    /// Judges the newest `entry`, and returns the requests that finish it.
    fn finish_entry(&mut self, entry: &Entry) -> StorageResult<Requests> {
        let number = self.roster.get_epoch().expect("the log has started");
        let mut requests = Requests::default();
        let previous = Epoch::load(number - 1, &mut self.database)?;
        for (device_id, _) in self.roster.iterate_members_of(previous.number) {
            let address = self.roster.derive_address(&previous, device_id);
            requests.push(&address, WriteOperation::Seal);
        }
        if !self.excluded_ids.contains(&entry.body.author) {
            let epoch = Epoch::load(number, &mut self.database)?;
            if let Some(welcome) = self.roster.build_welcome(&epoch, &mut self.database)? {
                welcome.push_to(&mut requests);
            }
            return Ok(requests);
        }
        match &entry.body.change {
            Change::Add {
                public_identity, ..
            }
            | Change::Continue(public_identity) => {
                let device_id = public_identity.derive_device_id();
                if !self.member_ids.contains(&device_id) {
                    self.excluded_ids.insert(device_id);
                }
            }
            Change::Remove(target) => self.is_intact &= self.excluded_ids.contains(target),
            Change::Empty | Change::Leave => {}
        }
        Ok(requests)
    }
}
