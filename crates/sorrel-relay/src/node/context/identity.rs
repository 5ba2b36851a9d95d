//! A disk's incarnation, and the log positions that show when it has lost data.
//!
//! A disk cannot tell that it has been rolled back, so files outside it and the node's peers remember how
//! far it had advanced. A node that they contradict draws a new incarnation, and if that happens to a
//! majority of a shard, its devices get a loss notice. The start of a node whose rollback they miss is
//! made safe by its [generation](super::generations).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use sorrel_store::{LogPosition, ShardId, Store, StoreError};
use sorrel_wire::frame::NodeId;

use super::Context;
use super::generations::Evidence;
use crate::map::{Incarnation, NodeState};
use crate::message::{DiskHistory, Heartbeat, ProcessStart};
use crate::node::interface::{Action, BirthTimes, StartClause};
use crate::node::metadata::{find_version, load_value, load_versioned, save_value, save_versioned};

const RECORD_KEY: &str = "relay/identity";
const OBSERVED_KEY: &str = "relay/observed";
const BIRTH_TIMES_KEY: &str = "relay/birth-times";

/// Earlier releases refuse it, and so never vote without updating the partners.
const RECORD_VERSION: u8 = 2;

/// Beyond this, the oldest start is forgotten. That can only hide a rollback from these checks.
const MAX_START_COUNT: usize = 16;

pub struct Identity {
    record: Record,
    /// The log position that makes `record` durable.
    record_position: LogPosition,
    /// This process has drawn the incarnation in `record`, and no map has had it yet.
    has_drawn_incarnation: bool,
    /// The store has been copied, as in a restore or a move, and no original file shows which.
    is_copy: bool,
    start_time: Duration,
    /// The last mutation of cells, epochs or the generation. Saving `observed` does not advance it, or
    /// two idle nodes would record each other's writes forever.
    written_position: LogPosition,
    /// From this position on, the log has every write that the node has voted for, or says whom to pull it
    /// from. Only then may the runtime file vouch for it.
    complete_position: Option<LogPosition>,
    observed: BTreeMap<NodeId, DiskHistory>,
    is_observed_saved: bool,
}

#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Record {
    incarnation: Incarnation,
    /// The earlier processes that have published log positions, in order, and then the last process.
    starts: Vec<ProcessStart>,
    last_start: StartState,
    /// Each incarnation and `boot_id` that the node's files could have when `incarnation` was drawn.
    replaced_processes: BTreeSet<(Incarnation, u64)>,
    /// Devices may have seen lower loss numbers in maps that this disk has lost.
    min_loss_number: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum StartState {
    /// The process has told nobody a log position. The next one takes over its start position, so that
    /// what it has written cannot hide a rollback.
    Unpublished,
    Published,
    /// Published, and the runtime file had this `boot_id`. It may still have it.
    ProvenBy(u64),
}

/// The record of releases before 0.4.0.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Record")]
pub(in crate::node) struct Version1Record {
    incarnation: Incarnation,
    directory_id: u64,
    /// Where the log ended when the disk was found empty or copied, until it had been checked.
    unverified_position: Option<LogPosition>,
}

impl Identity {
    /// Records the start of a process with `boot_id`. `runtime_record` is what the runtime file has.
    pub fn load(
        store: &mut dyn Store,
        boot_id: u64,
        runtime_record: Option<DiskHistory>,
        now: Duration,
    ) -> Result<Self, StoreError> {
        let mut record = load_record(store)?;
        let last_start = std::mem::replace(&mut record.last_start, StartState::Unpublished);
        let unpublished = record
            .starts
            .pop_if(|_| last_start == StartState::Unpublished);
        let last_boot_id = record.starts.last().map(|start| start.boot_id);
        let position = unpublished.map_or(store.get_applied_position(), |start| start.position);
        record
            .starts
            .drain(..record.starts.len().saturating_sub(MAX_START_COUNT));
        record.starts.push(ProcessStart { boot_id, position });
        if let Some(noted) = runtime_record
            && noted.incarnation == record.incarnation
            && (last_boot_id == Some(noted.boot_id)
                || last_start == StartState::ProvenBy(noted.boot_id))
            && !is_rollback(noted, record.incarnation, &record.starts)
        {
            record.last_start = StartState::ProvenBy(noted.boot_id);
        }
        Ok(Self {
            is_copy: false,
            observed: load_value(store, OBSERVED_KEY)?.unwrap_or_default(),
            record_position: save_versioned(store, RECORD_KEY, RECORD_VERSION, &record)?,
            record,
            has_drawn_incarnation: false,
            start_time: now,
            written_position: position,
            complete_position: None,
            is_observed_saved: true,
        })
    }

