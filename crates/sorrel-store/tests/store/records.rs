//! Records: their rules, their reads and their damage.

use sorrel_store::inspect::visit_records;
use sorrel_store::{
    EntryState, MAX_RECORD_BYTES, MailboxRange, ReadMode, Record, Store, StoreError, StoreOptions,
    Update,
};

use crate::common::{create_cell, create_mailbox_id, create_record};
use crate::node::{Node, STORAGE_KEY};

const RECORD_COUNT: u32 = 4000;

/// Every fourth record is sealed, and every hundredth is as large as a slot.
fn create_indexed_record(index: u32) -> Record {
    let value_bytes = if index % 100 == 1 { 16 << 10 } else { 18 };
    create_record(index.is_multiple_of(4), index as u8, value_bytes)
}

/// Returns a restarted store whose records are all in runs, and none in the page cache.
fn create_cold_node() -> Node {
    let mut node = Node::create(StoreOptions::default());
    for index in 0..RECORD_COUNT {
        let record = create_indexed_record(index);
        let update = Update::from_record(create_mailbox_id(index), &record);
        node.store.apply_update(update).unwrap();
    }
    node.store.write_checkpoint().unwrap();
    let node = Node::open(node.disk, StoreOptions::default(), 1).unwrap();
    node.disk.evict_page_cache();
    node
}

#[test]
fn keeps_a_seal_and_ignores_an_equal_record() {
    let mut store = Node::create(StoreOptions::default()).store;
    let mailbox_id = create_mailbox_id(0);
    let positions = [(true, 1), (false, 2), (false, 2)].map(|(is_sealed, byte)| {
        let record = create_record(is_sealed, byte, 16);
        let applied = store.apply_update(Update::from_record(mailbox_id, &record));
        applied.unwrap().position.0
    });
    assert_eq!(positions, [1, 2, 2]);
    let expected = create_record(true, 2, 16);
    assert_eq!(store.get_record(&mailbox_id).unwrap(), Some(expected));
    assert_eq!(store.get_usage().mailbox_count, 0);
}

#[test]
fn refused_update_changes_neither_record_nor_cells() {
    let mut store = Node::create(StoreOptions::default()).store;
    let (mailbox_id, cells) = (create_mailbox_id(0), [create_cell(0)]);
    for (value_bytes, max_cell_count) in [(MAX_RECORD_BYTES + 1, 1), (16, 0)] {
        let update = Update {
            record: Some(&create_record(true, 0, value_bytes)),
            max_cell_count,
            ..Update::from_appends(mailbox_id, &cells)
        };
        store.apply_update(update).unwrap_err();
        assert_eq!(store.get_record(&mailbox_id).unwrap(), None);
        let state = store.get_state(&mailbox_id, &cells[0].id).unwrap();
        assert_eq!(state, EntryState::Absent);
    }
}

#[test]
fn seal_check_and_shard_summary_need_no_read() {
    let mut node = create_cold_node();
    node.store.set_read_mode(ReadMode::CachedOnly);
    let unsealed_indexes = (0..2 * RECORD_COUNT).filter(|index| index % 4 != 0);
    let results = unsealed_indexes.map(|index| node.store.is_sealed(&create_mailbox_id(index)));
    let miss_count = results
        .filter(|result| !matches!(result, Ok(false)))
        .count();
    assert!(miss_count < 60, "miss_count={miss_count} of 6000");
    let parts = MailboxRange::ALL.split(10);
    let counts = parts.map(|part| node.store.summarize_records(part).unwrap().cell_count);
    assert_eq!(counts.sum::<u64>(), u64::from(RECORD_COUNT));
}

#[test]
fn repeated_seal_check_finds_a_new_seal() {
    let mut store = Node::create(StoreOptions::default()).store;
    for mailbox_id in [create_mailbox_id(1), MailboxRange::ALL.first] {
        for is_sealed in [false, true] {
            let record = create_record(is_sealed, 0, 16);
            let update = Update::from_record(mailbox_id, &record);
            store.apply_update(update).unwrap();
            for _ in 0..2 {
                assert_eq!(store.is_sealed(&mailbox_id).unwrap(), is_sealed);
                store.write_checkpoint().unwrap();
            }
        }
    }
}

#[test]
fn record_in_use_needs_no_read_after_a_checkpoint() {
    let mut node = Node::create(StoreOptions::default());
    node.store.set_read_mode(ReadMode::CachedOnly);
    for byte in 0..3 {
        let record = create_record(false, byte, 18);
        let update = Update::from_record(create_mailbox_id(0), &record);
        node.store.apply_update(update).unwrap();
        node.store.write_checkpoint().unwrap();
        node.disk.evict_page_cache();
    }
}

#[test]
fn paged_listing_returns_every_record_once_with_one_prefetch_per_shard() {
    let mut node = create_cold_node();
    node.store.set_read_mode(ReadMode::CachedOnly);
    let mut rows: Vec<(_, _)> = Vec::new();
    while rows.len() < RECORD_COUNT as usize {
        let after = rows.last().map(|row| row.0);
        let (page, miss_count) =
            node.repeat_until_cached(|store| store.list_records(MailboxRange::ALL, after, 333));
        assert!(miss_count <= 2 && !page.is_empty());
        rows.extend(page);
    }
    let digest_key = crate::common::create_config().digest_key;
    let mut expected = Vec::new();
    for index in 0..RECORD_COUNT {
        let (mailbox_id, record) = (create_mailbox_id(index), create_indexed_record(index));
        let summary = digest_key.summarize_record(&mailbox_id, &record);
        expected.push((mailbox_id, summary.digest));
        let (actual, _) = node.repeat_until_cached(|store| store.get_record(&mailbox_id));
        assert_eq!(actual, Some(record));
    }
    expected.sort_by_key(|row| row.0);
    assert_eq!(rows, expected);
}

#[test]
fn files_reveal_records_only_with_the_key_and_in_id_order() {
    let node = create_cold_node();
    let slot_bytes = &create_indexed_record(1).value[..32];
    for bytes in node.disk.read_files().values() {
        assert!(!bytes.windows(32).any(|window| window == slot_bytes));
        assert!(
            !bytes
                .windows(16)
                .any(|window| window == create_mailbox_id(0).0)
        );
    }
    let mut mailbox_ids = Vec::new();
    visit_records(&node.disk, &STORAGE_KEY, |_, id, _| mailbox_ids.push(id)).unwrap();
    assert!(mailbox_ids.is_sorted() && mailbox_ids.len() == RECORD_COUNT as usize);
}

#[test]
fn scrub_finds_damage_to_any_part_of_a_record() {
    let mut node = Node::create(StoreOptions::default());
    let record = create_record(true, 1, 300);
    let update = Update::from_record(create_mailbox_id(0), &record);
    node.store.apply_update(update).unwrap();
    node.store.write_checkpoint().unwrap();
    let [name] = node.list_run_names().try_into().unwrap();
    for offset in (0..node.disk.read_files()[&name].len()).step_by(7) {
        let disk = node.disk.recover_after_power_loss(0);
        assert!(disk.flip_bit(&name, offset));
        let options = StoreOptions {
            is_only_replica: true,
            ..StoreOptions::default()
        };
        let result = Node::open(disk, options, 1).and_then(|mut node| {
            assert!(!matches!(
                node.store.is_sealed(&update.mailbox_id),
                Ok(false)
            ));
            node.run_scrub()
                .map(|_| node.store.list_faulty_shards().len())
        });
        let is_reported = matches!(result, Ok(1) | Err(StoreError::Corrupt { .. }));
        assert!(is_reported, "offset={offset}");
    }
}
