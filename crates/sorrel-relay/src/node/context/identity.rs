//! Detection of a disk that is empty or rolled back.
//!
//! A disk cannot tell that it has been rolled back, so each node remembers how far its neighbors'
//! disks had advanced. A restarted node compares their memory with its own disk before it votes.
//! [`super::witnesses`] ensures that one of them remembers every earlier start.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use sorrel_store::{LogPosition, Store, StoreError};
use sorrel_wire::frame::NodeId;

use super::Context;
use crate::map::{Incarnation, NodeState, ShardEntry};
use crate::message::{DiskHistory, Heartbeat, ProcessStart};
use crate::node::metadata::{load_value, save_value};

const RECORD_KEY: &str = "relay/identity";
const OBSERVED_KEY: &str = "relay/observed";

/// How long a restarted node waits for the replicas beyond a majority.
pub const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Identity {
    record: Record,
    /// The log position that makes `record` durable.
    record_position: LogPosition,
    /// This process has drawn the incarnation in `record`, and no map has had it yet.
    has_drawn_incarnation: bool,
    start: ProcessStart,
    start_time: Duration,
    /// The last mutation of cells or epochs. Saving `observed` does not advance it, or two idle
    /// nodes would record each other's writes forever.
    written_position: LogPosition,
    /// Peers whose memory of this node has been checked since the process started.
    checked_peers: BTreeSet<NodeId>,
    observed: BTreeMap<NodeId, DiskHistory>,
    is_observed_saved: bool,
}

#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Record {
    incarnation: Incarnation,
    /// [`NodeOptions::directory_id`](crate::node::NodeOptions::directory_id) when this was written.
    directory_id: u64,
    /// Where the log ended when the disk was found empty or copied, or its note was lost, until every witness has
    /// confirmed that it lacks nothing. What it has written since must not hide a rollback.
    unverified_position: Option<LogPosition>,
}

impl Identity {
    pub fn load(
        store: &mut dyn Store,
        directory_id: u64,
        boot_id: u64,
        now: Duration,
    ) -> Result<Self, StoreError> {
        let applied_position = store.get_applied_position();
        let mut record = load_value(store, RECORD_KEY)?.unwrap_or(Record {
            incarnation: Incarnation::INITIAL,
            directory_id,
            unverified_position: Some(LogPosition(0)),
        });
        // A copy may be a restored backup, and the only witness of its later writes may be down.
        if std::mem::replace(&mut record.directory_id, directory_id) != directory_id {
            record.unverified_position.get_or_insert(applied_position);
            save_value(store, RECORD_KEY, &record)?;
        }
        let start_position = record.unverified_position.unwrap_or(applied_position);
        Ok(Self {
            record,
            record_position: store.get_applied_position(),
            has_drawn_incarnation: false,
            start: ProcessStart {
                boot_id,
                position: start_position,
            },
            start_time: now,
            written_position: start_position,
            checked_peers: BTreeSet::new(),
            observed: load_value(store, OBSERVED_KEY)?.unwrap_or_default(),
            is_observed_saved: true,
        })
    }

    /// Treats the disk like a copy, also after further restarts.
    pub fn require_verification(&mut self, store: &mut dyn Store) -> Result<(), StoreError> {
        (self.record.unverified_position).get_or_insert(self.start.position);
        self.record_position = save_value(store, RECORD_KEY, &self.record)?;
        Ok(())
    }

    /// Makes the node draw another incarnation, instead of registering this one.
    pub fn retire_incarnation(&mut self) {
        self.has_drawn_incarnation = false;
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.record.incarnation
    }

    pub fn get_start(&self) -> ProcessStart {
        self.start
    }

    pub fn get_start_time(&self) -> Duration {
        self.start_time
    }

    pub fn get_history(&self, durable_position: LogPosition) -> DiskHistory {
        DiskHistory {
            incarnation: self.record.incarnation,
            boot_id: self.start.boot_id,
            position: self.written_position.min(durable_position),
        }
    }

    pub fn find_observed_history(&self, node_id: NodeId) -> Option<DiskHistory> {
        self.observed.get(&node_id).copied()
    }

    pub fn record_write(&mut self, position: LogPosition) {
        self.written_position = position;
    }

    /// Returns whether the disk lacks writes that this node has noted elsewhere. An unverified one
    /// waits for every witness anyway.
    pub fn is_behind(&self, (incarnation, position): (Incarnation, LogPosition)) -> bool {
        self.is_verified()
            && incarnation == self.record.incarnation
            && position > self.start.position
    }

