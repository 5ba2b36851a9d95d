//! [`Device`]: its construction, its transactions and its connection.
//!
//! The submodules add the app's calls. `components` has the protocol.

#[cfg(test)]
mod archive_tests;
mod archives;
pub(crate) mod components;
mod config;
#[cfg(test)]
mod copy_tests;
mod credits;
#[cfg(test)]
mod damage_tests;
mod events;
#[cfg(test)]
mod faulty_member_tests;
#[cfg(test)]
mod fragment_tests;
#[cfg(test)]
mod marker_tests;
mod push_calls;
mod reading;
#[cfg(test)]
mod resource_tests;
mod roster_calls;
#[cfg(test)]
mod seal_tests;
mod send_keys;
#[cfg(test)]
mod send_tests;
mod sending;
#[cfg(feature = "simulation")]
pub(crate) mod simulation;
mod sync_calls;
pub(crate) mod syncs;
mod torn_copy;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};
use sorrel_wire::MailboxId;

pub use self::archives::ArchiveRestore;
pub use self::config::{DeviceConfig, RuntimeConfig};
pub use self::events::Event;
use self::events::Reported;
pub use self::reading::{MemberStatus, Status};
pub use self::sending::{OwnBlob, SendOptions, SendReceipt, validate_send};
use crate::base::counters::Counters;
use crate::base::database::{Database, FORMAT_VERSION, Key, Singleton, Table};
use crate::base::error::{ArchiveError, CloseReason, DeviceError};
use crate::base::identities::Profile;
use crate::base::identity::{DeviceId, LinkCode, RelayTag, Secret, derive_relay_tag};
use crate::base::storage::{Storage, StorageError, StorageResult};
use crate::base::time::{Backoff, Timestamp};
use crate::base::timers::Timers;
use crate::base::timing::{DEFAULT_RELEASE_AFTER, RECONNECT_BACKOFF, Timing};
use crate::completeness::SyncState;
use crate::delivery::transfers::MAX_PACKED_BYTES;
use crate::device::components::{AppRequests, Components};
use crate::device::syncs::Syncs;
use crate::legacy::v1::convert_database;
use crate::legacy::v3::{self, MIN_READABLE_VERSION};
use crate::peers::wake_ups::PushState;
use crate::transport::context::Context;
use crate::transport::session::Session;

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
    components: Box<Components>,
    /// What the components have to do before the next transaction uses them.
    refresh: Refresh,
    /// A commit of this process has found the entries at [`FORMAT_VERSION`].
    is_migrated: bool,
    /// A commit of this process has been `synced`, so this storage is no undetected backup.
    was_synced: bool,
    relay_tag: RelayTag,
    requests: AppRequests,
    syncs: Syncs,
    reconnect_backoff: Backoff,
    /// As of the last successful commit.
    committed: Committed,
    events: VecDeque<Event>,
    context: Context<S>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Refresh {
    None,
    /// Another process has committed.
    Reload,
    /// A transaction was rolled back.
    Rebuild,
}

struct Committed {
    device_id: DeviceId,
    reported: Reported,
    sync_state: SyncState,
    push_state: PushState,
    unreported_restores: Vec<(DeviceId, DeviceId)>,
    is_idle: bool,
    has_deferred_uploads: bool,
}

impl<S: Storage> Device<S> {
    /// Creates a device and a new group in empty `storage`, and commits.
    pub fn create(
        storage: S,
        config: DeviceConfig,
        runtime: RuntimeConfig,
        now: Timestamp,
    ) -> Result<Self, DeviceError> {
        let mut device = Self::load(storage, Some((config, true)), &runtime, now)?;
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
        let mut device = Self::load(storage, Some((config, false)), &runtime, now)?;
        device.commit(now)?;
        Ok(device)
    }

    /// Opens the device in `storage`. It writes only to convert version 1, and resumes its
    /// outbox once it is connected.
    pub fn open(storage: S, runtime: RuntimeConfig, now: Timestamp) -> Result<Self, DeviceError> {
        let mut device = Self::load(storage, None, &runtime, now)?;
        device.context.database.rollback();
        Ok(device)
    }

    /// Returns the storage. The open transaction is rolled back, as in a crash.
    pub fn into_storage(mut self) -> S {
        self.context.database.rollback();
        self.context.database.storage
    }

    /// Returns the storage, for example to back it up.
    pub fn get_storage(&self) -> &S {
        &self.context.database.storage
    }

    /// Returns this device's ID. It changes with [`Event::Restored`].
    pub fn get_device_id(&self) -> DeviceId {
        self.committed.device_id
    }

