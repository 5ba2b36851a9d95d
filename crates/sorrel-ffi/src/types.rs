//! Values that cross the boundary. A `remote` definition exports the Rust client's own type, and
//! stops compiling when that type changes.

use std::collections::HashMap;
use std::fmt::Display;
use std::str::FromStr;
use std::time::SystemTime;

use bytes::Bytes;
use sorrel_client::{
    BlobId, BlobState, Cursor, DeviceId, InboxContent, InboxEntry, LinkCode, LossCause,
    MemberStatus, OwnBlob, RecordId, RefusalReason, RelayUrl, RequestedChange, SendReceipt,
    WaitCause,
};

use crate::error::SorrelError;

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
export_as_string!(RecordId, "id");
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
    /// The blob wakes no device. It is delivered like any other, at each member's next sync.
    #[uniffi(default = false)]
    pub is_silent: bool,
    /// No device prunes the blob, or its sender's later ones, until it is deleted or replaced.
    #[uniffi(default = false)]
    pub is_retained: bool,
    /// Blobs to delete once this one is sent. They wait until they number 256 or total 1 MiB, or for `delete_blobs`.
    #[uniffi(default = [])]
    pub replaces: Vec<RecordId>,
}

impl OutgoingBlob {
    pub(crate) fn into_parts(self) -> (sorrel_client::SendOptions, Bytes) {
        let options = sorrel_client::SendOptions {
            key: self.key,
            is_silent: self.is_silent,
            is_retained: self.is_retained,
            replaces: self.replaces,
        };
        (options, self.data)
    }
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
    /// Every recipient's copy of it, and of all earlier blobs, is confirmed by the relay or acknowledged.
    Sent,
    /// Every member has acknowledged it. It is `Sent` again while a new member has not.
    Delivered,
}

/// The limit at which the relay refused a copy.
#[uniffi::remote(Enum)]
pub enum RefusalReason {
    MailboxQuota,
    RelayFull,
    /// This device's network address has uploaded more than the gateway allows for now.
    AddressLimit,
    /// The relay requires credits, and the credit source has given none.
    NoCredit,
}

/// The result of a send.
#[uniffi::remote(Record)]
pub struct SendReceipt {
    /// Names the blob on every member.
    pub id: RecordId,
    /// This device's ID at the time of the send.
    pub sender: DeviceId,
    pub seq: u64,
    pub state: BlobState,
    /// The key was used before, and nothing new was sent.
    pub is_repeat: bool,
}

/// One entry of the inbox.
#[uniffi::remote(Record)]
pub struct InboxEntry {
    /// Pass it to `read_inbox` to continue after this entry.
    pub cursor: Cursor,
    pub content: InboxContent,
}

/// What an inbox entry says. `seq` counts the blobs of `sender` from 1, and `id` names a blob on every member.
#[uniffi::remote(Enum)]
pub enum InboxContent {
    /// A blob from another device, in its sender's order.
    Blob {
        id: RecordId,
        sender: DeviceId,
        seq: u64,
        data: Bytes,
    },
    /// Blobs that only silent members may have. Each follows as a `Backfill`, or in a `Lost` entry.
    Deferred {
        sender: DeviceId,
        first_seq: u64,
        last_seq: u64,
    },
    /// A blob that was reported as deferred or lost. It may follow later blobs of its sender. With
    /// `may_be_duplicate`, the app may have read it under release 0.1.0.
    Backfill {
        id: RecordId,
        sender: DeviceId,
        seq: u64,
        data: Bytes,
        may_be_duplicate: bool,
    },
    /// A restored sender has repeated the idempotency key and the bytes of the blob `first`.
    Duplicate {
        id: RecordId,
        sender: DeviceId,
        seq: u64,
        data: Bytes,
        first: BlobId,
    },
    /// Blobs that were deleted before the app read their entries. A `Deletion` lists each.
    Erased {
        sender: DeviceId,
        first_seq: u64,
        last_seq: u64,
    },
    /// The app of `sender`, which may be this device, has deleted or replaced the blobs `ids`.
    Deletion {
        sender: DeviceId,
        seq: u64,
        ids: Vec<RecordId>,
        is_replacement: bool,
    },
    /// Blobs that every member has said it lacks.
    Lost {
        sender: DeviceId,
        first_seq: u64,
        last_seq: u64,
    },
    /// An unknown number of blobs is missing, possibly none.
    LostHistory { cause: LossCause },
}

