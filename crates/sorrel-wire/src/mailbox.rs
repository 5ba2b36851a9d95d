//! Mailbox operations: the payloads of a sealed channel. All are batched and idempotent.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::loss::LossNotice;
use crate::slot::SlotValue;
use crate::{Cell, CellId, ReadAuthorization, ReaderToken, ReleaseKey, WriteKey};

/// Most cells in one append or push.
pub const MAX_BATCH_CELLS: usize = 64;

/// Most release keys in one update, and most cell IDs in one probe, inspection or ack.
pub const MAX_BATCH_IDS: usize = 2048;

/// Most credit that a subscription holds, in cells. A node ignores the excess.
pub const MAX_CREDIT_CELLS: u32 = 2048;

/// Most tokens that one [`TokenUpdate`] replaces. One that would grow a mailbox's set beyond this
/// count is refused with [`RefusalReason::MailboxQuota`], or dropped with its ack.
pub const MAX_READER_TOKENS: usize = 64;

/// A [reserved write](crate::frame::UpstreamBody::ReservedWrite) may grow its mailbox to twice the
/// quota plus this many cells, however full the relay is.
pub const RESERVED_CELLS: u64 = 256;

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
    /// Seals the mailbox permanently, and is answered with `Sealed` once that is durable on a
    /// majority. Only in a reserved write.
    ///
    /// A sealed replica answers `Sealed` to probes, to `AddToken`, and to updates that append,
    /// duplicates included, and applies nothing of them. Subscriptions, acks, inspections and updates
    /// that only release continue.
    Seal,
    /// Changes the mailbox's tokens as an ack does, and is answered with `Confirmed` or `Sealed`.
    AddToken(TokenUpdate),
    /// Proposes a value for the write-once slot of the write key, and is answered with the value
    /// that the slot has from then on. Only in a reserved write.
    ClaimSlot(SlotValue),
    /// Asks for the value of the slot of the write key.
    ReadSlot,
    /// An update that only appends, and changes the mailbox's *markers* atomically with that. It is
    /// answered with `Marked`, `Refused` or `Sealed`.
    ///
    /// Markers are a second set of tokens, which no subscription reports. With them a writer notices
    /// that another copy of its storage has written. A set that would grow beyond
    /// [`MAX_READER_TOKENS`] stays as it is, and the cells are still stored.
    MarkedAppend {
        /// Cells to store.
        append: Vec<Cell>,
        /// The change of the markers.
        marker: TokenUpdate,
    },
    /// Asks a majority for the markers, and is answered with `Markers`.
    ReadMarkers {
        /// Each replica first seals like `Seal`. Otherwise nothing is stored, and a seal may be
        /// answered with `Sealed`.
        should_seal: bool,
    },
    /// Asks a majority for the state of cells and for the presence of a reader's token, and is answered
    /// with `Inspected`, also by a sealed mailbox.
    ///
    /// Unlike a probe it confirms no upload: repair can copy an unconfirmed cell to a majority after the
    /// owner's final drain.
    Inspect {
        /// The cells.
        cell_ids: Vec<CellId>,
    },
}

/// Adds a token to a mailbox's set, and removes others.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenUpdate {
    /// The new token.
    pub token: ReaderToken,
    /// At most [`MAX_READER_TOKENS`]. No replica removes them without having `token`, or a token
    /// that has replaced it. Repair restores them if a replica has missed this update, and every
    /// subscription then reports them.
    pub replaced: SmallVec<[ReaderToken; 1]>,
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
    /// The mailbox is sealed: on a majority in answer to `Seal`, otherwise on at least one replica.
    /// A replica that lacked the seal may have applied the request.
    Sealed,
    /// The slot's value, which every later answer repeats. `None` answers only `ReadSlot`, and means
    /// that no answer before the request was sent had a value.
    Slot(Option<SlotValue>),
    /// `Confirmed`, for a `MarkedAppend`.
    Marked {
        /// As in `Confirmed`.
        is_under_pressure: bool,
        /// The markers of the voting replicas, apart from the request's own. Usually there are none.
        markers: Vec<ReaderToken>,
    },
    /// The markers of a majority. They include that of every `MarkedAppend` that was confirmed before
    /// the request or, with `should_seal`, is ever confirmed, or one that has replaced it.
    Markers(Vec<ReaderToken>),
    /// Answers `Inspect`.
    Inspected {
        /// The state of each cell, in request order.
        states: Vec<CellState>,
        /// An answering replica has a reader's token. If not, no token was confirmed before the request,
        /// and no ack has affected `states`.
        has_token: bool,
    },
}

