//! Writes and reads the [deletion markers](crate::delivery::deletion_markers) and their snapshots.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use super::Components;
use crate::base::identity::DeviceId;
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::delivery::deletion_markers::EvidenceRead;
use crate::history::BranchId;
use crate::roster::group::Group;
use crate::transport::context::Context;

impl Components {
    /// Marks the own deletions that wait for their check.
    pub(super) fn write_deletion_markers(&mut self, context: &mut Context) {
        if let Some(write) = self.outbox.get_marker_write() {
            let mut ids = self.deletions.list_marked_ids();
            let is_undelivered = |id: &&RecordId| {
                self.peers.iterate_peer_ids().any(|peer_id| {
                    let watermarks = self
                        .history
                        .get_watermarks(BranchId::first(id.author), peer_id);
                    watermarks.acknowledged < id.position.seq
                })
            };
            let unchained_ids = self.deletions.get_unchained_ids().into_iter().flatten();
            for &id in unchained_ids.filter(is_undelivered) {
                if !ids.contains(&id) {
                    // The last `sent` one stays first, so that a long series does not omit it.
                    ids.insert(ids.len().min(1), id);
                }
            }
            let own_id = self.identities.get_current_id();
            if let Some(ids) = write.drive_requests((own_id, &ids), &self.roster, context) {
                self.deletions.record_markers(own_id, ids);
            }
        }
    }

    /// Starts a write of the markers if the last `sent` deletion has none.
    pub(super) fn mark_sent_deletion(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult {
        if self.history.has_any_deletion() && self.deletions.get_unchained_ids().is_none() {
            let ids = self.history.list_deletion_ids(&mut context.database)?;
            let own_ids = self
                .identities
                .get_all()
                .iter()
                .flat_map(|identity| ids.iter().filter(|id| id.author == identity.device_id));
            self.deletions.adopt_deletions(own_ids.copied().collect());
        }
        if !group.peers.is_empty() && self.deletions.lacks_marker(group.own_id) {
            (self.outbox).start_deletion_check(&self.history, &mut self.reader);
        }
        Ok(())
    }

    /// Claims a snapshot for each device that the app has removed. Returns whether all have one. The epoch is usable.
    pub(super) fn write_marker_snapshots(&mut self, context: &mut Context) -> StorageResult<bool> {
        let mut target_ids = self.quarantine.list_removal_targets();
        target_ids.retain(|&id| !self.roster.is_member(id));
        (self.snapshot_writes).retain(|id, _| target_ids.contains(id));
        for id in target_ids {
            let write = self.snapshot_writes.entry(id).or_default();
            if write.poll_claim(id, &self.roster, context)? {
                self.snapshot_writes.remove(&id);
                self.quarantine.remove_removal_target(id);
            }
        }
        Ok(self.snapshot_writes.is_empty())
    }

    /// Returns the evidence of each of `device_ids`, once all is read. The reads follow the drain, so an empty slot
    /// proves that the deletions have arrived before a removal returned.
    pub(super) fn read_evidence(
        &mut self,
        device_ids: BTreeSet<DeviceId>,
        context: &mut Context,
    ) -> StorageResult<Option<BTreeMap<DeviceId, EvidenceRead>>> {
        (self.evidence_reads).retain(|id, _| device_ids.contains(id));
        let (identity, mut is_finished) = (&self.identities.get_first().public_identity, true);
        for id in device_ids {
            let read = match self.evidence_reads.entry(id) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let database = &mut context.database;
                    entry.insert(EvidenceRead::start_read(
                        id,
                        (identity, &self.roster),
                        database,
                    )?)
                }
            };
            is_finished &= read.poll_requests(identity, context);
        }
        Ok(is_finished.then(|| std::mem::take(&mut self.evidence_reads)))
    }
}
