//! Majority reads, credit, acks and leases.

use std::time::Duration;

use sorrel_relay::message::PeerMessage;
use sorrel_relay::{GatewayEvent, GatewayRequest, Input};
use sorrel_store::CellKey;
use sorrel_wire::frame::{Failure, NodeId};

use crate::cluster::*;

#[test]
fn stale_replica_reconciles_before_caught_up_despite_a_silent_peer() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..100);
    cluster.isolate_node(2);
    cluster.store_cells(0, MAILBOX, 100..300);
    assert!(is_confirmed(&cluster.update(0, 0..0, 0..50)));
    cluster.blocked.clear();
    cluster.isolate_node(0);

    let start = cluster.now;
    assert_eq!(cluster.read_mailbox(2), build_ids(50..300));
    assert!(cluster.now - start < Duration::from_millis(50));
}

#[test]
fn reports_no_caught_up_without_a_majority_read() {
    let mut cluster = Cluster::start_three();
    cluster.drop_filter = |message| matches!(message, PeerMessage::SyncResponse(_));
    let tag = cluster.subscribe(0, MAILBOX, 10);
    cluster.wait_until(|cluster| !cluster.list_events(tag).is_empty());
    assert_eq!(
        cluster.list_events(tag),
        [GatewayEvent::Failure(tag, Failure::Unavailable)]
    );
}

#[test]
fn majority_read_of_agreeing_replicas_is_independent_of_the_backlog() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..2000);
    cluster.run_for(2 * SECOND);
    cluster.sent_bytes = 0;
    assert_eq!(cluster.read_mailbox(1), build_ids(0..2000));
    assert!(
        cluster.sent_bytes < 600,
        "sent_bytes={}",
        cluster.sent_bytes
    );
}

#[test]
fn pushes_each_cell_once_within_credit_while_cells_arrive_behind_the_scan() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 100..200);
    let tag = cluster.subscribe(1, MAILBOX, 30);
    cluster.run_for(SECOND);
    cluster.store_cells(0, MAILBOX, 0..100);
    assert_eq!(cluster.list_pushed_ids(tag), build_ids(100..130));
    assert!(!cluster.is_caught_up(tag));

    // Credit that covers the original backlog exactly is enough for `caught_up`.
    cluster.send_ack(1, tag, build_ids(100..110), 70);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    assert_eq!(cluster.list_pushed_ids(tag), build_ids(100..200));

    cluster.send_ack(1, tag, Vec::new(), 1000);
    cluster.store_cells(2, MAILBOX, 200..210);
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_pushed_ids(tag), build_ids(0..210));
}

#[test]
fn pushes_before_the_fsync() {
    let mut cluster = Cluster::start_three();
    let tag = cluster.subscribe(1, MAILBOX, 10);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    for index in 0..3 {
        cluster
            .get_node(index)
            .get_store_mut()
            .set_manual_sync(true);
    }
    cluster.start_append(0, MAILBOX, 0..1);
    cluster.run_for(SECOND / 10);
    assert_eq!(cluster.list_pushed_ids(tag), build_ids(0..1));
}

#[test]
fn every_subscription_receives_a_cell_and_one_ack_removes_it_everywhere() {
    let mut cluster = Cluster::start_three();
    let tags = [0, 0, 1].map(|index| cluster.subscribe(index, MAILBOX, 10));
    cluster.store_cells(2, MAILBOX, 0..3);
    cluster.run_for(SECOND / 10);
    for tag in tags {
        assert_eq!(cluster.list_pushed_ids(tag), build_ids(0..3));
    }
    // Cells 3 to 99 do not exist, so they get no tombstone.
    cluster.send_ack(1, tags[2], build_ids(1..100), 0);
    cluster.run_for(SECOND / 100);
    for status in [0, 1, 2].map(|index| cluster.get_status(index)) {
        assert_eq!((status.cell_count, status.tombstone_count), (1, 2));
    }

    cluster.send_request(1, GatewayRequest::Unsubscribe(tags[2]));
    let now = cluster.now;
    cluster
        .get_node(0)
        .handle_input(now, Input::GatewayClosed(GATEWAY))
        .unwrap();
    cluster.run_for(SECOND / 100);
    assert!((0..3).all(|index| cluster.get_status(index).subscription_count == 0));
}