    /// Returns the code with which a member adds this device, until one has.
    pub fn get_link_code(&self) -> Option<LinkCode> {
        let Components {
            roster,
            import,
            identities,
            ..
        } = &*self.components;
        let is_waiting =
            roster.get_epoch().is_none() && !import.has_group() && !roster.has_removed(identities);
        is_waiting.then(|| LinkCode {
            public_identity: identities.get_first().public_identity.clone(),
            relay_tag: self.relay_tag,
        })
    }

    /// Returns the ID of this device's mailbox in the current epoch, if it is a member.
    pub fn get_mailbox_id(&self) -> Option<MailboxId> {
        Some(self.components.get_group()?.own_address.mailbox_id)
    }

    /// Returns the totals since this device was opened.
    pub fn get_counters(&self) -> Counters {
        self.context.counters
    }

    /// Replaces [`RuntimeConfig::relay_verifying_key`]. Call it between connections.
    pub fn set_relay_verifying_key(&mut self, key: sorrel_wire::signature::VerifyingKey) {
        self.context.session.channels.set_pinned_key(key);
    }

    /// Reports that a connection to a gateway is open.
    pub fn handle_connected(&mut self) {
        self.forget_drain();
        self.context.session.connect();
    }

    /// Makes the next token start a new session. Call it for each connection, with a `nonce` from the
    /// operating system, so that two resumed snapshots of this process notice each other.
    pub fn start_token_session(&mut self, nonce: u32) {
        self.components.reader.tokens.next_nonce = Some(nonce);
    }

    /// Lets the current connection stay silent for up to `max_interval`, which its gateway has
    /// announced. Otherwise the device pings every 25 s.
    pub fn set_max_ping_interval(&mut self, max_interval: Duration) {
        self.context.session.set_max_ping_interval(max_interval);
    }

    /// Reports that the connection has ended, or that an attempt to connect has failed. Returns the
    /// delay before the next attempt.
    pub fn handle_disconnected(&mut self) -> Duration {
        self.syncs.attempted_ids.clear();
        // The result of its sync needs no connection.
        if self.committed.sync_state == SyncState::Removed {
            self.components.replay.cancel_steps();
        }
        self.forget_drain();
        let context = &mut self.context;
        context.session.disconnect(context.timers.get_now());
        self.reconnect_backoff
            .draw_delay(RECONNECT_BACKOFF, &mut context.rng)
    }

    /// Takes one binary WebSocket message from the gateway. The next commit processes it.
    pub fn handle_message(&mut self, message: &[u8]) {
        self.committed.is_idle = false;
        self.context.counters.downloaded_bytes += message.len() as u64;
        self.context.counters.writes_completed += self.context.session.handle_message(message);
    }

    /// Reports that bytes have moved in either direction, also within a message. The next commit
    /// restarts the connection timeout, so a slow link does not count as dead.
    pub fn handle_transfer_progress(&mut self) {
        self.context.session.restart_connection_timeout();
    }

    /// Returns whether the gateway owes the connection an answer.
    pub fn is_awaiting_answer(&self) -> bool {
        self.context.session.is_awaiting_answer()
    }

    /// Pings the gateway, unless the connection has no relay key yet or has an open ping.
    pub fn probe_gateway(&mut self) {
        let session = &mut self.context.session;
        if session.is_established() && !session.is_ping_open() {
            session.send_ping();
        }
    }

    /// Asks for a new drain. The device is [draining](SyncState::Draining), and not idle, until
    /// the relay has answered a request that was sent after this call.
    pub fn request_sync(&mut self) {
        self.syncs.request_drain();
        self.forget_drain();
    }

    /// Makes delayed acknowledgments due in the next commit. A process that is about to exit calls
    /// it, and then waits for [`is_idle`](Self::is_idle).
    pub fn flush_acknowledgments(&mut self) {
        self.requests.should_flush = true;
        self.committed.is_idle = false;
    }

