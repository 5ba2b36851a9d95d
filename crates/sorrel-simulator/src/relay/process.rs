//! One run of a node process: the event loop around the real [`Node`] and [`GatewaySession`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use sorrel_net::link::FrameBuffer;
use sorrel_relay::map::{ClusterMap, MapChange};
use sorrel_relay::message::{DiskHistory, PeerMessage};
use sorrel_relay::{
    Action, ChannelCache, GatewayEvent, GatewayId, GatewaySession, Input, Node, SessionOutput,
};
use sorrel_store::{Environment, StorageKey, StoreError, TieredStore};
use sorrel_store_fakes::{ManualExecutor, SimulatedFileSystem};
use sorrel_wire::codec;
use sorrel_wire::frame::{NodeId, decode_frames};

use super::cpu::CpuBudget;
use super::decoder::derive_relay_key;
use super::host::Host;
use super::links::{LinkEvent, Links};
use super::map_service::COMMIT_LATENCY;
use super::network::{Address, Packet};
use super::options::StartDefect;
use super::oracle::derive_shard_key;
use super::world::{Event, World};

const STORAGE_KEY: StorageKey = StorageKey([9; 32]);

pub(super) struct Process {
    pub node: Node<TieredStore>,
    pub executor: ManualExecutor,
    pub links: Links,
    /// What has arrived since the event loop last ran.
    /// With their arrival times.
    pub inbox: VecDeque<(Duration, Arrival)>,
    /// The origin of this process's monotonic clock.
    pub started_at: Duration,
    /// What this process has last written to its runtime file.
    pub runtime_record: Option<DiskHistory>,
    node_id: NodeId,
    channel_cache: Arc<ChannelCache>,
    sessions: BTreeMap<Address, (GatewayId, GatewaySession)>,
}

pub(super) enum Arrival {
    Packet(Address, Packet),
    Map(Arc<ClusterMap>),
    NotRestored,
}

/// Opens the store on `disk`. Its background work runs only through `executor`.
pub(super) fn open_store(
    world: &mut World,
    disk: SimulatedFileSystem,
    executor: ManualExecutor,
) -> Result<TieredStore, StoreError> {
    let environment = Environment {
        file_system: Arc::new(disk),
        executor: Box::new(executor),
        seed: world.rng.random(),
        start_time: world.get_now(),
    };
    let config = world.options.build_store_config();
    TieredStore::open_in(
        environment,
        config,
        STORAGE_KEY,
        world.options.store_options,
    )
}

impl Process {
    pub fn start(world: &mut World, host: &Host) -> Result<Self, StoreError> {
        let node_id = host.node_id;
        let executor = ManualExecutor::default();
        let store = open_store(world, host.disk.clone(), executor.clone())?;
        let options = world
            .options
            .build_node_options(node_id, host.runtime_record);
        let map = Arc::clone(&world.initial_map);
        let channel_cache = ChannelCache::new(
            [derive_relay_key()],
            derive_shard_key(),
            world.options.mailbox_count.max(256),
        );
        Ok(Self {
            node: Node::new(options, map, store, world.rng.random(), Duration::ZERO)?,
            executor,
            links: Links::new(Address::Node(node_id)),
            inbox: VecDeque::new(),
            started_at: world.get_now(),
            runtime_record: None,
            node_id,
            channel_cache: Arc::new(channel_cache),
            sessions: BTreeMap::new(),
        })
    }

    /// Runs one iteration of the event loop. Returns whether the node proposed a new incarnation.
    pub fn run_step(&mut self, world: &mut World, cpu: &mut CpuBudget) -> Result<bool, StoreError> {
        let mut proposals = Vec::new();
        cpu.start_round(self.node.get_counters());
        while let Some((_, arrival)) =
            (self.inbox).pop_front_if(|_| cpu.admit_arrival(self.node.get_counters()))
        {
            match arrival {
                Arrival::Packet(from, packet) => {
                    if let Some(event) = self.links.handle_packet(world, from, packet) {
                        self.handle_link_event(world, from, event)?;
                    }
                }
                Arrival::Map(map) => self.handle_input(world, Input::Map(map))?,
                Arrival::NotRestored => self.handle_input(world, Input::NotRestored)?,
            }
            self.perform_actions(world, &mut proposals)?;
        }
        for peer in self.links.expire_dials(world.get_now()) {
            self.handle_link_event(world, peer, LinkEvent::Closed)?;
        }
        self.node.set_inputs_waiting(!self.inbox.is_empty());
        self.node.flush(world.get_now() - self.started_at)?;
        self.perform_actions(world, &mut proposals)?;
        cpu.finish_round(world.get_now(), self.node.get_counters());

        for change in &proposals {
            world.print_line(format_args!("{:?} proposes {change:?}", self.node_id));
        }
        let is_rejoining =
            (proposals.iter()).any(|change| matches!(change, MapChange::SetIncarnation { .. }));
        if !(world.network).is_blocked(Address::Node(self.node_id), Address::MapService) {
            for change in proposals {
                let delay = world.draw_duration(COMMIT_LATENCY);
                world.queue.schedule(delay, Event::Proposal(change));
            }
        }
        Ok(is_rejoining)
    }

