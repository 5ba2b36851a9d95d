//! Decides which copies to release from the mailboxes of dormant members.
//!
//! A copy is released only when this device has the record and a second holder keeps it.
//! Normally the author releases. Every other holder watches, and if the author does not settle its
//! stream in time, takes over as *custodian* and fetches the second share that it needs.

mod planner;
mod releases;
mod residue;
mod share_exchange;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) use self::planner::PlannerInputs;
pub(crate) use self::releases::{Copies, ReleaseInputs, Releases};
pub(crate) use self::residue::ResidueChecks;
pub(crate) use self::share_exchange::ShareExchange;
#[cfg(test)]
pub(crate) use self::{
    releases::Task,
    share_exchange::{ShareFailure, StoredShares},
};
use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::time::Instant;
use crate::base::timers::Timer;
use crate::history::{Branch, BranchId, Watermarks};
use crate::roster::group::Group;
use crate::transport::context::Context;

/// Has an entry for each branch of another author that some member lacks.
#[derive(Default)]
pub(crate) struct Custody(Cached<BTreeMap<BranchId, Takeover>>);

/// Waits for another device to settle a branch.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Takeover {
    /// The head when the wait began.
    seq: u64,
    started_at: Instant,
    taken_over_at: Option<Instant>,
}

impl Custody {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.0
            .transfer_state(database, Singleton::Custody, direction)
    }
}

/// Starts the wait after which the own copies for `peer_id` are released, unless it is under way.
pub(crate) fn start_release_timer(
    peer_id: DeviceId,
    watermarks: Watermarks,
    context: &mut Context,
) {
    if !context.timers.is_set(Timer::Release(peer_id)) {
        let delay = context
            .timing
            .draw_release_delay(watermarks.is_evicted(), &mut context.rng);
        context.timers.start(Timer::Release(peer_id), delay);
    }
}

/// Returns the least acknowledged and the least settled watermark of `branch`. An author tells the other
/// holders when they change.
pub(crate) fn find_least_watermarks(branch: &Branch, group: &Group) -> (u64, u64) {
    (
        branch.find_least_watermark(group.iterate_peer_ids(), |watermarks| {
            watermarks.acknowledged
        }),
        branch.find_least_watermark(group.iterate_peer_ids(), |watermarks| {
            watermarks.get_settled_seq()
        }),
    )
}
