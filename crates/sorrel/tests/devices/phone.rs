//! What a phone needs: few wake-ups, disk space back, and waits that end.

use std::path::Path;
use std::time::Duration;

use serde_json::json;
use sorrel::cluster::ProcessId;
use sorrel_client::*;
use sorrel_net::AccessToken;

use crate::support::command::*;
use crate::support::proxy::Proxy;
use crate::support::*;

/// Sums over the process's threads. Each wake-up is followed by one voluntary context switch.
#[cfg(target_os = "linux")]
fn count_wake_ups(process: &DeviceProcess) -> u64 {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", process.child.id().unwrap()));
    let count_task_wake_ups = |task: std::fs::DirEntry| {
        let status = std::fs::read_to_string(task.path().join("status")).ok()?;
        let (_, rest) = status.split_once("\nvoluntary_ctxt_switches:")?;
        rest.split_whitespace().next()?.parse::<u64>().ok()
    };
    (tasks.unwrap().flatten().filter_map(count_task_wake_ups)).sum()
}

fn get_directory_bytes(directory: &Path) -> u64 {
    let entries = std::fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|entry| entry.metadata().unwrap().len()).sum()
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn wakes_at_most_once_a_second_while_idle() {
    const WINDOW_SECONDS: u64 = 5;
    let relay = TestRelay::start().await;
    let [directory, _] = (relay.create_closed_group(["a", "b"], LONG_RELEASE_AFTER)).await;
    let mut process = DeviceProcess::start(&directory);
    process.wait_for_event(json!({"event": "synced"})).await;

    // The first window includes the work that follows a start.
    wait_until(async || {
        let first_count = count_wake_ups(&process);
        tokio::time::sleep(Duration::from_secs(WINDOW_SECONDS)).await;
        count_wake_ups(&process).saturating_sub(first_count) <= WINDOW_SECONDS
    })
    .await;
}

#[tokio::test]
async fn notices_commit_of_another_process_without_polling() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    recipient.close().await;
    let options = ClientOptions {
        is_online: false,
        foreign_commit_interval: Duration::MAX,
        ..ClientOptions::default()
    };
    let observer = Client::open(relay.get_path("b"), options).await.unwrap();
    let mut events = observer.subscribe_events(16).await.unwrap();

    for _ in 0..3 {
        send_blobs(&sender, &["note".into()]).await;
        receive_events(&relay.get_path("b"), &[]).await;
        let expected_event = Ok(ClientEvent::Device(Event::InboxAdvanced));
        while run_with_timeout(events.receive_event()).await != expected_event {}
    }
}

#[tokio::test]
async fn returns_space_of_pruned_blobs_to_file_system() {
    let relay = TestRelay::start().await;
    let names = ["a", "b"];
    let [sender, recipient] = relay.create_group(names, LONG_RELEASE_AFTER).await;
    let blobs = [generate_blobs(8, 1 << 20), generate_blobs(400, 10_000)].concat();
    let last_seq = queue_blobs(&sender, &blobs).await;
    let entries = wait_for_inbox(&recipient, blobs.len()).await;
    run_with_timeout(recipient.flush()).await.unwrap();
    (run_with_timeout(sender.wait_until_delivered(last_seq)).await).unwrap();

    let cursors = [None, entries.last().map(|entry| entry.cursor)];
    for ((client, name), cursor) in [sender, recipient].iter().zip(names).zip(cursors) {
        assert!(get_directory_bytes(&relay.get_path(name)) > 12_000_000);
        assert_eq!(client.prune(cursor).await.unwrap(), last_seq);
        let directory_bytes = get_directory_bytes(&relay.get_path(name));
        assert!(directory_bytes < 1_000_000, "{name}: {directory_bytes}");
    }
}

#[tokio::test]
async fn ends_every_wait_at_its_time_limit_or_at_a_revoked_token() {
    let mut relay = TestRelay::start().await;
    let [member, _] = (relay.create_closed_group(["a", "b"], LONG_RELEASE_AFTER)).await;
    let mut revoked_url = relay.get_url().clone();
    revoked_url.access_token = AccessToken::generate();
    let member = open_offline(&member).await;
    member.set_relay_url(revoked_url.clone()).await.unwrap();
    member.set_online(true).await.unwrap();
    let seq = member.send(None, "note").await.unwrap().seq;
    let (config, options) = (DeviceConfig::default(), ClientOptions::default());
    let newcomer = Client::link(relay.get_path("c"), &revoked_url, config, options);
    let newcomer = newcomer.await.unwrap();
    let list_errors = async |time_limit| {
        let member = member.with_time_limit(time_limit);
        let results = [
            member.flush().await,
            member.wait_until_safe_to_wipe(None).await,
            member.leave_group().await,
            member.wait_until_sent(seq).await,
            member.wait_until_delivered(seq).await,
            newcomer
                .with_time_limit(time_limit)
                .wait_until_added()
                .await,
        ];
        results.map(Result::unwrap_err)
    };

    let sync_error = member.sync_once(TIMEOUT).await.unwrap_err();
    for error in list_errors(TIMEOUT).await.into_iter().chain([sync_error]) {
        assert!(matches!(error, ClientError::Unauthorized), "{error:?}");
        assert!(!error.is_retryable());
    }

    relay.cluster.kill(ProcessId::Gateway(0)).await.unwrap();
    for client in [&member, &newcomer] {
        client.set_relay_url(relay.get_url().clone()).await.unwrap();
    }
    for error in list_errors(Duration::from_millis(100)).await {
        assert!(matches!(error, ClientError::TimedOut { .. }), "{error:?}");
        assert!(error.is_retryable());
    }
}

#[tokio::test]
async fn reports_no_completeness_over_silently_dead_connection() {
    let relay = TestRelay::start().await;
    let [sender, phone] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let proxy = Proxy::start(relay.get_url(), None).await;
    proxy.route_client(&phone).await;
    run_with_timeout(phone.flush()).await.unwrap();

    for expected_count in [1, 2] {
        proxy.stall_connections();
        send_blobs(&sender, &["note".into()]).await;
        if expected_count == 1 {
            let outcome = phone.sync_once(Duration::from_millis(200)).await.unwrap();
            assert!(
                matches!(outcome, SyncOutcome::TimedOut { .. }),
                "{outcome:?}"
            );
            let outcome = phone.sync_once(Duration::from_secs(15)).await.unwrap();
            assert!(matches!(outcome, SyncOutcome::Synced), "{outcome:?}");
        } else {
            run_with_timeout(phone.flush()).await.unwrap();
        }
        assert_eq!(
            phone.get_status().await.unwrap().inbox_count,
            expected_count
        );
    }
}
