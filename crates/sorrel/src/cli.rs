//! Argument parsing and dispatch.

use std::any::TypeId;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::builder::{NonEmptyStringValueParser, PathBufValueParser, TypedValueParser};
use clap::{CommandFactory, Parser, Subcommand};
use clap_complete::Shell;
use sorrel_net::path::resolve_path;

use crate::device::DeviceCommand;
use crate::output::OUTPUT_ERROR;
#[cfg(unix)]
pub use crate::server::ServerCommand;
#[cfg(unix)]
use crate::{cluster::ClusterCommand, issuer::IssuerCommand, signals::start_signal_thread};

const FIRST_STEPS: &str = "\
First steps:
  sorrel cluster up --dir relay                 prints URL and keeps running
  sorrel device create --dir phone --relay URL
  sorrel device link --dir laptop --relay URL   prints CODE
  sorrel device add --dir phone CODE
  echo hello | sorrel device send --dir phone
  sorrel device recv --dir laptop";

/// A blind replicated relay and its device sync protocol.
#[derive(Debug, Parser)]
#[command(name = "sorrel", version, after_help = FIRST_STEPS)]
pub struct Arguments {
    /// What to do.
    #[command(subcommand)]
    pub command: Command,
}

/// The subcommands of `sorrel`. Each creates the runtime that it needs.
#[derive(Debug, Subcommand)]
pub enum Command {
    /// Watch a sleeping laptop get every note after the relay has evicted its mailbox
    #[cfg(unix)]
    Demo,

    /// Create devices, group them, and send and receive blobs
    #[command(subcommand)]
    Device(DeviceCommand),

    /// Create, run, inspect and change a cluster
    #[command(subcommand)]
    #[cfg(unix)]
    Cluster(ClusterCommand),

    /// Issue the anonymous credits that limit each user's uploads
    #[command(subcommand)]
    #[cfg(unix)]
    Issuer(IssuerCommand),

    /// Print a completion script for a shell
    Completions {
        /// The shell that will load the script
        #[arg(ignore_case = true)]
        shell: Shell,
    },

    /// The servers.
    #[command(flatten)]
    #[cfg(unix)]
    Server(ServerCommand),
}

impl Command {
    /// Runs the command to completion.
    pub fn run(self) -> anyhow::Result<()> {
        #[cfg(unix)]
        self.handle_container_signals()?;
        match self {
            #[cfg(unix)]
            Self::Demo => crate::demo::run_demo(),
            Self::Device(command) => command.run(),
            #[cfg(unix)]
            Self::Cluster(command) => command.run(),
            #[cfg(unix)]
            Self::Issuer(command) => command.run(),
            Self::Completions { shell } => print_completions(shell),
            #[cfg(unix)]
            Self::Server(command) => command.run(),
        }
    }

    /// The kernel ignores a signal for a container's first process, unless that has a handler.
    #[cfg(unix)]
    fn handle_container_signals(&self) -> std::io::Result<()> {
        let has_handler = matches!(
            self,
            Self::Demo | Self::Server(_) | Self::Cluster(ClusterCommand::Up(_))
        );
        if std::process::id() == 1 && !has_handler {
            start_signal_thread(std::time::Duration::ZERO, || {})?;
        }
        Ok(())
    }
}

/// Installs the panic hook, and parses the command line or exits.
///
/// It also rejects what a shell has left unexpanded or empty, such as `--dir=~/phone` or `--key "$UNSET"`.
pub fn start_program<T: Parser>() -> T {
    std::panic::set_hook(Box::new(crate::logging::report_panic));
    let matches = add_value_checks(T::command()).get_matches();
    T::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())
}

fn add_value_checks(command: clap::Command) -> clap::Command {
    let parse_path = PathBufValueParser::new().try_map(|path| resolve_path(Path::new(""), &path));
    command
        .mut_subcommands(add_value_checks)
        .mut_args(|argument| {
            let type_id = argument.get_value_parser().type_id();
            if type_id == TypeId::of::<PathBuf>() {
                argument.value_parser(parse_path.clone())
            } else if type_id == TypeId::of::<String>() && argument.get_default_values().is_empty()
            {
                argument.value_parser(NonEmptyStringValueParser::new())
            } else {
                argument
            }
        })
}

fn print_completions(shell: Shell) -> anyhow::Result<()> {
    // `generate` panics on a write error, such as a closed pipe, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "sorrel", &mut script);
    std::io::stdout().write_all(&script).context(OUTPUT_ERROR)
}
