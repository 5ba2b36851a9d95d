//! The arguments of `sorrel device`. Doc comments here are the `--help` text.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use clap::{Args, Subcommand};
use sorrel_client::{
    Client, ClientError, ClientOptions, Cursor, DeviceId, OpenError, RecordId, RelayUrl, StorageKey,
};
use sorrel_net::duration::parse_duration;
use zeroize::Zeroizing;

use super::archive::{ExportArguments, KeyArguments, RestoreArguments};
use super::credit_command::build_credit_source;
#[cfg(unix)]
use super::job_control::suspend_on_terminal_stop;
use super::membership::warn_of_rejected_changes;
use super::push::SetPushArguments;
use crate::json::FormatArguments;
use crate::output::print_note;

/// No more of `--storage-key-file` is read, because a mistaken path may have no end.
const MAX_KEY_FILE_BYTES: usize = 1024;

/// The subcommands of `sorrel device`.
#[derive(Debug, Subcommand)]
pub enum DeviceCommand {
    /// Create a device and a new group, and print the device ID.
    Create(RestoreArguments),
    /// Create a device that waits to be added, and print its one-time link code.
    ///
    /// Give the code to `sorrel device add` on a device that is already in the group.
    Link(CreateArguments),
    /// Add a device to this group by its link code, and print its device ID.
    ///
    /// The new device need not be online. It receives the group's history when it connects.
    Add(AddArguments),
    /// Sync, and then remove a device from this group.
    ///
    /// It fails, and changes nothing, while this device lacks blobs, or only that device keeps some that a member lacks.
    Remove(RemoveArguments),
    /// Remove this device from its group.
    ///
    /// It fails, and changes nothing, while this device holds blobs that no other member has.
    Leave(LeaveArguments),
    /// Stay connected until other members have every blob, and this device is safe to wipe.
    Handover(HandoverArguments),
    /// Send a file or standard input to the group, and wait until the relay has stored it.
    Send(SendArguments),
    /// Delete blobs on every member, and wait until the relay has stored the deletion.
    ///
    /// It also deletes the blobs that wait after `send --replaces`.
    Delete(DeleteArguments),
    /// Sync with the relay and print the inbox.
    Recv(RecvArguments),
    /// Show the members, the outbox by state and recipient, and the missing blobs.
    Status(StatusArguments),
    /// Stay connected and speak JSON Lines until standard input closes.
    ///
    /// Input: {"op": "send", "key": "IDEMPOTENCY KEY", "data": "BASE64"}, optionally with "silent": true,
    /// "retain": true and "replaces": ["ID"], or {"op": "delete", "ids": ["ID"]}
    ///
    /// Output: one object a line, whose "event" is queued, sent, delivered, refused, blob, deferred,
    /// backfill, duplicate, late_duplicate, erased, deletion, lost, waiting, synced, member_added,
    /// member_removed, change_rejected, restored, removed, forked, upgrade_conflict or error.
    Run(RunArguments),
    /// Delete old inbox entries, and the blobs that every member has received.
    ///
    /// A later device gets the deleted blobs from another member, or else a loss report.
    Prune(PruneArguments),
    /// Print a new recovery key. Write it down, and store it on no device.
    GenerateRecoveryKey,
    /// Print the archive key of a recovery key. It lets `export` write, and cannot read the archive.
    DeriveArchiveKey(KeyArguments),
    /// Write this device's new blobs to an encrypted archive, for example in a cloud drive.
    ///
    /// With the recovery key, `create --from-archive` restores them after all devices are lost.
    Export(ExportArguments),
    /// Register, replace or remove the endpoint at which this device is woken.
    ///
    /// While it has no connection, the relay's notifier sends a content-free push there when something
    /// waits for it. Run `recv` then.
    SetPush(SetPushArguments),
    /// Replace the relay URL, after its keys, its access token or its gateways have changed.
    SetRelay(SetRelayArguments),
}

#[derive(Debug, Args)]
pub struct DirectoryArguments {
    /// The device's directory.
    #[arg(long = "dir", value_name = "DIR")]
    pub directory: PathBuf,
    /// A file with 64 hexadecimal digits: the key that encrypts the device's storage.
    #[arg(long, value_name = "FILE")]
    pub storage_key_file: Option<PathBuf>,
    /// A proxy, as `http://USER:PASSWORD@HOST:PORT` or with `socks5`. Default: HTTPS_PROXY or ALL_PROXY, except
    /// for the hosts in NO_PROXY and for loopback.
    #[arg(long, value_name = "URL")]
    pub proxy: Option<String>,
    /// If the relay requires credits: a shell command that passes its input to the app's backend, and
    /// prints the issuer's response.
    #[arg(long, value_name = "COMMAND")]
    pub credit_command: Option<String>,
}

