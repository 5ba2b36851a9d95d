//! The unwritten output that a confirmation waits for. Pushes, removals and repair wait for the tick's write.

use sorrel_relay::message::PeerMessage;
use sorrel_relay::{Action, GatewayEvent, GatewayId};

/// Bounds the packets of a round. A gateway's aperture leaves a coordinator with about four links.
const MAX_GATEWAY_COUNT: usize = 8;

#[derive(Default)]
pub struct AwaitedOutput {
    /// A request or a vote is queued for a peer.
    pub has_peer_message: bool,
    /// The links with an answer to a write. Any further ones wait for the tick's write.
    pub gateway_ids: Vec<GatewayId>,
}

impl AwaitedOutput {
    #[inline]
    pub fn record_action(&mut self, action: &Action) {
        match action {
            Action::Send(_, PeerMessage::Write { .. } | PeerMessage::Vote { .. }) => {
                self.has_peer_message = true
            }
            Action::Gateway(gateway_id, GatewayEvent::Response(..))
                if self.gateway_ids.len() < MAX_GATEWAY_COUNT
                    && !self.gateway_ids.contains(gateway_id) =>
            {
                self.gateway_ids.push(*gateway_id)
            }
            _ => {}
        }
    }
}