#[test]
fn slow_gateway_link_pauses_backlogs_but_not_live_cells() {
    let mut cluster = Cluster::start_three();
    let live_tag = cluster.subscribe(0, MAILBOX, 10);
    for number in 0..10 {
        cluster.store_cells(0, build_mailbox_id(number), 0..1000);
    }
    cluster.is_gateway_reading = false;
    let tags = (0..10).map(|number| cluster.subscribe(0, build_mailbox_id(number), 2000));
    let tags: Vec<_> = tags.collect();
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(0).counters.pushed_cells, 2048);
    cluster.store_cells(0, MAILBOX, 0..1);
    assert_eq!(cluster.list_pushed_ids(live_tag), build_ids(0..1));

    cluster.is_gateway_reading = true;
    cluster.send_request(0, GatewayRequest::PushesSent(2049));
    for tag in tags {
        cluster.wait_until(|cluster| cluster.is_caught_up(tag));
        assert_eq!(cluster.list_pushed_ids(tag), build_ids(0..1000));
    }
}

#[test]
fn node_without_the_shard_redirects_to_its_replicas() {
    let mut cluster = Cluster::start_three();
    cluster.add_node(3);
    cluster.wait_until_healthy();
    let tag = cluster.subscribe(3, MAILBOX, 10);
    cluster.run_for(SECOND / 100);
    let replicas = cluster.map.get_shard(SHARD).replicas.clone();
    assert_eq!(
        cluster.list_events(tag),
        [GatewayEvent::Redirect(tag, replicas)]
    );
}

#[test]
fn replica_that_loses_its_peers_in_either_direction_ends_its_subscriptions() {
    for blocked in [[(0, 1), (0, 2)], [(1, 0), (2, 0)]] {
        let mut cluster = Cluster::start_three();
        let tag = cluster.subscribe(0, MAILBOX, 10);
        cluster.wait_until(|cluster| cluster.is_caught_up(tag));
        cluster.blocked.extend(blocked);
        cluster.run_for(5 * SECOND);
        let expected = GatewayEvent::Failure(tag, Failure::Unavailable);
        assert_eq!(cluster.list_events(tag).last(), Some(&expected));

        let tag = cluster.subscribe(0, MAILBOX, 10);
        cluster.run_for(SECOND / 100);
        assert!(matches!(cluster.list_events(tag),
            [GatewayEvent::Redirect(_, node_ids)] if !node_ids.contains(&NodeId(0))));
    }
}

#[test]
fn replica_that_only_the_coordinator_cannot_reach_pushes_after_anti_entropy() {
    let mut cluster = Cluster::start_three();
    let tag = cluster.subscribe(2, MAILBOX, 10);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    cluster.block_link(0, 2);
    cluster.run_for(10 * SECOND);
    cluster.store_cells(0, MAILBOX, 0..1);
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_pushed_ids(tag), build_ids(0..1));
}

#[test]
fn corrupt_cell_is_refetched_before_caught_up() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..100);
    let key = CellKey {
        mailbox_id: MAILBOX,
        cell_id: build_ids(70..71)[0],
    };
    assert!(cluster.get_node(1).get_store_mut().corrupt_cell(&key));
    assert_eq!(cluster.read_mailbox(1), build_ids(0..100));
    assert_eq!(cluster.get_status(1).counters.corrupt_cells, 1);
}

#[test]
fn replica_that_stalls_keeps_its_subscriptions_and_catches_up() {
    let mut cluster = Cluster::start_three();
    let tag = cluster.subscribe(2, MAILBOX, 10);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    cluster.paused.insert(2);
    cluster.block_link(0, 2);
    cluster.store_cells(0, MAILBOX, 0..1);
    cluster.run_for(9 * SECOND / 2);

    // Its timer fires before it reads the heartbeats that have queued up.
    let now = cluster.now;
    cluster.get_node(2).flush(now).unwrap();
    cluster.paused.clear();
    cluster.blocked.clear();
    cluster.wait_until_healthy();
    assert_eq!(cluster.list_pushed_ids(tag), build_ids(0..1));
    assert_eq!(cluster.get_status(2).subscription_count, 1);
}
