//! An example app on the public client API. `docs/example-app.md` explains its design.

#![deny(clippy::print_stderr)]

mod change;
mod database;
mod directory;
#[cfg(test)]
mod format_tests;
mod listing;
mod local_changes;
mod names;
mod notebook;
mod own_ids;
mod trash;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Parser;
use sorrel_client::{
    BlobId, Client, ClientOptions, Cursor, DeviceError, DeviceId, InboxContent, SyncOutcome,
    SyncPhase,
};
use sorrel_net::duration::parse_duration;

use crate::change::{Blob, generate_nonce};
use crate::database::Database;
use crate::directory::STATE_DIRECTORY;
use crate::local_changes::MissingNotePolicy;
use crate::notebook::Notebook;
use crate::own_ids::{count_known_own_blobs, is_own_id};

const PAGE_BLOB_COUNT: usize = 500;

/// A sync that takes longer says what it waits for.
const QUIET_PERIOD: Duration = Duration::from_secs(2);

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
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    timeout: Duration,

    /// How long a changed file must stay the same before it is sent
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    settle_time: Duration,

    /// Delete the missing notes on every device, however many they are
    #[arg(long, conflicts_with = "restore_missing")]
    confirm_deletions: bool,

    /// Write the missing and the emptied notes again
    #[arg(long)]
    restore_missing: bool,

    /// Stop failing for pruned or deferred changes that this directory may lack
    #[arg(long)]
    accept_loss: bool,
}

