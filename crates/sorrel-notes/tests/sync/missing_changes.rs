//! A directory that lacks some changes of a note, for a while or for good.

use std::fs;

use sorrel_client::{Client, ClientOptions};
use sorrel_fixtures::{read_files, write_files};

use crate::group::{Group, MAILBOX_QUOTA_BYTES};

pub fn converges_in_new_group_with_device_that_is_behind(group: &Group) {
    let [phone, ..] = &group.devices;
    for version in ["1", "2"] {
        phone.write_note("edited.md", version);
        phone.write_note("deleted.md", version);
        phone.sync_notes();
        if version == "1" {
            group.converge();
        }
    }
    phone.write_note("edited.md", "3");
    fs::remove_file(phone.notes.join("deleted.md")).unwrap();
    phone.sync_notes();

    for device in &group.devices {
        fs::remove_dir_all(&device.device).unwrap();
    }
    group.create_devices();

    group.assert_converges_to(&[("edited.md", "3")]);
}

pub fn applies_change_whose_parent_was_refused(group: &Group) {
    let [phone, laptop, tablet] = &group.devices;
    phone.write_note("todo.md", "1");
    group.converge();
    let padding = "x".repeat(MAILBOX_QUOTA_BYTES * 6 / 10);
    tablet.write_note("scan.pdf", &padding);
    tablet.sync_notes();
    phone.write_note("todo.md", &padding);
    assert!(phone.sync_with_failure().contains("refused"));
    laptop.sync_notes();
    tablet.sync_notes();
    tablet.write_note("todo.md", "3");
    tablet.sync_notes();

    laptop.sync_notes();

    let notes = laptop.read_notes();
    assert_eq!(Vec::from_iter(notes.keys()), ["scan.pdf", "todo.md"]);
    assert_eq!(notes["todo.md"], "3");
}

/// The first round has a run that cannot sync. In the second, the laptop knows an earlier deletion.
pub fn keeps_file_that_equals_version_that_peer_has_deleted(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    for has_failed_run in [true, false] {
        phone.write_note("ticket.pdf", "coach 7");
        phone.sync_notes();
        fs::remove_file(phone.notes.join("ticket.pdf")).unwrap();
        phone.sync_notes();

        laptop.write_note("ticket.pdf", "coach 7");
        if has_failed_run {
            let output = laptop.build_command().arg("--timeout=0s").output();
            assert_eq!(output.unwrap().status.code(), Some(1));
        }

        group.assert_converges_to(&[("ticket.pdf", "coach 7")]);
        fs::remove_file(phone.notes.join("ticket.pdf")).unwrap();
        group.assert_converges_to(&[]);
    }
}

pub fn keeps_edit_that_equals_version_that_peer_has_deleted(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("todo.md", "open");
    group.converge();
    phone.write_note("todo.md", "done");
    phone.sync_notes();
    fs::remove_file(phone.notes.join("todo.md")).unwrap();
    phone.sync_notes();

    laptop.write_note("todo.md", "done");

    group.assert_converges_to(&[("todo.md", "done")]);
}

pub fn updates_backup_whose_edit_was_synced_later(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    for version in ["1", "2"] {
        group.converge();
        phone.write_note("edited.md", version);
        phone.write_note("deleted.md", version);
    }
    phone.write_note("new.md", "2");
    let backup = read_files(&phone.notes);
    group.converge();
    laptop.write_note("edited.md", "3");
    laptop.write_note("new.md", "3");
    fs::remove_file(laptop.notes.join("deleted.md")).unwrap();
    group.converge();

    for has_failed_run in [false, true] {
        fs::remove_dir_all(&phone.notes).unwrap();
        write_files(&phone.notes, &backup);
        if has_failed_run {
            let output = phone.build_command().arg("--timeout=0s").output();
            assert_eq!(output.unwrap().status.code(), Some(1));
        }

        group.assert_converges_to(&[("edited.md", "3"), ("new.md", "3")]);
    }
}

pub fn updates_copies_of_earlier_versions(group: &Group) {
    let [phone, laptop, tablet] = &group.devices;
    for version in ["1", "2", "3"] {
        phone.write_note("todo.md", version);
        phone.sync_notes();
    }

    laptop.write_note("todo.md", "1");
    fs::remove_dir_all(&tablet.notes).unwrap();
    tablet.write_note("todo.md", "2");

    group.assert_converges_to(&[("todo.md", "3")]);
    assert!(laptop.read_trash("todo.md").contains("1"));
}

pub fn fails_for_pruned_changes_until_loss_is_accepted(group: &Group) {
    let [phone, laptop, tablet] = &group.devices;
    phone.write_note("todo.md", "1");
    group.prune_devices(&[phone, laptop]);

    // The phone has pruned its own change, and the laptop its inbox.
    for device in [phone, laptop] {
        fs::remove_dir_all(&device.notes).unwrap();
        fs::create_dir(&device.notes).unwrap();
        for _ in 0..2 {
            let errors = device.sync_with_failure();
            assert!(errors.contains("lost: the device has pruned"), "{errors}");
        }
        device.sync_with_arguments(&["--accept-loss"]);
        device.sync_notes();

        // The recovery that the error message describes.
        fs::remove_dir_all(&device.notes).unwrap();
        write_files(&device.notes, &read_files(&tablet.notes));
        device.sync_with_arguments(&["--accept-loss"]);
    }
    group.assert_converges_to(&[("todo.md", "1")]);
}

pub fn fails_for_pruned_own_change_that_backup_from_another_device_lacks(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("first.md", "1");
    phone.sync_notes();
    let backup = read_files(&phone.notes);
    laptop.write_note("later.md", "2");
    group.converge();
    group.converge();
    group.runtime.block_on(async {
        let opening = Client::open(&laptop.device, ClientOptions::default());
        let client = opening.await.unwrap();
        assert_eq!(client.prune(None).await.unwrap(), 1);
        client.close().await;
    });

    fs::remove_dir_all(&laptop.notes).unwrap();
    write_files(&laptop.notes, &backup);

    let errors = laptop.sync_with_failure();
    assert!(errors.contains("lost: the device has pruned"), "{errors}");
}

pub fn sends_no_copy_of_earlier_version_before_history_arrives(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    for version in ["1", "2"] {
        laptop.write_note("todo.md", version);
        laptop.sync_notes();
    }
    // The adder then cannot upload the history.
    group.prune_devices(&[phone]);
    let desktop = crate::Device::new(group.directory.path(), "desktop");
    group.runtime.block_on(group.add_device(&desktop)).unwrap();
    desktop.write_note("todo.md", "1");
    desktop.write_note("new.md", "new");

    let errors = desktop.sync_with_failure();
    assert!(errors.contains("must come from a peer"), "{errors}");
    group.converge();
    desktop.sync_notes();

    group.assert_converges_to(&[("new.md", "new"), ("todo.md", "2")]);
    assert_eq!(desktop.read_notes(), phone.read_notes());
}

pub fn recreates_no_deleted_note_after_restore_of_both_directories(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("draft.md", "1");
    let backups = [&phone.device, &phone.notes].map(|path| (path, read_files(path)));
    group.converge();
    fs::remove_file(laptop.notes.join("draft.md")).unwrap();
    group.converge();

    for (path, files) in &backups {
        fs::remove_dir_all(path).unwrap();
        write_files(path, files);
    }
    let errors = phone.sync_with_failure();
    assert!(errors.contains("must come from a peer"), "{errors}");
    for device in group.devices.iter().cycle().take(9) {
        device.build_command().output().unwrap();
    }

    group.assert_converges_to(&[]);
}
