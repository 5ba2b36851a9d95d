//! An exhaustive model check of the epoch fence and the rejoin rule.

mod model;

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model};

use self::model::{Action, IS_ALWAYS_READ, IS_NEVER_LOST, Proposal, Replication, Rule};

const THREAD_COUNT: usize = 4;

fn build_model(replica_count: u32, move_count: u8, wipe_count: u8) -> Replication {
    Replication {
        replica_count,
        spare_count: move_count.min(1).into(),
        move_count,
        wipe_count,
        dropped_rule: None,
    }
}

fn assert_safe(model: Replication) {
    let checker = model.checker().threads(THREAD_COUNT);
    let checker = checker
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!("{model:?}: state_count={}", checker.unique_state_count());
    checker.assert_properties();
}

/// Returns a short sequence of actions that violates `property` once `rule` is dropped.
fn find_counterexample(model: Replication, rule: Rule, property: &'static str) -> Vec<Action> {
    let model = Replication {
        dropped_rule: Some(rule),
        ..model
    };
    let goal = HasDiscoveries::AnyOf(BTreeSet::from([property]));
    let checker = model.checker().finish_when(goal).spawn_bfs().join();
    let actions = checker.assert_any_discovery(property).into_actions();
    println!("without {rule:?}: {actions:?}");
    actions
}

fn count_actions(actions: &[Action], is_match: fn(&Action) -> bool) -> usize {
    actions.iter().filter(|action| is_match(action)).count()
}

#[test]
fn three_replicas_are_safe_under_a_move_and_a_wipe() {
    assert_safe(build_model(3, 1, 1));
}

#[test]
fn three_replicas_are_safe_under_successive_wipes() {
    assert_safe(build_model(3, 0, 3));
}

#[test]
fn three_replicas_are_safe_under_successive_moves() {
    assert_safe(build_model(3, 2, 0));
}

#[test]
fn five_replicas_are_safe_under_a_wipe() {
    assert_safe(build_model(5, 0, 1));
}

#[test]
#[ignore = "takes minutes; run it after a change to the map or the join"]
fn larger_models_are_safe() {
    for (replica_count, move_count, wipe_count) in [(5, 1, 0), (5, 0, 2), (3, 1, 2)] {
        assert_safe(build_model(replica_count, move_count, wipe_count));
    }
}

/// A move ends, a write of the old epoch is confirmed on the replaced replica and one other, the
/// first deletes the shard and the second loses its disk.
#[test]
fn move_loses_a_cell_without_each_part_of_the_fence() {
    for rule in [Rule::Fence, Rule::DurableFence, Rule::FencedSources] {
        let actions = find_counterexample(build_model(3, 1, 1), rule, IS_NEVER_LOST);
        let is_join = |action: &Action| matches!(action, Action::Commit(Proposal::FinishJoin(..)));
        assert_eq!(count_actions(&actions, is_join), 1);
        assert_eq!(
            count_actions(&actions, |action| matches!(action, Action::Move { .. })),
            1
        );
    }
}

#[test]
fn read_misses_a_cell_if_votes_of_two_epochs_are_added() {
    let actions = find_counterexample(
        build_model(3, 1, 1),
        Rule::SingleEpochQuorum,
        IS_ALWAYS_READ,
    );
    let epochs = actions.iter().filter_map(|action| match action {
        Action::Write(_, epoch) => Some(epoch),
        _ => None,
    });
    assert_eq!(epochs.collect::<BTreeSet<_>>().len(), 2);
}

/// A wiped replica copies from the one that lacks the cell, and the other holder is then wiped.
#[test]
fn rejoin_from_one_source_loses_a_cell() {
    let actions = find_counterexample(build_model(3, 0, 2), Rule::MajorityOfSources, IS_NEVER_LOST);
    assert_eq!(
        count_actions(&actions, |action| matches!(action, Action::Pull { .. })),
        1
    );
    assert_eq!(
        count_actions(&actions, |action| matches!(action, Action::Wipe(_))),
        2
    );
}

#[test]
fn read_misses_a_cell_if_a_wiped_replica_votes_at_once() {
    let actions = find_counterexample(build_model(3, 0, 1), Rule::NewIncarnation, IS_ALWAYS_READ);
    assert_eq!(
        count_actions(&actions, |action| matches!(action, Action::Wipe(_))),
        1
    );
}
