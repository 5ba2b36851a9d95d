//! Each clause of the start rule has a rollback that is harmless with it, and gives a wrong answer without it.
//!
//! Heartbeats carry no log positions here, which would expose most of these rollbacks.

use std::time::Duration;

use sorrel_relay::StartClause;
use sorrel_relay::map::MapChange;
use sorrel_relay::message::PeerMessage;
use sorrel_simulator::device::SECOND;
use sorrel_simulator::relay::{
    Address, Cluster, ClusterOptions, DiskSnapshot, FaultKind, MailboxIndex, ReadMode, StartDefect,
    Violation,
};
use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;

use crate::{A, B, C, TestResult};

pub const ROLLBACK_KINDS: [FaultKind; 6] = [
    FaultKind::HiddenRollback,
    FaultKind::ErasedWitness,
    FaultKind::ShortRollback,
    FaultKind::RollbackDuringMove,
    FaultKind::DoubleRollback,
    FaultKind::RollbackWithDeclaredLoss,
];

/// With one shard it holds nothing, and with more it is the third witness of each other node.
const D: NodeId = NodeId(3);

const MOVE: MapChange = MapChange::StartMove {
    shard: ShardId(0),
    from: C,
    to: D,
};

/// Four nodes, and a mailbox whose replicas are `A`, `B` and `C`. `B` is the one that is rolled back.
struct Scenario {
    cluster: Cluster,
    mailbox: MailboxIndex,
}

#[track_caller]
fn assert_defect_is_found(
    defect: StartDefect,
    shard_count: u32,
    script: fn(&mut Scenario) -> TestResult,
) {
    let [correct, defective] = [None, Some(defect)].map(|start_defect| {
        let mut scenario = Scenario::start(shard_count, start_defect)?;
        script(&mut scenario)?;
        scenario.read_everywhere()?;
        scenario.cluster.set_message_filter(None);
        scenario.cluster.stop_faults();
        scenario.cluster.verify_recovery()
    });
    assert_eq!(correct, Ok(()));
    assert!(
        matches!(
            defective,
            Err(Violation::PrematureCaughtUp(..)
                | Violation::PrematureConfirmation(_)
                | Violation::IgnoredSeal(_))
        ),
        "{defect:?}: {defective:?}"
    );
}

impl Scenario {
    fn start(shard_count: u32, start_defect: Option<StartDefect>) -> Result<Self, Violation> {
        let mut cluster = Cluster::start(ClusterOptions {
            node_count: if shard_count == 1 { 3 } else { 4 },
            shard_count,
            mailbox_count: 16,
            hides_log_positions: true,
            start_defect,
            ..ClusterOptions::default()
        })?;
        if shard_count == 1 {
            cluster.add_node();
        }
        cluster.run_for(3 * SECOND)?;
        let mut mailboxes = (0..16).map(MailboxIndex);
        let mailbox = mailboxes.find(|mailbox| !cluster.list_replicas(*mailbox).contains(&D));
        Ok(Self {
            mailbox: mailbox.unwrap(),
            cluster,
        })
    }

    /// The oracle checks the answer, which may be a failure.
    fn try_append(&mut self, coordinator_id: NodeId) -> TestResult {
        let cells = self.cluster.create_cells(self.mailbox, 1);
        (self
            .cluster
            .update_mailbox(coordinator_id, self.mailbox, &cells, &[]))
        .map(drop)
    }

    /// Kills `node_id`, and confirms a cell on the two other replicas.
    fn store_without(&mut self, node_id: NodeId) -> TestResult {
        self.cluster.kill_node(node_id);
        self.cluster.run_for(SECOND)?;
        self.cluster.store_cells(D, self.mailbox, 1)?;
        // Until then the coordinator would pass the write on.
        self.cluster.run_for(2 * SECOND)
    }

    fn restore_b(&mut self, snapshot: &DiskSnapshot) {
        self.cluster.roll_back_disk(B, snapshot);
        self.cluster.start_node(B);
    }

