//! Schedules pulls between the replicas of a shard, and expires tombstones after them.
//!
//! Heartbeats carry a summary of the shards that two nodes share. While it matches, anti-entropy
//! sends nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use sorrel_store::{ShardId, StoreError, Summary};
use sorrel_wire::frame::NodeId;

use super::context::Context;
use super::sync::{PullOutcome, PullResult, Pulls, Purpose};
use crate::map::Epoch;
use crate::message::SyncQuery;

/// The least time between two pulls of a shard from one peer. Under load the summaries always
/// differ by the writes in flight.
const PULL_INTERVAL: Duration = Duration::from_secs(1);

/// The same for a node without space, whose difference stays large.
const OUT_OF_SPACE_INTERVAL: Duration = Duration::from_secs(5);

const MAX_PULLS_PER_PEER: usize = 4;

/// A shard whose last complete pull from a peer is older than this does not count as caught up.
const MAX_SYNC_AGE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct AntiEntropy {
    /// The shards of which this node is a replica.
    shards: BTreeMap<ShardId, ShardState>,
    pull_counts: BTreeMap<NodeId, usize>,
}

struct ShardState {
    epoch: Epoch,
    peers: BTreeMap<NodeId, PeerState>,
    /// One pull at a time, so that a missed cell is fetched from one peer only.
    is_pulling: bool,
    rotated_at: Duration,
    next_rotation_at: Duration,
}

#[derive(Default)]
struct PeerState {
    /// Since when the summaries are known to differ.
    differs_since: Option<Duration>,
    next_pull_at: Duration,
    /// When the last complete pull started.
    synced_at: Option<Duration>,
    /// When the last pull that delivered all tombstones started.
    cleared_at: Duration,
}

impl AntiEntropy {
    pub fn handle_map_change(&mut self, context: &mut Context) {
        let mut previous = std::mem::take(&mut self.shards);
        let map = context.map.clone();
        let own_id = context.get_node_id();
        let shards = map.list_shards();
        for (shard, entry) in shards.filter(|(_, entry)| entry.replicas.contains(&own_id)) {
            let state = previous.remove(&shard);
            let state = state.filter(|state| state.epoch == entry.epoch);
            let state = state.unwrap_or_else(|| ShardState {
                epoch: entry.epoch,
                peers: (entry.replicas.iter().filter(|id| **id != own_id))
                    .map(|node_id| (*node_id, PeerState::default()))
                    .collect(),
                is_pulling: false,
                rotated_at: context.now,
                next_rotation_at: draw_rotation_time(context),
            });
            self.shards.insert(shard, state);
        }
    }

    /// Compares a heartbeat's summary, from a peer with the same map, with this node's.
    pub fn handle_summary(&mut self, context: &Context, peer_id: NodeId, summary: Summary) {
        let own_summary = context.summarize_shared_shards(peer_id);
        let is_equal = summary == own_summary;
        // A peer that returns with fewer cells pulls first, which usually leaves no difference.
        let live_since = context.peers.get_live_since(peer_id);
        if summary.cell_count < own_summary.cell_count
            && live_since.is_none_or(|live_since| context.now < live_since + PULL_INTERVAL)
        {
            return;
        }
        for shard in context.peers.list_shared_shards(peer_id) {
            let Some(peer) = self.find_peer(*shard, peer_id) else {
                continue;
            };
            if is_equal {
                peer.differs_since = None;
                peer.synced_at = Some(context.now);
                peer.cleared_at = context.now;
            } else {
                peer.differs_since.get_or_insert(context.now);
            }
        }
    }

    pub fn handle_outcome(&mut self, context: &Context, outcome: &PullOutcome) {
        *self.pull_counts.entry(outcome.peer_id).or_default() -= 1;
        let state = self.shards.get_mut(&outcome.shard);
        let Some(state) = state.filter(|state| state.epoch == outcome.epoch) else {
            return;
        };
        state.is_pulling = false;
        let Some(peer) = state.peers.get_mut(&outcome.peer_id) else {
            return;
        };
        match outcome.result {
            PullResult::Complete => peer.synced_at = peer.synced_at.max(Some(outcome.started_at)),
            PullResult::OutOfSpace => {
                peer.synced_at = None;
                peer.next_pull_at = context.now + OUT_OF_SPACE_INTERVAL;
            }
            PullResult::Failed => return,
        }
        peer.cleared_at = peer.cleared_at.max(outcome.started_at);
    }

