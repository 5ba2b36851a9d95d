//! Requests that cross pods.

use std::collections::BTreeSet;
use std::time::Duration;

use sorrel_relay::map::{PodId, Topology};
use sorrel_relay::message::{Operation, PeerMessage, TunnelMessage};
use sorrel_relay::{ClusterConfig, GatewayEvent, GatewayRequest};
use sorrel_wire::frame::{Failure, NodeId, Tag};
use sorrel_wire::mailbox::{MAX_BATCH_CELLS, MAX_CREDIT_CELLS};

use crate::cluster::*;

/// Two pods of 6 nodes. The gateway is in the one that does not hold [`MAILBOX`].
struct Pods {
    cluster: Cluster,
    topology: Topology,
    shard_pod: PodId,
    /// The nodes of the gateway's pod.
    entries: Vec<u32>,
    replicas: Vec<u32>,
}

impl Pods {
    fn start() -> Self {
        let config = ClusterConfig {
            pod_size: 6,
            ..build_config(12, 3, 8)
        };
        let mut cluster = Cluster::start(&config, |_| {});
        cluster.run_for(SECOND);
        let topology = Topology::new(&cluster.map);
        let shard_pod = topology.get_shard_pod(SHARD);
        let list_indexes = |node_ids: &[NodeId]| node_ids.iter().map(|id| id.0).collect();
        Self {
            entries: list_indexes(topology.list_members(PodId(1 - shard_pod.0))),
            replicas: list_indexes(&cluster.map.get_shard(SHARD).replicas),
            cluster,
            topology,
            shard_pod,
        }
    }

    /// Returns the counterpart of node `index` in the other pod.
    fn get_counterpart(&self, index: u32) -> u32 {
        let pod = PodId(1 - self.topology.find_pod(NodeId(index)).unwrap().0);
        self.topology
            .find_counterpart(NodeId(index), pod)
            .unwrap()
            .0
    }

    /// Returns a node of the gateway's pod whose counterpart is no replica.
    fn get_plain_entry(&self) -> u32 {
        let mut entries = self.entries.iter().copied();
        (entries.find(|index| !self.replicas.contains(&self.get_counterpart(*index)))).unwrap()
    }

    /// Returns the node that passes on a subscription to the first replica, and its tag.
    fn subscribe(&mut self) -> (u32, Tag) {
        let entry = self.get_counterpart(self.replicas[0]);
        let tag = self.cluster.subscribe(entry, MAILBOX, MAX_CREDIT_CELLS);
        self.cluster.wait_until(|cluster| cluster.is_caught_up(tag));
        (entry, tag)
    }

    fn assert_fails_within(&mut self, tag: Tag, duration: Duration) {
        self.cluster.run_for(duration);
        let expected = GatewayEvent::Failure(tag, Failure::Unavailable);
        assert_eq!(self.cluster.list_events(tag).last(), Some(&expected));
    }
}

#[test]
fn writes_reach_another_pod_over_existing_links() {
    let mut pods = Pods::start();
    let links = pods.cluster.links.clone();
    for (cell, entry) in (0..).zip(pods.entries.clone()) {
        pods.cluster.store_cells(entry, MAILBOX, cell..cell + 1);
        let counters = pods.cluster.get_status(entry).counters;
        assert_eq!(
            (counters.forwarded_writes, counters.detoured_writes),
            (1, 0)
        );
    }
    for replica in &pods.replicas {
        assert_eq!(
            pods.topology.find_pod(NodeId(*replica)),
            Some(pods.shard_pod)
        );
        assert_eq!(pods.cluster.count_cells(*replica), 6);
    }
    assert_eq!(pods.cluster.links, links);
}

#[test]
fn distant_counterpart_keeps_its_writes_and_subscriptions() {
    let mut pods = Pods::start();
    pods.cluster.link_delay = Duration::from_millis(75);
    let entry = pods.get_counterpart(pods.replicas[0]);
    let store = pods.cluster.kill_node(entry);
    pods.cluster.start_node(entry, store);
    pods.cluster.run_for(5 * SECOND);

    let (_, tag) = pods.subscribe();
    for cell in 0..10 {
        pods.cluster.store_cells(entry, MAILBOX, cell..cell + 1);
        pods.cluster.run_for(SECOND);
    }

    assert_eq!(pods.cluster.list_pushed_ids(tag), build_ids(0..10));
    let counters = pods.cluster.get_status(entry).counters;
    assert_eq!(
        (counters.forwarded_writes, counters.detoured_writes),
        (10, 0)
    );
}

