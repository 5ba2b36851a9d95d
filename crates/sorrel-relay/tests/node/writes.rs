//! Quorum writes and probes.

use std::time::Duration;

use sorrel_relay::message::Operation;
use sorrel_relay::{GatewayEvent, Input};
use sorrel_store::StoreError;
use sorrel_wire::frame::{Failure, NodeId};
use sorrel_wire::mailbox::{CellState, WriteResponse};

use crate::cluster::*;

#[test]
fn confirms_a_write_and_its_duplicate_only_after_a_majority_has_synced() {
    let mut cluster = Cluster::start_three();
    for index in 0..3 {
        cluster
            .get_node(index)
            .get_store_mut()
            .set_manual_sync(true);
    }
    let tags = [0, 1].map(|index| cluster.start_append(index, MAILBOX, 0..1));
    cluster.run_for(SECOND / 4);
    cluster.get_node(0).get_store_mut().complete_sync();
    cluster.run_for(SECOND / 4);
    assert!(tags.iter().all(|tag| cluster.list_events(*tag).is_empty()));

    cluster.get_node(2).get_store_mut().complete_sync();
    assert!(
        tags.iter()
            .all(|tag| is_confirmed(&cluster.finish_write(*tag)))
    );
}

#[test]
fn silent_minority_delays_no_write_and_silent_majority_fails_it() {
    for replica_count in [3, 5] {
        let mut cluster =
            Cluster::start(&build_config(replica_count, replica_count as _, 1), |_| {});
        (1..=replica_count / 2).for_each(|index| cluster.isolate_node(index));
        let start = cluster.now;
        cluster.store_cells(0, MAILBOX, 0..1);
        assert!(cluster.now - start < Duration::from_millis(10));

        cluster.isolate_node(replica_count - 1);
        assert_eq!(cluster.append(0, MAILBOX, 1..2), Err(Failure::Unavailable));
    }
}

#[test]
fn node_that_is_cut_off_from_the_majority_declines_writes_at_once() {
    let mut cluster = Cluster::start_three();
    cluster.isolate_node(0);
    cluster.run_for(20 * SECOND);

    let tags =
        Vec::from_iter((0..100).map(|index| cluster.start_append(0, MAILBOX, index..index + 1)));
    cluster.run_for(Duration::from_millis(10));

    let is_declined =
        |tag: &&_| cluster.list_events(**tag) == [GatewayEvent::Redirect(**tag, vec![])];
    // One write may start the next dial.
    assert!(tags.iter().filter(is_declined).count() >= 99);
    assert!(cluster.count_cells(0) <= 1);
    cluster.blocked.clear();
    cluster.wait_until_healthy();
    cluster.store_cells(0, MAILBOX, 100..101);
}

#[test]
fn resends_a_write_that_a_broken_link_lost() {
    let mut cluster = Cluster::start_three();
    cluster.kill_node(2);
    cluster.run_for(PARTNER_TIMEOUT);
    cluster.block_link(0, 1);
    let tag = cluster.start_append(0, MAILBOX, 0..1);
    cluster.run_for(SECOND / 2);
    let store = cluster.kill_node(1);
    cluster.blocked.clear();
    cluster.start_node(1, store);
    assert!(is_confirmed(&cluster.finish_write(tag)));
}

#[test]
fn probe_reports_stored_only_for_a_majority() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..2);
    assert!(is_confirmed(&cluster.update(0, 0..0, 1..2)));
    // Cell 2 reaches node 0 only, and repair is off.
    cluster.drop_filter = |_| true;
    cluster.start_append(0, MAILBOX, 2..3);
    cluster.run_for(SECOND / 10);
    cluster.drop_filter =
        |message| matches!(message, sorrel_relay::message::PeerMessage::SyncRequest(_));

    let tag = cluster.start_write(0, MAILBOX, Operation::Probe(build_ids(0..4)));
    let expected = [
        CellState::Stored,
        CellState::Removed,
        CellState::Unknown,
        CellState::Unknown,
    ];
    assert_eq!(
        cluster.finish_write(tag),
        Ok(WriteResponse::Probed(expected.into()))
    );
}

