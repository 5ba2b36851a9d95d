//! UniFFI bindings of [`sorrel_client`] for Kotlin, Swift and Python. `docs/bindings.md` is their
//! guide. This crate only converts types: all behavior is the Rust client's.

mod archive;
mod blob_data;
mod callback_gate;
mod client;
mod credits;
mod error;
mod event;
mod options;
mod push;
mod streams;
mod sync_state;
mod timer_runtime;
mod types;
mod wake_barrier;

uniffi::setup_scaffolding!("sorrel");