    /// Lets heartbeats carry this process's log positions, once the disk says that they do.
    pub fn publish_start(&mut self, store: &mut dyn Store) -> Result<(), StoreError> {
        if self.record.last_start == StartState::Unpublished {
            self.record.last_start = StartState::Published;
            self.save_record(store)?;
        }
        Ok(())
    }

    pub fn is_published(&self, durable_position: LogPosition) -> bool {
        self.record.last_start != StartState::Unpublished
            && self.record_position <= durable_position
    }

    /// Makes the node draw another incarnation, instead of registering this one.
    pub fn retire_incarnation(&mut self) {
        self.has_drawn_incarnation = false;
    }

    pub fn is_copy(&self) -> bool {
        self.is_copy
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.record.incarnation
    }

    pub fn get_min_loss_number(&self) -> u32 {
        self.record.min_loss_number
    }

    pub fn get_start(&self) -> ProcessStart {
        *self.record.starts.last().expect("load adds a start")
    }

    pub fn get_start_time(&self) -> Duration {
        self.start_time
    }

    /// Until the start is published its position is 0, which overwrites no evidence of a rollback.
    pub fn get_history(&self, durable_position: LogPosition) -> DiskHistory {
        self.build_history(match self.is_published(durable_position) {
            true => self.written_position.min(durable_position),
            false => LogPosition(0),
        })
    }

    pub fn find_observed_history(&self, node_id: NodeId) -> Option<DiskHistory> {
        self.observed.get(&node_id).copied()
    }

    pub fn record_write(&mut self, position: LogPosition) {
        self.written_position = position;
    }

    /// Returns whether the sender's disk lacks writes that it has reported to this node.
    pub fn is_peer_rolled_back(&self, node_id: NodeId, heartbeat: &Heartbeat) -> bool {
        self.find_observed_history(node_id).is_some_and(|observed| {
            is_rollback(
                observed,
                heartbeat.history.incarnation,
                &[heartbeat.get_start()],
            )
        })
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
        self.observed.clear();
        self.is_observed_saved = false;
        self.save_observed(store)
    }

    fn build_history(&self, position: LogPosition) -> DiskHistory {
        DiskHistory {
            incarnation: self.record.incarnation,
            boot_id: self.get_start().boot_id,
            position,
        }
    }

    fn is_behind(&self, observed: DiskHistory) -> bool {
        is_rollback(observed, self.record.incarnation, &self.record.starts)
    }

    /// Unlike a peer, the node's own files have an incarnation only after its disk. So they also expose
    /// the return of a disk with an earlier incarnation.
    fn is_behind_own_file(&self, noted: DiskHistory) -> bool {
        match noted.incarnation == self.record.incarnation {
            true => self.is_behind(noted),
            false => {
                !(self.record.replaced_processes).contains(&(noted.incarnation, noted.boot_id))
            }
        }
    }

    fn save_record(&mut self, store: &mut dyn Store) -> Result<(), StoreError> {
        self.record_position = save_versioned(store, RECORD_KEY, RECORD_VERSION, &self.record)?;
        store.request_sync();
        Ok(())
    }
}

impl Context {
    /// Notes a map that has lost loss numbers. If all nodes were restored, it would assign them again, and
    /// devices would ignore the notice.
    pub fn check_loss_number(&mut self) -> Result<(), StoreError> {
        if self.get_loss_number() < self.options.noted_loss_number {
            self.identity.record.min_loss_number = self.options.noted_loss_number + 1;
            self.identity.save_record(&mut self.store)?;
        }
        Ok(())
    }

