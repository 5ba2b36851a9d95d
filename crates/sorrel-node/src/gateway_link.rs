//! One link from a gateway: opens its requests, and seals the node's answers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sorrel_net::link::LinkError;
use sorrel_wire::codec::DecodeError;
use sorrel_wire::frame::{GatewayLinkFrame, take_shared_frames};
use tokio::sync::oneshot;

use super::links::{LinkIndex, Links};
use sorrel_relay::{
    ChannelCache, GatewayEvent, GatewayRequest, GatewaySession, SessionOutput, WINDOW_SIZE,
};

/// While the send queue is full, no requests are read. The node's limits on pending writes and
/// queued pushes bound what is added to it meanwhile.
const SEND_QUEUE_BYTES: usize = 1 << 20;

pub struct GatewayLink {
    pub index: LinkIndex,
    session: GatewaySession,
    output: SessionOutput,
    /// The rest of the message that is being opened.
    unread: Bytes,
    frames: Vec<GatewayLinkFrame>,
    /// Dropping it ends the task that waits for the gateway's revocation.
    _close_signal: oneshot::Sender<()>,
}

/// Why the link must be closed.
#[derive(Debug, thiserror::Error)]
pub enum LinkEnd {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl GatewayLink {
    pub fn new(
        index: LinkIndex,
        cache: Arc<ChannelCache>,
        close_signal: oneshot::Sender<()>,
    ) -> Self {
        Self {
            index,
            session: GatewaySession::new(cache, rand::random()),
            output: SessionOutput::default(),
            unread: Bytes::new(),
            frames: Vec::new(),
            _close_signal: close_signal,
        }
    }

    /// Opens one window of frames, and queues the link again if it has more.
    pub fn read_requests(
        &mut self,
        links: &mut Links,
        now: Duration,
        consume: impl FnMut(GatewayRequest),
    ) -> Result<(), LinkEnd> {
        // The node hears of no progress of its pushes then, so it stops pushing.
        if links.get_queued_bytes(self.index) >= SEND_QUEUE_BYTES {
            links.pause_link(self.index);
            return Ok(());
        }
        if self.unread.is_empty() {
            self.unread = links.read_message(self.index)?.unwrap_or_default();
        } else {
            // The socket may have further input after the rest.
            links.mark_ready(self.index);
        }
        take_shared_frames(&mut self.unread, WINDOW_SIZE, |frame| {
            self.frames.push(frame)
        })?;
        self.session
            .handle_frames(&mut self.frames, &mut self.output);
        self.queue_frames(links, now);
        self.output.requests.drain(..).for_each(consume);
        if !self.unread.is_empty() {
            links.mark_ready(self.index);
        }
        Ok(())
    }

    /// Seals `event` even while the gateway does not read, because its cells keep the buffers of peer
    /// links allocated.
    pub fn send_event(&mut self, links: &mut Links, now: Duration, event: GatewayEvent) {
        let frames = links.get_frames(self.index, now);
        self.session.handle_event(event, &mut self.output, frames);
        if !self.output.requests.is_empty() {
            links.mark_ready(self.index);
        }
    }

    fn queue_frames(&mut self, links: &mut Links, write_at: Duration) {
        for frame in self.output.frames.drain(..) {
            let result = links.get_frames(self.index, write_at).push_frame(&frame);
            result.expect("an answer fits into a device's message");
        }
    }
}
