//! The shards whose replicas may have lost a confirmed cell, as far as this node has ever seen: a map
//! had no majority of sources, or the node stopped waiting for what damage took from it.
//!
//! A replica pulls a [conditional offer](super::retention) only of such a shard. No entry is removed,
//! because a former holder can return at any time.

use std::collections::BTreeSet;

use sorrel_store::{ShardId, Store, StoreError};

use super::metadata::{load_value, save_value};

const SHARDS_KEY: &str = "relay/possible-losses";

/// The recorded shards. A store that an earlier release has created has no record, so there it is all.
pub struct PossibleLosses(Option<BTreeSet<ShardId>>);

impl PossibleLosses {
    pub fn contains(&self, shard: &ShardId) -> bool {
        self.0.as_ref().is_none_or(|shards| shards.contains(shard))
    }
}

/// Call it on an empty store.
pub fn start_loss_records(store: &mut dyn Store) -> Result<(), StoreError> {
    save_value(store, SHARDS_KEY, &BTreeSet::<ShardId>::new()).map(drop)
}

/// Call it before the change that causes the loss, so that no crash keeps that without the record.
pub fn record_possible_losses(
    store: &mut dyn Store,
    shards: impl IntoIterator<Item = ShardId>,
) -> Result<(), StoreError> {
    if let PossibleLosses(Some(mut all_shards)) = load_possible_losses(store)? {
        let previous_count = all_shards.len();
        all_shards.extend(shards);
        if all_shards.len() > previous_count {
            save_value(store, SHARDS_KEY, &all_shards)?;
        }
    }
    Ok(())
}

pub fn load_possible_losses(store: &dyn Store) -> Result<PossibleLosses, StoreError> {
    load_value(store, SHARDS_KEY).map(PossibleLosses)
}
