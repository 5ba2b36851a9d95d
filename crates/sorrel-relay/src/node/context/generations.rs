//! A node's generation, which its [witnesses](crate::map::ClusterMap::list_witnesses) store before its
//! disk does.
//!
//! Within one generation the node only drops [partners](super::partners). So a disk that has the highest
//! generation names every node with which it can have confirmed a write, however far it was rolled back.
//! An increment reaches half of the witnesses. A start that may follow a rollback reads from more than
//! half, so it sees any increment that its disk lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_store::{Store, StoreError};
use sorrel_wire::frame::NodeId;

use super::Context;
use crate::map::NodeState;
use crate::message::Generation;
use crate::node::interface::{ControlStamp, StartClause};
use crate::node::metadata::{load_value, save_value};

const RECORD_KEY: &str = "relay/generation";

/// Releases 0.2.0 and 0.3.0 wrote it.
const OBSOLETE_KEYS: [&str; 2] = ["relay/witnesses", "relay/unreliable-witnesses"];

const REQUEST_INTERVAL: Duration = Duration::from_millis(500);

/// What a start adds to its number if too few witnesses have an entry. It exceeds any number that only
/// the lost entries had.
const FALLBACK_INCREMENT: u64 = 1 << 20;

pub struct Generations {
    record: Record,
    stage: Stage,
    /// The witnesses according to the current map. A quorum must hold among them and among the record's.
    witness_ids: BTreeSet<NodeId>,
    /// The last answer of each peer to this process.
    answers: BTreeMap<NodeId, Answer>,
    /// The generation that the witnesses are storing.
    pending: Option<Generation>,
    /// The highest number that this node may have used.
    last_number: u64,
    next_request_at: Duration,
    /// Set once the node has begun to stop.
    next_stop: Option<CleanStop>,
    confirmed_stamp: Option<ControlStamp>,
}

