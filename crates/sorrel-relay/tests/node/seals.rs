//! Seals, and subscriptions that seal.

use sorrel_relay::message::{Operation, PeerMessage};
use sorrel_wire::frame::Failure;

use crate::cluster::*;
use crate::records::*;

fn is_write(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Write { .. })
}

fn is_sealed(cluster: &mut Cluster, index: u32) -> bool {
    (cluster.find_record(index, MAILBOX)).is_some_and(|record| record.is_sealed)
}

/// Seals nodes 0 and 1, and leaves repair off.
fn seal_majority(cluster: &mut Cluster) {
    cluster.drop_filter = is_repair;
    cluster.blocked.insert((1, 2));
    assert_eq!(cluster.write(1, MAILBOX, Operation::Seal), SEALED);
    cluster.blocked.clear();
    assert!(!is_sealed(cluster, 2));
}

#[test]
fn sealed_mailbox_refuses_appends_probes_and_tokens_but_serves_reads_acks_and_releases() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..3);
    for _ in 0..2 {
        assert_eq!(cluster.write(0, MAILBOX, Operation::Seal), SEALED);
    }
    let (append, remove) = (build_cells(3..4).into(), Vec::new());
    for operation in [
        Operation::ReservedUpdate { append, remove },
        Operation::Probe(build_ids(0..1)),
        Operation::AddToken(build_token_update(1, [])),
    ] {
        assert_eq!(cluster.write(1, MAILBOX, operation), SEALED);
    }
    assert_eq!(cluster.append(1, MAILBOX, 0..1), SEALED);
    assert!(is_confirmed(&cluster.update(1, 0..0, 0..1)));

    let tag = cluster.catch_up(2);
    assert_eq!(cluster.list_pushed_ids(tag), build_ids(1..3));
    assert_eq!(cluster.list_reported_tokens(tag), []);
    cluster.ack_with_token(2, tag, build_ids(1..3), build_token_update(2, []));
    assert_eq!([0, 1, 2].map(|index| cluster.count_cells(index)), [0; 3]);
    assert_eq!(cluster.append(1, MAILBOX, 4..5), SEALED);
}

/// Otherwise the release would hide cells whose announcement was refused.
#[test]
fn update_that_appends_releases_nothing_in_a_sealed_mailbox() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..3);
    assert_eq!(cluster.write(0, MAILBOX, Operation::Seal), SEALED);
    assert_eq!(cluster.update(0, 3..4, 0..3), SEALED);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.read_mailbox(1), build_ids(0..3));
}

#[test]
fn seal_needs_the_fsync_of_a_majority_also_when_repeated() {
    let mut cluster = Cluster::start_three();
    (1..3).for_each(|index| cluster.set_manual_sync(index, true));
    for _ in 0..2 {
        assert_eq!(
            cluster.write(0, MAILBOX, Operation::Seal),
            Err(Failure::Unavailable)
        );
    }
}

/// Node 0 votes for a cell, nodes 0 and 1 are sealed, and a drain reads nodes 1 and 2. Then the append
/// reaches node 2.
#[test]
fn delayed_append_is_not_confirmed_after_a_sealing_drain() {
    for should_seal in [false, true] {
        let mut cluster = Cluster::start_three();
        cluster.recorded = Some(Vec::new());
        cluster.drop_filter = |_| true;
        let append_tag = cluster.start_append(0, MAILBOX, 0..1);
        cluster.run_for(ROUND_TRIP);
        seal_majority(&mut cluster);
        // The serving replica would learn of the seal from its peer, so node 1 serves.
        cluster.blocked.insert((1, 0));
        let tag = match should_seal {
            true => cluster.subscribe_with_seal(1),
            false => cluster.subscribe(1, MAILBOX, 10),
        };
        cluster.wait_until(|cluster| cluster.is_caught_up(tag));
        assert_eq!(cluster.list_pushed_ids(tag), []);

        cluster.deliver_recorded(0, 2, is_write);
        let result = cluster.finish_write(append_tag);
        assert_eq!(
            (result == SEALED, is_confirmed(&result)),
            (should_seal, !should_seal)
        );
    }
}

