//! A new device's wait for the deletions that its adder may lack.
//!
//! It follows the [wait for the adder](super::deletion_transfers), unless that had the heads and no gap. The inbox stays
//! hidden while a [deletion marker](crate::delivery::deletion_markers), or a later deletion, names a missing one.
//!
//! **Invariant.** Once the markers are read, the wait lasts only while the device is `waiting` anyway: it lacks a
//! record of that deletion's directory which it may not defer. So a deletion that was never uploaded, or is lost,
//! delays nothing. A device whose epoch is not proven withholds no entry, because that proof can take a dormant member
//! that has none of the deletions.

use std::collections::BTreeSet;

use super::Components;
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::delivery::deletion_markers::{MarkerSurvey, derive_deletion_marker};
use crate::history::DeletionList;
use crate::roster::group::Group;
use crate::transport::context::Context;

impl Components {
    /// Returns whether this new device's app gets no entry yet.
    pub(super) fn is_inbox_hidden(&self) -> bool {
        self.adder_wait.is_some() || self.repair.awaits_marked_deletions()
    }

    /// Returns whether the wait has begun, and this process has yet to read the markers.
    pub(super) fn is_reading_deletion_markers(&self) -> bool {
        self.has_marker_wait() && self.marker_survey.get_markers().is_none()
    }

    /// Reads the markers, and ends the wait if no marked deletion is missing.
    pub(super) fn drive_marker_wait(&mut self, context: &mut Context) -> StorageResult {
        if !self.has_marker_wait() {
            self.marker_survey = MarkerSurvey::default();
            return Ok(());
        }
        let listed_ids = self.roster.iterate_listings().map(|(id, _)| id);
        let mut owner_ids = BTreeSet::from_iter(listed_ids.chain(self.history.iterate_authors()));
        owner_ids.remove(&self.identities.get_current_id());
        (self.marker_survey).drive_requests(&owner_ids, &self.roster, context);
        // A device with little free space ends no drain until its app has pruned.
        if context.status_pass.is_running()
            || (self.list_deleter_ids(&mut context.database)?).is_some_and(|ids| ids.is_empty())
        {
            self.repair.set_marker_wait(false);
            self.repeat_drain_steps();
        }
        Ok(())
    }

    /// Ends the wait unless this device awaits a member for records that may include a missing deletion. All
    /// mailboxes are drained. Returns whether it has ended.
    pub(super) fn check_marker_wait(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult<bool> {
        let database = &mut context.database;
        let Some(holder_ids) = self.list_deleter_ids(database)? else {
            return Ok(false);
        };
        // A member may still send the heads.
        let mut is_waiting =
            !self.completeness.has_heads() && self.history.get_inbox().count_appended() == 0;
        if self.completeness.has_heads() && self.is_epoch_proven() {
            self.run_repair(group, |repair, mut inputs| {
                is_waiting = repair.awaits_records_of(&holder_ids, &mut inputs, database)?;
                Ok(())
            })?;
        }
        let has_ended = !is_waiting || self.repair.has_abandoned_peer(group);
        if has_ended {
            self.repair.set_marker_wait(false);
        }
        Ok(has_ended)
    }

    pub(super) fn has_marker_wait(&self) -> bool {
        self.repair.awaits_marked_deletions() && self.adder_wait.is_none()
    }

    /// Lists the holder IDs of the directories that have a missing deletion. `None` unless the wait has its markers.
    fn list_deleter_ids(
        &self,
        database: &mut Database,
    ) -> StorageResult<Option<BTreeSet<DeviceId>>> {
        let Some(owners) = (self.marker_survey.get_markers()).filter(|_| self.has_marker_wait())
        else {
            return Ok(None);
        };
        let (stored_ids, mut holder_ids) =
            (self.history.list_deletion_ids(database)?, BTreeSet::new());
        for (owner_id, markers) in owners.iter().filter(|(_, markers)| !markers.is_empty()) {
            let is_marked = |&&id: &&_| markers.contains(&derive_deletion_marker(*owner_id, id));
            if stored_ids.iter().filter(is_marked).count() < markers.len() {
                holder_ids.insert(self.roster.get_holder_id(*owner_id));
            }
        }
        for id in self.history.list_unapplied_deletions(database)? {
            if let Some(previous_id) = DeletionList::load(id, database)?.find_previous_id()
                && !stored_ids.contains(&previous_id)
            {
                holder_ids.insert(self.roster.get_holder_id(previous_id.author));
            }
        }
        Ok(Some(holder_ids))
    }
}
