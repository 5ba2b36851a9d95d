//! The open links of one kind: which of them have input, and when their output is written.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;
use sorrel_net::event_loop::{EventLoop, Readiness};
use sorrel_net::link::{FrameBuffer, LinkError, LinkSocket};
use sorrel_net::tls::TlsBuffers;
use sorrel_relay::{GatewayId, Input, WINDOW_SIZE};
use sorrel_wire::codec::DecodeError;

use super::codecs::LinkCodec;

/// A window takes no further message after this many bytes, so that it stays in the CPU's cache.
const WINDOW_BYTES: usize = 64 << 10;

/// A link is read for this many windows before the next one. With one message per turn, a busy link
/// would starve beside many light ones.
const WINDOWS_PER_TURN: usize = 4;

/// A link closes once more waits to be written. Only one whose other end hardly reads gets there.
const MAX_QUEUED_BYTES: usize = 128 << 20;

/// Names a link, and is its token in an event loop. It is never reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct LinkId(pub usize);

pub enum LinkCommand<C: LinkCodec> {
    Open(LinkId, Box<(LinkSocket, C)>),
    /// Discards its unwritten frames and its unread input.
    Close(LinkId),
    /// Queues the output for the next write, unless the link has closed.
    Send(LinkId, C::Output),
    /// Makes the next write include the link, even if that is not due.
    Flush(LinkId),
}

/// Describes a few consecutive inputs of one link.
pub struct Window<C: LinkCodec> {
    pub link_id: LinkId,
    pub remote: C::Remote,
    pub input_count: usize,
    pub byte_count: usize,
    /// The link has ended after these inputs.
    pub is_last: bool,
}

pub struct LinkTable<C> {
    buffers: TlsBuffers,
    links: HashMap<LinkId, Link<C>>,
    /// The links that may have input, in the order in which they are served.
    ready: VecDeque<LinkId>,
    /// The windows that the first of them has had in its turn.
    turn_window_count: usize,
    /// The links with `frames`.
    unwritten: Vec<LinkId>,
}

struct Link<C> {
    socket: LinkSocket,
    codec: C,
    /// The rest of the message that is being decoded.
    unread: Bytes,
    frames: FrameBuffer,
    is_unwritten: bool,
    /// `frames` wait only for room in the socket.
    is_due: bool,
    is_ready: bool,
    /// It is read again once `frames` have been written.
    is_paused: bool,
    /// It takes no further output, never pauses, and closes once its input is used up.
    has_failed: bool,
}

#[derive(Debug, thiserror::Error)]
enum ReadError {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl LinkId {
    pub fn from_gateway(gateway_id: GatewayId) -> Self {
        Self(gateway_id.0 as usize * 2)
    }

    /// `link_number` counts the peer links of this process.
    pub fn from_peer(link_number: usize) -> Self {
        Self(link_number * 2 + 1)
    }

    pub fn is_peer(self) -> bool {
        self.0 % 2 == 1
    }
}

impl<C> Default for LinkTable<C> {
    fn default() -> Self {
        Self {
            buffers: TlsBuffers::default(),
            links: HashMap::default(),
            ready: VecDeque::new(),
            turn_window_count: 0,
            unwritten: Vec::new(),
        }
    }
}

impl<C: LinkCodec> LinkTable<C> {
    #[inline]
    pub fn apply_command(&mut self, event_loop: &EventLoop, command: LinkCommand<C>) {
        match command {
            LinkCommand::Open(link_id, parts) => self.add_link(event_loop, link_id, *parts),
            LinkCommand::Close(link_id) => self.close_link(link_id),
            LinkCommand::Flush(link_id) => {
                if let Some(link) = self.links.get_mut(&link_id) {
                    link.is_due = link.is_unwritten;
                }
            }
            LinkCommand::Send(link_id, output) => {
                if let Some(link) = (self.links.get_mut(&link_id)).filter(|link| !link.has_failed) {
                    link.mark_unwritten(link_id, &mut self.unwritten);
                    if link.codec.encode_output(output, &mut link.frames) {
                        link.mark_ready(link_id, &mut self.ready);
                    }
                    if link.frames.get_queued_bytes() > MAX_QUEUED_BYTES {
                        tracing::warn!(is_peer = link_id.is_peer(), "closing an unread link");
                        link.mark_failed(link_id, &mut self.ready);
                    }
                }
            }
        }
    }

    /// The first edge of each socket then has its current state, so a move between loops loses none.
    pub fn register_sockets(&mut self, event_loop: &EventLoop) {
        for (link_id, link) in &mut self.links {
            link.register_socket(*link_id, event_loop, &mut self.ready);
        }
    }

    pub fn deregister_sockets(&self, event_loop: &EventLoop) {
        for link in self.links.values() {
            // It fails only for a socket whose registration has failed.
            let _ = event_loop.deregister(link.socket.get_tls());
        }
    }

    pub fn handle_edge(&mut self, edge: Readiness) {
        if let Some(link) = self.links.get_mut(&LinkId(edge.token)) {
            if link.socket.get_tls_mut().handle_readiness(edge).is_err() {
                link.mark_failed(LinkId(edge.token), &mut self.ready);
            } else if edge.is_readable {
                link.mark_ready(LinkId(edge.token), &mut self.ready);
            }
        }
    }

