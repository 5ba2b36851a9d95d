//! Imported heads that no member could prove.
//!
//! Release 0.1.0 left no tokens, and a snapshot keeps its file's identity. So a group of one may be a snapshot from
//! before an addition, and two devices that confirm each other may both be snapshots. A wait for the silent members
//! could last 18 months, so such a device reports a loss of unknown size instead.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Completeness;
use crate::base::identity::DeviceId;
use crate::message::{LossCause, LostHistory};

const SNAPSHOT_REPORT: LostHistory = LostHistory {
    epoch: 0,
    cause: LossCause::CopiedDirectory,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct UnprovenImport {
    /// The members of version 1 that have not answered. Empty in a group of one.
    silent_ids: BTreeSet<DeviceId>,
    is_reported: bool,
}

impl UnprovenImport {
    pub fn new(silent_ids: BTreeSet<DeviceId>) -> Self {
        Self {
            silent_ids,
            is_reported: false,
        }
    }
}

impl Completeness {
    /// The heads count as known, although `silent_ids` or unknown members may have sent further blobs.
    pub fn record_unproven_import(&mut self, silent_ids: BTreeSet<DeviceId>) {
        *self.unproven_import = Some(UnprovenImport::new(silent_ids));
    }

    /// Only possible copies have confirmed this copy, so all may be from before an addition. Each later device
    /// inherits the report.
    pub(super) fn record_outdated_roster(&mut self) {
        self.record_unproven_import(BTreeSet::new());
        self.stored.lost_history.get_or_insert(SNAPSHOT_REPORT);
    }

    /// Returns whether this copy and all its peers may lack a member of version 1.
    pub fn may_lack_members(&self) -> bool {
        self.is_untraceable_copy() || self.stored.lost_history == Some(SNAPSHOT_REPORT)
    }

    /// A full status of `peer_id` has named all that it has.
    pub fn record_member_answer(&mut self, peer_id: DeviceId) {
        (self.unproven_import)
            .take_if(|import| import.silent_ids.remove(&peer_id) && import.silent_ids.is_empty());
    }

    /// Returns the report that a device inherits with these heads, until each silent member has answered.
    pub(super) fn describe_unproven_import(&self) -> Option<LostHistory> {
        let import = self.unproven_import.as_ref()?;
        (!import.silent_ids.is_empty()).then_some(SNAPSHOT_REPORT)
    }

    /// Returns true once for each unproven import.
    pub(super) fn take_import_report(&mut self) -> bool {
        let import = self.unproven_import.as_mut();
        import.is_some_and(|import| !std::mem::replace(&mut import.is_reported, true))
    }
}