/// Why the device cannot prove that its inbox is complete.
#[uniffi::remote(Enum)]
pub enum LossCause {
    /// A release before 0.4.0 has stored the entry.
    Unrecorded,
    RelayDataLoss,
    /// No member is left that knows the last blob of every sender.
    NoMemberWithHeads,
    /// A sender of lost blobs was restored or cloned.
    ForkedSender,
    /// The directory is a copy, and no member can say what its original has sent or received.
    CopiedDirectory,
    /// Release 0.1.0 has omitted blobs.
    Import,
    /// The group was restored from an archive, whose newest segments may be missing.
    Archive,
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
    pub may_change_roster: bool,
    /// The member of which it is a restored backup or a clone.
    pub previous_id: Option<DeviceId>,
    /// Blobs of any sender that this device has and the member has not received.
    pub unacknowledged_count: u64,
    /// It lacks own blobs from before it joined that did not fit its mailbox, and must request them from a holder.
    pub has_deferred_history: bool,
    /// When this device last read a message from it. Absent for this device, and before the first message.
    pub last_seen: Option<SystemTime>,
}

/// The group, and this device's blobs by state.
#[derive(uniffi::Record)]
pub struct Status {
    pub device_id: DeviceId,
    /// This device included. Empty while it waits to be added.
    pub members: Vec<MemberStatus>,
    pub queued_count: u64,
    pub sent_count: u64,
    pub delivered_count: u64,
    /// Blobs that are known to exist and have not arrived.
    pub missing_count: u64,
    /// Blobs of `Deferred` entries that have neither arrived nor been reported as lost.
    pub deferred_count: u64,
    pub inbox_count: u64,
    pub own_blob_count: u64,
    /// Blobs of any sender that the group could lose with this device.
    pub exclusive_count: u64,
    /// The members whose answer about the missing blobs is outstanding.
    pub silent_members: Vec<DeviceId>,
    /// Set while the device does not know which blobs exist.
    pub wait_cause: Option<WaitCause>,
    /// Roster changes that are made or rejected at the next connection.
    pub pending_change_count: u64,
    /// The last entry that was pruned, if any. It is the oldest valid cursor.
    pub pruned_cursor: Option<Cursor>,
    /// Those of them that `members` does not show yet, in order.
    pub queued_changes: Vec<RequestedChange>,
}

/// Why a device waits for its silent members.
#[uniffi::remote(Enum)]
pub enum WaitCause {
    /// No member has told this new or restored device of the group's history.
    History,
    /// The relay has lost data. No blob becomes sent meanwhile.
    RelayDataLoss,
    /// The directory is from release 0.1.0, and no member has confirmed that it is current.
    Upgrade,
    /// The device has discarded parts of one sender's blobs, which exceeded its limit.
    DiscardedFragments,
    /// The directory is a copy, and its group has no room for it beside its original.
    FullGroup,
}

/// A roster change that the app has requested. A departure names this device.
#[uniffi::remote(Record)]
pub struct RequestedChange {
    pub device_id: DeviceId,
    pub is_addition: bool,
    pub is_forced: bool,
}

/// A roster change that was not made.
#[derive(uniffi::Record)]
pub struct RejectedChange {
    pub change: RequestedChange,
    pub rejection: String,
}

impl From<sorrel_client::RejectedChange> for RejectedChange {
    fn from(rejected: sorrel_client::RejectedChange) -> Self {
        Self {
            change: rejected.change,
            rejection: rejected.rejection.to_string(),
        }
    }
}

impl From<sorrel_client::Status> for Status {
    fn from(status: sorrel_client::Status) -> Self {
        Self {
            device_id: status.device_id,
            members: status.members,
            queued_count: status.queued_count,
            sent_count: status.sent_count,
            delivered_count: status.delivered_count,
            missing_count: status.missing_count,
            deferred_count: status.deferred_count,
            inbox_count: status.inbox_count,
            pruned_cursor: status.pruned_cursor,
            own_blob_count: status.own_blob_count,
            exclusive_count: status.exclusive_count,
            silent_members: status.silent_members,
            wait_cause: status.wait_cause,
            pending_change_count: status.pending_change_count as u64,
            queued_changes: status.queued_changes,
        }
    }
}

/// Names a blob that this device sent.
#[uniffi::remote(Record)]
pub struct BlobId {
    pub sender: DeviceId,
    pub seq: u64,
}

/// A blob that this device sent.
#[uniffi::remote(Record)]
pub struct OwnBlob {
    pub id: RecordId,
    pub sender: DeviceId,
    pub seq: u64,
    pub data: Bytes,
}
