//! Which devices a router keeps while it cannot serve every mailbox, in virtual time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use rand::SeedableRng;
use rand::rngs::StdRng;
use sorrel_gateway::{
    ConnectionId, Directive, LinkDirective, Peer, Reachability, Router, TICK_INTERVAL, Timeouts,
};
use sorrel_wire::codec;
use sorrel_wire::frame::*;

use crate::harness::*;

/// Returns the answer to a request with this link tag, which is random, or `None` for no answer.
type Responder = fn(Tag) -> Option<DownstreamBody>;

const SERVE_ALL: Responder = |_| Some(create_push(1));
const SERVE_NONE: Responder = |_| Some(UNAVAILABLE);

/// A router with four nodes, a device whose writes fail, and an idle device.
struct PartitionHarness {
    router: Router,
    link_count: usize,
    connection_ids: [ConnectionId; 2],
    has_failing_writes: bool,
    answers_pings: bool,
    /// Unless it is empty, every subscription is redirected to these nodes.
    redirect_ids: Vec<NodeId>,
    probe_count: usize,
    coordinator_indexes: BTreeSet<usize>,
    write_count: u64,
    now: Instant,
}

impl PartitionHarness {
    async fn start(link_count: u32) -> Self {
        let (mut config, now) = (Harness::start(|_| {}).await.config, Instant::now());
        config.timeouts = Timeouts::default();
        let mut router = Router::new(&config, Arc::default(), StdRng::seed_from_u64(1), now);
        (0..4).for_each(|index| router.add_node(NodeId(index)));
        (0..link_count).for_each(|index| router.handle_link_opened(NodeId(index)));
        let token = &config.access_tokens[0];
        let connect = |()| router.add_connection(token.clone(), Default::default(), None, now);
        Self {
            connection_ids: [(); 2].map(connect),
            router,
            link_count: link_count as usize,
            has_failing_writes: true,
            answers_pings: true,
            redirect_ids: Vec::new(),
            probe_count: 0,
            coordinator_indexes: BTreeSet::new(),
            write_count: 0,
            now,
        }
    }

    fn run_seconds(&mut self, second_count: u64, respond: Responder) {
        for _ in 0..second_count {
            if self.has_failing_writes && !self.list_closed()[0] {
                self.write_count += 1;
                let message = encode_request(self.write_count, create_write(0, 10));
                (self.router).handle_device_message(
                    self.connection_ids[0],
                    message.into(),
                    self.now,
                );
            }
            for _ in 0..100 {
                self.now += TICK_INTERVAL;
                self.router.handle_tick(self.now);
                self.router.probe_reachability(self.now);
                (0..self.link_count).for_each(|index| self.answer_link(index, respond));
            }
        }
    }

    fn answer_link(&mut self, index: usize, respond: Responder) {
        let messages = match self
            .router
            .get_link_directive(Peer::Node(NodeId(index as u32)))
        {
            LinkDirective::Send(frames) => frames.take_messages(),
            LinkDirective::Wait | LinkDirective::Close => Vec::new(),
        };
        for frame in messages.iter().flat_map(|message| decode_frames(message)) {
            let answer = match frame.unwrap() {
                GatewayLinkFrame::Stamp(_) => None,
                GatewayLinkFrame::Ping => self.answers_pings.then_some(NodeLinkFrame::Pong),
                GatewayLinkFrame::Forward(UpstreamFrame {
                    tag,
                    body: UpstreamBody::Subscribe(..),
                }) if !self.redirect_ids.is_empty() => {
                    let node_ids = self.redirect_ids.clone();
                    Some(NodeLinkFrame::Redirect { tag, node_ids })
                }
                GatewayLinkFrame::Forward(UpstreamFrame { tag, body }) => {
                    self.probe_count += usize::from(matches!(body, UpstreamBody::Subscribe(..)));
                    if let UpstreamBody::Write(..) = body {
                        self.coordinator_indexes.insert(index);
                    }
                    let body = match body {
                        UpstreamBody::Subscribe(..) => respond(tag),
                        UpstreamBody::Write(..) if self.answers_pings => Some(UNAVAILABLE),
                        _ => None,
                    };
                    body.map(|body| NodeLinkFrame::Forward(DownstreamFrame { tag, body }))
                }
            };
            if let Some(answer) = answer {
                let (node_id, message) = (NodeId(index as u32), codec::encode(&answer).into());
                (self.router.handle_node_message(node_id, message, self.now)).unwrap();
            }
        }
    }

