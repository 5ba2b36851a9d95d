//! Routing, hedging and failover of writes.

use std::collections::BTreeSet;
use std::time::Duration;

use sorrel_wire::frame::{DownstreamBody, Failure};

use crate::harness::*;

const SHORT_TIMEOUT: Duration = Duration::from_millis(50);

#[tokio::test]
async fn routes_by_channel_and_returns_answers_to_the_right_device() {
    let mut harness = Harness::start(|_| {}).await;
    let mut devices = [harness.connect().await, harness.connect().await];
    for node_index in 0..NODE_COUNT {
        let mut requests = Vec::new();
        for (length, device) in devices.iter_mut().enumerate() {
            let body = create_write(node_index as u8, length);
            device.send(node_index as u64, body.clone()).await;
            let request = harness.receive_request().await;
            assert_eq!((request.node_index, &request.body), (node_index, &body));
            requests.push(request);
        }
        for (length, request) in requests.iter().enumerate().rev() {
            request.answer(create_response(length));
        }
        for (length, device) in devices.iter_mut().enumerate() {
            assert_eq!(
                device.receive().await,
                (node_index as u64, create_response(length))
            );
        }
    }
}

#[tokio::test]
async fn avoids_a_node_that_reports_its_lag_for_a_while() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    let mut tag = 0;
    // Every answer of node 0 renews the report, so a stall of the test changes nothing.
    for expects_first_choice in [false, true] {
        with_timeout(async {
            loop {
                tag += 1;
                device.send(tag, create_write(0, 1)).await;
                let request = harness.receive_request().await;
                if request.node_index == 0 {
                    request.report_lag();
                }
                request.answer(create_response(1));
                assert_eq!(device.receive().await, (tag, create_response(1)));
                if (request.node_index == 0) == expects_first_choice {
                    break;
                }
                tokio::time::sleep(SHORT_TIMEOUT).await;
            }
        })
        .await;
    }
}

#[tokio::test]
async fn link_tags_reveal_neither_connection_nor_order() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    let mut link_tags = Vec::new();
    for tag in 0..100 {
        device.send(tag, create_write(0, 1)).await;
        link_tags.push(harness.receive_request().await.tag.0);
    }
    assert!(!link_tags.is_sorted());
    // A counter, or a field with the connection's index, would leave some bit constant.
    for bit in 0..56 {
        let values: BTreeSet<_> = link_tags.iter().map(|tag| tag >> bit & 1).collect();
        assert_eq!(values.len(), 2, "bit {bit} is constant");
    }
}

#[tokio::test]
async fn hedges_a_slow_write_and_answers_once() {
    let mut harness = Harness::start(|config| config.timeouts.hedge = SHORT_TIMEOUT).await;
    let mut device = harness.connect().await;
    device.send(1, create_write(0, 10)).await;
    let mut requests = Vec::new();
    for _ in 0..NODE_COUNT {
        requests.push(harness.receive_request().await);
    }
    requests[1].answer(create_response(1));
    assert_eq!(device.receive().await, (1, create_response(1)));
    requests[0].answer(create_response(2));
    requests[2].answer(UNAVAILABLE);
    // Each later write shares a link with a late answer, and so follows it.
    for request in requests {
        let tag = 2 + request.node_index as u64;
        device
            .send(tag, create_write(request.node_index as u8, tag as usize))
            .await;
        let expected_body = create_write(request.node_index as u8, tag as usize);
        loop {
            let later = harness.receive_request().await;
            if later.node_index == request.node_index && later.body == expected_body {
                break later.answer(create_response(3));
            }
        }
        assert_eq!(device.receive().await, (tag, create_response(3)));
    }
}

#[tokio::test]
async fn prefers_a_late_confirmation_to_earlier_failures() {
    let mut harness = Harness::start(|config| config.timeouts.hedge = SHORT_TIMEOUT).await;
    let mut device = harness.connect().await;
    device.send(1, create_write(0, 10)).await;
    let slow_request = harness.receive_request().await;
    harness.receive_request().await.answer(UNAVAILABLE);
    let overloaded = Failure::Overloaded { retry_after_ms: 5 };
    harness
        .receive_request()
        .await
        .answer(DownstreamBody::Failure(overloaded));
    tokio::time::sleep(4 * SHORT_TIMEOUT).await;
    device.assert_only_pong().await;
    slow_request.answer(create_response(1));
    assert_eq!(device.receive().await, (1, create_response(1)));
}