#[test]
fn a_write_takes_a_detour_around_a_dead_or_paused_counterpart() {
    for is_paused in [false, true] {
        let mut pods = Pods::start();
        let entry = pods.get_plain_entry();
        let counterpart = pods.get_counterpart(entry);
        match is_paused {
            true => drop(pods.cluster.paused.insert(counterpart)),
            false => drop(pods.cluster.kill_node(counterpart)),
        }
        for (cell, max_duration) in [(0, SECOND / 12), (1, SECOND / 20)] {
            let started_at = pods.cluster.now;
            pods.cluster.store_cells(entry, MAILBOX, cell..cell + 1);
            assert!(pods.cluster.now - started_at <= max_duration);
        }
        assert_eq!(pods.cluster.get_status(entry).counters.detoured_writes, 2);
    }
}

#[test]
fn a_write_takes_the_same_time_whichever_pod_it_is_for() {
    let mut pods = Pods::start();
    let mut durations = BTreeSet::new();
    for index in 0..12 {
        let started_at = pods.cluster.now;
        pods.cluster.store_cells(index, MAILBOX, index..index + 1);
        durations.insert(pods.cluster.now - started_at);
    }
    assert_eq!(durations.len(), 1, "{durations:?}");
}

#[test]
fn a_write_to_an_unreachable_pod_fails() {
    let mut pods = Pods::start();
    for entry in pods.entries.clone() {
        pods.cluster.paused.insert(pods.get_counterpart(entry));
    }
    let result = pods.cluster.append(pods.entries[0], MAILBOX, 0..1);
    assert_eq!(result, Err(Failure::Unavailable));
}

#[test]
fn a_subscription_is_redirected_within_the_pod_and_passed_on() {
    let mut pods = Pods::start();
    let first_entry = pods.get_plain_entry();
    pods.cluster.store_cells(first_entry, MAILBOX, 0..10_000);
    let tag = pods.cluster.subscribe(first_entry, MAILBOX, 1);
    pods.cluster.run_for(SECOND);
    let [GatewayEvent::Redirect(_, node_ids)] = pods.cluster.list_events(tag) else {
        panic!("expected a redirect");
    };
    let entry = node_ids[0].0;
    let expected_ids = (pods.replicas.iter()).map(|index| NodeId(pods.get_counterpart(*index)));
    assert_eq!(
        BTreeSet::from_iter(node_ids.clone()),
        expected_ids.collect()
    );

    // The backlog exceeds the window of a tunnel.
    let tag = pods.cluster.subscribe(entry, MAILBOX, MAX_CREDIT_CELLS);
    for start in (0..10_000).step_by(1_000) {
        pods.cluster.run_for(SECOND / 10);
        let cell_ids = build_ids(start..start + 1_000);
        pods.cluster.send_ack(entry, tag, cell_ids, 1_000);
    }
    pods.cluster.run_for(SECOND);
    assert!(pods.cluster.is_caught_up(tag));
    assert_eq!(pods.cluster.list_pushed_ids(tag), build_ids(0..10_000));
    (pods.cluster).send_request(entry, GatewayRequest::Unsubscribe(tag));
    pods.cluster.run_for(SECOND);
    for replica in pods.replicas {
        let status = pods.cluster.get_status(replica);
        assert_eq!((status.cell_count, status.subscription_count), (0, 0));
    }
}

#[test]
fn a_lost_push_ends_the_subscription() {
    let mut pods = Pods::start();
    let (_, tag) = pods.subscribe();
    pods.cluster.drop_filter = |message| {
        matches!(message, PeerMessage::Tunnel(message)
            if matches!(**message, TunnelMessage::Event { event: GatewayEvent::Push(..), .. }))
    };
    pods.cluster.store_cells(pods.replicas[1], MAILBOX, 0..1);
    pods.assert_fails_within(tag, SECOND);
    assert_eq!(
        pods.cluster.get_status(pods.replicas[0]).subscription_count,
        0
    );
}

