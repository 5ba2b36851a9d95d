//! Exports from one store and imports into another.

use rand::RngExt;
use sorrel_store::executor::{Executor, TaskQueue};
use sorrel_store::{
    CellKey, EntryState, ImportState, MailboxRange, ShardId, ShardPage, Store, StoreError,
    StoreOptions,
};

use crate::common::{
    Operation, assert_same_contents, create_cell, create_config, create_mailbox_id, create_record,
};
use crate::node::Node;
use crate::simulation::Simulation;

const SHARD: ShardId = ShardId(0);
const PAGE_BYTES: usize = 48 << 10;

fn create_options() -> StoreOptions {
    StoreOptions {
        slice_bytes: 128 << 10,
        ..StoreOptions::default()
    }
}

fn get_shard_range() -> MailboxRange {
    create_config().layout.get_range(SHARD)
}

fn iterate_mailbox_indexes() -> impl Iterator<Item = u32> {
    (0..).filter(|index| get_shard_range().contains(&create_mailbox_id(*index)))
}

/// Returns a store with 8 sealed mailboxes in [`SHARD`], of 16 to 128 cells.
fn create_source() -> Node {
    let mut node = Node::create(create_options());
    for (index, batch_count) in iterate_mailbox_indexes().zip(1..=8) {
        for first_index in (0..16 * batch_count).step_by(16) {
            node.append_cells(index, first_index..first_index + 16)
                .unwrap();
        }
        let operation = Operation::from_record(index, create_record(true, 1, 40));
        operation.apply_to(&mut node.store).unwrap();
    }
    node.store.write_checkpoint().unwrap();
    node
}

fn export_page(source: &mut Node, first_key: CellKey, max_bytes: usize) -> ShardPage {
    let expected_id = source.store.start_export(first_key, max_bytes);
    assert!(source.executor.run_task(TaskQueue::Export));
    source.store.poll_durable_position().unwrap();
    let (id, page) = source.store.poll_finished_export().unwrap();
    assert_eq!(id, expected_id);
    page.unwrap()
}

/// Imports at most `page_count` pages, and returns their number of cells.
fn import_pages(
    source: &mut Node,
    target: &mut Node,
    shard: ShardId,
    page_count: usize,
    page_bytes: usize,
) -> Result<usize, StoreError> {
    let mut cell_count = 0;
    for _ in 0..page_count {
        match target.store.get_import_state(shard) {
            ImportState::Inactive => break,
            ImportState::Open(first_key) => {
                let page = export_page(source, first_key, page_bytes);
                assert!(page.count_bytes() < page_bytes + 4200);
                cell_count += page.count_cells();
                target.store.import_page(shard, page)?;
            }
            ImportState::Closing => {}
        }
        target.executor.wait_for_tasks();
        target.store.run_maintenance(target.now)?;
    }
    Ok(cell_count)
}

fn copy_shard(source: &mut Node, target: &mut Node) -> Result<usize, StoreError> {
    target.store.start_import(SHARD)?;
    import_pages(source, target, SHARD, usize::MAX, PAGE_BYTES)
}

fn wait_until_durable(node: &mut Node) {
    node.store.request_sync();
    while node.executor.run_task(TaskQueue::Log) {}
}

fn assert_same_range(actual: &mut dyn Store, expected: &mut dyn Store, range: MailboxRange) {
    let inspect_range = |store: &mut dyn Store| {
        let keys = store.list_cell_keys(range, None, usize::MAX).unwrap();
        let cells: Vec<_> = (keys.iter())
            .map(|key| store.read_cells(&key.mailbox_id, &[key.cell_id]).unwrap())
            .collect();
        let records: Vec<_> = (store.list_records(range, None, usize::MAX).unwrap().iter())
            .map(|(id, _)| {
                (
                    *id,
                    store.is_sealed(id).unwrap(),
                    store.get_record(id).unwrap(),
                )
            })
            .collect();
        let summaries = (
            store.summarize_range(range),
            store.summarize_records(range).unwrap(),
            store.list_mailboxes(range, None, usize::MAX),
        );
        (keys, cells, records, summaries)
    };
    assert_eq!(inspect_range(actual), inspect_range(expected));
}