    pub fn get_loss_number(&self) -> u32 {
        (self.loss_generation).map_or(0, |generation| generation.loss_number)
    }

    /// Decides from the runtime file how far this start can rely on the disk.
    pub fn check_runtime_record(&mut self) -> Result<(), StoreError> {
        let records = [self.options.runtime_record, self.options.durable_record];
        if let StartState::ProvenBy(_) = self.identity.record.last_start {
            self.partners.drop_all_partners();
            self.begin_start(Evidence::RuntimeFile)?;
            self.start_runtime_records();
        } else if (records.into_iter().flatten()).any(|noted| self.identity.is_behind_own_file(noted))
            // All disks may be empty, and a new cluster registers no incarnations.
            && !self.generations.is_disk_new()
        {
            self.start_incarnation()?;
        } else {
            self.partners.require_start_pulls();
            if self.is_store_an_unchecked_copy()? && !self.options.disks_are_never_restored {
                self.identity.is_copy = true;
                // Copies would confirm each other's generations.
                self.witness_entries.forget_entries(&mut self.store)?;
            }
        }
        if !self.identity.is_copy {
            self.adopt_files()?;
        }
        match self.options.disks_are_never_restored {
            true => self.declare_not_restored(),
            false => Ok(()),
        }
    }

    /// An original position file would have exposed a rollback of the copy.
    fn is_store_an_unchecked_copy(&self) -> Result<bool, StoreError> {
        let stored: BirthTimes = load_value(&self.store, BIRTH_TIMES_KEY)?.unwrap_or_default();
        let current = self.options.birth_times;
        let has_original_position =
            self.options.durable_record.is_some() && stored.durable_file == current.durable_file;
        let store_times = stored.store.zip(current.store);
        Ok(
            store_times.is_some_and(|(stored, current)| stored != current)
                && !has_original_position,
        )
    }

    /// Makes the current files the originals.
    pub fn adopt_files(&mut self) -> Result<(), StoreError> {
        self.identity.is_copy = false;
        let stored: BirthTimes = load_value(&self.store, BIRTH_TIMES_KEY)?.unwrap_or_default();
        if stored != self.options.birth_times {
            save_value(&mut self.store, BIRTH_TIMES_KEY, &self.options.birth_times)?;
        }
        Ok(())
    }

    /// Lets the runtime file vouch for the log, once that is durable as far as it is written now.
    pub fn start_runtime_records(&mut self) {
        let position = self.store.get_applied_position();
        self.identity.complete_position.get_or_insert(position);
    }

    /// Call it after `durable_position` has advanced, and before any answer that relies on that is sent.
    pub fn update_runtime_record(&mut self) {
        if (self.identity.complete_position)
            .is_some_and(|position| position <= self.durable_position)
        {
            let history = self.identity.build_history(self.durable_position);
            let loss_number = self.get_loss_number().max(self.options.noted_loss_number);
            self.actions
                .push_back(Action::SaveRuntimeRecord(history, loss_number));
        }
    }

    /// Draws a new incarnation. The node stops voting until it has rejoined each shard.
    pub fn start_incarnation(&mut self) -> Result<(), StoreError> {
        let own = self.identity.build_history(self.durable_position);
        let mut replaced_processes = std::mem::take(&mut self.identity.record.replaced_processes);
        replaced_processes.retain(|(_, boot_id)| *boot_id == own.boot_id);
        let noted = [
            self.options.runtime_record,
            self.options.durable_record,
            Some(own),
        ];
        replaced_processes
            .extend((noted.into_iter().flatten()).map(|noted| (noted.incarnation, noted.boot_id)));
        self.identity.record = Record {
            replaced_processes,
            min_loss_number: self.identity.record.min_loss_number,
            incarnation: Incarnation(self.rng.random_range(Incarnation::LOST.0 + 1..u64::MAX)),
            starts: vec![self.identity.get_start()],
            last_start: StartState::Published,
        };
        // It comes first in the log. After a crash the node draws another, and repeats the rest.
        self.identity.save_record(&mut self.store)?;
        self.identity.has_drawn_incarnation = true;
        self.counters.rejoins += 1;
        self.is_source.fill(false);
        self.deferred.clear();
        self.witness_entries.forget_entries(&mut self.store)?;
        self.partners.forget_records();
        self.reset_generations()?;
        self.save_partners()?;
        self.identity.record_position = self.store.get_applied_position();
        self.identity.complete_position = Some(self.identity.record_position);
        Ok(())
    }

