//! The order in which an overloaded relay serves writes.
//!
//! The node is paused while the writes arrive, so the test sets the gateway's window and queue. On a
//! slow machine only the number of attempts changes.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use futures_util::future::select_all;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_net::device::{GatewayConnector, MessageSocket};
use sorrel_net::metrics::fetch_page;
use sorrel_wire::ReadKey;
use sorrel_wire::aead::Nonce;
use sorrel_wire::frame::{DownstreamBody, Tag};
use sorrel_wire::mailbox::WriteResponse;

use crate::mailbox_client::*;
use crate::{EXECUTABLE, wait_until};

const NODE_ID: ProcessId = ProcessId::Node(0);
const GREEDY_CONNECTION_COUNT: usize = 24;

/// Just below what a connection may have open.
const WRITES_PER_CONNECTION: usize = 60;

const GREEDY_WRITE_COUNT: usize = GREEDY_CONNECTION_COUNT * WRITES_PER_CONNECTION;

/// The greedy writes exceed their share of `worker_request_bytes` by a few percent, and 57 fill the
/// smallest window.
const CELLS_PER_WRITE: usize = 4;

/// No timeout of a node or a gateway fails a write earlier.
const MIN_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// A connection with its own mailbox.
struct Writer {
    socket: MessageSocket,
    mailbox: Mailbox,
    rng: ChaCha8Rng,
    /// By tag.
    nonces: Vec<Nonce>,
}

impl Writer {
    async fn connect(connector: &GatewayConnector, seed: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed as u64);
        let (socket, relay_key) = connect(connector).await;
        Self {
            socket,
            mailbox: Mailbox::new(ReadKey(rng.random()), &relay_key, &mut rng),
            rng,
            nonces: Vec::new(),
        }
    }

    async fn send_writes(&mut self, write_count: usize) {
        for _ in 0..write_count {
            let tag = Tag(self.nonces.len() as u64);
            let cells = generate_cells(CELLS_PER_WRITE, &mut self.rng);
            let (frame, nonce) = self.mailbox.seal_append(tag, cells, &mut self.rng);
            self.nonces.push(nonce);
            send_frames(&mut self.socket, [frame]);
        }
        self.socket.flush().await.unwrap();
    }

    /// Returns for each answer of the next message whether it is a confirmation. Cancel safe.
    async fn receive_answers(&mut self) -> Vec<bool> {
        let frames = receive_frames(&mut self.socket).await.into_iter();
        Vec::from_iter(frames.map(|frame| match frame.body {
            DownstreamBody::Response(sealed) => {
                let nonce = self.nonces[frame.tag.0 as usize];
                let response = self.mailbox.open_response(nonce, sealed);
                matches!(response, WriteResponse::Confirmed { .. })
            }
            _ => false,
        }))
    }
}

async fn get_gateway_counter(cluster: &LocalCluster, name: &str) -> usize {
    let page = fetch_page(&cluster.get_manifest().gateways[0].metrics_url).await;
    let name = format!("sorrel_gateway_{name}_total");
    page.unwrap().get_sample(&name).unwrap() as usize
}

/// Sends `write_count` writes on each of `writers`, and waits until the gateway has read them.
async fn submit_writes(cluster: &LocalCluster, writers: &mut [Writer], write_count: usize) {
    let total_count = get_gateway_counter(cluster, "writes").await + writers.len() * write_count;
    for writer in writers {
        writer.send_writes(write_count).await;
    }
    wait_until(async || get_gateway_counter(cluster, "writes").await >= total_count).await;
}

/// Lowers the gateway's window to its minimum, with answers that are 200 ms later than the first.
async fn shrink_window(cluster: &mut LocalCluster, writer: &mut Writer) {
    let started_at = Instant::now();
    writer.send_writes(1).await;
    writer.receive_answers().await;
    let pause_duration = started_at.elapsed() + Duration::from_millis(200);
    for _ in 0..3 {
        cluster.pause(NODE_ID).unwrap();
        writer.send_writes(1).await;
        tokio::time::sleep(pause_duration.min(MIN_WRITE_TIMEOUT)).await;
        cluster.resume(NODE_ID).unwrap();
        writer.receive_answers().await;
    }
}