#[test]
fn copies_random_stores_whole_and_accepts_changes_afterwards() {
    for seed in 0..24 {
        let mut simulation = Simulation::from_seed(seed);
        simulation.run_operations(600).unwrap();
        simulation.node.store.write_checkpoint().unwrap();
        let page_bytes = [0, 3 << 10, 100 << 10][seed as usize % 3];
        let mut target = Simulation::from_seed(seed + 1000);
        // This caches the absence of every record and seal.
        assert_same_contents(&mut target.node.store, &mut target.model);
        for shard in create_config().layout.list_shards() {
            target.node.store.start_import(shard).unwrap();
            let source = &mut simulation.node;
            import_pages(source, &mut target.node, shard, usize::MAX, page_bytes).unwrap();
            target.model.start_import(shard).unwrap();
            while let ImportState::Open(first_key) = target.model.get_import_state(shard) {
                simulation.model.start_export(first_key, page_bytes);
                let (_, page) = simulation.model.poll_finished_export().unwrap();
                target.model.import_page(shard, page.unwrap()).unwrap();
            }
        }
        assert_same_range(
            &mut target.node.store,
            &mut simulation.model,
            MailboxRange::ALL,
        );
        for operation in Operation::generate_sequence(seed).take(200) {
            operation.apply_to(&mut target.node.store).unwrap();
            operation.apply_to(&mut target.model).unwrap();
            target.node.run_seconds(1);
        }
        wait_until_durable(&mut target.node);
        let disk = target.node.disk.recover_after_power_loss(seed);
        let mut node = Node::open(disk, target.options, 1).unwrap();
        assert_same_range(&mut node.store, &mut target.model, MailboxRange::ALL);
        assert!(node.run_scrub().unwrap().corrupt_cells.is_empty());
    }
}

#[test]
fn export_has_only_cells_that_are_live_when_it_is_returned() {
    let mut cell_count = 0;
    for seed in 0..24 {
        let mut simulation = Simulation::from_seed(seed);
        for _ in 0..20 {
            let first_key = CellKey::from_mailbox_start(get_shard_range().first);
            simulation.node.store.start_export(first_key, 1 << 20);
            simulation.node.executor.run_task(TaskQueue::Export);
            let operation_count = simulation.rng.random_range(1..100);
            simulation.run_operations(operation_count).unwrap();
            let (_, page) = simulation.node.store.poll_finished_export().unwrap();
            for mailbox in page.unwrap().mailboxes {
                for cell in mailbox.cells {
                    let state = simulation.model.get_state(&mailbox.mailbox_id, &cell.id);
                    assert_eq!(state.unwrap(), EntryState::Live, "seed={seed}");
                    cell_count += 1;
                }
            }
        }
    }
    assert!(cell_count > 1000, "{cell_count}");
}

#[test]
fn import_writes_no_log_and_runs_of_a_slice() {
    let (mut source, mut target) = (create_source(), Node::create(create_options()));
    let cell_count = copy_shard(&mut source, &mut target).unwrap();
    assert_eq!(cell_count, 576);
    let (usage, files) = (target.store.get_usage(), target.disk.read_files());
    assert_eq!(usage.cell_count, 576);
    assert_eq!(files["log-a"].len() + files["log-b"].len(), 0);
    assert_eq!(
        (usage.merges.max_layer_count, usage.merges.written_bytes),
        (1, 0)
    );
    assert!((3..=5).contains(&usage.merges.run_count), "{usage:?}");
    assert!(target.disk.get_used_bytes() < 576 * 1100);
}

