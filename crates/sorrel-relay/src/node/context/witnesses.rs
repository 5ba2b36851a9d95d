//! The witnesses of a node's starts, which expose a rollback to the disk of an earlier start.
//!
//! A disk names a set of witnesses. A process votes only after more than half of them have durably
//! recorded its start, so of two starts from one snapshot, the second meets a witness of the first.
//! The set follows the live neighbors, so a peer that was already down is not needed, but it keeps a
//! minimum size. Half of the old set records each change, so a snapshot from before the change is
//! exposed too.
//!
//! Exactly half are enough if one of them [knows every start](super::contact) of the node.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_store::{LogPosition, Store, StoreError};
use sorrel_wire::frame::NodeId;

use super::Context;
use super::contact::MAX_CONTACT_GAP;
use super::identity::{WITNESS_TIMEOUT, is_rollback};
use crate::map::NodeState;
use crate::message::{DiskHistory, PeerMessage, ProcessStart, WitnessRequest};
use crate::node::metadata::{load_value, save_value};

const RECORD_KEY: &str = "relay/witnesses";

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Beyond this, the second oldest is forgotten. That can only cause a needless rejoin.
const MAX_START_COUNT: usize = 64;

pub struct Witnesses {
    record: Record,
    /// While a start or a change is unconfirmed, the log position of `record`.
    pending_position: Option<LogPosition>,
    /// The nodes that have durably recorded `pending_position`.
    receipts: BTreeSet<NodeId>,
    /// One of them knows every start of this node.
    has_informed_receipt: bool,
    next_request_at: Duration,
}

#[derive(Default, Serialize, Deserialize)]
pub(in crate::node) struct Record {
    /// The starts since the last confirmed one. Their writes must not hide a rollback.
    unconfirmed_starts: Vec<ProcessStart>,
    /// While none of them is in the map, all neighbors stand in.
    members: BTreeSet<NodeId>,
    /// The set that is replacing `members`. A start from this state needs both.
    next_members: Option<BTreeSet<NodeId>>,
}

impl Witnesses {
    /// Adds `start` to the stored record.
    pub fn load(store: &mut dyn Store, start: ProcessStart) -> Result<Self, StoreError> {
        let mut record: Record = load_value(store, RECORD_KEY)?.unwrap_or_default();
        if record.unconfirmed_starts.len() >= MAX_START_COUNT {
            record.unconfirmed_starts.remove(1);
        }
        record.unconfirmed_starts.push(start);
        Ok(Self {
            pending_position: Some(save_value(store, RECORD_KEY, &record)?),
            record,
            receipts: BTreeSet::new(),
            has_informed_receipt: false,
            next_request_at: Duration::ZERO,
        })
    }

    pub fn is_start_confirmed(&self) -> bool {
        self.record.unconfirmed_starts.is_empty()
    }

    pub fn list_unconfirmed_starts(&self) -> &[ProcessStart] {
        &self.record.unconfirmed_starts
    }

    pub fn handle_new_link(&mut self) {
        self.next_request_at = Duration::ZERO;
    }
}

impl Context {
    pub fn count_witnesses(&self) -> usize {
        self.list_witnesses().len()
    }

    /// Returns the witnesses whose receipt for this start is missing, while too many are.
    pub fn list_awaited_witnesses(&self) -> Vec<NodeId> {
        match self.witnesses.is_start_confirmed() {
            true => Vec::new(),
            false => self.list_missing_receipts(),
        }
    }

    /// Asks for the missing receipts, once the record is durable.
    pub fn send_witness_requests(&mut self) {
        let history = self.identity.get_history(self.durable_position);
        let witnesses = &mut self.witnesses;
        if self.now < witnesses.next_request_at
            || (witnesses.pending_position).is_none_or(|position| history.position < position)
        {
            return;
        }
        witnesses.next_request_at = self.now + RETRY_INTERVAL;
        let request = WitnessRequest {
            history,
            starts: self.list_starts().to_vec(),
        };
        for node_id in self.list_missing_receipts() {
            self.send_message(node_id, PeerMessage::WitnessRequest(request.clone().into()));
        }
    }

    /// Answers with a receipt once the history is durable here, or else with a heartbeat, which has
    /// the evidence against it.
    pub fn handle_witness_request(
        &mut self,
        node_id: NodeId,
        request: &WitnessRequest,
    ) -> Result<(), StoreError> {
        let history = request.history;
        let registered = self.map.find_node(node_id).map(|node| node.incarnation);
        let observed = self.identity.find_observed_history(node_id);
        if registered != Some(history.incarnation)
            || observed.is_some_and(|seen| is_rollback(seen, history.incarnation, &request.starts))
        {
            self.send_heartbeat(node_id);
        } else if !self.is_deferred_queue_full() {
            self.identity.record_history(node_id, history);
            self.identity.save_observed(&mut self.store)?;
            let position = self.store.get_applied_position();
            let knows_every_start = self
                .peers
                .get_peer(node_id)
                .contact
                .knows_every_start(self.now);
            self.send_when_durable(
                position,
                node_id,
                PeerMessage::WitnessReceipt {
                    history,
                    knows_every_start,
                },
            );
        }
        Ok(())
    }

