//! The Rust API.

use std::sync::atomic::Ordering;
use std::time::Duration;

use sorrel::cluster::ProcessId;
use sorrel_client::*;
use sorrel_net::AccessToken;

use crate::support::proxy::Proxy;
use crate::support::*;

#[tokio::test]
async fn syncs_once_and_returns_to_offline() {
    let mut relay = TestRelay::start().await;
    let [sender, recipient] = relay
        .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
        .await;
    let (sender, recipient) = (open_offline(&sender).await, open_offline(&recipient).await);
    let mut events = sender.subscribe_events(16).await.unwrap();
    let receipt = sender.send(Some("key"), "note").await.unwrap();
    assert_eq!((receipt.seq, receipt.state), (1, BlobState::Queued));

    for (client, expected_state) in [
        (&sender, BlobState::Sent),
        (&recipient, BlobState::Sent),
        (&sender, BlobState::Delivered),
    ] {
        let outcome = client.sync_once(TIMEOUT).await.unwrap();
        assert!(matches!(outcome, SyncOutcome::Synced), "{outcome:?}");
        assert_eq!(
            sender.get_blob_state(1).await.unwrap(),
            Some(expected_state)
        );
        wait_for_progress(client, |progress| {
            matches!(progress.connection, ConnectionState::Offline)
        })
        .await;
    }

    assert_inbox_becomes(&recipient, &["note".into()]).await;
    let key = Some("key".to_owned());
    let blob_events: Vec<_> = std::iter::from_fn(|| events.poll_event().unwrap())
        .filter(|event| !matches!(event, ClientEvent::Device(Event::Synced { .. })))
        .collect();
    let expected_events = [
        ClientEvent::Accepted {
            key: key.clone(),
            receipt,
        },
        ClientEvent::Device(Event::Sent {
            sender: sender.get_device_id(),
            seq: 1,
            key: key.clone(),
        }),
        ClientEvent::Device(Event::Delivered {
            sender: sender.get_device_id(),
            seq: 1,
            key,
        }),
    ];
    assert_eq!(blob_events, expected_events);

    relay.cluster.kill(ProcessId::Gateway(0)).await.unwrap();
    let outcome = sender.sync_once(Duration::from_millis(300)).await.unwrap();
    assert!(
        matches!(outcome, SyncOutcome::TimedOut { .. }),
        "{outcome:?}"
    );
}

#[tokio::test]
async fn reports_state_per_recipient() {
    let relay = TestRelay::start().await;
    let names = ["sender", "awake", "asleep"];
    let [sender, _awake, asleep] = relay.create_group(names, LONG_RELEASE_AFTER).await;
    asleep.close().await;
    send_blobs(&sender, &generate_blobs(3, 10)).await;

    let get_counts = async |name: &str| {
        let members = sender.get_status().await.unwrap().members;
        let member = members.iter().find(|member| member.name == name).unwrap();
        (
            member.queued_count,
            member.sent_count,
            member.delivered_count,
        )
    };
    wait_until(async || get_counts("awake").await == (0, 0, 3)).await;
    assert_eq!(get_counts("asleep").await, (0, 3, 0));
    assert_eq!(
        sender.get_blob_state(3).await.unwrap(),
        Some(BlobState::Sent)
    );
}

#[tokio::test]
async fn says_which_errors_to_retry() {
    let relay = TestRelay::start().await;
    let [member] = relay.create_group(["member"], LONG_RELEASE_AFTER).await;
    let config = DeviceConfig {
        name: "newcomer".into(),
        release_after: LONG_RELEASE_AFTER,
    };
    let directory = relay.get_path("newcomer");
    let newcomer = Client::link(directory, relay.get_url(), config, ClientOptions::default());
    let newcomer = newcomer.await.unwrap();

    let error = newcomer.send(None, "early").await.unwrap_err();
    assert!(matches!(
        error.get_device_error(),
        Some(DeviceError::NotInGroup)
    ));
    assert!(error.is_retryable());
    let outcome = newcomer.sync_once(TIMEOUT).await.unwrap();
    assert!(matches!(outcome, SyncOutcome::NotInGroup), "{outcome:?}");

    add_device(&member, &newcomer).await;
    run_with_timeout(newcomer.wait_until_added()).await.unwrap();
    assert!(newcomer.get_link_code().is_none());
    let error = newcomer
        .send(None, vec![0; MAX_BLOB_BYTES + 1])
        .await
        .unwrap_err();
    assert!(matches!(
        error.get_device_error(),
        Some(DeviceError::BlobTooLarge { .. })
    ));
    assert!(!error.is_retryable());
    let error = newcomer.wait_until_sent(1).await.unwrap_err();
    assert!(matches!(error, ClientError::UnknownBlob { seq: 1 }));
    assert_eq!(newcomer.send(None, "note").await.unwrap().seq, 1);

    newcomer.clone().close().await;
    assert!(matches!(
        newcomer.get_status().await,
        Err(ClientError::Closed)
    ));
}

