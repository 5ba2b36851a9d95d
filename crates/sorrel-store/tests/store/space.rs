//! The tiered store on full and stalled disks.

use std::time::Duration;

use sorrel_store::executor::TaskQueue;
use sorrel_store::{ShardId, SpaceClass, Store, StoreError, StoreOptions, Update};

use crate::common::{create_cell, create_mailbox_id};
use crate::node::{Node, create_small_options};

#[test]
fn full_store_refuses_appends_and_frees_space_unaided() {
    const CAPACITY_BYTES: u64 = 4 << 20;
    let mut node = Node::create(StoreOptions::default());
    node.disk.set_capacity(Some(CAPACITY_BYTES));
    let fill_disk = |node: &mut Node, first_index: u32| {
        let is_refused = |index: &u32| {
            let result = node.append_cells(*index, 0..16);
            node.run_seconds(1);
            result
                .inspect_err(|error| assert!(matches!(error, StoreError::DiskFull)))
                .is_err()
        };
        (first_index..).find(is_refused).unwrap()
    };
    let mailbox_count = fill_disk(&mut node, 0);
    assert!(node.store.get_usage().cell_count * 1024 > CAPACITY_BYTES / 2);

    let exchange = Update {
        remove: &[create_cell(0).id],
        ..Update::from_appends(create_mailbox_id(0), &[])
    };
    node.store
        .apply_update(Update {
            append: &[create_cell(16)],
            ..exchange
        })
        .unwrap();
    for index in 0..mailbox_count / 2 {
        node.remove_cells(index, 0..17).unwrap();
    }
    node.run_seconds(5);
    assert!(fill_disk(&mut node, mailbox_count) > mailbox_count + mailbox_count / 3);
}

#[test]
fn merge_in_progress_does_not_reduce_available_space() {
    // For this interval the flushes are too large to be merged at once.
    let mut node = Node::create(StoreOptions {
        checkpoint_interval: Duration::from_millis(30),
        ..StoreOptions::default()
    });
    node.disk.set_capacity(Some(4 << 20));
    for first_index in [0, 64] {
        node.append_cells(0, first_index..first_index + 64).unwrap();
        node.store.write_checkpoint().unwrap();
    }
    let expected_bytes = node.store.get_usage().available_bytes;
    while !node.executor.has_task(TaskQueue::Merge) {
        assert!(node.now <= StoreOptions::default().merge_interval * 2);
        node.now += Duration::from_secs(1);
        node.store.run_maintenance(node.now).unwrap();
    }
    node.executor.run_task(TaskQueue::Merge);
    node.store.run_maintenance(node.now).unwrap();
    assert_eq!(node.list_run_names().len(), 3);
    // The margin is a fraction of the measured size, which may differ by a sixteenth of the output.
    assert!(
        node.store
            .get_usage()
            .available_bytes
            .abs_diff(expected_bytes)
            < 16 << 10
    );
}

#[test]
fn disk_filled_by_another_program_delays_confirmation_and_loses_nothing() {
    let mut node = Node::create(create_small_options());
    let applied = node.append_cells(0, 0..10).unwrap();
    node.disk.set_capacity(Some(0));
    node.run_seconds(60);
    assert!(node.store.poll_durable_position().unwrap() < applied.position);
    assert!(matches!(
        node.append_cells(0, 10..11),
        Err(StoreError::DiskFull)
    ));
    assert!(matches!(
        node.store.write_checkpoint(),
        Err(StoreError::DiskFull)
    ));

    node.disk.set_capacity(None);
    node.run_seconds(3);
    assert_eq!(
        node.store.poll_durable_position().unwrap(),
        applied.position
    );
    let mut node = Node::open(
        node.disk.recover_after_power_loss(0),
        create_small_options(),
        1,
    )
    .unwrap();
    assert_eq!(node.append_cells(0, 0..11).unwrap().inserted_mask, 1 << 10);
}

pub const RESERVE_FILE_BYTES: u64 = 1 << 20;

pub fn create_reserve_options() -> StoreOptions {
    StoreOptions {
        reserve_file_bytes: RESERVE_FILE_BYTES,
        ..StoreOptions::default()
    }
}

/// Includes the removed files that the store keeps open.
pub fn get_reserve_length(node: &Node) -> u64 {
    let mut files = node.disk.read_files();
    files.remove("reserve");
    node.disk.get_used_bytes() - files.values().map(Vec::len).sum::<usize>() as u64
}

