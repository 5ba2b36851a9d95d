//! The upgrade of a device of format version 1.
//!
//! 1. Opening it converts the database.
//! 2. It drains its old mailboxes, and applies them under version 1's roster rules.
//! 3. The members agree on the first epoch, in a slot that derives from the group's first entry. Each
//!    then proposes its own roster's differences from the winner's as ordinary changes.

mod backlog;
mod conversion;
mod first_entry;
mod formats;
mod records;
mod roster;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::{BTreeSet, VecDeque};

use rand::RngExt;
use serde::{Deserialize, Serialize};
use sorrel_wire::ReadAuthorization;
use sorrel_wire::mailbox::WriteOperation;

use self::backlog::Backlog;
pub(crate) use self::conversion::convert_database;
pub(crate) use self::first_entry::FirstEntry;
use self::first_entry::FirstEpoch;
#[cfg(test)]
pub(crate) use self::records::ImportedRecord;
use crate::changes::Changes;
use crate::context::Context;
use crate::database::{Cached, Database, Direction, Singleton};
use crate::history::History;
use crate::identities::Identities;
use crate::identity::{DeviceId, Identity, Secret, derive_read_key};
use crate::membership::get_slot_value;
use crate::reader::{Delivery, Subscription, TokenSession};
use crate::request::Requests;
use crate::roster::Roster;
use crate::storage::StorageResult;
use crate::time::Backoff;
use crate::timing::FAILURE_BACKOFF;

#[derive(Default)]
pub(crate) struct Import {
    stored: Cached<StoredImport>,
    /// While the imported heads are unconfirmed: the peers of version 1 that have not answered.
    awaited_ids: Cached<BTreeSet<DeviceId>>,
    /// With the generation of its mailbox.
    subscription: Option<(u32, Subscription)>,
    /// The drain of this generation is being repeated.
    repeated_generation: Option<u32>,
    backoff: Backoff,
    tokens: TokenSession,
    /// With its attempt number.
    attempt: Option<(u32, Attempt)>,
}

/// This process's progress with one of the first slots.
enum Attempt {
    Claim(Requests),
    /// The winner, and the steps that remain before this device follows or skips it.
    Finish(FirstEpoch, VecDeque<Requests>),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredImport {
    /// `None` unless the import is running.
    backlog: Option<Backlog>,
    /// The old mailboxes that are not drained.
    generations: BTreeSet<u32>,
    /// The number of first entries that this device has skipped.
    attempt: u32,
}

/// What the import fills in.
pub(crate) struct ImportInputs<'a> {
    pub identities: &'a Identities,
    pub roster: &'a mut Roster,
    pub history: &'a mut History,
    pub changes: &'a mut Changes,
}

#[derive(PartialEq, Eq)]
pub(crate) enum ImportOutcome {
    Progressed,
    /// Another copy of this storage was upgraded first.
    ForeignToken,
}

/// Returns whether the log of `roster` has begun with an import. A new group begins with one member.
pub(crate) fn is_imported_group(roster: &Roster) -> bool {
    roster.get_epoch().is_some() && roster.iterate_members_of(0).nth(1).is_some()
}

impl Import {
    fn new(backlog: Backlog, generations: BTreeSet<u32>) -> Self {
        let stored = Cached::new(StoredImport {
            backlog: Some(backlog),
            generations,
            attempt: 0,
        });
        Self {
            stored,
            ..Self::default()
        }
    }

    pub fn transfer(&mut self, database: &mut Database, direction: Direction) -> StorageResult {
        self.awaited_ids
            .transfer(database, Singleton::AwaitedConfirmations, direction)?;
        self.stored.transfer(database, Singleton::Import, direction)
    }

    pub fn is_running(&self) -> bool {
        self.stored.backlog.is_some()
    }

    /// Returns whether the import is running for a device that was in a group.
    pub fn has_group(&self) -> bool {
        let backlog = self.stored.backlog.as_ref();
        backlog.is_some_and(|backlog| !backlog.entries.is_empty())
    }

    /// Returns whether this device has skipped a first entry, which other members may have followed.
    pub fn has_conflict(&self) -> bool {
        self.stored.attempt > 0
    }

    pub fn get_awaited_ids(&self) -> &BTreeSet<DeviceId> {
        &self.awaited_ids
    }

    /// Makes the heads unconfirmed, unless `peer_ids` is empty.
    pub fn await_confirmation(&mut self, peer_ids: BTreeSet<DeviceId>) {
        if *self.awaited_ids != peer_ids {
            *self.awaited_ids = peer_ids;
        }
    }

    /// Records a full status of `peer_id`. Returns whether every awaited peer has sent one.
    pub fn record_answer(&mut self, peer_id: DeviceId) -> bool {
        self.awaited_ids.remove(&peer_id);
        self.awaited_ids.is_empty()
    }

