//! An example app on the public client API. `docs/example-app.md` explains its design.

mod change;
mod database;
mod directory;
mod notebook;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Parser;
use sorrel_client::{Client, ClientOptions, DeviceError, SyncOutcome};

use crate::notebook::Notebook;

const INBOX_PAGE_ENTRIES: usize = 500;

/// Syncs a directory of notes with the other devices of a group, once.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// A directory from `sorrel device create` or `sorrel device link`
    #[arg(long, value_name = "DIR")]
    device: PathBuf,

    /// The directory to sync, which must exist
    #[arg(long, value_name = "DIR")]
    notes: PathBuf,

    /// Time limit of each of the two exchanges with the relay
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let client = Client::open(&arguments.device, ClientOptions::default()).await?;
    let result = sync_notes(&client, &arguments).await;
    client.close().await;
    result
}

async fn sync_notes(client: &Client, arguments: &Arguments) -> Result<()> {
    // Otherwise the device's keys would be sent as a note, and a peer could overwrite them.
    let device_directory = arguments.device.canonicalize()?;
    ensure!(
        !(arguments.notes.canonicalize()).is_ok_and(|notes| device_directory.starts_with(notes)),
        "--device must not be inside --notes"
    );
    let mut notebook = Notebook::open(&arguments.notes)?;
    notebook.record_local_changes()?;

    // With a gap in the inbox, an old version and its descendant could look like a conflict.
    sync_device(client, arguments.timeout).await?;
    receive_changes(client, &mut notebook).await?;
    notebook.update_files()?;

    if let Some(last_seq) = send_changes(client, &mut notebook).await? {
        sync_device(client, arguments.timeout).await?;
        tokio::time::timeout(arguments.timeout, client.wait_until_sent(last_seq)).await??;
    }
    let skipped_count = notebook.count_skipped_files();
    ensure!(
        skipped_count == 0,
        "skipped_count={skipped_count} files are not synced"
    );
    Ok(())
}

async fn sync_device(client: &Client, time_limit: Duration) -> Result<()> {
    match client.sync_once(time_limit).await? {
        SyncOutcome::Synced => Ok(()),
        SyncOutcome::Waiting { missing_count } => {
            bail!("missing_count={missing_count} changes must come from a peer; sync it and retry")
        }
        SyncOutcome::NotInGroup => bail!(DeviceError::NotInGroup),
        SyncOutcome::Removed => bail!(DeviceError::Removed),
        SyncOutcome::TimedOut { connection } => {
            bail!("the sync exceeded --timeout with connection={connection:?}")
        }
    }
}

/// Each page is committed together with its cursor, so a crash neither skips nor repeats a change.
async fn receive_changes(client: &Client, notebook: &mut Notebook) -> Result<()> {
    let mut cursor = notebook.database.load_cursor()?;
    loop {
        let page = match client.read_inbox(cursor, INBOX_PAGE_ENTRIES).await {
            // The device was restored or replaced. Known changes are ignored, so start again.
            Err(error) if matches!(error.get_device_error(), Some(DeviceError::UnknownCursor)) => {
                client.read_inbox(None, INBOX_PAGE_ENTRIES).await?
            }
            result => result?,
        };
        let Some(last) = page.last() else {
            return Ok(());
        };
        cursor = Some(last.cursor);
        let changes = page.iter().filter_map(|entry| {
            let (sender, seq) = (entry.sender, entry.seq);
            change::Change::decode(&entry.data)
                .inspect_err(|error| eprintln!("ignored seq={seq} of sender={sender}: {error:#}"))
                .ok()
        });
        notebook
            .database
            .insert_received_changes(changes, last.cursor)?;
    }
}

/// Returns the last sequence number. A change's ID is its idempotency key, so one that is sent
/// again after a crash is not duplicated.
async fn send_changes(client: &Client, notebook: &mut Notebook) -> Result<Option<u64>> {
    let mut last_seq = None;
    while let Some((id, encoded_change)) = notebook.database.load_first_unsent_change()? {
        let key = blake3::Hash::from_bytes(id).to_hex();
        last_seq = last_seq.max(Some(client.send(Some(&key), encoded_change).await?.seq));
        notebook.database.remove_unsent_change(id)?;
    }
    Ok(last_seq)
}
