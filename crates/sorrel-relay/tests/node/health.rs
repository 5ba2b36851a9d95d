//! What a node reports as its health.

use crate::cluster::*;

/// Runs the cluster until node `index` is healthy, which it must not be without `cell_count` cells.
fn wait_for_health(cluster: &mut Cluster, index: u32, cell_count: u64) {
    cluster.wait_until(|cluster| cluster.get_status(index).is_healthy());
    assert_eq!(cluster.count_cells(index), cell_count);
}

#[test]
fn added_node_with_an_empty_disk_is_unhealthy_until_it_has_its_shards() {
    let mut cluster = Cluster::start(&build_config(3, 3, 1), |_| {});
    cluster.store_cells(0, MAILBOX, 0..10);
    cluster.add_node(3);
    wait_for_health(&mut cluster, 3, 0);
    crate::membership::start_move(&mut cluster, 2, 3);
    cluster.wait_until_healthy();

    cluster.kill_node(3);
    cluster.start_empty_node(3);

    wait_for_health(&mut cluster, 3, 10);
}

#[test]
fn node_that_is_rolled_back_to_a_map_without_its_shards_is_unhealthy() {
    let mut cluster = Cluster::start(&build_config(3, 3, 1), |_| {});
    cluster.store_cells(0, MAILBOX, 0..10);
    cluster.add_node(3);
    cluster.run_for(5 * SECOND);
    let snapshot = cluster.kill_node(3);
    cluster.start_node(3, snapshot.clone());
    crate::membership::start_move(&mut cluster, 2, 3);
    cluster.wait_until_healthy();

    cluster.kill_node(3);
    cluster.start_node(3, snapshot);

    wait_for_health(&mut cluster, 3, 10);
}

#[test]
fn node_is_unhealthy_while_it_hears_no_majority() {
    let mut cluster = Cluster::start_three();
    cluster.isolate_node(2);
    cluster.run_for(5 * SECOND);

    let states = [0, 1, 2].map(|index| cluster.get_status(index).is_healthy());

    assert_eq!(states, [true, true, false]);
}
