//! The timeout of shard moves that make no progress.

use sorrel_relay::map::{MovePhase, ShardEntry};
use sorrel_relay::message::PeerMessage;
use sorrel_simulator::device::SECOND;
use sorrel_simulator::relay::{Cluster, ClusterOptions};
use sorrel_store::ShardId;

use crate::{A, B, C, MAILBOX, TestResult, start_cluster};

fn get_entry(cluster: &Cluster) -> &ShardEntry {
    cluster.get_map().get_shard(ShardId(0))
}

#[test]
fn cancels_a_move_whose_voters_a_partition_separates() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.store_cells(A, MAILBOX, 10)?;
    let target_id = cluster.add_node();
    cluster.drain_node(C);
    cluster.wait_until("the target joins", |cluster| {
        get_entry(cluster).find_move(MovePhase::Joining).is_some()
    })?;
    for (left, right) in [(A, B), (A, target_id), (C, B), (C, target_id)] {
        cluster.block_link(left, right);
    }

    cluster.wait_until("C votes again", |cluster| {
        get_entry(cluster).list_voters().any(|id| id == C)
    })?;
    cluster.run_for(5 * SECOND)?;

    cluster.store_cells(A, MAILBOX, 1)?;
    cluster.heal_network();
    cluster.verify_recovery()
}

#[test]
fn selects_another_target_if_one_gets_no_answer_to_its_pulls() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.store_cells(A, MAILBOX, 10)?;
    cluster.set_message_filter(Some(|_, to, message| {
        to.0 != 3 || !matches!(message, PeerMessage::SyncResponse(_))
    }));
    let faulty_id = cluster.add_node();
    cluster.drain_node(C);
    cluster.wait_until("the move starts", |cluster| {
        get_entry(cluster).is_holder(faulty_id)
    })?;
    let target_id = cluster.add_node();

    cluster.wait_until("the other target votes", |cluster| {
        get_entry(cluster).list_voters().any(|id| id == target_id)
    })
}

#[test]
fn keeps_a_copy_that_waits_for_its_rate_limit() -> TestResult {
    let mut cluster = Cluster::start(ClusterOptions {
        repair_cells_per_s: 1,
        ..ClusterOptions::default()
    })?;
    (0..3).try_for_each(|_| cluster.store_cells(A, MAILBOX, 50).map(drop))?;
    let target_id = cluster.add_node();
    cluster.drain_node(C);
    cluster.wait_until("the move starts", |cluster| {
        get_entry(cluster).is_holder(target_id)
    })?;
    let started_at = cluster.get_now();

    cluster.wait_until("the copy ends", |cluster| {
        get_entry(cluster).find_move(MovePhase::Copying).is_none()
    })?;

    assert!(get_entry(&cluster).replicas.contains(&target_id));
    assert!(cluster.get_now() > started_at + 60 * SECOND);
    Ok(())
}
