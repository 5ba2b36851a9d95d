//! Subscriptions to events and to progress.
//!
//! A foreign task can be cancelled after its Rust future has completed, which discards the result.
//! So no `async` call here returns events: waiting and taking are separate calls.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use sorrel_client::{ClientError, EventStreamError};
use tokio::sync::{Mutex as AsyncMutex, watch};

use crate::error::{ErrorKind, SorrelError};
use crate::event::Event;
use crate::sync_state::Progress;
use crate::timer_runtime::run_timed_call;

/// Most events that one wait moves out of the subscriber's queue.
const MAX_BATCH_EVENTS: usize = 1024;

/// Events in commit order. Call `wait_for_events` and `take_events` alternately.
#[derive(uniffi::Object)]
pub struct EventStream {
    source: AsyncMutex<sorrel_client::EventStream>,
    batch: Mutex<EventBatch>,
}

#[derive(Default)]
struct EventBatch {
    events: Vec<Event>,
    /// Reported once the events before it are taken.
    end: Option<EventStreamError>,
}

#[uniffi::export]
impl EventStream {
    /// Waits until `take_events` has a result. Cancelling it loses no event.
    #[uniffi::method(default(time_limit = None))]
    pub async fn wait_for_events(&self, time_limit: Option<Duration>) -> Result<(), SorrelError> {
        run_wait(time_limit, self.fill_batch()).await
    }

    /// Removes and returns the events that `wait_for_events` has received.
    pub fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.lock_batch().events)
    }
}

impl EventStream {
    pub fn new(source: sorrel_client::EventStream) -> Self {
        Self {
            source: AsyncMutex::new(source),
            batch: Mutex::default(),
        }
    }

    async fn fill_batch(&self) -> Result<(), SorrelError> {
        let mut source = self.source.lock().await;
        loop {
            match &*self.lock_batch() {
                batch if !batch.events.is_empty() => return Ok(()),
                EventBatch { end: Some(end), .. } => return Err((*end).into()),
                _ => {}
            }
            let first = source.receive_event().await;
            let queued = std::iter::from_fn(|| source.poll_event().transpose());
            let mut batch = self.lock_batch();
            batch.end = (std::iter::once(first).chain(queued).take(MAX_BATCH_EVENTS))
                .try_for_each(|event| event.map(|event| batch.events.push(event.into())))
                .err();
        }
    }

    fn lock_batch(&self) -> MutexGuard<'_, EventBatch> {
        self.batch.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The latest progress. A slow reader skips intermediate values.
#[derive(uniffi::Object)]
pub struct ProgressWatcher(Mutex<watch::Receiver<sorrel_client::Progress>>);

#[uniffi::export]
impl ProgressWatcher {
    /// Returns the latest progress.
    pub fn get_progress(&self) -> Progress {
        self.lock_receiver().borrow_and_update().clone().into()
    }

    /// Waits until the progress was replaced since the last `get_progress`.
    #[uniffi::method(default(time_limit = None))]
    pub async fn wait_for_change(&self, time_limit: Option<Duration>) -> Result<(), SorrelError> {
        let mut receiver = self.lock_receiver().clone();
        let change = async { Ok(receiver.changed().await.map_err(|_| ClientError::Closed)?) };
        run_wait(time_limit, change).await
    }
}

impl ProgressWatcher {
    pub fn new(receiver: watch::Receiver<sorrel_client::Progress>) -> Self {
        Self(Mutex::new(receiver))
    }

    fn lock_receiver(&self) -> MutexGuard<'_, watch::Receiver<sorrel_client::Progress>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn run_wait(
    time_limit: Option<Duration>,
    wait: impl Future<Output = Result<(), SorrelError>>,
) -> Result<(), SorrelError> {
    let time_limit = time_limit.unwrap_or(Duration::MAX);
    run_timed_call(async {
        let result = tokio::time::timeout(time_limit, wait).await;
        result.map_err(|_| SorrelError::Retryable {
            kind: ErrorKind::TimedOut,
            detail: format!("timeout after time_limit={time_limit:?}"),
        })?
    })
    .await
}
