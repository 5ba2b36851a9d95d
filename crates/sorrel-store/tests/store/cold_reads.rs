//! Operations in `ReadMode::CachedOnly`.

use std::io::Write;

use sorrel_store::fs::File;
use sorrel_store::{ReadMode, Store, StoreOptions};
use sorrel_store_fakes::MemoryStore;

use crate::common::{
    Operation, assert_same_contents, create_cell, create_config, create_mailbox_id,
};
use crate::node::{Node, create_small_options};

#[test]
fn updates_miss_at_most_once_for_cells_and_match_the_model() {
    let mut node = Node::create(create_small_options());
    let mut model = MemoryStore::new(create_config());
    node.store.set_read_mode(ReadMode::CachedOnly);
    let mut total_miss_count = 0;
    let operations = Operation::generate_sequence(1).take(500);
    for operation in operations.filter(|operation| !matches!(operation, Operation::Discard(_))) {
        let has_record = matches!(
            operation,
            Operation::Update {
                record: Some(_),
                ..
            }
        );
        node.disk.evict_page_cache();
        let (result, miss_count) = node.repeat_until_cached(|store| operation.apply_to(store));
        assert_eq!(result, operation.apply_to(&mut model).unwrap());
        assert!(miss_count <= 1 + 2 * usize::from(has_record));
        total_miss_count += miss_count;
        node.run_seconds(1);
    }
    assert!(total_miss_count > 20, "{total_miss_count}");
    node.store.set_read_mode(ReadMode::Blocking);
    assert_same_contents(&mut node.store, &mut model);
}

#[test]
fn mailbox_in_several_runs_takes_one_prefetch_for_the_index_and_one_for_the_bodies() {
    let mut node = Node::create(StoreOptions::default());
    for first_index in (0..1200).step_by(60) {
        node.append_cells(0, first_index..first_index + 60).unwrap();
        if first_index % 300 == 240 {
            node.store.write_checkpoint().unwrap();
        }
    }
    node.store.set_read_mode(ReadMode::CachedOnly);
    let mailbox_id = create_mailbox_id(0);
    let (page, miss_count) = node.repeat_until_cached(|store| {
        let cell_ids = store.list_cell_ids(&mailbox_id, None, usize::MAX)?;
        store.read_cells(&mailbox_id, &cell_ids)
    });
    assert_eq!((page.cells.len(), miss_count), (1200, 2));
}

#[test]
fn cached_read_of_a_real_file_never_reports_bytes_past_its_end() {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(&[7; 100]).unwrap();
    let mut buffer = [0; 60];
    assert!(file.read_cached_at(&mut buffer, 40).unwrap());
    assert_eq!(buffer, [7; 60]);
    assert!(!file.read_cached_at(&mut buffer, 41).unwrap());
    assert!(!file.read_cached_at(&mut buffer, 100).unwrap());
}

#[test]
fn scan_of_cell_ids_visits_a_bounded_number_of_tombstones() {
    let mut node = Node::create(StoreOptions::default());
    node.append_cells(0, 0..5).unwrap();
    node.remove_cells(0, 5..20_000).unwrap();
    node.store.write_checkpoint().unwrap();

    let (mut cell_ids, mut after) = (Vec::new(), None);
    loop {
        let page = (node.store.scan_cell_ids(&create_mailbox_id(0), after, 64)).unwrap();
        assert!(page.visited_count <= sorrel_store::MIN_SCAN_ENTRIES);
        cell_ids.extend(page.cell_ids);
        after = page.resume_after;
        if after.is_none() {
            break assert!(page.visited_count > 0);
        }
    }
    let mut expected: Vec<_> = (0..5).map(|index| create_cell(index).id).collect();
    expected.sort();
    assert_eq!(cell_ids, expected);
}
