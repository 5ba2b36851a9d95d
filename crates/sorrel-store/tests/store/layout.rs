//! What the tiered store's files hold, and how large they are.

use std::collections::BTreeMap;
use std::time::Duration;

use sorrel_store::executor::TaskQueue;
use sorrel_store::inspect::{LogFollower, Source, StoredValue, visit_entries};
use sorrel_store::{EntryState, Store, StoreOptions, Update};
use sorrel_store_fakes::SimulatedFileSystem;
use sorrel_wire::{CELL_BYTES, Cell, CellId};

use crate::common::{create_cell, create_config, create_mailbox_id};
use crate::node::{Node, STORAGE_KEY};

/// Returns the number of cell bodies in runs and in the log that the storage key can read.
fn count_readable_bodies(node: &Node) -> (usize, usize) {
    let mut counts = (0, 0);
    visit_entries(&node.disk, &STORAGE_KEY, |entry| {
        match (entry.value, entry.source) {
            (StoredValue::Cell(_), Source::Run { .. }) => counts.0 += 1,
            (StoredValue::Cell(_), Source::Log) => counts.1 += 1,
            (StoredValue::Marker, _) => {}
        }
    })
    .unwrap();
    counts
}

/// Returns the number of entries in each run, oldest first.
fn count_entries_per_run(node: &Node) -> Vec<usize> {
    let mut file_names = Vec::new();
    visit_entries(&node.disk, &STORAGE_KEY, |entry| {
        if let Source::Run { file_name, .. } = entry.source {
            file_names.push(file_name.to_owned());
        }
    })
    .unwrap();
    file_names
        .chunk_by(String::eq)
        .map(<[String]>::len)
        .collect()
}

#[test]
fn files_hold_no_identifier_body_or_metadata_in_the_clear() {
    let mut node = Node::create(StoreOptions::default());
    let metadata = [0x5a; 16];
    node.store.set_metadata(b"key", Some(&metadata)).unwrap();
    node.append_cells(0, 0..3).unwrap();
    node.store.write_checkpoint().unwrap();
    node.append_cells(0, 3..6).unwrap();
    node.run_seconds(1);
    assert_eq!(count_readable_bodies(&node), (3, 3));
    // A test body repeats its cell ID.
    let secrets: Vec<_> = (0..6)
        .map(|index| create_cell(index).id.0)
        .chain([create_mailbox_id(0).0, metadata])
        .collect();
    for (name, contents) in node.disk.read_files() {
        assert!(
            !contents
                .array_windows()
                .any(|window| secrets.contains(window)),
            "{name}"
        );
    }
}

#[test]
fn log_is_trimmed_at_any_load_and_early_removals_never_reach_a_run() {
    let mut node = Node::create(StoreOptions::default());
    for index in 0..100 {
        node.append_cells(0, 2 * index..2 * index + 2).unwrap();
        node.remove_cells(0, 2 * index..2 * index + 1).unwrap();
        node.run_seconds(1);
        assert!(count_readable_bodies(&node).1 <= 2 * 11);
    }
    node.run_seconds(61);
    assert_eq!(count_readable_bodies(&node), (100, 0));
    let files = node.disk.read_files();
    assert_eq!((files["log-a"].len(), files["log-b"].len()), (0, 0));
}

#[test]
fn follower_with_the_key_sees_each_append_once_across_checkpoints() {
    let mut node = Node::create(StoreOptions::default());
    let mut follower = LogFollower::new(STORAGE_KEY);
    let (mut expected, mut appends) = (Vec::new(), Vec::new());
    for index in 0..50 {
        let cell_count = 1 + index % 3;
        node.append_cells(index, 0..cell_count).unwrap();
        node.remove_cells(index, 0..1).unwrap();
        expected.push((create_mailbox_id(index), cell_count as usize));
        node.store.request_sync();
        node.executor.run_task(TaskQueue::Log);
        let record_append = |mailbox_id, cell_count| appends.push((mailbox_id, cell_count));
        follower
            .visit_new_appends(&node.disk, record_append)
            .unwrap();
        node.run_seconds(1);
    }
    assert_eq!(appends, expected);
}

#[test]
fn merged_runs_do_not_depend_on_arrival_order() {
    let [ascending, descending] = [false, true].map(|is_descending| {
        let mut node = Node::create(StoreOptions::default());
        for step in 0..60 {
            let index = if is_descending { 59 - step } else { step };
            node.append_cells(index % 7, index..index + 1).unwrap();
            node.run_seconds(5);
        }
        node.run_seconds(3 * 3600);
        let mut entries = Vec::new();
        visit_entries(&node.disk, &STORAGE_KEY, |entry| {
            entries.push((entry.mailbox_id, entry.cell_id))
        })
        .unwrap();
        entries
    });
    assert!(ascending.is_sorted());
    assert_eq!((ascending.len(), &ascending), (60, &descending));
}

