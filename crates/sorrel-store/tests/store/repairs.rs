//! A repair keeps everything that is intact, and reports what is not.

use std::time::Duration;

use sorrel_store::executor::TaskQueue;
use sorrel_store::fs::{Access, BLOCK_BYTES, FileSystem};
use sorrel_store::{
    EntryState, LostData, MailboxRange, ShardId, Store, StoreError, StoreOptions, Summary, Update,
};
use sorrel_store_fakes::{MemoryStore, SimulatedFileSystem};
use sorrel_wire::Cell;

use crate::common::{
    assert_same_contents, create_cell, create_config, create_mailbox_id, create_record,
};
use crate::node::Node;

const INDEX_PAGE_BYTES: usize = 2016;
const BODY_BYTES: usize = 1040;

fn get_shard() -> ShardId {
    create_config().layout.get_shard(&create_mailbox_id(0))
}

/// Returns a node with `cell_count` cells of mailbox 0 in one run, and the run's file name.
fn create_node_with_run(cell_count: u32, options: StoreOptions) -> (Node, String) {
    let mut node = Node::create(options);
    for index in (0..cell_count).step_by(20) {
        node.append_cells(0, index..index + 20).unwrap();
    }
    node.store.write_checkpoint().unwrap();
    let [name]: [String; 1] = node.list_run_names().try_into().unwrap();
    (node, name)
}

fn start_repair_after_scrub(node: &mut Node) {
    node.run_scrub().unwrap();
    assert_eq!(node.store.list_faulty_shards(), [get_shard()]);
    node.store.start_repair(get_shard());
}

/// Returns the number of readable cells, and checks that the summaries describe the live ones.
fn count_readable_cells(node: &mut Node) -> usize {
    let store = &mut node.store;
    let (mut summary, mut readable_count) = (Summary::default(), 0);
    for key in store
        .list_cell_keys(MailboxRange::ALL, None, usize::MAX)
        .unwrap()
    {
        summary += (create_config().digest_key).summarize_cell(&key.mailbox_id, &key.cell_id);
        readable_count += store
            .read_cells(&key.mailbox_id, &[key.cell_id])
            .unwrap()
            .cells
            .len();
    }
    assert_eq!(store.summarize_range(MailboxRange::ALL), summary);
    readable_count
}

fn has_lost_mailbox(node: &Node, mailbox_index: u32) -> bool {
    let ranges = LostData::load(&node.store).unwrap().ranges;
    (ranges.iter()).any(|lost| lost.range.contains(&create_mailbox_id(mailbox_index)))
}

#[test]
fn merge_keeps_the_cells_of_a_block_that_is_unreadable_for_a_while() {
    // The larger run is merged and scrubbed with direct I/O.
    for cell_count in [20, 200] {
        let (mut node, name) = create_node_with_run(cell_count, StoreOptions::default());
        node.disk.fail_block_reads(&name, 10_000).unwrap();
        node.append_cells(0, 1000..1001).unwrap();
        node.run_seconds(500);
        start_repair_after_scrub(&mut node);
        node.run_seconds(100);
        assert!(node.list_run_names().contains(&name));

        node.disk.restore_blocks();
        node.run_seconds(500);
        assert!(!node.list_run_names().contains(&name));
        assert_eq!(node.store.list_faulty_shards(), []);
        assert_eq!(count_readable_cells(&mut node), cell_count as usize + 1);
        assert!(node.store.get_usage().fault_count > 0);
    }
}

#[test]
fn abandoned_block_of_bodies_damages_only_its_cells() {
    for cell_count in [20, 200] {
        let (mut node, name) = create_node_with_run(cell_count, StoreOptions::default());
        let mailbox_id = create_mailbox_id(0);
        let cell_ids = node.store.list_cell_ids(&mailbox_id, None, 999).unwrap();
        node.disk.fail_block_reads(&name, 10_000).unwrap();
        start_repair_after_scrub(&mut node);
        node.store.abandon_unreadable_blocks(get_shard());
        node.run_seconds(5);
        assert!(!node.list_run_names().contains(&name));
        let corrupt_count = node.run_scrub().unwrap().corrupt_cells.len();
        assert!((4..=5).contains(&corrupt_count), "{corrupt_count}");
        assert_eq!(
            count_readable_cells(&mut node),
            cell_count as usize - corrupt_count
        );
        let page = node.store.read_cells(&mailbox_id, &cell_ids).unwrap();
        assert_eq!(page.corrupt_cell_ids.len(), corrupt_count);
        assert_eq!(page.cells.len(), cell_ids.len() - corrupt_count);

        let [repaired_name]: [String; 1] = node.list_run_names().try_into().unwrap();
        node.append_cells(0, 1000..1001).unwrap();
        node.run_seconds(500);
        assert!(!node.list_run_names().contains(&repaired_name));
        assert_eq!(node.store.read_cells(&mailbox_id, &cell_ids).unwrap(), page);
    }
}

