//! Argument parsing and dispatch.

use clap::{Parser, Subcommand};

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
pub enum Command {}

impl Command {
    /// Runs the command to completion.
    pub fn run(self) -> anyhow::Result<()> {
        match self {}
    }
}