#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Record {
    state: DiskState,
    /// The nodes of which a quorum has stored that generation.
    witness_ids: BTreeSet<NodeId>,
    /// The default, unless the generation has ended with a clean stop.
    stop: CleanStop,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum DiskState {
    /// It has not voted since it was empty, or since it drew its incarnation.
    New,
    /// It has voted under a release without generations.
    Upgraded,
    Stored(Generation),
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct CleanStop {
    /// For the next start, exactly half of the record's witnesses are a quorum if they include this one.
    tie_breaker: Option<TieBreaker>,
    control_stamp: Option<ControlStamp>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct TieBreaker {
    node_id: NodeId,
    /// Its process at the stop. A later one may have been off, declared lost, and left out of a start.
    boot_id: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The disk may be rolled back, so the node reads its generation from the witnesses.
    Reading,
    /// The witnesses store the first generation of this process.
    Starting(Evidence),
    Running,
}

/// What shows that the disk has the node's last generation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Evidence {
    RuntimeFile,
    /// An operator's statement that it was not restored.
    Operator,
    Witnesses,
    /// Nothing does, so the record is not relied on.
    Missing,
}

/// What a peer knows about this node.
#[derive(Clone, Copy)]
pub struct Answer {
    pub entry: Option<Generation>,
    /// Nothing shows that the peer's own disk has lost data.
    pub is_intact: bool,
    /// The peer's process.
    pub boot_id: u64,
}

impl Generations {
    /// `has_voted` describes a disk without a record.
    pub fn load(store: &mut dyn Store, has_voted: bool) -> Result<Self, StoreError> {
        if let Some(record) = load_value(store, RECORD_KEY)? {
            return Ok(Self::from_record(record));
        }
        for key in OBSOLETE_KEYS.map(str::as_bytes) {
            if store.get_metadata(key).is_some() {
                store.set_metadata(key, None)?;
            }
        }
        let record = Record::new(match has_voted {
            true => DiskState::Upgraded,
            false => DiskState::New,
        });
        save_value(store, RECORD_KEY, &record)?;
        Ok(Self::from_record(record))
    }

    fn from_record(record: Record) -> Self {
        Self {
            last_number: record.find_generation().map_or(0, |stored| stored.number),
            record,
            stage: Stage::Reading,
            witness_ids: BTreeSet::new(),
            answers: BTreeMap::new(),
            pending: None,
            next_request_at: Duration::ZERO,
            next_stop: None,
            confirmed_stamp: None,
        }
    }

    /// Returns whether the witnesses have stored a generation of this process and incarnation.
    pub fn is_start_confirmed(&self) -> bool {
        self.stage == Stage::Running
    }

    pub fn is_disk_new(&self) -> bool {
        self.record.state == DiskState::New
    }

    pub fn is_disk_upgraded(&self) -> bool {
        self.record.state == DiskState::Upgraded
    }

    pub fn is_increment_pending(&self) -> bool {
        self.pending.is_some()
    }

    /// Returns whether an answer can advance a start or an increment.
    pub fn is_waiting(&self) -> bool {
        self.stage != Stage::Running || self.pending.is_some()
    }

    pub fn has_answer(&self, node_id: NodeId) -> bool {
        self.answers.contains_key(&node_id)
    }

    /// Returns the generation for heartbeats. An erased witness may have confirmed the pending one.
    pub fn find_announced_generation(&self) -> Option<Generation> {
        let stored = self.record.find_generation();
        self.pending
            .or(stored.filter(|_| self.is_start_confirmed()))
    }

    pub fn find_confirmed_stamp(&self) -> Option<ControlStamp> {
        self.confirmed_stamp
    }

    pub fn set_witnesses(&mut self, witness_ids: BTreeSet<NodeId>) {
        self.witness_ids = witness_ids;
    }

    pub fn get_witnesses(&self) -> &BTreeSet<NodeId> {
        &self.witness_ids
    }

    /// This node's map must be as new as the peer's, and so as the one that came with the entry.
    pub fn record_answer(&mut self, node_id: NodeId, answer: Answer) {
        self.last_number = (self.last_number).max(answer.entry.map_or(0, |entry| entry.number));
        self.answers.insert(node_id, answer);
    }

    fn find_boot_id(&self, node_id: NodeId) -> Option<u64> {
        self.answers.get(&node_id).map(|answer| answer.boot_id)
    }

    fn list_sets(&self) -> [&BTreeSet<NodeId>; 2] {
        [&self.record.witness_ids, &self.witness_ids]
    }

    fn has_higher_entry(&self) -> bool {
        (self.answers.values()).any(|answer| answer.entry > self.record.find_generation())
    }

    /// Returns whether `node_id` has given what the current step asks of it.
    fn has_reply(&self, node_id: NodeId) -> bool {
        self.answers.get(&node_id).is_some_and(|answer| {
            self.stage == Stage::Reading || (self.pending.is_some() && answer.entry >= self.pending)
        })
    }

    /// A witness without an entry may have lost it. That says nothing, except about a new disk, which
    /// pulls from all holders anyway.
    fn has_reliable_answer(&self, node_id: NodeId) -> bool {
        let answer = self.answers.get(&node_id);
        answer.is_some_and(|answer| {
            self.is_disk_new() || (answer.is_intact && answer.entry.is_some())
        })
    }
}

impl Record {
    fn new(state: DiskState) -> Self {
        Self {
            state,
            witness_ids: BTreeSet::new(),
            stop: CleanStop::default(),
        }
    }

    fn find_generation(&self) -> Option<Generation> {
        match self.state {
            DiskState::Stored(generation) => Some(generation),
            DiskState::New | DiskState::Upgraded => None,
        }
    }
}

impl Context {
    /// Ends the reading, because of `evidence` or for lack of any.
    pub fn begin_start(&mut self, evidence: Evidence) -> Result<(), StoreError> {
        self.generations.stage = Stage::Starting(evidence);
        self.adopt_files()?;
        self.identity.publish_start(&mut self.store)
    }

    /// Skips every wait that guards against a restored disk. An empty disk keeps waiting.
    pub fn declare_not_restored(&mut self) -> Result<(), StoreError> {
        if self.generations.is_disk_new() {
            return Ok(());
        }
        self.partners.cancel_start_pulls();
        self.save_partners()?;
        if !self.generations.is_start_confirmed() {
            self.begin_start(Evidence::Operator)?;
            self.start_runtime_records();
        }
        Ok(())
    }

    /// For a new incarnation. The map that registers it is newer than that of any earlier generation,
    /// so it has nothing to read.
    pub fn reset_generations(&mut self) -> Result<(), StoreError> {
        let previous = &mut self.generations;
        *previous = Generations {
            witness_ids: std::mem::take(&mut previous.witness_ids),
            next_stop: previous.next_stop,
            ..Generations::from_record(Record::new(DiskState::New))
        };
        save_value(&mut self.store, RECORD_KEY, &self.generations.record)?;
        self.begin_start(Evidence::Missing)
    }

    /// Takes the steps of the start or of an increment that the answers allow.
    pub fn advance_generation(&mut self) -> Result<(), StoreError> {
        if !self.needs_witnesses() {
            return Ok(());
        }
        if self.generations.stage == Stage::Reading {
            if self.is_unconfirmable_copy() {
                return self.start_incarnation();
            }
            self.evaluate_reading()?;
        }
        self.start_due_increment();
        if let Some(pending) = self.generations.pending
            && self.has_replies(self.generations.stage)
        {
            self.finish_increment(pending)?;
            self.start_due_increment();
        }
        Ok(())
    }

    /// Asks the witnesses whose reply is missing.
    pub fn send_witness_requests(&mut self) {
        let generations = &self.generations;
        if (generations.stage == Stage::Reading || generations.pending.is_some())
            && self.now >= generations.next_request_at
            && self.needs_witnesses()
        {
            self.generations.next_request_at = self.now + REQUEST_INTERVAL;
            for node_id in self.list_missing_replies() {
                self.request_heartbeat(node_id);
            }
        }
    }

    /// Returns the witnesses whose reply is missing, while that keeps this node from starting.
    pub fn list_awaited_witnesses(&self) -> Vec<NodeId> {
        match self.generations.is_start_confirmed() || !self.needs_witnesses() {
            true => Vec::new(),
            false => self.list_missing_replies(),
        }
    }

    /// Returns the unreachable witnesses of a running node, if the others cannot finish its increment.
    pub fn list_blocking_witnesses(&self) -> Vec<NodeId> {
        let generations = &self.generations;
        let can_reply = |id| generations.has_reply(id) || self.peers.is_reachable(id);
        let has_quorum = |set| self.is_quorum(set, Stage::Running, can_reply);
        if !generations.is_start_confirmed()
            || generations.pending.is_none()
            || generations.list_sets().into_iter().all(has_quorum)
        {
            return Vec::new();
        }
        let node_ids = self.list_missing_replies().into_iter();
        node_ids.filter(|id| !can_reply(*id)).collect()
    }

    /// Returns whether [`Self::declare_not_restored`] would end a wait.
    pub fn can_skip_wait(&self) -> bool {
        match self.generations.stage {
            Stage::Running => self.partners.can_cancel_start_pulls(),
            _ => {
                !self.generations.is_disk_new()
                    && self.has_replies(Stage::Starting(Evidence::Operator))
            }
        }
    }

    /// Selects the tie breaker, and starts no further increment, which the next start would take for a
    /// sign of a rollback.
    pub fn begin_stop(&mut self) {
        let witness_ids = &self.generations.record.witness_ids;
        let mut live_ids = Vec::from_iter(witness_ids.iter().copied());
        live_ids.retain(|node_id| self.peers.is_reachable(*node_id));
        let is_tie = 2 * live_ids.len() == witness_ids.len();
        let tie_breaker = (live_ids.first().filter(|_| is_tie)).map(|&node_id| TieBreaker {
            node_id,
            boot_id: self.generations.find_boot_id(node_id),
        });
        self.generations.next_stop = Some(CleanStop {
            tie_breaker,
            control_stamp: None,
        });
    }

    /// Ends the generation. Only its own process may do that, so it has at most one tie breaker.
    pub fn record_stop(&mut self, control_stamp: Option<ControlStamp>) -> Result<(), StoreError> {
        let generations = &mut self.generations;
        if generations.is_start_confirmed() {
            generations.record.stop = CleanStop {
                control_stamp,
                ..generations.next_stop.unwrap_or_default()
            };
            save_value(&mut self.store, RECORD_KEY, &generations.record)?;
        }
        Ok(())
    }

    /// A node without shards has nothing to vote in. Its start continues when it gets one.
    fn needs_witnesses(&self) -> bool {
        self.is_registered()
            && !self.held_shards.is_empty()
            && (self.map.find_group().is_some() || !self.options.requires_control_group)
    }

    /// Returns whether this node runs from copied files, and no witness has a generation for it. So all may
    /// have been restored together. If they are a majority of a shard, their new incarnations record a loss.
    fn is_unconfirmable_copy(&self) -> bool {
        let generations = &self.generations;
        let witness_ids = &generations.record.witness_ids;
        self.identity.is_copy()
            && !witness_ids.is_empty()
            && (generations.list_sets().into_iter()).all(|set| {
                self.has_all_replies(set)
                    && !set.iter().any(|id| generations.has_reliable_answer(*id))
            })
    }

    fn evaluate_reading(&mut self) -> Result<(), StoreError> {
        let generations = &self.generations;
        let is_outdated = generations.has_higher_entry()
            && self
                .options
                .applies(StartClause::HigherGenerationNeedsAllHolders);
        let stage = match is_outdated {
            true => Stage::Starting(Evidence::Missing),
            false => Stage::Reading,
        };
        let is_read = |set| self.is_quorum(set, stage, |id| generations.has_reliable_answer(id));
        let sets = generations.list_sets();
        if !(sets.into_iter()).all(|set| is_read(set) || self.has_all_replies(set)) {
            return Ok(());
        }
        let is_fallback = !sets.into_iter().all(is_read);
        if is_fallback {
            let last_number = &mut self.generations.last_number;
            *last_number = last_number.saturating_add(FALLBACK_INCREMENT);
        }
        if is_outdated {
            self.witness_entries.forget_entries(&mut self.store)?;
        } else if self.generations.is_disk_new() {
            self.partners.skip_vote_expiry();
            return self.begin_start(Evidence::Missing);
        } else if !is_fallback {
            return self.begin_start(Evidence::Witnesses);
        }
        self.require_all_holders();
        self.begin_start(Evidence::Missing)
    }

    fn start_due_increment(&mut self) {
        if self.generations.pending.is_none() && self.is_increment_due() {
            let generations = &mut self.generations;
            generations.last_number = generations.last_number.saturating_add(1);
            generations.next_request_at = self.now;
            generations.pending = Some(Generation {
                map_version: self.map.get_version(),
                number: generations.last_number,
            });
        }
    }

    fn is_increment_due(&self) -> bool {
        let generations = &self.generations;
        match generations.stage {
            _ if generations.next_stop.is_some() => false,
            Stage::Reading => false,
            // The witnesses store a log position of this process with the generation.
            Stage::Starting(_) => self.identity.is_published(self.durable_position),
            // A higher entry is left from an interrupted increment, and would make the next start wait.
            Stage::Running => {
                generations.witness_ids != generations.record.witness_ids
                    || generations.has_higher_entry()
                    || self.has_partner_additions()
            }
        }
    }

    fn finish_increment(&mut self, generation: Generation) -> Result<(), StoreError> {
        // The partners come first in the log, so no snapshot has the generation without them.
        self.add_partners(generation.map_version);
        self.save_partners()?;
        let generations = &mut self.generations;
        let stage = std::mem::replace(&mut generations.stage, Stage::Running);
        if let Stage::Starting(Evidence::RuntimeFile | Evidence::Witnesses) = stage {
            generations.confirmed_stamp = generations.record.stop.control_stamp;
        }
        generations.pending = None;
        generations.record = Record {
            witness_ids: generations.witness_ids.clone(),
            ..Record::new(DiskState::Stored(generation))
        };
        let position = save_value(&mut self.store, RECORD_KEY, &generations.record)?;
        self.identity.record_write(position);
        self.store.request_sync();
        self.start_runtime_records();
        Ok(())
    }

    /// Returns whether the replies are enough for a node in `stage` to store a generation.
    fn has_replies(&self, stage: Stage) -> bool {
        self.generations.list_sets().into_iter().all(|set| {
            self.is_quorum(set, stage, |id| self.generations.has_reply(id))
                || self.has_all_replies(set)
        })
    }

    fn has_all_replies(&self, set: &BTreeSet<NodeId>) -> bool {
        !set.iter().any(|node_id| self.is_reply_missing(*node_id))
    }

    /// Any two quorums from one record intersect, unless neither can follow a rollback.
    fn is_quorum(
        &self,
        set: &BTreeSet<NodeId>,
        stage: Stage,
        is_counted: impl Fn(NodeId) -> bool,
    ) -> bool {
        let record = &self.generations.record;
        let tie_breaker = (record.stop.tie_breaker).filter(|_| *set == record.witness_ids);
        let is_half_enough = match (stage, tie_breaker) {
            (Stage::Running, _) => true,
            // Otherwise the operator vouches only for this start, and the record may be restored later.
            (Stage::Starting(Evidence::Operator), _) if self.options.disks_are_never_restored => {
                true
            }
            _ if !self
                .options
                .applies(StartClause::UnprovenStartNeedsMajority) =>
            {
                true
            }
            (Stage::Starting(Evidence::Missing), _) => false,
            (_, Some(TieBreaker { node_id, boot_id })) => {
                let may_have_missed_start =
                    stage == Stage::Reading && self.generations.find_boot_id(node_id) != boot_id;
                (is_counted(node_id) && !may_have_missed_start)
                    || !self.options.applies(StartClause::HalfNeedsTieBreaker)
            }
            (_, None) => matches!(
                stage,
                Stage::Starting(Evidence::RuntimeFile | Evidence::Operator)
            ),
        };
        let count = set.iter().filter(|node_id| is_counted(**node_id)).count();
        2 * count + usize::from(is_half_enough) > set.len() || set.is_empty()
    }

    fn list_missing_replies(&self) -> Vec<NodeId> {
        let [recorded, current] = self.generations.list_sets();
        let node_ids = recorded.union(current).copied();
        node_ids.filter(|id| self.is_reply_missing(*id)).collect()
    }

    /// No reply is expected of a node that an operator has removed or declared lost.
    fn is_reply_missing(&self, node_id: NodeId) -> bool {
        let node = self.map.find_node(node_id);
        node.is_some_and(|node| node.state != NodeState::Removed)
            && !self.map.is_lost(node_id)
            && !self.generations.has_reply(node_id)
    }
}
