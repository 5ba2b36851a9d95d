//! Repair under a backlog: it costs what differs, keeps its progress, and has a share of a saturated thread.

use std::ops::Range;

use sorrel_relay::message::{Operation, PeerMessage};
use sorrel_store::Store;
use sorrel_wire::codec;
use sorrel_wire::frame::Failure;

use crate::cluster::*;
use crate::repair::count_listed_cells;

const MAILBOX_COUNT: u32 = 8;
const CELL_COUNT: u32 = 10_000;

fn start_with_large_mailboxes() -> Cluster {
    let mut cluster = Cluster::start_three();
    for index in 0..MAILBOX_COUNT {
        cluster.store_cells(0, build_mailbox_id(index), 0..CELL_COUNT);
    }
    cluster.run_for(2 * SECOND);
    cluster
}

fn start_update(cluster: &mut Cluster, node_index: u32, index: u32, cells: [Range<u32>; 2]) {
    let [append, remove] = cells;
    let (append, remove) = (build_cells(append).into(), build_ids(remove));
    let operation = Operation::Update { append, remove };
    cluster.start_write(node_index, build_mailbox_id(index), operation);
}

fn has_converged(cluster: &Cluster) -> bool {
    let summaries = [0, 1, 2].map(|index| {
        let range = cluster.map.get_layout().get_range(SHARD);
        cluster.get_store(index).summarize_range(range)
    });
    summaries.iter().all(|summary| *summary == summaries[0])
}

/// Node 2 misses an append and a removal in each mailbox. It stays live, so no peer lists them for it.
fn drop_writes(cluster: &mut Cluster) {
    // The peers list changes for a node that they have not heard lately.
    for index in 0..20 {
        start_update(cluster, index % 3, MAILBOX_COUNT, [index..index + 1, 0..0]);
        cluster.run_for(SECOND / 10);
    }
    cluster.blocked.insert((0, 2));
    for index in 0..MAILBOX_COUNT {
        start_update(cluster, 0, index, [CELL_COUNT..CELL_COUNT + 3, 77..78]);
    }
    cluster.run_for(5 * STEP);
    cluster.blocked.clear();
}

/// Makes every node forget the order of its cells, as merges do, and its lists of missed changes.
fn restart_nodes(cluster: &mut Cluster) {
    for index in 0..3 {
        let store = cluster.kill_node(index);
        cluster.start_node(index, store);
    }
}

#[test]
fn delayed_writes_cause_no_list_of_a_large_mailbox() {
    let mut cluster = start_with_large_mailboxes();
    cluster.link_delay = 350 * STEP;
    // Each node applies its own writes first, so no two replicas ever have the same state.
    for index in 0..400 {
        let cells = [CELL_COUNT + index..CELL_COUNT + index + 1, index..index + 1];
        start_update(&mut cluster, index % 3, index % MAILBOX_COUNT, cells);
        cluster.run_for(25 * STEP);
    }
    cluster.wait_until(has_converged);

    assert!(cluster.get_status(0).counters.comparisons > 0);
    let listed_count = count_listed_cells(&cluster);
    assert!(
        listed_count < CELL_COUNT.into(),
        "listed_count={listed_count}"
    );
}

#[test]
fn dropped_writes_are_repaired_without_a_list_of_their_mailboxes() {
    let mut cluster = start_with_large_mailboxes();
    drop_writes(&mut cluster);
    assert!(!has_converged(&cluster));

    cluster.wait_until(has_converged);

    let listed_count = count_listed_cells(&cluster);
    assert!(listed_count < 2000, "listed_count={listed_count}");
}

#[test]
fn majority_read_of_a_replica_that_is_behind_lists_no_large_mailbox() {
    let mut cluster = start_with_large_mailboxes();
    drop_writes(&mut cluster);

    let tag = cluster.subscribe(2, build_mailbox_id(0), 1);
    cluster.wait_until(|cluster| !cluster.list_pushed_ids(tag).is_empty());

    let [own, peer] = [2, 0].map(|index| {
        let store = cluster.get_store(index);
        store.summarize_mailbox(&build_mailbox_id(0))
    });
    assert_eq!(own, peer);
    let listed_count = count_listed_cells(&cluster);
    assert!(listed_count < 500, "listed_count={listed_count}");
}

#[test]
fn majority_read_stops_comparing_with_a_slow_replica_once_it_has_its_majority() {
    let mut cluster = start_with_large_mailboxes();
    cluster.drop_filter =
        |message| matches!(message, PeerMessage::SyncRequest(request) if !request.is_quorum_read);
    drop_writes(&mut cluster);
    cluster.paused.insert(2);
    let tag = cluster.subscribe(0, build_mailbox_id(0), 1);
    cluster.wait_until(|cluster| !cluster.list_pushed_ids(tag).is_empty());
    let step_count = cluster.get_status(2).counters.comparisons;

    cluster.paused.clear();
    cluster.run_for(SECOND);

    assert_eq!(cluster.get_status(2).counters.comparisons, step_count + 1);
}