#[test]
fn damaged_index_page_costs_only_its_cells_whenever_the_power_fails() {
    for operation_count in 0.. {
        let (mut node, name) = create_node_with_run(300, StoreOptions::default());
        node.disk.flip_bit(&name, INDEX_PAGE_BYTES);
        node.append_cells(0, 300..310).unwrap();
        sync_log(&mut node);
        start_repair_after_scrub(&mut node);
        assert!(matches!(
            node.append_cells(0, 400..401),
            Err(StoreError::Busy)
        ));
        node.disk.fail_after_operations(Some(operation_count));
        let is_complete = (1..40).all(|second| {
            TaskQueue::ALL
                .into_iter()
                .for_each(|queue| _ = node.executor.run_task(queue));
            (node.store.run_maintenance(Duration::from_secs(second))).is_ok()
        });

        let disk = node.disk.recover_after_power_loss(operation_count);
        let mut node = Node::open(disk, StoreOptions::default(), 1).unwrap();
        node.run_scrub().unwrap();
        for shard in node.store.list_faulty_shards() {
            assert!(!is_complete);
            node.store.start_repair(shard);
        }
        node.run_seconds(5);
        assert_eq!(
            count_readable_cells(&mut node),
            210,
            "operation_count={operation_count}"
        );
        assert!(has_lost_mailbox(&node, 0));
        if is_complete {
            return;
        }
    }
}

#[test]
fn damaged_page_of_markers_brings_back_no_cell_of_an_empty_mailbox() {
    let (mut node, _) = create_node_with_run(20, StoreOptions::default());
    // The run rises to a level that the next flush is not merged with.
    node.run_seconds(500);
    let old_name = node.list_run_names().remove(0);
    node.remove_cells(0, 0..20).unwrap();
    node.store.write_checkpoint().unwrap();
    let mut names = node.list_run_names();
    names.retain(|name| *name != old_name);
    node.disk.flip_bit(&names[0], 0);
    start_repair_after_scrub(&mut node);
    node.run_seconds(5);
    let state = node
        .store
        .get_state(&create_mailbox_id(0), &create_cell(0).id);
    assert_eq!(state.unwrap(), EntryState::Absent);
    assert_eq!(LostData::load(&node.store).unwrap(), LostData::default());
}

#[test]
fn damaged_record_page_is_reported_for_each_record_that_it_held() {
    let mut node = Node::create(StoreOptions::default());
    let layout = create_config().layout;
    let indexes =
        (0..400).filter(|index| layout.get_shard(&create_mailbox_id(*index)) == get_shard());
    let record = create_record(true, 1, 200);
    for index in indexes.clone() {
        node.store
            .apply_update(Update::from_record(create_mailbox_id(index), &record))
            .unwrap();
    }
    node.store.write_checkpoint().unwrap();
    node.disk.flip_bit(&node.list_run_names()[0], 5000);
    start_repair_after_scrub(&mut node);
    node.run_seconds(5);
    let mut lost_count = 0;
    for index in indexes.clone() {
        let is_lost = node
            .store
            .get_record(&create_mailbox_id(index))
            .unwrap()
            .is_none();
        assert_eq!(is_lost, has_lost_mailbox(&node, index));
        lost_count += u64::from(is_lost);
    }
    assert!((1..=10).contains(&lost_count), "{lost_count}");
    assert_eq!(
        node.store.get_usage().record_count + lost_count,
        indexes.count() as u64
    );
}

#[test]
fn only_replica_fails_and_keeps_a_run_with_a_damaged_index_page() {
    let options = StoreOptions {
        is_only_replica: true,
        ..StoreOptions::default()
    };
    let (mut node, name) = create_node_with_run(300, options);
    node.disk.flip_bit(&name, 0);
    start_repair_after_scrub(&mut node);
    let has_failed = (1..20).any(|second| {
        node.executor.run_task(TaskQueue::LargeMerge);
        (node.store.run_maintenance(Duration::from_secs(second))).is_err()
    });
    assert!(has_failed);
    node.disk.flip_bit(&name, 0);
    assert_eq!(
        count_readable_cells(&mut Node::open(node.disk, options, 1).unwrap()),
        300
    );
}

