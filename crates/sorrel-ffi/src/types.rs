//! Values that cross the boundary. A `remote` definition exports the Rust client's own type, and
//! stops compiling when that type changes.

use std::collections::HashMap;
use std::fmt::Display;
use std::str::FromStr;

use bytes::Bytes;
use sorrel_client::{
    BlobState, ClientEvent, Cursor, DeviceId, InboxEntry, LinkCode, MemberStatus, OwnBlob,
    RefusalReason, RelayUrl, SendReceipt, Status,
};

use crate::error::{ErrorKind, SorrelError, classify_client_error};

/// Exports `$type` as its text form, so that apps can store and compare it.
macro_rules! export_as_string {
    ($type:ident, $parameter:literal) => {
        uniffi::custom_type!($type, String, {
            remote,
            lower: |value| value.to_string(),
            try_lift: |text| Ok(parse_argument($parameter, &text)?),
        });
    };
}

export_as_string!(Cursor, "cursor");
export_as_string!(DeviceId, "device_id");
export_as_string!(LinkCode, "link_code");
export_as_string!(RelayUrl, "relay_url");

fn parse_argument<T: FromStr<Err: Display>>(parameter: &str, text: &str) -> Result<T, SorrelError> {
    (text.parse()).map_err(|cause| SorrelError::from_invalid_argument(parameter, cause))
}

/// One blob of a batch.
#[derive(uniffi::Record)]
pub struct OutgoingBlob {
    pub data: Bytes,
    /// The idempotency key.
    #[uniffi(default = None)]
    pub key: Option<String>,
}

/// The results of independent sends.
#[derive(Default, uniffi::Record)]
pub struct SendResults {
    /// Those of the sends that succeeded, in order.
    pub receipts: Vec<SendReceipt>,
    /// By the index of the blob.
    pub errors: HashMap<u32, SorrelError>,
}

/// How far a blob of this device has come.
#[uniffi::remote(Enum)]
pub enum BlobState {
    /// Durable in the outbox.
    Queued,
    /// Every recipient's copy of it, and of all earlier blobs, is confirmed by the relay.
    Sent,
    /// Every recipient has acknowledged it.
    Delivered,
}

/// The limit at which the relay refused a copy.
#[uniffi::remote(Enum)]
pub enum RefusalReason {
    MailboxQuota,
    RelayFull,
}

/// The result of a send.
#[uniffi::remote(Record)]
pub struct SendReceipt {
    pub seq: u64,
    pub state: BlobState,
    /// The key was used before, and nothing new was sent.
    pub is_repeat: bool,
}

/// A blob from another device.
#[uniffi::remote(Record)]
pub struct InboxEntry {
    /// Pass it to `read_inbox` to continue after this entry.
    pub cursor: Cursor,
    pub sender: DeviceId,
    /// Counts that sender's blobs from 1.
    pub seq: u64,
    pub data: Bytes,
}

/// A member, and this device's blobs by their state for that member.
#[uniffi::remote(Record)]
pub struct MemberStatus {
    pub device_id: DeviceId,
    /// It may contain control characters.
    pub name: String,
    pub queued_count: u64,
    pub sent_count: u64,
    pub delivered_count: u64,
    /// Why the relay refused its queued copies or, if it has none, a roster change or acknowledgment.
    pub refusal: Option<RefusalReason>,
}

/// The group, and this device's blobs by state.
#[uniffi::remote(Record)]
pub struct Status {
    pub device_id: DeviceId,
    /// This device included. Empty while it waits to be added.
    pub members: Vec<MemberStatus>,
    pub queued_count: u64,
    pub sent_count: u64,
    pub delivered_count: u64,
    /// Blobs that are known to exist and have not arrived.
    pub missing_count: u64,
    pub inbox_count: u64,
    /// It grows without a send when peers return blobs to a device that was restored.
    pub own_blob_count: u64,
}

/// A blob that this device sent.
#[uniffi::remote(Record)]
pub struct OwnBlob {
    pub seq: u64,
    pub data: Bytes,
}

/// A committed change of the device.
#[derive(uniffi::Enum)]
pub enum Event {
    /// A send on this client was committed, or repeated a key.
    Accepted {
        key: Option<String>,
        receipt: SendReceipt,
    },
    /// A blob of this device became sent.
    Sent { seq: u64, key: Option<String> },
    /// A blob of this device became delivered.
    Delivered { seq: u64, key: Option<String> },
    /// The relay refused one recipient's copy. The client retries it.
    Refused {
        seq: u64,
        key: Option<String>,
        recipient: DeviceId,
        reason: RefusalReason,
    },
    /// The inbox has new entries.
    InboxAdvanced,
    /// The mailbox is drained, and known blobs must come from a peer.
    Waiting { missing_count: u64 },
    /// The mailbox is drained and no gap is known.
    Synced { member_count: u64 },
    /// The directory is a restored backup or a clone, so the inbox may repeat blobs.
    Restored,
    /// This device was removed from its group.
    Removed,
}

