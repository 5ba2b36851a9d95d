//! The input of `run`: lines become sends and deletions, in their order.

use std::io::{self, BufRead, Read};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_PAD_INDIFFERENT;
use serde::de::{Error as _, IgnoredAny};
use serde::{Deserialize, Deserializer};
use sorrel_client::{Client, MAX_BLOB_BYTES, PendingSend, RecordId, SendOptions};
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

/// Most bytes of a key or a message that an unreported line keeps. A message can quote the line.
const MAX_REPORTED_TEXT_BYTES: usize = 4096;

/// What became of one input line.
pub struct LineOutcome {
    pub key: Option<String>,
    pub result: Result<PendingSend, String>,
}

impl LineOutcome {
    fn new(key: Option<String>, result: Result<PendingSend, String>) -> Self {
        let shorten_message = |message: String| {
            message[..message.floor_char_boundary(MAX_REPORTED_TEXT_BYTES)].into()
        };
        Self {
            key: key.filter(|key| key.len() <= MAX_REPORTED_TEXT_BYTES),
            result: result.map_err(shorten_message),
        }
    }
}

/// It is flat, because a tagged enum would first build the whole line as a tree, of 30 times its size.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    op: OperationName,
    key: Option<String>,
    data: Option<String>,
    silent: Option<bool>,
    retain: Option<bool>,
    replaces: Option<Vec<ListedId>>,
    ids: Option<Vec<ListedId>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum OperationName {
    Send,
    Delete,
}

/// It ends a list at the first malformed ID, so the list stays smaller than its text.
struct ListedId(RecordId);

impl<'de> Deserialize<'de> for ListedId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        (String::deserialize(deserializer)?.parse().map(Self)).map_err(D::Error::custom)
    }
}

/// What an error reports of an invalid request.
#[derive(Deserialize)]
struct RequestKey {
    key: Option<String>,
}

#[derive(Debug, PartialEq)]
enum Operation {
    Send(SendOptions, Vec<u8>),
    Delete(Vec<RecordId>),
}

struct QueuedSend {
    operation: Operation,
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
        let _ = outcomes.send(LineOutcome::new(key, result)).await;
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
            Ok(operation) => {
                let request_bytes = match &operation {
                    Operation::Send(options, data) => {
                        let key_bytes = options.key.as_ref().map_or(0, String::len);
                        data.len() + key_bytes + size_of_val(&options.replaces[..])
                    }
                    Operation::Delete(ids) => size_of_val(&ids[..]),
                };
                let permits =
                    Arc::clone(&read_ahead_bytes).acquire_many_owned(request_bytes as u32);
                let send = QueuedSend {
                    operation,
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
    let report_outcome =
        async |key, result| drop(outcomes.send(LineOutcome::new(key, result)).await);
    let submit_send = async |options: SendOptions, data: Vec<u8>| {
        let key = options.key.clone();
        let result = client.start_send_with_options(data, options).await;
        report_outcome(key, result.map_err(|error| error.to_string())).await;
    };
    let delete_blobs = async |ids: Vec<RecordId>| {
        if let Err(error) = client.delete_blobs(&ids).await {
            report_outcome(None, Err(error.to_string())).await;
        }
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
        match send.operation {
            Operation::Send(options, data) => {
                if let Err(error) = spool.push_send(&options, &data) {
                    let message =
                        format!("cannot store the send until this device is added: {error}");
                    report_outcome(options.key, Err(message)).await;
                }
            }
            Operation::Delete(ids) => delete_blobs(ids).await,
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
        match send.operation {
            Operation::Send(options, data) => submit_send(options, data).await,
            Operation::Delete(ids) => delete_blobs(ids).await,
        }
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

/// Returns the operation, or the key with the error message.
fn parse_request(line: &[u8]) -> Result<Operation, Parsed<String>> {
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
    // Serde would take an array for the fields in their order.
    if !line.trim_ascii_start().starts_with(b"{") {
        serde_json::from_slice::<IgnoredAny>(line)
            .map_err(|error| (None, describe_error(&error)))?;
        return Err((None, "the line is not a JSON object".into()));
    }
    (serde_json::from_slice(line).map_err(|error| describe_error(&error)))
        .and_then(convert_request)
        .map_err(|message| {
            let request = serde_json::from_slice::<RequestKey>(line);
            (request.ok().and_then(|request| request.key), message)
        })
}

fn describe_error(error: &serde_json::Error) -> String {
    match error.is_data() {
        true => format!("invalid request: {error}"),
        false => format!("the line is not JSON: {error}"),
    }
}

fn convert_request(request: Request) -> Result<Operation, String> {
    let unwrap_ids = |ids: Vec<ListedId>| Vec::from_iter(ids.into_iter().map(|id| id.0));
    match request {
        Request {
            op: OperationName::Send,
            data: Some(data),
            ids: None,
            ..
        } => {
            let options = SendOptions {
                key: request.key,
                is_silent: request.silent.unwrap_or(false),
                is_retained: request.retain.unwrap_or(false),
                replaces: unwrap_ids(request.replaces.unwrap_or_default()),
            };
            let data = STANDARD_PAD_INDIFFERENT.decode(data.replace(['\r', '\n'], ""));
            let data = data.map_err(|error| format!("data is not base64: {error}"))?;
            Ok(Operation::Send(options, data))
        }
        Request {
            op: OperationName::Delete,
            ids: Some(ids),
            key: None,
            data: None,
            silent: None,
            retain: None,
            replaces: None,
        } => Ok(Operation::Delete(unwrap_ids(ids))),
        Request {
            op: OperationName::Send,
            ..
        } => Err("invalid request: `send` needs `data`, and takes no `ids`".into()),
        Request {
            op: OperationName::Delete,
            ..
        } => Err("invalid request: `delete` needs `ids`, and takes no other field".into()),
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
            sends
                .filter_map(|send| match send.operation {
                    Operation::Send(options, data) => Some((options.key, data)),
                    Operation::Delete(_) => None,
                })
                .collect(),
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
    fn parses_the_options_of_a_send_and_a_deletion() {
        let id = "01".repeat(56);
        let ids = vec![id.parse().unwrap()];
        let options = SendOptions {
            key: None,
            is_silent: true,
            is_retained: true,
            replaces: ids.clone(),
        };
        let send =
            json!({"op": "send", "data": "", "silent": true, "retain": true, "replaces": [id]});
        for (request, expected) in [
            (
                json!({"op": "send", "data": ""}),
                Some(Operation::Send(SendOptions::default(), vec![])),
            ),
            (send, Some(Operation::Send(options, vec![]))),
            (
                json!({"op": "delete", "ids": [id]}),
                Some(Operation::Delete(ids)),
            ),
            (json!({"op": "delete", "ids": ["01"]}), None),
            (json!({"op": "delete", "ids": [], "retain": true}), None),
            (json!({"op": "send", "data": "", "ids": []}), None),
            (json!({"op": "send", "data": "", "is_retained": true}), None),
            (json!(["send", null, "", null, null, null, null]), None),
        ] {
            assert_eq!(parse_request(request.to_string().as_bytes()).ok(), expected);
        }
    }

    #[test]
    fn rejects_deep_nesting_without_overflowing_the_stack() {
        assert_eq!(read_input(&vec![b'['; 1 << 20]), (Vec::new(), 1));
    }
}
