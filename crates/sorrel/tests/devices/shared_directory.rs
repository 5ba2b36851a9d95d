//! Several processes on one device directory.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rustix::process::{Signal, kill_process};
use serde_json::json;
use sorrel_client::{Client, ClientOptions};

use crate::support::command::*;
use crate::support::*;

#[tokio::test]
async fn applies_commands_to_running_device() {
    let relay = TestRelay::start().await;
    let [phone] = relay
        .create_closed_group(["phone"], LONG_RELEASE_AFTER)
        .await;
    let laptop = relay.get_path("laptop");
    let mut process = DeviceProcess::start(&phone);
    process
        .wait_for_event(json!({"event": "synced", "members": 1}))
        .await;

    let code = run_command("link", &laptop, &["--relay", &relay.get_url().to_string()]).await;
    let output = run_command("add", &phone, &[&code.expect_success()]).await;
    let laptop_id = output.expect_success();
    process
        .wait_for_event(json!({"event": "synced", "members": 2}))
        .await;

    let mut follower = DeviceProcess::start_command("recv", &laptop, &["--follow", "--json"]);
    let output = run_command_with_input("send", &phone, &["--key", "key"], b"out").await;
    output.expect_success();
    follower
        .wait_for_event(json!({"event": "blob", "seq": 1}))
        .await;
    process
        .wait_for_event(json!({"event": "delivered", "key": "key"}))
        .await;
    let output = run_command_with_input("send", &laptop, &[], b"back").await;
    output.expect_success();
    process
        .wait_for_event(json!({"event": "blob", "sender": laptop_id}))
        .await;
    assert_eq!(
        list_event_kinds(&process.events, "key"),
        ["sent", "delivered"]
    );

    process.events.clear();
    let output = run_command("remove", &phone, &[&laptop_id]).await;
    output.expect_success();
    process
        .wait_for_event(json!({"event": "synced", "members": 1}))
        .await;
    assert_eq!(
        get_status(&phone).await["members"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
}

#[tokio::test]
async fn numbers_concurrent_sends_once_and_shows_each_reader_every_blob() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay
        .create_closed_group(["a", "b"], LONG_RELEASE_AFTER)
        .await;
    let mut readers = [(); 2].map(|()| DeviceProcess::start(&recipient));
    let mut writers = [(); 3].map(|()| DeviceProcess::start(&sender));

    // Each key goes to two of the three writers.
    let blobs = generate_blobs(300, 1500);
    for (index, data) in blobs.iter().enumerate() {
        for writer_index in [index % 3, (index + 1) % 3] {
            writers[writer_index]
                .send_blob(&index.to_string(), data)
                .await;
        }
    }

    for writer in &mut writers {
        writer
            .wait_for_event(json!({"event": "delivered", "seq": 300}))
            .await;
    }
    for reader in &mut readers {
        reader
            .wait_for_event(json!({"event": "blob", "seq": 300}))
            .await;
    }
    let [first_blobs, second_blobs] = readers.map(|reader| decode_blobs(&reader.events));
    assert!(first_blobs == second_blobs);
    assert!(first_blobs.iter().map(|(seq, _)| *seq).eq(1..=300));
    let contents: BTreeSet<_> = first_blobs.into_iter().map(|(_, data)| data).collect();
    assert!(contents == blobs.into_iter().collect());
    assert_eq!(get_status(&recipient).await["inbox"], 300);
}

#[tokio::test]
async fn works_beside_suspended_idle_process() {
    let relay = TestRelay::start().await;
    let [sender, recipient] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    recipient.close().await;
    let directory = relay.get_path("b");
    let mut suspended = DeviceProcess::start(&directory);
    suspended.wait_for_event(json!({"event": "synced"})).await;

    // Holding the write lock here shows that the process is stopped outside a transaction.
    let pid = suspended.get_pid();
    let mut storage = sorrel_client::SqliteStorage::open(&directory, &Default::default()).unwrap();
    sorrel_sync::Storage::begin(&mut storage).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    send_blobs(&sender, &["note".into()]).await;
    drop(storage);

    let events = receive_events(&directory, &[]).await;
    assert_blobs_equal(&decode_blobs(&events), &["note".into()]);
    kill_process(pid, Signal::CONT).unwrap();
    suspended.wait_for_event(json!({"event": "blob"})).await;
    assert_blobs_equal(&decode_blobs(&suspended.finish().await), &["note".into()]);
}

#[tokio::test]
async fn loses_nothing_when_busy_process_is_suspended_at_random_points() {
    const ROUND_COUNT: usize = 20;
    let relay = TestRelay::start().await;
    let [peer, device] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    device.close().await;
    let mut process = DeviceProcess::start(&relay.get_path("b"));
    let mut options = ClientOptions::default();
    options.storage.lock_timeout = Duration::from_millis(100);
    let client = loop {
        match Client::open(relay.get_path("b"), options.clone()).await {
            Ok(client) => break client,
            Err(error) => assert!(error.is_retryable(), "{error}"),
        }
    };
    let blobs = generate_blobs(ROUND_COUNT as u64 * 21, 3000);
    let (incoming_blobs, outgoing_blobs) = blobs.split_at(ROUND_COUNT * 10);
    let mut rng = ChaCha8Rng::seed_from_u64(1);

    for round_index in 0..ROUND_COUNT {
        let (own_blob, process_blobs) = outgoing_blobs[round_index * 11..][..11]
            .split_first()
            .unwrap();
        queue_blobs(&peer, &incoming_blobs[round_index * 10..][..10]).await;
        process.send_blobs(round_index * 10, process_blobs).await;
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..20))).await;
        kill_process(process.get_pid(), Signal::STOP).unwrap();

        // No key, so a send that reported a failure and took effect would be a duplicate.
        let mut result = client.send(None, own_blob.clone()).await;
        kill_process(process.get_pid(), Signal::CONT).unwrap();
        run_with_timeout(async {
            while let Err(error) = result {
                assert!(error.is_retryable(), "{error}");
                assert!(error.to_string().contains("suspended"), "{error}");
                result = client.send(None, own_blob.clone()).await;
            }
        })
        .await;
    }

    assert_inbox_set_becomes(&peer, outgoing_blobs).await;
    process
        .wait_for_event(json!({"event": "blob", "seq": incoming_blobs.len()}))
        .await;
    assert_blobs_equal(&decode_blobs(&process.finish().await), incoming_blobs);
}

