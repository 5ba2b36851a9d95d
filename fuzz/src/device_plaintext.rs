//! What a dishonest member can say to a live device: cell plaintext, reports, statuses, roster
//! entries and record batches, edited after decryption.

use crate::edits::{edit_bytes, load_edits};
use crate::group::{Hooks, run_script};

pub use crate::edits::list_edit_seeds as list_seeds;

/// Runs a group whose decrypted input is edited by `input`.
pub fn run_input(input: &[u8]) {
    load_edits(input);
    run_script(Hooks {
        edit_plaintext: edit_bytes,
        edit_message: |_| {},
        edit_event: |_| {},
    });
}
