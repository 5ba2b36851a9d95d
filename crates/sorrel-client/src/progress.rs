//! A snapshot of how far a client has synced.

use sorrel_sync::{Counters, Event};

use crate::{ClientError, ConnectError, ConnectionError, ConnectionState};

/// The latest state of a client, for progress displays. It is replaced after every commit.
#[derive(Debug, Clone, Default)]
#[non_exhaustive]
pub struct Progress {
    /// The connection to the gateway.
    pub connection: ConnectionState,
    /// What this connection has learned about the group.
    pub phase: SyncPhase,
    /// The device created its group or has received its add record.
    pub is_added: bool,
    /// [`Event::Restored`] was reported since the client was opened.
    pub is_restored: bool,
    /// The mailbox is drained and nothing is left to upload, except refused copies and delayed
    /// acknowledgments.
    pub is_idle: bool,
    /// Traffic since the client was opened.
    pub counters: Counters,
    /// Rises about once a second while a slow link makes progress that `counters` does not show yet:
    /// within the first handshake, or within a message.
    pub transfer_progress_count: u64,
    /// Why a commit failed, until the client has caught up again. It retries by itself.
    pub storage_error: Option<ClientError>,
    /// The highest `seq` that became sent since the client was opened, or zero.
    pub last_sent_seq: u64,
    /// The highest `seq` that became delivered since the client was opened, or zero.
    pub last_delivered_seq: u64,
}

/// How complete the inbox is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum SyncPhase {
    /// Not known yet: the device is disconnected, draining its mailbox, or waiting to be added.
    #[default]
    Pending,
    /// The mailbox is drained, and known blobs must come from a peer.
    Waiting {
        /// Number of those blobs.
        missing_count: u64,
    },
    /// The mailbox is drained and no gap is known.
    Synced {
        /// Size of the group, this device included.
        member_count: usize,
    },
    /// The device was removed from its group.
    Removed,
}

impl Progress {
    /// Returns why the relay rejects this device, if retrying cannot help:
    /// [`ClientError::Unauthorized`] or [`ClientError::UpgradeRequired`].
    pub fn get_rejection(&self) -> Option<ClientError> {
        match self.connection.get_error()? {
            ConnectionError::Connect(ConnectError::Unauthorized) => Some(ClientError::Unauthorized),
            &ConnectionError::Connect(ConnectError::UnsupportedVersion { gateway_version }) => {
                Some(ClientError::UpgradeRequired { gateway_version })
            }
            _ => None,
        }
    }

    /// Returns the number of cells received since the client was opened.
    pub fn count_received_cells(&self) -> u64 {
        self.counters.data_cells_received + self.counters.control_cells_received
    }

    pub(crate) fn apply_event(&mut self, event: &Event) {
        match *event {
            Event::Sent { seq, .. } => self.last_sent_seq = self.last_sent_seq.max(seq),
            Event::Delivered { seq, .. } => {
                self.last_delivered_seq = self.last_delivered_seq.max(seq);
            }
            Event::Waiting { missing } => {
                self.phase = SyncPhase::Waiting {
                    missing_count: missing,
                };
            }
            Event::Synced { members } => {
                self.phase = SyncPhase::Synced {
                    member_count: members,
                };
            }
            Event::Restored => self.is_restored = true,
            Event::Removed => self.phase = SyncPhase::Removed,
            _ => {}
        }
    }

    pub(crate) fn set_connection(&mut self, connection: ConnectionState) {
        if !matches!(connection, ConnectionState::Connected) && self.phase != SyncPhase::Removed {
            self.phase = SyncPhase::Pending;
        }
        self.connection = connection;
    }
}
