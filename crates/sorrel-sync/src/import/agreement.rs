//! Finds the first epoch that this device follows, in one first slot after another.
//!
//! Nothing here is stored. Every slot is write-once, so a new process repeats the same steps.

use std::collections::BTreeSet;

use rand::RngExt;
use sorrel_wire::mailbox::WriteOperation;
use sorrel_wire::slot::SlotValue;

use super::backlog::Backlog;
use super::first_entry::{FirstEntry, FirstEpoch, UnverifiedEntry, derive_group_id};
use super::join_requests::JoinClaim;
use super::notices::push_revocation;
use super::roster::Roster as OldRoster;
use super::skipped_log::SkippedLog;
use super::welcomes::{OwnWelcome, WelcomeClaims};
use crate::context::Context;
use crate::identities::Identities;
use crate::identity::{DeviceId, Identity, Secret};
use crate::membership::get_slot_value;
use crate::request::Requests;
use crate::roster::{Roster, Slot};
use crate::storage::StorageResult;

/// Most overflow slots that are read for one entry.
const MAX_OVERFLOW_SLOT_COUNT: u32 = 64;

#[derive(Default)]
pub(super) struct Agreement {
    step: Option<Step>,
    /// The number of first slots that this process has skipped.
    attempt: u32,
    /// The epoch of the welcome that a member has signed for this device.
    welcomed_epoch: Option<FirstEpoch>,
    /// The logs of the skipped entries that have this device as a member.
    skipped_logs: Vec<SkippedLog>,
    /// The members of each skipped entry that lacks this device or whose author is unknown. A later
    /// entry that repeats it has the same.
    unreadable_members: Vec<BTreeSet<DeviceId>>,
}

enum Step {
    ReadWelcome(Requests),
    /// With the value for the first slot.
    ClaimOverflow(Requests, SlotValue),
    /// A claim, or a read if a member has welcomed this device.
    AccessSlot(Requests),
    /// With the index of the overflow slot.
    ReadOverflow(Requests, Box<UnverifiedEntry>, u32),
    /// The removals from the last of the skipped logs.
    RemoveExcluded,
    Finish(Box<Finish>),
}

/// What remains before this device follows an epoch.
struct Finish {
    outcome: Outcome,
    welcomes: Option<WelcomeClaims>,
    revocations: Requests,
    join_claim: Option<JoinClaim>,
}

pub(super) struct Outcome {
    pub epoch: FirstEpoch,
    /// Members may follow another first epoch.
    pub has_conflict: bool,
    /// The relay has lost the first entry, and so perhaps cells of the old mailboxes.
    pub has_relay_loss: bool,
    /// The devices that were members of this log only because a removed device has started it.
    pub excluded_ids: BTreeSet<DeviceId>,
}

#[derive(Clone, Copy)]
pub(super) struct AgreementInputs<'a> {
    pub identities: &'a Identities,
    pub backlog: &'a Backlog,
    /// Lists the devices of version 1.
    pub roster: &'a Roster,
}

impl AgreementInputs<'_> {
    fn get_identity(&self) -> &Identity {
        self.identities.get_first()
    }
}

