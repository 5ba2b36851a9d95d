//! Transfers over links that are slow or keep failing.

use std::sync::atomic::Ordering;
use std::time::Duration;

use sorrel_client::MAX_BLOB_BYTES;
use sorrel_fixtures::SlowLink;

use crate::support::command::{receive_events, run_command, run_command_with_input};
use crate::support::proxy::{Proxy, UplinkLimits};
use crate::support::*;

/// Each connection carries what 0.5 Mbit/s does in 30 s, but 200 times as fast. The `slow_link`
/// benchmark runs at the real rate.
#[tokio::test]
async fn resumes_upload_across_disconnects_within_one_and_a_half_times_its_size() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let limits = UplinkLimits {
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

/// The blob takes 11 s in each direction, and fits one message.
#[tokio::test]
async fn send_and_recv_outlast_their_timeout_while_bytes_move() {
    let relay = TestRelay::start().await;
    let directories = relay.create_closed_group(["a", "b"], LONG_RELEASE_AFTER);
    let [sender, recipient] = directories.await;
    let link = SlowLink {
        bytes_per_s: 10_000,
        round_trip: Duration::from_millis(200),
    };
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