#[test]
fn either_manifest_opens_the_store_and_restores_the_other() {
    let (mut node, _) = create_node_with_run(20, StoreOptions::default());
    for name in ["manifest", "manifest.copy", "manifest"] {
        node.disk.flip_bit(name, 100);
        node = Node::open(node.disk, StoreOptions::default(), 1).unwrap();
        assert_eq!(count_readable_cells(&mut node), 20);
        assert_eq!(node.store.get_usage().fault_count, 1);
    }
    node.disk.flip_bit("manifest", 100);
    node.disk.flip_bit("manifest.copy", 100);
    let expected_files = node.disk.read_files();
    let result = Node::open(node.disk.clone(), StoreOptions::default(), 2);
    assert!(matches!(result, Err(StoreError::Corrupt { .. })));
    assert!(node.disk.read_files() == expected_files);
}

#[test]
fn unreadable_manifest_is_replaced_only_if_the_other_is_intact() {
    let (mut node, _) = create_node_with_run(20, StoreOptions::default());
    for name in ["manifest", "manifest.copy", "manifest"] {
        node.disk.fail_block_reads(name, 0).unwrap();
        node = Node::open(node.disk, StoreOptions::default(), 1).unwrap();
        assert_eq!(count_readable_cells(&mut node), 20);
    }
    node.disk.fail_block_reads("manifest", 0).unwrap();
    node.disk.flip_bit("manifest.copy", 100);
    let result = Node::open(node.disk, StoreOptions::default(), 2);
    assert!(matches!(result, Err(StoreError::Io(_))));
}

#[test]
fn damaged_or_missing_run_at_start_costs_only_its_cells() {
    for is_missing in [false, true] {
        let (mut node, name) = create_node_with_run(20, StoreOptions::default());
        node.append_cells(0, 20..30).unwrap();
        node.append_cells(1, 0..5).unwrap();
        node.store.write_checkpoint().unwrap();
        // The log removes cells of the lost run and of the intact one.
        node.remove_cells(0, 15..22).unwrap();
        sync_log(&mut node);
        match is_missing {
            true => node.disk.remove_file(&name).unwrap(),
            false => assert!(
                node.disk
                    .flip_bit(&name, node.disk.read_files()[&name].len() - 1)
            ),
        }
        for seed in 1..3 {
            node = Node::open(node.disk, StoreOptions::default(), seed).unwrap();
            assert_eq!(
                count_readable_cells(&mut node),
                if is_missing { 13 } else { 28 }
            );
            assert!(has_lost_mailbox(&node, 0));
            assert!(!LostData::load(&node.store).unwrap().has_log_gap);
        }
    }
}

/// Returns whether the lost ranges say that they lack no cell and no record.
fn is_every_cell_proven(node: &Node) -> bool {
    let ranges = LostData::load(&node.store).unwrap().ranges;
    (ranges.iter()).all(|lost| lost.cells.as_ref().is_some_and(Vec::is_empty))
}

#[test]
fn damaged_record_beside_a_damaged_directory_counts_as_lost() {
    let mut node = Node::create(StoreOptions::default());
    let record = create_record(true, 0, 200);
    let update = Update {
        record: Some(&record),
        ..Update::from_appends(create_mailbox_id(0), &[])
    };
    node.store.apply_update(update).unwrap();
    node.store.write_checkpoint().unwrap();
    let [name]: [String; 1] = node.list_run_names().try_into().unwrap();
    let file_bytes = node.disk.read_files()[&name].len();
    for offset in [file_bytes - 200, file_bytes - 1] {
        assert!(node.disk.flip_bit(&name, offset));
    }

    let node = Node::open(node.disk, StoreOptions::default(), 1).unwrap();

    assert_eq!(node.store.get_usage().record_count, 0);
    assert!(!is_every_cell_proven(&node));
}

