//! Slow threads make pulls take longer, but add no work to them.

use sorrel_relay::message::{PeerMessage, SyncAnswer, SyncQuery};
use sorrel_relay::{Counters, GatewayEvent, GatewayRequest};
use sorrel_store::{MailboxRange, Store};
use sorrel_wire::frame::Tag;

use crate::cluster::*;

const MAILBOX_COUNT: u32 = 96;
const CELL_COUNT: u32 = 2_400;

/// With these a node handles 10 and 5 bulk steps per second.
const SLOW_STEP_COUNTS: [u32; 2] = [50, 100];

/// Node 2 lacks a few cells of each mailbox, and no node remembers which. No repair runs yet.
fn start_with_stale_replica() -> Cluster {
    let mut cluster = Cluster::start(&build_config(3, 3, 16), |_| {});
    cluster.drop_filter = is_repair_request;
    for index in 0..MAILBOX_COUNT {
        let starts = (0..CELL_COUNT).step_by(60);
        let mailbox_id = build_mailbox_id(index);
        let tags = Vec::from_iter(
            starts.map(|start| cluster.start_append(0, mailbox_id, start..start + 60)),
        );
        assert!((tags.into_iter()).all(|tag| is_confirmed(&cluster.finish_write(tag))));
    }
    let store = cluster.kill_node(2);
    for index in 0..MAILBOX_COUNT {
        cluster.store_cells(0, build_mailbox_id(index), CELL_COUNT..CELL_COUNT + 3);
    }
    cluster.start_node(2, store);
    for index in 0..2 {
        let store = cluster.kill_node(index);
        cluster.start_node(index, store);
    }
    cluster.run_for(2 * SECOND);
    cluster
}

fn is_repair_request(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::SyncRequest(request) if !request.is_quorum_read)
}

fn sum_counter(cluster: &Cluster, indexes: &[u32], get_value: fn(Counters) -> u64) -> u64 {
    let counters = indexes
        .iter()
        .map(|index| cluster.get_status(*index).counters);
    counters.map(get_value).sum()
}

fn run_until(cluster: &mut Cluster, is_done: impl Fn(&Cluster) -> bool) {
    let deadline = cluster.now + 600 * SECOND;
    while !is_done(cluster) {
        assert!(cluster.now < deadline, "the pulls did not end");
        cluster.run_for(SECOND / 5);
    }
}

fn has_caught_up(cluster: &Cluster) -> bool {
    let [own, peer] =
        [2, 0].map(|index| cluster.get_store(index).summarize_range(MailboxRange::ALL));
    own == peer
}

fn subscribe_to_all(cluster: &mut Cluster) -> Vec<Tag> {
    Vec::from_iter((0..MAILBOX_COUNT).map(|index| cluster.subscribe(2, build_mailbox_id(index), 1)))
}

/// Each listing of a mailbox visits its cells about once on each of two nodes, and a part of them twice.
#[track_caller]
fn assert_lists_once(listed_count: u64, comparison_count: u32) {
    let max_count = u64::from(comparison_count * MAILBOX_COUNT * CELL_COUNT) * 5 / 2;
    println!("listed_count={listed_count} max_count={max_count}");
    assert!(
        listed_count <= max_count,
        "listed_count={listed_count} max_count={max_count}"
    );
}

#[test]
fn repair_on_slow_threads_repeats_no_step() {
    for steps_per_round in SLOW_STEP_COUNTS {
        let mut cluster = start_with_stale_replica();
        cluster.drop_filter = |_| false;
        cluster.steps_per_round = steps_per_round;
        cluster.recorded = Some(Vec::new());

        run_until(&mut cluster, has_caught_up);

        let mut requests = Vec::new();
        for (source, target, bytes) in cluster.recorded.take().unwrap() {
            if let Ok(PeerMessage::SyncRequest(request)) = sorrel_wire::codec::decode(&bytes)
                && matches!(request.query, SyncQuery::Cells(..))
            {
                requests.push((source, target, sorrel_wire::codec::encode(&request.query)));
            }
        }
        let request_count = requests.len();
        requests.sort();
        requests.dedup();
        assert!(request_count >= MAILBOX_COUNT as usize);
        assert_eq!(requests.len(), request_count);
        assert_lists_once(
            sum_counter(&cluster, &[0, 1, 2], |counters| counters.listed_cells),
            2,
        );
    }
}

#[test]
fn majority_reads_on_slow_threads_all_end_and_delay_no_empty_mailbox() {
    for steps_per_round in SLOW_STEP_COUNTS {
        let mut cluster = start_with_stale_replica();
        cluster.kill_node(1);
        cluster.steps_per_round = steps_per_round;
        let tags = subscribe_to_all(&mut cluster);
        cluster.run_for(5 * SECOND);

        let empty_tag = cluster.subscribe(2, build_mailbox_id(MAILBOX_COUNT), 1);
        cluster.run_for(4 * steps_per_round * STEP);
        assert!(cluster.is_caught_up(empty_tag));
        run_until(&mut cluster, |cluster| {
            tags.iter().all(|tag| !cluster.list_events(*tag).is_empty())
        });

        for tag in tags {
            let events = cluster.list_events(tag);
            assert!(matches!(events, [GatewayEvent::Push(..), ..]), "{events:?}");
        }
        assert!(has_caught_up(&cluster));
        assert_lists_once(
            sum_counter(&cluster, &[0, 2], |counters| counters.listed_cells),
            1,
        );
    }
}

#[test]
fn peer_drops_the_steps_of_subscriptions_that_have_ended() {
    let mut cluster = start_with_stale_replica();
    cluster.kill_node(1);
    let tags = subscribe_to_all(&mut cluster);
    cluster.wait_until(|cluster| cluster.get_status(0).queues.postponed_steps.length > 24);
    cluster.steps_per_round = SLOW_STEP_COUNTS[1];
    for tag in tags {
        cluster.send_request(2, GatewayRequest::Unsubscribe(tag));
    }

    cluster.run_for(2 * SECOND);

    let status = cluster.get_status(0);
    assert_eq!(status.queues.postponed_steps.length, 0);
    assert!(
        status.counters.cancelled_steps > 12,
        "{:?}",
        status.counters
    );
    assert_eq!(cluster.get_status(2).queues.waiting_pull_count, 0);
}

fn is_mailbox_comparison(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::SyncRequest(request)
        if matches!(request.query, SyncQuery::Changes(_) | SyncQuery::Cells(..)))
}

/// The filters leave node 2 only the lists of missed changes.
#[test]
fn failed_pull_destroys_no_missed_change() {
    let mut cluster = Cluster::start_three();
    cluster.store_in_mailboxes(0, 0..1);
    let store = cluster.kill_node(2);
    cluster.store_in_mailboxes(0, 1..500);
    cluster.start_node(2, store);
    let filters: [fn(&PeerMessage) -> bool; 2] = [
        |message| {
            is_mailbox_comparison(message)
                || matches!(message, PeerMessage::SyncResponse(response) if matches!(response.answer, SyncAnswer::Missed(_)))
        },
        |message| {
            is_mailbox_comparison(message)
                || matches!(message, PeerMessage::SyncResponse(response) if matches!(response.answer, SyncAnswer::Exchanged { .. }))
        },
    ];
    for filter in filters {
        cluster.drop_filter = filter;
        cluster.run_for(40 * SECOND);
    }
    let counters = cluster.get_status(2).counters;
    assert!(
        counters.lost_requests > 0 && counters.failed_pulls > 1,
        "{counters:?}"
    );

    cluster.drop_filter = is_mailbox_comparison;
    cluster.wait_until(has_caught_up);
}
