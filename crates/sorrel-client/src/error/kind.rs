//! The causes of errors, as a flat list.

use sorrel_sync::{DeviceError, Rejection, StorageError};

use super::ClientError;
use crate::OpenError;

/// The cause of an error.
#[macro_rules_attribute::macro_rules_derive(sorrel_sync::export_definition!)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ErrorKind {
    /// A URL, link code, ID, cursor, name, key or duration is malformed or out of range.
    InvalidArgument,
    /// The directory already holds a device.
    DeviceExists,
    /// The directory holds no device.
    DeviceNotFound,
    /// The storage key is wrong, missing, or given for an unencrypted device.
    WrongStorageKey,
    /// A newer release wrote the directory.
    UnsupportedVersion,
    /// The disk is full, or the database has reached `max_database_bytes`.
    StorageFull,
    /// The database is damaged.
    StorageCorrupt,
    /// The directory or database is inaccessible, locked or failing.
    StorageFailed,
    /// No member has added this device yet.
    NotInGroup,
    /// This device was removed from its group.
    Removed,
    /// The group is full, the device to add was removed, or this device cannot make the change.
    MembershipRejected,
    /// The device ID is not a member's.
    UnknownDevice,
    /// This device has no blob with that sequence number or ID.
    UnknownBlob,
    /// The cursor is from another device, is newer than the restored backup, or precedes pruned entries.
    UnknownCursor,
    /// The blob exceeds 16 MiB.
    BlobTooLarge,
    /// The relay has no room for a recipient's copy. The blob stays in the outbox.
    Refused,
    /// The replacement URL names another relay.
    RelayKeyMismatch,
    /// The event stream's reader fell behind. Subscribe again.
    Overflowed,
    /// The client was shut down.
    Closed,
    /// A key, a segment or a cursor of an archive is wrong, damaged or missing.
    InvalidArchive,
    /// Any other cause. The message describes it.
    Other,
    /// The call's `time_limit` passed. What it waited for can still happen.
    TimedOut,
    /// The relay has revoked the access token. The device needs a new URL.
    Unauthorized,
    /// The relay speaks another protocol version. The message names the side that is older.
    UpgradeRequired,
    /// A removal needs `force`, because this device lacks blobs.
    MissingBlobs,
    /// Leaving or a removal needs `force`, because only the departing device keeps some blobs.
    ExclusiveBlobs,
    /// The link code has added its device to another group, or this device has joined one.
    LinkCodeUsed,
    /// This device was added without the right to change the roster.
    NotPermitted,
    /// The relay has lost a roster change and the group is split. Link the devices again.
    Forked,
    /// The notifier has not accepted the push endpoint, or the relay has none.
    PushRejected,
    /// An upload needs a blob that is too large for `is_low_memory`. It stays pending for the app.
    LowMemory,
    /// This device may have left its group, so the blob was not queued. Sync to learn the result.
    LeavePending,
}

impl ClientError {
    /// Returns the cause, as the bindings name it.
    pub fn get_kind(&self) -> ErrorKind {
        match self {
            ClientError::Open(error) => classify_open_error(error),
            ClientError::Device(error) => classify_device_error(error),
            ClientError::Refused { .. } => ErrorKind::Refused,
            ClientError::UnknownBlob { .. } => ErrorKind::UnknownBlob,
            ClientError::RelayKeyMismatch => ErrorKind::RelayKeyMismatch,
            ClientError::TimedOut { .. } => ErrorKind::TimedOut,
            ClientError::Unauthorized => ErrorKind::Unauthorized,
            ClientError::UpgradeRequired { .. } => ErrorKind::UpgradeRequired,
            ClientError::Rejected(rejection) => classify_rejection(rejection),
            ClientError::UnreadableSegment { .. } => ErrorKind::InvalidArchive,
            ClientError::Forked => ErrorKind::Forked,
            ClientError::PushRejected(_) => ErrorKind::PushRejected,
            ClientError::LowMemory => ErrorKind::LowMemory,
            ClientError::Closed => ErrorKind::Closed,
            ClientError::ChangeResultExpired | ClientError::Startup(_) => ErrorKind::Other,
        }
    }
}

fn classify_rejection(rejection: &Rejection) -> ErrorKind {
    match rejection {
        Rejection::MissingBlobs { .. } => ErrorKind::MissingBlobs,
        Rejection::ExclusiveBlobs { .. } => ErrorKind::ExclusiveBlobs,
        Rejection::LinkCodeUsed | Rejection::RightMismatch => ErrorKind::LinkCodeUsed,
        Rejection::Removed => ErrorKind::Removed,
        Rejection::GroupFull
        | Rejection::DeviceWasRemoved
        | Rejection::LastMember
        | Rejection::Restored => ErrorKind::MembershipRejected,
    }
}

fn classify_open_error(error: &OpenError) -> ErrorKind {
    match error {
        OpenError::AlreadyExists { .. } => ErrorKind::DeviceExists,
        OpenError::NotFound { .. } => ErrorKind::DeviceNotFound,
        OpenError::UnsupportedSchema { .. } => ErrorKind::UnsupportedVersion,
        OpenError::KeyMissing | OpenError::KeyMismatch | OpenError::KeyUnexpected => {
            ErrorKind::WrongStorageKey
        }
        OpenError::Io { .. } => ErrorKind::StorageFailed,
        OpenError::Storage(error) => classify_storage_error(error),
    }
}

fn classify_device_error(error: &DeviceError) -> ErrorKind {
    match error {
        DeviceError::Storage(error) => classify_storage_error(error),
        DeviceError::Archive(_) => ErrorKind::InvalidArchive,
        DeviceError::AlreadyInitialized => ErrorKind::DeviceExists,
        DeviceError::NotInitialized => ErrorKind::DeviceNotFound,
        DeviceError::UnsupportedVersion { .. } => ErrorKind::UnsupportedVersion,
        DeviceError::NameTooLong { .. }
        | DeviceError::InvalidReleaseAfter { .. }
        | DeviceError::KeyTooLong { .. }
        | DeviceError::PushEndpointTooLong => ErrorKind::InvalidArgument,
        DeviceError::NotInGroup => ErrorKind::NotInGroup,
        DeviceError::Removed => ErrorKind::Removed,
        DeviceError::LeavePending => ErrorKind::LeavePending,
        DeviceError::BlobTooLarge { .. } => ErrorKind::BlobTooLarge,
        DeviceError::GroupFull
        | DeviceError::CopyInFullGroup { .. }
        | DeviceError::OtherRelay
        | DeviceError::DeviceWasRemoved { .. }
        | DeviceError::SelfRemoval => ErrorKind::MembershipRejected,
        DeviceError::UnknownDevice { .. } => ErrorKind::UnknownDevice,
        DeviceError::NotPermitted
        | DeviceError::ForeignRecord { .. }
        | DeviceError::NotRemoved { .. } => ErrorKind::NotPermitted,
        DeviceError::UnknownRecord { .. } => ErrorKind::UnknownBlob,
        DeviceError::UnknownCursor => ErrorKind::UnknownCursor,
    }
}

fn classify_storage_error(error: &StorageError) -> ErrorKind {
    match error {
        StorageError::Full => ErrorKind::StorageFull,
        StorageError::Corrupt(_) => ErrorKind::StorageCorrupt,
        StorageError::Backend(_) => ErrorKind::StorageFailed,
    }
}
