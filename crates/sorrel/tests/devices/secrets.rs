//! Rekeying, erasure, and what a device's files and diagnostics reveal.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::atomic::{AtomicI64, Ordering};

use serde_json::json;
use sorrel_client::{ClientOptions, StorageKey, StorageOptions};

use crate::inspection::*;
use crate::support::command::*;
use crate::support::*;

/// The directories of a pair of devices.
type LinkEnds = [PathBuf; 2];

/// Waits until both ends share a single link key, other than `old_key`, and returns it.
async fn wait_for_link_key(ends: &LinkEnds, old_key: &[u8]) -> Vec<u8> {
    let mut key = Vec::new();
    wait_until(async || {
        let shared_keys = &read_link_keys(&ends[0]) & &read_link_keys(&ends[1]);
        key = shared_keys.first().cloned().unwrap_or_default();
        shared_keys.len() == 1 && key != old_key
    })
    .await;
    key
}

/// Waits until the files of both open devices have `new_key` and no copy of `old_key`.
async fn wait_for_erasure(ends: &LinkEnds, old_key: &[u8], new_key: &[u8]) {
    for directory in ends {
        wait_until(async || !contains_secret(&read_files(directory), old_key)).await;
        wait_until(async || contains_secret(&read_files(directory), new_key)).await;
    }
}

#[tokio::test]
async fn replaces_link_key_after_thirty_days_and_erases_it_from_open_files() {
    static OFFSET_DAYS: AtomicI64 = AtomicI64::new(0);
    let read_clock = || read_shifted_clock(OFFSET_DAYS.load(Ordering::Relaxed));
    let relay = TestRelay::start().await;
    let mut directories = relay
        .create_closed_group(["a", "b"], MEDIUM_RELEASE_AFTER)
        .await;
    // The device with the lower ID offers keys. As the recipient, it hears only blobs.
    if get_device_id(&directories[0]).await < get_device_id(&directories[1]).await {
        directories.reverse();
    }
    let [sender, recipient] = directories;
    let sender = open_with_clock(&sender, read_clock).await;
    let recipient = open_with_clock(&recipient, read_clock).await;
    let ends = ["a", "b"].map(|name| relay.get_path(name));
    deliver_blob(&sender, "day 0").await;
    let old_key = wait_for_link_key(&ends, &[]).await;

    OFFSET_DAYS.store(31, Ordering::Relaxed);
    deliver_blob(&sender, "day 31").await;

    let new_key = wait_for_link_key(&ends, &old_key).await;
    wait_for_erasure(&ends, &old_key, &new_key).await;
    deliver_blob(&sender, "new key").await;
    assert_inbox_becomes(&recipient, &["day 0", "day 31", "new key"].map(Into::into)).await;
}

#[tokio::test]
async fn replaces_link_key_after_removal_and_erases_keys_of_removed_device() {
    let relay = TestRelay::start().await;
    let [sender, recipient, lost] = relay
        .create_group(["a", "b", "lost"], MEDIUM_RELEASE_AFTER)
        .await;
    let ends = ["a", "b"].map(|name| relay.get_path(name));
    let lost_ends = ["a", "lost"].map(|name| relay.get_path(name));
    deliver_blob(&sender, "before").await;
    let old_key = wait_for_link_key(&ends, &[]).await;
    let lost_key = wait_for_link_key(&lost_ends, &[]).await;
    lost.close().await;

    remove_device(&sender, &lost).await;

    let new_key = wait_for_link_key(&ends, &old_key).await;
    wait_for_erasure(&ends, &old_key, &new_key).await;
    wait_for_erasure(&ends, &lost_key, &new_key).await;
    deliver_blob(&sender, "after").await;
    assert_inbox_becomes(&recipient, &["before", "after"].map(Into::into)).await;
}

#[tokio::test]
async fn erases_pruned_blobs_from_files_of_running_devices() {
    let relay = TestRelay::start().await;
    let directories = relay
        .create_closed_group(["a", "b"], MEDIUM_RELEASE_AFTER)
        .await;
    let mut processes = directories
        .each_ref()
        .map(|directory| DeviceProcess::start(directory));
    let blobs: Vec<_> = (1..=60)
        .map(|seed| generate_blob(seed, 20 * (seed * seed) as usize + 32))
        .collect();
    processes[0].send_blobs(1, &blobs).await;
    let last_event = processes[1]
        .wait_for_event(json!({"event": "blob", "seq": 60}))
        .await;
    processes[0]
        .wait_for_event(json!({"event": "delivered", "seq": 60}))
        .await;
    let arguments: [&[&str]; 2] = [&[], &["--through", last_event["cursor"].as_str().unwrap()]];

    for (directory, arguments) in directories.iter().zip(arguments) {
        let count_stored_blobs = || {
            let content = read_files(directory);
            let is_stored = |part: &[u8]| memchr::memmem::find(&content, part).is_some();
            let blobs = blobs
                .iter()
                .map(|data| [&data[..16], &data[data.len() - 16..]]);
            blobs
                .filter(|parts| parts.iter().any(|part| is_stored(part)))
                .count()
        };
        wait_until(async || count_stored_blobs() == blobs.len()).await;
        run_command("prune", directory, arguments)
            .await
            .expect_success();
        wait_until(async || count_stored_blobs() == 0).await;
    }
}

