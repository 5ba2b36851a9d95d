//! States of the file system that must destroy no version.

use std::fs::{self, File};
use std::io::Write;
use std::time::{Duration, SystemTime};

use crate::group::{Device, Group};

pub fn keeps_replaced_and_deleted_versions_in_trash(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("a/todo.md", "first");
    group.converge();
    // No other device ever has this version as a file.
    phone.write_note("a/todo.md", "second");
    phone.sync_notes();
    phone.write_note("a/todo.md", "third");
    group.converge();
    fs::remove_file(phone.notes.join("a/todo.md")).unwrap();
    group.assert_converges_to(&[]);

    let phone_versions = Vec::from_iter(phone.read_trash("a/todo.md"));
    assert_eq!(phone_versions, ["first", "second", "third"]);
    let laptop_versions = Vec::from_iter(laptop.read_trash("a/todo.md"));
    assert_eq!(laptop_versions, ["first", "third"]);
}

pub fn stops_at_mass_deletion(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    write_notes(phone, "disk", 4);
    write_notes(phone, "work", 30);
    let expected = group.converge();

    // The disk is unmounted, and mounted again after the laptop has edited a note on it.
    let (mount_point, disk) = (
        phone.notes.join("disk"),
        group.directory.path().join("disk"),
    );
    fs::rename(&mount_point, &disk).unwrap();
    fs::create_dir(&mount_point).unwrap();
    laptop.write_note("disk/0.md", "edited");
    laptop.sync_notes();
    let errors = phone.sync_with_failure();
    assert!(errors.contains("4 of 4 notes in \"./disk\""), "{errors}");
    fs::rename(&disk, &mount_point).unwrap();
    let notes = group.converge();
    assert_eq!((notes.len(), &*notes["disk/0.md"]), (34, "edited"));

    fs::rename(phone.notes.join("work"), phone.notes.join("renamed")).unwrap();
    assert_eq!(group.converge().len(), expected.len());

    for index in 0..10 {
        fs::remove_file(phone.notes.join(format!("renamed/{index}.md"))).unwrap();
    }
    assert!(phone.sync_with_failure().contains("--confirm-deletions"));
    phone.sync_with_arguments(&["--confirm-deletions"]);
    assert_eq!(group.converge().len(), 24);
    assert!(laptop.read_trash("renamed/9.md").contains("work 9"));
}

pub fn restores_missing_and_emptied_notes(group: &Group) {
    let [phone, ..] = &group.devices;
    write_notes(phone, "work", 4);
    let expected = group.converge();

    fs::remove_file(phone.notes.join("work/0.md")).unwrap();
    phone.write_note("work/1.md", "");
    phone.write_note("work/2.md", "");
    assert!(phone.sync_with_failure().contains("--restore-missing"));
    phone.sync_with_arguments(&["--restore-missing"]);

    assert_eq!(group.converge(), expected);
}

pub fn keeps_newer_edit_when_old_file_returns(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    let paths = ["copied.md", "remounted.md", "own.md"];
    paths.iter().for_each(|path| phone.write_note(path, "old"));
    group.converge();
    laptop.write_note("copied.md", "newer 1");
    laptop.write_note("remounted.md", "newer 2");
    phone.write_note("own.md", "newer 3");
    group.converge();

    phone.write_note("copied.md", "old");
    phone.write_note("remounted.md", "old, never synced");
    phone.write_note("own.md", "old");
    for path in paths {
        let file = File::open(phone.notes.join(path)).unwrap();
        (file.set_modified(SystemTime::now() - Duration::from_secs(3600))).unwrap();
    }

    let mut contents = Vec::from_iter(group.converge().into_values());
    contents.sort();
    let expected = [
        "newer 1",
        "newer 2",
        "newer 3",
        "old",
        "old",
        "old, never synced",
    ];
    assert_eq!(contents, expected);
}

pub fn syncs_undo_without_conflict_copy(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    let contents = ["[ ] milk", "[x] milk"].into_iter().cycle();
    for (device, content) in [phone, phone, phone, laptop, phone].iter().zip(contents) {
        device.write_note("todo.md", content);
        group.assert_converges_to(&[("todo.md", content)]);
    }
}

/// A copy of an old file has a new modification time, so it cannot be told from an undo.
pub fn keeps_version_in_trash_when_old_file_is_copied_over_it(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    for (device, content) in [(phone, "old"), (laptop, "newer"), (phone, "old")] {
        device.write_note("todo.md", content);
        group.assert_converges_to(&[("todo.md", content)]);
    }

    for device in &group.devices {
        assert!(device.read_trash("todo.md").contains("newer"));
    }
}

