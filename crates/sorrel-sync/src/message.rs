//! What devices say to each other, inside cells.
//!
//! Apart from records, everything that one device tells another is in one [`Status`], which
//! describes its current state. A newer status therefore replaces an older one, and a lost one is
//! made good by the next.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use sorrel_wire::WriteKey;

use crate::identity::{DeviceId, Secret};
use crate::link::LinkSummary;
use crate::record::{PayloadHash, PayloadSalt, Position, RecordHeader, RecordId};
use crate::roster::{Entry, RosterDigest};
use crate::shares::Share;

/// Most ranges in a repair request.
pub(crate) const MAX_REPAIR_RANGES: usize = 64;

/// Most [`Status::missing_heads`] per stream.
pub(crate) const MAX_MISSING_HEADS: usize = 4;

/// Most shares in a status. With them it still fits one append.
pub(crate) const MAX_STATUS_SHARES: usize = 512;

/// The start of a records message. The blobs of `records` follow it, concatenated.
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordBatch {
    /// `None` for the author's original copy.
    pub part: Option<TransferPart>,
    pub records: Vec<RecordCopy>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RecordCopy {
    pub header: RecordHeader,
    pub payload: PayloadCopy,
    pub share: Option<ShareCopy>,
}

/// Whether the blob of a [`RecordCopy`] follows.
#[derive(Serialize, Deserialize)]
pub(crate) enum PayloadCopy {
    Attached(PayloadSalt),
    Pruned(PayloadHash),
}

/// A custody share in a [`RecordCopy`].
#[derive(Serialize, Deserialize)]
pub(crate) enum ShareCopy {
    /// From the author: the value of the recipient's own share.
    Own(Secret),
    /// From another holder: that holder's share.
    Forwarded(Share),
}

/// Numbers the messages that answer one repair request or make up one redeposit.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TransferPart {
    pub nonce: u64,
    pub index: u32,
    /// Set in the last part.
    pub outcome: Option<RepairOutcome>,
}

/// Why a holder's answer ends. If several reasons apply, the last one listed here is given.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RepairOutcome {
    /// The holder has no more of the requested records.
    Complete,
    /// It has pruned some of them.
    Pruned,
    /// It is the author, and is still uploading the original copies of the next ones.
    Uploading,
    /// The window is full.
    Truncated,
}

/// Asks a holder for one window of records.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct RepairRequest {
    pub nonce: u64,
    pub ranges: VecDeque<RecordRange>,
    pub accepted_headers: AcceptedHeaders,
}

/// The pruned records that a holder may send as headers, without their blobs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AcceptedHeaders {
    None,
    /// Those that the requester has never acknowledged, which were pruned before it was added. It
    /// lacks an acknowledged record only after a restore, and another member may have that blob.
    Unacknowledged,
    All,
}

/// The records of `author` above `after_seq` on the branch that leads to `last`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordRange {
    pub author: DeviceId,
    pub after_seq: u64,
    pub last: Position,
}

/// The sender's shares of the records of `range`. It holds those records durably, and keeps
/// them until every member has acknowledged them.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ShareBatch {
    pub range: RecordRange,
    /// By sequence number.
    pub shares: BTreeMap<u64, Share>,
}

/// Cumulative acknowledgments. It is part of a status, or rides in the padding of a data cell.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The roster under which the sender acknowledges. A recipient counts the acknowledgments only
    /// once it has that roster, so it never prunes ahead of a member that it does not know.
    pub roster_digest: RosterDigest,
    /// The highest [`Status::counter`] that the sender has seen from the recipient.
    pub seen_counter: u64,
    pub summaries: Vec<BranchSummary>,
}

/// States that the sender holds the stream of `author` through `head`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BranchSummary {
    pub author: DeviceId,
    pub head: Position,
    /// The aggregate: a member that is not listed has acknowledged `head`, and the mailbox of a
    /// removed device that is not listed needs no release.
    pub lags: Option<Vec<Lag>>,
}

/// How many records below a [`BranchSummary::head`] the marks of one device are.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Lag {
    /// Index among the roster's devices in ID order.
    pub device_index: usize,
    pub unacknowledged_count: u64,
    pub unreleased_count: u64,
}

/// Where to write to a device.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MailboxAddress {
    /// Increases with each move.
    pub generation: u32,
    pub write_key: WriteKey,
}

/// The sender's state, as far as it concerns the recipient.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Status {
    /// Increases with each status on this link.
    pub counter: u64,
    /// The sender asks for a status in return.
    pub is_poll: bool,
    /// `report` covers every stream, not only those of the two devices.
    pub is_full: bool,
    /// The recipient must fetch records from a holder, because they are not in its mailbox.
    pub has_released: bool,
    /// Hash of all the sender's heads. If the recipient's is equal, it acknowledges them all.
    pub holdings_digest: [u8; 16],
    pub report: Report,
    /// If `is_full`: for each stream, some positions that the sender knows of and has not applied.
    pub missing_heads: BTreeMap<DeviceId, Vec<Position>>,
    /// The sender's last record that was `sent` before it knew the recipient, until the recipient has
    /// acknowledged it. Its adder also passes on the ones that it was told and lacks, because their
    /// authors may never write to the recipient.
    pub history_heads: Vec<RecordId>,
    /// The roster entries that the recipient may lack.
    pub roster_entries: Vec<Entry>,
    pub mailbox: MailboxAddress,
    /// The generation of the recipient's mailbox that the sender writes to.
    pub known_generation: u32,
    pub link: LinkSummary,
    pub repair_request: Option<RepairRequest>,
    /// The nonce of the last repair request whose answer the sender has uploaded.
    pub answered_nonce: Option<u64>,
    pub share_request: Option<RecordRange>,
    pub shares: Option<ShareBatch>,
}

impl Status {
    /// Iterates over the authors and positions of `missing_heads`, within [`MAX_MISSING_HEADS`].
    pub fn iterate_missing_heads(&self) -> impl Iterator<Item = (DeviceId, Position)> {
        self.missing_heads.iter().flat_map(|(&author, heads)| {
            let heads = heads.iter().take(MAX_MISSING_HEADS);
            heads.map(move |&head| (author, head))
        })
    }
}
