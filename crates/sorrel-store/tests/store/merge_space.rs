//! The disk space that merges use until their inputs are removed.

use std::time::Duration;

use sorrel_store::executor::{Executor, TaskQueue};
use sorrel_store::{ShardId, Store, StoreConfig, StoreError, StoreOptions};

use crate::common::{SHARD_COUNT, create_config, create_mailbox_id};
use crate::node::Node;
use crate::space::{
    RESERVE_FILE_BYTES, assert_log_commits, assert_reserve_survives_a_concurrent_write,
    create_reserve_options, get_reserve_length,
};

/// Returns the index of one mailbox per shard.
fn list_mailbox_indexes() -> Vec<u32> {
    let get_shard = |index: &u32| create_config().layout.get_shard(&create_mailbox_id(*index));
    let find_index = |shard| (0..).find(|index| get_shard(index) == ShardId(shard));
    (0..SHARD_COUNT).filter_map(find_index).collect()
}

/// Returns a node whose only run file has `cell_count` cells of each shard.
fn create_node_with_shared_file(cell_count: u32) -> Node {
    let mut node = Node::create(StoreOptions {
        merge_interval: Duration::from_secs(1 << 20),
        ..create_reserve_options()
    });
    for mailbox_index in list_mailbox_indexes() {
        for index in 0..cell_count {
            node.append_cells(mailbox_index, index..index + 1).unwrap();
        }
    }
    node.store.write_checkpoint().unwrap();
    assert_eq!(node.list_run_names().len(), 1);
    node
}

/// Returns a node without a shared file, each of whose shards needs a merge once space is low.
fn create_node_with_garbage(cell_count: u32) -> Node {
    let mut node = create_node_with_shared_file(cell_count);
    node = Node::open(node.disk.clone(), create_reserve_options(), 1).unwrap();
    node.run_seconds(StoreOptions::default().merge_interval.as_secs() + 2);
    for mailbox_index in list_mailbox_indexes() {
        node.remove_cells(mailbox_index, 0..cell_count / 20)
            .unwrap();
        node.store.write_checkpoint().unwrap();
    }
    assert_eq!(node.list_run_names().len(), 2 * usize::from(SHARD_COUNT));
    node
}

fn set_free_bytes(node: &Node, free_bytes: u64) {
    (node.disk).set_capacity(Some(node.disk.get_used_bytes() + free_bytes));
}

/// Runs all merges that start before the next maintenance, and so before their manifest.
fn run_merge_tasks(node: &mut Node) {
    while node.executor.run_task(TaskQueue::Merge) {
        node.store.poll_durable_position().unwrap();
    }
}

/// Commits log frames of about `byte_count` bytes, without maintenance.
fn write_log_bytes(node: &mut Node, byte_count: u64) {
    let value = vec![0; byte_count as usize];
    node.store.set_metadata(b"key", Some(&value)).unwrap();
    let position = node.store.set_metadata(b"key", None).unwrap();
    node.store.request_sync();
    while node.executor.run_task(TaskQueue::Log) {}
    assert_eq!(node.store.poll_durable_position().unwrap(), position);
}

fn assert_garbage_is_freed(node: &mut Node) {
    node.run_seconds(10);
    assert_eq!(get_reserve_length(node), RESERVE_FILE_BYTES);
    assert_eq!(node.list_run_names().len(), usize::from(SHARD_COUNT));
    assert_log_commits(node);
}

#[test]
fn merges_wait_for_a_manifest_before_they_fill_the_disk() {
    let mut node = create_node_with_garbage(400);
    set_free_bytes(&node, 800 << 10);
    node.store.run_maintenance(node.now).unwrap();
    run_merge_tasks(&mut node);
    assert_eq!(get_reserve_length(&node), RESERVE_FILE_BYTES);
    assert_garbage_is_freed(&mut node);
}

#[test]
fn merges_leave_space_for_their_manifest_on_a_filled_disk() {
    for cell_count in (150..650).step_by(25) {
        let mut node = create_node_with_garbage(cell_count);
        set_free_bytes(&node, 0);
        node.store.run_maintenance(node.now).unwrap();
        run_merge_tasks(&mut node);
        write_log_bytes(&mut node, RESERVE_FILE_BYTES / 16);
        assert_garbage_is_freed(&mut node);
    }
}

#[test]
fn manifest_frees_merged_runs_after_the_log_has_taken_its_space() {
    let mut node = create_node_with_garbage(600);
    set_free_bytes(&node, 0);
    node.store.run_maintenance(node.now).unwrap();
    run_merge_tasks(&mut node);
    let byte_count = get_reserve_length(&node) - RESERVE_FILE_BYTES / 4;
    write_log_bytes(&mut node, byte_count + (16 << 10));
    assert_garbage_is_freed(&mut node);
}

#[test]
fn merged_runs_restore_the_reserve_file_despite_a_concurrent_write() {
    assert_reserve_survives_a_concurrent_write(|| create_node_with_garbage(400));
}

