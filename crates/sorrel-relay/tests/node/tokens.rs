//! Reader tokens.

use sorrel_relay::message::{Operation, PeerMessage, SyncQuery};
use sorrel_store::{Store, Update};
use sorrel_wire::mailbox::{CellState, MAX_READER_TOKENS, RefusalReason, WriteResponse};

use crate::cluster::*;
use crate::records::*;

const MAX_COUNT: u8 = MAX_READER_TOKENS as u8;

fn is_removal(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Remove(_))
}

fn add_token(cluster: &mut Cluster, index: u32, byte: u8) -> WriteResult {
    cluster.write(
        index,
        MAILBOX,
        Operation::AddToken(build_token_update(byte, [])),
    )
}

/// Leaves cell 0 acked with token 1 on node 0 only, and repair off.
fn ack_on_one_replica(cluster: &mut Cluster) {
    let tag = cluster.catch_up(0);
    cluster.drop_filter = |message| is_removal(message) || is_repair(message);
    cluster.ack_with_token(0, tag, build_ids(0..1), build_token_update(1, []));
}

#[test]
fn ack_replaces_its_token_without_a_push_and_other_subscriptions_report_each() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..3);
    let [own_tag, local_tag, remote_tag] = [0, 0, 1].map(|index| cluster.catch_up(index));
    for byte in 1..4 {
        let cell_ids = build_ids(u32::from(byte) - 1..byte.into());
        cluster.ack_with_token(0, own_tag, cell_ids, build_token_update(byte, [byte - 1]));
    }
    cluster.run_for(10 * SECOND);

    assert_eq!(cluster.list_pushes(own_tag).len(), 1);
    for tag in [local_tag, remote_tag] {
        assert_eq!(cluster.list_reported_tokens(tag), build_tokens(1..4));
    }
    let tag = cluster.catch_up(2);
    assert_eq!(cluster.list_reported_tokens(tag), build_tokens([3]));
}

#[test]
fn ack_of_absent_cells_stores_nothing_in_a_new_mailbox() {
    let mut cluster = Cluster::start_three();
    let tag = cluster.catch_up(0);
    cluster.ack_with_token(0, tag, build_ids(0..100), build_token_update(1, []));
    cluster.run_for(10 * SECOND);
    for index in 0..3 {
        let status = cluster.get_status(index);
        assert_eq!((status.record_count, status.tombstone_count), (0, 0));
    }
}

/// The original acks cell 0. Its clone's scan skips that cell, and the clone acks cell 1.
#[test]
fn clone_that_skips_an_acked_cell_gets_the_token_before_caught_up() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..2);
    let clone_tag = cluster.subscribe(1, MAILBOX, 0);
    let original_tag = cluster.catch_up(0);
    cluster.ack_with_token(0, original_tag, build_ids(0..1), build_token_update(1, []));
    cluster.send_ack(1, clone_tag, Vec::new(), 10);
    cluster.wait_until(|cluster| cluster.is_caught_up(clone_tag));
    assert_eq!(cluster.list_pushed_ids(clone_tag), build_ids(1..2));
    assert_eq!(cluster.list_reported_tokens(clone_tag), build_tokens([1]));

    cluster.ack_with_token(1, clone_tag, build_ids(1..2), build_token_update(2, [0]));
    let tag = cluster.catch_up(2);
    assert_eq!(cluster.list_reported_tokens(tag), build_tokens(1..3));
}

#[test]
fn tombstone_reaches_a_replica_with_its_token_in_both_directions_of_a_pull() {
    for puller_index in [0, 1] {
        let mut cluster = Cluster::start_three();
        cluster.store_cells(0, MAILBOX, 0..1);
        cluster.kill_node(2);
        ack_on_one_replica(&mut cluster);
        // A read of node 0 finds cell 0 at node 1 too, and removes it there.
        cluster.catch_up(puller_index);
        assert_eq!(cluster.count_cells(1), 0);
        assert_eq!(
            cluster.find_record(1, MAILBOX),
            cluster.find_record(0, MAILBOX)
        );
        assert!(cluster.find_record(1, MAILBOX).is_some());
    }
}

/// Node 1 never had the cell, and node 0 acks it between listing it and the fetch.
#[test]
fn cell_that_is_acked_during_the_majority_read_leaves_its_token() {
    let mut cluster = Cluster::start_three();
    cluster.kill_node(2);
    let original_tag = cluster.catch_up(0);
    let cells = build_cells(0..1);
    let store = cluster.get_node(0).get_store_mut();
    store
        .apply_update(Update::from_appends(MAILBOX, &cells))
        .unwrap();
    let is_exchange = |message: &PeerMessage| {
        matches!(message, PeerMessage::SyncRequest(request)
            if matches!(request.query, SyncQuery::Exchange { .. }))
    };
    cluster.recorded = Some(Vec::new());
    cluster.drop_filter = |message| match message {
        PeerMessage::SyncRequest(request) => !matches!(request.query, SyncQuery::Changes(_)),
        _ => is_removal(message),
    };
    let tag = cluster.subscribe(1, MAILBOX, 10);
    cluster.run_for(ROUND_TRIP);
    cluster.ack_with_token(0, original_tag, build_ids(0..1), build_token_update(1, []));
    cluster.deliver_recorded(1, 0, is_exchange);

    assert!(cluster.is_caught_up(tag) && cluster.list_pushed_ids(tag).is_empty());
    assert_eq!(cluster.list_reported_tokens(tag), build_tokens([1]));
}

