//! A group loses all its devices, and a recovery key restores its blobs.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use crate::support::command::*;
use crate::support::*;

/// Runs a subcommand without `--dir`, and stores its output in `path`.
fn write_key_file(path: PathBuf, arguments: &[&str]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_sorrel"));
    let output = command.arg("device").args(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    std::fs::write(&path, output.stdout).unwrap();
    path.display().to_string()
}

async fn export_archive(relay: &TestRelay, directory: &Path, key_file: &str) -> CommandOutput {
    let archive = relay.get_path("archive").display().to_string();
    run_command(
        "export",
        directory,
        &["--key-file", key_file, "--to", &archive],
    )
    .await
}

async fn restore_archive(
    relay: &TestRelay,
    key_file: &str,
    further_arguments: &[&str],
) -> CommandOutput {
    let (url, archive) = (
        relay.get_url().to_string(),
        relay.get_path("archive").display().to_string(),
    );
    let arguments = [
        "--relay",
        &url,
        "--from-archive",
        &archive,
        "--key-file",
        key_file,
    ];
    run_command(
        "create",
        &relay.get_path("restored"),
        &[&arguments, further_arguments].concat(),
    )
    .await
}

fn list_segments(relay: &TestRelay) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(relay.get_path("archive")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    Vec::from_iter(paths.filter(|path| path.extension().unwrap() == "sorrel-segment"))
}

fn list_kinds(events: &[Value]) -> Vec<&str> {
    Vec::from_iter(events.iter().map(|event| event["event"].as_str().unwrap()))
}

#[tokio::test]
async fn restores_the_blobs_of_all_members_and_passes_them_to_a_new_device() {
    let relay = TestRelay::start().await;
    let [phone, laptop] =
        (relay.create_closed_group(["phone", "laptop"], LONG_RELEASE_AFTER)).await;
    let recovery_key = write_key_file(relay.get_path("key"), &["generate-recovery-key"]);
    let archive_key = write_key_file(
        relay.get_path("archive-key"),
        &["derive-archive-key", "--key-file", &recovery_key],
    );
    for (sender, text) in [(&phone, "first"), (&laptop, "second"), (&phone, "third")] {
        send_text(sender, text).await;
        export_archive(&relay, sender, &archive_key)
            .await
            .expect_success();
    }
    let output = export_archive(&relay, &phone, &recovery_key)
        .await
        .expect_success();
    assert!(output.contains("segment_count=0"), "{output}");
    let mut expected_events = receive_events(&laptop, &[]).await;
    expected_events.extend(receive_events(&phone, &[]).await);
    for directory in [phone, laptop] {
        std::fs::remove_dir_all(directory).unwrap();
    }

    restore_archive(&relay, &recovery_key, &[])
        .await
        .expect_success();

    let (restored, (tablet, code)) = (
        relay.get_path("restored"),
        relay.run_link_command("tablet").await,
    );
    let _process = DeviceProcess::start(&restored);
    run_command("add", &restored, &[&code])
        .await
        .expect_success();
    let describe_blobs = |events: &[Value]| {
        let blobs = events.iter().filter(|event| event["event"] == "blob");
        let mut blobs =
            Vec::from_iter(blobs.map(|event| format!("{} {}", event["id"], event["data"])));
        blobs.sort();
        blobs
    };
    for directory in [&restored, &tablet] {
        let events = receive_events(directory, &[]).await;
        assert_eq!(describe_blobs(&events), describe_blobs(&expected_events));
        assert_eq!(describe_blobs(&events).len(), 3);
        assert_eq!(
            events
                .iter()
                .filter(|event| event["cause"] == "archive")
                .count(),
            1
        );
    }
}

#[tokio::test]
async fn creates_nothing_for_a_wrong_key_a_damaged_segment_or_a_missing_one() {
    let relay = TestRelay::start().await;
    let [phone] = (relay.create_closed_group(["phone"], LONG_RELEASE_AFTER)).await;
    let [key, other_key] = ["key", "other"]
        .map(|name| write_key_file(relay.get_path(name), &["generate-recovery-key"]));
    let archive_key = write_key_file(
        relay.get_path("archive-key"),
        &["derive-archive-key", "--key-file", &key],
    );
    send_text(&phone, "first").await;
    export_archive(&relay, &phone, &key).await.expect_success();
    let first_segment = list_segments(&relay).remove(0);
    send_text(&phone, "second").await;
    export_archive(&relay, &phone, &key).await.expect_success();

    (export_archive(&relay, &phone, &other_key).await).expect_failure("another key");
    (restore_archive(&relay, &other_key, &[]).await).expect_failure("another recovery key");
    (restore_archive(&relay, &archive_key, &[]).await).expect_failure("only writes");
    let (name, mut bytes) = (
        first_segment.file_name().unwrap().to_str().unwrap(),
        std::fs::read(&first_segment).unwrap(),
    );
    bytes[2000] ^= 1;
    std::fs::write(&first_segment, bytes).unwrap();
    (restore_archive(&relay, &key, &[]).await).expect_failure(name);
    std::fs::remove_file(&first_segment).unwrap();
    (restore_archive(&relay, &key, &[]).await)
        .expect_failure(&format!("lacks the segment name={name}"));
    assert!(!relay.get_path("restored").exists());

    (restore_archive(&relay, &key, &["--allow-missing-segments"]).await).expect_success();
    let events = receive_events(&relay.get_path("restored"), &[]).await;
    assert_eq!(list_kinds(&events), ["lost", "blob", "lost"]);
}
