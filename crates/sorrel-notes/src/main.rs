//! An example app on the public client API. `docs/example-app.md` explains its design.

#![deny(clippy::print_stderr)]

mod blob;
mod change;
mod compaction;
mod database;
mod directory;
mod exchange;
#[cfg(test)]
mod format_tests;
mod listing;
mod local_changes;
mod names;
mod notebook;
mod own_ids;
mod trash;

use std::fmt::Display;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use sorrel_client::{
    ArchiveKey, Client, ClientOptions, DeviceError, DeviceId, SyncOutcome, SyncPhase,
};
use sorrel_net::duration::parse_duration;

use crate::change::generate_nonce;
use crate::compaction::{delete_obsolete_blobs, prune_device};
use crate::directory::STATE_DIRECTORY;
use crate::exchange::{list_old_blobs, receive_changes, recover_own_changes, send_changes};
use crate::local_changes::MissingNotePolicy;
use crate::notebook::Notebook;
use crate::own_ids::{count_known_own_blobs, is_own_id};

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

    /// Time limit of each exchange with the relay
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

    /// Skip the files whose names cannot be synced, without a message or a failure
    #[arg(long)]
    ignore_unsupported_names: bool,

    /// Export each run's changes to this directory, for `sorrel device create --from-archive`
    #[arg(long, value_name = "DIR", requires = "archive_key")]
    archive: Option<PathBuf>,

    /// A file with the output of `sorrel device derive-archive-key`
    #[arg(long, value_name = "FILE", requires = "archive", value_parser = read_archive_key)]
    archive_key: Option<ArchiveKey>,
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
    require_outside_notes("--device", &arguments.device, arguments)?;
    if let Some(directory) = &arguments.archive {
        require_outside_notes("--archive", directory, arguments)?;
    }
    let mut notebook = Notebook::open(&arguments.notes)?;
    notebook.ignores_unsupported_names = arguments.ignore_unsupported_names;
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
    let report = receive_changes(client, &notebook.database).await?;
    recover_own_changes(client, &notebook.database, known_own_count).await?;
    if notebook.database.has_unlisted_blobs()? {
        list_old_blobs(client, &notebook.database).await?;
    }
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
    let mut result = Ok(());
    if may_send {
        result = send_changes(client, &notebook.database, arguments.timeout).await;
    }
    if result.is_ok() && matches!(outcome, SyncOutcome::Synced) {
        result = delete_obsolete_blobs(client, &notebook.database, arguments.timeout).await;
    }
    // Also after a refusal, when this device may have the only copy.
    if let Some((directory, key)) = arguments
        .archive
        .as_ref()
        .zip(arguments.archive_key.as_ref())
    {
        (client.export_to_directory(key, directory, false).await)
            .with_context(|| format!("cannot export to archive={directory:?}"))?;
    }
    if report.has_deletion {
        prune_device(client).await?;
    }
    result?;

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
        !report.has_loss,
        "some changes may be lost; everything else is synced"
    );
    let skipped_count = notebook.count_skipped_files();
    ensure!(
        skipped_count == 0,
        "skipped_count={skipped_count} files are not synced"
    );
    Ok(())
}

/// `directory` need not exist yet.
fn require_outside_notes(option: &str, directory: &Path, arguments: &Arguments) -> Result<()> {
    let directory = std::path::absolute(directory)?;
    let existing = directory
        .ancestors()
        .find_map(|path| path.canonicalize().ok());
    let is_inside = (existing.zip(arguments.notes.canonicalize().ok()))
        .is_some_and(|(existing, notes)| existing.starts_with(notes));
    ensure!(!is_inside, "{option} must not be inside --notes");
    Ok(())
}

fn read_archive_key(path: &str) -> Result<ArchiveKey> {
    Ok(std::fs::read_to_string(path)?.parse()?)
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

/// Unlike `eprintln!`, it does not panic if standard error is closed.
fn print_diagnostic(message: impl Display) {
    let _ = writeln!(std::io::stderr(), "{message}");
}
