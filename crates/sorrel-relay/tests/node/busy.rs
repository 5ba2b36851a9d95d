//! Replicas whose disk is behind.

use std::time::Duration;

use sorrel_wire::frame::Failure;

use crate::cluster::*;

fn set_busy(cluster: &mut Cluster, index: u32, is_busy: bool) {
    cluster.get_node(index).get_store_mut().set_busy(is_busy);
}

#[test]
fn busy_replica_pushes_each_cell_once_and_takes_its_ack() {
    let mut cluster = Cluster::start_three();
    let tag = cluster.subscribe(2, MAILBOX, 100);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    set_busy(&mut cluster, 2, true);
    for _ in 0..2 {
        assert!(is_confirmed(&cluster.append(0, MAILBOX, 0..3)));
    }
    cluster.run_for(SECOND / 100);
    assert_eq!(cluster.list_pushed_ids(tag).len(), 3);
    assert_eq!(cluster.count_cells(2), 0);

    cluster.send_ack(2, tag, build_ids(0..2), 0);
    cluster.run_for(SECOND / 100);
    assert!(is_confirmed(&cluster.append(0, MAILBOX, 0..3)));
    set_busy(&mut cluster, 2, false);
    cluster.wait_until(|cluster| (0..3).all(|index| cluster.count_cells(index) == 1));
    assert_eq!(cluster.list_pushed_ids(tag).len(), 3);
}

#[test]
fn overload_is_answered_before_a_gateway_hedges() {
    for is_replica_down in [false, true] {
        let mut cluster = Cluster::start_three();
        set_busy(&mut cluster, 1, true);
        match is_replica_down {
            true => drop(cluster.kill_node(2)),
            false => set_busy(&mut cluster, 2, true),
        }
        cluster.run_for(3 * SECOND);
        let start = cluster.now;
        let result = cluster.append(0, MAILBOX, 0..1);
        assert!(
            matches!(result, Err(Failure::Overloaded { .. })),
            "{result:?}"
        );
        assert!(cluster.now - start < Duration::from_millis(250));
    }
}

#[test]
fn repair_fetches_nothing_while_the_store_is_busy() {
    let mut cluster = Cluster::start_three();
    set_busy(&mut cluster, 2, true);
    assert!(is_confirmed(&cluster.append(0, MAILBOX, 0..64)));
    cluster.run_for(SECOND / 100);
    let sent_bytes = cluster.sent_bytes;
    cluster.run_for(10 * SECOND);
    assert!(cluster.sent_bytes - sent_bytes < 64 * 1024);
    set_busy(&mut cluster, 2, false);
    cluster.wait_until(|cluster| cluster.count_cells(2) == 64);
}
