//! A fixed subset of the random schedules, and proof that the checks can fail.

use std::ops::Range;
use std::process::Command;

use sorrel_sim::simulate::{
    Presence, Profile, RunSummary, ScheduleOptions, Simulation, map_in_parallel, run_schedule,
};
use sorrel_sync::SeededBug;

use crate::send_until_sent;

#[test]
fn keeps_every_promise_under_random_faults() {
    let summaries = run_seeds(0..100, Profile::Delivery, None);
    let evicting_runs = summaries
        .iter()
        .filter(|run| run.traffic.released_cells > 0);
    assert!(evicting_runs.count() >= 25, "the schedules rarely evict");
}

#[test]
fn keeps_every_promise_under_roster_churn_and_restores() {
    let summaries = run_seeds(0..100, Profile::Lifecycle, None);
    assert!(summaries.iter().map(|run| run.blob_count).sum::<u64>() > 5000);
}

#[test]
fn the_same_seed_gives_the_same_trace() {
    let list_digests = || -> Vec<u64> {
        let summaries = run_seeds(0..10, Profile::Lifecycle, None);
        summaries.iter().map(|run| run.trace_digest).collect()
    };
    let digests = list_digests();
    assert_eq!(digests, list_digests());
    assert_ne!(digests[0], digests[1]);
}

#[test]
#[should_panic(expected = "unsafe release")]
fn detects_a_release_on_one_holder() {
    run_seeds(
        0..20,
        Profile::Delivery,
        Some(SeededBug::ReleaseOnOneHolder),
    );
}

#[test]
#[should_panic(expected = "early prune")]
fn detects_early_pruning() {
    run_seeds(0..20, Profile::Delivery, Some(SeededBug::PruneEarly));
}

#[test]
#[should_panic(expected = "Lost")]
fn detects_the_loss_of_a_sent_blob() {
    let mut simulation = Simulation::from_seed(1);
    let [author, recipient] = simulation.create_group();
    simulation.set_presence(recipient, Presence::Asleep);
    send_until_sent(&mut simulation, author, 1);
    simulation.destroy(author);
    simulation.wipe_relay();
    simulation.set_presence(recipient, Presence::Online);
    simulation.run_until_converged();
}

#[test]
#[should_panic(expected = "no silence")]
fn detects_traffic_in_the_silent_period() {
    let mut simulation = Simulation::from_seed(2);
    let [author, sleeper] = simulation.create_group();
    simulation.set_presence(sleeper, Presence::Asleep);
    // The author keeps probing this copy.
    send_until_sent(&mut simulation, author, 1);
    simulation.assert_silence();
}

#[test]
fn commands_report_a_closed_standard_output_without_a_panic() {
    for subcommand in ["simulate", "simulate-relay"] {
        let (_, writer) = std::io::pipe().unwrap();
        let output = Command::new(env!("CARGO_BIN_EXE_sorrel-sim"))
            .args([subcommand, "--seed", "1", "--trace"])
            .stdout(writer)
            .output()
            .unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(
            stderr.starts_with("error: cannot write to standard output"),
            "{stderr}"
        );
        assert_eq!(output.status.code(), Some(1));
    }
}

fn run_seeds(
    seeds: Range<u64>,
    profile: Profile,
    seeded_bug: Option<SeededBug>,
) -> Vec<RunSummary> {
    map_in_parallel(seeds, 4.try_into().unwrap(), |seed| {
        run_schedule(ScheduleOptions {
            seed,
            profile,
            seeded_bug,
            is_tracing: false,
        })
    })
}
