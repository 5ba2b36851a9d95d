//! The `sorrel` command line, as a library so that other executables can embed its commands.

pub mod cli;
pub mod cluster;
mod demo;
pub mod device;
pub mod json;
mod server;
