//! Replaces the blobs of earlier versions with a summary, on every device and on the relay.

use std::time::Duration;

use anyhow::Result;
use sorrel_client::{Client, RecordId, SendOptions};

use crate::blob::{Blob, NoteSummary};
use crate::change::NotePath;
use crate::database::{Database, ObsoleteBlob};

/// Edits share a summary and a deletion until their blobs reach either limit.
const MAX_OBSOLETE_COUNT: usize = 256;
const MAX_OBSOLETE_BYTES: u64 = 1 << 20;

/// A summary takes no further note from this size on.
const MAX_SUMMARY_BYTES: usize = 1 << 20;
/// The entries in each list of one note.
const MAX_LIST_LENGTH: usize = 8192;

/// Deletes the blobs of replaced versions if they are due. Every local change must be `sent`.
pub async fn delete_obsolete_blobs(
    client: &Client,
    database: &Database,
    time_limit: Duration,
) -> Result<()> {
    let status = client.get_status().await?;
    let may_delete_any = (status.members.iter())
        .any(|member| member.device_id == status.device_id && member.may_change_roster);
    let mut blobs = database.list_obsolete_blobs()?;
    blobs.retain(|blob| blob.is_own || may_delete_any);
    let Some((paths, ids)) = select_due_blobs(database, &blobs)? else {
        return Ok(());
    };
    send_summaries(client, database, &paths, &ids).await?;
    let client = client.with_time_limit(time_limit);
    client.wait_until_deleted().await?;
    // This releases the copies in the mailboxes of sleeping members.
    Ok(client.flush().await?)
}

/// Returns the space of the erased blobs to the file system. It keeps the inbox and every current
/// version, from which a new notes directory is rebuilt.
pub async fn prune_device(client: &Client) -> Result<()> {
    // `prune` stops at the first retained blob, but would remove a current version that precedes it.
    let first_blobs = client.read_own_blobs(None, 1).await?;
    if first_blobs.iter().all(|blob| Blob::is_retained(&blob.data)) {
        client.prune(None).await?;
    }
    Ok(())
}

/// Returns those of `blobs` that this device is to delete now, and their notes.
fn select_due_blobs(
    database: &Database,
    blobs: &[ObsoleteBlob],
) -> Result<Option<(Vec<NotePath>, Vec<RecordId>)>> {
    let (mut paths, mut ids) = (Vec::new(), Vec::new());
    let (mut obsolete_bytes, mut has_deleted_note) = (0, false);
    for note_blobs in blobs.chunk_by(|left, right| left.path == right.path) {
        let path = &note_blobs[0].path;
        let heads = database.load_heads(path)?;
        // Only the author knows that the current version is `sent`, so that it survives any device.
        let mut is_author = !heads.is_empty();
        for head in heads.iter().filter(|head| head.content.is_some()) {
            is_author &= database.has_own_blob(path, head.id)?;
        }
        if is_author {
            has_deleted_note |= heads.iter().all(|head| head.content.is_none());
            obsolete_bytes += note_blobs.iter().map(|blob| blob.blob_bytes).sum::<u64>();
            ids.extend(note_blobs.iter().map(|blob| blob.id));
            paths.push(path.clone());
        }
    }
    let is_due =
        has_deleted_note || ids.len() >= MAX_OBSOLETE_COUNT || obsolete_bytes >= MAX_OBSOLETE_BYTES;
    Ok(is_due.then_some((paths, ids)))
}

/// Only the last summary replaces `ids`, so all are `sent` before any device erases a blob.
async fn send_summaries(
    client: &Client,
    database: &Database,
    paths: &[NotePath],
    ids: &[RecordId],
) -> Result<()> {
    let (mut summaries, mut summary_bytes) = (Vec::new(), 0);
    for path in paths {
        loop {
            let summary = database.load_summary(path, MAX_LIST_LENGTH)?;
            let lists = [&summary.replaced_ids, &summary.content_hashes];
            let is_complete = lists.iter().all(|list| list.len() < MAX_LIST_LENGTH);
            summary_bytes += postcard::to_stdvec(&summary)?.len();
            summaries.push(summary);
            if !is_complete || summary_bytes >= MAX_SUMMARY_BYTES {
                send_summary(client, database, std::mem::take(&mut summaries), &[]).await?;
                summary_bytes = 0;
            }
            if is_complete {
                break;
            }
        }
    }
    send_summary(client, database, summaries, ids).await
}

/// After a crash it is sent again, which changes nothing on any device.
async fn send_summary(
    client: &Client,
    database: &Database,
    summaries: Vec<NoteSummary>,
    replaced_ids: &[RecordId],
) -> Result<()> {
    let options = SendOptions {
        is_silent: true,
        is_retained: true,
        replaces: replaced_ids.into(),
        ..SendOptions::default()
    };
    let data = Blob::Summary(summaries.clone()).encode()?;
    client.send_with_options(data, options).await?;
    // Otherwise the client waits for further replaced blobs.
    client.delete_blobs(&[]).await?;
    database.run_transaction(|| {
        (summaries.iter()).try_for_each(|summary| database.insert_summary(summary))?;
        database.remove_blobs(replaced_ids)
    })
}
