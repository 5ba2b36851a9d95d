use super::*;
use crate::composition::{assert_safe, find_counterexample};

const THREE_NODES: StartModel = StartModel {
    replicas: [A | B | C; 2],
    witnesses: [A | C; 2],
    max_generation: 3,
    is_coarse: false,
    witness_fault: None,
    omitted_rule: None,
};

const FOUR_NODES: StartModel = StartModel {
    witnesses: [A | C | D; 2],
    max_generation: 2,
    witness_fault: Some(WitnessFault::Erased),
    ..THREE_NODES
};

fn build_move(before: Nodes, after: Nodes) -> StartModel {
    StartModel {
        replicas: [before, after],
        is_coarse: true,
        witness_fault: None,
        ..FOUR_NODES
    }
}

#[test]
fn three_nodes_hide_no_write() {
    assert_safe(THREE_NODES);
}

#[test]
fn erased_witness_hides_no_write() {
    assert_safe(FOUR_NODES);
}

#[test]
fn five_replicas_hide_no_write() {
    assert_safe(StartModel {
        replicas: [A | B | C | D | E; 2],
        witnesses: [A | C | D | E; 2],
        max_generation: 1,
        is_coarse: true,
        ..THREE_NODES
    });
}

#[test]
fn growing_pod_hides_no_write() {
    assert_safe(StartModel {
        witnesses: [A | C, A | C | D | E],
        max_generation: 2,
        is_coarse: true,
        ..THREE_NODES
    });
}

#[test]
fn move_in_which_the_restored_node_stays_hides_no_write() {
    assert_safe(build_move(A | B | C, A | B | D));
}

#[test]
fn move_in_which_the_restored_node_leaves_hides_no_write() {
    assert_safe(build_move(A | B | C, A | C | D));
}

#[test]
fn move_in_which_the_restored_node_joins_hides_no_write() {
    assert_safe(build_move(A | C | D, A | B | C));
}

#[test]
fn write_is_hidden_without_any_one_rule() {
    let cases = [
        (Rule::VoteNeedsPartners, THREE_NODES),
        (Rule::AdditionNeedsGeneration, THREE_NODES),
        (Rule::UnprovenStartNeedsMajority, THREE_NODES),
        (Rule::HalfNeedsTieBreaker, THREE_NODES),
        (Rule::HigherGenerationNeedsAllHolders, THREE_NODES),
        (Rule::StopRecordNeedsWitnesses, THREE_NODES),
        (Rule::StopKeepsStartPulls, THREE_NODES),
        (Rule::VoteNeedsStartPulls, THREE_NODES),
        (Rule::VoteNamesProcesses, THREE_NODES),
        (Rule::RestoreEndsProcess, THREE_NODES),
        (Rule::WitnessNeedsEntry, FOUR_NODES),
        (Rule::JoinNeedsGeneration, build_move(A | B | C, A | B | D)),
        (Rule::JoinNeedsGeneration, build_move(A | C | D, A | B | C)),
        (
            Rule::DepartedPartnerNeedsAllHolders,
            build_move(A | B | C, A | B | D),
        ),
    ];
    for (rule, model) in cases {
        let actions = find_counterexample(
            StartModel {
                omitted_rule: Some(rule),
                ..model
            },
            IS_WRITE_VISIBLE,
        );
        let is_restore =
            |action| matches!(action, Action::Restore | Action::ExchangeDiskAndSnapshot);
        assert!(actions.into_iter().any(is_restore), "{rule:?}");
    }
}

/// It cannot be told from a restart of both nodes at the time of their snapshots.
#[test]
fn write_is_hidden_if_a_witness_is_restored_too() {
    let fault = WitnessFault::Restored;
    let actions = find_counterexample(
        StartModel {
            witness_fault: Some(fault),
            ..FOUR_NODES
        },
        IS_WRITE_VISIBLE,
    );
    assert!(actions.contains(&Action::FailWitness(fault)));
}
