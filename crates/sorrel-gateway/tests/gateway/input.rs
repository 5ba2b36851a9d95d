//! The memory and the pace of a device's messages.

use bytes::Bytes;
use sorrel_gateway::{Directive, TICK_INTERVAL};
use sorrel_wire::frame::{MAX_MESSAGE_BYTES, UpstreamBody};
use sorrel_wire::shared::{MaskKey, SHARED_BODY_BYTES, SHARED_ENTRY_BYTES, SharedBodies};

use crate::harness::*;
use crate::virtual_router::VirtualRouter;

const CELL_COUNT: usize = 60;

fn encode_shared_write(tag: u64, is_last_use: bool) -> Vec<u8> {
    let UpstreamBody::Write(channel, sealed) = create_write(0, CELL_COUNT * SHARED_ENTRY_BYTES)
    else {
        unreachable!()
    };
    let shared = SharedBodies {
        bodies: vec![
            0;
            if tag == 0 {
                CELL_COUNT * SHARED_BODY_BYTES
            } else {
                0
            }
        ]
        .into(),
        mask_key: Some(MaskKey([1; 32])),
        is_last_use,
    };
    encode_request(
        tag,
        UpstreamBody::SharedWrite(channel, sealed, shared.into()),
    )
}

#[tokio::test]
async fn paces_the_shared_writes_of_one_message_and_counts_their_retained_bodies() {
    let mut harness = VirtualRouter::start(&[0]).await;
    let id = harness.connect();
    let message = Vec::from_iter((0..16).flat_map(|tag| encode_shared_write(tag, false)));
    (harness.router).handle_device_message(id, message.into(), harness.now);
    let mut request_counts = Vec::new();
    while let Directive::Pause = harness.poll_directive(id) {
        harness.run_ticks(1);
        request_counts.push(harness.request_counts[0]);
    }
    assert_eq!(request_counts, [3, 8, 13]);
    harness.run_ticks(1);
    assert_eq!(harness.take_frames(id).len(), 16);
    assert_eq!(harness.get_metric("input_bytes"), 2 * MAX_MESSAGE_BYTES);
    assert!(!harness.router.is_movable(id));

    (harness.router).handle_device_message(id, encode_shared_write(16, true).into(), harness.now);
    harness.run_ticks(1);
    assert_eq!(harness.take_frames(id).len(), 1);
    assert_eq!(harness.get_metric("input_bytes"), 0);
    assert!(harness.router.is_movable(id));
}

#[tokio::test]
async fn frees_a_long_message_although_its_small_requests_stay_open() {
    let mut harness = VirtualRouter::start(&[0]).await;
    harness.service_time = std::time::Duration::from_secs(3);
    let id = harness.connect();
    let bodies = [
        create_write(0, 10),
        create_subscribe(0),
        UpstreamBody::Ack(create_sealed(100_000)),
    ];
    let message = Bytes::from_iter(
        (0..)
            .zip(bodies)
            .flat_map(|(tag, body)| encode_request(tag, body)),
    );
    (harness.router).handle_device_message(id, message.clone(), harness.now);
    assert!(!message.is_unique());
    harness.run_ticks(20);
    assert!(message.is_unique());
    assert_eq!(
        (harness.request_counts[0], harness.take_frames(id).len()),
        (2, 0)
    );
}

#[tokio::test]
async fn one_blob_to_a_large_group_makes_no_heavy_sender_but_a_series_does() {
    let mut harness = VirtualRouter::start(&[0]).await;
    harness.service_time = 20 * TICK_INTERVAL;
    let (light_id, id) = (harness.connect(), harness.connect());
    let mut paced_counts = Vec::new();
    for blob_index in 0..4 {
        for tick_index in 0..30 {
            harness.send(light_id, blob_index * 30 + tick_index, create_write(0, 100));
            if tick_index == 0 && blob_index > 0 {
                let frames = (0..15).flat_map(|tag| encode_shared_write(tag, tag == 14));
                (harness.router).handle_device_message(id, frames.collect(), harness.now);
            }
            harness.poll_directive(id);
            harness.run_ticks(1);
        }
        paced_counts.push(harness.get_metric("paced_writes_total"));
        if paced_counts.last() != Some(&0) {
            break;
        }
    }
    assert!(
        matches!(paced_counts[..], [0, 0, .., (1..)]),
        "{paced_counts:?}"
    );
}
