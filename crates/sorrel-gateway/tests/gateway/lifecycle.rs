//! Reloading and graceful shutdown.

use sorrel_gateway::GatewayError;
use sorrel_net::AccessToken;
use sorrel_net::device::{CloseReason, ConnectError};
use sorrel_net::metrics::fetch_page;
use sorrel_wire::frame::GatewayFrame;

use crate::harness::*;

#[tokio::test]
async fn rotates_the_relay_key_and_the_token_without_a_restart() {
    let mut harness = Harness::start(|_| {}).await;
    let mut old_device = harness.connect().await;
    let old_url = harness.url.clone();
    harness.url.access_token = AccessToken::generate();
    harness
        .config
        .access_tokens
        .push(harness.url.access_token.clone());
    harness.config.relay_key = create_relay_key(2);
    harness.gateway.reload(harness.config.clone()).unwrap();
    assert_eq!(
        old_device.receive_frame().await,
        GatewayFrame::RelayKey(create_relay_key(2))
    );
    let mut new_device = harness.connect().await;

    harness.config.access_tokens.remove(0);
    harness.gateway.reload(harness.config.clone()).unwrap();
    old_device.assert_closed(CloseReason::Unauthorized).await;
    assert!(matches!(
        Device::connect(&old_url).await,
        Err(ConnectError::Unauthorized)
    ));
    harness.assert_write_succeeds(&mut new_device).await;
}

#[tokio::test]
async fn moves_requests_when_the_node_list_changes() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    device.send(1, create_write(0, 10)).await;
    harness.receive_request().await;
    harness
        .gateway
        .set_nodes(harness.config.nodes[1..].to_vec())
        .unwrap();
    harness.receive_request().await.answer(create_response(1));
    assert_eq!(device.receive().await, (1, create_response(1)));

    let error = harness.gateway.set_nodes(Vec::new()).unwrap_err();
    assert!(matches!(
        error,
        GatewayError::InvalidValue { key: "nodes", .. }
    ));
    harness
        .gateway
        .set_nodes(harness.config.nodes.clone())
        .unwrap();
    harness.wait_for_metric("node_links", NODE_COUNT).await;
    device.send(2, create_write(0, 10)).await;
    assert_eq!(harness.receive_request().await.node_index, 0);
}

#[tokio::test]
async fn answers_open_writes_before_shutting_down() {
    let mut harness = Harness::start(|_| {}).await;
    let [mut writing_device, idle_device] = [harness.connect().await, harness.connect().await];
    writing_device.send(1, create_write(0, 10)).await;
    let request = harness.receive_request().await;
    let metrics_address = harness.gateway.get_metrics_address();
    let shutdown = tokio::spawn(harness.gateway.shut_down());
    idle_device.assert_closed(CloseReason::Shutdown).await;
    assert!(!shutdown.is_finished());
    for (path, expected_code) in [("live", 200), ("ready", 503)] {
        let page = fetch_page(&format!("http://{metrics_address}/{path}")).await;
        assert_eq!(page.unwrap().status_code, expected_code);
    }
    request.answer(create_response(1));
    assert_eq!(writing_device.receive().await, (1, create_response(1)));
    writing_device.assert_closed(CloseReason::Shutdown).await;
    with_timeout(shutdown).await.unwrap().unwrap();
}
