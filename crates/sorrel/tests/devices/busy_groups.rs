//! A call waits only for what was due when it began, while members, the app or other calls stay active.

use std::time::Duration;

use sorrel_client::*;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::support::command::*;
use crate::support::proxy::Proxy;
use crate::support::*;

const ROUND_TRIP_TIME: Duration = Duration::from_millis(300);

/// Several fit into a round trip, also on a loaded machine.
const ACTIVITY_INTERVAL: Duration = Duration::from_millis(40);

/// Runs `call` while `sender` sends one short blob after another.
async fn run_beside_sender<T>(sender: &Client, call: impl Future<Output = T>) -> T {
    let send = async {
        while sender.send(None, "note").await.is_ok() {
            sleep(ACTIVITY_INTERVAL).await;
        }
        std::future::pending().await
    };
    let run = async {
        sleep(2 * ROUND_TRIP_TIME).await;
        run_with_timeout(call).await
    };
    tokio::select! {
        result = run => result,
        () = send => unreachable!(),
    }
}

async fn add_delay(relay: &TestRelay, client: &Client) -> Proxy {
    let proxy = Proxy::start_with_delay(relay.get_url(), ROUND_TRIP_TIME).await;
    proxy.route_client(client).await;
    proxy
}

fn get_last_sent_seq(client: &Client) -> u64 {
    client.watch_progress().borrow().last_sent_seq
}

