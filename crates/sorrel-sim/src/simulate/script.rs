//! What a script can do to devices and to the relay.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use sorrel_sync::{
    Device, DeviceConfig, DeviceError, Forgery, MemoryStorage, RuntimeConfig, Timestamp,
};
use sorrel_wire::{CELL_BYTES, Cell, CellId, MailboxId};

use super::disk::{Disk, ProcessStorage};
use super::driver::{SimulatedDevice, read_roster};
use super::faults::FaultRates;
use super::mailboxes::{RelayLimits, Replication};
use super::network::LinkProperties;
use super::oracle::{AppState, BlobId, DeviceHandle};
use super::relay::{Availability, UpdateFault};
use super::simulation::{Host, Presence, ProcessId, ScheduledEvent, Simulation};
use crate::workload::generate_payload;

/// A copy of a device's disk and of its app's state.
#[derive(Clone)]
pub struct Backup {
    storage: MemoryStorage,
    app: AppState,
}

/// Operations of the app.
impl Simulation {
    /// Creates the group, with all members online, and runs until it has converged.
    pub fn create_group<const SIZE: usize>(&mut self) -> [DeviceHandle; SIZE] {
        let members = self.create_sized_group(SIZE);
        members.try_into().expect("the group has SIZE members")
    }

    /// Like [`Self::create_group`], for a size that is chosen at run time.
    pub fn create_sized_group(&mut self, group_size: usize) -> Vec<DeviceHandle> {
        assert!(self.hosts.is_empty(), "a simulation has one group");
        let founder = self.install_device(Device::create);
        let mut members = vec![founder];
        members.extend((1..group_size).map(|_| self.add_device(founder)));
        self.run_until_converged();
        members
    }

    /// Creates an online device, and lets `adder` add it.
    pub fn add_device(&mut self, adder: DeviceHandle) -> DeviceHandle {
        let result = self.try_add_device(adder);
        self.expect_success(result)
    }

    /// Like [`Self::add_device`]. If the add fails, the new device is destroyed.
    pub fn try_add_device(&mut self, adder: DeviceHandle) -> Result<DeviceHandle, DeviceError> {
        let device = self.install_device(Device::link);
        let link_code = self.hosts[device.0].processes[0].device.get_link_code();
        self.log(format_args!("{adder:?} adds {device:?}"));
        let result = self.call_device(
            adder,
            |adder| adder.add_device(&link_code),
            |simulation, _| simulation.oracle.record_add(adder, device),
        );
        if result.is_err() {
            self.destroy(device);
        }
        self.events.schedule(
            self.config.release_after,
            ScheduledEvent::RepairTimeout(device),
        );
        result.map(|()| device)
    }

    /// Lets `remover` remove `device`, which keeps running.
    pub fn remove_device(&mut self, remover: DeviceHandle, device: DeviceHandle) {
        let result = self.try_remove_device(remover, device);
        self.expect_success(result);
    }

    /// Like [`Self::remove_device`].
    pub fn try_remove_device(
        &mut self,
        remover: DeviceHandle,
        device: DeviceHandle,
    ) -> Result<(), DeviceError> {
        let device_id = self.oracle.get_device_id(device);
        self.log(format_args!("{remover:?} removes {device:?}"));
        self.call_device(
            remover,
            |remover| remover.remove_device(device_id),
            |simulation, ()| simulation.oracle.record_removal(remover, device),
        )
    }

    /// Commits a blob to the outbox of `sender`. Virtual time does not advance.
    pub fn send_blob(&mut self, sender: DeviceHandle, data: &[u8]) -> BlobId {
        let result = self.try_send_blob(sender, data);
        self.expect_success(result)
    }

    /// Sends `blob_count` blobs of `blob_bytes` random bytes each.
    pub fn send_blobs(
        &mut self,
        sender: DeviceHandle,
        blob_count: usize,
        blob_bytes: u32,
    ) -> Vec<BlobId> {
        let send_blob = |_| {
            let data = generate_payload(self.rng.random(), blob_bytes);
            self.send_blob(sender, &data)
        };
        (0..blob_count).map(send_blob).collect()
    }

    /// Like [`Self::send_blob`].
    pub fn try_send_blob(
        &mut self,
        sender: DeviceHandle,
        data: &[u8],
    ) -> Result<BlobId, DeviceError> {
        let key = format!("{:032x}", self.rng.random::<u128>());
        let send = |device: &mut SimulatedDevice| {
            let seq = device.send(Some(&key), Bytes::copy_from_slice(data))?.seq;
            let record_id = device.get_blob_record_id(seq)?;
            Ok((
                seq,
                record_id.expect("the blob is queued"),
                read_roster(device),
            ))
        };
        self.call_device(sender, send, |simulation, (seq, record_id, roster)| {
            let blob = (simulation.oracle).record_send(sender, seq, record_id, data, roster);
            let blob_bytes = data.len();
            simulation.log(format_args!(
                "{sender:?} sends {blob:?} seq={seq} blob_bytes={blob_bytes}"
            ));
            blob
        })
    }

