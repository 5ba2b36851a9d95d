//! A replaced machine that returns at another address than the one that the others dial.

use std::future::pending;
use std::time::Duration;

use sorrel_control::ControlError;
use sorrel_node::{NodeError, serve_node};
use sorrel_relay::NodeConfig;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::deployment::TIMEOUT;

/// Moves node 2 to ports that nobody dials, and gives its successor an empty disk.
fn replace_machine(cluster: &mut Cluster) -> NodeConfig {
    cluster.stop_node(2);
    let config = &mut cluster.deployment.configs[2];
    let mut old_config = config.clone();
    old_config.listen_address.set_port(0);
    old_config.metrics_address.set_port(0);
    config.data_directory.set_file_name("successor-data");
    old_config
}

#[track_caller]
fn assert_duplicate(result: Result<(), NodeError>) {
    let is_duplicate = matches!(
        result,
        Err(NodeError::Control(ControlError::DuplicateNode { .. }))
    );
    assert!(is_duplicate, "{result:?}");
}

#[tokio::test]
async fn replaced_machine_does_not_start_beside_its_successor() {
    let mut cluster = Cluster::start(3).await;
    let old_config = replace_machine(&mut cluster);
    cluster.start_node(2);
    cluster.deployment.wait_until_healthy(0).await;

    assert_duplicate(
        timeout(TIMEOUT, serve_node(&old_config, pending()))
            .await
            .unwrap(),
    );
    cluster.deployment.wait_until_healthy(0).await;
}

#[tokio::test]
async fn replaced_machine_stops_when_its_successor_starts() {
    let mut cluster = Cluster::start(3).await;
    let old_config = replace_machine(&mut cluster);
    let start_successor = async {
        sleep(Duration::from_secs(2)).await;
        cluster.start_node(2);
    };
    let old_node = timeout(TIMEOUT, serve_node(&old_config, pending()));
    assert_duplicate(tokio::join!(old_node, start_successor).0.unwrap());
    cluster.deployment.wait_until_healthy(0).await;
}
