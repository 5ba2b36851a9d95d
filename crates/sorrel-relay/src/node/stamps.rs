//! Lets gateways expose a rollback that no peer and no file remembers.
//!
//! A node sends its [`PositionStamp`] with each pong. A gateway keeps the last one of every node, and
//! begins each new link with them. The receiver passes each to the node that it describes, ahead of its own
//! requests. So a rolled-back node stops voting before it answers for any request of that gateway, and
//! nodes that were rolled back together cannot rejoin from each other without recording a loss.

use std::collections::BTreeMap;

use sorrel_wire::frame::NodeId;

use super::context::Context;
use super::interface::{GatewayEvent, GatewayId};
use crate::message::{PeerMessage, PositionStamp};

/// The stamps of the peers to which no link is open.
#[derive(Default)]
pub struct PendingStamps(BTreeMap<NodeId, PositionStamp>);

impl PendingStamps {
    /// Passes a stamp from a gateway to the node that it describes, which may be this one.
    pub fn forward_stamp(&mut self, context: &mut Context, stamp: PositionStamp) {
        let message = PeerMessage::Stamp(Box::new(stamp));
        if !context.send_message(stamp.node_id, message) {
            self.0.insert(stamp.node_id, stamp);
        }
    }

    pub fn handle_connection(&mut self, context: &mut Context, node_id: NodeId) {
        if let Some(stamp) = self.0.remove(&node_id) {
            self.forward_stamp(context, stamp);
        }
    }
}

/// A position of 0 is unpublished, and must not replace the evidence that the gateway has.
pub fn send_stamp(context: &mut Context, gateway_id: GatewayId) {
    let stamp = PositionStamp {
        node_id: context.get_node_id(),
        map_history: context.map.find_history(),
        map_version: context.map.get_version(),
        loss_number: context.get_loss_number(),
        disk_history: context.identity.get_history(context.durable_position),
    };
    if stamp.disk_history.position.0 > 0 {
        context.send_event(gateway_id, GatewayEvent::Stamp(Box::new(stamp)));
    }
}

/// Returns whether `stamp` proves that this node's disk has lost durable writes. If all disks are empty,
/// the new cluster registers no incarnations, and its formation records the loss.
pub fn is_contradicted_by(context: &Context, stamp: &PositionStamp) -> bool {
    // A disk that is not new has the map that registered it, which is later than any of an earlier disk.
    // A restore of all nodes uses versions again, but its loss number then exceeds the stamp's.
    let is_of_later_disk = stamp.disk_history.incarnation != context.identity.get_incarnation()
        && stamp.map_version > context.map.get_version()
        && stamp.loss_number >= context.get_loss_number();
    stamp.node_id == context.get_node_id()
        && stamp.map_history == context.map.find_history()
        && !context.generations.is_disk_new()
        && (is_of_later_disk || context.is_contradicted_by(stamp.disk_history))
}
