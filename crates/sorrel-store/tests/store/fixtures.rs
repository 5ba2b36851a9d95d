//! A stored data directory, and the functions on which replicas must agree.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use sorrel_fixtures::{Fixtures, assert_refusal, write_files};
use sorrel_store::executor::Executor;
use sorrel_store::{
    CellKey, MailboxRange, ShardLayout, Store, StoreError, StoreOptions, TieredStore,
};
use sorrel_store_fakes::MemoryStore;
use sorrel_wire::codec;
use tempfile::TempDir;

use crate::common::*;
use crate::node::{Node, STORAGE_KEY};

fn build_update(mailbox_index: u32, append: Range<u32>, remove: Range<u32>) -> Operation {
    Operation::Update {
        mailbox_id: create_mailbox_id(mailbox_index),
        append: append.map(create_cell).collect(),
        remove: remove.map(|index| create_cell(index).id).collect(),
        max_cell_count: u64::MAX,
        record: None,
    }
}

/// Returns the mutations of the stored directory: two checkpoints, and a log with each kind of record.
fn list_operations(version: u32) -> [Vec<Operation>; 3] {
    let get_shard = |index| create_config().layout.get_shard(&create_mailbox_id(index));
    let deleted_index = (0..).find(|index| (0..2).all(|kept| get_shard(kept) != get_shard(*index)));
    let deleted_index = deleted_index.unwrap();
    let mut operations = [
        vec![
            // The tombstones extend the index to a second page.
            build_update(0, 0..6, 20..140),
            build_update(1, 0..2, 0..0),
            build_update(deleted_index, 0..1, 0..0),
            Operation::SetMetadata(1, Some(b"in the manifest".into())),
            Operation::SetMetadata(2, Some(b"deleted".into())),
        ],
        vec![
            Operation::RotateTombstones(get_shard(0)),
            build_update(0, 6..7, 0..1),
            build_update(1, 0..0, 0..1),
        ],
        vec![
            build_update(0, 7..9, 1..2),
            build_update(1, 2..3, 9..10),
            Operation::Discard(CellKey {
                mailbox_id: create_mailbox_id(0),
                cell_id: create_cell(2).id,
            }),
            Operation::RotateTombstones(get_shard(1)),
            Operation::DeleteShard(get_shard(deleted_index)),
            Operation::SetMetadata(2, None),
            Operation::SetMetadata(3, Some(b"in the log".into())),
        ],
    ];
    if version >= 2 {
        for (round, operations) in (0..).zip(&mut operations) {
            let build_record = |index| {
                let record = create_record(index % 3 == round, round as u8, 100 * index as usize);
                Operation::from_record(index, record)
            };
            operations.extend((0..12 - 4 * round).map(build_record));
        }
    }
    operations
}

fn apply_operations(operations: &[Operation], store: &mut dyn Store) {
    for operation in operations {
        operation.apply_to(store).unwrap();
    }
}

fn copy_stored_directory(version: u32) -> TempDir {
    Fixtures::new("store", version).copy_directory("data", |directory| {
        // With these slices, the directory holds incomplete merges.
        let mut node = Node::create(StoreOptions {
            slice_bytes: 256,
            ..StoreOptions::default()
        });
        let [checkpoints @ .., logged] = list_operations(version);
        for operations in checkpoints {
            apply_operations(&operations, &mut node.store);
            node.store.write_checkpoint().unwrap();
        }
        assert!(node.store.get_usage().merges.debt_bytes > 0);
        apply_operations(&logged, &mut node.store);
        node.store.request_sync();
        node.executor.wait_for_tasks();
        let files = node.disk.read_files().into_iter();
        write_files(
            directory,
            &files.map(|(name, bytes)| (name.into(), bytes)).collect(),
        );
    })
}

fn open_store(directory: &Path) -> Result<TieredStore, StoreError> {
    let (config, options) = (create_config(), StoreOptions::default());
    TieredStore::open(directory, config, STORAGE_KEY, options, Arc::new(|| {}))
}

#[test]
fn opens_version_1_directory() {
    assert_directory_opens(1);
}

#[test]
fn opens_version_2_directory() {
    assert_directory_opens(2);
}

