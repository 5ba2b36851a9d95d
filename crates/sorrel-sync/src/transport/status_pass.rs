//! How a device whose storage has no room for its mailbox still learns what it may prune.
//!
//! The acknowledgments that would free space may follow the blobs that do not fit. So after a commit has
//! failed for lack of space, the next subscription is a *status pass*: the device applies the statuses, the
//! reports and the deletions, and drops the other records. It acks no cell and is never drained, so the relay pushes all of them again.
//! It continues through the mailboxes of all later epochs, and then polls the members whose answer lets it prune. The next
//! pass reads the answers that do not come at once.
//!
//! A subscription that skips a cell becomes such a pass too, but it stores and acks a [portion](crate::delivery::portions).

use crate::base::time::Instant;
use crate::base::timers::{Timer, Timers};
use crate::base::timing::{
    STATUS_PASS_ANSWER_TIMEOUT, STATUS_PASS_BACKOFF, STATUS_PASS_UPLOAD_TIMEOUT,
};

/// Each pass multiplies the next interval by this factor.
const INTERVAL_FACTOR: u32 = 4;

/// It outlasts a rollback, unlike the components.
#[derive(Clone, Copy, Default)]
pub(crate) struct StatusPass {
    state: State,
    /// The passes since the device was last drained or has pruned a blob.
    pass_count: u32,
    /// The running pass has followed no failed commit.
    takes_portion: bool,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Allowed,
    /// Since this time.
    Running(Instant),
    /// It has read the mailbox, and waits for the answers to its polls until this time.
    Polling(Instant),
    /// A pass downloads the whole mailbox, so the next one waits until this time, or for a sync of the app.
    Suspended(Instant),
}

impl StatusPass {
    pub fn is_running(self) -> bool {
        matches!(self.state, State::Running(_) | State::Polling(_))
    }

    /// Returns whether a pass is running that stores no blob and acks no cell.
    pub fn drops_records(self) -> bool {
        self.is_running() && !self.takes_portion
    }

    /// Starts a pass that takes a portion, unless passes are suspended. Returns whether one is running.
    pub fn start_portion(&mut self, now: Instant) -> bool {
        if self.may_start(now) {
            (self.state, self.takes_portion) = (State::Running(now), true);
        }
        self.is_running()
    }

    /// Returns whether a pass that has read the mailbox may still wait for the upload of own blobs. They must
    /// arrive to become prunable, and the next failed commit closes the connection.
    pub fn may_await_uploads(self, now: Instant) -> bool {
        matches!(self.state, State::Running(start) if now < start + STATUS_PASS_UPLOAD_TIMEOUT)
    }

    /// Returns until when it waits for answers, if it has polled.
    pub fn get_answer_deadline(self) -> Option<Instant> {
        match self.state {
            State::Polling(deadline) => Some(deadline),
            _ => None,
        }
    }

    pub fn await_answers(&mut self, timers: &mut Timers) {
        let deadline = timers.get_now() + STATUS_PASS_ANSWER_TIMEOUT;
        timers.start_at(Timer::Retry(deadline), deadline);
        self.state = State::Polling(deadline);
    }

    /// A commit has failed for lack of space. If that one had no records, not even statuses fit.
    pub fn handle_full_storage(&mut self, now: Instant) {
        if self.drops_records() {
            self.finish(now);
        } else if self.is_running() || self.may_start(now) {
            (self.state, self.takes_portion) = (State::Running(now), false);
        }
    }

    pub fn handle_sync_request(&mut self) {
        if !self.is_running() {
            self.state = State::Allowed;
        }
    }

    /// The device has had room for its mailbox, or has made some.
    pub fn reset_backoff(&mut self) {
        self.handle_sync_request();
        self.pass_count = 0;
    }

    /// Makes the next interval the longest, which a `prune` or a sync ends. Until then a pass would download the whole
    /// mailbox for the little space that this one has left.
    pub fn await_pruning(&mut self) {
        self.pass_count = u32::MAX;
    }

    pub fn finish(&mut self, now: Instant) {
        let factor = INTERVAL_FACTOR.saturating_pow(self.pass_count);
        let interval = STATUS_PASS_BACKOFF.first.saturating_mul(factor);
        self.state = State::Suspended(now + interval.min(STATUS_PASS_BACKOFF.longest));
        self.pass_count = self.pass_count.saturating_add(1);
    }

    fn may_start(self, now: Instant) -> bool {
        match self.state {
            State::Allowed => true,
            State::Running(_) | State::Polling(_) => false,
            State::Suspended(end) => end <= now,
        }
    }
}