#[test]
fn removals_continue_while_a_merge_borrows_the_reserve_file() {
    let mut node = create_node_with_garbage(600);
    set_free_bytes(&node, 0);
    node.store.run_maintenance(node.now).unwrap();
    run_merge_tasks(&mut node);
    node.store.run_maintenance(node.now).unwrap();
    assert!(get_reserve_length(&node) < RESERVE_FILE_BYTES / 2);
    (node.remove_cells(list_mailbox_indexes()[0], 100..101)).unwrap();
}

/// Removes `cell_count` cells, while another program takes all free blocks after each `fill_period`
/// operations. Returns whether all removals become durable.
fn remove_beside_another_program(cell_count: u32, fill_period: u64) -> Result<bool, StoreError> {
    let mut node = Node::create(StoreOptions {
        reserve_file_bytes: 4 << 20,
        ..StoreOptions::default()
    });
    let list_batches = || (0..cell_count).step_by(64).map(|first| first..first + 64);
    for (index, batch) in (1..).zip(list_batches()) {
        node.append_cells(0, batch).unwrap();
        node.append_cells(index % 16 + 1, 0..1).unwrap();
    }
    node.run_seconds(25);
    node.disk.fill_periodically(fill_period);
    for batch in list_batches() {
        node.run_seconds(1);
        node.remove_cells(0, batch)?;
    }
    node.run_seconds(2);
    Ok(node.store.poll_durable_position()? == node.store.get_applied_position())
}

#[test]
fn all_removals_complete_while_another_program_keeps_filling_the_disk() {
    for (cell_count, fill_period) in itertools::iproduct!([2048, 8192], (23..220).step_by(29)) {
        let result = remove_beside_another_program(cell_count, fill_period);
        assert!(
            matches!(result, Ok(true)),
            "{result:?} with cell_count={cell_count} and fill_period={fill_period}"
        );
    }
}

#[test]
#[should_panic(expected = "known issue 20.232: DiskFull")]
fn all_removals_complete_while_another_program_takes_each_released_block() {
    assert!(remove_beside_another_program(2048, 1).expect("known issue 20.232"));
}

#[test]
fn shared_file_is_not_copied_into_the_reserve_until_all_its_runs_fit() {
    let mut node = create_node_with_shared_file(300);
    set_free_bytes(&node, 0);
    node.run_seconds(10);
    assert_eq!(get_reserve_length(&node), RESERVE_FILE_BYTES);

    let initial_bytes = node.disk.get_used_bytes();
    for mailbox_index in &list_mailbox_indexes()[1..] {
        node.remove_cells(*mailbox_index, 0..300).unwrap();
        node.run_seconds(5);
    }
    assert_eq!(get_reserve_length(&node), RESERVE_FILE_BYTES);
    assert!(node.disk.get_used_bytes() < initial_bytes - (850 << 10));
}

#[test]
fn new_layers_are_merged_while_the_oldest_layer_does_not_fit() {
    for create_node in [create_node_with_shared_file, create_node_with_garbage] {
        let mut node = create_node(1000);
        set_free_bytes(&node, 0);
        for index in 100..200 {
            (node.remove_cells(list_mailbox_indexes()[0], index..index + 1)).unwrap();
            node.run_seconds(1);
        }
        let layer_count = node.store.get_usage().merges.max_layer_count;
        assert!(layer_count <= 3, "layer_count={layer_count}");
    }
}

#[test]
fn removals_free_a_shared_file_whose_tombstones_take_much_of_the_reserve_file() {
    let config = StoreConfig {
        layout: 16.try_into().unwrap(),
        ..create_config()
    };
    let options = StoreOptions {
        merge_interval: Duration::from_secs(1 << 20),
        ..create_reserve_options()
    };
    let mut node = Node::open_with_config(Default::default(), config, options, 0).unwrap();
    // The merges start during the last batches, and copy their cells.
    let batches = [0..64, 64..128, 128..192, 192..256, 256..312, 312..320];
    let list_batches = || itertools::iproduct!(batches.clone(), 0..40);
    for (batch, mailbox_index) in list_batches() {
        node.append_cells(mailbox_index, batch).unwrap();
    }
    node.store.write_checkpoint().unwrap();
    assert_eq!(node.list_run_names().len(), 1);
    set_free_bytes(&node, 0);

    for (batch, mailbox_index) in list_batches() {
        node.remove_cells(mailbox_index, batch).unwrap();
        node.run_interval(Duration::from_millis(50));
    }
    node.run_seconds(10);
    assert!(node.disk.get_used_bytes() < 3 * RESERVE_FILE_BYTES);
}

