//! A readable log of a run, and a digest of everything that devices transmit and tell their apps.

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Write};
use std::time::Duration;

use anyhow::Context;

/// If this variable is set, every simulation prints its trace.
const TRACE_VARIABLE: &str = "SORREL_SIM_TRACE";

pub(crate) struct Trace {
    is_printing: bool,
    hasher: DefaultHasher,
}

impl Trace {
    pub fn new(is_printing: bool) -> Self {
        Self {
            is_printing: is_printing || std::env::var_os(TRACE_VARIABLE).is_some(),
            hasher: DefaultHasher::new(),
        }
    }

    pub fn is_printing(&self) -> bool {
        self.is_printing
    }

    pub fn print_line(&self, now: Duration, line: fmt::Arguments) {
        if self.is_printing {
            // The command reports a closed standard output when it prints its summary.
            let _ = print_line(format_args!("{} {line}", VirtualTime(now)));
        }
    }

    pub fn add_message(&mut self, now: Duration, message: &[u8]) {
        (now, message).hash(&mut self.hasher);
    }

    /// Adds what an app can see of a device.
    pub fn add_observation(&mut self, observation: impl fmt::Debug) {
        format!("{observation:?}").hash(&mut self.hasher);
    }

    pub fn get_digest(&self) -> u64 {
        self.hasher.finish()
    }
}

/// Unlike `println!`, this does not panic on a closed pipe.
pub(crate) fn print_line(line: impl fmt::Display) -> anyhow::Result<()> {
    writeln!(io::stdout(), "{line}").context("cannot write to standard output")
}

/// Displays as days and time of day.
pub(crate) struct VirtualTime(pub Duration);

impl fmt::Display for VirtualTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.0.as_secs();
        write!(
            formatter,
            "{}d {:02}:{:02}:{:02}.{:03}",
            seconds / 86_400,
            seconds / 3600 % 24,
            seconds / 60 % 60,
            seconds % 60,
            self.0.subsec_millis()
        )
    }
}
