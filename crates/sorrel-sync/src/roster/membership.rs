//! Follows and extends the roster log on the relay.
//!
//! A change is: claim the next slot, seal every mailbox of the old epoch, and claim a new member's
//! welcome. Every member finishes the last two steps before it uses the epoch, unless a later entry
//! proves that they were done.

use rand::RngExt;
use sorrel_wire::ReadAuthorization;
use sorrel_wire::frame::Tag;
use sorrel_wire::mailbox::{SubscribeRequest, WriteOperation, WriteResponse};
use sorrel_wire::slot::SlotValue;

use crate::base::identities::Identities;
use crate::base::identity::{DeviceId, PublicIdentity, Secret};
use crate::base::limits::MAX_GROUP_DEVICES;
use crate::base::storage::StorageResult;
use crate::base::time::Backoff;
use crate::base::timers::Timer;
use crate::base::timing::{
    FAILURE_BACKOFF, FULL_GROUP_BACKOFF, UNEXPLAINED_SEAL_BACKOFF, UNEXPLAINED_SEAL_TIMEOUT,
    WELCOME_BACKOFF,
};
use crate::roster::{
    Change, ChangeId, Entry, Epoch, LogPosition, Roster, Slot, derive_fork_signal,
    derive_welcome_signal_key, open_welcome, store_inherited,
};
use crate::transport::context::Context;
use crate::transport::request::Requests;

/// Nothing here is stored: a new process repeats the step that the roster implies.
#[derive(Default)]
pub(crate) struct Membership {
    /// The position that the other fields are about.
    position: Option<LogPosition>,
    operation: Option<(Step, Requests)>,
    /// The next slot, or the welcome slot, has been found empty.
    is_slot_empty: bool,
    /// That read was sent after a seal of this epoch had been seen.
    is_seal_unexplained: bool,
    /// An empty slot has made the session forget a seal of this epoch.
    has_forgotten_seal: bool,
    log_state: LogState,
    log_check_backoff: Backoff,
    /// Delays the next read of a device that has no mailbox to subscribe to.
    read_backoff: Backoff,
    /// The subscription that waits for the seal which accompanies the welcome.
    signal_tag: Option<Tag>,
    /// That seal exists. Anyone with the link code can set it, so it only starts the polling.
    is_signaled: bool,
    /// The value with which this process has claimed the next slot.
    claimed_value: Option<SlotValue>,
    has_won_slot: bool,
}

/// The entries that this device may claim although the app has not requested them.
#[derive(Clone, Copy)]
pub(crate) struct ClaimPermits {
    /// The `Continue` entry of a copy in a full group, which removes the original.
    pub may_replace_original: bool,
    /// The `Continue` entry of a copy whose log the relay has lost, before [`Timer::UnexplainedSeal`] expires.
    pub may_continue_lost_log: bool,
    /// The `Empty` entry that follows a `Leave`.
    pub may_replace_secret: bool,
    /// The `Empty` entry of an epoch that is sealed without one, before [`Timer::UnexplainedSeal`] expires.
    pub may_end_sealed_epoch: bool,
}

/// Whether an empty slot is the end of the log, for a copy that has yet to join. It has no mailbox that would show a loss.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum LogState {
    #[default]
    Unchecked,
    /// The relay has the entry that began this epoch, or a member's token in it.
    Intact,
    /// It has neither. A member repeats its entries in order, so only a token ends this.
    Lost,
}

#[derive(Clone, Copy)]
enum Step {
    ReadWelcome,
    ReadEntry {
        follows_seal: bool,
    },
    ClaimEntry,
    /// The requests of [`build_log_check`].
    CheckLog,
    /// The claim of a `Continue` entry.
    ClaimCopy,
    /// A claim that needs [`ClaimPermits::may_replace_secret`].
    ReplaceSecret,
    SealMailboxes,
    ClaimWelcome,
}

