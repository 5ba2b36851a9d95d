//! Load generator, history checker and deterministic simulator.
