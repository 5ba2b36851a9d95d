//! Wake-ups through a real notifier, to a push service on the loopback interface.

use std::path::Path;
use std::time::Duration;

use serde_json::json;
use sorrel::cluster::ProcessId;
use sorrel::push_receiver::PushReceiver;
use sorrel_client::{Client, ClientError, PushEndpoint, PushRejection, PushState, SyncOutcome};
use sorrel_net::metrics::fetch_page;

use crate::support::command::*;
use crate::support::*;

async fn start_relay() -> (TestRelay, PushReceiver) {
    let receiver = PushReceiver::start().await.unwrap();
    let origin = receiver.get_origin();
    let relay = TestRelay::start_with(|options| options.push_origins = vec![origin]).await;
    (relay, receiver)
}

async fn set_endpoint(client: &Client, endpoint: Option<PushEndpoint>) -> Result<(), ClientError> {
    client.set_push_endpoint(endpoint).await?;
    run_with_timeout(client.wait_until_push_updated()).await
}

/// Returns an online sender, which has the ticket of the online phone.
async fn create_pair(relay: &TestRelay, receiver: &PushReceiver) -> [Client; 2] {
    let [sender, phone] = relay
        .create_group(["sender", "phone"], LONG_RELEASE_AFTER)
        .await;
    set_endpoint(&phone, Some(receiver.build_endpoint("phone")))
        .await
        .unwrap();
    run_with_timeout(sender.flush()).await.unwrap();
    [sender, phone]
}

/// Acts as the platform: syncs the device in `directory` once for each push, until its inbox has
/// `blob_count` entries.
async fn sync_when_woken(receiver: &mut PushReceiver, directory: &Path, blob_count: u64) {
    loop {
        let name = run_with_timeout(receiver.receive_push()).await.unwrap();
        assert_eq!(Some(name.as_ref()), directory.file_name());
        let client = open_offline(directory).await;
        assert!(matches!(
            client.sync_once(TIMEOUT).await,
            Ok(SyncOutcome::Synced)
        ));
        let inbox_count = client.get_status().await.unwrap().inbox_count;
        client.close().await;
        if inbox_count == blob_count {
            return;
        }
    }
}

async fn get_metric(relay: &TestRelay, name: &str) -> u64 {
    let manifest = relay.cluster.get_manifest();
    let process = match name.starts_with("notifier") {
        true => manifest.notifier.as_ref().unwrap(),
        false => &manifest.gateways[0],
    };
    let page = fetch_page(&process.metrics_url).await.unwrap();
    page.get_sample(&format!("sorrel_{name}")).unwrap_or(0.0) as u64
}

#[tokio::test]
async fn wakes_a_closed_device_for_each_blob_and_at_most_three_times_for_a_burst() {
    let (relay, mut receiver) = start_relay().await;
    let [sender, phone] = create_pair(&relay, &receiver).await;
    phone.close().await;
    let directory = relay.get_path("phone");

    send_blobs(&sender, &generate_blobs(1000, 200)).await;
    sync_when_woken(&mut receiver, &directory, 1000).await;
    run_with_timeout(sender.flush()).await.unwrap();
    wait_until(async || {
        get_metric(&relay, "notifier_pending_pushes{service=\"web_push\"}").await == 0
    })
    .await;
    let name = "notifier_pushes_total{service=\"web_push\",result=\"accepted\"}";
    assert!((1..=3).contains(&get_metric(&relay, name).await));

    // Each blob follows the end of the previous sync at once.
    for blob_count in 1001..1004 {
        sender.send(None, "note").await.unwrap();
        sync_when_woken(&mut receiver, &directory, blob_count).await;
    }
}

#[tokio::test]
async fn requests_no_wake_up_for_silent_blobs() {
    let (relay, mut receiver) = start_relay().await;
    let [sender, phone] = create_pair(&relay, &receiver).await;
    phone.close().await;
    let options = sorrel_client::SendOptions {
        is_silent: true,
        ..Default::default()
    };

    for _ in 0..40 {
        let receipt = sender
            .send_with_options("typing", options.clone())
            .await
            .unwrap();
        run_with_timeout(sender.wait_until_sent(&receipt))
            .await
            .unwrap();
    }
    run_with_timeout(sender.flush()).await.unwrap();

    assert_eq!(sender.watch_progress().borrow().counters.wake_requests, 0);
    sender.send(None, "note").await.unwrap();
    sync_when_woken(&mut receiver, &relay.get_path("phone"), 41).await;
}

#[tokio::test]
async fn requests_nothing_for_a_connected_device_until_it_goes_offline_or_is_suspended() {
    let (relay, mut receiver) = start_relay().await;
    let [sender, phone] = create_pair(&relay, &receiver).await;
    let blobs = generate_blobs(20, 200);
    for blob in blobs.chunks(1) {
        send_blobs(&sender, blob).await;
    }
    assert_inbox_becomes(&phone, &blobs).await;
    run_with_timeout(phone.flush()).await.unwrap();
    run_with_timeout(sender.wait_until_delivered(20))
        .await
        .unwrap();
    assert_eq!(sender.watch_progress().borrow().counters.wake_requests, 0);

    phone.set_online(false).await.unwrap();
    wait_for_progress(&phone, |progress| !progress.connection.is_connected()).await;
    sender.send(None, "offline").await.unwrap();
    run_with_timeout(receiver.receive_push()).await.unwrap();

    phone.set_online(true).await.unwrap();
    run_with_timeout(sender.wait_until_delivered(21))
        .await
        .unwrap();
    phone.suspend().await;
    sender.send(None, "suspended").await.unwrap();
    run_with_timeout(receiver.receive_push()).await.unwrap();
}

