//! The ground truth of one group, and the checks of every promise against it.
//!
//! The oracle never asks a running device whether it holds a record. It opens a second device on
//! the committed state of the disk, so memory that a crash would lose counts for nothing.

mod cells;
mod completeness;
mod custody;
mod exemptions;
mod inbox;
mod membership;
mod reports;
#[cfg(test)]
mod tests;
mod violation;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use sorrel_sync::{AppliedRecord, Cursor, Device, DeviceId, RecordId, RuntimeConfig, Timestamp};
use sorrel_wire::{CellId, MailboxId};

pub use self::cells::CellCounts;
use self::cells::TracedCell;
pub(super) use self::membership::RosterView;
pub(super) use self::violation::Violation;
use super::disk::{Disk, ReadOnlyStorage};
use crate::history::{GroupHistory, Observation, PayloadDigest};

/// One installation of the app: a disk, and the processes that use it. A restore or a clone makes
/// a new installation with the same device ID.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DeviceHandle(pub(super) usize);

/// One accepted send. IDs increase in send order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlobId(usize);

/// What the app of one installation stores. A backup includes it.
#[derive(Clone, Default)]
pub(super) struct AppState {
    pub cursor: Option<Cursor>,
    /// Inbox entries in the order in which they were read.
    pub inbox: Vec<BlobId>,
    /// Own blobs by sequence number.
    pub outbox: BTreeMap<u64, BlobId>,
    pub sent_through: u64,
    pub delivered_through: u64,
    /// It has reported `synced`, so it has finished joining.
    has_synced: bool,
    /// The union of `inbox` and `outbox`.
    seen_blobs: BTreeSet<BlobId>,
    /// Seen or recovered blobs whose record has not been pruned.
    retained_blobs: BTreeSet<BlobId>,
    /// Blobs that it has pruned, or that others had pruned when it was added or restored.
    unowed_blobs: BTreeSet<BlobId>,
}

pub(super) struct Blob {
    pub author: DeviceHandle,
    pub seq: u64,
    /// The author's previous blob. After a restore, two blobs can share one.
    predecessor: Option<BlobId>,
    /// The position among the blobs of the installation `author`, from 1. The history checker
    /// treats each installation as a sender, so that it sees no fork.
    stream_seq: u64,
    digest: PayloadDigest,
    blob_bytes: usize,
    record_id: RecordId,
    /// The author's roster at send time.
    roster: Rc<RosterView>,
    pub sent_at: Option<Duration>,
    pub delivered_at: Option<Duration>,
    is_pruned_anywhere: bool,
}

struct Installation {
    device_id: DeviceId,
    disk: Disk,
    app: AppState,
    /// A device opened on `disk`, and the disk version that it saw.
    inspector: Option<(u64, Device<ReadOnlyStorage>)>,
    authored_blobs: Vec<BlobId>,
    /// How many of `authored_blobs` were reported sent.
    sent_count: u64,
    /// How many were reported sent before any device called `remove_device` for their author.
    sent_count_before_removal: u64,
    /// The devices that it has removed, and how far its own stream was then.
    removals: BTreeMap<DeviceId, StreamProgress>,
    /// It is a restored backup or one of two clones, and the group has not converged since with it
    /// as the only installation.
    is_recovering: bool,
    /// By its clock, `release_after` may have passed since it was added, restored or cloned.
    has_repair_timeout: bool,
    is_destroyed: bool,
}

struct StreamProgress {
    authored_count: u64,
    sent_count: u64,
}

/// The roster operations that name one device ID, and its traffic.
struct Identity {
    /// The first is the original.
    installations: Vec<DeviceHandle>,
    /// `None` for the founder, and for a device that waits to be added.
    adder: Option<DeviceHandle>,
    /// It was a member when the group last converged.
    is_established: bool,
    removers: Vec<DeviceHandle>,
    mailbox_ids: Vec<MailboxId>,
    appended: CellCounts,
    acked: CellCounts,
}

