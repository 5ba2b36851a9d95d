//! Shard moves, and disks that lose data.

use sorrel_relay::GatewayEvent;
use sorrel_relay::map::{Incarnation, MapChange, MovePhase, NodeState};
use sorrel_relay::message::PeerMessage;
use sorrel_store_fakes::MemoryStore;
use sorrel_wire::frame::{Failure, NodeId};
use sorrel_wire::mailbox::Push;

use crate::cluster::*;

pub fn start_move(cluster: &mut Cluster, from: u32, to: u32) {
    cluster.commit_change(&MapChange::StartMove {
        shard: SHARD,
        from: NodeId(from),
        to: NodeId(to),
    });
}

/// Confirms cells 0 to 9 on nodes 0 and 1 only, and returns the disk of node 2.
fn store_without_node_2(cluster: &mut Cluster) -> MemoryStore {
    let store = cluster.kill_node(2);
    cluster.store_cells(0, MAILBOX, 0..10);
    cluster.run_for(2 * SECOND);
    store
}

#[track_caller]
fn assert_no_service(cluster: &mut Cluster, index: u32) {
    assert_eq!(
        cluster.append(index, build_mailbox_id(9), 0..0),
        Err(Failure::Unavailable)
    );
    let tag = cluster.subscribe(index, MAILBOX, 100);
    cluster.run_for(5 * SECOND);
    assert!(!cluster.is_caught_up(tag));
}

#[test]
fn move_rate_limits_only_moves_from_a_reachable_node() {
    let [rebalanced_count, repaired_count] = [false, true].map(|is_source_down| {
        let config = build_config(3, 3, 1);
        let mut cluster = Cluster::start(&config, |options| options.move_cells_per_s = 100);
        cluster.store_cells(0, MAILBOX, 0..1500);
        cluster.add_node(3);
        if is_source_down {
            cluster.kill_node(2);
        }
        cluster.run_for(5 * SECOND);
        start_move(&mut cluster, 2, 3);
        cluster.run_for(5 * SECOND);
        cluster.count_cells(3)
    });
    assert!((300..700).contains(&rebalanced_count), "{rebalanced_count}");
    assert_eq!(repaired_count, 1500);
}

#[test]
fn move_survives_a_partition_that_begins_a_few_round_trips_after_its_fence() {
    for step_count in [0, 25, 50, 75] {
        let mut cluster = Cluster::start_three();
        cluster.store_cells(0, MAILBOX, 0..10);
        cluster.add_node(3);
        cluster.run_for(5 * SECOND + STEP * step_count);
        start_move(&mut cluster, 2, 3);
        cluster.wait_until(|cluster| !cluster.map.get_shard(SHARD).joining.is_empty());
        cluster.run_for(20 * STEP);
        for (left, right) in [(0, 1), (0, 2), (3, 1), (3, 2)] {
            cluster.block_link(left, right);
        }
        cluster.run_for(10 * SECOND);
        assert!(is_confirmed(&cluster.append(0, MAILBOX, 10..11)));
        assert_eq!(cluster.read_mailbox(3), build_ids(0..11));
    }
}

#[test]
fn move_under_load_fails_no_write_and_empties_the_old_replica() {
    let config = build_config(3, 3, 1);
    let mut cluster = Cluster::start(&config, |options| options.repair_cells_per_s = 2000);
    cluster.store_cells(0, MAILBOX, 0..1500);
    cluster.add_node(3);
    let tag = cluster.subscribe(2, MAILBOX, 0);
    start_move(&mut cluster, 2, 3);
    for index in 1500..2000 {
        cluster.store_cells(index % 3, MAILBOX, index..index + 1);
    }
    assert!(cluster.map.get_shard(SHARD).is_stable());
    cluster.wait_until_healthy();
    assert_eq!(
        [0, 1, 2, 3].map(|index| cluster.count_cells(index)),
        [2000, 2000, 0, 2000]
    );
    assert_eq!(
        cluster.list_events(tag),
        [
            GatewayEvent::Push(tag, Push::default()),
            GatewayEvent::Failure(tag, Failure::Unavailable)
        ]
    );
    assert!(cluster.get_status(3).counters.transferred_cells <= 2000);
}

