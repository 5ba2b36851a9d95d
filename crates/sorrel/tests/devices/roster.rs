//! Concurrent roster changes, the group size limit, and what follows a removal on the relay.

use std::collections::BTreeSet;
use std::time::SystemTime;

use bytes::Bytes;
use bytesize::ByteSize;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use serde_json::json;
use sorrel::cluster::ProcessId;
use sorrel_client::{
    ChangeId, Client, DeviceConfig, DeviceError, DeviceId, MAX_GROUP_DEVICES, SqliteStorage,
    SyncPhase,
};
use sorrel_sync::{Device, MemoryStorage, RuntimeConfig, Timestamp};

use crate::inspection::*;
use crate::support::command::*;
use crate::support::*;

async fn list_member_ids(client: &Client) -> BTreeSet<DeviceId> {
    let members = client.get_status().await.unwrap().members;
    members.iter().map(|member| member.device_id).collect()
}

async fn wait_until_removed(client: &Client) {
    wait_for_progress(client, |progress| progress.phase == SyncPhase::Removed).await;
}

/// Leaves a roster change pending on an offline device, as a call that reached its time limit does.
fn store_change(
    relay: &TestRelay,
    name: &str,
    propose: impl FnOnce(&mut Device<SqliteStorage>) -> Result<ChangeId, DeviceError>,
) {
    let mut device = open_device(relay, &relay.get_path(name));
    propose(&mut device).unwrap();
    (device.commit(Timestamp::from_system_time(SystemTime::now()))).unwrap();
}

/// While offline, device 0 proposes a removal, device 1 an addition, and device 2 only writes. They
/// reconnect in `order`.
async fn reconnect_in_order(relay: &TestRelay, order: [usize; 3]) {
    let names = ["remover", "adder", "writer", "removed"].map(|role| format!("{role}{order:?}"));
    let names = names.each_ref().map(String::as_str);
    let [members @ .., removed] = relay.create_group(names, LONG_RELEASE_AFTER).await;
    for member in &members {
        member.set_online(false).await.unwrap();
    }
    let newcomer = relay.link_device(&format!("newcomer{order:?}")).await;
    let (removed_id, code) = (removed.get_device_id(), newcomer.get_link_code().unwrap());
    store_change(relay, names[0], |device| {
        device.remove_device(removed_id, true)
    });
    store_change(relay, names[1], |device| device.add_device(&code, true));
    let blobs = ["after the removal", "after the addition", "old roster"].map(Bytes::from);
    for (member, data) in members.iter().zip(&blobs).skip(1) {
        member.send(None, data.clone()).await.unwrap();
    }

    for index in order {
        let member = &members[index];
        member.set_online(true).await.unwrap();
        wait_until(async || member.get_status().await.unwrap().pending_change_count == 0).await;
        if index == 0 {
            member.send(None, blobs[0].clone()).await.unwrap();
        }
        run_with_timeout(member.flush()).await.unwrap();
        member.set_online(false).await.unwrap();
    }
    for member in &members {
        member.set_online(true).await.unwrap();
    }

    let clients: Vec<_> = members.iter().chain([&newcomer]).collect();
    let expected_ids: BTreeSet<_> = clients
        .iter()
        .map(|client| client.get_device_id())
        .collect();
    for (index, client) in clients.into_iter().enumerate() {
        wait_until(async || list_member_ids(client).await == expected_ids).await;
        let mut expected_blobs = blobs.to_vec();
        expected_blobs.retain(|data| Some(data) != blobs.get(index));
        assert_inbox_set_becomes(client, &expected_blobs).await;
    }
    wait_until_removed(&removed).await;
    let entries = wait_for_inbox(&removed, 0).await;
    assert!(entries.iter().all(|entry| entry.data != blobs[0]));
}

#[tokio::test]
async fn agrees_on_roster_after_concurrent_changes_in_every_reconnection_order() {
    let relay = TestRelay::start().await;
    let orders = [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ];
    join_all(orders.map(|order| reconnect_in_order(&relay, order))).await;
}

#[tokio::test]
async fn removes_exactly_one_of_two_devices_that_remove_each_other() {
    let relay = TestRelay::start().await;
    let names = ["a", "b", "c", "d"];
    let [first, second, sender, recipient] = relay.create_group(names, LONG_RELEASE_AFTER).await;

    let removals = [(&first, &second), (&second, &first)]
        .map(|(remover, target)| remover.force_remove_device(target.get_device_id()));
    let results = run_with_timeout(join_all(removals)).await;

    let (winner, loser) = match results[..] {
        [Ok(()), Err(_)] => (&first, &second),
        [Err(_), Ok(())] => (&second, &first),
        _ => panic!("{results:?}"),
    };
    let members = [winner, &sender, &recipient];
    let expected_ids = BTreeSet::from(members.map(Client::get_device_id));
    for client in members {
        wait_until(async || list_member_ids(client).await == expected_ids).await;
    }
    send_blobs(&sender, &["note".into()]).await;
    for client in [winner, &recipient] {
        assert_inbox_becomes(client, &["note".into()]).await;
    }
    wait_until_removed(loser).await;
    assert_eq!(loser.get_status().await.unwrap().inbox_count, 0);
}

