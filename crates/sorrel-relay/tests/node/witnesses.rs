//! Rollbacks of a whole machine to an earlier start, which its witnesses expose.

use sorrel_relay::map::{Incarnation, MapChange, MapVersion, NodeState};
use sorrel_relay::message::PeerMessage;
use sorrel_store_fakes::MemoryStore;
use sorrel_wire::frame::NodeId;

use crate::cluster::*;

/// The step of [`roll_back_behind_node_2`] before which node 2 goes down.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Snapshot,
    Restart,
    Writes,
}

pub fn start_settled(node_count: u32, shard_count: u32) -> Cluster {
    let mut cluster = Cluster::start(&build_config(node_count, 3, shard_count), |_| {});
    cluster.run_for(2 * SECOND);
    cluster
}

pub fn restart_node(cluster: &mut Cluster, index: u32) {
    let store = cluster.kill_node(index);
    cluster.start_node(index, store);
    cluster.run_for(2 * SECOND);
}

pub fn take_snapshot(cluster: &mut Cluster, index: u32) -> MemoryStore {
    let mut snapshot = cluster.get_node(index).get_store().clone();
    snapshot.crash(0);
    snapshot
}

pub fn is_voting(cluster: &Cluster, index: u32) -> bool {
    cluster.get_status(index).voting_shard_count == 1
}

/// Confirms cells on nodes 0 and 1 only, rolls node 0 back to an earlier start, and leaves it alone
/// with node 2. Returns the disk of node 1.
fn roll_back_behind_node_2(cluster: &mut Cluster, outage: Step, is_killed: bool) -> MemoryStore {
    let mut store_2 = None;
    let mut start_outage = |cluster: &mut Cluster, step| {
        if outage == step {
            match is_killed {
                true => store_2 = Some(cluster.kill_node(2)),
                false => cluster.isolate_node(2),
            }
            cluster.run_for(5 * SECOND);
        }
    };
    start_outage(cluster, Step::Snapshot);
    let snapshot = take_snapshot(cluster, 0);
    start_outage(cluster, Step::Restart);
    restart_node(cluster, 0);
    start_outage(cluster, Step::Writes);
    cluster.store_cells(0, MAILBOX, 0..10);

    cluster.cut_power(0);
    let store_1 = cluster.kill_node(1);
    cluster.blocked.clear();
    if let Some(store) = store_2 {
        cluster.start_node(2, store);
    }
    cluster.start_node(0, snapshot);
    cluster.run_for(5 * SECOND);
    store_1
}

#[test]
fn disk_of_an_earlier_start_does_not_vote_with_a_replica_that_was_down() {
    for outage in [Step::Snapshot, Step::Restart, Step::Writes] {
        for is_killed in [true, false] {
            let mut cluster = start_settled(3, 1);
            let store_1 = roll_back_behind_node_2(&mut cluster, outage, is_killed);
            let tags = [0, 2].map(|index| cluster.subscribe(index, MAILBOX, 100));
            cluster.run_for(5 * SECOND);
            assert!(!is_voting(&cluster, 0), "{outage:?} is_killed={is_killed}");
            assert!(!tags.iter().any(|tag| cluster.is_caught_up(*tag)));

            cluster.start_node(1, store_1);
            cluster.wait_until_healthy();
            assert_ne!(cluster.get_status(0).incarnation, Incarnation::INITIAL);
            assert_eq!(cluster.read_mailbox(0), build_ids(0..10));
        }
    }
}

/// Each start writes to the log, so the position alone would pass the one that node 1 remembers.
#[test]
fn repeated_starts_do_not_hide_a_rollback() {
    let mut cluster = start_settled(3, 1);
    let store_1 = roll_back_behind_node_2(&mut cluster, Step::Snapshot, true);
    (0..100).for_each(|_| restart_node(&mut cluster, 0));
    assert_eq!(cluster.get_status(0).awaited_witnesses, [NodeId(1)]);
    cluster.start_node(1, store_1);
    cluster.wait_until_healthy();
    assert_ne!(cluster.get_status(0).incarnation, Incarnation::INITIAL);
}

/// Either start could be the one after a rollback, so they must not both vote.
#[test]
fn start_from_a_snapshot_needs_the_witnesses_that_went_down_after_it() {
    let mut cluster = start_settled(3, 1);
    let stores = [0, 1, 2].map(|index| cluster.cut_power(index));
    for index in [0, 1] {
        cluster.start_node(index, stores[index as usize].clone());
    }
    cluster.run_for(10 * SECOND);
    assert!(!is_voting(&cluster, 0));
    assert_eq!(cluster.get_status(0).awaited_witnesses, [NodeId(2)]);

    cluster.commit_change(&MapChange::SetIncarnation {
        node_id: NodeId(2),
        incarnation: Incarnation::LOST,
    });
    cluster.run_for(SECOND);
    cluster.store_cells(0, MAILBOX, 0..1);
    assert_eq!(cluster.get_status(0).incarnation, Incarnation::INITIAL);
}

