//! Argument parsing and dispatch.

use clap::{Parser, Subcommand};

use crate::cluster::ClusterCommand;
pub use crate::server::ServerCommand;

/// A blind replicated relay and its device sync protocol.
#[derive(Debug, Parser)]
#[command(name = "sorrel", version)]
pub struct Arguments {
    /// What to do.
    #[command(subcommand)]
    pub command: Command,
}

/// The subcommands of `sorrel`. Each creates the runtime that it needs.
#[derive(Debug, Subcommand)]
pub enum Command {
    /// Run and inspect a cluster
    #[command(subcommand)]
    Cluster(ClusterCommand),

    /// `node` and `gateway`.
    #[command(flatten)]
    Server(ServerCommand),
}

impl Command {
    /// Runs the command to completion.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Cluster(command) => command.run(),
            Self::Server(command) => command.run(),
        }
    }
}