#[test]
fn coordinator_with_an_old_map_cannot_confirm_after_a_move() {
    let mut cluster = Cluster::start_three();
    cluster.add_node(3);
    cluster.wait_until_healthy();
    // Node 2 never learns of the move, so it coordinates and votes in the old epoch.
    cluster.isolate_node(2);
    start_move(&mut cluster, 2, 3);
    cluster.wait_until(|cluster| cluster.map.get_shard(SHARD).is_stable());
    cluster.run_for(SECOND / 10);
    cluster.drop_filter = |message| matches!(message, PeerMessage::Map(..));
    cluster.blocked.clear();
    assert_eq!(cluster.append(2, MAILBOX, 0..1), Err(Failure::Unavailable));
    assert_eq!(cluster.count_cells(1), 0);

    // With gossip, the same request restarts in the new epoch.
    let tag = cluster.start_append(2, MAILBOX, 0..1);
    cluster.run_for(SECOND / 10);
    cluster.drop_filter = |_| false;
    assert!(is_confirmed(&cluster.finish_write(tag)));
    cluster.kill_node(1);
    assert_eq!(cluster.read_mailbox(3), build_ids(0..1));
}

#[test]
fn join_copies_what_was_confirmed_after_the_bulk_copy() {
    let mut cluster = Cluster::start_three();
    cluster.add_node(3);
    cluster.is_control_up = false;
    start_move(&mut cluster, 2, 3);
    cluster.run_for(5 * SECOND);
    cluster.block_link(0, 1);
    cluster.block_link(0, 2);
    cluster.store_cells(1, MAILBOX, 0..1);
    cluster.kill_node(1);

    // The sources need each other as witnesses, but only the join may copy the cell.
    cluster.drop_filter =
        |message| matches!(message, PeerMessage::SyncRequest(request) if !request.is_quorum_read);
    cluster.blocked.clear();
    cluster.is_control_up = true;
    cluster.wait_until(|cluster| cluster.map.get_shard(SHARD).is_stable());
    cluster.kill_node(2);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.read_mailbox(0), build_ids(0..1));
}

#[test]
fn wiped_node_votes_only_after_copying_from_both_other_replicas() {
    let mut cluster = Cluster::start_three();
    let store_2 = store_without_node_2(&mut cluster);
    let store_0 = cluster.kill_node(0);
    cluster.kill_node(1);
    cluster.start_empty_node(1);
    cluster.start_node(2, store_2);
    cluster.run_for(20 * SECOND);
    assert_no_service(&mut cluster, 1);
    assert_no_service(&mut cluster, 2);

    cluster.start_node(0, store_0);
    cluster.wait_until(|cluster| cluster.get_status(1).voting_shard_count == 1);
    cluster.kill_node(0);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.read_mailbox(2), build_ids(0..10));
}

#[test]
fn rolled_back_node_rejoins_and_intact_node_counts_at_once() {
    let mut cluster = Cluster::start_three();
    let snapshot = cluster.kill_node(1);
    cluster.start_node(1, snapshot.clone());
    cluster.run_for(SECOND / 50);
    assert_eq!(cluster.get_status(1).voting_shard_count, 1);
    store_without_node_2(&mut cluster);
    assert_eq!(cluster.get_status(1).incarnation, Incarnation::INITIAL);

    // The evidence must survive a restart of the witness.
    let store_0 = cluster.kill_node(0);
    cluster.kill_node(1);
    cluster.start_node(0, store_0);
    cluster.start_node(1, snapshot);
    cluster.run_for(5 * SECOND);
    assert_ne!(cluster.get_status(1).incarnation, Incarnation::INITIAL);
    assert_no_service(&mut cluster, 0);
}

#[test]
fn directory_on_another_machine_waits_for_its_partner() {
    for is_outdated in [true, false] {
        let mut cluster = Cluster::start_three();
        let store_2 = cluster.kill_node(2);
        cluster.run_for(PARTNER_TIMEOUT);
        let mut copy = cluster.kill_node(1);
        cluster.start_node(1, copy.clone());
        cluster.store_cells(0, MAILBOX, 0..10);
        cluster.run_for(SECOND);
        let (store_0, store_1) = (cluster.kill_node(0), cluster.cut_power(1));
        if !is_outdated {
            copy = store_1;
        }

        // Node 2 has not seen the writes, so it contradicts neither copy.
        cluster.start_node(2, store_2);
        cluster.start_node(1, copy);
        cluster.run_for(5 * SECOND);
        assert_no_service(&mut cluster, 2);
        if is_outdated {
            let copy = cluster.kill_node(1);
            cluster.start_node(1, copy);
            cluster.run_for(5 * SECOND);
            assert_no_service(&mut cluster, 2);
        }
        cluster.start_node(0, store_0);
        cluster.wait_until_healthy();
        assert_eq!(
            cluster.get_status(1).incarnation != Incarnation::INITIAL,
            is_outdated
        );
        assert_eq!(cluster.read_mailbox(1), build_ids(0..10));
    }
}

