//! [`Device`]: its construction, its transactions, and the order of the steps in a commit.
//!
//! Each submodule adds the methods of one part of the protocol.

mod config;
mod control;
mod counters;
mod custody;
mod cutoffs;
mod deferred;
mod events;
mod full_relay;
mod holders;
mod lanes;
mod link_keys;
mod liveness;
mod lost_history;
mod mailboxes;
mod membership;
mod orphans;
mod outbox;
mod own_blobs;
mod pruning;
mod reading;
mod reassembly;
mod receive;
mod records;
mod release;
mod repair;
mod reports;
mod restore;
mod roster_effects;
mod sending;
mod share_exchange;
#[cfg(feature = "simulation")]
pub(crate) mod simulation;
mod spool;
mod status_receive;
mod status_send;
#[cfg(test)]
mod tests;
mod transfer;
mod undecryptable;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};
use sorrel_wire::MailboxId;

pub use self::config::{DeviceConfig, RuntimeConfig};
pub use self::counters::Counters;
pub use self::events::Event;
pub use self::own_blobs::OwnBlob;
pub use self::reading::{MemberStatus, Status};
pub use self::sending::{BlobState, MAX_KEY_BYTES, SendReceipt};
use crate::database::{Database, FORMAT_VERSION, Key, Table};
use crate::error::{CloseReason, DeviceError};
use crate::identity::{DeviceId, Identity, LinkCode, RelayTag, Secret, derive_relay_tag};
use crate::roster::Membership;
use crate::session::Session;
use crate::state::{Profile, State};
use crate::storage::{Storage, StorageError};
use crate::stream::BranchId;
use crate::time::{Backoff, Clock, Instant, Timers, Timestamp};
use crate::timing::{RECONNECT_BACKOFF, Timing};

/// One device of a group.
///
/// # Call order
///
/// 1. Any number of inputs: [`send`](Self::send), [`handle_message`](Self::handle_message), reads
///    and so on. Those that use the storage open a transaction.
/// 2. [`commit`](Self::commit), which runs the protocol and ends the transaction. The results of the
///    inputs are durable only once it has succeeded. Always call it before sleeping.
/// 3. Drain [`poll_transmit`](Self::poll_transmit), [`poll_event`](Self::poll_event) and
///    [`poll_close`](Self::poll_close), and sleep for at most [`poll_timeout`](Self::poll_timeout).
///
/// Several processes may each open a `Device` on one storage. Each notices the others' changes in
/// its next transaction.
pub struct Device<S> {
    database: Database<S>,
    identity: Identity,
    relay_tag: RelayTag,
    release_after: Duration,
    state: State,
    /// `state` has changes that were rolled back.
    is_state_stale: bool,
    rng: ChaCha12Rng,
    clock: Clock,
    /// As of the last successful commit of this process, or as stored when it opened.
    committed_clock: Clock,
    timers: Timers,
    session: Session,
    reconnect_backoff: Backoff,
    subscriptions: mailboxes::Subscriptions,
    /// The keys of incoming cells, most recently used first. Empty until it is rebuilt.
    keyring: Vec<link_keys::KeyringEntry>,
    /// The uploads in progress, by recipient.
    lanes: BTreeMap<DeviceId, Box<lanes::Lane>>,
    full_relay_retry: full_relay::FullRelayRetry,
    /// A connection has ended, so the requests that the lanes wait for will not be answered.
    has_lost_requests: bool,
    /// Own records through here may have been uploaded by an earlier process.
    seq_at_open: u64,
    gaps: repair::Gaps,
    review_due: Option<Instant>,
    should_flush_acknowledgments: bool,
    should_check_restore: bool,
    has_detected_restore: bool,
    /// Undecryptable cells that do not count as invalid yet, because their key may be on its way.
    unchecked_cell_count: u64,
    /// Nothing was left to do after the last commit.
    is_idle: bool,
    reported: events::Reported,
    events: VecDeque<Event>,
    counters: Counters,
    #[cfg(feature = "simulation")]
    simulation: simulation::Hooks,
}

