//! Redirects, acks and the end of subscriptions.

use std::time::Duration;

use sorrel_wire::frame::{DownstreamBody, Failure, UpstreamBody};

use crate::harness::*;

/// Opens subscription 1 on node 0 and passes one push through it.
async fn establish_subscription(harness: &mut Harness, device: &mut Device) -> NodeRequest {
    device.send(1, create_subscribe(0)).await;
    let request = harness.receive_request().await;
    request.answer(create_push(1));
    assert_eq!(device.receive().await, (1, create_push(1)));
    request
}

#[tokio::test]
async fn serves_connections_on_one_worker_until_it_is_busy() {
    let mut harness = Harness::start(|config| {
        config.worker_threads = 2.try_into().ok();
        config.limits.connection_frames_per_s = std::num::NonZeroU32::MAX;
    })
    .await;
    let [mut quiet_device, mut device] = [harness.connect().await, harness.connect().await];
    establish_subscription(&mut harness, &mut quiet_device).await;
    let old_request = establish_subscription(&mut harness, &mut device).await;

    // These frames cost the gateway much more than the device, and have no answer.
    let message = encode_request(9, UpstreamBody::Unsubscribe).repeat(10_000);
    let saturate_worker = async {
        loop {
            device.send_bytes(message.clone()).await;
        }
    };
    tokio::select! {
        () = saturate_worker => {}
        () = harness.wait_for_metric("moved_connections_total", 1) => {}
    }

    let unavailable = DownstreamBody::Failure(Failure::Unavailable);
    assert_eq!(device.receive().await, (1, unavailable));
    let request = harness.receive_request().await;
    assert_eq!(
        (request.tag, request.body),
        (old_request.tag, UpstreamBody::Unsubscribe)
    );
    establish_subscription(&mut harness, &mut device).await;
    harness.assert_write_succeeds(&mut device).await;
    quiet_device.assert_only_pong().await;
    assert_eq!(harness.get_metric("connections").await, 2);
}

#[tokio::test]
async fn follows_a_redirect_and_then_talks_to_the_replica() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    device.send(1, create_subscribe(0)).await;
    let first_request = harness.receive_request().await;
    first_request.redirect(&[99, 2, 1]);
    first_request.answer(create_push(9));
    let request = harness.receive_request().await;
    assert_eq!(
        (request.node_index, &request.body),
        (2, &create_subscribe(0))
    );
    (0..3).for_each(|length| request.answer(create_push(length)));
    for length in 0..3 {
        assert_eq!(device.receive().await, (1, create_push(length)));
    }
    for body in [
        UpstreamBody::Ack(create_sealed(5)),
        UpstreamBody::Unsubscribe,
    ] {
        device.send(1, body.clone()).await;
        let next = harness.receive_request().await;
        assert_eq!(
            (next.node_index, next.tag, next.body),
            (2, request.tag, body)
        );
    }
    device.send(1, UpstreamBody::Ack(create_sealed(5))).await;
    harness.assert_write_succeeds(&mut device).await;
}

#[tokio::test]
async fn ends_a_redirect_loop() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    device.send(1, create_subscribe(0)).await;
    harness.receive_request().await.redirect(&[1]);
    harness.receive_request().await.redirect(&[0]);
    // A node that no redirect has named may be on the other side of a partition.
    let request = harness.receive_request().await;
    assert_eq!(request.node_index, 2);
    request.redirect(&[0, 1]);
    assert_eq!(device.receive().await, (1, UNAVAILABLE));
    harness.wait_for_metric("subscriptions", 0).await;
    assert_eq!(harness.get_metric("failed_writes_total").await, 0);
}

#[tokio::test]
async fn moves_a_subscription_only_before_its_first_push() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    establish_subscription(&mut harness, &mut device).await;
    device.send(2, create_subscribe(0)).await;
    harness.receive_request().await;
    harness.nodes[0].kill();
    assert_eq!(device.receive().await, (1, UNAVAILABLE));
    harness.receive_request().await.answer(create_push(2));
    assert_eq!(device.receive().await, (2, create_push(2)));
}

/// Subscribes with a channel whose first choice is `first_index`, and returns the serving node.
async fn resubscribe(harness: &mut Harness, device: &mut Device, first_index: u8) -> usize {
    device.send(1, create_subscribe(first_index)).await;
    let request = harness.receive_request().await;
    request.answer(create_push(1));
    assert_eq!(device.receive().await, (1, create_push(1)));
    request.node_index
}

