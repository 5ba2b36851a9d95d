//! The calls of a [`Client`] that report completeness. Each needs the relay's answer to a request that
//! was sent after the call began, because a connection can be dead without any sign.

use std::time::Duration;

use sorrel_sync::DeviceId;
use tokio::time::timeout;

use super::Client;
use super::waiting::ConnectionLease;
use crate::worker::Worker;
use crate::{ClientError, ConnectionState, Progress, SyncPhase};

/// How long a sync stays for a peer's answer after the last received data. A peer that is online
/// answers within it.
const PEER_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// A connection from before the call is replaced if it is silent for a quarter of the call's time
/// limit, within these bounds. The upper one is twice the longest supported round trip.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// How far [`Client::sync_once`] got. Whatever it received is committed in every case.
#[derive(Debug, Clone)]
pub enum SyncOutcome {
    /// Every blob that was sent before the call is in the inbox or in a loss report. The outbox and
    /// the acknowledgments are uploaded, except for refused copies.
    Synced,
    /// The mailbox is drained, but blobs must still come from a peer. They are requested, and the
    /// peer answers through the relay, so a later call continues.
    ///
    /// Without `silent_members`, a low-memory client has left a large blob to a client without that
    /// limit: one that it has received, or one that it has to upload.
    Waiting {
        /// Number of the blobs that the inbox lacks. Zero if only uploads are left, or if no member
        /// has said yet which blobs exist.
        missing_count: u64,
        /// The members that have not answered.
        silent_members: Vec<DeviceId>,
    },
    /// No member has added this device.
    NotInGroup,
    /// The device was removed from its group.
    Removed,
    /// The time limit passed first.
    TimedOut {
        /// The connection at that time, with the reason if there was none.
        connection: ConnectionState,
    },
}

impl Client {
    /// Syncs until nothing is left to do or `time_limit` has passed, as in a phone's background
    /// task. An offline client connects for the duration of the call.
    pub async fn sync_once(&self, time_limit: Duration) -> Result<SyncOutcome, ClientError> {
        let _lease = ConnectionLease::acquire(self);
        let client = self.with_time_limit(time_limit);
        let mut is_drained = false;
        let sync = async {
            client.drain_mailbox().await?;
            is_drained = true;
            client.flush_while_peers_answer().await
        };
        let result = timeout(time_limit, sync).await;
        let is_finished = result.is_ok();
        let progress = result.unwrap_or_else(|_| Ok(self.progress.borrow().clone()))?;
        if let Some(error) = progress.storage_error {
            return Err(error);
        }
        Ok(match progress.phase {
            SyncPhase::Removed => SyncOutcome::Removed,
            SyncPhase::Waiting { missing_count } if is_drained => SyncOutcome::Waiting {
                missing_count,
                silent_members: progress.silent_members,
            },
            SyncPhase::Synced { .. } if is_finished && progress.has_deferred_uploads => {
                SyncOutcome::Waiting {
                    missing_count: 0,
                    silent_members: Vec::new(),
                }
            }
            SyncPhase::Synced { .. } if is_finished => SyncOutcome::Synced,
            SyncPhase::NotInGroup if is_finished => SyncOutcome::NotInGroup,
            _ => SyncOutcome::TimedOut {
                connection: progress.connection,
            },
        })
    }

    /// Waits until the mailbox is drained and the relay has confirmed or refused everything that
    /// this device has to upload, including acknowledgments that would otherwise be delayed. An
    /// offline client connects for the duration of the call. A low-memory client uploads what it can, and
    /// then fails with [`ClientError::LowMemory`] if something is left.
    pub async fn flush(&self) -> Result<(), ClientError> {
        let _lease = ConnectionLease::acquire(self);
        self.limit_time(async {
            self.drain_mailbox().await?;
            let progress = self.wait_until_flushed().await?;
            match progress.has_deferred_uploads && progress.phase != SyncPhase::Removed {
                true => Err(ClientError::LowMemory),
                false => Ok(()),
            }
        })
        .await
    }