    pub fn has_ready_link(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Appends about [`WINDOW_SIZE`] inputs or fewer of the next ready link.
    pub fn read_window(&mut self, inputs: &mut Vec<Input>) -> Option<Window<C>> {
        let (link_id, old_count) = (*self.ready.front()?, inputs.len());
        let link = self.links.get_mut(&link_id).expect("a ready link is open");
        link.is_paused = !link.has_failed && link.frames.get_queued_bytes() >= C::PAUSE_BYTES;
        let result = match link.is_paused {
            true => Ok(0),
            false => link.read_frames(&mut self.buffers, inputs),
        };
        if link.frames.get_queued_bytes() > 0 && !link.is_unwritten {
            // The node knows nothing of these answers, so none of its ticks need follow.
            link.mark_unwritten(link_id, &mut self.unwritten);
            link.is_due = true;
        }
        let window = Window {
            link_id,
            remote: link.codec.get_remote(),
            input_count: inputs.len() - old_count,
            byte_count: *result.as_ref().unwrap_or(&0),
            is_last: result.is_err(),
        };
        self.turn_window_count += 1;
        if let Err(error) = result {
            if let ReadError::Decode(error) = error {
                tracing::warn!(is_peer = link_id.is_peer(), %error, "closing a link");
            }
            self.close_link(link_id);
        } else if link.is_paused || !link.may_have_input() {
            (link.is_ready, self.turn_window_count) = (false, 0);
            self.ready.pop_front();
        } else if self.turn_window_count >= WINDOWS_PER_TURN {
            self.turn_window_count = 0;
            self.ready.rotate_left(1);
        }
        Some(window)
    }

    /// Writes all links if `is_due`, and otherwise those with a full message and those that were blocked.
    /// Returns their number.
    pub fn write_links(&mut self, is_due: bool) -> usize {
        let old_count = self.unwritten.len();
        self.unwritten.retain(|link_id| {
            let link = (self.links.get_mut(link_id)).expect("an unwritten link is open");
            link.is_due |= is_due;
            if !link.is_due && !link.frames.has_full_message() {
                return true;
            }
            if (link.socket.send(&mut self.buffers, &mut link.frames)).is_err() {
                link.mark_failed(*link_id, &mut self.ready);
            } else if link.frames.get_queued_bytes() > 0 {
                return true;
            }
            (link.is_unwritten, link.is_due) = (false, false);
            if std::mem::take(&mut link.is_paused) {
                link.mark_ready(*link_id, &mut self.ready);
            }
            false
        });
        old_count - self.unwritten.len()
    }

    fn add_link(&mut self, event_loop: &EventLoop, link_id: LinkId, parts: (LinkSocket, C)) {
        let mut link = Link {
            socket: parts.0,
            codec: parts.1,
            unread: Bytes::new(),
            frames: FrameBuffer::default(),
            is_unwritten: false,
            is_due: false,
            is_ready: false,
            is_paused: false,
            has_failed: false,
        };
        link.register_socket(link_id, event_loop, &mut self.ready);
        link.mark_ready(link_id, &mut self.ready);
        self.links.insert(link_id, link);
    }

    fn close_link(&mut self, link_id: LinkId) {
        self.links.remove(&link_id);
        self.ready.retain(|other| *other != link_id);
        self.unwritten.retain(|other| *other != link_id);
    }
}

impl<C: LinkCodec> Link<C> {
    fn register_socket(
        &mut self,
        id: LinkId,
        event_loop: &EventLoop,
        ready: &mut VecDeque<LinkId>,
    ) {
        if event_loop.register(self.socket.get_tls(), id.0).is_err() {
            self.mark_failed(id, ready);
        }
    }

    /// No further edge may follow a failure, so the link must not wait for one.
    fn mark_failed(&mut self, link_id: LinkId, ready: &mut VecDeque<LinkId>) {
        (self.has_failed, self.is_paused) = (true, false);
        self.frames = FrameBuffer::default();
        self.mark_ready(link_id, ready);
    }

    fn mark_ready(&mut self, link_id: LinkId, ready: &mut VecDeque<LinkId>) {
        if !std::mem::replace(&mut self.is_ready, true) {
            ready.push_back(link_id);
        }
    }

    fn mark_unwritten(&mut self, link_id: LinkId, unwritten: &mut Vec<LinkId>) {
        if !std::mem::replace(&mut self.is_unwritten, true) {
            unwritten.push(link_id);
        }
    }

    fn may_have_input(&self) -> bool {
        !self.unread.is_empty()
            || self.socket.has_complete_message()
            || self.socket.get_tls().is_readable()
            || self.has_failed
    }

    /// Decodes one window, after at most one read. Returns its bytes.
    fn read_frames(
        &mut self,
        buffers: &mut TlsBuffers,
        inputs: &mut Vec<Input>,
    ) -> Result<usize, ReadError> {
        if self.unread.is_empty() && !self.socket.has_complete_message() {
            if self.has_failed && !self.socket.get_tls().is_readable() {
                return Err(LinkError::Closed.into());
            }
            self.socket.receive(buffers)?;
        }
        let (mut frame_count, mut byte_count) = (0, 0);
        while frame_count < WINDOW_SIZE && byte_count < WINDOW_BYTES {
            if self.unread.is_empty() {
                let Some(message) = self.socket.next_message()? else {
                    break;
                };
                self.unread = message.freeze();
            }
            let (old_bytes, max_count) = (self.unread.len(), WINDOW_SIZE - frame_count);
            frame_count += (self.codec).decode_frames(&mut self.unread, max_count, inputs)?;
            byte_count += old_bytes - self.unread.len();
        }
        self.codec.finish_window(inputs, &mut self.frames);
        Ok(byte_count)
    }
}
