//! The only place where a node deletes a shard, which it does once the replicas have its contents.
//!
//! A shard that the map takes from this node is *retained* while a replica is joining. After that the
//! maps prove that the replicas have every confirmed cell, provided that they are of one control group,
//! fewer than a majority of the holders have lost a disk, and this node was a source to the end.
//!
//! Without that proof the node *offers* the shard, and deletes it once every replica has
//! [pulled it](super::handoffs). It does not always offer, because after a long absence its copy has
//! cells whose tombstones have expired.
//!
//! For the same reason the offer is *conditional* if the map has numbered no loss in the shard since. Only
//! a replica with its own [record](super::loss_records) of a possible loss then pulls.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_store::{ShardId, Store, StoreError};
use sorrel_wire::frame::NodeId;

use super::context::Context;
use super::loss_records::{load_possible_losses, record_possible_losses};
use super::metadata::{load_value, save_value};
use crate::map::{ClusterMap, Epoch, Incarnation};
use crate::message::{PeerMessage, RequestId, ShardOffer, SyncAnswer, SyncResponse};

const RETAINED_KEY: &str = "relay/retained";

const OFFER_INTERVAL: Duration = Duration::from_secs(1);

/// How long the copy of a shard that moves back to this node waits for a conditional offer.
const COPY_DELAY: Duration = Duration::from_secs(5);

