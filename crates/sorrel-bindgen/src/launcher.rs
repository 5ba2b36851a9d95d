//! Builds and runs the generator with the profile `generator`.
//!
//! maturin runs the workspace's `uniffi-bindgen` with the profile `dev`, and has no option for another. That
//! profile optimizes every dependency, which would take minutes for a program that runs for seconds.

use std::io;
use std::process::{Command, ExitCode};

fn main() -> io::Result<ExitCode> {
    let status = Command::new(env!("CARGO"))
        .args(["run", "--quiet", "--locked", "--profile", "generator"])
        .args(["--package", "sorrel-bindgen", "--bin", "sorrel-bindgen"])
        .args(["--features", "bindgen", "--"])
        .args(std::env::args_os().skip(1))
        .status()?;
    Ok(ExitCode::from(u8::from(!status.success())))
}
