//! Drives one process of one device, as the real client and its app do, and injects its faults.

use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use sorrel_sync::{BlobState, Device, DeviceError, Event, RuntimeConfig};

use super::connections::Direction;
use super::disk::{Disk, ProcessStorage};
use super::oracle::{DeviceHandle, RosterView};
use super::simulation::{Process, ProcessId, ScheduledEvent, Simulation};
use crate::engine::time::SECOND;

/// Inbox entries per read.
const INBOX_PAGE_ENTRIES: usize = 256;

/// An injected storage error hits one of the first this many calls of a step.
const MAX_CALLS_UNTIL_ERROR: u32 = 16;

/// The least delay of a timer. It keeps virtual time advancing when a commit keeps failing.
const MIN_TIMER_DELAY: Duration = Duration::from_millis(1);

pub(super) type SimulatedDevice = Device<ProcessStorage>;

impl Simulation {
    /// Commits and handles the outputs, with faults.
    pub(super) fn step_process(&mut self, process_id: ProcessId) {
        if self.rng.random_bool(self.faults.crash / 2.0) {
            self.log(format_args!("{process_id} crashed before a commit"));
            return self.restart_process(process_id);
        }
        let disk = self.hosts[process_id.device.0].disk.clone();
        if self.rng.random_bool(self.faults.storage_error) {
            disk.set_calls_until_error(Some(self.rng.random_range(0..MAX_CALLS_UNTIL_ERROR)));
        }
        let result = self.commit_process(process_id);
        disk.set_calls_until_error(None);
        match result {
            Ok(()) => self.handle_outputs(process_id, MIN_TIMER_DELAY),
            Err(DeviceError::Storage(error)) => {
                self.log(format_args!("{process_id} storage error: {error}"));
                self.handle_outputs(process_id, 10 * SECOND);
            }
            Err(error) => self.fail(format_args!("{process_id} failed: {error}")),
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
        let commit_result = self.commit_process(process_id);
        result.and_then(|value| commit_result.map(|()| value))
    }

    pub(super) fn build_runtime_config(&mut self) -> RuntimeConfig {
        let mut config = RuntimeConfig::new(self.relay.get_verifying_key(), self.rng.random());
        config.channel_lifetime = self.config.channel_lifetime;
        config.seeded_bug = self.config.seeded_bug;
        config
    }

    pub(super) fn open_device(
        &mut self,
        disk: &Disk,
        clock_offset_ms: i64,
        may_be_restored: bool,
    ) -> SimulatedDevice {
        let mut config = self.build_runtime_config();
        config.may_be_restored = may_be_restored;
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

        self.oracle
            .record_mailbox(device, opened_device.get_mailbox_id());
        let process = Process {
            roster: read_roster(&opened_device),
            device: opened_device,
            connection_id: None,
            connected_at: Duration::ZERO,
            connect_event: None,
            timer_event: None,
            is_just_opened: true,
            last_reported_seqs: [0; 2],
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
        let opened_device = self.open_device(
            &host.disk.clone(),
            host.clock_offset_ms,
            host.may_be_restored,
        );
        self.start_process(process_id.device, process_id.index, opened_device);
    }

    fn commit_process(&mut self, process_id: ProcessId) -> Result<(), DeviceError> {
        let now = self.read_clock(self.hosts[process_id.device.0].clock_offset_ms);
        let Process { device, roster, .. } = self.get_process(process_id);
        device.commit(now)?;
        let known_devices = roster.0.iter().map(|(&id, &is_member)| (id, is_member));
        if !device.iterate_known_devices().eq(known_devices) {
            *roster = read_roster(device);
        }
        let mailbox_id = device.get_mailbox_id();
        self.oracle.record_mailbox(process_id.device, mailbox_id);
        Ok(())
    }

    fn handle_outputs(&mut self, process_id: ProcessId, min_timer_delay: Duration) {
        if self.rng.random_bool(self.faults.crash / 2.0) {
            self.log(format_args!("{process_id} crashed after a commit"));
            return self.restart_process(process_id);
        }
        self.run_app(process_id);

        let process = self.get_process(process_id);
        let (connection_id, roster) = (process.connection_id, process.roster.clone());
        let messages: Vec<_> = std::iter::from_fn(|| process.device.poll_transmit()).collect();
        let close_reason = process.device.poll_close();
        let timeout = process.device.poll_timeout();
        let previous_timer = process.timer_event.take();
        let traces = process.device.take_cell_traces();
        let result = self.oracle.record_cell_traces(traces);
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
            self.transmit_message(connection_id, Direction::Upstream(roster.clone()), message);
        }
        if let Some(reason) = close_reason {
            self.log(format_args!("{process_id} closes its connection: {reason}"));
            self.reset_connection(connection_id);
        }
    }

    /// Does what an app does with the events of a process, and checks each.
    fn run_app(&mut self, process_id: ProcessId) {
        let device = process_id.device;
        if std::mem::take(&mut self.get_process(process_id).is_just_opened) {
            self.read_inbox(process_id);
            self.read_blob_states(device);
        }
        while let Some(event) = self.get_process(process_id).device.poll_event() {
            self.log(format_args!("{process_id} {event:?}"));
            match event {
                Event::InboxAdvanced => self.read_inbox(process_id),
                Event::Sent { seq, .. } => self.handle_report(process_id, seq, BlobState::Sent),
                Event::Delivered { seq, .. } => {
                    self.handle_report(process_id, seq, BlobState::Delivered);
                }
                Event::Synced { .. } => {
                    let connected_at = self.get_process(process_id).connected_at;
                    let result = self.oracle.check_synced(device, connected_at);
                    self.enforce(result);
                    self.hosts[device.0].events.push(event);
                }
                Event::Restored if !self.oracle.has_copies(device) => {
                    self.fail(format_args!(
                        "{device:?} reports a restore that did not happen"
                    ));
                }
                _ => self.hosts[device.0].events.push(event),
            }
        }
    }

    fn handle_report(&mut self, process_id: ProcessId, seq: u64, state: BlobState) {
        let index = usize::from(state == BlobState::Delivered);
        let last_seq = &mut self.get_process(process_id).last_reported_seqs[index];
        if std::mem::replace(last_seq, seq) >= seq {
            self.fail(format_args!(
                "{process_id} repeated {state:?} for seq={seq}"
            ));
        }
        let result = (self.oracle).check_report(process_id.device, seq, state);
        self.enforce(result);
    }

    /// Reads the inbox from the app's cursor.
    fn read_inbox(&mut self, process_id: ProcessId) {
        let device = process_id.device;
        loop {
            let cursor = self.oracle.get_app(device).cursor;
            let entries = (self.get_process(process_id).device)
                .read_inbox(cursor, INBOX_PAGE_ENTRIES)
                .unwrap_or_else(|error| self.fail(format_args!("{device:?} read_inbox: {error}")));
            if entries.is_empty() {
                break;
            }
            for entry in entries {
                let result = self.oracle.check_inbox_entry(device, &entry);
                let blob = self.enforce(result);
                self.log(format_args!("{device:?} reads {blob:?}"));
            }
        }
        // The reads opened a transaction. On a full disk its commit may fail, which loses nothing.
        if let Err(error) = self.commit_process(process_id) {
            self.log(format_args!("{process_id} {error}"));
        }
    }

    /// Events are not repeated after a restart, so the app asks for the state of its blobs.
    fn read_blob_states(&mut self, device: DeviceHandle) {
        let app = self.oracle.get_app(device);
        let pending_blobs = app.outbox.range(app.delivered_through + 1..);
        for seq in pending_blobs.map(|(seq, _)| *seq).collect::<Vec<_>>() {
            let state = match self.oracle.inspect(device).get_blob_state(seq) {
                Ok(Some(BlobState::Queued)) => return,
                Ok(Some(state)) => state,
                other => self.fail(format_args!("{device:?} has {other:?} for seq={seq}")),
            };
            let result = self.oracle.check_report(device, seq, state);
            self.enforce(result);
        }
    }
}

pub(super) fn read_roster(device: &SimulatedDevice) -> Rc<RosterView> {
    Rc::new(RosterView(device.iterate_known_devices().collect()))
}