#[derive(Debug, Args)]
pub struct CreateArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// The relay URL: "url" in the cluster.json of `sorrel cluster up`.
    #[arg(long, value_name = "URL")]
    pub relay: String,
    /// The name that the other members see. The relay never does.
    #[arg(long, default_value = "unnamed")]
    pub name: String,
    /// A silent member's copies are evicted after one to two times this, or once its mailbox or the
    /// relay is nearly full.
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_duration)]
    pub release_after: Duration,
}

#[derive(Debug, Args)]
pub struct AddArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// The output of `sorrel device link`. Spaces and line breaks are ignored.
    #[arg(required = true)]
    pub code: Vec<String>,
    /// Withhold from the new device the right to add and remove members.
    #[arg(long)]
    pub no_roster_changes: bool,
    /// How long to wait for the relay without any progress.
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_duration)]
    pub timeout: Duration,
}

#[derive(Debug, Args)]
pub struct RemoveArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// The device to remove, as `sorrel device status` lists it.
    pub device_id: DeviceId,
    /// Remove it even if this device lacks blobs. Those that only it holds are lost.
    #[arg(long)]
    pub force: bool,
    /// How long to wait for the relay without any progress.
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_duration)]
    pub timeout: Duration,
}

#[derive(Debug, Args)]
pub struct LeaveArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// Leave even if no other member has some blobs. Those may be lost.
    #[arg(long)]
    pub force: bool,
    /// How long to wait for the relay without any progress.
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_duration)]
    pub timeout: Duration,
}

#[derive(Debug, Args)]
pub struct HandoverArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// The member that must have every blob. Default: any other member may have each.
    #[arg(long, value_name = "DEVICE_ID")]
    pub to: Option<DeviceId>,
    /// How long to wait for the relay and the members without any progress.
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_duration)]
    pub timeout: Duration,
}

#[derive(Debug, Args)]
pub struct SendArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// The blob, at most 16 MiB. Default, or "-": standard input.
    pub file: Option<PathBuf>,
    /// An idempotency key: repeating the command with it sends nothing new.
    #[arg(long)]
    pub key: Option<String>,
    /// Wake no device for this blob. Each gets it at its next sync.
    #[arg(long)]
    pub silent: bool,
    /// How long to wait for the relay without any progress.
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Keep the blob, and this device's later ones, on every member until it is deleted, also after `prune`.
    #[arg(long)]
    pub retain: bool,
    /// Delete this blob once the new one is sent. Replaced blobs wait until they number 256 or total 1 MiB, or for `delete`.
    #[arg(long, value_name = "ID")]
    pub replaces: Vec<RecordId>,
}

#[derive(Debug, Args)]
pub struct DeleteArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// The blobs, by the `id` that `send` or `recv --json` has printed.
    #[arg(value_name = "ID")]
    pub ids: Vec<RecordId>,
    /// How long to wait for the relay without any progress.
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = parse_duration)]
    pub timeout: Duration,
}

#[derive(Debug, Args)]
pub struct RecvArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// Print only the entries after this cursor.
    #[arg(long, value_name = "CURSOR")]
    pub after: Option<Cursor>,
    /// Stay connected, and print entries as they arrive.
    #[arg(long)]
    pub follow: bool,
    /// Print one JSON object a line, with the exact bytes in base64.
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub format: FormatArguments,
    /// Stop syncing when nothing has arrived for this long.
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_duration)]
    #[arg(conflicts_with = "follow")]
    pub timeout: Duration,
}

#[derive(Debug, Args)]
pub struct StatusArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// Print one JSON object.
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub format: FormatArguments,
}

#[derive(Debug, Args)]
pub struct RunArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// Report only the inbox entries after this cursor.
    #[arg(long, value_name = "CURSOR")]
    pub after: Option<Cursor>,
    #[command(flatten)]
    pub format: FormatArguments,
}

#[derive(Debug, Args)]
pub struct PruneArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// Delete the inbox entries up to and including this cursor. Default: none.
    #[arg(long, value_name = "CURSOR")]
    pub through: Option<Cursor>,
}

