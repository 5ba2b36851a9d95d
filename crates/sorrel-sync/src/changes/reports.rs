//! What the app can learn of changes that no call waits for any more.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{Changes, MAX_FINISHED_COUNT, QueuedChange};
use crate::base::error::Rejection;
use crate::base::identity::DeviceId;
use crate::roster::{Change, ChangeId, Roster};

/// A roster change that the app has requested.
#[macro_rules_attribute::macro_rules_derive(export_definition!)]
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestedChange {
    /// The device to add or remove. For a departure, it is the ID that this device had.
    pub device_id: DeviceId,
    /// False for a removal or a departure.
    pub is_addition: bool,
    /// Missing and exclusive blobs do not prevent it.
    pub is_forced: bool,
}

/// A roster change that was not made.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RejectedChange {
    /// The request.
    pub change: RequestedChange,
    /// The reason.
    pub rejection: Rejection,
}

/// The rejections that the app has not taken, oldest first.
pub(crate) type UnreportedRejections = VecDeque<(ChangeId, RejectedChange)>;

impl Changes {
    pub fn list_queued(&self) -> Vec<RequestedChange> {
        let queued = self.stored.queued.iter();
        queued.map(QueuedChange::describe_request).collect()
    }

    pub fn has_unreported_rejections(&self) -> bool {
        !self.unreported.is_empty()
    }

    /// Takes the rejection of the change `id`, or else all. It omits those that a later change has made up for.
    pub fn take_rejections(
        &mut self,
        id: Option<ChangeId>,
        roster: &Roster,
    ) -> Vec<RejectedChange> {
        let (taken, kept): (UnreportedRejections, _) = std::mem::take(&mut *self.unreported)
            .into_iter()
            .partition(|(other_id, _)| id.is_none_or(|id| id == *other_id));
        *self.unreported = kept;
        let rejected = taken.into_iter().map(|(_, rejected)| rejected);
        rejected
            .filter(|RejectedChange { change, rejection }| match rejection {
                Rejection::RightMismatch => roster.is_member(change.device_id),
                _ => roster.is_member(change.device_id) != change.is_addition,
            })
            .collect()
    }

    pub(super) fn record_rejection(&mut self, queued: &QueuedChange, rejection: Rejection) {
        if self.unreported.len() == MAX_FINISHED_COUNT {
            self.unreported.pop_front();
        }
        let change = queued.describe_request();
        self.unreported
            .push_back((queued.id, RejectedChange { change, rejection }));
    }
}

impl QueuedChange {
    fn describe_request(&self) -> RequestedChange {
        let (device_id, is_addition) = match &self.change {
            Change::Add {
                public_identity, ..
            } => (public_identity.derive_device_id(), true),
            Change::Remove(target) => (*target, false),
            _ => (self.own_id, false),
        };
        RequestedChange {
            device_id,
            is_addition,
            is_forced: self.is_forced,
        }
    }
}