#[tokio::test]
async fn reports_synced_only_after_history_in_every_process_of_new_device() {
    let relay = TestRelay::start().await;
    let [author, holder] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let expected_blobs = generate_blobs(40, 100);
    send_blobs(&author, &expected_blobs).await;
    assert_inbox_becomes(&holder, &expected_blobs).await;
    author.close().await;

    // Any of the processes may be the one that commits the holder's heads.
    for round_index in 0..4 {
        let (directory, code) = relay.run_link_command(&round_index.to_string()).await;
        let mut processes = [(); 3].map(|()| DeviceProcess::start(&directory));
        let addition = holder.add_device(code.parse().unwrap());
        run_with_timeout(addition).await.unwrap();

        for process in &mut processes {
            process.wait_for_event(json!({"event": "synced"})).await;
            assert_blobs_equal(&decode_blobs(&process.events), &expected_blobs);
        }
    }
}

#[tokio::test]
async fn reports_synced_only_after_missed_blobs_in_every_process_of_backup() {
    let relay = TestRelay::start().await;
    let [peer, original] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    original.close().await;
    let backups = [0, 1, 2, 3].map(|index| relay.get_path(&format!("backup-{index}")));
    for backup in &backups {
        copy_device(&relay.get_path("b"), backup);
    }
    let expected_blobs = generate_blobs(40, 100);
    send_blobs(&peer, &expected_blobs).await;
    receive_events(&relay.get_path("b"), &[]).await;

    for backup in &backups {
        let mut processes = [(); 3].map(|()| DeviceProcess::start(backup));
        for process in &mut processes {
            process.wait_for_event(json!({"event": "synced"})).await;
            assert_blobs_equal(&decode_blobs(&process.events), &expected_blobs);
        }
    }
}
