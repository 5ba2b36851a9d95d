//! `send` and `delete`.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use sorrel_client::{
    Client, ClientError, ConnectError, DeviceError, MAX_BLOB_BYTES, SendOptions, SyncPhase,
};

use super::arguments::{DeleteArguments, SendArguments};
use super::syncing::{
    ProgressDisplay, flush_before_exit, flush_device, run_until_interrupt, run_until_stall,
    wait_for_credit_command,
};
use crate::output::print_line;

pub async fn send_blob(arguments: SendArguments) -> anyhow::Result<()> {
    let command = async |client: &Client| {
        let data = match arguments.file.as_deref().filter(|&path| path != "-") {
            Some(path) => read_file(path).with_context(|| format!("cannot send {path:?}"))?,
            None => read_blob(io::stdin()).context("cannot send standard input")?,
        };
        let timeout = arguments.timeout;

        // The addition may have happened since this device last connected.
        if client.get_link_code().is_some() {
            let _display = ProgressDisplay::start(client, None);
            (flush_device(client, timeout).await).map_err(|cause| {
                anyhow!("{}, and syncing failed: {cause}", DeviceError::NotInGroup)
            })?;
        }
        let options = SendOptions {
            key: arguments.key.clone(),
            is_silent: arguments.silent,
            is_retained: arguments.retain,
            replaces: arguments.replaces.clone(),
        };
        let receipt = client.send_with_options(data.clone(), options).await?;
        let seq = receipt.seq;
        // It only sizes the display, and an error from here on must name the blob.
        let status = client.get_status().await;
        let recipient_count = status.map_or(0, |status| status.members.len().saturating_sub(1));
        let display = ProgressDisplay::start(client, Some((data.len() * recipient_count) as u64));
        let (subject, wait) = (format!("blob seq={seq}"), client.wait_until_sent(&receipt));
        wait_for_relay(client, timeout, &subject, wait).await?;
        // The blob is sent either way, and unsent acknowledgments stay due.
        flush_before_exit(client).await;
        drop(display);
        print_line(format_args!("sent seq={seq} id={}", receipt.id))
            .with_context(|| format!("{subject} is sent"))?;
        wait_for_credit_command(client, timeout).await;
        Ok(())
    };
    arguments.device.run_with_client(command).await
}

pub async fn delete_blobs(arguments: DeleteArguments) -> anyhow::Result<()> {
    let command = async |client: &Client| {
        client.delete_blobs(&arguments.ids).await?;
        let display = ProgressDisplay::start(client, None);
        let wait = client.wait_until_deleted();
        wait_for_relay(client, arguments.timeout, "the deletion", wait).await?;
        // This also releases the copies in the members' mailboxes.
        flush_before_exit(client).await;
        drop(display);
        print_line(format_args!("deleted blob_count={}", arguments.ids.len()))
            .context("the deletion is sent")?;
        wait_for_credit_command(client, arguments.timeout).await;
        Ok(())
    };
    arguments.device.run_with_client(command).await
}

async fn wait_for_relay(
    client: &Client,
    timeout: Duration,
    subject: &str,
    wait: impl Future<Output = Result<(), ClientError>>,
) -> anyhow::Result<()> {
    // Otherwise the user could take an interrupted send for a cancelled one, and repeat it.
    let wait = run_until_stall(client, timeout, ConnectError::is_permanent, wait);
    run_until_interrupt(wait)
        .await
        .map_err(|error| match client.watch_progress().borrow().phase {
            SyncPhase::Removed | SyncPhase::Forked => anyhow!("{subject} is not sent: {error}"),
            _ => anyhow!(
                "{subject} is not sent yet: {error}. It stays in the outbox, and is retried \
                 whenever this device is connected"
            ),
        })
}

fn read_file(path: &Path) -> anyhow::Result<Bytes> {
    let file = File::open(path)?;
    let blob_bytes = file.metadata()?.len();
    ensure!(
        blob_bytes <= MAX_BLOB_BYTES as u64,
        "the blob is too large: blob_bytes={blob_bytes} exceeds the limit of {MAX_BLOB_BYTES}"
    );
    read_blob(file)
}

/// Reads at most one byte beyond the limit, since a pipe has no size and may have no end.
fn read_blob(input: impl Read) -> anyhow::Result<Bytes> {
    let mut data = Vec::new();
    input
        .take(MAX_BLOB_BYTES as u64 + 1)
        .read_to_end(&mut data)?;
    ensure!(
        data.len() <= MAX_BLOB_BYTES,
        "the blob is too large: it exceeds the limit of {MAX_BLOB_BYTES} bytes"
    );
    Ok(data.into())
}
