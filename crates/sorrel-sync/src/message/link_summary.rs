//! The key exchange in a status.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Names a link key or an offer: a hash of it.
pub(crate) type KeyId = [u8; 8];

/// One side's state of a link, as part of a status.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LinkSummary {
    /// The keys that the sender can decrypt with, and is not about to erase.
    pub key_ids: Vec<KeyId>,
    pub sending_key_id: Option<KeyId>,
    pub offer: Option<Bytes>,
    pub answer: Option<OfferAnswer>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OfferAnswer {
    pub offer_id: KeyId,
    pub encapsulated_key: Bytes,
}
