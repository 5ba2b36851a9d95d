//! Recovery after the storage was restored from a backup, or cloned.
//!
//! A restored device lacks blobs that it had acked, and nothing in its mailbox says so. A *restore
//! check* polls every member: the replies name the missing records, which repair fetches, and show
//! whether the device has lost state. A fork in its own stream needs nothing more, because both
//! branches are delivered.

use std::time::Duration;

use super::Device;
use crate::error::DeviceError;
use crate::storage::{Storage, StorageError};
use crate::time::Instant;
use crate::timing::RESTORE_CHECK_BURST;

impl<S: Storage> Device<S> {
    /// Reports that the storage is a copy, for example because its file has another inode.
    ///
    /// The protocol finds a restore without it. With it, the peers hear of the restore sooner, and
    /// the choice of link keys does not depend on the clock.
    pub fn handle_storage_copied(&mut self) -> Result<(), DeviceError> {
        self.transact(|device| {
            for peer in device.state.peers.values_mut() {
                peer.link.end_lease();
                // The peer may have moved so often that it no longer reads the known mailbox.
                peer.exchange.is_home_copy_due = peer.is_recipient();
            }
            device.state.deferred.received_at = Instant::default();
            device.restart_request_timeouts();
            device.poll_all_members();
            Ok(())
        })
    }

    /// Tells the app of a restore that a peer's message has proven, once per process.
    pub(super) fn record_restore(&mut self) {
        if !std::mem::replace(&mut self.has_detected_restore, true) {
            self.state.core.restore.count += 1;
            self.request_restore_check(Duration::ZERO);
        }
    }

    /// Schedules a restore check after `delay`, or as soon after it as the rate limit allows.
    pub(super) fn request_restore_check(&mut self, delay: Duration) {
        let burst = self.get_timing().get_rate_limit_interval() * (RESTORE_CHECK_BURST - 1);
        let restore = &mut self.state.core.restore;
        let limited_delay = restore
            .budget_full_at
            .duration_since(self.timers.now)
            .saturating_sub(burst);
        self.timers
            .start(&mut restore.check_due, delay.max(limited_delay));
    }

    pub(super) fn run_restore_check(&mut self) -> Result<(), StorageError> {
        if std::mem::take(&mut self.should_check_restore) || self.has_new_undecryptable_cell()? {
            self.request_restore_check(Duration::ZERO);
        }
        if self.timers.has_expired(self.state.core.restore.check_due) {
            let interval = self.get_timing().get_rate_limit_interval();
            let restore = &mut self.state.core.restore;
            restore.budget_full_at = restore.budget_full_at.max(self.timers.now) + interval;
            restore.check_due = None;
            self.poll_all_members();
        }
        Ok(())
    }

    fn poll_all_members(&mut self) {
        for peer_id in self.state.list_recipient_ids() {
            self.poll_peer(peer_id);
        }
    }
}