/// The limit that refused an update. Retry after the mailbox, the relay or the budget has room.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// The mailbox would exceed its quota.
    #[error("mailbox_quota")]
    MailboxQuota,
    /// A replica is above its disk watermark.
    #[error("relay_full")]
    RelayFull,
    /// The gateway has answered [`Failure::AddressLimit`](crate::frame::Failure::AddressLimit).
    #[error("address_limit")]
    AddressLimit,
    /// The relay requires [credits](crate::credit), and the device has none.
    #[error("no_credit")]
    NoCredit,
}

/// What the relay knows about one cell.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CellState {
    /// Durable on a majority of the replicas, and no answering replica has a tombstone.
    Stored,
    /// Acked or released: a replica has a tombstone, and a majority has that or the cell.
    Removed,
    /// Neither. The cell may be on a minority of the replicas.
    Unknown,
}

/// Opens a subscription, which pushes each cell of the mailbox once, in any order unless it is
/// [ordered](ReadAuthorization::OrderedProof).
///
/// A mailbox may have several subscriptions; each receives every cell until one acks it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscribeRequest {
    /// Selects the mailbox.
    pub authorization: ReadAuthorization,
    /// Number of cells that the node may push before it receives more credit.
    pub credit_cells: u32,
    /// Seals each replica of the majority, durably, before reading it. `is_caught_up` is then final:
    /// it also covers every cell that is confirmed later. Only in a reserved subscription.
    pub should_seal: bool,
}

/// Cells that a node pushes on a subscription.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Push {
    /// Each uses one credit.
    pub cells: Vec<Cell>,
    /// Set once per subscription. For some time after it opened, every cell and seal that was confirmed
    /// before that time has now been pushed, unless an ack, or a release sent before that time, has
    /// removed the cell.
    pub is_caught_up: bool,
    /// Tokens of the mailbox that this subscription has neither reported nor added by an ack. The
    /// first push has those of the majority read, even if that leaves it empty. If the subscription
    /// omits a cell because an ack removed it, it reports that ack's token, or one that has replaced
    /// it, no later than `is_caught_up`, and at once after that.
    pub tokens: Vec<ReaderToken>,
    /// The serving replica has a seal. One that was confirmed before the subscription opened is in
    /// the first push, and a later one causes a push.
    pub is_sealed: bool,
    /// Set in the first push, once the relay may have lost confirmed writes.
    pub loss_notice: Option<LossNotice>,
}

/// Removes cells that the owner has committed locally, and grants credit. It has no response: a
/// lost ack causes only a redelivery.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// Cells to remove.
    pub cell_ids: Vec<CellId>,
    /// Added to the subscription's credit.
    pub credit_cells: u32,
    /// Applied atomically with the removal. `None` only grants credit: `cell_ids` must be empty.
    /// If it removes no cell, it is dropped unless the mailbox already has a token or a seal.
    pub token_update: Option<TokenUpdate>,
}

impl Ack {
    /// Returns whether the batch sizes are within the protocol's limits, and cells have a token.
    pub fn is_well_formed(&self) -> bool {
        match &self.token_update {
            Some(update) => {
                self.cell_ids.len() <= MAX_BATCH_IDS && update.replaced.len() <= MAX_READER_TOKENS
            }
            None => self.cell_ids.is_empty(),
        }
    }
}

impl TokenUpdate {
    /// Returns an update that adds `token` and replaces none.
    pub fn from_token(token: ReaderToken) -> Self {
        let replaced = SmallVec::new();
        Self { token, replaced }
    }
}

impl WriteOperation {
    /// Returns whether the batch sizes are within [`MAX_BATCH_CELLS`] and [`MAX_BATCH_IDS`].
    pub fn is_within_limits(&self) -> bool {
        match self {
            Self::Update { append, release } => {
                append.len() <= MAX_BATCH_CELLS && release.len() <= MAX_BATCH_IDS
            }
            Self::Probe { cell_ids } | Self::Inspect { cell_ids } => {
                cell_ids.len() <= MAX_BATCH_IDS
            }
            Self::AddToken(update) => update.replaced.len() <= MAX_READER_TOKENS,
            Self::MarkedAppend { append, marker } => {
                append.len() <= MAX_BATCH_CELLS && marker.replaced.len() <= MAX_READER_TOKENS
            }
            Self::Seal | Self::ClaimSlot(_) | Self::ReadSlot | Self::ReadMarkers { .. } => true,
        }
    }
}
