//! Nodes that answer, but fall behind.

use std::collections::BTreeSet;
use std::time::Duration;

use sorrel_relay::{ClusterConfig, GatewayEvent};
use sorrel_store_fakes::MemoryStore;
use sorrel_wire::frame::{Failure, NodeId, Tag};
use sorrel_wire::mailbox::MAX_CREDIT_CELLS;

use crate::cluster::*;

const WRITE_INTERVAL: Duration = Duration::from_millis(2);

/// Has each of `indexes` write to a new mailbox every [`WRITE_INTERVAL`], without waiting.
fn run_load(cluster: &mut Cluster, indexes: &[u32], duration: Duration) {
    let end = cluster.now + duration;
    while cluster.now < end {
        for index in indexes {
            let number = cluster.now.as_millis() as u32 * 16 + index;
            cluster.start_append(*index, build_mailbox_id(number), 0..1);
        }
        cluster.run_for(WRITE_INTERVAL);
    }
}

fn subscribe(cluster: &mut Cluster, index: u32) -> Tag {
    let tag = cluster.subscribe(index, MAILBOX, MAX_CREDIT_CELLS);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    tag
}

fn has_failed(cluster: &Cluster, tag: Tag) -> bool {
    cluster.list_events(tag).last() == Some(&GatewayEvent::Failure(tag, Failure::Unavailable))
}

#[test]
fn a_lagging_replica_gives_up_its_subscriptions_until_it_has_caught_up() {
    let mut cluster = Cluster::start_three();
    let tags = [0, 1, 2].map(|index| subscribe(&mut cluster, index));
    run_load(&mut cluster, &[0, 1, 0, 1], SECOND);
    assert!(cluster.lagging.is_empty());

    cluster.message_limits.insert(2, 2);
    run_load(&mut cluster, &[0, 1, 0, 1], SECOND);
    assert_eq!(
        tags.map(|tag| has_failed(&cluster, tag)),
        [false, false, true]
    );
    let tag = cluster.subscribe(2, MAILBOX, 1);
    run_load(&mut cluster, &[0, 1], SECOND / 10);
    assert!(matches!(
        cluster.list_events(tag),
        [GatewayEvent::Redirect(..)]
    ));
    assert_eq!(cluster.lagging, BTreeSet::from([2]));

    cluster.message_limits.clear();
    cluster.run_for(SECOND);
    cluster.lagging.clear();
    subscribe(&mut cluster, 2);
    assert!(cluster.lagging.is_empty());
}

#[test]
fn no_subscription_moves_if_all_replicas_are_behind() {
    let mut cluster = Cluster::start_three();
    let tags = [0, 1, 2].map(|index| subscribe(&mut cluster, index));
    run_load(&mut cluster, &[0, 1, 2], SECOND);
    cluster.message_limits.extend([(0, 3), (1, 3), (2, 3)]);
    run_load(&mut cluster, &[0, 1, 2], 3 * SECOND);
    assert_eq!(tags.map(|tag| has_failed(&cluster, tag)), [false; 3]);
    assert!(cluster.lagging.is_empty());
}

#[test]
fn a_lagging_replica_gives_up_its_subscriptions_gradually() {
    let mut cluster = Cluster::start_three();
    let tags =
        Vec::from_iter((0..400).map(|index| cluster.subscribe(2, build_mailbox_id(index), 1)));
    run_load(&mut cluster, &[0, 1, 0, 1], SECOND);
    cluster.message_limits.insert(2, 2);
    run_load(&mut cluster, &[0, 1, 0, 1], 3 * SECOND / 2);
    let failed_count = tags
        .iter()
        .filter(|tag| has_failed(&cluster, **tag))
        .count();
    assert!(
        (40..240).contains(&failed_count),
        "failed_count={failed_count}"
    );
}

#[test]
fn a_saturated_replica_that_each_quorum_needs_applies_no_expired_write() {
    let mut cluster = Cluster::start_three();
    cluster.shut_down_machine(1);
    run_load(&mut cluster, &[0], 7 * SECOND);
    // It handles half of the writes.
    cluster.message_limits.insert(2, 2);
    let mut tags = Vec::new();
    for number in 0..6_000 {
        tags.extend(
            (0..4).map(|index| cluster.start_append(0, build_mailbox_id(number), index..index + 1)),
        );
        cluster.run_for(WRITE_INTERVAL);
    }
    let results = Vec::from_iter(tags.iter().map(|tag| cluster.finish_write(*tag)));
    assert!(!results.contains(&Err(Failure::Unavailable)));
    let confirmed_count = results.iter().filter(|result| is_confirmed(result)).count();
    assert!(
        confirmed_count > tags.len() * 2 / 5,
        "confirmed_count={confirmed_count}"
    );

    cluster.message_limits.clear();
    cluster.run_for(SECOND / 2);
    assert!(is_confirmed(&cluster.append(0, MAILBOX, 0..1)));
}

#[test]
fn writes_continue_after_the_round_trip_has_grown_for_good() {
    for (round_trip_ms, recovery_duration) in [(600, 5 * SECOND), (1_500, 35 * SECOND)] {
        let mut cluster = Cluster::start_three();
        run_load(&mut cluster, &[0], SECOND);
        cluster.link_delay = Duration::from_millis(round_trip_ms / 2);
        run_load(&mut cluster, &[0], recovery_duration);
        let previous = cluster.get_status(0).counters;

        run_load(&mut cluster, &[0], 2 * SECOND);

        let counters = cluster.get_status(0).counters;
        assert_eq!(counters.failed_writes, previous.failed_writes);
        assert!(counters.confirmed_updates > previous.confirmed_updates + 900);
    }
}

