//! Notices the progress that a slow link makes between two messages.

use std::time::Duration;

use sorrel_net::device::{MessageSocket, TransferSample};
use tokio::time::Instant;

/// A fast link finishes its work within this time, and so causes no report.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// After progress, a few checks continue at this interval: input behind a lost segment wakes no task.
const FOLLOW_UP_INTERVAL: Duration = Duration::from_secs(4);
const FOLLOW_UP_COUNT: u8 = 4;

/// It has no timer while nothing is in transit.
#[derive(Default)]
pub(super) struct TransferMonitor {
    pub check_time: Option<Instant>,
    pub report_count: u64,
    has_unreported_progress: bool,
    remaining_follow_up_count: u8,
}

impl TransferMonitor {
    /// Records a handshake step, a heartbeat, or bytes of an incomplete message.
    pub fn record_progress(&mut self) {
        self.has_unreported_progress = true;
        self.schedule_check();
    }

    /// Call it after a write.
    pub fn schedule_check(&mut self) {
        let time = Instant::now() + CHECK_INTERVAL;
        self.check_time = Some(
            self.check_time
                .map_or(time, |scheduled| scheduled.min(time)),
        );
    }

    /// Returns whether a check was due and has found progress since the previous one.
    pub fn run_due_check(&mut self, socket: Option<&mut MessageSocket>) -> bool {
        if (self.check_time.take_if(|time| *time <= Instant::now())).is_none() {
            return false;
        }
        let sample = socket.map_or(TransferSample::Idle, MessageSocket::sample_transfer);
        let has_progress = std::mem::take(&mut self.has_unreported_progress)
            || sample == TransferSample::Advancing;
        if has_progress {
            self.report_count += 1;
            self.remaining_follow_up_count = FOLLOW_UP_COUNT;
        }
        if sample != TransferSample::Idle {
            self.schedule_check();
        } else if self.remaining_follow_up_count > 0 {
            self.remaining_follow_up_count -= 1;
            self.check_time = Some(Instant::now() + FOLLOW_UP_INTERVAL);
        }
        has_progress
    }
}
