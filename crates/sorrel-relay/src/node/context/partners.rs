//! For each shard, the nodes with which this node may confirm a write.
//!
//! A vote names them, and counts only beside their votes. Dropping one is a local write, and adding one
//! needs a new [generation](super::generations). So every write that the node has confirmed after a
//! snapshot of the same generation is on a partner that the snapshot names. A start that may follow a
//! rollback [pulls](crate::node::start_pulls) from those partners before it votes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_store::{LogPosition, ShardId, Store, StoreError};
use sorrel_wire::frame::NodeId;

use super::Context;
use crate::map::{Epoch, MapVersion, ShardEntry};
use crate::message::{PartnerSet, ProcessTag, VOTE_LIFETIME};
use crate::node::interface::StartClause;
use crate::node::metadata::{load_value, save_value};

const RECORDS_KEY: &str = "relay/partners";

/// A partner that has not been live for this long is dropped, if the live ones are a majority.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);

/// After this time, each write that counts a vote of the previous process is on its other voters. The
/// margin is for clocks that run at different rates.
const START_PULL_DELAY: Duration = VOTE_LIFETIME.saturating_add(Duration::from_millis(100));

pub struct Partners {
    /// For the shards of which this node is a replica or a source.
    records: BTreeMap<ShardId, ShardRecord>,
    is_saved: bool,
    /// Per shard, this node and its saved partners.
    partner_sets: Vec<PartnerSet>,
    first_pull_at: Duration,
    /// The log position of the last save.
    saved_position: LogPosition,
    /// The number of distinct partners before that save, and after it.
    partner_counts: [usize; 2],
}

#[derive(Default, Serialize, Deserialize)]
pub(in crate::node) struct ShardRecord {
    /// The shard's epoch in the map that came with the last generation.
    epoch: Option<Epoch>,
    partner_ids: BTreeSet<NodeId>,
    /// While it is set, the shard may lack writes that this node has voted for.
    start_pull: Option<StartPull>,
}

/// The nodes to pull a shard from.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
enum StartPull {
    /// The partners of earlier processes.
    Partners(BTreeSet<NodeId>),
    /// Those partners are unknown, or one of them no longer has the shard.
    AllHolders,
    /// The map counts this node as a source, but the disk has never held the shard. No operator can
    /// vouch for that.
    AllHoldersForNewDisk,
}

impl Partners {
    pub fn load(store: &dyn Store, shard_count: usize, now: Duration) -> Result<Self, StoreError> {
        Ok(Self {
            records: load_value(store, RECORDS_KEY)?.unwrap_or_default(),
            is_saved: true,
            partner_sets: vec![PartnerSet::default(); shard_count],
            first_pull_at: now + START_PULL_DELAY,
            saved_position: LogPosition(0),
            partner_counts: [0; 2],
        })
    }

    /// Returns the replicas with whose votes a vote of this node in `shard` counts.
    pub fn get_partner_set(&self, shard: ShardId) -> PartnerSet {
        self.partner_sets[usize::from(shard.0)]
    }

    pub fn count_durable_partners(&self, durable_position: LogPosition) -> usize {
        self.partner_counts[usize::from(self.saved_position <= durable_position)]
    }

    fn is_partner(&self, shard: ShardId, node_id: NodeId) -> bool {
        (self.records.get(&shard)).is_some_and(|record| record.partner_ids.contains(&node_id))
    }

    /// Returns whether `shard` has every write that this node has voted for, once the start is confirmed.
    pub fn is_caught_up(&self, shard: ShardId) -> bool {
        (self.records.get(&shard)).is_some_and(|record| record.start_pull.is_none())
    }

    /// For a disk that has every write that the node has voted for, when no further vote follows in
    /// this generation.
    pub fn drop_all_partners(&mut self) {
        self.update_records(|record| record.partner_ids.clear());
    }

