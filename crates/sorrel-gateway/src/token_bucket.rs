//! The rate limiter behind connection limits and the retry budget.

use std::time::{Duration, Instant};

/// Holds up to `capacity` tokens and gains `rate_per_s` of them each second.
#[derive(Debug, Clone)]
pub(crate) struct TokenBucket {
    tokens: f64,
    capacity: f64,
    rate_per_s: f64,
    updated_at: Instant,
}

impl TokenBucket {
    /// Creates a full bucket.
    pub fn new(rate_per_s: f64, capacity: f64, now: Instant) -> Self {
        Self {
            tokens: capacity,
            capacity,
            rate_per_s,
            updated_at: now,
        }
    }

    /// Takes `cost` tokens if the bucket has them.
    pub fn try_take(&mut self, cost: f64, now: Instant) -> bool {
        self.try_take_above(cost, 0.0, now)
    }

    /// Takes `cost` tokens if that leaves `kept_share` of the capacity.
    pub fn try_take_above(&mut self, cost: f64, kept_share: f64, now: Instant) -> bool {
        let has_tokens = self.get_tokens(now) >= cost + kept_share * self.capacity;
        if has_tokens {
            self.tokens -= cost;
        }
        has_tokens
    }

    /// Takes `cost` tokens, even if that leaves a negative balance.
    pub fn take(&mut self, cost: f64, now: Instant) {
        self.tokens = self.get_tokens(now) - cost;
    }

    /// Adds `amount` tokens, up to the capacity.
    pub fn deposit(&mut self, amount: f64) {
        self.tokens = (self.tokens + amount).min(self.capacity);
    }

    pub fn is_full(&mut self, now: Instant) -> bool {
        self.get_tokens(now) >= self.capacity
    }

    /// Returns the seconds until it is full, and its rate per second.
    pub fn get_refill_time(&mut self, now: Instant) -> (f64, f64) {
        let time_s = (self.capacity - self.get_tokens(now)) / self.rate_per_s;
        (time_s, self.rate_per_s)
    }

    /// Takes the tokens that `rate_per_s` adds in `time_s` seconds, up to the capacity.
    pub fn take_refill_time(&mut self, (time_s, rate_per_s): (f64, f64), now: Instant) {
        self.take((time_s * rate_per_s).min(self.capacity), now);
    }

    /// Returns the balance as a share of the capacity.
    pub fn get_share(&mut self, now: Instant) -> f64 {
        self.get_tokens(now) / self.capacity
    }

    /// Returns the time until the balance is no longer negative.
    pub fn get_overdraft_time(&mut self, now: Instant) -> Duration {
        Duration::from_secs_f64((-self.get_tokens(now)).max(0.0) / self.rate_per_s)
    }

    /// Returns the balance, which is negative after an overdraft.
    pub fn get_tokens(&mut self, now: Instant) -> f64 {
        // A round has one time, so most calls need no arithmetic.
        if now > self.updated_at {
            let elapsed = now - std::mem::replace(&mut self.updated_at, now);
            self.deposit(elapsed.as_secs_f64() * self.rate_per_s);
        }
        self.tokens
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refills_at_rate_up_to_capacity() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(10.0, 20.0, start);
        assert!(bucket.try_take(20.0, start));
        assert!(!bucket.try_take(1.0, start));
        bucket.take(5.0, start);
        assert_eq!(bucket.get_tokens(start + Duration::from_secs(1)), 5.0);
        assert_eq!(bucket.get_tokens(start + Duration::from_secs(60)), 20.0);
    }
}
