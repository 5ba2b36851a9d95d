//! The lifecycle of a device: presence, processes, backups, its clock and its disk.

use std::time::Duration;

use sorrel_sync::{DeviceConfig, DeviceError, MemoryStorage, RuntimeConfig, Timestamp};

use crate::device::disk::{Disk, DiskSpace, ProcessStorage};
use crate::device::driver::SimulatedDevice;
use crate::device::network::LinkProperties;
use crate::device::oracle::{AppState, DeviceHandle};
use crate::device::simulation::{Host, Presence, ProcessId, Simulation};

/// The largest blob of a [`ProcessKind::LowMemory`]. It is the least limit that a device accepts.
pub const LOW_MEMORY_BLOB_BYTES: u32 = 512 * 1024;

/// The memory limit of a process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ProcessKind {
    /// It has none.
    App,
    /// It holds no blob above [`LOW_MEMORY_BLOB_BYTES`], like a notification extension.
    LowMemory,
}

/// A copy of a device's disk and of its app's state.
#[derive(Clone)]
pub struct Backup {
    original: DeviceHandle,
    storage: MemoryStorage,
    app: AppState,
}

impl Backup {
    /// Returns the installation that it was taken from.
    pub fn get_original(&self) -> DeviceHandle {
        self.original
    }
}

