//! `sorrel device` as a child process.

use std::path::Path;
use std::process::{ExitStatus, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use rustix::process::Pid;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use super::{TIMEOUT, run_with_timeout};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_sorrel");

/// A finished command.
#[derive(Debug)]
pub struct CommandOutput {
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl CommandOutput {
    /// Returns standard output without its last line break.
    #[track_caller]
    pub fn expect_success(self) -> String {
        assert!(self.status.success(), "{self:?}");
        self.stdout.trim_end().to_owned()
    }

    #[track_caller]
    pub fn expect_failure(&self, expected_cause: &str) {
        assert!(matches!(self.status.code(), Some(1 | 2)), "{self:?}");
        assert!(self.stderr.contains(expected_cause), "{self:?}");
    }
}

/// Builds `sorrel device SUBCOMMAND --dir DIRECTORY ARGUMENTS` with piped input and output.
pub fn build_command(subcommand: &str, directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(["device", subcommand, "--dir"]).arg(directory);
    command.args(arguments).kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    command
}

pub async fn run_command(subcommand: &str, directory: &Path, arguments: &[&str]) -> CommandOutput {
    run_command_with_input(subcommand, directory, arguments, b"").await
}

pub async fn run_command_with_input(
    subcommand: &str,
    directory: &Path,
    arguments: &[&str],
    input: &[u8],
) -> CommandOutput {
    let mut command = build_command(subcommand, directory, arguments);
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    // A command that fails early does not read its input.
    let writing = async move { drop(stdin.write_all(input).await) };
    let ((), output) = tokio::join!(writing, run_with_timeout(child.wait_with_output()));
    let output = output.unwrap();
    CommandOutput {
        status: output.status,
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

pub async fn get_status(directory: &Path) -> Value {
    let output = run_command("status", directory, &["--json"]).await;
    serde_json::from_str(&output.expect_success()).unwrap()
}

pub async fn get_device_id(directory: &Path) -> String {
    get_status(directory).await["id"].as_str().unwrap().into()
}

pub async fn send_text(directory: &Path, text: &str) {
    let output = run_command_with_input("send", directory, &[], text.as_bytes()).await;
    output.expect_success();
}

/// Runs `recv --json` and returns its events.
pub async fn receive_events(directory: &Path, arguments: &[&str]) -> Vec<Value> {
    let output = run_command("recv", directory, &[&["--json"], arguments].concat()).await;
    parse_events(&output.expect_success())
}

pub fn parse_events(text: &str) -> Vec<Value> {
    let events = text.lines().map(serde_json::from_str);
    events.collect::<Result<_, _>>().unwrap()
}

pub fn format_send_line(key: &str, data: &[u8]) -> String {
    let data = BASE64_STANDARD.encode(data);
    format!("{}\n", json!({"op": "send", "key": key, "data": data}))
}

/// Returns (`seq`, data) of the `blob` events.
pub fn decode_blobs(events: &[Value]) -> Vec<(u64, Bytes)> {
    let blob_events = events.iter().filter(|event| event["event"] == "blob");
    let decode_blob = |event: &Value| {
        let data = BASE64_STANDARD.decode(event["data"].as_str().unwrap());
        (event["seq"].as_u64().unwrap(), data.unwrap().into())
    };
    blob_events.map(decode_blob).collect()
}

/// Returns the kinds of the events about `key`, in order.
pub fn list_event_kinds<'events>(events: &'events [Value], key: &str) -> Vec<&'events str> {
    (events.iter().filter(|event| event["key"] == key))
        .map(|event| event["event"].as_str().unwrap())
        .collect()
}

/// A running command that prints JSON Lines. Its output is read only while the test waits, so it
/// is a slow reader at all other times.
pub struct DeviceProcess {
    pub child: Child,
    /// Every event so far.
    pub events: Vec<Value>,
    lines: Lines<BufReader<ChildStdout>>,
}

impl DeviceProcess {
    /// Starts `sorrel device run`.
    pub fn start(directory: &Path) -> Self {
        Self::start_command("run", directory, &[])
    }

    pub fn start_command(subcommand: &str, directory: &Path, arguments: &[&str]) -> Self {
        Self::spawn(&mut build_command(subcommand, directory, arguments))
    }

    /// Starts `command`, whose input and output must be piped.
    pub fn spawn(command: &mut Command) -> Self {
        let mut child = command.spawn().unwrap();
        let stdout = BufReader::with_capacity(1 << 16, child.stdout.take().unwrap());
        Self {
            child,
            events: Vec::new(),
            lines: stdout.lines(),
        }
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_raw(self.child.id().unwrap() as i32).unwrap()
    }

    /// Sends `blobs`, each with its sequence number as its key.
    pub async fn send_blobs(&mut self, first_seq: usize, blobs: &[Bytes]) {
        for (seq, data) in (first_seq..).zip(blobs) {
            self.send_blob(&seq.to_string(), data).await;
        }
    }

    pub async fn write_input(&mut self, input: impl AsRef<[u8]>) {
        let stdin = self.child.stdin.as_mut().unwrap();
        let writing = stdin.write_all(input.as_ref());
        run_with_timeout(writing).await.unwrap();
    }

    pub async fn send_blob(&mut self, key: &str, data: &[u8]) {
        self.write_input(format_send_line(key, data)).await;
    }

    /// Returns the next event without recording it, or `None` at the end of the output.
    pub async fn read_event(&mut self) -> Option<Value> {
        let Ok(line) = tokio::time::timeout(TIMEOUT, self.lines.next_line()).await else {
            // The events about single blobs would hide the others.
            let events = self.events.iter().enumerate().filter(|(index, event)| {
                index + 5 >= self.events.len() || event.get("seq").is_none()
            });
            let events = events.map(|(_, event)| format!("{:.200}", event.to_string()));
            panic!("timeout after {:#?}", events.collect::<Vec<_>>());
        };
        Some(serde_json::from_str(&line.unwrap()?).unwrap())
    }

    /// Returns the next line of standard error, which must be piped.
    pub async fn read_error_line(&mut self) -> String {
        // A capacity of one byte reads nothing beyond the line.
        let mut stderr = BufReader::with_capacity(1, self.child.stderr.as_mut().unwrap());
        let mut line = String::new();
        run_with_timeout(stderr.read_line(&mut line)).await.unwrap();
        line
    }

    /// Returns the first event, earlier ones included, that has every field of `pattern`.
    pub async fn wait_for_event(&mut self, pattern: Value) -> Value {
        let fields = pattern.as_object().unwrap();
        for index in 0.. {
            if index == self.events.len() {
                let event = self.read_event().await;
                self.events
                    .push(event.unwrap_or_else(|| panic!("the output ended before {pattern}")));
            }
            let event = &self.events[index];
            if fields.iter().all(|(name, value)| event[name] == *value) {
                return event.clone();
            }
        }
        unreachable!("the range has no end")
    }

    /// Closes standard input, expects a successful exit, and returns every event.
    pub async fn finish(mut self) -> Vec<Value> {
        self.child.stdin = None;
        while let Some(event) = self.read_event().await {
            self.events.push(event);
        }
        let status = run_with_timeout(self.child.wait()).await.unwrap();
        assert!(status.success(), "{status}");
        self.events
    }
}