#[test]
fn nodes_of_a_slow_zone_report_their_lag_on_a_quiet_relay() {
    let config = ClusterConfig {
        nodes: Vec::from_iter((0..6).map(|index| build_member(index, &(index / 2).to_string()))),
        ..build_config(6, 3, 64)
    };
    let mut cluster = Cluster::start(&config, |_| {});
    let indexes = Vec::from_iter(0..6);
    run_load(&mut cluster, &indexes, SECOND);
    cluster.link_delay = Duration::from_millis(300);
    cluster.is_link_delayed = |left, right| (left < 2) != (right < 2);
    run_load(&mut cluster, &indexes, SECOND);
    cluster.run_for(5 * SECOND);
    cluster.lagging.clear();

    (0..6).for_each(|index| _ = cluster.start_append(index, MAILBOX, index..index + 1));
    cluster.run_for(SECOND);

    assert_eq!(cluster.lagging, BTreeSet::from([0, 1]));
}

#[test]
fn one_short_stall_moves_no_subscription() {
    let mut cluster = Cluster::start_three();
    let tag = subscribe(&mut cluster, 2);
    run_load(&mut cluster, &[0, 1], SECOND);
    cluster.paused.insert(2);
    run_load(&mut cluster, &[0, 1], SECOND / 2);
    cluster.paused.clear();
    run_load(&mut cluster, &[0, 1], SECOND);
    assert!(!has_failed(&cluster, tag));
}

#[test]
fn a_lagging_node_gives_up_the_subscriptions_that_it_passes_on() {
    let config = ClusterConfig {
        pod_size: 3,
        ..build_config(9, 3, 8)
    };
    let mut cluster = Cluster::start(&config, |_| {});
    cluster.run_for(SECOND);
    let indexes = Vec::from_iter(0..9);
    let replicas = &cluster.map.get_shard(SHARD).replicas;
    let entry = (0..9)
        .find(|index| !replicas.contains(&NodeId(*index)))
        .unwrap();
    let tag = subscribe(&mut cluster, entry);
    run_load(&mut cluster, &indexes, SECOND);
    cluster.message_limits.insert(entry, 3);
    run_load(&mut cluster, &indexes, SECOND);
    assert!(has_failed(&cluster, tag));
    assert_eq!(cluster.lagging, BTreeSet::from([entry]));
}

type StoreFault = fn(&mut MemoryStore, bool);

const STORE_FAULTS: [StoreFault; 2] = [MemoryStore::set_busy, |store, is_hung| {
    store.set_manual_sync(is_hung);
    store.complete_sync();
}];

#[test]
fn a_replica_with_a_stalled_store_gives_up_its_subscriptions_until_it_resumes() {
    for set_fault in STORE_FAULTS {
        let mut cluster = Cluster::start_three();
        let tags = [0, 1, 2].map(|index| subscribe(&mut cluster, index));
        set_fault(cluster.get_node(2).get_store_mut(), true);
        assert!(is_confirmed(&cluster.append(0, MAILBOX, 0..3)));
        cluster.run_for(3 * SECOND);
        assert!(!has_failed(&cluster, tags[2]));

        cluster.run_for(2 * SECOND);
        let failures = tags.map(|tag| has_failed(&cluster, tag));
        assert_eq!(failures, [false, false, true]);
        cluster.run_for(20 * SECOND);
        let tag = cluster.subscribe(2, MAILBOX, 1);
        cluster.run_for(SECOND);
        let events = cluster.list_events(tag);
        assert!(matches!(events, [GatewayEvent::Redirect(..)]));

        set_fault(cluster.get_node(2).get_store_mut(), false);
        cluster.run_for(SECOND);
        subscribe(&mut cluster, 2);
    }
}

#[test]
fn no_subscription_moves_if_all_stores_stall_within_seconds() {
    for set_fault in STORE_FAULTS {
        let mut cluster = Cluster::start_three();
        let tags = [0, 1, 2].map(|index| subscribe(&mut cluster, index));
        for index in 0..3 {
            set_fault(cluster.get_node(index).get_store_mut(), true);
            cluster.start_append(0, MAILBOX, index..index + 1);
            cluster.run_for(SECOND);
        }
        cluster.run_for(20 * SECOND);
        assert_eq!(tags.map(|tag| has_failed(&cluster, tag)), [false; 3]);
    }
}

#[test]
fn stalled_zone_gives_up_its_subscriptions_although_it_has_most_nodes() {
    let members = (0..).zip(["a", "a", "a", "b", "c"]);
    let config = ClusterConfig {
        nodes: members
            .map(|(index, zone)| build_member(index, zone))
            .collect(),
        ..build_config(5, 3, 8)
    };
    for set_fault in STORE_FAULTS {
        let mut cluster = Cluster::start(&config, |_| {});
        let tags = [0, 1, 2].map(|index| {
            let map = &cluster.map;
            let is_held = |id: &_| {
                map.get_shard(map.get_layout().get_shard(id))
                    .is_holder(NodeId(index))
            };
            let mailbox_id = (0..).map(build_mailbox_id).find(is_held).unwrap();
            let tag = cluster.subscribe(index, mailbox_id, MAX_CREDIT_CELLS);
            cluster.wait_until(|cluster| cluster.is_caught_up(tag));
            set_fault(cluster.get_node(index).get_store_mut(), true);
            assert!(is_confirmed(&cluster.append(3, mailbox_id, 0..1)));
            tag
        });
        cluster.run_for(6 * SECOND);
        assert_eq!(tags.map(|tag| has_failed(&cluster, tag)), [true; 3]);
    }
}