    /// Starts the pulls that are due, longest waiting first.
    pub fn start_pulls(&mut self, context: &mut Context, pulls: &mut Pulls) {
        let mut candidates = Vec::new();
        for (shard, state) in self.shards.iter().filter(|(_, state)| !state.is_pulling) {
            for (peer_id, peer) in &state.peers {
                if let Some(differs_since) = peer.differs_since
                    && context.now >= peer.next_pull_at
                    && context.is_voter(*shard)
                    && context.peers.is_live(*peer_id)
                {
                    candidates.push((differs_since, *shard, *peer_id));
                }
            }
        }
        candidates.sort_unstable();
        for (_, shard, peer_id) in candidates {
            let pull_count = self.pull_counts.entry(peer_id).or_default();
            if let Some(state) = self.shards.get_mut(&shard)
                && let Some(peer) = state.peers.get_mut(&peer_id)
                && !state.is_pulling
                && *pull_count < MAX_PULLS_PER_PEER
            {
                *pull_count += 1;
                state.is_pulling = true;
                peer.differs_since = None;
                peer.next_pull_at = context.now + PULL_INTERVAL;
                let query = build_shard_query(context, shard);
                pulls.start_pull(context, Purpose::AntiEntropy, peer_id, shard, query);
            }
        }
    }

    /// Expires the older tombstone generation of each shard in which that is safe.
    ///
    /// That generation was complete at the last rotation. A pull from every other replica has
    /// started since, so none of them still holds a cell that it removes.
    pub fn rotate_tombstones(&mut self, context: &mut Context) -> Result<(), StoreError> {
        for (shard, state) in &mut self.shards {
            let mut peers = state.peers.values();
            if context.now >= state.next_rotation_at
                && context.map.get_shard(*shard).is_stable()
                && peers.all(|peer| peer.cleared_at > state.rotated_at)
            {
                if context.store.get_usage().tombstone_count > 0 {
                    context.store.rotate_tombstones(*shard)?;
                }
                state.rotated_at = context.now;
                state.next_rotation_at = draw_rotation_time(context);
            }
        }
        Ok(())
    }

    /// Counts the shards that have pulled from every other replica since it became live.
    pub fn count_synced_shards(&self, context: &Context) -> usize {
        let is_synced = |(peer_id, peer): (&NodeId, &PeerState)| {
            let live_since = context.peers.get_live_since(*peer_id);
            let times = live_since.zip(peer.synced_at);
            times.is_some_and(|(live_since, synced_at)| {
                synced_at >= live_since && context.now < synced_at + MAX_SYNC_AGE
            })
        };
        let (shards, incomplete_shards) = (self.shards.iter(), context.list_incomplete_shards());
        shards
            .filter(|(shard, _)| !incomplete_shards.contains(shard))
            .filter(|(shard, state)| context.is_voter(**shard) && state.peers.iter().all(is_synced))
            .count()
    }

    fn find_peer(&mut self, shard: ShardId, peer_id: NodeId) -> Option<&mut PeerState> {
        self.shards.get_mut(&shard)?.peers.get_mut(&peer_id)
    }
}

/// Returns the query that starts a pull of all of `shard`.
pub fn build_shard_query(context: &Context, shard: ShardId) -> SyncQuery {
    let range = context.map.get_layout().get_range(shard);
    SyncQuery::Mailboxes(range, context.summarize_shard(shard))
}

/// Shards rotate at independent times, so a generation is no common timestamp of mailboxes.
fn draw_rotation_time(context: &mut Context) -> Duration {
    context.now + context.add_jitter(context.options.tombstone_retention * 2)
}
