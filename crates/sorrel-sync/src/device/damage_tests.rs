//! Blobs that a storage without checksums returns damaged.

use crate::database::Table;
use crate::test_support::{SharedStorage, TestDevice, TestRelay};
use crate::{DeviceError, StorageError};

/// Opens a copy of `process` in which the first bit of every blob is flipped.
fn open_damaged_copy(process: &TestDevice, relay: &mut TestRelay) -> TestDevice {
    let mut entries = process.device.get_storage().list_entries();
    for (key, value) in &mut entries {
        if key[0] == Table::Payload as u8 {
            *value = [&[value[0] ^ 1], &value[1..]].concat().into();
        }
    }
    let storage = SharedStorage::from_entries(entries);
    relay.open_device(&storage).unwrap()
}

#[track_caller]
fn assert_corrupt<T: std::fmt::Debug>(result: Result<T, DeviceError>) {
    assert!(
        matches!(&result, Err(DeviceError::Storage(StorageError::Corrupt(cause))) if cause.contains("seq=1")),
        "{result:?}"
    );
}

#[test]
fn returns_no_damaged_blob_to_the_app() {
    let mut relay = TestRelay::default();
    let [mut sender, mut recipient] =
        [true, false].map(|is_founder| relay.create_device(is_founder));
    let link_code = recipient.device.get_link_code().unwrap();
    sender.device.add_device(&link_code, true).unwrap();
    sender.device.send(None, "100 euros".into()).unwrap();
    relay.run_devices(&mut [&mut sender, &mut recipient]);

    let [mut sender, mut recipient] =
        [sender, recipient].map(|process| open_damaged_copy(&process, &mut relay));

    assert_corrupt(recipient.device.read_inbox(None, 1));
    assert_corrupt(sender.device.read_own_blobs(None, 1));
}
