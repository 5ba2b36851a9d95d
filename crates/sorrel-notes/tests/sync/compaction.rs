//! Earlier versions are erased, and no device takes one for a conflict.

use std::fs;

use sorrel_client::{Archive, Client, ClientOptions, DeviceConfig, generate_recovery_key};
use sorrel_fixtures::{read_files, write_files};

use crate::group::{Device, Group, MAILBOX_QUOTA_BYTES};

/// Three replaced versions of this size are due.
const LARGE_NOTE_BYTES: usize = 400_000;

fn build_large_version(index: usize) -> String {
    format!("version {index:03}\n").repeat(LARGE_NOTE_BYTES / 12)
}

/// Returns the last version.
fn send_large_versions(device: &Device, version_count: usize, arguments: &[&str]) -> String {
    for index in 0..version_count {
        device.write_note("todo.md", &build_large_version(index));
        device.sync_with_arguments(arguments);
    }
    build_large_version(version_count - 1)
}

/// Both peers sleep, so no copy has a second holder.
pub fn sends_more_versions_than_the_mailbox_of_a_sleeper_holds(group: &Group) {
    let [phone, ..] = &group.devices;
    phone.write_note("todo.md", "first");
    group.converge();

    let last_version = send_large_versions(phone, 2 * MAILBOX_QUOTA_BYTES / LARGE_NOTE_BYTES, &[]);

    let stored_bytes: usize = read_files(&phone.device).values().map(Vec::len).sum();
    assert!(stored_bytes < MAILBOX_QUOTA_BYTES / 2, "{stored_bytes}");
    assert!(group.converge() == [("todo.md".into(), last_version)].into());
}

pub fn sends_blobs_of_constant_size_for_small_edits(group: &Group) {
    let [phone, ..] = &group.devices;
    for index in 0..20 {
        phone.write_note("todo.md", &format!("{index:02}"));
        phone.sync_notes();
    }

    let blobs = group.run_with_client(phone, async |client| client.read_own_blobs(None, 20).await);
    let blobs = blobs.unwrap();
    assert_eq!(blobs[19].data.len(), blobs[12].data.len());
    group.assert_converges_to(&[("todo.md", "19")]);
}

pub fn erases_deleted_note_on_every_device(group: &Group) {
    let [phone, laptop, tablet] = &group.devices;
    phone.write_note("pin.md", "the PIN is 4711");
    group.converge();
    assert!(tablet.has_stored_text("PIN is"));

    fs::remove_file(laptop.notes.join("pin.md")).unwrap();
    group.assert_converges_to(&[]);
    let desktop = Device::new(group.directory.path(), "desktop");
    group.runtime.block_on(group.add_device(&desktop)).unwrap();
    // It requests the history.
    desktop.try_sync();
    group.converge();
    desktop.sync_notes();

    for device in [phone, laptop, tablet, &desktop] {
        assert!(!device.has_stored_text("PIN is"), "{:?}", device.device);
    }
}

pub fn keeps_edit_of_a_version_that_was_erased_meanwhile(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("todo.md", "first");
    group.converge();
    let last_version = send_large_versions(phone, 4, &[]);

    laptop.write_note("todo.md", "edited offline");

    let mut contents = Vec::from_iter(group.converge().into_values());
    contents.sort();
    assert!(contents == ["edited offline".into(), last_version]);
}

/// The last change names fewer versions than were erased, so only a summary relates it to the first.
pub fn rebuilds_directories_from_summaries(group: &Group) {
    let [phone, laptop, tablet] = &group.devices;
    phone.write_note("todo.md", "first");
    group.converge();
    let backup = read_files(&phone.notes);
    let last_version = send_large_versions(phone, 13, &[]);
    group.converge();

    for device in &group.devices {
        fs::remove_dir_all(&device.notes).unwrap();
    }
    write_files(&phone.notes, &backup);
    fs::create_dir(&laptop.notes).unwrap();
    tablet.write_note("todo.md", &build_large_version(1));

    assert!(group.converge() == [("todo.md".into(), last_version)].into());
}

pub fn erases_versions_that_an_earlier_release_has_read(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    group.send_unretained_versions(phone, "pin.md", &["the PIN is 1", "the PIN is 2"]);
    group.send_unretained_versions(laptop, "kept.md", &["text"]);
    group.converge();
    for device in &group.devices {
        let database = rusqlite::Connection::open(device.notes.join(".sorrel-notes/state.sqlite"));
        let upgrade = "DELETE FROM blobs; INSERT INTO unlisted_blobs VALUES (0)";
        database.unwrap().execute_batch(upgrade).unwrap();
    }

    fs::remove_file(laptop.notes.join("pin.md")).unwrap();
    group.assert_converges_to(&[("kept.md", "text")]);

    assert!(!(group.devices.iter()).any(|device| device.has_stored_text("PIN is")));
    // No run has pruned the blob that is not retained.
    fs::remove_dir_all(&laptop.notes).unwrap();
    fs::create_dir(&laptop.notes).unwrap();
    group.assert_converges_to(&[("kept.md", "text")]);
}

pub fn restores_notes_from_archive_after_losing_every_device(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    let key = generate_recovery_key();
    let [archive, key_file] = ["archive", "key"].map(|name| group.directory.path().join(name));
    fs::write(&key_file, key.derive_archive_key().to_string()).unwrap();
    let (archive_path, key_path) = (archive.to_str().unwrap(), key_file.to_str().unwrap());
    let arguments = ["--archive", archive_path, "--archive-key", key_path];
    laptop.write_note("kept.md", "from the laptop");
    laptop.write_note("pin.md", "the PIN is 4711");
    laptop.sync_notes();
    let last_version = send_large_versions(phone, 5, &arguments);
    fs::remove_file(phone.notes.join("pin.md")).unwrap();
    phone.sync_with_arguments(&arguments);

    for device in &group.devices {
        fs::remove_dir_all(&device.device).unwrap();
        fs::remove_dir_all(&device.notes).unwrap();
    }
    group.runtime.block_on(async {
        let archive = Archive::from_directory(&archive, key).unwrap();
        let (config, options) = (DeviceConfig::default(), ClientOptions::default());
        let restore =
            Client::create_from_archive(&phone.device, group.get_url(), config, options, archive);
        restore.await.unwrap().close().await;
        for device in &group.devices[1..] {
            group.add_device(device).await.unwrap();
        }
    });
    fs::create_dir(&phone.notes).unwrap();
    // The new members request the blobs of the former ones.
    (group.devices.iter()).for_each(|device| drop(device.try_sync()));

    let expected = [
        ("kept.md".into(), "from the laptop".into()),
        ("todo.md".into(), last_version),
    ];
    assert!(group.converge() == expected.into());
    assert!(!(group.devices.iter()).any(|device| device.has_stored_text("PIN is")));
    laptop.write_note("todo.md", "edited");
    fs::remove_file(laptop.notes.join("kept.md")).unwrap();
    group.assert_converges_to(&[("todo.md", "edited")]);
}
