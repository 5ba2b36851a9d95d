//! The calls of a [`Client`] that wait for the relay or for other devices.

use std::time::Duration;

use sorrel_sync::{BlobState, DeviceError};
use tokio::sync::watch;
use tokio::time::timeout;

use super::Client;
use crate::{ClientError, ConnectionState, Progress, SyncPhase};

/// How long [`Client::sync_once`] stays for a peer's answer after the last received cell. A peer that
/// is online answers within it.
const PEER_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// How far [`Client::sync_once`] got. Whatever it received is committed in every case.
#[derive(Debug, Clone)]
pub enum SyncOutcome {
    /// The inbox is complete, and the outbox and the acknowledgments are uploaded, except for
    /// refused copies.
    Synced,
    /// The mailbox is drained, but known blobs must still come from a peer. They are requested,
    /// and the peer answers through the relay, so a later call continues.
    Waiting {
        /// Number of those blobs.
        missing_count: u64,
    },
    /// The mailbox is drained, and no member has added this device.
    NotInGroup,
    /// The device was removed from its group.
    Removed,
    /// The deadline passed first.
    TimedOut {
        /// The connection at that time, with the reason if there was none.
        connection: ConnectionState,
    },
}

impl Client {
    /// Returns a handle to the same device whose waiting calls each fail with
    /// [`ClientError::TimedOut`] after `time_limit`. They need a Tokio runtime.
    #[must_use]
    pub fn with_time_limit(&self, time_limit: Duration) -> Self {
        Self {
            time_limit: Some(time_limit),
            ..self.clone()
        }
    }

    /// Syncs until nothing is left to do or `time_limit` has passed, as in a phone's background
    /// task. An offline client connects for the duration of the call.
    pub async fn sync_once(&self, time_limit: Duration) -> Result<SyncOutcome, ClientError> {
        let _lease = ConnectionLease::acquire(self);
        let result = timeout(time_limit, self.flush_while_peers_answer()).await;
        let is_finished = result.is_ok();
        let progress = result.unwrap_or_else(|_| Ok(self.progress.borrow().clone()))?;
        if let Some(error) = progress.storage_error {
            return Err(error);
        }
        Ok(match progress.phase {
            SyncPhase::Removed => SyncOutcome::Removed,
            SyncPhase::Waiting { missing_count } => SyncOutcome::Waiting { missing_count },
            SyncPhase::Synced { .. } if is_finished => SyncOutcome::Synced,
            SyncPhase::Pending if is_finished => SyncOutcome::NotInGroup,
            _ => SyncOutcome::TimedOut {
                connection: progress.connection,
            },
        })
    }

    /// Waits until the mailbox is drained and the relay has confirmed or refused everything that
    /// this device has to upload, including acknowledgments that would otherwise be delayed. An
    /// offline client connects for the duration of the call.
    pub async fn flush(&self) -> Result<(), ClientError> {
        let _lease = ConnectionLease::acquire(self);
        self.limit_time(self.wait_until_flushed()).await.map(drop)
    }

    /// Waits until a member has added this device.
    pub async fn wait_until_added(&self) -> Result<(), ClientError> {
        let mut receiver = self.watch_progress();
        let addition = wait_for_progress(&mut receiver, |progress| progress.is_added);
        self.limit_time(addition).await.map(drop)
    }

    /// Waits until blob `seq` is sent: every recipient's copy of it, and of all earlier blobs, is
    /// stored on a majority of its replicas. Fails with [`ClientError::Refused`] once only refused
    /// copies remain; the client keeps retrying those.
    pub async fn wait_until_sent(&self, seq: u64) -> Result<(), ClientError> {
        self.limit_time(self.wait_until_sent_or_refused(seq)).await
    }

    /// Waits until every recipient has acknowledged blob `seq`, which takes as long as the longest
    /// of them stays offline.
    pub async fn wait_until_delivered(&self, seq: u64) -> Result<(), ClientError> {
        self.limit_time(async {
            if self.get_existing_state(seq).await? < BlobState::Delivered {
                let is_delivered = |progress: &Progress| progress.last_delivered_seq >= seq;
                wait_for_progress(&mut self.watch_progress(), is_delivered).await?;
            }
            Ok(())
        })
        .await
    }

