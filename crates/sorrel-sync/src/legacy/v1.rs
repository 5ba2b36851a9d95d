//! The upgrade of a device of format version 1.
//!
//! 1. Opening it converts the database.
//! 2. It drains its old mailboxes, and applies them under version 1's roster rules.
//! 3. The members agree on the first epoch, in a slot that derives from the group's first entry. Each
//!    then proposes its own roster's differences from the winner's as ordinary changes. A removed device
//!    leaves a notice instead.
//!
//! Two members confirm each other's heads if each has had a status of version 1 from all earlier members that have not answered,
//! and one of the two is in the file that version 1 last opened.
//!
//! | Case | What a device does |
//! |---|---|
//! | Another member has won. | It *endorses* that entry, by proposing the same epoch 0 in the next free slot. If a member that knows the winner to be removed has started another log there, it follows that one. |
//! | Its roster differs from the winner's. | It proposes the differences before it sends. It adds no device if the entry's list of at most 64 removed devices is full, and reserves the link codes of the removed devices that the list lacks. |
//! | The winner does not know it. | It stores its signed additions in a slot. Until another device of version 1 has answered, which for a copy must be an original, an imported member reads those slots after each drain. It adds the device, unless it knows that one of the adders was removed, and its heads are unconfirmed again. |
//! | It knows that the winner was removed. | It removes from the winner's log each device that it does not count as a member, and accepts no blob from those. It then proposes the same epoch 0 in the next slot, so members that have missed the removal are in the same log. |
//! | The removed winner does not know it. | It waits to be added if a member has endorsed that entry. It also waits if the entry lists a member, and one that it lacks has signed a *join notice* and has a welcome. Otherwise it starts another log, and reports `upgrade_conflict`. |
//! | The removed winner has removed it or another member, or another epoch 0 wins the next slot. | It leaves the winner's log and reports `upgrade_conflict`. Members in that log must be linked again. |
//! | A member of version 1 has never answered, and no entry has removed it. | After each drain it reads the next free slot. If a member that knows the winner to be removed has started another log there, it reports `upgrade_conflict` and `forked`. |
//! | It knows that it was removed. | It signs a notice in a slot. Members read the notices of peers that have never answered, after each drain and with each probe, and remove the signers. |
//! | It recovers from relay data loss. | After its log, it repeats a signed welcome for each member of epoch 0. A device that upgrades later follows that. If one has started another epoch 0 meanwhile, both logs are `forked`. |

mod addition_check;
mod agreement;
mod backlog;
mod conversion;
mod endorsement;
mod first_entry;
mod first_epoch_replay;
mod formats;
mod headers;
mod join_requests;
mod later_entries;
mod notices;
mod omissions;
mod records;
mod roster;
mod skipped_log;
#[cfg(test)]
pub(crate) mod tests;
mod welcomes;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sorrel_wire::ReadAuthorization;

use self::agreement::{Agreement, AgreementInputs, Outcome};
use self::backlog::Backlog;
pub(crate) use self::conversion::convert_database;
use self::endorsement::Candidate;
use self::first_entry::derive_group_id;
use self::first_epoch_replay::FirstEpochReplay;
use self::join_requests::JoinRequests;
use self::later_entries::{LaterEntries, Watch};
use self::notices::build_removal_notice;
pub(crate) use self::notices::{NoticeKind, NoticeReads};
use self::omissions::Omissions;
#[cfg(test)]
pub(crate) use self::{
    first_entry::FirstEntry, later_entries::Watch as LaterEntriesWatch, records::ImportedRecord,
    roster::Entry as OldEntry, welcomes::SignedWelcome,
};
use crate::base::database::{Cached, Database, Direction, Key, Singleton};
use crate::base::identities::Identities;
use crate::base::identity::{DeviceId, derive_read_key};
use crate::base::storage::StorageResult;
use crate::base::time::Backoff;
use crate::base::timing::FAILURE_BACKOFF;
use crate::changes::Changes;
use crate::completeness::Completeness;
use crate::history::History;
use crate::mailbox::reader::{Delivery, Subscription, TokenSession};
use crate::roster::Roster;
use crate::transport::context::Context;
use crate::transport::request::Requests;