#[tokio::test]
async fn moves_only_displaced_subscriptions_back_to_a_node_that_returns() {
    let period = Duration::from_millis(50);
    let mut harness = Harness::start(|config| config.timeouts.rebalance = period).await;
    let [mut evacuated, mut newcomer, mut unaffected] = [
        harness.connect().await,
        harness.connect().await,
        harness.connect().await,
    ];
    let request = establish_subscription(&mut harness, &mut evacuated).await;
    harness.nodes[0].set_refusing(true);
    request.sender.close();
    assert_eq!(evacuated.receive().await, (1, UNAVAILABLE));
    // Its channel has expired, and the new one has another first choice.
    assert_ne!(resubscribe(&mut harness, &mut evacuated, 1).await, 0);
    assert_ne!(resubscribe(&mut harness, &mut newcomer, 0).await, 0);
    assert_eq!(resubscribe(&mut harness, &mut unaffected, 2).await, 2);

    harness.nodes[0].set_refusing(false);
    for _ in 0..2 {
        assert_eq!(
            harness.receive_request().await.body,
            UpstreamBody::Unsubscribe
        );
    }
    for device in [&mut evacuated, &mut newcomer] {
        assert_eq!(device.receive().await, (1, UNAVAILABLE));
        assert_eq!(resubscribe(&mut harness, device, 1).await, 0);
    }
    tokio::time::sleep(4 * period).await;
    for device in [&mut evacuated, &mut newcomer, &mut unaffected] {
        device.assert_only_pong().await;
    }
    assert_eq!(
        harness.get_metric("rebalanced_subscriptions_total").await,
        2
    );
    assert_eq!(
        harness
            .get_metric("failures_total{reason=\"unavailable\"}")
            .await,
        1
    );
}

#[tokio::test]
async fn fails_the_subscriptions_of_a_paused_node() {
    let timeout = Duration::from_secs(1);
    let mut harness = Harness::start(|config| config.timeouts.unresponsive = timeout).await;
    let mut device = harness.connect().await;
    let request = establish_subscription(&mut harness, &mut device).await;
    harness.nodes[0].silence();
    assert_eq!(device.receive().await, (1, UNAVAILABLE));
    let next = harness.receive_request().await;
    assert_eq!(
        (next.tag, next.body),
        (request.tag, UpstreamBody::Unsubscribe)
    );
    device.send(2, create_subscribe(0)).await;
    assert_ne!(harness.receive_request().await.node_index, 0);
}

#[tokio::test]
async fn keeps_subscriptions_while_every_node_is_silent() {
    let mut harness = Harness::start(|config| {
        config.timeouts.suspect = Duration::from_millis(50);
        config.timeouts.unresponsive = Duration::from_secs(2);
    })
    .await;
    let mut device = harness.connect().await;
    let request = establish_subscription(&mut harness, &mut device).await;
    harness.nodes.iter().for_each(ScriptedNode::silence);
    tokio::time::sleep(Duration::from_secs(3)).await;
    request.answer(create_push(2));
    assert_eq!(device.receive().await, (1, create_push(2)));
}

#[tokio::test]
async fn reopens_a_silent_link_and_fails_its_subscriptions() {
    let mut harness = Harness::start(|config| config.timeouts.link = Duration::from_secs(1)).await;
    let mut device = harness.connect().await;
    establish_subscription(&mut harness, &mut device).await;
    harness.nodes[0].silence();
    assert_eq!(device.receive().await, (1, UNAVAILABLE));
    harness.wait_for_metric("node_links", NODE_COUNT).await;
}

#[tokio::test]
async fn unsubscribes_and_forgets_writes_when_the_device_disconnects() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    let subscription = establish_subscription(&mut harness, &mut device).await;
    device.send(2, create_write(2, 10)).await;
    let write = harness.receive_request().await;
    drop(device);
    let next = harness.receive_request().await;
    assert_eq!(
        (next.tag, next.body),
        (subscription.tag, UpstreamBody::Unsubscribe)
    );

    // The next device reuses the connection's slot and must not see these.
    let mut device = harness.connect().await;
    write.answer(create_response(1));
    subscription.answer(create_push(2));
    harness.assert_write_succeeds(&mut device).await;
    harness.wait_for_metric("request_bytes", 0).await;
}
