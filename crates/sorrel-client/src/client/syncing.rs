//! The calls of a [`Client`] that report completeness. Each needs the relay's answer to a request that
//! was sent after the call began, because a connection can be dead without any sign. Each waits only for
//! what was due then, so it ends while members, the app or other calls stay active.

use std::time::Duration;

use crate::platform::timeout;
use sorrel_sync::{DeviceId, SyncHandle, SyncState};

use super::Client;
use super::waiting::ConnectionLease;
use crate::{ClientError, ConnectionState, Progress, SyncPhase};

/// How long a sync stays for a peer's answer after the last received data. A peer that is online
/// answers within it.
const PEER_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// How far [`Client::sync_once`] got. Whatever it received is committed in every case.
#[derive(Debug, Clone)]
pub enum SyncOutcome {
    /// Every blob that was sent before the call has an inbox entry, which for history may be `Deferred`. The blobs that
    /// were in the outbox then, and the acknowledgments, are uploaded, except for refused copies.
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
    /// Syncs until what was due at the call is done or `time_limit` has passed, as in a phone's
    /// background task. An offline client connects for the duration of the call. Calls may overlap.
    pub async fn sync_once(&self, time_limit: Duration) -> Result<SyncOutcome, ClientError> {
        self.run_sync(time_limit, false).await
    }

    /// Like [`Self::sync_once`], but it waits for silent members until `time_limit`. Repeating that call
    /// instead may never end, because each repetition also waits for the blobs that were sent since.
    /// It serves `sorrel device recv`, and is not part of the API.
    #[doc(hidden)]
    pub async fn sync_until_complete(
        &self,
        time_limit: Duration,
    ) -> Result<SyncOutcome, ClientError> {
        self.run_sync(time_limit, true).await
    }

    async fn run_sync(
        &self,
        time_limit: Duration,
        should_await_silent_members: bool,
    ) -> Result<SyncOutcome, ClientError> {
        let _lease = ConnectionLease::acquire(self);
        let client = self.with_time_limit(time_limit);
        let (mut drained_sync, mut is_finished) = (None, false);
        let run_sync = async {
            let sync = drained_sync.insert(client.drain_mailbox().await?);
            let mut progress = client.flush_while_peers_answer(sync).await?;
            while should_await_silent_members && is_waiting(&progress, sync) {
                (client.wait_for_sync(sync, |progress| !is_waiting(progress, sync))).await?;
                progress = client.flush_while_peers_answer(sync).await?;
            }
            is_finished = true;
            // The issuer has counted the tokens, and refused copies may need them.
            match client.wait_for_credit_call().await {
                Ok(true) => {
                    is_finished = false;
                    let progress = client.flush_while_peers_answer(sync).await?;
                    is_finished = true;
                    Ok(progress)
                }
                _ => Ok::<_, ClientError>(progress),
            }
        };
        let result = timeout(time_limit, run_sync).await;
        let progress = result.unwrap_or_else(|_| Ok(self.progress.borrow().clone()))?;
        if let Some(error) = &progress.storage_error {
            return Err(error.clone());
        }
        let state = drained_sync.map(|sync| progress.get_sync_state(&sync).clone());
        Ok(match state {
            Some(SyncState::Removed) => SyncOutcome::Removed,
            Some(SyncState::Waiting {
                missing,
                silent_members,
            }) if is_finished || progress.connection.is_connected() => SyncOutcome::Waiting {
                missing_count: missing,
                silent_members,
            },
            Some(SyncState::Synced { .. }) if is_finished && progress.has_deferred_uploads => {
                SyncOutcome::Waiting {
                    missing_count: 0,
                    silent_members: Vec::new(),
                }
            }
            Some(SyncState::Synced { .. }) if is_finished => SyncOutcome::Synced,
            Some(SyncState::NotInGroup) if is_finished => SyncOutcome::NotInGroup,
            _ => SyncOutcome::TimedOut {
                connection: progress.connection,
            },
        })
    }

