//! Mailbox operations: the payloads of a sealed channel. All are batched and idempotent.

use serde::{Deserialize, Serialize};

use crate::{Cell, CellId, ReadKey, ReleaseKey, WriteKey};

/// Most cells in one append or push.
pub const MAX_BATCH_CELLS: usize = 64;

/// Most release keys in one update, and most cell IDs in one probe or ack.
pub const MAX_BATCH_IDS: usize = 2048;

/// Most credit that a subscription holds, in cells. A node ignores the excess.
pub const MAX_CREDIT_CELLS: u32 = 2048;

/// A request that the write key authorizes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRequest {
    /// Selects the mailbox.
    pub write_key: WriteKey,
    /// What to do in it.
    pub operation: WriteOperation,
}

/// The operation of a [`WriteRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteOperation {
    /// Stores and removes cells. Each replica applies all of it or none, and charges the net
    /// growth against its limits, so an update that frees as much as it stores is never refused.
    Update {
        /// Cells to store. One that is already stored or has a tombstone counts as stored.
        append: Vec<Cell>,
        /// Keys of cells to remove. A key that matches no cell succeeds too.
        release: Vec<ReleaseKey>,
    },
    /// Asks for the state of cells.
    Probe {
        /// The cells.
        cell_ids: Vec<CellId>,
    },
}

/// The answer to a [`WriteRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteResponse {
    /// The update is durable on a majority of the replicas.
    Confirmed {
        /// The mailbox holds more than three quarters of its quota, or a replica is above its disk
        /// watermark: writers should release what they can.
        is_under_pressure: bool,
    },
    /// The update is not confirmed because of a limit. A minority may have applied it.
    Refused(RefusalReason),
    /// The state of each probed cell, in request order.
    Probed(Vec<CellState>),
}

/// The limit that refused an update. Retry after the mailbox or the relay has freed space.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// The mailbox would exceed its quota.
    #[error("mailbox_quota")]
    MailboxQuota,
    /// A replica is above its disk watermark.
    #[error("relay_full")]
    RelayFull,
}

/// What the relay knows about one cell.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CellState {
    /// Durable on a majority of the replicas, and no answering replica has a tombstone.
    Stored,
    /// A replica has a tombstone: the cell was acked or released.
    Removed,
    /// Neither. The cell may be on a minority of the replicas.
    Unknown,
}

/// Opens a subscription, which pushes each cell of the mailbox once, in any order.
///
/// A mailbox may have several subscriptions; each receives every cell until one acks it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscribeRequest {
    /// Selects the mailbox.
    pub read_key: ReadKey,
    /// Number of cells that the node may push before it receives more credit.
    pub credit_cells: u32,
}

/// Cells that a node pushes on a subscription.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Push {
    /// Each uses one credit.
    pub cells: Vec<Cell>,
    /// Set once per subscription: every cell that was confirmed before it opened, and is not
    /// removed, has now been pushed.
    pub is_caught_up: bool,
}

/// Removes cells that the owner has committed locally, and grants credit. It has no response: a
/// lost ack causes only a redelivery.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// Cells to remove.
    pub cell_ids: Vec<CellId>,
    /// Added to the subscription's credit.
    pub credit_cells: u32,
}

impl WriteOperation {
    /// Returns whether the batch sizes are within [`MAX_BATCH_CELLS`] and [`MAX_BATCH_IDS`].
    pub fn is_within_limits(&self) -> bool {
        match self {
            Self::Update { append, release } => {
                append.len() <= MAX_BATCH_CELLS && release.len() <= MAX_BATCH_IDS
            }
            Self::Probe { cell_ids } => cell_ids.len() <= MAX_BATCH_IDS,
        }
    }
}
