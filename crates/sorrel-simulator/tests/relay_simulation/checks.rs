//! Each check reports a deliberate defect.

use std::sync::Arc;

use bytes::Bytes;
use sorrel_relay::GatewayEvent;
use sorrel_relay::message::{CellList, Operation, PeerMessage, SyncAnswer, TunnelMessage, Vote};
use sorrel_simulator::device::{DAY, MINUTE};
use sorrel_simulator::relay::{
    Cluster, ClusterOptions, FaultKind, MessageFilter, ReadMode, ScheduleOptions, StartDefect,
    Violation, run_schedule,
};
use sorrel_store::EntryState;
use sorrel_wire::CELL_BYTES;
use sorrel_wire::frame::NodeId;

use crate::start_rule::ROLLBACK_KINDS;
use crate::{A, B, C, MAILBOX, TestResult, start_cluster};

macro_rules! assert_violation {
    ($result:expr, $pattern:pat $(if $guard:expr)?) => {{
        let result = $result;
        assert!(matches!(result, Err($pattern) $(if $guard)?), "{result:?}");
    }};
}
pub(crate) use assert_violation;

fn find_appended_cells(message: &mut PeerMessage) -> Option<&mut CellList> {
    match message {
        PeerMessage::Write { write, .. } => match &mut Arc::make_mut(write).operation {
            Operation::Update { append, .. } => Some(append),
            _ => None,
        },
        _ => None,
    }
}

fn forge_probe_vote(message: &mut PeerMessage, state: EntryState) -> bool {
    if let PeerMessage::Vote {
        vote: Vote::Probed(states),
        ..
    } = message
    {
        states.fill(state);
    }
    true
}

fn hide_differences(_: NodeId, _: NodeId, message: &mut PeerMessage) -> bool {
    if let PeerMessage::SyncResponse(response) = message {
        response.answer = SyncAnswer::Equal;
    }
    true
}

/// Returns a cluster in which `C` has missed a cell, and no pull can find it.
fn start_with_hidden_difference() -> Result<Cluster, Violation> {
    let mut cluster = start_cluster()?;
    cluster.set_message_filter(Some(hide_differences));
    cluster.kill_node(C);
    cluster.store_cells(A, MAILBOX, 1)?;
    cluster.run_for(MINUTE)?;
    cluster.start_node(C);
    Ok(cluster)
}

#[test]
fn reports_a_confirmation_of_one_copy() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.set_message_filter(Some(|_, _, message| {
        find_appended_cells(message).map(CellList::clear);
        true
    }));
    assert_violation!(
        cluster.store_cells(A, MAILBOX, 1),
        Violation::PrematureConfirmation(_)
    );
    Ok(())
}

#[test]
fn reports_forged_probe_answers() -> TestResult {
    let probe_unsent_cell = |filter: MessageFilter| {
        let mut cluster = start_cluster()?;
        cluster.set_message_filter(Some(filter));
        let cells = cluster.create_cells(MAILBOX, 1);
        cluster.probe_cells(A, MAILBOX, &cells)
    };
    assert_violation!(
        probe_unsent_cell(|_, _, message| forge_probe_vote(message, EntryState::Live)),
        Violation::FalselyStored(_)
    );
    assert_violation!(
        probe_unsent_cell(|_, _, message| forge_probe_vote(message, EntryState::Tombstone)),
        Violation::FalselyRemoved(_)
    );
    Ok(())
}

#[test]
fn reports_a_changed_body() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.set_message_filter(Some(|_, _, message| {
        for cell in find_appended_cells(message).into_iter().flatten() {
            cell.body = Bytes::from_static(&[0; CELL_BYTES]).try_into().unwrap();
        }
        true
    }));
    cluster.store_cells(A, MAILBOX, 1)?;
    assert_violation!(cluster.wait_until_converged(), Violation::CorruptCell);
    assert_violation!(cluster.read_mailbox(B, MAILBOX), Violation::CorruptCell);
    Ok(())
}

#[test]
fn reports_caught_up_without_a_majority_read() -> TestResult {
    let mut cluster = start_with_hidden_difference()?;
    assert_violation!(
        cluster.read_mailbox(C, MAILBOX),
        Violation::PrematureCaughtUp(..)
    );
    Ok(())
}

#[test]
fn reports_replicas_that_stay_different() -> TestResult {
    let mut cluster = start_with_hidden_difference()?;
    assert_violation!(cluster.wait_until_converged(), Violation::Timeout { .. });
    Ok(())
}