    /// Returns whether `node_id` was not checked before.
    pub fn add_checked_peer(&mut self, node_id: NodeId) -> bool {
        self.checked_peers.insert(node_id)
    }

    /// Remembers the history of a neighbor. Returns false, and keeps the evidence, if the peer's
    /// disk was rolled back or is not the one that the map has registered.
    pub fn observe_peer(
        &mut self,
        node_id: NodeId,
        heartbeat: &Heartbeat,
        registered: Option<Incarnation>,
        is_neighbor: bool,
    ) -> bool {
        let history = heartbeat.history;
        let starts = [heartbeat.get_start()];
        let observed = self.find_observed_history(node_id);
        let is_intact = registered == Some(history.incarnation)
            && !observed
                .is_some_and(|observed| is_rollback(observed, history.incarnation, &starts));
        if is_intact && is_neighbor {
            self.record_history(node_id, history);
        }
        is_intact
    }

    /// Keeps `history` unless a further one of its incarnation is known.
    pub fn record_history(&mut self, node_id: NodeId, history: DiskHistory) {
        if self.find_observed_history(node_id).is_none_or(|observed| {
            observed.incarnation != history.incarnation || observed.position < history.position
        }) {
            self.observed.insert(node_id, history);
            self.is_observed_saved = false;
        }
    }

    pub fn save_observed(&mut self, store: &mut dyn Store) -> Result<(), StoreError> {
        if !std::mem::replace(&mut self.is_observed_saved, true) {
            save_value(store, OBSERVED_KEY, &self.observed)?;
        }
        Ok(())
    }

    /// For a map of another history, in which the same incarnations name other disks.
    pub fn forget_peers(&mut self, store: &mut dyn Store) -> Result<(), StoreError> {
        self.checked_peers.clear();
        self.observed.clear();
        self.is_observed_saved = false;
        self.save_observed(store)
    }

    fn is_verified(&self) -> bool {
        self.record.unverified_position.is_none()
    }

    fn save_verified(
        &mut self,
        store: &mut dyn Store,
        incarnation: Incarnation,
    ) -> Result<(), StoreError> {
        let record = Record {
            incarnation,
            unverified_position: None,
            ..self.record
        };
        self.record_position = save_value(store, RECORD_KEY, &record)?;
        self.record = record;
        store.request_sync();
        Ok(())
    }
}

impl Context {
    /// Draws a new incarnation. The node stops voting until it has rejoined each shard.
    pub fn start_incarnation(&mut self) -> Result<(), StoreError> {
        let incarnation = Incarnation(self.rng.random_range(Incarnation::LOST.0 + 1..u64::MAX));
        self.identity.save_verified(&mut self.store, incarnation)?;
        self.identity.has_drawn_incarnation = true;
        self.counters.rejoins += 1;
        self.is_source.fill(false);
        self.deferred.clear();
        self.reset_witnesses()
    }

    /// Returns the disk's unconfirmed starts, or else the start of this process.
    pub fn list_starts(&self) -> &[ProcessStart] {
        match self.witnesses.list_unconfirmed_starts() {
            [] => std::slice::from_ref(&self.identity.start),
            starts => starts,
        }
    }

    /// Returns whether `heartbeat` proves that this node's disk has lost durable writes.
    pub fn is_contradicted_by(&self, heartbeat: &Heartbeat) -> bool {
        let incarnation = self.identity.get_incarnation();
        let own = self.identity.get_history(self.durable_position);
        heartbeat.observed_history.is_some_and(|observed| {
            // A snapshot with the process's memory continues under the same `boot_id`.
            let is_own_process =
                (observed.incarnation, observed.boot_id) == (incarnation, own.boot_id);
            is_rollback(observed, incarnation, self.list_starts())
                || (is_own_process && observed.position > own.position)
        })
    }

    /// Returns whether the map has this disk's incarnation.
    pub fn is_registered(&self) -> bool {
        let node = self.map.find_node(self.get_node_id());
        node.is_some_and(|node| node.incarnation == self.identity.get_incarnation())
    }

    /// Returns whether the map lists this disk. One that assigns it no shard may be the configured or
    /// a rolled-back map, so it counts only once the live neighbors have shown no newer one.
    pub fn is_confirmed_member(&self) -> bool {
        let is_current = || {
            let mut peer_ids = self.peers.list_neighbors();
            peer_ids.retain(|id| self.peers.is_live(*id));
            let is_checked = |id| self.identity.checked_peers.contains(id);
            !peer_ids.is_empty() && peer_ids.iter().all(is_checked)
        };
        self.is_registered() && (self.list_own_shards().next().is_some() || is_current())
    }