impl<S: Storage> Device<S> {
    /// Creates a device and a new group in empty `storage`, and commits.
    pub fn create(
        storage: S,
        config: DeviceConfig,
        runtime: RuntimeConfig,
        now: Timestamp,
    ) -> Result<Self, DeviceError> {
        let mut device = Self::load(storage, Some(config), &runtime, now)?;
        device.create_group();
        device.commit(now)?;
        Ok(device)
    }

    /// Creates a device that waits to be added to a group, and commits. A member adds its
    /// [link code](Self::get_link_code).
    pub fn link(
        storage: S,
        config: DeviceConfig,
        runtime: RuntimeConfig,
        now: Timestamp,
    ) -> Result<Self, DeviceError> {
        let mut device = Self::load(storage, Some(config), &runtime, now)?;
        device.commit(now)?;
        Ok(device)
    }

    /// Opens the device in `storage`. It writes nothing, and resumes its outbox once it is connected.
    pub fn open(storage: S, runtime: RuntimeConfig, now: Timestamp) -> Result<Self, DeviceError> {
        let mut device = Self::load(storage, None, &runtime, now)?;
        device.database.rollback();
        device.has_lost_requests = true;
        device.should_check_restore = runtime.may_be_restored;
        Ok(device)
    }

    /// Returns the storage. The open transaction is rolled back, as in a crash.
    pub fn into_storage(mut self) -> S {
        self.database.rollback();
        self.database.storage
    }

    /// Returns the storage, for example to back it up.
    pub fn get_storage(&self) -> &S {
        &self.database.storage
    }

    /// Returns this device's ID.
    pub fn get_device_id(&self) -> DeviceId {
        self.identity.device_id
    }

    /// Returns the code with which a member adds this device.
    pub fn get_link_code(&self) -> LinkCode {
        LinkCode {
            card: self.identity.card.clone(),
            relay_tag: self.relay_tag,
        }
    }

    /// Returns the ID of this device's current mailbox.
    pub fn get_mailbox_id(&self) -> MailboxId {
        let read_key = self
            .identity
            .derive_read_key(self.state.core.mailboxes.generation);
        read_key.derive_write_key().derive_mailbox_id()
    }

    /// Returns the totals since this device was opened.
    pub fn get_counters(&self) -> Counters {
        self.counters
    }

    /// Reports that a connection to a gateway is open.
    pub fn handle_connected(&mut self) {
        self.forget_connection();
        self.session.connect();
    }

    /// Reports that the connection has ended, or that an attempt to connect has failed. Returns the
    /// delay before the next attempt.
    pub fn handle_disconnected(&mut self) -> Duration {
        self.forget_connection();
        self.session.disconnect();
        self.reconnect_backoff
            .record_failure(self.timers.now, RECONNECT_BACKOFF, &mut self.rng)
    }

    /// Takes one binary WebSocket message from the gateway. The next commit processes it.
    pub fn handle_message(&mut self, message: &[u8]) {
        self.counters.downloaded_bytes += message.len() as u64;
        self.is_idle = false;
        self.session.handle_message(message);
    }

    /// Reports that bytes have moved in either direction, also within a message. The next commit
    /// restarts the connection timeout, so a slow link does not count as dead.
    pub fn handle_transfer_progress(&mut self) {
        self.session.restart_connection_timeout();
    }

    /// Makes delayed acknowledgments due in the next commit. A process that is about to exit calls
    /// it, and then waits for [`is_idle`](Self::is_idle).
    pub fn flush_acknowledgments(&mut self) {
        (self.should_flush_acknowledgments, self.is_idle) = (true, false);
    }

    /// Processes the inputs and the expired timers, and makes the result durable.
    pub fn commit(&mut self, now: Timestamp) -> Result<(), DeviceError> {
        self.transact(|device| {
            device.timers = Timers::new(device.clock.advance(now));
            device.run_protocol()?;
            let (reported, events) = device.derive_events()?;
            device.state.save(&mut device.database, device.clock)?;
            device.database.commit()?;
            (device.reported, device.committed_clock) = (reported, device.clock);
            device.events.extend(events);
            Ok(())
        })
    }