impl Membership {
    /// Returns whether the relay has answered that no member has added this device.
    pub fn is_unwelcomed(&self) -> bool {
        self.position.is_none() && self.is_slot_empty
    }

    /// Returns whether the relay has answered that the roster is current, and no claim has followed.
    pub fn is_roster_current(&self) -> bool {
        self.is_slot_empty && self.claimed_value.is_none()
    }

    /// Returns whether the relay has answered that the epoch is sealed and the next slot is empty.
    pub fn is_seal_unexplained(&self) -> bool {
        self.is_seal_unexplained
    }

    /// Returns whether this copy waits for a member to repeat the log.
    pub fn is_log_lost(&self) -> bool {
        self.log_state == LogState::Lost
    }

    /// Makes a device that waits to be added, or for room in its group, ask again.
    pub fn request_sync(&mut self, roster: &Roster, identities: &Identities) {
        if self.position.is_none() || find_blocking_original(roster, identities).is_some() {
            *self = Self::default();
        }
        if self.is_seal_unexplained {
            self.read_backoff = Backoff::default();
        }
        self.log_check_backoff = Backoff::default();
    }

    /// Returns whether the device may write in its epoch, and no step is under way.
    pub fn is_settled(&self, roster: &Roster, identities: &Identities, context: &Context) -> bool {
        self.operation.is_none()
            && !roster.is_secret_exposed()
            && is_epoch_usable(roster, identities, context)
    }

    /// Returns whether an entry of this process has won its slot since the last call.
    pub fn take_won_slot(&mut self) -> bool {
        std::mem::take(&mut self.has_won_slot)
    }

    /// Advances the log. Returns the entries that it has applied.
    pub fn drive(
        &mut self,
        roster: &mut Roster,
        identities: &Identities,
        permits: ClaimPermits,
        context: &mut Context,
    ) -> StorageResult<Vec<Entry>> {
        let mut entries = Vec::new();
        if let Some(tag) = self.signal_tag.filter(|_| !self.is_signaled)
            && context
                .session
                .take_pushes(tag)
                .iter()
                .any(|push| push.is_sealed)
        {
            self.is_signaled = true;
            self.read_backoff = Backoff::default();
        }
        // On a new connection, a check for relay data loss must precede the repetition.
        (self.operation).take_if(|(step, requests)| match step {
            Step::ReplaceSecret => !permits.may_replace_secret,
            // The nodes can also lose their data while the gateway keeps the connection.
            Step::ClaimCopy if requests.has_failed() && requests.get_refusal().is_none() => {
                context.record_failure(&mut self.log_check_backoff, FAILURE_BACKOFF);
                true
            }
            Step::ClaimCopy => !context.session.is_established(),
            _ => false,
        });
        loop {
            if self.position != roster.get_position() {
                *self = Self {
                    position: roster.get_position(),
                    has_won_slot: self.has_won_slot,
                    ..Self::default()
                };
            }
            if self.operation.is_none() && context.session.is_established() {
                self.start_next_step(roster, identities, permits, context)?;
            }
            let Some((step, requests)) = &mut self.operation else {
                return Ok(entries);
            };
            let step = *step;
            let Some(mut responses) = requests.poll(context) else {
                return Ok(entries);
            };
            self.operation = None;
            let value = responses.pop().and_then(get_slot_value);
            match step {
                Step::CheckLog => self.apply_log_check(&responses),
                Step::ReadEntry { .. } if responses == [WriteResponse::Sealed] => {
                    roster.mark_forked()
                }
                _ => {}
            }
            entries.extend(self.finish_step(step, value, roster, identities, context)?);
        }
    }

    /// Claims the next slot for `change`. The caller has checked that this device may make it.
    pub fn propose(
        &mut self,
        change: (ChangeId, Change),
        roster: &Roster,
        identities: &Identities,
        context: &mut Context,
    ) -> StorageResult {
        self.start_claim(Step::ClaimEntry, change, roster, identities, context)
    }

