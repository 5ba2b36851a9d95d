//! A node of a 30-node cluster whose merges are slower than their demand.
//!
//! Sizes and times are divided by 1,000, so all rates are real: a step of 1 ms stands for a second.

use std::collections::VecDeque;
use std::time::Duration;

use sorrel_store::executor::TaskQueue;
use sorrel_store::{ShardId, Store, StoreConfig, StoreOptions};
use sorrel_store_fakes::SimulatedFileSystem;

use crate::common::{create_config, create_mailbox_id};
use crate::node::Node;

const STEP: Duration = Duration::from_millis(1);
const MERGE_QUEUES: [TaskQueue; 2] = [TaskQueue::Merge, TaskQueue::LargeMerge];
const NODE_SHARD_COUNT: u16 = 26;

/// The lasting cells of 2,000 sends per second, which is a node's peak while a zone is down.
const CELLS_PER_STEP: usize = 20;

/// With more layers, a shard pauses its catch-up.
const MAX_BULK_LAYER_COUNT: u64 = 31;

struct LoadedNode {
    node: Node,
    mailbox_indexes: Vec<u32>,
    /// The mailbox and cell indexes of the live cells, oldest first.
    live_cells: VecDeque<(u32, u32)>,
    cell_count: u32,
    merge_bytes_per_step: u64,
    /// Per merge queue, the written bytes whose time has not passed yet.
    pending_bytes: [u64; 2],
}

impl LoadedNode {
    fn create(capacity_bytes: u64, merge_bytes_per_step: u64) -> Self {
        let config = StoreConfig {
            layout: 256.try_into().unwrap(),
            ..create_config()
        };
        let defaults = StoreOptions::default();
        let options = StoreOptions {
            memory_tier_bytes: 1 << 20,
            checkpoint_interval: defaults.checkpoint_interval / 1000,
            merge_interval: defaults.merge_interval / 1000,
            slice_bytes: defaults.slice_bytes / 1000,
            ..defaults
        };
        let disk = SimulatedFileSystem::default();
        disk.set_capacity(Some(capacity_bytes));
        let is_on_node = |index: &u32| {
            config.layout.get_shard(&create_mailbox_id(*index)) < ShardId(NODE_SHARD_COUNT)
        };
        Self {
            node: Node::open_with_config(disk, config, options, 0).unwrap(),
            mailbox_indexes: (0..).filter(is_on_node).take(400).collect(),
            live_cells: VecDeque::new(),
            cell_count: 0,
            merge_bytes_per_step,
            pending_bytes: [0; 2],
        }
    }

    /// Panics if the store refuses an update, or has too many layers.
    fn run_step(&mut self, append_count: usize, removal_count: usize) {
        for _ in 0..append_count {
            let cell_index = self.cell_count;
            let mailbox_index =
                self.mailbox_indexes[cell_index as usize % self.mailbox_indexes.len()];
            (self.node)
                .append_cells(mailbox_index, cell_index..cell_index + 1)
                .unwrap_or_else(|error| panic!("{error}: {:?}", self.node.store.get_usage()));
            self.live_cells.push_back((mailbox_index, cell_index));
            self.cell_count += 1;
        }
        for (mailbox_index, cell_index) in self.live_cells.drain(..removal_count) {
            (self
                .node
                .remove_cells(mailbox_index, cell_index..cell_index + 1))
            .unwrap();
        }
        self.node.now += STEP;
        self.node.store.run_maintenance(self.node.now).unwrap();
        for pending_bytes in &mut self.pending_bytes {
            *pending_bytes = pending_bytes.saturating_sub(self.merge_bytes_per_step);
        }
        while TaskQueue::ALL.into_iter().any(|queue| self.run_task(queue)) {}
        let usage = self.node.store.get_usage();
        assert!(
            usage.merges.max_layer_count <= MAX_BULK_LAYER_COUNT,
            "{usage:?}"
        );
    }

    fn run_task(&mut self, queue: TaskQueue) -> bool {
        let index = MERGE_QUEUES.iter().position(|other| *other == queue);
        if index.is_some_and(|index| self.pending_bytes[index] >= self.merge_bytes_per_step) {
            return false;
        }
        if !self.node.executor.run_task(queue) {
            return false;
        }
        let previous_bytes = self.node.store.get_usage().merges.written_bytes;
        self.node.store.poll_durable_position().unwrap();
        if let Some(index) = index {
            self.pending_bytes[index] +=
                self.node.store.get_usage().merges.written_bytes - previous_bytes;
        }
        true
    }

    /// Removes the live cells of one mailbox after another, as dormant devices do when they wake.
    fn sort_cells_by_mailbox(&mut self) {
        self.live_cells.make_contiguous().sort_unstable();
    }
}

/// Runs 15 minutes of the peak, and 15 in which dormant devices also remove as much. Then one merge
/// interval and the time for one rewrite must remove the garbage.
fn assert_merges_keep_up(capacity_bytes: u64, merge_bytes_per_step: u64) {
    let mut node = LoadedNode::create(capacity_bytes, merge_bytes_per_step);
    (0..900).for_each(|_| node.run_step(CELLS_PER_STEP, 0));
    for _ in 0..3 {
        node.sort_cells_by_mailbox();
        (0..300).for_each(|_| node.run_step(CELLS_PER_STEP, CELLS_PER_STEP));
    }
    let rewrite_step_count = node.node.store.get_usage().disk_bytes / merge_bytes_per_step;
    (0..180 + rewrite_step_count).for_each(|_| node.run_step(0, 0));

    let usage = node.node.store.get_usage();
    assert!(usage.merges.max_layer_count < 16, "{usage:?}");
    assert!(usage.disk_bytes < usage.cell_count * 1400, "{usage:?}");
}

#[test]
fn merges_of_garbage_on_a_filling_disk_do_not_starve_those_of_new_layers() {
    assert_merges_keep_up(36 << 20, 100_000);
    assert_merges_keep_up(40 << 20, 50_000);
}

#[test]
fn merges_that_are_barely_faster_than_the_appends_keep_layers_few() {
    assert_merges_keep_up(100 << 20, 30_000);
}
