//! Reader tokens, by which a device notices that another copy of its storage has read its mailbox.
//!
//! A token names a commit of one process: its session and a counter. That commit precedes the token's
//! upload, so a storage *covers* a token exactly if it descends from that commit. Any other token is
//! *foreign*.
//!
//! A token's counter exceeds that of each token that it replaces, from whichever session. So the highest
//! counter of a set falls only if the relay loses confirmed writes.

use std::collections::BTreeSet;

use rand::RngExt;
use sorrel_wire::mailbox::{MAX_READER_TOKENS, TokenUpdate};
use sorrel_wire::primitives::{decrypt_aes_block, encrypt_aes_block};
use sorrel_wire::{MailboxId, ReaderToken};

use crate::base::database::{Database, Key, Table};
use crate::base::identity::{Identity, Secret};
use crate::base::storage::StorageResult;
use crate::transport::context::Context;

/// Sessions that stay stored. Each began with a check of the tokens, so an older token is its own.
const MAX_SESSION_COUNT: u32 = 4096;

/// Encrypts the tokens of one mailbox, so that the relay reads no counter and links no mailboxes.
struct TokenKey(Secret);

/// The own tokens that one set on the relay may have.
pub(super) struct TokenSet {
    key: TokenKey,
    /// Those that the next one replaces.
    known_tokens: BTreeSet<ReaderToken>,
    /// Those reported since the session last advanced. Only a later token may replace them.
    newer_tokens: Vec<ReaderToken>,
    /// The highest counter of the reported ones.
    max_counter: Option<u32>,
}

/// This process's session, from its first token on.
#[derive(Default)]
pub(crate) struct TokenSession {
    fields: Option<TokenFields>,
    /// The next token starts a new session with this nonce.
    pub next_nonce: Option<u32>,
    /// The next token's counter exceeds this one.
    last_counter: u32,
}

#[derive(Clone, Copy)]
struct TokenFields {
    /// Counts the sessions of this storage.
    index: u32,
    /// Tells apart the sessions to which two copies have given one index.
    nonce: u32,
    counter: u32,
}

#[derive(Debug, PartialEq, Eq)]
enum TokenOrigin {
    Covered {
        counter: u32,
    },
    Foreign,
    /// No holder of this identity has made it.
    Invalid,
}

impl TokenSet {
    pub fn new(owner: &Identity, mailbox_id: &MailboxId) -> Self {
        Self {
            key: TokenKey(owner.derive_secret("token key", &mailbox_id.0)),
            known_tokens: BTreeSet::new(),
            newer_tokens: Vec::new(),
            max_counter: None,
        }
    }

    /// Returns whether one of the reported `tokens` is foreign, and keeps the others to replace them.
    pub fn find_foreign(
        &mut self,
        tokens: Vec<ReaderToken>,
        database: &mut Database,
    ) -> StorageResult<bool> {
        for token in tokens {
            match self.key.find_origin(token, database)? {
                TokenOrigin::Foreign => return Ok(true),
                TokenOrigin::Covered { counter } => {
                    self.max_counter = self.max_counter.max(Some(counter));
                }
                TokenOrigin::Invalid => {}
            }
            if !self.known_tokens.contains(&token)
                && !self.newer_tokens.contains(&token)
                && self.newer_tokens.len() < MAX_READER_TOKENS
            {
                self.newer_tokens.push(token);
            }
        }
        Ok(false)
    }

    /// Returns the highest counter of the reported own tokens.
    pub fn get_max_counter(&self) -> Option<u32> {
        self.max_counter
    }

    /// Returns the counter of `token`, unless that is not from this set's owner and mailbox.
    pub fn decode_counter(&self, token: ReaderToken) -> Option<u32> {
        self.key.decode_token(token).map(|fields| fields.counter)
    }

    /// Makes the next token name the open transaction, which covers every reported token.
    pub fn advance_session(
        &mut self,
        session: &mut TokenSession,
        context: &mut Context,
    ) -> StorageResult {
        self.known_tokens.extend(self.newer_tokens.drain(..));
        session.raise_counter(self.max_counter.unwrap_or(0));
        session.advance(context)
    }

