//! Nodes with real sockets, TLS and disks, in one process. The test plays the gateway.

mod cluster;
mod deployment;
mod duplicates;

use std::time::Duration;

use bytes::Bytes;
use sorrel_net::metrics::fetch_page;
use sorrel_wire::channel::Sealed;
use sorrel_wire::frame::{DownstreamBody, Failure, UpstreamBody};
use sorrel_wire::mailbox::{MAX_BATCH_CELLS, WriteResponse};
use sorrel_wire::{CELL_BYTES, Cell, CellId, ReadKey};

use crate::cluster::Cluster;
use crate::deployment::{Deployment, TIMEOUT};

const READ_KEY: ReadKey = ReadKey([7; 32]);

const CONFIRMED: Result<WriteResponse, Failure> = Ok(WriteResponse::Confirmed {
    is_under_pressure: false,
});

fn build_cells(indexes: std::ops::Range<u8>) -> Vec<Cell> {
    let cells = indexes.map(|index| Cell {
        id: CellId([index; 16]),
        body: Bytes::from(vec![index; CELL_BYTES]).try_into().unwrap(),
    });
    cells.collect()
}

#[tokio::test]
async fn restarted_node_catches_up_and_all_survive_a_full_restart() {
    check_restarts(Cluster::start(3).await).await;
}

#[tokio::test]
async fn link_threads_survive_restarts_and_bad_input() {
    check_restarts(start_cluster_with_link_threads().await).await;
    check_bad_input(start_cluster_with_link_threads().await).await;
}

