//! The permanent record of a mailbox or slot.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::StoreError;

/// Longest [`Record::value`].
pub const MAX_RECORD_BYTES: usize = 64 << 10;

/// State that outlives a mailbox's cells. Only [`crate::Store::delete_shard`] removes it.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Once stored, it stays set. The store does not enforce it, because repair must still append.
    pub is_sealed: bool,
    /// The relay's encoding of reader tokens or of a slot's acceptor state. Digests cover these
    /// bytes, so equal states must have equal encodings. Two tokens fit inline, so an ack allocates
    /// nothing here.
    pub value: SmallVec<[u8; 40]>,
}

/// `SmallVec` would clone byte by byte, and each ack clones its record twice on every replica.
impl Clone for Record {
    fn clone(&self) -> Self {
        Self {
            is_sealed: self.is_sealed,
            value: SmallVec::from_slice(&self.value),
        }
    }
}

impl Record {
    /// Returns what storing `self` leaves in place of `previous`, or `None` if that is no change.
    pub fn plan_replacement(&self, previous: Option<&Self>) -> Result<Option<Self>, StoreError> {
        if self.value.len() > MAX_RECORD_BYTES {
            return Err(StoreError::RecordTooLarge {
                value_bytes: self.value.len(),
            });
        }
        let record = Self {
            is_sealed: self.is_sealed || previous.is_some_and(|record| record.is_sealed),
            ..self.clone()
        };
        Ok((previous != Some(&record)).then_some(record))
    }
}