impl Arguments {
    fn get_missing_note_policy(&self) -> MissingNotePolicy {
        match (self.confirm_deletions, self.restore_missing) {
            (true, _) => MissingNotePolicy::Delete,
            (_, true) => MissingNotePolicy::Restore,
            _ => MissingNotePolicy::FailOnMassDeletion,
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    match run_with_client(&Arguments::parse()).await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            print_diagnostic(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

async fn run_with_client(arguments: &Arguments) -> Result<()> {
    let client = Client::open(&arguments.device, ClientOptions::default()).await?;
    let result = sync_notes(&client, arguments).await;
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
    let mut own_stored_id = None;
    match notebook.database.load_device_id()? {
        Some(stored_id) if is_own_id(client, stored_id).await? => own_stored_id = Some(stored_id),
        Some(_) => {
            // The edits in a copy of a peer's directory do not repeat those of that peer.
            notebook.nonce = generate_nonce(Some(client.get_device_id()));
            notebook.database.begin_initial_sync()?;
        }
        None => notebook.database.begin_initial_sync()?,
    }
    let is_restored = || own_stored_id.is_some_and(|id| id != client.get_device_id());
    let differences = notebook.find_differences(arguments.settle_time)?;
    let differences =
        notebook.handle_missing_notes(differences, arguments.get_missing_note_policy())?;
    let is_initial_sync = is_restored() || notebook.database.is_initial_sync()?;
    let (edits, new_files) = notebook.separate_new_files(differences, is_initial_sync)?;
    // Before receiving: a file that a killed run wrote is recognized only while it equals the heads.
    notebook.record_differences(&edits);

    let outcome = sync_device(client, arguments.timeout).await?;
    // Before the inbox is read, so that 0 means that this run applies every backfill.
    let deferred_count = client.get_status().await?.deferred_count;
    if is_restored() {
        notebook.database.begin_initial_sync()?;
        notebook.store_restored_files(&new_files)?;
    }
    let known_own_count = count_known_own_blobs(client, &notebook.database).await?;
    let loss_count = receive_changes(client, &notebook.database).await?;
    recover_own_changes(client, &notebook.database, known_own_count).await?;
    if arguments.accept_loss {
        notebook.database.clear_pruning_loss()?;
    }
    // After receiving, so that each is compared with the group's version.
    let may_send = match outcome {
        SyncOutcome::TimedOut { .. } => false,
        SyncOutcome::Waiting { .. } => {
            new_files.is_empty() || !notebook.database.is_initial_sync()?
        }
        _ if deferred_count > 0 && !arguments.accept_loss => true,
        _ => notebook.database.end_initial_sync().map(|()| true)?,
    };
    if may_send && !new_files.is_empty() && notebook.database.is_initial_sync()? {
        notebook.skip_differences(
            &new_files,
            "it may be an old version of a deferred note; to send it now, pass --accept-loss",
        );
    } else if may_send {
        notebook.record_differences(&new_files);
        notebook.database.clear_restored_files()?;
    }
    notebook.update_files(matches!(outcome, SyncOutcome::Synced))?;
    if may_send {
        send_changes(client, &notebook.database, arguments.timeout).await?;
    }

    if deferred_count > 0 {
        print_diagnostic(format_args!(
            "deferred_count={deferred_count} earlier changes follow once the offline members have synced"
        ));
    }
    check_outcome(outcome)?;
    ensure!(
        !notebook.database.has_pruning_loss()?,
        "lost: the device has pruned changes that this directory may lack. To get them, replace \
         the directory with a copy of a peer's, including {STATE_DIRECTORY}. Then, or to continue \
         without them, pass --accept-loss"
    );
    ensure!(
        loss_count == 0,
        "some changes may be lost; everything else is synced"
    );
    let skipped_count = notebook.count_skipped_files();
    ensure!(
        skipped_count == 0,
        "skipped_count={skipped_count} files are not synced"
    );
    Ok(())
}

async fn sync_device(client: &Client, time_limit: Duration) -> Result<SyncOutcome> {
    let explain_delay = async {
        tokio::time::sleep(QUIET_PERIOD).await;
        let progress = client.watch_progress().borrow().clone();
        match (progress.connection.get_error(), progress.phase) {
            (Some(error), _) => print_diagnostic(format_args!("retrying: {error}")),
            (None, SyncPhase::Waiting { .. }) => print_diagnostic("waiting for a peer to sync"),
            (None, _) => print_diagnostic("syncing"),
        }
        std::future::pending().await
    };
    let outcome = tokio::select! {
        outcome = client.sync_once(time_limit) => outcome?,
        never = explain_delay => never,
    };
    if matches!(outcome, SyncOutcome::NotInGroup | SyncOutcome::Removed) {
        check_outcome(outcome.clone())?;
    }
    Ok(outcome)
}

fn check_outcome(outcome: SyncOutcome) -> Result<()> {
    match outcome {
        SyncOutcome::Synced => Ok(()),
        SyncOutcome::Waiting { silent_members, .. } => {
            let ids = Vec::from_iter(silent_members.iter().map(DeviceId::to_string));
            bail!(
                "changes must come from a peer; sync one of [{}] and retry",
                ids.join(", ")
            )
        }
        SyncOutcome::NotInGroup => bail!(DeviceError::NotInGroup),
        SyncOutcome::Removed => bail!(DeviceError::Removed),
        SyncOutcome::TimedOut { connection } => match connection.get_error() {
            Some(error) => bail!("the sync exceeded --timeout: {error}"),
            None => bail!("the sync exceeded --timeout; the next run continues it"),
        },
    }
}

/// Each page is committed together with its cursor, so a crash neither skips nor repeats a change.
/// Returns the number of loss reports.
async fn receive_changes(client: &Client, database: &Database) -> Result<usize> {
    let mut cursor = find_start_cursor(client, database).await?;
    let mut loss_count = 0;
    loop {
        let page = client.read_inbox(Some(cursor), PAGE_BLOB_COUNT).await?;
        let Some(last) = page.last() else {
            return Ok(loss_count);
        };
        cursor = last.cursor;
        let mut changes = Vec::new();
        for entry in &page {
            match &entry.content {
                // Changes apply in any order, and a known one has no effect.
                InboxContent::Blob {
                    sender, seq, data, ..
                }
                | InboxContent::Backfill {
                    sender, seq, data, ..
                }
                | InboxContent::Duplicate {
                    sender, seq, data, ..
                } => {
                    changes.extend(decode_change(*sender, *seq, data));
                    continue;
                }
                // Each of its changes follows as `Backfill` or `Lost`.
                InboxContent::Deferred { .. } => continue,
                // A change is deleted only with its replacement.
                InboxContent::Erased { .. }
                | InboxContent::Deletion { .. }
                | InboxContent::LateDuplicate { .. } => continue,
                InboxContent::Lost {
                    sender,
                    first_seq,
                    last_seq,
                } => print_diagnostic(format_args!(
                    "lost: no member has the changes {first_seq} to {last_seq} of sender={sender}"
                )),
                InboxContent::LostHistory { .. } => {
                    print_diagnostic("lost: an unknown number of changes, possibly none");
                }
            }
            loss_count += 1;
        }
        database.insert_received_changes(changes.into_iter(), Some(cursor))?;
    }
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

/// Reads this device's own blobs if it has some that `database` did not count. Then the notes
/// directory is new or a backup, which has the first `known_count`. Records a loss by pruning.
async fn recover_own_changes(client: &Client, database: &Database, known_count: u64) -> Result<()> {
    let device_id = client.get_device_id();
    let own_blob_count = client.get_status().await?.own_blob_count;
    if own_blob_count == database.load_own_blob_count(device_id)? {
        return Ok(());
    }
    let (mut after, mut pruned_count) = (None, own_blob_count);
    loop {
        let page = client.read_own_blobs(after, PAGE_BLOB_COUNT).await?;
        let Some(last) = page.last() else {
            if pruned_count > known_count {
                database.record_pruning_loss()?;
            }
            return database.save_own_blob_count(device_id, own_blob_count);
        };
        pruned_count = pruned_count.saturating_sub(page.len() as u64);
        after = Some(BlobId {
            sender: last.sender,
            seq: last.seq,
        });
        let changes =
            (page.iter()).filter_map(|blob| decode_change(blob.sender, blob.seq, &blob.data));
        database.insert_received_changes(changes, None)?;
    }
}

/// A change stays queued here until it is sent, so it survives the loss of the device's directory.
/// Its ID is its idempotency key, so sending it again duplicates nothing.
async fn send_changes(client: &Client, database: &Database, time_limit: Duration) -> Result<()> {
    let device_id = client.get_device_id();
    let mut own_blob_count = database.load_own_blob_count(device_id)?;
    // A restored device has blobs under several IDs, each of which counts from 1.
    let mut last_seqs = BTreeMap::new();
    for id in database.list_unsent_ids()? {
        let key = blake3::Hash::from_bytes(id).to_hex();
        let receipt = (client.send(Some(&key), database.load_unsent_change(id)?)).await?;
        own_blob_count += u64::from(!receipt.is_repeat);
        let last_seq = last_seqs.entry(receipt.sender).or_insert(0);
        *last_seq = receipt.seq.max(*last_seq);
    }
    if last_seqs.is_empty() {
        return Ok(());
    }
    database.save_own_blob_count(device_id, own_blob_count)?;
    let client = client.with_time_limit(time_limit);
    client.flush().await?;
    for (sender, seq) in last_seqs {
        client.wait_until_sent(BlobId { sender, seq }).await?;
    }
    database.clear_unsent_changes()
}

fn decode_change(sender: DeviceId, seq: u64, data: &[u8]) -> Option<Blob> {
    Blob::decode(data)
        .inspect_err(|error| {
            print_diagnostic(format_args!(
                "ignored seq={seq} of sender={sender}: {error:#}"
            ))
        })
        .ok()
}

/// Unlike `eprintln!`, it does not panic if standard error is closed.
fn print_diagnostic(message: impl Display) {
    let _ = writeln!(std::io::stderr(), "{message}");
}
