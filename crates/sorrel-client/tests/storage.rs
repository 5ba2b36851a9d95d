//! `SqliteStorage` against its contract: transactions, sharing, limits, modes and encryption.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
#[cfg(unix)]
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel_client::{LockTimeoutError, OpenError, SqliteStorage, StorageKey, StorageOptions};
use sorrel_sync::{Storage, StorageError};
use tempfile::tempdir;

const RELAY_URL: &str = "sorrel://relay.example/access-token";

fn create_storage(directory: &Path, options: &StorageOptions) -> SqliteStorage {
    let mut storage = SqliteStorage::create(directory, RELAY_URL, options).unwrap();
    storage.commit().unwrap();
    storage
}

fn build_encrypted_options(key_byte: u8) -> StorageOptions {
    StorageOptions {
        key: Some(StorageKey::new([key_byte; 32])),
        ..StorageOptions::default()
    }
}

fn commit_value(storage: &mut SqliteStorage, key: &[u8], value: &[u8]) {
    storage.begin().unwrap();
    storage.put(key, Bytes::copy_from_slice(value)).unwrap();
    storage.commit().unwrap();
}

fn read_value(storage: &mut SqliteStorage, key: &[u8]) -> Option<Bytes> {
    storage.begin().unwrap();
    let value = storage.get(key).unwrap();
    storage.commit().unwrap();
    value
}

fn read_files(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .map(|path| (path.display().to_string(), fs::read(path).unwrap()))
        .collect()
}

fn contains_bytes(directory: &Path, needle: &[u8]) -> bool {
    read_files(directory)
        .values()
        .any(|content| content.windows(needle.len()).any(|window| window == needle))
}

#[test]
fn changes_the_instance_id_only_when_a_backup_overwrites_the_files() {
    for (write_count, name_suffix) in [(1, ""), (2, ""), (1, ".sqlite"), (2, ".sqlite")] {
        let (directory, options) = (tempdir().unwrap(), StorageOptions::default());
        let open_and_write = || {
            let mut storage = SqliteStorage::open(directory.path(), &options).unwrap();
            commit_value(&mut storage, b"key", b"value");
            let other = SqliteStorage::open(directory.path(), &options).unwrap();
            assert_eq!(other.get_instance_id(), storage.get_instance_id());
            storage.get_instance_id()
        };
        let mut instance_id = create_storage(directory.path(), &options).get_instance_id();
        for _ in 0..3 {
            let backup = read_files(directory.path());
            // Birth times have the resolution of the kernel's tick, and inode numbers are reused.
            std::thread::sleep(Duration::from_millis(25));
            for _ in 0..write_count {
                assert_eq!(open_and_write(), instance_id);
            }
            for (path, content) in backup.iter().filter(|file| file.0.ends_with(name_suffix)) {
                fs::write(path, content).unwrap();
            }
            let previous_id = std::mem::replace(&mut instance_id, open_and_write());
            assert_ne!(
                instance_id, previous_id,
                "write_count={write_count} name_suffix={name_suffix:?}"
            );
        }
    }
}

#[cfg(unix)]
#[test]
fn remembers_whether_release_0_1_0_has_opened_another_file() {
    for is_copy in [false, true] {
        let (directory, options) = (tempdir().unwrap(), StorageOptions::default());
        create_storage(directory.path(), &options);
        let path = directory.path().join("device.sqlite");
        let metadata = path.metadata().unwrap();
        let birth_time = metadata.created().unwrap_or(std::time::UNIX_EPOCH);
        let birth_time = birth_time
            .duration_since(std::time::UNIX_EPOCH)
            .unwrap()
            .as_nanos();
        let identity = format!("{}/{birth_time}", metadata.ino() + u64::from(is_copy));
        (rusqlite::Connection::open(&path).unwrap())
            .execute("UPDATE settings SET file_identity = ?1", [identity])
            .unwrap();

        for _ in 0..3 {
            let mut storage = SqliteStorage::open(directory.path(), &options).unwrap();
            assert_eq!(storage.is_copy_of_version_1(), is_copy);
            commit_value(&mut storage, b"key", b"value");
        }
    }
}