impl Simulation {
    /// Sets whether `device` runs and has a network.
    pub fn set_presence(&mut self, device: DeviceHandle, presence: Presence) {
        self.log("net", format_args!("{device:?} is {presence:?}"));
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

    /// Suspends every device for `duration`, which costs nothing, and then restores its presence.
    pub fn skip_time(&mut self, duration: Duration) {
        self.log(
            "op",
            format_args!("every device is suspended for {duration:?}"),
        );
        let devices = self.list_live_devices();
        let presences: Vec<_> = devices.iter().map(|d| self.hosts[d.0].presence).collect();
        self.set_presences(&devices, Presence::Asleep);
        self.run_for(duration);
        for (device, presence) in devices.into_iter().zip(presences) {
            self.set_presence(device, presence);
        }
    }

    /// Runs new processes of `device` for `duration`, as a phone's background task, and suspends it.
    pub fn run_short_sync(&mut self, device: DeviceHandle, duration: Duration) {
        self.restart(device);
        self.set_presence(device, Presence::Online);
        self.run_for(duration);
        self.set_presence(device, Presence::Asleep);
    }

    /// Sets the link of `device`. This resets its connections.
    pub fn set_link(&mut self, device: DeviceHandle, link: LinkProperties) {
        self.log("op", format_args!("{device:?} has {link:?}"));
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
        self.log("op", format_args!("{device:?} restarts"));
        for process_id in self.list_process_ids(device) {
            self.restart_process(process_id);
        }
    }

    /// Starts or kills processes until `process_count` share the disk of `device`.
    pub fn set_process_count(&mut self, device: DeviceHandle, process_count: usize) {
        self.log(
            "op",
            format_args!("{device:?} has process_count={process_count}"),
        );
        let host = &self.hosts[device.0];
        let (disk, clock_offset_ms) = (host.disk.clone(), host.clock_offset_ms);
        for index in (process_count..host.processes.len()).rev() {
            self.kill_process(ProcessId { device, index });
        }
        for index in self.hosts[device.0].processes.len()..process_count {
            let kind = self.hosts[device.0].get_process_kind(index);
            let opened_device = self.open_device(&disk, clock_offset_ms, kind);
            self.start_process(device, index, opened_device);
        }
    }

    /// Directs the later calls of `device` to its process `index`.
    pub fn select_calling_process(&mut self, device: DeviceHandle, index: usize) {
        self.hosts[device.0].calling_process_index = Some(index);
    }

    /// Kills the processes of `device`, and starts one of each of `kinds`.
    pub fn restart_processes(&mut self, device: DeviceHandle, kinds: &[ProcessKind]) {
        self.log("op", format_args!("{device:?} has processes={kinds:?}"));
        self.set_process_count(device, 0);
        self.hosts[device.0].process_kinds = kinds.to_vec();
        self.set_process_count(device, kinds.len());
    }

    /// Stops `device` for good. It stays in the roster until a member removes it.
    pub fn destroy(&mut self, device: DeviceHandle) {
        self.log("op", format_args!("{device:?} is destroyed"));
        self.set_process_count(device, 0);
        self.set_presence(device, Presence::Asleep);
        self.oracle.record_destruction(device);
    }

    /// Copies the committed state of `device`, whose processes keep running.
    pub fn take_backup(&mut self, device: DeviceHandle) -> Backup {
        self.log("op", format_args!("{device:?} is backed up"));
        Backup {
            original: device,
            storage: self.hosts[device.0].disk.take_backup(),
            app: self.oracle.get_app(device).clone(),
        }
    }

    /// Like [`Self::take_backup`], while no process of `device` runs.
    pub fn take_closed_backup(&mut self, device: DeviceHandle) -> Backup {
        let process_count = self.hosts[device.0].processes.len();
        self.set_process_count(device, 0);
        let backup = self.take_backup(device);
        self.set_process_count(device, process_count);
        backup
    }

    /// Starts a new, online installation from `backup`. It is a restore if the original is
    /// destroyed, and a clone if the original keeps running.
    pub fn restore_backup(&mut self, backup: &Backup) -> DeviceHandle {
        self.restore_with_instance_id(backup, self.hosts.len() as u128)
    }

    /// Like [`Self::restore_backup`], but the storage keeps its instance ID, as in a disk snapshot.
    pub fn restore_snapshot(&mut self, backup: &Backup) -> DeviceHandle {
        let instance_id = self.hosts[backup.original.0].disk.get_instance_id();
        self.restore_with_instance_id(backup, instance_id)
    }

    /// Starts a suspended installation with the disk and the memory of the suspended `original`, as
    /// from a snapshot of a virtual machine. It takes both from `replay`, which has had the same seed
    /// and script.
    pub fn clone_process(&mut self, original: DeviceHandle, mut replay: Self) -> DeviceHandle {
        assert_eq!(self.trace.get_digest(), replay.trace.get_digest());
        let mut host = replay.hosts.swap_remove(original.0);
        assert_eq!((host.presence, host.processes.len()), (Presence::Asleep, 1));
        let app = self.oracle.get_app(original).clone();
        let device = self.add_host(host.disk, host.processes.remove(0).device, app);
        self.log("op", format_args!("{device:?} is cloned from {original:?}"));
        self.set_presence(device, Presence::Asleep);
        device
    }

    fn restore_with_instance_id(&mut self, backup: &Backup, instance_id: u128) -> DeviceHandle {
        let disk = Disk::from_backup(backup.storage.clone(), instance_id);
        disk.set_instance_id_volatile(self.hosts[backup.original.0].disk.is_instance_id_volatile());
        let opened_device = self.open_device(&disk, 0, ProcessKind::App);
        let device = self.add_host(disk, opened_device, backup.app.clone());
        let original = backup.original;
        self.log(
            "op",
            format_args!("{device:?} is restored from {original:?}"),
        );
        device
    }

    /// Gives `device` and its backups a storage like a browser's, whose instance ID changes at each opening.
    pub fn set_instance_id_volatile(&mut self, device: DeviceHandle) {
        self.hosts[device.0].disk.set_instance_id_volatile(true);
    }

    /// Sets the wall clock of `device` to the correct time plus `offset_ms`.
    pub fn set_clock_offset(&mut self, device: DeviceHandle, offset_ms: i64) {
        self.log(
            "op",
            format_args!("{device:?} has clock offset_ms={offset_ms}"),
        );
        self.hosts[device.0].clock_offset_ms = offset_ms;
    }

    /// Sets what the disk of `device` has room for. Other transactions fail.
    pub fn set_disk_space(&mut self, device: DeviceHandle, space: DiskSpace) {
        self.log("op", format_args!("{device:?} has disk space={space:?}"));
        self.hosts[device.0].disk.set_space(space);
    }

    pub(super) fn install_device(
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
            process_kinds: Vec::new(),
            calling_process_index: None,
            presence: Presence::Online,
            is_awake: true,
            session_event: None,
            link: LinkProperties::default(),
            push: Default::default(),
            blocked_recipients: Vec::new(),
            clock_offset_ms: 0,
            is_wiped_after_departure: false,
            events: Vec::new(),
            connection_attempt_count: 0,
            uploaded_bytes: 0,
            downloaded_bytes: 0,
            overloaded_message_count: 0,
        });
        self.start_process(device, 0, opened_device);
        device
    }
}
