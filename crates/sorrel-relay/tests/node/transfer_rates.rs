//! The speed of rebuilds and moves.

use std::time::Duration;

use sorrel_relay::map::MapChange;
use sorrel_relay::message::{PeerMessage, SyncQuery};
use sorrel_relay::{Input, RateOverrides};
use sorrel_store::ShardId;
use sorrel_wire::codec;
use sorrel_wire::frame::NodeId;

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

#[test]
fn concurrent_imports_use_all_sources_equally() {
    let mut cluster = Cluster::start(&build_config(3, 3, 16), |_| {});
    cluster.store_in_mailboxes(0, 0..200);
    cluster.kill_node(2);
    cluster.drop_filter = |message| matches!(message, PeerMessage::SyncResponse(_));
    cluster.recorded = Some(Vec::new());

    cluster.start_empty_node(2);
    cluster.run_for(2 * SECOND);

    let mut request_counts = [0; 2];
    for (_, target, bytes) in cluster.recorded.take().unwrap() {
        if let Ok(PeerMessage::SyncRequest(request)) = codec::decode(&bytes)
            && matches!(request.query, SyncQuery::Page(_))
        {
            request_counts[target as usize] += 1;
        }
    }
    assert_eq!(request_counts, [4, 4]);
}

/// Each new map costs every node time in proportion to the shards.
#[test]
fn moves_in_a_map_of_many_shards_end_in_few_batches() {
    let mut cluster = Cluster::start(&build_config(3, 3, 2048), |_| {});
    cluster.add_node(3);
    cluster.run_for(SECOND);
    let (shards, from, to) = ((0..64).map(ShardId), NodeId(0), NodeId(3));
    for shard in shards.clone() {
        (cluster
            .map
            .apply_change(&MapChange::StartMove { shard, from, to }))
        .unwrap();
    }
    cluster.send_input(0, Input::Map(cluster.map.clone().into()));

    let mut batch_count = 0;
    while !(shards.clone()).all(|shard| cluster.map.get_shard(shard).is_stable()) {
        let version = cluster.map.get_version();
        cluster.wait_until(|cluster| cluster.map.get_version() > version);
        batch_count += 1;
    }

    assert!(batch_count <= 4, "batch_count={batch_count}");
}
