//! A shell command as the source of credit tokens.

use std::process::Stdio;

use anyhow::{Context, ensure};
use sorrel_client::CreditSource;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::output::print_note;

/// Runs `command` with each request as its standard input. Its standard output is the response.
pub fn build_credit_source(command: String) -> CreditSource {
    CreditSource::new(move |request| {
        let command = command.clone();
        async move {
            let result = run_command(&command, &request).await;
            let report_error =
                |error: &_| print_note(format_args!("--credit-command failed: {error:#}"));
            Ok(result.inspect_err(report_error)?)
        }
    })
}

async fn run_command(command: &str, request: &[u8]) -> anyhow::Result<Vec<u8>> {
    let mut shell = build_shell_command(command);
    shell.kill_on_drop(true);
    let mut child = (shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn())
        .context("cannot start the shell")?;
    // It fits the pipe's buffer. The exit status tells more than the error of a closed pipe.
    let _ = (child.stdin.take().expect("it is piped").write_all(request)).await;
    let output = child.wait_with_output().await?;
    ensure!(output.status.success(), "{}", output.status);
    Ok(output.stdout)
}

#[cfg(unix)]
fn build_shell_command(command: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", command]);
    shell
}

/// `cmd` has its own rules for quotes, and with `/S` removes only the outer pair.
#[cfg(windows)]
fn build_shell_command(command: &str) -> Command {
    let mut shell = Command::new("cmd");
    shell.raw_arg(format!("/D /S /C \"{command}\""));
    shell
}