    fn start_claim(
        &mut self,
        step: Step,
        change: (ChangeId, Change),
        roster: &Roster,
        identities: &Identities,
        context: &mut Context,
    ) -> StorageResult {
        let slot = roster.get_next_slot(&mut context.database)?;
        let next_secret = Secret(context.rng.random());
        let author = roster.find_acting_identity(identities);
        let value = author.and_then(|author| roster.propose(author, change, &next_secret, &slot));
        self.claimed_value.clone_from(&value);
        let operation = WriteOperation::ClaimSlot(value.expect("the change was checked"));
        self.start_step(step, Requests::new(&slot.get_address(), operation));
        Ok(())
    }

    fn start_step(&mut self, step: Step, requests: Requests) {
        self.operation = Some((step, requests));
    }

    fn start_next_step(
        &mut self,
        roster: &Roster,
        identities: &Identities,
        permits: ClaimPermits,
        context: &mut Context,
    ) -> StorageResult {
        let read = |slot: Slot| Requests::new(&slot.get_address(), WriteOperation::ReadSlot);
        let Some(epoch) = roster.get_epoch() else {
            // A device that was removed in format version 1 has no epoch either.
            let public_identity = &identities.get_first().public_identity;
            if !roster.has_removed(identities) && self.plan_welcome_read(public_identity, context) {
                self.start_step(Step::ReadWelcome, read(Slot::for_welcome(public_identity)));
            }
            return Ok(());
        };
        let is_removed = roster.has_removed(identities);
        let follows_seal = context.session.has_seen_seal(epoch);
        let is_blocked =
            !permits.may_replace_original && find_blocking_original(roster, identities).is_some();
        let should_read = follows_seal && !self.is_seal_unexplained
            || !roster.is_finished() && !self.is_slot_empty
            || is_blocked && self.read_backoff.is_ready(&context.timers);
        if should_read && !is_removed {
            let slot = roster.get_next_slot(&mut context.database)?;
            self.start_step(Step::ReadEntry { follows_seal }, read(slot));
        } else if !roster.is_finished() {
            self.start_step(
                Step::SealMailboxes,
                build_seals(epoch - 1, roster, context)?,
            );
        } else if !is_removed && !is_blocked && !is_epoch_usable(roster, identities, context) {
            // A copy adds itself. Otherwise the epoch is sealed without an entry.
            if roster.get_listing(identities.get_current_id()).is_none() {
                let is_permitted = permits.may_continue_lost_log;
                return self.start_copy_step(is_permitted, roster, identities, context);
            }
            if !permits.may_end_sealed_epoch && !context.timers.is_expired(Timer::UnexplainedSeal) {
                return self.await_lost_entry(roster, context);
            }
            let change = (ChangeId(context.rng.random()), Change::Empty);
            self.propose(change, roster, identities, context)?;
        } else if roster.is_secret_exposed()
            && permits.may_replace_secret
            && is_epoch_usable(roster, identities, context)
        {
            let change = (ChangeId(context.rng.random()), Change::Empty);
            self.start_claim(Step::ReplaceSecret, change, roster, identities, context)?;
        }
        Ok(())
    }

    /// Lets a copy claim its entry, each time directly after a check of the log.
    fn start_copy_step(
        &mut self,
        may_continue_lost_log: bool,
        roster: &Roster,
        identities: &Identities,
        context: &mut Context,
    ) -> StorageResult {
        let may_claim = match self.log_state {
            LogState::Unchecked => false,
            LogState::Intact => true,
            LogState::Lost => {
                may_continue_lost_log || context.timers.is_expired(Timer::UnexplainedSeal)
            }
        };
        if may_claim {
            self.log_state = LogState::Unchecked;
            let change = Change::Continue(identities.get_current().public_identity.clone());
            let change = (ChangeId(context.rng.random()), change);
            self.start_claim(Step::ClaimCopy, change, roster, identities, context)?;
        } else if self.log_check_backoff.is_ready(&context.timers) {
            self.start_step(Step::CheckLog, build_log_check(roster, context)?);
        }
        Ok(())
    }

