//! The device's credit tokens, and their redemption on the current connection.
//!
//! The relay knows how much of a token is spent. So a lost answer, a backup or another process costs
//! at most one range, and the answer says where to continue.

use serde::{Deserialize, Serialize};
use sorrel_wire::credit::{CreditTerms, CreditToken, Redemption, RedemptionResult};

use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::storage::StorageResult;
use crate::base::time::Backoff;
use crate::base::timing::FAILURE_BACKOFF;
use crate::transport::context::Context;

/// With fewer tokens the device asks for more. The last one then covers the wait, and a token is
/// usually spent long after the issuer has seen its request.
const MIN_TOKEN_COUNT: usize = 2;

/// Up to this many tokens, the device also asks for more when the ledger was unavailable for each one.
/// The limit bounds the requests during an outage of the whole relay.
const MAX_SPARE_TOKEN_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Wallet {
    /// Oldest first, except that a token goes last when its ledger shard is unavailable.
    tokens: Cached<Vec<StoredToken>>,
    backoff: Backoff,
    had_token: bool,
    /// Consecutive redemptions that have found the ledger unavailable.
    unavailable_count: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredToken {
    key_epoch: u16,
    token: CreditToken,
    next_byte: u32,
}

impl Wallet {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.tokens
            .transfer_state(database, Singleton::Wallet, direction)
    }

    pub fn add_tokens(&mut self, key_epoch: u16, tokens: &[CreditToken]) {
        self.tokens.extend(tokens.iter().map(|token| StoredToken {
            key_epoch,
            token: token.clone(),
            next_byte: 0,
        }));
    }

    pub fn is_low(&self, terms: &CreditTerms) -> bool {
        let token_count = self.iterate_usable(terms).count();
        token_count < MIN_TOKEN_COUNT
            || token_count <= self.unavailable_count && token_count < MAX_SPARE_TOKEN_COUNT
    }

    /// Stores the answer to a redemption, and drops the tokens that are used up or have expired.
    /// Returns whether an empty wallet has been refilled.
    pub fn apply_answer(&mut self, is_refilling: bool, context: &mut Context) -> bool {
        let Some(credit) = context.session.get_credit_mut() else {
            return false;
        };
        let answer = credit.take_answer();
        if let Some((redemption, result)) = &answer {
            self.advance_token(redemption, *result);
        }
        let terms = &credit.terms;
        let is_worthless = |stored: &StoredToken| {
            stored.key_epoch < terms.oldest_key_epoch || stored.next_byte >= terms.token_bytes
        };
        if self.tokens.iter().any(is_worthless) {
            self.tokens.retain(|stored| !is_worthless(stored));
        }
        let token_count = self.iterate_usable(terms).count();
        let has_token = token_count > 0;
        credit.has_funds = has_token || is_refilling;
        match answer {
            Some((_, RedemptionResult::Granted)) => self.backoff = Backoff::default(),
            // The next token is probably in another shard.
            Some((_, RedemptionResult::Unavailable)) if self.unavailable_count < token_count => {}
            Some(_) => context.record_failure(&mut self.backoff, FAILURE_BACKOFF),
            None => {}
        }
        !std::mem::replace(&mut self.had_token, has_token) && has_token
    }

    /// Starts a redemption if one is due, and sends the writes that need not wait.
    pub fn redeem_token(&mut self, context: &mut Context) {
        context.session.send_waiting_writes();
        if let Some(credit) = context.session.get_credit()
            && let Some(due_bytes) = credit.find_due_bytes()
            && let Some(stored) = self.iterate_usable(&credit.terms).next()
            && self.backoff.is_ready(&context.timers)
        {
            let end_byte = stored.next_byte.saturating_add(due_bytes);
            context.session.send_redemption(Redemption {
                token: stored.token.clone(),
                start_byte: stored.next_byte,
                end_byte: end_byte.min(credit.terms.token_bytes),
            });
        }
    }

    /// A token of a later key is kept for the gateways that have loaded it.
    fn iterate_usable(&self, terms: &CreditTerms) -> impl Iterator<Item = &StoredToken> + use<'_> {
        let key_epochs = terms.oldest_key_epoch..=terms.key_epoch;
        (self.tokens.iter()).filter(move |stored| key_epochs.contains(&stored.key_epoch))
    }

    fn advance_token(&mut self, redemption: &Redemption, result: RedemptionResult) {
        let unavailable_count = std::mem::take(&mut self.unavailable_count);
        let next_byte = match result {
            RedemptionResult::Granted => redemption.end_byte,
            RedemptionResult::Spent { next_byte } => next_byte,
            RedemptionResult::Rejected => u32::MAX,
            RedemptionResult::Unavailable => {
                self.unavailable_count = unavailable_count + 1;
                return self
                    .tokens
                    .sort_by_key(|stored| stored.token == redemption.token);
            }
        };
        for stored in self
            .tokens
            .iter_mut()
            .filter(|stored| stored.token == redemption.token)
        {
            stored.next_byte = stored.next_byte.max(next_byte);
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn redeems_the_next_token_and_asks_for_more_while_the_ledger_is_unavailable() {
        let terms = CreditTerms {
            oldest_key_epoch: 0,
            key_epoch: 0,
            public_key: Bytes::new(),
            token_bytes: 100,
        };
        let tokens = [1, 2, 3].map(|byte| CreditToken(vec![byte].into()));
        let mut wallet = Wallet::default();
        wallet.add_tokens(0, &tokens);

        for expected in &tokens {
            assert!(!wallet.is_low(&terms));
            let token = wallet.iterate_usable(&terms).next().unwrap().token.clone();
            assert_eq!(&token, expected);
            let redemption = Redemption {
                token,
                start_byte: 0,
                end_byte: 10,
            };
            wallet.advance_token(&redemption, RedemptionResult::Unavailable);
        }

        assert!(wallet.is_low(&terms));
    }
}
