//! Repeats the welcomes of an imported group's epoch 0, after the relay has lost confirmed writes.
//!
//! A member that is upgraded later would otherwise win the empty first slot. If one has, its welcome is
//! in this device's slot, and both logs are forked.

use sorrel_wire::mailbox::{WriteOperation, WriteResponse};
use sorrel_wire::slot::SlotValue;

use super::welcomes::{OwnWelcome, WelcomeClaims};
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identities::Identities;
use crate::base::identity::Identity;
use crate::base::storage::StorageResult;
use crate::roster::{Epoch, Roster, Slot, derive_fork_signal};
use crate::transport::context::Context;
use crate::transport::request::Requests;

/// The attempt number of the slot whose seal tells the members of an epoch 0 that another exists.
/// Unlike the group's fork signal, devices that were removed in version 1 cannot derive it.
const SIGNAL_ATTEMPT: u32 = u32::MAX;

#[derive(Default)]
pub(crate) struct FirstEpochReplay {
    /// A recovery has begun since the welcomes were last repeated.
    is_due: Cached<bool>,
    step: Option<Step>,
}

enum Step {
    ClaimWelcomes(WelcomeClaims),
    /// The seals precede the report, on which the app may end the process.
    SignalFork(Requests),
    CheckSignal(Requests),
}

impl FirstEpochReplay {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.is_due
            .transfer_state(database, Singleton::FirstEpochReplay, direction)
    }

    /// Records that the later epochs are being repeated. The welcomes follow, so that a member which
    /// joins through one finds the seals.
    pub fn schedule_welcomes(&mut self) {
        self.step = None;
        if !*self.is_due {
            *self.is_due = true;
        }
    }

    /// Probes whether the members of another epoch 0 have found this one.
    pub fn check_signal(&mut self, database: &mut Database) -> StorageResult {
        if self.step.is_none() && !*self.is_due {
            let address = (Epoch::load(0, database)?.get_slot(SIGNAL_ATTEMPT)).get_address();
            let cell_ids = Vec::new();
            let probe = Requests::new(&address, WriteOperation::Probe { cell_ids });
            self.step = Some(Step::CheckSignal(probe));
        }
        Ok(())
    }

    /// Marks `roster` as forked if the group has another epoch 0.
    pub fn drive(
        &mut self,
        roster: &mut Roster,
        identities: &Identities,
        context: &mut Context,
    ) -> StorageResult {
        let identity = identities.get_first();
        if self.step.is_none() && *self.is_due {
            let welcome = roster.create_welcome(&Epoch::load(0, &mut context.database)?);
            let claims = WelcomeClaims::new(&welcome, identity, |_| true);
            self.step = Some(Step::ClaimWelcomes(claims));
        }
        if let Some(Step::ClaimWelcomes(claims)) = &mut self.step
            && let Some(other_welcomes) = claims.poll(context)
        {
            let own = (other_welcomes.iter()).find(|(owner_id, _)| *owner_id == identity.device_id);
            let seals = own.and_then(|(_, value)| build_fork_seals(value, identity, roster));
            *self.is_due = seals.is_some();
            self.step = seals.map(Step::SignalFork);
        }
        if let Some(Step::SignalFork(requests) | Step::CheckSignal(requests)) = &mut self.step
            && let Some(responses) = requests.poll(context)
        {
            let is_signaling = matches!(self.step.take(), Some(Step::SignalFork(_)));
            if is_signaling || matches!(responses[..], [WriteResponse::Sealed]) {
                roster.mark_forked();
                *self.is_due = false;
            }
        }
        Ok(())
    }
}

/// Returns the seals of both logs' signals, if the own welcome slot's `value` is from a second log.
fn build_fork_seals(value: &SlotValue, identity: &Identity, roster: &Roster) -> Option<Requests> {
    let other = OwnWelcome::open(value, identity, roster.get_group_id())?;
    // A removed device starts a log that only it follows.
    if (other.get_signer_id()).is_some_and(|id| !roster.is_member(id)) {
        return None;
    }
    let other_signal = Slot::for_entry(&other.welcome.secret, SIGNAL_ATTEMPT).get_address();
    let mut seals = Requests::new(&other_signal, WriteOperation::Seal);
    let own_signal = derive_fork_signal(roster.get_group_id());
    seals.push(&own_signal, WriteOperation::Seal);
    Some(seals)
}
