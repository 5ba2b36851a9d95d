//! The upgrade of a device of format version 1.
//!
//! 1. Opening it converts the database.
//! 2. It drains its old mailboxes, and applies them under version 1's roster rules.
//! 3. The members agree on the first epoch, in a slot that derives from the group's first entry. Each
//!    then proposes its own roster's differences from the winner's as ordinary changes.

mod backlog;
mod conversion;
mod formats;
mod roster;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::WriteOperation;
use sorrel_wire::signature::Signature;
use sorrel_wire::{ReadAuthorization, codec};

use self::backlog::Backlog;
pub(crate) use self::conversion::convert_database;
use crate::changes::Changes;
use crate::context::Context;
use crate::database::{Cached, Database, Direction, Singleton};
use crate::history::History;
use crate::identities::Identities;
use crate::identity::{Card, DeviceId, Identity, MAX_NAME_BYTES, Secret, derive_read_key};
use crate::membership::get_slot_value;
use crate::reader::{Delivery, Subscription, TokenSession};
use crate::request::Requests;
use crate::roster::{
    Change, GroupId, MAX_GROUP_DEVICES, Member, Members, Roster, SealedSecret, Slot, Welcome,
};
use crate::storage::StorageResult;
use crate::time::Backoff;
use crate::timing::FAILURE_BACKOFF;