pub struct Retention {
    /// It is not persisted, so after a restart every offer is unconditional.
    conditional_shards: BTreeMap<ShardId, ConditionalShard>,
    shards: BTreeMap<ShardId, RetainedShard>,
    offers: BTreeMap<(ShardId, NodeId), Offer>,
    next_offer_at: Duration,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RetainedShard {
    /// The holders that have lost a disk since this node was one, or had not rejoined by then.
    invalidated_ids: BTreeSet<NodeId>,
    must_offer: bool,
}

struct ConditionalShard {
    /// The shard's loss number when this node last knew itself as a source.
    loss_number: u32,
    /// The end of [`COPY_DELAY`], once this node has been the target of a move.
    copy_deadline: Option<Duration>,
}

/// The offer of one shard to one replica. Every repetition has the same ID.
struct Offer {
    request_id: RequestId,
    epoch: Epoch,
    is_confirmed: bool,
}

impl Retention {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Ok(Self {
            shards: load_value(store, RETAINED_KEY)?.unwrap_or_default(),
            conditional_shards: BTreeMap::new(),
            offers: BTreeMap::new(),
            next_offer_at: Duration::ZERO,
        })
    }

    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied()
    }

    /// Records what `map`, which is about to replace `context.map`, takes from this node. It must
    /// precede `map` in the log, because the evidence is the difference between the two.
    pub fn record_map_change(
        &mut self,
        context: &mut Context,
        map: &ClusterMap,
    ) -> Result<(), StoreError> {
        let (own_id, previous_shards) = (context.get_node_id(), self.shards.clone());
        let entries = map
            .list_shards()
            .filter(|(_, entry)| !entry.has_source_quorum());
        record_possible_losses(&mut context.store, entries.map(|(shard, _)| shard))?;
        let possible_losses = load_possible_losses(&context.store)?;
        let find_group_id = |map: &ClusterMap| map.find_group().map(|group| group.group_id);
        let is_same_group = find_group_id(&context.map) == find_group_id(map);
        for (shard, entry) in map.list_shards() {
            let previous = context.map.get_shard(shard);
            let has_data = || context.summarize_shard(shard).cell_count > 0;
            if !entry.is_holder(own_id) && (previous.is_holder(own_id) || has_data()) {
                let is_new = !self.shards.contains_key(&shard);
                let retained = self.shards.entry(shard).or_default();
                if is_new || previous.is_holder(own_id) {
                    let target_id = previous.shard_move.map(|shard_move| shard_move.to);
                    let joiners = previous.joining.iter().filter(|id| Some(**id) != target_id);
                    retained.invalidated_ids.extend(joiners);
                    // No join reads from a node that the map does not list, or has not registered.
                    retained.must_offer |= !previous.is_holder(own_id) || !context.is_registered();
                }
            }
            // A source that stays a holder without being a source may be dropped by a later map.
            if previous.is_source(own_id) && !entry.is_source(own_id) && has_data() {
                self.shards.entry(shard).or_default();
                if previous.joining.is_empty() && context.is_registered() {
                    let conditional = ConditionalShard {
                        loss_number: previous.get_loss_number(),
                        copy_deadline: None,
                    };
                    self.conditional_shards.insert(shard, conditional);
                }
            }
            if let Some(retained) = self.shards.get_mut(&shard) {
                let holders = previous.list_holders().chain(entry.list_holders());
                retained.invalidated_ids.extend(
                    holders.filter(|id| {
                        get_incarnation(&context.map, *id) != get_incarnation(map, *id)
                    }),
                );
                retained.must_offer |= retained.invalidated_ids.len() >= entry.get_quorum_size()
                    || retained.invalidated_ids.contains(&own_id)
                    || !is_same_group;
                let has_no_loss = (self.conditional_shards.get(&shard))
                    .is_some_and(|conditional| conditional.loss_number == entry.get_loss_number());
                let is_conditional =
                    has_no_loss && is_same_group && !possible_losses.contains(&shard);
                if !is_conditional && self.conditional_shards.remove(&shard).is_some() {
                    self.offers.retain(|(other, _), _| *other != shard);
                }
            }
        }
        self.save_changes(context, &previous_shards)
    }

    /// Deletes the shards that the replicas are known to have. `previous_map` was the node's map
    /// at the last call. The log keeps a prefix, so no crash keeps a deletion without its map.
    pub fn delete_shards(
        &mut self,
        context: &mut Context,
        previous_map: &ClusterMap,
    ) -> Result<(), StoreError> {
        let (own_id, previous_shards) = (context.get_node_id(), self.shards.clone());
        context.offered_shards.clear();
        for (&shard, retained) in &previous_shards {
            let entry = context.map.get_shard(shard);
            let is_complete = entry.joining.iter().all(|id| *id == own_id);
            let is_confirmed = |node_id: &NodeId| {
                let offer = self.offers.get(&(shard, *node_id));
                offer.is_some_and(|offer| offer.is_confirmed && offer.epoch == entry.epoch)
            };
            let is_copy_delayed = retained.must_offer
                && entry.is_holder(own_id)
                && !entry.replicas.contains(&own_id)
                && context.summarize_shard(shard).cell_count > 0
                && (self.conditional_shards.get_mut(&shard)).is_some_and(|conditional| {
                    context.now
                        < *conditional
                            .copy_deadline
                            .get_or_insert(context.now + COPY_DELAY)
                });
            let can_offer = !entry.is_holder(own_id) || is_copy_delayed;
            let can_delete = if entry.is_source(own_id) {
                // As a voter, this node passes on by repair whatever it has kept.
                self.shards.remove(&shard);
                false
            } else if !can_offer {
                // The copy starts from an empty shard, so that no removed cell returns.
                !previous_map.get_shard(shard).is_holder(own_id)
                    && is_complete
                    && !retained.must_offer
            } else if context.summarize_shard(shard).cell_count == 0 {
                true
            } else {
                is_complete && (!retained.must_offer || entry.replicas.iter().all(is_confirmed))
            };
            if can_delete {
                context.store.delete_shard(shard)?;
                self.shards.remove(&shard);
            } else if retained.must_offer && can_offer {
                context.offered_shards.insert(shard);
            }
        }
        (self.conditional_shards).retain(|shard, _| self.shards.contains_key(shard));
        (self.offers).retain(|(shard, _), _| context.offered_shards.contains(shard));
        self.save_changes(context, &previous_shards)
    }

    /// Repeats the offers that are not confirmed.
    pub fn handle_tick(&mut self, context: &mut Context) -> Result<(), StoreError> {
        if context.offered_shards.is_empty() || context.now < self.next_offer_at {
            return Ok(());
        }
        self.next_offer_at = context.now + OFFER_INTERVAL;
        let map = context.map.clone();
        self.delete_shards(context, &map)?;
        for shard in context.offered_shards.clone() {
            let entry = map.get_shard(shard);
            for &node_id in entry.replicas.iter().filter(|id| !map.is_lost(**id)) {
                let offer = self.offers.remove(&(shard, node_id));
                let offer =
                    (offer.filter(|offer| offer.epoch == entry.epoch)).unwrap_or_else(|| Offer {
                        request_id: context.allocate_request_id(),
                        epoch: entry.epoch,
                        is_confirmed: false,
                    });
                if !offer.is_confirmed {
                    let message = PeerMessage::Offer(ShardOffer {
                        request_id: offer.request_id,
                        shard,
                        epoch: offer.epoch,
                        is_conditional: self.conditional_shards.contains_key(&shard),
                    });
                    context.send_message(node_id, message);
                }
                self.offers.insert((shard, node_id), offer);
            }
        }
        Ok(())
    }

    /// Does nothing unless `response` confirms an offer.
    pub fn handle_response(&mut self, response: &SyncResponse) {
        let mut offers = self.offers.values_mut();
        if let Some(offer) = offers.find(|offer| offer.request_id == response.request_id) {
            offer.is_confirmed |= response.answer == SyncAnswer::Equal;
        }
    }

    fn save_changes(
        &self,
        context: &mut Context,
        previous_shards: &BTreeMap<ShardId, RetainedShard>,
    ) -> Result<(), StoreError> {
        if self.shards != *previous_shards {
            save_value(&mut context.store, RETAINED_KEY, &self.shards)?;
        }
        Ok(())
    }
}

fn get_incarnation(map: &ClusterMap, node_id: NodeId) -> Incarnation {
    (map.find_node(node_id)).map_or(Incarnation::INITIAL, |node| node.incarnation)
}
