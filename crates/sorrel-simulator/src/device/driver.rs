//! Drives one process of one device, as the real client does, and injects its faults.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use sorrel_sync::{Device, DeviceError, RuntimeConfig, StorageError};

use super::connections::Direction;
use super::disk::{Disk, ProcessStorage, StorageFault};
use super::oracle::{DeviceHandle, EpochView};
use super::script::{LOW_MEMORY_BLOB_BYTES, ProcessKind};
use super::simulation::{Process, ProcessId, ScheduledEvent, Simulation};
use crate::engine::time::SECOND;

/// An injected storage error may hit one of the first this many accesses to records and messages.
const MAX_BLOB_ACCESS_COUNT: u32 = 6;

/// The least delay of a timer. It keeps virtual time advancing when a commit keeps failing.
const MIN_TIMER_DELAY: Duration = Duration::from_millis(1);

pub(super) type SimulatedDevice = Device<ProcessStorage>;

impl Simulation {
    /// Commits and handles the outputs, with faults.
    pub(super) fn step_process(&mut self, process_id: ProcessId) {
        self.record_deletions(process_id);
        if self.rng.random_bool(self.faults.crash / 2.0) {
            self.log(
                "fault",
                format_args!("{process_id} crashed before a commit"),
            );
            return self.restart_process(process_id);
        }
        let disk = self.hosts[process_id.device.0].disk.clone();
        if self.rng.random_bool(self.faults.storage_error) {
            disk.set_fault(Some(
                match self.rng.random_range(0..4 + MAX_BLOB_ACCESS_COUNT) {
                    0 => StorageFault::Begin,
                    1 => StorageFault::FirstRead,
                    2 => StorageFault::FirstWrite,
                    3 => StorageFault::Commit,
                    index => StorageFault::BlobAccess(index - 4),
                },
            ));
        }
        let result = self.commit_process(process_id);
        disk.set_fault(None);
        match result {
            Ok(()) => self.handle_outputs(process_id, MIN_TIMER_DELAY),
            Err(DeviceError::Storage(error)) if !matches!(error, StorageError::Corrupt(_)) => {
                self.log("fault", format_args!("{process_id} storage error: {error}"));
                self.handle_outputs(process_id, 10 * SECOND);
            }
            Err(error) => self.fail(format_args!("device error: {process_id} has {error}")),
        }
    }

    /// Applies an app operation and commits it, with no random fault. The caller records the
    /// result in the oracle, and then calls [`Self::step_process`] to handle the outputs.
    pub(super) fn commit_operation<T>(
        &mut self,
        process_id: ProcessId,
        operation: impl FnOnce(&mut SimulatedDevice) -> Result<T, DeviceError>,
    ) -> Result<T, DeviceError> {
        let result = operation(&mut self.get_process(process_id).device);
        if let Err(DeviceError::Storage(_)) = result {
            self.get_process(process_id).device.take_signed_deletions();
        }
        let commit_result = self.commit_transaction(process_id);
        result.and_then(|value| commit_result.map(|()| value))
    }

    pub(super) fn build_runtime_config(&mut self) -> RuntimeConfig {
        let mut config = RuntimeConfig::new(self.relay.get_verifying_key(), self.rng.random());
        config.channel_lifetime = self.config.channel_lifetime;
        config
    }

    pub(super) fn open_device(
        &mut self,
        disk: &Disk,
        clock_offset_ms: i64,
        kind: ProcessKind,
    ) -> SimulatedDevice {
        let mut config = self.build_runtime_config();
        if kind == ProcessKind::LowMemory {
            config.max_assembled_blob_bytes = LOW_MEMORY_BLOB_BYTES as usize;
        }
        Device::open(
            disk.open_storage(),
            config,
            self.read_clock(clock_offset_ms),
        )
        .unwrap_or_else(|error| self.fail(format_args!("open failed: {error}")))
    }

    /// Adds a process to `device`. It first runs as an event, so that crashes do not recurse.
    pub(super) fn start_process(
        &mut self,
        device: DeviceHandle,
        index: usize,
        mut opened_device: SimulatedDevice,
    ) {
        // The first call starts the tracing.
        opened_device.take_cell_traces();
        let process = Process {
            view: self.check_view(device, &opened_device),
            device: opened_device,
            connection_id: None,
            sync_requested_at: Duration::ZERO,
            connect_event: None,
            timer_event: None,
            is_just_opened: true,
            handover: None,
            syncs: Vec::new(),
            reported_seqs: BTreeMap::new(),
        };
        self.hosts[device.0].processes.insert(index, process);
        self.schedule_connect(ProcessId { device, index }, Duration::ZERO);
    }

