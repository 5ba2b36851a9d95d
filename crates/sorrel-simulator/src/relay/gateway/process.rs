//! One run of a gateway process: the event loop of a worker around the real [`Router`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use sorrel_gateway::{
    ConnectionId, Directive, GatewayConfig, LinkDirective, Peer, Router, TICK_INTERVAL,
};
use sorrel_relay::map::{ClusterMap, MapVersion, Topology};
use sorrel_wire::frame::{
    DeviceFrame, Failure, GatewayFrame, GatewayLinkFrame, NodeId, NodeLinkFrame, UpstreamFrame,
    decode_frames,
};
use sorrel_wire::shared::SharedInput;

use super::{ClientEvent, ClientId, GatewayInput, GatewayOutput, Route};
use crate::engine::time::SECOND;
use crate::relay::decoder::{Decoder, Observation};
use crate::relay::links::{LinkEvent, Links};
use crate::relay::network::{Address, Packet};
use crate::relay::world::World;

type Outputs = Vec<GatewayOutput>;

pub(in crate::relay) struct GatewayProcess {
    pub links: Links,
    /// The nodes that the router lists.
    pub node_ids: BTreeSet<NodeId>,
    /// The first node that the last redirect has named.
    pub redirect_target: Option<NodeId>,
    pub is_draining: bool,
    pub(super) config: GatewayConfig,
    pub(super) open_links: BTreeMap<NodeId, OpenLink>,
    pub(super) link_decoder: Decoder<NodeId>,
    pub(super) client_decoder: Decoder<ClientId>,
    shared_inputs: BTreeMap<ClientId, SharedInput>,
    route: Route,
    router: Router,
    /// The router's time at the start of the run. Only differences from it matter.
    origin: Instant,
    ticked_at: Duration,
    map_version: MapVersion,
    clients: BTreeMap<ClientId, Client>,
    client_ids: BTreeMap<ConnectionId, ClientId>,
}

pub(super) struct OpenLink {
    pub heard_at: Duration,
}

/// A connection. As in the server, it is served only when it has input or the router wakes it.
struct Client {
    connection_id: ConnectionId,
    unread_messages: VecDeque<Bytes>,
}

impl GatewayProcess {
    pub fn start(world: &mut World, route: Route) -> Self {
        let config = (world.options).build_gateway_config(route, world.keys.signed_key);
        let (origin, rng) = (Instant::now(), StdRng::from_rng(&mut world.rng));
        let metrics = match route {
            Route::Gateway(_) => Arc::clone(&world.gateway_metrics),
            Route::Node(_) => Arc::default(),
        };
        let mut process = Self {
            links: Links::new(Address::Gateway(route)),
            node_ids: BTreeSet::new(),
            shared_inputs: BTreeMap::new(),
            redirect_target: None,
            is_draining: false,
            open_links: BTreeMap::new(),
            link_decoder: Decoder::new(),
            client_decoder: Decoder::new(),
            route,
            router: Router::new(&config, metrics, rng, origin + world.get_now()),
            config,
            origin,
            ticked_at: world.get_now(),
            map_version: world.initial_map.get_version(),
            clients: BTreeMap::new(),
            client_ids: BTreeMap::new(),
        };
        let map = Arc::clone(&world.initial_map);
        process.set_nodes(world, &map, &mut Vec::new());
        process.dial_nodes(world);
        process
    }

    /// Ends every exchange on the links, and returns the connections that were open.
    pub fn stop(self, outputs: &mut Outputs) -> impl Iterator<Item = ClientId> + use<> {
        outputs.extend(self.link_decoder.exchanges.keys().map(|&(node_id, tag)| {
            GatewayOutput::Link(node_id, tag, Observation::End(Failure::Unavailable))
        }));
        self.clients.into_keys()
    }

    pub fn is_accepting(&self) -> bool {
        !self.is_draining && !self.open_links.is_empty()
    }

    pub fn start_draining(&mut self, world: &World) {
        self.is_draining = true;
        self.router.start_draining(self.origin + world.get_now());
    }

    /// Returns `None` once the process has drained.
    pub fn find_next_tick(&self) -> Option<Duration> {
        let interval = match self.router.is_idle() {
            true => SECOND,
            false => TICK_INTERVAL,
        };
        (!self.is_draining || !self.clients.is_empty()).then_some(self.ticked_at + interval)
    }

    pub fn dial_nodes(&mut self, world: &mut World) {
        self.links.expire_dials(world.get_now());
        for node_id in &self.node_ids {
            self.links.dial_peer(world, Address::Node(*node_id));
        }
    }

