//! Scans of a mailbox with many cells in the memory tier.

use std::collections::BTreeSet;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel_store::{Store, StoreOptions};

use crate::common::{create_cell, create_mailbox_id};
use crate::node::Node;

#[test]
fn pages_follow_appends_removals_and_checkpoints_between_them() {
    let (mut node, mailbox_id) = (Node::create(StoreOptions::default()), create_mailbox_id(0));
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (mut live_indexes, mut expected_ids, mut after) = (0..0, BTreeSet::new(), None);
    for _ in 0..600 {
        match rng.random_range(0..100) {
            0..40 => {
                for _ in 0..rng.random_range(1..12) {
                    let indexes = live_indexes.end..live_indexes.end + 32;
                    node.append_cells(0, indexes.clone()).unwrap();
                    expected_ids.extend(indexes.clone().map(|index| create_cell(index).id));
                    live_indexes.end = indexes.end;
                }
            }
            choice @ 40..55 => {
                // Removing every cell empties the mailbox's list in the memtable.
                let max_count = if choice < 45 { u32::MAX } else { 100 };
                let end = (live_indexes.start.saturating_add(max_count)).min(live_indexes.end);
                node.remove_cells(0, live_indexes.start..end).unwrap();
                for index in live_indexes.start..end {
                    expected_ids.remove(&create_cell(index).id);
                }
                live_indexes.start = end;
            }
            // The memtable stays frozen, because the flush does not run.
            55..58 => node.run_second_without(sorrel_store::executor::TaskQueue::Checkpoint),
            58..60 => node.run_seconds(5),
            _ => {}
        }
        let cell_ids = node.store.list_cell_ids(&mailbox_id, after, 65).unwrap();
        let remaining_ids = expected_ids.iter().filter(|id| Some(**id) > after);
        assert!(cell_ids.iter().eq(remaining_ids.take(65)));
        after = cell_ids.last().copied();
    }
}
