//! The kinds of inbox entries, and their stored forms. Each states only what is proven.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{DeletionList, StoredRecord};
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::record::{BlobId, RecordId};
use crate::base::storage::StorageResult;
use crate::message::LossCause;

/// What an [`InboxEntry`](crate::InboxEntry) says.
///
/// A blob has at most one entry with its bytes: a `Blob`, a `Backfill` or a `Duplicate`.
#[macro_rules_attribute::macro_rules_derive(export_definition!)]
#[derive(Clone, PartialEq, Eq)]
pub enum InboxContent {
    /// A blob that was not sent from this storage, in its sender's order.
    Blob {
        /// Names the blob on every member.
        id: RecordId,
        /// The device that sent it.
        sender: DeviceId,
        /// Counts that device's blobs from 1. A sender that was restored from a backup may repeat
        /// numbers.
        seq: u64,
        /// The blob.
        data: Bytes,
    },
    /// Blobs that only silent members may have. Their sender's later blobs do not wait for them. Each
    /// follows as a `Backfill`, or in a `Lost` entry once every member has answered.
    Deferred {
        /// The device that sent them.
        sender: DeviceId,
        /// The first one.
        first_seq: u64,
        /// The last one.
        last_seq: u64,
    },
    /// A blob that an earlier entry has reported as deferred or lost. It may follow later blobs of its sender.
    Backfill {
        /// As in `Blob`.
        id: RecordId,
        /// The device that sent it.
        sender: DeviceId,
        /// As in `Blob`.
        seq: u64,
        /// The blob.
        data: Bytes,
        /// The app may have read and pruned it under release 0.1.0, which kept no proof of that.
        may_be_duplicate: bool,
    },
    /// A restored or cloned sender has repeated the idempotency key, the bytes and the `replaces` of an earlier blob.
    ///
    /// An app whose keys identify a change ignores it. An app whose keys are a counter, which a restore
    /// resets, treats it as a `Blob`.
    Duplicate {
        /// As in `Blob`.
        id: RecordId,
        /// The device that sent it.
        sender: DeviceId,
        /// As in `Blob`.
        seq: u64,
        /// The blob.
        data: Bytes,
        /// The earlier blob, which has had an entry, was sent from this storage, or is deleted.
        first: BlobId,
    },
    /// Blobs that were deleted before the app read their entries. A `Deletion` lists each.
    Erased {
        /// The device that sent them.
        sender: DeviceId,
        /// The first one.
        first_seq: u64,
        /// The last one.
        last_seq: u64,
    },
    /// The app of a member, or of this device, has deleted or replaced blobs. This device has erased them.
    ///
    /// It takes a number of its sender. It can come out of order, and then once more.
    Deletion {
        /// The device that deleted them.
        sender: DeviceId,
        /// As in `Blob`.
        seq: u64,
        /// The blobs, of any sender.
        ids: Vec<RecordId>,
        /// They were replaced by blobs that its sender had sent before.
        is_replacement: bool,
    },
    /// Blobs that every member has said it lacks, because their holders are gone or have pruned them.
    Lost {
        /// The device that sent them.
        sender: DeviceId,
        /// The first one.
        first_seq: u64,
        /// The last one.
        last_seq: u64,
    },
    /// The device cannot prove that its inbox is complete. An unknown number of blobs is missing, possibly none.
    LostHistory {
        /// Why there is no proof.
        cause: LossCause,
    },
    /// A blob that the app has read or sent is a `Duplicate` of a deleted one, so other devices do not show it.
    ///
    /// An app whose keys identify a change treats it as deleted. An app whose keys are a counter ignores this entry.
    /// It can come more than once.
    LateDuplicate {
        /// That of the `Blob`, the `Backfill` or the own blob. This device still has its bytes.
        id: RecordId,
        /// The device that sent it.
        sender: DeviceId,
        /// As in `Blob`.
        seq: u64,
        /// The deleted blob with the same idempotency key, bytes and `replaces`.
        first: BlobId,
        /// As in the `Deletion` of `first`.
        is_replacement: bool,
    },
}

/// The stored form of [`InboxContent`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum StoredContent {
    /// With `is_recovered`, the app gets a `Backfill`.
    Blob {
        id: RecordId,
        is_recovered: bool,
    },
    Lost {
        sender: DeviceId,
        first_seq: u64,
        last_seq: u64,
    },
    /// `UnsizedLoss` in versions 2 and 3.
    LostHistory,
    /// Further blobs with these numbers may be lost. The app gets a loss of unknown size.
    LostBranch {
        sender: DeviceId,
        first_seq: u64,
        last_seq: u64,
    },
    UnsizedLoss(LossCause),
    Deferred {
        sender: DeviceId,
        first_seq: u64,
        last_seq: u64,
    },
    /// A `Backfill` with `may_be_duplicate`.
    UnprovenBlob {
        id: RecordId,
    },
    Duplicate {
        id: RecordId,
        first: BlobId,
    },
    Deletion {
        id: RecordId,
    },
    /// A deletion that is not in its stream.
    PrunedDeletion {
        id: RecordId,
    },
    LateDuplicate {
        id: RecordId,
        first: BlobId,
        is_replacement: bool,
    },
}

impl InboxContent {
    /// Returns the device whose blobs the entry is about, if that is known.
    pub fn get_sender(&self) -> Option<DeviceId> {
        match *self {
            Self::Blob { sender, .. }
            | Self::Deferred { sender, .. }
            | Self::Backfill { sender, .. }
            | Self::Duplicate { sender, .. }
            | Self::LateDuplicate { sender, .. }
            | Self::Erased { sender, .. }
            | Self::Deletion { sender, .. }
            | Self::Lost { sender, .. } => Some(sender),
            Self::LostHistory { .. } => None,
        }
    }

