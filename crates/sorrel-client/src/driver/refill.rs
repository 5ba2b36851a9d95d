//! Fetches credit tokens through the app's callback.

use std::error::Error;
use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use crate::platform::{Sleep, sleep, timeout};
use sorrel_credits::{TokenBatch, TokenError};
use sorrel_sync::{Device, DeviceError, Storage};
use sorrel_wire::credit::{CreditTerms, CreditToken};

/// Tokens per request. An idle device holds them until their key expires, so it takes few.
const BATCH_TOKEN_COUNT: usize = 4;

/// Copies wait this long for the callback, and are then refused. The device would drop a connection
/// whose writes stay open for twice as long.
const MAX_WAIT: Duration = Duration::from_secs(10);

/// The callback is cancelled after this time.
const CALLBACK_TIMEOUT: Duration = Duration::from_secs(120);

/// The delay after a call that gave no token doubles from the first to the second.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(15 * 60);

type CallbackError = Box<dyn Error + Send + Sync>;
type BoxFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;
type Callback = dyn Fn(Vec<u8>) -> BoxFuture<Result<Vec<u8>, CallbackError>> + Send + Sync;

/// The app's way to its credit issuer.
#[derive(Clone)]
pub struct CreditSource(Arc<Callback>);

/// Why the last call of a [`CreditSource`] gave no token. The client repeats it with backoff.
#[derive(Debug, thiserror::Error)]
pub enum CreditError {
    /// The response was empty.
    #[error("the credit allowance is used up")]
    Exhausted,
    /// The callback returned an error, or timed out.
    #[error("the credit source failed: {0}")]
    Source(CallbackError),
    /// The response, or the gateway's key, is invalid.
    #[error(transparent)]
    Token(#[from] TokenError),
}

pub(super) struct Refill {
    source: CreditSource,
    state: State,
    retry_delay: Duration,
    pub last_error: Option<Arc<CreditError>>,
}

/// Tokens, with the generation of their key.
type Batch = (u16, Vec<CreditToken>);

enum State {
    Idle,
    Fetching {
        call: BoxFuture<Result<Batch, CreditError>>,
        /// `None` once [`MAX_WAIT`] has passed.
        wait: Option<Pin<Box<Sleep>>>,
    },
    /// Until a commit has stored it.
    Fetched(Batch),
    Backoff(Pin<Box<Sleep>>),
}

impl CreditSource {
    /// `fetch_tokens` sends its argument to the app's backend, and returns what `sorrel issuer sign`
    /// has written there. Its future runs on the client's thread, so it must not block.
    pub fn new<F>(fetch_tokens: impl Fn(Vec<u8>) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Vec<u8>, CallbackError>> + Send + 'static,
    {
        Self(Arc::new(move |request| Box::pin(fetch_tokens(request))))
    }

    async fn fetch_batch(self, terms: CreditTerms) -> Result<Batch, CreditError> {
        let (batch, request) = TokenBatch::blind(&terms.public_key, BATCH_TOKEN_COUNT)?;
        let result = timeout(CALLBACK_TIMEOUT, (self.0)(request)).await;
        let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
        let tokens = batch.unblind(&result.map_err(CreditError::Source)?)?;
        match tokens.is_empty() {
            true => Err(CreditError::Exhausted),
            false => Ok((terms.key_epoch, tokens)),
        }
    }
}

impl Refill {
    pub fn new(source: CreditSource) -> Self {
        Self {
            source,
            state: State::Idle,
            retry_delay: FIRST_RETRY_DELAY,
            last_error: None,
        }
    }

    /// A process that exited now would lose the tokens that the issuer has counted.
    pub fn has_open_call(&self) -> bool {
        matches!(self.state, State::Fetching { .. } | State::Fetched(_))
    }

    /// Like [`Self::has_open_call`], within [`MAX_WAIT`].
    pub fn is_busy(&self) -> bool {
        matches!(
            self.state,
            State::Fetching { wait: Some(_), .. } | State::Fetched(_)
        )
    }

    pub fn skip_backoff(&mut self) {
        if let State::Backoff(_) = self.state {
            (self.state, self.retry_delay) = (State::Idle, FIRST_RETRY_DELAY);
        }
    }

    /// Is ready when a commit is due.
    pub fn poll_progress(&mut self, context: &mut Context<'_>) -> Poll<()> {
        match &mut self.state {
            State::Idle | State::Fetched(_) => return Poll::Pending,
            State::Backoff(delay) => {
                ready!(delay.as_mut().poll(context));
                self.state = State::Idle;
            }
            State::Fetching { call, wait } => match call.as_mut().poll(context) {
                Poll::Ready(Ok(batch)) => {
                    (self.retry_delay, self.last_error) = (FIRST_RETRY_DELAY, None);
                    self.state = State::Fetched(batch);
                }
                Poll::Ready(Err(error)) => {
                    // Without jitter, all devices would return together after an outage of the backend.
                    let delay = self.retry_delay.mul_f64(rand::random_range(0.5..1.0));
                    self.retry_delay = (self.retry_delay * 2).min(MAX_RETRY_DELAY);
                    self.last_error = Some(Arc::new(error));
                    self.state = State::Backoff(Box::pin(sleep(delay)));
                }
                Poll::Pending => {
                    let expired = wait.take_if(|wait| wait.as_mut().poll(context).is_ready());
                    return expired.map_or(Poll::Pending, |_| Poll::Ready(()));
                }
            },
        }
        Poll::Ready(())
    }

    /// Runs `commit` with the fetched tokens in its transaction, and then fetches more if they are due.
    pub fn run_commit<S: Storage>(
        &mut self,
        device: &mut Device<S>,
        commit: impl FnOnce(&mut Device<S>) -> Result<(), DeviceError>,
    ) -> Result<(), DeviceError> {
        if let State::Fetched((key_epoch, tokens)) = &self.state {
            device.add_credit_tokens(*key_epoch, tokens)?;
        }
        // While it is idle, a wallet that runs out starts a call right after this commit. The calls
        // that follow a failure hold up no copy, so a refusal stays reported.
        let is_expected = matches!(self.state, State::Idle) || self.is_busy();
        device.set_refilling(is_expected && self.last_error.is_none());
        commit(device)?;
        if let State::Idle | State::Fetched(_) = self.state {
            self.state = device
                .find_credit_demand()
                .map_or(State::Idle, |terms| State::Fetching {
                    call: Box::pin(self.source.clone().fetch_batch(terms.clone())),
                    wait: Some(Box::pin(sleep(MAX_WAIT))),
                });
        }
        Ok(())
    }
}

impl fmt::Debug for CreditSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CreditSource(..)")
    }
}
