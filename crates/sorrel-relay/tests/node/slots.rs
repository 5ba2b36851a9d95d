//! Write-once slots.

use std::collections::BTreeMap;

use sorrel_relay::Input;
use sorrel_relay::map::MapChange;
use sorrel_relay::message::{
    Ballot, MailboxWrite, Operation, PeerMessage, RequestId, SlotOperation,
};
use sorrel_wire::codec;
use sorrel_wire::frame::{Failure, NodeId};

use crate::cluster::*;
use crate::records::*;

const HIGH_BALLOT: Ballot = Ballot([0xf0; 16]);

fn find_phase(message: &PeerMessage) -> Option<&SlotOperation> {
    match message {
        PeerMessage::Write { write, .. } => match &write.operation {
            Operation::Slot(phase) => Some(phase),
            _ => None,
        },
        _ => None,
    }
}

fn is_accept(message: &PeerMessage) -> bool {
    matches!(find_phase(message), Some(SlotOperation::Accept(..)))
}

fn is_commit(message: &PeerMessage) -> bool {
    matches!(find_phase(message), Some(SlotOperation::Commit(_)))
}

/// Applies one phase on one replica, for a coordinator that has crashed since.
fn apply_phase(cluster: &mut Cluster, index: u32, phase: SlotOperation) {
    let write = MailboxWrite {
        mailbox_id: SLOT,
        operation: Operation::Slot(phase),
    };
    let message = PeerMessage::Write {
        request_id: RequestId(0),
        epoch: cluster.map.get_shard(SHARD).epoch,
        write: write.into(),
    };
    let (now, input) = (cluster.now, Input::Peer(NodeId((index + 1) % 3), message));
    cluster.get_node(index).handle_input(now, input).unwrap();
    cluster.run_for(ROUND_TRIP);
}

#[test]
fn every_claim_and_read_returns_the_first_value() {
    for node_count in [1, 3, 5] {
        let mut cluster = Cluster::start(&build_config(node_count, node_count as usize, 1), |_| {});
        let started_at = cluster.now;
        for index in 0..node_count {
            let result = cluster.write(index, SLOT, build_claim(7 + index as u8));
            assert_eq!(result, build_slot_result(Some(7)));
            assert_eq!(cluster.read_slot(index), build_slot_result(Some(7)));
        }
        assert!(
            cluster.now < started_at + SECOND / 10,
            "a phase waited for a tick"
        );
    }
}

#[test]
fn read_of_an_empty_slot_stores_nothing() {
    let mut cluster = Cluster::start_three();
    assert_eq!(cluster.read_slot(0), build_slot_result(None));
    assert!((0..3).all(|index| cluster.get_status(index).record_count == 0));
}

#[test]
fn fifty_concurrent_claims_return_one_value_before_their_timeout() {
    for slot_index in 0..20 {
        let mut cluster = Cluster::start(&build_config(6, 3, 1), |_| {});
        let slot_id = build_mailbox_id(slot_index);
        let tags = Vec::from_iter((0..50).map(|byte| {
            cluster.run_for(ROUND_TRIP * (slot_index % 2) / 5);
            cluster.start_write(
                (u32::from(byte) + slot_index) % 6,
                slot_id,
                build_claim(byte),
            )
        }));
        let results = Vec::from_iter(tags.into_iter().map(|tag| cluster.finish_write(tag)));
        assert!(results[0].is_ok() && results.iter().all(|result| *result == results[0]));
    }
}

#[test]
fn claim_exceeds_an_abandoned_promise() {
    let mut cluster = Cluster::start_three();
    (0..3).for_each(|index| apply_phase(&mut cluster, index, SlotOperation::Prepare(HIGH_BALLOT)));
    assert_eq!(cluster.read_slot(1), build_slot_result(None));
    assert_eq!(
        cluster.write(0, SLOT, build_claim(1)),
        build_slot_result(Some(1))
    );
}

#[test]
fn decided_slot_is_stored_alike_whatever_its_history() {
    let records = [false, true].map(|is_contended| {
        let mut cluster = Cluster::start_three();
        if is_contended {
            apply_phase(&mut cluster, 0, SlotOperation::Prepare(HIGH_BALLOT));
        }
        for index in 0..if is_contended { 3 } else { 1 } {
            cluster.write(index, SLOT, build_claim(1)).unwrap();
            cluster.read_slot(index).unwrap();
        }
        cluster.run_for(ROUND_TRIP);
        [0, 1, 2].map(|index| cluster.find_record(index, SLOT).unwrap())
    });
    assert!(
        records
            .as_flattened()
            .iter()
            .all(|record| *record == records[0][0])
    );
}

#[test]
fn claim_waits_for_the_fsync_of_a_majority() {
    let mut cluster = Cluster::start_three();
    (1..3).for_each(|index| cluster.set_manual_sync(index, true));
    assert_eq!(
        cluster.write(0, SLOT, build_claim(1)),
        Err(Failure::Unavailable)
    );
}

