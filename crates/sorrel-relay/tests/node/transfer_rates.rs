//! The speed of rebuilds and moves.

use std::time::Duration;

use sorrel_relay::{Input, RateOverrides};

use crate::cluster::*;

const CELL_COUNT: u64 = 100_000;

/// Returns a cluster whose node 2 has just started with an empty disk.
fn start_rebuild(link_delay: Duration) -> Cluster {
    let mut cluster = Cluster::start(&build_config(3, 3, 1), |options| {
        options.mailbox_quota_cells = CELL_COUNT
    });
    cluster.store_cells(0, MAILBOX, 0..CELL_COUNT as u32);
    cluster.kill_node(2);
    cluster.link_delay = link_delay;
    cluster.start_empty_node(2);
    cluster
}

fn wait_for_cells(cluster: &mut Cluster, cell_count: u64) -> Duration {
    let start = cluster.now;
    cluster.wait_until(|cluster| cluster.get_status(2).counters.transferred_cells >= cell_count);
    cluster.now - start
}

#[test]
fn import_keeps_several_pages_in_flight_on_a_long_link() {
    let mut cluster = start_rebuild(Duration::from_millis(75));
    wait_for_cells(&mut cluster, CELL_COUNT / 2);

    // 51 MB, of which one page per round trip would take 15 s.
    let duration = wait_for_cells(&mut cluster, CELL_COUNT);

    assert!(duration < 3 * SECOND / 2, "{duration:?}");
    cluster.wait_until_healthy();
    assert_eq!(cluster.get_status(2).counters.transferred_cells, CELL_COUNT);
}

#[test]
fn running_import_follows_a_change_of_its_rate() {
    let mut cluster = start_rebuild(Duration::ZERO);
    let overrides = RateOverrides {
        repair_cells_per_s: Some(1000),
        move_cells_per_s: None,
    };
    cluster.send_input(2, Input::Rates(overrides));
    wait_for_cells(&mut cluster, 1000);
    let duration = wait_for_cells(&mut cluster, 6000);
    assert!((4 * SECOND..7 * SECOND).contains(&duration), "{duration:?}");

    cluster.send_input(2, Input::Rates(RateOverrides::default()));

    assert!(wait_for_cells(&mut cluster, CELL_COUNT) < 2 * SECOND);
}
