//! Lets one process of a storage upload a recipient's copies, since each connection pays for its writes.
//!
//! A lease is the stored [`Timer::UploadLease`], and only confirmed cells renew it. It keeps other processes
//! from starting an upload, and never ends a running one.

use std::collections::BTreeMap;

use crate::base::identity::DeviceId;
use crate::base::time::Instant;
use crate::base::timers::{Timer, Timers};
use crate::base::timing::{UPLOAD_LEASE_DURATION, UPLOAD_LEASE_RENEWAL_TIMEOUT};
use crate::transport::context::Context;

/// By recipient: the last lease that this process has written or read.
#[derive(Default)]
pub(super) struct UploadLeases(BTreeMap<DeviceId, Lease>);

#[derive(Clone, Copy)]
struct Lease {
    deadline: Instant,
    is_own: bool,
}

impl UploadLeases {
    pub fn renew_lease(&mut self, peer_id: DeviceId, timers: &mut Timers) {
        timers.restart(Timer::UploadLease(peer_id), UPLOAD_LEASE_DURATION);
        let (deadline, is_own) = (timers.get_now() + UPLOAD_LEASE_DURATION, true);
        self.0.insert(peer_id, Lease { deadline, is_own });
    }

    /// Ends the lease for `peer_id`, if this process has it.
    pub fn release_lease(&mut self, peer_id: DeviceId, timers: &mut Timers) {
        if (self.find_known_lease(peer_id, timers)).is_some_and(|lease| lease.is_own) {
            timers.stop(Timer::UploadLease(peer_id));
            self.0.remove(&peer_id);
        }
    }

    /// Returns whether another process has the lease for `peer_id`. Each renewal counts in
    /// `outbox_steps`, so that no call of this process times out while that upload advances.
    ///
    /// A process takes a lease before it knows whether its connection works. So if `has_own_blobs`, this
    /// process shortens a lease until it has seen a renewal.
    pub fn poll_foreign_lease(
        &mut self,
        peer_id: DeviceId,
        has_own_blobs: bool,
        context: &mut Context,
    ) -> bool {
        let (timer, now) = (Timer::UploadLease(peer_id), context.timers.get_now());
        let Some(mut deadline) = context
            .timers
            .get_deadline(timer)
            .filter(|&time| time > now)
        else {
            return false;
        };
        if let Some(lease) = self.find_known_lease(peer_id, &context.timers) {
            return !lease.is_own;
        }
        let is_renewal = (self.0.get(&peer_id)).is_some_and(|lease| lease.deadline > now);
        if has_own_blobs && !is_renewal {
            deadline = deadline.min(now + UPLOAD_LEASE_RENEWAL_TIMEOUT);
            context.timers.start_at(timer, deadline);
        }
        context.counters.outbox_steps += 1;
        let is_own = false;
        self.0.insert(peer_id, Lease { deadline, is_own });
        true
    }

    fn find_known_lease(&self, peer_id: DeviceId, timers: &Timers) -> Option<Lease> {
        let deadline = timers.get_deadline(Timer::UploadLease(peer_id))?;
        (self.0.get(&peer_id).copied()).filter(|lease| lease.deadline == deadline)
    }
}