    fn read_everywhere(&mut self) -> TestResult {
        self.cluster.run_for(10 * SECOND)?;
        for node_id in [A, B, C] {
            (self.cluster).open_subscription(node_id, self.mailbox, ReadMode::Observe);
        }
        self.cluster.run_for(5 * SECOND)
    }
}

/// The node stays a witness, but nobody can pull from it.
fn hide_data<const NODE_INDEX: u32>(_: NodeId, to: NodeId, message: &mut PeerMessage) -> bool {
    to != NodeId(NODE_INDEX) || !matches!(message, PeerMessage::SyncRequest(_))
}

/// The node gets no write, and pulls nothing.
fn withhold_data<const NODE_INDEX: u32>(
    from: NodeId,
    to: NodeId,
    message: &mut PeerMessage,
) -> bool {
    match message {
        PeerMessage::Write { .. } => to != NodeId(NODE_INDEX),
        PeerMessage::SyncRequest(_) => from != NodeId(NODE_INDEX),
        _ => true,
    }
}

/// `A` and `B` confirm a cell, and `B` is rolled back past it within one generation.
fn roll_back_within_generation(scenario: &mut Scenario) -> TestResult {
    let snapshot = scenario.cluster.take_snapshot(B);
    scenario.store_without(C)?;
    scenario
        .cluster
        .set_message_filter(Some(hide_data::<{ A.0 }>));
    scenario.restore_b(&snapshot);
    scenario.cluster.start_node(C);
    Ok(())
}

/// The snapshot names only `A`. Then `B` adds `C` and confirms a cell with it, of which `A` hears nothing.
fn roll_back_past_addition(scenario: &mut Scenario) -> TestResult {
    scenario.cluster.kill_node(C);
    scenario.cluster.run_for(5 * SECOND)?;
    let snapshot = scenario.cluster.take_snapshot(B);
    scenario.cluster.start_node(C);
    scenario.store_without(A)?;
    scenario
        .cluster
        .set_message_filter(Some(hide_data::<{ C.0 }>));
    scenario.restore_b(&snapshot);
    scenario.cluster.start_node(A);
    Ok(())
}

/// Returns a snapshot in which `B` has dropped `C`, which keeps voting.
fn separate_b_from_c(cluster: &mut Cluster) -> Result<DiskSnapshot, Violation> {
    cluster.block_link(B, C);
    cluster.run_for(8 * SECOND)?;
    Ok(cluster.take_snapshot(B))
}

#[test]
fn unproven_start_pulls_from_its_partners() {
    assert_defect_is_found(
        StartDefect::UnprovenDiskVotes,
        1,
        roll_back_within_generation,
    );
}

#[test]
fn clean_stop_keeps_the_start_pulls() {
    assert_defect_is_found(
        StartDefect::Clause(StartClause::StopKeepsStartPulls),
        1,
        |scenario| {
            roll_back_within_generation(scenario)?;
            scenario.cluster.run_for(5 * SECOND)?;
            scenario.cluster.shut_down_node(B);
            scenario.cluster.start_node(B);
            Ok(())
        },
    );
}

#[test]
fn runtime_file_has_the_position_of_each_vote() {
    assert_defect_is_found(StartDefect::StaleRuntimeFile, 1, |scenario| {
        let snapshot = scenario.cluster.take_snapshot(B);
        scenario.store_without(C)?;
        let cluster = &mut scenario.cluster;
        cluster.kill_node(A);
        cluster.roll_back_directory(B, &snapshot);
        cluster.start_node(B);
        cluster.start_node(C);
        Ok(())
    });
}

#[test]
fn vote_counts_only_with_partners() {
    assert_defect_is_found(StartDefect::VoteIgnoresPartners, 4, |scenario| {
        let snapshot = separate_b_from_c(&mut scenario.cluster)?;
        scenario
            .cluster
            .set_message_filter(Some(withhold_data::<{ A.0 }>));
        scenario.try_append(D)?;
        scenario.cluster.kill_node(C);
        scenario.restore_b(&snapshot);
        Ok(())
    });
}

