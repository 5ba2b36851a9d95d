//! The app's running handover call.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use crate::base::identity::DeviceId;

/// A running [handover](crate::Device::start_handover). Dropping it cancels one that has not succeeded.
#[must_use]
pub struct Handover(#[expect(dead_code, reason = "only its lifetime matters")] Arc<()>);

/// Whether this process hands over. Unlike a component, it outlives a rollback.
#[derive(Default)]
pub(crate) struct HandoverSlot {
    running: Weak<()>,
    /// The ID of the last call in the stored `HandoverCalls`.
    pub call_id: Option<u64>,
    pub has_succeeded: bool,
    /// The successor of each call that has shared `running`.
    successor_ids: BTreeSet<Option<DeviceId>>,
}

impl HandoverSlot {
    pub fn start_handover(&mut self, successor_id: Option<DeviceId>) -> Handover {
        if !self.is_running() {
            self.successor_ids.clear();
            if std::mem::take(&mut self.has_succeeded) {
                self.call_id = None;
            }
        }
        self.successor_ids.insert(successor_id);
        let token = self.running.upgrade().unwrap_or_default();
        self.running = Arc::downgrade(&token);
        Handover(token)
    }

    /// Iterates over the successors of the running handover.
    pub fn iterate_successor_ids(&self) -> impl Iterator<Item = Option<DeviceId>> {
        let successor_ids = self.successor_ids.iter().copied();
        successor_ids.filter(|_| self.is_running())
    }

    /// The app may wipe the device at any time from now on.
    pub fn record_success(&mut self) {
        self.has_succeeded = true;
    }

    pub fn is_running(&self) -> bool {
        self.running.strong_count() > 0
    }

    pub fn is_active(&self) -> bool {
        self.has_succeeded || self.is_running()
    }

    /// Returns the ID of the running call, once it has begun to poll.
    pub fn get_running_id(&self) -> Option<u64> {
        self.call_id.filter(|_| self.is_running())
    }

    /// Returns the ID of the last call if it has ended without a success.
    pub fn get_failed_id(&self) -> Option<u64> {
        (self.call_id).filter(|_| !self.is_running() && !self.has_succeeded)
    }
}
