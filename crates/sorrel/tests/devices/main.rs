//! End-to-end tests of devices against real node and gateway processes, through the command line
//! and through the Rust API.

mod blindness;
mod client_api;
mod command_line;
mod durability;
mod eviction;
mod lifecycle;
mod run_protocol;
mod shared_directory;
mod slow_link;
mod support;
