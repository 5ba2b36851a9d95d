//! What a device's database keeps of a blob that is pruned or replaced.

use std::path::Path;
use std::time::Duration;

use sorrel_client::{Client, DEFAULT_RELEASE_AFTER, SendOptions, SendReceipt};

use crate::support::*;

/// Blobs between two calls of `prune`.
const BATCH_BLOB_COUNT: u64 = 2000;

#[tokio::test]
async fn pruned_blob_keeps_100_bytes_or_130_on_its_author() {
    assert_pruned_residue(12_000).await;
}

#[tokio::test]
#[ignore = "takes minutes"]
async fn residue_of_259_778_pruned_blobs_is_as_small() {
    assert_pruned_residue(259_778).await;
}

#[tokio::test]
async fn replaced_blob_keeps_228_bytes_beside_a_dormant_device() {
    assert_replaced_residue(12_000).await;
}

#[tokio::test]
#[ignore = "takes minutes"]
async fn database_of_109_317_replaced_blobs_has_25_mb() {
    assert_replaced_residue(109_317).await;
}

async fn assert_pruned_residue(blob_count: u64) {
    let relay = TestRelay::start().await;
    let names = ["author", "recipient"];
    // The acknowledgments then come within a second.
    let clients = relay.create_group(names, Duration::from_secs(4)).await;
    for start in (0..blob_count).step_by(BATCH_BLOB_COUNT as usize) {
        let indexes = start..blob_count.min(start + BATCH_BLOB_COUNT);
        let receipts = send_keyed_blobs(&clients[0], indexes, false).await;
        let last_seq = receipts.last().unwrap().seq;
        run_with_timeout(clients[0].wait_until_delivered(last_seq))
            .await
            .unwrap();
        for client in &clients {
            let mut pruned_count = 0;
            wait_until(async || {
                pruned_count += prune_inbox(client).await;
                pruned_count == receipts.len() as u64
            })
            .await;
        }
    }

    for ((client, name), max_bytes) in clients.iter().zip(names).zip([130, 100]) {
        assert_residue(client, &relay.get_path(name), blob_count, max_bytes).await;
    }
}

async fn assert_replaced_residue(blob_count: u64) {
    let relay = TestRelay::start().await;
    let names = ["author", "holder", "dormant"];
    let [author, holder, dormant] = relay.create_group(names, DEFAULT_RELEASE_AFTER).await;
    dormant.close().await;
    for start in (0..blob_count).step_by(BATCH_BLOB_COUNT as usize) {
        let indexes = start..blob_count.min(start + BATCH_BLOB_COUNT);
        let receipts = send_keyed_blobs(&author, indexes, true).await;
        // The holder gets each blob with its custody share.
        wait_for_entries(&holder, receipts.len()).await;
        let options = SendOptions {
            is_retained: true,
            replaces: receipts.iter().map(|receipt| receipt.id).collect(),
            ..SendOptions::default()
        };
        (author.send_with_options("snapshot", options).await).unwrap();
        author.delete_blobs(&[]).await.unwrap();
        run_with_timeout(author.wait_until_deleted()).await.unwrap();
        holder.sync_once(TIMEOUT).await.unwrap();
        prune_inbox(&author).await;
        prune_inbox(&holder).await;
    }

    for (client, name) in [author, holder].iter().zip(names) {
        assert_residue(
            client,
            &relay.get_path(name),
            blob_count,
            25_000_000 / 109_317,
        )
        .await;
    }
}

async fn send_keyed_blobs(
    client: &Client,
    indexes: std::ops::Range<u64>,
    is_retained: bool,
) -> Vec<SendReceipt> {
    let mut pending_sends = Vec::new();
    for index in indexes {
        let options = SendOptions {
            key: Some(format!("{index:036}")),
            is_retained,
            ..SendOptions::default()
        };
        let pending_send = client.start_send_with_options(generate_blob(index, 64), options);
        pending_sends.push(pending_send.await.unwrap());
    }
    let mut receipts = Vec::new();
    for pending_send in pending_sends {
        receipts.push(pending_send.await.unwrap());
    }
    receipts
}

async fn prune_inbox(client: &Client) -> u64 {
    let cursor = wait_for_entries(client, 0)
        .await
        .last()
        .map(|entry| entry.cursor);
    client.prune(cursor).await.unwrap()
}

/// Closes `client`, and compares the size of its database with `max_bytes` per blob.
async fn assert_residue(client: &Client, directory: &Path, blob_count: u64, max_bytes: u64) {
    /// The keys, the roster and the pages of an empty database.
    const FIXED_BYTES: u64 = 64 * 1024;
    client.close().await;
    let file_bytes = directory.join("device.sqlite").metadata().unwrap().len();
    println!(
        "{directory:?} file_bytes={file_bytes} bytes_per_blob={}",
        file_bytes / blob_count
    );
    assert!(file_bytes <= FIXED_BYTES + blob_count * max_bytes);
}