#[test]
fn opens_version_3_directory() {
    assert_directory_opens(3);
}

#[test]
fn recovers_the_cells_of_version_1_runs_with_damaged_directories() {
    let directory = copy_stored_directory(1);
    for entry in fs::read_dir(directory.path()).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "run") {
            let mut bytes = fs::read(&path).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    let mut store = open_store(directory.path()).unwrap();
    let mut expected = MemoryStore::new(create_config());
    apply_operations(&list_operations(1).concat(), &mut expected);
    for key in expected
        .list_cell_keys(MailboxRange::ALL, None, usize::MAX)
        .unwrap()
    {
        let read_cell =
            |store: &mut dyn Store| store.read_cells(&key.mailbox_id, &[key.cell_id]).unwrap();
        assert_eq!(read_cell(&mut store), read_cell(&mut expected));
    }
}

/// An earlier release must refuse the directory before its log holds a newer record.
#[test]
fn upgrades_the_manifest_when_it_opens_an_earlier_version() {
    for version in [1, 2] {
        let directory = copy_stored_directory(version);
        drop(open_store(directory.path()).unwrap());
        for name in ["manifest", "manifest.copy"] {
            let manifest = fs::read(directory.path().join(name)).unwrap();
            assert_eq!(manifest[b"sorrel-store".len()], 3);
        }
    }
}

fn assert_directory_opens(version: u32) {
    let directory = copy_stored_directory(version);
    let mut expected = MemoryStore::new(create_config());
    apply_operations(&list_operations(version).concat(), &mut expected);

    // Each round expires one generation of the stored tombstones, and writes next to the old runs.
    for _ in 0..3 {
        let mut store = open_store(directory.path()).unwrap();
        assert_same_contents(&mut store, &mut expected);
        let shards = create_config().layout.list_shards();
        let rotations: Vec<_> = shards.map(Operation::RotateTombstones).collect();
        apply_operations(&rotations, &mut store);
        apply_operations(&rotations, &mut expected);
        store.write_checkpoint().unwrap();
    }

    // Scheduled merges then rewrite the stored runs.
    let mut store = open_store(directory.path()).unwrap();
    for now in [0, 1, 2].map(|week_count| Duration::from_hours(week_count * 7 * 24)) {
        store.run_maintenance(now).unwrap();
        while store.has_background_work() {
            std::thread::sleep(Duration::from_millis(1));
            store.run_maintenance(now).unwrap();
        }
    }
    assert!(store.get_usage().merges.written_bytes > 0);
    assert_same_contents(&mut store, &mut expected);
}

#[test]
fn refuses_directory_of_unknown_version() {
    let directory = copy_stored_directory(1);
    let path = directory.path().join("manifest");
    let mut bytes = fs::read(&path).unwrap();
    let (contents, checksum) = bytes.split_last_chunk_mut().unwrap();
    contents[b"sorrel-store".len()] = 99;
    *checksum = *blake3::hash(contents).as_bytes();
    fs::write(path, bytes).unwrap();

    assert_refusal(directory.path(), "incompatible: format version", || {
        open_store(directory.path())
    });
}

#[test]
fn computes_stored_shards_digests_and_ranges() {
    let mailbox_id = create_mailbox_id(0);
    let shards = [1, 4, 64, 1 << 16].map(|shard_count| {
        ShardLayout::try_from(shard_count)
            .unwrap()
            .get_shard(&mailbox_id)
    });
    let summary = (create_config().digest_key).summarize_cell(&mailbox_id, &create_cell(0).id);
    let ranges: Vec<_> = MailboxRange::ALL.split(2).collect();
    let record = create_record(true, 1, 17);
    let record_summary = (create_config().digest_key).summarize_record(&mailbox_id, &record);
    Fixtures::new("store", 2).assert_vectors(
        "derivations.txt",
        &[("record_summary", &codec::encode(&record_summary))],
    );
    Fixtures::new("store", 1).assert_vectors(
        "derivations.txt",
        &[
            ("shards", &codec::encode(&shards)),
            ("summary", &codec::encode(&summary)),
            ("ranges", &codec::encode(&ranges)),
        ],
    );
}