pub(super) struct Oracle {
    /// The virtual time.
    pub now: Duration,
    inspector_config: RuntimeConfig,
    history: GroupHistory<DeviceHandle>,
    installations: Vec<Installation>,
    identities: BTreeMap<DeviceId, Identity>,
    mailbox_owners: HashMap<MailboxId, DeviceId>,
    blobs: Vec<Blob>,
    blobs_by_seq: HashMap<(DeviceId, u64), Vec<BlobId>>,
    blobs_by_record: HashMap<RecordId, BlobId>,
    /// Cells that carry records.
    traced_cells: HashMap<CellId, TracedCell>,
    /// Released cells that may be copies which their author has not queued yet.
    untraced_releases: HashMap<CellId, (MailboxId, Rc<RosterView>)>,
    /// Copies of which a cell was released.
    released_copies: HashSet<(DeviceId, RecordId)>,
    /// Distinct cells of each copy that have reached a majority of the replicas or their owner.
    replicated_cells: HashMap<(DeviceId, RecordId), usize>,
    /// Blobs below this index may have lost their cells to a fault beyond the relay's promise.
    first_intact_blob: usize,
    /// Such a fault has occurred since the group last converged.
    has_recent_cell_loss: bool,
    /// Blobs below this index may have lost every holder to removals and destruction.
    first_protected_blob: usize,
    /// Record cells that releases have named.
    pub released_cell_count: u64,
}

impl Oracle {
    pub fn new(inspector_config: RuntimeConfig) -> Self {
        Self {
            now: Duration::ZERO,
            inspector_config,
            history: GroupHistory::default(),
            installations: Vec::new(),
            identities: BTreeMap::new(),
            mailbox_owners: HashMap::new(),
            blobs: Vec::new(),
            blobs_by_seq: HashMap::new(),
            blobs_by_record: HashMap::new(),
            traced_cells: HashMap::new(),
            untraced_releases: HashMap::new(),
            released_copies: HashSet::new(),
            replicated_cells: HashMap::new(),
            first_intact_blob: 0,
            has_recent_cell_loss: false,
            first_protected_blob: 0,
            released_cell_count: 0,
        }
    }

    /// Registers a new device, or a restored one with the `app` state of its backup.
    pub fn add_installation(
        &mut self,
        device_id: DeviceId,
        disk: Disk,
        app: AppState,
    ) -> DeviceHandle {
        let device = DeviceHandle(self.installations.len());
        let identity = self.identities.entry(device_id).or_insert(Identity {
            installations: Vec::new(),
            adder: None,
            is_established: device.0 == 0,
            removers: Vec::new(),
            mailbox_ids: Vec::new(),
            appended: CellCounts::default(),
            acked: CellCounts::default(),
        });
        identity.installations.push(device);
        self.history.record(Observation::Joined {
            device,
            is_owed_history: true,
        });
        for blob in app.seen_blobs.iter().map(|blob| &self.blobs[blob.0]) {
            self.history.record(blob.build_reception(device));
        }
        self.installations.push(Installation {
            device_id,
            disk,
            app,
            inspector: None,
            authored_blobs: Vec::new(),
            sent_count: 0,
            sent_count_before_removal: 0,
            removals: BTreeMap::new(),
            is_recovering: false,
            has_repair_timeout: false,
            is_destroyed: false,
        });
        if self.has_copies(device) {
            for copy in self.get_identity(device).installations.clone() {
                self.installations[copy.0].is_recovering = true;
            }
        }
        device
    }

    pub fn record_mailbox(&mut self, device: DeviceHandle, mailbox_id: MailboxId) {
        let device_id = self.get_device_id(device);
        if self.mailbox_owners.insert(mailbox_id, device_id).is_none() {
            self.get_identity_mut(device).mailbox_ids.push(mailbox_id);
        }
    }

    pub fn record_destruction(&mut self, device: DeviceHandle) {
        self.installations[device.0].is_destroyed = true;
    }

    /// Records that confirmed cells were lost or damaged, so that their absence is undetectable.
    pub fn record_cell_loss(&mut self) {
        self.first_intact_blob = self.blobs.len();
        self.has_recent_cell_loss = true;
    }

    pub fn get_device_id(&self, device: DeviceHandle) -> DeviceId {
        self.installations[device.0].device_id
    }

    /// Returns the original installation of `device_id`.
    pub fn get_handle(&self, device_id: DeviceId) -> DeviceHandle {
        self.identities[&device_id].installations[0]
    }