#[derive(Debug, Args)]
pub struct SetRelayArguments {
    #[command(flatten)]
    pub device: DirectoryArguments,
    /// The new URL of the same relay.
    #[arg(long, value_name = "URL")]
    pub relay: String,
}

impl DirectoryArguments {
    /// Returns options with which the client starts offline.
    pub fn build_options(&self) -> anyhow::Result<ClientOptions> {
        let mut options = ClientOptions {
            is_online: false,
            is_listening: false,
            credit_source: self.credit_command.clone().map(build_credit_source),
            ..ClientOptions::default()
        };
        if let Some(url) = &self.proxy {
            // Parsed here, because the argument parser's error would repeat the password.
            options.proxy = url.parse().context("invalid --proxy")?;
        }
        if let Some(path) = &self.storage_key_file {
            let key = read_storage_key(path).with_context(|| format!("cannot use {path:?}"))?;
            options.storage.key = Some(key);
        }
        Ok(options)
    }

    /// Opens the device offline, runs `command`, and closes the device whatever the result.
    pub async fn run_with_client(
        &self,
        command: impl AsyncFnOnce(&Client) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.run_with_listening(false, command).await
    }

    /// Like [`Self::run_with_client`]. A command that stays connected `is_listening`, and counts as
    /// being in the foreground.
    pub async fn run_with_listening(
        &self,
        is_listening: bool,
        command: impl AsyncFnOnce(&Client) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let options = ClientOptions {
            is_listening,
            is_foreground: is_listening,
            ..self.build_options()?
        };
        let opening = Client::open(&self.directory, options);
        let client = opening.await.map_err(add_open_hint)?;
        #[cfg(unix)]
        suspend_on_terminal_stop(&client)?;
        let run_and_close = async {
            let result = command(&client).await;
            warn_of_rejected_changes(&client).await;
            client.close().await;
            result
        };
        tokio::join!(run_and_close, warn_of_restore(&client)).0
    }
}

/// A restore is reported once, to whichever command is running then. That may never return, so the
/// warning is printed at once. Returns at the latest when `client` has closed.
async fn warn_of_restore(client: &Client) {
    let mut receiver = client.watch_progress();
    let progress = receiver.wait_for(|progress| progress.previous_id.is_some());
    if let Ok(Some(previous_id)) = progress.await.map(|progress| progress.previous_id) {
        print_note(format_args!(
            "warning: this directory is a restored backup or a clone, and continues as device \
             {}. The inbox may repeat blobs that were read after the copy was made. Unless the \
             original is still in use, remove its ID {previous_id}",
            client.get_device_id()
        ));
    }
}

/// Parses outside `clap`, whose errors would repeat the URL and with it the access token.
pub fn parse_relay_url(text: &str) -> anyhow::Result<RelayUrl> {
    text.parse().context("--relay is not a relay URL")
}

/// Returns the text in the first `max_bytes` of a key's file. The `>` of Windows PowerShell writes UTF-16.
pub fn read_key_file(path: &Path, max_bytes: usize) -> std::io::Result<Zeroizing<String>> {
    let mut content = Zeroizing::new(Vec::with_capacity(max_bytes));
    (File::open(path)?.take(max_bytes as u64)).read_to_end(&mut content)?;
    let (text, ..) = encoding_rs::UTF_8.decode(&content);
    Ok(Zeroizing::new(text.into_owned()))
}

fn read_storage_key(path: &Path) -> anyhow::Result<StorageKey> {
    let text = read_key_file(path, MAX_KEY_FILE_BYTES)?;
    let digits = text.trim();
    let key = data_encoding::HEXLOWER_PERMISSIVE.decode(digits.as_bytes());
    let key = Zeroizing::new(key.unwrap_or_default());
    let key = key.as_slice().try_into();
    Ok(StorageKey::new(
        key.map_err(|_| anyhow!("expected 64 hexadecimal digits"))?,
    ))
}

fn add_open_hint(error: ClientError) -> anyhow::Error {
    let hint = match &error {
        ClientError::Open(cause) => match **cause {
            OpenError::NotFound { .. } => {
                "run `sorrel device create` or `sorrel device link` first"
            }
            OpenError::KeyMissing => "pass --storage-key-file",
            _ => return error.into(),
        },
        _ => return error.into(),
    };
    anyhow!("{error}; {hint}")
}
