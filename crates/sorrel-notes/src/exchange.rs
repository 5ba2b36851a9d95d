//! Moves changes between the database and the device.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use sorrel_client::{
    BlobId, Client, Cursor, DeviceError, InboxContent, LossCause, RecordId, SendOptions,
};

use crate::blob::Blob;
use crate::database::Database;
use crate::print_diagnostic;

const PAGE_BLOB_COUNT: usize = 500;

/// The entries that [`receive_changes`] has read, apart from changes.
#[derive(Default)]
pub struct InboxReport {
    pub has_loss: bool,
    pub has_deletion: bool,
}

/// Each page is committed together with its cursor, so a crash neither skips nor repeats a change.
pub async fn receive_changes(client: &Client, database: &Database) -> Result<InboxReport> {
    let mut cursor = find_start_cursor(client, database).await?;
    let mut report = InboxReport::default();
    loop {
        let page = client.read_inbox(Some(cursor), PAGE_BLOB_COUNT).await?;
        let Some(last) = page.last() else {
            return Ok(report);
        };
        cursor = last.cursor;
        database.run_transaction(|| {
            for entry in &page {
                apply_entry(database, &entry.content)?;
                report.has_loss |= report_loss(&entry.content);
                report.has_deletion |= matches!(entry.content, InboxContent::Deletion { .. });
            }
            database.save_cursor(cursor)
        })?;
    }
}

/// Reads again what an earlier release has read, which kept no blob IDs.
pub async fn list_old_blobs(client: &Client, database: &Database) -> Result<()> {
    // This run has read the whole inbox, so a later entry is merely applied twice.
    let mut cursor = None;
    loop {
        let page = client.read_inbox(cursor, PAGE_BLOB_COUNT).await?;
        let Some(last) = page.last() else {
            read_own_blobs(client, database).await?;
            return database.clear_unlisted_blobs();
        };
        cursor = Some(last.cursor);
        database.run_transaction(|| {
            (page.iter()).try_for_each(|entry| apply_entry(database, &entry.content))
        })?;
    }
}

/// Reads this device's own blobs if it has some that `database` did not count: its deletions, or the
/// notes directory is new or a backup, which has the first `known_count`. Records a loss by pruning.
pub async fn recover_own_changes(
    client: &Client,
    database: &Database,
    known_count: u64,
) -> Result<()> {
    let device_id = client.get_device_id();
    let own_blob_count = client.get_status().await?.own_blob_count;
    if own_blob_count == database.load_own_blob_count(device_id)? {
        return Ok(());
    }
    read_own_blobs(client, database).await?;
    if client.count_pruned_own_blobs().await? > known_count {
        database.record_pruning_loss()?;
    }
    database.save_own_blob_count(device_id, own_blob_count)
}

/// A change stays queued here until it is sent, so it survives the loss of the device's directory.
/// Its ID is its idempotency key, so sending it again duplicates nothing.
pub async fn send_changes(
    client: &Client,
    database: &Database,
    time_limit: Duration,
) -> Result<()> {
    let device_id = client.get_device_id();
    let mut own_blob_count = database.load_own_blob_count(device_id)?;
    // A restored device has blobs under several IDs, each of which counts from 1.
    let (mut last_seqs, mut blobs) = (BTreeMap::new(), Vec::new());
    for id in database.list_unsent_ids()? {
        let options = SendOptions {
            key: Some(blake3::Hash::from_bytes(id).to_string()),
            is_retained: true,
            ..SendOptions::default()
        };
        let data = database.load_unsent_change(id)?;
        let (blob, blob_bytes) = (Blob::decode(&data)?, data.len());
        let receipt = client.send_with_options(data, options).await?;
        own_blob_count += u64::from(!receipt.is_repeat);
        let last_seq = last_seqs.entry(receipt.sender).or_insert(0);
        *last_seq = receipt.seq.max(*last_seq);
        if let Blob::Change { change, .. } = blob {
            blobs.push((receipt.id, change.path, id, blob_bytes));
        }
    }
    if last_seqs.is_empty() {
        return Ok(());
    }
    database.run_transaction(|| {
        for (id, path, change_id, blob_bytes) in blobs {
            database.insert_blob(id, (&path, change_id), blob_bytes, true)?;
        }
        database.save_own_blob_count(device_id, own_blob_count)
    })?;
    let client = client.with_time_limit(time_limit);
    client.flush().await?;
    for (sender, seq) in last_seqs {
        client.wait_until_sent(BlobId { sender, seq }).await?;
    }
    database.clear_unsent_changes()
}

