//! The `sorrel` command line, as a library so that other executables can embed its commands.

#![deny(clippy::print_stderr, clippy::print_stdout)]

pub mod cli;
#[cfg(unix)]
pub mod cluster;
#[cfg(unix)]
mod demo;
pub mod device;
#[cfg(unix)]
pub mod issuer;
pub mod json;
#[cfg_attr(windows, allow(dead_code, reason = "only the servers write a log"))]
pub mod logging;
pub mod output;
#[cfg(unix)]
pub mod push_receiver;
#[cfg(unix)]
mod server;
#[cfg(unix)]
mod signals;

#[cfg(doctest)]
#[doc = include_str!("../../../README.md")]
struct ReadmeSamples;
