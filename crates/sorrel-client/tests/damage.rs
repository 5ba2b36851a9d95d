//! `SqliteStorage` on files that are not what it last wrote.

use std::fs;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use sorrel_client::{OpenError, SqliteStorage, StorageOptions};
use sorrel_fixtures::{Files, read_files, write_files};
use sorrel_sync::{Storage, StorageError};
use tempfile::{TempDir, tempdir};

const DATABASE_NAME: &str = "device.sqlite";

type Entries = Vec<(Vec<u8>, Bytes)>;

fn create_directory() -> TempDir {
    // The prefix needs escaping in a URI.
    let directory = TempDir::with_prefix(if cfg!(windows) { "a b%#" } else { "a b?%#" }).unwrap();
    let options = StorageOptions::default();
    let mut storage = SqliteStorage::create(directory.path(), "url", &options).unwrap();
    storage.commit().unwrap();
    directory
}

fn open_storage(directory: &Path) -> SqliteStorage {
    SqliteStorage::open(directory, &StorageOptions::default()).unwrap()
}

fn build_key(index: u8) -> Vec<u8> {
    vec![b'k', b'e', b'y', index]
}

/// Commits one entry at a time.
fn write_entries(storage: &mut SqliteStorage, indexes: std::ops::Range<u8>, value_bytes: usize) {
    for index in indexes {
        storage.begin().unwrap();
        (storage.put(&build_key(index), vec![index; value_bytes].into())).unwrap();
        storage.commit().unwrap();
    }
}

fn list_entries(storage: &mut SqliteStorage) -> Entries {
    storage.begin().unwrap();
    let entries = storage.scan(&[], &[u8::MAX], usize::MAX).unwrap();
    storage.commit().unwrap();
    entries
}

/// Returns the files and the entries of `directory` after it has gained `indexes` and was closed.
fn take_backup(directory: &Path, indexes: std::ops::Range<u8>) -> (Files, Entries) {
    let mut storage = open_storage(directory);
    write_entries(&mut storage, indexes, 500);
    let entries = list_entries(&mut storage);
    drop(storage);
    (read_files(directory), entries)
}

/// Returns a directory as a kill of the process that has `directory` open would leave it.
fn copy_open_directory(directory: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    write_files(copy.path(), &read_files(directory));
    copy
}

#[test]
fn opens_backup_that_was_copied_over_the_log_of_a_killed_process() {
    for (later_count, logged_count) in [(1, 1), (30, 1), (30, 5), (5, 40)] {
        let directory = create_directory();
        let (backup, expected_entries) = take_backup(directory.path(), 0..5);
        take_backup(directory.path(), 5..5 + later_count);
        let mut storage = open_storage(directory.path());
        write_entries(&mut storage, 100..100 + logged_count, 500);
        let killed = copy_open_directory(directory.path());

        write_files(killed.path(), &backup);

        assert_eq!(
            list_entries(&mut open_storage(killed.path())),
            expected_entries
        );
    }
}

#[test]
fn opens_backup_that_was_copied_over_the_log_of_the_next_process() {
    let directory = create_directory();
    let (backup, expected_entries) = take_backup(directory.path(), 0..5);
    let mut storage = open_storage(directory.path());
    write_entries(&mut storage, 100..101, 500);
    let killed = copy_open_directory(directory.path());

    write_files(killed.path(), &backup);

    assert_eq!(
        list_entries(&mut open_storage(killed.path())),
        expected_entries
    );
}

#[test]
fn opens_later_backup_over_the_log_of_an_earlier_restore() {
    let directory = create_directory();
    let (earlier_backup, _) = take_backup(directory.path(), 0..5);
    let (later_backup, expected_entries) = take_backup(directory.path(), 5..10);
    write_files(directory.path(), &earlier_backup);
    let mut storage = open_storage(directory.path());
    write_entries(&mut storage, 100..120, 500);
    let killed = copy_open_directory(directory.path());

    write_files(killed.path(), &later_backup);

    assert_eq!(
        list_entries(&mut open_storage(killed.path())),
        expected_entries
    );
}