#[test]
fn import_resumes_after_power_loss_at_each_operation() {
    let mut source = create_source();
    let mut remaining_counts = Vec::new();
    for operation_count in 0.. {
        let mut target = Node::create(create_options());
        target.disk.fail_after_operations(Some(operation_count));
        let result = copy_shard(&mut source, &mut target);
        let disk = target.disk.recover_after_power_loss(operation_count);
        let mut target = Node::open(disk, create_options(), 1).unwrap();
        let kept_count = target.store.get_usage().cell_count as usize;
        let remaining_count = copy_shard(&mut source, &mut target).unwrap();
        assert_eq!(kept_count + remaining_count, 576);
        assert_same_range(&mut target.store, &mut source.store, MailboxRange::ALL);
        if result.is_ok() {
            assert_eq!(remaining_count, 0);
            break;
        }
        remaining_counts.push(remaining_count);
    }
    assert!(
        remaining_counts
            .iter()
            .any(|count| (1..576).contains(count))
    );
}

#[test]
fn importing_shard_refuses_changes_until_its_manifest_is_durable() {
    let (mut source, mut target) = (create_source(), Node::create(create_options()));
    let mailbox_index = iterate_mailbox_indexes().next().unwrap();
    let other_index = (0..).find(|index| !get_shard_range().contains(&create_mailbox_id(*index)));
    target.store.start_import(SHARD).unwrap();
    for cell_index in 0.. {
        // Checkpoints of another shard overlap the import.
        (target.append_cells(other_index.unwrap(), cell_index..cell_index + 1)).unwrap();
        target.now += create_options().checkpoint_interval / 3;
        let result = target.remove_cells(mailbox_index, 0..1);
        if !matches!(result, Err(StoreError::Busy)) {
            assert_eq!(result.unwrap().removed_count, 1);
            break;
        }
        import_pages(&mut source, &mut target, SHARD, 1, PAGE_BYTES).unwrap();
    }
    wait_until_durable(&mut target);
    source.remove_cells(mailbox_index, 0..1).unwrap();
    let disk = target.disk.recover_after_power_loss(0);
    let mut target = Node::open(disk, create_options(), 1).unwrap();
    assert_same_range(&mut target.store, &mut source.store, get_shard_range());
    target.store.start_import(SHARD).unwrap();
    assert_eq!(target.store.get_import_state(SHARD), ImportState::Inactive);
}

#[test]
fn deletion_ends_an_import_and_the_next_starts_anew() {
    let mut source = create_source();
    for page_count in 1..16 {
        let mut target = Node::create(create_options());
        target.store.start_import(SHARD).unwrap();
        import_pages(&mut source, &mut target, SHARD, page_count, PAGE_BYTES).unwrap();
        if let ImportState::Open(first_key) = target.store.get_import_state(SHARD) {
            let page = export_page(&mut source, first_key, PAGE_BYTES);
            target.store.import_page(SHARD, page).unwrap();
        }
        target.store.delete_shard(SHARD).unwrap();
        assert_eq!(target.store.get_usage().cell_count, 0);
        // The import starts before the checkpoint that removes the deleted runs.
        target.now += create_options().checkpoint_interval;
        assert_eq!(copy_shard(&mut source, &mut target).unwrap(), 576);
        target.run_seconds(30);
        assert!(target.disk.get_used_bytes() < 576 * 1100);
        let disk = target.disk.recover_after_power_loss(0);
        let mut target = Node::open(disk, create_options(), 1).unwrap();
        assert_same_range(&mut target.store, &mut source.store, MailboxRange::ALL);
    }
}

