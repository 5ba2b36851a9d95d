//! What a device does about a peer that does not answer.
//!
//! While an answer is due, a slow timer probes the peer's mailbox. Cells that are still stored mean
//! that the peer is dormant, and nothing is sent. Otherwise the relay or the peer has lost something,
//! and it is sent again. Reconnecting does not probe.

use std::collections::BTreeMap;

use sorrel_wire::CellId;
use sorrel_wire::mailbox::{CellState, WriteOperation, WriteResponse};

use crate::base::identity::DeviceId;
use crate::base::timers::{Timer, Timers};
use crate::peers::peer_table::PeerTable;
use crate::roster::group::Group;
use crate::transport::context::Context;
use crate::transport::request::Requests;

#[derive(Default)]
pub(crate) struct Probes {
    probes: BTreeMap<DeviceId, Probe>,
}

struct Probe {
    /// The first cell is of a status.
    has_status: bool,
    /// The answer to the probe. If it has an unknown cell, an inspection follows that asks for a token.
    states: Vec<CellState>,
    requests: Requests,
}

/// What a probe has found.
pub(crate) struct ProbeResult {
    pub peer_id: DeviceId,
    /// No status of this device waits to be read, or a record has left the mailbox unacknowledged.
    pub needs_poll: bool,
    pub has_unread_status: bool,
    /// The relay has neither a cell nor its tombstone.
    pub has_unknown_cell: bool,
    /// That is not explained by an ack of the peer, whose tombstone has expired.
    pub has_lost_cells: bool,
    /// The mailbox has an unknown cell and a token, without which the peer has acked nothing.
    pub may_have_acks: bool,
}

impl Probes {
    pub fn discard_probes(&mut self) {
        self.probes.clear();
    }

    pub fn is_probe_due(&self, peer_id: DeviceId, timers: &Timers) -> bool {
        timers.is_expired(Timer::Probe(peer_id)) && !self.probes.contains_key(&peer_id)
    }

    /// Probes a cell of the last unseen status, and cells of unacknowledged records.
    pub fn start_probe(
        &mut self,
        peer_id: DeviceId,
        status_cell: Option<CellId>,
        record_cells: Vec<CellId>,
        group: &Group,
    ) {
        let cell_ids = Vec::from_iter(status_cell.into_iter().chain(record_cells));
        let mut requests = Requests::default();
        if !cell_ids.is_empty() {
            requests.push(
                group.get_address(peer_id),
                WriteOperation::Probe { cell_ids },
            );
        }
        let probe = Probe {
            has_status: status_cell.is_some(),
            states: Vec::new(),
            requests,
        };
        self.probes.insert(peer_id, probe);
    }

    pub fn poll_probes(
        &mut self,
        group: &Group,
        peers: &mut PeerTable,
        context: &mut Context,
    ) -> Vec<ProbeResult> {
        let mut results = Vec::new();
        self.probes.retain(|&peer_id, probe| {
            let may_have_acks = loop {
                let Some(mut responses) = probe.requests.poll(context) else {
                    return true;
                };
                match responses.pop() {
                    None => break false,
                    Some(WriteResponse::Probed(states)) => probe.states = states,
                    Some(WriteResponse::Inspected { has_token, .. }) => break has_token,
                    Some(_) => return false,
                }
                if probe.states.contains(&CellState::Unknown) {
                    let operation = WriteOperation::Inspect {
                        cell_ids: Vec::new(),
                    };
                    probe.requests.push(group.get_address(peer_id), operation);
                }
            };
            let states = &probe.states;
            let (is_first, is_silent) = peers.record_probe(peer_id, &mut context.timers);
            let is_stored = |state: &CellState| *state == CellState::Stored;
            let is_unread = probe.has_status && states.first().is_some_and(is_stored);
            results.push(ProbeResult {
                peer_id,
                needs_poll: !is_unread && (states.is_empty() || !states.iter().all(is_stored)),
                has_unread_status: is_unread,
                has_unknown_cell: states.contains(&CellState::Unknown),
                // A tombstone expires, so a peer that is alive has probably acked an unknown cell.
                has_lost_cells: states.contains(&CellState::Unknown) && (is_silent || is_first),
                may_have_acks,
            });
            false
        });
        results
    }
}
