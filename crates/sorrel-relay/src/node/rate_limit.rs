//! A token bucket in the node's own time.

use std::time::Duration;

/// The bucket holds the tokens of this period at most.
const BURST_PERIOD: Duration = Duration::from_millis(200);

pub struct RateLimit {
    tokens_per_s: f64,
    /// Negative after a batch larger than the bucket, so that any batch size makes progress.
    balance: f64,
    refilled_at: Duration,
}

impl RateLimit {
    pub fn new(tokens_per_s: u64, now: Duration) -> Self {
        Self {
            tokens_per_s: tokens_per_s as f64,
            balance: 0.0,
            refilled_at: now,
        }
    }

    pub fn set_rate(&mut self, tokens_per_s: u64) {
        self.tokens_per_s = tokens_per_s as f64;
    }

    pub fn refill(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.balance =
            (self.balance + self.tokens_per_s * elapsed.as_secs_f64()).min(self.get_burst_size());
    }

    /// Returns the most tokens that the bucket holds.
    pub fn get_burst_size(&self) -> f64 {
        self.tokens_per_s * BURST_PERIOD.as_secs_f64()
    }

    /// Takes `token_count` tokens if the balance is positive.
    pub fn try_consume(&mut self, token_count: u64) -> bool {
        let is_allowed = self.balance > 0.0;
        if is_allowed {
            self.consume(token_count);
        }
        is_allowed
    }

    /// Takes `token_count` tokens for work that is already done.
    pub fn consume(&mut self, token_count: u64) {
        self.balance -= token_count as f64;
    }
}
