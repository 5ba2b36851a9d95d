//! Inspections: the states of cells and the presence of a token, also in a sealed mailbox.

use sorrel_relay::message::{Operation, PeerMessage};
use sorrel_wire::frame::Failure;
use sorrel_wire::mailbox::CellState::{self, Removed, Stored, Unknown};
use sorrel_wire::mailbox::WriteResponse;

use crate::cluster::*;
use crate::records::*;

#[track_caller]
fn assert_inspection(cluster: &mut Cluster, index: u32, states: &[CellState], has_token: bool) {
    let operation = Operation::Inspect(build_ids(0..states.len() as u32));
    let states = states.to_vec();
    assert_eq!(
        cluster.write(index, MAILBOX, operation),
        Ok(WriteResponse::Inspected { states, has_token })
    );
}

#[test]
fn sealed_mailbox_answers_an_inspection() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..2);
    let result = cluster.write(0, MAILBOX, Operation::Seal);
    assert_eq!(result, Ok(WriteResponse::Sealed));
    assert!(is_confirmed(&cluster.update(0, 0..0, 1..2)));
    assert_inspection(&mut cluster, 1, &[Stored, Removed, Unknown], false);
}

#[test]
fn inspection_stores_nothing_and_takes_no_marker_for_a_token() {
    let mut cluster = Cluster::start_three();
    assert_inspection(&mut cluster, 0, &[Unknown], false);
    assert_eq!(cluster.get_status(0).record_count, 0);

    let operation = Operation::MarkedAppend {
        append: build_cells(0..1).into(),
        marker: build_token_update(1, []),
        is_reserved: false,
    };
    cluster.write(0, MAILBOX, operation).unwrap();
    assert_inspection(&mut cluster, 0, &[Stored], false);
}

#[test]
fn inspection_reports_a_release_and_a_token_that_its_coordinator_missed() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..2);
    cluster.drop_filter = is_repair;
    cluster.blocked.insert((0, 2));
    assert!(is_confirmed(&cluster.update(0, 0..0, 0..1)));
    let operation = Operation::AddToken(build_token_update(1, []));
    assert!(is_confirmed(&cluster.write(0, MAILBOX, operation)));
    assert_eq!(cluster.count_cells(2), 2);
    assert_inspection(&mut cluster, 2, &[Removed, Stored], true);
}

#[test]
fn inspection_reports_an_ack_of_one_replica_only_with_its_token() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..1);
    let tag = cluster.catch_up(0);
    cluster.drop_filter = |message| matches!(message, PeerMessage::Remove(_)) || is_repair(message);
    cluster.ack_with_token(0, tag, build_ids(0..1), build_token_update(1, []));
    cluster.block_link(0, 2);
    assert_inspection(&mut cluster, 0, &[Removed], true);
    assert_inspection(&mut cluster, 2, &[Stored], false);
}

#[test]
fn minority_answers_no_inspection() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..1);
    cluster.isolate_node(0);
    let result = cluster.write(0, MAILBOX, Operation::Inspect(build_ids(0..1)));
    assert_eq!(result, Err(Failure::Unavailable));
}