    /// For a disk that may be rolled back.
    pub fn require_start_pulls(&mut self) {
        self.update_records(|record| {
            let partner_ids = std::mem::take(&mut record.partner_ids);
            match &mut record.start_pull {
                Some(StartPull::Partners(node_ids)) => node_ids.extend(partner_ids),
                None if !partner_ids.is_empty() => {
                    record.start_pull = Some(StartPull::Partners(partner_ids));
                }
                _ => {}
            }
        });
    }

    pub fn can_cancel_start_pulls(&self) -> bool {
        let mut start_pulls = self.records.values().flat_map(|record| &record.start_pull);
        start_pulls.any(|start_pull| *start_pull != StartPull::AllHoldersForNewDisk)
    }

    /// For a disk that was not restored.
    pub fn cancel_start_pulls(&mut self) {
        self.update_records(|record| {
            (record.start_pull)
                .take_if(|start_pull| *start_pull != StartPull::AllHoldersForNewDisk);
        });
    }

    /// For a node that has never voted.
    pub fn skip_vote_expiry(&mut self) {
        self.first_pull_at = Duration::ZERO;
    }

    /// For a new incarnation, which joins each shard before it votes.
    pub fn forget_records(&mut self) {
        self.records.clear();
        self.is_saved = false;
    }

    fn update_records(&mut self, update: impl FnMut(&mut ShardRecord)) {
        self.records.values_mut().for_each(update);
        self.is_saved = false;
    }
}

impl Context {
    /// Returns whether the witnesses have a map with the epoch of `shard`. Both ends of a join need that,
    /// so that no rollback takes them back to the previous epoch.
    pub fn can_take_part_in_join(&self, shard: ShardId) -> bool {
        self.is_epoch_witnessed(shard) || !self.options.applies(StartClause::JoinNeedsGeneration)
    }

    /// A rollback to the middle of a join must leave a record of where the data came from.
    pub fn can_join_from(&self, shard: ShardId, node_id: NodeId) -> bool {
        self.partners.is_partner(shard, node_id)
            || !self.options.applies(StartClause::JoinNeedsGeneration)
    }

    fn is_epoch_witnessed(&self, shard: ShardId) -> bool {
        let record = self.partners.records.get(&shard);
        record.is_some_and(|record| record.epoch == Some(self.map.get_shard(shard).epoch))
    }

    /// Returns whether this node votes in `shard`, and forms a majority with its live partners.
    pub fn has_live_majority(&self, shard: ShardId) -> bool {
        self.has_majority_with(shard, |_| true)
    }

    /// The same with the partners whose heartbeats say that they vote. Only the node's health uses it.
    pub fn has_voting_majority(&self, shard: ShardId) -> bool {
        self.has_majority_with(shard, |node_id| !self.peers.is_abstaining(node_id, shard))
    }

    fn has_majority_with(&self, shard: ShardId, is_counted: impl Fn(NodeId) -> bool) -> bool {
        let record = self.partners.records.get(&shard);
        let partners = (self.list_live_voters(shard)).filter(|id| {
            record.is_some_and(|record| record.partner_ids.contains(id)) && is_counted(*id)
        });
        self.is_voter(shard) && partners.count() + 1 >= self.map.get_shard(shard).get_quorum_size()
    }

    /// Returns the shards of this node and `peer_id` in which the peer cannot count on its vote.
    pub fn list_abstained_shards(&self, peer_id: NodeId) -> Vec<ShardId> {
        let is_stalled = self.is_sync_stalled || self.lag.is_read_stalled();
        let shards = self.peers.list_shared_shards(peer_id).iter().copied();
        shards
            .filter(|shard| is_stalled || !self.is_voter(*shard))
            .collect()
    }

    /// Returns whether [`Self::add_partners`] would change anything.
    pub fn has_partner_additions(&self) -> bool {
        self.list_recorded_shards().any(|(shard, entry)| {
            !self.is_epoch_witnessed(shard)
                || (self.list_live_candidates(entry)).any(|id| !self.partners.is_partner(shard, id))
        })
    }

