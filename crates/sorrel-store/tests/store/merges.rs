//! Background work on a large shard: its size, its order and its interruption.

use std::time::Duration;

use sorrel_store::executor::{Executor, TaskQueue};
use sorrel_store::inspect::{LayerSize, MAX_LEVEL, MergeSchedule, Pressure};
use sorrel_store::{ReadMode, ShardId, Store, StoreConfig, StoreError, StoreOptions, Update};
use sorrel_store_fakes::{MemoryStore, SimulatedFileSystem};

use crate::common::{
    Operation, assert_same_contents, create_cell, create_config, create_mailbox_id, create_record,
};
use crate::node::Node;

const SLICE_BYTES: u64 = 256 << 10;
const WEEK: Duration = Duration::from_hours(7 * 24);

fn create_options(slice_bytes: u64) -> StoreOptions {
    StoreOptions {
        slice_bytes,
        ..StoreOptions::default()
    }
}

/// Returns the mailboxes of shard 0.
fn iterate_mailbox_indexes() -> impl Iterator<Item = u32> {
    let layout = create_config().layout;
    (0..).filter(move |index| layout.get_shard(&create_mailbox_id(*index)) == ShardId(0))
}

/// Returns a store whose shard 0 has planned the merge of all its layers, and the model of it.
fn create_node_with_garbage(mailbox_count: usize, slice_bytes: u64) -> (Node, MemoryStore) {
    let mut node = Node::create(create_options(slice_bytes));
    let mut model = MemoryStore::new(create_config());
    for (round, (append, remove)) in [(0..32, 0..0), (32..34, 0..12)].into_iter().enumerate() {
        node.now += WEEK;
        node.run_seconds(60);
        for index in iterate_mailbox_indexes().take(mailbox_count) {
            let operation = Operation::Update {
                mailbox_id: create_mailbox_id(index),
                append: append.clone().map(create_cell).collect(),
                remove: remove.clone().map(|index| create_cell(index).id).collect(),
                max_cell_count: u64::MAX,
                record: Some(create_record(index % 3 == 0, round as u8, 300)),
            };
            operation.apply_to(&mut node.store).unwrap();
            operation.apply_to(&mut model).unwrap();
        }
        node.store.write_checkpoint().unwrap();
    }
    while !node.executor.has_task(TaskQueue::LargeMerge) {
        assert!(node.now < 3 * WEEK);
        node.run_second_without(TaskQueue::LargeMerge);
    }
    (node, model)
}

#[test]
fn stalled_large_merge_refuses_no_append() {
    let (mut node, _) = create_node_with_garbage(600, 16 << 20);
    let debt_bytes = node.store.get_usage().merges.debt_bytes;
    assert!(debt_bytes > 16 << 20);
    // Over 15 minutes, each of the four shards has 90 flushes.
    for second in 0..900 {
        node.append_cells(second % 12, 100 + second..101 + second)
            .unwrap();
        node.run_second_without(TaskQueue::LargeMerge);
    }
    assert!(node.store.get_usage().merges.debt_bytes >= debt_bytes);
    node.run_seconds(200);
    let usage = node.store.get_usage();
    assert!(
        usage.merges.debt_bytes == 0 && usage.merges.max_layer_count <= 6,
        "{usage:?}"
    );
}

#[test]
fn job_size_and_extra_space_do_not_grow_with_the_shard() {
    for mailbox_count in [40, 400] {
        let (mut node, mut model) = create_node_with_garbage(mailbox_count, SLICE_BYTES);
        let initial_bytes = node.disk.get_used_bytes();
        while node.executor.has_task(TaskQueue::LargeMerge) {
            let previous_bytes = node.disk.get_used_bytes();
            node.executor.run_task(TaskQueue::LargeMerge);
            let used_bytes = node.disk.get_used_bytes();
            assert!(used_bytes - previous_bytes < SLICE_BYTES);
            assert!(used_bytes < initial_bytes + 3 * SLICE_BYTES);
            node.run_second_without(TaskQueue::LargeMerge);
        }
        assert!(node.disk.get_used_bytes() < initial_bytes * 3 / 4);
        assert_same_contents(&mut node.store, &mut model);
    }
}