#[test]
fn matches_ordered_map_across_rollbacks_and_reopens() {
    for options in [StorageOptions::default(), build_encrypted_options(1)] {
        let directory = tempdir().unwrap();
        let mut storage = create_storage(directory.path(), &options);
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let generate_key = |rng: &mut ChaCha8Rng| -> Vec<u8> {
            (0..rng.random_range(0..4))
                .map(|_| [0, 1, 0x80, 0xff][rng.random_range(0..4)])
                .collect()
        };
        let mut committed = BTreeMap::<Vec<u8>, Bytes>::new();
        for _ in 0..100 {
            let mut expected = committed.clone();
            storage.begin().unwrap();
            for _ in 0..40 {
                let key = generate_key(&mut rng);
                match rng.random_range(0..4) {
                    0 => {
                        let value_bytes = [0, 50, 3000, 70_000][rng.random_range(0..4)];
                        let value = Bytes::from(vec![rng.random::<u8>(); value_bytes]);
                        storage.put(&key, value.clone()).unwrap();
                        expected.insert(key, value);
                    }
                    1 => {
                        storage.delete(&key).unwrap();
                        expected.remove(&key);
                    }
                    2 => assert_eq!(storage.get(&key).unwrap().as_ref(), expected.get(&key)),
                    _ => {
                        let (end, limit) = (generate_key(&mut rng), rng.random_range(0..20));
                        let expected_entries: Vec<_> = (expected.clone().into_iter())
                            .filter(|(candidate, _)| key <= *candidate && *candidate < end)
                            .take(limit)
                            .collect();
                        assert_eq!(storage.scan(&key, &end, limit).unwrap(), expected_entries);
                    }
                }
            }
            match rng.random_range(0..4) {
                0 => storage.rollback(),
                1 => {
                    drop(storage);
                    storage = SqliteStorage::open(directory.path(), &options).unwrap();
                }
                _ => {
                    storage.commit().unwrap();
                    committed = expected;
                }
            }
        }
    }
}

#[test]
fn refuses_to_create_over_existing_device_and_leaves_it_unchanged() {
    let directory = tempdir().unwrap();
    let options = StorageOptions::default();
    commit_value(&mut create_storage(directory.path(), &options), b"k", b"v");
    let expected_files = read_files(directory.path());

    let result = SqliteStorage::create(directory.path(), "other", &options);

    assert!(matches!(result, Err(OpenError::AlreadyExists { .. })));
    assert_eq!(read_files(directory.path()), expected_files);
}

#[test]
fn leaves_no_device_when_creation_is_not_committed() {
    let directory = tempdir().unwrap();
    let options = StorageOptions::default();
    drop(SqliteStorage::create(directory.path(), "first", &options).unwrap());

    let result = SqliteStorage::open(directory.path(), &options);

    assert!(matches!(result, Err(OpenError::NotFound { .. })));
    let storage = create_storage(directory.path(), &options);
    assert_eq!(storage.read_relay_url().unwrap(), RELAY_URL);
}

#[test]
fn creates_nothing_when_opening_directory_without_device() {
    let directory = tempdir().unwrap();
    let result = SqliteStorage::open(directory.path(), &StorageOptions::default());
    assert!(matches!(result, Err(OpenError::NotFound { .. })));
    assert!(read_files(directory.path()).is_empty());
}

#[cfg(unix)]
#[test]
fn restricts_files_to_owner() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("nested/device");
    let _storage = create_storage(&directory, &StorageOptions::default());

    let get_mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(get_mode(&directory), 0o700);
    let modes: Vec<_> = fs::read_dir(&directory)
        .unwrap()
        .map(|entry| get_mode(&entry.unwrap().path()))
        .collect();
    assert_eq!(modes, [0o600; 6]);
}

#[test]
fn reports_only_foreign_commits_that_wrote() {
    let directory = tempdir().unwrap();
    let options = StorageOptions::default();
    let mut first = create_storage(directory.path(), &options);
    let mut second = SqliteStorage::open(directory.path(), &options).unwrap();

    commit_value(&mut first, b"k", b"v");
    assert!(!first.has_foreign_commit().unwrap());
    assert!(second.has_foreign_commit().unwrap());
    assert!(second.begin().unwrap());
    assert_eq!(second.get(b"k").unwrap().unwrap(), "v");
    second.commit().unwrap();

    assert!(!second.has_foreign_commit().unwrap());
    assert!(!first.begin().unwrap());
}

#[test]
fn times_out_on_held_write_lock_and_recovers() {
    let directory = tempdir().unwrap();
    let options = StorageOptions {
        lock_timeout: Duration::from_millis(50),
        ..StorageOptions::default()
    };
    let mut holder = create_storage(directory.path(), &options);
    holder.begin().unwrap();
    let mut waiter = SqliteStorage::open(directory.path(), &options).unwrap();

    let error = waiter.begin().unwrap_err();

    assert!(matches!(error, StorageError::Backend(cause) if cause.is::<LockTimeoutError>()));
    drop(holder);
    commit_value(&mut waiter, b"k", b"v");
}

