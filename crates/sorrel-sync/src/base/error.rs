//! Errors of a [`Device`](crate::Device).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_wire::channel::ChannelError;
use sorrel_wire::notifier::MAX_ENDPOINT_BYTES;

use crate::base::database::FORMAT_VERSION;
use crate::base::identity::{DeviceId, MAX_NAME_BYTES};
use crate::base::limits::MAX_GROUP_DEVICES;
use crate::base::limits::MAX_KEY_BYTES;
use crate::base::record::{MAX_BLOB_BYTES, RecordId};
use crate::base::storage::StorageError;
use crate::base::timing::{MAX_RELEASE_AFTER, MIN_RELEASE_AFTER};

/// Why an operation failed. Apart from [`Self::Storage`] and [`Self::NotRemoved`], it changed nothing.
#[derive(Debug, thiserror::Error)]
pub enum DeviceError {
    /// Every operation since the last commit is undone, and the connection must be dropped. The
    /// device stays usable.
    #[error(transparent)]
    Storage(#[from] StorageError),

    /// An export or a restore has failed.
    #[error(transparent)]
    Archive(#[from] ArchiveError),

    /// The storage already holds a device.
    #[error("the storage already holds a device")]
    AlreadyInitialized,

    /// The storage holds no device.
    #[error("the storage holds no device")]
    NotInitialized,

    /// A newer release wrote the storage.
    #[error("device format version={version} is not supported; expected version={FORMAT_VERSION}")]
    UnsupportedVersion {
        /// The stored version.
        version: u32,
    },

    /// The device name is too long.
    #[error("name_bytes={name_bytes} exceeds max_name_bytes={MAX_NAME_BYTES}")]
    NameTooLong {
        /// Its length.
        name_bytes: usize,
    },

    /// `release_after` is out of range.
    #[error(
        "release_after={release_after:?} must be between {MIN_RELEASE_AFTER:?} and {MAX_RELEASE_AFTER:?}"
    )]
    InvalidReleaseAfter {
        /// The given value.
        release_after: Duration,
    },

    /// No member has added this device yet, or the addition has not arrived. Retry after a sync.
    #[error("this device is not in a group yet; add its link code on a member and sync")]
    NotInGroup,

    /// This device was removed from its group. Its inbox stays readable.
    #[error("this device was removed from its group")]
    Removed,

    /// The relay may have stored this device's unforced leave, whose check covers no later blob. After a
    /// sync the device has either left, or can send again.
    #[error("this device is leaving its group and queues no blob; sync to learn the result")]
    LeavePending,

    /// The blob took no sequence number.
    #[error("blob_bytes={blob_bytes} exceeds max_blob_bytes={MAX_BLOB_BYTES}")]
    BlobTooLarge {
        /// Its length.
        blob_bytes: usize,
    },

    /// Only a blob that has had an inbox entry, or was sent from this storage, can be deleted or replaced.
    #[error("this device has no blob with id={id}")]
    UnknownRecord {
        /// The given ID.
        id: RecordId,
    },

    /// Delete it on its sender, or on a member that may change the roster.
    #[error(
        "the blob with id={id} is another device's, and this device was added without the right to change the roster"
    )]
    ForeignRecord {
        /// The given ID.
        id: RecordId,
    },

    /// The idempotency key is too long.
    #[error("key_bytes={key_bytes} exceeds max_key_bytes={MAX_KEY_BYTES}")]
    KeyTooLong {
        /// Its length.
        key_bytes: usize,
    },

    /// The URL, token or keys of a push endpoint are too long.
    #[error(
        "the push endpoint exceeds max_endpoint_bytes={MAX_ENDPOINT_BYTES}, or its keys are too long"
    )]
    PushEndpointTooLong,

    /// The device could never be reached. Link it again, with this device's relay URL.
    #[error(
        "the link code is for another relay; link the device again with this group's relay URL"
    )]
    OtherRelay,

    /// Remove a device first.
    #[error("the group already has max_group_devices={MAX_GROUP_DEVICES}; remove a device first")]
    GroupFull,

    /// This copy has not joined its group, so it can neither check nor make another change.
    #[error(
        "this directory is a copy, and its group already has max_group_devices={MAX_GROUP_DEVICES}; remove a \
         device on another member, or if the original is gone, remove device_id={original_id} by force"
    )]
    CopyInFullGroup {
        /// The member of which it is a copy.
        original_id: DeviceId,
    },

    /// Make the change on another member.
    #[error("this device was added without the right to change the roster; use another member")]
    NotPermitted,

    /// The result of a forced removal of a silent member, on a device that may not change the roster. The
    /// device has stopped waiting for that member, and reports the blobs that only it holds as lost.
    #[error(
        "this device may not change the roster, so device_id={device_id} stays a member; this device no longer waits for it"
    )]
    NotRemoved {
        /// The member.
        device_id: DeviceId,
    },

    /// The device was never a member.
    #[error("device_id={device_id} is not a member of this group")]
    UnknownDevice {
        /// The given ID.
        device_id: DeviceId,
    },

    /// A removed device cannot return. Link it again as a new device.
    #[error("device_id={device_id} was removed; link it again from an empty directory")]
    DeviceWasRemoved {
        /// Its ID.
        device_id: DeviceId,
    },

    /// Leave the group instead.
    #[error("a device cannot remove itself; let it leave, or remove it from another member")]
    SelfRemoval,

    /// The cursor is from another device, is newer than a restored backup, or precedes entries that
    /// are pruned. Read the inbox from the start and skip the blobs that are already known.
    #[error(
        "the cursor is from another device, entries after it are pruned, or this device was \
         restored from an older backup"
    )]
    UnknownCursor,
}

