//! Notices the progress that a slow link makes between two messages.

use std::time::Duration;

use sorrel_net::device::{MessageSocket, SendQueueSample};
use tokio::time::Instant;

/// A fast link finishes its work within this time, and so causes no report.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// It has no timer while nothing is in transit.
#[derive(Default)]
pub(super) struct TransferMonitor {
    pub check_time: Option<Instant>,
    pub report_count: u64,
    has_unreported_progress: bool,
}

impl TransferMonitor {
    /// Records a handshake step, a heartbeat, or bytes of an incomplete message.
    pub fn record_progress(&mut self) {
        self.has_unreported_progress = true;
        self.schedule_check();
    }

    /// Call it after a write.
    pub fn schedule_check(&mut self) {
        (self.check_time).get_or_insert_with(|| Instant::now() + CHECK_INTERVAL);
    }

    /// Returns whether a check was due and has found progress since the previous one.
    pub fn run_due_check(&mut self, socket: Option<&mut MessageSocket>) -> bool {
        if (self.check_time.take_if(|time| *time <= Instant::now())).is_none() {
            return false;
        }
        let sample = socket.map_or(SendQueueSample::Empty, MessageSocket::sample_send_queue);
        if sample != SendQueueSample::Empty {
            self.schedule_check();
        }
        let has_progress = std::mem::take(&mut self.has_unreported_progress)
            || sample == SendQueueSample::Advancing;
        self.report_count += u64::from(has_progress);
        has_progress
    }
}
