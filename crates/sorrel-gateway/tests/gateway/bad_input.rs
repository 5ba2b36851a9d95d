//! Bad input gets a typed error and affects no other connection.

use sorrel_net::AccessToken;
use sorrel_net::credentials::TrustAnchor;
use sorrel_net::device::{CloseReason, ConnectError};
use sorrel_net::listener::bind_listener;
use sorrel_wire::channel::ChannelHeader;
use sorrel_wire::frame::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::TcpSocket;
use tokio::sync::oneshot;

use crate::harness::*;

#[tokio::test]
async fn closes_only_the_connection_that_sent_a_bad_message() {
    let mut harness = Harness::start(|_| {}).await;
    let mut other_device = harness.connect().await;
    let write = encode_request(1, create_write(0, 10));
    for (message, expected) in [
        (vec![0xff; 20], CloseReason::Malformed),
        (write[..write.len() - 1].to_vec(), CloseReason::Malformed),
        (vec![1; MAX_MESSAGE_BYTES + 1], CloseReason::MessageTooLarge),
    ] {
        let mut device = harness.connect().await;
        device.send_bytes(message).await;
        device.assert_closed(expected).await;
        harness.assert_write_succeeds(&mut other_device).await;
    }
}

#[tokio::test]
async fn forwards_a_message_of_the_largest_size() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    let overhead_bytes = encode_request(1, create_write(0, 100_000)).len() - 100_000;
    let body = create_write(0, MAX_MESSAGE_BYTES - overhead_bytes);
    device.send(1, body.clone()).await;
    assert_eq!(harness.receive_request().await.body, body);
}

#[tokio::test]
async fn closes_a_connection_that_reuses_an_open_tag() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    device.send(1, create_write(0, 10)).await;
    harness.receive_request().await;
    device.send(1, create_subscribe(0)).await;
    device.assert_closed(CloseReason::Malformed).await;
}

#[tokio::test]
async fn fails_requests_beyond_the_limits_of_a_connection() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    let channel = ChannelHeader {
        key_epoch: 1,
        encapsulated_key: [0; 32],
    };
    device
        .send(0, UpstreamBody::Subscribe(channel, create_sealed(2_000)))
        .await;
    assert_eq!(
        device.receive().await,
        (0, DownstreamBody::Failure(Failure::Malformed))
    );
    let mut tag = 0;
    for (max_count, body) in [
        (MAX_OPEN_REQUESTS, create_write(0, 10)),
        (MAX_OPEN_SUBSCRIPTIONS, create_subscribe(0)),
    ] {
        for _ in 0..=max_count {
            tag += 1;
            device.send(tag, body.clone()).await;
        }
        let (failed_tag, failure) = device.receive().await;
        assert!(failed_tag == tag && is_overloaded(&failure));
        for _ in 0..max_count {
            harness.receive_request().await;
        }
    }
    harness
        .assert_write_succeeds(&mut harness.connect().await)
        .await;
}

#[tokio::test]
async fn ignores_acks_for_the_subscription_of_another_connection() {
    let mut harness = Harness::start(|_| {}).await;
    let [mut owner, mut other_device] = [harness.connect().await, harness.connect().await];
    owner.send(1, create_subscribe(2)).await;
    let subscription = harness.receive_request().await;
    for tag in [1, subscription.tag.0] {
        other_device
            .send(tag, UpstreamBody::Ack(create_sealed(5)))
            .await;
        other_device.send(tag, UpstreamBody::Unsubscribe).await;
    }
    harness.assert_write_succeeds(&mut other_device).await;
    subscription.answer(create_push(1));
    assert_eq!(owner.receive().await, (1, create_push(1)));
}

#[tokio::test]
async fn rejects_a_wrong_token_or_trust_anchor() {
    let mut harness = Harness::start(|_| {}).await;
    let mut url = harness.url.clone();
    url.access_token = AccessToken::generate();
    assert!(matches!(
        Device::connect(&url).await,
        Err(ConnectError::Unauthorized)
    ));
    url.trust_anchor = TrustAnchor([0; 32]);
    assert!(matches!(
        Device::connect(&url).await,
        Err(ConnectError::Untrusted)
    ));
    harness
        .assert_write_succeeds(&mut harness.connect().await)
        .await;
}

#[tokio::test]
async fn drops_connections_that_do_not_complete_the_handshake() {
    let handshake_timeout = std::time::Duration::from_secs(2);
    let harness = Harness::start(|config| config.timeouts.handshake = handshake_timeout).await;
    for (input, reason) in [("GET / HTTP/1.1\r\n\r\n", "handshake"), ("", "timeout")] {
        let address = harness.gateway.get_listen_address();
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        stream.write_all(input.as_bytes()).await.unwrap();
        with_timeout(stream.read_to_end(&mut Vec::new()))
            .await
            .unwrap();
        let name = format!("rejected_connections_total{{reason=\"{reason}\"}}");
        harness.wait_for_metric(&name, 1).await;
    }
}

#[tokio::test]
async fn drops_a_node_link_that_sends_a_malformed_frame() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    device.send(1, create_write(0, 10)).await;
    harness
        .receive_request()
        .await
        .sender
        .try_send_frame(&99_u8)
        .unwrap();
    harness.receive_request().await.answer(create_response(1));
    assert_eq!(device.receive().await, (1, create_response(1)));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn limits_incomplete_messages_and_spares_another_address() {
    let mut harness = Harness::start(|config| {
        config.limits.worker_input_bytes = bytesize::ByteSize::mib(2);
        config.exempt_networks.clear();
    })
    .await;
    let mut devices = Vec::new();
    for index in 0..9 {
        let source_ip = [127, 0, 0, if index == 0 { 2 } else { 1 }];
        devices.push(start_partial_message(&harness, source_ip).await);
        if index < 8 {
            (harness.wait_for_metric("input_bytes", (index + 1) * 2 * MAX_MESSAGE_BYTES)).await;
        }
    }
    (harness.wait_for_metric("input_bytes", 7 * 2 * MAX_MESSAGE_BYTES)).await;
    for (device, _) in devices.drain(1..3) {
        device.assert_closed(CloseReason::Idle).await;
    }
    for (_, resume_upload) in devices.iter_mut() {
        resume_upload.take().unwrap().send(()).unwrap();
        harness.receive_request().await;
    }
    harness.wait_for_metric("input_bytes", 0).await;
}

/// Sends a write through a proxy at `source_ip`, which withholds its end until it is told to resume.
#[cfg(target_os = "linux")]
async fn start_partial_message(
    harness: &Harness,
    source_ip: [u8; 4],
) -> (Device, Option<oneshot::Sender<()>>) {
    const PASSED_BYTES: u64 = 24_000;
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let mut url = harness.url.clone();
    url.gateways = vec![listener.local_addr().unwrap().into()];
    let gateway_address = harness.gateway.get_listen_address();
    let (resume_sender, resume_receiver) = oneshot::channel();
    tokio::spawn(async move {
        let (mut input, mut output) = listener.accept().await?.0.into_split();
        let socket = TcpSocket::new_v4()?;
        socket.bind((source_ip, 0).into())?;
        let (mut reader, mut writer) = socket.connect(gateway_address).await?.into_split();
        tokio::spawn(async move { copy(&mut reader, &mut output).await });
        copy(&mut (&mut input).take(PASSED_BYTES), &mut writer).await?;
        let _ = resume_receiver.await;
        copy(&mut input, &mut writer).await
    });
    let mut device = Device::connect(&url).await.unwrap();
    device.receive_frame().await;
    device.send(1, create_write(0, 30_000)).await;
    (device, Some(resume_sender))
}