/// Returns the cursor after which the inbox is to be read, and records a loss by pruning.
async fn find_start_cursor(client: &Client, database: &Database) -> Result<Cursor> {
    let cursor = database.load_cursor()?.unwrap_or_default();
    let is_valid = match client.read_inbox(Some(cursor), 0).await {
        Err(error) if matches!(error.get_device_error(), Some(DeviceError::UnknownCursor)) => false,
        result => result.map(|_| true)?,
    };
    // It differs in a new group, and after a restore.
    let device_id = client.get_device_id();
    if is_valid && database.is_bound_to_device(device_id)? {
        return Ok(cursor);
    }
    // Known changes are ignored, so start again.
    let pruned_cursor = client.get_status().await?.pruned_cursor;
    if !is_valid && pruned_cursor.is_some() {
        database.record_pruning_loss()?;
    }
    let cursor = pruned_cursor.unwrap_or_default();
    database.bind_to_device(device_id, cursor)?;
    Ok(cursor)
}

async fn read_own_blobs(client: &Client, database: &Database) -> Result<()> {
    let mut after = None;
    loop {
        let page = client.read_own_blobs(after, PAGE_BLOB_COUNT).await?;
        let Some(last) = page.last() else {
            return Ok(());
        };
        after = Some(BlobId {
            sender: last.sender,
            seq: last.seq,
        });
        database.run_transaction(|| {
            (page.iter()).try_for_each(|blob| apply_blob(database, blob.id, &blob.data, true))
        })?;
    }
}

/// Entries apply in any order, and a known one has no effect.
fn apply_entry(database: &Database, content: &InboxContent) -> Result<()> {
    match content {
        InboxContent::Blob { id, data, .. }
        | InboxContent::Backfill { id, data, .. }
        | InboxContent::Duplicate { id, data, .. } => apply_blob(database, *id, data, false),
        InboxContent::Deletion { ids, .. } => database.remove_blobs(ids),
        // A summary stands for erased changes, and each deferred one follows as `Backfill` or `Lost`.
        InboxContent::Erased { .. }
        | InboxContent::Deferred { .. }
        | InboxContent::Lost { .. }
        | InboxContent::LostHistory { .. } => Ok(()),
    }
}

fn apply_blob(database: &Database, id: RecordId, data: &[u8], is_own: bool) -> Result<()> {
    match Blob::decode(data) {
        Ok(blob) => database.insert_received_blob(&blob, (id, data.len()), is_own),
        Err(error) => {
            let (sender, seq) = (id.author, id.position.seq);
            print_diagnostic(format_args!(
                "ignored seq={seq} of sender={sender}: {error:#}"
            ));
            Ok(())
        }
    }
}

/// Prints what `content` says about missing changes, and returns whether the run must fail for it.
fn report_loss(content: &InboxContent) -> bool {
    match content {
        InboxContent::Lost {
            sender,
            first_seq,
            last_seq,
        } => print_diagnostic(format_args!(
            "lost: no member has the changes {first_seq} to {last_seq} of sender={sender}"
        )),
        InboxContent::LostHistory {
            cause: LossCause::Archive,
        } => {
            print_diagnostic(
                "restored from an archive, which lacks any change after its last export",
            );
            return false;
        }
        InboxContent::LostHistory { .. } => {
            print_diagnostic("lost: an unknown number of changes, possibly none");
        }
        _ => return false,
    }
    true
}
