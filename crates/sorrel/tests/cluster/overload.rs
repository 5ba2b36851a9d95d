//! Greedy clients beside an ordinary one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel::cluster::{ClusterOptions, LocalCluster};
use sorrel_net::device::GatewayConnector;
use sorrel_wire::frame::{DownstreamBody, Failure, Tag, UpstreamFrame};
use sorrel_wire::mailbox::{MAX_BATCH_IDS, WriteResponse};
use sorrel_wire::{ReadKey, ReleaseKey};
use tokio::task::JoinSet;

use crate::mailbox_client::*;
use crate::{EXECUTABLE, wait_until, with_timeout};

/// Together they stay just below the memory that a gateway thread gives to such writes.
const GREEDY_CONNECTION_COUNT: u64 = 24;

/// Just below what a connection may have open.
const OPEN_WRITES_PER_CONNECTION: u64 = 60;

const OPEN_WRITE_COUNT: u64 = GREEDY_CONNECTION_COUNT * OPEN_WRITES_PER_CONNECTION;

/// Keeps the most expensive writes open for one hot mailbox, and ignores every request to back off.
/// It repeats the same update, so the disk does not fill.
async fn write_greedily(connector: GatewayConnector, answered_count: Arc<AtomicU64>) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (mut socket, relay_key) = connect(&connector).await;
    let mailbox = Mailbox::new(ReadKey(rng.random()), &relay_key, &mut rng);
    let cells = generate_cells(1, &mut rng);
    let keys = (0..MAX_BATCH_IDS)
        .map(|_| ReleaseKey(rng.random()))
        .collect();
    let (frame, _) = mailbox.seal_update(Tag(0), cells, keys, &mut rng);
    let (mut tags, mut write_count) = ((0..).map(Tag), OPEN_WRITES_PER_CONNECTION as usize);
    loop {
        for tag in tags.by_ref().take(write_count) {
            let body = frame.body.clone();
            send_frames(&mut socket, [UpstreamFrame { tag, body }]);
        }
        write_count = receive_frames(&mut socket).await.len();
        answered_count.fetch_add(write_count as u64, Ordering::Relaxed);
    }
}

/// The order of service depends on measured latencies here. [`crate::service_order`] checks it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn confirms_short_writes_beside_greedy_connections_to_a_hot_mailbox() {
    let directory = tempfile::tempdir().unwrap();
    let one_thread = Some(std::num::NonZeroUsize::MIN);
    let options = ClusterOptions {
        node_threads: one_thread,
        gateway_threads: one_thread,
        ..ClusterOptions::new(EXECUTABLE)
    };
    let cluster = LocalCluster::start(&directory, options).await.unwrap();
    let connector = GatewayConnector::new(cluster.get_url().clone());
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let (mut socket, relay_key) = connect(&connector).await;
    let mailbox = Mailbox::new(ReadKey(rng.random()), &relay_key, &mut rng);
    let mut append_cell = async |tag| {
        let (frame, nonce) = mailbox.seal_append(Tag(tag), generate_cells(1, &mut rng), &mut rng);
        // Nodes that get no CPU time fail a write after 2 s, and a device then repeats it.
        let sealed = with_timeout(async {
            loop {
                send_frames(&mut socket, [frame.clone()]);
                match receive_frames(&mut socket).await.remove(0).body {
                    DownstreamBody::Response(sealed) => break sealed,
                    DownstreamBody::Failure(Failure::Unavailable | Failure::Overloaded { .. }) => {}
                    body => panic!("expected a response, got {body:?}"),
                }
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        })
        .await;
        let response = mailbox.open_response(nonce, sealed);
        assert!(matches!(response, WriteResponse::Confirmed { .. }));
    };
    append_cell(0).await;

    let answered_count = Arc::new(AtomicU64::new(0));
    let mut greedy_tasks = JoinSet::new();
    for _ in 0..GREEDY_CONNECTION_COUNT {
        greedy_tasks.spawn(write_greedily(connector.clone(), answered_count.clone()));
    }
    let get_answered_count = || answered_count.load(Ordering::Relaxed);
    wait_until(async || get_answered_count() >= 2 * OPEN_WRITE_COUNT).await;
    for tag in 1..=21 {
        append_cell(tag).await;
    }
    assert!(greedy_tasks.try_join_next().is_none());
}
