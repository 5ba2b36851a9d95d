//! Remembers that the link was too slow for a connection's initial windows.
//!
//! A push or a request is of no use until all of it has arrived, and the first ones are sized before any
//! rate is known. On a slow link no short connection would complete them. Small windows on every link
//! would cost round trips, so only the connections that follow a late one start that way.

use serde::{Deserialize, Serialize};

use super::Session;
use crate::base::timers::{Timer, Timers};
use crate::base::timing::SLOW_LINK_TIMEOUT;

/// The first window of a slow direction.
pub(crate) const SLOW_START_CELLS: usize = 2;

/// A window that has grown to this size shows that its direction is no longer slow.
pub(crate) const SLOW_START_END_CELLS: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SlowLink {
    pub is_upload_slow: bool,
    pub is_download_slow: bool,
}

impl Session {
    /// Sizes the upload window of a connection that has sent nothing yet, and ends its slow start.
    pub(super) fn update_slow_start(&mut self) {
        let Some(connection) = &mut self.connection else {
            return;
        };
        if connection.first_ping_at.is_none() {
            self.upload_window
                .set_slow_start(self.slow_link.is_upload_slow);
        } else if self.upload_window.finish_slow_start() {
            self.slow_link.is_upload_slow = false;
        }
        connection.should_separate_frames = self.upload_window.is_in_slow_start();
    }

    /// Records each direction in which something is late, and sets the timer for the next check.
    pub(super) fn detect_slow_link(&mut self, timers: &mut Timers) {
        timers.stop(Timer::SlowLink);
        let Some(connection) = &self.connection else {
            return;
        };
        let mut is_late = |start_time| {
            let deadline = start_time + SLOW_LINK_TIMEOUT;
            let is_late = deadline <= timers.get_now();
            if !is_late {
                timers.start_at(Timer::SlowLink, deadline);
            }
            is_late
        };
        if !self.slow_link.is_upload_slow
            && connection.find_upload_start().is_some_and(&mut is_late)
        {
            self.slow_link.is_upload_slow = true;
        }
        if !self.slow_link.is_download_slow && connection.find_download_start().is_some_and(is_late)
        {
            self.slow_link.is_download_slow = true;
        }
    }
}