#[test]
fn disk_of_an_earlier_incarnation_rejoins() {
    let mut cluster = Cluster::start_three();
    cluster.kill_node(1);
    cluster.start_empty_node(1);
    cluster.wait_until_healthy();
    let old_store = cluster.kill_node(1);
    cluster.start_empty_node(1);
    cluster.wait_until_healthy();
    cluster.store_cells(0, MAILBOX, 0..10);

    cluster.kill_node(1);
    cluster.is_control_up = false;
    cluster.start_node(1, old_store);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_status(1).voting_shard_count, 0);
    cluster.is_control_up = true;
    cluster.wait_until_healthy();
    assert_eq!(cluster.count_cells(1), 10);
}

#[test]
fn shard_recovers_the_survivors_after_losing_most_or_all_disks() {
    for (replica_count, wiped_count) in [(3, 2), (3, 3), (5, 2), (5, 4)] {
        let mut cluster =
            Cluster::start(&build_config(replica_count, replica_count as _, 1), |_| {});
        cluster.store_cells(0, MAILBOX, 0..10);
        cluster.run_for(SECOND);
        (0..wiped_count).for_each(|index| drop(cluster.kill_node(index)));
        (0..wiped_count).for_each(|index| cluster.start_empty_node(index));
        cluster.wait_until_healthy();
        cluster.store_cells(0, MAILBOX, 10..11);
        let first_index = if wiped_count < replica_count { 0 } else { 10 };
        assert_eq!(cluster.read_mailbox(0), build_ids(first_index..11));
    }
}

#[test]
fn subscriptions_report_each_loss_of_a_majority_and_no_loss_of_a_minority() {
    let mut cluster = Cluster::start_three();
    for (wiped_count, expected_number) in [(1, None), (2, Some(1)), (1, Some(1)), (2, Some(2))] {
        cluster.run_for(SECOND);
        (0..wiped_count).for_each(|index| drop(cluster.kill_node(index)));
        (0..wiped_count).for_each(|index| cluster.start_empty_node(index));
        cluster.wait_until_healthy();
        let tag = cluster.subscribe(2, MAILBOX, 1);
        cluster.wait_until(|cluster| cluster.is_caught_up(tag));

        let notice = cluster
            .list_events(tag)
            .iter()
            .find_map(|event| match event {
                GatewayEvent::Push(_, push) => push.loss_notice,
                _ => None,
            });
        let numbers =
            notice.map(|notice| [notice.generation.loss_number, notice.shard_loss_number]);
        assert_eq!(numbers, expected_number.map(|number| [number; 2]));
    }
}

#[test]
fn dead_node_is_replaced_and_deletes_its_copy_when_it_returns() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..100);
    let store = cluster.kill_node(2);
    cluster.add_node(3);
    start_move(&mut cluster, 2, 3);
    cluster.wait_until_healthy();
    assert_eq!(cluster.count_cells(3), 100);

    cluster.commit_change(&MapChange::SetNodeState {
        node_id: NodeId(2),
        state: NodeState::Removed,
    });
    cluster.start_node(2, store);
    cluster.wait_until_healthy();
    assert_eq!(cluster.count_cells(2), 0);
}

#[test]
fn shard_whose_majority_is_gone_for_good_recovers_once_declared_lost() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..10);
    for (lost, replacement) in [(1, 3), (2, 4)] {
        cluster.kill_node(lost);
        cluster.add_node(replacement);
        cluster.commit_change(&MapChange::SetIncarnation {
            node_id: NodeId(lost),
            incarnation: Incarnation::LOST,
        });
        start_move(&mut cluster, lost, replacement);
    }
    cluster.wait_until_healthy();
    assert_eq!(cluster.read_mailbox(4), build_ids(0..10));
}

#[test]
fn move_to_a_node_without_room_is_cancelled() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..3000);
    cluster.options.capacity_cells = Some(1000);
    cluster.add_node(3);
    start_move(&mut cluster, 2, 3);
    cluster.wait_until_healthy();
    assert_eq!([2, 3].map(|index| cluster.count_cells(index)), [3000, 0]);
    assert!(cluster.get_status(3).counters.transferred_cells < 1000);
}

