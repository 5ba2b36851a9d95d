//! Waiting for the relay in a command: timeouts, their explanations, and the progress bar.

use std::time::Duration;

use anyhow::{anyhow, bail};
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use sorrel_client::{
    Client, ClientError, ConnectError, ConnectionError, DeviceError, DeviceId, Progress, SyncPhase,
    WaitCause,
};
use tokio::task::JoinHandle;

use super::formatting::escape_text;
use super::stall::wait_for_stall;
use crate::output::print_note;

/// How long a finished command waits to upload its acknowledgments.
const EXIT_FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

const REDRAW_INTERVAL: Duration = Duration::from_millis(100);

/// Drains the mailbox and uploads everything pending, acknowledgments included. Fails with the
/// cause after `timeout` without progress, or at once if the relay is unreachable.
pub async fn flush_device(client: &Client, timeout: Duration) -> anyhow::Result<()> {
    run_until_stall(client, timeout, is_unreachable, client.flush()).await
}

/// Connects and runs `call`. Fails with the cause after `timeout` without progress, or at once at a
/// connection error that satisfies `is_fatal`.
pub async fn run_until_stall<T>(
    client: &Client,
    timeout: Duration,
    is_fatal: fn(&ConnectError) -> bool,
    call: impl Future<Output = Result<T, ClientError>>,
) -> anyhow::Result<T> {
    client.set_online(true).await?;
    tokio::select! {
        result = call => Ok(result?),
        error = wait_for_connect_error(client, is_fatal) => Err(error),
        () = wait_for_stall(client, timeout) => bail!(explain_timeout(client, timeout).await),
    }
}

/// Makes Ctrl-C an error of `call`, so that the command can say what remains to be done. From the
/// first use on, Ctrl-C no longer ends the process by itself.
pub async fn run_until_interrupt<T>(
    call: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    tokio::select! {
        result = call => result,
        Ok(()) = tokio::signal::ctrl_c() => bail!("interrupted"),
    }
}

/// Briefly tries to upload the acknowledgments. Those that are left stay due.
pub async fn flush_before_exit(client: &Client) {
    let flush = flush_device(client, EXIT_FLUSH_TIMEOUT);
    let _ = tokio::time::timeout(EXIT_FLUSH_TIMEOUT, flush).await;
}

/// Gives an open `--credit-command` up to `timeout`, because the backend has counted its tokens.
pub async fn wait_for_credit_command(client: &Client, timeout: Duration) {
    let mut progress = client.watch_progress();
    let end = progress.wait_for(|progress| !progress.is_fetching_credit);
    let wait = async { Ok(tokio::time::timeout(timeout, end).await.is_ok()) };
    let _ = run_until_interrupt(wait).await;
}

/// Returns whether a command that does not need the relay should stop trying.
pub fn is_unreachable(error: &ConnectError) -> bool {
    !matches!(error, ConnectError::Overloaded { .. })
}

/// Completes when a connection attempt has failed with an error that satisfies `is_fatal`.
pub async fn wait_for_connect_error(
    client: &Client,
    is_fatal: impl Fn(&ConnectError) -> bool,
) -> anyhow::Error {
    let mut progress = client.watch_progress();
    loop {
        if let Some(ConnectionError::Connect(error)) =
            progress.borrow_and_update().connection.get_error()
            && is_fatal(error)
        {
            return anyhow!("{error}");
        }
        if progress.changed().await.is_err() {
            return ClientError::Closed.into();
        }
    }
}

/// Describes what the client was waiting for when `timeout` expired.
pub async fn explain_timeout(client: &Client, timeout: Duration) -> String {
    let progress = client.watch_progress().borrow().clone();
    let cause = if let Some(fault) = describe_fault(&progress) {
        fault
    } else if progress.is_idle && progress.phase == (SyncPhase::Waiting { missing_count: 0 }) {
        explain_missing_blobs(client, 0, &progress.silent_members).await
    } else if progress.is_idle
        && matches!(progress.phase, SyncPhase::Synced { .. })
        && (client.get_status().await).is_ok_and(|status| status.wait_cause.is_some())
    {
        "no blob counts as sent until the abandoned members have synced or are removed".into()
    } else if progress.is_idle {
        "nothing has arrived".into()
    } else if progress.connection.is_connected() {
        "the relay has not confirmed everything yet".into()
    } else {
        "no gateway has answered".into()
    };
    let timeout = humantime::format_duration(timeout);
    format!("timeout after {timeout}: {cause}")
}

