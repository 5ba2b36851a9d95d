//! Sends heartbeats and reacts to them.

use std::time::Duration;

use sorrel_store::{LogPosition, StoreError};
use sorrel_wire::frame::NodeId;

use super::context::Context;
use crate::message::{Heartbeat, SpaceLevel};

const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// The interval while this node writes. It also saves the positions that peers have reported.
const ACTIVE_INTERVAL: Duration = Duration::from_millis(300);

/// What the last round of heartbeats said.
#[derive(Default)]
pub struct Heartbeats {
    sent_at: Option<Duration>,
    position: LogPosition,
    space_level: SpaceLevel,
}

/// What a heartbeat revealed about this node.
#[derive(PartialEq, Eq)]
pub enum HeartbeatOutcome {
    Nothing,
    NewWitness,
    LostData,
}

impl Heartbeats {
    /// Sends a heartbeat to every neighbor if one is due. A new space level is due at once.
    pub fn send_due_heartbeats(&mut self, context: &mut Context) -> Result<(), StoreError> {
        let position = (context.identity.get_history(context.durable_position)).position;
        let space_level = context.space.get_level();
        let interval = match position == self.position {
            true => IDLE_INTERVAL,
            false => ACTIVE_INTERVAL,
        };
        let is_due = (self.sent_at).is_none_or(|sent_at| context.now >= sent_at + interval);
        if !is_due && space_level == self.space_level {
            return Ok(());
        }
        *self = Self {
            sent_at: Some(context.now),
            position,
            space_level,
        };
        for node_id in context.peers.list_neighbors() {
            if context.send_heartbeat(node_id) {
                context.peers.get_peer(node_id).expect_answer(context.now);
            }
        }
        context.identity.save_observed(&mut context.store)
    }
}

pub fn handle_heartbeat(
    context: &mut Context,
    node_id: NodeId,
    heartbeat: &Heartbeat,
) -> HeartbeatOutcome {
    let registered = context.map.find_node(node_id).map(|node| node.incarnation);
    let is_neighbor = context.peers.is_neighbor(node_id);
    let is_intact = (context.identity).observe_peer(node_id, heartbeat, registered, is_neighbor);
    let version = context.map.get_version();
    let peer = context.peers.get_peer(node_id);
    let needs_answer = !peer.is_heard() || heartbeat.map_version < version;
    peer.record_heartbeat(context.now, is_intact, heartbeat.is_receiving);
    if is_intact && is_neighbor {
        let is_start_confirmed = heartbeat.history.position > LogPosition(0);
        (peer.contact).record_heartbeat(context.now, is_start_confirmed, heartbeat.is_receiving);
    }
    peer.map_version = Some(heartbeat.map_version);
    peer.space_level = heartbeat.space_level;
    peer.shared_cell_count = heartbeat.shared_summary.cell_count;
    if needs_answer {
        context.send_heartbeat(node_id);
    }
    if context.is_contradicted_by(heartbeat) {
        return HeartbeatOutcome::LostData;
    }
    // A newer map may have registered an incarnation that this disk has forgotten.
    if heartbeat.map_version <= version && context.identity.add_checked_peer(node_id) {
        return HeartbeatOutcome::NewWitness;
    }
    HeartbeatOutcome::Nothing
}