#[test]
fn damaged_directories_at_start_cost_no_cell_and_no_record() {
    let mut node = Node::create(StoreOptions::default());
    let mut model = MemoryStore::new(create_config());
    for index in 0..100 {
        let cells = Vec::from_iter((0..[1, 60, 0, 2][index as usize % 4]).map(create_cell));
        let record = create_record(
            index % 2 == 0,
            0,
            [0, 17, 256, 257, 3000][index as usize % 5],
        );
        let update = Update {
            record: Some(&record),
            ..Update::from_appends(create_mailbox_id(index), &cells)
        };
        node.store.apply_update(update).unwrap();
        model.apply_update(update).unwrap();
    }
    node.run_seconds(500);
    let files = node.disk.read_files();
    for name in node.list_run_names() {
        assert!(node.disk.flip_bit(&name, files[&name].len() - 20));
    }
    for seed in 1..3 {
        node = Node::open(node.disk, StoreOptions::default(), seed).unwrap();
        assert!((0..100).all(|index| has_lost_mailbox(&node, index)));
        assert!(is_every_cell_proven(&node));
        assert_same_contents(&mut node.store, &mut model);
    }
}

#[test]
fn damaged_body_and_index_page_beside_a_damaged_directory_cost_only_their_cells() {
    let (node, name) = create_node_with_run(300, StoreOptions::default());
    for offset in [
        INDEX_PAGE_BYTES,
        20_000,
        node.disk.read_files()[&name].len() - 1,
    ] {
        assert!(node.disk.flip_bit(&name, offset));
    }
    let mut node = Node::open(node.disk, StoreOptions::default(), 1).unwrap();
    assert_eq!(count_readable_cells(&mut node), 199);
    assert_eq!(node.store.get_usage().mailbox_count, 1);
}

/// Returns the indexes of 20 mailboxes in one shard.
fn list_mailbox_indexes() -> Vec<u32> {
    let layout = create_config().layout;
    let indexes = (0..).filter(|index| layout.get_shard(&create_mailbox_id(*index)) == get_shard());
    indexes.take(20).collect()
}

#[test]
fn damaged_body_beside_a_damaged_directory_is_never_returned() {
    let mut node = Node::create(StoreOptions::default());
    for index in list_mailbox_indexes() {
        node.append_cells(index, 0..1).unwrap();
    }
    node.store.write_checkpoint().unwrap();
    let [name]: [String; 1] = node.list_run_names().try_into().unwrap();
    let file_bytes = node.disk.read_files()[&name].len();
    for offset in (INDEX_PAGE_BYTES..INDEX_PAGE_BYTES + 20 * BODY_BYTES).step_by(100) {
        let disk = node.disk.recover_after_power_loss(0);
        assert!(disk.flip_bit(&name, offset));
        assert!(disk.flip_bit(&name, file_bytes - offset / 100));
        let mut node = Node::open(disk, StoreOptions::default(), 1).unwrap();
        assert_eq!(count_readable_cells(&mut node), 19, "offset={offset}");
        assert!(!is_every_cell_proven(&node), "offset={offset}");
    }
}

/// Writes one run with two mailboxes, in index pages 0 to 2 and 3 to 4. Opens it with a flipped bit
/// in the directory, in page 1 and at each of `offsets`.
fn assert_cell_count_after_damage(offsets: [usize; 2], expected_count: usize) {
    let mut node = Node::create(StoreOptions::default());
    let mut indexes = list_mailbox_indexes();
    indexes.sort_by_key(|index| create_mailbox_id(*index));
    for start in (0..500).step_by(20) {
        let index = indexes[usize::from(start >= 300)];
        node.append_cells(index, start..start + 20).unwrap();
    }
    node.store.write_checkpoint().unwrap();
    let [name]: [String; 1] = node.list_run_names().try_into().unwrap();
    let last_offset = node.disk.read_files()[&name].len() - 1;
    for offset in offsets.into_iter().chain([INDEX_PAGE_BYTES, last_offset]) {
        assert!(node.disk.flip_bit(&name, offset));
    }

    let mut node = Node::open(node.disk, StoreOptions::default(), 1).unwrap();
    assert_eq!(count_readable_cells(&mut node), expected_count);
    let mut ranges = LostData::load(&node.store).unwrap().ranges;
    ranges.retain(|lost| lost.cells.is_none() && lost.expected_summary.is_none());
    for mailbox_id in [indexes[0], indexes[1]].map(create_mailbox_id) {
        assert!(ranges.iter().any(|lost| lost.range.contains(&mailbox_id)));
    }
}

#[test]
fn store_opens_with_damaged_index_pages_after_the_end_of_a_reconstructed_directory() {
    assert_cell_count_after_damage([3 * INDEX_PAGE_BYTES, 4 * INDEX_PAGE_BYTES], 200);
}

