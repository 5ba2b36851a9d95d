//! The receiving side of shard moves and joins.
//!
//! The map says what to transfer, so nothing here is persisted. An empty shard is first
//! imported, during which it stores no write. After a restart the import continues, and the pulls
//! repeat and cost only what is still missing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::seq::IndexedRandom;
use sorrel_store::{ImportState, LogPosition, ShardId, StoreError};
use sorrel_wire::frame::NodeId;

use super::anti_entropy::build_shard_query;
use super::context::Context;
use super::interface::Action;
use super::sync::{PullOutcome, PullResult, Pulls, Purpose, build_page_query};
use crate::map::{Epoch, MapChange, MovePhase, ShardEntry};
use crate::message::{SpaceLevel, SyncQuery};

/// How often a node repeats a proposal whose effect is not in its map yet.
pub const PROPOSAL_INTERVAL: Duration = Duration::from_secs(1);

/// Concurrent copies, and separately concurrent joins, that compare their shards.
const MAX_PULL_COUNT: usize = 4;

/// The same for those that import. Between regions, one TCP connection carries about 50 MB/s.
const MAX_IMPORT_COUNT: usize = 8;

/// While a replica joins, its shard tolerates one failure less. So the bulk copy repeats, up to
/// [`MAX_COPY_ROUNDS`] times, until a round fetches no more than this.
const MAX_REMAINDER_CELLS: u64 = 4096;
const MAX_COPY_ROUNDS: u32 = 3;

/// A failed pull that has fetched nothing is followed by a pause of its own duration, within these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// A join without a majority of sources ends only after this long without an open offer, because a
/// replaced replica may have the last copy. It repeats its offer every second.
const OFFER_TIMEOUT: Duration = Duration::from_secs(3);

/// A pull without any answer fails after 3 s, unless the peer has its request. So an older one gets
/// answers, or waits for the peer, a rate limit or the store.
const ACTIVE_PULL_AGE: Duration = Duration::from_secs(4);

/// Each visit of all transfers takes time in proportion to the shards, and so does each map that their
/// proposals cause. If the transfers times the shards exceed this, both happen once per [`BATCH_INTERVAL`].
const MAX_UNBATCHED_WORK: usize = 256 * 256;
const BATCH_INTERVAL: Duration = Duration::from_secs(1);

/// It never has a value.
const IMPORT_KEY: &[u8] = b"relay/import";

#[derive(Default)]
pub struct Transfers {
    transfers: BTreeMap<ShardId, Transfer>,
    /// See [`get_class_index`].
    classes: [PullClass; 4],
    next_batch_at: Duration,
}

/// The transfers that share a limit on their pulls.
#[derive(Default)]
struct PullClass {
    /// The source of each open pull.
    busy_ids: Vec<NodeId>,
    /// The shards that have found no free slot since the last visit of all transfers.
    waiting_shards: VecDeque<ShardId>,
}

struct Transfer {
    /// `Copy` or `Join`.
    purpose: Purpose,
    epoch: Epoch,
    /// The start and the source of its open pull.
    open_pull: Option<(Duration, NodeId)>,
    /// When it last fetched cells, completed a pull, or waited for other work of this node.
    progressed_at: Option<Duration>,
    /// Its import has not ended yet.
    is_importing: bool,
    next_attempt_at: Duration,
    /// When it started, or when a former holder last offered the shard.
    offered_at: Duration,
    copy_round_count: u32,
    /// The sources from which a join has pulled completely in `epoch`.
    pulled_sources: BTreeSet<NodeId>,
    /// The same for the other joining replicas.
    pulled_joiners: BTreeSet<NodeId>,
    /// The sources from which a pull has ended, with any result.
    attempted_sources: BTreeSet<NodeId>,
    /// The log position that makes the finished transfer durable.
    end_position: Option<LogPosition>,
}

impl Transfers {
    pub fn count_transfers(&self) -> usize {
        self.transfers.len()
    }

    /// Returns the time since each transfer last made progress, if it has made any.
    pub fn list_idle_times(&self, now: Duration) -> BTreeMap<ShardId, Duration> {
        let idle_times = self.transfers.iter().filter_map(|(shard, transfer)| {
            let idle_time = match transfer.open_pull {
                Some((since, _)) if now >= since + ACTIVE_PULL_AGE => Duration::ZERO,
                _ => now - transfer.progressed_at?,
            };
            Some((*shard, idle_time))
        });
        idle_times.collect()
    }

