//! The calls of a [`Client`] that wait for a state, and what all waiting calls share.

use std::time::Duration;

use crate::platform::{Instant, timeout};
use sorrel_sync::{BlobId, BlobState};
use sorrel_wire::mailbox::RefusalReason;
use tokio::sync::watch;

use super::{BlobSelector, Client};
use crate::{ClientError, Progress};

impl Client {
    /// Returns a handle to the same device whose waiting calls each fail with
    /// [`ClientError::TimedOut`] after `time_limit`.
    #[must_use]
    pub fn with_time_limit(&self, time_limit: Duration) -> Self {
        Self {
            time_limit: Some(time_limit),
            ..self.clone()
        }
    }

    /// Waits until a member has added this device.
    pub async fn wait_until_added(&self) -> Result<(), ClientError> {
        let addition = self.wait_for_progress(|progress| progress.is_added);
        self.limit_time(addition).await.map(drop)
    }

    /// Waits until `blob` is sent: every recipient's copy of it, and of all earlier blobs, is
    /// stored on a majority of its replicas, or acknowledged by that recipient.
    /// Fails with [`ClientError::Refused`] once only refused
    /// copies remain, for a lack of credit only if the credit source has failed; the client keeps
    /// retrying those. Fails with [`ClientError::LowMemory`] if this
    /// client cannot upload it or an earlier blob.
    pub async fn wait_until_sent(&self, blob: impl Into<BlobSelector>) -> Result<(), ClientError> {
        self.limit_time_and_keep_credit(async {
            let id = self.require_own_blob(blob.into()).await?;
            let check_sent = move |device: &mut super::SqliteDevice| {
                if device.get_blob_state(id)? >= Some(BlobState::Sent) {
                    return Ok(true);
                }
                if device.is_attempted(id) {
                    for member in device.get_status()?.members {
                        let recipient = member.device_id;
                        if let Some(reason) = member.refusal
                            && device.lacks_copy(id, recipient)
                        {
                            return Err(ClientError::Refused { recipient, reason });
                        }
                    }
                    if device.has_deferred_uploads() {
                        return Err(ClientError::LowMemory);
                    }
                }
                Ok(false)
            };
            let mut receiver = self.watch_progress();
            loop {
                let expects_credit = receiver.borrow_and_update().expects_credit;
                let result = self.check_after_each_commit(check_sent).await;
                let lacks_credit = matches!(
                    result,
                    Err(ClientError::Refused {
                        reason: RefusalReason::NoCredit,
                        ..
                    })
                );
                if !lacks_credit || !expects_credit {
                    return result;
                }
                receiver.changed().await.map_err(|_| ClientError::Closed)?;
            }
        })
        .await
    }

    /// Waits until every member, later ones included, has acknowledged `blob`. That takes as
    /// long as the longest of them stays offline.
    pub async fn wait_until_delivered(
        &self,
        blob: impl Into<BlobSelector>,
    ) -> Result<(), ClientError> {
        self.limit_time_and_keep_credit(async {
            let id = self.require_own_blob(blob.into()).await?;
            self.check_after_each_commit(move |device| {
                Ok(device.get_blob_state(id)? == Some(BlobState::Delivered))
            })
            .await
        })
        .await
    }

    /// Waits for the end of an open call of the credit source, and returns whether one has brought
    /// tokens. It does not wait for a call that follows a failure.
    pub(super) async fn wait_for_credit_call(&self) -> Result<bool, ClientError> {
        let is_expected =
            |progress: &Progress| progress.is_fetching_credit && progress.expects_credit;
        if !is_expected(&self.progress.borrow()) {
            return Ok(false);
        }
        let progress = self.wait_for_progress(|progress| !is_expected(progress));
        Ok(progress.await?.expects_credit)
    }

    /// Like [`Self::limit_time`]. After a success, an open call of the credit source gets the rest of
    /// the time limit, since the app may close the client next.
    pub(super) async fn limit_time_and_keep_credit(
        &self,
        call: impl Future<Output = Result<(), ClientError>>,
    ) -> Result<(), ClientError> {
        let start_time = Instant::now();
        self.limit_time(call).await?;
        if let Some(time_limit) = self.time_limit {
            let remaining_time = time_limit.saturating_sub(start_time.elapsed());
            let _ = timeout(remaining_time, self.wait_for_credit_call()).await;
        }
        Ok(())
    }

    pub(super) async fn limit_time<T>(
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

    /// Waits until `condition` holds. Fails as soon as [`Progress::get_failure`] has a result.
    pub(super) async fn wait_for_progress(
        &self,
        condition: impl Fn(&Progress) -> bool,
    ) -> Result<Progress, ClientError> {
        self.wait_for_progress_or_failure(condition, Progress::get_failure)
            .await
    }

    /// Waits until `condition` holds. Fails as soon as `get_failure` has a result.
    pub(super) async fn wait_for_progress_or_failure(
        &self,
        condition: impl Fn(&Progress) -> bool,
        get_failure: fn(&Progress) -> Option<ClientError>,
    ) -> Result<Progress, ClientError> {
        let mut receiver = self.watch_progress();
        let progress = receiver
            .wait_for(|progress| condition(progress) || get_failure(progress).is_some())
            .await
            .map_err(|_| ClientError::Closed)?;
        match get_failure(&progress) {
            Some(error) if !condition(&progress) => Err(error),
            _ => Ok(progress.clone()),
        }
    }

    /// Runs `is_finished` on the committed state, now and after each commit of any process, until it
    /// returns true. Fails as [`Self::wait_for_progress`] does.
    pub(super) async fn check_after_each_commit(
        &self,
        is_finished: impl Fn(&mut super::SqliteDevice) -> Result<bool, ClientError>
        + Copy
        + Send
        + 'static,
    ) -> Result<(), ClientError> {
        let mut receiver = self.watch_progress();
        loop {
            let failure = receiver.borrow_and_update().get_failure();
            if self.read_device(is_finished).await? {
                return Ok(());
            }
            failure.map_or(Ok(()), Err)?;
            receiver.changed().await.map_err(|_| ClientError::Closed)?;
        }
    }

    async fn require_own_blob(&self, selector: BlobSelector) -> Result<BlobId, ClientError> {
        let id = self.find_own_blob(selector).await?;
        id.ok_or(ClientError::UnknownBlob { seq: selector.seq })
    }
}

/// Keeps the client connected until it is dropped, also when its future is cancelled.
pub(super) struct ConnectionLease<'client>(&'client watch::Sender<usize>);

impl<'client> ConnectionLease<'client> {
    pub(super) fn acquire(client: &'client Client) -> Self {
        client.connection_leases.send_modify(|count| *count += 1);
        Self(&client.connection_leases)
    }
}

impl Drop for ConnectionLease<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}