impl Agreement {
    pub fn drive(
        &mut self,
        inputs: AgreementInputs,
        context: &mut Context,
    ) -> StorageResult<Option<Outcome>> {
        loop {
            let step = self.step.get_or_insert_with(|| {
                let slot = Slot::for_welcome(&inputs.get_identity().public_identity);
                Step::ReadWelcome(build_read(&slot))
            });
            let responses = match step {
                Step::ReadWelcome(requests)
                | Step::ClaimOverflow(requests, _)
                | Step::AccessSlot(requests)
                | Step::ReadOverflow(requests, ..) => requests.poll(context),
                Step::RemoveExcluded => {
                    let log = self.skipped_logs.last_mut().expect("a log was skipped");
                    log.drive(inputs.identities, context)?.then(Vec::new)
                }
                Step::Finish(finish) => finish
                    .drive(&mut self.skipped_logs, inputs, context)?
                    .then(Vec::new),
            };
            let Some(mut responses) = responses else {
                return Ok(None);
            };
            let value = responses.pop().and_then(get_slot_value);
            let slot = FirstEntry::derive_slot(inputs.backlog, self.attempt);
            self.step = Some(match self.step.take().expect("a step is open") {
                Step::ReadWelcome(_) => {
                    self.welcomed_epoch = value.and_then(|value| verify_welcome(&value, inputs));
                    self.start_attempt(inputs, context)
                }
                Step::ClaimOverflow(_, value) => {
                    let claim = WriteOperation::ClaimSlot(value);
                    Step::AccessSlot(Requests::new(&slot.get_address(), claim))
                }
                Step::AccessSlot(_) => match value {
                    Some(value) => match UnverifiedEntry::open(&value, &slot, inputs.backlog) {
                        Some(entry) => {
                            self.judge_entry(Box::new(entry), Some(0), inputs, context)?
                        }
                        None => self.skip_slot(inputs, context),
                    },
                    None => match self.welcomed_epoch.take() {
                        Some(epoch) => self.start_finish(epoch, true, inputs),
                        None => self.start_attempt(inputs, context),
                    },
                },
                Step::ReadOverflow(_, mut entry, index) => {
                    let additions =
                        value.and_then(|value| entry.get_overflow_slot(index).open(&value));
                    let next_index = additions.is_some().then_some(index + 1);
                    entry.merge_additions(additions.unwrap_or_default());
                    self.judge_entry(entry, next_index, inputs, context)?
                }
                Step::RemoveExcluded => self.skip_slot(inputs, context),
                Step::Finish(finish) => return Ok(Some(finish.outcome)),
            });
        }
    }

    fn skip_slot(&mut self, inputs: AgreementInputs, context: &mut Context) -> Step {
        self.attempt += 1;
        self.start_attempt(inputs, context)
    }

    /// Proposes the first epoch of an intact skipped log again, or else a new one.
    fn start_attempt(&self, inputs: AgreementInputs, context: &mut Context) -> Step {
        let slot = FirstEntry::derive_slot(inputs.backlog, self.attempt);
        if self.welcomed_epoch.is_some() {
            return Step::AccessSlot(build_read(&slot));
        }
        let identity = inputs.get_identity();
        let (members, secret) = match self.skipped_logs.iter().find(|log| log.is_intact) {
            Some(log) => (log.first_members.clone(), log.first_secret.clone()),
            None => (
                FirstEntry::select_members(identity.device_id, inputs.roster),
                Secret(context.rng.random()),
            ),
        };
        let rosters = (inputs.backlog, inputs.roster);
        let (claims, value) = FirstEntry::propose(identity, rosters, (&members, &secret), &slot);
        Step::ClaimOverflow(claims, value)
    }

    /// `overflow_index` is the next overflow slot of `entry`, unless all are read.
    fn judge_entry(
        &mut self,
        entry: Box<UnverifiedEntry>,
        overflow_index: Option<u32>,
        inputs: AgreementInputs,
        context: &mut Context,
    ) -> StorageResult<Step> {
        if !entry.is_author_known()
            && let Some(index) = overflow_index.filter(|&index| index < MAX_OVERFLOW_SLOT_COUNT)
        {
            let read = build_read(&entry.get_overflow_slot(index));
            return Ok(Step::ReadOverflow(read, entry, index));
        }
        let Some(epoch) = entry.verify(inputs.get_identity(), inputs.backlog) else {
            self.unreadable_members.push(BTreeSet::new());
            return Ok(self.skip_slot(inputs, context));
        };
        // That includes a device whose removal this one has only decided: no other member knows of it.
        let is_member = |id| entry.old_roster.is_member(id);
        if is_member(epoch.author) {
            // The slot has a second winner if the welcome is to another epoch.
            let is_other = |other: &mut FirstEpoch| other.get_secret() != epoch.get_secret();
            return Ok(match self.welcomed_epoch.take_if(is_other) {
                Some(welcomed_epoch) => self.start_finish(welcomed_epoch, true, inputs),
                None => self.start_finish(epoch, false, inputs),
            });
        }
        let Some(welcome) = epoch.welcome else {
            (self.unreadable_members).push(epoch.members.into_keys().collect());
            return Ok(self.skip_slot(inputs, context));
        };
        self.skipped_logs.push(SkippedLog::new(welcome, is_member)?);
        Ok(Step::RemoveExcluded)
    }