    /// Starts the transfers that the map asks for, and forgets those of other epochs. A node whose
    /// disk is not registered waits, because registering it changes the epochs.
    pub fn handle_map_change(&mut self, context: &mut Context) -> Result<(), StoreError> {
        let mut previous = std::mem::take(&mut self.transfers);
        let map = context.map.clone();
        for (shard, entry) in map.list_shards() {
            let Some(purpose) = find_purpose(entry, context.get_node_id()) else {
                context.store.finish_import(shard);
                continue;
            };
            // A removed node never registers, but must end its imports to offer those shards.
            if !context.is_registered() {
                continue;
            }
            let transfer = previous.remove(&shard);
            let is_after_copy = (transfer.as_ref())
                .is_some_and(|transfer| transfer.purpose != purpose && purpose == Purpose::Join);
            let transfer = transfer.filter(|transfer| transfer.is_for(purpose, entry.epoch));
            // The join that follows a copy has little left to fetch.
            if transfer.is_none() && !is_after_copy {
                context.store.start_import(shard)?;
            }
            let transfer = transfer.unwrap_or(Transfer {
                purpose,
                epoch: entry.epoch,
                open_pull: None,
                progressed_at: None,
                is_importing: context.is_importing(shard),
                next_attempt_at: context.now,
                offered_at: context.now,
                copy_round_count: 0,
                pulled_sources: BTreeSet::new(),
                pulled_joiners: BTreeSet::new(),
                attempted_sources: BTreeSet::new(),
                end_position: None,
            });
            self.transfers.insert(shard, transfer);
        }
        Ok(())
    }

    /// Continues the transfer of `outcome`, and gives a free slot to the next that waits.
    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        pulls: &mut Pulls,
        outcome: &PullOutcome,
    ) -> Result<(), StoreError> {
        self.record_outcome(context, outcome);
        if !context.generations.is_start_confirmed() {
            return Ok(());
        }
        let can_propose = !self.is_batched(context);
        self.advance_transfer(context, pulls, outcome.shard, can_propose)?;
        let index = get_class_index(outcome.purpose, outcome.is_import);
        while self.classes[index].has_slot(outcome.is_import)
            && let Some(shard) = self.classes[index].waiting_shards.pop_front()
        {
            self.advance_transfer(context, pulls, shard, can_propose)?;
        }
        Ok(())
    }

    fn record_outcome(&mut self, context: &mut Context, outcome: &PullOutcome) {
        let Some(transfer) = (self.transfers.get_mut(&outcome.shard))
            .filter(|transfer| transfer.is_for(outcome.purpose, outcome.epoch))
        else {
            return;
        };
        let busy_ids = &mut self.classes[transfer.get_class_index()].busy_ids;
        if transfer.open_pull.take().is_some()
            && let Some(index) = busy_ids.iter().position(|id| *id == outcome.peer_id)
        {
            busy_ids.swap_remove(index);
        }
        if outcome.result == PullResult::Complete || outcome.fetched_count > 0 {
            transfer.progressed_at = Some(context.now);
        }
        let wasted_duration =
            (context.now - outcome.started_at) * u32::from(outcome.fetched_count == 0);
        let retry_at = context.now + wasted_duration.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        if outcome.is_import {
            match outcome.result {
                PullResult::Complete => {}
                // The pulls still exchange tombstones, and continue once there is space.
                PullResult::OutOfSpace => context.store.finish_import(outcome.shard),
                PullResult::Failed => transfer.next_attempt_at = retry_at,
            }
            return;
        }
        transfer.attempted_sources.insert(outcome.peer_id);
        if outcome.result != PullResult::Complete {
            transfer.next_attempt_at = retry_at;
        } else if outcome.purpose == Purpose::Join && !outcome.is_quorum_read {
            transfer.pulled_joiners.insert(outcome.peer_id);
        } else if outcome.purpose == Purpose::Join {
            transfer.pulled_sources.insert(outcome.peer_id);
        } else if outcome.fetched_count > MAX_REMAINDER_CELLS {
            transfer.copy_round_count += 1;
        } else {
            transfer.copy_round_count = MAX_COPY_ROUNDS;
        }
    }

    pub fn record_offer(&mut self, shard: ShardId, now: Duration) {
        if let Some(transfer) = self.transfers.get_mut(&shard) {
            transfer.offered_at = now;
        }
    }

    /// Forgets what the transfer of `shard` has fetched, because damage may have taken part of it.
    pub fn restart_transfer(&mut self, shard: ShardId) {
        if let Some(transfer) = self.transfers.get_mut(&shard) {
            transfer.pulled_sources.clear();
            transfer.pulled_joiners.clear();
            transfer.attempted_sources.clear();
            transfer.end_position = None;
        }
    }

    /// Returns whether [`Self::advance_transfers`] should run in this tick.
    pub fn is_visit_due(&self, context: &Context) -> bool {
        !self.is_batched(context) || context.now >= self.next_batch_at
    }

    fn is_batched(&self, context: &Context) -> bool {
        self.transfers.len() * context.map.get_layout().get_shard_count() > MAX_UNBATCHED_WORK
    }

    /// Visits all transfers: starts the pulls that are due, and proposes the end of those that are durable.
    pub fn advance_transfers(
        &mut self,
        context: &mut Context,
        pulls: &mut Pulls,
    ) -> Result<(), StoreError> {
        // An unconfirmed start may still draw a new incarnation, or find that its map is outdated.
        if !context.generations.is_start_confirmed() {
            return Ok(());
        }
        let can_propose = self.is_visit_due(context);
        if can_propose {
            self.next_batch_at = context.now + BATCH_INTERVAL;
        }
        self.classes = Default::default();
        for (shard, transfer) in &mut self.transfers {
            transfer.poll_import(context, *shard)?;
            let busy_ids = &mut self.classes[transfer.get_class_index()].busy_ids;
            busy_ids.extend(transfer.open_pull.map(|(_, source_id)| source_id));
        }
        let mut shards = Vec::from_iter(self.transfers.keys().copied());
        // A joining replica costs its shard a vote.
        shards.sort_by_cached_key(|shard| self.transfers[shard].get_class_index());
        for shard in shards {
            self.advance_transfer(context, pulls, shard, can_propose)?;
        }
        Ok(())
    }

    fn advance_transfer(
        &mut self,
        context: &mut Context,
        pulls: &mut Pulls,
        shard: ShardId,
        can_propose: bool,
    ) -> Result<(), StoreError> {
        let transfer = self.transfers.get_mut(&shard);
        let Some(transfer) = transfer.filter(|transfer| transfer.open_pull.is_none()) else {
            return Ok(());
        };
        transfer.poll_import(context, shard)?;
        let purpose = transfer.purpose;
        if context.now < transfer.next_attempt_at
            || context.corrupt_cells.isolated_shards.contains(&shard)
            || context.offered_shards.contains(&shard)
            || (purpose == Purpose::Join && !context.can_take_part_in_join(shard))
        {
            return Ok(());
        }
        let class = &mut self.classes[transfer.get_class_index()];
        if let Some(change) = transfer.find_proposal(context, shard) {
            if can_propose {
                context.actions.push_back(Action::Propose(change));
                transfer.next_attempt_at = context.now + PROPOSAL_INTERVAL;
            }
            return Ok(());
        }
        if transfer.end_position.is_some() {
            return Ok(());
        }
        if !class.has_slot(transfer.is_importing) {
            transfer.progressed_at = Some(context.now);
            class.waiting_shards.push_back(shard);
        } else if let Some(query) = build_first_query(context, shard) {
            if let Some(source_id) = transfer.select_source(context, shard, &class.busy_ids) {
                class.busy_ids.push(source_id);
                transfer.open_pull = Some((context.now, source_id));
                pulls.start_pull(context, purpose, source_id, shard, query);
            }
        } else {
            transfer.progressed_at = Some(context.now);
        }
        Ok(())
    }
}

