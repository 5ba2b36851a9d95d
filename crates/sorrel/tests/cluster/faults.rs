//! The mailbox protocol through a gateway while processes fail and reload.

use sorrel::cluster::{ClusterOptions, LocalCluster, ProcessId};
use sorrel_gateway::GatewayConfig;
use sorrel_net::AccessToken;
use sorrel_net::config::{load_toml, save_toml};
use sorrel_net::device::{CloseReason, GatewayConnector, SocketError};
use sorrel_wire::frame::Failure;

use crate::checked_client::Client;
use crate::mailbox_client::connect;
use crate::{EXECUTABLE, wait_until, with_timeout};

#[tokio::test]
async fn confirms_and_delivers_while_a_node_is_paused_or_dead() {
    let directory = tempfile::tempdir().unwrap();
    // With more nodes than replicas, subscriptions are redirected.
    let options = ClusterOptions {
        node_count: 5,
        ..ClusterOptions::new(EXECUTABLE)
    };
    let mut cluster = LocalCluster::start(&directory, options).await.unwrap();
    let mut client = Client::connect(&cluster).await;
    cluster.pause(ProcessId::Node(0)).unwrap();
    client.append_everywhere().await;
    client.assert_delivery(&cluster).await;
    cluster.resume(ProcessId::Node(0)).unwrap();
    cluster.wait_until_healthy().await.unwrap();

    cluster.kill(ProcessId::Node(1)).await.unwrap();
    client.append_everywhere().await;
    client.assert_delivery(&cluster).await;
    assert!(!cluster.get_status().await.unwrap().healthy);
    cluster.restart(ProcessId::Node(1)).await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
}

#[tokio::test]
async fn confirms_nothing_without_a_majority_and_keeps_cells_across_a_reopen() {
    let directory = tempfile::tempdir().unwrap();
    let [old_path, new_path] = ["old", "new"].map(|name| directory.path().join(name));
    let options = ClusterOptions::new(EXECUTABLE);
    let mut cluster = LocalCluster::start(&old_path, options.clone())
        .await
        .unwrap();
    let mut client = Client::connect(&cluster).await;
    client.append_everywhere().await;
    assert!(cluster.wipe_node(0).is_err());
    cluster.kill(ProcessId::Node(0)).await.unwrap();
    cluster.kill(ProcessId::Node(2)).await.unwrap();
    assert_eq!(client.append(0).await, Err(Failure::Unavailable));

    let url = cluster.get_url().clone();
    drop(cluster);
    std::fs::rename(&old_path, &new_path).unwrap();
    let cluster = LocalCluster::start(&new_path, options).await.unwrap();
    assert_eq!(cluster.get_url(), &url);
    client.assert_delivery(&cluster).await;
    assert!(!old_path.exists());
}

#[tokio::test]
async fn confirms_again_after_an_outage_that_closes_the_connection() {
    let directory = tempfile::tempdir().unwrap();
    let options = ClusterOptions {
        node_count: 1,
        ..ClusterOptions::new(EXECUTABLE)
    };
    let mut cluster = LocalCluster::start(&directory, options).await.unwrap();
    let mut client = Client::connect(&cluster).await;
    client.append_everywhere().await;
    let (mut socket, _) = connect(&GatewayConnector::new(cluster.get_url().clone())).await;
    cluster.kill(ProcessId::Node(0)).await.unwrap();
    assert!(matches!(
        with_timeout(socket.receive_message()).await,
        Err(SocketError::ClosedByPeer(CloseReason::Rebalance))
    ));
    assert_eq!(client.append(0).await, Err(Failure::Unavailable));

    cluster.restart(ProcessId::Node(0)).await.unwrap();
    client.append_everywhere().await;
    client.assert_delivery(&cluster).await;
}

#[tokio::test]
async fn gateway_reloads_on_sighup_and_drains_on_sigterm() {
    let directory = tempfile::tempdir().unwrap();
    let options = ClusterOptions {
        node_count: 1,
        ..ClusterOptions::new(EXECUTABLE)
    };
    let mut cluster = LocalCluster::start(&directory, options).await.unwrap();
    let mut client = Client::connect(&cluster).await;
    let config_file = cluster.get_config_file(ProcessId::Gateway(0));
    let mut config: GatewayConfig = load_toml(&config_file).unwrap();

    std::fs::write(&config_file, "access_tokens = 1").unwrap();
    cluster.reload_gateway(0).unwrap();
    let log_file = &cluster.get_manifest().gateways[0].log_file;
    let read_log = || std::fs::read_to_string(log_file).unwrap();
    wait_until(async || read_log().contains("kept the previous configuration")).await;
    client.append_everywhere().await;

    let mut url = cluster.get_url().clone();
    url.access_token = AccessToken::generate();
    config.access_tokens = vec![url.access_token.clone()];
    save_toml(&config_file, &config).unwrap();
    cluster.reload_gateway(0).unwrap();
    let result = with_timeout(client.socket.receive_message()).await;
    assert!(matches!(
        result,
        Err(SocketError::ClosedByPeer(CloseReason::Unauthorized))
    ));

    let (mut socket, _) = connect(&GatewayConnector::new(url)).await;
    let (stop_result, result) =
        tokio::join!(
            cluster.stop(),
            async move { socket.receive_message().await }
        );
    stop_result.unwrap();
    assert!(matches!(
        result,
        Err(SocketError::ClosedByPeer(CloseReason::Shutdown))
    ));
}
