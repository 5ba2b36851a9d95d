//! The rounds of [`Profile::ShortSyncs`](super::Profile::ShortSyncs).
//!
//! No connection outlasts a background task, and the relay's tombstones expire between two of them. One
//! member connects beside each of the others, and sends each time.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use sorrel_wire::CELL_BYTES;

use super::{Schedule, choose};
use crate::device::network::LinkProperties;
use crate::device::oracle::{BlobId, DeviceHandle};
use crate::device::simulation::Presence;
use crate::engine::time::{HOUR, SECOND};

const SYNC_DURATION: Duration = SECOND.saturating_mul(10);

/// Twice the lifetime of a tombstone.
const SYNC_INTERVAL: Duration = HOUR.saturating_mul(2);

/// The syncs per device for joining, repair requests and finding that the link is slow.
const SETUP_SYNC_COUNT: u64 = 20;

/// The links may carry this multiple of the cells that the blobs need, once up and once down.
const MAX_TRAFFIC_FACTOR: u64 = 3;

/// For each sync and member: the statuses, requests and acks.
const SYNC_OVERHEAD_BYTES: u64 = 2048;

/// A slower link carries no claim of a roster entry and its answer in one sync.
const MIN_ROSTER_BYTES_PER_SECOND: u32 = 10_000;

/// Larger groups only take longer.
const MAX_MEMBER_COUNT: usize = 5;

const NOTE_BYTES: u32 = 200;

/// The blobs of one round.
#[derive(Default)]
struct Workload {
    /// Each with its sender.
    due_blobs: Vec<(DeviceHandle, BlobId)>,
    /// The cells of one copy of every blob, also of those that are not due.
    cell_count: u64,
}

impl Schedule {
    /// Requires that short syncs deliver a backlog of every device, without much repeated traffic.
    pub(super) fn check_short_syncs(&mut self) {
        let bytes_per_second = choose(&mut self.rng, &[3000, 10_000, 10_000, 30_000]);
        let sender = self.simulation.list_live_devices()[0];
        let mut workload = Workload::default();
        if self.simulation.list_live_devices().len() == 1 {
            self.simulation.add_device(sender);
            self.simulation.run_until_converged();
        }
        let original = *self
            .simulation
            .list_live_devices()
            .last()
            .expect("there are two");
        let may_grow = bytes_per_second >= MIN_ROSTER_BYTES_PER_SECOND
            && self.simulation.get_status(sender).members.len() < MAX_MEMBER_COUNT;
        // A copy and a new device need earlier blobs too.
        let mut history_cell_count = 0;
        let backup = (may_grow && self.rng.random_ratio(1, 3))
            .then(|| self.simulation.take_backup(original));
        let has_addition = may_grow && backup.is_none() && self.rng.random();
        if backup.is_some() || has_addition {
            self.send_workload(sender, bytes_per_second, &mut workload);
            self.simulation.run_until_converged();
            history_cell_count = u64::from(self.bulk_bytes) / CELL_BYTES as u64;
        }
        let devices = self.simulation.list_live_devices();
        self.simulation
            .set_presences(&devices[1..], Presence::Asleep);
        self.send_workload(sender, bytes_per_second, &mut workload);
        self.simulation.run_for(SYNC_DURATION);
        if let Some(backup) = backup {
            self.simulation.destroy(original);
            self.simulation.restore_backup(&backup);
            self.copy_count += 1;
        } else if has_addition {
            self.simulation.add_dormant_device(sender);
        }
        let devices = self.simulation.list_live_devices();
        self.simulation.set_presences(&devices, Presence::Asleep);
        for &device in &devices[1..] {
            let link = LinkProperties {
                latency: Duration::from_millis(choose(&mut self.rng, &[20, 100, 250])),
                bits_per_second: 8
                    * u64::from(bytes_per_second)
                    * choose(&mut self.rng, &[1, 1, 4]),
                connection_lifetime: None,
            };
            self.simulation.set_link(device, link);
            // A backup or a new device has yet to join.
            if device.0 <= original.0 {
                self.send_workload(device, bytes_per_second / 2, &mut workload);
            }
        }

        let initial_bytes = self.count_link_bytes(&devices);
        let member_count = self.simulation.get_status(sender).members.len() as u64;
        let count_copy_bytes = |workload: &Workload| {
            (workload.cell_count * (member_count - 1) + history_cell_count) * CELL_BYTES as u64
        };
        let sync_bytes = u64::from(bytes_per_second) * SYNC_DURATION.as_secs();
        let max_sync_count =
            SETUP_SYNC_COUNT + MAX_TRAFFIC_FACTOR * count_copy_bytes(&workload) / sync_bytes;
        let sync_count = self.sync_until_delivered(&devices, max_sync_count, &mut workload);
        let link_bytes = self.count_link_bytes(&devices) - initial_bytes;
        let needed_bytes = 2 * count_copy_bytes(&workload);
        let max_bytes =
            MAX_TRAFFIC_FACTOR * needed_bytes + sync_count * member_count * SYNC_OVERHEAD_BYTES;
        self.simulation.log("op", format_args!("short syncs end: sync_count={sync_count} link_bytes={link_bytes} needed_bytes={needed_bytes}"));
        if link_bytes > max_bytes {
            self.simulation.fail(format_args!(
                "repeated traffic: link_bytes={link_bytes} needed_bytes={needed_bytes} sync_count={sync_count}"
            ));
        }
        self.simulation.stop_faults();
        self.simulation.run_until_converged();
    }