impl PullClass {
    fn has_slot(&self, is_import: bool) -> bool {
        self.busy_ids.len()
            < if is_import {
                MAX_IMPORT_COUNT
            } else {
                MAX_PULL_COUNT
            }
    }
}

impl Transfer {
    fn get_class_index(&self) -> usize {
        get_class_index(self.purpose, self.is_importing)
    }

    fn is_for(&self, purpose: Purpose, epoch: Epoch) -> bool {
        self.purpose == purpose && self.epoch == epoch
    }

    fn poll_import(&mut self, context: &mut Context, shard: ShardId) -> Result<(), StoreError> {
        if context.map.get_shard(shard).list_sources().next().is_none() {
            context.store.finish_import(shard);
        }
        if self.is_importing && !context.is_importing(shard) {
            self.is_importing = false;
            // A rollback is detected by the log position, which an import does not advance.
            let position = context.store.set_metadata(IMPORT_KEY, None)?;
            context.identity.record_write(position);
        }
        Ok(())
    }

    fn is_complete(&self, context: &Context, entry: &ShardEntry) -> bool {
        if self.is_importing {
            return false;
        }
        if self.purpose == Purpose::Copy {
            return self.copy_round_count >= MAX_COPY_ROUNDS;
        }
        let sources = entry.list_sources();
        let pulled = sources.filter(|node_id| self.pulled_sources.contains(node_id));
        // The sources beyond the required ones cost little, and cover a cell that one has discarded.
        let mut live_sources = entry.list_sources().filter(|id| context.peers.is_live(*id));
        pulled.count() >= entry.get_required_source_count()
            && live_sources.all(|node_id| self.attempted_sources.contains(&node_id))
            && self.list_awaited_joiners(context, entry).is_empty()
            && (entry.has_source_quorum() || context.now >= self.offered_at + OFFER_TIMEOUT)
    }

