//! Sends heartbeats and reacts to them.

use std::time::Duration;

use sorrel_store::{LogPosition, StoreError};
use sorrel_wire::frame::NodeId;

use super::context::Context;
use super::context::generations::Answer;
use crate::message::{Heartbeat, ProcessTag, SpaceLevel};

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
    /// It may advance the generation, or make the sender a partner.
    Progress,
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
) -> Result<HeartbeatOutcome, StoreError> {
    let registered = context.map.find_node(node_id).map(|node| node.incarnation);
    let is_intact = registered == Some(heartbeat.history.incarnation)
        && !context.identity.is_peer_rolled_back(node_id, heartbeat);
    // What is known of a disk that is not intact stays, as the evidence against it.
    if is_intact {
        record_peer_state(context, node_id, heartbeat)?;
    }
    let tag = ProcessTag::from_boot_id(heartbeat.history.boot_id);
    if std::mem::replace(&mut context.peers.get_peer(node_id).process_tag, tag) != tag
        && context.peers.is_neighbor(node_id)
    {
        context.update_partner_sets();
    }
    let (version, was_live) = (context.map.get_version(), context.peers.is_live(node_id));
    let peer = context.peers.get_peer(node_id);
    let needs_answer = heartbeat.is_request || !peer.is_heard() || heartbeat.map_version < version;
    peer.record_heartbeat(context.now, is_intact, heartbeat.is_receiving);
    peer.map_version = Some(heartbeat.map_version);
    peer.shared_cell_count = heartbeat.shared_summary.cell_count;
    peer.abstained_shards
        .clone_from(&heartbeat.abstained_shards);
    context
        .peers
        .set_space_level(node_id, heartbeat.space_level);
    if needs_answer {
        context.send_heartbeat(node_id);
    }
    if (heartbeat.observed_history).is_some_and(|observed| context.is_contradicted_by(observed)) {
        return Ok(HeartbeatOutcome::LostData);
    }
    // A newer map may have an incarnation, holders or witnesses that this disk has forgotten.
    let entry = heartbeat.witnessed_generation;
    if heartbeat.map_version <= version && entry.is_none_or(|entry| entry.map_version <= version) {
        let answer = Answer {
            entry,
            is_intact,
            boot_id: heartbeat.history.boot_id,
        };
        context.generations.record_answer(node_id, answer);
    }
    let has_progress =
        context.generations.is_waiting() || (context.peers.is_live(node_id) && !was_live);
    Ok(match has_progress {
        true => HeartbeatOutcome::Progress,
        false => HeartbeatOutcome::Nothing,
    })
}

/// Remembers the position and the generation of a neighbor, or of a node that uses this one as a witness.
fn record_peer_state(
    context: &mut Context,
    node_id: NodeId,
    heartbeat: &Heartbeat,
) -> Result<(), StoreError> {
    if !heartbeat.is_request
        && !context.peers.is_neighbor(node_id)
        && !context.generations.get_witnesses().contains(&node_id)
    {
        return Ok(());
    }
    context.identity.record_history(node_id, heartbeat.history);
    if let Some(generation) = heartbeat.generation
        // The map then precedes the entry in the log.
        && generation.map_version <= context.map.get_version()
        && (context.witness_entries).raise_entry(&mut context.store, node_id, generation)?
    {
        context.identity.save_observed(&mut context.store)?;
        context.store.request_sync();
    }
    Ok(())
}
