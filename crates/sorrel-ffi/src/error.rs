//! The one error type of the bindings.

use std::fmt::Display;

pub use sorrel_client::ErrorKind;
use sorrel_client::{ClientError, EventStreamError};

/// Why a call failed. The variant says whether to retry, and `kind` names the cause.
// The text is not called `message`, which would conflict with Kotlin's `Throwable.message`.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum SorrelError {
    /// The same call can succeed later.
    #[error("{detail}")]
    Retryable { kind: ErrorKind, detail: String },
    /// The same call will fail again.
    #[error("{detail}")]
    Permanent { kind: ErrorKind, detail: String },
}

/// The cause of an error.
#[uniffi::remote(Enum)]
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
    /// This device has no blob with that sequence number.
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
    /// Any other cause. `detail` describes it.
    Other,
    /// The call's `time_limit` passed. What it waited for can still happen.
    TimedOut,
    /// The relay has revoked the access token. The device needs a new URL.
    Unauthorized,
    /// The relay speaks another protocol version. `detail` names the side that is older.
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

impl SorrelError {
    pub fn from_invalid_argument(parameter: &str, cause: impl Display) -> Self {
        Self::Permanent {
            kind: ErrorKind::InvalidArgument,
            detail: format!("{parameter} is invalid: {cause}"),
        }
    }
}

impl From<ClientError> for SorrelError {
    fn from(error: ClientError) -> Self {
        let (kind, detail) = (error.get_kind(), error.to_string());
        if error.is_retryable() {
            Self::Retryable { kind, detail }
        } else {
            Self::Permanent { kind, detail }
        }
    }
}

impl From<EventStreamError> for SorrelError {
    fn from(error: EventStreamError) -> Self {
        let kind = match error {
            EventStreamError::Overflowed => ErrorKind::Overflowed,
            EventStreamError::Closed => ErrorKind::Closed,
        };
        let detail = error.to_string();
        Self::Permanent { kind, detail }
    }
}