#[derive(Default)]
pub(crate) struct Import {
    stored: Cached<StoredImport>,
    /// The storage was converted, by this release or an earlier one.
    is_converted: bool,
    /// The peers from which this storage has had a status in version 1, or that joined after it.
    heard_ids: Cached<BTreeSet<DeviceId>>,
    /// See [`Outcome::excluded_ids`].
    excluded_ids: Cached<BTreeSet<DeviceId>>,
    /// With the generation of its mailbox.
    subscription: Option<(u32, Subscription)>,
    /// The drain of this generation is being repeated.
    repeated_generation: Option<u32>,
    backoff: Backoff,
    tokens: TokenSession,
    /// The blobs of the backlog that are too large for this process.
    oversized_count: u64,
    agreement: Agreement,
    removal_notice: Option<Requests>,
    pub first_epoch_replay: FirstEpochReplay,
    pub join_requests: JoinRequests,
    pub later_entries: LaterEntries,
    pub notice_reads: Option<NoticeReads>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredImport {
    /// `None` unless the import is running.
    backlog: Option<Backlog>,
    /// The old mailboxes that are not drained.
    generations: BTreeSet<u32>,
    /// Above 0 if members may follow another first entry.
    attempt: u32,
}

/// What the import fills in.
pub(crate) struct ImportInputs<'a> {
    pub identities: &'a Identities,
    pub roster: &'a mut Roster,
    pub history: &'a mut History,
    pub changes: &'a mut Changes,
    pub completeness: &'a mut Completeness,
}

#[derive(PartialEq, Eq)]
pub(crate) enum ImportOutcome {
    Progressed,
    /// Another copy of this storage was upgraded first.
    ForeignToken,
}