#[test]
fn store_opens_with_an_unassigned_cell_after_a_damaged_index_page() {
    let body_offset = (5 * INDEX_PAGE_BYTES).next_multiple_of(BLOCK_BYTES) + 400 * BODY_BYTES;
    assert_cell_count_after_damage([3 * INDEX_PAGE_BYTES, body_offset], 299);
}

#[test]
fn repair_names_each_live_cell_of_zeroed_index_pages() {
    for page_indexes in [0..1, 1..2, 1..3, 3..4, 0..4] {
        let mut node = Node::create(StoreOptions::default());
        let indexes = list_mailbox_indexes();
        for (marker_count, index) in (0..).zip(&indexes) {
            node.append_cells(*index, 0..19).unwrap();
            node.remove_cells(*index, 0..marker_count * 7 % 20).unwrap();
        }
        node.store.write_checkpoint().unwrap();
        let [name]: [String; 1] = node.list_run_names().try_into().unwrap();
        for index in indexes {
            node.remove_cells(index, 18..19).unwrap();
        }
        let list_keys = |node: &mut Node| {
            (node
                .store
                .list_cell_keys(MailboxRange::ALL, None, usize::MAX))
            .unwrap()
        };
        let mut expected = list_keys(&mut node);
        sync_log(&mut node);
        let mut bytes = node.disk.read_files().remove(&name).unwrap();
        bytes[page_indexes.start * INDEX_PAGE_BYTES..page_indexes.end * INDEX_PAGE_BYTES].fill(0);
        let file = node.disk.create_file(&name).unwrap();
        file.write_all_at(&bytes, 0).unwrap();
        node = Node::open(node.disk, StoreOptions::default(), 1).unwrap();
        start_repair_after_scrub(&mut node);
        node.run_seconds(5);

        let kept_keys = list_keys(&mut node);
        expected.retain(|key| !kept_keys.contains(key));
        let ranges = LostData::load(&node.store).unwrap().ranges.into_iter();
        let cells = ranges.flat_map(|lost| lost.cells.unwrap());
        let keys = cells.map(|cell| {
            let mut keys = cell.candidate_keys.into_iter();
            keys.find(|key| expected.contains(key)).unwrap()
        });
        assert!(!expected.is_empty());
        assert_eq!(
            Vec::from_iter(keys),
            expected,
            "page_indexes={page_indexes:?}"
        );
    }
}

#[test]
fn truncated_run_costs_only_the_cells_after_its_end() {
    let (node, name) = create_node_with_run(200, StoreOptions::default());
    for (length, expected_count) in [
        (0, 0),
        (INDEX_PAGE_BYTES + 1, 0),
        (BLOCK_BYTES + 10 * BODY_BYTES - 1, 9),
        (BLOCK_BYTES + 150 * BODY_BYTES + 1, 150),
        (BLOCK_BYTES + 200 * BODY_BYTES, 200),
    ] {
        let disk = node.disk.recover_after_power_loss(0);
        let file = disk.open_file(&name, Access::Direct).unwrap();
        file.set_length(length as u64).unwrap();
        let mut node = Node::open(disk, StoreOptions::default(), 1).unwrap();
        assert_eq!(count_readable_cells(&mut node), expected_count);
        assert!(has_lost_mailbox(&node, 0), "length={length}");
    }
}

#[test]
fn start_with_a_damaged_directory_needs_space_for_one_copy_and_leaks_none() {
    let (node, name) = create_node_with_run(1000, StoreOptions::default());
    let run_bytes = node.disk.read_files()[&name].len();
    assert!(node.disk.flip_bit(&name, run_bytes - 1));
    let used_bytes = node.disk.get_used_bytes();
    for operation_count in 0.. {
        let disk = node.disk.recover_after_power_loss(0);
        disk.set_capacity(Some(used_bytes + run_bytes as u64 / 2));
        assert!(Node::open(disk.clone(), StoreOptions::default(), 1).is_err());

        disk.set_capacity(Some(used_bytes + run_bytes as u64 * 3 / 2));
        disk.fail_after_operations(Some(operation_count));
        let is_complete = Node::open(disk.clone(), StoreOptions::default(), 2).is_ok();
        disk.fail_after_operations(None);
        let mut node = Node::open(disk, StoreOptions::default(), 3).unwrap();
        assert_eq!(count_readable_cells(&mut node), 1000);
        if is_complete {
            return;
        }
    }
}

