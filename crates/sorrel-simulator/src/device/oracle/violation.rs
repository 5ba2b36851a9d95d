//! The ways in which a run can break a promise.

use sorrel_sync::DeviceId;

use super::{BlobId, DeviceHandle};

/// A broken promise. The text before the colon names its kind.
#[derive(Debug, thiserror::Error)]
pub enum Violation {
    #[error(
        "missing blob: {device:?} has {blob:?} neither in its inbox nor in a justified loss report"
    )]
    Incomplete { device: DeviceHandle, blob: BlobId },
    #[error("unsettled: {device:?} has {state}")]
    Unsettled { device: DeviceHandle, state: String },

    #[error("unknown blob: {device:?} read seq={seq} of {sender_id}, which was never sent")]
    UnknownBlob {
        device: DeviceHandle,
        sender_id: DeviceId,
        seq: u64,
    },
    #[error(
        "unrequested deletion: {device:?} has listed {blob:?}, which its app has neither deleted nor replaced"
    )]
    UnrequestedDeletion { device: DeviceHandle, blob: BlobId },
    #[error("baseless erasure: {device:?} has erased {blob:?}, which no deletion lists")]
    BaselessErasure { device: DeviceHandle, blob: BlobId },
    #[error(
        "removed deleter: {device:?} has applied {deletion:?}, which was signed after its signer's removal"
    )]
    RemovedDeleter {
        device: DeviceHandle,
        deletion: BlobId,
    },
    #[error("unerased blob: {device:?} has the bytes of {blob:?}, which is deleted")]
    UnerasedBlob { device: DeviceHandle, blob: BlobId },
    #[error("pruned retained blob: {device:?} has pruned {blob:?}, which is not deleted")]
    PrunedRetainedBlob { device: DeviceHandle, blob: BlobId },
    #[error("duplicate: {device:?} read {blob:?}, which it had already seen")]
    Duplicate { device: DeviceHandle, blob: BlobId },
    #[error("gap: {device:?} read {blob:?} before its predecessor {predecessor:?}")]
    MissingPredecessor {
        device: DeviceHandle,
        blob: BlobId,
        predecessor: BlobId,
    },
    #[error("wrong recovery mark: {device:?} read {blob:?} with is_recovered={is_recovered}")]
    WrongRecoveryMark {
        device: DeviceHandle,
        blob: BlobId,
        is_recovered: bool,
    },
    #[error(
        "wrong duplicate mark: the entry of {device:?} for {blob:?} contradicts the keys that it has seen"
    )]
    WrongDuplicateMark { device: DeviceHandle, blob: BlobId },
    #[error("leak: {recipient_id} got {blob:?}, whose author knew of its removal")]
    Leak {
        recipient_id: DeviceId,
        blob: BlobId,
    },

    #[error("forbidden deferral: {device:?} defers seq={seq} of {sender_id}")]
    ForbiddenDeferral {
        device: DeviceHandle,
        sender_id: DeviceId,
        seq: u64,
    },
    #[error(
        "wrong deferred count: {device:?} has deferred_count={deferred_count}, and its inbox has open_count={open_count}"
    )]
    WrongDeferredCount {
        device: DeviceHandle,
        deferred_count: u64,
        open_count: u64,
    },

    #[error("baseless loss: {device:?} reports seq={seq} of {sender_id}, and lacks no such blob")]
    BaselessLoss {
        device: DeviceHandle,
        sender_id: DeviceId,
        seq: u64,
    },
    #[error("baseless loss: {device:?} reports one of unknown size, and a member has the heads")]
    BaselessUnknownLoss { device: DeviceHandle },
    #[error("baseless copy: {device:?} records a copy of {device_id}, which has had none")]
    BaselessCopy {
        device: DeviceHandle,
        device_id: DeviceId,
    },
    #[error("false loss: {device:?} reports {blob:?}, which the member {holder_id} holds")]
    FalseLoss {
        device: DeviceHandle,
        blob: BlobId,
        holder_id: DeviceId,
    },
    #[error(
        "forbidden loss: {device:?} has lost {blob:?}, and no holder was destroyed, restored or \
         removed by force, or has pruned it"
    )]
    ForbiddenLoss { device: DeviceHandle, blob: BlobId },

    #[error(
        "premature sent: {device:?} reports {blob:?}, which {recipient_id} lacks, and \
         replicated_cells={replicated_cells} is below required_cells={required_cells}"
    )]
    PrematureSent {
        device: DeviceHandle,
        blob: BlobId,
        recipient_id: DeviceId,
        replicated_cells: usize,
        required_cells: usize,
    },
    #[error(
        "premature delivered: {device:?} reports {blob:?}, which {recipient_id} has never held"
    )]
    PrematureDelivered {
        device: DeviceHandle,
        blob: BlobId,
        recipient_id: DeviceId,
    },
    #[error(
        "wrong delivered count: {device:?} has delivered_count={delivered_count} for \
         {recipient_id}, which has acknowledged_count={acknowledged_count}"
    )]
    WrongDeliveredCount {
        device: DeviceHandle,
        recipient_id: DeviceId,
        delivered_count: u64,
        acknowledged_count: u64,
    },
    #[error("premature synced: {device:?} lacks {blob:?}, which was sent before its drain began")]
    PrematureSynced { device: DeviceHandle, blob: BlobId },
    #[error("hidden exclusive blob: {device:?} has exclusive_count=0, and alone holds {blob:?}")]
    HiddenExclusiveBlob { device: DeviceHandle, blob: BlobId },
    #[error("unsafe wipe: {device:?} is safe to wipe, and no other member keeps {blob:?}")]
    UnsafeWipe { device: DeviceHandle, blob: BlobId },
    #[error(
        "loss after departure: {device:?} has lost {blob:?}, which {departed_device:?} held when \
         it was safe to wipe or was removed without force"
    )]
    LossAfterDeparture {
        device: DeviceHandle,
        blob: BlobId,
        departed_device: DeviceHandle,
    },
    #[error("sent after removal: {device:?} began to upload {blob:?} after its removal returned")]
    SentAfterRemoval { device: DeviceHandle, blob: BlobId },
    #[error(
        "sent in an ended epoch: {device:?} has uploaded {blob:?} after the relay lost the seals"
    )]
    SentInEndedEpoch { device: DeviceHandle, blob: BlobId },
    #[error("synced after removal: {device:?} began its drain after its removal returned")]
    SyncedAfterRemoval { device: DeviceHandle },

    #[error(
        "unsafe release: a cell of {blob:?} for {owner_id} was released in epoch={epoch} with \
         holders={holder_ids:?}"
    )]
    UnsafeRelease {
        owner_id: DeviceId,
        blob: BlobId,
        epoch: u64,
        holder_ids: Vec<DeviceId>,
    },
    #[error(
        "duplicate redeposit: {device:?} deposited {blob:?} for {owner_id}, whose mailbox of \
         epoch={epoch} has an intact copy"
    )]
    DuplicateRedeposit {
        device: DeviceHandle,
        blob: BlobId,
        owner_id: DeviceId,
        epoch: u64,
    },
    #[error("early prune: {device:?} deleted {blob:?}, which {member_id} has never held")]
    EarlyPrune {
        device: DeviceHandle,
        blob: BlobId,
        member_id: DeviceId,
    },

    #[error("roster fork: {device:?} has another entry for epoch={epoch}")]
    RosterFork { device: DeviceHandle, epoch: u64 },
    #[error("false fork: {device:?} reports one, and the relay has lost nothing")]
    FalseFork { device: DeviceHandle },
    #[error("unrequested change: epoch={epoch} adds or removes {target_id}")]
    UnrequestedChange { target_id: DeviceId, epoch: u64 },
    #[error("unpermitted change: {device:?} accepted one without the right to change the roster")]
    UnpermittedChange { device: DeviceHandle },
    #[error("unguarded removal: {device:?} removed {target_id} while it lacked {blob:?}")]
    UnguardedRemoval {
        device: DeviceHandle,
        target_id: DeviceId,
        blob: BlobId,
    },
    #[error(
        "wrong change result: {device:?} reports is_committed={is_committed} for {target_id}, and \
         the rosters show otherwise"
    )]
    WrongChangeResult {
        device: DeviceHandle,
        target_id: DeviceId,
        is_committed: bool,
    },
    #[error("false copy: {device:?} took a new ID, and its directory was never copied")]
    FalseCopy { device: DeviceHandle },
}
