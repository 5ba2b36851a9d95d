//! The writes that wait for room in the worker's queue, in the order of their calls.
//!
//! The worker admits them, and not their callers. Behind a fair lock instead, a future that its app has
//! stopped polling, as in a branch of `select!`, would block every later write.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use sorrel_sync::MAX_BLOB_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::Call;
use crate::ClientError;

/// Most blob bytes that wait for their commit. Further senders wait.
const MAX_QUEUED_BYTES: usize = MAX_BLOB_BYTES;

/// One call of the worker, which holds its permit until its commit.
pub(crate) struct WritePart {
    pub data_bytes: usize,
    pub build_call: Box<dyn FnOnce(OwnedSemaphorePermit) -> Call + Send>,
}

struct WaitingWrite {
    parts: VecDeque<WritePart>,
    /// Once its caller has dropped the receiver, no further part is admitted.
    admission: oneshot::Sender<()>,
}

/// It has one entry for each future that waits, and those of some that were dropped.
pub(crate) struct WriteQueue {
    /// `None` once the worker has ended.
    writes: Mutex<Option<VecDeque<WaitingWrite>>>,
    calls: mpsc::WeakSender<Call>,
    queued_bytes: Arc<Semaphore>,
}

/// The worker's handle. Its drop fails the writes that wait.
pub(crate) struct WriteAdmitter(pub Arc<WriteQueue>);

impl WriteQueue {
    pub fn new(calls: &mpsc::Sender<Call>) -> Self {
        Self {
            writes: Mutex::new(Some(VecDeque::new())),
            calls: calls.downgrade(),
            queued_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
        }
    }

    /// Returns once `parts` and all earlier writes are in the worker's queue.
    pub async fn submit_write(
        &self,
        parts: impl Into<VecDeque<WritePart>>,
    ) -> Result<(), ClientError> {
        let (admission, receiver) = oneshot::channel();
        if let Some(writes) = &mut *self.lock_writes() {
            if writes.len().is_power_of_two() {
                writes.retain(|write| !write.admission.is_closed());
            }
            let parts = parts.into();
            writes.push_back(WaitingWrite { parts, admission });
            self.admit_writes(writes);
        } else {
            return Err(ClientError::Closed);
        }
        receiver.await.map_err(|_| ClientError::Closed)
    }

    /// Returns `None` at the first part that has no room.
    fn admit_writes(&self, writes: &mut VecDeque<WaitingWrite>) -> Option<()> {
        let calls = self.calls.upgrade()?;
        loop {
            let WaitingWrite { parts, admission } = writes.front_mut()?;
            while let Some(part) = parts.front().filter(|_| !admission.is_closed()) {
                let queued_bytes = Arc::clone(&self.queued_bytes);
                let permit = queued_bytes
                    .try_acquire_many_owned(part.data_bytes as u32)
                    .ok()?;
                calls
                    .try_reserve()
                    .ok()?
                    .send((parts.pop_front()?.build_call)(permit));
            }
            let _ = writes.pop_front()?.admission.send(());
        }
    }

    fn lock_writes(&self) -> MutexGuard<'_, Option<VecDeque<WaitingWrite>>> {
        self.writes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl WriteAdmitter {
    /// Follows everything that makes room: the taking of calls, and their end.
    pub(super) fn admit_writes(&self) {
        if let Some(writes) = &mut *self.0.lock_writes() {
            self.0.admit_writes(writes);
        }
    }
}

impl Drop for WriteAdmitter {
    fn drop(&mut self) {
        *self.0.lock_writes() = None;
    }
}