    /// Starts a new drain and waits for its end. The caller holds a [`ConnectionLease`].
    pub(super) async fn drain_mailbox(&self) -> Result<(), ClientError> {
        let was_connected = self.progress.borrow().connection.is_connected();
        self.call_device(|device| {
            device.request_sync();
            Ok(())
        })
        .await?;
        if was_connected {
            self.replace_connection_if_silent().await?;
        }
        let is_drained = |progress: &Progress| progress.phase != SyncPhase::Pending;
        let progress = self.wait_for_progress(is_drained).await?;
        match progress.phase {
            SyncPhase::Forked => Err(ClientError::Forked),
            _ => Ok(()),
        }
    }

    /// Flushes again after each arrival while blobs are missing.
    pub(super) async fn flush_while_peers_answer(&self) -> Result<Progress, ClientError> {
        loop {
            let flushed = self.wait_until_flushed().await?;
            if !matches!(flushed.phase, SyncPhase::Waiting { .. }) {
                return Ok(flushed);
            }
            let answer = self.wait_for_progress(|progress| {
                !matches!(progress.phase, SyncPhase::Waiting { .. })
                    || progress.arrival_count != flushed.arrival_count
                    || progress.transfer_progress_count != flushed.transfer_progress_count
            });
            if timeout(PEER_ANSWER_TIMEOUT, answer).await.is_err() {
                return Ok(flushed);
            }
        }
    }

    /// Watches the current connection until the drain ends. One sign of life is not enough, since a
    /// proxy can acknowledge bytes that it never forwards.
    async fn replace_connection_if_silent(&self) -> Result<(), ClientError> {
        let silence_timeout = (self.time_limit.unwrap_or(Duration::MAX) / 4)
            .clamp(MIN_SILENCE_TIMEOUT, MAX_SILENCE_TIMEOUT);
        let is_draining = |progress: &Progress| {
            progress.phase == SyncPhase::Pending && progress.connection.is_connected()
        };
        let mut progress = self.progress.borrow().clone();
        while is_draining(&progress) {
            let traffic = measure_traffic(&progress);
            let change = self
                .wait_for_progress(|next| !is_draining(next) || measure_traffic(next) != traffic);
            let Ok(result) = timeout(silence_timeout, change).await else {
                let reconnect = |worker: &mut Worker| {
                    worker.reconnect();
                    Ok(())
                };
                return self.call_worker(reconnect).await;
            };
            progress = result?;
        }
        Ok(())
    }

    /// Acknowledgments are made due only once the device is idle, so that a backlog costs one
    /// acknowledgment and not one per commit.
    async fn wait_until_flushed(&self) -> Result<Progress, ClientError> {
        let is_outside_group = |progress: &Progress| {
            matches!(progress.phase, SyncPhase::NotInGroup | SyncPhase::Removed)
        };
        let is_finished = |progress: &Progress| {
            let is_drained = matches!(
                progress.phase,
                SyncPhase::Waiting { .. } | SyncPhase::Synced { .. }
            );
            is_outside_group(progress) || is_drained && progress.is_idle
        };
        loop {
            self.wait_for_progress(is_finished).await?;
            let is_flushed = self.call_device(|device| {
                let is_idle = device.is_idle();
                if is_idle {
                    device.flush_acknowledgments();
                }
                Ok(is_idle)
            });
            let is_flushed = is_flushed.await?;
            let progress = self.progress.borrow().clone();
            if is_finished(&progress) && (is_flushed || is_outside_group(&progress)) {
                return Ok(progress);
            }
        }
    }
}

/// Returns a value that changes with every sign of life from the gateway.
fn measure_traffic(progress: &Progress) -> [u64; 2] {
    [
        progress.counters.downloaded_bytes,
        progress.transfer_progress_count,
    ]
}
