//! The largest blob over a link that keeps failing.

use std::sync::atomic::Ordering;

use sorrel_client::MAX_BLOB_BYTES;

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