#[test]
fn reports_a_stale_subscription() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.open_subscription(A, MAILBOX, ReadMode::Observe);
    cluster.run_for(MINUTE)?;
    cluster.set_message_filter(Some(|from, to, message| {
        hide_differences(from, to, message);
        to != A || !matches!(message, PeerMessage::Write { .. })
    }));
    cluster.store_cells(B, MAILBOX, 1)?;
    assert_violation!(cluster.run_for(MINUTE), Violation::StaleSubscription(..));
    Ok(())
}

#[test]
fn reports_a_cell_that_is_lost_with_every_disk() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.store_cells(A, MAILBOX, 1)?;
    for node_id in [A, B, C] {
        cluster.wipe_disk(node_id);
    }
    cluster.stop_faults();
    assert_violation!(cluster.verify_recovery(), Violation::LostCell(_));
    Ok(())
}

#[test]
fn reports_a_cluster_that_stays_unhealthy() -> TestResult {
    let mut cluster = start_cluster()?;
    cluster.set_map_service_available(false);
    cluster.wipe_disk(B);
    cluster.start_node(B);
    assert_violation!(cluster.wait_until_healthy(), Violation::Timeout { .. });
    Ok(())
}

#[test]
fn reports_tombstones_that_do_not_expire() -> TestResult {
    let mut cluster = Cluster::start(ClusterOptions {
        tombstone_retention: DAY,
        ..ClusterOptions::default()
    })?;
    cluster.store_cells(A, MAILBOX, 1)?;
    assert_violation!(cluster.verify_recovery(), Violation::Timeout { .. });
    Ok(())
}

#[test]
fn reports_a_false_rollback_detection() -> TestResult {
    assert_false_rollback_is_reported::<1>(start_cluster()?);

    let mut cluster = start_cluster()?;
    let added_id = cluster.add_node();
    cluster.drain_node(C);
    cluster.wait_until("the added node votes", |cluster| {
        cluster.get_status(added_id).voting_shard_count > 0
    })?;
    cluster.wait_until_healthy()?;
    assert_eq!(added_id, NodeId(3));
    assert_false_rollback_is_reported::<3>(cluster);
    Ok(())
}

fn assert_false_rollback_is_reported<const NODE_INDEX: u32>(mut cluster: Cluster) {
    let node_id = NodeId(NODE_INDEX);
    cluster.set_message_filter(Some(|_, to, message| {
        if let PeerMessage::Heartbeat(heartbeat) = message
            && to == NodeId(NODE_INDEX)
            && let Some(history) = &mut heartbeat.observed_history
        {
            history.position.0 += 1000;
        }
        true
    }));
    cluster.kill_node(node_id);
    cluster.start_node(node_id);
    assert_violation!(cluster.run_for(MINUTE), Violation::NeedlessIncarnation(id) if id == node_id);
}

/// No node contradicts another, and the pulls of whole shards find no difference. Any change to the
/// schedules redraws which seeds fail.
#[test]
fn random_schedules_find_a_node_that_votes_with_an_empty_disk() {
    assert_false_caught_up_is_found(&ScheduleOptions {
        fault_kinds: vec![FaultKind::Wipe, FaultKind::Kill, FaultKind::Partition],
        message_filter: Some(|_, _, message| {
            match message {
                PeerMessage::Heartbeat(heartbeat) => heartbeat.history.position.0 = 0,
                PeerMessage::SyncResponse(response) if response.mailbox.is_none() => {
                    response.answer = SyncAnswer::Equal;
                }
                _ => {}
            }
            true
        }),
        ..ScheduleOptions::default()
    });
}

#[test]
fn random_schedules_find_a_node_that_votes_with_a_rolled_back_disk() {
    assert_false_caught_up_is_found(&ScheduleOptions {
        fault_kinds: ROLLBACK_KINDS.to_vec(),
        start_defect: Some(StartDefect::UnprovenDiskVotes),
        ..ScheduleOptions::default()
    });
}

fn assert_false_caught_up_is_found(options: &ScheduleOptions) {
    let mut results = (0..200).map(|seed| {
        run_schedule(&ScheduleOptions {
            seed,
            ..options.clone()
        })
    });
    assert!(results.any(|result| matches!(result, Err(Violation::PrematureCaughtUp(..)))));
}

#[test]
fn random_schedules_find_a_tunnel_that_loses_pushed_cells() {
    let mut results = (0..40).map(|seed| {
        run_schedule(&ScheduleOptions {
            seed,
            fault_kinds: vec![FaultKind::MapOutage],
            message_filter: Some(|_, _, message| {
                if let PeerMessage::Tunnel(message) = message
                    && let TunnelMessage::Event { event, .. } = &mut **message
                    && let GatewayEvent::Push(_, push) = event
                {
                    push.cells.pop();
                }
                true
            }),
            ..ScheduleOptions::default()
        })
    });
    assert!(results.any(|result| matches!(result, Err(Violation::PrematureCaughtUp(..)))));
}
