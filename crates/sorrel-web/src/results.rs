//! The JavaScript form of each of the client's types.

use sorrel_client::{
    BlobId, BlobState, ChangeId, ClientError, ClientEvent, ConnectionState, Cursor, DeviceId,
    ErrorKind, Event, InboxContent, InboxEntry, LinkCode, LossCause, MemberStatus, OwnBlob,
    Progress, PushState, RecordId, RefusalReason, RejectedChange, Rejection, RequestedChange,
    SendReceipt, Status, SyncOutcome, SyncPhase, WaitCause,
};
use wasm_bindgen::JsValue;

use crate::error::CallError;
use crate::values::{
    Name, ToJs, build_object, convert_enum, convert_name, convert_struct, convert_with,
};

convert_with!(Cursor, DeviceId, LinkCode, RecordId, Rejection => |value| value.to_string());
convert_with!(BlobState, ErrorKind, LossCause, RefusalReason, WaitCause => |variant| {
    convert_name(&format!("{variant:?}"))
});
// No call takes the ID of a change, so its event omits it.
convert_with!(ChangeId => |_| JsValue::UNDEFINED);
convert_with!(Result<(), Rejection> => |result| result.clone().err().to_js());
convert_with!(ClientError => |error| CallError::from(error.clone()));

convert_struct!(BlobId { sender, seq });
convert_struct!(SendReceipt {
    id,
    sender,
    seq,
    state,
    is_repeat
});
convert_struct!(OwnBlob {
    id,
    sender,
    seq,
    data
});
convert_struct!(InboxEntry { cursor, content });
convert_struct!(RequestedChange {
    device_id,
    is_addition,
    is_forced
});
convert_struct!(RejectedChange { change, rejection });
convert_struct!(MemberStatus {
    device_id,
    name,
    may_change_roster,
    previous_id,
    queued_count,
    sent_count,
    delivered_count,
    refusal,
    unacknowledged_count,
    has_deferred_history,
    last_seen,
});
convert_struct!(Status {
    device_id,
    members,
    queued_count,
    sent_count,
    delivered_count,
    missing_count,
    deferred_count,
    silent_members,
    wait_cause,
    exclusive_count,
    inbox_count,
    pruned_cursor,
    own_blob_count,
    pending_change_count,
    queued_changes,
});

convert_enum! { InboxContent {
    Blob { id, sender, seq, data },
    Deferred { sender, first_seq, last_seq },
    Erased { sender, first_seq, last_seq },
    Deletion { sender, seq, ids, is_replacement },
    Backfill { id, sender, seq, data, may_be_duplicate },
    Duplicate { id, sender, seq, data, first },
    LateDuplicate { id, sender, seq, first, is_replacement },
    Lost { sender, first_seq, last_seq },
    LostHistory { cause },
}}
convert_enum! { Event {
    Sent { sender, seq, key },
    Delivered { sender, seq, key },
    Refused { sender, seq, key, recipient, reason },
    InboxAdvanced,
    Waiting { missing: missing_count, silent_members },
    Synced { members: member_count, deferred_count },
    Restored { device_id, previous_id },
    Removed,
    MemberAdded { device_id, name, added_by, previous_id },
    MemberRemoved { device_id, name, removed_by },
    ChangeFinished { change_id, result: rejection },
    Forked,
    UpgradeConflict,
}}
convert_enum! { SyncOutcome {
    Synced,
    Waiting { missing_count, silent_members },
    NotInGroup,
    Removed,
    TimedOut { connection },
}}
convert_enum! { SyncPhase {
    Pending,
    NotInGroup,
    Waiting { missing_count },
    Synced { member_count, deferred_count },
    Removed,
    Forked,
}}

convert_with!(ClientEvent => |event| match event {
    ClientEvent::Accepted { key, receipt } => {
        build_object(&[("type", &Name("Accepted")), ("key", key), ("receipt", receipt)])
    }
    ClientEvent::Device(event) => event.to_js(),
});

convert_with!(PushState => |state| match state {
    PushState::Unset => "unset",
    PushState::Pending => "pending",
    PushState::Registered => "registered",
    PushState::Rejected(_) => "rejected",
});

impl ToJs for ConnectionState {
    fn to_js(&self) -> JsValue {
        let name = match self {
            Self::Offline => "Offline",
            Self::Connecting { .. } => "Connecting",
            Self::Connected => "Connected",
        };
        let last_error = self.get_error().map(ToString::to_string);
        build_object(&[("type", &Name(name)), ("last_error", &last_error)])
    }
}

impl ToJs for Progress {
    fn to_js(&self) -> JsValue {
        let credit_error = self.credit_error.as_ref().map(ToString::to_string);
        build_object(&[
            ("device_id", &self.device_id),
            ("connection", &self.connection),
            ("phase", &self.phase),
            ("silent_members", &self.silent_members),
            ("is_added", &self.is_added),
            ("previous_id", &self.previous_id),
            ("is_idle", &self.is_idle),
            ("push_state", &self.push_state),
            ("uploaded_bytes", &self.counters.uploaded_bytes),
            ("downloaded_bytes", &self.counters.downloaded_bytes),
            ("last_sent_seq", &self.last_sent_seq),
            ("last_delivered_seq", &self.last_delivered_seq),
            ("storage_error", &self.storage_error),
            ("credit_error", &credit_error),
            ("rejection", &self.get_rejection()),
        ])
    }
}