    /// Adds the live candidates, in the shards that have not changed since `map_version`.
    pub fn add_partners(&mut self, map_version: MapVersion) {
        let (own_id, map) = (self.get_node_id(), self.map.clone());
        // A disk of an earlier release has no records, and its first start has decided what it pulls.
        let has_all_records = !self.generations.is_disk_upgraded();
        for shard in Vec::from_iter(self.list_recorded_shards().map(|(shard, _)| shard)) {
            let entry = map.get_shard(shard);
            let live_ids = Vec::from_iter(self.list_live_candidates(entry));
            let record = self
                .partners
                .records
                .entry(shard)
                .or_insert_with(|| ShardRecord {
                    start_pull: (has_all_records && entry.is_source(own_id))
                        .then_some(StartPull::AllHoldersForNewDisk),
                    ..ShardRecord::default()
                });
            if entry.get_change_version() <= map_version {
                record.epoch = Some(entry.epoch);
                record.partner_ids.extend(live_ids);
            }
        }
        self.partners.is_saved = false;
    }

    /// Drops the partners that are silent or have left, and the records of the shards that this node has left.
    pub fn drop_partners(&mut self) {
        let (own_id, map) = (self.get_node_id(), self.map.clone());
        let start_time = self.identity.get_start_time();
        let is_silent =
            |id| self.now >= self.peers.get_last_live_time(id).max(start_time) + SILENCE_TIMEOUT;
        let mut dropped = Vec::new();
        for (&shard, record) in &self.partners.records {
            let is_dropped = |id: &&NodeId| {
                !is_candidate(map.get_shard(shard), **id)
                    || map.is_lost(**id)
                    || (is_silent(**id) && self.has_live_majority(shard))
            };
            dropped.extend(
                record
                    .partner_ids
                    .iter()
                    .filter(is_dropped)
                    .map(|id| (shard, *id)),
            );
        }
        let follows_departures = self
            .options
            .applies(StartClause::DepartedPartnerNeedsAllHolders);
        let Partners {
            records, is_saved, ..
        } = &mut self.partners;
        for (shard, node_id) in dropped {
            records
                .entry(shard)
                .or_default()
                .partner_ids
                .remove(&node_id);
            *is_saved = false;
        }
        records.retain(|shard, record| {
            let entry = map.get_shard(*shard);
            if record.awaits_departed_partner(entry) {
                record.start_pull = follows_departures.then_some(StartPull::AllHolders);
                *is_saved = false;
            }
            *is_saved &= is_candidate(entry, own_id);
            is_candidate(entry, own_id)
        });
    }

    /// For a disk whose partners are unknown.
    pub fn require_all_holders(&mut self) {
        for shard in Vec::from_iter(self.list_recorded_shards().map(|(shard, _)| shard)) {
            let start_pull = &mut self.partners.records.entry(shard).or_default().start_pull;
            if self.generations.is_disk_new() {
                *start_pull = Some(StartPull::AllHoldersForNewDisk);
            } else if *start_pull != Some(StartPull::AllHoldersForNewDisk) {
                *start_pull = Some(StartPull::AllHolders);
            }
        }
        self.partners.is_saved = false;
    }

    /// Logs the changed records, and makes later votes name their partners. Such a vote waits for an
    /// fsync, and every earlier one has its write before the records in the log.
    pub fn save_partners(&mut self) -> Result<(), StoreError> {
        let partners = &mut self.partners;
        if std::mem::replace(&mut partners.is_saved, true) {
            return Ok(());
        }
        let node_ids = partners
            .records
            .values()
            .flat_map(|record| &record.partner_ids);
        let durable_count = partners.count_durable_partners(self.durable_position);
        partners.partner_counts = [durable_count, BTreeSet::from_iter(node_ids).len()];
        partners.saved_position = save_value(&mut self.store, RECORDS_KEY, &partners.records)?;
        self.store.request_sync();
        self.update_partner_sets();
        Ok(())
    }