#[tokio::test]
async fn connects_after_access_token_is_replaced_by_other_handle() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay
        .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
        .await;
    let administrator = open_offline(&sender).await;
    let mut stale_url = relay.get_url().clone();
    stale_url.access_token = AccessToken::generate();
    administrator
        .set_relay_url(stale_url.clone())
        .await
        .unwrap();

    let client = open_client(&sender).await;
    client.send(None, "note").await.unwrap();
    wait_for_progress(&client, |progress| {
        let error = progress.connection.get_error();
        matches!(
            error,
            Some(ConnectionError::Connect(ConnectError::Unauthorized))
        )
    })
    .await;
    stale_url.verifying_key.0[0] ^= 1;
    let result = administrator.set_relay_url(stale_url).await;
    assert!(matches!(result, Err(ClientError::RelayKeyMismatch)));
    administrator
        .set_relay_url(relay.get_url().clone())
        .await
        .unwrap();

    assert_inbox_becomes(&open_client(&recipient).await, &["note".into()]).await;
}

#[tokio::test]
async fn acknowledges_nothing_unsaved_when_storage_is_full() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let expected_id = recipient.get_device_id();
    let proxy = Proxy::start(relay.get_url(), None).await;
    proxy.route_client(&recipient).await;
    recipient.close().await;
    let mut options = ClientOptions::default();
    options.storage.max_database_bytes = Some(1 << 20);
    let recipient = Client::open(relay.get_path("b"), options).await.unwrap();
    let is_full = |error: &ClientError| error.is_storage_full() && error.is_retryable();

    assert!(is_full(
        &recipient.send(None, vec![0; 2 << 20]).await.unwrap_err()
    ));
    let expected_blobs = generate_blobs(30, 100_000);
    send_blobs(&sender, &expected_blobs).await;
    wait_for_progress(&recipient, |progress| {
        progress.storage_error.as_ref().is_some_and(is_full)
    })
    .await;
    // Reads keep working, and the cause stays visible, through the following reconnects.
    let count_connections = || proxy.traffic.connection_count.load(Ordering::Relaxed);
    let connection_count = count_connections();
    run_with_timeout(async {
        while count_connections() < connection_count + 3 {
            assert!(recipient.get_status().await.unwrap().inbox_count < 30);
            assert!(recipient.watch_progress().borrow().storage_error.is_some());
        }
    })
    .await;
    recipient.close().await;
    assert_eq!(
        sender.get_blob_state(30).await.unwrap(),
        Some(BlobState::Sent)
    );
    // With the sender gone, a cell that was acked without being saved would be a loss.
    sender.close().await;

    let recipient = open_client(&relay.get_path("b")).await;
    assert_eq!(recipient.get_device_id(), expected_id);
    assert_inbox_becomes(&recipient, &expected_blobs).await;
    assert_eq!(recipient.send(None, "note").await.unwrap().seq, 1);
}

#[tokio::test]
async fn receives_more_than_its_storage_holds_in_a_group_of_three() {
    let relay = TestRelay::start().await;
    let [sender, phone, _laptop] = relay
        .create_group(["a", "b", "c"], LONG_RELEASE_AFTER)
        .await;
    phone.close().await;
    let mut options = ClientOptions::default();
    options.storage.max_database_bytes = Some(5 << 20);
    let phone = Client::open(relay.get_path("b"), options).await.unwrap();
    let expected_blobs = generate_blobs(12, 500_000);
    // One by one, so that the storage fills with whole blobs.
    for (index, blob) in expected_blobs.iter().enumerate() {
        send_blobs(&sender, std::slice::from_ref(blob)).await;
        if index < 6 {
            wait_until(async || phone.get_status().await.unwrap().inbox_count > index as u64).await;
        }
    }

    let (mut blobs, mut cursor) = (Vec::new(), None);
    wait_until(async || {
        for entry in phone.read_inbox(cursor, 100).await.unwrap() {
            if let InboxContent::Blob { seq, data, .. } = entry.content {
                blobs.push((seq, data));
            }
            cursor = Some(entry.cursor);
        }
        // It fails while the storage is full.
        let _ = phone.sync_once(Duration::from_secs(5)).await;
        phone.prune(cursor).await.unwrap();
        blobs.len() == expected_blobs.len()
    })
    .await;

    assert_blobs_equal(&blobs, &expected_blobs);
}

