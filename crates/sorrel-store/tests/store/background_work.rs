//! The amount and the timing of a busy store's background writes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use sorrel_store::executor::TaskQueue;
use sorrel_store::{FileKind, IoEvent, Store, StoreConfig, StoreOptions};
use sorrel_store_fakes::SimulatedFileSystem;

use crate::common::{create_config, create_mailbox_id};
use crate::node::Node;

/// Appends `cell_count` cells that no earlier second had, each to its own mailbox.
fn append_for_one_second(node: &mut Node, cell_count: u32) {
    let cell_index = node.now.as_secs() as u32;
    for mailbox_index in 0..cell_count {
        (node.append_cells(mailbox_index, cell_index..cell_index + 1)).unwrap();
    }
}

/// Returns the bytes in runs, their syncs and the bytes in manifests after 45 s, on a node that has
/// `node_shard_count` of the cluster's shards.
fn count_writes(
    cluster_shard_count: u32,
    node_shard_count: u16,
    cells_per_second: usize,
) -> [u64; 3] {
    let config = StoreConfig {
        layout: cluster_shard_count.try_into().unwrap(),
        ..create_config()
    };
    let options = StoreOptions {
        memory_tier_bytes: 48 << 20,
        ..StoreOptions::default()
    };
    let disk = SimulatedFileSystem::default();
    let mut node = Node::open_with_config(disk, config, options, 0).unwrap();
    let counts: Arc<[AtomicU64; 3]> = Arc::default();
    let observed_counts = counts.clone();
    node.store.set_io_observer(Box::new(move |kind, event| {
        let (index, amount) = match (kind, event) {
            (FileKind::Run, IoEvent::Write(_, byte_count)) => (0, byte_count),
            (FileKind::Run, IoEvent::Sync(_)) => (1, 1),
            (FileKind::Metadata, IoEvent::Write(_, byte_count)) => (2, byte_count),
            _ => return,
        };
        observed_counts[index].fetch_add(amount, Ordering::Relaxed);
    }));
    let is_on_node =
        |index: &u32| config.layout.get_shard(&create_mailbox_id(*index)).0 < node_shard_count;
    let mailbox_indexes: Vec<_> = (0..).filter(is_on_node).take(cells_per_second).collect();
    for second in 0..45 {
        for indexes in mailbox_indexes.chunks(cells_per_second / 10) {
            for index in indexes {
                node.append_cells(*index, second..second + 1).unwrap();
            }
            node.run_interval(Duration::from_millis(100));
        }
    }
    counts.each_ref().map(|count| count.load(Ordering::Relaxed))
}

#[test]
fn flushes_are_merged_at_once_only_if_the_whole_cluster_is_quiet() {
    for cells_per_second in [1000, 2100] {
        let max_flushed_bytes = 45 * cells_per_second as u64 * 1100;
        let [of_thirty_bytes, ..] = count_writes(256, 26, cells_per_second);
        assert!(
            of_thirty_bytes < max_flushed_bytes * 13 / 10,
            "{of_thirty_bytes}"
        );
        let [of_three_bytes, ..] = count_writes(32, 32, cells_per_second);
        assert!(of_three_bytes > 2 * max_flushed_bytes, "{of_three_bytes}");
    }
}

#[test]
fn busy_node_with_many_shards_writes_each_flush_once_with_few_syncs_and_manifests() {
    let [run_bytes, run_sync_count, manifest_bytes] = count_writes(8192, 1024, 1500);
    assert!(run_bytes < 45 * 1500 * 1500, "run_bytes={run_bytes}");
    // The schedule merges a quarter of the shards in this time.
    assert!(run_sync_count < 300, "run_sync_count={run_sync_count}");
    assert!(
        manifest_bytes < 45 * 300_000,
        "manifest_bytes={manifest_bytes}"
    );
}

#[test]
fn busy_nodes_that_start_together_flush_at_different_times() {
    let find_flush_time = |seed| {
        let disk = SimulatedFileSystem::default();
        let mut node = Node::open(disk, StoreOptions::default(), seed).unwrap();
        append_for_one_second(&mut node, 5000);
        while node.list_run_names().is_empty() {
            node.run_seconds(1);
        }
        node.now.as_secs()
    };
    let times: BTreeSet<_> = (0..8).map(find_flush_time).collect();
    assert!(times.len() >= 3 && times.last() <= Some(&11), "{times:?}");
}

#[test]
fn flush_pauses_between_writes_unless_the_memory_tier_is_filling() {
    let [paced_duration, urgent_duration] = [0, 12_000].map(|later_cell_count| {
        let mut node = Node::create(StoreOptions {
            memory_tier_bytes: 32 << 20,
            ..StoreOptions::default()
        });
        append_for_one_second(&mut node, 8000);
        (0..11).for_each(|_| node.run_second_without(TaskQueue::Checkpoint));
        append_for_one_second(&mut node, later_cell_count);
        node.store.poll_durable_position().unwrap();
        assert!(node.executor.run_task(TaskQueue::Checkpoint));
        node.disk.get_paused_duration()
    });
    let expected = Duration::from_millis(400)..Duration::from_millis(600);
    assert!(expected.contains(&paced_duration), "{paced_duration:?}");
    assert_eq!(urgent_duration, Duration::ZERO);
}

#[test]
fn quiet_node_with_many_shards_merges_its_flushes_with_few_syncs() {
    let [run_bytes, run_sync_count, _] = count_writes(1024, 1024, 1500);
    assert!(run_bytes > 2 * 45 * 1500 * 1100, "run_bytes={run_bytes}");
    // The schedule merges a quarter of the shards in this time.
    assert!(run_sync_count < 400, "run_sync_count={run_sync_count}");
}
