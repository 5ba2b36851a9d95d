//! Links to other nodes. Either side may dial, and one link per peer carries both directions.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use sorrel_net::event_loop::{EventLoop, QueueSender};
use sorrel_net::link::{Link, LinkConnector, LinkError, LinkSocket};
use sorrel_wire::frame::NodeId;
use tokio::task::JoinSet;

use super::driver::Command;
use super::links::{LinkCommand, LinkGroup, LinkId, PeerCodec};
use sorrel_relay::message::PeerMessage;
use sorrel_relay::{Input, NodeMap};

/// A link that receives nothing for this long closes. Neighbors send heartbeats far more often.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Two links that open within this time of each other come from simultaneous dials.
const SIMULTANEOUS_PERIOD: Duration = Duration::from_secs(1);

/// The result of a handshake.
pub enum LinkEvent {
    Opened { socket: LinkSocket, is_dialed: bool },
    DialFailed,
}

struct OpenLink {
    link_id: LinkId,
    is_dialed: bool,
    opened_at: Duration,
    received_at: Duration,
}

pub struct PeerLinks {
    pub group: LinkGroup<PeerCodec>,
    opened_count: usize,
    dropped_count: Arc<AtomicU64>,
    own_id: NodeId,
    connector: LinkConnector,
    runtime: tokio::runtime::Handle,
    commands: QueueSender<Command>,
    open_links: NodeMap<OpenLink>,
    dials: JoinSet<()>,
}

impl PeerLinks {
    /// Handshakes run on the current runtime. `dropped_count` counts the messages that full links drop.
    pub fn new(
        own_id: NodeId,
        connector: LinkConnector,
        commands: QueueSender<Command>,
        dropped_count: Arc<AtomicU64>,
    ) -> Self {
        Self {
            group: LinkGroup::default(),
            opened_count: 0,
            dropped_count,
            own_id,
            connector,
            runtime: tokio::runtime::Handle::current(),
            commands,
            open_links: NodeMap::default(),
            dials: JoinSet::new(),
        }
    }

    /// Returns what the node must know about `event`.
    pub fn handle_event(
        &mut self,
        event_loop: &EventLoop,
        now: Duration,
        node_id: NodeId,
        event: LinkEvent,
    ) -> Option<Input> {
        let current = self.open_links.get(&node_id);
        let LinkEvent::Opened { socket, is_dialed } = event else {
            return current
                .is_none()
                .then_some(Input::PeerDisconnected(node_id));
        };
        // Of two simultaneous links, both ends keep the one that the lower ID dialed.
        let is_preferred = |is_dialed| is_dialed == (self.own_id < node_id);
        let is_redundant = current.is_some_and(|current| {
            is_preferred(current.is_dialed)
                && !is_preferred(is_dialed)
                && now < current.opened_at + SIMULTANEOUS_PERIOD
        });
        if is_redundant || node_id == self.own_id {
            return None;
        }
        self.disconnect(event_loop, node_id);
        let link_id = LinkId::from_peer(self.opened_count);
        self.opened_count += 1;
        let codec = PeerCodec {
            node_id,
            dropped_count: Arc::clone(&self.dropped_count),
        };
        let command = LinkCommand::Open(link_id, Box::new((socket, codec)));
        self.group.apply_command(event_loop, command);
        let link = OpenLink {
            link_id,
            is_dialed,
            opened_at: now,
            received_at: now,
        };
        self.open_links.insert(node_id, link);
        Some(Input::PeerConnected(node_id))
    }

    /// Returns false if the link has been closed or replaced.
    pub fn record_input(&mut self, node_id: NodeId, link_id: LinkId, now: Duration) -> bool {
        let link = (self.open_links.get_mut(&node_id)).filter(|link| link.link_id == link_id);
        link.map(|link| link.received_at = now).is_some()
    }

    pub fn find_idle_peer(&self, now: Duration) -> Option<NodeId> {
        let mut links = self.open_links.iter();
        let link = links.find(|(_, link)| now >= link.received_at + IDLE_TIMEOUT);
        link.map(|(node_id, _)| *node_id)
    }

    pub fn count_open_links(&self) -> usize {
        self.open_links.iter().count()
    }

    /// Queues `message`. The protocol tolerates its loss.
    pub fn send_message(&mut self, event_loop: &EventLoop, node_id: NodeId, message: PeerMessage) {
        if let Some(link) = self.open_links.get(&node_id) {
            let command = LinkCommand::Send(link.link_id, message);
            self.group.apply_command(event_loop, command);
        }
    }

    pub fn connect(&mut self, node_id: NodeId, address: String) {
        while self.dials.try_join_next().is_some() {}
        let (connector, commands) = (self.connector.clone(), self.commands.clone());
        let dial = async move {
            let event =
                match (connector.connect(address, node_id).await).and_then(Link::into_socket) {
                    Ok(socket) => LinkEvent::Opened {
                        socket,
                        is_dialed: true,
                    },
                    Err(error) => {
                        if matches!(error, LinkError::UnsupportedVersion) {
                            tracing::warn!(node_id = node_id.0, %error, "cannot link to a peer");
                        } else {
                            tracing::debug!(node_id = node_id.0, %error, "cannot reach a peer");
                        }
                        LinkEvent::DialFailed
                    }
                };
            // It fails only if the node has stopped.
            let _ = commands.send(Command::PeerLink(node_id, event));
        };
        self.dials.spawn_on(dial, &self.runtime);
    }

    pub fn disconnect(&mut self, event_loop: &EventLoop, node_id: NodeId) {
        if let Some(link) = self.open_links.remove(&node_id) {
            (self.group).apply_command(event_loop, LinkCommand::Close(link.link_id));
        }
    }
}
