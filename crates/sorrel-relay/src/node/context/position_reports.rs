//! Tells other nodes this node's log position before its votes leave.
//!
//! Heartbeats alone would hide a rollback past the votes since the last one. A report is not answered
//! and is saved only with the next heartbeat, so it delays no write.

use std::collections::BTreeMap;

use sorrel_store::{LogPosition, ShardId};
use sorrel_wire::frame::NodeId;

use super::Context;
use crate::message::{PeerMessage, WitnessRequest};

#[derive(Default)]
pub struct PositionReports {
    /// Per recipient, the position of the last vote that it has not been told of.
    pending: BTreeMap<NodeId, LogPosition>,
    /// The position of the last such vote that all neighbors must be told of.
    pending_for_all: Option<LogPosition>,
    sent: BTreeMap<NodeId, LogPosition>,
}

impl Context {
    /// Sends a vote in `shard` once everything applied is durable, after a report to the other
    /// replicas. While one of them is not live, every neighbor gets the report instead.
    pub fn send_durable_vote(&mut self, shard: ShardId, node_id: NodeId, vote: PeerMessage) {
        let (own_id, position) = (self.get_node_id(), self.store.get_applied_position());
        let reports = &mut self.position_reports;
        for replica_id in &self.map.get_shard(shard).replicas {
            if self.peers.is_live(*replica_id) {
                reports.pending.insert(*replica_id, position);
            } else if *replica_id != own_id {
                reports.pending_for_all = Some(position);
            }
        }
        if position <= self.durable_position {
            self.send_position_reports();
        }
        self.send_when_durable(position, node_id, vote);
    }

    /// Call it after `durable_position` has advanced, and before the deferred answers are sent.
    pub fn send_position_reports(&mut self) {
        let (durable_position, reports) = (self.durable_position, &mut self.position_reports);
        let node_ids = match reports.pending_for_all {
            Some(_) => self.peers.list_neighbors(),
            None => reports.pending.keys().copied().collect(),
        };
        (reports.pending).retain(|_, position| *position > durable_position);
        (reports.pending_for_all).take_if(|position| *position <= durable_position);
        let history = self.identity.get_history(durable_position);
        for node_id in node_ids {
            if self.peers.is_live(node_id)
                && self.position_reports.sent.insert(node_id, history.position)
                    < Some(history.position)
            {
                let starts = Vec::new();
                let report = WitnessRequest { history, starts };
                self.send_message(node_id, PeerMessage::WitnessRequest(report.into()));
            }
        }
    }
}