    async fn limit_time<T>(
        &self,
        call: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let Some(time_limit) = self.time_limit else {
            return call.await;
        };
        timeout(time_limit, call).await.unwrap_or_else(|_| {
            Err(ClientError::TimedOut {
                time_limit,
                connection: self.progress.borrow().connection.clone(),
            })
        })
    }

    async fn wait_until_sent_or_refused(&self, seq: u64) -> Result<(), ClientError> {
        if self.get_existing_state(seq).await? >= BlobState::Sent {
            return Ok(());
        }
        let mut receiver = self.watch_progress();
        loop {
            let progress = wait_for_progress(&mut receiver, |progress| {
                progress.last_sent_seq >= seq || progress.is_idle
            })
            .await?;
            if progress.last_sent_seq >= seq {
                return Ok(());
            }
            for member in self.get_status().await?.members {
                let is_copy_queued = member.queued_count > 0;
                if let Some(reason) = member.refusal.filter(|_| is_copy_queued)
                    && self.get_existing_state(seq).await? == BlobState::Queued
                {
                    let recipient = member.device_id;
                    return Err(ClientError::Refused { recipient, reason });
                }
            }
            if receiver.borrow_and_update().last_sent_seq < seq {
                receiver.changed().await.map_err(|_| ClientError::Closed)?;
            }
        }
    }

    async fn get_existing_state(&self, seq: u64) -> Result<BlobState, ClientError> {
        (self.get_blob_state(seq).await?).ok_or(ClientError::UnknownBlob { seq })
    }

    /// Flushes again after each cell that arrives while blobs are missing.
    async fn flush_while_peers_answer(&self) -> Result<Progress, ClientError> {
        let mut receiver = self.watch_progress();
        loop {
            let flushed = self.wait_until_flushed().await?;
            let is_complete =
                matches!(flushed.phase, SyncPhase::Synced { .. } | SyncPhase::Removed);
            if is_complete || !flushed.is_added {
                return Ok(flushed);
            }
            let answer = receiver.wait_for(|progress| {
                progress.phase != flushed.phase
                    || progress.count_received_cells() != flushed.count_received_cells()
            });
            if timeout(PEER_ANSWER_TIMEOUT, answer).await.is_err()
                && flushed.phase != SyncPhase::Pending
            {
                return Ok(flushed);
            }
        }
    }

    /// Acknowledgments are made due only once the device is idle, so that a backlog costs one
    /// acknowledgment and not one per commit.
    async fn wait_until_flushed(&self) -> Result<Progress, ClientError> {
        let is_finished =
            |progress: &Progress| progress.phase == SyncPhase::Removed || progress.is_idle;
        let mut receiver = self.watch_progress();
        loop {
            let is_flushed = self.call_device(|device| {
                let is_idle = device.is_idle();
                if is_idle {
                    device.flush_acknowledgments();
                }
                Ok(is_idle)
            });
            let is_flushed = is_flushed.await?;
            let progress = receiver.borrow_and_update().clone();
            if is_finished(&progress) && (is_flushed || progress.phase == SyncPhase::Removed) {
                return Ok(progress);
            }
            wait_for_progress(&mut receiver, is_finished).await?;
        }
    }
}

/// Waits until `condition` holds. Fails if the device is removed or the relay rejects it first.
async fn wait_for_progress(
    receiver: &mut watch::Receiver<Progress>,
    condition: impl Fn(&Progress) -> bool,
) -> Result<Progress, ClientError> {
    let get_failure = |progress: &Progress| match progress.phase {
        SyncPhase::Removed => Some(DeviceError::Removed.into()),
        _ => progress.get_rejection(),
    };
    let progress = receiver
        .wait_for(|progress| condition(progress) || get_failure(progress).is_some())
        .await
        .map_err(|_| ClientError::Closed)?;
    match get_failure(&progress) {
        Some(error) if !condition(&progress) => Err(error),
        _ => Ok(progress.clone()),
    }
}

/// Keeps the client connected until it is dropped, also when its future is cancelled.
struct ConnectionLease<'client>(&'client watch::Sender<usize>);

impl<'client> ConnectionLease<'client> {
    fn acquire(client: &'client Client) -> Self {
        client.connection_leases.send_modify(|count| *count += 1);
        Self(&client.connection_leases)
    }
}

impl Drop for ConnectionLease<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}