    fn apply_log_check(&mut self, responses: &[WriteResponse]) {
        let is_intact = responses.iter().any(|response| match response {
            WriteResponse::Inspected { has_token, .. } => *has_token,
            WriteResponse::Slot(value) => value.is_some() && self.log_state != LogState::Lost,
            _ => false,
        });
        self.log_state = match is_intact {
            true => LogState::Intact,
            false => LogState::Lost,
        };
    }

    /// Reads the next slot again. A member's final drain can repeat a lost seal before its replay has repeated the
    /// entry, and a claim would then fork the log.
    fn await_lost_entry(&mut self, roster: &Roster, context: &mut Context) -> StorageResult {
        (context.timers).start(Timer::UnexplainedSeal, UNEXPLAINED_SEAL_TIMEOUT);
        if self.read_backoff.is_ready(&context.timers) {
            context.record_failure(&mut self.read_backoff, UNEXPLAINED_SEAL_BACKOFF);
            let address = roster.get_next_slot(&mut context.database)?.get_address();
            // Forked members may never repeat the entry, and cannot write to a sealed mailbox.
            let probe = WriteOperation::Probe {
                cell_ids: Vec::new(),
            };
            let mut requests = Requests::new(&derive_fork_signal(roster.get_group_id()), probe);
            requests.push(&address, WriteOperation::ReadSlot);
            self.start_step(Step::ReadEntry { follows_seal: true }, requests);
        }
        Ok(())
    }

    /// Returns whether to read the welcome slot: once with each subscription, and from the signal on.
    fn plan_welcome_read(
        &mut self,
        public_identity: &PublicIdentity,
        context: &mut Context,
    ) -> bool {
        let session = &mut context.session;
        if !self.read_backoff.is_ready(&context.timers) || !session.can_subscribe() {
            return false;
        }
        if self.is_signaled
            || self
                .signal_tag
                .is_some_and(|tag| session.is_subscribed(tag))
        {
            return self.is_signaled;
        }
        let request = SubscribeRequest {
            authorization: ReadAuthorization::Key(derive_welcome_signal_key(public_identity)),
            credit_cells: 1,
            should_seal: false,
        };
        let now = context.timers.get_now();
        self.signal_tag = Some(session.subscribe(&request, None, now, &mut context.rng));
        true
    }

    fn finish_step(
        &mut self,
        step: Step,
        value: Option<SlotValue>,
        roster: &mut Roster,
        identities: &Identities,
        context: &mut Context,
    ) -> StorageResult<Option<Entry>> {
        let database = &mut context.database;
        match (step, value) {
            (Step::ReadWelcome, value) => {
                let opened = value.and_then(|value| open_welcome(&value, identities.get_first()));
                if let Some((welcome, transitions)) = opened {
                    store_inherited(&transitions, database)?;
                    roster.start(welcome, database)?;
                } else {
                    self.is_slot_empty = true;
                    context.record_failure(&mut self.read_backoff, WELCOME_BACKOFF);
                }
            }
            (
                Step::ReadEntry { .. }
                | Step::CheckLog
                | Step::ClaimEntry
                | Step::ClaimCopy
                | Step::ReplaceSecret,
                Some(value),
            ) => {
                self.has_won_slot |= self.claimed_value.take().as_ref() == Some(&value);
                context.timers.stop(Timer::UnexplainedSeal);
                return roster.apply_value(&value, identities, database);
            }
            (Step::ReadEntry { follows_seal }, None) => {
                self.is_slot_empty = true;
                // A claim would fork the log if the relay has lost the entry together with the seal.
                // A gateway keeps its connections during that loss, so each seal must be seen again, after a new
                // subscription has checked for it.
                match follows_seal && !std::mem::replace(&mut self.has_forgotten_seal, true) {
                    true => context.session.forget_seals(),
                    false => context.session.forget_earlier_seals(),
                }
                self.is_seal_unexplained = follows_seal
                    && (roster.get_epoch())
                        .is_some_and(|epoch| context.session.has_seen_seal(epoch));
                if find_blocking_original(roster, identities).is_some() {
                    context.record_failure(&mut self.read_backoff, FULL_GROUP_BACKOFF);
                }
            }
            (Step::CheckLog, None) => {
                // An earlier claim that has not arrived is abandoned.
                self.claimed_value = None;
                if self.log_state == LogState::Lost {
                    (context.timers).start(Timer::UnexplainedSeal, UNEXPLAINED_SEAL_TIMEOUT);
                    context.record_failure(&mut self.log_check_backoff, UNEXPLAINED_SEAL_BACKOFF);
                }
            }
            (Step::ClaimEntry | Step::ClaimCopy | Step::ReplaceSecret, None) => {}
            (Step::SealMailboxes, _) => {
                let epoch = roster.get_epoch().expect("the device is in a group");
                let welcome = roster.build_welcome(&Epoch::load(epoch, database)?, database)?;
                match welcome.filter(|_| !roster.has_removed(identities)) {
                    Some(welcome) => {
                        let mut requests = Requests::default();
                        welcome.push_to(&mut requests);
                        self.start_step(Step::ClaimWelcome, requests);
                    }
                    None => roster.mark_finished(),
                }
            }
            (Step::ClaimWelcome, _) => roster.mark_finished(),
        }
        Ok(None)
    }
}