    fn start_finish(
        &mut self,
        epoch: FirstEpoch,
        has_relay_loss: bool,
        inputs: AgreementInputs,
    ) -> Step {
        let identity = inputs.get_identity();
        let mut member_sets = self.unreadable_members.iter();
        let mut has_conflict = member_sets.any(|ids| !ids.iter().eq(epoch.members.keys()));
        let mut excluded_ids = BTreeSet::new();
        for log in &mut self.skipped_logs {
            log.should_leave = epoch.get_secret() != Some(&log.first_secret);
            has_conflict |= log.should_leave;
            excluded_ids.extend(log.excluded_ids.iter().filter(|_| !log.should_leave));
        }
        // Each member claims its own too, in case the author is interrupted or runs 0.2.0.
        let is_selected = |id| id == identity.device_id || epoch.author == identity.device_id;
        let welcomes = (epoch.welcome.as_ref())
            .map(|welcome| WelcomeClaims::new(welcome, identity, is_selected));
        let mut revocations = Requests::default();
        for (device_id, listing) in inputs.roster.iterate_listings() {
            if listing.end_epoch.is_some()
                && !epoch.members.contains_key(&device_id)
                && !epoch.removed_ids.contains(&device_id)
            {
                push_revocation(&listing.member.public_identity, &mut revocations);
            }
        }
        let is_omitted =
            epoch.welcome.is_none() && !epoch.removed_ids.contains(&identity.device_id);
        let join_claim = is_omitted.then(|| {
            let old_roster = OldRoster::from_stored(inputs.backlog.entries.clone());
            let additions = old_roster.list_additions(identity.device_id);
            JoinClaim::new(derive_group_id(inputs.backlog), additions)
        });
        let outcome = Outcome {
            epoch,
            has_conflict,
            has_relay_loss,
            excluded_ids,
        };
        Step::Finish(Box::new(Finish {
            outcome,
            welcomes,
            revocations,
            join_claim,
        }))
    }
}

impl Finish {
    /// Returns whether all requests are answered.
    fn drive(
        &mut self,
        skipped_logs: &mut [SkippedLog],
        inputs: AgreementInputs,
        context: &mut Context,
    ) -> StorageResult<bool> {
        let mut is_finished = self.revocations.poll(context).is_some();
        if let Some(other_welcomes) = self
            .welcomes
            .as_mut()
            .and_then(|claims| claims.poll(context))
        {
            self.outcome.has_conflict |= !other_welcomes.is_empty();
            self.welcomes = None;
        }
        for log in skipped_logs {
            is_finished &= log.drive(inputs.identities, context)?;
        }
        self.join_claim.take_if(|claim| claim.drive(context));
        Ok(is_finished && self.welcomes.is_none() && self.join_claim.is_none())
    }
}

/// Returns the epoch of the own welcome slot's `value`, if a member of version 1 has signed it.
fn verify_welcome(value: &SlotValue, inputs: AgreementInputs) -> Option<FirstEpoch> {
    let own = OwnWelcome::open(
        value,
        inputs.get_identity(),
        derive_group_id(inputs.backlog),
    )?;
    let old_roster = OldRoster::from_stored(inputs.backlog.entries.clone());
    let signer_id = own.get_signer_id().filter(|&id| old_roster.is_member(id))?;
    own.is_signed_by(old_roster.get_public_identity(signer_id)?)
        .then(|| FirstEpoch::from_welcome(signer_id, own.welcome))
}

fn build_read(slot: &Slot) -> Requests {
    Requests::new(&slot.get_address(), WriteOperation::ReadSlot)
}
