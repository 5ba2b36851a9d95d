//! Work on many subscriptions at once, spread over flushes so that none grows with their number.
//!
//! Until a sweep reaches a subscription that has ended, it may still get new cells. It reads nothing
//! from the store, and so never reports `is_caught_up`.

use std::collections::{BTreeMap, BTreeSet};

use sorrel_store::ShardId;
use sorrel_wire::frame::Failure;

use super::{Subscription, Subscriptions};
use crate::node::context::Context;
use crate::node::interface::{GatewayId, SubscriptionId};
use crate::node::sync::Pulls;

/// The subscriptions that one flush ends, and separately those whose majority read it repeats.
const MAX_ENDED_COUNT: usize = 500;
const MAX_READ_COUNT: usize = 128;

#[derive(Default)]
pub struct Sweeps {
    closed_gateway_ids: BTreeSet<GatewayId>,
    /// The subscriptions of each shard with a lower number have ended.
    end_numbers: BTreeMap<ShardId, u64>,
    /// How many of each shard's subscriptions are still to move to other replicas.
    surplus_counts: BTreeMap<ShardId, usize>,
    /// The number of the next subscription whose majority read repeats, and that after the last.
    refresh_numbers: BTreeMap<ShardId, (u64, u64)>,
    failed_read_ids: Vec<SubscriptionId>,
}

impl Sweeps {
    pub fn has_work(&self) -> bool {
        !(self.closed_gateway_ids.is_empty()
            && self.end_numbers.is_empty()
            && self.surplus_counts.is_empty()
            && self.refresh_numbers.is_empty()
            && self.failed_read_ids.is_empty())
    }

    pub fn has_ended(&self, subscription: &Subscription) -> bool {
        self.closed_gateway_ids.contains(&subscription.id.0)
            || self.end_numbers.get(&subscription.shard) > Some(&subscription.number)
    }
}

impl Subscriptions {
    pub fn close_gateway(&mut self, gateway_id: GatewayId) {
        self.sweeps.closed_gateway_ids.insert(gateway_id);
    }

    /// Ends the subscriptions of shards without a lease, so their devices look for another replica.
    pub fn check_leases(&mut self, context: &Context) {
        self.end_shards(|shard| !context.has_lease(shard));
    }

    /// Ends every subscription if the map has a new loss, which only a first push reports.
    pub fn update_loss_generation(&mut self, context: &mut Context) {
        let generation = context.map.find_loss_generation();
        if std::mem::replace(&mut context.loss_generation, generation) != generation {
            self.end_shards(|_| true);
        }
    }

    /// Ends some subscriptions while this node lags, so that other replicas take them.
    pub fn shed_subscriptions(&mut self, context: &Context) {
        self.sweeps.surplus_counts.clear();
        let mut total_count = 0;
        let shards = self.subscriptions.list_shards();
        for (shard, count) in shards.filter(|(shard, _)| context.is_lagging_in(*shard)) {
            let surplus_count = context.lag.count_surplus(total_count + count)
                - context.lag.count_surplus(total_count);
            total_count += count;
            self.sweeps.surplus_counts.insert(shard, surplus_count);
        }
    }

    /// Repeats the majority reads that have failed.
    pub fn retry_reads(&mut self, context: &Context) {
        let reading = self.reading.iter().copied();
        let failed = reading.filter(|id| self.subscriptions[id].has_read_failed(context));
        self.sweeps.failed_read_ids = failed.rev().collect();
    }

    /// Repeats the majority read of the subscriptions in `shard` that have caught up. It stands in
    /// for anti-entropy, which fetches nothing on a node without space.
    pub fn refresh_shard(&mut self, shard: ShardId) {
        let numbers = (0, self.subscriptions.get_next_number());
        self.sweeps.refresh_numbers.entry(shard).or_insert(numbers);
    }

    /// Does one flush's share of the work.
    pub fn run_sweeps(&mut self, context: &mut Context, pulls: &mut Pulls) {
        for _ in 0..MAX_ENDED_COUNT {
            if self.end_next_subscription(context).is_none() {
                break;
            }
        }
        for _ in 0..MAX_READ_COUNT {
            if self.repeat_next_read(context, pulls).is_none() {
                break;
            }
        }
    }

    fn end_shards(&mut self, is_selected: impl Fn(ShardId) -> bool) {
        let end_number = self.subscriptions.get_next_number();
        let shards = self.subscriptions.list_shards().map(|(shard, _)| shard);
        (self.sweeps.end_numbers).extend(
            shards
                .filter(|shard| is_selected(*shard))
                .map(|shard| (shard, end_number)),
        );
    }

    /// Returns `None` if none is left.
    fn end_next_subscription(&mut self, context: &mut Context) -> Option<()> {
        if let Some(entry) = self.sweeps.end_numbers.first_entry() {
            match self.subscriptions.find_in_shard(*entry.key(), 0) {
                Some((number, id)) if number < *entry.get() => {
                    self.fail_subscription(context, id, Failure::Unavailable);
                }
                _ => drop(entry.remove()),
            }
        } else if let Some(&gateway_id) = self.sweeps.closed_gateway_ids.first() {
            match self.subscriptions.find_in_gateway(gateway_id) {
                Some(id) => self.close_subscription(id),
                None => {
                    self.sweeps.closed_gateway_ids.remove(&gateway_id);
                    self.gateways.remove_gateway(gateway_id);
                }
            }
        } else {
            let mut entry = self.sweeps.surplus_counts.first_entry()?;
            match self.subscriptions.find_in_shard(*entry.key(), 0) {
                Some((_, id)) if *entry.get() > 0 => {
                    *entry.get_mut() -= 1;
                    context.counters.shed_subscriptions += 1;
                    self.fail_subscription(context, id, Failure::Unavailable);
                }
                _ => drop(entry.remove()),
            }
        }
        Some(())
    }

    /// Returns `None` if none is left.
    fn repeat_next_read(&mut self, context: &mut Context, pulls: &mut Pulls) -> Option<()> {
        if let Some(id) = self.sweeps.failed_read_ids.pop() {
            if (self.subscriptions.get(&id)).is_some_and(|entry| entry.has_read_failed(context)) {
                self.start_read(context, pulls, id);
            }
            return Some(());
        }
        let mut entry = self.sweeps.refresh_numbers.first_entry()?;
        let (first_number, end_number) = *entry.get();
        match self.subscriptions.find_in_shard(*entry.key(), first_number) {
            Some((number, id)) if number < end_number => {
                entry.get_mut().0 = number + 1;
                if self.subscriptions[&id].is_live() {
                    self.start_read(context, pulls, id);
                }
            }
            _ => drop(entry.remove()),
        }
        Some(())
    }
}
