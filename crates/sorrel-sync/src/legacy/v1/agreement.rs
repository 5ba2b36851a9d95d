//! Finds the first epoch that this device follows, in one first slot after another.
//!
//! Nothing here is stored. Every slot is write-once, so a new process repeats the same steps.

use std::collections::BTreeSet;

use rand::RngExt;
use sorrel_wire::mailbox::WriteOperation;
use sorrel_wire::slot::SlotValue;

use super::addition_check::AdditionCheck;
use super::backlog::Backlog;
use super::endorsement::{Candidate, Verdict};
use super::first_entry::{FirstEntry, FirstEpoch, UnverifiedEntry, derive_group_id};
use super::join_requests::JoinClaim;
use super::notices::{NoticeKind, push_notice, push_revocation};
use super::roster::Roster as OldRoster;
use super::skipped_log::SkippedLog;
use super::welcomes::{OwnWelcome, WelcomeClaims};
use crate::base::identities::Identities;
use crate::base::identity::{DeviceId, Identity, Secret};
use crate::base::storage::StorageResult;
use crate::roster::membership::get_slot_value;
use crate::roster::{Members, Roster, Slot};
use crate::transport::context::Context;
use crate::transport::request::Requests;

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
    /// Those of these entries that list this device as removed.
    excluding_epochs: Vec<FirstEpoch>,
    candidate: Option<Candidate>,
    /// The first skipped entry of a removed device that does not know this one, and lists a member.
    joinable_epoch: Option<FirstEpoch>,
    /// A member that `joinable_epoch` lacks has a welcome. It is to that log, unless a later slot starts another.
    has_added_member: bool,
}

enum Step {
    ReadWelcome(Requests),
    CheckAdditions(AdditionCheck),
    /// With the value for the first slot.
    ClaimOverflow(Requests, SlotValue),
    /// A claim, or a read if a member has welcomed this device or may have endorsed the candidate, and
    /// with `has_added_member`.
    AccessSlot(Requests),
    ReadOverflow(Box<UnverifiedEntry>),
    /// The removals from the last of the skipped logs.
    RemoveExcluded,
    Finish(Box<Finish>),
}

/// What remains before this device follows an epoch.
struct Finish {
    outcome: Outcome,
    welcomes: Option<WelcomeClaims>,
    /// The revocations and the join notice.
    claims: Requests,
    join_claim: Option<JoinClaim>,
}

