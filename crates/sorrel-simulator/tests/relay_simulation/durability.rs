//! Confirmed cells survive moves, lost disks and power losses. No client replays them.

use sorrel_relay::map::{Epoch, MapChange};
use sorrel_relay::message::PeerMessage;
use sorrel_simulator::device::SECOND;
use sorrel_simulator::relay::{
    Address, Cluster, ClusterOptions, DiskSnapshot, MessageFilter, ReadMode, Violation,
    WriteOutcome,
};
use sorrel_store::ShardId;
use sorrel_wire::frame::{Failure, NodeId};

use crate::{A, B, C, MAILBOX, TestResult, start_cluster};

const SHARD: ShardId = ShardId(0);

/// Keeps `C` on its old map, and its writes away from `A`. No repair copies them after the move.
fn hide_map(from: NodeId, to: NodeId, message: &mut PeerMessage) -> bool {
    match message {
        PeerMessage::Map(..) => to != C,
        PeerMessage::Write { .. } => (from, to) != (C, A),
        PeerMessage::SyncRequest(request) => request.is_quorum_read || request.epoch == Epoch(1),
        _ => true,
    }
}

/// Moves the shard from `C` to a new node. `C`, which has the old map, then coordinates a write on
/// `B` and itself. `C` deletes the shard and `B` is destroyed.
fn write_in_old_epoch(filter: MessageFilter) -> Result<WriteOutcome, Violation> {
    let mut cluster = start_cluster()?;
    cluster.store_cells(A, MAILBOX, 10)?;
    let to = cluster.add_node();
    cluster.wait_until_healthy()?;
    cluster.set_message_filter(Some(filter));
    cluster.block_direction(Address::MapService, Address::Node(C));
    cluster.submit_change(MapChange::StartMove {
        shard: SHARD,
        from: C,
        to,
    });
    cluster.wait_until("the move ends", |cluster| {
        let entry = cluster.get_map().get_shard(SHARD);
        entry.is_stable() && !entry.is_holder(C)
    })?;

    let cells = cluster.create_cells(MAILBOX, 1);
    let outcome = cluster.update_mailbox(C, MAILBOX, &cells, &[])?;
    cluster.destroy_node(B);
    cluster.set_message_filter(None);
    cluster.stop_faults();
    cluster.wait_until("C deletes the shard", |cluster| {
        cluster.get_status(C).cell_count == 0
    })?;
    cluster.declare_node_lost(B);
    cluster.verify_recovery()?;
    Ok(outcome)
}

#[test]
fn fence_rejects_a_coordinator_with_an_old_map() -> TestResult {
    assert_eq!(write_in_old_epoch(hide_map)?, Err(Failure::Unavailable));
    Ok(())
}

#[test]
fn coordinator_with_an_old_map_loses_a_cell_without_the_fence() {
    let result = write_in_old_epoch(|from, to, message| {
        match message {
            PeerMessage::Write { epoch, .. } => *epoch = Epoch(2),
            // The tags are in the order of the other epoch's replicas.
            PeerMessage::Vote {
                epoch, partners, ..
            } => {
                (*epoch, partners.process_tags) = (Epoch(1), Default::default());
            }
            _ => {}
        }
        hide_map(from, to, message)
    });
    assert!(matches!(result, Err(Violation::LostCell(_))), "{result:?}");
}

#[test]
fn wiped_replica_does_not_rejoin_from_one_lagging_peer() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.kill_node(C);
    let expected = cluster.store_cells(A, MAILBOX, 5)?;
    cluster.wipe_disk(B);
    cluster.isolate_node(A);
    cluster.start_node(B);
    cluster.start_node(C);
    cluster.run_for(30 * SECOND)?;

    let tag = cluster.open_subscription(C, MAILBOX, ReadMode::Observe);
    cluster.run_for(5 * SECOND)?;
    assert!(!cluster.get_subscription(tag).is_caught_up);
    assert_eq!(cluster.get_status(B).voting_shard_count, 0);

    cluster.stop_faults();
    cluster.wait_until("B votes", |cluster| {
        cluster.get_status(B).voting_shard_count == 1
    })?;
    cluster.destroy_node(A);
    assert_eq!(cluster.read_mailbox(C, MAILBOX)?, expected);
    Ok(())
}

#[test]
fn rolled_back_replica_does_not_vote_with_a_lagging_peer() -> TestResult {
    let mut cluster = start_cluster()?;
    let snapshot = cluster.take_snapshot(B);
    let mut expected = cluster.store_cells(A, MAILBOX, 5)?;
    cluster.run_for(3 * SECOND)?;
    cluster.kill_node(C);
    expected.extend(cluster.store_cells(A, MAILBOX, 5)?);
    cluster.roll_back_disk(B, &snapshot);
    cluster.isolate_node(A);
    cluster.start_node(B);
    cluster.start_node(C);
    cluster.run_for(30 * SECOND)?;
    assert_eq!(cluster.get_status(B).voting_shard_count, 0);

    cluster.stop_faults();
    assert_eq!(cluster.read_mailbox(B, MAILBOX)?, expected);
    Ok(())
}

