//! The `simulate` subcommand.

use std::any::Any;
use std::num::NonZeroUsize;
use std::panic;
use std::process::ExitCode;

use sorrel_sync::SeededBug;

use super::parallel::map_in_parallel;
use super::schedule::{Profile, RunSummary, ScheduleOptions, run_schedule};

/// Arguments of `sorrel-sim simulate`.
#[derive(Debug, clap::Args)]
pub struct SimulateArguments {
    /// The first seed.
    #[arg(long)]
    seed: u64,
    /// Number of consecutive seeds to run.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    count: u64,
    /// The operations that schedules draw from.
    #[arg(long, value_enum, default_value_t = Profile::Lifecycle)]
    profile: Profile,
    /// Number of threads [default: one per core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Print every operation, fault, event and relay update of the run.
    #[arg(long, conflicts_with = "count")]
    trace: bool,
    /// Give every device a deliberate defect, which the checks must report.
    #[arg(long, value_enum)]
    seeded_bug: Option<SeededBugName>,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum SeededBugName {
    ReleaseOnOneHolder,
    PruneEarly,
}

/// Runs the seeds, prints each failing one and a summary, and fails if any seed does.
pub fn run_simulate_command(arguments: &SimulateArguments) -> anyhow::Result<ExitCode> {
    let end_seed = (arguments.seed.checked_add(arguments.count))
        .ok_or_else(|| anyhow::anyhow!("--seed plus --count exceeds {}", u64::MAX))?;
    let thread_count = arguments
        .threads
        .map_or_else(std::thread::available_parallelism, Ok)?;
    if arguments.count > 1 {
        // One line per failing seed. A run of that seed alone prints the location and backtrace.
        panic::set_hook(Box::new(|_| {}));
    }
    let results = map_in_parallel(arguments.seed..end_seed, thread_count, |seed| {
        let options = ScheduleOptions {
            seed,
            profile: arguments.profile,
            seeded_bug: arguments.seeded_bug.map(|name| match name {
                SeededBugName::ReleaseOnOneHolder => SeededBug::ReleaseOnOneHolder,
                SeededBugName::PruneEarly => SeededBug::PruneEarly,
            }),
            is_tracing: arguments.trace,
        };
        panic::catch_unwind(|| run_schedule(options))
            .inspect_err(|payload| {
                println!("FAILED seed={seed}: {}", get_panic_message(&**payload))
            })
            .ok()
    });
    let summaries: Vec<RunSummary> = results.into_iter().flatten().collect();
    let sum = |get_value: fn(&RunSummary) -> u64| summaries.iter().map(get_value).sum::<u64>();
    let failed_count = arguments.count - summaries.len() as u64;
    println!(
        "passed={} failed={failed_count} simulated_days={} blobs={} appended_cells={} \
         released_cells={} trace_digest={:016x}",
        summaries.len(),
        sum(|summary| summary.duration.as_secs()) / 86_400,
        sum(|summary| summary.blob_count),
        sum(|summary| summary.traffic.appended.data_cells + summary.traffic.appended.control_cells),
        sum(|summary| summary.traffic.released_cells),
        (summaries.iter()).fold(0, |digest, summary| digest ^ summary.trace_digest),
    );
    Ok(match failed_count {
        0 => ExitCode::SUCCESS,
        _ => ExitCode::FAILURE,
    })
}

fn get_panic_message(payload: &(dyn Any + Send)) -> &str {
    let formatted_message = payload.downcast_ref::<String>().map(String::as_str);
    let literal_message = payload.downcast_ref::<&str>().copied();
    formatted_message.or(literal_message).unwrap_or_default()
}
