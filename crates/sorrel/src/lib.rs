//! The `sorrel` command line, as a library so that other executables can embed its commands.

#![deny(clippy::print_stderr, clippy::print_stdout)]

pub mod cli;
pub mod cluster;
mod demo;
pub mod device;
pub mod issuer;
pub mod json;
pub mod logging;
pub mod output;
pub mod push_receiver;
mod server;
mod signals;

#[cfg(doctest)]
#[doc = include_str!("../../../README.md")]
struct ReadmeSamples;