#[tokio::test]
async fn syncs_flushes_and_removes_while_a_member_sends() {
    let relay = TestRelay::start().await;
    let [phone, tablet] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let _proxy = add_delay(&relay, &phone).await;

    run_beside_sender(&tablet, async {
        wait_for_progress(&tablet, |progress| progress.last_sent_seq > 0).await;
        let sent_seq = get_last_sent_seq(&tablet);
        let outcome = phone.sync_once(TIMEOUT).await.unwrap();
        assert!(matches!(outcome, SyncOutcome::Synced), "{outcome:?}");
        assert!(phone.get_status().await.unwrap().inbox_count >= sent_seq);
        phone.flush().await.unwrap();
        phone.remove_device(tablet.get_device_id()).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn flushes_earlier_blobs_while_the_app_sends() {
    let relay = TestRelay::start().await;
    let [phone, _tablet] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let _proxy = add_delay(&relay, &phone).await;

    run_beside_sender(&phone, async {
        // Several upload windows, so that the rounds of control requests alone do not cover it.
        let seq = queue_blobs(&phone, &generate_blobs(8, 1 << 20)).await;
        phone.flush().await.unwrap();
        assert!(get_last_sent_seq(&phone) >= seq);
    })
    .await;
}

/// Returns an online phone, an offline tablet and a laptop. The first and the last are new, and wait for the tablet's
/// blob, whose other holder is offline too.
async fn create_waiting_laptop(relay: &TestRelay) -> [Client; 3] {
    let [holder, tablet] = relay.create_group(["d", "b"], LONG_RELEASE_AFTER).await;
    deliver_blob(&tablet, "first").await;
    holder.close().await;
    let (phone, laptop) = (relay.link_device("a").await, relay.link_device("c").await);
    for client in [&phone, &laptop] {
        client.set_online(false).await.unwrap();
        add_device(&tablet, client).await;
    }
    tablet.close().await;
    let is_waiting =
        |progress: &Progress| progress.phase == SyncPhase::Waiting { missing_count: 1 };
    for client in [&phone, &laptop] {
        client.set_online(true).await.unwrap();
        wait_for_progress(client, is_waiting).await;
    }
    [phone, tablet, laptop]
}

#[tokio::test]
async fn rejects_removal_for_missing_blobs_while_that_member_sends() {
    let relay = TestRelay::start().await;
    let [phone, tablet, laptop] = create_waiting_laptop(&relay).await;
    let _proxy = add_delay(&relay, &laptop).await;

    let result = run_beside_sender(&phone, laptop.remove_device(tablet.get_device_id())).await;

    let Err(ClientError::Rejected(Rejection::MissingBlobs { silent_members, .. })) = result else {
        panic!("{result:?}");
    };
    assert!(silent_members.contains(&tablet.get_device_id()));
}

#[tokio::test]
async fn reports_refusal_and_push_update_while_the_app_sends() {
    let relay =
        TestRelay::start_with(|options| options.mailbox_quota = Some(bytesize::ByteSize::mib(1)))
            .await;
    let [phone, tablet, laptop] = (relay.create_group(["a", "b", "c"], LONG_RELEASE_AFTER)).await;
    laptop.close().await;
    let _proxy = add_delay(&relay, &phone).await;

    run_beside_sender(&phone, async {
        phone.wait_until_push_updated().await.unwrap();
        // Without a second holder, no release can make room for the blob.
        tablet.close().await;
        let receipt = phone.send(None, generate_blob(0, 2 << 20)).await.unwrap();
        let result = phone.wait_until_sent(receipt.seq).await;
        assert!(
            matches!(result, Err(ClientError::Refused { .. })),
            "{result:?}"
        );
    })
    .await;
}

#[tokio::test]
async fn expires_timeout_of_recv_while_a_member_or_another_process_sends() {
    let relay = TestRelay::start().await;
    let [phone, _, laptop] = create_waiting_laptop(&relay).await;
    laptop.set_online(false).await.unwrap();

    for sender in [&phone, &laptop] {
        let directory = relay.get_path("c");
        let command = run_command("recv", &directory, &["--timeout", "5s"]);
        let output = run_beside_sender(sender, command).await;
        output.expect_failure("the inbox may be incomplete");
    }
}

#[tokio::test]
async fn expires_timeout_of_handover_beside_another_member() {
    let relay = TestRelay::start().await;
    let names = ["a", "b", "c"];
    let [phone, tablet, laptop] = relay.create_group(names, MEDIUM_RELEASE_AFTER).await;
    laptop.close().await;
    send_blobs(&phone, &generate_blobs(5, 100)).await;
    phone.close().await;

    let (directory, laptop_id) = (relay.get_path("a"), laptop.get_device_id().to_string());
    let arguments = ["--to", &laptop_id, "--timeout", "5s"];
    let command = run_command("handover", &directory, &arguments);
    (run_beside_sender(&tablet, command).await).expect_failure("not safe to wipe");
}

/// Starts one `sync_once` after each send, until `call_count` of them have ended.
async fn run_overlapping_syncs(client: &Client, peer: Option<&Client>, call_count: usize) {
    let (mut calls, mut finished_count) = (JoinSet::new(), 0);
    while finished_count < call_count {
        let own_seq = client.send(None, "note").await.unwrap().seq;
        let mut peer_seq = 0;
        if let Some(peer) = peer {
            peer.send(None, "reply").await.unwrap();
            peer_seq = get_last_sent_seq(peer);
        }
        let client = client.clone();
        calls.spawn(async move {
            let outcome = client.sync_once(TIMEOUT / 2).await.unwrap();
            assert!(matches!(outcome, SyncOutcome::Synced), "{outcome:?}");
            assert!(get_last_sent_seq(&client) >= own_seq);
            assert!(client.get_status().await.unwrap().inbox_count >= peer_seq);
        });
        sleep(ACTIVITY_INTERVAL).await;
        while let Some(result) = calls.try_join_next() {
            result.unwrap();
            finished_count += 1;
        }
    }
}

#[tokio::test]
async fn uploads_and_finishes_each_sync_while_syncs_overlap() {
    let relay = TestRelay::start().await;
    let [phone, tablet] = relay.create_group(["a", "b"], LONG_RELEASE_AFTER).await;
    let _proxy = add_delay(&relay, &phone).await;

    run_overlapping_syncs(&phone, Some(&tablet), 50).await;
}

#[tokio::test]
async fn confirms_blobs_of_a_sole_member_while_syncs_overlap() {
    let relay = TestRelay::start().await;
    let [phone] = relay.create_group(["a"], LONG_RELEASE_AFTER).await;
    let _proxy = add_delay(&relay, &phone).await;

    run_overlapping_syncs(&phone, None, 50).await;
}
