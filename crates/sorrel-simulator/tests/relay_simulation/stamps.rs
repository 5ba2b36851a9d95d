//! A gateway that has kept running exposes the rollbacks that no running node remembers.

use sorrel_simulator::device::SECOND;
use sorrel_simulator::relay::{Address, ReadMode, Route, Violation};
use sorrel_store::ShardId;

use crate::{A, B, C, MAILBOX, TestResult, start_cluster};

const GATEWAY: Route = Route::Gateway(0);

/// Exceeds the interval at which an idle gateway pings.
const STAMP_DELAY_S: u32 = 11;

/// `A` and `B` confirm cells. Then `A` dies, `C` starts, and `B` returns to a snapshot with memory.
fn restore_memory_snapshot(is_gateway_restarted: bool, has_write: bool) -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.kill_node(C);
    cluster.run_for(6 * SECOND)?;
    let snapshot = cluster.take_memory_snapshot(B).unwrap();
    cluster.run_for(3 * SECOND)?;
    if has_write {
        cluster.store_cells(A, MAILBOX, 20)?;
    }
    cluster.run_for(STAMP_DELAY_S * SECOND)?;
    cluster.kill_node(A);
    if is_gateway_restarted {
        cluster.kill_gateway(GATEWAY);
        cluster.start_gateway(GATEWAY);
    }
    // So only `C` can pass the stamp on.
    cluster.block_direction(Address::Gateway(GATEWAY), Address::Node(B));
    cluster.start_node(C);
    cluster.restore_memory_snapshot(B, snapshot);
    for _ in 0..150 {
        cluster.open_subscription(GATEWAY, MAILBOX, ReadMode::Observe);
        cluster.run_for(SECOND / 10)?;
    }
    cluster.stop_faults();
    cluster.verify_recovery()
}

#[test]
fn return_to_a_snapshot_with_memory_hides_no_write() -> TestResult {
    restore_memory_snapshot(false, true)
}

#[test]
#[should_panic(expected = "known issue 33.3: PrematureCaughtUp")]
fn return_to_a_snapshot_with_memory_hides_no_write_from_restarted_gateways() {
    restore_memory_snapshot(true, false).unwrap();
    restore_memory_snapshot(true, true).expect("known issue 33.3");
}

/// Restarts all nodes, from snapshots if `is_restored`, and returns whether the map records a loss. The
/// gateway reaches only `A`.
fn restart_all_nodes(is_restored: bool) -> Result<bool, Violation> {
    let mut cluster = start_cluster()?;
    let snapshots = [A, B, C].map(|node_id| (node_id, cluster.take_snapshot(node_id)));
    cluster.store_cells(A, MAILBOX, 1)?;
    // The oracle then expects no cell.
    cluster.drain_mailbox(A, MAILBOX)?;
    cluster.run_for(STAMP_DELAY_S * SECOND)?;
    for (node_id, snapshot) in &snapshots {
        cluster.cut_power(*node_id);
        if is_restored {
            cluster.roll_back_disk(*node_id, snapshot);
        }
    }
    for node_id in [B, C] {
        cluster.block_direction(Address::Gateway(GATEWAY), Address::Node(node_id));
    }
    for node_id in [A, B, C] {
        cluster.start_node(node_id);
    }
    cluster.run_for(40 * SECOND)?;
    cluster.stop_faults();
    cluster.wait_until_healthy()?;
    Ok(cluster.get_map().get_shard(ShardId(0)).get_loss_number() > 0)
}

#[test]
fn rollback_of_all_nodes_records_a_loss_and_their_power_loss_does_not() {
    assert_eq!(restart_all_nodes(false), Ok(false));
    assert_eq!(restart_all_nodes(true), Ok(true));
}
