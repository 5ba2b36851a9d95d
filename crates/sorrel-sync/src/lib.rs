//! The device protocol as a sans-IO state machine.