/// Node 0 accepts a value, the others promise a higher ballot, and repair copies the value to node 2.
#[test]
fn value_that_repair_copied_to_a_majority_is_returned_only_after_a_round() {
    let mut cluster = Cluster::start_three();
    cluster.isolate_node(1);
    apply_phase(
        &mut cluster,
        0,
        SlotOperation::Accept(Ballot([1; 16]), build_value(1)),
    );
    (1..3).for_each(|index| apply_phase(&mut cluster, index, SlotOperation::Prepare(HIGH_BALLOT)));
    cluster.wait_until(|cluster| cluster.get_status(2).counters.merged_records > 0);

    cluster.drop_filter = |message| is_repair(message) || is_commit(message);
    assert_eq!(cluster.read_slot(0), build_slot_result(Some(1)));

    for index in 1..3 {
        apply_phase(
            &mut cluster,
            index,
            SlotOperation::Accept(HIGH_BALLOT, build_value(2)),
        );
    }
    cluster.blocked.clear();
    cluster.kill_node(0);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.read_slot(1), build_slot_result(Some(1)));
}

#[test]
fn replica_rejects_a_preempted_value_that_repair_has_copied_to_it() {
    let mut cluster = Cluster::start_three();
    cluster.recorded = Some(Vec::new());
    cluster.isolate_node(1);
    cluster.drop_filter = is_accept;
    let tag = cluster.start_write(0, SLOT, build_claim(1));
    cluster.run_for(2 * ROUND_TRIP);
    apply_phase(&mut cluster, 2, SlotOperation::Prepare(HIGH_BALLOT));
    cluster.wait_until(|cluster| cluster.get_status(2).counters.merged_records > 0);

    cluster.deliver_recorded(0, 2, is_accept);
    assert_eq!(cluster.list_events(tag), []);
}

#[test]
fn accepted_value_and_promise_survive_the_replacement_of_every_replica() {
    let mut cluster = Cluster::start_three();
    cluster.drop_filter = is_repair;
    for index in 0..2 {
        apply_phase(
            &mut cluster,
            index,
            SlotOperation::Accept(Ballot([1; 16]), build_value(1)),
        );
    }
    (1..3).for_each(|index| apply_phase(&mut cluster, index, SlotOperation::Prepare(HIGH_BALLOT)));
    let expected = cluster.find_record(1, SLOT);

    cluster.kill_node(1);
    cluster.start_empty_node(1);
    cluster.wait_until(|cluster| cluster.get_status(1).voting_shard_count == 1);
    assert_eq!(cluster.find_record(1, SLOT), expected);

    cluster.drop_filter = |_| false;
    (0..3).for_each(|index| cluster.replace_replica(index, index + 3));
    assert!((0..3).all(|index| cluster.get_status(index).record_count == 0));
    assert_eq!(
        cluster.write(4, SLOT, build_claim(2)),
        build_slot_result(Some(1))
    );
}

#[test]
fn new_epoch_restarts_a_round_with_a_new_ballot() {
    let mut cluster = Cluster::start_three();
    cluster.add_node(3);
    cluster.wait_until_healthy();
    cluster.recorded = Some(Vec::new());
    cluster.drop_filter = is_accept;
    let tag = cluster.start_write(0, SLOT, build_claim(1));
    cluster.run_for(2 * ROUND_TRIP);

    cluster.drop_filter = |_| false;
    let (shard, from, to) = (SHARD, NodeId(2), NodeId(3));
    cluster.commit_change(&MapChange::StartMove { shard, from, to });
    assert_eq!(cluster.finish_write(tag), build_slot_result(Some(1)));

    let recorded = cluster.recorded.take().unwrap().into_iter();
    let messages = recorded.map(|(.., bytes)| codec::decode(&bytes).unwrap());
    let mut epochs = BTreeMap::new();
    for message in messages {
        if let PeerMessage::Write { epoch, .. } = &message
            && let Some(SlotOperation::Prepare(ballot) | SlotOperation::Accept(ballot, _)) =
                find_phase(&message)
        {
            assert_eq!(*epochs.entry(*ballot).or_insert(*epoch), *epoch);
        }
    }
    assert_eq!(epochs.len(), 2);
}

#[test]
fn repair_copies_slots_within_its_rate() {
    let config = build_config(3, 3, 1);
    let mut cluster = Cluster::start(&config, |options| options.repair_cells_per_s = 320);
    let store = cluster.kill_node(2);
    for index in 0..200 {
        cluster
            .write(0, build_mailbox_id(index), build_claim(1))
            .unwrap();
    }
    cluster.run_for(3 * SECOND);
    cluster.start_node(2, store);
    let started_at = cluster.now;
    cluster.wait_until(|cluster| cluster.get_status(2).record_count == 200);
    // 200 values are as large as 3,200 cells.
    assert!(cluster.now > started_at + 8 * SECOND);
}
