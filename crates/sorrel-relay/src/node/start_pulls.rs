//! The pulls with which a node that may have been rolled back catches up, before it votes in a shard.
//!
//! It needs all [start sources](Context::list_start_sources), which answer even if they are waiting too.
//! A majority of voters is also enough, because it intersects every write quorum outside this node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use sorrel_store::{ShardId, StoreError};
use sorrel_wire::frame::NodeId;

use super::anti_entropy::build_shard_query;
use super::context::Context;
use super::sync::{PeerCondition, PullOutcome, PullResult, Pulls, Purpose};
use crate::map::Epoch;

const MAX_PULL_COUNT: usize = 8;

const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct StartPulls {
    /// The shards to look at before the next tick.
    queue: Vec<ShardId>,
    /// The shards with an open pull.
    pulling_shards: BTreeSet<ShardId>,
    progress: BTreeMap<(ShardId, Epoch), Progress>,
}

#[derive(Default)]
struct Progress {
    pulled_ids: BTreeSet<NodeId>,
    /// Those that have answered as voters.
    pulled_voter_ids: BTreeSet<NodeId>,
    /// Set once a pull has failed.
    retry_at: Option<Duration>,
}

impl StartPulls {
    /// Looks at every waiting shard again.
    pub fn check_shards(
        &mut self,
        context: &mut Context,
        pulls: &mut Pulls,
    ) -> Result<(), StoreError> {
        if !context.generations.is_start_confirmed() {
            self.queue.clear();
            self.progress.clear();
            return Ok(());
        }
        self.progress.retain(|(shard, epoch), _| {
            !context.partners.is_caught_up(*shard) && context.map.get_shard(*shard).epoch == *epoch
        });
        self.queue = context.list_unpulled_shards().collect();
        // All nodes take the shards in one order, so that the first pulls complete majorities. Those
        // whose pulls have failed follow in random order, so that none takes every turn.
        self.queue.shuffle(&mut context.rng);
        self.queue.sort_by_cached_key(|shard| {
            let progress = (self.progress).get(&(*shard, context.map.get_shard(*shard).epoch));
            (progress.is_none_or(|progress| progress.retry_at.is_none())).then_some(*shard)
        });
        self.advance_shards(context, pulls)
    }

    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        pulls: &mut Pulls,
        outcome: &PullOutcome,
    ) -> Result<(), StoreError> {
        self.pulling_shards.remove(&outcome.shard);
        if let Some(progress) = self.progress.get_mut(&(outcome.shard, outcome.epoch)) {
            // A peer that answers `Importing` has nothing that it has voted for.
            if outcome.result == PullResult::Complete
                || outcome.peer_condition == Some(PeerCondition::Importing)
            {
                progress.pulled_ids.insert(outcome.peer_id);
                (progress.pulled_voter_ids)
                    .extend(outcome.is_quorum_read.then_some(outcome.peer_id));
            } else {
                progress.retry_at = Some(context.now + RETRY_DELAY);
            }
            self.queue.push(outcome.shard);
        }
        self.advance_shards(context, pulls)
    }

    fn advance_shards(
        &mut self,
        context: &mut Context,
        pulls: &mut Pulls,
    ) -> Result<(), StoreError> {
        while self.pulling_shards.len() < MAX_PULL_COUNT
            && let Some(shard) = self.queue.pop()
        {
            let entry = context.map.get_shard(shard);
            let progress = self.progress.entry((shard, entry.epoch)).or_default();
            let mut source_ids = context.list_start_sources(shard);
            source_ids.retain(|node_id| !progress.pulled_ids.contains(node_id));
            if source_ids.is_empty() || progress.pulled_voter_ids.len() >= entry.get_quorum_size() {
                context.finish_start_pull(shard);
            } else if context.can_start_pulls()
                && progress.retry_at.is_none_or(|time| context.now >= time)
                && !self.pulling_shards.contains(&shard)
                && let Some((purpose, peer_id)) = progress.select_pull(context, shard, &source_ids)
            {
                self.pulling_shards.insert(shard);
                let query = build_shard_query(context, shard);
                pulls.start_pull(context, purpose, peer_id, shard, query);
            }
        }
        // A save takes time in proportion to the shards, so while pulls run it is left to the tick.
        match self.pulling_shards.is_empty() {
            true => context.save_partners(),
            false => Ok(()),
        }
    }

    /// Returns the start sources that this node has yet to pull a shard from.
    pub fn list_awaited_nodes(&self, context: &Context) -> Vec<NodeId> {
        let mut awaited_ids = BTreeSet::new();
        for shard in context.list_unpulled_shards() {
            let progress = self
                .progress
                .get(&(shard, context.map.get_shard(shard).epoch));
            let is_awaited =
                |id: &NodeId| progress.is_none_or(|progress| !progress.pulled_ids.contains(id));
            awaited_ids.extend(
                context
                    .list_start_sources(shard)
                    .into_iter()
                    .filter(is_awaited),
            );
        }
        // Before the start is confirmed no pull runs, and the live sources are not what it waits for.
        awaited_ids
            .retain(|id| context.generations.is_start_confirmed() || !context.peers.is_live(*id));
        Vec::from_iter(awaited_ids)
    }
}

impl Progress {
    /// Selects one of `source_ids`, or a voter if they may not all answer.
    fn select_pull(
        &self,
        context: &mut Context,
        shard: ShardId,
        source_ids: &[NodeId],
    ) -> Option<(Purpose, NodeId)> {
        let live_ids = source_ids.iter().filter(|id| context.peers.is_live(**id));
        let mut candidates = Vec::from_iter(live_ids.map(|id| (Purpose::StartSource, *id)));
        let voter_ids = Vec::from_iter(context.list_live_voters(shard));
        if (candidates.len() < source_ids.len() || self.retry_at.is_some())
            && voter_ids.len() >= context.map.get_shard(shard).get_quorum_size()
        {
            let voter_ids = voter_ids
                .iter()
                .filter(|id| !self.pulled_voter_ids.contains(id));
            candidates.extend(voter_ids.map(|id| (Purpose::StartVoter, *id)));
        }
        candidates.choose(&mut context.rng).copied()
    }
}