/// The later snapshot has a higher log position than `B` reaches again from the earlier one.
#[test]
fn detects_a_rollback_to_a_later_snapshot_after_one_to_an_earlier_snapshot() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.set_audit_probability(0.0);
    let replace_disk = |cluster: &mut Cluster, snapshot: Option<&DiskSnapshot>| {
        match snapshot {
            Some(snapshot) => cluster.roll_back_disk(B, snapshot),
            None => cluster.wipe_disk(B),
        }
        cluster.start_node(B);
        cluster.run_for(10 * SECOND)
    };
    replace_disk(&mut cluster, None)?;
    let earlier_snapshot = cluster.take_snapshot(B);
    let mut expected = Vec::new();
    for _ in 0..500 {
        expected.extend(cluster.store_cells(A, MAILBOX, 1)?);
    }
    let later_snapshot = cluster.take_snapshot(B);
    replace_disk(&mut cluster, None)?;
    replace_disk(&mut cluster, Some(&earlier_snapshot))?;
    cluster.wait_until_healthy()?;

    // Only `A` and `B` get the next cell, and no node can fetch it from `A`.
    cluster.set_message_filter(Some(|_, to, message| match message {
        PeerMessage::Write { .. } => to != C,
        PeerMessage::SyncRequest(request) => to == C || to == B && request.is_quorum_read,
        _ => true,
    }));
    expected.extend(cluster.store_cells(A, MAILBOX, 1)?);
    cluster.run_for(3 * SECOND)?;
    replace_disk(&mut cluster, Some(&later_snapshot))?;
    cluster.open_subscription(B, MAILBOX, ReadMode::Observe);
    cluster.run_for(5 * SECOND)?;
    assert_eq!(cluster.get_status(B).voting_shard_count, 0);

    cluster.set_message_filter(None);
    assert_eq!(cluster.read_mailbox(B, MAILBOX)?, expected);
    Ok(())
}

#[test]
fn anti_entropy_repairs_a_rollback_that_no_peer_can_detect() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.kill_node(C);
    let snapshot = cluster.take_snapshot(B);
    cluster.isolate_node(C);
    cluster.store_cells(A, MAILBOX, 5)?;
    cluster.roll_back_disk(B, &snapshot);
    cluster.stop_faults();
    cluster.verify_recovery()
}

#[test]
fn shard_recovers_from_the_last_surviving_disk() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.store_cells(A, MAILBOX, 100)?;
    cluster.wait_until_converged()?;
    cluster.run_for(3 * SECOND)?;
    cluster.wipe_disk(A);
    cluster.wipe_disk(B);
    cluster.stop_faults();
    cluster.verify_recovery()
}

#[test]
fn writes_and_reads_continue_without_the_map_service() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.set_map_service_available(false);
    let mut expected = Vec::new();
    for (stopped_id, coordinator_id) in [(A, B), (B, C), (C, A)] {
        cluster.cut_power(stopped_id);
        expected.extend(cluster.store_cells(coordinator_id, MAILBOX, 5)?);
        assert_eq!(cluster.read_mailbox(coordinator_id, MAILBOX)?, expected);
        cluster.start_node(stopped_id);
        cluster.wait_until_healthy()?;
    }
    Ok(())
}

#[test]
fn survives_power_loss_on_one_replica_on_all_and_during_a_partitioned_move() -> TestResult {
    for seed in 0..8 {
        let mut cluster = Cluster::start(ClusterOptions {
            seed,
            repair_cells_per_s: 500,
            ..ClusterOptions::default()
        })?;
        let to = cluster.add_node();
        cluster.start_traffic();
        for node_ids in [&[B][..], &[A, B, C, to]] {
            cluster.run_for(5 * SECOND)?;
            node_ids.iter().for_each(|id| cluster.cut_power(*id));
            cluster.run_for(SECOND)?;
            cluster.stop_faults();
        }
        cluster.wait_until_healthy()?;

        let (shard, from) = (SHARD, C);
        cluster.submit_change(MapChange::StartMove { shard, from, to });
        // Even seeds cut the power during the bulk copy, and odd ones after the fence.
        cluster.wait_until("the move reaches its phase", |cluster| match seed % 2 {
            0 => cluster.get_status(to).cell_count > 0,
            _ => cluster.get_map().get_shard(SHARD).joining == [to],
        })?;
        cluster.isolate_node([A, B, C, to][seed as usize / 2]);
        cluster.run_for(SECOND / 20)?;
        assert!(!cluster.get_map().get_shard(SHARD).is_stable());
        for node_id in [A, B, C, to] {
            cluster.cut_power(node_id);
        }
        cluster.stop_traffic();

        cluster.stop_faults();
        cluster.verify_recovery()?;
        assert!(cluster.get_statistics().confirmed_cells > 200);
    }
    Ok(())
}

#[test]
fn replica_with_a_corrupt_cell_does_not_complete_a_majority_read() -> TestResult {
    for seed in 0..4 {
        let mut cluster = Cluster::start(ClusterOptions {
            seed,
            ..ClusterOptions::default()
        })?;
        cluster.kill_node(C);
        let expected = cluster.store_cells(A, MAILBOX, 200)?;
        cluster.shut_down_node(A);
        cluster.flip_bit(A, ".run");
        cluster.isolate_node(B);
        cluster.start_node(A);
        cluster.start_node(C);
        for node_id in [A, C].repeat(10) {
            let tag = cluster.open_subscription(node_id, MAILBOX, ReadMode::Observe);
            cluster.run_for(SECOND)?;
            assert!(!cluster.get_subscription(tag).is_caught_up);
        }

        cluster.stop_faults();
        assert_eq!(cluster.read_mailbox(A, MAILBOX)?, expected);
    }
    Ok(())
}