#[test]
fn does_not_starve_waiter_behind_continuous_writer() {
    let directory = tempdir().unwrap();
    let options = StorageOptions::default();
    let mut writer = create_storage(directory.path(), &options);
    let mut waiter = SqliteStorage::open(directory.path(), &options).unwrap();
    let is_finished = AtomicBool::new(false);

    let results: Vec<_> = std::thread::scope(|scope| {
        let is_finished = &is_finished;
        scope.spawn(move || {
            while !is_finished.load(Ordering::Relaxed) {
                writer.begin().unwrap();
                std::thread::sleep(Duration::from_millis(100));
                writer.commit().unwrap();
            }
        });
        let results = (0..5).map(|_| {
            std::thread::sleep(Duration::from_millis(30));
            waiter.begin().and_then(|_| waiter.commit())
        });
        let results = results.collect();
        is_finished.store(true, Ordering::Relaxed);
        results
    });

    assert!(results.iter().all(Result::is_ok), "{results:?}");
}

#[test]
fn reports_full_and_keeps_committed_entries() {
    let directory = tempdir().unwrap();
    let options = StorageOptions {
        max_database_bytes: Some(1 << 20),
        ..StorageOptions::default()
    };
    let mut storage = create_storage(directory.path(), &options);
    commit_value(&mut storage, b"kept", b"v");

    storage.begin().unwrap();
    storage.put(b"undone", Bytes::new()).unwrap();
    let result = (storage.put(b"large", vec![7; 2 << 20].into())).and_then(|()| storage.commit());
    assert!(matches!(result, Err(StorageError::Full)));
    storage.rollback();

    assert_eq!(read_value(&mut storage, b"undone"), None);
    assert_eq!(read_value(&mut storage, b"kept").unwrap(), "v");
}

#[test]
fn hides_values_and_relay_url_only_when_encrypted() {
    for (options, is_visible) in [
        (StorageOptions::default(), true),
        (build_encrypted_options(1), false),
    ] {
        let directory = tempdir().unwrap();
        let mut storage = create_storage(directory.path(), &options);
        commit_value(&mut storage, b"k", b"a private note");

        for needle in [b"a private note", RELAY_URL.as_bytes()] {
            assert_eq!(contains_bytes(directory.path(), needle), is_visible);
        }
    }
}

#[test]
fn overwrites_deleted_values() {
    let directory = tempdir().unwrap();
    let mut storage = create_storage(directory.path(), &StorageOptions::default());
    commit_value(&mut storage, b"k", &b"an erased key".repeat(2000));
    commit_value(&mut storage, b"k", b"its replacement");
    drop(storage);

    assert!(contains_bytes(directory.path(), b"its replacement"));
    assert!(!contains_bytes(directory.path(), b"an erased key"));
}

/// Values of changing sizes make SQLite move rows within and between pages.
#[test]
fn leaves_no_copy_of_erased_values_in_open_database_after_wal_truncation() {
    const MARKER: &[u8] = b"version:";
    let directory = tempdir().unwrap();
    let mut storage = create_storage(directory.path(), &StorageOptions::default());
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut versions = BTreeMap::new();
    for round_index in 0..100u64 {
        storage.begin().unwrap();
        for version in round_index * 200..(round_index + 1) * 200 {
            let key = rng.random_range(0..500u16).to_be_bytes();
            if rng.random_bool(0.3) {
                storage.delete(&key).unwrap();
                versions.remove(&key);
            } else {
                let repeat_count = rng.random_range(1..=[8, 24, 64, 64, 512][version as usize % 5]);
                let value = [MARKER, format!("{version:07};").as_bytes()].concat();
                storage
                    .put(&key, value.repeat(repeat_count).into())
                    .unwrap();
                versions.insert(key, version);
            }
        }
        storage.commit().unwrap();
        assert!(!storage.is_wal_empty());
        storage.truncate_wal().unwrap();
        assert!(storage.is_wal_empty());

        let mut stored_versions = BTreeSet::<u64>::new();
        for content in read_files(directory.path()).values() {
            let parse_version = |offset: usize| {
                let digits = content[offset + MARKER.len()..]
                    .get(..8)?
                    .strip_suffix(b";")?;
                str::from_utf8(digits).ok()?.parse::<u64>().ok()
            };
            stored_versions
                .extend(memchr::memmem::find_iter(content, MARKER).filter_map(parse_version));
        }
        let expected_versions = versions.values().copied().collect();
        let erased_versions: Vec<_> = stored_versions.difference(&expected_versions).collect();
        assert!(
            erased_versions.is_empty(),
            "round_index={round_index}: {erased_versions:?}"
        );
        assert!(stored_versions.len() > versions.len() / 2);
    }
}

