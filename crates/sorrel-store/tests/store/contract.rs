//! The contract of `Store`, run against every implementation.

use std::sync::Arc;
use std::time::Duration;

use crate::common::{
    Operation, assert_same_contents, create_cell, create_config, create_mailbox_id,
    wait_until_durable,
};
use sorrel_store::{
    CellChange, CellKey, EntryState, MailboxRange, Store, StoreError, StoreOptions, Summary,
    TieredStore, Update,
};
use sorrel_store_fakes::MemoryStore;
use tempfile::TempDir;

use crate::node::{STORAGE_KEY, create_small_options};

/// Creates and restarts one kind of store.
trait Fixture: Sized {
    fn create_empty() -> Self;
    /// Restarts without a checkpoint.
    fn restart_store(self) -> Self;
    fn get_store(&mut self) -> &mut dyn Store;
}

impl Fixture for MemoryStore {
    fn create_empty() -> Self {
        Self::new(create_config())
    }

    fn restart_store(mut self) -> Self {
        self.crash(0);
        self
    }

    fn get_store(&mut self) -> &mut dyn Store {
        self
    }
}

struct OnDisk {
    store: TieredStore,
    directory: TempDir,
}

impl OnDisk {
    fn open(directory: TempDir) -> Self {
        let store = TieredStore::open(
            directory.path(),
            create_config(),
            STORAGE_KEY,
            StoreOptions {
                memory_tier_bytes: 64 << 20,
                log_bytes: 64 << 20,
                ..create_small_options()
            },
            Arc::new(|| {}),
        )
        .unwrap();
        Self { store, directory }
    }
}

impl Fixture for OnDisk {
    fn create_empty() -> Self {
        Self::open(TempDir::new().unwrap())
    }

    fn restart_store(self) -> Self {
        drop(self.store);
        Self::open(self.directory)
    }

    fn get_store(&mut self) -> &mut dyn Store {
        &mut self.store
    }
}