    /// Processes the inputs and the expired timers, and makes the result durable.
    pub fn commit(&mut self, now: Timestamp) -> Result<(), DeviceError> {
        let (mut requests, mut reported) = (self.requests, self.committed.reported.clone());
        let mut syncs = self.syncs.clone();
        let was_migrated = self.is_migrated;
        let is_connected = self.context.session.is_connected();
        let result = self.transact(|components, context| {
            context.timers.advance(now);
            if context.status_pass.drops_records() {
                context.database.storage.use_reserve(0)?;
            }
            let outdated_version = match was_migrated {
                true => None,
                false => v3::find_outdated_version(&mut context.database)?,
            };
            let is_migrated = outdated_version.is_none();
            if outdated_version == Some(2) {
                components.migrate_imported_heads();
            }
            syncs.begin_commit(&mut requests, context);
            components.run(requests, context)?;
            let mut sync_state = components.compute_sync_state(context)?;
            components.repair.count_state_step(&sync_state, context);
            syncs.end_commit(&sync_state, components, context)?;
            if syncs.has_pending_drain() {
                sync_state.forget_drain();
            }
            let events = reported.derive_events(components, &sync_state, &mut context.database)?;
            components.save(context)?;
            if !is_migrated {
                v3::finish_migration(&mut context.database)?;
            }
            context.database.commit()?;
            Ok((sync_state, events, is_migrated))
        });
        if is_connected && matches!(result, Err(DeviceError::Storage(StorageError::Full))) {
            let context = &mut self.context;
            (context.status_pass).handle_full_storage(context.timers.get_now());
            if context.status_pass.is_running() {
                self.reconnect_backoff = Backoff::default();
            }
        }
        let (sync_state, events, is_migrated) = result?;
        self.is_migrated = is_migrated;
        self.was_synced |= matches!(sync_state, SyncState::Synced { .. });
        let is_drained = sync_state != SyncState::Draining;
        if is_drained {
            self.reconnect_backoff = Backoff::default();
        }
        (self.requests, self.syncs) = (AppRequests::default(), syncs);
        self.events.extend(events);
        self.committed = Committed {
            device_id: self.components.identities.get_current_id(),
            reported,
            sync_state,
            push_state: self.components.registration.get_state(),
            unreported_restores: self.components.unreported_restores.clone(),
            is_idle: is_drained && !self.components.is_busy(&self.context),
            has_deferred_uploads: self.components.has_deferred_uploads(),
        };
        if (self.components.history.erasures).run_steps(&mut self.context.database) {
            // Nothing else would report the events of that commit. This one is durable whatever the result.
            self.refresh = Refresh::Reload;
            let _ = self.commit(now);
        }
        Ok(())
    }

    /// Ends a transaction that had only reads, instead of [`commit`](Self::commit). It runs no
    /// protocol step, so the storage needs no write lock for it.
    pub fn finish_reads(&mut self) {
        let database = &mut self.context.database;
        assert!(!(database.is_in_transaction && database.has_writes));
        database.rollback();
    }

    /// Returns the next binary WebSocket message for the gateway.
    ///
    /// The device bounds what it has in flight, so the driver may queue them all. It must keep
    /// reading while it writes.
    pub fn poll_transmit(&mut self) -> Option<Bytes> {
        let message = self.context.session.pop_message()?;
        self.context.counters.uploaded_bytes += message.len() as u64;
        Some(message)
    }

    /// Returns the next event. They queue without a bound until the driver takes them.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns a reason to drop the connection and call
    /// [`handle_disconnected`](Self::handle_disconnected).
    pub fn poll_close(&mut self) -> Option<CloseReason> {
        self.context.session.take_close_reason()
    }

