//! Relates the device that a notes directory has stored to the current one, which may be restored.

use anyhow::Result;
use sorrel_client::{BlobId, Client, DeviceId};

use crate::database::Database;

/// Returns whether `id` is this device's, now or before a restore.
pub async fn is_own_id(client: &Client, id: DeviceId) -> Result<bool> {
    Ok(id == client.get_device_id() || client.list_earlier_ids().await?.contains(&id))
}

/// Returns how many of this device's own blobs `database` covers. Its count may be from another device,
/// or include blobs that the original has sent after this device's backup.
pub async fn count_known_own_blobs(client: &Client, database: &Database) -> Result<u64> {
    let Some((sender, count)) = database.load_last_own_blob_count()? else {
        return Ok(0);
    };
    let (device_id, total_count) = (
        client.get_device_id(),
        client.get_status().await?.own_blob_count,
    );
    let stored_count = if sender == device_id {
        total_count
    } else if client.list_earlier_ids().await?.last() == Some(&sender) {
        total_count - count_own_blobs(client, device_id, total_count).await?
    } else {
        count_own_blobs(client, sender, total_count).await?
    };
    Ok(count.min(stored_count))
}

/// Returns the last `seq` of this device under the ID `sender`, by binary search up to `max_count`.
async fn count_own_blobs(client: &Client, sender: DeviceId, mut max_count: u64) -> Result<u64> {
    let mut min_count = 0;
    while min_count < max_count {
        let seq = (min_count + max_count).div_ceil(2);
        match has_own_blob(client, sender, seq).await? {
            true => min_count = seq,
            false => max_count = seq - 1,
        }
    }
    Ok(min_count)
}

async fn has_own_blob(client: &Client, sender: DeviceId, seq: u64) -> Result<bool> {
    let state = client.get_blob_state(BlobId { sender, seq }).await?;
    Ok(state.is_some())
}