#[tokio::test]
async fn keeps_files_of_running_device_private_and_encrypted() {
    let relay = TestRelay::start().await;
    let [peer] = relay
        .create_group(["astrid-phone"], LONG_RELEASE_AFTER)
        .await;
    let (directory, key_path) = (relay.get_path("encrypted"), relay.get_path("key"));
    let storage_key: [u8; 32] = generate_blob(0, 32)[..].try_into().unwrap();
    fs::write(&key_path, data_encoding::HEXLOWER.encode(&storage_key)).unwrap();
    let url = relay.get_url().to_string();

    // With an empty umask, the modes are the client's own.
    let script = r#"umask 0; "$0" device link --relay "$1" --dir "$2" --storage-key-file "$3" >&2 &&
        exec "$0" device run --dir "$2" --storage-key-file "$3""#;
    let mut command = tokio::process::Command::new("sh");
    command
        .args(["-c", script, EXECUTABLE, &url])
        .args([&directory, &key_path]);
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut process = DeviceProcess::spawn(command.kill_on_drop(true));
    let code = process.read_error_line().await;
    peer.add_device(code.parse().unwrap()).await.unwrap();
    send_blobs(&peer, &["an incoming note".into()]).await;
    process
        .send_blob("idempotency-key", b"an outgoing note")
        .await;
    process.wait_for_event(json!({"event": "blob"})).await;
    assert_inbox_becomes(&peer, &["an outgoing note".into()]).await;
    // A kill keeps the write-ahead log and its index.
    process.child.kill().await.unwrap();

    let get_mode = |path: &PathBuf| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(get_mode(&directory), 0o700);
    assert_eq!(
        list_files(&directory)
            .iter()
            .map(get_mode)
            .collect::<Vec<_>>(),
        [0o600; 7]
    );
    let content = read_files(&directory);
    let options = StorageOptions {
        key: Some(StorageKey::new(storage_key)),
        ..StorageOptions::default()
    };
    assert!(!contains_secret(&content, &read_seed(&directory, &options)));
    assert!(!contains_secret(&content, &storage_key));
    peer.close().await;
    let unencrypted_content = read_files(&relay.get_path("astrid-phone"));
    for text in ["an incoming note", "an outgoing note", "astrid-phone", &url] {
        assert!(!contains_secret(&content, text.as_bytes()), "{text}");
        assert!(
            contains_secret(&unencrypted_content, text.as_bytes()),
            "{text}"
        );
    }
}

#[tokio::test]
async fn keeps_secrets_out_of_debug_output_and_standard_error() {
    let mut relay = TestRelay::start().await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let plaintext = "the spare key is under the mat";
    send_blobs(&sender, &[plaintext.into()]).await;
    let (url, code) = (
        relay.get_url().clone(),
        relay.link_device("c").await.get_link_code().unwrap(),
    );
    let storage_key: [u8; 32] = generate_blob(0, 32)[..].try_into().unwrap();
    let mut options = ClientOptions::default();
    options.storage.key = Some(StorageKey::new(storage_key));
    let entries = wait_for_entries(&recipient, 1).await;
    let status = recipient.get_status().await;
    let progress = recipient.watch_progress().borrow().clone();
    let mut output = format!("{:?}", (&url, &code, options, entries, status, progress));
    recipient.close().await;

    // Failures and warnings, with secrets among the arguments.
    relay
        .cluster
        .kill(sorrel::cluster::ProcessId::Gateway(0))
        .await
        .unwrap();
    let (directory, url, code) = (relay.get_path("b"), url.to_string(), code.to_string());
    let commands: [(&str, &[&str]); 6] = [
        ("create", &["--relay", &url]),
        ("set-relay", &["--relay", &format!("x{url}")]),
        ("add", &[&code, "--timeout", "1s"]),
        ("add", &[&code[..code.len() - 1]]),
        ("send", &["--timeout", "1s"]),
        ("recv", &["--timeout", "1s"]),
    ];
    for (subcommand, arguments) in commands {
        let stderr =
            run_command_with_input(subcommand, &directory, arguments, plaintext.as_bytes())
                .await
                .stderr;
        assert!(!stderr.is_empty(), "{subcommand}");
        output += &stderr;
    }

    let write_key = find_write_key(&relay, &directory);
    let access_token = relay.get_url().access_token.to_string();
    let secrets = [
        plaintext.as_bytes(),
        access_token.as_bytes(),
        &code.as_bytes()[100..140],
        &storage_key,
        &read_seed(&directory, &StorageOptions::default()),
        &write_key.0,
    ];
    for (index, secret) in secrets.into_iter().enumerate() {
        assert!(
            !contains_secret(output.as_bytes(), secret),
            "index={index}: {output}"
        );
    }
}