/// Returns whether this device is a member of a finished epoch that it does not know to be over.
pub(crate) fn is_epoch_usable(roster: &Roster, identities: &Identities, context: &Context) -> bool {
    roster.is_finished()
        && roster.is_member(identities.get_current_id())
        && roster
            .get_epoch()
            .is_some_and(|epoch| !context.session.has_seen_seal(epoch))
}

/// Returns the original of a copy that has yet to join, if the group has no room for both.
pub(crate) fn find_blocking_original(roster: &Roster, identities: &Identities) -> Option<DeviceId> {
    let original_id = roster.find_acting_identity(identities)?.device_id;
    let is_blocking = original_id != identities.get_current_id()
        && roster.get_epoch().is_some()
        && roster.is_member(original_id)
        && roster.iterate_members().count() >= MAX_GROUP_DEVICES;
    is_blocking.then_some(original_id)
}

/// Returns the reads of the entry that began the current epoch, of its members' tokens, and last of the next slot.
fn build_log_check(roster: &Roster, context: &mut Context) -> StorageResult<Requests> {
    let database = &mut context.database;
    let epoch = Epoch::load(
        roster.get_epoch().expect("the device is in a group"),
        database,
    )?;
    let transition = roster.load_transition(epoch.number, database)?;
    let mut requests = transition.map_or_else(Requests::default, |first| first.build_read().0);
    for (device_id, _) in roster.iterate_members() {
        let cell_ids = Vec::new();
        let address = roster.derive_address(&epoch, device_id);
        requests.push(&address, WriteOperation::Inspect { cell_ids });
    }
    let address = roster.get_next_slot(database)?.get_address();
    requests.push(&address, WriteOperation::ReadSlot);
    Ok(requests)
}

/// Returns the seals of every mailbox of `epoch`.
fn build_seals(epoch: u64, roster: &Roster, context: &mut Context) -> StorageResult<Requests> {
    let (epoch, mut requests) = (
        Epoch::load(epoch, &mut context.database)?,
        Requests::default(),
    );
    for (device_id, _) in roster.iterate_members_of(epoch.number) {
        requests.push(
            &roster.derive_address(&epoch, device_id),
            WriteOperation::Seal,
        );
    }
    Ok(requests)
}

pub(crate) fn get_slot_value(response: WriteResponse) -> Option<SlotValue> {
    match response {
        WriteResponse::Slot(value) => value,
        _ => None,
    }
}