    /// Returns the incarnation to propose, once it is durable, if the map has another.
    pub fn find_unregistered_incarnation(&self) -> Option<Incarnation> {
        let node = self.map.find_node(self.get_node_id());
        let is_member = node.is_some_and(|node| node.state != NodeState::Removed);
        let is_durable = self.identity.record_position <= self.durable_position;
        (is_member && is_durable && !self.is_registered()).then(|| self.identity.get_incarnation())
    }

    /// Recomputes `is_source` from the map and the witnesses.
    pub fn verify_shards(&mut self) -> Result<(), StoreError> {
        let node_id = self.get_node_id();
        let incarnation = self.identity.get_incarnation();
        if !self.identity.has_drawn_incarnation
            && self.map.find_node(node_id).is_some()
            && !self.is_registered()
        {
            // A stored incarnation may have been registered before. If it were again, it would have two
            // histories, and a position of the first could hide a rollback of the second.
            return self.start_incarnation();
        }
        self.confirm_witness_record()?;
        let is_registered = self.is_registered();
        self.identity.has_drawn_incarnation &= !is_registered;
        let has_group = self.map.find_group().is_some() || !self.options.requires_control_group;
        for shard in &self.held_shards {
            let (index, entry) = (usize::from(shard.0), self.map.get_shard(*shard));
            self.is_source[index] = is_registered
                && has_group
                && !self.is_suspended(*shard)
                && entry.list_sources().any(|source| source == node_id)
                && (self.is_source[index] || self.has_enough_witnesses(entry));
        }
        if !self.identity.is_verified() && is_registered && self.is_history_confirmed() {
            self.identity.save_verified(&mut self.store, incarnation)?;
        }
        Ok(())
    }

    /// Returns whether this node is a replica, and is verified wherever the map lets it vote.
    fn is_history_confirmed(&self) -> bool {
        let node_id = self.get_node_id();
        let mut shards = self.list_own_shards().peekable();
        shards.peek().is_some()
            && shards.all(|(shard, entry)| self.is_voter(shard) || entry.joining.contains(&node_id))
    }

    /// Returns the replicas whose check keeps this node from voting in a shard.
    pub fn list_awaited_replicas(&self) -> Vec<NodeId> {
        let shards = self.list_own_shards();
        let waiting = shards.filter(|(shard, entry)| {
            !self.is_voter(*shard)
                && !entry.joining.contains(&self.get_node_id())
                && !self.is_checked_by_replicas(entry)
        });
        let node_ids = waiting.flat_map(|(_, entry)| self.list_unchecked_replicas(entry));
        Vec::from_iter(BTreeSet::from_iter(
            node_ids.filter(|id| !self.map.is_lost(*id)),
        ))
    }

    fn list_unchecked_replicas(&self, entry: &ShardEntry) -> impl Iterator<Item = NodeId> {
        let replicas = entry.replicas.iter().copied();
        replicas.filter(|id| *id != self.get_node_id() && !self.identity.checked_peers.contains(id))
    }

    /// An empty or copied disk needs the check of every other replica that is not declared lost. A
    /// used one needs a majority, and briefly waits for the replicas not known to be down.
    fn is_checked_by_replicas(&self, entry: &ShardEntry) -> bool {
        let list_missing = || self.list_unchecked_replicas(entry);
        let is_waiting = self.now < self.identity.start_time + WITNESS_TIMEOUT
            && list_missing().any(|node_id| !self.peers.is_down(node_id));
        list_missing().all(|node_id| self.map.is_lost(node_id))
            || (self.identity.is_verified()
                && list_missing().count() < entry.get_quorum_size()
                && !is_waiting)
    }

    fn has_enough_witnesses(&self, entry: &ShardEntry) -> bool {
        // A single replica has nothing to rejoin from.
        self.is_checked_by_replicas(entry)
            && (self.witnesses.is_start_confirmed() || entry.replicas.len() == 1)
    }
}

/// Returns whether `observed` lies beyond the position from which the disk continued after that
/// process. A process that is not among `starts` must precede them all.
pub fn is_rollback(
    observed: DiskHistory,
    incarnation: Incarnation,
    starts: &[ProcessStart],
) -> bool {
    let index = (starts.iter()).position(|start| start.boot_id == observed.boot_id);
    let next_start = starts.get(index.map_or(0, |index| index + 1));
    observed.incarnation == incarnation
        && next_start.is_some_and(|start| observed.position > start.position)
}