#[test]
fn replayed_append_does_not_revive_a_released_cell() {
    let mut cluster = Cluster::start_three();
    assert!(is_confirmed(&cluster.update(0, 0..0, 0..1)));
    cluster.store_cells(1, MAILBOX, 0..2);
    assert_eq!(cluster.read_mailbox(2), build_ids(1..2));
}

#[test]
fn sheds_appends_before_releases_when_pending_writes_fill_memory() {
    let mut cluster = Cluster::start_three();
    cluster.isolate_node(0);
    let tags: Vec<_> = (0..1100)
        .map(|_| cluster.start_append(0, MAILBOX, 0..64))
        .collect();
    let (append, remove) = (Default::default(), build_ids(0..1));
    let release_tag = cluster.start_write(0, MAILBOX, Operation::Update { append, remove });
    cluster.run_for(SECOND / 10);
    assert!(cluster.list_events(tags[0]).is_empty());
    assert!(cluster.list_events(release_tag).is_empty());
    let events = cluster.list_events(tags[1099]);
    assert!(matches!(
        events,
        [GatewayEvent::Failure(_, Failure::Overloaded { .. })]
    ));

    cluster.run_for(3 * SECOND);
    cluster.blocked.clear();
    cluster.store_cells(0, MAILBOX, 64..65);
}

#[test]
fn failed_fsync_stops_the_node() {
    let mut cluster = Cluster::start_three();
    let now = cluster.now;
    let node = cluster.get_node(0);
    node.get_store_mut().fail_sync();
    node.handle_input(now, Input::PeerConnected(NodeId(1)))
        .unwrap();
    assert!(matches!(node.flush(now), Err(StoreError::Io(_))));
}

#[test]
fn idle_links_and_traffic_per_node_are_bounded() {
    let mut cluster = Cluster::start(&build_config(200, 3, 256), |_| {});
    cluster.run_for(2 * SECOND);
    cluster.sent_bytes = 0;
    cluster.run_for(20 * SECOND);
    // Heartbeats go to 2 peers for each of at most 4 shards, and to 6 ring neighbors. The links to
    // the other 28 nodes of the pod and to 6 other pods are only pinged.
    assert!(cluster.links.len() * 2 <= 200 * (28 + 6 + 6));
    assert!(cluster.sent_bytes / 200 / 20 <= 14 * 64);

    // A write reaches all replicas without repair.
    cluster.store_in_mailboxes(0, 0..500);
    cluster.run_for(SECOND / 10);
    let statuses = (0..200).map(|index| cluster.get_status(index));
    assert_eq!(statuses.map(|status| status.cell_count).sum::<u64>(), 1500);
}

#[test]
fn replica_that_is_being_dialed_causes_no_overload() {
    let mut cluster = Cluster::start_three();
    cluster.kill_node(2);
    cluster.paused.insert(2);
    for _ in 0..20 {
        let tags = [(); 100].map(|()| cluster.start_append(0, MAILBOX, 0..64));
        for tag in tags {
            assert!(is_confirmed(&cluster.finish_write(tag)));
        }
    }
}

#[test]
fn times_the_quorum_and_each_vote_of_a_sampled_write() {
    let mut cluster = Cluster::start_three();
    for index in 0..5 {
        assert!(is_confirmed(&cluster.append(0, MAILBOX, index..index + 1)));
        cluster.run_for(SECOND);
    }
    let timings = cluster.get_status(0).write_timings;
    assert_eq!(timings.votes.len(), 3);
    for histogram in timings.votes.values().chain([&timings.quorums]) {
        assert_eq!(histogram.counts.iter().sum::<u64>(), 5);
    }
    assert!((5 * STEP..SECOND).contains(&timings.quorums.sum));
}