pub fn assert_log_commits(node: &mut Node) {
    let value = node.now.as_secs().to_le_bytes();
    let position = node.store.set_metadata(b"key", Some(&value)).unwrap();
    node.run_seconds(1);
    assert_eq!(node.store.poll_durable_position().unwrap(), position);
}

/// Returns a node with 16 cells in each of 32 mailboxes, and an empty log on a disk without space.
fn create_node_on_filled_disk(options: StoreOptions) -> Node {
    let mut node = Node::create(options);
    for index in 0..32 {
        node.append_cells(index, 0..16).unwrap();
    }
    node.store.write_checkpoint().unwrap();
    // The first shortage starts merges, which free some space.
    for _ in 0..3 {
        node.disk.set_capacity(Some(node.disk.get_used_bytes()));
        node.run_seconds(2);
    }
    node
}

/// Appends cells of `space_class` until one is refused, and returns the number of the others.
fn append_until_refused(node: &mut Node, space_class: SpaceClass) -> usize {
    let mailbox_id = create_mailbox_id(100 + space_class as u32);
    let is_admitted = |index: &u32| {
        let result = node.store.apply_update(Update {
            space_class,
            ..Update::from_appends(mailbox_id, &[create_cell(*index)])
        });
        result.is_ok()
    };
    (0..).take_while(is_admitted).count()
}

#[test]
fn each_space_class_is_admitted_after_the_previous_one_is_refused() {
    use SpaceClass::{Delivery, Normal, Repair, Reserved};
    let mut node = Node::create(create_reserve_options());
    node.disk.set_capacity(Some(4 << 20));
    node.run_seconds(1);
    for space_class in [Normal, Repair, Reserved, Delivery] {
        assert!(
            append_until_refused(&mut node, space_class) > 0,
            "{space_class:?}"
        );
    }
}

#[test]
fn reserve_file_admits_deliveries_and_frees_space_on_a_filled_disk() {
    let mut node = create_node_on_filled_disk(create_reserve_options());
    assert_eq!(append_until_refused(&mut node, SpaceClass::Reserved), 0);
    assert!(append_until_refused(&mut node, SpaceClass::Delivery) >= 64);
    for index in 0..32 {
        node.remove_cells(index, 0..16).unwrap();
    }
    node.run_seconds(10);
    let expected_position = node.store.get_applied_position();
    assert_eq!(
        node.store.poll_durable_position().unwrap(),
        expected_position
    );
    assert_eq!(get_reserve_length(&node), RESERVE_FILE_BYTES);
    assert!(append_until_refused(&mut node, SpaceClass::Normal) > 0);
}

/// Stores tombstones that free nothing until the store refuses them.
fn remove_until_refused(node: &mut Node) {
    let error = (1000..2000).find_map(|index| {
        node.run_seconds(1);
        node.remove_cells(index, 0..500).err()
    });
    assert!(matches!(error, Some(StoreError::DiskFull)), "{error:?}");
}

#[test]
fn removals_leave_part_of_the_reserve_file_for_deliveries_and_the_log() {
    let mut node = create_node_on_filled_disk(create_reserve_options());
    remove_until_refused(&mut node);
    assert!(append_until_refused(&mut node, SpaceClass::Delivery) >= 64);
    // Their frames exceed the reserve file, so checkpoints must continue.
    (0..200).for_each(|_| assert_log_commits(&mut node));
}

#[test]
fn restart_keeps_the_shares_of_the_reserve_file() {
    let mut node = create_node_on_filled_disk(create_reserve_options());
    for seed in 1..5 {
        remove_until_refused(&mut node);
        assert!(get_reserve_length(&node) > RESERVE_FILE_BYTES / 2);
        node = Node::open(node.disk.clone(), create_reserve_options(), seed).unwrap();
    }
}

#[test]
fn reserve_file_grows_when_another_program_frees_space() {
    let disk = create_node_on_filled_disk(StoreOptions::default()).disk;
    let mut node = Node::open(disk, create_reserve_options(), 1).unwrap();
    node.run_seconds(30);
    let error = node.remove_cells(0, 0..1).unwrap_err();
    assert!(matches!(error, StoreError::DiskFull), "{error:?}");

    node.disk.set_capacity(Some(64 << 20));
    node.run_seconds(2);
    assert_eq!(get_reserve_length(&node), RESERVE_FILE_BYTES);
    node.remove_cells(0, 0..1).unwrap();
}

