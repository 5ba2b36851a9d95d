//! A router in virtual time, with nodes that answer everything after a delay.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use sorrel_gateway::{
    ConnectionId, Directive, GatewayConfig, LinkDirective, Metrics, Peer, Router, TICK_INTERVAL,
    Timeouts,
};
use sorrel_net::metrics::Page;
use sorrel_wire::codec;
use sorrel_wire::frame::*;

use crate::harness::*;

pub struct VirtualRouter {
    pub router: Router,
    pub config: GatewayConfig,
    pub now: Instant,
    /// The writes and subscriptions that each node has received.
    pub request_counts: Vec<usize>,
    /// The time that a request takes besides the round trip to its node.
    pub service_time: Duration,
    /// The nodes share one queue of writes, which drains at this rate.
    pub bytes_per_s: f64,
    busy_until: Instant,
    /// Two in five requests take two ticks, so that the mean is 14 ms instead of 10.
    pub has_alternating_delay: bool,
    /// The nodes answer the writes of the channels with a lower index as unavailable.
    pub unavailable_channel_count: u8,
    /// The nodes with a lower index decline every write.
    pub declining_node_count: usize,
    /// The time that each node takes to read a request. Pings wait behind those.
    pub read_durations: Vec<Duration>,
    read_until: Vec<Instant>,
    paused_until: Vec<Instant>,
    metrics: Arc<Metrics>,
    round_trips: Vec<Duration>,
    answers: BTreeMap<Instant, Vec<(NodeId, NodeLinkFrame)>>,
}

impl VirtualRouter {
    /// Starts one with the default timeouts, and a node for each round trip.
    pub async fn start(round_trips_ms: &[u64]) -> Self {
        let (mut config, now) = (Harness::start(|_| {}).await.config, Instant::now());
        config.timeouts = Timeouts::default();
        let (metrics, rng) = (Arc::<Metrics>::default(), StdRng::seed_from_u64(1));
        let mut router = Router::new(&config, Arc::clone(&metrics), rng, now);
        let mut round_trips = Vec::new();
        for (node_id, round_trip_ms) in (0..).map(NodeId).zip(round_trips_ms) {
            router.add_node(node_id);
            router.handle_link_opened(node_id);
            round_trips.push(Duration::from_millis(*round_trip_ms));
        }
        Self {
            router,
            config,
            now,
            request_counts: vec![0; round_trips.len()],
            service_time: Duration::ZERO,
            bytes_per_s: f64::INFINITY,
            busy_until: now,
            has_alternating_delay: false,
            unavailable_channel_count: 0,
            declining_node_count: 0,
            read_durations: vec![Duration::ZERO; round_trips.len()],
            read_until: vec![now; round_trips.len()],
            paused_until: vec![now; round_trips.len()],
            metrics,
            round_trips,
            answers: BTreeMap::new(),
        }
    }

    /// Adds a connection, and discards the relay key.
    pub fn connect(&mut self) -> ConnectionId {
        let access_token = self.config.access_tokens[0].clone();
        let id = (self.router).add_connection(access_token, Default::default(), None, self.now);
        self.take_frames(id);
        id
    }

    pub fn send(&mut self, id: ConnectionId, tag: u64, body: UpstreamBody) {
        (self.router).handle_device_message(id, encode_request(tag, body).into(), self.now);
    }

    pub fn take_frames(&mut self, id: ConnectionId) -> Vec<GatewayFrame> {
        while self.router.pop_ready_connection().is_some() {}
        let mut frames = Vec::new();
        while let Some(message) = self.router.pop_message(id, self.now) {
            frames.extend(decode_frames(&message).map(Result::<GatewayFrame, _>::unwrap));
        }
        frames
    }

    pub fn poll_directive(&mut self, id: ConnectionId) -> Directive {
        self.router.poll_directive(id, self.now)
    }