    /// Queues notes or one blob, which take one to three syncs at `bytes_per_second`.
    fn send_workload(
        &mut self,
        sender: DeviceHandle,
        bytes_per_second: u32,
        workload: &mut Workload,
    ) {
        let total_bytes = bytes_per_second * self.rng.random_range(10..30);
        let blob_bytes = choose(&mut self.rng, &[NOTE_BYTES, 5000, total_bytes]);
        let blob_count = total_bytes / blob_bytes.max(CELL_BYTES as u32);
        for _ in 0..blob_count {
            let blob = self.send_counted_blob(sender, blob_bytes, workload);
            workload.due_blobs.push((sender, blob));
        }
    }

    fn send_counted_blob(
        &mut self,
        sender: DeviceHandle,
        blob_bytes: u32,
        workload: &mut Workload,
    ) -> BlobId {
        // A record's header takes about as much as a note.
        let cell_count = (blob_bytes + NOTE_BYTES).div_ceil(CELL_BYTES as u32);
        workload.cell_count += u64::from(cell_count);
        self.bulk_bytes += cell_count * CELL_BYTES as u32;
        self.blob_count += 1;
        self.simulation.send_blobs(sender, 1, blob_bytes)[0]
    }

    /// Gives each device up to `max_sync_count` syncs, and returns the total. The first of `devices` is the one that keeps sending.
    fn sync_until_delivered(
        &mut self,
        devices: &[DeviceHandle],
        max_sync_count: u64,
        workload: &mut Workload,
    ) -> u64 {
        let (sender, mut sync_count) = (devices[0], 0);
        for _ in 0..max_sync_count {
            if self.find_missing_blob(devices, workload).is_none() {
                return sync_count;
            }
            for &device in &devices[1..] {
                for device in [sender, device] {
                    self.simulation.restart(device);
                    self.simulation.set_presence(device, Presence::Online);
                }
                for _ in 0..2 {
                    self.send_counted_blob(sender, NOTE_BYTES, workload);
                    self.simulation.run_for(SYNC_DURATION / 2);
                }
                self.simulation
                    .set_presences(&[sender, device], Presence::Asleep);
                self.simulation.run_for(SYNC_INTERVAL);
                sync_count += 2;
            }
        }
        if let Some((device, blob)) = self.find_missing_blob(devices, workload) {
            self.simulation.fail(format_args!(
                "no progress: {device:?} lacks {blob:?} after max_sync_count={max_sync_count}"
            ));
        }
        sync_count
    }

    fn find_missing_blob(
        &self,
        devices: &[DeviceHandle],
        workload: &Workload,
    ) -> Option<(DeviceHandle, BlobId)> {
        devices.iter().find_map(|&device| {
            let inbox = BTreeSet::from_iter(self.simulation.list_inbox(device));
            let mut blobs = workload.due_blobs.iter();
            let missing = blobs.find(|(sender, blob)| *sender != device && !inbox.contains(blob));
            missing.map(|&(_, blob)| (device, blob))
        })
    }

    fn count_link_bytes(&self, devices: &[DeviceHandle]) -> u64 {
        let traffic = devices
            .iter()
            .map(|&device| self.simulation.get_device_traffic(device));
        traffic
            .map(|traffic| traffic.uploaded_bytes + traffic.downloaded_bytes)
            .sum()
    }
}