#[tokio::test]
async fn refuses_device_beyond_limit_until_one_is_removed() {
    let relay = TestRelay::start().await;
    let [creator] = relay.create_group(["creator"], LONG_RELEASE_AFTER).await;
    let additions = (1..MAX_GROUP_DEVICES).map(|index| {
        let runtime = RuntimeConfig::new(relay.get_url().get_identity_key(), [index as u8; 32]);
        let device = Device::link(
            MemoryStorage::default(),
            DeviceConfig::default(),
            runtime,
            Timestamp(0),
        );
        creator.add_device(device.unwrap().get_link_code().unwrap())
    });
    // The calls overlap, but each change takes its own round trips, so each gets the timeout.
    let (mut additions, mut member_ids) = (FuturesUnordered::from_iter(additions), Vec::new());
    while let Some(result) = run_with_timeout(additions.next()).await {
        member_ids.push(result.unwrap());
    }
    let member_id = member_ids[0].to_string();
    send_blobs(&creator, &["history".into()]).await;
    creator.close().await;
    let (creator, newcomer) = (relay.get_path("creator"), relay.get_path("newcomer"));
    let url = relay.get_url().to_string();
    let code = run_command("link", &newcomer, &["--relay", &url])
        .await
        .expect_success();

    let output = run_command("add", &creator, &[&code]).await;
    output.expect_failure("max_group_devices=50; remove a device first");
    assert_eq!(
        get_status(&creator).await["members"]
            .as_array()
            .unwrap()
            .len(),
        50
    );

    run_command("remove", &creator, &[&member_id])
        .await
        .expect_success();
    run_command("add", &creator, &[&code])
        .await
        .expect_success();
    let [_creator, mut newcomer] =
        [&creator, &newcomer].map(|directory| DeviceProcess::start(directory));
    newcomer
        .wait_for_event(json!({"event": "synced", "members": 50}))
        .await;
    assert_blobs_equal(&decode_blobs(&newcomer.events), &["history".into()]);
}

#[tokio::test]
async fn delivers_evicted_blobs_of_removed_device_to_dormant_device_and_sends_no_later_one() {
    let relay = TestRelay::start().await;
    let names = ["owner", "lost", "dormant"];
    let [owner, lost, dormant_device] = relay.create_group(names, MEDIUM_RELEASE_AFTER).await;
    dormant_device.close().await;
    let expected_blobs = generate_blobs(100, 1500);
    send_blobs(&lost, &expected_blobs).await;
    relay.wait_for_stored_cells_below(100).await;
    lost.set_online(false).await.unwrap();

    remove_device(&owner, &lost).await;
    run_with_timeout(owner.flush()).await.unwrap();
    owner.set_online(false).await.unwrap();
    let last_seq = queue_blobs(&lost, &generate_blobs(20, 100)).await;
    lost.set_online(true).await.unwrap();
    let error = run_with_timeout(lost.wait_until_sent(last_seq))
        .await
        .unwrap_err();
    assert!(
        matches!(error.get_device_error(), Some(DeviceError::Removed)),
        "{error}"
    );
    assert_eq!(lost.get_status().await.unwrap().queued_count, 20);
    lost.close().await;

    let mut dormant_device = DeviceProcess::start(&relay.get_path("dormant"));
    dormant_device
        .wait_for_event(json!({"event": "waiting"}))
        .await;
    owner.set_online(true).await.unwrap();
    dormant_device
        .wait_for_event(json!({"event": "synced", "members": 2}))
        .await;
    dormant_device.send_blob("marker", b"marker").await;
    dormant_device
        .wait_for_event(json!({"event": "delivered"}))
        .await;
    assert_blobs_equal(
        &decode_blobs(&dormant_device.finish().await),
        &expected_blobs,
    );
    assert_inbox_set_becomes(&owner, &[&expected_blobs[..], &["marker".into()]].concat()).await;
}

#[tokio::test]
async fn moves_to_mailbox_that_removed_device_cannot_fill() {
    let relay =
        TestRelay::start_with(|options| options.mailbox_quota = Some(ByteSize::mib(1))).await;
    let names = ["sender", "recipient", "lost"];
    let [sender, recipient, lost] = relay.create_group(names, MEDIUM_RELEASE_AFTER).await;
    lost.close().await;
    let directory = relay.get_path("recipient");
    let old_write_key = find_write_key(&relay, &directory);

    remove_device(&sender, &lost).await;
    send_blobs(&sender, &["first".into()]).await;
    wait_for_inbox(&recipient, 1).await;
    wait_until(async || find_write_key(&relay, &directory) != old_write_key).await;
    run_with_timeout(recipient.flush()).await.unwrap();
    deliver_blob(&recipient, "moved").await;
    recipient.close().await;
    let mut old_mailbox = MailboxConnection::open(&relay, old_write_key).await;
    assert_eq!(old_mailbox.fill_mailbox().await, 0);

    let expected_blobs = ["first".into(), generate_blob(0, 100_000)];
    let receipt = sender.send(None, expected_blobs[1].clone()).await.unwrap();
    run_with_timeout(sender.wait_until_sent(receipt.seq))
        .await
        .unwrap();
    sender.close().await;
    assert_inbox_becomes(&open_client(&directory).await, &expected_blobs).await;
}