    /// Kills a process. Its uncommitted changes and unsent output are lost.
    pub(super) fn kill_process(&mut self, process_id: ProcessId) {
        if let Some(connection_id) = self.get_process(process_id).connection_id {
            self.close_connection(connection_id);
        }
        let processes = &mut self.hosts[process_id.device.0].processes;
        let process = processes.remove(process_id.index);
        self.events.cancel(process.connect_event);
        self.events.cancel(process.timer_event);
        process.device.into_storage();
    }

    pub(super) fn restart_process(&mut self, process_id: ProcessId) {
        self.kill_process(process_id);
        let host = &self.hosts[process_id.device.0];
        let kind = host.get_process_kind(process_id.index);
        let opened_device = self.open_device(&host.disk.clone(), host.clock_offset_ms, kind);
        self.start_process(process_id.device, process_id.index, opened_device);
    }

    pub(super) fn commit_process(&mut self, process_id: ProcessId) -> Result<(), DeviceError> {
        self.commit_transaction(process_id)?;
        self.record_deletions(process_id);
        Ok(())
    }

    fn record_deletions(&mut self, process_id: ProcessId) {
        for id in self.get_process(process_id).device.take_signed_deletions() {
            self.record_deletion(process_id.device, id);
        }
    }

    pub(super) fn record_deletion(&mut self, device: DeviceHandle, id: sorrel_sync::RecordId) {
        let result = self.oracle.record_deletion(device, id);
        if let Ok(deletion) = result {
            let (seq, blobs) = (
                id.position.seq,
                self.oracle.get_blob(deletion).listed_blobs.clone(),
            );
            self.log(
                "op",
                format_args!("{device:?} signs {deletion:?} seq={seq} blobs={blobs:?}"),
            );
        }
        self.enforce(result);
    }

    fn commit_transaction(&mut self, process_id: ProcessId) -> Result<(), DeviceError> {
        let now = self.read_clock(self.hosts[process_id.device.0].clock_offset_ms);
        let is_listening = self.hosts[process_id.device.0].push.is_listening;
        let process = self.get_process(process_id);
        process.device.set_listening(is_listening);
        (process.device.commit(now))
            .inspect_err(|_| drop(process.device.take_signed_deletions()))?;
        let view = read_view(&process.device);
        if std::mem::replace(&mut process.view, view) != view {
            let mailbox_id = process.device.get_mailbox_id();
            let result = self.oracle.check_epoch(process_id.device, view, mailbox_id);
            let roster = self.oracle.list_roster(process_id.device);
            self.log(
                "epoch",
                format_args!("{process_id} has {view:?} roster={roster:?}"),
            );
            self.enforce(result);
        }
        Ok(())
    }

    fn check_view(&mut self, device: DeviceHandle, opened_device: &SimulatedDevice) -> EpochView {
        let view = read_view(opened_device);
        let result = (self.oracle).check_epoch(device, view, opened_device.get_mailbox_id());
        self.enforce(result);
        view
    }

    fn handle_outputs(&mut self, process_id: ProcessId, min_timer_delay: Duration) {
        if self.rng.random_bool(self.faults.crash / 2.0) {
            self.log("fault", format_args!("{process_id} crashed after a commit"));
            return self.restart_process(process_id);
        }
        self.run_app(process_id);

        let process = self.get_process(process_id);
        let (connection_id, epoch) = (process.connection_id, process.view.epoch.unwrap_or(0));
        let messages: Vec<_> = std::iter::from_fn(|| process.device.poll_transmit()).collect();
        let close_reason = process.device.poll_close();
        let timeout = process.device.poll_timeout();
        let previous_timer = process.timer_event.take();
        let traces = process.device.take_cell_traces();
        let state = (
            process.device.get_sync_state(),
            process.device.is_idle(),
            timeout,
        );
        self.trace.add_observation(state);
        let result = self.oracle.record_cell_traces(process_id.device, traces);
        self.enforce(result);

        self.events.cancel(previous_timer);
        if let Some(timeout) = timeout.filter(|_| self.hosts[process_id.device.0].is_awake) {
            let event = ScheduledEvent::Timer(process_id);
            let key = self.events.schedule(timeout.max(min_timer_delay), event);
            self.get_process(process_id).timer_event = Some(key);
        }
        let Some(connection_id) = connection_id else {
            return;
        };
        for message in messages {
            self.transmit_message(connection_id, Direction::Upstream(epoch), message);
        }
        if let Some(reason) = close_reason {
            self.log(
                "net",
                format_args!("{process_id} closes its connection: {reason}"),
            );
            self.reset_connection(connection_id);
        }
    }
}

fn read_view(device: &SimulatedDevice) -> EpochView {
    EpochView {
        device_id: device.get_device_id(),
        epoch: device.get_epoch(),
    }
}