    /// Ends a transaction that had only reads, instead of [`commit`](Self::commit). It runs no
    /// protocol step, so the storage needs no write lock for it.
    pub fn finish_reads(&mut self) {
        assert!(!(self.database.is_in_transaction && self.database.has_writes));
        self.database.rollback();
    }

    /// Returns the next binary WebSocket message for the gateway.
    ///
    /// The device bounds what it has in flight, so the driver may queue them all. It must keep
    /// reading while it writes.
    pub fn poll_transmit(&mut self) -> Option<Bytes> {
        let message = self.session.pop_message()?;
        self.counters.uploaded_bytes += message.len() as u64;
        Some(message)
    }

    /// Returns the next event. They queue without a bound until the driver takes them.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns a reason to drop the connection and call
    /// [`handle_disconnected`](Self::handle_disconnected).
    pub fn poll_close(&mut self) -> Option<CloseReason> {
        self.session.close_reason.take()
    }

    /// Returns the delay from the last commit until the next is due. No timer runs while the device
    /// is disconnected.
    pub fn poll_timeout(&self) -> Option<Duration> {
        Some(
            self.timers
                .get_next_deadline()?
                .duration_since(self.timers.now),
        )
    }

    /// Returns whether, after the last commit, the mailbox was drained and nothing was left to upload
    /// apart from refused copies and delayed acknowledgments.
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// Loads the device from `storage`, after writing a new one if `config` is given. The
    /// transaction stays open.
    fn load(
        storage: S,
        config: Option<DeviceConfig>,
        runtime: &RuntimeConfig,
        now: Timestamp,
    ) -> Result<Self, DeviceError> {
        let mut rng = ChaCha12Rng::from_seed(runtime.rng_seed);
        let mut database = Database::new(storage);
        let (profile, mut state) =
            load_stored(&mut database, config, &mut rng).inspect_err(|_| database.rollback())?;
        let identity = Identity::new(profile.seed, profile.name);
        let seq_at_open = state.get_stream_mut(identity.device_id).branches[0]
            .head
            .seq;
        let mut clock = state.core.clock;
        Ok(Self {
            database,
            release_after: profile.release_after,
            is_state_stale: false,
            rng,
            timers: Timers::new(clock.advance(now)),
            clock,
            relay_tag: derive_relay_tag(&runtime.relay_verifying_key),
            committed_clock: state.core.clock,
            session: Session::new(runtime.relay_verifying_key, runtime.channel_lifetime),
            reconnect_backoff: Backoff::default(),
            subscriptions: mailboxes::Subscriptions::default(),
            keyring: Vec::new(),
            lanes: BTreeMap::new(),
            full_relay_retry: full_relay::FullRelayRetry::default(),
            has_lost_requests: false,
            seq_at_open,
            gaps: repair::Gaps::default(),
            review_due: Some(Instant::default()),
            should_flush_acknowledgments: false,
            should_check_restore: false,
            has_detected_restore: false,
            unchecked_cell_count: 0,
            is_idle: false,
            reported: events::Reported::new(&state),
            events: VecDeque::new(),
            counters: Counters::default(),
            #[cfg(feature = "simulation")]
            simulation: simulation::Hooks::new(runtime),
            identity,
            state,
        })
    }