macro_rules! define_contract_tests {
    ($($name:ident),* $(,)?) => {
        mod memory { $(#[test] fn $name() { super::$name(<super::MemoryStore as super::Fixture>::create_empty()); })* }
        mod disk { $(#[test] fn $name() { super::$name(<super::OnDisk as super::Fixture>::create_empty()); })* }
    };
}

define_contract_tests!(
    duplicate_waits_for_the_original_write,
    tombstone_wins_until_the_second_rotation,
    limit_applies_to_net_growth,
    refuses_oversize_batch,
    digest_depends_only_on_live_cells,
    discarded_cell_can_be_stored_again,
    paged_scan_and_scrub_visit_every_cell_once,
    matches_the_model_across_restarts,
    lists_the_newest_changes_first,
);

fn lists_the_newest_changes_first(mut fixture: impl Fixture) {
    let (store, mailbox_id) = (fixture.get_store(), create_mailbox_id(0));
    let cells = Vec::from_iter((0..43).map(create_cell));
    let mut apply_update = |append, remove, has_checkpoint: bool| {
        let appends = Update::from_appends(mailbox_id, append);
        store.apply_update(Update { remove, ..appends }).unwrap();
        has_checkpoint.then(|| store.write_checkpoint().unwrap());
    };
    let removed_ids = [cells[7].id];
    apply_update(&cells[..41], &[], true);
    apply_update(&cells[41..42], &[], false);
    apply_update(&[], &removed_ids, false);
    apply_update(&cells[42..], &[], false);

    let expected = [(42, false), (7, true), (41, false)].map(|(index, was_live)| {
        let cell_id = cells[index].id;
        CellChange { cell_id, was_live }
    });
    for limit in 0..=3 {
        let changes = store.list_cell_changes(&mailbox_id, limit).unwrap();
        assert_eq!(changes, expected[..limit]);
    }
    assert_eq!(store.list_cell_changes(&mailbox_id, 50).unwrap().len(), 44);
}

fn duplicate_waits_for_the_original_write(mut fixture: impl Fixture) {
    let store = fixture.get_store();
    let cells = [create_cell(0), create_cell(1), create_cell(0)];
    let update = Update::from_appends(create_mailbox_id(0), &cells);
    let original = store.apply_update(update).unwrap();
    let duplicate = store.apply_update(update).unwrap();
    assert_eq!(
        (original.inserted_mask, duplicate.inserted_mask),
        (0b011, 0)
    );
    assert_eq!(duplicate.cell_count, 2);
    assert!(store.poll_durable_position().unwrap() < duplicate.position);
    wait_until_durable(store);

    let mut fixture = fixture.restart_store();
    let store = fixture.get_store();
    assert_eq!(store.poll_durable_position().unwrap(), duplicate.position);
    let page = store
        .read_cells(&update.mailbox_id, &[cells[0].id, cells[1].id])
        .unwrap();
    assert_eq!(page.cells, cells[..2]);
}

fn tombstone_wins_until_the_second_rotation(mut fixture: impl Fixture) {
    let store = fixture.get_store();
    let mailbox_id = create_mailbox_id(0);
    let shard = create_config().layout.get_shard(&mailbox_id);
    let cells = [create_cell(0), create_cell(1)];
    store
        .apply_update(Update::from_appends(mailbox_id, &cells[..1]))
        .unwrap();
    let removal = store
        .apply_update(Update::from_removals(
            mailbox_id,
            &[cells[0].id, cells[1].id],
        ))
        .unwrap();
    assert_eq!(removal.removed_count, 1);
    for _ in 0..2 {
        assert_eq!(store.get_usage().tombstone_count, 2);
        assert_eq!(
            store.get_state(&mailbox_id, &cells[1].id).unwrap(),
            EntryState::Tombstone
        );
        assert_eq!(
            store
                .apply_update(Update::from_appends(mailbox_id, &cells))
                .unwrap()
                .cell_count,
            0
        );
        store.rotate_tombstones(shard).unwrap();
    }
    assert_eq!(store.get_usage().tombstone_count, 0);
    assert_eq!(
        store.get_state(&mailbox_id, &cells[0].id).unwrap(),
        EntryState::Absent
    );
    assert_eq!(
        store
            .apply_update(Update::from_appends(mailbox_id, &cells))
            .unwrap()
            .cell_count,
        2
    );
}

fn limit_applies_to_net_growth(mut fixture: impl Fixture) {
    let store = fixture.get_store();
    let mailbox_id = create_mailbox_id(0);
    let cells: Vec<_> = (0..5).map(create_cell).collect();
    store
        .apply_update(Update::from_appends(mailbox_id, &cells[..3]))
        .unwrap();
    let growth = Update {
        mailbox_id,
        append: &cells[3..],
        remove: &[cells[0].id],
        max_cell_count: 2,
        space_class: Default::default(),
        record: None,
    };
    let error = store.apply_update(growth).unwrap_err();
    assert!(matches!(
        error,
        StoreError::LimitExceeded { cell_count: 4, .. }
    ));
    assert_eq!(
        store.get_state(&mailbox_id, &cells[0].id).unwrap(),
        EntryState::Live
    );
    let exchange = Update {
        append: &cells[2..4],
        ..growth
    };
    assert_eq!(store.apply_update(exchange).unwrap().cell_count, 3);
}

fn refuses_oversize_batch(mut fixture: impl Fixture) {
    let store = fixture.get_store();
    let cells: Vec<_> = (0..65).map(create_cell).collect();
    let error = store
        .apply_update(Update::from_appends(create_mailbox_id(0), &cells))
        .unwrap_err();
    assert!(matches!(
        error,
        StoreError::BatchTooLarge {
            append_count: 65,
            ..
        }
    ));
    assert_eq!(store.get_usage().cell_count, 0);
}

fn digest_depends_only_on_live_cells(mut fixture: impl Fixture) {
    let store = fixture.get_store();
    let mailbox_id = create_mailbox_id(0);
    let cells: Vec<_> = (0..3).map(create_cell).collect();
    store
        .apply_update(Update::from_appends(mailbox_id, &cells))
        .unwrap();
    store
        .apply_update(Update::from_removals(mailbox_id, &[cells[0].id]))
        .unwrap();
    let digest_key = create_config().digest_key;
    let expected: Summary = cells[1..]
        .iter()
        .map(|cell| digest_key.summarize_cell(&mailbox_id, &cell.id))
        .sum();
    assert_eq!(store.summarize_mailbox(&mailbox_id), expected);

    // Anti-entropy narrows a difference down to one mailbox in this way.
    let mut range = MailboxRange::ALL;
    while range.first != range.last {
        let parts = range
            .split(4)
            .filter(|part| store.summarize_range(*part) != Summary::default());
        [range] = parts.collect::<Vec<_>>().try_into().unwrap();
        assert_eq!(store.summarize_range(range), expected);
    }
    assert_eq!(range.first, mailbox_id);
}

fn discarded_cell_can_be_stored_again(mut fixture: impl Fixture) {
    let store = fixture.get_store();
    let cells = [create_cell(0)];
    let update = Update::from_appends(create_mailbox_id(0), &cells);
    store.apply_update(update).unwrap();
    store.write_checkpoint().unwrap();
    store
        .discard_cell(&CellKey {
            mailbox_id: update.mailbox_id,
            cell_id: cells[0].id,
        })
        .unwrap();
    assert_eq!(store.summarize_range(MailboxRange::ALL), Summary::default());
    assert_eq!(store.apply_update(update).unwrap().inserted_mask, 1);
}

fn paged_scan_and_scrub_visit_every_cell_once(mut fixture: impl Fixture) {
    let store = fixture.get_store();
    let mut expected = Vec::new();
    for index in 0..600 {
        let mailbox_id = create_mailbox_id(index);
        let cells: Vec<_> = (0..index % 64).map(create_cell).collect();
        store
            .apply_update(Update::from_appends(mailbox_id, &cells))
            .unwrap();
        expected.extend(cells.iter().map(|cell| CellKey {
            mailbox_id,
            cell_id: cell.id,
        }));
    }
    expected.sort();
    store.write_checkpoint().unwrap();

    let mut keys = Vec::new();
    loop {
        let page = store
            .list_cell_keys(MailboxRange::ALL, keys.last().copied(), 17)
            .unwrap();
        keys.extend(&page);
        if page.len() < 17 {
            break;
        }
    }
    assert_eq!(keys, expected);

    let mut checked_count = 0;
    loop {
        let report = store.scrub_cells(50).unwrap();
        assert_eq!(report.corrupt_cells, []);
        checked_count += report.checked_count;
        if report.is_pass_complete {
            break;
        }
    }
    assert_eq!(checked_count, expected.len() as u64);
}

fn matches_the_model_across_restarts(mut fixture: impl Fixture) {
    let mut model = MemoryStore::new(create_config());
    let mut now = Duration::ZERO;
    for (index, operation) in Operation::generate_sequence(1).take(3000).enumerate() {
        let store = fixture.get_store();
        assert_eq!(
            operation.apply_to(store).unwrap(),
            operation.apply_to(&mut model).unwrap()
        );
        if index % 20 == 0 {
            now += Duration::from_secs(5);
            store.run_maintenance(now).unwrap();
            wait_until_durable(store);
        }
        if index % 90 == 0 {
            assert_same_contents(store, &mut model);
        }
        if index % 700 == 0 {
            fixture = fixture.restart_store();
            assert_same_contents(fixture.get_store(), &mut model);
        }
    }
}

#[test]
fn memory_store_crash_loses_only_unsynced_mutations() {
    let mut store = MemoryStore::new(create_config());
    store.set_manual_sync(true);
    let mailbox_id = create_mailbox_id(0);
    for index in 0..4 {
        store
            .apply_update(Update::from_appends(mailbox_id, &[create_cell(index)]))
            .unwrap();
        if index == 0 {
            store.request_sync();
        }
    }
    assert!(store.is_sync_pending());
    store.complete_sync();
    assert_eq!(store.poll_durable_position().unwrap().0, 1);
    store.crash(1);
    let states = [0, 1, 2].map(|index| {
        store
            .get_state(&mailbox_id, &create_cell(index).id)
            .unwrap()
    });
    assert_eq!(
        states,
        [EntryState::Live, EntryState::Live, EntryState::Absent]
    );
}
