//! What every component of a device uses: storage, time, randomness and the connection.

use rand::rngs::ChaCha12Rng;
use sorrel_wire::budget::BudgetClass;
use sorrel_wire::frame::Tag;
use sorrel_wire::mailbox::WriteOperation;

use crate::base::counters::Counters;
use crate::base::database::Database;
use crate::base::storage::Storage;
use crate::base::time::{Backoff, BackoffLimits};
use crate::base::timers::Timers;
use crate::base::timing::Timing;
use crate::transport::handover_slot::HandoverSlot;
use crate::transport::session::{Address, Session};
use crate::transport::status_pass::StatusPass;

pub(crate) struct Context<S: ?Sized = dyn Storage> {
    pub rng: ChaCha12Rng,
    pub timers: Timers,
    pub timing: Timing,
    pub session: Session,
    pub counters: Counters,
    /// The driver is fetching credit tokens.
    pub is_refilling: bool,
    /// This process neither assembles nor uploads a larger blob.
    pub max_blob_bytes: usize,
    /// This process means to stay connected.
    pub is_listening: bool,
    pub handover: HandoverSlot,
    pub status_pass: StatusPass,
    #[cfg(feature = "simulation")]
    pub hooks: crate::transport::hooks::Hooks,
    pub database: Database<S>,
}

/// How a write request is admitted and counted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteClass {
    Data,
    Control,
    /// Control traffic that a full relay or mailbox still admits.
    Reserved,
}

impl Context {
    pub fn send_write(
        &mut self,
        address: &Address,
        operation: WriteOperation,
        class: WriteClass,
    ) -> Tag {
        self.counters
            .count_write(&operation, class == WriteClass::Data);
        let class = match class {
            // Control traffic costs no credit.
            WriteClass::Control
                if self.session.get_credit().is_some()
                    && operation.select_class() == BudgetClass::Data =>
            {
                BudgetClass::Reserved
            }
            WriteClass::Data | WriteClass::Control => operation.select_class(),
            WriteClass::Reserved => BudgetClass::Reserved,
        };
        let now = self.timers.get_now();
        self.session
            .send_write(address, operation, class, now, &mut self.rng)
    }

    pub fn record_failure(&mut self, backoff: &mut Backoff, limits: BackoffLimits) {
        backoff.record_failure(limits, &mut self.timers, &mut self.rng);
    }
}
