//! Decides when a command has made no progress for its `--timeout`.
//!
//! Only work that was due when the wait began counts. Pings, reconnections, repeated requests, later
//! blobs and their acknowledgments move bytes too, but cannot end the wait.

use std::time::{Duration, Instant};

use sorrel_client::{Client, Progress, SyncPhase};

/// Completes when `client` has made no progress for `timeout`.
pub async fn wait_for_stall(client: &Client, timeout: Duration) {
    let mut receiver = client.watch_progress();
    let mut previous = receiver.borrow_and_update().clone();
    let due_blob_count = previous.own_blob_count;
    // The device's own work resets only the first, since a waiting device reconnects and repeats it.
    let (mut time_since_step, mut idle_time) = (Duration::ZERO, Duration::ZERO);
    // A slow link has made progress since the last complete message, which may become the awaited one.
    let mut has_partial_message = false;
    // Since the first of the commits that have failed without a recovery in between.
    let mut storage_error_time = Duration::ZERO;
    loop {
        let start_time = Instant::now();
        let is_idle_limited = previous.is_idle && !has_partial_message;
        let stalled_time = time_since_step.max(idle_time * u32::from(is_idle_limited));
        let remaining_time = timeout.saturating_sub(stalled_time);
        let change = tokio::time::timeout(remaining_time, receiver.changed());
        if remaining_time.is_zero() || !matches!(change.await, Ok(Ok(()))) {
            return;
        }
        let progress = receiver.borrow_and_update().clone();
        time_since_step += start_time.elapsed();
        idle_time += start_time.elapsed() * u32::from(previous.is_idle);
        storage_error_time = match previous.storage_error {
            Some(_) => storage_error_time + start_time.elapsed(),
            None => Duration::ZERO,
        };
        // While commits fail, each connection repeats the same requests and brings the same cells.
        if storage_error_time >= timeout
            && progress.failed_commit_count > previous.failed_commit_count
        {
            return;
        }
        let (counters, previous_counters) = (progress.counters, previous.counters);
        let has_link_progress = progress.transfer_progress_count > previous.transfer_progress_count;
        has_partial_message = (has_partial_message || has_link_progress)
            && counters.downloaded_bytes == previous_counters.downloaded_bytes;
        let has_arrival = counters.repair_steps > previous_counters.repair_steps
            || has_drain_arrival(&previous, &progress);
        if has_arrival {
            (time_since_step, idle_time) = (Duration::ZERO, Duration::ZERO);
        } else if has_link_progress
            || counters.request_steps > previous_counters.request_steps
            || counters.outbox_steps > previous_counters.outbox_steps
                && previous.attempted_blob_count < due_blob_count
        {
            time_since_step = Duration::ZERO;
        }
        previous = progress;
    }
}

/// Returns whether cells have arrived during a drain, or have ended a wait for missing blobs.
fn has_drain_arrival(previous: &Progress, progress: &Progress) -> bool {
    progress.arrival_count > previous.arrival_count
        && !matches!(previous.phase, SyncPhase::Synced { .. })
}