/// The writer would take `Removed` as delivered, and a read of the other replicas shows no token.
#[test]
fn probe_does_not_report_a_cell_that_only_a_minority_has_stored_and_acked() {
    let mut cluster = Cluster::start_three();
    cluster.drop_filter =
        |message| is_repair(message) || matches!(message, PeerMessage::Write { .. });
    cluster.start_append(0, MAILBOX, 0..1);
    cluster.run_for(ROUND_TRIP);
    ack_on_one_replica(&mut cluster);
    cluster.kill_node(2);
    let result = cluster.write(0, MAILBOX, Operation::Probe(build_ids(0..1)));
    assert_eq!(result, Ok(WriteResponse::Probed(vec![CellState::Unknown])));
}

#[test]
fn first_push_has_a_confirmed_token_that_its_replica_missed() {
    let mut cluster = Cluster::start_three();
    cluster.drop_filter = is_repair;
    cluster.blocked.insert((0, 2));
    assert!(is_confirmed(&add_token(&mut cluster, 0, 1)));
    cluster.blocked.clear();
    let tag = cluster.subscribe(2, MAILBOX, 10);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    assert_eq!(cluster.list_pushes(tag)[0].tokens, build_tokens([1]));
}

#[test]
fn cell_that_arrives_before_the_first_scan_does_not_precede_the_tokens() {
    let mut cluster = Cluster::start(&build_config(1, 1, 1), |_| {});
    assert!(is_confirmed(&add_token(&mut cluster, 0, 1)));
    let tag = cluster.subscribe(0, MAILBOX, 10);
    cluster.start_append(0, MAILBOX, 0..1);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    assert_eq!(cluster.list_pushes(tag)[0].tokens, build_tokens([1]));
}

#[test]
fn token_that_repair_restores_is_reported_and_can_be_replaced_again() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..1);
    let tag = cluster.catch_up(0);
    cluster.ack_with_token(0, tag, build_ids(0..1), build_token_update(1, []));
    cluster.run_for(SECOND);
    let store = cluster.kill_node(2);
    cluster.ack_with_token(0, tag, Vec::new(), build_token_update(2, [1]));
    cluster.start_node(2, store);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.list_reported_tokens(tag), build_tokens([1]));

    cluster.ack_with_token(0, tag, Vec::new(), build_token_update(3, 1..3));
    cluster.run_for(10 * SECOND);
    let tag = cluster.catch_up(2);
    assert_eq!(cluster.list_reported_tokens(tag), build_tokens([3]));
}

#[test]
fn update_beyond_the_token_limit_applies_nothing() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..1);
    for byte in 0..MAX_COUNT {
        assert!(is_confirmed(&add_token(&mut cluster, 0, byte)));
    }
    let refusal = Ok(WriteResponse::Refused(RefusalReason::MailboxQuota));
    assert_eq!(add_token(&mut cluster, 0, MAX_COUNT), refusal);
    let tag = cluster.catch_up(0);
    cluster.ack_with_token(0, tag, build_ids(0..1), build_token_update(MAX_COUNT, []));
    assert_eq!([0, 1, 2].map(|index| cluster.count_cells(index)), [1; 3]);

    cluster.ack_with_token(0, tag, build_ids(0..1), build_token_update(MAX_COUNT, [0]));
    assert_eq!([0, 1, 2].map(|index| cluster.count_cells(index)), [0; 3]);
}

#[test]
fn merge_keeps_tokens_beyond_the_limit_and_the_owner_can_shrink_the_set() {
    let mut cluster = Cluster::start_three();
    cluster.drop_filter =
        |message| is_repair(message) || matches!(message, PeerMessage::Write { .. });
    for byte in 0..3 * MAX_COUNT {
        let operation = Operation::AddToken(build_token_update(byte, []));
        cluster.start_write((byte % 3).into(), MAILBOX, operation);
    }
    cluster.run_for(3 * SECOND);
    cluster.drop_filter = |_| false;
    cluster.run_for(10 * SECOND);
    let tag = cluster.catch_up(0);
    assert_eq!(
        cluster.list_reported_tokens(tag),
        build_tokens(0..3 * MAX_COUNT)
    );

    for first in [0, MAX_COUNT, 2 * MAX_COUNT] {
        let update = build_token_update(u8::MAX, first..first + MAX_COUNT);
        cluster.ack_with_token(0, tag, Vec::new(), update);
    }
    let tag = cluster.catch_up(1);
    assert_eq!(cluster.list_reported_tokens(tag), build_tokens([u8::MAX]));
}