/// Release 0.2.0 has stored no commit IDs.
#[test]
fn opens_backup_over_a_log_without_commit_ids() {
    let directory = create_directory();
    let insert_rows = |indexes: std::ops::Range<u8>| {
        let connection = rusqlite::Connection::open(directory.path().join(DATABASE_NAME)).unwrap();
        connection
            .execute_batch("PRAGMA application_id = 0")
            .unwrap();
        for index in indexes {
            let row = (build_key(index), vec![index; 500]);
            (connection.execute("INSERT INTO entries VALUES (?1, ?2, NULL)", row)).unwrap();
        }
        connection
    };
    drop(insert_rows(0..5));
    let (backup, expected_entries) = take_backup(directory.path(), 0..0);
    drop(insert_rows(5..35));
    let _connection = insert_rows(35..40);
    let [killed, restored] = [(); 2].map(|()| copy_open_directory(directory.path()));

    write_files(restored.path(), &backup);

    assert_eq!(list_entries(&mut open_storage(killed.path())).len(), 40);
    assert_eq!(
        list_entries(&mut open_storage(restored.path())),
        expected_entries
    );
}

#[test]
fn keeps_the_log_of_a_process_that_was_killed_before_during_or_after_a_checkpoint() {
    let directory = create_directory();
    take_backup(directory.path(), 0..5);
    let mut storage = open_storage(directory.path());
    write_entries(&mut storage, 5..40, 500);
    let expected_entries = list_entries(&mut storage);
    let mut files = read_files(directory.path());
    drop(storage);
    let old_bytes = files[Path::new(DATABASE_NAME)].clone();
    let new_bytes = fs::read(directory.path().join(DATABASE_NAME)).unwrap();

    for copied_bytes in (0..=new_bytes.len()).step_by(4096) {
        let old_tail = old_bytes.get(copied_bytes..).unwrap_or_default();
        files.insert(
            DATABASE_NAME.into(),
            [&new_bytes[..copied_bytes], old_tail].concat(),
        );
        let killed = tempdir().unwrap();
        write_files(killed.path(), &files);

        assert_eq!(
            list_entries(&mut open_storage(killed.path())),
            expected_entries
        );
    }
}

#[test]
fn refuses_backup_that_was_copied_over_an_open_database() {
    let directory = create_directory();
    let (backup, _) = take_backup(directory.path(), 0..5);
    take_backup(directory.path(), 5..10);
    let mut storage = open_storage(directory.path());
    write_entries(&mut storage, 10..11, 500);
    write_files(directory.path(), &backup);
    let options = StorageOptions {
        lock_timeout: Duration::from_millis(20),
        ..StorageOptions::default()
    };

    let error = SqliteStorage::open(directory.path(), &options).err();

    let message = error.expect("`open` succeeded").to_string();
    assert!(message.contains("does not belong"), "{message}");
}

/// Reads every entry by its key, and then by scans.
fn read_all_ways(directory: &Path, entry_count: u8) -> Result<Vec<Entries>, OpenError> {
    let mut storage = SqliteStorage::open(directory, &StorageOptions::default())?;
    storage.begin()?;
    let mut results = Vec::new();
    for key in (0..entry_count).map(build_key) {
        let value = storage.get(&key)?;
        results.push(Vec::from_iter(value.map(|value| (key, value))));
    }
    results.push(storage.scan(&build_key(0), &build_key(entry_count), usize::MAX)?);
    Ok(results)
}

#[test]
fn returns_no_wrong_entry_after_a_flipped_bit_in_a_key_or_value() {
    const ENTRY_COUNT: u8 = 5;
    let directory = create_directory();
    write_entries(&mut open_storage(directory.path()), 0..ENTRY_COUNT, 4);
    let expected = read_all_ways(directory.path(), ENTRY_COUNT).unwrap();
    let path = directory.path().join(DATABASE_NAME);
    let bytes = fs::read(&path).unwrap();
    // Each key is in the index and in the table, where its value follows it.
    let offsets = memchr::memmem::find_iter(&bytes, b"key").filter(|&offset| offset >= 4096);
    let mut detected_count = 0;

    for offset in offsets.flat_map(|offset| offset..(offset + 8).min(bytes.len())) {
        for mask in [1, 0x80] {
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[offset] ^= mask;
            fs::write(&path, damaged_bytes).unwrap();
            match read_all_ways(directory.path(), ENTRY_COUNT) {
                Ok(actual) => assert_eq!(actual, expected, "offset={offset} mask={mask}"),
                Err(OpenError::Storage(StorageError::Corrupt(_))) => detected_count += 1,
                Err(error) => panic!("offset={offset} mask={mask}: {error}"),
            }
        }
    }

    assert!(detected_count >= 16 * ENTRY_COUNT, "{detected_count}");
}

