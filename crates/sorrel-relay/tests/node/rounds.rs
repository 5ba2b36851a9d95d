//! No round's work grows with the stored data or the subscriptions. It is counted per step of the cluster.

use sorrel_relay::message::PeerMessage;
use sorrel_relay::{GatewayEvent, Input, NodeStatus};
use sorrel_wire::frame::Failure;

use crate::cluster::*;
use crate::repair::count_listed_cells;

const SUBSCRIPTION_COUNT: u32 = 20_000;

/// Returns the largest change of `get_count` in one step of node `index`, until `is_done`.
fn measure_largest_step(
    cluster: &mut Cluster,
    index: u32,
    get_count: fn(NodeStatus) -> u64,
    is_done: impl Fn(&Cluster) -> bool,
) -> u64 {
    let (deadline, mut largest_count) = (cluster.now + 30 * SECOND, 0);
    while !is_done(cluster) {
        assert!(cluster.now < deadline, "the work did not end");
        let count = get_count(cluster.get_status(index));
        cluster.run_for(STEP);
        largest_count = largest_count.max(get_count(cluster.get_status(index)).abs_diff(count));
    }
    largest_count
}

#[test]
fn subscriptions_of_a_closed_link_or_a_lost_lease_end_in_small_steps() {
    for is_link_closed in [true, false] {
        let mut cluster = Cluster::start(&build_config(3, 3, 4), |_| {});
        let mut tags = Vec::new();
        for index in 0..SUBSCRIPTION_COUNT {
            tags.push(cluster.subscribe(0, build_mailbox_id(index), 1));
            if index % 20 == 0 {
                cluster.run_for(STEP);
            }
        }
        cluster.wait_until(|cluster| tags.iter().all(|tag| cluster.is_caught_up(*tag)));
        match is_link_closed {
            true => cluster.send_input(0, Input::GatewayClosed(GATEWAY)),
            false => cluster.isolate_node(0),
        }

        let get_count = |status: NodeStatus| status.subscription_count as u64;
        let has_ended = |cluster: &Cluster| cluster.get_status(0).subscription_count == 0;
        assert_eq!(
            measure_largest_step(&mut cluster, 0, get_count, has_ended),
            500
        );

        for tag in tags {
            let failure = GatewayEvent::Failure(tag, Failure::Unavailable);
            assert_eq!(
                cluster.list_events(tag).last() == Some(&failure),
                !is_link_closed
            );
        }
    }
}

#[test]
fn comparison_of_large_mailboxes_visits_few_entries_per_round() {
    // The first mailbox differs in one cell. In the second, node 2 has 60,000 that the others have removed.
    for (append, remove) in [(60_000..60_001, 0..0), (0..0, 10..60_000)] {
        for index in [0, 2] {
            let mut cluster = Cluster::start_three();
            cluster.store_cells(0, MAILBOX, 0..60_000);
            cluster.run_for(SECOND);
            cluster.drop_filter = |message| matches!(message, PeerMessage::SyncRequest(_));
            cluster.blocked.insert((0, 2));
            assert!(is_confirmed(&cluster.update(0, append.clone(), 0..0)));
            for start in remove.clone().step_by(2000) {
                assert!(is_confirmed(&cluster.update(
                    0,
                    0..0,
                    start..remove.end.min(start + 2000)
                )));
            }
            cluster.blocked.clear();
            // Without the lists of missed changes, only a comparison finds the difference.
            for index in [0, 1] {
                let store = cluster.kill_node(index);
                cluster.start_node(index, store);
            }
            cluster.drop_filter = |_| false;

            let get_count = |status: NodeStatus| status.counters.listed_cells;
            let is_repaired = |cluster: &Cluster| cluster.count_cells(2) == cluster.count_cells(0);
            let largest_count = measure_largest_step(&mut cluster, index, get_count, is_repaired);

            assert!(largest_count <= 8192, "largest_count={largest_count}");
            assert!(count_listed_cells(&cluster) >= 50_000);
        }
    }
}

#[test]
fn node_with_many_shards_ends_a_lease_and_expires_tombstones_in_time() {
    let mut cluster = Cluster::start(&build_config(3, 3, 2048), |_| {});
    cluster.store_cells(0, MAILBOX, 0..2);
    assert!(is_confirmed(&cluster.update(0, 0..0, 0..1)));
    assert_eq!(cluster.get_status(0).tombstone_count, 1);
    cluster.run_for(5 * RETENTION);
    assert_eq!(cluster.get_status(0).tombstone_count, 0);
    let tag = cluster.subscribe(0, MAILBOX, 10);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));

    cluster.isolate_node(0);
    cluster.run_for(3 * SECOND + SECOND / 5);

    let failure = GatewayEvent::Failure(tag, Failure::Unavailable);
    assert_eq!(cluster.list_events(tag).last(), Some(&failure));
}
