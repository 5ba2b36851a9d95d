//! Load generator, history checker and deterministic simulator.

pub mod audit;
pub mod ground_truth;
pub mod history;
pub mod report;
pub mod run;
pub mod simulate;
pub mod simulate_relay;
pub mod workload;