#[test]
fn merge_resumes_after_power_loss_at_each_operation() {
    let (node, mut model) = create_node_with_garbage(24, SLICE_BYTES);
    let mut debts = Vec::new();
    for operation_count in 0.. {
        let disk = node.disk.recover_after_power_loss(0);
        let mut node = Node::open(disk, create_options(SLICE_BYTES), 1).unwrap();
        node.disk.fail_after_operations(Some(operation_count));
        let result = (0..200).try_for_each(|second| {
            node.executor.wait_for_tasks();
            node.store.run_maintenance(Duration::from_secs(second))
        });
        let disk = node.disk.recover_after_power_loss(operation_count);
        let mut node = Node::open(disk, create_options(SLICE_BYTES), 2).unwrap();
        debts.push(node.store.get_usage().merges.debt_bytes);
        assert_same_contents(&mut node.store, &mut model);
        node.run_seconds(200);
        assert_eq!(node.store.get_usage().merges.max_layer_count, 1);
        assert_same_contents(&mut node.store, &mut model);
        if result.is_ok() {
            break;
        }
    }
    debts.retain(|debt_bytes| *debt_bytes > 0);
    assert!(debts.iter().min() < debts.iter().max(), "{debts:?}");
}

#[test]
fn shard_deletion_discards_the_slice_in_progress() {
    let (mut node, _) = create_node_with_garbage(24, SLICE_BYTES);
    node.store.delete_shard(ShardId(0)).unwrap();
    node.run_second_without(TaskQueue::LargeMerge);
    node.run_seconds(1);
    assert_eq!(node.list_run_names(), [""; 0]);
}

#[test]
fn small_flushes_share_one_file_until_the_next_scheduled_merge() {
    let mut node = Node::create(StoreOptions::default());
    for index in 0..40 {
        node.append_cells(index, 0..8).unwrap();
    }
    node.store.write_checkpoint().unwrap();
    let [shared_name] = node.list_run_names().try_into().unwrap();
    assert_eq!(node.store.get_usage().merges.run_count, 4);
    node.run_seconds(StoreOptions::default().merge_interval.as_secs() + 2);
    assert!(!node.list_run_names().contains(&shared_name));
    assert_eq!(node.run_scrub().unwrap().checked_count, 320);
}

#[test]
fn append_without_filters_reads_the_same_for_a_mailbox_of_any_size() {
    let [small_bytes, large_bytes] = [4_000, 60_000].map(|entry_count| {
        let mut node = Node::create(StoreOptions {
            filter_bytes: 0,
            ..StoreOptions::default()
        });
        node.remove_cells(0, 0..entry_count).unwrap();
        node.store.write_checkpoint().unwrap();
        let append_cell = |index| {
            let mut node = Node::open(node.disk.clone(), StoreOptions::default(), 1).unwrap();
            node.store.set_read_mode(ReadMode::CachedOnly);
            node.disk.evict_page_cache();
            let cells = [create_cell(entry_count + index)];
            let update = Update::from_appends(create_mailbox_id(0), &cells);
            assert_eq!(
                node.repeat_until_cached(|store| store.apply_update(update))
                    .1,
                1
            );
            node.disk.count_cached_bytes()
        };
        (0..50).map(append_cell).sum::<usize>() / 50
    });
    println!("small_bytes={small_bytes} large_bytes={large_bytes}");
    assert!(small_bytes <= 12 << 10 && large_bytes <= 12 << 10);
}