#[test]
fn replicas_merge_at_the_same_times_and_keep_few_runs() {
    let [first, second] = [0, 1].map(|seed| {
        // The nodes have different keys for their files and start at different times.
        let mut node = Node::open(
            SimulatedFileSystem::default(),
            StoreOptions::default(),
            seed,
        )
        .unwrap();
        node.run_seconds(10 - seed);
        let append_and_count = |index| {
            node.append_cells(0, index..index + 1).unwrap();
            node.run_seconds(20);
            count_entries_per_run(&node)
        };
        (0..100).map(append_and_count).collect::<Vec<_>>()
    });
    let max_run_count = first.iter().map(Vec::len).max().unwrap();
    assert!((2..=4).contains(&max_run_count), "{first:?}");
    assert_eq!(first, second);
}

#[test]
fn large_flushes_are_rewritten_about_once_and_leave_few_runs() {
    // For this interval a flush of 64 cells is too large to be merged at once.
    let mut node = Node::create(StoreOptions {
        checkpoint_interval: Duration::from_millis(30),
        merge_interval: Duration::from_secs(1 << 30),
        ..StoreOptions::default()
    });
    let mut run_bytes = BTreeMap::new();
    for first_index in (0..60 * 64).step_by(64) {
        node.append_cells(0, first_index..first_index + 64).unwrap();
        node.run_seconds(1);
        let files = node.disk.read_files().into_iter();
        let runs = files.filter(|(name, _)| name.ends_with(".run"));
        run_bytes.extend(runs.map(|(name, contents)| (name, contents.len())));
        assert!(node.list_run_names().len() < 16);
    }
    let written_bytes: usize = run_bytes.values().sum();
    assert!(written_bytes < 3 * 60 * 64 * CELL_BYTES, "{written_bytes}");
}

#[test]
fn shards_keep_four_runs_once_directories_exceed_their_memory() {
    let [limited_count, unlimited_count] = [0, 1 << 20].map(|directory_bytes| {
        // For these intervals no flush is merged by the schedule.
        let mut node = Node::create(StoreOptions {
            directory_bytes,
            checkpoint_interval: Duration::from_millis(1),
            merge_interval: Duration::from_secs(1 << 30),
            ..StoreOptions::default()
        });
        let append_and_count = |index| {
            node.append_cells(0, index..index + 1).unwrap();
            node.run_seconds(1);
            node.list_run_names().len()
        };
        (0..40).map(append_and_count).max().unwrap()
    });
    assert_eq!(limited_count, 4);
    assert!(unlimited_count >= 8, "{unlimited_count}");
}

#[test]
fn disk_use_settles_near_the_live_cells_and_tombstones_expire() {
    let mut node = Node::create(StoreOptions::default());
    for index in 0..300 {
        node.append_cells(index, 0..64).unwrap();
        node.run_seconds(1);
    }
    // In the top level, only garbage causes a rewrite.
    node.now += Duration::from_hours(7 * 24);
    node.run_seconds(1);
    for removed_count in (8..=64).step_by(8) {
        for index in 0..300 {
            node.remove_cells(index, removed_count - 8..removed_count)
                .unwrap();
        }
        for shard in create_config().layout.list_shards() {
            node.store.rotate_tombstones(shard).unwrap();
            node.store.rotate_tombstones(shard).unwrap();
        }
        node.run_seconds(200);
        let live_bytes = node.store.get_usage().cell_count * CELL_BYTES as u64;
        assert!(
            node.disk.get_used_bytes() <= live_bytes * 13 / 10 + 1024,
            "removed_count={removed_count}"
        );
    }
    assert_eq!(node.list_run_names(), [""; 0]);
}

#[test]
fn finds_clustered_and_extreme_cell_ids_across_index_pages() {
    let mailbox_id = create_mailbox_id(0);
    let to_cell_id = |key: u128| CellId(key.to_be_bytes());
    let keys: Vec<u128> = (0..500)
        .flat_map(|index| [2 * index, (1 << 100) + 2 * index, u128::MAX - 2 * index])
        .collect();
    let mut node = Node::create(StoreOptions {
        filter_bytes: 0,
        ..StoreOptions::default()
    });
    for &key in &keys {
        let cell = Cell {
            id: to_cell_id(key),
            ..create_cell(0)
        };
        node.store
            .apply_update(Update::from_appends(mailbox_id, &[cell]))
            .unwrap();
    }
    node.store.write_checkpoint().unwrap();
    for &key in &keys {
        assert_eq!(
            node.store.get_state(&mailbox_id, &to_cell_id(key)).unwrap(),
            EntryState::Live
        );
        assert_eq!(
            node.store
                .get_state(&mailbox_id, &to_cell_id(key ^ 1))
                .unwrap(),
            EntryState::Absent
        );
        let expected = keys
            .iter()
            .copied()
            .filter(|other| *other > key)
            .min()
            .map(to_cell_id);
        assert_eq!(
            node.store
                .list_cell_ids(&mailbox_id, Some(to_cell_id(key)), 1)
                .unwrap()
                .pop(),
            expected
        );
    }
}
