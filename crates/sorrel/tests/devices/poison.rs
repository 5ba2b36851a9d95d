//! Invalid cells in a device's mailbox.

use bytesize::ByteSize;
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use serde_json::json;
use sorrel_client::ClientError;
use sorrel_sync::Forgery;

use crate::inspection::*;
use crate::mailbox_client::generate_cells;
use crate::support::command::*;
use crate::support::*;

#[tokio::test]
async fn counts_invalid_cells_and_delivers_every_blob_among_them() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    recipient.close().await;
    let expected_blobs = generate_blobs(100, 1500);
    send_blobs(&sender, &expected_blobs[..50]).await;

    // The defective records claim the position of blob 51.
    let mut device = open_device(&relay, &relay.get_path("a"));
    let mut cells = generate_cells(20, &mut ChaCha8Rng::seed_from_u64(1));
    for forgery in [Forgery::UnknownVersion, Forgery::BadSignature] {
        cells.push(device.forge_cell(recipient.get_device_id(), forgery));
    }
    let write_key = find_write_key(&relay, &relay.get_path("b"));
    let mut mailbox = MailboxConnection::open(&relay, write_key).await;
    assert!(mailbox.append_cells(&cells).await);
    send_blobs(&sender, &expected_blobs[50..]).await;
    sender.close().await;

    let recipient = open_client(&relay.get_path("b")).await;
    assert_inbox_becomes(&recipient, &expected_blobs).await;
    wait_for_progress(&recipient, |progress| {
        progress.counters.invalid_cells >= 20 && progress.counters.invalid_records >= 2
    })
    .await;
    // They are acked, so no later connection fetches them again.
    relay.wait_for_stored_cells_below(3 * 10).await;
}

#[tokio::test]
async fn drains_mailbox_that_is_flooded_to_its_quota() {
    // Above the 4,096 undecryptable cells that a device keeps.
    let quota = ByteSize::mib(6);
    let relay = TestRelay::start_with(|options| options.mailbox_quota = Some(quota)).await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    recipient.close().await;
    let directory = relay.get_path("b");
    let expected_blobs = generate_blobs(11, 5000);
    send_blobs(&sender, &expected_blobs[..10]).await;
    let mut mailbox = MailboxConnection::open(&relay, find_write_key(&relay, &directory)).await;
    assert!(mailbox.fill_mailbox().await > 5000);
    let receipt = sender.send(None, expected_blobs[10].clone()).await.unwrap();
    let result = run_with_timeout(sender.wait_until_sent(receipt.seq)).await;
    assert!(
        matches!(result, Err(ClientError::Refused { .. })),
        "{result:?}"
    );

    let mut process = DeviceProcess::start(&directory);
    process.send_blob("key", b"reply").await;

    assert_inbox_becomes(&sender, &["reply".into()]).await;
    process
        .wait_for_event(json!({"event": "blob", "seq": 11}))
        .await;
    relay.wait_for_stored_cells_below(60).await;
    assert_blobs_equal(&decode_blobs(&process.finish().await), &expected_blobs);
}
