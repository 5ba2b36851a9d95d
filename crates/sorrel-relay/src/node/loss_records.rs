//! The shards whose replicas may have lost a confirmed cell, as far as this node has ever seen: a map
//! had no majority of sources, or the node stopped waiting for what damage took from it.
//!
//! A replica pulls a [conditional offer](super::retention) only of such a shard. No entry is removed,
//! because a former holder can return at any time.

use std::collections::BTreeSet;

use sorrel_store::{ShardId, Store, StoreError};

use super::metadata::{load_value, save_value};

const SHARDS_KEY: &str = "relay/possible-losses";

/// Call it before the change that causes the loss, so that no crash keeps that without the record.
pub fn record_possible_losses(
    store: &mut dyn Store,
    shards: impl IntoIterator<Item = ShardId>,
) -> Result<(), StoreError> {
    let previous_shards = load_possible_losses(store)?;
    let mut all_shards = previous_shards.clone();
    all_shards.extend(shards);
    if all_shards != previous_shards {
        save_value(store, SHARDS_KEY, &all_shards)?;
    }
    Ok(())
}

pub fn load_possible_losses(store: &dyn Store) -> Result<BTreeSet<ShardId>, StoreError> {
    Ok(load_value(store, SHARDS_KEY)?.unwrap_or_default())
}