/// Describes what a device in [`SyncPhase::Waiting`] lacks, and who can supply it.
pub async fn explain_missing_blobs(
    client: &Client,
    missing_count: u64,
    silent_members: &[DeviceId],
) -> String {
    let status = client.get_status().await.ok();
    let subject = match (
        status.and_then(|status| status.wait_cause),
        missing_count,
        silent_members,
    ) {
        (Some(WaitCause::FullGroup), _, &[original_id]) => {
            return DeviceError::CopyInFullGroup { original_id }.to_string();
        }
        (Some(WaitCause::RelayDataLoss), ..) => {
            "the members' answers, because the relay may have lost data".into()
        }
        (_, 1.., _) => format!("{missing_count} missing blobs"),
        (Some(WaitCause::Upgrade), ..) => {
            "a member to confirm this directory of release 0.1.0".into()
        }
        (Some(WaitCause::DiscardedFragments), ..) => "the sender of discarded partial blobs".into(),
        _ => "the group's history".into(),
    };
    let own_id = client.get_device_id();
    if silent_members.contains(&own_id) {
        return format!(
            "waiting for {subject}; this directory is a copy, and the relay has no record of its original: \
             sync a device that has joined since the copy was made, or if there is none, run `sorrel \
             device remove --force {own_id}` to continue under a new ID"
        );
    }
    let mut members = Vec::new();
    for &device_id in silent_members {
        members.push(describe_device(client, device_id).await);
    }
    if members.is_empty() {
        members.push("another device of the group".into());
    }
    format!("waiting for {subject}; sync {}", members.join(" or "))
}

/// Returns the name and the ID of a current or former member.
pub async fn describe_device(client: &Client, device_id: DeviceId) -> String {
    match client.get_device_name(device_id).await {
        Ok(Some(name)) => format!("{} ({device_id})", escape_text(&name)),
        _ => device_id.to_string(),
    }
}

/// Writes each new reason for not syncing to standard error.
pub async fn report_faults(client: Client) {
    let mut progress = client.watch_progress();
    let mut reported_fault = None;
    while progress.changed().await.is_ok() {
        let fault = describe_fault(&progress.borrow_and_update());
        if let Some(fault) = fault.as_ref().filter(|_| fault != reported_fault) {
            print_note(format_args!("warning: {fault}; retrying"));
        }
        reported_fault = fault;
    }
}

/// Describes what keeps the client from syncing, if anything does.
fn describe_fault(progress: &Progress) -> Option<String> {
    let storage_error = progress.storage_error.as_ref().map(ToString::to_string);
    storage_error.or_else(|| progress.connection.get_error().map(ToString::to_string))
}

/// Shows a client's progress on standard error until it is dropped, if that is a terminal.
pub struct ProgressDisplay {
    bar: ProgressBar,
    task: JoinHandle<()>,
}

impl ProgressDisplay {
    /// `upload_bytes` is the expected size of an upload, which then is what the bar measures.
    pub fn start(client: &Client, upload_bytes: Option<u64>) -> Self {
        let bar = ProgressBar::new_spinner();
        let (progress, task_bar) = (client.watch_progress(), bar.clone());
        let task = tokio::spawn(async move {
            while !task_bar.is_hidden() {
                // Sleeps first, so that a short command shows nothing.
                tokio::time::sleep(REDRAW_INTERVAL).await;
                let snapshot = progress.borrow().clone();
                draw_progress(&task_bar, &snapshot, upload_bytes);
            }
        });
        Self { bar, task }
    }

    /// Returns whether it shows nothing, because standard error is not a terminal.
    pub fn is_hidden(&self) -> bool {
        self.bar.is_hidden()
    }

    /// Hides the bar while `write_output` runs.
    pub fn suspend<T>(&self, write_output: impl FnOnce() -> T) -> T {
        self.bar.suspend(write_output)
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        self.task.abort();
        self.bar.finish_and_clear();
    }
}

fn draw_progress(bar: &ProgressBar, progress: &Progress, upload_bytes: Option<u64>) {
    let counters = progress.counters;
    let template = if let Some(fault) = describe_fault(progress) {
        bar.set_message(format!("retrying: {fault}"));
        "{spinner} {wide_msg}"
    } else if let Some(upload_bytes) = upload_bytes {
        bar.set_length(upload_bytes.max(counters.uploaded_bytes));
        bar.set_position(counters.uploaded_bytes);
        "uploading {wide_bar} {bytes}/{total_bytes}"
    } else if let SyncPhase::Waiting { missing_count } = progress.phase {
        let total_count = bar.length().unwrap_or(0).max(missing_count);
        bar.set_length(total_count);
        bar.set_position(total_count - missing_count);
        "fetching from a peer {wide_bar} {human_pos}/{human_len} blobs"
    } else if progress.phase == SyncPhase::Pending && !progress.is_idle {
        let received_bytes = HumanBytes(counters.downloaded_bytes);
        bar.set_message(format!("syncing, {received_bytes} received"));
        "{spinner} {wide_msg}"
    } else {
        bar.unset_length();
        ""
    };
    bar.set_style(ProgressStyle::with_template(template).expect("the templates are valid"));
    bar.tick();
}
