//! What a script can observe.

use std::collections::VecDeque;
use std::time::Duration;

use sorrel_sync::{BlobState, ChangeId, Counters, DeviceId, Event, Rejection, Status, SyncState};
use sorrel_wire::CellId;

use super::connections::Connection;
use super::network::Transmitter;
use super::oracle::{BlobId, CellCounts, DeviceHandle, LossCounts};
use super::relay::Replication;
use super::simulation::Simulation;

/// The traffic of one device since its creation.
#[derive(Debug, Clone, Copy)]
pub struct DeviceTraffic {
    /// Successful and failed connection attempts.
    pub connection_attempts: u64,
    /// Messages with a request that was answered with `Overloaded`.
    pub overloaded_messages: u64,
    /// Bytes that have used its link toward the relay, partial messages included.
    pub uploaded_bytes: u64,
    /// The same, from the relay.
    pub downloaded_bytes: u64,
    /// Cells appended to its mailboxes, replays included.
    pub appended: CellCounts,
    /// Cells that it has acked.
    pub acked: CellCounts,
}

/// The traffic of the relay since the start.
#[derive(Debug, Clone, Copy)]
pub struct RelayTraffic {
    /// Write requests of every kind and outcome.
    pub write_requests: u64,
    /// Cell IDs in probes.
    pub probed_cells: u64,
    /// Cells appended, replays included.
    pub appended: CellCounts,
    /// Record cells that were released. Each passed the two-holder check.
    pub released_cells: u64,
}

impl Simulation {
    /// Returns the installations that are not destroyed, removed devices included.
    pub fn list_live_devices(&self) -> Vec<DeviceHandle> {
        let devices = (0..self.hosts.len()).map(DeviceHandle);
        devices.filter(|d| !self.oracle.is_destroyed(*d)).collect()
    }

    /// Returns the blobs that the app of `device` has read, in order.
    pub fn list_inbox(&self, device: DeviceHandle) -> &[BlobId] {
        &self.oracle.get_app(device).inbox
    }

    /// Returns the first page of the unpruned inbox of `device`, loss reports included.
    pub fn read_stored_inbox(&mut self, device: DeviceHandle) -> Vec<sorrel_sync::InboxEntry> {
        let result = self.oracle.inspect(device).read_inbox(None, usize::MAX);
        result.expect("the disk is intact")
    }

    /// Returns the blobs that `device` was told are lost, and that the oracle has exempted.
    pub fn list_lost_blobs(&self, device: DeviceHandle) -> Vec<BlobId> {
        let lost_blobs = &self.oracle.get_app(device).lost_blobs;
        lost_blobs.iter().copied().collect()
    }

    /// Returns the exemptions so far.
    pub fn get_loss_counts(&self) -> &LossCounts {
        &self.oracle.loss_counts
    }

    /// Returns the current ID of `device`.
    pub fn get_device_id(&self, device: DeviceHandle) -> DeviceId {
        self.oracle.get_device_id(device)
    }

    /// Returns the epoch of `device`, or `None` if it has not joined.
    pub fn get_epoch(&self, device: DeviceHandle) -> Option<u64> {
        self.oracle.get_epoch(device)
    }

    /// Returns the state of the first process of `device`.
    pub fn get_sync_state(&self, device: DeviceHandle) -> SyncState {
        self.hosts[device.0].processes[0].device.get_sync_state()
    }

    /// Returns what the app of `device` was told about `change_id`, or `None` while it is pending.
    pub fn get_change_result(
        &self,
        device: DeviceHandle,
        change_id: ChangeId,
    ) -> Option<Result<(), Rejection>> {
        self.oracle.get_app(device).changes.get(&change_id)?.clone()
    }

    /// Returns the events of `device` other than `Sent`, `Delivered` and `InboxAdvanced`.
    pub fn list_events(&self, device: DeviceHandle) -> &[Event] {
        &self.hosts[device.0].events
    }

    /// Forgets the events of `device` so far.
    pub fn clear_events(&mut self, device: DeviceHandle) {
        self.hosts[device.0].events.clear();
    }

    /// Returns the state of `blob` as last reported to its author's app.
    pub fn get_blob_state(&self, blob: BlobId) -> BlobState {
        let blob = self.oracle.get_blob(blob);
        match (blob.sent, blob.delivered_at) {
            (_, Some(_)) => BlobState::Delivered,
            (Some(_), None) => BlobState::Sent,
            (None, None) => BlobState::Queued,
        }
    }

    /// Returns the sequence number of `blob`.
    pub fn get_seq(&self, blob: BlobId) -> u64 {
        self.oracle.get_blob(blob).seq
    }