    /// Call it after the partners, their processes or the map have changed.
    pub fn update_partner_sets(&mut self) {
        let (own_id, partners) = (self.get_node_id(), &mut self.partners);
        let own_tag = ProcessTag::from_boot_id(self.identity.get_start().boot_id);
        partners.partner_sets.fill(PartnerSet::default());
        for (shard, record) in &partners.records {
            let entry = self.map.get_shard(*shard);
            let set = &mut partners.partner_sets[usize::from(shard.0)];
            set.replicas =
                entry.select_replicas(|id| id == own_id || record.partner_ids.contains(&id));
            for (tag, &node_id) in std::iter::zip(&mut set.process_tags, &entry.replicas) {
                *tag = match node_id == own_id {
                    true => own_tag,
                    false => self.peers.get_process_tag(node_id),
                };
            }
        }
    }

    /// Returns whether the pulls of [`Self::list_unpulled_shards`] may begin.
    pub fn can_start_pulls(&self) -> bool {
        self.generations.is_start_confirmed()
            && (self.now >= self.partners.first_pull_at
                || !self.options.applies(StartClause::PullAwaitsVoteExpiry))
    }

    /// Returns the shards of which the map makes this node a source, but which it must pull first.
    pub fn list_unpulled_shards(&self) -> impl Iterator<Item = ShardId> {
        let records = self.partners.records.iter();
        let shards =
            records.filter_map(|(shard, record)| record.start_pull.as_ref().and(Some(*shard)));
        shards.filter(|shard| self.map.get_shard(*shard).is_source(self.get_node_id()))
    }

    /// Returns the nodes that together have every write of `shard` that this disk may lack.
    pub fn list_start_sources(&self, shard: ShardId) -> Vec<NodeId> {
        let record = self.partners.records.get(&shard);
        let mut node_ids = match record.and_then(|record| record.start_pull.as_ref()) {
            None => Vec::new(),
            Some(StartPull::Partners(node_ids)) => Vec::from_iter(node_ids.iter().copied()),
            Some(_) => Vec::from_iter(list_candidates(self.map.get_shard(shard))),
        };
        node_ids.retain(|id| *id != self.get_node_id() && !self.map.is_lost(*id));
        node_ids
    }

    /// Lets the node vote in `shard`. A crash before the next save only repeats the pulls.
    pub fn finish_start_pull(&mut self, shard: ShardId) {
        if let Some(record) = self.partners.records.get_mut(&shard) {
            (record.start_pull, self.partners.is_saved) = (None, false);
            self.verify_shard(shard);
        }
    }

    fn list_recorded_shards(&self) -> impl Iterator<Item = (ShardId, &ShardEntry)> {
        let shards = (self.held_shards.iter()).map(|shard| (*shard, self.map.get_shard(*shard)));
        shards.filter(|(_, entry)| is_candidate(entry, self.get_node_id()))
    }

    fn list_live_candidates(&self, entry: &ShardEntry) -> impl Iterator<Item = NodeId> {
        list_candidates(entry).filter(|id| self.peers.is_live(*id) && !self.map.is_lost(*id))
    }
}

impl ShardRecord {
    /// A partner that is joining in a later epoch has lost its data or left the shard in between.
    fn awaits_departed_partner(&self, entry: &ShardEntry) -> bool {
        let has_departed = |node_id: &NodeId| match self.epoch == Some(entry.epoch) {
            true => !is_candidate(entry, *node_id),
            false => !entry.is_source(*node_id),
        };
        matches!(&self.start_pull, Some(StartPull::Partners(ids)) if ids.iter().any(has_departed))
    }
}

/// Returns the holders without the target of a copy, which can neither vote nor be joined from.
fn list_candidates(entry: &ShardEntry) -> impl Iterator<Item = NodeId> {
    entry.list_sources().chain(entry.joining.iter().copied())
}

fn is_candidate(entry: &ShardEntry, node_id: NodeId) -> bool {
    list_candidates(entry).any(|candidate_id| candidate_id == node_id)
}