async fn start_cluster_with_link_threads() -> Cluster {
    let mut deployment = Deployment::create(3);
    for config in &mut deployment.configs {
        (config.link_thread_percent, config.worker_threads) = (Some(0), 3.try_into().ok());
    }
    let cluster = Cluster::from_deployment(deployment).await;
    let wait_for_threads = async {
        for config in &cluster.deployment.configs {
            let url = format!("http://{}/metrics", config.metrics_address);
            while (fetch_page(&url).await.unwrap()).get_sample("sorrel_node_link_threads")
                != Some(2.0)
            {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
    };
    (tokio::time::timeout(TIMEOUT, wait_for_threads).await).unwrap();
    cluster
}

async fn check_restarts(mut cluster: Cluster) {
    let mut gateway = cluster.connect_gateway(0).await;
    assert_eq!(
        gateway.append(&READ_KEY, build_cells(0..10)).await,
        CONFIRMED
    );

    cluster.stop_node(2);
    assert_eq!(
        gateway.append(&READ_KEY, build_cells(10..50)).await,
        CONFIRMED
    );
    assert!(!cluster.deployment.query_status().await.healthy);
    cluster.start_node(2);
    cluster.deployment.wait_until_healthy(150).await;

    (0..3).for_each(|index| cluster.stop_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.deployment.wait_until_healthy(150).await;
    let mut gateway = cluster.connect_gateway(2).await;
    assert_eq!(gateway.drain_mailbox(&READ_KEY).await, build_cells(0..50));
    cluster.deployment.wait_until_healthy(0).await;
}

#[tokio::test]
async fn confirms_nothing_without_a_majority() {
    let mut cluster = Cluster::start(3).await;
    cluster.stop_node(1);
    cluster.stop_node(2);
    let mut gateway = cluster.connect_gateway(0).await;
    // A declined write fails at once, and an attempted one after its timeout.
    let mut duration = std::time::Duration::ZERO;
    while duration < sorrel_relay::message::VOTE_LIFETIME / 2 {
        let started_at = std::time::Instant::now();
        let response = gateway.append(&READ_KEY, build_cells(0..1)).await;
        assert_eq!(response, Err(Failure::Unavailable));
        duration = started_at.elapsed();
    }
}

#[tokio::test]
async fn bad_input_fails_only_its_request_or_link() {
    check_bad_input(Cluster::start(3).await).await;
}

async fn check_bad_input(cluster: Cluster) {
    let mut gateway = cluster.connect_gateway(0).await;
    let mut broken_gateway = cluster.connect_gateway(0).await;
    broken_gateway
        .sender
        .send_frame(&[0xff_u8; 32])
        .await
        .unwrap();
    assert!(broken_gateway.reader.read_message().await.is_err());

    let oversize = build_cells(0..MAX_BATCH_CELLS as u8 + 1);
    assert_eq!(
        gateway.append(&READ_KEY, oversize).await,
        Err(Failure::Malformed)
    );

    let sealed = Sealed {
        nonce: Default::default(),
        ciphertext: Bytes::from_static(b"short"),
    };
    let mut header = gateway.channel.get_header();
    for expected_failure in [Failure::Malformed, Failure::UnknownKeyEpoch] {
        gateway
            .send_request(UpstreamBody::Write(header, sealed.clone()))
            .await;
        assert_eq!(
            gateway.receive_body().await,
            DownstreamBody::Failure(expected_failure)
        );
        header.key_epoch += 1;
    }

    assert_eq!(
        gateway.append(&READ_KEY, build_cells(0..1)).await,
        CONFIRMED
    );
    cluster.deployment.wait_until_healthy(3).await;
}

#[tokio::test]
async fn serves_health_and_aggregate_metrics() {
    let cluster = Cluster::start(3).await;
    let mut gateway = cluster.connect_gateway(0).await;
    assert_eq!(
        gateway.append(&READ_KEY, build_cells(0..5)).await,
        CONFIRMED
    );

    let base_url = format!("http://{}", cluster.deployment.configs[0].metrics_address);
    let wait_for_metrics = async {
        loop {
            let page = fetch_page(&format!("{base_url}/metrics")).await.unwrap();
            if page.get_sample("sorrel_node_confirmed_updates_total") == Some(1.0)
                && page.get_sample("sorrel_node_cells") == Some(5.0)
            {
                return page;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let page = tokio::time::timeout(TIMEOUT, wait_for_metrics)
        .await
        .unwrap();
    // A label may have only one of a few values that do not depend on the traffic.
    let bounds = sorrel_relay::DurationHistogram::BOUNDS_US;
    let bounds = bounds.map(|bound_us| format!("le=\"{:?}\"", f64::from(bound_us) / 1e6));
    let replicas = [0, 1, 2].map(|node_id| format!("replica=\"{node_id}\""));
    let version = format!("version=\"{}\"", sorrel_net::RELEASE_VERSION);
    for line in page.body.lines().filter(|line| line.contains('{')) {
        let (name, labels) = line.rsplit_once('}').unwrap().0.split_once('{').unwrap();
        for label in labels.split(',').map(str::to_owned) {
            let is_bound = bounds.contains(&label) || label == "le=\"+Inf\"";
            assert!(
                name == "sorrel_node_build_info" && label == version
                    || name.ends_with("_seconds_bucket") && is_bound
                    || name.starts_with("sorrel_node_vote_seconds_") && replicas.contains(&label),
                "{line}"
            );
        }
    }
    let build_info = format!("sorrel_node_build_info{{{version}}}");
    assert_eq!(page.get_sample(&build_info), Some(1.0));
    for name in ["log_fsync", "round", "quorum"] {
        let count = page.get_sample(&format!("sorrel_node_{name}_seconds_count"));
        assert!(count >= Some(1.0), "{name}");
    }
    // It follows the peers' heartbeats, whose last may be from before they voted.
    let wait_for_health = async {
        let url = format!("{base_url}/health");
        while fetch_page(&url).await.unwrap().status_code != 200 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    (tokio::time::timeout(TIMEOUT, wait_for_health).await).unwrap();
}

#[tokio::test]
async fn stays_live_and_ready_without_a_majority() {
    let mut cluster = Cluster::start(3).await;
    cluster.stop_node(1);
    cluster.stop_node(2);
    let address = cluster.deployment.configs[0].metrics_address;
    let fetch_code = async |path| {
        let page = fetch_page(&format!("http://{address}/{path}")).await;
        page.unwrap().status_code
    };
    let wait_for_failure = async {
        while fetch_code("health").await != 503 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    (tokio::time::timeout(TIMEOUT, wait_for_failure).await).unwrap();
    assert_eq!(
        [fetch_code("live").await, fetch_code("ready").await],
        [200; 2]
    );
}
