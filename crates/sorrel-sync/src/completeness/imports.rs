//! Heads of releases 0.1.0 and 0.2.0, which no member can prove.
//!
//! Release 0.1.0 left no tokens, and a snapshot keeps its file's identity. So all devices that confirm each other may
//! be snapshots, and lack the blobs of a silent or an unknown member. Release 0.2.0 stored no digest, so a copy of a
//! running directory can cover the token of an ack whose blob it lacks. A wait could last 18 months, or never end, so
//! each such device reports one loss of unknown size instead.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Completeness;
use crate::base::identity::DeviceId;
use crate::message::{LossCause, LostHistory};

const SNAPSHOT_REPORT: LostHistory = LostHistory {
    epoch: 0,
    cause: LossCause::CopiedDirectory,
};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UnprovenImport {
    /// The members of version 1 that have not answered.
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
    /// The heads may lack blobs of `silent_ids` or of unknown members. A second call makes no second report due.
    pub fn record_unproven_import(&mut self, silent_ids: BTreeSet<DeviceId>) {
        self.unproven_import.get_or_insert_default().silent_ids = silent_ids;
    }

    /// Only possible copies have confirmed this copy, so all may be from before an addition. Each later device
    /// inherits the report.
    pub(super) fn record_outdated_roster(&mut self) {
        self.stored.lost_history.get_or_insert(SNAPSHOT_REPORT);
    }

    /// Returns whether this copy and all its peers may lack a member of version 1.
    pub fn may_lack_members(&self) -> bool {
        self.is_untraceable_copy() || self.stored.lost_history == Some(SNAPSHOT_REPORT)
    }

    /// A full status of `peer_id` has named all that it has.
    pub fn record_member_answer(&mut self, peer_id: DeviceId) {
        if let Some(import) = &mut *self.unproven_import {
            import.silent_ids.remove(&peer_id);
        }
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