#[tokio::test]
async fn receives_a_blob_of_a_backlog_that_exceeds_its_storage() {
    let relay = TestRelay::start().await;
    let [sender, phone] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    phone.close().await;
    send_blobs(&sender, &generate_blobs(12, 500_000)).await;
    let mut options = ClientOptions::default();
    options.storage.max_database_bytes = Some(3 << 20);

    let phone = Client::open(relay.get_path("b"), options).await.unwrap();
    wait_for_progress(&phone, |progress| progress.failed_commit_count >= 3).await;

    let inbox_count = phone.get_status().await.unwrap().inbox_count;
    assert!(inbox_count > 0);
}

#[test]
fn error_chain_names_storage_cause_once() {
    let cause = sorrel_client::StorageError::Backend("disk I/O error".into());
    let error = anyhow::Error::from(ClientError::from(cause));

    assert_eq!(
        format!("{error:#}"),
        "device storage failed: disk I/O error"
    );
}

#[tokio::test]
async fn keeps_the_order_of_a_batch_that_is_repeated_after_a_full_disk() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    sender.close().await;
    // The later blobs span several commits.
    let blobs = [(1, 100), (1, 2 << 20), (1500, 10)]
        .map(|(count, bytes)| generate_blobs(count, bytes))
        .concat();
    let keys = (0..).map(|index| Some(format!("{index}")));
    let batch = Vec::from_iter(keys.zip(blobs.clone()));
    let mut options = ClientOptions::default();
    options.storage.max_database_bytes = Some(1 << 20);
    let sender = Client::open(relay.get_path("a"), options).await.unwrap();

    let error = sender.send_batch(batch.clone()).await.unwrap_err();
    assert!(error.is_storage_full(), "{error}");
    sender.close().await;
    let sender = open_client(&relay.get_path("a")).await;
    let receipts = sender.send_batch(batch).await.unwrap();

    let seqs = receipts.iter().map(|receipt| receipt.seq);
    assert!(seqs.eq(1..=blobs.len() as u64));
    assert_inbox_becomes(&recipient, &blobs).await;
}

#[tokio::test]
async fn rejects_a_cursor_that_precedes_pruned_entries() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let blobs = generate_blobs(4, 100);
    send_blobs(&sender, &blobs).await;
    assert_inbox_becomes(&recipient, &blobs).await;
    let entries = recipient.read_inbox(None, 10).await.unwrap();
    assert_eq!(recipient.get_status().await.unwrap().pruned_cursor, None);

    recipient.prune(Some(entries[2].cursor)).await.unwrap();

    for cursor in [Default::default(), entries[1].cursor] {
        let error = recipient.read_inbox(Some(cursor), 10).await.unwrap_err();
        let cause = error.get_device_error();
        assert!(
            matches!(cause, Some(sorrel_client::DeviceError::UnknownCursor)),
            "{error}"
        );
    }
    let pruned_cursor = recipient.get_status().await.unwrap().pruned_cursor;
    assert_eq!(pruned_cursor, Some(entries[2].cursor));
    for cursor in [None, pruned_cursor] {
        assert_eq!(
            recipient.read_inbox(cursor, 10).await.unwrap(),
            entries[3..]
        );
    }
}

#[tokio::test]
async fn commits_writes_in_the_order_of_their_calls_before_a_close() {
    let relay = TestRelay::start().await;
    let [phone] = relay.create_group(["a"], LONG_RELEASE_AFTER).await;
    // They exceed what may wait for a commit.
    let photos = vec![(None, vec![0; 6 << 20].into()); 4];

    let (batch, packs, empty, ()) = tokio::join!(
        biased;
        phone.send_batch(photos),
        phone.send_packed(vec!["caption".into()], Default::default()),
        phone.send(None, ""),
        phone.close(),
    );

    let receipts = [batch.unwrap(), packs.unwrap(), vec![empty.unwrap()]].concat();
    let seqs = Vec::from_iter(receipts.iter().map(|receipt| receipt.seq));
    assert_eq!(seqs, [1, 2, 3, 4, 5, 6]);
}

#[tokio::test]
async fn commits_a_send_behind_a_waiting_one_that_is_no_longer_polled() {
    let relay = TestRelay::start().await;
    let [phone] = relay.create_group(["a"], LONG_RELEASE_AFTER).await;
    phone.suspend().await;
    let mut batch = std::pin::pin!(phone.send_batch(vec![(None, vec![0; 6 << 20].into()); 4]));
    assert!(futures_util::FutureExt::now_or_never(&mut batch).is_none());
    phone.resume().await;

    let send = tokio::time::timeout(TIMEOUT, phone.send(None, "note")).await;

    assert_eq!(send.unwrap().unwrap().seq, 5);
    assert_eq!(batch.await.unwrap().len(), 4);
}