#[test]
fn a_paused_replica_loses_its_forwarded_subscriptions() {
    let mut pods = Pods::start();
    let (_, tag) = pods.subscribe();
    pods.cluster.run_for(100 * SECOND);
    assert_eq!(pods.cluster.list_events(tag).len(), 1);
    pods.cluster.paused.insert(pods.replicas[0]);
    pods.assert_fails_within(tag, 4 * SECOND / 5);
}

#[test]
fn a_shard_stays_readable_without_the_counterparts_of_its_replicas() {
    let mut pods = Pods::start();
    let entry = pods.get_plain_entry();
    pods.cluster.store_cells(entry, MAILBOX, 0..3);
    let counterparts = Vec::from_iter(
        pods.replicas
            .iter()
            .map(|index| pods.get_counterpart(*index)),
    );
    let stores = Vec::from_iter(
        counterparts
            .iter()
            .map(|index| pods.cluster.kill_node(*index)),
    );
    pods.cluster.subscribe(entry, MAILBOX, 1);
    pods.cluster.run_for(SECOND);
    assert_eq!(pods.cluster.read_mailbox(entry), build_ids(0..3));

    // The temporary tunnels take no further subscription, so that they can expire.
    for (index, store) in counterparts.into_iter().zip(stores) {
        pods.cluster.start_node(index, store);
    }
    pods.cluster.run_for(2 * SECOND);
    let tag = pods.cluster.subscribe(entry, MAILBOX, 1);
    pods.cluster.run_for(SECOND);
    assert!(matches!(
        pods.cluster.list_events(tag),
        [GatewayEvent::Redirect(..)]
    ));
}

#[test]
fn a_gateway_that_does_not_read_loses_its_forwarded_subscriptions() {
    let mut pods = Pods::start();
    let (entry, tag) = pods.subscribe();
    pods.cluster.is_gateway_reading = false;
    let cell_count = MAX_BATCH_CELLS as u32;
    for start in (0..40_000).step_by(MAX_BATCH_CELLS) {
        (pods.cluster).store_cells(pods.replicas[0], MAILBOX, start..start + cell_count);
        pods.cluster.send_ack(entry, tag, Vec::new(), cell_count);
    }
    assert_eq!(pods.cluster.list_pushed_ids(tag).len(), 1 << 15);
    assert!(matches!(
        pods.cluster.list_events(tag).last(),
        Some(GatewayEvent::Failure(_, Failure::Overloaded { .. }))
    ));
}

#[test]
fn one_pod_opens_no_tunnel() {
    let mut cluster = Cluster::start(&build_config(12, 3, 8), |_| {});
    cluster.drop_filter = |message| {
        assert!(!matches!(message, PeerMessage::Tunnel(_)));
        false
    };
    cluster.store_in_mailboxes(0, 0..100);
    cluster.run_for(20 * SECOND);
}

#[test]
fn links_stay_bounded_when_every_node_writes_to_every_shard() {
    let mut cluster = Cluster::start(&build_config(200, 3, 1024), |_| {});
    cluster.run_for(SECOND);
    for index in 0..200 {
        cluster.store_in_mailboxes(index, index * 100..(index + 1) * 100);
    }
    let link_counts = (0..200).map(|index| cluster.get_status(index).peer_link_count);
    // 28 in its pod, up to 2 in each of 6 other pods, and 6 on the ring.
    assert!(link_counts.max().unwrap() <= 28 + 2 * 6 + 6);
}

/// The peer keeps answering earlier writes, so the tunnel does not end.
#[test]
fn write_behind_a_growing_backlog_is_answered_once_within_seven_seconds() {
    let Pods { mut cluster, .. } = Pods::start();
    cluster.is_link_delayed = |from, _| from == 0;
    let mut tags = Vec::new();
    for _ in 0..2_400 {
        tags.push(cluster.start_write(0, MAILBOX, Operation::Probe(Vec::new())));
        cluster.link_delay += SECOND / 200;
        cluster.run_for(SECOND / 100);
        if let Some(tag) = tags.iter().rev().nth(700) {
            assert_eq!(cluster.list_events(*tag).len(), 1, "{tag:?}");
        }
    }

    cluster.link_delay = Duration::ZERO;
    cluster.run_for(20 * SECOND);

    assert!(tags.iter().all(|tag| cluster.list_events(*tag).len() == 1));
    cluster.store_cells(0, MAILBOX, 0..1);
}