    /// Lets the app of `device` prune all that it has read. Returns the number of deleted records.
    pub fn prune(&mut self, device: DeviceHandle) -> u64 {
        let result = self.try_prune(device);
        self.expect_success(result)
    }

    /// Like [`Self::prune`].
    pub fn try_prune(&mut self, device: DeviceHandle) -> Result<u64, DeviceError> {
        self.oracle.record_recovered_blobs(device);
        let cursor = self.oracle.get_app(device).cursor;
        let check_pruning = |simulation: &mut Self, record_count| {
            simulation.log(format_args!(
                "{device:?} prunes record_count={record_count}"
            ));
            if record_count > 0 {
                let result = simulation.oracle.check_pruning(device);
                simulation.enforce(result);
            }
            record_count
        };
        self.call_device(device, |device| device.prune(cursor), check_pruning)
    }

    /// Commits `operation` in a random process of `device`, and passes its result to `record`
    /// before the process transmits anything.
    fn call_device<T, R>(
        &mut self,
        device: DeviceHandle,
        operation: impl FnOnce(&mut SimulatedDevice) -> Result<T, DeviceError>,
        record: impl FnOnce(&mut Self, T) -> R,
    ) -> Result<R, DeviceError> {
        let process_count = self.hosts[device.0].processes.len();
        assert!(process_count > 0, "{device:?} is destroyed");
        let index = self.rng.random_range(0..process_count);
        let process_id = ProcessId { device, index };
        let result = self.commit_operation(process_id, operation);
        if let Err(error) = &result {
            self.log(format_args!("{process_id} refuses the operation: {error}"));
        }
        let result = result.map(|value| record(self, value));
        self.step_process(process_id);
        result
    }

    #[track_caller]
    fn expect_success<T>(&self, result: Result<T, DeviceError>) -> T {
        match result {
            Ok(value) => value,
            Err(error) => self.fail(error),
        }
    }
}

/// The life of a device.
impl Simulation {
    /// Sets whether `device` runs and has a network.
    pub fn set_presence(&mut self, device: DeviceHandle, presence: Presence) {
        self.log(format_args!("{device:?} is {presence:?}"));
        self.hosts[device.0].presence = presence;
        let is_awake = matches!(presence, Presence::Online | Presence::Offline);
        self.set_awake(device, is_awake);
    }

    /// Sets the presence of each of `devices`.
    pub fn set_presences(&mut self, devices: &[DeviceHandle], presence: Presence) {
        for &device in devices {
            self.set_presence(device, presence);
        }
    }

    /// Sets the link of `device`. This resets its connections.
    pub fn set_link(&mut self, device: DeviceHandle, link: LinkProperties) {
        self.log(format_args!("{device:?} has {link:?}"));
        self.reset_connections(device);
        self.hosts[device.0].link = link;
    }

    /// Resets the connections of `device`. It reconnects by itself.
    pub fn reset_connections(&mut self, device: DeviceHandle) {
        for process_id in self.list_process_ids(device) {
            if let Some(connection_id) = self.get_process(process_id).connection_id {
                self.reset_connection(connection_id);
            }
        }
    }

    /// Kills every process of `device` and starts it again on the same disk.
    pub fn restart(&mut self, device: DeviceHandle) {
        self.log(format_args!("{device:?} restarts"));
        for process_id in self.list_process_ids(device) {
            self.restart_process(process_id);
        }
    }

    /// Starts or kills processes until `process_count` share the disk of `device`.
    pub fn set_process_count(&mut self, device: DeviceHandle, process_count: usize) {
        self.log(format_args!("{device:?} has process_count={process_count}"));
        let host = &self.hosts[device.0];
        let (disk, clock_offset_ms) = (host.disk.clone(), host.clock_offset_ms);
        let may_be_restored = host.may_be_restored;
        for index in (process_count..host.processes.len()).rev() {
            self.kill_process(ProcessId { device, index });
        }
        for index in self.hosts[device.0].processes.len()..process_count {
            let opened_device = self.open_device(&disk, clock_offset_ms, may_be_restored);
            self.start_process(device, index, opened_device);
        }
    }

