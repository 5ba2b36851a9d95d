//! The error type of [`Client`](crate::Client).

mod kind;

use std::sync::Arc;
use std::time::Duration;

use sorrel_net::device::ConnectError;
use sorrel_sync::{DeviceError, DeviceId, Rejection, StorageError};
use sorrel_wire::mailbox::RefusalReason;
use sorrel_wire::notifier::PushRejection;

pub use self::kind::ErrorKind;
use crate::{ConnectionState, OpenError};

/// Why a call failed. A failed call changed nothing, unless its variant says otherwise. After an I/O
/// error during the commit, SQLite may still recover that commit, so repeat a send with its key.
///
/// Causes are shared because one failed commit fails every call of its group.
#[derive(Debug, Clone, thiserror::Error)]
#[non_exhaustive]
pub enum ClientError {
    /// The directory could not be created or opened.
    #[error(transparent)]
    Open(Arc<OpenError>),

    /// The device rejected the call, or its storage failed.
    #[error(transparent)]
    Device(Arc<DeviceError>),

    /// The relay has no room for one recipient's copy. The blob stays in the outbox, and the
    /// client retries it by itself.
    #[error("the relay refused the copy for recipient={recipient}: {reason}")]
    Refused {
        /// The device whose mailbox refused.
        recipient: DeviceId,
        /// The limit that was reached.
        reason: RefusalReason,
    },

    /// An upload needs a blob that is too large for this low-memory client. It stays pending for a
    /// client without that limit.
    #[error("a blob exceeds this client's memory limit; sync without the low-memory option")]
    LowMemory,

    /// A roster change was not made.
    #[error(transparent)]
    Rejected(Rejection),

    /// A roster change has finished, but so many later ones have too that its result is gone.
    #[error("the roster change has finished with an unknown result; check the members")]
    ChangeResultExpired,

    /// The relay has lost confirmed writes, and the members disagree on the group.
    #[error("the relay has lost a roster change and the group is split; link the devices again")]
    Forked,

    /// The limit of [`Client::with_time_limit`](crate::Client::with_time_limit) passed. What the call
    /// waited for can still happen.
    #[error("timeout after time_limit={time_limit:?}: {}", describe_delay(.connection))]
    TimedOut {
        /// The limit.
        time_limit: Duration,
        /// The connection at that time, with the reason if there was none.
        connection: ConnectionState,
    },

    /// The relay has revoked the access token. The device needs a new URL.
    #[error("{}", ConnectError::Unauthorized)]
    Unauthorized,

    /// The relay speaks another protocol version. The message names the side that is older.
    #[error("{}", ConnectError::UnsupportedVersion { gateway_version: *.gateway_version })]
    UpgradeRequired {
        /// The relay's version.
        gateway_version: u8,
    },

    /// This device has sent no blob with that sequence number.
    #[error("this device has no blob with seq={seq}")]
    UnknownBlob {
        /// The sequence number.
        seq: u64,
    },

    /// A segment of an archive cannot be read, is damaged, or has another key.
    #[error("cannot restore the segment name={name:?}: {cause}")]
    UnreadableSegment {
        /// Its name in the [`Archive`](crate::Archive).
        name: String,
        /// A description of the failure.
        cause: String,
    },

    /// The notifier has not accepted a push endpoint. An earlier one stays in use.
    #[error(transparent)]
    PushRejected(PushRejection),

    /// A replacement relay URL names another relay.
    #[error(
        "the URL belongs to another relay, or predates a rotation: the pinned root key has not signed its keys"
    )]
    RelayKeyMismatch,

    /// The client's thread or runtime could not be started.
    #[error("cannot start the client: {0}")]
    Startup(Arc<std::io::Error>),

    /// The client was closed. A call that was in progress may have been committed.
    #[error("the client is closed")]
    Closed,
}

impl ClientError {
    /// Returns whether the same call can succeed later without a change to its arguments: after
    /// disk space is freed, a lock is released, the device is added, a leave is rejected, a mailbox
    /// has room or a peer has synced.
    pub fn is_retryable(&self) -> bool {
        let is_transient = |error: &StorageError| !matches!(error, StorageError::Corrupt(_));
        match self {
            Self::Open(error) => match &**error {
                OpenError::Storage(error) => is_transient(error),
                _ => false,
            },
            Self::Device(error) => match &**error {
                DeviceError::Storage(error) => is_transient(error),
                DeviceError::NotInGroup | DeviceError::LeavePending => true,
                _ => false,
            },
            Self::Rejected(rejection) => matches!(
                rejection,
                Rejection::MissingBlobs { .. } | Rejection::ExclusiveBlobs { .. }
            ),
            Self::ChangeResultExpired
            | Self::Refused { .. }
            | Self::LowMemory
            | Self::TimedOut { .. }
            | Self::Startup(_) => true,
            Self::Unauthorized
            | Self::Forked
            | Self::UpgradeRequired { .. }
            | Self::UnknownBlob { .. }
            | Self::PushRejected(_)
            | Self::RelayKeyMismatch
            | Self::UnreadableSegment { .. }
            | Self::Closed => false,
        }
    }

    /// Returns whether the device's disk is full, or its database has reached its size limit.
    pub fn is_storage_full(&self) -> bool {
        match self {
            Self::Open(error) => matches!(**error, OpenError::Storage(StorageError::Full)),
            Self::Device(error) => matches!(**error, DeviceError::Storage(StorageError::Full)),
            _ => false,
        }
    }

    /// Returns the cause, if the device reported one.
    pub fn get_device_error(&self) -> Option<&DeviceError> {
        match self {
            Self::Device(error) => Some(error),
            _ => None,
        }
    }
}

fn describe_delay(connection: &ConnectionState) -> String {
    match (connection, connection.get_error()) {
        (_, Some(error)) => error.to_string(),
        (ConnectionState::Offline, _) => "the client is offline".into(),
        (ConnectionState::Connecting { .. }, _) => "no gateway has answered".into(),
        (ConnectionState::Connected, _) => "the relay or a member has not answered".into(),
    }
}

impl From<OpenError> for ClientError {
    fn from(error: OpenError) -> Self {
        Self::Open(Arc::new(error))
    }
}

impl From<DeviceError> for ClientError {
    fn from(error: DeviceError) -> Self {
        Self::Device(Arc::new(error))
    }
}

impl From<StorageError> for ClientError {
    fn from(error: StorageError) -> Self {
        DeviceError::Storage(error).into()
    }
}