    pub fn get_app(&self, device: DeviceHandle) -> &AppState {
        &self.installations[device.0].app
    }

    pub fn get_blob(&self, blob: BlobId) -> &Blob {
        &self.blobs[blob.0]
    }

    /// Returns every mailbox that `device` has had, oldest first.
    pub fn list_mailbox_ids(&self, device: DeviceHandle) -> &[MailboxId] {
        &self.get_identity(device).mailbox_ids
    }

    pub fn is_destroyed(&self, device: DeviceHandle) -> bool {
        self.installations[device.0].is_destroyed
    }

    pub fn get_newest_copy(&self, device: DeviceHandle) -> DeviceHandle {
        *self
            .get_identity(device)
            .installations
            .last()
            .unwrap_or(&device)
    }

    pub fn is_recovering(&self, device: DeviceHandle) -> bool {
        self.installations[device.0].is_recovering
    }

    /// Returns whether the device ID of `device` has had several installations.
    pub fn has_copies(&self, device: DeviceHandle) -> bool {
        self.get_identity(device).installations.len() > 1
    }

    /// Returns a device that shows the committed state of the disk of `device`.
    pub fn inspect(&mut self, device: DeviceHandle) -> &mut Device<ReadOnlyStorage> {
        let Installation {
            disk, inspector, ..
        } = &mut self.installations[device.0];
        inspector.take_if(|(version, _)| *version != disk.get_version());
        let (_, inspector) = inspector.get_or_insert_with(|| {
            let config = self.inspector_config.clone();
            let inspector = Device::open(disk.open_read_only_storage(), config, Timestamp(0));
            (disk.get_version(), inspector.expect("the disk is intact"))
        });
        inspector
    }

    pub fn list_roster(&mut self, device: DeviceHandle) -> Vec<DeviceId> {
        let status = self.inspect(device).get_status();
        let members = status.expect("the disk is intact").members;
        members.iter().map(|member| member.device_id).collect()
    }

    pub fn holds_blob(&mut self, device: DeviceHandle, blob: BlobId) -> bool {
        self.holds_record(device, self.blobs[blob.0].record_id)
    }

    fn holds_record(&mut self, device: DeviceHandle, record_id: RecordId) -> bool {
        let result = self.inspect(device).holds_record(record_id);
        result.expect("the disk is intact")
    }

    fn find_applied_record(
        &mut self,
        device: DeviceHandle,
        record_id: RecordId,
    ) -> Option<AppliedRecord> {
        let result = self.inspect(device).find_applied_record(record_id);
        result.expect("the disk is intact")
    }

    /// Returns whether `device_id` holds `blob`, has held it, or is not owed it.
    fn is_served(&mut self, device_id: DeviceId, blob: BlobId) -> bool {
        let installations = self.identities[&device_id].installations.clone();
        installations.into_iter().any(|device| {
            self.get_app(device).seen_blobs.contains(&blob)
                || self.is_excused(device, blob)
                || self.holds_blob(device, blob)
        })
    }

    fn iterate_installations(&self) -> impl Iterator<Item = DeviceHandle> + use<> {
        (0..self.installations.len()).map(DeviceHandle)
    }

    fn iterate_blobs(&self) -> impl Iterator<Item = BlobId> + use<> {
        (0..self.blobs.len()).map(BlobId)
    }

    fn get_identity(&self, device: DeviceHandle) -> &Identity {
        &self.identities[&self.get_device_id(device)]
    }

    fn get_identity_mut(&mut self, device: DeviceHandle) -> &mut Identity {
        let device_id = self.get_device_id(device);
        let identity = self.identities.get_mut(&device_id);
        identity.expect("every installation has an identity")
    }
}

impl Blob {
    fn build_reception(&self, recipient: DeviceHandle) -> Observation<DeviceHandle> {
        Observation::Received {
            recipient,
            sender: self.author,
            seq: self.stream_seq,
            digest: self.digest,
        }
    }
}

impl fmt::Debug for DeviceHandle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "device{}", self.0)
    }
}

impl fmt::Debug for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "blob{}", self.0)
    }
}
