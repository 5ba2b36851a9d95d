//! Retries and replays while the relay is down or answers that it is busy.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use sorrel::cluster::{ProcessEntry, ProcessId};
use sorrel_net::metrics::fetch_page;

use crate::support::proxy::Proxy;
use crate::support::*;

const NODES: [ProcessId; 3] = [ProcessId::Node(0), ProcessId::Node(1), ProcessId::Node(2)];
const OUTAGE: Duration = Duration::from_secs(10);
const DEVICE_COUNT: usize = 6;

async fn sum_samples(processes: &[ProcessEntry], name: &str) -> u64 {
    let mut sum = 0;
    for process in processes {
        let page = fetch_page(&process.metrics_url).await.unwrap();
        sum += page.get_sample(name).unwrap_or(0.0) as u64;
    }
    sum
}

/// The bound of the delay starts at 200 ms and doubles, so the number of retries is logarithmic.
/// The simulator's test covers ten minutes.
fn assert_backoff(retry_count: u64, requests_per_retry: f64, started_at: Instant) {
    let doubling_count = (started_at.elapsed().as_secs_f64() / 0.2).log2();
    let max_count = DEVICE_COUNT as f64 * requests_per_retry * (doubling_count + 5.0);
    assert!(
        (DEVICE_COUNT as u64..max_count as u64).contains(&retry_count),
        "retry_count={retry_count}, max_count={max_count}"
    );
}

#[tokio::test]
async fn backs_off_while_the_relay_is_busy_and_then_down() {
    let mut relay = TestRelay::start().await;
    let devices: [_; DEVICE_COUNT] = relay
        .create_group(["a", "b", "c", "d", "e", "f"], LONG_RELEASE_AFTER)
        .await;
    let proxy = Proxy::start(relay.get_url(), None).await;
    let gateways = relay.cluster.get_manifest().gateways;
    let count_failures = async || {
        let name = |reason| format!("sorrel_gateway_failures_total{{reason=\"{reason}\"}}");
        sum_samples(&gateways, &name("overloaded")).await
            + sum_samples(&gateways, &name("unavailable")).await
    };

    // A gateway without nodes keeps its connections and answers every request as overloaded.
    for node in NODES {
        relay.cluster.kill(node).await.unwrap();
    }
    wait_until(async || sum_samples(&gateways, "sorrel_gateway_node_links").await == 0).await;
    let (started_at, failure_count) = (Instant::now(), count_failures().await);
    let blobs = generate_blobs(DEVICE_COUNT as u64, 100);
    for (device, blob) in std::iter::zip(&devices, &blobs) {
        device.send(None, blob.clone()).await.unwrap();
    }
    tokio::time::sleep(OUTAGE).await;
    // Each retry is one subscription and one write, whatever the number of recipients.
    assert_backoff(count_failures().await - failure_count, 2.0, started_at);

    relay.cluster.kill(ProcessId::Gateway(0)).await.unwrap();
    let started_at = Instant::now();
    for device in &devices {
        proxy.route_client(device).await;
    }
    tokio::time::sleep(OUTAGE).await;
    let connection_count = proxy.traffic.connection_count.load(Ordering::Relaxed);
    assert_backoff(connection_count, 1.0, started_at);

    for id in NODES.into_iter().chain([ProcessId::Gateway(0)]) {
        relay.cluster.restart(id).await.unwrap();
    }
    for (index, device) in devices.iter().enumerate() {
        let mut expected_blobs = blobs.clone();
        expected_blobs.remove(index);
        assert_inbox_set_becomes(device, &expected_blobs).await;
    }
}

#[tokio::test]
async fn stores_and_delivers_once_what_a_sender_replays_after_a_cold_restart() {
    const BLOB_COUNT: u64 = 3;
    let mut relay = TestRelay::start().await;
    let [sender_path, recipient_path] = relay
        .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
        .await;
    let nodes = relay.cluster.get_manifest().nodes;
    let count_cells = async |name| sum_samples(&nodes, &format!("sorrel_node_{name}")).await;
    // Too few cells for a probe, so the replay uploads them again.
    let blobs = generate_blobs(1 + BLOB_COUNT, 100);
    let (sender, proxy) = (
        open_offline(&sender_path).await,
        Proxy::start(relay.get_url(), None).await,
    );
    proxy.route_client(&sender).await;
    send_blobs(&sender, &blobs[..1]).await;
    run_with_timeout(sender.flush()).await.unwrap();

    // The relay stores the other blobs, and the sender never gets the confirmations.
    let cell_count = relay.count_stored_cells().await;
    proxy.stall_gateway();
    queue_blobs(&sender, &blobs[1..]).await;
    wait_until(async || relay.count_stored_cells().await >= cell_count + 3 * BLOB_COUNT).await;
    sender.close().await;
    proxy.resume_gateway();
    relay.cluster.wait_until_healthy().await.unwrap();
    // A graceful stop moves every cell to the cold tier.
    relay.cluster.terminate(&NODES).await.unwrap();
    for node in NODES {
        relay.cluster.restart(node).await.unwrap();
    }
    relay.cluster.wait_until_healthy().await.unwrap();

    let gateways = relay.cluster.get_manifest().gateways;
    let count_connections =
        || (proxy.traffic.connection_count).load(std::sync::atomic::Ordering::Relaxed);
    let count_failed_writes =
        async || sum_samples(&gateways, "sorrel_gateway_failed_writes_total").await;
    let previous_count = count_connections() + count_failed_writes().await;
    let sender = open_client(&sender_path).await;
    run_with_timeout(sender.flush()).await.unwrap();
    let counters = sender.watch_progress().borrow().counters;
    // Each blob is uploaded once, and again only after a failed write or on a further connection.
    assert!(counters.data_cells_appended >= BLOB_COUNT);
    let connection_count = count_connections();
    // The gateways publish their metrics with a delay.
    wait_until(async || {
        let attempt_count = connection_count + count_failed_writes().await - previous_count;
        counters.data_cells_appended <= BLOB_COUNT * attempt_count
    })
    .await;
    wait_until(async || count_cells("duplicate_cells_total").await >= 3 * BLOB_COUNT).await;
    assert!(count_cells("inserted_cells_total").await <= 3 * counters.control_cells_appended);
    sender.close().await;
    let recipient = open_client(&recipient_path).await;
    assert_inbox_becomes(&recipient, &blobs).await;
    run_with_timeout(recipient.flush()).await.unwrap();
    let counters = recipient.watch_progress().borrow().counters;
    assert_eq!(counters.data_cells_received, 1 + BLOB_COUNT);
}
