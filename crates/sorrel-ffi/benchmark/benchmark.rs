//! The Rust side of `compare.py`, which describes the arguments and the output.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use sorrel_client::{Client, ClientOptions, DeviceConfig, InboxContent, SyncOutcome};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, _mode, blob_count, blob_bytes, window] = &arguments[..] else {
        bail!("usage: benchmark DIRECTORY MODE BLOB_COUNT BLOB_BYTES WINDOW");
    };
    let (blob_count, window): (u64, usize) = (blob_count.parse()?, window.parse()?);
    let data = vec![7; blob_bytes.parse()?];
    let (directory, url) = (
        Path::new(directory),
        std::env::var("SORREL_RELAY_URL")?.parse()?,
    );
    let time_limit = Duration::from_secs(600);

    let (config, online) = (DeviceConfig::default, ClientOptions::default);
    let offline = ClientOptions {
        is_online: false,
        ..online()
    };
    let sender = Client::create(directory.join("sender"), &url, config(), online()).await?;
    let receiver = Client::link(directory.join("receiver"), &url, config(), offline).await?;
    sender
        .add_device(receiver.get_link_code().context("no link code")?)
        .await?;
    sender.flush().await?;
    receiver.sync_once(time_limit).await?;

    let send_start = Instant::now();
    for first in (0..blob_count).step_by(window) {
        let mut pending_sends = Vec::new();
        for index in (first..blob_count).take(window) {
            pending_sends.push(
                sender
                    .start_send(Some(&index.to_string()), data.clone())
                    .await?,
            );
        }
        for pending_send in pending_sends {
            pending_send.await?;
        }
    }
    sender.wait_until_sent(blob_count).await?;
    let send_s = send_start.elapsed().as_secs_f64();
    sender.close().await;

    let drain_start = Instant::now();
    let outcome = receiver.sync_once(time_limit).await?;
    ensure!(
        matches!(outcome, SyncOutcome::Synced),
        "outcome={outcome:?}"
    );
    let read_start = Instant::now();
    let (mut cursor, mut entry_count) = (None, 0);
    loop {
        let page = receiver.read_inbox(cursor, 500).await?;
        let Some(last) = page.last() else { break };
        cursor = Some(last.cursor);
        for entry in page {
            entry_count += 1;
            let is_expected = matches!(
                &entry.content,
                InboxContent::Blob { seq, data: blob, .. } if *seq == entry_count && *blob == data
            );
            ensure!(is_expected, "entry={entry:?} is wrong");
        }
    }
    ensure!(entry_count == blob_count, "entry_count={entry_count}");
    let [drain_s, read_s] = [drain_start, read_start].map(|start| start.elapsed().as_secs_f64());
    receiver.close().await;
    println!("{send_s} {drain_s} {read_s}");
    Ok(())
}