impl From<ClientEvent> for Event {
    fn from(event: ClientEvent) -> Self {
        use sorrel_client::Event as Source;
        let event = match event {
            ClientEvent::Accepted { key, receipt } => return Self::Accepted { key, receipt },
            ClientEvent::Device(event) => event,
        };
        match event {
            Source::Sent { seq, key } => Self::Sent { seq, key },
            Source::Delivered { seq, key } => Self::Delivered { seq, key },
            Source::Refused {
                seq,
                key,
                recipient,
                reason,
            } => Self::Refused {
                seq,
                key,
                recipient,
                reason,
            },
            Source::InboxAdvanced => Self::InboxAdvanced,
            Source::Waiting { missing } => Self::Waiting {
                missing_count: missing,
            },
            Source::Synced { members } => Self::Synced {
                member_count: members as u64,
            },
            Source::Restored => Self::Restored,
            Source::Removed => Self::Removed,
        }
    }
}

/// The connection to the relay.
#[derive(uniffi::Enum)]
pub enum ConnectionState {
    Offline,
    /// Connecting, or waiting for the next attempt after `last_error`.
    Connecting {
        last_error: Option<String>,
    },
    Connected,
}

impl From<sorrel_client::ConnectionState> for ConnectionState {
    fn from(state: sorrel_client::ConnectionState) -> Self {
        use sorrel_client::ConnectionState as Source;
        match state {
            Source::Offline => Self::Offline,
            Source::Connecting { last_error } => Self::Connecting {
                last_error: last_error.map(|error| error.to_string()),
            },
            Source::Connected => Self::Connected,
        }
    }
}

/// How far `sync_once` got. Whatever it received is committed in every case.
#[derive(uniffi::Enum)]
pub enum SyncOutcome {
    /// The inbox is complete, and the outbox is uploaded except for refused copies.
    Synced,
    /// Known blobs must still come from a peer. A later call continues.
    Waiting { missing_count: u64 },
    /// No member has added this device.
    NotInGroup,
    /// This device was removed from its group.
    Removed,
    /// The time limit passed first.
    TimedOut { connection: ConnectionState },
}

impl From<sorrel_client::SyncOutcome> for SyncOutcome {
    fn from(outcome: sorrel_client::SyncOutcome) -> Self {
        use sorrel_client::SyncOutcome as Source;
        match outcome {
            Source::Synced => Self::Synced,
            Source::Waiting { missing_count } => Self::Waiting { missing_count },
            Source::NotInGroup => Self::NotInGroup,
            Source::Removed => Self::Removed,
            Source::TimedOut { connection } => Self::TimedOut {
                connection: connection.into(),
            },
        }
    }
}

/// How complete the inbox is.
#[derive(uniffi::Enum)]
pub enum SyncPhase {
    /// The device is disconnected, draining its mailbox, or waiting to be added.
    Pending,
    /// The mailbox is drained, and known blobs must come from a peer.
    Waiting { missing_count: u64 },
    /// The mailbox is drained and no gap is known.
    Synced { member_count: u64 },
    /// This device was removed from its group.
    Removed,
}

impl From<sorrel_client::SyncPhase> for SyncPhase {
    fn from(phase: sorrel_client::SyncPhase) -> Self {
        use sorrel_client::SyncPhase as Source;
        match phase {
            Source::Pending => Self::Pending,
            Source::Waiting { missing_count } => Self::Waiting { missing_count },
            Source::Synced { member_count } => Self::Synced {
                member_count: member_count as u64,
            },
            Source::Removed => Self::Removed,
        }
    }
}

/// The latest state of a client, for progress displays. Counts start when it is opened.
#[derive(uniffi::Record)]
pub struct Progress {
    pub connection: ConnectionState,
    pub phase: SyncPhase,
    /// The device created its group or has been added to one.
    pub is_added: bool,
    /// The directory was found to be a restored backup or a clone.
    pub is_restored: bool,
    /// The mailbox is drained and nothing is left to upload, except refused copies.
    pub is_idle: bool,
    pub uploaded_bytes: u64,
    pub downloaded_bytes: u64,
    /// Why a commit failed, until the client has caught up again. It retries by itself.
    pub storage_error: Option<String>,
    /// The highest `seq` that became sent, or zero.
    pub last_sent_seq: u64,
    /// The highest `seq` that became delivered, or zero.
    pub last_delivered_seq: u64,
    /// `Unauthorized` or `UpgradeRequired`, while the relay rejects this device.
    pub rejection: Option<ErrorKind>,
}

impl From<sorrel_client::Progress> for Progress {
    fn from(progress: sorrel_client::Progress) -> Self {
        Self {
            rejection: progress.get_rejection().as_ref().map(classify_client_error),
            connection: progress.connection.into(),
            phase: progress.phase.into(),
            is_added: progress.is_added,
            is_restored: progress.is_restored,
            is_idle: progress.is_idle,
            uploaded_bytes: progress.counters.uploaded_bytes,
            downloaded_bytes: progress.counters.downloaded_bytes,
            storage_error: progress.storage_error.map(|error| error.to_string()),
            last_sent_seq: progress.last_sent_seq,
            last_delivered_seq: progress.last_delivered_seq,
        }
    }
}