#[test]
fn distinguishes_missing_wrong_and_unexpected_keys() {
    let (encrypted, plain) = (tempdir().unwrap(), tempdir().unwrap());
    create_storage(encrypted.path(), &build_encrypted_options(1));
    create_storage(plain.path(), &StorageOptions::default());

    assert!(matches!(
        SqliteStorage::open(encrypted.path(), &StorageOptions::default()),
        Err(OpenError::KeyMissing)
    ));
    assert!(matches!(
        SqliteStorage::open(encrypted.path(), &build_encrypted_options(2)),
        Err(OpenError::KeyMismatch)
    ));
    assert!(matches!(
        SqliteStorage::open(plain.path(), &build_encrypted_options(1)),
        Err(OpenError::KeyUnexpected)
    ));
}

#[test]
fn rejects_unknown_schema_version_and_foreign_file() {
    let directory = tempdir().unwrap();
    let options = StorageOptions::default();
    let database_path = directory.path().join("device.sqlite");
    create_storage(directory.path(), &options);

    rusqlite::Connection::open(&database_path)
        .unwrap()
        .execute_batch("PRAGMA user_version = 99")
        .unwrap();
    assert!(matches!(
        SqliteStorage::open(directory.path(), &options),
        Err(OpenError::UnsupportedSchema { schema_version: 99 })
    ));

    fs::write(&database_path, [b'x'; 8192]).unwrap();
    assert!(matches!(
        SqliteStorage::open(directory.path(), &options),
        Err(OpenError::Storage(StorageError::Corrupt(_)))
    ));
}

/// The copy is what a kill leaves: a commit that is in the log only, and may not be synced.
#[test]
fn checkpoints_recovered_commit_when_opening() {
    let (original, copy) = (tempdir().unwrap(), tempdir().unwrap());
    let options = StorageOptions::default();
    let mut storage = create_storage(original.path(), &options);
    commit_value(&mut storage, b"k", b"a recovered value");
    for name in ["device.sqlite", "device.sqlite-wal"] {
        fs::copy(original.path().join(name), copy.path().join(name)).unwrap();
    }
    let is_in_database = || {
        let content = fs::read(copy.path().join("device.sqlite")).unwrap();
        memchr::memmem::find(&content, b"a recovered value").is_some()
    };
    assert!(!is_in_database());

    let _storage = SqliteStorage::open(copy.path(), &options).unwrap();

    assert!(is_in_database());
}

/// SQLite reads a FIFO as an empty log, so its checkpoint does nothing. Syncing a FIFO fails.
#[cfg(target_os = "linux")]
#[cfg(unix)]
#[test]
fn reports_failed_wal_sync_when_opening() {
    let directory = tempdir().unwrap();
    let options = StorageOptions::default();
    create_storage(directory.path(), &options);
    let wal_path = directory.path().join("device.sqlite-wal");
    let exit_status = std::process::Command::new("mkfifo").arg(wal_path).status();
    assert!(exit_status.unwrap().success());

    let error = SqliteStorage::open(directory.path(), &options).err();

    assert!(
        format!("{error:?}").contains("cannot sync wal_path="),
        "{error:?}"
    );
}

/// SQLite keeps its descriptor of the renamed log, so only the sync by path fails.
/// Windows cannot rename an open log.
#[cfg(unix)]
#[test]
fn syncs_wal_once_before_write_transaction_that_follows_foreign_commit() {
    let directory = tempdir().unwrap();
    let options = StorageOptions::default();
    let [wal_path, renamed_path] =
        ["device.sqlite-wal", "renamed"].map(|name| directory.path().join(name));
    let mut first = create_storage(directory.path(), &options);
    let mut second = SqliteStorage::open(directory.path(), &options).unwrap();
    commit_value(&mut first, b"k", b"v");

    fs::rename(&wal_path, &renamed_path).unwrap();
    assert!(matches!(second.begin(), Err(StorageError::Backend(_))));
    // The failure has released the write lock.
    assert_eq!(read_value(&mut first, b"k").unwrap(), "v");

    fs::rename(&renamed_path, &wal_path).unwrap();
    assert!(second.begin().unwrap());
    second.commit().unwrap();

    fs::rename(&wal_path, &renamed_path).unwrap();
    assert_eq!(read_value(&mut second, b"k").unwrap(), "v");
}

