//! A sync within the memory of a notification extension.

use std::path::Path;
use std::time::Duration;

use sorrel_client::{Client, ClientError, ClientOptions, MAX_BLOB_BYTES, SyncOutcome};

use crate::support::*;

const DIRECTORY_VARIABLE: &str = "SORREL_TEST_EXTENSION_DIRECTORY";
const MAX_ANONYMOUS_KIBIBYTES: u64 = 15 << 10;

/// Returns the process's anonymous memory, or an estimate of its peak if that is larger. The
/// kernel records the peak only together with mapped files, which grow and never shrink here.
fn measure_anonymous_kibibytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let read_field = |name| {
        let (_, rest) = status.split_once(name).unwrap();
        rest.split_whitespace()
            .next()
            .unwrap()
            .parse::<u64>()
            .unwrap()
    };
    let mapped_kibibytes = read_field("RssFile:") + read_field("RssShmem:");
    read_field("RssAnon:").max(read_field("VmHWM:").saturating_sub(mapped_kibibytes))
}

/// Does what a notification extension does, in a process of its own.
async fn sync_with_low_memory(directory: &Path) {
    let options = ClientOptions {
        is_online: false,
        ..ClientOptions::default()
    };
    let client = Client::open(directory, options.with_low_memory())
        .await
        .unwrap();
    let mut sync = std::pin::pin!(client.sync_once(TIMEOUT));
    let mut peak_kibibytes = 0;
    let outcome = loop {
        let result = tokio::time::timeout(Duration::from_millis(2), &mut sync).await;
        peak_kibibytes = peak_kibibytes.max(measure_anonymous_kibibytes());
        if let Ok(outcome) = result {
            break outcome.unwrap();
        }
    };
    client.close().await;
    println!("peak_kibibytes={peak_kibibytes} outcome={outcome:?}");
    assert!(peak_kibibytes <= MAX_ANONYMOUS_KIBIBYTES);
}

/// Runs this test executable again, for [`sync_with_low_memory`], and returns its output.
async fn run_extension(directory: &Path) -> String {
    let mut command = tokio::process::Command::new(std::env::current_exe().unwrap());
    command.args([
        "--nocapture",
        "receives_large_blobs_and_long_backlog_within_15_mib",
    ]);
    let output = command
        .env(DIRECTORY_VARIABLE, directory)
        .output()
        .await
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    println!("{directory:?}: {text}");
    assert!(text.contains("peak_kibibytes="), "{text}");
    text
}

#[tokio::test]
async fn receives_large_blobs_and_long_backlog_within_15_mib() {
    if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
        return sync_with_low_memory(directory.as_ref()).await;
    }
    let relay = TestRelay::start().await;
    for (blob_count, blob_bytes, expected_outcome) in [
        (1, 4 << 20, "Waiting { missing_count: 1,"),
        (1, MAX_BLOB_BYTES, "Waiting { missing_count: 1,"),
        (20_000, 512, "Synced"),
        (24, 1_000_000, "Synced"),
    ] {
        let names = ["sender", "phone"].map(|role| format!("{role}-{blob_bytes}"));
        let names = names.each_ref().map(String::as_str);
        let [sender, phone] = relay.create_group(names, LONG_RELEASE_AFTER).await;
        phone.close().await;
        let expected_blobs = generate_blobs(blob_count, blob_bytes);
        send_blobs(&sender, &expected_blobs).await;
        sender.close().await;

        let directory = relay.get_path(names[1]);
        let text = run_extension(&directory).await;

        assert!(text.contains(expected_outcome), "{text}");
        // The app assembles what the extension has stored, without the relay.
        assert_inbox_becomes(&open_offline(&directory).await, &expected_blobs).await;
    }
}

#[tokio::test]
async fn syncs_within_15_mib_beside_large_outbox_and_request_for_history() {
    let relay = TestRelay::start().await;
    let [phone] = relay.create_group(["phone"], LONG_RELEASE_AFTER).await;
    let half = [
        generate_blobs(12, 1_000_000),
        generate_blobs(1, MAX_BLOB_BYTES),
    ]
    .concat();
    send_blobs(&phone, &half).await;
    let laptop = relay.link_device("laptop").await;
    laptop.set_online(false).await.unwrap();
    add_device(&phone, &laptop).await;
    phone.set_online(false).await.unwrap();
    queue_blobs(&phone, &half).await;
    phone.close().await;
    laptop.set_online(true).await.unwrap();
    run_with_timeout(laptop.flush()).await.unwrap();

    let text = run_extension(&relay.get_path("phone")).await;
    assert!(text.contains("Waiting { missing_count: 0,"), "{text}");

    let _phone = open_client(&relay.get_path("phone")).await;
    assert_inbox_becomes(&laptop, &[half.clone(), half].concat()).await;
}

#[tokio::test]
async fn reports_the_uploads_that_a_low_memory_client_leaves_to_the_app() {
    let relay = TestRelay::start().await;
    let [phone, laptop] = relay
        .create_group(["phone", "laptop"], LONG_RELEASE_AFTER)
        .await;
    phone.close().await;
    let options = ClientOptions::default().with_low_memory();
    let extension = Client::open(relay.get_path("phone"), options)
        .await
        .unwrap();
    let blobs = [generate_blobs(1, 2 << 20), generate_blobs(1, 100)].concat();
    queue_blobs(&extension, &blobs).await;

    let outcome = extension.sync_once(TIMEOUT).await.unwrap();
    assert!(
        matches!(&outcome, SyncOutcome::Waiting { missing_count: 0, silent_members } if silent_members.is_empty()),
        "{outcome:?}"
    );
    let extension = extension.with_time_limit(TIMEOUT);
    for result in [extension.flush().await, extension.wait_until_sent(2).await] {
        assert!(matches!(result, Err(ClientError::LowMemory)), "{result:?}");
    }

    let _app = open_client(&relay.get_path("phone")).await;
    assert_inbox_becomes(&laptop, &blobs).await;
    run_with_timeout(extension.wait_until_delivered(2))
        .await
        .unwrap();
    let outcome = extension.sync_once(TIMEOUT).await.unwrap();
    assert!(matches!(outcome, SyncOutcome::Synced), "{outcome:?}");
}
