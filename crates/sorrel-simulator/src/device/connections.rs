//! Connections between processes and the relay: opening, closing, and messages in flight.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;

use super::network::{ConnectionId, Transmitter};
use super::simulation::{Presence, ProcessId, ScheduledEvent, Simulation};

pub(super) struct Connection {
    pub process_id: ProcessId,
    pub uplink: Transmitter,
    pub downlink: Transmitter,
    is_stalled: bool,
}

pub(super) enum Direction {
    /// To the relay, from a process in this epoch.
    Upstream(u64),
    Downstream,
}

impl Simulation {
    pub(super) fn schedule_connect(&mut self, process_id: ProcessId, delay: Duration) {
        let host = &mut self.hosts[process_id.device.0];
        let process = &mut host.processes[process_id.index];
        self.events.cancel(process.connect_event.take());
        if host.is_awake {
            let event = ScheduledEvent::Connect(process_id);
            process.connect_event = Some(self.events.schedule(delay + host.link.latency, event));
        }
    }

    pub(super) fn open_connection(&mut self, process_id: ProcessId) {
        let now = self.get_now();
        let host = &mut self.hosts[process_id.device.0];
        host.connection_attempt_count += 1;
        let connection_id = ConnectionId(self.next_connection_id);
        if host.presence == Presence::Offline || !self.relay.open_connection(connection_id) {
            return self.notify_disconnected(process_id);
        }
        self.next_connection_id += 1;
        if let Some(lifetime) = host.link.connection_lifetime {
            let event = ScheduledEvent::Reset(connection_id);
            self.events.schedule(lifetime, event);
        }
        let process = &mut host.processes[process_id.index];
        process.connection_id = Some(connection_id);
        process.sync_requested_at = now;
        let connection = Connection {
            process_id,
            uplink: Transmitter::default(),
            downlink: Transmitter::default(),
            is_stalled: false,
        };
        self.connections.insert(connection_id, connection);
        self.log("net", format_args!("{process_id} connected"));
        self.get_process(process_id).device.handle_connected();
        self.get_process(process_id)
            .device
            .start_token_session(connection_id.0 as u32);
        self.step_process(process_id);
    }

    /// Makes the open connections of `device` drop every message, without closing them.
    pub fn stall_connections(&mut self, device: super::DeviceHandle) {
        self.log("net", format_args!("{device:?} connections stalled"));
        for connection in self.connections.values_mut() {
            connection.is_stalled |= connection.process_id.device == device;
        }
    }

    /// Closes a connection, if it is open, and tells its device.
    pub(super) fn reset_connection(&mut self, connection_id: ConnectionId) {
        if let Some(process_id) = self.close_connection(connection_id) {
            self.log("net", format_args!("{process_id} disconnected"));
            self.notify_disconnected(process_id);
        }
    }

    /// Closes a connection without telling its device. Messages in flight are lost.
    pub(super) fn close_connection(&mut self, connection_id: ConnectionId) -> Option<ProcessId> {
        let connection = self.connections.remove(&connection_id)?;
        self.relay.close_connection(connection_id);
        let now = self.get_now();
        let host = &mut self.hosts[connection.process_id.device.0];
        host.uploaded_bytes += connection.uplink.count_transmitted_bytes(now, &host.link);
        host.downloaded_bytes += connection.downlink.count_transmitted_bytes(now, &host.link);
        host.processes[connection.process_id.index].connection_id = None;
        Some(connection.process_id)
    }

    fn notify_disconnected(&mut self, process_id: ProcessId) {
        let backoff = self.get_process(process_id).device.handle_disconnected();
        self.schedule_connect(process_id, backoff);
        self.step_process(process_id);
    }

    pub(super) fn transmit_message(
        &mut self,
        connection_id: ConnectionId,
        direction: Direction,
        message: Bytes,
    ) {
        let now = self.get_now();
        let Some(connection) = self.connections.get_mut(&connection_id) else {
            return;
        };
        let transmitter = match direction {
            Direction::Upstream(_) => {
                self.trace.add_message(now, &message);
                &mut connection.uplink
            }
            Direction::Downstream => &mut connection.downlink,
        };
        let link = &self.hosts[connection.process_id.device.0].link;
        let delay = transmitter.queue_message(now, link, message.len());
        let event = ScheduledEvent::Message(connection_id, direction, message);
        self.events.schedule(delay, event);
    }

    pub(super) fn deliver_message(
        &mut self,
        connection_id: ConnectionId,
        direction: Direction,
        message: Bytes,
    ) {
        let Some(connection) = self.connections.get_mut(&connection_id) else {
            return;
        };
        let process_id = connection.process_id;
        if connection.is_stalled {
            return;
        }
        if self.rng.random_bool(self.faults.connection_stall) {
            connection.is_stalled = true;
            return self.log("net", format_args!("{process_id} connection stalled"));
        }
        if self.rng.random_bool(self.faults.connection_reset) {
            return self.reset_connection(connection_id);
        }
        match direction {
            Direction::Upstream(epoch) => {
                let host = &mut self.hosts[process_id.device.0];
                for &recipient in &host.blocked_recipients {
                    let mailbox_ids = self.oracle.list_mailbox_ids(recipient).iter();
                    let routes = mailbox_ids.map(|mailbox_id| (connection_id, *mailbox_id));
                    self.relay.get_model_mut().blocked_routes.extend(routes);
                }
                let now = self.events.get_now();
                if self
                    .relay
                    .handle_message(now, connection_id, message, epoch)
                {
                    host.overloaded_message_count += 1;
                }
            }
            Direction::Downstream => {
                self.get_process(process_id).device.handle_message(&message);
                self.step_process(process_id);
            }
        }
    }
}