    /// Stops `device` for good. It stays in the roster until a member removes it.
    pub fn destroy(&mut self, device: DeviceHandle) {
        self.log(format_args!("{device:?} is destroyed"));
        self.set_process_count(device, 0);
        self.set_presence(device, Presence::Asleep);
        self.oracle.record_destruction(device);
    }

    /// Copies the committed state of `device`.
    pub fn take_backup(&mut self, device: DeviceHandle) -> Backup {
        self.log(format_args!("{device:?} is backed up"));
        Backup {
            storage: self.hosts[device.0].disk.take_backup(),
            app: self.oracle.get_app(device).clone(),
        }
    }

    /// Starts a new, online installation from `backup`. It is a restore if the original is
    /// destroyed, and a clone if the original keeps running.
    pub fn restore_backup(&mut self, backup: &Backup) -> DeviceHandle {
        let disk = Disk::from_backup(backup.storage.clone());
        let opened_device = self.open_device(&disk, 0, true);
        let device = self.add_host(disk, opened_device, backup.app.clone());
        self.hosts[device.0].may_be_restored = true;
        let original = self.oracle.get_handle(self.oracle.get_device_id(device));
        self.log(format_args!("{device:?} is restored from {original:?}"));
        for copy in self.list_live_devices() {
            if self.oracle.get_device_id(copy) == self.oracle.get_device_id(device) {
                let event = ScheduledEvent::RepairTimeout(copy);
                self.events.schedule(self.config.release_after, event);
            }
        }
        // A client notices a copied file, but not a file system that was rolled back.
        if self.rng.random() {
            self.log(format_args!("{device:?} knows that its storage is a copy"));
            let result = self.call_device(device, Device::handle_storage_copied, |_, ()| ());
            self.expect_success(result);
        }
        device
    }

    /// Sets the wall clock of `device` to the correct time plus `offset_ms`.
    pub fn set_clock_offset(&mut self, device: DeviceHandle, offset_ms: i64) {
        self.log(format_args!("{device:?} has clock offset_ms={offset_ms}"));
        self.hosts[device.0].clock_offset_ms = offset_ms;
        self.oracle.record_clock_jump(device);
        self.record_repair_timeout(device);
    }

    /// While the disk of `device` is full, every transaction that stores a value fails.
    pub fn set_disk_full(&mut self, device: DeviceHandle, is_full: bool) {
        self.log(format_args!("{device:?} has disk is_full={is_full}"));
        self.hosts[device.0].disk.set_full(is_full);
    }

    fn install_device(
        &mut self,
        initialize: fn(
            ProcessStorage,
            DeviceConfig,
            RuntimeConfig,
            Timestamp,
        ) -> Result<SimulatedDevice, DeviceError>,
    ) -> DeviceHandle {
        let disk = Disk::default();
        let config = DeviceConfig {
            name: format!("{:?}", DeviceHandle(self.hosts.len())),
            release_after: self.config.release_after,
        };
        let runtime_config = self.build_runtime_config();
        let result = initialize(
            disk.open_storage(),
            config,
            runtime_config,
            self.read_clock(0),
        );
        let opened_device = self.expect_success(result);
        self.add_host(disk, opened_device, AppState::default())
    }

    fn add_host(
        &mut self,
        disk: Disk,
        opened_device: SimulatedDevice,
        app: AppState,
    ) -> DeviceHandle {
        let device_id = opened_device.get_device_id();
        let device = self.oracle.add_installation(device_id, disk.clone(), app);
        self.hosts.push(Host {
            disk,
            processes: Vec::new(),
            presence: Presence::Online,
            is_awake: true,
            session_event: None,
            link: LinkProperties::default(),
            blocked_recipients: Vec::new(),
            clock_offset_ms: 0,
            may_be_restored: self.config.may_be_restored,
            events: Vec::new(),
            connection_attempt_count: 0,
            uploaded_bytes: 0,
            overloaded_message_count: 0,
        });
        self.start_process(device, 0, opened_device);
        device
    }
}

/// Faults of the relay and the network.
impl Simulation {
    /// Sets the rates of the random faults.
    pub fn set_fault_rates(&mut self, faults: FaultRates) {
        self.log(format_args!("{faults:?}"));
        self.faults = faults;
        self.relay.faults = faults;
    }

    /// Sets the limits of the relay. Stored cells stay.
    pub fn set_relay_limits(&mut self, limits: RelayLimits) {
        self.log(format_args!("relay has {limits:?}"));
        self.relay.mailboxes.limits = limits;
    }

    /// Sets whether the relay serves devices. Unless it is `Up`, this resets every connection.
    pub fn set_availability(&mut self, availability: Availability) {
        self.log(format_args!("relay is {availability:?}"));
        self.relay.availability = availability;
        if availability != Availability::Up {
            self.reset_all_connections();
        }
    }

