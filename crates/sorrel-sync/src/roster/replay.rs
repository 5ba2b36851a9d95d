//! Repeats the claims and seals that a dormant peer needs, after the relay may have lost them.
//!
//! The peer would otherwise find its old mailbox unsealed and empty, and stay in its epoch for good.
//! So would a backup or a removed device, which no member knows to be behind. A device that has lost
//! its mailbox therefore repeats its whole log.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use sorrel_wire::mailbox::{WriteOperation, WriteResponse};
use sorrel_wire::slot::SlotValue;

use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identities::Identities;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::roster::departure::RepeatedLeave;
use crate::roster::membership::get_slot_value;
use crate::roster::{Epoch, Roster, Transition, derive_fork_signal};
use crate::transport::context::Context;
use crate::transport::request::Requests;

/// A replay for a peer ends with its process. The peer's next probe starts it again.
#[derive(Default)]
pub(crate) struct Replay {
    /// The first epoch whose beginning has not been repeated since the loss of the own mailbox. After
    /// the current one, only the check of the fork signal is left.
    recovery_epoch: Cached<Option<u64>>,
    should_check_fork: bool,
    /// The next epoch whose beginning is repeated.
    next_epoch: Option<u64>,
    /// The relay has lost something. Until then each epoch is only checked.
    has_loss: bool,
    /// The epochs whose welcome is checked too.
    welcome_epochs: BTreeSet<u64>,
    step: Option<(Step, Requests)>,
    repeated_leave: Option<RepeatedLeave>,
}

enum Step {
    /// A probe for the seal with which this epoch began.
    Check(u64),
    /// A read of the entry with which this device has left, and its value.
    CheckDeparture(u64, SlotValue),
    /// The claims of an entry, and of the invalid ones before it.
    Claim(u64, Box<Transition>, SlotValue),
    /// Its seals and its welcome.
    Finish(u64),
    /// A probe for the seal of the fork signal.
    CheckFork,
    /// That seal. It precedes the report, on which the app may end the process.
    SignalFork,
}

