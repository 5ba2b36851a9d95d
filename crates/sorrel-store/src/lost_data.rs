//! What damage has removed from a store, until its node has fetched it from other replicas.
//!
//! It is a metadata value, which is durable before the repair that it describes.

use serde::{Deserialize, Serialize};
use sorrel_wire::codec;

use crate::{CellKey, LogPosition, MailboxRange, Store, StoreError, Summary};

pub(crate) const METADATA_KEY: &[u8] = b"store/lost";
const FORMAT_VERSION: u8 = 1;

/// The store and its node both change it, so load it before each change.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostData {
    /// Part of the log is lost, and with it mutations of any shard and of the metadata.
    pub has_log_gap: bool,
    /// They may overlap.
    pub ranges: Vec<LostRange>,
}

/// Mailboxes of one shard that may lack cells, tombstones or the latest version of their record.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRange {
    /// The mailboxes.
    pub range: MailboxRange,
    /// The summary of their cells before the damage, if it is known and their records are intact.
    pub expected_summary: Option<Summary>,
    /// Includes every cell that they lack, if those are known and their records are intact.
    pub cells: Option<Vec<LostCell>>,
}

/// A cell whose index entry is lost.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LostCell {
    /// At most one is its key. The others are pseudorandom, so no replica has an entry for them.
    pub candidate_keys: Vec<CellKey>,
}

impl LostData {
    /// Reads the value in `store`.
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Self::decode(store.get_metadata(METADATA_KEY))
    }

    /// Replaces the value in `store`.
    pub fn save(&self, store: &mut dyn Store) -> Result<LogPosition, StoreError> {
        let bytes = (*self != Self::default()).then(|| self.encode());
        store.set_metadata(METADATA_KEY, bytes.as_deref())
    }

    pub(crate) fn decode(bytes: Option<&[u8]>) -> Result<Self, StoreError> {
        match bytes.map(codec::decode) {
            None => Ok(Self::default()),
            Some(Ok((FORMAT_VERSION, value))) => Ok(value),
            Some(_) => Err(StoreError::Incompatible {
                detail: format!(
                    "metadata key=store/lost is not in format_version={FORMAT_VERSION}"
                ),
            }),
        }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        codec::encode(&(FORMAT_VERSION, self))
    }
}

impl From<MailboxRange> for LostRange {
    fn from(range: MailboxRange) -> Self {
        Self {
            range,
            expected_summary: None,
            cells: None,
        }
    }
}
