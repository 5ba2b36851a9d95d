//! [`Client::prune`], in short transactions.
//!
//! Each freed page is overwritten through the write-ahead log. One transaction would need as much free
//! space as it deletes, and would hold up every other call and process.

use sorrel_sync::{Cursor, DeviceError};
use tokio::sync::oneshot;

use super::{Client, SqliteDevice};
use crate::ClientError;
use crate::worker::{Call, Worker};

/// The writes of one transaction, unless a single blob is larger.
const PRUNE_STEP_BYTES: usize = 2 * 1024 * 1024;

/// A step that does not fit is halved down to this size.
const MIN_PRUNE_STEP_BYTES: usize = 64 * 1024;

impl Client {
    /// Deletes the inbox entries up to `through`, and the records that every member has
    /// acknowledged, and returns their space to the file system. Returns the number of deleted
    /// records. A later device gets them from another member, or else a loss report.
    ///
    /// It commits in steps, so a call that fails or is cancelled may have done a part. Repeat it then.
    pub async fn prune(&self, through: Option<Cursor>) -> Result<u64, ClientError> {
        let checkpoint = |worker: &mut Worker| worker.get_storage().checkpoint_with_reserve();
        let mut has_released_reserve = self.run_between_commits(checkpoint).await;
        let result = self
            .run_prune_steps(through, &mut has_released_reserve)
            .await;
        // Also after a failure, since earlier steps have freed pages.
        while self
            .run_between_commits(|worker| worker.release_free_pages())
            .await
        {}
        if !matches!(result, Ok(0)) {
            // A full disk may have ended the connection.
            self.run_between_commits(Worker::skip_backoff).await;
        }
        if has_released_reserve {
            self.run_between_commits(|worker| worker.get_storage().restore_reserve())
                .await;
        }
        result
    }

    async fn run_prune_steps(
        &self,
        through: Option<Cursor>,
        has_released_reserve: &mut bool,
    ) -> Result<u64, ClientError> {
        let (mut record_count, mut is_first_step) = (0, true);
        let mut step_bytes = PRUNE_STEP_BYTES;
        loop {
            let run_step = move |device: &mut SqliteDevice| {
                match device.prune_step(through, step_bytes) {
                    // Another call has pruned past `through` since the first step.
                    Err(DeviceError::UnknownCursor) if !is_first_step => {
                        device.prune_step(None, step_bytes)
                    }
                    result => result,
                }
            };
            let mut result = self.call_device(run_step).await;
            if result.as_ref().is_err_and(ClientError::is_storage_full) {
                // Received cells may have shared that commit. Its failure has ended the connection.
                result = self.call_device(run_step).await;
            }
            let release_reserve = |worker: &mut Worker| worker.get_storage().release_reserve();
            if result.as_ref().is_err_and(ClientError::is_storage_full)
                && self.run_between_commits(release_reserve).await
            {
                *has_released_reserve = true;
                // A pending checkpoint needs the space first, and returns it with the log.
                self.run_between_commits(Worker::truncate_wal).await;
                result = self.call_device(run_step).await;
            }
            if result.as_ref().is_err_and(ClientError::is_storage_full)
                && step_bytes > MIN_PRUNE_STEP_BYTES
            {
                step_bytes /= 2;
                self.run_between_commits(Worker::truncate_wal).await;
                continue;
            }
            let step = result?;
            record_count += step.blob_count;
            self.run_between_commits(Worker::truncate_wal).await;
            if step.is_finished {
                break;
            }
            is_first_step = false;
        }
        Ok(record_count)
    }

    /// Returns the default if the client has closed.
    async fn run_between_commits<T: Default + Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Worker) -> T + Send + 'static,
    ) -> T {
        let (reply, receiver) = oneshot::channel();
        let read = |worker: &mut Worker| drop(reply.send(operation(worker)));
        let _ = self.submit_call(Call::Read(Box::new(read))).await;
        receiver.await.unwrap_or_default()
    }
}
