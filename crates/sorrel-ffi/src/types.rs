//! Values that cross the boundary. A `remote` definition exports the Rust client's own type.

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

sorrel_sync::define_blob_id!(uniffi::remote(Record));
sorrel_sync::define_blob_state!(uniffi::remote(Enum));
sorrel_sync::define_inbox_content!(uniffi::remote(Enum));
sorrel_sync::define_inbox_entry!(uniffi::remote(Record));
sorrel_sync::define_loss_cause!(uniffi::remote(Enum));
sorrel_sync::define_member_status!(uniffi::remote(Record));
sorrel_sync::define_own_blob!(uniffi::remote(Record));
sorrel_sync::define_requested_change!(uniffi::remote(Record));
sorrel_sync::define_send_receipt!(uniffi::remote(Record));
sorrel_sync::define_wait_cause!(uniffi::remote(Enum));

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