/// Syncing a FIFO fails. A reader keeps the checkpoint from copying the whole log.
#[cfg(target_os = "linux")]
#[cfg(unix)]
#[test]
fn trusts_wal_after_failed_sync_only_once_it_is_checkpointed() {
    let directory = tempdir().unwrap();
    let options = StorageOptions::default();
    let [database_path, wal_path, renamed_path] =
        ["device.sqlite", "device.sqlite-wal", "renamed"].map(|name| directory.path().join(name));
    let mut first = create_storage(directory.path(), &options);
    let mut second = SqliteStorage::open(directory.path(), &options).unwrap();
    let reader = rusqlite::Connection::open(database_path).unwrap();
    (reader.execute_batch("BEGIN; SELECT * FROM settings")).unwrap();
    commit_value(&mut first, b"k", b"v");

    fs::rename(&wal_path, &renamed_path).unwrap();
    let exit_status = std::process::Command::new("mkfifo").arg(&wal_path).status();
    assert!(exit_status.unwrap().success());
    let _fifo_writer = fs::File::options().read(true).write(true).open(&wal_path);
    assert!(second.begin().is_err());
    fs::rename(&renamed_path, &wal_path).unwrap();

    assert!(second.begin().is_err());
    drop(reader);
    assert!(second.begin().is_err());
    assert!(second.is_wal_empty());
    assert_eq!(read_value(&mut second, b"k").unwrap(), "v");
}

#[test]
fn reports_emptied_database_as_corrupt_and_leaves_it_unchanged() {
    let directory = tempdir().unwrap();
    let options = StorageOptions::default();
    // An empty file by itself is what an interrupted creation leaves.
    fs::write(directory.path().join("device.sqlite"), b"").unwrap();
    let result = SqliteStorage::open(directory.path(), &options);
    assert!(matches!(result, Err(OpenError::NotFound { .. })));
    create_storage(directory.path(), &options);
    fs::write(directory.path().join("device.sqlite"), b"").unwrap();
    fs::write(directory.path().join("device.sqlite-wal"), b"commits").unwrap();
    let expected_files = read_files(directory.path());

    for result in [
        SqliteStorage::open(directory.path(), &options),
        SqliteStorage::create(directory.path(), RELAY_URL, &options),
    ] {
        assert!(matches!(
            result,
            Err(OpenError::Storage(StorageError::Corrupt(_)))
        ));
    }
    assert_eq!(read_files(directory.path()), expected_files);
}

/// Returns the database file with eight values of ones, and then of twos.
fn read_two_commits(directory: &Path, options: &StorageOptions) -> [Vec<u8>; 2] {
    let mut storage = create_storage(directory, options);
    // Values of equal size leave the structure of the file unchanged.
    [1, 2].map(|value_byte| {
        for key_byte in 0..8 {
            commit_value(&mut storage, &[key_byte], &[value_byte; 3000]);
        }
        assert!(storage.truncate_wal().unwrap());
        fs::read(directory.join("device.sqlite")).unwrap()
    })
}

#[test]
fn refuses_a_copy_that_has_pages_of_two_commits() {
    for options in [StorageOptions::default(), build_encrypted_options(1)] {
        let directory = tempfile::tempdir().unwrap();
        let [old_bytes, new_bytes] = read_two_commits(directory.path(), &options);
        let mut opened_values = Vec::new();

        for offset in (0..=old_bytes.len()).step_by(4096) {
            let copy = tempfile::tempdir().unwrap();
            let bytes = [&old_bytes[..offset], &new_bytes[offset..]].concat();
            fs::write(copy.path().join("device.sqlite"), bytes).unwrap();
            match SqliteStorage::open(copy.path(), &options) {
                Ok(mut copy) => {
                    let values =
                        (0..8).map(|key_byte| read_value(&mut copy, &[key_byte]).unwrap()[0]);
                    opened_values.push(Vec::from_iter(values));
                }
                Err(OpenError::Storage(StorageError::Corrupt(_))) => {}
                Err(error) => panic!("offset={offset}: {error}"),
            }
        }

        opened_values.dedup();
        assert_eq!(opened_values, [[2; 8], [1; 8]]);
    }
}

