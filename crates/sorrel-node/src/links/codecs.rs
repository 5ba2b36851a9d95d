//! What the bytes of each kind of link mean.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use sorrel_net::link::FrameBuffer;
use sorrel_relay::message::PeerMessage;
use sorrel_relay::{ChannelCache, GatewayEvent, GatewayId, GatewaySession, Input, SessionOutput};
use sorrel_wire::codec::DecodeError;
use sorrel_wire::frame::{GatewayLinkFrame, NodeId, take_shared_frames};

/// Messages for a peer that reads too slowly are dropped beyond this. Anti-entropy repairs it.
const PEER_QUEUE_BYTES: usize = 16 << 20;

/// While a gateway's send queue is this long, its requests are not read. The node then hears of no
/// progress of its pushes, and its limit on pending writes bounds what else is added.
const GATEWAY_QUEUE_BYTES: usize = 1 << 20;

/// The state of one link, apart from its socket.
pub trait LinkCodec: Send + 'static {
    /// Names the other end.
    type Remote: Copy + Send;
    type Output: Send;

    /// The link is not read while this many bytes wait to be written.
    const PAUSE_BYTES: usize;

    fn get_remote(&self) -> Self::Remote;

    /// Takes at most `max_count` frames from `message`, and returns their number.
    fn decode_frames(
        &mut self,
        message: &mut Bytes,
        max_count: usize,
        inputs: &mut Vec<Input>,
    ) -> Result<usize, DecodeError>;

    /// Appends the inputs that were held back. Frames that it rejects are answered in `frames`.
    fn finish_window(&mut self, _inputs: &mut Vec<Input>, _frames: &mut FrameBuffer) {}

    /// Returns whether [`Self::finish_window`] has an input because of it.
    fn encode_output(&mut self, output: Self::Output, frames: &mut FrameBuffer) -> bool;
}

pub struct PeerCodec {
    pub node_id: NodeId,
    /// The messages that all peer links have dropped.
    pub dropped_count: Arc<AtomicU64>,
}

/// Opens a gateway's requests, and seals the node's answers.
pub struct GatewayCodec {
    gateway_id: GatewayId,
    session: GatewaySession,
    output: SessionOutput,
    unopened_frames: Vec<GatewayLinkFrame>,
}

impl LinkCodec for PeerCodec {
    type Remote = NodeId;
    type Output = PeerMessage;

    const PAUSE_BYTES: usize = usize::MAX;

    fn get_remote(&self) -> NodeId {
        self.node_id
    }

    fn decode_frames(
        &mut self,
        message: &mut Bytes,
        max_count: usize,
        inputs: &mut Vec<Input>,
    ) -> Result<usize, DecodeError> {
        let old_count = inputs.len();
        take_shared_frames(message, max_count, |frame| {
            inputs.push(Input::Peer(self.node_id, frame))
        })?;
        Ok(inputs.len() - old_count)
    }

    /// The protocol tolerates the loss of `message`.
    fn encode_output(&mut self, message: PeerMessage, frames: &mut FrameBuffer) -> bool {
        if frames.get_queued_bytes() >= PEER_QUEUE_BYTES || frames.push_frame(&message).is_err() {
            self.dropped_count.fetch_add(1, Ordering::Relaxed);
        }
        false
    }
}

impl GatewayCodec {
    pub fn new(gateway_id: GatewayId, cache: Arc<ChannelCache>) -> Self {
        Self {
            gateway_id,
            session: GatewaySession::new(cache, rand::random()),
            output: SessionOutput::default(),
            unopened_frames: Vec::new(),
        }
    }
}

impl LinkCodec for GatewayCodec {
    type Remote = GatewayId;
    type Output = GatewayEvent;

    const PAUSE_BYTES: usize = GATEWAY_QUEUE_BYTES;

    fn get_remote(&self) -> GatewayId {
        self.gateway_id
    }

    fn decode_frames(
        &mut self,
        message: &mut Bytes,
        max_count: usize,
        _inputs: &mut Vec<Input>,
    ) -> Result<usize, DecodeError> {
        let old_count = self.unopened_frames.len();
        take_shared_frames(message, max_count, |frame| self.unopened_frames.push(frame))?;
        Ok(self.unopened_frames.len() - old_count)
    }

    fn finish_window(&mut self, inputs: &mut Vec<Input>, frames: &mut FrameBuffer) {
        (self.session).handle_frames(&mut self.unopened_frames, &mut self.output);
        for frame in self.output.frames.drain(..) {
            (frames.push_frame(&frame)).expect("an answer fits into a device's message");
        }
        let requests = self.output.requests.drain(..);
        inputs.extend(requests.map(|request| Input::Gateway(self.gateway_id, request)));
    }

    /// Seals `event` even while the gateway does not read, because its cells keep the buffers of peer
    /// links allocated.
    fn encode_output(&mut self, event: GatewayEvent, frames: &mut FrameBuffer) -> bool {
        self.session.handle_event(event, &mut self.output, frames);
        !self.output.requests.is_empty()
    }
}