    /// Returns whether `observed` proves that this node's disk has lost durable writes.
    pub fn is_contradicted_by(&self, observed: DiskHistory) -> bool {
        let own = self.identity.get_history(self.durable_position);
        // A snapshot with the process's memory continues under the same `boot_id`.
        let is_own_process =
            (observed.incarnation, observed.boot_id) == (own.incarnation, own.boot_id);
        self.identity.is_behind(observed) || (is_own_process && observed.position > own.position)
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
            !peer_ids.is_empty() && peer_ids.iter().all(|id| self.generations.has_answer(*id))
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

    /// Brings the incarnation, the generation, the partners and `is_source` up to date.
    pub fn verify_shards(&mut self) -> Result<(), StoreError> {
        if !self.identity.has_drawn_incarnation
            && self.map.find_node(self.get_node_id()).is_some()
            && !self.is_registered()
        {
            // A stored incarnation may have been registered before. If it were again, it would have two
            // histories, and a position of the first could hide a rollback of the second.
            return self.start_incarnation();
        }
        self.identity.has_drawn_incarnation &= !self.is_registered();
        self.drop_partners();
        if !self.options.applies(StartClause::AdditionNeedsGeneration)
            && self.generations.is_start_confirmed()
            && self.has_partner_additions()
        {
            self.add_partners(self.map.get_version());
        }
        self.advance_generation()?;
        for index in 0..self.held_shards.len() {
            self.verify_shard(self.held_shards[index]);
        }
        self.save_partners()
    }

    pub fn verify_shard(&mut self, shard: ShardId) {
        self.is_source[usize::from(shard.0)] = self.generations.is_start_confirmed()
            && self.partners.is_caught_up(shard)
            && !self.is_suspended(shard)
            && self.map.get_shard(shard).is_source(self.get_node_id());
        if self.is_source[usize::from(shard.0)] {
            self.record_service();
        }
    }

    pub fn record_service(&mut self) {
        if !std::mem::replace(&mut self.is_service_recorded, true) {
            (self.actions).push_back(Action::RecordService(self.map.clone()));
        }
    }
}

/// A disk without a record counts as empty, whatever a process of an earlier release has written to it.
fn load_record(store: &dyn Store) -> Result<Record, StoreError> {
    let (incarnation, position) = match find_version(store, RECORD_KEY) {
        None => (Incarnation::INITIAL, LogPosition(0)),
        Some(1) => {
            let record: Version1Record = load_versioned(store, RECORD_KEY, 1)?;
            let position = record.unverified_position;
            (
                record.incarnation,
                position.unwrap_or(store.get_applied_position()),
            )
        }
        Some(_) => return load_versioned(store, RECORD_KEY, RECORD_VERSION),
    };
    Ok(Record {
        incarnation,
        starts: vec![ProcessStart {
            boot_id: 0,
            position,
        }],
        last_start: StartState::Unpublished,
        replaced_processes: BTreeSet::new(),
        min_loss_number: 0,
    })
}

/// Returns whether `observed` lies beyond the position from which the disk continued after that
/// process. A process that is not among `starts` must precede them all.
fn is_rollback(observed: DiskHistory, incarnation: Incarnation, starts: &[ProcessStart]) -> bool {
    let index = (starts.iter()).position(|start| start.boot_id == observed.boot_id);
    let next_start = starts.get(index.map_or(0, |index| index + 1));
    observed.incarnation == incarnation
        && next_start.is_some_and(|start| observed.position > start.position)
}