impl Import {
    fn new(backlog: Backlog, generations: BTreeSet<u32>, heard_ids: BTreeSet<DeviceId>) -> Self {
        let stored = Cached::new(StoredImport {
            backlog: Some(backlog),
            generations,
            attempt: 0,
        });
        Self {
            stored,
            heard_ids: Cached::new(heard_ids),
            ..Self::default()
        }
    }

    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        if direction == Direction::Load {
            let core_key = Key::from_table_number(formats::CORE_TABLE);
            self.is_converted = database.storage.get(&core_key)?.is_some();
        }
        self.heard_ids
            .transfer_state(database, Singleton::HeardPeers, direction)?;
        self.excluded_ids
            .transfer_state(database, Singleton::ExcludedSenders, direction)?;
        self.first_epoch_replay
            .transfer_state(database, direction)?;
        self.join_requests.transfer_state(database, direction)?;
        self.later_entries.transfer_state(database, direction)?;
        self.stored
            .transfer_state(database, Singleton::Import, direction)
    }

    pub fn is_running(&self) -> bool {
        self.stored.backlog.is_some()
    }

    /// Returns whether the import is running for a device that was in a group.
    pub fn has_group(&self) -> bool {
        let backlog = self.stored.backlog.as_ref();
        backlog.is_some_and(|backlog| !backlog.entries.is_empty())
    }

    pub fn is_converted(&self) -> bool {
        self.is_converted
    }

    /// Returns whether this device has followed an imported epoch 0.
    pub fn has_first_epoch(&self, roster: &Roster) -> bool {
        self.is_converted && roster.get_epoch().is_some() && roster.get_first_epoch() == 0
    }

    /// Returns whether other members may have followed another first entry.
    pub fn has_conflict(&self) -> bool {
        self.stored.attempt > 0
    }

    /// Returns whether a member of version 1 may have written a slot that is unread since the last drain.
    pub fn has_unread_slots(&self) -> bool {
        self.join_requests.is_check_pending() || self.later_entries.is_check_pending()
    }

    /// Reads the later first entries. One that supersedes this device's log is a conflict.
    pub fn check_later_entries(
        &mut self,
        (identities, roster): (&Identities, &mut Roster),
        is_new_drain: bool,
        context: &mut Context,
    ) -> StorageResult {
        if (self.later_entries).drive((identities.get_first(), roster), is_new_drain, context)? {
            self.stored.attempt = 1;
        }
        Ok(())
    }

    /// Returns whether `device_id` was removed in version 1, and has written to a log that it has started.
    pub fn is_excluded(&self, device_id: DeviceId) -> bool {
        self.excluded_ids.contains(&device_id)
    }

    /// Counts the blobs for which the import waits for a process with a higher memory limit.
    pub fn count_oversized_blobs(&self) -> u64 {
        match self.stored.generations.is_empty() {
            true => 0,
            false => self.oversized_count,
        }
    }

    pub fn get_heard_ids(&self) -> &BTreeSet<DeviceId> {
        &self.heard_ids
    }

    /// Resolves the omissions of a storage that 0.2.0 has converted. It reads no packed record.
    pub fn resolve_omissions(
        &self,
        identities: &Identities,
        history: &mut History,
        context: &mut Context,
    ) -> StorageResult {
        if !self.is_converted {
            return Ok(());
        }
        if !history.has_resolved_omissions() {
            let own_ids = identities.get_all().iter().map(|own| own.device_id);
            let omissions = Omissions {
                own_ids: own_ids.collect(),
                pruned_seqs: None,
            };
            omissions.resolve_records(history, &mut context.database)?;
        }
        history.collect_unproven_records(&mut context.database)
    }

    pub fn drive(
        &mut self,
        mut inputs: ImportInputs,
        context: &mut Context,
    ) -> StorageResult<ImportOutcome> {
        let identity = inputs.identities.get_first();
        if self.count_oversized_blobs() > 0 {
            return Ok(ImportOutcome::Progressed);
        }
        if !self.stored.generations.is_empty() {
            let outcome = self.drain_mailboxes(inputs.identities, context)?;
            if !self.stored.generations.is_empty() {
                return Ok(outcome);
            }
            self.oversized_count =
                (self.get_backlog_mut()).apply(identity, inputs.roster, inputs.history, context)?;
            let backlog = self.stored.backlog.as_ref().expect("the import is running");
            (self.heard_ids).extend(backlog.list_heard_ids(identity.device_id));
            if self.oversized_count > 0 {
                // The next process applies the backlog after its drain of this mailbox.
                self.stored.generations.insert(0);
                return Ok(outcome);
            }
            if backlog.has_full_status {
                inputs.completeness.assume_heads();
            }
        }
        let backlog = self.stored.backlog.as_ref().expect("the import is running");
        if inputs.roster.is_member(identity.device_id) {
            let agreement_inputs = AgreementInputs {
                identities: inputs.identities,
                backlog,
                roster: inputs.roster,
            };
            let Some(outcome) = self.agreement.drive(agreement_inputs, context)? else {
                return Ok(ImportOutcome::Progressed);
            };
            self.agreement = Agreement::default();
            self.follow_epoch(outcome, &mut inputs, context)?;
        } else if inputs.roster.has_removed(inputs.identities) {
            let build = || build_removal_notice(identity, derive_group_id(backlog));
            if (self.removal_notice.get_or_insert_with(build).poll(context)).is_none() {
                return Ok(ImportOutcome::Progressed);
            }
        }
        let backlog = self.stored.backlog.take().expect("the import is running");
        if backlog.delete_unreadable_cells(&mut context.database)? {
            (inputs.completeness).handle_unreadable_cells(inputs.history, &mut context.database)?;
        }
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
            let identity = identities.get_first();
            let key =
                ReadAuthorization::Version1Key(derive_read_key(identity.get_seed(), generation));
            let subscription = Subscription::open(identity, key, None, false, context);
            self.subscription = Some((generation, subscription));
        }
        Ok(ImportOutcome::Progressed)
    }

    /// Starts the log, or leaves the device waiting for its welcome.
    fn follow_epoch(
        &mut self,
        outcome: Outcome,
        inputs: &mut ImportInputs,
        context: &mut Context,
    ) -> StorageResult {
        let own_id = inputs.identities.get_first().device_id;
        let is_removed = |&id: &DeviceId| {
            (inputs.roster.get_listing(id)).is_some_and(|listing| listing.end_epoch.is_some())
        };
        let member_ids = inputs.roster.iterate_members().map(|(id, _)| id);
        let mut peer_ids =
            BTreeSet::from_iter(member_ids.chain(outcome.epoch.members.keys().copied()));
        peer_ids
            .retain(|id| *id != own_id && !is_removed(id) && !outcome.excluded_ids.contains(id));
        if outcome.epoch.welcome.is_some() && outcome.epoch.has_all_removals {
            let listed_ids = inputs.roster.iterate_listings().map(|(id, _)| id);
            let mut removed_ids = BTreeSet::from_iter(listed_ids.filter(is_removed));
            removed_ids.extend((outcome.epoch.removed_ids.iter()).chain(&outcome.excluded_ids));
            self.join_requests.start_reading(removed_ids);
        }
        let backlog = self.stored.backlog.as_ref().expect("the import is running");
        self.later_entries.start_watch(Watch {
            backlog: backlog.copy_roster(),
            followed: Candidate::new(outcome.epoch.clone(), outcome.attempt),
            attempt: outcome.attempt,
            silent_ids: peer_ids.clone(),
        });
        outcome.epoch.apply(own_id, inputs, context)?;
        // Stored statuses do not cover what an original has taken, or what the relay has lost.
        if inputs.identities.get_all().len() > 1 || outcome.has_relay_loss {
            inputs.completeness.discard_imported_heads();
        }
        inputs.completeness.record_unproven_import(BTreeSet::new());
        for peer_id in peer_ids {
            inputs.completeness.await_confirmation(peer_id);
        }
        self.stored.attempt = outcome.has_conflict.into();
        *self.excluded_ids = outcome.excluded_ids;
        Ok(())
    }

    fn get_backlog_mut(&mut self) -> &mut Backlog {
        self.stored.backlog.as_mut().expect("the import is running")
    }
}
