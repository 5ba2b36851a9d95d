//! Fetches what damage has taken from a shard, and decides when an unreadable block counts as damage.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IteratorRandom;
use sorrel_store::{MailboxRange, ShardId, StoreError, Summary};
use sorrel_wire::frame::NodeId;
use sorrel_wire::mailbox::MAX_BATCH_IDS;

use super::anti_entropy::build_shard_query;
use super::context::Context;
use super::loss_records::record_possible_losses;
use super::sync::{PullOutcome, PullResult, Pulls, Purpose};
use crate::map::Epoch;
use crate::message::SyncQuery;

/// Longer than a write's timeout, so every write that counted this node's lost vote has reached the
/// rest of its majority before the first pull.
const START_DELAY: Duration = Duration::from_secs(3);

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A block that stays unreadable for this long is a bad sector, if another source has no such fault.
const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Recoveries {
    shards: BTreeMap<ShardId, Recovery>,
    /// Per isolated shard, when to ask next whether another source can answer for it.
    next_check_times: BTreeMap<ShardId, Duration>,
}

struct Recovery {
    epoch: Epoch,
    /// Pulls that start earlier prove nothing.
    valid_from: Duration,
    next_attempt_at: Duration,
    /// When to look up the lost cells next, once a pull is complete.
    next_lookup_at: Duration,
    is_pulling: bool,
    pulled_peers: BTreeSet<NodeId>,
}

impl Recoveries {
    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        pulls: &mut Pulls,
    ) -> Result<(), StoreError> {
        self.start_source_checks(context, pulls);
        context.forget_restored_ranges()?;
        let mut previous = std::mem::take(&mut self.shards);
        for shard in context.list_incomplete_shards() {
            let entry = context.map.get_shard(shard);
            if !entry.is_holder(context.get_node_id()) {
                context.forget_losses(shard)?;
                continue;
            }
            if context.is_suspended(shard) {
                continue;
            }
            let valid_from = context.corrupt_cells.get_change_time(shard) + START_DELAY;
            let recovery = previous.remove(&shard);
            let recovery =
                recovery.filter(|old| (old.epoch, old.valid_from) == (entry.epoch, valid_from));
            let mut recovery = recovery.unwrap_or(Recovery {
                epoch: entry.epoch,
                valid_from,
                next_attempt_at: valid_from,
                next_lookup_at: valid_from,
                is_pulling: false,
                pulled_peers: BTreeSet::new(),
            });
            // A joining replica has no vote, but may have kept the only other copy.
            let joiners = entry
                .joining
                .iter()
                .copied()
                .filter(|id| !context.map.is_lost(*id));
            let mut peer_ids: Vec<_> = entry.list_sources().chain(joiners).collect();
            peer_ids
                .retain(|id| *id != context.get_node_id() && !recovery.pulled_peers.contains(id));
            if peer_ids.is_empty() {
                record_possible_losses(&mut context.store, [shard])?;
                context.forget_losses(shard)?;
                continue;
            }
            peer_ids.retain(|id| context.peers.is_live(*id));
            if !recovery.is_pulling
                && context.now >= recovery.next_attempt_at
                && let Some(peer_id) = peer_ids.into_iter().choose(&mut context.rng)
            {
                recovery.is_pulling = true;
                let queries = build_queries(context, shard);
                pulls.start_pull_of_queries(context, Purpose::Recovery, peer_id, shard, queries);
            }
            self.shards.insert(shard, recovery);
        }
        for (shard, recovery) in &mut self.shards {
            if !recovery.pulled_peers.is_empty() && context.now >= recovery.next_lookup_at {
                recovery.next_lookup_at = context.now + RETRY_DELAY;
                context.forget_refetched_ranges(*shard)?;
            }
        }
        Ok(())
    }

    pub fn handle_outcome(&mut self, context: &mut Context, outcome: &PullOutcome) {
        let (shard, is_complete) = (outcome.shard, outcome.result == PullResult::Complete);
        if outcome.purpose == Purpose::SourceCheck {
            if is_complete && let Some(time) = self.next_check_times.get_mut(&shard) {
                *time = context.now + UNREADABLE_TIMEOUT;
                context.store.abandon_unreadable_blocks(shard);
            }
        } else if let Some(recovery) = self.shards.get_mut(&shard)
            && recovery.epoch == outcome.epoch
            && recovery.valid_from <= outcome.started_at
        {
            recovery.is_pulling = false;
            match is_complete {
                true => drop(recovery.pulled_peers.insert(outcome.peer_id)),
                false => recovery.next_attempt_at = context.now + RETRY_DELAY,
            }
        }
    }

    /// A source that has isolated the shard too, as all have in an outage of shared storage, rejects
    /// the query.
    fn start_source_checks(&mut self, context: &mut Context, pulls: &mut Pulls) {
        let isolated_shards = context.corrupt_cells.isolated_shards.clone();
        (self.next_check_times).retain(|shard, _| isolated_shards.contains(shard));
        for shard in isolated_shards {
            let time =
                (self.next_check_times.entry(shard)).or_insert(context.now + UNREADABLE_TIMEOUT);
            if context.now < *time {
                continue;
            }
            *time = context.now + RETRY_DELAY;
            let voter_ids: Vec<_> = context.list_live_voters(shard).collect();
            if let Some(peer_id) = voter_ids.into_iter().choose(&mut context.rng) {
                let first_id = context.map.get_layout().get_range(shard).first;
                let query =
                    SyncQuery::Mailboxes(MailboxRange::from_mailbox(first_id), Summary::default());
                pulls.start_pull(context, Purpose::SourceCheck, peer_id, shard, query);
            }
        }
    }
}

/// A comparison finds no tombstone of a cell that this node lacks, so further queries ask for those.
fn build_queries(context: &Context, shard: ShardId) -> Vec<SyncQuery> {
    let keys = context.corrupt_cells.list_missing_keys().into_iter();
    let keys: Vec<_> = keys
        .filter(|key| context.get_shard(&key.mailbox_id) == shard)
        .collect();
    let mailboxes = keys.chunk_by(|left, right| left.mailbox_id == right.mailbox_id);
    let batches = mailboxes.flat_map(|keys| keys.chunks(MAX_BATCH_IDS));
    let checks = batches.map(|keys| SyncQuery::Exchange {
        mailbox_id: keys[0].mailbox_id,
        fetch: Vec::new(),
        remove: Vec::new(),
        check: keys.iter().map(|key| key.cell_id).collect(),
        record: None,
    });
    checks.chain([build_shard_query(context, shard)]).collect()
}