#[test]
fn refuses_a_copy_of_two_commits_that_overwrites_its_own_directory() {
    let (directory, options) = (tempfile::tempdir().unwrap(), StorageOptions::default());
    let [old_bytes, new_bytes] = read_two_commits(directory.path(), &options);
    let offset = old_bytes.len() - 4096;
    let bytes = [&old_bytes[..offset], &new_bytes[offset..]].concat();
    let path = directory.path().join("device.sqlite");
    let modification_time = path.metadata().unwrap().modified().unwrap();
    // Change times have the resolution of the kernel's tick.
    std::thread::sleep(Duration::from_millis(25));
    fs::write(&path, bytes).unwrap();
    (fs::File::open(path)
        .unwrap()
        .set_modified(modification_time))
    .unwrap();

    for _ in 0..2 {
        let error = SqliteStorage::open(directory.path(), &options).err();
        assert!(
            matches!(error, Some(OpenError::Storage(StorageError::Corrupt(_)))),
            "{error:?}"
        );
    }
}

/// A wrong digest shows whether an open reads the whole database.
#[test]
fn verifies_no_database_that_only_checkpoints_have_written() {
    let (directory, options) = (tempdir().unwrap(), StorageOptions::default());
    let path = directory.path().join("device.sqlite");
    let open = || SqliteStorage::open(directory.path(), &options);
    let mut storage = create_storage(directory.path(), &options);
    let connection = rusqlite::Connection::open(&path).unwrap();
    (connection.execute_batch("UPDATE digest SET checksum_sum = 1")).unwrap();

    for key in [b"a", b"b", b"c"] {
        commit_value(&mut storage, key, &vec![7; 12 << 20]);
    }
    assert!(
        path.metadata().unwrap().len() > 36 << 20,
        "a full log has no checkpoint"
    );
    open().unwrap();
    commit_value(&mut storage, b"d", b"value");
    assert!(storage.truncate_wal().unwrap());
    drop((connection, storage));
    open().unwrap();

    fs::remove_file(directory.path().join("device.checkpoint")).unwrap();
    assert!(open().is_err());
}

#[test]
#[should_panic(expected = "known issue: 20.332")]
fn opens_a_closed_copy_with_damage_in_one_value() {
    let (directory, options) = (tempfile::tempdir().unwrap(), StorageOptions::default());
    commit_value(
        &mut create_storage(directory.path(), &options),
        b"key",
        &[1; 100_000],
    );
    let mut bytes = fs::read(directory.path().join("device.sqlite")).unwrap();
    bytes[16 * 4096..17 * 4096].fill(0);
    let copy = tempfile::tempdir().unwrap();
    fs::write(copy.path().join("device.sqlite"), bytes).unwrap();

    let result = SqliteStorage::open(copy.path(), &options);

    assert!(result.is_ok(), "known issue: 20.332");
}

#[cfg(unix)]
#[test]
fn reports_lock_timeout_beside_process_suspended_in_update_of_wal_index() {
    let directory = tempdir().unwrap();
    let options = StorageOptions {
        lock_timeout: Duration::ZERO,
        ..StorageOptions::default()
    };
    let mut suspended = SqliteStorage::create(directory.path(), "url", &options).unwrap();
    suspended.put(b"key", "value".into()).unwrap();
    suspended.commit().unwrap();
    let mut storage = SqliteStorage::open(directory.path(), &options).unwrap();

    // A commit writes the two copies of the index's header in turn, under the write lock.
    suspended.begin().unwrap();
    let index_path = directory.path().join("device.sqlite-shm");
    let index = fs::File::options()
        .read(true)
        .write(true)
        .open(index_path)
        .unwrap();
    let (change_counter_offset, mut byte) = (8, [0]);
    index
        .read_exact_at(&mut byte, change_counter_offset)
        .unwrap();
    index
        .write_all_at(&[!byte[0]], change_counter_offset)
        .unwrap();

    let result = storage.begin();

    assert!(
        matches!(&result, Err(StorageError::Backend(cause)) if cause.is::<LockTimeoutError>()),
        "{result:?}"
    );
    index.write_all_at(&byte, change_counter_offset).unwrap();
    suspended.rollback();
    storage.begin().unwrap();
    assert_eq!(storage.get(b"key").unwrap().unwrap(), "value");
}
