//! The input of `run`: lines become sends, in their order.

use std::io::{self, BufRead, Read};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_PAD_INDIFFERENT;
use serde::Deserialize;
use serde_json::Value;
use sorrel_client::{Client, MAX_BLOB_BYTES, PendingSend, SendOptions};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::spool::SendSpool;
use crate::device::syncing::flush_before_exit;

/// Leaves room for the base64 of a blob that is somewhat too large, whose error then has its key.
const MAX_LINE_BYTES: usize = 2 * MAX_BLOB_BYTES;

/// Most lines, and most of their bytes, that are read ahead. Reading stops at either limit.
const READ_AHEAD_LINE_COUNT: usize = 1024;
const READ_AHEAD_BYTES: usize = MAX_LINE_BYTES;

/// Most lines whose outcome is not yet written. A blocked standard output stops reading here.
const MAX_UNREPORTED_LINE_COUNT: usize = 65_536;

/// What became of one input line.
pub struct LineOutcome {
    pub key: Option<String>,
    pub result: Result<PendingSend, String>,
}

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum Request {
    Send {
        key: Option<String>,
        data: String,
        #[serde(default)]
        silent: bool,
    },
}

struct QueuedSend {
    options: SendOptions,
    data: Vec<u8>,
    _read_ahead_bytes: OwnedSemaphorePermit,
}

/// Starts reading standard input. The channel closes after the outcome of its last line.
pub fn start_reading(
    client: &Client,
    directory: PathBuf,
) -> io::Result<mpsc::Receiver<LineOutcome>> {
    let (outcomes, outcome_receiver) = mpsc::channel(MAX_UNREPORTED_LINE_COUNT);
    let (sends, send_receiver) = mpsc::channel(READ_AHEAD_LINE_COUNT);
    let spool = SendSpool::new(directory);
    tokio::spawn(submit_sends(
        client.clone(),
        send_receiver,
        spool,
        outcomes.clone(),
    ));
    // Not a blocking task: the runtime would wait for that at exit, and a read cannot be cancelled.
    let runtime = Handle::current();
    sorrel_net::process::spawn_thread("stdin-reader", move || {
        runtime.block_on(read_lines(io::stdin().lock(), sends, outcomes))
    })?;
    Ok(outcome_receiver)
}

async fn read_lines(
    mut input: impl BufRead,
    sends: mpsc::Sender<QueuedSend>,
    outcomes: mpsc::Sender<LineOutcome>,
) {
    let read_ahead_bytes = Arc::new(Semaphore::new(READ_AHEAD_BYTES));
    let report_error = async |key, message| {
        let result = Err(message);
        let _ = outcomes.send(LineOutcome { key, result }).await;
    };
    loop {
        let request = match read_line(&mut input) {
            Ok(Line::End) => return,
            Ok(Line::Complete(line)) if line.trim_ascii().is_empty() => continue,
            Ok(Line::Complete(line)) => parse_request(&line),
            Ok(Line::TooLong) => Err((
                None,
                format!(
                    "the line exceeds {MAX_LINE_BYTES} bytes; a blob has at most {MAX_BLOB_BYTES} bytes"
                ),
            )),
            Err(error) => {
                return report_error(None, format!("cannot read standard input: {error}")).await;
            }
        };
        match request {
            Ok((options, data)) => {
                let request_bytes = data.len() + options.key.as_ref().map_or(0, String::len);
                let permits =
                    Arc::clone(&read_ahead_bytes).acquire_many_owned(request_bytes as u32);
                let send = QueuedSend {
                    options,
                    data,
                    _read_ahead_bytes: permits.await.expect("the semaphore is never closed"),
                };
                let _ = sends.send(send).await;
            }
            Err((key, message)) => report_error(key, message).await,
        }
    }
}

/// Holds sends back until the device is in a group. If the input ends first, the add record gets a
/// last chance to arrive, and the device then refuses them.
async fn submit_sends(
    client: Client,
    mut sends: mpsc::Receiver<QueuedSend>,
    mut spool: SendSpool,
    outcomes: mpsc::Sender<LineOutcome>,
) {
    let report_outcome = async |key, result| drop(outcomes.send(LineOutcome { key, result }).await);
    let submit_send = async |options: SendOptions, data: Vec<u8>| {
        let key = options.key.clone();
        let result = client.start_send_with_options(data, options).await;
        report_outcome(key, result.map_err(|error| error.to_string())).await;
    };
    let mut addition = pin!(client.wait_until_added());
    loop {
        let send = tokio::select! {
            biased;
            _ = &mut addition => break,
            send = sends.recv() => send,
        };
        let Some(send) = send else {
            if !spool.is_empty() {
                flush_before_exit(&client).await;
            }
            break;
        };
        if let Err(error) = spool.push_send(&send.options, &send.data) {
            let message = format!("cannot store the send until this device is added: {error}");
            report_outcome(send.options.key, Err(message)).await;
        }
    }
    loop {
        match spool.pop_send() {
            Ok(Some((options, data))) => submit_send(options, data).await,
            Ok(None) => break,
            Err(error) => {
                let message = format!("the remaining stored sends are unreadable: {error}");
                break report_outcome(None, Err(message)).await;
            }
        }
    }
    drop(spool);
    while let Some(send) = sends.recv().await {
        submit_send(send.options, send.data).await;
    }
}