#[test]
fn seal_counts_only_with_partners() {
    assert_defect_is_found(StartDefect::SealIgnoresPartners, 4, |scenario| {
        let cluster = &mut scenario.cluster;
        let snapshot = separate_b_from_c(cluster)?;
        cluster.slow_down_disk(A, 60 * SECOND);
        cluster.run_for(SECOND / 10)?;
        cluster.open_subscription(A, scenario.mailbox, ReadMode::Seal);
        cluster.run_for(SECOND)?;
        cluster.kill_node(A);
        cluster.kill_node(C);
        cluster.restore_disk(A);
        cluster.start_node(A);
        scenario.restore_b(&snapshot);
        scenario.cluster.run_for(10 * SECOND)?;
        scenario.try_append(D)
    });
}

#[test]
fn added_partner_is_pulled_from_after_a_rollback_past_its_addition() {
    for clause in [
        StartClause::AdditionNeedsGeneration,
        StartClause::HigherGenerationNeedsAllHolders,
    ] {
        assert_defect_is_found(StartDefect::Clause(clause), 1, roll_back_past_addition);
    }
}

#[test]
fn unproven_start_needs_more_than_half_of_the_witnesses() {
    assert_defect_is_found(
        StartDefect::Clause(StartClause::UnprovenStartNeedsMajority),
        1,
        |scenario| {
            roll_back_past_addition(scenario)?;
            scenario.cluster.kill_node(C);
            Ok(())
        },
    );
}

#[test]
fn witness_without_an_entry_does_not_count() {
    assert_defect_is_found(StartDefect::MissingEntryCounts, 4, |scenario| {
        roll_back_past_addition(scenario)?;
        scenario.cluster.kill_node(C);
        scenario.cluster.wipe_disk(D);
        scenario.cluster.start_node(D);
        Ok(())
    });
}

#[test]
fn half_of_the_witnesses_count_only_with_the_tie_breaker() {
    assert_defect_is_found(
        StartDefect::Clause(StartClause::HalfNeedsTieBreaker),
        1,
        |scenario| {
            scenario.store_without(C)?;
            scenario.cluster.shut_down_machine(B);
            let snapshot = scenario.cluster.take_snapshot(B);
            scenario.cluster.start_node(B);
            scenario.store_without(C)?;
            scenario.cluster.kill_node(A);
            scenario.restore_b(&snapshot);
            scenario.cluster.start_node(C);
            Ok(())
        },
    );
}

/// The coordinator has the vote of `B`, and its request reaches `A` only after `B` has started again and run
/// for `delay`. With `is_suspended`, the coordinator's clock stands still meanwhile.
fn delay_request_past_restore(
    scenario: &mut Scenario,
    delay: Duration,
    is_suspended: bool,
) -> TestResult {
    scenario.try_append(D)?;
    let (cluster, mailbox) = (&mut scenario.cluster, scenario.mailbox);
    cluster.run_for(SECOND)?;
    let snapshot = cluster.take_snapshot(B);
    cluster.set_message_filter(Some(|from, to, message| {
        !matches!(message, PeerMessage::SyncRequest(_))
            && withhold_data::<{ C.0 }>(from, to, message)
    }));
    cluster.block_direction(Address::Node(D), Address::Node(A));
    let cells = cluster.create_cells(mailbox, 1);
    cluster.start_append(D, mailbox, &cells);
    cluster.run_for(SECOND / 10)?;
    // The gateway repeats the write.
    cluster.set_message_filter(Some(|_, to, message| {
        to == A || !matches!(message, PeerMessage::Write { .. })
    }));
    if is_suspended {
        cluster.pause_node(D);
    }
    scenario.restore_b(&snapshot);
    let cluster = &mut scenario.cluster;
    cluster.run_for(delay)?;
    cluster.set_message_filter(Some(|from, to, message| match message {
        PeerMessage::Write { .. } => to == A,
        _ => hide_data::<{ A.0 }>(from, to, message),
    }));
    if is_suspended {
        cluster.resume_suspended_node(D, delay);
    }
    cluster.heal_network();
    Ok(())
}

