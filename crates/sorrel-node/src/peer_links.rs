//! Links to other nodes. Either side may dial, and one link per peer carries both directions.

use std::collections::BTreeMap;
use std::time::Duration;

use sorrel_net::event_loop::QueueSender;
use sorrel_net::link::{Link, LinkConnector, LinkError, LinkSocket};
use sorrel_wire::frame::NodeId;
use tokio::task::JoinSet;

use super::driver::Command;
use super::links::{LinkIndex, Links, Remote};
use sorrel_relay::Input;
use sorrel_relay::message::PeerMessage;

/// Messages for a peer that reads too slowly are dropped beyond this. Anti-entropy repairs it.
const SEND_QUEUE_BYTES: usize = 16 << 20;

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
    index: LinkIndex,
    is_dialed: bool,
    opened_at: Duration,
    received_at: Duration,
}

pub struct PeerLinks {
    own_id: NodeId,
    connector: LinkConnector,
    runtime: tokio::runtime::Handle,
    commands: QueueSender<Command>,
    open_links: BTreeMap<NodeId, OpenLink>,
    dials: JoinSet<()>,
}

impl PeerLinks {
    /// Handshakes run on the current runtime.
    pub fn new(own_id: NodeId, connector: LinkConnector, commands: QueueSender<Command>) -> Self {
        Self {
            own_id,
            connector,
            runtime: tokio::runtime::Handle::current(),
            commands,
            open_links: BTreeMap::new(),
            dials: JoinSet::new(),
        }
    }

    /// Returns what the node must know about `event`.
    pub fn handle_event(
        &mut self,
        links: &mut Links,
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
        self.disconnect(links, node_id);
        let Ok(index) = links.add_link(socket, Remote::Peer(node_id)) else {
            return Some(Input::PeerDisconnected(node_id));
        };
        let link = OpenLink {
            index,
            is_dialed,
            opened_at: now,
            received_at: now,
        };
        self.open_links.insert(node_id, link);
        Some(Input::PeerConnected(node_id))
    }

    /// Returns false if the peer has no link any more.
    pub fn record_input(&mut self, node_id: NodeId, now: Duration) -> bool {
        let link = self.open_links.get_mut(&node_id);
        link.map(|link| link.received_at = now).is_some()
    }

    pub fn find_idle_peer(&self, now: Duration) -> Option<NodeId> {
        let mut links = self.open_links.iter();
        let link = links.find(|(_, link)| now >= link.received_at + IDLE_TIMEOUT);
        link.map(|(node_id, _)| *node_id)
    }

    /// Queues `message`. The protocol tolerates its loss.
    pub fn send_message(
        &self,
        links: &mut Links,
        write_at: Duration,
        node_id: NodeId,
        message: &PeerMessage,
    ) {
        if let Some(link) = self.open_links.get(&node_id)
            && links.get_queued_bytes(link.index) < SEND_QUEUE_BYTES
        {
            let _ = links.get_frames(link.index, write_at).push_frame(message);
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

    pub fn disconnect(&mut self, links: &mut Links, node_id: NodeId) {
        if let Some(link) = self.open_links.remove(&node_id) {
            links.close_link(link.index);
        }
    }
}