    /// Takes the node list from the `map` of a node that has answered a query, unless that is older.
    pub fn follow_map(&mut self, world: &mut World, map: &ClusterMap, outputs: &mut Outputs) {
        if map.get_version() > self.map_version {
            self.map_version = map.get_version();
            self.set_nodes(world, map, outputs);
        }
    }

    /// Runs one iteration of the event loop.
    pub fn run_step(
        &mut self,
        world: &mut World,
        inputs: impl Iterator<Item = GatewayInput>,
        outputs: &mut Outputs,
    ) {
        let now = self.origin + world.get_now();
        if (self.find_next_tick()).is_some_and(|tick_at| tick_at <= world.get_now()) {
            self.ticked_at = world.get_now();
            self.router.handle_tick(now);
        }
        for input in inputs {
            match input {
                GatewayInput::Packet(node_id, packet) => {
                    self.handle_packet(world, node_id, packet, outputs);
                }
                GatewayInput::Connect(client_id) => self.add_client(client_id, now),
                GatewayInput::Message(client_id, message) => {
                    if let Some(client) = self.clients.get_mut(&client_id) {
                        client.unread_messages.push_back(message);
                        self.serve_client(world, client_id, outputs);
                    }
                }
                GatewayInput::Disconnect(client_id) => self.remove_client(client_id),
            }
        }
        loop {
            while let Some(id) = self.router.pop_ready_connection() {
                self.serve_client(world, self.client_ids[&id], outputs);
            }
            let Some(closed_id) = self.write_links(world, outputs) else {
                return;
            };
            self.links.close_link(world, Address::Node(closed_id));
            self.handle_link_closed(world, closed_id, outputs);
        }
    }

    fn set_nodes(&mut self, world: &mut World, map: &ClusterMap, outputs: &mut Outputs) {
        let node_ids = BTreeSet::from_iter(match self.route {
            Route::Gateway(index) => Topology::new(map).list_gateway_nodes(index).to_vec(),
            Route::Node(node_id) => vec![node_id],
        });
        for node_id in &self.node_ids - &node_ids {
            self.links.close_link(world, Address::Node(node_id));
            self.links.cancel_dial(Address::Node(node_id));
            self.forget_link(node_id, outputs);
            (self.router).remove_node(node_id, self.origin + world.get_now());
        }
        (node_ids.iter()).for_each(|node_id| self.router.add_node(*node_id));
        self.node_ids = node_ids;
    }

    fn handle_packet(
        &mut self,
        world: &mut World,
        node_id: NodeId,
        packet: Packet,
        outputs: &mut Outputs,
    ) {
        let heard_at = world.get_now();
        match (self.links).handle_packet(world, Address::Node(node_id), packet) {
            Some(LinkEvent::Opened(_)) => {
                (self.open_links).insert(node_id, OpenLink { heard_at });
                self.router.handle_link_opened(node_id);
            }
            Some(LinkEvent::Closed) => self.handle_link_closed(world, node_id, outputs),
            Some(LinkEvent::Received(message)) => {
                let link = self.open_links.get_mut(&node_id);
                link.expect("the link is open").heard_at = heard_at;
                for frame in decode_frames(&message) {
                    let frame = frame.expect("a node's frame decodes");
                    self.observe_node_frame(world, node_id, frame, outputs);
                }
                let now = self.origin + heard_at;
                let result = (self.router).handle_node_message(node_id, message.into(), now);
                result.expect("a node's message decodes");
            }
            Some(LinkEvent::Refused) | None => {}
        }
    }

    fn observe_node_frame(
        &mut self,
        world: &mut World,
        node_id: NodeId,
        frame: NodeLinkFrame,
        outputs: &mut Outputs,
    ) {
        let decoder = &mut self.link_decoder;
        let (tag, observation) = match frame {
            NodeLinkFrame::Forward(frame) => {
                let result = decoder.open_downstream((node_id, frame.tag), frame.body);
                (frame.tag, world.unwrap_or_report(result))
            }
            NodeLinkFrame::Redirect { tag, node_ids } => {
                self.redirect_target = node_ids.first().copied();
                (
                    tag,
                    decoder.end_exchange((node_id, tag), Failure::Unavailable),
                )
            }
            NodeLinkFrame::Pong | NodeLinkFrame::Lagging | NodeLinkFrame::Stamp(_) => return,
        };
        outputs.extend(observation.map(|value| GatewayOutput::Link(node_id, tag, value)));
    }

