//! The node's open links: which of them have input, and when their output is written.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use slab::Slab;
use sorrel_net::event_loop::{EventLoop, Readiness};
use sorrel_net::link::{FrameBuffer, LinkError, LinkSocket};
use sorrel_net::tls::TlsBuffers;
use sorrel_relay::GatewayId;
use sorrel_wire::frame::NodeId;

/// Names an open link. A later link may get the same one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LinkIndex(usize);

/// The other end of a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Remote {
    Peer(NodeId),
    Gateway(GatewayId),
}

pub struct Links {
    event_loop: EventLoop,
    buffers: TlsBuffers,
    links: Slab<Link>,
    edges: Vec<Readiness>,
    /// The links that may have input, in the order in which they are served.
    ready_peers: VecDeque<(LinkIndex, NodeId)>,
    ready_gateways: VecDeque<(LinkIndex, GatewayId)>,
    /// The links with a `write_at`.
    unwritten: Vec<LinkIndex>,
}

struct Link {
    socket: LinkSocket,
    remote: Remote,
    frames: FrameBuffer,
    /// The first write at or after this time includes `frames`.
    write_at: Option<Duration>,
    is_queued: bool,
    /// Its owner reads again once the frames have been written.
    is_paused: bool,
    /// It closes once its input is used up.
    has_failed_write: bool,
}

impl Links {
    pub fn new(event_loop: EventLoop) -> Self {
        Self {
            event_loop,
            buffers: TlsBuffers::default(),
            links: Slab::new(),
            edges: Vec::new(),
            ready_peers: VecDeque::new(),
            ready_gateways: VecDeque::new(),
            unwritten: Vec::new(),
        }
    }

    pub fn get_event_loop(&self) -> &EventLoop {
        &self.event_loop
    }

    pub fn add_link(&mut self, socket: LinkSocket, remote: Remote) -> io::Result<LinkIndex> {
        let index = LinkIndex(self.links.vacant_key());
        self.event_loop.register(socket.get_tls(), index.0)?;
        self.links.insert(Link {
            socket,
            remote,
            frames: FrameBuffer::default(),
            write_at: None,
            is_queued: false,
            is_paused: false,
            has_failed_write: false,
        });
        self.mark_ready(index);
        Ok(index)
    }

    /// Discards its unwritten frames and its unread input.
    pub fn close_link(&mut self, index: LinkIndex) {
        self.links.remove(index.0);
        self.ready_peers.retain(|other| other.0 != index);
        self.ready_gateways.retain(|other| other.0 != index);
        self.unwritten.retain(|other| *other != index);
    }

    pub fn close_all_links(&mut self) {
        self.links.clear();
        self.ready_peers.clear();
        self.ready_gateways.clear();
        self.unwritten.clear();
    }

    /// Waits as [`EventLoop::poll`] does, and queues the links that have input.
    pub fn poll_sockets(&mut self, deadline: Instant) -> io::Result<()> {
        let mut edges = std::mem::take(&mut self.edges);
        self.event_loop.poll(deadline, &mut edges)?;
        for &edge in &edges {
            let link = &mut self.links[edge.token];
            link.has_failed_write |= link.socket.get_tls_mut().handle_readiness(edge).is_err();
            if edge.is_readable || link.has_failed_write {
                self.mark_ready(LinkIndex(edge.token));
            }
        }
        self.edges = edges;
        Ok(())
    }

    /// Queues the link behind the others of its kind, unless it is queued.
    pub fn mark_ready(&mut self, index: LinkIndex) {
        let link = &mut self.links[index.0];
        if !std::mem::replace(&mut link.is_queued, true) {
            match link.remote {
                Remote::Peer(node_id) => self.ready_peers.push_back((index, node_id)),
                Remote::Gateway(gateway_id) => self.ready_gateways.push_back((index, gateway_id)),
            }
        }
    }

    /// Queues the link after its next write.
    pub fn pause_link(&mut self, index: LinkIndex) {
        self.links[index.0].is_paused = true;
    }

    pub fn pop_ready_peer(&mut self) -> Option<(LinkIndex, NodeId)> {
        let (index, node_id) = self.ready_peers.pop_front()?;
        self.links[index.0].is_queued = false;
        Some((index, node_id))
    }

    pub fn pop_ready_gateway(&mut self) -> Option<(LinkIndex, GatewayId)> {
        let (index, gateway_id) = self.ready_gateways.pop_front()?;
        self.links[index.0].is_queued = false;
        Some((index, gateway_id))
    }

    pub fn has_ready_peer(&self) -> bool {
        !self.ready_peers.is_empty()
    }

    pub fn has_ready_gateway(&self) -> bool {
        !self.ready_gateways.is_empty()
    }

    /// Returns the next message, after at most one read, and queues the link if it may have more.
    pub fn read_message(&mut self, index: LinkIndex) -> Result<Option<Bytes>, LinkError> {
        let link = &mut self.links[index.0];
        let mut message = link.socket.next_message()?;
        if message.is_none() {
            if link.has_failed_write && !link.socket.get_tls().is_readable() {
                return Err(LinkError::Closed);
            }
            link.socket.receive(&mut self.buffers)?;
            message = link.socket.next_message()?;
        }
        let has_more = message.is_some() && link.socket.has_buffered_input();
        if has_more || link.socket.get_tls().is_readable() || link.has_failed_write {
            self.mark_ready(index);
        }
        Ok(message.map(Bytes::from))
    }

    pub fn get_queued_bytes(&self, index: LinkIndex) -> usize {
        self.links[index.0].frames.get_queued_bytes()
    }

    /// Returns the link's buffer, for a frame that is to be written by `write_at`.
    pub fn get_frames(&mut self, index: LinkIndex, write_at: Duration) -> &mut FrameBuffer {
        let link = &mut self.links[index.0];
        if link.write_at.is_none() {
            self.unwritten.push(index);
        }
        link.write_at = Some(link.write_at.map_or(write_at, |other| other.min(write_at)));
        &mut link.frames
    }

    /// Writes the links with a full message, and those that are due at `due_at`, if given. Returns the
    /// number of peers among them.
    pub fn write_links(&mut self, due_at: Option<Duration>) -> usize {
        let (mut unwritten, mut peer_count) = (std::mem::take(&mut self.unwritten), 0);
        unwritten.retain(|&index| {
            let link = &mut self.links[index.0];
            if link.write_at > due_at && !link.frames.has_full_message() {
                return true;
            }
            if link
                .socket
                .send(&mut self.buffers, &mut link.frames)
                .is_err()
            {
                (link.has_failed_write, link.frames) = (true, FrameBuffer::default());
            } else if link.frames.get_queued_bytes() > 0 {
                return true;
            }
            link.write_at = None;
            peer_count += usize::from(matches!(link.remote, Remote::Peer(_)));
            if std::mem::take(&mut link.is_paused) || link.has_failed_write {
                self.mark_ready(index);
            }
            false
        });
        self.unwritten = unwritten;
        peer_count
    }

    /// Returns the earliest time by which a frame is to be written. A blocked link waits for its edge.
    pub fn find_write_time(&self) -> Option<Duration> {
        let links = self.unwritten.iter().map(|index| &self.links[index.0]);
        let links = links.filter(|link| link.socket.get_tls().get_unsent_bytes() == 0);
        links.filter_map(|link| link.write_at).min()
    }
}