    /// Runs `operation` in the open transaction, or in a new one. A storage error rolls it back.
    fn transact<T>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<T, DeviceError>,
    ) -> Result<T, DeviceError> {
        let result = self
            .begin()
            .map_err(DeviceError::from)
            .and_then(|()| operation(self));
        if let Err(DeviceError::Storage(_)) = result {
            self.database.rollback();
            self.is_state_stale = true;
            self.lanes.clear();
            self.session.close(CloseReason::StorageFailed);
            self.session.inbound = Default::default();
            self.forget_connection();
        }
        result
    }

    fn begin(&mut self) -> Result<(), StorageError> {
        self.is_state_stale |= self.database.begin()?;
        if self.is_state_stale {
            self.state = State::load(&mut self.database)?;
            self.is_state_stale = false;
            self.keyring.clear();
            self.gaps.invalidate_ranges();
            self.schedule_review();
        }
        Ok(())
    }

    fn forget_connection(&mut self) {
        self.subscriptions.clear();
        self.reported.forget_sync_state();
        (self.has_lost_requests, self.is_idle) = (true, false);
    }

    /// The steps of a commit. Each step that starts a timer comes before the step that tests it.
    fn run_protocol(&mut self) -> Result<(), StorageError> {
        let inbound = std::mem::take(&mut self.session.inbound);
        self.session.adapt_to_load(self.timers.now, &mut self.rng);
        if self.session.is_established() {
            self.store_relay_key();
        }
        self.apply_responses(inbound.responses)?;
        self.receive_pushes(inbound.pushes)?;
        // After the statuses: one that was deferred for long grants a lease that has already ended.
        self.expire_key_leases();
        let ack_delay = match self.should_flush_acknowledgments {
            true => Duration::ZERO,
            false => self.get_timing().get_relay_ack_delay(),
        };
        (self.session).send_due_acks(&self.timers, ack_delay, &mut self.rng);
        self.update_subscriptions(&inbound.failed_subscriptions);
        if self.is_drained() && self.is_member() {
            self.run_restore_check()?;
            self.plan_repair()?;
            self.review_custody()?;
        }
        self.drive_lanes()?;
        self.advance_blob_states();
        self.session.check_liveness(&self.timers);
        Ok(())
    }

    /// Keeps the newest relay key across restarts, so that no gateway can return to a retired one.
    fn store_relay_key(&mut self) {
        if let Some(stored_key) = self.state.core.relay_key {
            // A stored key that does not verify is from an earlier relay URL.
            self.session.channels.adopt_relay_key(stored_key).ok();
        }
        if self.session.channels.get_relay_key() != self.state.core.relay_key {
            self.state.core.relay_key = self.session.channels.get_relay_key();
        }
    }

    fn is_member(&self) -> bool {
        self.state.roster.is_member(self.identity.device_id)
    }

    fn require_membership(&self) -> Result<(), DeviceError> {
        match self.state.roster.get_membership(self.identity.device_id) {
            Some(Membership::Member) => Ok(()),
            Some(Membership::Removed | Membership::Void) => Err(DeviceError::Removed),
            None => Err(DeviceError::NotInGroup),
        }
    }

    /// Returns the branch that this device writes.
    fn get_own_branch_id(&self) -> BranchId {
        BranchId {
            author: self.identity.device_id,
            index: 0,
        }
    }

    fn get_timing(&self) -> Timing {
        Timing {
            release_after: self.release_after,
            member_count: self.state.roster.count_members(),
        }
    }
}

fn load_stored<S: Storage>(
    database: &mut Database<S>,
    config: Option<DeviceConfig>,
    rng: &mut ChaCha12Rng,
) -> Result<(Profile, State), DeviceError> {
    database.begin()?;
    let profile = match (database.get(Key::new(Table::Version))?, config) {
        (Some(FORMAT_VERSION), None) => database.get_required(Key::new(Table::Profile))?,
        (Some(version), None) => return Err(DeviceError::UnsupportedVersion { version }),
        (Some(_), Some(_)) => return Err(DeviceError::AlreadyInitialized),
        (None, None) => return Err(DeviceError::NotInitialized),
        (None, Some(config)) => {
            config.validate()?;
            let profile = Profile {
                seed: Secret(rng.random()),
                name: config.name,
                release_after: config.release_after,
            };
            database.put(Key::new(Table::Version), &FORMAT_VERSION)?;
            database.put(Key::new(Table::Profile), &profile)?;
            profile
        }
    };
    Ok((profile, State::load(database)?))
}