/// Returns a disk without the file of the last checkpoint, which had a run of every shard. Its log
/// removes cells of that file, and appends `log_cell_count` cells to each of 32 mailboxes.
fn create_disk_without_shared_file(log_cell_count: u32) -> SimulatedFileSystem {
    let mut node = Node::create(StoreOptions::default());
    for index in 0..32 {
        node.append_cells(index, 0..32).unwrap();
    }
    node.run_seconds(2 * StoreOptions::default().merge_interval.as_secs());
    let previous_names = node.list_run_names();
    for index in 0..32 {
        node.append_cells(index, 32..34).unwrap();
    }
    node.store.write_checkpoint().unwrap();
    for index in 0..32 {
        node.remove_cells(index, 31..33).unwrap();
        node.append_cells(index, 34..34 + log_cell_count).unwrap();
    }
    sync_log(&mut node);
    let mut names = node.list_run_names();
    names.retain(|name| !previous_names.contains(name));
    assert_eq!(names.len(), 1);
    node.disk.remove_file(&names[0]).unwrap();
    node.disk.sync_directory().unwrap();
    node.disk
}

/// Returns the readable cells, the summary and the lost data after a start on `disk`.
fn read_salvaged_contents(disk: SimulatedFileSystem) -> (Vec<Vec<Cell>>, Summary, LostData) {
    let mut store = Node::open(disk, StoreOptions::default(), 2).unwrap().store;
    let cell_ids: Vec<_> = (0..64).map(|index| create_cell(index).id).collect();
    let pages = (0..32).map(|index| store.read_cells(&create_mailbox_id(index), &cell_ids));
    (
        pages.map(|page| page.unwrap().cells).collect(),
        store.summarize_range(MailboxRange::ALL),
        LostData::load(&store).unwrap(),
    )
}

#[test]
fn start_without_a_shared_file_needs_space_for_one_shard_and_survives_power_loss() {
    let damaged_disk = create_disk_without_shared_file(2);
    let expected = read_salvaged_contents(damaged_disk.recover_after_power_loss(0));
    assert_eq!(expected.1.cell_count, 32 * 33);
    assert_eq!(expected.2.ranges.len(), 4);
    for operation_count in 0.. {
        let disk = damaged_disk.recover_after_power_loss(0);
        disk.set_capacity(Some(disk.get_used_bytes() / 2 * 3));
        disk.fail_after_operations(Some(operation_count));
        let is_complete = Node::open(disk.clone(), StoreOptions::default(), 1).is_ok();
        for seed in 0..4 {
            let actual =
                read_salvaged_contents(disk.recover_after_power_loss(4 * operation_count + seed));
            assert!(actual == expected, "operation_count={operation_count}");
        }
        if is_complete {
            disk.fail_after_operations(None);
            let node = Node::open(disk, StoreOptions::default(), 3).unwrap();
            return assert_eq!(node.store.get_usage().fault_count, 0);
        }
    }
}

#[test]
fn salvage_without_space_names_the_damage_and_resumes_on_a_larger_disk() {
    let damaged_disk = create_disk_without_shared_file(30);
    let expected = read_salvaged_contents(damaged_disk.recover_after_power_loss(0));
    // The second has space for each shard, but not for the log's cells.
    for free_bytes in [64 << 10, 640 << 10] {
        let disk = damaged_disk.recover_after_power_loss(0);
        disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
        let result = Node::open(disk.clone(), StoreOptions::default(), 1);
        let message = result.err().unwrap().to_string();
        assert!(message.contains("damaged or missing"), "{message}");

        disk.set_capacity(None);
        assert!(
            read_salvaged_contents(disk) == expected,
            "free_bytes={free_bytes}"
        );
    }
}

#[test]
fn damaged_log_frame_costs_only_its_mutations() {
    let mut node = Node::create(StoreOptions::default());
    for index in 0..4 {
        node.append_cells(0, index..index + 1).unwrap();
        sync_log(&mut node);
    }
    node.remove_cells(0, 1..3).unwrap();
    sync_log(&mut node);
    // The second frame, and its parity block.
    node.disk.flip_bit("log-a", 2 * BLOCK_BYTES);
    node.disk.flip_bit("log-a", 3 * BLOCK_BYTES);
    let mut node = Node::open(node.disk, StoreOptions::default(), 1).unwrap();
    assert_eq!(count_readable_cells(&mut node), 2);
    assert!(LostData::load(&node.store).unwrap().has_log_gap);
    assert_eq!(node.store.get_usage().fault_count, 1);
}

fn sync_log(node: &mut Node) {
    node.store.request_sync();
    while node.executor.run_task(TaskQueue::Log) {}
}
