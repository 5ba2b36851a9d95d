//! Deletes blobs on every member.

use sorrel_sync::RecordId;

use super::Client;
use crate::ClientError;

impl Client {
    /// Deletes the blobs `ids`, of any sender, and those that wait as [replaced](crate::SendOptions::replaces).
    /// It works offline. Once the earlier own blobs are sent, each member erases them and gets a
    /// [`Deletion`](crate::InboxContent::Deletion) entry.
    ///
    /// It deletes none if one is unknown, or is another device's and this one may not change the roster.
    pub async fn delete_blobs(&self, ids: &[RecordId]) -> Result<(), ClientError> {
        let ids = ids.to_vec();
        (self.call_device(move |device| device.delete_blobs(&ids))).await
    }

    /// Waits until the deletions of the earlier [`Self::delete_blobs`] calls are sent. It fails like
    /// [`Self::wait_until_sent`].
    pub async fn wait_until_deleted(&self) -> Result<(), ClientError> {
        self.limit_time(self.wait_for_deletions()).await
    }

    async fn wait_for_deletions(&self) -> Result<(), ClientError> {
        // The earlier deletions may still wait for room.
        self.writes.submit_write([]).await?;
        loop {
            let (last_id, has_unsigned) =
                (self.read_device(|device| Ok(device.find_last_own_blob()?))).await?;
            if let Some(id) = last_id {
                self.wait_until_sent(id).await?;
            }
            if !has_unsigned {
                return Ok(());
            }
            // It reports why a deletion cannot be signed.
            self.call_device(|device| device.delete_blobs(&[])).await?;
            // A device that recovers from relay data loss signs none.
            self.check_after_each_commit(move |device| {
                Ok(device.find_last_own_blob()? != (last_id, true))
            })
            .await?;
        }
    }
}
