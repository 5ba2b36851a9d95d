//! End-to-end tests of devices against real node and gateway processes, through the command line
//! and through the Rust API.

mod archives;
mod blindness;
mod budgets;
mod busy_groups;
mod client_api;
mod clock;
mod command_line;
mod credits;
mod deletion;
mod durability;
mod eviction;
mod fixtures;
mod inspection;
mod json_formats;
mod lifecycle;
#[allow(dead_code, reason = "the cluster tests use the rest")]
#[path = "../cluster/mailbox_client.rs"]
mod mailbox_client;
#[cfg(target_os = "linux")]
mod memory;
mod outage;
mod phone;
mod poison;
mod relay_upgrade;
mod replacement;
mod residue;
mod restored;
mod roster;
mod run_protocol;
mod secrets;
mod shared_directory;
mod slow_link;
mod support;
mod suspension;
mod wake_ups;