#[test]
fn scrub_resumes_after_a_stop_and_after_a_crash() {
    for is_graceful in [true, false] {
        let mut node = Node::create(StoreOptions::default());
        for index in 0..40 {
            node.append_cells(index, 0..8).unwrap();
        }
        node.run_seconds(200);
        let mut checked_count = 0;
        while checked_count == 0 {
            node.executor.wait_for_tasks();
            checked_count = node.store.scrub_cells(1).unwrap().checked_count;
        }
        match is_graceful {
            true => node.store.write_checkpoint().unwrap(),
            false => node.run_seconds(601),
        }
        let disk = node.disk.recover_after_power_loss(0);
        let mut node = Node::open(disk, StoreOptions::default(), 1).unwrap();
        assert_eq!(node.run_scrub().unwrap().checked_count, 320 - checked_count);
    }
}

#[test]
fn disk_filled_within_one_checkpoint_can_still_be_emptied() {
    let mut node = Node::create(StoreOptions::default());
    node.disk.set_capacity(Some(4 << 20));
    node.run_seconds(1);
    let mut mailbox_count = 0;
    for _ in 0..20 {
        let is_refused = |index: &u32| {
            node.append_cells(*index, 0..4)
                .inspect_err(|error| assert!(matches!(error, StoreError::DiskFull), "{error}"))
                .is_err()
        };
        mailbox_count = (mailbox_count..2000).find(is_refused).unwrap();
        node.run_second_without(TaskQueue::Merge);
    }
    for index in 0..mailbox_count / 2 {
        node.remove_cells(index, 0..4).unwrap();
    }
    node.run_seconds(10);
    let live_bytes = node.store.get_usage().cell_count * 1024;
    assert!(node.disk.get_used_bytes() < live_bytes * 13 / 10);
}

/// Returns the writes per cell and the most layers of a node that has 13 of the cluster's shards, and
/// receives 1,550 lasting cells per second. The log and the flush count as two writes.
fn simulate_schedule(node_bytes: f64, cluster_shard_count: u32) -> (f64, usize) {
    const FLUSH_BYTES: u64 = 1550 * 1060 * 10 / 13;
    let config = StoreConfig {
        layout: cluster_shard_count.try_into().unwrap(),
        ..create_config()
    };
    let pressure = Pressure {
        shard_count: 13,
        flush_bytes_per_second: 1550.0 * 1060.0,
        ..Pressure::default()
    };
    let live_bytes = (node_bytes / 13.0) as u64;
    let mut schedule = MergeSchedule::new(&config, &StoreOptions::default(), ShardId(0));
    let create_layer = |disk_bytes, level| LayerSize {
        disk_bytes,
        level,
        is_in_shared_file: disk_bytes == FLUSH_BYTES,
    };
    let mut layers = vec![create_layer(live_bytes, MAX_LEVEL)];
    let (mut merged_bytes, mut max_layer_count) = (0, 0);
    let flush_count = 8 * WEEK.as_secs() / 10;
    for index in 0..flush_count {
        layers.push(create_layer(FLUSH_BYTES, 0));
        let garbage_bytes = layers.iter().map(|layer| layer.disk_bytes).sum::<u64>() - live_bytes;
        let now = Duration::from_secs(10 * index);
        if let Some(plan) = schedule.plan_merge(now, &layers, garbage_bytes, pressure) {
            let inputs = layers.drain(plan.start..).map(|layer| layer.disk_bytes);
            let output_bytes = inputs.sum::<u64>().min(live_bytes);
            layers.push(create_layer(output_bytes, plan.level));
            merged_bytes += output_bytes;
        }
        max_layer_count = max_layer_count.max(layers.len());
    }
    (
        2.0 + merged_bytes as f64 / (flush_count * FLUSH_BYTES) as f64,
        max_layer_count,
    )
}

#[test]
fn schedule_bounds_writes_and_layers_of_a_quiet_cluster() {
    let [young, old] = [0.64e12, 6.4e12].map(|node_bytes| simulate_schedule(node_bytes, 16));
    println!("{young:?} {old:?}");
    assert!(
        old.0 < 1.5 * young.0 && old.1.max(young.1) <= 5,
        "{young:?} {old:?}"
    );
}

