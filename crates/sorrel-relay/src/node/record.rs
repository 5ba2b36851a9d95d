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

/// A value up to this length, which is nearly every one, is encoded in one pass.
const SHORT_VALUE_BYTES: usize = 64;

/// A merge can leave more than [`MAX_READER_TOKENS`]. Up to this count, updates that do not grow the
/// set still apply, so its owner can shrink it again.
const MAX_MERGED_TOKENS: usize = MAX_REPLICA_COUNT * MAX_READER_TOKENS;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordState {
    /// The store keeps it beside the encoded value.
    #[serde(skip)]
    pub is_sealed: bool,
    /// Those of the readers.
    pub tokens: TokenSet,
    /// Those of the writers.
    pub markers: TokenSet,
    /// Boxed, because only a slot has one, and each ack moves this state several times.
    pub acceptor: Option<Box<Acceptor>>,
}

/// Ascending, so the order shows no history.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenSet(SmallVec<[ReaderToken; 2]>);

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
        let versioned = (FORMAT_VERSION, self);
        let value = match codec::try_encode_to_slice(&versioned, &mut [0; SHORT_VALUE_BYTES]) {
            Some(bytes) => SmallVec::from_slice(bytes),
            None => codec::encode(&versioned).into(),
        };
        let is_sealed = self.is_sealed;
        Record { is_sealed, value }
    }

    /// Returns the state after a reader's `update`, or `None` if that would have too many tokens.
    pub fn apply_token_update(&self, update: &TokenUpdate) -> Option<Self> {
        let mut state = self.clone();
        state.tokens.apply_update(update).then_some(state)
    }

    /// Tokens merge by union. A replica that missed an update restores the tokens that it replaced,
    /// which their owner recognizes and replaces again.
    pub fn merge(&self, other: Self) -> Self {
        let mut state = self.clone();
        state.is_sealed |= other.is_sealed;
        state.tokens.extend(other.tokens.0);
        state.markers.extend(other.markers.0);
        let acceptors = state.acceptor.into_iter().chain(other.acceptor);
        state.acceptor =
            (acceptors.map(|acceptor| *acceptor).reduce(Acceptor::merge)).map(Box::new);
        state
    }
}

impl TokenSet {
    pub fn as_slice(&self) -> &[ReaderToken] {
        &self.0
    }

    pub fn contains(&self, token: &ReaderToken) -> bool {
        self.0.binary_search(token).is_ok()
    }

    /// Returns false, and changes nothing, if the result would have too many tokens.
    pub fn apply_update(&mut self, update: &TokenUpdate) -> bool {
        let is_kept =
            |token: &ReaderToken| *token != update.token && !update.replaced.contains(token);
        let kept_count = self.0.iter().filter(|token| is_kept(token)).count();
        let is_allowed = kept_count < (self.0.len()).clamp(MAX_READER_TOKENS, MAX_MERGED_TOKENS);
        if is_allowed {
            self.0.retain(|token| is_kept(token));
            self.extend([update.token]);
        }
        is_allowed
    }
}

impl Extend<ReaderToken> for TokenSet {
    fn extend<I: IntoIterator<Item = ReaderToken>>(&mut self, tokens: I) {
        for token in tokens {
            if let Err(index) = self.0.binary_search(&token) {
                self.0.insert(index, token);
            }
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
