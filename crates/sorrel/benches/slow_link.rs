//! Uploads the largest blob over a slow link that disconnects, in real time: about 6 minutes.
//!
//! `cargo bench -p sorrel --bench slow_link`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/devices/support/mod.rs"]
mod support;

use std::sync::atomic::Ordering;
use std::time::Instant;

use sorrel_client::MAX_BLOB_BYTES;

use self::support::proxy::{LinkLimits, Proxy};
use self::support::{LONG_RELEASE_AFTER, TestRelay, assert_inbox_becomes, generate_blob};

/// 0.5 Mbit/s, and a disconnect every 30 s.
const LIMITS: LinkLimits = LinkLimits {
    bits_per_second: 500_000,
    bytes_per_connection: 30 * 500_000 / 8,
};

#[tokio::main]
async fn main() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let proxy = Proxy::start(relay.get_url(), Some(LIMITS)).await;
    proxy.route_client(&sender).await;
    let expected_blobs = [generate_blob(1, MAX_BLOB_BYTES)];

    let start_time = Instant::now();
    let receipt = sender.send(None, expected_blobs[0].clone()).await.unwrap();
    sender.wait_until_sent(receipt.seq).await.unwrap();

    println!(
        "elapsed_s={:.0} upload_ratio={:.3} connection_count={:?}",
        start_time.elapsed().as_secs_f64(),
        proxy.traffic.uploaded_bytes.load(Ordering::Relaxed) as f64 / MAX_BLOB_BYTES as f64,
        proxy.traffic.connection_count,
    );
    assert_inbox_becomes(&recipient, &expected_blobs).await;
}
