//! Runs `sorrel-notes` processes against a real cluster, whose nodes are this executable.

mod file_system;
mod group;
mod missing_changes;

use std::fs;
use std::os::unix::fs::symlink;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use clap::Parser;
use libtest_mimic::Trial;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use sorrel_client::{Client, ClientOptions};

use crate::group::{Device, Group, MAILBOX_QUOTA_BYTES};

macro_rules! list_trials {
    ($($test:path),* $(,)?) => {
        vec![$(Trial::test(stringify!($test), || {
            $test(&Group::start());
            Ok(())
        })),*]
    };
}

fn main() -> anyhow::Result<()> {
    if matches!(std::env::args().nth(1).as_deref(), Some("node" | "gateway")) {
        return sorrel::cli::Arguments::parse().command.run();
    }
    let trials = list_trials![
        syncs_edits_and_deletions,
        keeps_conflicts_as_copies,
        writes_nothing_through_hostile_paths,
        sends_no_deletion_for_skipped_file,
        converges_after_kills,
        rebuilds_lost_notes_directory,
        recovers_own_changes_after_restore,
        keeps_deleted_note_that_new_directory_has,
        fails_on_every_run_while_change_is_refused,
        syncs_past_malformed_blob_without_standard_error,
        applies_changes_while_one_is_missing,
        sends_existing_notes_to_new_group,
        fails_once_for_lost_changes,
        applies_deferred_changes_when_their_holder_returns,
        missing_changes::converges_in_new_group_with_device_that_is_behind,
        missing_changes::applies_change_whose_parent_was_refused,
        missing_changes::keeps_file_that_equals_version_that_peer_has_deleted,
        missing_changes::keeps_edit_that_equals_version_that_peer_has_deleted,
        missing_changes::updates_backup_whose_edit_was_synced_later,
        missing_changes::updates_copies_of_earlier_versions,
        missing_changes::recreates_no_deleted_note_after_restore_of_both_directories,
        missing_changes::sends_no_copy_of_earlier_version_before_history_arrives,
        missing_changes::fails_for_pruned_own_change_that_backup_from_another_device_lacks,
        missing_changes::fails_for_pruned_changes_until_loss_is_accepted,
        file_system::keeps_replaced_and_deleted_versions_in_trash,
        file_system::stops_at_mass_deletion,
        file_system::ignores_link_at_path_of_deleted_note,
        file_system::restores_missing_and_emptied_notes,
        file_system::keeps_newer_edit_when_old_file_returns,
        file_system::syncs_undo_without_conflict_copy,
        file_system::keeps_version_in_trash_when_old_file_is_copied_over_it,
        file_system::sends_no_deletion_for_rename_to_excluded_name,
        file_system::sends_deletion_for_move_to_trash_directory,
        file_system::syncs_unusual_names,
        file_system::syncs_renames_of_case_and_unicode_form,
        file_system::sends_no_partial_or_temporary_file,
    ];
    libtest_mimic::run(&libtest_mimic::Arguments::from_args(), trials).exit()
}

fn syncs_edits_and_deletions(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("todo.md", "milk");
    phone.write_note("trips/ö/2027.md", "Oslo");
    phone.write_note(".hidden", "private");
    group.assert_converges_to(&[("todo.md", "milk"), ("trips/ö/2027.md", "Oslo")]);
    assert!(!laptop.notes.join(".hidden").exists());

    laptop.write_note("todo.md", "oat milk");
    fs::remove_dir_all(laptop.notes.join("trips")).unwrap();
    laptop.write_note("trips", "now a file");
    group.assert_converges_to(&[("todo.md", "oat milk"), ("trips", "now a file")]);
}

fn keeps_conflicts_as_copies(group: &Group) {
    let [phone, laptop, tablet] = &group.devices;
    phone.write_note("todo.md", "base");
    group.converge();

    phone.write_note("todo.md", "phone");
    laptop.write_note("todo.md", "laptop");
    fs::remove_file(tablet.notes.join("todo.md")).unwrap();
    let notes = group.converge();
    let mut contents = Vec::from_iter(notes.values());
    contents.sort();
    assert_eq!(contents, ["laptop", "phone"]);

    let copy = notes.keys().find(|path| path.starts_with("todo.conflict-"));
    fs::remove_file(tablet.notes.join(copy.unwrap())).unwrap();
    tablet.write_note("todo.md", "merged");
    group.assert_converges_to(&[("todo.md", "merged")]);
}