/// Most removed devices that the first entry names. With them it still fits its slot.
const MAX_REMOVED_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct Import {
    stored: Cached<StoredImport>,
    /// With the generation of its mailbox.
    subscription: Option<(u32, Subscription)>,
    backoff: Backoff,
    tokens: TokenSession,
    /// With its attempt number.
    claim: Option<(u32, Requests)>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredImport {
    /// `None` unless the import is running.
    backlog: Option<Backlog>,
    /// The old mailboxes that are not drained.
    generations: BTreeSet<u32>,
    attempt: u32,
    has_conflict: bool,
}

/// Proposes the first epoch.
#[derive(Serialize, Deserialize)]
struct FirstEntry {
    author: DeviceId,
    members: Vec<Card>,
    removed_ids: Vec<DeviceId>,
    secret: SealedSecret,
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

impl StoredImport {
    fn new(backlog: Backlog, generations: BTreeSet<u32>) -> Self {
        let backlog = Some(backlog);
        Self {
            backlog,
            generations,
            ..Self::default()
        }
    }
}

impl Import {
    fn new(stored: StoredImport) -> Self {
        let stored = Cached::new(stored);
        Self {
            stored,
            ..Self::default()
        }
    }

    pub fn transfer(&mut self, database: &mut Database, direction: Direction) -> StorageResult {
        self.stored.transfer(database, Singleton::Import, direction)
    }

    pub fn is_running(&self) -> bool {
        self.stored.backlog.is_some()
    }

    /// Returns whether the import is running for a device that was in a group.
    pub fn has_group(&self) -> bool {
        self.stored
            .backlog
            .as_ref()
            .is_some_and(|backlog| !backlog.entries.is_empty())
    }

    /// Returns whether this device has skipped a first entry whose author it does not count as a member.
    pub fn has_conflict(&self) -> bool {
        self.stored.has_conflict
    }

    pub fn drive(
        &mut self,
        mut inputs: ImportInputs,
        context: &mut Context,
    ) -> StorageResult<ImportOutcome> {
        let identity = &inputs.identities.get_all()[0];
        if !self.stored.generations.is_empty() {
            if self.drain_mailboxes(inputs.identities, context)? == ImportOutcome::ForeignToken {
                return Ok(ImportOutcome::ForeignToken);
            }
            if !self.stored.generations.is_empty() {
                return Ok(ImportOutcome::Progressed);
            }
            self.get_backlog_mut()
                .apply(identity, inputs.roster, inputs.history, context)?;
        }
        if !inputs.roster.is_member(identity.device_id) {
            self.stored.backlog = None;
        }
        while self.is_running() && self.claim_first_slot(identity, &mut inputs, context)? {}
        Ok(ImportOutcome::Progressed)
    }

    fn drain_mailboxes(
        &mut self,
        identities: &Identities,
        context: &mut Context,
    ) -> StorageResult<ImportOutcome> {
        let is_original = identities.get_all().len() == 1;
        if let Some((generation, mut subscription)) = self.subscription.take() {
            let Delivery::Cells(cells) =
                subscription.receive(is_original.then_some(&mut self.tokens), context)?
            else {
                return Ok(ImportOutcome::ForeignToken);
            };
            if !cells.is_empty() {
                self.get_backlog_mut()
                    .store_cells(&cells, &mut context.database)?;
                subscription.send_acks(&self.tokens, context);
            }
            if subscription.is_caught_up() {
                self.stored.generations.remove(&generation);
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
            let authorization =
                ReadAuthorization::Key(derive_read_key(identity.get_seed(), generation));
            self.subscription = Some((
                generation,
                Subscription::open(identity, authorization, None, false, context),
            ));
        }
        Ok(ImportOutcome::Progressed)
    }

    /// Returns whether the relay has answered a claim.
    fn claim_first_slot(
        &mut self,
        identity: &Identity,
        inputs: &mut ImportInputs,
        context: &mut Context,
    ) -> StorageResult<bool> {
        let creation = codec::encode(
            &self
                .stored
                .backlog
                .as_ref()
                .map(|backlog| &backlog.entries[0]),
        );
        let (group_secret, attempt) = (
            Secret(derive_bytes("imported group", &[&creation])),
            self.stored.attempt,
        );
        let slot = Slot::for_entry(&group_secret, attempt);
        self.claim
            .take_if(|(claimed_attempt, _)| *claimed_attempt != attempt);
        let (_, requests) = self.claim.get_or_insert_with(|| {
            let entry = FirstEntry::new(
                identity.device_id,
                inputs.roster,
                &Secret(context.rng.random()),
            );
            let signature = identity.signing_key.sign(&slot.derive_digest(&entry));
            let operation = WriteOperation::ClaimSlot(slot.seal(&(entry, signature)));
            (attempt, Requests::new(&slot.get_address(), operation))
        });
        let Some(mut responses) = requests.poll(context) else {
            return Ok(false);
        };
        self.claim = None;
        let Some(value) = responses.pop().and_then(get_slot_value) else {
            return Ok(true);
        };
        let entry = slot
            .open::<(FirstEntry, Signature)>(&value)
            .filter(|(entry, signature)| {
                let author = inputs
                    .roster
                    .get_card(entry.author)
                    .filter(|_| inputs.roster.is_member(entry.author));
                entry.is_within_limits()
                    && author.is_some_and(|card| {
                        card.verifying_key
                            .verify(&slot.derive_digest(entry), signature)
                    })
            });
        let group_id = GroupId(derive_bytes("imported group id", &[&group_secret.0]));
        if entry
            .map(|(entry, _)| entry.apply(group_id, identity, inputs, context))
            .transpose()?
            == Some(true)
        {
            self.stored.backlog = None;
        } else {
            self.stored.attempt += 1;
            self.stored.has_conflict = true;
        }
        Ok(true)
    }

    fn get_backlog_mut(&mut self) -> &mut Backlog {
        self.stored.backlog.as_mut().expect("the import is running")
    }
}

impl FirstEntry {
    fn new(author: DeviceId, roster: &Roster, secret: &Secret) -> Self {
        // Concurrent additions could exceed the limit in version 1.
        let mut members = roster.copy_members(0);
        while let Some(&last_id) = members
            .keys()
            .rfind(|&&id| id != author && members.len() > MAX_GROUP_DEVICES)
        {
            members.remove(&last_id);
        }
        let listed_ids = roster.iterate_listings().map(|(device_id, _)| device_id);
        Self {
            author,
            secret: SealedSecret::new(secret, &members),
            members: members.into_values().map(|member| member.card).collect(),
            removed_ids: listed_ids
                .filter(|&id| !roster.is_member(id))
                .take(MAX_REMOVED_COUNT)
                .collect(),
        }
    }

    fn is_within_limits(&self) -> bool {
        self.members.len() <= MAX_GROUP_DEVICES
            && self
                .members
                .iter()
                .all(|card| card.name.len() <= MAX_NAME_BYTES)
    }

    /// Returns false, and changes nothing, if the members get different secrets.
    fn apply(
        self,
        group_id: GroupId,
        identity: &Identity,
        inputs: &mut ImportInputs,
        context: &mut Context,
    ) -> StorageResult<bool> {
        let members = self
            .members
            .into_iter()
            .map(|card| (card.derive_device_id(), Member::new(card, true)));
        let (members, roster) = (Members::from_iter(members), &mut *inputs.roster);
        if !members.contains_key(&identity.device_id) {
            // Unless it is removed, the device waits until a member that knows it has added it again.
            let devices = roster.iterate_listings().map(|(device_id, listing)| {
                (
                    listing.member.card.clone(),
                    listing.end_epoch.is_none() && !self.removed_ids.contains(&device_id),
                )
            });
            roster.list_imported_devices(Vec::from_iter(devices).into_iter());
            return Ok(true);
        }
        let Some(secret) = self.secret.open(identity, &members) else {
            return Ok(false);
        };
        let (mut changes, mut additions) = (Vec::new(), Vec::new());
        for (device_id, listing) in roster.iterate_listings() {
            if members.contains_key(&device_id) {
                changes.extend(listing.end_epoch.map(|_| Change::Remove(device_id)));
            } else if listing.end_epoch.is_none() && !self.removed_ids.contains(&device_id) {
                additions.push(Change::Add {
                    card: listing.member.card.clone(),
                    may_change_roster: true,
                });
            }
        }
        changes.append(&mut additions);
        inputs
            .changes
            .push_imported(changes, identity.device_id, context);
        let welcome = Welcome {
            group_id,
            epoch: 0,
            secret,
            members: members.into_values().collect(),
        };
        roster.start(welcome, &mut context.database)?;
        Ok(true)
    }
}
