//! The `simulate` subcommand.

use std::process::ExitCode;

use super::oracle::LossCounts;
use super::schedule::{Profile, RunSummary, ScheduleOptions, run_schedule};
use crate::engine::sweep::SweepArguments;
use crate::relay::{self, FaultKind};

/// Arguments of `sorrel-sim simulate`.
#[derive(Debug, clap::Args)]
pub struct SimulateArguments {
    #[command(flatten)]
    sweep: SweepArguments,
    /// The operations that schedules draw from.
    #[arg(long, value_enum, default_value_t = Profile::Lifecycle)]
    profile: Profile,
    /// Use real gateways and nodes with their own faults instead of the model relay.
    #[arg(long)]
    cluster: bool,
    /// The kinds of fault to inject into the cluster [default: a random half for each seed].
    #[arg(long, value_enum, value_delimiter = ',', requires = "cluster")]
    faults: Vec<FaultKind>,
}

/// Runs the seeds, prints each failing one and a summary, and fails if any seed does.
pub fn run_simulate_command(arguments: &SimulateArguments) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(
        !arguments.cluster
            || !matches!(
                arguments.profile,
                Profile::RelayWipe | Profile::ShortSyncs | Profile::LastHolder
            ),
        "--profile relay-wipe needs the model relay, as do short-syncs and last-holder, so it excludes --cluster"
    );
    let run_seed = |seed| {
        let options = ScheduleOptions {
            seed,
            profile: arguments.profile,
            cluster: arguments.cluster.then(|| relay::ScheduleOptions {
                seed,
                fault_kinds: arguments.faults.clone(),
                is_tracing: arguments.sweep.trace,
                ..relay::ScheduleOptions::default()
            }),
            is_tracing: arguments.sweep.trace,
        };
        Ok(run_schedule(options))
    };
    arguments.sweep.run_seeds(run_seed, format_totals)
}

fn format_totals(summaries: Vec<RunSummary>) -> String {
    let sum = |get_value: fn(&RunSummary) -> u64| summaries.iter().map(get_value).sum::<u64>();
    let mut loss_counts = LossCounts::default();
    (summaries.iter()).for_each(|summary| loss_counts.add(&summary.loss_counts));
    let clusters = summaries.iter().filter_map(|summary| summary.cluster);
    let cluster_totals =
        (clusters.reduce(std::ops::Add::add)).map(|total| format!("\ncluster: {total}"));
    format!(
        "simulated_days={} blobs={} inbox_blobs={} epochs={} copies={} appended_cells={} \
         released_cells={} {loss_counts} seeds_with_loss={} blocked_groups={} trace_digest={:016x}{}",
        sum(|summary| summary.duration.as_secs()) / 86_400,
        sum(|summary| summary.blob_count),
        sum(|summary| summary.inbox_blob_count),
        sum(|summary| summary.epoch_count),
        sum(|summary| summary.copy_count),
        sum(|summary| summary.traffic.appended.data_cells + summary.traffic.appended.control_cells),
        sum(|summary| summary.traffic.released_cells),
        sum(|summary| (!summary.loss_counts.0.is_empty()).into()),
        sum(|summary| summary.is_blocked.into()),
        (summaries.iter()).fold(0, |digest, summary| digest ^ summary.trace_digest),
        cluster_totals.unwrap_or_default(),
    )
}