pub fn sends_no_deletion_for_rename_to_excluded_name(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("todo.md", "milk");
    let expected = group.converge();
    let mut path = phone.notes.join("todo.md");

    for name in [".NET notes.md", ".archive/todo.md", "todo.bak", "to\ndo.md"] {
        let new_path = phone.notes.join(name);
        fs::create_dir_all(new_path.parent().unwrap()).unwrap();
        fs::rename(&path, &new_path).unwrap();
        path = new_path;
        let errors = phone.sync_with_failure();
        assert!(errors.contains(&format!("is now in {name:?}")), "{errors}");
        laptop.sync_notes();
        assert_eq!(laptop.read_notes(), expected);
    }

    fs::rename(path, phone.notes.join(".private.md")).unwrap();
    phone.sync_with_arguments(&["--confirm-deletions"]);
    group.assert_converges_to(&[]);
}

pub fn sends_deletion_for_move_to_trash_directory(group: &Group) {
    let [phone, ..] = &group.devices;
    phone.write_note("todo.md", "milk");
    phone.write_note("empty.md", "");
    phone.write_note(".trash/.gitkeep", "");
    phone.write_note(".gitkeep", "");
    group.converge();

    fs::rename(
        phone.notes.join("todo.md"),
        phone.notes.join(".trash/todo.md"),
    )
    .unwrap();
    fs::remove_file(phone.notes.join("empty.md")).unwrap();

    group.assert_converges_to(&[]);
}

pub fn syncs_unusual_names(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    let names = ["#todo#", "Chapter 1.part", "\\alpha.md"];
    let system_names = ["Icon\r", "a/Thumbs.db", "$RECYCLE.BIN/S-1/old.md"];
    for name in (names.into_iter().chain(system_names)).chain(["scan.pdf.part"]) {
        phone.write_note(name, "text");
    }

    phone.sync_notes();
    laptop.sync_notes();

    assert_eq!(Vec::from_iter(laptop.read_notes().into_keys()), names);
}

pub fn syncs_renames_of_case_and_unicode_form(group: &Group) {
    let [phone, ..] = &group.devices;
    let names = ["caf\u{e9}.md", "Caf\u{e9}.md", "Cafe\u{301}.md"];
    phone.write_note(names[0], "only copy");
    group.converge();
    for [old_name, new_name] in names.array_windows() {
        fs::rename(phone.notes.join(old_name), phone.notes.join(new_name)).unwrap();
        group.assert_converges_to(&[(new_name, "only copy")]);
    }
}

pub fn sends_no_partial_or_temporary_file(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("todo.md", "whole");
    group.converge();
    for name in ["todo.md~", "#todo.md#", "todo.md.TMP", "~$todo.docx"] {
        phone.write_note(name, "temporary");
    }

    let mut file = File::create(phone.notes.join("todo.md")).unwrap();
    let mut command = phone.build_command_with_settle_time("2s");
    let mut child = command.stderr(std::process::Stdio::null()).spawn().unwrap();
    let status = loop {
        file.write_all(b"partial").unwrap();
        std::thread::sleep(Duration::from_millis(10));
        if let Some(status) = child.try_wait().unwrap() {
            break status;
        }
    };
    assert_eq!(status.code(), Some(1));
    laptop.sync_notes();
    assert_eq!(Vec::from_iter(laptop.read_notes().into_values()), ["whole"]);

    phone.write_note("todo.md", "saved");
    phone.sync_notes();
    laptop.sync_notes();
    assert_eq!(Vec::from_iter(laptop.read_notes().into_values()), ["saved"]);
}

fn write_notes(device: &Device, directory: &str, note_count: usize) {
    for index in 0..note_count {
        let (path, content) = (
            format!("{directory}/{index}.md"),
            format!("{directory} {index}"),
        );
        device.write_note(&path, &content);
    }
}

pub fn ignores_link_at_path_of_deleted_note(group: &Group) {
    let phone = &group.devices[0];
    phone.write_note("current/todo.md", "milk");
    group.converge();
    fs::rename(phone.notes.join("current"), phone.notes.join("2027")).unwrap();
    group.converge();

    std::os::unix::fs::symlink("2027", phone.notes.join("current")).unwrap();

    phone.sync_notes();
}