enum Line {
    Complete(Vec<u8>),
    TooLong,
    End,
}

fn read_line(input: &mut impl BufRead) -> io::Result<Line> {
    let mut line = Vec::new();
    (input.take(MAX_LINE_BYTES as u64)).read_until(b'\n', &mut line)?;
    Ok(if line.is_empty() {
        Line::End
    } else if line.len() == MAX_LINE_BYTES && !line.ends_with(b"\n") {
        input.skip_until(b'\n')?;
        Line::TooLong
    } else {
        Line::Complete(line)
    })
}

type Parsed<T> = (Option<String>, T);

/// Returns the options with the blob, or the key with the error message.
fn parse_request(line: &[u8]) -> Result<(SendOptions, Vec<u8>), Parsed<String>> {
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
    let value: Value = serde_json::from_slice(line)
        .map_err(|error| (None, format!("the line is not JSON: {error}")))?;
    if !value.is_object() {
        return Err((None, "the line is not a JSON object".into()));
    }
    let reported_key = value["key"].as_str().map(str::to_owned);
    let Request::Send {
        key,
        data,
        silent: is_silent,
    } = serde_json::from_value(value)
        .map_err(|error| (reported_key, format!("invalid request: {error}")))?;
    match STANDARD_PAD_INDIFFERENT.decode(data.replace(['\r', '\n'], "")) {
        Ok(data) => Ok((SendOptions { key, is_silent }, data)),
        Err(error) => Err((key, format!("data is not base64: {error}"))),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use serde_json::json;

    use super::*;

    fn format_line(key: &Option<String>, data: &[u8]) -> Vec<u8> {
        let data = STANDARD_PAD_INDIFFERENT.encode(data);
        json!({"op": "send", "key": key, "data": data})
            .to_string()
            .into_bytes()
    }

    /// Returns the sends that `input` yields, and the number of errors.
    fn read_input(input: &[u8]) -> (Vec<Parsed<Vec<u8>>>, usize) {
        let (sends, mut send_receiver) = mpsc::channel(READ_AHEAD_LINE_COUNT);
        let (outcomes, outcome_receiver) = mpsc::channel(READ_AHEAD_LINE_COUNT);
        let runtime = tokio::runtime::Builder::new_current_thread().build();
        runtime
            .unwrap()
            .block_on(read_lines(input, sends, outcomes));
        let sends = std::iter::from_fn(|| send_receiver.try_recv().ok());
        (
            sends.map(|send| (send.options.key, send.data)).collect(),
            outcome_receiver.len(),
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(2000) })]

        #[test]
        fn damaged_line_gets_one_outcome_and_leaves_its_neighbors_intact(
            key in proptest::option::of("(?s).{0,20}"),
            data in vec(any::<u8>(), 0..40),
            edits in vec((any::<prop::sample::Index>(), any::<Option<u8>>()), 1..4),
        ) {
            let line = format_line(&key, &data);
            let mut damaged = line.clone();
            for (index, byte) in edits {
                let index = index.index(damaged.len());
                damaged.splice(index..=index, byte.filter(|byte| *byte != b'\n'));
            }
            let input = ["\u{feff}".as_bytes(), &line, b"\r\n", &damaged, b"\n \n", &line];

            let (sends, error_count) = read_input(&input.concat());

            prop_assert_eq!(sends.len() + error_count, 3);
            let expected = (key, data);
            prop_assert_eq!([sends.first(), sends.last()], [Some(&expected); 2]);
        }
    }

    #[test]
    fn parses_the_silent_flag() {
        for (field, is_silent) in [("", false), (r#","silent":true"#, true)] {
            let line = format!(r#"{{"op":"send","data":""{field}}}"#);
            assert_eq!(
                parse_request(line.as_bytes()).unwrap().0.is_silent,
                is_silent
            );
        }
    }

    #[test]
    fn rejects_deep_nesting_without_overflowing_the_stack() {
        assert_eq!(read_input(&vec![b'['; 1 << 20]), (Vec::new(), 1));
    }
}
