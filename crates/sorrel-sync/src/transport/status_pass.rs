//! How a device whose storage has no room for its mailbox still learns what it may prune.
//!
//! The acknowledgments that would free space may follow the blobs that do not fit. So after a commit has
//! failed for lack of space, the next subscription is a *status pass*: the device applies the statuses and the
//! reports, and drops the records. It acks no cell and is never drained, so the relay pushes all of them again.

use crate::base::time::Instant;
use crate::base::timing::{STATUS_PASS_INTERVAL, STATUS_PASS_UPLOAD_TIMEOUT};

/// It outlasts a rollback, unlike the components.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum StatusPass {
    #[default]
    Allowed,
    /// Since this time.
    Running(Instant),
    /// A pass downloads the whole mailbox, so the next one waits until this time, or for a sync of the app.
    Suspended(Instant),
}

impl StatusPass {
    pub fn is_running(self) -> bool {
        matches!(self, Self::Running(_))
    }

    /// Returns whether a pass that has read the mailbox may still wait for the upload of own blobs. They must
    /// arrive to become prunable, and the next failed commit closes the connection.
    pub fn may_await_uploads(self, now: Instant) -> bool {
        matches!(self, Self::Running(start) if now < start + STATUS_PASS_UPLOAD_TIMEOUT)
    }

    /// A commit has failed for lack of space. If that was one of a pass, not even statuses fit.
    pub fn handle_full_storage(&mut self, now: Instant) {
        match *self {
            Self::Running(_) => self.finish(now),
            Self::Suspended(end) if now < end => {}
            Self::Allowed | Self::Suspended(_) => *self = Self::Running(now),
        }
    }

    pub fn handle_sync_request(&mut self) {
        if !self.is_running() {
            *self = Self::Allowed;
        }
    }

    pub fn finish(&mut self, now: Instant) {
        *self = Self::Suspended(now + STATUS_PASS_INTERVAL);
    }
}
