//! The `sorrel-sim` command line.

use std::{path::PathBuf, process::ExitCode};

use clap::{Parser, Subcommand};
use sorrel_sim::simulate;
use sorrel_sim::workload::{Population, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load generator, storage audit and deterministic simulator for the Sorrel relay.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Validate a workload file and print the size of its population.
    Check {
        /// The workload file.
        workload: PathBuf,
    },
    /// Run real devices against a model relay in virtual time, under seeded random faults.
    Simulate(simulate::SimulateArguments),
    /// Simulate months of a population with dormant devices, and count what the relay stores.
    Retention(simulate::RetentionArguments),
}

fn main() -> ExitCode {
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Simulate(arguments) => simulate::run_simulate_command(&arguments),
        Command::Retention(arguments) => simulate::run_retention_command(&arguments),
        Command::Check { workload } => {
            let population = Population::generate(&Workload::load(&workload)?);
            println!(
                "{} devices in {} groups",
                population.devices.len(),
                population.groups.len()
            );
            Ok(ExitCode::SUCCESS)
        }
    }
}
