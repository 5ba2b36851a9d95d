//! The calls of a [`Client`] that let the other members wake this device.

use sorrel_sync::{DeviceError, PushState, SyncState};
use sorrel_wire::notifier::PushEndpoint;

use super::Client;
use super::waiting::ConnectionLease;
use crate::{ClientError, Progress};

impl Client {
    /// Commits the endpoint at which this device is woken while it has no connection, or with `None` its
    /// removal. The client registers it when it is next connected, and retries across restarts.
    ///
    /// Call it whenever the platform reports a token. The current endpoint changes nothing.
    pub async fn set_push_endpoint(
        &self,
        endpoint: Option<PushEndpoint>,
    ) -> Result<(), ClientError> {
        self.call_device(|device| device.set_push_endpoint(endpoint))
            .await
    }

    /// Waits until the notifier has the last change of the endpoint, and every member's mailbox its
    /// result. Fails with [`ClientError::PushRejected`]. An offline client connects for the duration of
    /// the call.
    pub async fn wait_until_push_updated(&self) -> Result<(), ClientError> {
        let _lease = ConnectionLease::acquire(self);
        self.limit_time_and_keep_credit(async {
            let sync = self.drain_mailbox().await?;
            let is_answered = |progress: &Progress| {
                *progress.get_sync_state(&sync) == SyncState::NotInGroup
                    || progress.push_state != PushState::Pending
            };
            let mut progress = self.wait_for_progress(is_answered).await?;
            if !matches!(progress.push_state, PushState::Rejected(_)) {
                progress = self.wait_until_flushed(&sync).await?;
            }
            match (progress.get_sync_state(&sync), progress.push_state) {
                (SyncState::Removed, _) => Err(DeviceError::Removed.into()),
                (_, PushState::Rejected(reason)) => Err(ClientError::PushRejected(reason)),
                (SyncState::NotInGroup, _) => Err(DeviceError::NotInGroup.into()),
                _ => Ok(()),
            }
        })
        .await
    }
}
