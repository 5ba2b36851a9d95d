//! The ways in which a run can break a promise.

use sorrel_sync::DeviceId;

use super::{BlobId, DeviceHandle};
use crate::history::Verdict;

/// A broken promise.
#[derive(Debug, thiserror::Error)]
pub enum Violation {
    #[error("history check failed: {0}")]
    History(Verdict),
    #[error("copy_count={copy_count} owed copies are missing ({example})")]
    Incomplete { copy_count: u64, example: String },
    #[error("{recipient:?} read seq={seq} of sender={sender}, which was never sent")]
    UnknownBlob {
        recipient: DeviceHandle,
        sender: DeviceId,
        seq: u64,
    },
    #[error("{recipient:?} read {blob:?} before its predecessor {predecessor:?}")]
    MissingPredecessor {
        recipient: DeviceHandle,
        blob: BlobId,
        predecessor: BlobId,
    },
    #[error(
        "premature sent: {recipient:?} lacks {blob:?}, and replicated_cells={replicated_cells} is \
         below required_cells={required_cells}"
    )]
    PrematureSent {
        recipient: DeviceHandle,
        blob: BlobId,
        replicated_cells: usize,
        required_cells: usize,
    },
    #[error("leak: {recipient:?} got {blob:?}, whose author knew of its removal")]
    Leak {
        recipient: DeviceHandle,
        blob: BlobId,
    },
    #[error("skipped blob: {device:?} accepted the record of {blob:?} without the blob")]
    SkippedBlob { device: DeviceHandle, blob: BlobId },
    #[error("premature delivered: {recipient:?} has never held {blob:?}")]
    PrematureDelivered {
        recipient: DeviceHandle,
        blob: BlobId,
    },
    #[error("premature synced: {device:?} lacks {blob:?}, which was sent before it connected")]
    PrematureSynced { device: DeviceHandle, blob: BlobId },
    #[error("unsafe release: a cell of {blob:?} for {owner:?} was released with {holders:?}")]
    UnsafeRelease {
        owner: DeviceHandle,
        blob: Option<BlobId>,
        holders: Vec<DeviceHandle>,
    },
    #[error("early prune: {device:?} deleted {blob:?}, which {member:?} has never held")]
    EarlyPrune {
        device: DeviceHandle,
        blob: BlobId,
        member: DeviceHandle,
    },
    #[error("{device:?} has roster={roster:?}, expected {expectation}")]
    Roster {
        device: DeviceHandle,
        roster: Vec<DeviceHandle>,
        expectation: String,
    },
    #[error("{device:?} has not settled: {status}")]
    Unsettled {
        device: DeviceHandle,
        status: String,
    },
}
