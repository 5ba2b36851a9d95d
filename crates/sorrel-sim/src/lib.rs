//! Load generator, history checker and deterministic simulator.

pub mod history;
pub mod workload;