    /// Loses every stored cell and tombstone, which exceeds the relay's promise.
    pub fn wipe_relay(&mut self) {
        self.log(format_args!("relay loses all cells"));
        self.relay.mailboxes.clear();
        self.oracle.record_cell_loss();
        self.reset_all_connections();
    }

    /// Applies `fault` to one of the next appends to the mailbox of `recipient`, in call order.
    pub fn inject_update_fault(&mut self, recipient: DeviceHandle, fault: UpdateFault) {
        let mailbox_id = self.get_mailbox_id(recipient);
        let faults = self.relay.scripted_faults.entry(mailbox_id).or_default();
        faults.push_back(fault);
    }

    /// Loses every write request from `sender` to the mailboxes of `recipient`.
    pub fn drop_updates(&mut self, sender: DeviceHandle, recipient: DeviceHandle) {
        self.hosts[sender.0].blocked_recipients.push(recipient);
    }

    /// Ends the faults of [`Self::inject_update_fault`] and [`Self::drop_updates`].
    pub fn cancel_update_faults(&mut self) {
        self.relay.scripted_faults.clear();
        self.relay.blocked_routes.clear();
        for host in &mut self.hosts {
            host.blocked_recipients.clear();
        }
    }

    /// Stores `cell_count` random cells in the first mailbox of `owner`, regardless of its quota.
    /// That is the one whose write key a removed device knows, if `owner` has moved since.
    pub fn inject_poison_cells(&mut self, owner: DeviceHandle, cell_count: usize) {
        self.log(format_args!("{owner:?} gets {cell_count} poison cells"));
        let generate_cell = |_| {
            let body = generate_payload(self.rng.random(), CELL_BYTES as u32);
            build_cell(CellId(self.rng.random()), body)
        };
        let cells: Vec<Cell> = (0..cell_count).map(generate_cell).collect();
        self.store_cells(self.oracle.list_mailbox_ids(owner)[0], &cells);
    }

    /// Stores a defective record from `sender` in the mailbox of `recipient`.
    pub fn inject_forgery(
        &mut self,
        sender: DeviceHandle,
        recipient: DeviceHandle,
        forgery: Forgery,
    ) {
        let recipient_id = self.oracle.get_device_id(recipient);
        let cell = (self.hosts[sender.0].processes[0].device).forge_cell(recipient_id, forgery);
        self.store_cells(self.get_mailbox_id(recipient), &[cell]);
    }

    /// Flips one bit in a stored cell of the copy of `blob` for `owner`.
    pub fn damage_cell(&mut self, owner: DeviceHandle, blob: BlobId) {
        let mailbox_id = self.get_mailbox_id(owner);
        let mut cell_ids = self.relay.mailboxes.list_cell_ids(mailbox_id).into_iter();
        let cell = cell_ids
            .find(|cell_id| self.oracle.list_cell_blobs(cell_id).any(|id| id == blob))
            .and_then(|cell_id| self.relay.mailboxes.delete(mailbox_id, cell_id))
            .expect("the mailbox holds a cell of the blob");
        let mut body = cell.body.as_ref().to_vec();
        body[self.rng.random_range(0..CELL_BYTES)] ^= 1;
        self.oracle.record_cell_loss();
        self.store_cells(mailbox_id, &[build_cell(cell.id, body)]);
    }

    /// Suspends every device for `duration`, which costs nothing, and then restores its presence.
    pub fn skip_time(&mut self, duration: Duration) {
        let devices = self.list_live_devices();
        let presences: Vec<_> = devices.iter().map(|d| self.hosts[d.0].presence).collect();
        self.set_presences(&devices, Presence::Asleep);
        self.run_for(duration);
        for (device, presence) in devices.into_iter().zip(presences) {
            self.set_presence(device, presence);
        }
    }

    fn store_cells(&mut self, mailbox_id: MailboxId, cells: &[Cell]) {
        self.relay
            .store_cells(mailbox_id, cells, Replication::Majority);
        self.drain_relay_actions();
    }

    fn reset_all_connections(&mut self) {
        for device in self.list_live_devices() {
            self.reset_connections(device);
        }
    }

    fn get_mailbox_id(&self, owner: DeviceHandle) -> MailboxId {
        let mailbox_ids = self.oracle.list_mailbox_ids(owner);
        *mailbox_ids.last().expect("every device has a mailbox")
    }
}

fn build_cell(id: CellId, body: Vec<u8>) -> Cell {
    let body = Bytes::from(body).try_into();
    let body = body.expect("the body has CELL_BYTES");
    Cell { id, body }
}
