//! The router's delays and choices, in virtual time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::StdRng;
use sorrel_gateway::{ConnectionId, Directive, Router, TICK_INTERVAL};
use sorrel_net::AccessToken;
use sorrel_net::device::CloseReason;
use sorrel_wire::frame::*;
use sorrel_wire::{CELL_BYTES, codec};

use crate::harness::*;
use crate::virtual_router::{VirtualRouter, take_link_messages};

const NODE_ID: NodeId = NodeId(0);

/// A router with one connection and one node.
struct RouterHarness {
    router: Router,
    connection_id: ConnectionId,
    access_token: AccessToken,
    now: Instant,
}

impl RouterHarness {
    async fn start() -> Self {
        let (config, now) = (Harness::start(|_| {}).await.config, Instant::now());
        let mut router = Router::new(&config, Arc::default(), StdRng::seed_from_u64(1), now);
        router.add_node(NODE_ID);
        router.handle_link_opened(NODE_ID);
        let access_token = config.access_tokens[0].clone();
        Self {
            connection_id: router.add_connection(
                access_token.clone(),
                Default::default(),
                None,
                now,
            ),
            access_token,
            router,
            now,
        }
    }

    fn send(&mut self, tag: u64, body: UpstreamBody) {
        let message = encode_request(tag, body);
        (self.router).handle_device_message(self.connection_id, message.into(), self.now);
    }

    fn receive(&mut self, frame: &NodeLinkFrame) {
        let message = codec::encode(frame).into();
        (self.router.handle_node_message(NODE_ID, message, self.now)).unwrap();
    }

    /// Returns the requests that a worker would have written.
    fn take_requests(&mut self) -> Vec<UpstreamFrame> {
        let messages = take_link_messages(&mut self.router, NODE_ID);
        let frames = messages.iter().flat_map(|message| decode_frames(message));
        frames
            .filter_map(|frame| match frame.unwrap() {
                GatewayLinkFrame::Forward(frame) => Some(frame),
                _ => None,
            })
            .collect()
    }

    /// The node answers in every tick, so that no ping takes an ack along.
    fn run_ticks(&mut self, tick_count: u32) {
        for _ in 0..tick_count {
            self.now += TICK_INTERVAL;
            self.receive(&NodeLinkFrame::Pong);
            self.router.handle_tick(self.now);
        }
    }

    fn push_and_ack(&mut self, tag: Tag, cell_count: usize) {
        let body = create_push(cell_count * CELL_BYTES + 100);
        self.receive(&NodeLinkFrame::Forward(DownstreamFrame { tag, body }));
        self.send(1, UpstreamBody::Ack(create_sealed(60)));
    }
}

#[tokio::test]
async fn defers_the_ack_of_a_few_cells_until_another_frame_or_its_deadline() {
    let mut harness = RouterHarness::start().await;
    // The first tick measures the link with a ping.
    harness.run_ticks(1);
    harness.send(1, create_subscribe(0));
    let tag = harness.take_requests()[0].tag;

    harness.push_and_ack(tag, 15);
    harness.run_ticks(9);
    assert_eq!(harness.take_requests(), []);
    harness.push_and_ack(tag, 1);
    harness.run_ticks(1);
    assert_eq!(harness.take_requests().len(), 2);

    harness.push_and_ack(tag, 1);
    harness.push_and_ack(tag, 16);
    assert_eq!(harness.take_requests().len(), 2);

    harness.push_and_ack(tag, 1);
    harness.router.remove_connection(harness.connection_id);
    let requests = harness.take_requests();
    assert!(matches!(requests[0].body, UpstreamBody::Ack(_)));
    assert_eq!(requests[1].body, UpstreamBody::Unsubscribe);
}

#[tokio::test]
async fn paces_a_large_upload() {
    const WRITE_BYTES: usize = 64 << 10;
    let mut harness = RouterHarness::start().await;
    let (mut write_count, mut counts_per_step) = (0, Vec::new());
    for _ in 0..5 {
        let (id, now) = (harness.connection_id, harness.now);
        while let Directive::Read = harness.router.poll_directive(id, now) {
            write_count += 1;
            harness.send(write_count, create_write(0, WRITE_BYTES));
        }
        counts_per_step.push(harness.take_requests().len());
        harness.now += Duration::from_millis(2);
    }
    assert_eq!(counts_per_step, [4, 4, 3, 3, 3]);
}

