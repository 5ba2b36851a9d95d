//! Writes and reads the [deletion markers](crate::delivery::deletion_markers) and their snapshots.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use super::Components;
use crate::base::identities::Identities;
use crate::base::identity::DeviceId;
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::changes::ChangeState;
use crate::delivery::deletion_markers::{EvidenceRead, KnownRecords};
use crate::delivery::deletion_queue::MAX_RECENT_COUNT;
use crate::history::BranchId;
use crate::message::HeadsState;
use crate::roster::group::Group;
use crate::roster::{Epoch, Roster};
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
            // A recipient may lack the records that lead from a later deletion to one of these.
            for &id in (self.deletions.get_recent_ids().iter().rev()).filter(is_undelivered) {
                if ids.len() < MAX_RECENT_COUNT && !ids.contains(&id) {
                    ids.insert(0, id);
                }
            }
            let own_id = self.identities.get_current_id();
            let confirmed_ids = self.deletions.get_confirmed_ids(own_id);
            if let Some(ids) =
                write.drive_requests((own_id, &ids), confirmed_ids, &self.roster, context)
            {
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
            let own_ids = self.list_own_deletion_ids(context)?;
            self.deletions.adopt_deletions(own_ids);
        }
        if !group.peers.is_empty() && self.deletions.lacks_marker(group.own_id) {
            (self.outbox).start_deletion_check(&self.history, &mut self.reader);
        }
        Ok(())
    }

    /// Lists the deletions of all own IDs, in the order of their signatures.
    fn list_own_deletion_ids(&self, context: &mut Context) -> StorageResult<Vec<RecordId>> {
        let ids = self.history.list_deletion_ids(&mut context.database)?;
        let identities = self.identities.get_all().iter();
        let own_ids =
            identities.flat_map(|identity| ids.iter().filter(|id| id.author == identity.device_id));
        Ok(own_ids.copied().collect())
    }

    /// Returns whether this device has claimed a `Leave`, and no snapshot since.
    pub(super) fn owes_own_snapshot(&self) -> bool {
        (self.quarantine.list_removal_targets()).contains(&self.identities.get_current_id())
    }

    /// Claims the own snapshot if this device has left. Returns whether it owes none. It is no member, and has sealed
    /// the mailboxes.
    pub(super) fn write_own_snapshot(&mut self, context: &mut Context) -> StorageResult<bool> {
        let own_id = self.identities.get_current_id();
        if self.owes_own_snapshot() {
            if self.find_departure_epoch(context)?.is_some() {
                return self.claim_snapshot(own_id, context);
            }
            self.quarantine.remove_removal_target(own_id);
        }
        Ok(true)
    }

    /// Claims a snapshot for each device that the app has removed. Returns whether all have one. The epoch is usable.
    pub(super) fn write_marker_snapshots(&mut self, context: &mut Context) -> StorageResult<bool> {
        let mut target_ids = self.quarantine.list_removal_targets();
        target_ids.retain(|&id| !self.roster.is_member(id));
        (self.snapshot_writes).retain(|id, _| target_ids.contains(id));
        for id in target_ids {
            self.claim_snapshot(id, context)?;
        }
        Ok(self.snapshot_writes.is_empty())
    }

    /// Returns whether the former member `id` has a snapshot.
    fn claim_snapshot(&mut self, id: DeviceId, context: &mut Context) -> StorageResult<bool> {
        let known = self.describe_known_records(id, context)?;
        let write = self.snapshot_writes.entry(id).or_default();
        let is_claimed = write.poll_claim((id, &known), &self.roster, context)?;
        if is_claimed {
            self.quarantine.record_last_seq(id, write.get_last_seq());
            self.snapshot_writes.remove(&id);
            self.quarantine.remove_removal_target(id);
        }
        Ok(is_claimed)
    }

    fn describe_known_records(
        &mut self,
        device_id: DeviceId,
        context: &mut Context,
    ) -> StorageResult<KnownRecords> {
        let is_own = device_id == self.identities.get_current_id();
        let deletion_ids = match is_own {
            true => self.list_own_deletion_ids(context)?,
            false => Vec::from_iter(self.history.list_deletion_ids(&mut context.database)?),
        };
        let stream = self.history.get_stream(device_id);
        let mut last_seq = stream.map_or(0, |stream| stream.get_highest_seq());
        let gaps = self
            .history
            .list_gaps(&mut context.database)?
            .get(&device_id);
        let positions = gaps.into_iter().flat_map(|gaps| gaps.iterate_positions());
        let authored_ids = deletion_ids.iter().filter(|id| id.author == device_id);
        for position in positions.chain(authored_ids.map(|id| id.position)) {
            last_seq = last_seq.max(position.seq);
        }
        // A copy uploads the queued deletions of its earlier IDs, under its own markers.
        let holder_id = self.roster.get_holder_id(device_id);
        let has_other_copy = self.roster.iterate_listings().any(|(id, listing)| {
            listing.member.holder_id == holder_id
                && id != device_id
                && !self.identities.contains_id(id)
        });
        let heads = self
            .completeness
            .describe_heads(self.import.get_heard_ids());
        let is_complete = matches!(heads, HeadsState::Complete { lost_history: None })
            && self.knows_heads()
            && !self.completeness.has_noticed_loss()
            && !has_other_copy;
        let end_epoch = self
            .roster
            .get_listing(device_id)
            .and_then(|listing| listing.end_epoch);
        let end_epoch = end_epoch.filter(|&number| number >= self.roster.get_first_epoch());
        let epoch = end_epoch
            .map(|number| Epoch::load(number, &mut context.database))
            .transpose()?;
        let is_original = epoch
            .and_then(|epoch| epoch.entry)
            .is_some_and(|(_, entry)| {
                entry.body.author == self.identities.get_current_id()
                    && self.changes.get_state(entry.body.change_id) == Some(ChangeState::Pending)
                    && !self.completeness.awaits_original()
            });
        Ok(KnownRecords {
            is_original,
            deletion_ids,
            last_seq: is_complete.then_some(last_seq),
            is_own,
        })
    }

    /// Returns the evidence of each of `device_ids`, once all of `reads` have ended. Those follow the arrival of the
    /// deletions, so an empty slot proves that they have arrived before a removal returned.
    pub(super) fn read_evidence(
        reads: &mut BTreeMap<DeviceId, EvidenceRead>,
        device_ids: &BTreeSet<DeviceId>,
        (identities, roster): (&Identities, &Roster),
        context: &mut Context,
    ) -> StorageResult<Option<BTreeMap<DeviceId, EvidenceRead>>> {
        reads.retain(|id, _| device_ids.contains(id));
        let (identity, mut is_finished) = (&identities.get_first().public_identity, true);
        for &id in device_ids {
            let read = match reads.entry(id) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let database = &mut context.database;
                    entry.insert(EvidenceRead::start_read(id, (identity, roster), database)?)
                }
            };
            is_finished &= read.poll_requests(identity, context);
        }
        Ok(is_finished.then(|| std::mem::take(reads)))
    }
}
