//! A fixed subset of the random schedules.

use std::ops::Range;

use sorrel_simulator::device::{
    Profile, RunSummary, ScheduleOptions, map_in_parallel, run_schedule,
};

#[test]
fn keeps_every_promise_under_random_faults() {
    let summaries = run_seeds(0..100, Profile::Delivery);
    let evicting_runs = summaries
        .iter()
        .filter(|run| run.traffic.released_cells > 0);
    assert!(evicting_runs.count() >= 25, "the schedules rarely evict");
}

#[test]
fn keeps_every_promise_under_roster_churn_and_restores() {
    let summaries = run_seeds(0..150, Profile::Lifecycle);
    let sum = |get_count: fn(&RunSummary) -> u64| summaries.iter().map(get_count).sum::<u64>();
    assert!(sum(|run| run.blob_count) > 5000);
    assert!(sum(|run| run.copy_count) > 150);
    assert!(sum(|run| run.loss_counts.0.values().sum()) > 0);
}

#[test]
fn keeps_every_promise_with_backlogs_and_low_memory_processes() {
    let summaries = run_seeds(0..40, Profile::Backlog);
    assert!(summaries.iter().map(|run| run.blob_count).sum::<u64>() > 10_000);
}

/// In these runs, a request to a copy for lost records stays stored after its answer, or a copy has a
/// part of a status for its earlier ID or of a lost blob.
#[test]
fn deletes_leftover_fragments_in_groups_with_copies() {
    for seed in [100_037, 100_295, 100_368, 100_884, 201_429] {
        run_seeds(seed..seed + 1, Profile::Backlog);
    }
}

#[test]
fn delivers_every_blob_although_the_relay_loses_everything() {
    let summaries = run_seeds(0..50, Profile::RelayWipe);
    assert!(summaries.iter().map(|run| run.blob_count).sum::<u64>() > 1000);
}

#[test]
fn keeps_every_promise_while_apps_delete_and_replace_blobs() {
    let summaries = run_seeds(0..100, Profile::Deletion);
    assert!(summaries.iter().map(|run| run.blob_count).sum::<u64>() > 5000);
}

#[test]
fn keeps_every_promise_with_backlogs_above_the_free_space() {
    let summaries = run_seeds(0..64, Profile::SizedDisks);
    assert!(summaries.iter().map(|run| run.blob_count).sum::<u64>() > 4500);
}

/// Bug 83.1.
#[test]
fn takes_a_repair_answer_in_portions_that_arrives_in_random_order() {
    for seed in [83_300_108, 83_300_399] {
        run_seeds(seed..seed + 1, Profile::SizedDisks);
    }
}

/// Bug 83.5.
#[test]
fn new_device_may_acknowledge_a_deferred_deletion_while_its_inbox_is_hidden() {
    run_seeds(81_055_562..81_055_563, Profile::Notes);
}

/// Bug 83.3.
#[test]
fn dormant_check_ends_at_a_copy_that_a_delayed_token_reveals() {
    run_seeds(81_051_055..81_051_056, Profile::Deletion);
}

/// Bugs 57.1 and 57.2.
#[test]
fn keeps_every_promise_with_quarantined_deletions_after_relay_losses() {
    for seed in [57_000_092, 57_000_204] {
        run_seeds(seed..seed + 1, Profile::Deletion);
    }
}

/// Bug 57.6.
#[test]
fn dormant_check_does_not_start_with_an_unfinished_removal() {
    for seed in [57_300_443, 58_002_061] {
        run_seeds(seed..seed + 1, Profile::Deletion);
    }
}

/// Bug 67.4.
#[test]
fn first_deletion_of_a_removed_copy_follows_the_blobs_of_its_original() {
    run_seeds(67_060_606..67_060_607, Profile::Deletion);
}

/// Bug 65.3.
#[test]
fn deleted_blobs_behind_a_fork_are_not_reported_as_lost() {
    run_seeds(67_070_792..67_070_793, Profile::Notes);
}

/// Bug 57.4.
#[test]
fn copy_applies_the_deletion_of_a_former_member_before_it_is_synced() {
    run_seeds(57_200_629..57_200_630, Profile::Deletion);
}

#[test]
fn shows_the_same_notes_on_every_member_and_in_the_archive() {
    let summaries = run_seeds(0..100, Profile::Notes);
    assert!(summaries.iter().map(|run| run.blob_count).sum::<u64>() > 3000);
}

#[test]
fn wakes_every_registered_member_after_random_faults() {
    let summaries = run_seeds(0..40, Profile::WakeUps);
    assert!(
        summaries
            .iter()
            .map(|run| run.wake_up_check_count)
            .sum::<u64>()
            > 50
    );
}

#[test]
fn delivers_every_blob_in_short_syncs() {
    let summaries = run_seeds(0..30, Profile::ShortSyncs);
    assert!(summaries.iter().map(|run| run.copy_count).sum::<u64>() >= 3);
}

#[test]
fn last_holder_deposits_every_sent_blob_after_interrupted_releases() {
    let summaries = run_seeds(0..100, Profile::LastHolder);
    let evicting_runs = summaries
        .iter()
        .filter(|run| run.traffic.released_cells > 0);
    assert!(evicting_runs.count() >= 50, "the schedules rarely evict");
}

/// Known issue 81.10.
#[test]
#[should_panic(expected = "false loss: device8 reports blob589, which the member device9+1 holds")]
fn reports_no_blob_as_lost_that_a_copy_holds_behind_a_gap() {
    run_schedule(ScheduleOptions {
        seed: 81065558,
        profile: Profile::Deletion,
        cluster: None,
        is_tracing: false,
    });
}

#[test]
fn the_same_seed_gives_the_same_trace() {
    let list_digests = || -> Vec<u64> {
        let summaries = run_seeds(0..10, Profile::Lifecycle);
        summaries.iter().map(|run| run.trace_digest).collect()
    };
    let digests = list_digests();
    assert_eq!(digests, list_digests());
    assert_ne!(digests[0], digests[1]);
}

fn run_seeds(seeds: Range<u64>, profile: Profile) -> Vec<RunSummary> {
    map_in_parallel(seeds, 4.try_into().unwrap(), |seed| {
        run_schedule(ScheduleOptions {
            seed,
            profile,
            cluster: None,
            is_tracing: false,
        })
    })
}