#[test]
fn busy_cluster_rewrites_a_cell_less_often_with_bounded_layers() {
    for node_bytes in [0.64e12, 6.4e12] {
        let [quiet, busy] = [16, 128].map(|shard_count| simulate_schedule(node_bytes, shard_count));
        println!("{quiet:?} {busy:?}");
        assert!(busy.0 < quiet.0 - 15.0 && busy.1 < 12, "{quiet:?} {busy:?}");
    }
}

const BATCHED_MAILBOX_COUNT: u32 = 600;

fn open_node_with_many_shards(disk: SimulatedFileSystem, seed: u64) -> Node {
    let config = StoreConfig {
        layout: 512.try_into().unwrap(),
        ..create_config()
    };
    Node::open_with_config(disk, config, StoreOptions::default(), seed).unwrap()
}

/// Returns a node whose shards are about to merge their two layers in one batch, and the name of the older file.
fn create_node_with_batch() -> (Node, String) {
    let mut node = open_node_with_many_shards(SimulatedFileSystem::default(), 0);
    (0..BATCHED_MAILBOX_COUNT).for_each(|index| _ = node.append_cells(index, 0..2).unwrap());
    node.store.write_checkpoint().unwrap();
    let [older_name] = node.list_run_names().try_into().unwrap();
    for index in 0..BATCHED_MAILBOX_COUNT {
        node.append_cells(index, 2..3).unwrap();
        node.remove_cells(index, 0..1).unwrap();
    }
    node.store.request_sync();
    while !node.executor.has_task(TaskQueue::Merge) || node.list_run_names().len() < 2 {
        node.run_second_without(TaskQueue::Merge);
    }
    (node, older_name)
}

/// Returns the number of mailboxes that have exactly the cells that [`create_node_with_batch`] left.
fn count_intact_mailboxes(node: &mut Node) -> u32 {
    let cells = [0, 1, 2].map(create_cell);
    let is_intact = |index: &u32| {
        let cell_ids = cells.each_ref().map(|cell| cell.id);
        let page = node.store.read_cells(&create_mailbox_id(*index), &cell_ids);
        page.is_ok_and(|page| page.cells == cells[1..])
    };
    (0..BATCHED_MAILBOX_COUNT).filter(is_intact).count() as u32
}

#[test]
fn batch_of_merges_survives_a_power_loss_and_frees_its_file() {
    for operation_count in [0, 1, 100, u64::MAX]
        .into_iter()
        .chain((2..2500).step_by(499))
    {
        let (mut node, _) = create_node_with_batch();
        node.disk.fail_after_operations(Some(operation_count));
        for second in 1..6 {
            node.executor.wait_for_tasks();
            (node
                .store
                .run_maintenance(node.now + Duration::from_secs(second)))
            .ok();
        }
        let mut node =
            open_node_with_many_shards(node.disk.recover_after_power_loss(operation_count), 1);
        assert_eq!(count_intact_mailboxes(&mut node), BATCHED_MAILBOX_COUNT);
        node.run_seconds(200);
        let usage = node.store.get_usage();
        assert_eq!(usage.merges.run_count, node.list_run_names().len() as u64);
        assert_eq!(count_intact_mailboxes(&mut node), BATCHED_MAILBOX_COUNT);
    }
}

#[test]
fn damaged_input_of_a_batch_stops_only_the_merge_of_its_shard() {
    let (mut node, older_name) = create_node_with_batch();
    let directory_offset = node.disk.read_files()[&older_name].len() - 1;
    assert!(node.disk.flip_bit(&older_name, directory_offset));
    node.run_seconds(30);
    assert_eq!(node.store.list_faulty_shards().len(), 1);
    let debt_bytes = node.store.get_usage().merges.debt_bytes;
    assert!(debt_bytes == 0, "debt_bytes={debt_bytes}");
    assert_eq!(count_intact_mailboxes(&mut node), BATCHED_MAILBOX_COUNT);
}
