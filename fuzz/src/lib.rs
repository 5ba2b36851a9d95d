//! The bodies of the fuzz targets. Each `run_input` panics if it finds a bug, and each
//! `list_seeds` returns inputs to start from. `docs/testing.md` says how to run them.

mod edits;
mod group;
mod relay;

/// One fuzz target.
pub struct Target {
    /// The name of its binary and its module.
    pub name: &'static str,
    /// Runs one input.
    pub run_input: fn(&[u8]),
    /// Returns the initial corpus.
    pub list_seeds: fn() -> Vec<Vec<u8>>,
}

pub mod config_files;
pub mod device_messages;
pub mod device_plaintext;
pub mod gateway_link;
pub mod http_heads;
pub mod map_changes;
pub mod peer_messages;
pub mod store_files;
pub mod text_values;
pub mod wire_frames;

macro_rules! list_targets {
    ($($name:ident),*) => {
        &[$(Target {
            name: stringify!($name),
            run_input: $name::run_input,
            list_seeds: $name::list_seeds,
        }),*]
    };
}

/// Every target.
pub const TARGETS: &[Target] = list_targets![
    config_files,
    device_messages,
    device_plaintext,
    gateway_link,
    http_heads,
    map_changes,
    peer_messages,
    store_files,
    text_values,
    wire_frames
];
