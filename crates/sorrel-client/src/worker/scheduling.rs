//! The worker's loop: when it commits, reads, waits for the write lock, and suspends.

use std::time::Duration;

use crate::platform::{Instant, sleep_until, timeout, yield_now};
use sorrel_sync::StorageError;
use tokio::sync::{mpsc, oneshot};

use super::Worker;
use super::calls::{CallBatch, Control, Receivers};
use crate::{ClientError, LockTimeoutError};

/// Longest wait for the write lock during which the worker answers no read and no suspension.
const LOCK_WAIT_INTERVAL: Duration = Duration::from_millis(10);

/// Longest delay of a disconnection for wake-ups. It covers two round trips and a gateway's random delay.
const WAKE_UP_TIMEOUT: Duration = Duration::from_secs(1);

/// A close also waits for this many handshakes of the link, within the maximum. They cover a rejected
/// ticket, the search for its replacement and the second request.
const CLOSING_HANDSHAKE_COUNT: u32 = 4;
const MAX_CLOSING_TIMEOUT: Duration = Duration::from_secs(10);

enum LockWait {
    /// The lock is held, or the commit will report why it cannot be.
    Finished,
    /// A control message or a close takes precedence.
    Interrupted,
    TimedOut,
}

impl Worker {
    /// Runs until a close or until every client handle is dropped.
    pub(crate) async fn run(mut self, mut receivers: Receivers) {
        let mut batch = CallBatch::default();
        while !batch.is_closing || !batch.writes.is_empty() {
            receivers.writes.admit_writes();
            // Lets the runtime poll the socket even if calls never stop arriving.
            yield_now().await;
            if self.get_storage().restore_deferred_reserve() {
                // A browser closes the reserve after each change.
                yield_now().await;
            }
            let control = self.wait_for_work(&mut batch, &mut receivers).await;
            if let Some(Control::Suspend { reply }) = control {
                self.suspend(reply, &mut receivers.controls).await;
            }
            let lease_count = *receivers.leases.borrow_and_update();
            if lease_count > std::mem::replace(&mut self.connection_lease_count, lease_count) {
                self.driver.skip_backoff();
            }

            batch.take_calls(&mut receivers);
            self.is_commit_due |= !batch.writes.is_empty();
            if self.is_commit_due {
                match self.wait_for_write_lock(&mut batch, &mut receivers) {
                    LockWait::Finished => self.commit_writes(std::mem::take(&mut batch.writes)),
                    LockWait::Interrupted => {}
                    LockWait::TimedOut => self.report_lock_timeout(&mut batch),
                }
            }
            self.run_reads(&mut batch);
            if !self.should_connect() && self.driver.get_connection_state().is_connected() {
                self.finish_wake_ups(WAKE_UP_TIMEOUT).await;
                self.disconnect();
            }
        }
        let link_delay = self.driver.get_handshake_duration() * CLOSING_HANDSHAKE_COUNT;
        self.finish_wake_ups((WAKE_UP_TIMEOUT + link_delay).min(MAX_CLOSING_TIMEOUT))
            .await;
        // SQLite deletes the log only if no other process has the directory open.
        self.truncate_wal();
    }

    /// Returns when there is a call in `batch`, a control message, or a reason to commit.
    async fn wait_for_work(
        &mut self,
        batch: &mut CallBatch,
        receivers: &mut Receivers,
    ) -> Option<Control> {
        loop {
            let truncation_timer =
                sleep_until(self.wal_truncation_deadline.unwrap_or_else(Instant::now));
            tokio::select! {
                biased;
                Some(control) = receivers.controls.recv() => return Some(control),
                () = truncation_timer, if self.wal_truncation_deadline.is_some() => {
                    self.truncate_wal();
                    continue;
                }
                () = self.driver.wait_for_input() => {}
                () = std::future::ready(()), if self.is_commit_due => {}
                Ok(()) = receivers.leases.changed() => {}
                call = receivers.calls.recv() => {
                    batch.push_call(call);
                    return None;
                }
                () = self.commit_watcher.wait_for_commit() => {
                    // After a storage error, the driver's timer paces the retries.
                    if self.has_commit_failed || !self.get_storage().has_foreign_commit().unwrap_or(true) {
                        continue;
                    }
                }
            }
            self.is_commit_due = true;
            return None;
        }
    }

    /// Starts the write transaction. While another process has the lock, reads are answered.
    fn wait_for_write_lock(
        &mut self,
        batch: &mut CallBatch,
        receivers: &mut Receivers,
    ) -> LockWait {
        let mut start_time = Instant::now();
        while !(self.get_storage()).try_begin_write(LOCK_WAIT_INTERVAL) {
            let had_writes = !batch.writes.is_empty();
            batch.take_calls(receivers);
            if !had_writes && !batch.writes.is_empty() {
                // The first call gets the whole timeout, however long the protocol has waited.
                start_time = Instant::now();
            }
            self.run_reads(batch);
            if !receivers.controls.is_empty() || batch.is_closing && batch.writes.is_empty() {
                return LockWait::Interrupted;
            }
            if start_time.elapsed() >= self.lock_timeout {
                return LockWait::TimedOut;
            }
        }
        LockWait::Finished
    }

    /// Drops the connection, so that the relay keeps no cells in flight to a client that is stuck.
    fn report_lock_timeout(&mut self, batch: &mut CallBatch) {
        let error = ClientError::from(StorageError::Backend(Box::new(LockTimeoutError)));
        self.progress.storage_error = Some(error.clone());
        self.disconnect();
        for write in batch.writes.drain(..) {
            write.fail(error.clone());
        }
    }

    fn run_reads(&mut self, batch: &mut CallBatch) {
        for read in batch.reads.drain(..) {
            read(self);
        }
    }

    /// Touches neither the files nor the network until [`Control::Resume`]. Received messages that
    /// are not committed were not acked, so nothing is lost if the process never resumes.
    async fn suspend(
        &mut self,
        reply: oneshot::Sender<()>,
        controls: &mut mpsc::Receiver<Control>,
    ) {
        self.finish_wake_ups(WAKE_UP_TIMEOUT).await;
        self.disconnect();
        self.truncate_wal();
        let _ = reply.send(());
        while let Some(Control::Suspend { reply }) = controls.recv().await {
            let _ = reply.send(());
        }
    }

    /// Tells the members that this device stops listening, and sends the wake-ups that are due. It gives
    /// up if another process has the lock: the connection's will then wakes this device.
    async fn finish_wake_ups(&mut self, time_limit: Duration) {
        self.is_stopping = true;
        if self.update_listening() {
            let finish = async {
                while self.get_storage().try_begin_write(LOCK_WAIT_INTERVAL) {
                    self.commit();
                    if !self.update_listening() {
                        break;
                    }
                    self.driver.wait_for_input().await;
                }
            };
            let _ = timeout(time_limit, finish).await;
        }
        let _ = timeout(Duration::ZERO, self.driver.flush_messages()).await;
        self.is_stopping = false;
    }

    /// The next commit connects again.
    fn disconnect(&mut self) {
        self.driver.set_online(false);
        self.is_commit_due = true;
        self.update_progress();
        self.progress_sender.send_replace(self.progress.clone());
    }
}
