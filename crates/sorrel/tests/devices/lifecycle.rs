//! Joining with history, removal, and directories that were restored or cloned.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use bytes::Bytes;
use serde_json::json;
use sorrel_client::{ClientEvent, Event};

use crate::json_formats::assert_event_keys;
use crate::support::command::*;
use crate::support::*;

#[tokio::test]
async fn resumes_history_transfer_after_both_devices_are_killed() {
    let relay = TestRelay::start().await;
    let [creator] = relay.create_group(["creator"], LONG_RELEASE_AFTER).await;
    let expected_blobs = generate_blobs(3010, 8000);
    send_blobs(&creator, &expected_blobs[..3000]).await;
    creator.close().await;
    let (creator, newcomer) = (relay.get_path("creator"), relay.get_path("newcomer"));
    let url = relay.get_url().to_string();
    let code = run_command("link", &newcomer, &["--relay", &url]).await;
    let output = run_command("add", &creator, &[&code.expect_success()]).await;
    output.expect_success();

    let mut processes = [&creator, &newcomer].map(|directory| DeviceProcess::start(directory));
    processes[1].wait_for_event(json!({"event": "blob"})).await;
    for process in &mut processes {
        process.child.kill().await.unwrap();
    }

    let [mut creator, mut newcomer] =
        [&creator, &newcomer].map(|directory| DeviceProcess::start(directory));
    for (index, data) in expected_blobs[3000..].iter().enumerate() {
        creator.send_blob(&index.to_string(), data).await;
    }
    newcomer
        .wait_for_event(json!({"event": "blob", "seq": 3010}))
        .await;
    assert_blobs_equal(&decode_blobs(&newcomer.finish().await), &expected_blobs);
}

#[tokio::test]
async fn delivers_only_earlier_blobs_of_removed_device_and_none_to_it() {
    let relay = TestRelay::start().await;
    let names = ["owner", "lost", "dormant"];
    let [owner, lost, dormant_device] = relay.create_closed_group(names, LONG_RELEASE_AFTER).await;
    let lost_id = get_status(&lost).await["id"].clone();
    send_text(&lost, "before").await;

    let output = run_command("remove", &owner, &[lost_id.as_str().unwrap()]).await;
    output.expect_success();
    send_text(&owner, "secret").await;
    // It learns of its removal only when it connects, with this blob already in its outbox.
    let mut lost_process = DeviceProcess::start(&lost);
    lost_process.send_blob("late", b"after").await;
    let event = lost_process
        .wait_for_event(json!({"event": "removed"}))
        .await;
    assert_event_keys(&event);
    assert!(decode_blobs(&lost_process.finish().await).is_empty());

    let mut lost_process = DeviceProcess::start(&lost);
    lost_process
        .wait_for_event(json!({"event": "removed"}))
        .await;
    let output = run_command_with_input("send", &lost, &[], b"refused").await;
    output.expect_failure("was removed");
    let events = receive_events(&dormant_device, &[]).await;
    let contents: BTreeSet<_> = decode_blobs(&events)
        .into_iter()
        .map(|(_, data)| data)
        .collect();
    assert_eq!(contents, ["before", "secret"].map(Bytes::from).into());
    assert_blobs_equal(
        &decode_blobs(&receive_events(&owner, &[]).await),
        &["before".into()],
    );
}

#[tokio::test]
async fn recovers_after_restore_from_backup() {
    // A backup is restored either into a new file or over the old one.
    for is_file_replaced in [true, false] {
        let relay = TestRelay::start().await;
        let [peer, device] = relay
            .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
            .await;
        let (backup, previous_id) = (relay.get_path("backup"), get_device_id(&device).await);
        copy_device(&device, &backup);
        send_text(&peer, "acknowledged, then lost").await;
        send_text(&device, "first branch").await;
        let lost_events = receive_events(&device, &[]).await;
        receive_events(&peer, &[]).await;
        if is_file_replaced {
            fs::remove_dir_all(&device).unwrap();
        }
        copy_device(&backup, &device);

        let arguments = ["--after", lost_events[0]["cursor"].as_str().unwrap()];
        let output = run_command("run", &device, &arguments).await;
        output.expect_failure("restored from an older backup");
        let mut process = DeviceProcess::start(&device);
        process.send_blob("key", b"second branch").await;
        process
            .wait_for_event(json!({"event": "queued", "seq": 1}))
            .await;
        let peer = open_client(&peer).await;

        let event = process.wait_for_event(json!({"event": "restored"})).await;
        assert_event_keys(&event);
        assert_eq!(event["previous_id"], previous_id);
        assert_ne!(event["id"], previous_id);
        assert_eq!(event["id"], get_device_id(&device).await);
        process
            .wait_for_event(json!({"event": "blob", "sender": previous_id, "seq": 1}))
            .await;
        process
            .wait_for_event(json!({"event": "blob", "data": lost_events[0]["data"]}))
            .await;
        // The original may be alive, so it is a recipient until it is removed.
        process
            .wait_for_event(json!({"event": "synced", "members": 3}))
            .await;
        run_command("remove", &device, &[&previous_id])
            .await
            .expect_success();
        process
            .wait_for_event(json!({"event": "delivered", "key": "key"}))
            .await;
        let entries = wait_for_inbox(&peer, 2).await;
        let contents: Vec<_> = entries.into_iter().map(|entry| entry.data).collect();
        assert_eq!(contents, ["first branch", "second branch"]);
    }
}

