//! The app's calls on a directory that was restored or damaged.

use std::fs;

use sorrel_client::{BlobId, BlobState, Client, ClientOptions};

use crate::support::command::*;
use crate::support::*;

#[tokio::test]
async fn answers_for_the_blob_of_the_receipt_after_a_restore() {
    let relay = TestRelay::start().await;
    let [peer, device] = (relay.create_closed_group(["a", "b"], LONG_RELEASE_AFTER)).await;
    let client = open_client(&device).await;
    let old = client.send(Some("old"), "old").await.unwrap();
    run_with_timeout(client.wait_until_sent(&old))
        .await
        .unwrap();
    client.close().await;
    let backup = relay.get_path("backup");
    copy_device(&device, &backup);
    send_text(&device, "after the backup").await;
    let _peer = open_client(&peer).await;
    receive_events(&backup, &[]).await;
    let options = ClientOptions {
        is_online: false,
        ..ClientOptions::default()
    };
    let client = Client::open(&backup, options).await.unwrap();
    let is_queued = |state: Option<BlobState>| state.unwrap() == BlobState::Queued;

    let new = client.send(Some("new"), "new").await.unwrap();
    assert!(new.seq == old.seq && new.sender != old.sender);
    assert!(is_queued(client.get_blob_state(new.seq).await.unwrap()));
    assert!(!is_queued(client.get_blob_state(&old).await.unwrap()));

    let repeated = client.send(Some("old"), "old").await.unwrap();
    assert!(!is_queued(
        client.get_blob_state(repeated.seq).await.unwrap()
    ));
    run_with_timeout(client.wait_until_sent(repeated.seq))
        .await
        .unwrap();
    assert!(is_queued(client.get_blob_state(&new).await.unwrap()));
    let unknown_id = BlobId {
        sender: new.sender,
        seq: 2,
    };
    assert_eq!(client.get_blob_state(unknown_id).await.unwrap(), None);
}

#[tokio::test]
async fn delivers_repeated_bytes_after_a_restore_unless_their_key_is_repeated_too() {
    let relay = TestRelay::start().await;
    let [peer, device] = (relay.create_closed_group(["a", "b"], LONG_RELEASE_AFTER)).await;
    let keys = [None, None, Some("first"), Some("first"), Some("second")];

    for (index, key) in keys.into_iter().enumerate() {
        let copy = relay.get_path(&format!("copy-{index}"));
        copy_device(&device, &copy);
        let options = ClientOptions {
            is_online: false,
            ..ClientOptions::default()
        };
        let client = Client::open(&copy, options).await.unwrap();
        let receipt = client.send(key, "ok").await.unwrap();
        client.set_online(true).await.unwrap();
        run_with_timeout(client.wait_until_sent(&receipt))
            .await
            .unwrap();
        client.close().await;
    }

    assert_eq!(decode_blobs(&receive_events(&peer, &[]).await).len(), 4);
}

#[tokio::test]
async fn fails_with_the_cause_instead_of_uploading_a_damaged_blob() {
    let relay = TestRelay::start().await;
    let [_, device] = (relay.create_closed_group(["a", "b"], LONG_RELEASE_AFTER)).await;
    let options = ClientOptions {
        is_online: false,
        ..ClientOptions::default()
    };
    let client = Client::open(&device, options).await.unwrap();
    let receipt = client.send(None, "100 euros").await.unwrap();
    client.close().await;
    let path = device.join("device.sqlite");
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(9).position(|window| window == b"100 euros");
    bytes[offset.unwrap()] ^= 1;
    fs::write(path, bytes).unwrap();

    let client = open_client(&device).await;
    let error = run_with_timeout(client.wait_until_sent(&receipt))
        .await
        .unwrap_err();

    assert!(error.to_string().contains("corrupt"), "{error}");
    assert!(!error.is_retryable());
}