impl Replay {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.recovery_epoch
            .transfer_state(database, Singleton::ReplayEpoch, direction)
    }

    /// Repeats the whole log, in this process or in later ones.
    pub fn start_recovery(&mut self) {
        *self.recovery_epoch = Some(0);
        self.step = None;
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery_epoch.is_some()
    }

    pub fn request_fork_check(&mut self) {
        self.should_check_fork = true;
    }

    /// Repeats the log from the oldest epoch that `peer_id` may be in. Without `has_loss`, it starts
    /// at the first epoch whose seal is gone.
    pub fn start(
        &mut self,
        peer_id: DeviceId,
        undrained_epoch: u64,
        has_loss: bool,
        roster: &Roster,
    ) {
        self.has_loss |= has_loss;
        // A device that has never answered may lack its welcome too.
        let is_new = roster
            .get_listing(peer_id)
            .is_some_and(|listing| listing.first_epoch == undrained_epoch);
        self.welcome_epochs
            .extend(is_new.then_some(undrained_epoch));
        let epoch = (undrained_epoch + u64::from(!is_new)).max(roster.get_first_epoch() + 1);
        self.next_epoch = Some(
            self.next_epoch
                .map_or(epoch, |next_epoch| next_epoch.min(epoch)),
        );
    }

    /// Repeats the whole log if the slot of the own `Leave`, which began `epoch`, is empty. That replaces a
    /// recovery which the departure has interrupted.
    pub fn check_departure(
        &mut self,
        epoch: u64,
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult {
        self.cancel_steps();
        *self.recovery_epoch = None;
        let transition = roster.load_transition(epoch, database)?;
        self.step = transition.map(|transition| {
            let (requests, expected) = transition.build_read();
            (Step::CheckDeparture(epoch, expected), requests)
        });
        Ok(())
    }

    /// Ends a replay that is not stored.
    pub fn cancel_steps(&mut self) {
        (self.step, self.next_epoch, self.should_check_fork) = (None, None, false);
        self.repeated_leave = None;
    }

    /// Returns whether a step is open, and the relay has failed none of its requests.
    pub fn is_advancing(&self) -> bool {
        (self.step.as_ref()).is_some_and(|(_, requests)| !requests.has_failed())
            || (self.repeated_leave.as_ref()).is_some_and(|leave| !leave.has_failed())
    }

    pub fn is_busy(&self) -> bool {
        self.step.is_some()
    }

    /// Marks the roster as forked if a slot has another valid entry, or another device has found one.
    pub fn drive(
        &mut self,
        roster: &mut Roster,
        identities: &Identities,
        context: &mut Context,
    ) -> StorageResult {
        loop {
            if let Some((_, requests)) = &mut self.step {
                let Some(responses) = requests.poll(context) else {
                    return Ok(());
                };
                let (step, _) = self.step.take().expect("a step is open");
                self.finish_step(step, responses, roster, identities, context)?;
                continue;
            }
            if self.repeated_leave.is_some() {
                (self.repeated_leave)
                    .take_if(|leave| leave.drive(identities.get_current(), context));
                return Ok(());
            }
            if *self.recovery_epoch == Some(0) {
                *self.recovery_epoch = Some(roster.find_first_transition(&mut context.database)?);
            }
            match *self.recovery_epoch {
                Some(number) if Some(number) <= roster.get_epoch() => {
                    (self.next_epoch, self.has_loss) = (Some(number), true);
                }
                Some(_) => self.should_check_fork = true,
                None => {}
            }
            let Some(number) = self
                .next_epoch
                .take()
                .filter(|&number| Some(number) <= roster.get_epoch())
            else {
                self.has_loss = false;
                if !std::mem::take(&mut self.should_check_fork) {
                    return Ok(());
                }
                let cell_ids = Vec::new();
                self.start_fork_step(Step::CheckFork, WriteOperation::Probe { cell_ids }, roster);
                continue;
            };
            self.next_epoch = Some(number + 1);
            if !self.has_loss && number > roster.get_first_epoch() {
                let previous = Epoch::load(number - 1, &mut context.database)?;
                let epoch = Epoch::load(number, &mut context.database)?;
                // A reader may have sealed some of the mailboxes again, so the choice is random.
                let members = roster.iterate_members_of(previous.number);
                let (device_id, _) = members.choose(&mut context.rng).expect("it has a member");
                let address = roster.derive_address(&previous, device_id);
                let probe = WriteOperation::Probe {
                    cell_ids: Vec::new(),
                };
                let mut requests = Requests::new(&address, probe.clone());
                if self.welcome_epochs.remove(&number)
                    && let Some(welcome) = roster.build_welcome(&epoch, &mut context.database)?
                {
                    requests.push(&welcome.slot, WriteOperation::ReadSlot);
                    requests.push(&welcome.signal, probe);
                }
                self.step = Some((Step::Check(number), requests));
                continue;
            }
            let Some(transition) = roster.load_transition(number, &mut context.database)? else {
                let database = &mut context.database;
                self.start_finish_step(number, Requests::default(), roster, identities, database)?;
                continue;
            };
            let (requests, expected) = transition.build_claims();
            self.step = Some((
                Step::Claim(number, Box::new(transition), expected),
                requests,
            ));
        }
    }

    fn finish_step(
        &mut self,
        step: Step,
        responses: Vec<WriteResponse>,
        roster: &mut Roster,
        identities: &Identities,
        context: &mut Context,
    ) -> StorageResult {
        let is_present = |response: &WriteResponse| {
            matches!(
                response,
                WriteResponse::Sealed | WriteResponse::Slot(Some(_))
            )
        };
        let are_present = responses.iter().all(is_present);
        match step {
            Step::Check(_) if are_present => {}
            Step::Check(number) => {
                self.has_loss = true;
                self.next_epoch = self.next_epoch.min(Some(number));
            }
            Step::CheckDeparture(number, expected) if are_present => {
                if responses != [WriteResponse::Slot(Some(expected))] {
                    self.repeat_leave(number, roster, identities, &mut context.database)?;
                }
            }
            Step::CheckDeparture(..) => {
                self.has_loss = true;
                self.next_epoch = Some(roster.find_first_transition(&mut context.database)?);
            }
            Step::Claim(number, transition, expected) => {
                let values = Vec::from_iter(responses.into_iter().filter_map(get_slot_value));
                if has_other_entry(number, &values, &expected, roster, identities, context)? {
                    match roster.has_removed(identities) {
                        // Perhaps no member has followed this device's log.
                        true => {
                            self.repeat_leave(number, roster, identities, &mut context.database)?
                        }
                        false => {
                            self.start_fork_step(Step::SignalFork, WriteOperation::Seal, roster)
                        }
                    }
                } else {
                    let (seals, database) = (transition.build_seals(), &mut context.database);
                    self.start_finish_step(number, seals, roster, identities, database)?;
                }
            }
            Step::Finish(number) => self.record_repeated_epoch(number),
            // The relay has lost the signal too.
            Step::CheckFork if !are_present && roster.is_forked() => {
                self.start_fork_step(Step::SignalFork, WriteOperation::Seal, roster);
            }
            Step::CheckFork if !are_present => {
                if *self.recovery_epoch > roster.get_epoch() {
                    *self.recovery_epoch = None;
                }
            }
            Step::CheckFork | Step::SignalFork => {
                roster.mark_forked();
                (self.next_epoch, *self.recovery_epoch) = (None, None);
            }
        }
        Ok(())
    }

    /// Lets a device that has left follow the other entry in the slot of the entry `number`, and leave again.
    fn repeat_leave(
        &mut self,
        number: u64,
        roster: &Roster,
        identities: &Identities,
        database: &mut Database,
    ) -> StorageResult {
        self.cancel_steps();
        self.repeated_leave =
            RepeatedLeave::new(number, roster, identities.get_current(), database)?;
        Ok(())
    }

    /// Sends `requests` and the welcome of the epoch `number`, if that has added a device.
    fn start_finish_step(
        &mut self,
        number: u64,
        mut requests: Requests,
        roster: &Roster,
        identities: &Identities,
        database: &mut Database,
    ) -> StorageResult {
        let welcome = match number.cmp(&roster.get_first_epoch()) {
            Ordering::Less => None,
            // A backup from before the join needs it, and every earlier member may be gone.
            Ordering::Equal => {
                let public_identity = &identities.get_first().public_identity;
                let epoch = Epoch::load(number, database)?;
                Some(roster.build_welcome_for(public_identity, &epoch, database)?)
            }
            Ordering::Greater => roster.build_welcome(&Epoch::load(number, database)?, database)?,
        };
        if let Some(welcome) = welcome {
            welcome.push_to(&mut requests);
        }
        self.step = Some((Step::Finish(number), requests));
        Ok(())
    }

    fn start_fork_step(&mut self, step: Step, operation: WriteOperation, roster: &Roster) {
        let address = derive_fork_signal(roster.get_group_id());
        self.step = Some((step, Requests::new(&address, operation)));
    }

    fn record_repeated_epoch(&mut self, number: u64) {
        if *self.recovery_epoch == Some(number) {
            *self.recovery_epoch = Some(number + 1);
        }
    }
}

/// `values` are those of each attempt's slot.
fn has_other_entry(
    number: u64,
    values: &[SlotValue],
    expected: &SlotValue,
    roster: &Roster,
    identities: &Identities,
    context: &mut Context,
) -> StorageResult<bool> {
    let Some((value, earlier_values)) = values.split_last() else {
        return Ok(false);
    };
    // Only a member of the previous epoch can verify the other attempts.
    if number <= roster.get_first_epoch() {
        return Ok(value != expected);
    }
    let previous = Epoch::load(number - 1, &mut context.database)?;
    let is_valid = |(attempt, value): (u32, &SlotValue)| {
        let slot = previous.get_slot(attempt);
        roster
            .open_entry(previous.number, &slot, value, identities)
            .is_some()
    };
    Ok(value != expected || (0..).zip(earlier_values).any(is_valid))
}