    /// Returns the delay from the last commit until the next is due. No timer runs while the device
    /// is disconnected.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let delay = match self.syncs.is_commit_due() {
            true => Some(Duration::ZERO),
            false => self.context.timers.get_next_delay(),
        };
        delay.filter(|_| self.context.session.is_connected())
    }

    /// Returns how complete the inbox was after the last commit.
    pub fn get_sync_state(&self) -> SyncState {
        self.committed.sync_state.clone()
    }

    /// Returns whether, after the last commit, the mailboxes were drained and nothing was left to
    /// upload apart from refused copies, delayed acknowledgments and
    /// [deferred uploads](Self::has_deferred_uploads).
    pub fn is_idle(&self) -> bool {
        self.committed.is_idle
    }

    /// Returns whether the last commit has left uploads to another process, because they need a blob
    /// above [`RuntimeConfig::max_assembled_blob_bytes`].
    pub fn has_deferred_uploads(&self) -> bool {
        self.committed.has_deferred_uploads
    }

    /// Loads the device from `storage`, after writing a new one if `creation` has its configuration
    /// and whether it founds a group. The transaction stays open.
    fn load(
        storage: S,
        creation: Option<(DeviceConfig, bool)>,
        runtime: &RuntimeConfig,
        now: Timestamp,
    ) -> Result<Self, DeviceError> {
        let mut context = Context {
            rng: ChaCha12Rng::from_seed(runtime.rng_seed),
            timers: Timers::default(),
            timing: Timing {
                relay_delay: std::time::Duration::ZERO,
                release_after: DEFAULT_RELEASE_AFTER,
                member_count: 0,
            },
            session: Session::new(runtime.relay_verifying_key, runtime.channel_lifetime),
            counters: Counters::default(),
            is_refilling: false,
            max_blob_bytes: runtime.max_assembled_blob_bytes.max(2 * MAX_PACKED_BYTES),
            is_listening: false,
            handover: Default::default(),
            status_pass: Default::default(),
            #[cfg(feature = "simulation")]
            hooks: Default::default(),
            database: Database::new(storage),
        };
        let components = load_components(creation, &mut context, now)
            .inspect_err(|_| context.database.rollback())?;
        let is_removed = components.is_removed();
        Ok(Self {
            refresh: Refresh::None,
            is_migrated: false,
            was_synced: false,
            relay_tag: derive_relay_tag(&runtime.relay_identity_key),
            requests: AppRequests::default(),
            syncs: Syncs::default(),
            reconnect_backoff: Backoff::default(),
            committed: Committed {
                device_id: components.identities.get_current_id(),
                reported: Reported::new(&components),
                sync_state: if is_removed {
                    SyncState::Removed
                } else {
                    SyncState::Draining
                },
                push_state: components.registration.get_state(),
                unreported_restores: components.unreported_restores.clone(),
                is_idle: false,
                has_deferred_uploads: false,
            },
            events: VecDeque::new(),
            components: Box::new(components),
            context,
        })
    }

    /// Runs `operation` in the open transaction, or in a new one. A storage error rolls it back.
    fn transact<T>(
        &mut self,
        operation: impl FnOnce(&mut Components, &mut Context) -> Result<T, DeviceError>,
    ) -> Result<T, DeviceError> {
        let result = match self.begin() {
            Ok(()) => operation(&mut self.components, &mut self.context),
            Err(error) => Err(error.into()),
        };
        if let Err(DeviceError::Storage(_)) = result {
            self.context.database.rollback();
            self.context.session.close(CloseReason::StorageFailed);
            self.context.session.discard_inputs();
            self.refresh = Refresh::Rebuild;
            self.forget_drain();
        }
        result
    }

    fn begin(&mut self) -> StorageResult {
        if self.context.database.begin()? {
            self.refresh = self.refresh.max(Refresh::Reload);
        }
        match self.refresh {
            Refresh::None => {}
            Refresh::Reload => self.components.reload(&mut self.context)?,
            Refresh::Rebuild => *self.components = Components::load(&mut self.context)?,
        }
        self.refresh = Refresh::None;
        Ok(())
    }

    fn forget_drain(&mut self) {
        self.committed.is_idle = false;
        self.committed.reported.forget_sync_state();
        self.committed.sync_state.forget_drain();
    }
}

fn load_components(
    creation: Option<(DeviceConfig, bool)>,
    context: &mut Context,
    now: Timestamp,
) -> Result<Components, DeviceError> {
    let (database, version_key) = (&mut context.database, Key::new(Table::Version));
    database.begin()?;
    let stored_version = database.get(version_key)?;
    if database.get(Singleton::UnfinishedRestore.into())? == Some(true) {
        return Err(ArchiveError::UnfinishedRestore.into());
    }
    match (stored_version, &creation) {
        (Some(MIN_READABLE_VERSION..=FORMAT_VERSION), None) => {}
        (Some(1), None) => {
            convert_database(database)?;
            database.put(version_key, &MIN_READABLE_VERSION)?;
            database.commit()?;
            database.begin()?;
        }
        (Some(version), None) => return Err(DeviceError::UnsupportedVersion { version }),
        (Some(_), Some(_)) => return Err(DeviceError::AlreadyInitialized),
        (None, None) => return Err(DeviceError::NotInitialized),
        (None, Some((config, _))) => {
            config.validate()?;
            let profile = Profile {
                seeds: vec![Secret(context.rng.random())],
                name: config.name.clone(),
                release_after: config.release_after,
            };
            database.put(version_key, &FORMAT_VERSION)?;
            profile.save(database)?;
        }
    }
    context.timing.release_after = Profile::load(database)?.release_after;
    let mut components = Components::load(context)?;
    if let Some(1 | 2) = stored_version {
        torn_copy::verify_ends(&components.history, &mut context.database)?;
    }
    context.timers.advance(now);
    if let Some((_, is_founder)) = creation {
        components.initialize(is_founder, context)?;
    }
    Ok(components)
}
