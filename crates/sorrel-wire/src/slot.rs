//! The value of a write-once slot.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use crate::codec;

/// Length of every slot value. One length for all keeps their contents' sizes out of relay storage.
pub const SLOT_BYTES: usize = 16 * 1024;

/// Exactly [`SLOT_BYTES`] of ciphertext. Cloning shares the buffer.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct SlotValue(Bytes);

/// A slot value of the wrong length.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("value_bytes={value_bytes} differs from slot_bytes={SLOT_BYTES}")]
pub struct SlotLengthError {
    /// The length that was given.
    pub value_bytes: usize,
}

impl TryFrom<Bytes> for SlotValue {
    type Error = SlotLengthError;

    fn try_from(bytes: Bytes) -> Result<Self, SlotLengthError> {
        match bytes.len() {
            SLOT_BYTES => Ok(Self(bytes)),
            value_bytes => Err(SlotLengthError { value_bytes }),
        }
    }
}

impl<'de> Deserialize<'de> for SlotValue {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Self::try_from(codec::deserialize_shared(input)?).map_err(serde::de::Error::custom)
    }
}

impl AsRef<[u8]> for SlotValue {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for SlotValue {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SlotValue(..)")
    }
}