    pub fn handle_witness_receipt(
        &mut self,
        node_id: NodeId,
        history: DiskHistory,
        knows_every_start: bool,
    ) -> Result<(), StoreError> {
        let current = self.identity.get_history(history.position);
        let pending_position = self.witnesses.pending_position;
        if history == current && pending_position.is_some_and(|pending| pending <= history.position)
        {
            self.witnesses.receipts.insert(node_id);
            self.witnesses.has_informed_receipt |= knows_every_start;
        }
        self.verify_shards()
    }

    /// Ends the pending start or change if it has enough receipts.
    pub fn confirm_witness_record(&mut self) -> Result<(), StoreError> {
        let Witnesses {
            record, receipts, ..
        } = &self.witnesses;
        let has_majority = |members, is_half_enough| {
            let members = self.resolve_members(members);
            let doubled_count = 2 * members.intersection(receipts).count();
            doubled_count + usize::from(is_half_enough) > members.len() || members.is_empty()
        };
        let is_start = !self.witnesses.is_start_confirmed();
        if is_start {
            let is_half_enough = self.can_start_with_half();
            let mut sets = std::iter::once(&record.members).chain(&record.next_members);
            if !sets.all(|members| has_majority(members, is_half_enough)) {
                return Ok(());
            }
        } else if record.next_members.is_none() || !has_majority(&record.members, true) {
            return Ok(());
        }
        let record = &mut self.witnesses.record;
        record.unconfirmed_starts.clear();
        if let Some(members) = record.next_members.take() {
            record.members = members;
        }
        self.save_witness_record()?;
        if is_start {
            for node_id in self.peers.list_neighbors() {
                self.send_heartbeat(node_id);
            }
        }
        Ok(())
    }

    /// No missing witness may go on believing that it knows every start. So each must have stopped, or
    /// have had a gap in its contact while this process listened.
    fn can_start_with_half(&self) -> bool {
        self.witnesses.has_informed_receipt
            && (self.now >= self.identity.get_start_time() + 2 * MAX_CONTACT_GAP
                || (self.list_missing_receipts().iter()).all(|id| self.peers.has_refused(*id)))
    }

    /// Starts a change if the witnesses are not the live neighbors, and as many silent ones as the
    /// minimum size needs.
    pub fn select_witnesses(&mut self) -> Result<(), StoreError> {
        let neighbors = self.peers.list_neighbors().into_iter();
        let (live, mut silent): (Vec<_>, _) =
            (neighbors.filter(|id| self.can_return(*id))).partition(|id| self.peers.is_live(*id));
        let is_connecting = self.now < self.identity.get_start_time() + WITNESS_TIMEOUT
            && silent.iter().any(|node_id| !self.peers.is_down(*node_id));
        if !self.witnesses.is_start_confirmed() || is_connecting || live.is_empty() {
            return Ok(());
        }
        let record = &self.witnesses.record;
        let current = record.next_members.as_ref().unwrap_or(&record.members);
        let size = compute_min_size(live.len() + silent.len()).max(live.len());
        silent.sort_by_key(|node_id| !current.contains(node_id));
        let selected: BTreeSet<_> = live.into_iter().chain(silent).take(size).collect();
        if selected == *current {
            return Ok(());
        }
        self.witnesses.record.next_members = (selected != record.members).then_some(selected);
        self.save_witness_record()
    }

    /// For a new incarnation, of which no node has recorded anything. It joins before it votes.
    pub fn reset_witnesses(&mut self) -> Result<(), StoreError> {
        self.witnesses.record = Record::default();
        self.save_witness_record()
    }

    fn save_witness_record(&mut self) -> Result<(), StoreError> {
        let witnesses = &mut self.witnesses;
        let position = save_value(&mut self.store, RECORD_KEY, &witnesses.record)?;
        witnesses.pending_position = witnesses.record.next_members.as_ref().map(|_| position);
        witnesses.receipts.clear();
        witnesses.next_request_at = self.now;
        self.identity.record_write(position);
        self.store.request_sync();
        Ok(())
    }

    fn list_witnesses(&self) -> BTreeSet<NodeId> {
        let record = &self.witnesses.record;
        let sets = std::iter::once(&record.members).chain(&record.next_members);
        sets.flat_map(|set| self.resolve_members(set)).collect()
    }

    fn list_missing_receipts(&self) -> Vec<NodeId> {
        Vec::from_iter(&self.list_witnesses() - &self.witnesses.receipts)
    }

    /// Leaves out the nodes that cannot return.
    fn resolve_members(&self, members: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let can_return = |node_id: &NodeId| self.can_return(*node_id);
        let mut remaining: BTreeSet<_> = members.iter().copied().filter(can_return).collect();
        if remaining.is_empty() {
            remaining.extend(self.peers.list_neighbors().into_iter().filter(can_return));
        }
        remaining
    }

    /// Returns false for a node that an operator has removed or declared lost.
    fn can_return(&self, node_id: NodeId) -> bool {
        let node = self.map.find_node(node_id);
        node.is_some_and(|node| node.state != NodeState::Removed) && !self.map.is_lost(node_id)
    }
}

/// While nodes stop one by one, the set must not shrink to the last few, of which a start could spare
/// none. An odd size needs no more receipts than the even one below it. Of two neighbors none can be
/// spared anyway.
fn compute_min_size(neighbor_count: usize) -> usize {
    match neighbor_count {
        ..=2 => 1,
        _ => (neighbor_count / 2 + 1) | 1,
    }
}