#[tokio::test]
async fn fails_a_write_after_every_node_answered_unavailable() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    device.send(1, create_write(0, 10)).await;
    let mut node_indexes = BTreeSet::new();
    for _ in 0..NODE_COUNT {
        let request = harness.receive_request().await;
        node_indexes.insert(request.node_index);
        request.answer(UNAVAILABLE);
    }
    assert_eq!(node_indexes.len(), NODE_COUNT);
    assert_eq!(device.receive().await, (1, UNAVAILABLE));
}

#[tokio::test]
async fn passes_other_failures_on_without_a_retry() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    let overloaded = Failure::Overloaded { retry_after_ms: 5 };
    for (tag, failure) in (0..).zip([overloaded, Failure::Malformed, Failure::UnknownKeyEpoch]) {
        device.send(tag, create_write(0, 10)).await;
        harness
            .receive_request()
            .await
            .answer(DownstreamBody::Failure(failure));
        assert_eq!(
            device.receive().await,
            (tag, DownstreamBody::Failure(failure))
        );
    }
    harness.assert_write_succeeds(&mut device).await;
}

#[tokio::test]
async fn fails_over_at_once_when_a_link_drops() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    device.send(1, create_write(0, 10)).await;
    assert_eq!(harness.receive_request().await.node_index, 0);
    harness.nodes[0].kill();
    let request = harness.receive_request().await;
    assert_eq!(request.body, create_write(0, 10));
    request.answer(create_response(1));
    assert_eq!(device.receive().await, (1, create_response(1)));

    device.send(2, create_write(0, 10)).await;
    harness.receive_request().await;
    harness.nodes.iter().for_each(ScriptedNode::kill);
    assert_eq!(device.receive().await, (2, UNAVAILABLE));

    harness.wait_for_metric("node_links", 0).await;
    device.send(3, create_write(0, 10)).await;
    assert!(is_overloaded(&device.receive().await.1));
}

#[tokio::test]
async fn routes_around_a_node_that_stops_answering_pings() {
    let suspect_timeout = Duration::from_secs(1);
    let mut harness = Harness::start(|config| config.timeouts.suspect = suspect_timeout).await;
    let mut device = harness.connect().await;
    harness.nodes[0].silence();
    device.send(1, create_write(0, 10)).await;
    while harness.receive_request().await.node_index == 0 {}
    device.send(2, create_write(0, 11)).await;
    let request = harness.receive_request().await;
    assert_eq!(request.body, create_write(0, 11));
    assert_ne!(request.node_index, 0);
}

#[tokio::test]
async fn fails_an_unanswered_write_at_its_deadline() {
    let harness = Harness::start(|config| config.timeouts.write = SHORT_TIMEOUT).await;
    let mut device = harness.connect().await;
    device.send(1, create_write(0, 10)).await;
    assert_eq!(device.receive().await, (1, UNAVAILABLE));
    harness.wait_for_metric("request_bytes", 0).await;
    assert_eq!(harness.get_metric("failed_writes_total").await, 1);
}

#[tokio::test]
async fn limits_retries_to_the_budget() {
    const WRITE_COUNT: usize = 400;
    const WRITE_BYTES: usize = 100_000;
    let started_at = std::time::Instant::now();
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    let mut attempt_count = 0;
    for tag in 0..WRITE_COUNT as u64 {
        device.send(tag, create_write(0, WRITE_BYTES)).await;
        loop {
            tokio::select! {
                request = harness.receive_request() => request.answer(UNAVAILABLE),
                (answered_tag, body) = device.receive() => {
                    // After a second of such failures, the gateway asks for a pause.
                    let is_pause = started_at.elapsed().as_secs() >= 1
                        && matches!(body, DownstreamBody::Failure(Failure::Overloaded { .. }));
                    break assert!(answered_tag == tag && (body == UNAVAILABLE || is_pause), "{body:?}");
                }
            }
            attempt_count += 1;
        }
    }
    // Without a budget there would be two retries per write.
    let refill_bytes = (started_at.elapsed().as_secs() as usize + 1) * (8 << 10);
    let max_retry_count = ((7 << 20) + refill_bytes) / WRITE_BYTES + WRITE_COUNT / 10 + 1;
    assert!((WRITE_COUNT + 70..=WRITE_COUNT + max_retry_count).contains(&attempt_count));
}

#[tokio::test]
async fn forwards_a_response_while_another_write_of_its_message_stays_open() {
    let mut harness = Harness::start(|_| {}).await;
    let mut device = harness.connect().await;
    let frames = [1, 2].map(|tag| encode_request(tag, create_write(0, 10)));
    device.send_bytes(frames.concat()).await;
    for tag in [1, 2] {
        harness.receive_request().await.answer(create_response(1));
        assert_eq!(device.receive().await, (tag, create_response(1)));
    }
}