pub(super) struct Outcome {
    pub epoch: FirstEpoch,
    /// The attempt number of the last slot that this device has accessed.
    pub attempt: u32,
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
                | Step::AccessSlot(requests) => requests.poll(context),
                Step::ReadOverflow(entry) => entry.read_overflow(context).then(Vec::new),
                Step::CheckAdditions(check) => {
                    let result = check.poll_result(inputs.roster, context);
                    self.has_added_member = result == Some(true);
                    result.map(|_| Vec::new())
                }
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
                Step::CheckAdditions(_) if self.has_added_member => {
                    Step::AccessSlot(build_read(&slot))
                }
                Step::CheckAdditions(_) => self.propose_epoch(None, inputs, context),
                Step::ClaimOverflow(_, value) => {
                    let claim = WriteOperation::ClaimSlot(value);
                    Step::AccessSlot(Requests::new(&slot.get_address(), claim))
                }
                Step::AccessSlot(_) => match value {
                    Some(value) => match UnverifiedEntry::open(&value, &slot, inputs.backlog) {
                        Some(entry) => Step::ReadOverflow(Box::new(entry)),
                        None => self.skip_slot(inputs, context),
                    },
                    None => match self.welcomed_epoch.take() {
                        Some(epoch) => self.start_finish(epoch, true, inputs),
                        None => match self.joinable_epoch.take_if(|_| self.has_added_member) {
                            Some(epoch) => self.start_finish(epoch, false, inputs),
                            None => self.start_attempt(inputs, context),
                        },
                    },
                },
                Step::ReadOverflow(entry) => self.judge_entry(&entry, inputs, context)?,
                Step::RemoveExcluded => self.skip_slot(inputs, context),
                Step::Finish(finish) => return Ok(Some(finish.outcome)),
            });
        }
    }

    fn skip_slot(&mut self, inputs: AgreementInputs, context: &mut Context) -> Step {
        self.attempt += 1;
        self.has_added_member = false;
        if self.candidate.is_none() {
            return self.start_attempt(inputs, context);
        }
        let slot = FirstEntry::derive_slot(inputs.backlog, self.attempt);
        match (self.candidate).take_if(|candidate| candidate.exceeds_slot_limit(self.attempt)) {
            Some(candidate) => self.start_finish(candidate.epoch, false, inputs),
            None => Step::AccessSlot(build_read(&slot)),
        }
    }

    /// Proposes the first epoch of the candidate or of an intact skipped log again, or else a new one.
    /// A new one would split off the members that the log of `joinable_epoch` has added.
    fn start_attempt(&self, inputs: AgreementInputs, context: &mut Context) -> Step {
        let slot = FirstEntry::derive_slot(inputs.backlog, self.attempt);
        if self.welcomed_epoch.is_some() {
            return Step::AccessSlot(build_read(&slot));
        }
        let endorsed = (self.candidate.as_ref())
            .and_then(|candidate| Some((&candidate.epoch.members, candidate.epoch.get_secret()?)));
        let intact_log = self.skipped_logs.iter().find(|log| log.is_intact);
        let repeated = endorsed.or(intact_log.map(|log| (&log.first_members, &log.first_secret)));
        let Some(epoch) = self.joinable_epoch.as_ref().filter(|_| repeated.is_none()) else {
            return self.propose_epoch(repeated, inputs, context);
        };
        let member_ids = inputs.roster.iterate_members().map(|(id, _)| id);
        let unlisted_ids = Vec::from_iter(member_ids.filter(|id| !epoch.members.contains_key(id)));
        let group_id = derive_group_id(inputs.backlog);
        Step::CheckAdditions(AdditionCheck::new(group_id, unlisted_ids, inputs.roster))
    }

    fn propose_epoch(
        &self,
        repeated: Option<(&Members, &Secret)>,
        inputs: AgreementInputs,
        context: &mut Context,
    ) -> Step {
        let slot = FirstEntry::derive_slot(inputs.backlog, self.attempt);
        let identity = inputs.get_identity();
        let (members, secret) = match repeated {
            Some((members, secret)) => (members.clone(), secret.clone()),
            None => (
                FirstEntry::select_members(identity.device_id, inputs.roster),
                Secret(context.rng.random()),
            ),
        };
        let rosters = (inputs.backlog, inputs.roster);
        let (claims, value) = FirstEntry::propose(identity, rosters, (&members, &secret), &slot);
        Step::ClaimOverflow(claims, value)
    }

    fn judge_entry(
        &mut self,
        entry: &UnverifiedEntry,
        inputs: AgreementInputs,
        context: &mut Context,
    ) -> StorageResult<Step> {
        let (own_id, old_roster) = (inputs.get_identity().device_id, &entry.old_roster);
        let epoch = entry.verify(inputs.get_identity(), inputs.backlog);
        // That includes a device whose removal this one has only decided: no other member knows of it.
        let mut member_ids = BTreeSet::from_iter(old_roster.iterate_members());
        let Some(mut candidate) = self.candidate.take() else {
            return self.judge_first_entry(epoch, member_ids, inputs, context);
        };
        if let Some(epoch) = epoch.filter(|epoch| member_ids.contains(&epoch.author)) {
            match candidate.judge_later_entry(&epoch, own_id, old_roster) {
                Verdict::Endorsed => return Ok(self.start_finish(candidate.epoch, false, inputs)),
                Verdict::Superseded => {
                    member_ids.retain(|id| *id == own_id || !epoch.removed_ids.contains(id));
                    let welcome = candidate
                        .epoch
                        .welcome
                        .expect("a candidate has this device");
                    (self.skipped_logs).push(SkippedLog::new(welcome, member_ids)?);
                    return Ok(self.accept_entry(epoch, inputs, context));
                }
                Verdict::Unchanged => {}
            }
        }
        self.candidate = Some(candidate);
        Ok(self.skip_slot(inputs, context))
    }

    /// Accepts or skips an entry while there is no candidate. `epoch` is `None` if the entry is invalid.
    fn judge_first_entry(
        &mut self,
        epoch: Option<FirstEpoch>,
        member_ids: BTreeSet<DeviceId>,
        inputs: AgreementInputs,
        context: &mut Context,
    ) -> StorageResult<Step> {
        let Some(epoch) = epoch else {
            self.unreadable_members.push(BTreeSet::new());
            return Ok(self.skip_slot(inputs, context));
        };
        if self.is_rejected_endorsement(&epoch) {
            return Ok(self.skip_slot(inputs, context));
        }
        if member_ids.contains(&epoch.author) {
            // The slot has a second winner if the welcome is to another epoch.
            let is_other = |other: &FirstEpoch| other.get_secret() != epoch.get_secret();
            return Ok(match self.welcomed_epoch.take().filter(is_other) {
                Some(welcomed_epoch) => self.start_finish(welcomed_epoch, true, inputs),
                None => self.accept_entry(epoch, inputs, context),
            });
        }
        let Some(welcome) = epoch.welcome else {
            (self.unreadable_members).push(epoch.members.keys().copied().collect());
            if (epoch.removed_ids).contains(&inputs.get_identity().device_id) {
                self.excluding_epochs.push(epoch);
            } else if epoch.members.keys().any(|id| member_ids.contains(id)) {
                self.joinable_epoch.get_or_insert(epoch);
            }
            return Ok(self.skip_slot(inputs, context));
        };
        (self.skipped_logs).push(SkippedLog::new(welcome, member_ids)?);
        Ok(Step::RemoveExcluded)
    }

    /// Returns whether `epoch` repeats that of a removed device which has excluded a member.
    fn is_rejected_endorsement(&self, epoch: &FirstEpoch) -> bool {
        let mut logs = self.skipped_logs.iter();
        logs.any(|log| !log.is_intact && epoch.get_secret() == Some(&log.first_secret))
            || self.excluding_epochs.iter().any(|skipped| {
                // An author that knows of the removal adds this device if it is a member.
                skipped.members.keys().eq(epoch.members.keys())
                    && !epoch.removed_ids.contains(&skipped.author)
            })
    }

    fn accept_entry(
        &mut self,
        epoch: FirstEpoch,
        inputs: AgreementInputs,
        context: &mut Context,
    ) -> Step {
        if epoch.welcome.is_none() || epoch.author == inputs.get_identity().device_id {
            return self.start_finish(epoch, false, inputs);
        }
        self.candidate = Some(Candidate::new(epoch, self.attempt));
        self.skip_slot(inputs, context)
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
        // Each member claims its own too, in case the author was interrupted or ran 0.2.0.
        let is_selected = |id| id == identity.device_id || epoch.author == identity.device_id;
        let welcomes = (epoch.welcome.as_ref())
            .map(|welcome| WelcomeClaims::new(welcome, identity, is_selected));
        let mut claims = Requests::default();
        for (device_id, listing) in inputs.roster.iterate_listings() {
            if listing.end_epoch.is_some()
                && !epoch.members.contains_key(&device_id)
                && !epoch.removed_ids.contains(&device_id)
            {
                push_revocation(&listing.member.public_identity, &mut claims);
            }
        }
        let is_omitted =
            epoch.welcome.is_none() && !epoch.removed_ids.contains(&identity.device_id);
        let join_claim = is_omitted.then(|| {
            let old_roster = OldRoster::from_stored(inputs.backlog.entries.clone());
            let additions = old_roster.list_additions(identity.device_id);
            let group_id = derive_group_id(inputs.backlog);
            push_notice(NoticeKind::Join, identity, group_id, &mut claims);
            JoinClaim::new(group_id, additions)
        });
        let outcome = Outcome {
            epoch,
            attempt: self.attempt,
            has_conflict,
            has_relay_loss,
            excluded_ids,
        };
        Step::Finish(Box::new(Finish {
            outcome,
            welcomes,
            claims,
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
        let mut is_finished = self.claims.poll(context).is_some();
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