    /// Sends what the router has queued. Stops at a link that it has closed, and returns its node.
    fn write_links(&mut self, world: &mut World, outputs: &mut Outputs) -> Option<NodeId> {
        for &node_id in self.open_links.keys() {
            let messages = match self.router.get_link_directive(Peer::Node(node_id)) {
                LinkDirective::Wait => continue,
                LinkDirective::Send(frames) => frames.take_messages(),
                LinkDirective::Close => return Some(node_id),
            };
            for message in messages {
                for frame in decode_frames(&message) {
                    if let GatewayLinkFrame::Forward(UpstreamFrame { tag, body }) =
                        frame.expect("the router's frame decodes")
                    {
                        let decoder = &mut self.link_decoder;
                        let mut keys = decoder.exchanges.keys();
                        let is_hedge = keys.any(|key| key.1 == tag && key.0 != node_id);
                        world.statistics.hedged_writes += u64::from(is_hedge);
                        let value = decoder.open_upstream(world, (node_id, tag), body);
                        outputs.extend(value.map(|value| GatewayOutput::Link(node_id, tag, value)));
                    }
                }
                (self.links).send_data(world, Address::Node(node_id), message.into());
            }
        }
        None
    }

    fn handle_link_closed(&mut self, world: &World, node_id: NodeId, outputs: &mut Outputs) {
        self.forget_link(node_id, outputs);
        (self.router).handle_link_closed(node_id, self.origin + world.get_now());
    }

    fn forget_link(&mut self, node_id: NodeId, outputs: &mut Outputs) {
        self.open_links.remove(&node_id);
        for tag in self.link_decoder.end_connection(node_id) {
            let observation = Observation::End(Failure::Unavailable);
            outputs.push(GatewayOutput::Link(node_id, tag, observation));
        }
    }

    fn add_client(&mut self, client_id: ClientId, now: Instant) {
        let access_token = self.config.access_tokens[0].clone();
        let client = Client {
            connection_id: self
                .router
                .add_connection(access_token, Default::default(), None, now),
            unread_messages: VecDeque::new(),
        };
        self.client_ids.insert(client.connection_id, client_id);
        self.clients.insert(client_id, client);
    }

    fn remove_client(&mut self, client_id: ClientId) {
        if let Some(client) = self.clients.remove(&client_id) {
            self.router.remove_connection(client.connection_id);
            self.client_ids.remove(&client.connection_id);
            self.client_decoder.end_connection(client_id);
        }
    }

    /// Writes the output of a connection, and reads its input as far as the router allows.
    fn serve_client(&mut self, world: &mut World, client_id: ClientId, outputs: &mut Outputs) {
        let now = self.origin + world.get_now();
        let mut emit_event = |event| outputs.push(GatewayOutput::Client(client_id, event));
        while let Some(client) = self.clients.get_mut(&client_id) {
            let (connection_id, decoder) = (client.connection_id, &mut self.client_decoder);
            while let Some(message) = self.router.pop_message(connection_id, now) {
                for frame in decode_frames(&message) {
                    let mut frame = frame.expect("the router's frame decodes");
                    if (world.frame_filter).is_some_and(|filter| !filter(&mut frame)) {
                        continue;
                    }
                    if let GatewayFrame::Forward(frame) = frame.clone()
                        && let result = decoder.open_downstream((client_id, frame.tag), frame.body)
                        && let Some(observation) = world.unwrap_or_report(result)
                    {
                        emit_event(ClientEvent::Observed(frame.tag, observation));
                    }
                    emit_event(ClientEvent::Frame(frame));
                }
            }
            let message = match (self.router).poll_directive(connection_id, now) {
                Directive::Read => client.unread_messages.pop_front(),
                Directive::Pause => None,
                Directive::Close(reason) => {
                    world.print_line(format_args!("close {client_id:?}: {reason:?}"));
                    emit_event(ClientEvent::Closed);
                    return self.remove_client(client_id);
                }
            };
            let Some(message) = message else {
                return;
            };
            let shared_input = self.shared_inputs.entry(client_id).or_default();
            for frame in decode_frames(&message) {
                if let DeviceFrame::Forward(UpstreamFrame { tag, mut body }) =
                    frame.expect("a client's frame decodes")
                    && shared_input.resolve_bodies(&mut body)
                    && let Some(observation) = decoder.open_upstream(world, (client_id, tag), body)
                {
                    emit_event(ClientEvent::Observed(tag, observation));
                }
            }
            (self.router).handle_device_message(connection_id, message, now);
        }
    }
}
