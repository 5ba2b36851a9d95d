//! Load generator, history checker, storage audit and deterministic simulators.

pub mod audit;
mod engine;
pub mod ground_truth;
pub mod history;
pub mod report;
pub mod run;
pub mod simulate;
pub mod simulate_relay;
pub mod workload;
