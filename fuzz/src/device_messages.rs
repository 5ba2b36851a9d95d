//! What a dishonest gateway or relay can say to a live device: frames, responses and pushes.

use sorrel_relay::GatewayEvent;

use crate::edits::{edit_bytes, edit_value, load_edits};
use crate::group::{Hooks, run_script};

pub use crate::edits::list_edit_seeds as list_seeds;

/// Runs a group whose frames and sealed payloads are edited by `input`.
pub fn run_input(input: &[u8]) {
    load_edits(input);
    run_script(Hooks {
        edit_plaintext: |_| {},
        edit_message: edit_bytes,
        edit_event: |event| {
            match event {
                GatewayEvent::Response(_, response) => edit_value(response),
                GatewayEvent::Push(_, push) => edit_value(push),
                _ => true,
            };
        },
    });
}