#[test]
fn data_path_works_while_a_move_waits_for_the_control_plane() {
    let mut cluster = Cluster::start_three();
    cluster.add_node(3);
    start_move(&mut cluster, 2, 3);
    cluster.wait_until(|cluster| {
        cluster
            .map
            .get_shard(SHARD)
            .find_move(MovePhase::Joining)
            .is_some()
    });
    cluster.is_control_up = false;
    cluster.run_for(5 * SECOND);
    cluster.store_cells(3, MAILBOX, 0..10);
    assert_eq!(cluster.read_mailbox(0), build_ids(0..10));
    assert_eq!(cluster.get_status(3).voting_shard_count, 0);
}

#[test]
fn map_change_reaches_every_node_by_gossip() {
    let mut cluster = Cluster::start(&build_config(200, 3, 16), |_| {});
    cluster.run_for(SECOND);
    cluster.add_node(200);
    cluster.run_for(SECOND);
    assert!(
        (0..=200).all(|index| cluster.get_status(index).map_version == cluster.map.get_version())
    );
}

#[test]
fn new_node_votes_after_its_join_although_another_replica_is_dead() {
    let mut cluster = Cluster::start(&build_config(5, 5, 1), |_| {});
    cluster.store_cells(0, MAILBOX, 0..10);
    cluster.kill_node(3);
    cluster.kill_node(4);
    cluster.add_node(5);
    start_move(&mut cluster, 4, 5);
    cluster.wait_until(|cluster| cluster.get_status(5).voting_shard_count == 1);
    cluster.kill_node(0);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.read_mailbox(5), build_ids(0..10));
}

#[test]
fn join_waits_until_the_fence_and_the_copy_are_durable() {
    for slow_indexes in [&[0, 1][..], &[3]] {
        let mut cluster = Cluster::start_three();
        cluster.add_node(3);
        start_move(&mut cluster, 2, 3);
        cluster.wait_until(|cluster| !cluster.map.get_shard(SHARD).joining.is_empty());
        for is_sync_manual in [true, false] {
            for index in slow_indexes {
                let store = cluster.get_node(*index).get_store_mut();
                store.set_manual_sync(is_sync_manual);
            }
            cluster.run_for(5 * SECOND);
            assert_eq!(cluster.map.get_shard(SHARD).is_stable(), !is_sync_manual);
        }
    }
}

#[test]
fn votes_of_an_earlier_epoch_are_not_counted() {
    let mut cluster = Cluster::start_three();
    cluster.add_node(3);
    cluster.wait_until_healthy();
    cluster.kill_node(2);
    for index in [0, 1] {
        cluster
            .get_node(index)
            .get_store_mut()
            .set_manual_sync(true);
    }
    let tag = cluster.start_append(3, MAILBOX, 0..1);
    cluster.run_for(SECOND / 10);

    cluster.drop_filter = |message| matches!(message, PeerMessage::Write { .. });
    cluster.commit_change(&MapChange::SetIncarnation {
        node_id: NodeId(2),
        incarnation: Incarnation::LOST,
    });
    cluster.run_for(SECOND / 10);
    for index in [0, 1] {
        cluster.get_node(index).get_store_mut().complete_sync();
    }
    assert_eq!(cluster.finish_write(tag), Err(Failure::Unavailable));
}

/// Nodes 1 and 2 cannot tell whether their answers have reached node 3, which would then vote with node 0.
#[test]
fn partition_at_the_fence_of_a_move_stops_the_shard_until_it_heals() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..10);
    cluster.add_node(3);
    start_move(&mut cluster, 2, 3);
    cluster.wait_until(|cluster| {
        !cluster.map.get_shard(SHARD).joining.is_empty()
            && (0..4)
                .all(|index| cluster.get_status(index).map_version == cluster.map.get_version())
    });
    for (left, right) in [(0, 1), (0, 2), (3, 1), (3, 2)] {
        cluster.block_link(left, right);
    }
    cluster.run_for(10 * SECOND);
    assert!((0..4).all(|index| cluster.append(index, MAILBOX, 10..11).is_err()));

    cluster.blocked.clear();
    cluster.wait_until_healthy();
    cluster.store_cells(0, MAILBOX, 10..11);
    assert_eq!(cluster.read_mailbox(3), build_ids(0..11));
}