    pub fn get_metric(&self, name: &str) -> usize {
        let mut body = String::new();
        prometheus_client::encoding::text::encode(&mut body, &self.metrics.build_registry())
            .unwrap();
        let page = Page {
            status_code: 200,
            body,
        };
        (page.get_sample(&format!("sorrel_gateway_{name}"))).unwrap_or(0.0) as usize
    }

    /// A longer one than before counts as a queue, not as distance.
    pub fn set_round_trips(&mut self, round_trip: Duration) {
        self.round_trips.fill(round_trip);
    }

    /// The node with `index` sends nothing for `duration`.
    pub fn pause_node(&mut self, index: usize, duration: Duration) {
        self.paused_until[index] = self.now + duration;
    }

    pub fn run_ticks(&mut self, tick_count: usize) {
        for _ in 0..tick_count {
            self.schedule_answers();
            self.now += TICK_INTERVAL;
            for answers in self.answers.range_mut(..=self.now).map(|entry| entry.1) {
                let is_running =
                    |(id, _): &mut (NodeId, _)| self.paused_until[id.0 as usize] <= self.now;
                for (node_id, frame) in answers.extract_if(.., is_running) {
                    let message = codec::encode(&frame).into();
                    (self.router.handle_node_message(node_id, message, self.now)).unwrap();
                }
            }
            self.answers.retain(|_, answers| !answers.is_empty());
            self.router.handle_tick(self.now);
        }
    }

    fn schedule_answers(&mut self) {
        for (index, round_trip) in self.round_trips.iter().enumerate() {
            let messages = take_link_messages(&mut self.router, NodeId(index as u32));
            for frame in messages.iter().flat_map(|message| decode_frames(message)) {
                let read_until = &mut self.read_until[index];
                *read_until = self.now.max(*read_until);
                let (delay, answer) = match frame.unwrap() {
                    GatewayLinkFrame::Stamp(_) => continue,
                    GatewayLinkFrame::Ping => (*round_trip, NodeLinkFrame::Pong),
                    GatewayLinkFrame::Forward(UpstreamFrame {
                        tag,
                        body: UpstreamBody::Write(..),
                    }) if index < self.declining_node_count => {
                        self.request_counts[index] += 1;
                        let node_ids = Vec::new();
                        (*round_trip, NodeLinkFrame::Redirect { tag, node_ids })
                    }
                    GatewayLinkFrame::Forward(UpstreamFrame { tag, body }) => {
                        let work_s = codec::get_encoded_size(&body) as f64 / self.bytes_per_s;
                        self.busy_until =
                            self.busy_until.max(self.now) + Duration::from_secs_f64(work_s);
                        let body = match body {
                            UpstreamBody::Write(channel, _)
                                if channel.encapsulated_key[0] < self.unavailable_channel_count =>
                            {
                                DownstreamBody::Failure(Failure::Unavailable)
                            }
                            UpstreamBody::Write(..) | UpstreamBody::SharedWrite(..) => {
                                create_response(1)
                            }
                            UpstreamBody::Subscribe(..) => create_push(1),
                            _ => continue,
                        };
                        self.request_counts[index] += 1;
                        *read_until += self.read_durations[index];
                        let is_delayed =
                            self.has_alternating_delay && self.request_counts[index] % 5 < 2;
                        let answer = NodeLinkFrame::Forward(DownstreamFrame { tag, body });
                        (
                            self.busy_until - self.now
                                + *round_trip
                                + self.service_time
                                + TICK_INTERVAL * 2 * u32::from(is_delayed),
                            answer,
                        )
                    }
                };
                let answers = self.answers.entry(*read_until + delay).or_default();
                answers.push((NodeId(index as u32), answer));
            }
        }
    }
}

/// Returns what a worker would write to the link of `node_id` now.
pub fn take_link_messages(router: &mut Router, node_id: NodeId) -> Vec<Bytes> {
    match router.get_link_directive(Peer::Node(node_id)) {
        LinkDirective::Wait => Vec::new(),
        LinkDirective::Send(frames) => frames.take_messages(),
        LinkDirective::Close => panic!("the router has closed the link of node_id={node_id:?}"),
    }
}
