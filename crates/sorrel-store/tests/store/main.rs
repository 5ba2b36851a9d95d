//! Tests of the stores through their public API.

mod background_work;
mod cold_reads;
mod commits;
mod common;
mod contract;
mod corruption;
mod crashes;
mod fixtures;
mod io_events;
mod layout;
mod merge_backlog;
mod merge_space;
mod merges;
mod node;
mod records;
mod repairs;
mod scans;
mod simulation;
mod space;
mod transfers;
