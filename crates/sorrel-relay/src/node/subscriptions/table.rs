//! The open subscriptions, by ID and by mailbox.
//!
//! Every write looks here on every replica, so the layout is flat: one cache miss finds a
//! subscription's index, and one more its state.

use std::collections::hash_map::Entry;
use std::ops::Index;

use foldhash::HashMap;
use slab::Slab;
use smallvec::SmallVec;
use sorrel_wire::MailboxId;

use super::SubscriptionId;
use super::subscription::Subscription;

/// Nothing iterates the hash maps, whose order would make simulations irreproducible.
#[derive(Default)]
pub struct SubscriptionTable {
    subscriptions: Slab<Subscription>,
    by_id: HashMap<SubscriptionId, usize>,
    /// Oldest first.
    by_mailbox: HashMap<MailboxId, SmallVec<[usize; 2]>>,
}

impl SubscriptionTable {
    pub fn len(&self) -> usize {
        self.subscriptions.len()
    }

    pub fn get(&self, id: &SubscriptionId) -> Option<&Subscription> {
        Some(&self.subscriptions[*self.by_id.get(id)?])
    }

    pub fn get_mut(&mut self, id: &SubscriptionId) -> Option<&mut Subscription> {
        Some(&mut self.subscriptions[*self.by_id.get(id)?])
    }

    /// Adds `subscription`, whose ID must be unused.
    pub fn insert(&mut self, subscription: Subscription) {
        let (id, mailbox_id) = (subscription.id, subscription.get_mailbox_id());
        let index = self.subscriptions.insert(subscription);
        self.by_id.insert(id, index);
        self.by_mailbox.entry(mailbox_id).or_default().push(index);
    }

    pub fn remove(&mut self, id: &SubscriptionId) -> Option<Subscription> {
        let index = self.by_id.remove(id)?;
        let subscription = self.subscriptions.remove(index);
        if let Entry::Occupied(mut entry) = self.by_mailbox.entry(subscription.get_mailbox_id()) {
            entry.get_mut().retain(|other| *other != index);
            if entry.get().is_empty() {
                entry.remove();
            }
        }
        Some(subscription)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Subscription> {
        self.subscriptions.iter().map(|(_, value)| value)
    }

    /// Returns the subscriptions of a mailbox, oldest first.
    pub fn select_mailbox(&self, mailbox_id: &MailboxId) -> impl Iterator<Item = &Subscription> {
        let indexes = self.by_mailbox.get(mailbox_id).into_iter().flatten();
        indexes.map(|index| &self.subscriptions[*index])
    }

    /// Calls `edit` on the subscriptions of a mailbox, oldest first.
    pub fn edit_mailbox(
        &mut self,
        mailbox_id: &MailboxId,
        mut edit: impl FnMut(&mut Subscription),
    ) {
        for index in self.by_mailbox.get(mailbox_id).into_iter().flatten() {
            edit(&mut self.subscriptions[*index]);
        }
    }
}

impl Index<&SubscriptionId> for SubscriptionTable {
    type Output = Subscription;

    fn index(&self, id: &SubscriptionId) -> &Subscription {
        self.get(id).expect("the subscription is open")
    }
}