/// Returns a storage whose database has become `damaged_bytes` since its open. Damage by the disk changes
/// no file time, so no open verifies it.
fn open_before_damage(directory: &Path, damaged_bytes: &[u8]) -> SqliteStorage {
    drop(open_storage(directory));
    let mut storage = open_storage(directory);
    fs::write(directory.join(DATABASE_NAME), damaged_bytes).unwrap();
    storage.begin().unwrap();
    storage
}

#[test]
fn misses_no_entry_that_a_damaged_index_page_hides() {
    let directory = create_directory();
    write_entries(&mut open_storage(directory.path()), 0..5, 4);
    let mut bytes = fs::read(directory.path().join(DATABASE_NAME)).unwrap();
    // The type of an index leaf, and the lower byte of its cell count.
    bytes.chunks_mut(4096).find(|page| page[0] == 10).unwrap()[4] -= 1;
    let mut storage = open_before_damage(directory.path(), &bytes);
    let key = build_key(4);

    let results = [
        storage.get(&key).map(drop),
        storage.scan(&[], &[u8::MAX], usize::MAX).map(drop),
        storage.put(&key, "new".into()),
        storage.delete(&key),
    ];

    let is_corrupt = |result| matches!(result, &Err(StorageError::Corrupt(_)));
    assert!(results.iter().all(is_corrupt), "{results:?}");
}

#[test]
fn returns_no_wrong_answer_after_damage_to_the_header_or_pointers_of_any_page() {
    let directory = create_directory();
    // Long keys give the index interior pages.
    let entries = Vec::from_iter((0..60).map(|index| (vec![index; 200], Bytes::from(vec![index]))));
    let mut storage = open_storage(directory.path());
    storage.begin().unwrap();
    for (key, value) in &entries {
        storage.put(key, value.clone()).unwrap();
    }
    storage.commit().unwrap();
    drop(storage);
    let connection = rusqlite::Connection::open(directory.path().join(DATABASE_NAME)).unwrap();
    let page_offsets: Vec<u32> = connection
        .prepare("SELECT pgoffset FROM dbstat WHERE name NOT IN ('sqlite_schema', 'settings')")
        .and_then(|mut statement| statement.query_map([], |row| row.get(0))?.collect())
        .unwrap();
    drop(connection);
    let files = read_files(directory.path());
    let mut detected_count = 0;

    // The cell count, the right child or a cell pointer, and another cell pointer.
    for offset in (page_offsets.iter()).flat_map(|offset| [offset + 4, offset + 11, offset + 14]) {
        for change in [-1, 1] {
            let copy = tempdir().unwrap();
            write_files(copy.path(), &files);
            let mut bytes = files[Path::new(DATABASE_NAME)].clone();
            bytes[offset as usize] = bytes[offset as usize].wrapping_add_signed(change);
            let mut storage = open_before_damage(copy.path(), &bytes);

            let mut results =
                vec![(storage.scan(&[], &[u8::MAX], usize::MAX)).map(|actual| actual == entries)];
            for (key, value) in &entries {
                results.push(
                    storage
                        .get(key)
                        .map(|actual| actual.as_ref() == Some(value)),
                );
            }
            for result in results {
                match result {
                    Ok(true) => {}
                    Err(StorageError::Corrupt(_)) => detected_count += 1,
                    result => panic!("offset={offset} change={change}: {result:?}"),
                }
            }
        }
    }

    assert!(detected_count >= page_offsets.len(), "{detected_count}");
}