#[tokio::test]
async fn notifier_that_is_down_delays_only_the_wake_up() {
    let (mut relay, mut receiver) = start_relay().await;
    let [sender, phone] = create_pair(&relay, &receiver).await;
    phone.close().await;
    relay.cluster.pause(ProcessId::Notifier).unwrap();
    send_blobs(&sender, &generate_blobs(1, 200)).await;
    wait_until(async || get_metric(&relay, "gateway_failed_notifier_requests_total").await > 0)
        .await;
    relay.cluster.kill(ProcessId::Notifier).await.unwrap();
    send_blobs(&sender, &generate_blobs(1, 300)).await;
    assert!(matches!(
        sender.sync_once(TIMEOUT).await,
        Ok(SyncOutcome::Synced)
    ));
    sender.close().await;

    relay.cluster.restart(ProcessId::Notifier).await.unwrap();
    let _sender = open_client(&relay.get_path("sender")).await;
    sync_when_woken(&mut receiver, &relay.get_path("phone"), 2).await;
}

#[tokio::test]
async fn removal_of_a_member_revokes_its_ticket() {
    let (relay, mut receiver) = start_relay().await;
    let names = ["sender", "phone", "stolen"];
    let [sender, phone, stolen] = relay.create_group(names, LONG_RELEASE_AFTER).await;
    set_endpoint(&phone, Some(receiver.build_endpoint("phone")))
        .await
        .unwrap();
    phone.close().await;
    run_with_timeout(sender.flush()).await.unwrap();
    stolen.close().await;

    remove_device(&sender, &stolen).await;
    sync_when_woken(&mut receiver, &relay.get_path("phone"), 0).await;
    assert_eq!(get_metric(&relay, "notifier_revocations").await, 1);
    sender.send(None, "note").await.unwrap();
    sync_when_woken(&mut receiver, &relay.get_path("phone"), 1).await;
}

#[tokio::test]
async fn commands_register_replace_and_remove_an_endpoint() {
    let (relay, mut receiver) = start_relay().await;
    let [sender, phone] = relay
        .create_closed_group(["sender", "phone"], LONG_RELEASE_AFTER)
        .await;
    let origin = receiver.get_origin();
    for name in ["first", "phone"] {
        let url = format!("{origin}/{name}");
        run_command("set-push", &phone, &["--web-push", &url])
            .await
            .expect_success();
    }
    assert_eq!(get_status(&phone).await["push"], "registered");
    let other_service = PushReceiver::start().await.unwrap();
    let other_url = format!("{}/phone", other_service.get_origin());
    let long_token = "a".repeat(2000);
    for (arguments, cause) in [
        (["--web-push", &other_url], "does not allow"),
        (["--apns", "00ff"], "does not allow"),
        (["--web-push", "phone"], "malformed"),
        (["--fcm", &long_token], "max_endpoint_bytes"),
    ] {
        run_command("set-push", &phone, &arguments)
            .await
            .expect_failure(cause);
    }
    send_text(&sender, "note").await;
    sync_when_woken(&mut receiver, &phone, 1).await;

    run_command("set-push", &phone, &["--remove"])
        .await
        .expect_success();
    assert_eq!(get_status(&phone).await["push"], "unset");
    let request_count = get_metric(&relay, "gateway_notifier_requests_total").await;
    receive_events(&sender, &[]).await;
    send_text(&sender, "note").await;
    assert_eq!(
        get_metric(&relay, "gateway_notifier_requests_total").await,
        request_count
    );
    assert_eq!(get_metric(&relay, "notifier_revocations").await, 2);

    // Only the notifier may know the endpoint, and it neither stores nor logs it.
    let path = format!("{origin}/");
    for (name, contents) in sorrel_fixtures::read_files(&relay.get_path("cluster")) {
        assert!(
            memchr::memmem::find(&contents, path.as_bytes()).is_none(),
            "{name:?}"
        );
    }
}

#[tokio::test]
async fn will_wakes_a_device_that_is_killed_while_it_listens() {
    let (relay, mut receiver) = start_relay().await;
    let [sender, phone] = create_pair(&relay, &receiver).await;
    phone.close().await;
    let directory = relay.get_path("phone");
    let mut process = DeviceProcess::start(&directory);
    process.wait_for_event(json!({"event": "synced"})).await;
    deliver_blob(&sender, "note").await;

    let will_count = get_metric(&relay, "gateway_wills_total").await;
    process.child.kill().await.unwrap();
    wait_until(async || get_metric(&relay, "gateway_wills_total").await > will_count).await;
    sender.send(None, "note").await.unwrap();
    sync_when_woken(&mut receiver, &directory, 2).await;
}

#[tokio::test]
async fn relay_without_a_notifier_rejects_the_endpoint() {
    let relay = TestRelay::start().await;
    let [phone] = relay.create_group(["phone"], Duration::from_secs(60)).await;
    let token = "00".to_owned();
    let result = set_endpoint(&phone, Some(PushEndpoint::Apns { token })).await;
    assert!(matches!(
        result,
        Err(ClientError::PushRejected(PushRejection::NoNotifier))
    ));
    set_endpoint(&phone, None).await.unwrap();
    assert_eq!(phone.watch_progress().borrow().push_state, PushState::Unset);
}
