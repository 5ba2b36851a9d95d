//! Notices the progress that a slow link makes between two messages.

use std::time::Duration;

use crate::platform::{Instant, MessageSocket};
use sorrel_net::device::TransferSample;

/// A fast link finishes its work within this time, and so causes no report.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// After progress, checks continue at this interval: input behind a lost segment wakes no task.
const FOLLOW_UP_INTERVAL: Duration = Duration::from_secs(4);
const FOLLOW_UP_PERIOD: Duration = Duration::from_secs(30);

/// It has no timer while nothing is in transit.
#[derive(Default)]
pub(super) struct TransferMonitor {
    pub check_time: Option<Instant>,
    pub report_count: u64,
    has_unreported_progress: bool,
    /// Is set during [`FOLLOW_UP_PERIOD`].
    last_progress_time: Option<Instant>,
    /// Silence that still counts as progress. On a link with a long queue, the gateway's
    /// retransmission timeout exceeds the device's timeouts. Only a continuous transfer raises it.
    tolerated_silence: Duration,
}

/// What a check has found since the previous one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TransferProgress {
    None,
    /// Progress that was recorded, or a silence that is still tolerated.
    Recent,
    /// The kernel shows progress that reading does not.
    Advancing,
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

    pub fn run_due_check(&mut self, socket: Option<&mut MessageSocket>) -> TransferProgress {
        let now = Instant::now();
        if (self.check_time.take_if(|time| *time <= now)).is_none() {
            return TransferProgress::None;
        }
        let sample = socket.map_or(TransferSample::Idle, MessageSocket::sample_transfer);
        let has_advanced = std::mem::take(&mut self.has_unreported_progress)
            || sample == TransferSample::Advancing;
        let silence = self
            .last_progress_time
            .map_or(Duration::MAX, |time| now - time);
        let remaining_tolerance = self.tolerated_silence.saturating_sub(silence);
        if has_advanced {
            self.last_progress_time = Some(now);
            self.tolerated_silence =
                (remaining_tolerance + FOLLOW_UP_INTERVAL).min(FOLLOW_UP_PERIOD);
        } else if silence >= FOLLOW_UP_PERIOD {
            self.last_progress_time = None;
        }
        if sample != TransferSample::Idle {
            self.schedule_check();
        } else if self.last_progress_time.is_some() {
            self.check_time = Some(now + FOLLOW_UP_INTERVAL);
        }
        let has_progress = has_advanced || !remaining_tolerance.is_zero();
        self.report_count += u64::from(has_progress);
        match sample {
            TransferSample::Advancing => TransferProgress::Advancing,
            _ if has_progress => TransferProgress::Recent,
            _ => TransferProgress::None,
        }
    }
}