#[test]
fn full_disk_closes_an_import_with_its_complete_runs() {
    let (mut source, mut target) = (create_source(), Node::create(create_options()));
    target.store.start_import(SHARD).unwrap();
    import_pages(&mut source, &mut target, SHARD, 6, PAGE_BYTES).unwrap();
    while let ImportState::Open(first_key) = target.store.get_import_state(SHARD) {
        let page = export_page(&mut source, first_key, PAGE_BYTES);
        target.store.import_page(SHARD, page).unwrap();
    }
    target.disk.set_capacity(Some(target.disk.get_used_bytes()));
    target.run_seconds(3);
    target.disk.set_capacity(None);
    target.run_seconds(3);
    assert_eq!(target.store.get_import_state(SHARD), ImportState::Inactive);
    assert!((1..576).contains(&target.store.get_usage().cell_count));
    copy_shard(&mut source, &mut target).unwrap();
    assert_same_range(&mut target.store, &mut source.store, MailboxRange::ALL);
}

#[test]
fn import_rejects_a_page_that_is_out_of_order() {
    let (mut source, mut target) = (create_source(), Node::create(create_options()));
    target.store.start_import(SHARD).unwrap();
    let start_key = CellKey::from_mailbox_start(get_shard_range().first);
    let first_page = export_page(&mut source, start_key, 8 << 10);
    let first_key = first_page.next_key.unwrap();
    target.store.import_page(SHARD, first_page.clone()).unwrap();
    let edits: [&dyn Fn(&mut ShardPage); 9] = [
        &|page| *page = first_page.clone(),
        &|page| page.mailboxes.swap(0, 1),
        &|page| page.mailboxes[1].cells.swap(0, 1),
        &|page| page.mailboxes[1].cells[..2].fill(create_cell(0)),
        &|page| page.mailboxes[0].record = Some(create_record(false, 0, 1)),
        &|page| page.mailboxes[1].record = Some(create_record(false, 0, 1 << 20)),
        &|page| page.mailboxes.last_mut().unwrap().mailbox_id = MailboxRange::ALL.last,
        &|page| page.next_key = Some(first_key),
        &|page| page.next_key = Some(CellKey::from_mailbox_start(MailboxRange::ALL.last)),
    ];
    for (index, edit_page) in edits.into_iter().enumerate() {
        let mut page = export_page(&mut source, first_key, 256 << 10);
        edit_page(&mut page);
        let result = target.store.import_page(SHARD, page);
        assert!(
            matches!(result, Err(StoreError::InvalidPage)),
            "index={index}"
        );
    }
    copy_shard(&mut source, &mut target).unwrap();
    assert_same_range(&mut target.store, &mut source.store, MailboxRange::ALL);
}

/// A node takes an import that has ended, in a shard without a fault, for durable.
#[test]
fn import_that_a_repair_ends_stays_active_until_its_runs_are_durable() {
    let mut source = create_source();
    let mut uncommitted_count = 0;
    for page_count in 1..14 {
        let mut target = Node::create(create_options());
        target.store.start_import(SHARD).unwrap();
        for _ in 0..page_count {
            if let ImportState::Open(first_key) = target.store.get_import_state(SHARD) {
                let page = export_page(&mut source, first_key, PAGE_BYTES);
                target.store.import_page(SHARD, page).unwrap();
                target.run_second_without(TaskQueue::Checkpoint);
            }
        }
        target.store.start_repair(SHARD);
        target.run_second_without(TaskQueue::Checkpoint);
        assert_eq!(target.store.list_faulty_shards(), []);
        if target.store.get_import_state(SHARD) != ImportState::Inactive {
            uncommitted_count += 1;
            let result = target.remove_cells(iterate_mailbox_indexes().next().unwrap(), 0..1);
            assert!(matches!(result, Err(StoreError::Busy)));
            target.run_seconds(1);
        }

        assert_eq!(target.store.get_import_state(SHARD), ImportState::Inactive);
        let disk = target.disk.recover_after_power_loss(0);
        let mut restarted = Node::open(disk, create_options(), 1).unwrap();
        assert_same_range(&mut restarted.store, &mut target.store, get_shard_range());
        assert_eq!(
            target.store.get_usage().cell_count,
            restarted.store.get_usage().cell_count
        );
    }
    assert!(uncommitted_count > 0);
}