#[test]
fn full_store_gets_a_whole_reserve_file_and_still_admits_repair() {
    let mut node = Node::create(StoreOptions::default());
    node.disk.set_capacity(Some(4 << 20));
    for index in 0..200 {
        node.run_seconds(1);
        node.append_cells(index, 0..32).ok();
    }
    node.run_seconds(30);
    assert!(node.append_cells(200, 0..32).is_err());

    let options = StoreOptions {
        reserve_file_bytes: 64 << 10,
        ..StoreOptions::default()
    };
    let mut node = Node::open(node.disk.clone(), options, 1).unwrap();
    assert_eq!(get_reserve_length(&node), options.reserve_file_bytes);
    assert!(append_until_refused(&mut node, SpaceClass::Repair) >= 16);
}

#[test]
fn deliveries_continue_while_a_flush_exceeds_the_reserve_file() {
    let mut node = Node::create(create_reserve_options());
    for index in 0..32 {
        node.append_cells(index, 0..64).unwrap();
    }
    node.run_seconds(1);
    node.disk.set_capacity(Some(node.disk.get_used_bytes()));
    node.run_seconds(15);
    assert!(append_until_refused(&mut node, SpaceClass::Delivery) >= 64);
    node.remove_cells(0, 0..64).unwrap();
    assert_log_commits(&mut node);
}

/// Returns a node whose next flush is twice as large as its reserve file.
fn create_node_with_unflushed_cells() -> Node {
    let mut node = Node::create(create_reserve_options());
    for index in 0..32 {
        node.append_cells(index, 0..64).unwrap();
    }
    node.run_seconds(1);
    node
}

/// Fills the disk, and runs the checkpoint's tasks.
fn assert_flush_keeps_reserve(node: &mut Node) {
    node.disk.set_capacity(Some(node.disk.get_used_bytes()));
    for _ in 0..15 {
        node.run_second_without(TaskQueue::Checkpoint);
        // As if another program took each block that a flush releases.
        (node.disk).set_capacity(Some(node.disk.get_used_bytes() - RESERVE_FILE_BYTES));
        while node.executor.run_task(TaskQueue::Checkpoint) {}
        node.disk.set_capacity(Some(node.disk.get_used_bytes()));
    }
    let length = get_reserve_length(node);
    assert!(
        length > RESERVE_FILE_BYTES / 8 * 7,
        "reserve file shrank to length={length}"
    );
}

#[test]
fn flush_that_starts_before_the_disk_fills_does_not_release_the_reserve_file() {
    let mut node = create_node_with_unflushed_cells();
    (0..15).for_each(|_| node.run_second_without(TaskQueue::Checkpoint));
    assert_flush_keeps_reserve(&mut node);
}

/// Runs the pending work of a new node on a full disk, once for each operation before which another
/// program can take the free space.
pub fn assert_reserve_survives_a_concurrent_write(create_node: impl Fn() -> Node) {
    for operation_count in 0.. {
        let mut node = create_node();
        node.disk.set_capacity(Some(node.disk.get_used_bytes()));
        node.disk.fill_after_operations(operation_count);
        node.run_seconds(5);
        let length = get_reserve_length(&node);
        assert!(
            length > RESERVE_FILE_BYTES / 4 * 3,
            "reserve file shrank to length={length} with operation_count={operation_count}"
        );
        if node.disk.is_fill_pending() {
            return assert!(operation_count > 10);
        }
    }
}

#[test]
fn trimmed_log_restores_the_reserve_file_despite_a_concurrent_write() {
    assert_reserve_survives_a_concurrent_write(|| {
        let mut node = Node::create(create_reserve_options());
        for index in 0..32 {
            node.append_cells(index, 0..12).unwrap();
        }
        node.run_seconds(1);
        node
    });
}