#[test]
fn catch_up_keeps_its_progress_while_answers_are_late() {
    let mut cluster = Cluster::start_three();
    cluster.store_in_mailboxes(0, 0..1000);
    cluster.paused.insert(2);
    cluster.run_for(6 * SECOND);
    cluster.store_in_mailboxes(0, 1000..2000);
    cluster.run_for(3 * SECOND);
    cluster.paused.clear();
    cluster.wait_until(|cluster| cluster.get_status(2).counters.repaired_cells > 0);

    // A round trip now exceeds the first timeout of a request.
    for link_delay in [SECOND, 2 * SECOND] {
        cluster.link_delay = link_delay;
        cluster.run_for(SECOND);
    }
    cluster.wait_until(has_converged);
}

#[test]
fn comparison_takes_a_share_of_a_saturated_thread_and_ends() {
    const WRITES_PER_STEP: u32 = 2;
    let mut cluster = start_with_large_mailboxes();
    cluster.drop_filter = |message| matches!(message, PeerMessage::SyncRequest(_));
    drop_writes(&mut cluster);
    restart_nodes(&mut cluster);
    (0..3).for_each(|index| cluster.get_node(index).set_inputs_waiting(true));
    cluster.run_for(SECOND);
    cluster.drop_filter = |_| false;

    let (mut next_index, mut largest_count) = (0, 0);
    while !has_converged(&cluster) {
        assert!(cluster.now < 120 * SECOND, "the repair did not end");
        let listed_count = cluster.get_status(2).counters.listed_cells;
        for _ in 0..SECOND.div_duration_f64(STEP) as u32 {
            for _ in 0..WRITES_PER_STEP {
                start_update(
                    &mut cluster,
                    0,
                    MAILBOX_COUNT,
                    [0..0, next_index..next_index + 1],
                );
                next_index += 1;
            }
            cluster.run_for(STEP);
        }
        largest_count =
            largest_count.max(cluster.get_status(2).counters.listed_cells - listed_count);
    }

    // So little live load earns only the one step of each tick.
    assert!(
        (1..=10 * 4096).contains(&largest_count),
        "largest_count={largest_count}"
    );
}

fn cut_all_power(cluster: &mut Cluster) {
    let stores = [0, 1, 2].map(|index| (index, cluster.cut_power(index)));
    for (index, store) in stores {
        cluster.start_node(index, store);
    }
}

#[test]
fn writes_without_a_majority_are_refused_before_they_are_replicated() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..1);
    cluster.drop_filter = |message| matches!(message, PeerMessage::SyncRequest(_));
    cut_all_power(&mut cluster);
    cluster.run_for(SECOND);
    cluster.recorded = Some(Vec::new());
    let mut tags = Vec::new();
    for index in 0..5000 {
        tags.push(cluster.start_append(0, MAILBOX, index..index + 1));
        cluster.run_for(STEP);
    }

    let messages = cluster.recorded.take().into_iter().flatten();
    let writes = messages
        .filter(|(.., bytes)| matches!(codec::decode(bytes), Ok(PeerMessage::Write { .. })));
    let write_count = writes.count();
    assert!(write_count < 2500, "write_count={write_count}");
    for tag in tags {
        assert_eq!(cluster.finish_write(tag), Err(Failure::Unavailable));
    }
    // A stream of writes notices the majority within two ticks.
    cluster.drop_filter = |_| false;
    while (0..3).any(|index| cluster.get_status(index).voting_shard_count == 0) {
        cluster.start_append(0, MAILBOX, 0..1);
        cluster.run_for(STEP);
    }
    cluster.run_for(SECOND / 5);
    cluster.store_cells(0, MAILBOX, 0..1);
}

#[test]
fn start_pulls_are_not_limited_to_the_share_of_repair() {
    let mut cluster = start_with_large_mailboxes();
    cluster.drop_filter = |message| matches!(message, PeerMessage::SyncRequest(_));
    drop_writes(&mut cluster);
    cut_all_power(&mut cluster);
    cluster.drop_filter = |_| false;
    (0..3).for_each(|index| cluster.get_node(index).set_inputs_waiting(true));
    let started_at = cluster.now;

    cluster.wait_until(|cluster| {
        (0..3).all(|index| cluster.get_status(index).voting_shard_count == 1)
    });

    let duration = cluster.now - started_at;
    assert!(duration < 4 * SECOND, "duration={duration:?}");
    assert!(has_converged(&cluster));
}
