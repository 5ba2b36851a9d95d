//! The permanent state of a mailbox or slot, and its encoding in the store's [`Record`].
//!
//! Merging two states is commutative and idempotent, so repair may copy them in any order.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use sorrel_store::{Record, StoreError};
use sorrel_wire::mailbox::{MAX_READER_TOKENS, TokenUpdate};
use sorrel_wire::{MailboxId, ReaderToken, codec};

use super::acceptor::Acceptor;
use super::context::Context;
use crate::map::MAX_REPLICA_COUNT;

const FORMAT_VERSION: u8 = 1;

/// A merge can leave more than [`MAX_READER_TOKENS`]. Up to this count, updates that do not grow the
/// set still apply, so its owner can shrink it again.
const MAX_MERGED_TOKENS: usize = MAX_REPLICA_COUNT * MAX_READER_TOKENS;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordState {
    /// The store keeps it beside the encoded value.
    #[serde(skip)]
    pub is_sealed: bool,
    /// Ascending, so the order shows no history.
    pub tokens: SmallVec<[ReaderToken; 2]>,
    pub acceptor: Option<Acceptor>,
}

impl RecordState {
    /// Returns `None` if the value of `record` is not in [`FORMAT_VERSION`].
    pub fn decode(record: &Record) -> Option<Self> {
        let (version, state) = match record.value.is_empty() {
            true => (FORMAT_VERSION, Self::default()),
            false => codec::decode(&record.value).ok()?,
        };
        let is_sealed = record.is_sealed;
        (version == FORMAT_VERSION).then_some(Self { is_sealed, ..state })
    }

    pub fn encode(&self) -> Record {
        Record {
            is_sealed: self.is_sealed,
            value: codec::encode_to_collection(&(FORMAT_VERSION, self)),
        }
    }

    pub fn has_token(&self, token: &ReaderToken) -> bool {
        self.tokens.binary_search(token).is_ok()
    }

    /// Returns the state after `update`, or `None` if that would have too many tokens.
    pub fn apply_token_update(&self, update: &TokenUpdate) -> Option<Self> {
        let mut state = self.clone();
        state
            .tokens
            .retain(|token| !update.replaced.contains(token));
        state.insert_token(update.token);
        let max_count = (self.tokens.len()).clamp(MAX_READER_TOKENS, MAX_MERGED_TOKENS);
        (state.tokens.len() <= max_count).then_some(state)
    }

    /// Tokens merge by union. A replica that missed an update restores the tokens that it replaced,
    /// which their owner recognizes and replaces again.
    pub fn merge(&self, other: Self) -> Self {
        let mut state = self.clone();
        state.is_sealed |= other.is_sealed;
        (other.tokens.into_iter()).for_each(|token| state.insert_token(token));
        state.acceptor = (state.acceptor.into_iter().chain(other.acceptor)).reduce(Acceptor::merge);
        state
    }

    fn insert_token(&mut self, token: ReaderToken) {
        if let Err(index) = self.tokens.binary_search(&token) {
            self.tokens.insert(index, token);
        }
    }
}

impl Context {
    /// Returns the stored state, which is the default without a record.
    pub fn load_record(&mut self, mailbox_id: &MailboxId) -> Result<RecordState, StoreError> {
        let record = self.store.get_record(mailbox_id)?.unwrap_or_default();
        RecordState::decode(&record).ok_or_else(|| StoreError::Incompatible {
            detail: format!("a record is not in format_version={FORMAT_VERSION}"),
        })
    }
}