#[test]
fn small_live_runs_do_not_keep_a_shared_file_after_another_program_has_competed() {
    let mut node = Node::create(StoreOptions {
        merge_interval: Duration::from_secs(1 << 20),
        ..create_reserve_options()
    });
    let mailbox_indexes = list_mailbox_indexes();
    for (mailbox_index, first) in itertools::iproduct!(&mailbox_indexes[1..], (0..640).step_by(64))
    {
        node.append_cells(*mailbox_index, first..first + 64)
            .unwrap();
    }
    node.append_cells(mailbox_indexes[0], 0..30).unwrap();
    node.store.write_checkpoint().unwrap();
    node.disk.fill_periodically(37);
    (0..30).for_each(|_| {
        node.store.set_metadata(b"key", Some(&[0; 20_000])).unwrap();
        node.store.set_metadata(b"key", None).unwrap();
        node.run_seconds(1);
    });
    node.disk.fill_periodically(u64::MAX);
    let initial_bytes = node.disk.get_used_bytes();
    for mailbox_index in &mailbox_indexes[1..] {
        node.remove_cells(*mailbox_index, 0..640).unwrap();
    }
    node.run_seconds(10);
    assert!(node.disk.get_used_bytes() < initial_bytes - (1 << 20));
}

/// Fills the disk, and removes 900 cells of each shard from the second of two layers. Returns the
/// bytes that this frees.
fn remove_newer_layers(older_cell_count: u32) -> u64 {
    let mut node = create_node_with_shared_file(older_cell_count);
    let cell_indexes = older_cell_count..older_cell_count + 900;
    for mailbox_index in list_mailbox_indexes() {
        for index in cell_indexes.clone() {
            node.append_cells(mailbox_index, index..index + 1).unwrap();
        }
    }
    node.store.write_checkpoint().unwrap();
    set_free_bytes(&node, 0);
    let initial_bytes = node.disk.get_used_bytes();
    for mailbox_index in list_mailbox_indexes() {
        (node.remove_cells(mailbox_index, cell_indexes.clone())).unwrap();
    }
    node.run_seconds(400);
    initial_bytes.saturating_sub(node.disk.get_used_bytes())
}

#[test]
#[should_panic(expected = "known issue 20.304")]
fn removals_free_space_on_a_filled_disk_beside_more_live_cells_than_the_reserve_holds() {
    assert!(remove_newer_layers(10) > 1 << 20);
    assert!(remove_newer_layers(1000) > 1 << 20, "known issue 20.304");
}

/// Fills the disk, and then removes 1,500 cells in commits of five.
fn remove_in_small_commits(is_flushed: bool) -> Result<(), StoreError> {
    let mut node = Node::create(create_reserve_options());
    for first in (0..1500).step_by(50) {
        node.append_cells(0, first..first + 50).unwrap();
    }
    node.run_seconds(if is_flushed { 11 } else { 1 });
    set_free_bytes(&node, 0);
    for first in (0..1500).step_by(5) {
        node.remove_cells(0, first..first + 5)?;
        node.run_interval(Duration::from_millis(100));
    }
    Ok(())
}

#[test]
#[should_panic(expected = "known issue 20.232")]
fn removals_continue_on_a_filled_disk_while_a_flush_exceeds_the_reserve() {
    remove_in_small_commits(true).unwrap();
    remove_in_small_commits(false).expect("known issue 20.232");
}

/// Returns a node on a full disk, whose flush of 3,000 cells has waited for space while 2,990 were removed.
fn create_node_with_blocked_flush() -> Node {
    let mut node = Node::create(create_reserve_options());
    for first in (0..3000).step_by(50) {
        node.append_cells(0, first..first + 50).unwrap();
    }
    node.run_seconds(5);
    set_free_bytes(&node, 0);
    node.run_seconds(20);
    assert_eq!(node.list_run_names(), [""; 0]);
    node.remove_cells(0, 10..3000).unwrap();
    node.store.request_sync();
    while node.executor.run_task(TaskQueue::Log) {}
    node
}

#[test]
fn flush_that_waits_for_space_omits_the_cells_that_are_removed_meanwhile() {
    let mut node = create_node_with_blocked_flush();

    node.run_seconds(5);

    node.append_cells(1, 0..50).unwrap();
    assert_eq!(node.store.get_usage().cell_count, 60);
}

#[test]
fn extended_checkpoint_survives_power_loss_after_each_operation() {
    for operation_count in 0..60 {
        let mut node = create_node_with_blocked_flush();
        node.disk.fail_after_operations(Some(operation_count));
        let mut durable_count = 10;
        for second_count in 1..4 {
            let now = node.now + Duration::from_secs(second_count);
            if node.store.run_maintenance(now).is_err() {
                break;
            }
            let result = node.remove_cells(0, durable_count - 1..durable_count);
            node.store.request_sync();
            for _ in 0..8 {
                node.executor.wait_for_tasks();
                node.store.poll_durable_position().ok();
            }
            let position = node.store.poll_durable_position().ok();
            durable_count -=
                u32::from(result.is_ok_and(|applied| Some(applied.position) <= position));
        }
        for seed in 1..5 {
            let disk = node.disk.recover_after_power_loss(seed);
            let node = Node::open(disk, create_reserve_options(), seed).unwrap();
            let usage = node.store.get_usage();
            let expected_counts = u64::from(durable_count - 1)..=durable_count.into();
            assert!(expected_counts.contains(&usage.cell_count), "{usage:?}");
            assert_eq!(usage.cell_count + usage.tombstone_count, 3000);
            assert_eq!(usage.fault_count, 0);
        }
    }
}