    pub(super) fn get_data(&self) -> Option<&Bytes> {
        match self {
            Self::Blob { data, .. }
            | Self::Backfill { data, .. }
            | Self::Duplicate { data, .. } => Some(data),
            _ => None,
        }
    }
}

impl StoredContent {
    /// Returns the applied record of an entry that has one.
    pub fn get_record_id(self) -> Option<RecordId> {
        match self {
            Self::Blob { id, .. }
            | Self::UnprovenBlob { id }
            | Self::Duplicate { id, .. }
            | Self::Deletion { id } => Some(id),
            Self::Lost { .. }
            | Self::LostHistory
            | Self::LostBranch { .. }
            | Self::UnsizedLoss(_)
            | Self::PrunedDeletion { .. }
            | Self::LateDuplicate { .. }
            | Self::Deferred { .. } => None,
        }
    }

    /// Returns the entry as the app gets it, with its blob.
    pub(super) fn load(self, database: &mut Database) -> StorageResult<InboxContent> {
        let load_record = |id| StoredRecord::load_applied(id, database);
        let record = self.get_record_id().map(load_record).transpose()?;
        if let Some(record) = record.as_ref().filter(|record| record.is_erased()) {
            return Ok(InboxContent::Erased {
                sender: record.id.author,
                first_seq: record.id.position.seq,
                last_seq: record.id.position.seq,
            });
        }
        let mut load_data = || {
            record
                .as_ref()
                .expect("the entry has a record")
                .load_payload(database)
        };
        Ok(match self {
            Self::Blob {
                id,
                is_recovered: false,
            } => InboxContent::Blob {
                id,
                sender: id.author,
                seq: id.position.seq,
                data: load_data()?,
            },
            Self::Blob { id, .. } | Self::UnprovenBlob { id } => InboxContent::Backfill {
                id,
                sender: id.author,
                seq: id.position.seq,
                data: load_data()?,
                may_be_duplicate: matches!(self, Self::UnprovenBlob { .. }),
            },
            Self::Duplicate { id, first } => InboxContent::Duplicate {
                id,
                sender: id.author,
                seq: id.position.seq,
                data: load_data()?,
                first,
            },
            Self::Deferred {
                sender,
                first_seq,
                last_seq,
            } => InboxContent::Deferred {
                sender,
                first_seq,
                last_seq,
            },
            Self::Lost {
                sender,
                first_seq,
                last_seq,
            } => InboxContent::Lost {
                sender,
                first_seq,
                last_seq,
            },
            Self::Deletion { id } | Self::PrunedDeletion { id } => {
                let list = DeletionList::load(id, database)?;
                InboxContent::Deletion {
                    sender: id.author,
                    seq: id.position.seq,
                    ids: list.iterate_ids().collect(),
                    is_replacement: list.is_replacement,
                }
            }
            Self::LateDuplicate {
                id,
                first,
                is_replacement,
            } => InboxContent::LateDuplicate {
                id,
                sender: id.author,
                seq: id.position.seq,
                first,
                is_replacement,
            },
            Self::LostHistory => InboxContent::LostHistory {
                cause: LossCause::Unrecorded,
            },
            Self::LostBranch { .. } => InboxContent::LostHistory {
                cause: LossCause::ForkedSender,
            },
            Self::UnsizedLoss(cause) => InboxContent::LostHistory { cause },
        })
    }
}

impl fmt::Display for LossCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unrecorded => "an earlier release has not recorded the cause",
            Self::RelayDataLoss => "the relay has lost data",
            Self::NoMemberWithHeads => "no member knows the last blob of every sender",
            Self::ForkedSender => "a sender of lost blobs was restored or cloned",
            Self::CopiedDirectory => "this directory may be a copy whose original is unknown",
            Self::Archive => "the archive may lack the newest blobs",
            Self::Import => "release 0.1.0 has omitted blobs",
        })
    }
}

/// Omits the blob's bytes.
impl fmt::Debug for InboxContent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let data_bytes = self.get_data().map_or(0, Bytes::len);
        match self {
            Self::Blob { sender, seq, .. } => {
                write!(
                    formatter,
                    "Blob({sender:?}, seq={seq}, data_bytes={data_bytes})"
                )
            }
            Self::Backfill {
                sender,
                seq,
                may_be_duplicate,
                ..
            } => write!(
                formatter,
                "Backfill({sender:?}, seq={seq}, data_bytes={data_bytes}, may_be_duplicate={may_be_duplicate})"
            ),
            Self::Duplicate {
                sender, seq, first, ..
            } => write!(
                formatter,
                "Duplicate({sender:?}, seq={seq}, data_bytes={data_bytes}, first={first:?})"
            ),
            Self::Deferred {
                sender,
                first_seq,
                last_seq,
            } => write!(formatter, "Deferred({sender:?}, {first_seq}..={last_seq})"),
            Self::Lost {
                sender,
                first_seq,
                last_seq,
            } => write!(formatter, "Lost({sender:?}, {first_seq}..={last_seq})"),
            Self::Erased {
                sender,
                first_seq,
                last_seq,
            } => write!(formatter, "Erased({sender:?}, {first_seq}..={last_seq})"),
            Self::Deletion {
                sender, seq, ids, ..
            } => write!(
                formatter,
                "Deletion({sender:?}, seq={seq}, id_count={})",
                ids.len()
            ),
            Self::LateDuplicate {
                sender, seq, first, ..
            } => write!(
                formatter,
                "LateDuplicate({sender:?}, seq={seq}, first={first:?})"
            ),
            Self::LostHistory { cause } => write!(formatter, "LostHistory({cause:?})"),
        }
    }
}