    pub fn drive(
        &mut self,
        mut inputs: ImportInputs,
        context: &mut Context,
    ) -> StorageResult<ImportOutcome> {
        let identity = &inputs.identities.get_all()[0];
        if !self.stored.generations.is_empty() {
            let outcome = self.drain_mailboxes(inputs.identities, context)?;
            if !self.stored.generations.is_empty() {
                return Ok(outcome);
            }
            (self.get_backlog_mut()).apply(identity, inputs.roster, inputs.history, context)?;
        }
        if inputs.roster.is_member(identity.device_id) {
            let Some(epoch) = self.find_first_epoch(identity, inputs.roster, context)? else {
                return Ok(ImportOutcome::Progressed);
            };
            let is_removed = |&id: &DeviceId| {
                (inputs.roster.get_listing(id)).is_some_and(|listing| listing.end_epoch.is_some())
            };
            let member_ids = inputs.roster.iterate_members().map(|(id, _)| id);
            let mut peer_ids = BTreeSet::from_iter(member_ids.chain(epoch.iterate_member_ids()));
            peer_ids.retain(|id| *id != identity.device_id && !is_removed(id));
            epoch.apply(identity.device_id, &mut inputs, context)?;
            // A copy has no heads, whatever its stored statuses say.
            if inputs.identities.get_all().len() > 1 {
                inputs.history.forget_heads();
            }
            if inputs.history.has_heads() {
                self.await_confirmation(peer_ids);
            }
        }
        self.stored.backlog = None;
        Ok(ImportOutcome::Progressed)
    }

    fn drain_mailboxes(
        &mut self,
        identities: &Identities,
        context: &mut Context,
    ) -> StorageResult<ImportOutcome> {
        let is_original = identities.get_all().len() == 1;
        if let Some((generation, mut subscription)) = self.subscription.take() {
            let tokens = is_original.then_some(&mut self.tokens);
            let Delivery::Cells(cells) = subscription.receive(tokens, context)? else {
                return Ok(ImportOutcome::ForeignToken);
            };
            if !cells.is_empty() {
                (self.get_backlog_mut()).store_cells(&cells, &mut context.database)?;
                subscription.send_acks(&self.tokens, context);
            }
            if subscription.is_caught_up() {
                // Nothing reads this mailbox later, so a second pass finds the cells whose ack was lost.
                let has_acked = is_original && subscription.count_cells() > 0;
                if !has_acked || self.repeated_generation.replace(generation) == Some(generation) {
                    self.stored.generations.remove(&generation);
                }
                self.backoff = Backoff::default();
                context.session.unsubscribe();
            } else if subscription.is_open(context) {
                self.subscription = Some((generation, subscription));
            } else {
                context.record_failure(&mut self.backoff, FAILURE_BACKOFF);
            }
        }
        if self.subscription.is_none()
            && context.session.can_subscribe()
            && self.backoff.is_ready(&context.timers)
            && let Some(&generation) = self.stored.generations.first()
        {
            let identity = &identities.get_all()[0];
            let key =
                ReadAuthorization::Version1Key(derive_read_key(identity.get_seed(), generation));
            let subscription = Subscription::open(identity, key, None, false, context);
            self.subscription = Some((generation, subscription));
        }
        Ok(ImportOutcome::Progressed)
    }

    /// Claims one slot after another, until one has an entry that this device follows.
    fn find_first_epoch(
        &mut self,
        identity: &Identity,
        roster: &Roster,
        context: &mut Context,
    ) -> StorageResult<Option<FirstEpoch>> {
        while let Some(backlog) = &self.stored.backlog {
            let number = self.stored.attempt;
            let slot = FirstEntry::derive_slot(backlog, number);
            // Another process may have skipped this attempt.
            self.attempt.take_if(|(started, _)| *started != number);
            let (_, attempt) = self.attempt.get_or_insert_with(|| {
                let secret = Secret(context.rng.random());
                let value = FirstEntry::propose(identity, (backlog, roster), &secret, &slot);
                let claim = Requests::new(&slot.get_address(), WriteOperation::ClaimSlot(value));
                (number, Attempt::Claim(claim))
            });
            let requests = match attempt {
                Attempt::Claim(requests) => Some(requests),
                Attempt::Finish(_, steps) => steps.front_mut(),
            };
            let Some(mut responses) = requests.map_or(Some(Vec::new()), |step| step.poll(context))
            else {
                break;
            };
            match (
                self.attempt.take(),
                responses.pop().and_then(get_slot_value),
            ) {
                (Some((_, Attempt::Finish(epoch, mut steps))), _) => match steps.pop_front() {
                    Some(_) => self.attempt = Some((number, Attempt::Finish(epoch, steps))),
                    None if epoch.is_followed => return Ok(Some(epoch)),
                    None => self.stored.attempt += 1,
                },
                (_, Some(value)) => match FirstEpoch::open(&value, &slot, identity, backlog) {
                    Some(epoch) => {
                        let steps = epoch.build_steps(identity, context)?;
                        self.attempt = Some((number, Attempt::Finish(epoch, steps)));
                    }
                    None => self.stored.attempt += 1,
                },
                (_, None) => {}
            }
        }
        Ok(None)
    }

    fn get_backlog_mut(&mut self) -> &mut Backlog {
        self.stored.backlog.as_mut().expect("the import is running")
    }
}