#[test]
fn nodes_restart_while_another_replica_stays_down() {
    let mut cluster = start_settled(3, 1);
    for down_index in 0..3 {
        let store = cluster.kill_node(down_index);
        cluster.run_for(PARTNER_TIMEOUT);
        let others = [1, 2].map(|distance| (down_index + distance) % 3);
        for index in others {
            restart_node(&mut cluster, index);
            cluster.store_cells(index, MAILBOX, 0..1);
        }
        let stores = others.map(|index| cluster.kill_node(index));
        std::iter::zip(others, stores).for_each(|(index, store)| cluster.start_node(index, store));
        cluster.run_for(SECOND);
        cluster.store_cells(others[0], MAILBOX, 1..2);
        cluster.start_node(down_index, store);
        cluster.run_for(2 * SECOND);
    }
    assert!((0..3).all(|index| cluster.get_status(index).incarnation == Incarnation::INITIAL));
}

#[test]
fn node_returns_after_two_crashes_whatever_the_third_node_has_missed() {
    let interruptions: [fn(&mut Cluster); 4] = [
        |_| {},
        |cluster| _ = cluster.paused.insert(2),
        |cluster| cluster.block_link(0, 2),
        |cluster| restart_node(cluster, 2),
    ];
    for interrupt_node_2 in interruptions {
        let mut cluster = start_settled(3, 1);
        let [store, _] = [0, 1].map(|index| cluster.kill_node(index));
        interrupt_node_2(&mut cluster);
        cluster.run_for(5 * SECOND);
        cluster.paused.clear();
        cluster.blocked.clear();
        cluster.run_for(5 * SECOND);
        cluster.start_node(0, store);
        cluster.store_cells(0, MAILBOX, 0..1);
    }
}

/// After its pause, node 2 finds heartbeats of the first process, and then has its dials refused.
#[test]
fn paused_node_does_not_confirm_a_rollback_that_it_has_missed() {
    let mut cluster = start_settled(3, 1);
    let snapshot = take_snapshot(&mut cluster, 0);
    cluster.paused.insert(2);
    cluster.run_for(2 * SECOND);
    restart_node(&mut cluster, 0);
    cluster.wait_until(|cluster| is_voting(cluster, 0));
    cluster.store_cells(0, MAILBOX, 0..10);
    [0, 1]
        .into_iter()
        .for_each(|index| drop(cluster.cut_power(index)));
    cluster.paused.clear();
    cluster.run_for(SECOND);
    cluster.start_node(0, snapshot);
    cluster.run_for(10 * SECOND);
    assert!(!is_voting(&cluster, 0));
}

#[test]
fn four_nodes_restart_together_without_any_one_of_them() {
    for down_index in 0..4 {
        let mut cluster = start_settled(4, 8);
        let stores = [0, 1, 2, 3].map(|index| (index, cluster.kill_node(index)));
        for (index, store) in stores.into_iter().filter(|(index, _)| *index != down_index) {
            cluster.start_node(index, store);
        }
        cluster.run_for(2 * SECOND);
        cluster.store_cells((down_index + 1) % 4, MAILBOX, 0..1);
    }
}

#[test]
fn nodes_that_stopped_one_by_one_restart_without_any_one_of_them() {
    for (node_count, replica_count) in [(4, 3), (5, 3), (5, 5), (7, 5), (9, 3)] {
        // A stopped node stays a partner for 4 s.
        let cases = (0..node_count).flat_map(|index| [(index, SECOND / 2), (index, 5 * SECOND)]);
        for (down_index, stop_interval) in cases {
            let mut cluster = Cluster::start(&build_config(node_count, replica_count, 8), |_| {});
            let mut stores = Vec::new();
            for index in 0..node_count {
                cluster.run_for(stop_interval);
                stores.push((index, cluster.shut_down_machine(index)));
            }
            stores.remove(down_index as usize);
            for (index, store) in stores {
                cluster.start_node(index, store);
            }
            cluster.run_for(SECOND);
            for index in (0..node_count).filter(|index| *index != down_index) {
                let status = cluster.get_status(index);
                assert_eq!(
                    status.voting_shard_count, status.shard_count,
                    "node_count={node_count} down_index={down_index} stop_interval={stop_interval:?} index={index}"
                );
            }
        }
    }
}

#[test]
fn start_is_confirmed_only_by_durable_records() {
    for slow_indexes in [&[0][..], &[1, 2]] {
        let mut cluster = start_settled(3, 1);
        let store = cluster.kill_node(0);
        cluster.run_for(SECOND);
        cluster.start_node(0, store);
        for is_sync_manual in [true, false] {
            for index in slow_indexes {
                (cluster.get_node(*index).get_store_mut()).set_manual_sync(is_sync_manual);
            }
            cluster.run_for(5 * SECOND);
            assert_eq!(is_voting(&cluster, 0), !is_sync_manual);
        }
    }
}

