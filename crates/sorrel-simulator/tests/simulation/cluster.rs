//! Random schedules of real devices, gateways and nodes, and defects that they must find.

use std::sync::Arc;

use sorrel_relay::message::{Operation, PeerMessage};
use sorrel_simulator::device::{
    Profile, RunSummary, ScheduleOptions, map_in_parallel, run_schedule,
};
use sorrel_simulator::relay::{self, FaultKind};
use sorrel_wire::frame::{DownstreamBody, DownstreamFrame, Failure, GatewayFrame};

fn build_options(seed: u64, cluster: relay::ScheduleOptions) -> ScheduleOptions {
    ScheduleOptions {
        seed,
        profile: Profile::Lifecycle,
        cluster: Some(relay::ScheduleOptions { seed, ..cluster }),
        is_tracing: false,
    }
}

fn run_seed(seed: u64) -> RunSummary {
    run_schedule(build_options(seed, relay::ScheduleOptions::default()))
}

#[test]
fn keeps_every_promise_under_faults_of_devices_gateways_and_nodes() {
    let runs = map_in_parallel(0..16, 4.try_into().unwrap(), run_seed);
    assert!(runs.iter().map(|run| run.inbox_blob_count).sum::<u64>() > 500);
    assert!(runs.iter().any(|run| run.traffic.released_cells > 0));
    assert!(runs.iter().any(|run| run.copy_count > 0));

    let clusters = runs.iter().map(|run| run.cluster.unwrap());
    let total = clusters.reduce(std::ops::Add::add).unwrap();
    for (kind, count) in total.fault_counts {
        let is_expected =
            !relay::MAJORITY_FAULT_KINDS.contains(&kind) && kind != FaultKind::SlowCpu;
        assert_eq!(count > 0, is_expected, "{kind:?} has count={count}");
    }
    assert!(
        total.finished_joins > 0 && total.forwarded_pushes > 0,
        "{total}"
    );
    assert!(
        total.hedged_writes > 0 && total.evacuated_subscriptions > 0,
        "{total}"
    );
}

#[test]
fn the_same_seed_gives_the_same_run() {
    let [first, second, other] = [100, 100, 101].map(run_seed);
    assert_eq!(first.trace_digest, second.trace_digest);
    assert_eq!(first.cluster, second.cluster);
    assert_ne!(first.cluster, other.cluster);
}

/// Runs seeds until one panics.
fn search_seeds(cluster: relay::ScheduleOptions) {
    for seed in 0..20 {
        run_schedule(build_options(seed, cluster.clone()));
    }
}

#[test]
#[should_panic(expected = "CellIndex")]
fn finds_replicas_that_vote_without_storing() {
    let cluster = relay::ScheduleOptions {
        fault_kinds: vec![FaultKind::MapOutage],
        message_filter: Some(|_, _, message| {
            if let PeerMessage::Write { write, .. } = message
                && let Operation::MarkedAppend { append, .. } = &mut Arc::make_mut(write).operation
            {
                append.clear();
            }
            true
        }),
        ..relay::ScheduleOptions::default()
    };
    search_seeds(cluster);
}

#[test]
#[should_panic(expected = "the gateway has abandoned")]
fn finds_a_gateway_that_hides_the_loss_of_a_node() {
    let cluster = relay::ScheduleOptions {
        fault_kinds: vec![FaultKind::Kill],
        frame_filter: Some(|frame| {
            let body = DownstreamBody::Failure(Failure::Unavailable);
            !matches!(frame, GatewayFrame::Forward(DownstreamFrame { body: other, .. }) if *other == body)
        }),
        ..relay::ScheduleOptions::default()
    };
    search_seeds(cluster);
}