    /// Returns the joining replicas that a join has yet to pull from. With fewer than a majority of
    /// sources, what they have kept may be the only copy of a confirmed cell.
    fn list_awaited_joiners(&self, context: &Context, entry: &ShardEntry) -> Vec<NodeId> {
        if self.purpose != Purpose::Join || entry.has_source_quorum() {
            return Vec::new();
        }
        let others = (entry.joining.iter().copied()).filter(|id| *id != context.get_node_id());
        let awaited =
            others.filter(|id| !context.map.is_lost(*id) && !self.pulled_joiners.contains(id));
        awaited.collect()
    }

    fn find_proposal(&mut self, context: &mut Context, shard: ShardId) -> Option<MapChange> {
        let node_id = context.get_node_id();
        if self.purpose == Purpose::Copy && context.space.get_level() > SpaceLevel::Normal {
            return Some(MapChange::CancelMove { shard, to: node_id });
        }
        if self.purpose == Purpose::Join {
            let entry = context.map.get_shard(shard);
            let min_loss_number = context.identity.get_min_loss_number();
            if entry.has_loss_below(min_loss_number) {
                return Some(MapChange::RenumberLosses { min_loss_number });
            }
            if entry.has_unrecorded_loss() {
                return Some(MapChange::RecordLosses);
            }
        }
        if self.end_position.is_none() && self.is_complete(context, context.map.get_shard(shard)) {
            let position = context.store.get_applied_position();
            self.end_position = Some(position);
            context.store.request_sync();
        }
        // The replaced replica deletes the shard after the join, so a crash must not undo it.
        (self.end_position? <= context.durable_position).then_some(match self.purpose {
            Purpose::Copy => MapChange::FinishCopy { shard, to: node_id },
            _ => MapChange::FinishJoin {
                shard,
                epoch: self.epoch,
                node_id,
            },
        })
    }

    /// An import prefers the sources that occur least often in `busy_ids`.
    fn select_source(
        &self,
        context: &mut Context,
        shard: ShardId,
        busy_ids: &[NodeId],
    ) -> Option<NodeId> {
        let entry = context.map.get_shard(shard);
        let sources = entry
            .list_sources()
            .filter(|id| !self.pulled_sources.contains(id));
        let mut candidates: Vec<_> = sources.collect();
        if !self.is_importing {
            candidates.extend(self.list_awaited_joiners(context, entry));
        }
        let is_allowed = |id| self.purpose == Purpose::Copy || context.can_join_from(shard, id);
        candidates.retain(|id| context.peers.is_live(*id) && is_allowed(*id));
        if self.is_importing {
            let count_pulls = |id: &NodeId| busy_ids.iter().filter(|other| *other == id).count();
            let min_count = candidates.iter().map(count_pulls).min();
            candidates.retain(|id| Some(count_pulls(id)) == min_count);
        }
        // After a pull from the replaced replica, the join can end beside any half of the voters.
        (entry
            .find_move(MovePhase::Joining)
            .map(|shard_move| shard_move.from))
        .filter(|id| {
            candidates.contains(id) && !self.is_importing && self.attempted_sources.is_empty()
        })
        .or_else(|| candidates.choose(&mut context.rng).copied())
    }
}

/// Returns the silent nodes without which this node cannot join a shard, or serve a join.
pub fn list_blocking_nodes(context: &Context) -> BTreeSet<NodeId> {
    let own_id = context.get_node_id();
    let mut node_ids = BTreeSet::from_iter(context.list_blocking_witnesses());
    for (_, entry) in context.list_own_shards() {
        let required_count = match context.is_registered() {
            true if entry.joining.contains(&own_id) => entry.get_required_source_count(),
            true => continue,
            false => entry.get_quorum_size(),
        };
        let (live_ids, silent_ids): (Vec<_>, Vec<_>) = (entry.list_sources())
            .filter(|id| *id != own_id)
            .partition(|id| context.peers.is_reachable(*id));
        if live_ids.len() < required_count {
            node_ids.extend(silent_ids);
        }
    }
    node_ids
}

fn get_class_index(purpose: Purpose, is_import: bool) -> usize {
    2 * usize::from(purpose == Purpose::Copy) + usize::from(is_import)
}

/// Returns `None` while the store is writing the end of an import.
fn build_first_query(context: &Context, shard: ShardId) -> Option<SyncQuery> {
    match context.store.get_import_state(shard) {
        ImportState::Inactive => Some(build_shard_query(context, shard)),
        ImportState::Open(first_key) => Some(build_page_query(first_key)),
        ImportState::Closing => None,
    }
}

/// Returns the transfer that `entry` asks of `node_id`.
fn find_purpose(entry: &ShardEntry, node_id: NodeId) -> Option<Purpose> {
    if entry.joining.contains(&node_id) {
        return Some(Purpose::Join);
    }
    let shard_move = entry.find_move(MovePhase::Copying)?;
    (shard_move.to == node_id).then_some(Purpose::Copy)
}