#[test]
fn crash_between_two_receipts_is_no_rollback() {
    let mut cluster = start_settled(3, 1);
    cluster.block_link(0, 2);
    let store = cluster.cut_power(0);
    cluster.start_node(0, store);
    (0..3).for_each(|_| restart_node(&mut cluster, 0));
    assert_eq!(cluster.get_status(0).awaited_witnesses, [NodeId(2)]);
    cluster.blocked.clear();
    cluster.wait_until_healthy();
    assert_eq!(cluster.get_status(0).incarnation, Incarnation::INITIAL);
}

#[test]
fn unconfirmed_start_finishes_no_join() {
    let mut cluster = start_settled(3, 1);
    cluster.drop_filter = |message| matches!(message, PeerMessage::Heartbeat(heartbeat) if heartbeat.generation.is_some_and(|generation| generation.map_version > MapVersion::INITIAL));
    cluster.add_node(3);
    let (shard, from, to) = (SHARD, NodeId(2), NodeId(3));
    cluster.commit_change(&MapChange::StartMove { shard, from, to });
    cluster.run_for(10 * SECOND);
    assert!(!cluster.map.get_shard(SHARD).is_stable());
    cluster.drop_filter = |_| false;
    cluster.wait_until_healthy();
}

fn add_drained_node(cluster: &mut Cluster, index: u32) {
    cluster.add_node(index);
    let (node_id, state) = (NodeId(index), NodeState::Draining);
    cluster.commit_change(&MapChange::SetNodeState { node_id, state });
}

#[test]
fn drained_node_is_a_third_witness() {
    for node_count in 4..=10 {
        for down_index in 0..3 {
            let mut cluster = start_settled(3, 1);
            (3..node_count).for_each(|index| add_drained_node(&mut cluster, index));
            cluster.run_for(10 * SECOND);
            let stores =
                Vec::from_iter((0..node_count).map(|index| cluster.shut_down_machine(index)));
            for (index, store) in (0..).zip(stores).filter(|(index, _)| *index != down_index) {
                cluster.start_node(index, store);
            }
            cluster.run_for(5 * SECOND);
            for index in (0..3).filter(|index| *index != down_index) {
                assert!(
                    is_voting(&cluster, index),
                    "node_count={node_count} down_index={down_index} index={index}"
                );
            }
        }
    }
}

#[test]
fn third_witness_admits_no_disk_of_an_earlier_start() {
    for is_third_witness_down in [false, true] {
        for is_snapshot_before_addition in [false, true] {
            let mut cluster = start_settled(3, 1);
            let mut snapshot = take_snapshot(&mut cluster, 1);
            add_drained_node(&mut cluster, 3);
            cluster.run_for(10 * SECOND);
            if !is_snapshot_before_addition {
                snapshot = take_snapshot(&mut cluster, 1);
            }
            let store_2 = cluster.kill_node(2);
            cluster.run_for(5 * SECOND);
            restart_node(&mut cluster, 1);
            cluster.store_cells(0, MAILBOX, 0..10);

            let [store_0, _, store_3] = [0, 1, 3].map(|index| cluster.cut_power(index));
            cluster.start_node(1, snapshot);
            cluster.start_node(2, store_2);
            cluster.start_node(3, store_3);
            if is_third_witness_down {
                cluster.isolate_node(3);
            }
            cluster.run_for(10 * SECOND);
            let tags = [1, 2].map(|index| cluster.subscribe(index, MAILBOX, 100));
            cluster.run_for(5 * SECOND);
            assert!(!is_voting(&cluster, 1));
            assert!(!tags.iter().any(|tag| cluster.is_caught_up(*tag)));

            cluster.blocked.clear();
            cluster.start_node(0, store_0);
            cluster.wait_until_healthy();
            assert_ne!(cluster.get_status(1).incarnation, Incarnation::INITIAL);
            assert_eq!(cluster.read_mailbox(1), build_ids(0..10));
        }
    }
}

/// The erased witness may have had the only entry of a later generation.
#[test]
fn start_beside_an_erased_witness_pulls_although_its_disk_names_no_partner() {
    for is_erased in [false, true] {
        let mut cluster = start_settled(3, 1);
        cluster.store_cells(0, MAILBOX, 0..1);
        cluster.is_control_up = false;
        cluster.drop_filter = |message| matches!(message, PeerMessage::SyncRequest(_));
        let store = cluster.shut_down_machine(0);
        if is_erased {
            cluster.cut_power(1);
            cluster.start_empty_node(1);
        }
        cluster.start_node(0, store);
        cluster.run_for(10 * SECOND);
        assert_eq!(is_voting(&cluster, 0), !is_erased);

        cluster.drop_filter = |_| false;
        cluster.is_control_up = true;
        cluster.wait_until(|cluster| is_voting(cluster, 0));
    }
}