    /// Records a clean stop.
    pub fn finish_stop(&mut self, world: &mut World) -> Result<(), StoreError> {
        self.node.begin_stop();
        self.node.finish_stop(None)?;
        self.perform_actions(world, &mut Vec::new())
    }

    fn handle_input(&mut self, world: &World, input: Input) -> Result<(), StoreError> {
        (self.node).handle_input(world.get_now() - self.started_at, input)
    }

    fn handle_link_event(
        &mut self,
        world: &mut World,
        from: Address,
        event: LinkEvent,
    ) -> Result<(), StoreError> {
        let Address::Node(peer_id) = from else {
            return self.handle_gateway_event(world, from, event);
        };
        let input = match event {
            LinkEvent::Opened(_) => Input::PeerConnected(peer_id),
            LinkEvent::Closed | LinkEvent::Refused => Input::PeerDisconnected(peer_id),
            LinkEvent::Received(bytes) => {
                let message = codec::decode(&bytes).expect("a peer's message decodes");
                Input::Peer(peer_id, message)
            }
        };
        self.handle_input(world, input)
    }

    fn handle_gateway_event(
        &mut self,
        world: &mut World,
        gateway: Address,
        event: LinkEvent,
    ) -> Result<(), StoreError> {
        if let LinkEvent::Received(bytes) = &event {
            let frames: Result<_, _> = decode_frames(bytes).collect();
            let mut frames = frames.expect("the gateway's message decodes");
            return self.run_session(world, gateway, |session, output| {
                session.handle_frames(&mut frames, output);
            });
        }
        if let Some((gateway_id, _)) = self.sessions.remove(&gateway) {
            self.handle_input(world, Input::GatewayClosed(gateway_id))?;
        }
        if let LinkEvent::Opened(connection_id) = event {
            let session = GatewaySession::new(Arc::clone(&self.channel_cache), world.rng.random());
            self.sessions
                .insert(gateway, (GatewayId(connection_id.0), session));
        }
        Ok(())
    }

    fn run_session(
        &mut self,
        world: &mut World,
        gateway: Address,
        step: impl FnOnce(&mut GatewaySession, &mut SessionOutput),
    ) -> Result<(), StoreError> {
        let (gateway_id, session) = self.sessions.get_mut(&gateway).expect("the link is open");
        let (gateway_id, mut output) = (*gateway_id, SessionOutput::default());
        step(session, &mut output);
        for frame in output.frames {
            self.links.send_data(world, gateway, codec::encode(&frame));
        }
        let mut requests = output.requests.into_iter();
        requests
            .try_for_each(|request| self.handle_input(world, Input::Gateway(gateway_id, request)))
    }

    fn perform_actions(
        &mut self,
        world: &mut World,
        proposals: &mut Vec<MapChange>,
    ) -> Result<(), StoreError> {
        while let Some(action) = self.node.poll_action() {
            match action {
                Action::Gateway(_, GatewayEvent::Stamp(_)) if world.options.hides_log_positions => {
                }
                Action::Gateway(gateway_id, event) => {
                    let mut sessions = self.sessions.iter();
                    if let Some((&gateway, _)) = sessions.find(|(_, (id, _))| *id == gateway_id) {
                        let mut frames = FrameBuffer::default();
                        self.run_session(world, gateway, |session, output| {
                            session.handle_event(event, output, &mut frames);
                        })?;
                        for message in frames.take_messages() {
                            self.links.send_data(world, gateway, message.into());
                        }
                    }
                }
                Action::Send(peer_id, message) => self.send_message(world, peer_id, message),
                Action::Connect(peer_id, _) => self.links.dial_peer(world, Address::Node(peer_id)),
                Action::Disconnect(peer_id) => self.links.close_link(world, Address::Node(peer_id)),
                Action::Propose(change) => proposals.push(change),
                Action::RecordService(_) => {}
                Action::SaveRuntimeRecord(history, _) => {
                    let is_stale =
                        world.options.start_defect == Some(StartDefect::StaleRuntimeFile);
                    self.runtime_record =
                        self.runtime_record.filter(|_| is_stale).or(Some(history));
                }
            }
        }
        Ok(())
    }

    fn send_message(&self, world: &mut World, peer_id: NodeId, mut message: PeerMessage) {
        world.options.edit_message(&mut message);
        let is_passed =
            (world.message_filter).is_none_or(|filter| filter(self.node_id, peer_id, &mut message));
        if is_passed && !world.rng.random_bool(world.network.loss_probability) {
            if let PeerMessage::Tunnel(message) = &message {
                world.statistics.record_tunnel_message(message);
            }
            let bytes = codec::encode(&message);
            world.statistics.peer_bytes += bytes.len() as u64;
            self.links.send_data(world, Address::Node(peer_id), bytes);
        }
    }
}
