//! Argument parsing and dispatch.

use clap::{Parser, Subcommand};

use crate::cluster::ClusterCommand;
use crate::device::DeviceCommand;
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
    /// Watch a sleeping laptop get every note after the relay has evicted its mailbox
    Demo,

    /// Create devices, group them, and send and receive blobs
    #[command(subcommand)]
    Device(DeviceCommand),

    /// Create, run, inspect and change a cluster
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
            Self::Demo => crate::demo::run_demo(),
            Self::Device(command) => command.run(),
            Self::Cluster(command) => command.run(),
            Self::Server(command) => command.run(),
        }
    }
}
