//! What `sent` promises when nodes and devices are killed, paused or erased.

use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use sorrel::cluster::ProcessId;

use crate::support::command::*;
use crate::support::*;

const NODES: [ProcessId; 3] = [ProcessId::Node(0), ProcessId::Node(1), ProcessId::Node(2)];

#[tokio::test]
async fn reports_nothing_sent_while_two_of_three_replicas_are_down() {
    let mut relay = TestRelay::start().await;
    let [sender, recipient] = relay
        .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
        .await;
    let mut process = DeviceProcess::start(&sender);
    process.wait_for_event(json!({"event": "synced"})).await;
    let _recipient = DeviceProcess::start(&recipient);
    for node in &NODES[..2] {
        relay.cluster.kill(*node).await.unwrap();
    }

    process.send_blob("key", b"first").await;
    process.wait_for_event(json!({"event": "queued"})).await;
    // An end-to-end acknowledgment would count as sent too, but it needs a majority as well.
    let output = run_command_with_input("send", &sender, &["--timeout", "5s"], b"second").await;
    output.expect_failure("stays in the outbox");
    let expected_outbox = json!({"queued": 2, "sent": 0, "delivered": 0});
    assert_eq!(get_status(&sender).await["outbox"], expected_outbox);
    process.write_input("marker\n").await;
    process.wait_for_event(json!({"event": "error"})).await;
    assert_eq!(list_event_kinds(&process.events, "key"), ["queued"]);

    relay.cluster.restart(NODES[0]).await.unwrap();
    process
        .wait_for_event(json!({"event": "sent", "seq": 2}))
        .await;
    assert_inbox_becomes(
        &open_client(&recipient).await,
        &["first".into(), "second".into()],
    )
    .await;
}

#[tokio::test]
async fn delivers_sent_blobs_after_every_node_is_killed_and_sender_is_gone() {
    let mut relay = TestRelay::start().await;
    let [sender, recipient] = relay
        .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
        .await;
    let expected_blobs = generate_blobs(500, 2500);
    let mut process = DeviceProcess::start(&sender);
    for (index, data) in expected_blobs.iter().enumerate() {
        process.send_blob(&index.to_string(), data).await;
    }
    process
        .wait_for_event(json!({"event": "sent", "seq": 500}))
        .await;

    process.child.kill().await.unwrap();
    for node in NODES {
        relay.cluster.kill(node).await.unwrap();
    }
    std::fs::remove_dir_all(sender).unwrap();
    for node in NODES {
        relay.cluster.restart(node).await.unwrap();
    }

    let mut process = DeviceProcess::start(&recipient);
    process.wait_for_event(json!({"event": "synced"})).await;
    assert_blobs_equal(&decode_blobs(&process.events), &expected_blobs);
}

#[tokio::test]
async fn sends_and_receives_while_any_one_node_is_paused() {
    let mut relay = TestRelay::start().await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let expected_blobs = generate_blobs(60, 2000);

    // One of the rounds pauses the node that serves the recipient's subscription.
    for (index, node) in NODES.into_iter().enumerate() {
        relay.cluster.pause(node).unwrap();
        send_blobs(&sender, &expected_blobs[index * 20..][..20]).await;
        assert_inbox_becomes(&recipient, &expected_blobs[..(index + 1) * 20]).await;
        relay.cluster.resume(node).unwrap();
        wait_until(async || relay.cluster.get_status().await.unwrap().healthy).await;
    }
}

#[tokio::test]
async fn delivers_each_blob_once_when_both_devices_are_killed_repeatedly() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay
        .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
        .await;
    let expected_blobs = generate_blobs(400, 5000);
    let mut rng = ChaCha8Rng::seed_from_u64(1);

    // Like an app that does not know what was committed, each round repeats the earlier keys.
    for blob_count in (40..=400).step_by(40) {
        let mut processes = [&sender, &recipient].map(|directory| DeviceProcess::start(directory));
        for (index, data) in expected_blobs[..blob_count].iter().enumerate() {
            processes[0].send_blob(&index.to_string(), data).await;
        }
        if blob_count == 400 {
            processes[0]
                .wait_for_event(json!({"event": "delivered", "seq": 400}))
                .await;
        }
        for process in &mut processes {
            tokio::time::sleep(Duration::from_millis(rng.random_range(0..30))).await;
            process.child.kill().await.unwrap();
        }
    }

    let events = receive_events(&recipient, &[]).await;
    assert_blobs_equal(&decode_blobs(&events), &expected_blobs);
}

#[tokio::test]
async fn replays_sent_blobs_after_every_relay_disk_is_erased() {
    let mut relay = TestRelay::start().await;
    let [sender, recipient] = relay
        .create_group(["a", "b"], Duration::from_secs(10))
        .await;
    recipient.close().await;
    let expected_blobs = generate_blobs(100, 2000);
    send_blobs(&sender, &expected_blobs).await;
    sender.close().await;

    for node in NODES {
        relay.cluster.kill(node).await.unwrap();
    }
    for (index, node) in NODES.into_iter().enumerate() {
        relay.cluster.wipe_node(index).unwrap();
        relay.cluster.restart(node).await.unwrap();
    }
    wait_until(async || relay.cluster.get_status().await.unwrap().healthy).await;
    assert_eq!(relay.count_stored_cells().await, 0);

    // The recipient stays offline, so only the sender's probes can reveal the loss.
    let sender = open_client(&relay.get_path("a")).await;
    wait_until(async || relay.count_stored_cells().await >= 3 * 200).await;
    assert_inbox_becomes(&open_client(&relay.get_path("b")).await, &expected_blobs).await;
    run_with_timeout(sender.wait_until_delivered(100))
        .await
        .unwrap();
}
