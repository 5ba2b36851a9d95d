//! Entries that a storage without checksums returns damaged, or not at all.

use crate::base::database::{FORMAT_VERSION, Key, Table};
use crate::test_support::{Entries, SharedStorage, TestDevice, TestRelay};
use crate::{DeviceError, Storage, StorageError, SyncState};

/// Returns a relay, and the entries of a sender and a recipient of three blobs.
fn create_pair() -> (TestRelay, [Entries; 2]) {
    let mut relay = TestRelay::default();
    let [mut sender, mut recipient] =
        [true, false].map(|is_founder| relay.create_device(is_founder));
    let link_code = recipient.device.get_link_code().unwrap();
    sender.device.add_device(&link_code, true).unwrap();
    for _ in 0..3 {
        sender.device.send(None, "100 euros".into()).unwrap();
    }
    relay.run_devices(&mut [&mut sender, &mut recipient]);
    let entries = [sender, recipient].map(|process| process.device.get_storage().list_entries());
    (relay, entries)
}

fn open_device(entries: Entries, relay: &mut TestRelay) -> TestDevice {
    (relay.open_device(&SharedStorage::from_entries(entries))).unwrap()
}

#[track_caller]
fn assert_corrupt<T: std::fmt::Debug>(result: Result<T, DeviceError>, expected_text: &str) {
    match result {
        Err(DeviceError::Storage(StorageError::Corrupt(cause)))
            if cause.contains(expected_text) => {}
        result => panic!("{result:?}"),
    }
}

#[test]
fn returns_no_damaged_blob_to_the_app() {
    let (mut relay, mut entries) = create_pair();
    for (key, value) in entries.iter_mut().flatten() {
        if key[0] == Table::Payload as u8 {
            *value = [&[value[0] ^ 1], &value[1..]].concat().into();
        }
    }

    let [mut sender, mut recipient] = entries.map(|entries| open_device(entries, &mut relay));

    assert_corrupt(recipient.device.read_inbox(None, 1), "seq=1");
    assert_corrupt(sender.device.read_own_blobs(None, 1), "seq=1");
}

#[test]
fn skips_no_inbox_entry_that_the_storage_has_dropped() {
    let (mut relay, [_, entries]) = create_pair();
    for index in 1..=3 {
        let mut entries = entries.clone();
        entries.retain(|(key, _)| key[0] != Table::Inbox as u8 || key[8] != index);

        let result = open_device(entries, &mut relay).device.read_inbox(None, 10);

        assert_corrupt(result, &format!("index={index}"));
    }
}

/// After `UnknownCursor`, an app would read its blobs a second time.
#[test]
fn reports_a_dropped_inbox_entry_at_the_cursor_as_damage() {
    let (mut relay, [_, mut entries]) = create_pair();
    let mut intact = open_device(entries.clone(), &mut relay);
    let cursor = intact.device.read_inbox(None, 2).unwrap()[1].cursor;
    entries.retain(|(key, _)| key[0] != Table::Inbox as u8 || key[8] != 2);

    let mut damaged = open_device(entries, &mut relay);

    assert_corrupt(damaged.device.read_inbox(Some(cursor), 10), "index=2");
}

/// The caller repeats a step that is not finished.
#[test]
fn fails_to_prune_through_a_dropped_last_inbox_entry() {
    let (mut relay, [_, mut entries]) = create_pair();
    let mut intact = open_device(entries.clone(), &mut relay);
    let cursor = intact.device.read_inbox(None, 3).unwrap()[2].cursor;
    entries.retain(|(key, _)| key[0] != Table::Inbox as u8 || key[8] != 3);

    let mut damaged = open_device(entries, &mut relay);

    assert_corrupt(damaged.device.prune_step(Some(cursor), 1 << 20), "index=3");
}

#[test]
fn refuses_version_2_entries_of_two_commits() {
    let (mut relay, entries) = create_pair();
    let old_entries = entries[1].clone();
    let [mut sender, mut recipient] = entries.map(|entries| open_device(entries, &mut relay));
    sender.device.send(None, "later".into()).unwrap();
    relay.run_devices(&mut [&mut sender, &mut recipient]);
    let new_entries = recipient.device.get_storage().list_entries();

    for new_parts in 0..16 {
        // SQLite's own check fails if a copy has only some of the inserted rows.
        let is_new = |key: &[u8]| {
            let part = match key[0] {
                table if table == Table::Stream as u8 => 1,
                table if table == Table::Singleton as u8 => 2,
                table if table == Table::TokenSession as u8 => 8,
                _ => 4,
            };
            new_parts & part != 0
        };
        let mut entries = Entries::from_iter(
            (old_entries.iter().filter(|(key, _)| !is_new(key)))
                .chain(new_entries.iter().filter(|(key, _)| is_new(key)))
                .filter(|(key, _)| key[0] != Table::Version as u8)
                .cloned(),
        );
        entries.push((vec![Table::Version as u8], vec![2].into()));

        let result = (relay.open_device(&SharedStorage::from_entries(entries)))
            .and_then(|mut copy| Ok(copy.device.read_inbox(None, 10)?.len()));

        // A later token counter alone is also the result of a sync without a blob.
        match new_parts & 7 {
            0 => assert_eq!(result.unwrap(), 3),
            7 => assert_eq!(result.unwrap(), 4),
            _ => assert_corrupt(result, ""),
        }
    }
}

/// Bug 33.7.
#[test]
fn version_2_copy_with_only_a_later_token_counter_is_not_falsely_synced() {
    let (mut relay, entries) = create_pair();
    let mut torn_entries = entries[1].clone();
    let [mut sender, mut recipient] = entries.map(|entries| open_device(entries, &mut relay));
    sender.device.send(None, "later".into()).unwrap();
    relay.run_devices(&mut [&mut sender, &mut recipient]);
    let new_entries = recipient.device.get_storage().list_entries().into_iter();
    // A later entry replaces an earlier one with its key.
    torn_entries.extend(new_entries.filter(|(key, _)| key[0] == Table::TokenSession as u8));
    torn_entries.push((vec![Table::Version as u8], vec![2].into()));

    let mut copy = open_device(torn_entries, &mut relay);
    relay.run_devices(&mut [&mut copy]);

    let is_synced = matches!(copy.device.get_sync_state(), SyncState::Synced { .. });
    assert!(
        !is_synced || copy.list_inbox().len() > 3,
        "synced without a blob"
    );
}

#[test]
fn stops_once_a_later_release_has_raised_the_version() {
    let (mut relay, [entries, _]) = create_pair();
    let mut storage = SharedStorage::from_entries(entries);
    let mut process = relay.open_device(&storage).unwrap();
    process.commit();

    let version = sorrel_wire::codec::encode(&(FORMAT_VERSION + 1));
    (storage.put(&Key::new(Table::Version), version.into())).unwrap();
    storage.commit().unwrap();

    assert_corrupt(process.device.send(None, "blob".into()), "is not supported");
}
