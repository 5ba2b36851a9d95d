//! Transfers over links that are slow or keep failing.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use sorrel_client::{Client, MAX_BLOB_BYTES};

use crate::support::proxy::{LinkLimits, Proxy};
use sorrel_fixtures::SlowLink;

use crate::support::command::{receive_events, run_command, run_command_with_input};
use crate::support::*;

/// Each connection carries what 0.5 Mbit/s does in 30 s, but 200 times as fast. The `slow_link`
/// benchmark runs at the real rate.
#[tokio::test]
async fn resumes_upload_across_disconnects_within_one_and_a_half_times_its_size() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let limits = LinkLimits {
        bits_per_second: 100_000_000,
        bytes_per_connection: 1_875_000,
    };
    let proxy = Proxy::start(relay.get_url(), Some(limits)).await;
    proxy.route_client(&sender).await;
    let expected_blobs = [generate_blob(1, MAX_BLOB_BYTES)];

    send_blobs(&sender, &expected_blobs).await;

    let traffic = &proxy.traffic;
    let uploaded_bytes = traffic.uploaded_bytes.load(Ordering::Relaxed);
    assert!(
        uploaded_bytes < MAX_BLOB_BYTES as u64 * 3 / 2,
        "{traffic:?}"
    );
    assert!(traffic.connection_count.load(Ordering::Relaxed) >= 9);
    assert_inbox_becomes(&recipient, &expected_blobs).await;
}

/// What 1 Mbit/s carries in 15 s.
const MAX_PRECEDING_BYTES: u64 = 1_875_000;
const SMALL_BLOB: Bytes = Bytes::from_static(b"7 bytes");

/// Returns the senders of a large and of a small blob, their offline recipient, and its proxy.
async fn create_group_behind_slow_downlink(relay: &TestRelay) -> ([Client; 3], Proxy) {
    let clients = relay
        .create_group(["a", "b", "c"], LONG_RELEASE_AFTER)
        .await;
    let downlink = LinkLimits {
        bits_per_second: 1_000_000,
        bytes_per_connection: u64::MAX,
    };
    let proxy = Proxy::start_with_limits(relay.get_url(), [None, Some(downlink)]).await;
    clients[2].set_online(false).await.unwrap();
    clients[2].set_relay_url(proxy.url.clone()).await.unwrap();
    (clients, proxy)
}

async fn assert_small_blob_arrives_first(
    relay: &TestRelay,
    recipient: &Client,
    proxy: &Proxy,
    large_blob: Bytes,
) {
    let get_downloaded_bytes = || proxy.traffic.downloaded_bytes.load(Ordering::Relaxed);
    let (start_time, first_bytes) = (std::time::Instant::now(), get_downloaded_bytes());
    assert_eq!(
        wait_for_inbox(recipient, 1).await[0].data.len(),
        SMALL_BLOB.len()
    );
    let preceding_bytes = get_downloaded_bytes() - first_bytes;
    println!(
        "preceding_bytes={preceding_bytes} in {:?}",
        start_time.elapsed()
    );
    assert!(preceding_bytes <= MAX_PRECEDING_BYTES, "{preceding_bytes}");
    // The rest would take a minute.
    let fast_proxy = Proxy::start(relay.get_url(), None).await;
    fast_proxy.route_client(recipient).await;
    assert_inbox_set_becomes(recipient, &[SMALL_BLOB, large_blob]).await;
}

#[tokio::test]
async fn delivers_small_blob_during_download_of_large_blob_of_another_sender() {
    let relay = TestRelay::start().await;
    let ([first, second, recipient], proxy) = create_group_behind_slow_downlink(&relay).await;
    recipient.set_online(true).await.unwrap();
    run_with_timeout(recipient.flush()).await.unwrap();
    let large_blob = generate_blob(1, 8 << 20);

    queue_blobs(&first, std::slice::from_ref(&large_blob)).await;
    wait_until(async || proxy.traffic.downloaded_bytes.load(Ordering::Relaxed) > 1 << 20).await;
    send_blobs(&second, &[SMALL_BLOB]).await;

    assert_small_blob_arrives_first(&relay, &recipient, &proxy, large_blob).await;
}

#[tokio::test]
async fn delivers_small_blob_from_backlog_before_large_blob_of_another_sender() {
    let relay = TestRelay::start().await;
    let ([first, second, recipient], proxy) = create_group_behind_slow_downlink(&relay).await;
    let large_blob = generate_blob(1, 8 << 20);
    send_blobs(&first, std::slice::from_ref(&large_blob)).await;
    send_blobs(&second, &[SMALL_BLOB]).await;

    recipient.set_online(true).await.unwrap();

    assert_small_blob_arrives_first(&relay, &recipient, &proxy, large_blob).await;
}

/// The blob takes 11 s in each direction, and fits one message.
#[tokio::test]
async fn send_and_recv_outlast_their_timeout_while_bytes_move() {
    let relay = TestRelay::start().await;
    let directories = relay.create_closed_group(["a", "b"], LONG_RELEASE_AFTER);
    let [sender, recipient] = directories.await;
    let link = SlowLink::new(10_000, Duration::from_millis(200));
    let mut url = relay.get_url().clone();
    let gateway_address = url.gateways[0].to_string().parse().unwrap();
    url.gateways = vec![link.start(gateway_address).await.into()];
    for directory in [&sender, &recipient] {
        let output = run_command("set-relay", directory, &["--relay", &url.to_string()]).await;
        output.expect_success();
    }

    let (blob, arguments) = (generate_blob(1, 100_000), ["--timeout", "8s"]);
    let output = run_command_with_input("send", &sender, &arguments, &blob).await;
    output.expect_success();
    assert_eq!(receive_events(&recipient, &arguments).await.len(), 1);
}