    /// Returns the update that puts the session's latest token in the place of the known ones.
    pub fn replace_tokens(&mut self, session: &TokenSession) -> TokenUpdate {
        let token = session.get_token(&self.key);
        self.known_tokens.remove(&token);
        let known_tokens = std::iter::from_fn(|| self.known_tokens.pop_first());
        let replaced = known_tokens.take(MAX_READER_TOKENS).collect();
        self.known_tokens.insert(token);
        TokenUpdate { token, replaced }
    }
}

impl TokenSession {
    /// Makes the counter of each token after the next [`Self::advance`] exceed `counter`.
    pub(super) fn raise_counter(&mut self, counter: u32) {
        self.last_counter = self.last_counter.max(counter);
    }

    /// Makes the next token name the open transaction.
    fn advance(&mut self, context: &mut Context) -> StorageResult {
        let database = &mut context.database;
        let session_count = count_sessions(database)?;
        let is_usable = |fields: &TokenFields| {
            fields.counter < u32::MAX && fields.index + MAX_SESSION_COUNT >= session_count
        };
        let salt = self.next_nonce.unwrap_or(0);
        let next_nonce = self.next_nonce.take().filter(|_| self.fields.is_some());
        let mut fields = match self
            .fields
            .filter(is_usable)
            .filter(|_| next_nonce.is_none())
        {
            Some(fields) => fields,
            None => {
                database.put(Key::new(Table::TokenSession), &(session_count + 1))?;
                if let Some(index) = session_count.checked_sub(MAX_SESSION_COUNT) {
                    database.delete(get_session_key(index))?;
                }
                TokenFields {
                    index: session_count,
                    nonce: next_nonce.unwrap_or_else(|| context.rng.random::<u32>() ^ salt),
                    counter: 0,
                }
            }
        };
        self.last_counter = self.last_counter.saturating_add(1);
        fields.counter = self.last_counter;
        self.fields = Some(fields);
        database.put(
            get_session_key(fields.index),
            &(fields.nonce, fields.counter),
        )
    }

    /// Returns the counter of the last [`Self::advance`].
    pub(super) fn get_counter(&self) -> u32 {
        self.fields.expect("the session has advanced").counter
    }

    /// Returns the token of the last [`Self::advance`].
    fn get_token(&self, key: &TokenKey) -> ReaderToken {
        let fields = self.fields.expect("the session has advanced");
        let words = [fields.index, fields.nonce, fields.counter, 0].map(u32::to_be_bytes);
        let mut block = [0; 16];
        block.copy_from_slice(words.as_flattened());
        ReaderToken(encrypt_aes_block(&key.0.0, block))
    }
}

impl TokenKey {
    fn decode_token(&self, token: ReaderToken) -> Option<TokenFields> {
        let block = decrypt_aes_block(&self.0.0, token.0);
        let (words, _) = block.as_chunks();
        let [index, nonce, counter, padding] =
            [0, 1, 2, 3].map(|word| u32::from_be_bytes(words[word]));
        (padding == 0).then_some(TokenFields {
            index,
            nonce,
            counter,
        })
    }

    fn find_origin(
        &self,
        token: ReaderToken,
        database: &mut Database,
    ) -> StorageResult<TokenOrigin> {
        let Some(TokenFields {
            index,
            nonce,
            counter,
        }) = self.decode_token(token)
        else {
            return Ok(TokenOrigin::Invalid);
        };
        let is_covered = match database.get::<(u32, u32)>(get_session_key(index))? {
            Some((stored_nonce, stored_counter)) => {
                stored_nonce == nonce && counter <= stored_counter
            }
            None => index < count_sessions(database)?,
        };
        Ok(if is_covered {
            TokenOrigin::Covered { counter }
        } else {
            TokenOrigin::Foreign
        })
    }
}

fn count_sessions(database: &mut Database) -> StorageResult<u32> {
    Ok(database.get(Key::new(Table::TokenSession))?.unwrap_or(0))
}

fn get_session_key(index: u32) -> Key {
    Key::new(Table::TokenSession).with_integer(index.into())
}
