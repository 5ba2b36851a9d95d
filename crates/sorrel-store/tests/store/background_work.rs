//! The amount and the timing of a busy store's background writes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use sorrel_store::executor::TaskQueue;
use sorrel_store::{FileKind, IoEvent, Store, StoreConfig, StoreOptions};
use sorrel_store_fakes::SimulatedFileSystem;

use crate::common::create_config;
use crate::node::Node;

/// Appends `cell_count` cells that no earlier second had, each to its own mailbox.
fn append_for_one_second(node: &mut Node, cell_count: u32) {
    let cell_index = node.now.as_secs() as u32;
    for mailbox_index in 0..cell_count {
        (node.append_cells(mailbox_index, cell_index..cell_index + 1)).unwrap();
    }
}

#[test]
fn busy_node_with_many_shards_writes_each_flush_once_with_few_syncs_and_manifests() {
    let config = StoreConfig {
        layout: 1024.try_into().unwrap(),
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
    for _ in 0..45 {
        append_for_one_second(&mut node, 3200);
        for _ in 0..10 {
            node.run_interval(Duration::from_millis(100));
        }
    }

    let [run_bytes, run_sync_count, manifest_bytes] =
        counts.each_ref().map(|count| count.load(Ordering::Relaxed));
    assert!(run_bytes < 45 * 3200 * 1500, "run_bytes={run_bytes}");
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