#[tokio::test]
async fn delivers_each_blob_once_while_original_and_clone_both_run() {
    let relay = TestRelay::start().await;
    let [peer, original] = relay
        .create_closed_group(["a", "b"], MEDIUM_RELEASE_AFTER)
        .await;
    let clone = relay.get_path("clone");
    copy_device(&original, &clone);
    let previous_id = get_device_id(&original).await;
    let peer = open_offline(&peer).await;
    let mut peer_events = peer.subscribe_events(usize::MAX).await.unwrap();
    peer.set_online(true).await.unwrap();
    let mut copies = [&original, &clone].map(|directory| DeviceProcess::start(directory));
    let blobs = generate_blobs(90, 2000);
    let (peer_blobs, copy_blobs) = blobs.split_at(30);

    for first_index in [0, 10, 20] {
        queue_blobs(&peer, &peer_blobs[first_index..][..10]).await;
        for (copy, blobs) in copies.iter_mut().zip(copy_blobs.chunks(30)) {
            copy.send_blobs(first_index + 1, &blobs[first_index..][..10])
                .await;
        }
        wait_for_inbox(&peer, 2 * (first_index + 10)).await;
    }

    // Both branches arrive, each in its own order.
    assert_inbox_set_becomes(&peer, copy_blobs).await;
    let entries = wait_for_inbox(&peer, 60).await;
    for branch_blobs in copy_blobs.chunks(30) {
        let contents = entries.iter().map(|entry| &entry.data);
        assert!(
            contents
                .filter(|data| branch_blobs.contains(data))
                .eq(branch_blobs)
        );
    }
    // If each has found the other's token, nothing acknowledges for their former ID any more.
    let device_ids = [get_device_id(&original).await, get_device_id(&clone).await];
    assert_ne!(device_ids[0], device_ids[1]);
    if !device_ids.contains(&previous_id) {
        let removal = peer.remove_device(previous_id.parse().unwrap());
        run_with_timeout(removal).await.unwrap();
    }
    let peer_id = peer.get_device_id().to_string();
    for copy in &mut copies {
        copy.wait_for_event(json!({"event": "delivered", "key": "30"}))
            .await;
        copy.wait_for_event(json!({"event": "blob", "sender": peer_id, "seq": 30}))
            .await;
    }
    let mut restore_count = 0;
    for copy in copies {
        let mut events = copy.finish().await;
        restore_count += events
            .iter()
            .filter(|event| event["event"] == "restored")
            .count();
        events.retain(|event| event["sender"] == peer_id);
        assert_blobs_equal(&decode_blobs(&events), peer_blobs);
    }
    assert_eq!(
        restore_count,
        device_ids.iter().filter(|id| **id != previous_id).count()
    );
    assert_inbox_set_becomes(&peer, copy_blobs).await;
    let mut peer_events = std::iter::from_fn(|| peer_events.poll_event().unwrap());
    assert!(peer_events.all(|event| !matches!(event, ClientEvent::Device(Event::Restored { .. }))));
}

#[tokio::test]
async fn warns_of_restore_in_command_that_detects_it() {
    let relay = TestRelay::start().await;
    let [peer, device] = relay
        .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
        .await;
    let backup = relay.get_path("backup");
    copy_device(&device, &backup);
    let follower_backup = relay.get_path("follower-backup");
    copy_device(&device, &follower_backup);
    let peer = open_client(&peer).await;
    send_text(&device, "after the backup").await;
    wait_for_inbox(&peer, 1).await;
    let is_warned = async |directory: &Path| {
        let output = run_command("recv", directory, &[]).await;
        output.stderr.contains("restored backup or a clone")
    };

    assert!(!is_warned(&device).await);
    assert!(is_warned(&backup).await);
    let mut command = build_command("recv", &follower_backup, &["--follow"]);
    let mut follower = DeviceProcess::spawn(command.stderr(std::process::Stdio::piped()));
    while !follower.read_error_line().await.contains("restored backup") {}
}

#[tokio::test]
async fn delivers_blob_that_restored_device_writes_to_a_former_mailbox() {
    let relay = TestRelay::start().await;
    let names = ["peer", "device", "first", "second"];
    let [peer, device, first, second] = relay.create_closed_group(names, LONG_RELEASE_AFTER).await;
    let backup = relay.get_path("backup");
    for lost in [&first, &second] {
        copy_device(&device, &backup);
        let lost_id = get_status(lost).await["id"].clone();
        let output = run_command("remove", &peer, &[lost_id.as_str().unwrap()]).await;
        output.expect_success();
        for directory in [&device, &peer].repeat(3) {
            receive_events(directory, &[]).await;
        }
    }

    // The backup is from between the two moves, and never runs again.
    send_text(&backup, "from the backup").await;

    let events = receive_events(&peer, &[]).await;
    assert_blobs_equal(&decode_blobs(&events), &["from the backup".into()]);
}

#[tokio::test]
async fn reports_restored_backup_as_incomplete_while_peers_are_offline() {
    let relay = TestRelay::start().await;
    let [peer, device] = (relay.create_closed_group(["a", "b"], LONG_RELEASE_AFTER)).await;
    let backup = relay.get_path("backup");
    copy_device(&device, &backup);
    send_text(&peer, "read after the backup").await;
    assert_eq!(receive_events(&device, &[]).await.len(), 1);

    let output = run_command("recv", &backup, &["--timeout", "3s"]).await;
    output.expect_failure("the inbox may be incomplete");

    let mut processes = [&backup, &peer].map(|directory| DeviceProcess::start(directory));
    processes[0]
        .wait_for_event(json!({"event": "synced"}))
        .await;
    let expected_blobs = ["read after the backup".into()];
    assert_blobs_equal(&decode_blobs(&processes[0].events), &expected_blobs);
}
