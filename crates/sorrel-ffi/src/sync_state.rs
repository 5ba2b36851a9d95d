//! The state of the connection and of the sync.

use sorrel_client::DeviceId;

use crate::error::ErrorKind;
use crate::push::PushState;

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
    /// Every blob has an inbox entry, and the outbox is uploaded except for refused copies.
    Synced,
    /// Blobs must still come from one of `silent_members`. A later call continues. Without any, a
    /// client with `is_low_memory` has left a large blob, received or to be uploaded, to the app.
    Waiting {
        missing_count: u64,
        silent_members: Vec<DeviceId>,
    },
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
            Source::Waiting {
                missing_count,
                silent_members,
            } => Self::Waiting {
                missing_count,
                silent_members,
            },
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
    /// The device is disconnected or draining its mailbox.
    Pending,
    /// The mailbox is drained, and known blobs must come from a peer.
    Waiting { missing_count: u64 },
    /// Every blob that was sent before the drain has an inbox entry. `deferred_count` blobs from before
    /// this device joined are still deferred.
    Synced {
        member_count: u64,
        deferred_count: u64,
    },
    /// This device was removed from its group.
    Removed,
    /// No member has added this device.
    NotInGroup,
    /// The relay has lost a roster change and the group is split. Link the devices again.
    Forked,
}

impl From<sorrel_client::SyncPhase> for SyncPhase {
    fn from(phase: sorrel_client::SyncPhase) -> Self {
        use sorrel_client::SyncPhase as Source;
        match phase {
            Source::Pending => Self::Pending,
            Source::NotInGroup => Self::NotInGroup,
            Source::Forked => Self::Forked,
            Source::Waiting { missing_count } => Self::Waiting { missing_count },
            Source::Synced {
                member_count,
                deferred_count,
            } => Self::Synced {
                member_count: member_count as u64,
                deferred_count,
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
    /// The mailbox is drained and nothing is left to upload, except refused copies and deferred uploads.
    pub is_idle: bool,
    pub uploaded_bytes: u64,
    pub downloaded_bytes: u64,
    /// Why a commit failed, until the client has caught up again. It retries by itself.
    pub storage_error: Option<String>,
    /// Why the last call of the credit source gave no token.
    pub credit_error: Option<String>,
    /// The highest `seq` that became sent, or zero.
    pub last_sent_seq: u64,
    /// The highest `seq` that became delivered, or zero.
    pub last_delivered_seq: u64,
    /// `Unauthorized` or `UpgradeRequired`, while the relay rejects this device.
    pub rejection: Option<ErrorKind>,
    /// With `is_restored`, the ID that this device had.
    pub previous_id: Option<DeviceId>,
    pub push_state: PushState,
    /// Uploads wait for a client without `is_low_memory`.
    pub has_deferred_uploads: bool,
}

impl From<sorrel_client::Progress> for Progress {
    fn from(progress: sorrel_client::Progress) -> Self {
        Self {
            rejection: progress.get_rejection().map(|error| error.get_kind()),
            connection: progress.connection.into(),
            phase: progress.phase.into(),
            is_added: progress.is_added,
            is_restored: progress.is_restored,
            previous_id: progress.previous_id,
            is_idle: progress.is_idle,
            has_deferred_uploads: progress.has_deferred_uploads,
            push_state: progress.push_state.into(),
            uploaded_bytes: progress.counters.uploaded_bytes,
            downloaded_bytes: progress.counters.downloaded_bytes,
            storage_error: progress.storage_error.map(|error| error.to_string()),
            credit_error: progress.credit_error.map(|error| error.to_string()),
            last_sent_seq: progress.last_sent_seq,
            last_delivered_seq: progress.last_delivered_seq,
        }
    }
}
