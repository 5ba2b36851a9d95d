//! A fixed subset of the random schedules.

use std::num::NonZeroUsize;

use sorrel_simulator::device::map_in_parallel;
use sorrel_simulator::relay::{FaultKind, ScheduleOptions, Statistics, run_schedule};

use crate::start_rule::ROLLBACK_KINDS;

fn run_seed(seed: u64) -> Statistics {
    let options = ScheduleOptions {
        seed,
        ..ScheduleOptions::default()
    };
    run_schedule(&options).unwrap_or_else(|violation| panic!("seed={seed}: {violation}"))
}

#[test]
fn random_schedules_keep_every_promise() {
    let runs = map_in_parallel(0..32, NonZeroUsize::new(4).unwrap(), run_seed);
    let total = runs.into_iter().reduce(std::ops::Add::add).unwrap();

    // Any change of a node redraws the schedules, so these seeds may omit a rare kind.
    for (kind, count) in total.fault_counts {
        let injects_kind = |seed| {
            let options = ScheduleOptions {
                seed,
                fault_kinds: vec![kind, FaultKind::Kill],
                ..ScheduleOptions::default()
            };
            let statistics = run_schedule(&options)
                .unwrap_or_else(|violation| panic!("{kind:?} seed={seed}: {violation}"));
            (statistics.fault_counts.into_iter()).any(|(other, count)| other == kind && count > 0)
        };
        assert!(
            count > 0 || (0..32).any(injects_kind),
            "no seed injects {kind:?}"
        );
    }
    assert!(
        total.confirmed_cells > 10_000 && total.audited_answers > 100,
        "{total:?}"
    );
    assert!(
        total.refused_updates > 0 && total.finished_joins > 0,
        "{total:?}"
    );
    assert!(
        total.slot_values > 1000 && total.sealed_writes > 1000 && total.final_drains > 100,
        "{total:?}"
    );
    assert!(
        total.hedged_writes > 1000 && total.evacuated_subscriptions > 100,
        "{total:?}"
    );
    assert!(total.reported_tokens > 1000, "{total:?}");
    assert!(
        total.forwarded_pushes > 100 && total.detoured_writes > 100,
        "{total:?}"
    );
}

#[test]
fn same_seed_gives_the_same_trace() {
    let [first, second, other] = [100, 100, 101].map(run_seed);
    assert_eq!(first, second);
    assert_ne!(first.trace_digest, other.trace_digest);
}

#[test]
fn rollbacks_alone_keep_every_promise() {
    map_in_parallel(0..8, NonZeroUsize::new(4).unwrap(), |seed| {
        let options = ScheduleOptions {
            seed,
            fault_kinds: ROLLBACK_KINDS.to_vec(),
            ..ScheduleOptions::default()
        };
        run_schedule(&options).unwrap_or_else(|violation| panic!("seed={seed}: {violation}"))
    });
}