/// Why a roster change was not made.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// The device to remove may be the only holder of blobs that this one lacks.
    #[error("{}", describe_missing_blobs(*.missing_count))]
    MissingBlobs {
        /// The number of those blobs, or 0 if no member has said yet which blobs exist.
        missing_count: u64,
        /// The members that may have them and have not answered.
        silent_members: Vec<DeviceId>,
    },

    /// Only the device that is to leave, or be removed, is known to keep some blobs.
    #[error(
        "only this device, or the one to remove, is known to keep blob_count={blob_count} blobs; let the other members sync with it first, or force the change"
    )]
    ExclusiveBlobs {
        /// The number of those blobs.
        blob_count: u64,
    },

    /// A link code works once.
    #[error("the link code was used before; link the device again from an empty directory")]
    LinkCodeUsed,

    /// Remove a device first.
    #[error("the group already has max_group_devices={MAX_GROUP_DEVICES}; remove a device first")]
    GroupFull,

    /// A removed device cannot return.
    #[error("the device was removed; link it again from an empty directory")]
    DeviceWasRemoved,

    /// A group keeps at least one member.
    #[error("the last member cannot leave its group; delete its directory instead")]
    LastMember,

    /// This storage, or another one with the same request, has turned out to be a backup or a clone.
    #[error(
        "this device or a copy of it has continued under a new ID since the request; repeat the request"
    )]
    Restored,

    /// Another member has removed this device.
    #[error("this device was removed from its group")]
    Removed,

    /// An addition cannot change the right of a member.
    #[error(
        "the device is already a member, and its right to change the roster differs from the requested one; remove it, and link it again from an empty directory"
    )]
    RightMismatch,
}

fn describe_missing_blobs(missing_count: u64) -> String {
    let cause = match missing_count {
        0 => "no member has told this device yet which blobs exist".to_owned(),
        _ => format!("this device lacks missing_count={missing_count} blobs"),
    };
    format!("{cause}; sync with the other members first, or force the removal")
}

/// Why the driver must drop the connection. It then reconnects as after any other disconnection.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CloseReason {
    /// The gateway stopped answering.
    #[error("the gateway did not answer in time")]
    Timeout,

    /// The gateway's relay key is not signed by the pinned key.
    #[error("the relay key is not signed by the key in the relay URL")]
    InvalidRelayKey,

    /// The nodes lack the newest key that any gateway has sent: they have retired it, or were rebuilt
    /// from a backup that precedes it.
    #[error("the relay does not accept the newest relay key that this device has seen")]
    StaleRelayKey,

    /// A frame does not decode or authenticate.
    #[error("invalid frame from the gateway: {0}")]
    InvalidFrame(#[from] ChannelError),

    /// The relay pushed more cells than it had credit for.
    #[error("the relay exceeded its credit")]
    CreditExceeded,

    /// Cells that the connection delivered were not stored, so they must be delivered again.
    #[error("device storage failed")]
    StorageFailed,
}

/// Why an archive cannot be written or restored. Retrying with the same input does not help.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    /// The checksum of a key's text does not match.
    #[error("the recovery key or archive key is incomplete or has a typing error")]
    MalformedKey,

    /// An archive key was given where the recovery key is needed.
    #[error("this is an archive key, which only writes; a restore needs the recovery key")]
    WriteOnlyKey,

    /// A segment fails authentication.
    #[error("the segment is damaged, or belongs to another recovery key")]
    UnreadableSegment,

    /// A segment begins with an unknown version.
    #[error(
        "segment version={version} is not supported, or the segment is damaged; expected version=1"
    )]
    SegmentVersion {
        /// The segment's first byte.
        version: u8,
    },

    /// A cursor fails authentication.
    #[error("the archive's cursor is damaged, or belongs to another key")]
    UnreadableCursor,

    /// A later segment continues one that the archive lacks.
    #[error("the archive lacks the segment name={name}")]
    MissingSegment {
        /// Its name at the export.
        name: String,
    },

    /// The archive is empty.
    #[error("the archive has no segment")]
    NoSegment,

    /// The storage has a part of an archive.
    #[error(
        "the restore of an archive into this directory was interrupted; delete the directory and restore again"
    )]
    UnfinishedRestore,
}
