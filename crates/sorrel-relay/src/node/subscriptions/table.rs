//! The open subscriptions, by mailbox, by ID and by shard.
//!
//! Every write looks up its mailbox on every replica, and every ack its ID, so these indexes are hash
//! tables. No insertion moves more than a small part of any index.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;

use smallvec::SmallVec;
use sorrel_store::ShardId;
use sorrel_wire::MailboxId;
use sorrel_wire::frame::Tag;

use super::SubscriptionId;
use super::subscription::Subscription;
use crate::node::interface::GatewayId;
use crate::segmented_map::SegmentedMap;

#[derive(Default)]
pub struct SubscriptionTable {
    /// Oldest first.
    by_mailbox: SegmentedMap<MailboxId, SmallVec<[Box<Subscription>; 2]>>,
    by_id: SegmentedMap<SubscriptionId, MailboxId>,
    /// The keys of `by_id`, in which those of a gateway are adjacent.
    ordered_ids: BTreeSet<SubscriptionId>,
    /// By [`Subscription::number`]. No shard is empty.
    by_shard: BTreeMap<ShardId, BTreeMap<u64, SubscriptionId>>,
    next_number: u64,
}

impl SubscriptionTable {
    pub fn len(&self) -> usize {
        self.ordered_ids.len()
    }

    /// Returns a number above that of every subscription so far.
    pub fn get_next_number(&self) -> u64 {
        self.next_number
    }

    pub fn find_mailbox_id(&self, id: &SubscriptionId) -> Option<&MailboxId> {
        self.by_id.get(id)
    }

    pub fn get(&self, id: &SubscriptionId) -> Option<&Subscription> {
        self.select_mailbox(self.by_id.get(id)?)
            .find(|subscription| subscription.id == *id)
    }

    pub fn get_mut(&mut self, id: &SubscriptionId) -> Option<&mut Subscription> {
        let mut siblings = self.by_mailbox.get_mut(self.by_id.get(id)?)?.iter_mut();
        Some(siblings.find(|subscription| subscription.id == *id)?)
    }

    /// Numbers and adds `subscription`, whose ID must be unused.
    pub fn insert(&mut self, mut subscription: Box<Subscription>) {
        let (id, mailbox_id) = (subscription.id, subscription.get_mailbox_id());
        subscription.number = self.next_number;
        self.next_number += 1;
        self.by_id.entry(id).insert_entry(mailbox_id);
        self.ordered_ids.insert(id);
        (self.by_shard.entry(subscription.shard).or_default()).insert(subscription.number, id);
        self.by_mailbox
            .entry(mailbox_id)
            .or_default()
            .push(subscription);
    }

    pub fn remove(&mut self, id: &SubscriptionId) -> Option<Box<Subscription>> {
        let mailbox_id = self.by_id.remove(id)?;
        self.ordered_ids.remove(id);
        let Entry::Occupied(mut siblings) = self.by_mailbox.entry(mailbox_id) else {
            return None;
        };
        let index = siblings.get().iter().position(|other| other.id == *id)?;
        let subscription = siblings.get_mut().remove(index);
        if siblings.get().is_empty() {
            siblings.remove();
        }
        let ids = self.by_shard.get_mut(&subscription.shard)?;
        ids.remove(&subscription.number);
        if ids.is_empty() {
            self.by_shard.remove(&subscription.shard);
        }
        Some(subscription)
    }

    /// Returns each shard that has subscriptions, with their count.
    pub fn list_shards(&self) -> impl Iterator<Item = (ShardId, usize)> {
        self.by_shard.iter().map(|(shard, ids)| (*shard, ids.len()))
    }

    /// Returns the oldest subscription of `shard` from `first_number` on, with its number.
    pub fn find_in_shard(
        &self,
        shard: ShardId,
        first_number: u64,
    ) -> Option<(u64, SubscriptionId)> {
        let (number, id) = self.by_shard.get(&shard)?.range(first_number..).next()?;
        Some((*number, *id))
    }

    pub fn find_in_gateway(&self, gateway_id: GatewayId) -> Option<SubscriptionId> {
        let range = (gateway_id, Tag(0))..=(gateway_id, Tag(u64::MAX));
        self.ordered_ids.range(range).next().copied()
    }

    /// Returns the subscriptions of a mailbox, oldest first.
    pub fn select_mailbox(
        &self,
        mailbox_id: &MailboxId,
    ) -> impl Iterator<Item = &Subscription> + use<'_> {
        self.by_mailbox
            .get(mailbox_id)
            .into_iter()
            .flatten()
            .map(Box::as_ref)
    }

    /// Calls `edit` on the subscriptions of a mailbox, oldest first.
    pub fn edit_mailbox(&mut self, mailbox_id: &MailboxId, edit: impl FnMut(&mut Subscription)) {
        let siblings = self.by_mailbox.get_mut(mailbox_id).into_iter().flatten();
        siblings.map(Box::as_mut).for_each(edit);
    }
}

impl Index<&SubscriptionId> for SubscriptionTable {
    type Output = Subscription;

    fn index(&self, id: &SubscriptionId) -> &Subscription {
        self.get(id).expect("the subscription is open")
    }
}