#[test]
fn flush_that_exceeds_the_reserve_file_does_not_release_it() {
    let mut node = create_node_with_unflushed_cells();
    // The second iteration resumes the checkpoint after a restart.
    for index in 0..2 {
        if index == 1 {
            node = Node::open(node.disk.clone(), create_reserve_options(), 1).unwrap();
        }
        assert_flush_keeps_reserve(&mut node);
        node.remove_cells(index, 0..64).unwrap();
        assert_log_commits(&mut node);
    }
    let result = node.store.write_checkpoint();
    assert!(matches!(result, Err(StoreError::DiskFull)));

    node.disk.set_capacity(None);
    node.run_seconds(2);
    node.append_cells(40, 0..64).unwrap();
    node.store.write_checkpoint().unwrap();
}

#[test]
fn stalled_disk_causes_backpressure() {
    let mut node = Node::create(create_small_options());
    let accepted_count = (0..1000)
        .take_while(|index| node.append_cells(*index, 0..1).is_ok())
        .count();
    assert!((100..256).contains(&accepted_count), "{accepted_count}");
    assert!(matches!(node.append_cells(0, 1..2), Err(StoreError::Busy)));
    node.run_seconds(1);
    node.append_cells(0, 1..2).unwrap();
}

#[test]
fn removals_have_a_bounded_reserve_after_appends_have_filled_the_buffers() {
    // The memory tier fills first with the small options, and the log buffer with the defaults.
    for options in [create_small_options(), StoreOptions::default()] {
        let mut node = Node::create(options);
        let mailbox_count = (0..).find(|index| node.append_cells(*index, 0..8).is_err());
        assert_eq!(node.remove_cells(0, 0..8).unwrap().removed_count, 8);
        let mut indexes = mailbox_count.unwrap()..10_000;
        let error = indexes.find_map(|index| node.remove_cells(index, 0..100).err());
        assert!(matches!(error, Some(StoreError::Busy)));
    }
}

#[test]
fn bulk_copy_pauses_before_appends_are_refused_and_resumes() {
    // The memory tier fills first with the small options, and the log buffer with the defaults.
    for options in [create_small_options(), StoreOptions::default()] {
        let mut node = Node::create(options);
        let mut mailbox_count = 0;
        while node.store.has_bulk_capacity(ShardId(0)) {
            node.append_cells(mailbox_count, 0..8).unwrap();
            mailbox_count += 1;
        }
        for index in 0..mailbox_count / 3 {
            node.append_cells(index, 8..16).unwrap();
        }
        node.run_seconds(3);
        assert!(node.store.has_bulk_capacity(ShardId(0)));
    }
}

#[test]
fn shared_files_hold_a_bounded_amount_of_merged_runs() {
    // For these intervals a shard merges only by count, and the shards reach theirs at different times.
    let options = StoreOptions {
        memory_tier_bytes: 1 << 20,
        checkpoint_interval: Duration::from_millis(30),
        merge_interval: Duration::from_secs(1 << 30),
        ..StoreOptions::default()
    };
    let mut node = Node::create(options);
    for first_index in (0..40 * 16).step_by(16) {
        for mailbox_index in 0..16 {
            node.append_cells(mailbox_index, first_index..first_index + 16)
                .unwrap();
        }
        node.run_seconds(3);
        let (usage, file_bytes) = (node.store.get_usage(), node.disk.get_used_bytes());
        let max_bytes = usage.cell_count * 1100 + options.memory_tier_bytes as u64;
        assert!(file_bytes <= max_bytes, "{file_bytes} > {max_bytes}");
        assert!(usage.disk_bytes >= file_bytes / 10 * 9, "{usage:?}");
    }
}

#[test]
fn full_disk_does_not_copy_a_dominant_run_into_the_reserve_file() {
    const RESERVE_BYTES: usize = 4 << 20;
    let mut node = Node::create(StoreOptions {
        reserve_file_bytes: RESERVE_BYTES as u64,
        ..StoreOptions::default()
    });
    for index in 0..32 {
        node.append_cells(0, 32 * index..32 * (index + 1)).unwrap();
        node.append_cells(1 + index, 0..1).unwrap();
    }
    node.run_seconds(30);

    // Another program takes every block that becomes free.
    for _ in 0..30 {
        node.disk.set_capacity(Some(node.disk.get_used_bytes()));
        node.run_seconds(1);
    }

    let written_bytes = node.store.get_usage().merges.written_bytes;
    assert!(
        (1..64 << 10).contains(&written_bytes),
        "written_bytes={written_bytes}"
    );
    assert!(node.disk.read_files()["reserve"].len() > RESERVE_BYTES / 16 * 15);
    node.remove_cells(0, 0..1024).unwrap();
}