    /// Returns whether the failing and the idle connection are closed.
    fn list_closed(&mut self) -> [bool; 2] {
        self.connection_ids.map(|id| {
            let directive = self.router.poll_directive(id, self.now);
            matches!(directive, Directive::Close(_))
        })
    }

    fn assert_state(&mut self, reachability: Reachability, closed: [bool; 2]) {
        let state = (self.router.get_reachability(), self.list_closed());
        assert_eq!(state, (reachability, closed));
    }
}

#[tokio::test]
async fn closes_all_connections_while_it_serves_nothing_and_then_recovers() {
    for link_count in 0..4 {
        let mut harness = PartitionHarness::start(link_count).await;
        harness.run_seconds(6, SERVE_NONE);
        harness.assert_state(Reachability::Isolated, [false, false]);
        harness.run_seconds(6, SERVE_NONE);
        harness.assert_state(Reachability::Isolated, [true, true]);
        if link_count > 0 {
            harness.run_seconds(2, SERVE_ALL);
            assert_eq!(harness.router.get_reachability(), Reachability::Full);
        }
    }
}

#[tokio::test]
async fn closes_all_connections_before_its_silent_links_time_out() {
    let mut harness = PartitionHarness::start(4).await;
    harness.answers_pings = false;
    harness.run_seconds(12, |_| None);
    harness.assert_state(Reachability::Isolated, [true, true]);
}

#[tokio::test]
async fn keeps_its_devices_if_no_gateway_would_do_better() {
    let overloaded: Responder = |_| {
        let failure = Failure::Overloaded { retry_after_ms: 1 };
        Some(DownstreamBody::Failure(failure))
    };
    let cases = [
        (1, SERVE_ALL),
        (2, overloaded),
        (2, |_| None),
        (4, SERVE_NONE),
    ];
    for (link_count, respond) in cases {
        let mut harness = PartitionHarness::start(link_count).await;
        harness.run_seconds(40, respond);
        harness.assert_state(Reachability::Full, [false, false]);
    }
}

#[tokio::test]
async fn closes_only_failing_connections_while_it_serves_some_mailboxes() {
    let serve_most: Responder = |tag| {
        if tag.0 % 3 > 0 {
            SERVE_ALL(tag)
        } else {
            SERVE_NONE(tag)
        }
    };
    let serve_few: Responder = |tag| {
        if tag.0 % 5 > 0 {
            SERVE_NONE(tag)
        } else {
            SERVE_ALL(tag)
        }
    };
    for (respond, expected) in [
        (serve_most, Reachability::Partial),
        (serve_few, Reachability::Minority),
    ] {
        let mut harness = PartitionHarness::start(1).await;
        harness.run_seconds(15, respond);
        harness.assert_state(expected, [false, false]);
        harness.run_seconds(15, respond);
        harness.assert_state(expected, [true, false]);
    }
}

#[tokio::test]
async fn closes_a_young_connection_once_its_shard_has_been_unreachable_for_seconds() {
    let mut harness = PartitionHarness::start(1).await;
    harness.has_failing_writes = false;
    harness.redirect_ids = [1, 2, 3].map(NodeId).into();
    for (tag, is_close_expected) in [(1, false), (2, true)] {
        harness.run_seconds(2, SERVE_ALL);
        let message = encode_request(tag, create_subscribe(0));
        (harness.router).handle_device_message(
            harness.connection_ids[0],
            message.into(),
            harness.now,
        );
        harness.run_seconds(1, SERVE_ALL);
        assert_eq!(harness.list_closed(), [is_close_expected, false]);
    }
}

#[tokio::test]
async fn sends_no_probe_while_most_links_are_open_and_no_request_fails() {
    let mut harness = PartitionHarness::start(3).await;
    harness.has_failing_writes = false;
    harness.run_seconds(10, SERVE_ALL);
    assert_eq!(harness.probe_count, 0);
}

#[tokio::test]
async fn retries_of_a_write_reach_every_coordinator() {
    let mut harness = PartitionHarness::start(4).await;
    harness.run_seconds(30, SERVE_ALL);
    assert_eq!(harness.coordinator_indexes.len(), 4);
}