    /// Returns the virtual time at which `blob` was reported delivered.
    pub fn get_delivery_time(&self, blob: BlobId) -> Option<Duration> {
        self.oracle.get_blob(blob).delivered_at
    }

    /// Checks and returns the committed status of `device`.
    pub fn get_status(&mut self, device: DeviceHandle) -> Status {
        let result = self.oracle.check_status(device);
        self.enforce(result);
        let status = self.oracle.inspect(device).get_status();
        status.expect("the disk is intact")
    }

    /// Returns the members of the epoch of `device` in order, each as the first installation that
    /// still has its ID.
    pub fn list_roster(&self, device: DeviceHandle) -> Vec<DeviceHandle> {
        let device_ids = self.oracle.list_roster(device).into_iter();
        let mut roster: Vec<_> = device_ids
            .filter_map(|id| self.oracle.find_handle(id))
            .collect();
        roster.sort();
        roster
    }

    /// Returns the counters of the first process of `device` since it last started.
    pub fn get_counters(&self, device: DeviceHandle) -> Counters {
        self.hosts[device.0].processes[0].device.get_counters()
    }

    /// Returns whether the disk of `device` holds the record of `blob`.
    pub fn holds_blob(&mut self, device: DeviceHandle, blob: BlobId) -> bool {
        self.oracle.holds_blob(device, blob)
    }

    /// Counts the entries with fragments on the disk of `device`.
    pub fn count_fragment_entries(&mut self, device: DeviceHandle) -> usize {
        let result = self.oracle.inspect(device).count_fragment_entries();
        result.expect("the disk is intact")
    }

    /// Returns how many mailboxes `device` has had.
    pub fn count_mailboxes(&self, device: DeviceHandle) -> usize {
        self.oracle.list_mailbox_ids(device).len()
    }

    /// Counts the cells in all mailboxes of `owner`.
    pub fn count_stored_cells(&self, owner: DeviceHandle) -> CellCounts {
        self.oracle.classify_cells(&self.list_stored_cells(owner))
    }

    /// Returns whether a majority of the replicas has sealed the mailbox of `owner` for `epoch`.
    pub fn is_sealed(&self, owner: DeviceHandle, epoch: u64) -> bool {
        let mailbox_id = self.oracle.find_mailbox_id(owner, epoch);
        mailbox_id.and_then(|id| self.relay.get_model().mailboxes.get_seal(id))
            == Some(Replication::Majority)
    }

    /// Counts the cells in all mailboxes.
    pub fn count_relay_cells(&self) -> usize {
        self.relay.get_model().mailboxes.count_all_cells()
    }

    /// Counts the faults of [`Self::inject_update_fault`] that have not occurred yet.
    pub fn count_pending_update_faults(&self) -> usize {
        self.relay
            .get_model()
            .scripted_faults
            .values()
            .map(VecDeque::len)
            .sum()
    }

    /// Returns the traffic of `device`.
    pub fn get_device_traffic(&self, device: DeviceHandle) -> DeviceTraffic {
        let host = &self.hosts[device.0];
        let count_open_bytes = |get_transmitter: fn(&Connection) -> &Transmitter| -> u64 {
            (self.connections.values())
                .filter(|connection| connection.process_id.device == device)
                .map(|connection| {
                    get_transmitter(connection).count_transmitted_bytes(self.get_now(), &host.link)
                })
                .sum()
        };
        DeviceTraffic {
            connection_attempts: host.connection_attempt_count,
            overloaded_messages: host.overloaded_message_count,
            uploaded_bytes: host.uploaded_bytes + count_open_bytes(|connection| &connection.uplink),
            downloaded_bytes: host.downloaded_bytes
                + count_open_bytes(|connection| &connection.downlink),
            appended: self.oracle.get_appended_cells(device),
            acked: self.oracle.get_acked_cells(device),
        }
    }

    /// Returns the traffic of the relay.
    pub fn get_relay_traffic(&self) -> RelayTraffic {
        let (write_requests, probed_cells) = self.relay.count_requests();
        RelayTraffic {
            write_requests,
            probed_cells,
            appended: self.oracle.sum_appended_cells(),
            released_cells: self.oracle.released_cell_count,
        }
    }

    /// Returns a digest of every byte that devices have transmitted, and of when they did.
    pub fn get_trace_digest(&self) -> u64 {
        self.trace.get_digest()
    }

    fn list_stored_cells(&self, owner: DeviceHandle) -> Vec<CellId> {
        let mailbox_ids = self.oracle.list_mailbox_ids(owner).iter();
        mailbox_ids
            .flat_map(|mailbox_id| self.relay.get_model().mailboxes.list_cell_ids(*mailbox_id))
            .collect()
    }
}
