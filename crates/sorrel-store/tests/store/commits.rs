//! The wake-ups, syncs and bytes of the log's commits.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use sorrel_store::executor::{StepOutcome, TaskQueue};
use sorrel_store::fs::BLOCK_BYTES;
use sorrel_store::{IoEvent, Store, StoreOptions};

use crate::node::Node;

fn request_commit(node: &mut Node, mailbox_index: u32, cell_count: u32) {
    node.append_cells(mailbox_index, 0..cell_count).unwrap();
    node.store.request_sync();
}

#[test]
fn writer_wakes_the_owner_only_when_the_durable_position_advances() {
    let mut node = Node::create(StoreOptions::default());
    let run_step = |node: &mut Node| {
        let outcome = node.executor.run_step(TaskQueue::Log).unwrap();
        (outcome, node.store.poll_durable_position().unwrap().0)
    };
    request_commit(&mut node, 0, 1);
    assert_eq!(run_step(&mut node), (StepOutcome::Pending, 0));
    request_commit(&mut node, 1, 1);
    assert_eq!(run_step(&mut node), (StepOutcome::Progressed, 1));
    assert_eq!(run_step(&mut node), (StepOutcome::Finished, 2));
}

#[test]
fn maintenance_commits_only_after_an_interval_without_a_sync_request() {
    let mut node = Node::create(StoreOptions::default());
    request_commit(&mut node, 0, 1);
    while node.executor.run_task(TaskQueue::Log) {}
    let position = node.remove_cells(0, 0..1).unwrap().position;

    node.store.run_maintenance(node.now).unwrap();
    assert!(!node.executor.has_task(TaskQueue::Log));
    node.store.run_maintenance(node.now).unwrap();
    while node.executor.run_task(TaskQueue::Log) {}
    assert_eq!(node.store.poll_durable_position().unwrap(), position);
}

#[test]
fn isolated_large_commits_write_no_zeros_ahead() {
    // Five data blocks, the parity block and the empty frame.
    const COMMIT_BYTES: u64 = 7 * BLOCK_BYTES as u64;
    let mut node = Node::create(StoreOptions::default());
    let written_bytes = Arc::new(AtomicU64::new(0));
    let observed_bytes = written_bytes.clone();
    node.store.set_io_observer(Box::new(move |_, event| {
        if let IoEvent::Write(_, byte_count) = event {
            observed_bytes.fetch_add(byte_count, Ordering::Relaxed);
        }
    }));
    let mut run_commits = |mailbox_indexes| {
        for mailbox_index in mailbox_indexes {
            request_commit(&mut node, mailbox_index, 18);
            while node.executor.run_task(TaskQueue::Log) {}
        }
        written_bytes.swap(0, Ordering::Relaxed)
    };
    run_commits(0..30);
    assert_eq!(run_commits(30..130), 100 * COMMIT_BYTES);
}