fn writes_nothing_through_hostile_paths(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    let outside = group.directory.path().join("outside");
    fs::create_dir(&outside).unwrap();
    laptop.write_note(".git/config", "original");
    symlink(&outside, laptop.notes.join("external")).unwrap();
    symlink(".git", laptop.notes.join("internal")).unwrap();
    let absolute_path = format!("{}/file", outside.display());
    let paths = [
        "../outside/file",
        "a/../../outside/file",
        &absolute_path,
        ".git/config",
        "",
        "a//b",
        "escape\u{1b}[2J",
        "external/file",
        "internal/config",
        "valid.md",
    ];
    group.runtime.block_on(async {
        let client = Client::open(&phone.device, ClientOptions::default())
            .await
            .unwrap();
        client.send(None, "not a change").await.unwrap();
        for path in paths {
            client
                .send(None, encode_first_version(path, "text"))
                .await
                .unwrap();
        }
        client.flush().await.unwrap();
        client.close().await;
    });

    let errors = laptop.sync_with_failure();

    assert_eq!(errors.matches("ignored seq=").count(), 8, "{errors}");
    assert_eq!(errors.matches("is a symbolic link").count(), 2, "{errors}");
    assert!(!errors.contains('\u{1b}'));
    assert_eq!(fs::read_dir(&outside).unwrap().count(), 0);
    assert_eq!(
        fs::read(laptop.notes.join(".git/config")).unwrap(),
        b"original"
    );
    assert_eq!(
        Vec::from_iter(laptop.read_notes().into_keys()),
        ["valid.md"]
    );

    let mut nested = Device {
        device: laptop.device.clone(),
        notes: group.directory.path().into(),
    };
    assert!(nested.sync_with_failure().contains("must not be inside"));
    nested.notes.push("absent");
    assert!(nested.sync_with_failure().contains("cannot open notes="));
    nested.notes = laptop.notes.join("subdirectory");
    fs::create_dir(&nested.notes).unwrap();
    assert!(nested.sync_with_failure().contains("inside the notes"));
}

fn sends_no_deletion_for_skipped_file(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("log.md", "short");
    group.converge();

    phone.write_note("log.md", &"x".repeat(9 << 20));
    phone.write_note("other.md", "synced");
    assert!(phone.sync_with_failure().contains("exceeds"));
    laptop.sync_notes();
    assert_eq!(
        Vec::from_iter(laptop.read_notes().into_values()),
        ["short", "synced"]
    );
}

/// One author edits, so a conflict copy or an old version would be the result of a crash.
fn converges_after_kills(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    let mut random = StdRng::seed_from_u64(7);
    let mut durations = [Duration::ZERO; 2];
    for round in 0..12 {
        for index in 0..20 {
            phone.write_note(&format!("{index}.md"), &format!("{round}\n").repeat(2000));
        }
        fs::remove_file(phone.notes.join(format!("{round}.md"))).unwrap();
        for (device, duration) in [phone, laptop].into_iter().zip(&mut durations) {
            // The first round measures a whole run, so that the kills land inside one.
            let start = Instant::now();
            let mut child = device
                .build_command()
                .stderr(Stdio::null())
                .spawn()
                .unwrap();
            if round == 0 {
                assert!(child.wait().unwrap().success());
                *duration = start.elapsed();
            } else {
                std::thread::sleep(duration.mul_f64(random.random()));
                child.kill().unwrap();
                child.wait().unwrap();
            }
        }
        for content in laptop.read_notes().values() {
            assert_eq!(
                content.lines().count(),
                2000,
                "partial note in round={round}"
            );
        }
    }
    let expected = phone.read_notes();
    assert!(
        group.converge() == expected,
        "the notes differ from the author's last version"
    );
}

/// The inbox has only the peers' versions, which alone would look like conflicting heads.
fn rebuilds_lost_notes_directory(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("own.md", "own");
    for (device, version) in [(laptop, "1"), (phone, "2"), (laptop, "3"), (phone, "4")] {
        device.write_note("todo.md", version);
        group.converge();
    }

    fs::remove_dir_all(&phone.notes).unwrap();
    fs::create_dir(&phone.notes).unwrap();

    group.assert_converges_to(&[("own.md", "own"), ("todo.md", "4")]);
}

fn recovers_own_changes_after_restore(group: &Group) {
    let [phone, ..] = &group.devices;
    let directories = [&phone.device, &phone.notes];
    phone.write_note("todo.md", "old");
    group.converge();
    for directory in directories {
        let mut command = Command::new("cp");
        command
            .arg("-a")
            .arg(directory)
            .arg(directory.with_extension("backup"));
        assert!(command.status().unwrap().success());
    }
    phone.write_note("todo.md", "new");
    phone.write_note("later.md", "after the backup");
    group.converge();

    for directory in directories {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(directory.with_extension("backup"), directory).unwrap();
    }
    // A blob that is sent before the lost ones have returned forks the phone's stream.
    group.runtime.block_on(async {
        let options = ClientOptions {
            is_online: false,
            ..ClientOptions::default()
        };
        let client = Client::open(&phone.device, options).await.unwrap();
        let change = encode_first_version("fork.md", "after the restore");
        assert_eq!(client.send(None, change).await.unwrap().seq, 2);
        client.close().await;
    });

    let deadline = Instant::now() + Duration::from_secs(120);
    while !phone.read_notes().contains_key("later.md") {
        assert!(Instant::now() < deadline, "later.md did not return");
        // A run fails while its device waits for a peer.
        for device in &group.devices {
            device.build_command().arg("--timeout=1s").output().unwrap();
        }
    }
    group.assert_converges_to(&[
        ("fork.md", "after the restore"),
        ("later.md", "after the backup"),
        ("todo.md", "new"),
    ]);
}