    /// Waits until the mailbox is drained and the relay has confirmed or refused everything that
    /// this device had to upload at the call, including acknowledgments that would otherwise be delayed. An
    /// offline client connects for the duration of the call. A low-memory client uploads what it can, and
    /// then fails with [`ClientError::LowMemory`] if something is left.
    pub async fn flush(&self) -> Result<(), ClientError> {
        let _lease = ConnectionLease::acquire(self);
        self.limit_time(async {
            let sync = self.drain_mailbox().await?;
            let mut progress = self.wait_until_flushed(&sync).await?;
            if let Ok(true) = self.wait_for_credit_call().await {
                progress = self.wait_until_flushed(&sync).await?;
            }
            match progress.has_deferred_uploads && progress.phase != SyncPhase::Removed {
                true => Err(ClientError::LowMemory),
                false => Ok(()),
            }
        })
        .await
    }

    /// Starts a sync and waits for the end of its drain. The caller holds a [`ConnectionLease`].
    pub(super) async fn drain_mailbox(&self) -> Result<SyncHandle, ClientError> {
        self.start_sync(false).await
    }

    /// Like [`Self::drain_mailbox`], but it waits only until the roster is current.
    pub(super) async fn check_roster(&self) -> Result<SyncHandle, ClientError> {
        self.start_sync(true).await
    }

    async fn start_sync(&self, is_roster_sufficient: bool) -> Result<SyncHandle, ClientError> {
        let sync = self.call_device(|device| Ok(device.start_sync())).await?;
        let is_answered = |progress: &Progress| {
            let report = &progress.sync_reports[&sync.get_id()];
            report.state != SyncState::Draining || is_roster_sufficient && report.is_roster_checked
        };
        self.wait_for_sync(&sync, is_answered).await?;
        Ok(sync)
    }

    /// Flushes again after each step of the repair while blobs are missing.
    pub(super) async fn flush_while_peers_answer(
        &self,
        sync: &SyncHandle,
    ) -> Result<Progress, ClientError> {
        loop {
            let flushed = self.wait_until_flushed(sync).await?;
            if !is_waiting(&flushed, sync) {
                return Ok(flushed);
            }
            let has_answer = |progress: &Progress| {
                !is_waiting(progress, sync)
                    || !progress.connection.is_connected()
                    || progress.counters.repair_steps != flushed.counters.repair_steps
            };
            if !self.wait_for_answer(has_answer).await? {
                return Ok(flushed);
            }
        }
    }

    /// Returns whether `has_answer` holds within [`PEER_ANSWER_TIMEOUT`], or after the message that a slow
    /// link is delivering at that time.
    async fn wait_for_answer(
        &self,
        has_answer: impl Fn(&Progress) -> bool,
    ) -> Result<bool, ClientError> {
        let mut previous_count = self.progress.borrow().transfer_progress_count;
        let mut final_bytes = None;
        loop {
            let change = self.wait_for_progress(|progress| {
                has_answer(progress)
                    || final_bytes.is_some_and(|bytes| bytes < progress.counters.downloaded_bytes)
            });
            if let Ok(progress) = timeout(PEER_ANSWER_TIMEOUT, change).await {
                return Ok(has_answer(&progress?));
            }
            let progress = self.progress.borrow();
            let count = progress.transfer_progress_count;
            if std::mem::replace(&mut previous_count, count) == count {
                return Ok(false);
            }
            final_bytes.get_or_insert(progress.counters.downloaded_bytes);
        }
    }

    pub(super) async fn wait_until_flushed(
        &self,
        sync: &SyncHandle,
    ) -> Result<Progress, ClientError> {
        let id = sync.get_id();
        self.call_device(move |device| {
            device.flush_sync(id);
            Ok(())
        })
        .await?;
        self.wait_for_sync(sync, |progress| progress.sync_reports[&id].is_flushed)
            .await
    }

    async fn wait_for_sync(
        &self,
        sync: &SyncHandle,
        condition: impl Fn(&Progress) -> bool,
    ) -> Result<Progress, ClientError> {
        let progress = self
            .wait_for_progress_or_failure(condition, Progress::get_sync_failure)
            .await?;
        match progress.get_sync_state(sync) {
            SyncState::Forked => Err(ClientError::Forked),
            _ => Ok(progress),
        }
    }
}

fn is_waiting(progress: &Progress, sync: &SyncHandle) -> bool {
    matches!(progress.get_sync_state(sync), SyncState::Waiting { .. })
}
