//! Connections that are told to return later.

use std::time::Duration;

use sorrel_net::device::ConnectError;
use sorrel_net::listener::bind_listener;
use sorrel_wire::frame::{DownstreamBody, Failure, UpstreamBody};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::harness::*;

fn assert_retry_after(result: Result<Device, ConnectError>, expected_s: u64) {
    match result.err() {
        Some(ConnectError::Overloaded { retry_after }) => {
            assert_eq!(retry_after, Duration::from_secs(expected_s));
        }
        error => panic!("expected a retry-after, got {error:?}"),
    }
}

/// Connects through a one-shot load balancer that sends `header` first.
async fn connect_through_proxy(harness: &Harness, header: String) -> Result<Device, ConnectError> {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let mut url = harness.url.clone();
    url.gateways = vec![listener.local_addr().unwrap().into()];
    let gateway_address = harness.gateway.get_listen_address();
    tokio::spawn(async move {
        let mut client = listener.accept().await?.0;
        let mut server = TcpStream::connect(gateway_address).await?;
        let (start, end) = header.split_at(header.len() / 2);
        server.write_all(start.as_bytes()).await?;
        tokio::time::sleep(Duration::from_millis(10)).await;
        server.write_all(end.as_bytes()).await?;
        tokio::io::copy_bidirectional(&mut client, &mut server).await
    });
    Device::connect(&url).await
}

#[tokio::test]
async fn rejects_connections_above_the_limit_until_one_closes() {
    let harness = Harness::start(|config| config.limits.connections = 1).await;
    let device = harness.connect().await;
    assert_retry_after(Device::connect(&harness.url).await, 5);
    drop(device);
    harness.wait_for_metric("connections", 0).await;
    with_timeout(async { while Device::connect(&harness.url).await.is_err() {} }).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn drops_a_queued_connection_that_its_device_has_closed() {
    let harness = Harness::start(|config| {
        config.limits.worker_connections_per_s = std::num::NonZeroU32::MIN;
    })
    .await;
    // One connection a second is admitted, so the others wait with an unread ClientHello.
    with_timeout(async {
        while harness.get_metric("abandoned_connections_total").await < 10 {
            let mut stream = TcpStream::connect(harness.gateway.get_listen_address())
                .await
                .unwrap();
            stream.write_all(b"\x16\x03\x01").await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn rejects_connections_and_reports_unhealthy_without_nodes() {
    let harness = Harness::start(|_| {}).await;
    let health_url = format!("http://{}/health", harness.gateway.get_metrics_address());
    let get_health = async || sorrel_net::metrics::fetch_page(&health_url).await.unwrap();
    assert_eq!(get_health().await.status_code, 200);
    harness.nodes.iter().for_each(ScriptedNode::kill);
    harness.wait_for_metric("node_links", 0).await;
    assert_retry_after(Device::connect(&harness.url).await, 1);
    assert_eq!(get_health().await.status_code, 503);
}

#[tokio::test]
async fn lowers_the_admission_rate_while_nodes_report_overload() {
    use sorrel_wire::frame::{DownstreamBody, Failure};
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    harness.wait_for_metric("admission_rate", 250).await;
    let overloaded = DownstreamBody::Failure(Failure::Overloaded { retry_after_ms: 1 });
    with_timeout(async {
        while harness.get_metric("admission_rate").await == 250 {
            for tag in 0..100 {
                device.send(tag, create_write(0, 1)).await;
            }
            for _ in 0..100 {
                harness.receive_request().await.answer(overloaded.clone());
            }
            for _ in 0..100 {
                assert_eq!(device.receive().await.1, overloaded);
            }
        }
    })
    .await;
    harness.wait_for_metric("admission_rate", 250).await;
}

#[tokio::test]
async fn limits_the_reserved_writes_of_an_address_across_its_connections() {
    let mut harness = Harness::start(|config| {
        config.proxy_protocol = true;
        config.limits.address_reserved_bytes = bytesize::ByteSize::kib(101);
        config.limits.address_reserved_bytes_per_s = bytesize::ByteSize::kib(1);
    })
    .await;
    for (source, is_admitted) in [
        ("192.0.2.1", true),
        ("192.0.2.1", false),
        ("192.0.2.2", true),
    ] {
        let header = format!("PROXY TCP4 {source} 192.0.2.100 5000 443\r\n");
        let mut device = connect_through_proxy(&harness, header).await.unwrap();
        device.receive_frame().await;
        let UpstreamBody::Write(channel, sealed) = create_write(0, 100 << 10) else {
            unreachable!();
        };
        device
            .send(9, UpstreamBody::ReservedWrite(channel, sealed))
            .await;
        if is_admitted {
            harness.receive_request().await.answer(create_response(1));
        }
        let refusal = DownstreamBody::Failure(Failure::AddressLimit);
        assert_eq!(device.receive().await.1 == refusal, !is_admitted);
        harness.assert_write_succeeds(&mut device).await;
    }
    assert_eq!(
        harness
            .get_metric("refused_requests_total{reason=\"address_limit\"}")
            .await,
        1
    );
}

#[tokio::test]
async fn applies_address_limits_to_the_address_in_the_proxy_header() {
    let mut harness = Harness::start(|config| {
        config.proxy_protocol = true;
        config.limits.address_connections = 1;
    })
    .await;
    let create_header = |source| format!("PROXY TCP4 {source} 192.0.2.100 5000 443\r\n");
    let _first_device = connect_through_proxy(&harness, create_header("192.0.2.1"))
        .await
        .unwrap();
    assert_retry_after(
        connect_through_proxy(&harness, create_header("192.0.2.1")).await,
        5,
    );
    let mut device = connect_through_proxy(&harness, create_header("192.0.2.2"))
        .await
        .unwrap();
    device.receive_frame().await;
    harness.assert_write_succeeds(&mut device).await;
    assert!(matches!(
        Device::connect(&harness.url).await,
        Err(ConnectError::Io(_))
    ));
}