fn keeps_deleted_note_that_new_directory_has(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("todo.md", "only copy");
    group.converge();
    fs::remove_file(phone.notes.join("todo.md")).unwrap();
    group.assert_converges_to(&[]);

    fs::remove_dir_all(&laptop.notes).unwrap();
    laptop.write_note("todo.md", "only copy");

    group.assert_converges_to(&[("todo.md", "only copy")]);
}

fn fails_on_every_run_while_change_is_refused(group: &Group) {
    let [phone, ..] = &group.devices;
    phone.write_note("large.md", &"x".repeat(MAILBOX_QUOTA_BYTES + (1 << 20)));
    for _ in 0..2 {
        // On a saturated machine, the upload up to the quota can exceed the default.
        let output = phone.build_command().arg("--timeout=5m").output().unwrap();
        let errors = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1), "{errors}");
        assert!(errors.contains("refused"), "{errors}");
    }
}

fn syncs_past_malformed_blob_without_standard_error(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    group.runtime.block_on(async {
        let opening = Client::open(&phone.device, ClientOptions::default());
        let client = opening.await.unwrap();
        client.send(None, "not a change").await.unwrap();
        client.close().await;
    });
    phone.write_note("todo.md", "milk");
    phone.sync_notes();

    let closed_pipe = std::io::pipe().unwrap().1;
    let status = laptop.build_command().stderr(closed_pipe).status();

    assert!(status.unwrap().success());
    assert_eq!(laptop.read_notes(), phone.read_notes());
}

/// The phone has pruned the laptop's note, and the laptop stays offline.
fn applies_changes_while_one_is_missing(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    laptop.write_note("missing.md", "text");
    group.prune_devices(&[phone]);
    phone.write_note("available.md", "text");
    phone.sync_notes();
    let desktop = Device::new(group.directory.path(), "desktop");
    group.runtime.block_on(group.add_device(&desktop)).unwrap();

    let deadline = Instant::now() + Duration::from_secs(120);
    while desktop.read_notes().is_empty() {
        assert!(Instant::now() < deadline, "no note arrived");
        phone.sync_notes();
        let errors = desktop.sync_with_failure();
        assert!(errors.contains("must come from a peer"), "{errors}");
    }
    assert_eq!(
        Vec::from_iter(desktop.read_notes().into_keys()),
        ["available.md"]
    );
}

fn fails_once_for_lost_changes(group: &Group) {
    let [phone, ..] = &group.devices;
    phone.write_note("pruned.md", "text");
    group.prune_devices(&group.devices.each_ref());
    let desktop = Device::new(group.directory.path(), "desktop");
    group.runtime.block_on(group.add_device(&desktop)).unwrap();
    phone.write_note("later.md", "text");

    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        assert!(Instant::now() < deadline, "no loss was reported");
        group.devices.iter().for_each(Device::sync_notes);
        let (is_success, errors) = desktop.try_sync();
        if errors.contains("lost: ") {
            assert!(!is_success);
            break;
        }
        assert!(
            !is_success || errors.contains("deferred_count=1"),
            "{errors}"
        );
    }

    desktop.sync_notes();
    assert_eq!(
        Vec::from_iter(desktop.read_notes().into_keys()),
        ["later.md"]
    );
}

/// The phone has pruned its first changes, and the other two stay offline.
fn applies_deferred_changes_when_their_holder_returns(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("deferred.md", "text");
    phone.write_note("todo.md", "first");
    group.prune_devices(&[phone]);
    let desktop = Device::new(group.directory.path(), "desktop");
    group.runtime.block_on(group.add_device(&desktop)).unwrap();
    phone.write_note("todo.md", "second");

    let deadline = Instant::now() + Duration::from_secs(120);
    for (peer, is_deferred) in [(phone, true), (laptop, false)] {
        loop {
            assert!(Instant::now() < deadline, "is_deferred={is_deferred}");
            peer.sync_notes();
            let (is_success, errors) = desktop.try_sync();
            assert!(!errors.contains("lost"), "{errors}");
            if is_success && errors.contains("deferred_count=") == is_deferred {
                break;
            }
        }
        assert_eq!(desktop.read_notes()["todo.md"], "second");
    }

    assert_eq!(desktop.read_notes(), phone.read_notes());
}

fn sends_existing_notes_to_new_group(group: &Group) {
    let [phone, laptop, _] = &group.devices;
    phone.write_note("own.md", "first");
    laptop.write_note("received.md", "from the laptop");
    group.converge();
    phone.write_note("own.md", "second");
    group.converge();

    for device in &group.devices {
        fs::remove_dir_all(&device.device).unwrap();
    }
    for device in &group.devices[1..] {
        fs::remove_dir_all(&device.notes).unwrap();
    }
    group.create_devices();

    group.assert_converges_to(&[("own.md", "second"), ("received.md", "from the laptop")]);
}

fn encode_first_version(path: &str, content: &str) -> Vec<u8> {
    postcard::to_stdvec(&(1u8, path, Vec::<[u8; 32]>::new(), Some(content))).unwrap()
}