/// What happened to one short write that arrived after all greedy writes.
#[derive(Debug)]
struct Attempt {
    /// The greedy writes that had to wait in the gateway.
    queued_count: usize,
    /// The greedy writes that had failed before the short write arrived.
    shed_count: usize,
    /// The greedy writes that were confirmed before the short write was answered.
    preceding_count: usize,
    is_confirmed: bool,
    /// From the first greedy write until that answer.
    duration: Duration,
}

/// The first of `writers` sends the short write.
async fn run_attempt(cluster: &mut LocalCluster, writers: &mut [Writer]) -> Attempt {
    shrink_window(cluster, &mut writers[0]).await;
    let initial_queued_count = get_gateway_counter(cluster, "queued_writes").await;
    let initial_failed_count = get_gateway_counter(cluster, "failed_writes").await;
    cluster.pause(NODE_ID).unwrap();
    let started_at = Instant::now();
    submit_writes(cluster, &mut writers[1..], WRITES_PER_CONNECTION).await;
    let queued_count = get_gateway_counter(cluster, "queued_writes").await - initial_queued_count;
    let shed_count = get_gateway_counter(cluster, "failed_writes").await - initial_failed_count;
    submit_writes(cluster, &mut writers[..1], 1).await;
    cluster.resume(NODE_ID).unwrap();

    let (mut attempt, mut open_count, mut preceding_count) = (None, GREEDY_WRITE_COUNT + 1, 0);
    while open_count > 0 {
        // `select_all` prefers index 0, so a delay of this task adds nothing to `preceding_count`.
        let receivers = (writers.iter_mut()).map(|writer| Box::pin(writer.receive_answers()));
        let (answers, index, _) = select_all(receivers).await;
        open_count -= answers.len();
        if index == 0 {
            attempt = Some(Attempt {
                queued_count,
                shed_count,
                preceding_count,
                is_confirmed: answers[0],
                duration: started_at.elapsed(),
            });
        }
        preceding_count += answers.iter().filter(|&&is_confirmed| is_confirmed).count();
    }
    attempt.unwrap()
}

/// The cluster has one node, because the scheduler decides the order between several.
#[tokio::test]
async fn confirms_a_short_write_ahead_of_queued_greedy_writes_and_never_sheds_it() {
    let directory = tempfile::tempdir().unwrap();
    let options = ClusterOptions {
        node_count: 1,
        node_threads: Some(NonZeroUsize::MIN),
        gateway_threads: Some(NonZeroUsize::MIN),
        ..ClusterOptions::new(EXECUTABLE)
    };
    let mut cluster = LocalCluster::start(&directory, options).await.unwrap();
    // With these timeouts, no pause of the node makes the gateway close its connections.
    let settings = toml::toml! {
        limits = { worker_request_bytes = "8MiB" }
        timeouts = { link = "120s", probe = "120s" }
    };
    (cluster.reconfigure(ProcessId::Gateway(0), &settings).await).unwrap();
    cluster.wait_until_healthy().await.unwrap();
    let connector = GatewayConnector::new(cluster.get_url().clone());
    let mut writers = Vec::new();
    for index in 0..=GREEDY_CONNECTION_COUNT {
        writers.push(Writer::connect(&connector, index).await);
    }

    for _ in 0..3 {
        wait_until(async || {
            let attempt = run_attempt(&mut cluster, &mut writers).await;
            println!("{attempt:?}");
            if attempt.duration >= MIN_WRITE_TIMEOUT && !attempt.is_confirmed {
                return false;
            }
            assert!(attempt.is_confirmed);
            let is_overloaded =
                attempt.shed_count > 0 && attempt.queued_count >= GREEDY_WRITE_COUNT * 3 / 4;
            // In arrival order, it would follow all queued writes.
            assert!(!is_overloaded || attempt.preceding_count < GREEDY_WRITE_COUNT / 2);
            is_overloaded
        })
        .await;
    }
}
