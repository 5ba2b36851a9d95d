//! Standard output and standard error. `println!` and `eprintln!` panic on a closed pipe or a full
//! disk, so the commands use these functions.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Context;

pub(crate) const OUTPUT_ERROR: &str = "cannot write to standard output";

/// Writes a result to standard output.
pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    writeln!(io::stdout(), "{line}").context(OUTPUT_ERROR)
}

/// Writes a diagnostic to standard error, and ignores a failure.
pub fn print_note(note: impl Display) {
    let _ = match crate::logging::find_error_writer() {
        Some(mut writer) => writer.write_all(format!("{note}\n").as_bytes()),
        None => writeln!(io::stderr(), "{note}"),
    };
}