#[test]
fn sealing_drain_counts_only_replicas_whose_seal_is_durable() {
    for slow_index in [0, 1] {
        let mut cluster = Cluster::start_three();
        cluster.kill_node(2);
        cluster.set_manual_sync(slow_index, true);
        let tag = cluster.subscribe_with_seal(0);
        cluster.run_for(SECOND / 2);
        assert_eq!(cluster.list_events(tag), []);

        cluster.set_manual_sync(slow_index, false);
        cluster.wait_until(|cluster| cluster.is_caught_up(tag));
        assert!(cluster.list_pushes(tag)[0].is_sealed);
    }
}

#[test]
fn sealing_drain_works_with_one_replica_and_with_five() {
    for node_count in [1, 5] {
        let mut cluster = Cluster::start(&build_config(node_count, node_count as usize, 1), |_| {});
        cluster.store_cells(0, MAILBOX, 0..100);
        let tag = cluster.subscribe_with_seal(0);
        cluster.wait_until(|cluster| cluster.is_caught_up(tag));
        assert_eq!(cluster.list_pushed_ids(tag), build_ids(0..100));
        assert_eq!(cluster.append(0, MAILBOX, 100..101), SEALED);
    }
}

/// A majority is sealed, the third replica stores a cell, and repair copies it. The writer retries.
#[test]
fn cell_that_repair_copied_into_a_sealed_mailbox_is_never_confirmed() {
    let mut cluster = Cluster::start_three();
    seal_majority(&mut cluster);
    assert_eq!(cluster.append(2, MAILBOX, 0..1), SEALED);
    assert_eq!([0, 1, 2].map(|index| cluster.count_cells(index)), [0, 0, 1]);
    cluster.drop_filter = |_| false;
    cluster.wait_until(|cluster| (0..3).all(|index| cluster.count_cells(index) == 1));

    for old_index in 0..3 {
        cluster.replace_replica(old_index, old_index + 3);
        assert!(is_sealed(&mut cluster, old_index + 3));
        assert_eq!(cluster.append(2, MAILBOX, 0..1), SEALED);
        assert_eq!(
            cluster.write(2, MAILBOX, Operation::Probe(build_ids(0..1))),
            SEALED
        );
    }
}

#[test]
fn wiped_replica_has_the_seals_of_empty_mailboxes_before_it_votes() {
    let mut cluster = Cluster::start(&build_config(3, 3, 4), |_| {});
    for index in 0..3000 {
        cluster.start_write(0, build_mailbox_id(index), Operation::Seal);
    }
    cluster.run_for(SECOND);
    cluster.drop_filter = is_repair;
    cluster.kill_node(1);
    cluster.start_empty_node(1);
    cluster.wait_until(|cluster| cluster.get_status(1).voting_shard_count == 4);
    let status = cluster.get_status(1);
    assert_eq!((status.record_count, status.mailbox_count), (3000, 0));
}

#[test]
fn first_push_reports_a_confirmed_seal_that_its_replica_missed() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..1);
    seal_majority(&mut cluster);
    let tag = cluster.subscribe(2, MAILBOX, 0);
    cluster.run_for(2 * ROUND_TRIP);
    let [push] = cluster.list_pushes(tag)[..] else {
        panic!("expected one push");
    };
    assert!(push.is_sealed && !push.is_caught_up);
}

#[test]
fn live_subscription_reports_a_seal_once_also_if_only_repair_brings_it() {
    let mut cluster = Cluster::start_three();
    let tags = [1, 2].map(|index| cluster.catch_up(index));
    let list_flags = |cluster: &Cluster, tag| {
        Vec::from_iter(cluster.list_pushes(tag).iter().map(|push| push.is_sealed))
    };
    seal_majority(&mut cluster);
    assert_eq!(
        tags.map(|tag| list_flags(&cluster, tag)),
        [vec![false, true], vec![false]]
    );

    cluster.drop_filter = |_| false;
    cluster.run_for(10 * SECOND);
    assert_eq!(
        tags.map(|tag| list_flags(&cluster, tag)),
        [[false, true]; 2]
    );
}