#[tokio::test]
async fn releases_cells_of_removed_device_without_waiting_for_release_after() {
    let relay = TestRelay::start().await;
    let names = ["author", "holder", "lost"];
    let [author, holder, lost] = relay.create_group(names, LONG_RELEASE_AFTER).await;
    lost.close().await;
    let blobs = generate_blobs(200, 1500);
    send_blobs(&author, &blobs).await;
    assert_inbox_becomes(&holder, &blobs).await;
    run_with_timeout(holder.flush()).await.unwrap();
    assert!(relay.count_stored_cells().await >= 3 * 400);

    remove_device(&holder, &lost).await;

    relay.wait_for_stored_cells_below(60).await;
    run_with_timeout(author.wait_until_delivered(200))
        .await
        .unwrap();
}

#[tokio::test]
async fn changes_roster_while_mailbox_of_dormant_device_is_full() {
    let relay =
        TestRelay::start_with(|options| options.mailbox_quota = Some(ByteSize::mib(1))).await;
    let names = ["remover", "dormant", "lost"];
    let [remover, dormant_device, lost] =
        relay.create_closed_group(names, LONG_RELEASE_AFTER).await;
    let mut mailbox =
        MailboxConnection::open(&relay, find_write_key(&relay, &dormant_device)).await;
    assert!(mailbox.fill_mailbox().await > 500);

    let output = run_command("remove", &remover, &[&get_device_id(&lost).await]).await;

    assert_eq!(output.stderr, "");
    output.expect_success();
    let mut dormant_device = DeviceProcess::start(&dormant_device);
    dormant_device
        .wait_for_event(json!({"event": "synced", "members": 2}))
        .await;
}

#[tokio::test]
async fn says_that_change_stays_pending_and_makes_it_at_next_connection() {
    let mut relay = TestRelay::start().await;
    let [owner, lost] = relay
        .create_closed_group(["owner", "lost"], LONG_RELEASE_AFTER)
        .await;
    let lost_id = get_device_id(&lost).await;
    store_change(&relay, "owner", |device| {
        device.remove_device(lost_id.parse().unwrap(), false)
    });
    relay.cluster.kill(ProcessId::Gateway(0)).await.unwrap();

    let output = run_command("remove", &owner, &[&lost_id, "--timeout", "300ms"]).await;
    output.expect_failure("stays pending");
    assert_eq!(get_status(&owner).await["pending_changes"], 1);

    relay.cluster.restart(ProcessId::Gateway(0)).await.unwrap();
    let mut process = DeviceProcess::start(&owner);
    process
        .wait_for_event(json!({"event": "member_removed", "id": lost_id}))
        .await;
}

#[tokio::test]
async fn does_not_take_another_pending_change_for_its_own() {
    let mut relay = TestRelay::start().await;
    let names = ["owner", "lost", "stolen"];
    let [owner, lost, stolen] = relay.create_closed_group(names, LONG_RELEASE_AFTER).await;
    let (lost_id, stolen_id) = tokio::join!(get_device_id(&lost), get_device_id(&stolen));
    store_change(&relay, "owner", |device| {
        device.remove_device(lost_id.parse().unwrap(), false)
    });
    relay.cluster.kill(ProcessId::Gateway(0)).await.unwrap();

    for (command, arguments) in [
        ("remove", &[&*stolen_id][..]),
        ("remove", &[&lost_id, "--force"]),
        ("leave", &[]),
    ] {
        let arguments = [arguments, &["--timeout", "300ms"]].concat();
        let output = run_command(command, &owner, &arguments).await;
        output.expect_failure("no change is pending for this command");
    }
}

#[tokio::test]
async fn warns_once_of_a_pending_change_that_another_process_has_rejected() {
    let relay = TestRelay::start().await;
    let [owner, _peer] = relay
        .create_closed_group(["owner", "peer"], LONG_RELEASE_AFTER)
        .await;
    send_text(&owner, "unacknowledged").await;
    store_change(&relay, "owner", |device| device.leave_group(false));
    let client = open_offline(&owner).await;
    client.set_online(true).await.unwrap();
    wait_until(async || client.get_status().await.unwrap().pending_change_count == 0).await;
    client.close().await;

    let warning = run_command("status", &owner, &[]).await.stderr;

    assert!(
        warning.contains("pending removal of owner"),
        "warning={warning:?}"
    );
    assert_eq!(run_command("status", &owner, &[]).await.stderr, "");
    let output = run_command("leave", &owner, &[]).await;
    output.expect_failure("--force");
    assert!(!output.stderr.contains("warning"), "{output:?}");
}