#[test]
fn start_pull_waits_until_earlier_votes_have_expired() {
    assert_defect_is_found(
        StartDefect::Clause(StartClause::PullAwaitsVoteExpiry),
        1,
        |scenario| delay_request_past_restore(scenario, SECOND, false),
    );
}

#[test]
fn suspended_coordinator_counts_no_vote_from_before_a_restore() {
    assert_defect_is_found(StartDefect::VoteIgnoresProcesses, 1, |scenario| {
        delay_request_past_restore(scenario, 3 * SECOND, true)
    });
}

/// Of three nodes, an unproven start would wait for the dead one.
#[test]
fn paused_or_isolated_node_votes_again_beside_a_dead_one() -> TestResult {
    for interrupt_node in [Cluster::pause_node, Cluster::isolate_node] {
        let mut cluster = Cluster::start(ClusterOptions::default())?;
        cluster.kill_node(A);
        interrupt_node(&mut cluster, B);
        cluster.run_for(60 * SECOND)?;
        cluster.kill_node(C);
        cluster.start_node(C);
        cluster.heal_network();
        cluster.start_node(B);
        cluster.run_for(5 * SECOND)?;
        cluster.store_cells(B, MailboxIndex(0), 1)?;
    }
    Ok(())
}

/// The snapshot names only `C`, which hands the shard to `D` while `B` is down.
#[test]
fn departed_partner_is_replaced_by_all_holders() {
    assert_defect_is_found(
        StartDefect::Clause(StartClause::DepartedPartnerNeedsAllHolders),
        1,
        |scenario| {
            scenario.cluster.kill_node(A);
            scenario.cluster.run_for(5 * SECOND)?;
            let snapshot = scenario.cluster.take_snapshot(B);
            scenario.store_without(A)?;
            let cluster = &mut scenario.cluster;
            cluster.kill_node(B);
            cluster.set_message_filter(Some(withhold_data::<{ A.0 }>));
            cluster.start_node(A);
            cluster.submit_change(MOVE);
            cluster.wait_until("the move ends", |cluster| {
                !cluster.get_map().get_shard(ShardId(0)).is_holder(C)
            })?;
            cluster.set_message_filter(Some(|from, to, message| {
                hide_data::<{ C.0 }>(from, to, message) && hide_data::<{ D.0 }>(from, to, message)
            }));
            scenario.restore_b(&snapshot);
            Ok(())
        },
    );
}

/// `D` joins from `B`, which is rolled back to the old epoch and confirms a cell with `C`. `D` then joins from `A`.
#[test]
fn rollback_does_not_undo_the_fence_of_a_join() {
    assert_defect_is_found(
        StartDefect::Clause(StartClause::JoinNeedsGeneration),
        1,
        |scenario| {
            let cluster = &mut scenario.cluster;
            cluster.set_message_filter(Some(withhold_data::<{ D.0 }>));
            cluster.submit_change(MOVE);
            cluster.run_for(3 * SECOND)?;
            let snapshot = cluster.take_snapshot(B);
            for node_id in [A, B, C] {
                cluster.block_direction(Address::MapService, Address::Node(node_id));
            }
            cluster.set_message_filter(Some(|from, to, message| {
                let is_hidden_map = matches!(message, PeerMessage::Map(..)) && (to == A || to == C);
                !is_hidden_map && withhold_data::<{ A.0 }>(from, to, message)
            }));
            cluster.run_for(4 * SECOND)?;
            cluster.block_link(B, D);
            scenario.restore_b(&snapshot);
            scenario.cluster.run_for(3 * SECOND)?;
            scenario.try_append(C)?;
            scenario.cluster.kill_node(B);
            scenario.cluster.kill_node(C);
            scenario.cluster.set_message_filter(None);
            Ok(())
        },
    );
}