#[tokio::test]
async fn sheds_a_connection_only_without_an_open_write() {
    let mut harness = RouterHarness::start().await;
    let (id, now) = (harness.connection_id, harness.now);
    let shed_connection = |router: &mut Router| {
        while router.pop_message(id, now).is_some() {}
        router.shed_connections(1, false);
        router.poll_directive(id, now)
    };
    harness.send(1, create_write(0, 10));
    assert!(matches!(
        shed_connection(&mut harness.router),
        Directive::Read
    ));
    let (tag, body) = (harness.take_requests()[0].tag, create_response(1));
    harness.receive(&NodeLinkFrame::Forward(DownstreamFrame { tag, body }));
    let directive = shed_connection(&mut harness.router);
    assert!(matches!(
        directive,
        Directive::Close(CloseReason::Rebalance)
    ));
}

const GREEDY_CONNECTION_COUNT: usize = 24;
const OPEN_WRITES_PER_CONNECTION: usize = 60;
const OPEN_WRITE_COUNT: usize = GREEDY_CONNECTION_COUNT * OPEN_WRITES_PER_CONNECTION;

/// One cell and the most release keys.
const GREEDY_WRITE_BYTES: usize = 33 << 10;

/// Takes the answers that the router has queued for the connection `id`.
fn take_answers(harness: &mut RouterHarness, id: ConnectionId) -> Vec<DownstreamBody> {
    let mut answers = Vec::new();
    while let Some(message) = harness.router.pop_message(id, harness.now) {
        answers.extend(
            decode_frames(&message).filter_map(|frame| match frame.unwrap() {
                GatewayFrame::Forward(frame) => Some(frame.body),
                _ => None,
            }),
        );
    }
    answers
}

/// Returns how many greedy writes are answered during each of 21 short writes. The node serves
/// `writes_per_tick` writes in arrival order.
async fn count_preceding_writes(writes_per_tick: usize) -> Vec<usize> {
    let mut harness = RouterHarness::start().await;
    let mut open_counts = [(); GREEDY_CONNECTION_COUNT].map(|()| {
        let access_token = harness.access_token.clone();
        let id =
            (harness.router).add_connection(access_token, Default::default(), None, harness.now);
        (id, 0)
    });
    let (mut node_queue, mut preceding_counts) = (VecDeque::new(), Vec::new());
    let (mut next_tag, mut answered_count, mut count_before) = (0, 0, None);
    while preceding_counts.len() < 21 {
        for (id, open_count) in &mut open_counts {
            while *open_count < OPEN_WRITES_PER_CONNECTION {
                let message = encode_request(next_tag, create_write(0, GREEDY_WRITE_BYTES));
                (harness.router).handle_device_message(*id, message.into(), harness.now);
                (next_tag, *open_count) = (next_tag + 1, *open_count + 1);
            }
            node_queue.extend(harness.take_requests().iter().map(|request| request.tag));
        }
        if count_before.is_none() && answered_count >= 2 * OPEN_WRITE_COUNT {
            harness.send(preceding_counts.len() as u64, create_write(0, CELL_BYTES));
            count_before = Some(answered_count);
        }
        node_queue.extend(harness.take_requests().iter().map(|request| request.tag));
        harness.run_ticks(1);
        for tag in node_queue.drain(..writes_per_tick.min(node_queue.len())) {
            let body = create_response(1);
            harness.receive(&NodeLinkFrame::Forward(DownstreamFrame { tag, body }));
            answered_count += 1;
        }
        for (id, open_count) in &mut open_counts {
            *open_count -= take_answers(&mut harness, *id).len();
        }
        let id = harness.connection_id;
        if let Some(answer) = take_answers(&mut harness, id).pop() {
            assert_eq!(answer, create_response(1));
            preceding_counts.push(answered_count - count_before.take().unwrap());
        }
    }
    preceding_counts
}

#[tokio::test]
async fn confirms_short_writes_ahead_of_greedy_connections() {
    for writes_per_tick in [5, 10, 20, 50] {
        let preceding_counts = count_preceding_writes(writes_per_tick).await;
        // In arrival order, a write would wait for all open writes.
        assert!(
            (preceding_counts.iter()).all(|&count| count < OPEN_WRITE_COUNT / 2),
            "writes_per_tick={writes_per_tick} preceding_counts={preceding_counts:?}"
        );
    }
}

#[tokio::test]
async fn sheds_no_connection_while_a_fifth_of_the_nodes_is_unreachable() {
    for (node_count, paused_count, has_silent_gateway, is_closed) in [
        (3, 0, true, true),
        (3, 1, false, true),
        (3, 1, true, false),
        (10, 1, true, true),
        (10, 2, false, false),
        (15, 2, false, true),
        (15, 3, false, false),
    ] {
        let mut harness = VirtualRouter::start(&vec![0; node_count]).await;
        let id = harness.connect();
        (0..paused_count).for_each(|index| harness.pause_node(index, Duration::from_secs(60)));
        harness.run_ticks(1_200);
        harness.router.shed_connections(1, has_silent_gateway);
        let directive = harness.poll_directive(id);
        assert_eq!(matches!(directive, Directive::Close(_)), is_closed);
    }
}
