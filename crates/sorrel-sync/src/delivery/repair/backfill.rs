//! Fetches the records that the inbox has continued after, and ends their deferral. A device has one request per
//! member, so it asks for them only while no other record is missing.

use super::{Repair, RepairInputs};
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::delivery::reassembly::has_partial_transfer;
use crate::history::{DeferralReason, History};
use crate::transport::context::Context;

impl Repair {
    /// Reports the deferred blobs that every member lacks, and ends the wait for those that only abandoned
    /// members may have.
    pub(super) fn resolve_deferrals(
        &self,
        inputs: &mut RepairInputs,
        context: &mut Context,
    ) -> StorageResult {
        let is_lacked = |end| self.is_lacked_by_all(end, inputs.group);
        (inputs.history).report_deferred_losses(is_lacked, inputs.roster, context)?;
        for end in Vec::from_iter(iterate_owed_ends(inputs.history)) {
            if !self.awaits_member_for(end, inputs.group) {
                inputs.history.abandon_deferred_gap(end);
            }
        }
        Ok(())
    }

    /// Returns whether `peer_id` is asked for deferred blobs that this device waits for, and may have them.
    pub(super) fn may_hold_owed_blobs(&self, peer_id: DeviceId, history: &History) -> bool {
        iterate_owed_ends(history).any(|end| !self.has_answered_lacked(peer_id, end))
            && history.count_missing_records() == 0
    }

    /// Lists the members of whose answer to a request for skipped records a part has arrived. Another request
    /// would restart that upload, so a new gap waits for its end, or for another holder.
    pub(super) fn list_backfill_suppliers(
        &self,
        history: &History,
        database: &mut Database,
    ) -> StorageResult<Vec<DeviceId>> {
        let mut supplier_ids = Vec::new();
        for (&peer_id, peer) in &self.stored.peers {
            let mut ranges = peer.request.iter().flat_map(|request| &request.ranges);
            if !peer.is_answered
                && ranges.any(|range| history.is_skipped_end(range.get_last_id()))
                && has_partial_transfer(peer_id, database)?
            {
                supplier_ids.push(peer_id);
            }
        }
        Ok(supplier_ids)
    }

    /// Asks every member for deferred records. A backup or a clone may also have what every other member had
    /// lost or pruned, so each is asked for lost ones. So is a member that has got them since.
    ///
    /// An answer follows its records. If a new drain has not brought them, the relay has lost or released them,
    /// unless they are deletions in quarantine. An answer with attachments causes a drain, so that would never end.
    pub(super) fn request_lost_records(
        &mut self,
        inputs: RepairInputs,
        is_new_drain: bool,
        context: &mut Context,
    ) -> StorageResult {
        let ranges = inputs.history.list_lost_ranges(&mut context.database)?;
        let mut ends = Vec::new();
        for range in &ranges {
            let id = inputs
                .history
                .locate_record(range.get_last_id(), &mut context.database)?;
            ends.extend(id.map(|id| (id, range.last.seq)));
        }
        let has_deferred = inputs.history.count_deferred() > 0;
        let members = inputs.roster.iterate_members();
        let sources = members.filter(|&(peer_id, member)| {
            let holds_end = |&(id, seq)| {
                inputs
                    .holders
                    .may_hold_lost_blob(inputs.history, id, seq, peer_id)
            };
            peer_id != inputs.group.own_id
                && Some(peer_id) != inputs.pusher_id
                && (has_deferred || member.previous_id.is_some() || ends.iter().any(holds_end))
        });
        for (peer_id, _) in sources {
            let is_repeat = self
                .get_request(peer_id)
                .is_some_and(|request| request.ranges == ranges);
            let is_due = !is_repeat
                || is_new_drain && !inputs.has_blocked_deletions && !self.awaits_answer(peer_id);
            // A member that lacks them answers an open request again once it has them.
            if is_due && self.may_hold(peer_id, &ranges) || has_deferred && !is_repeat {
                self.send_request(peer_id, ranges.clone(), inputs.exchange, context);
            }
        }
        Ok(())
    }
}

fn iterate_owed_ends(history: &History) -> impl Iterator<Item = RecordId> {
    let ends = history.iterate_deferred_ends();
    ends.filter_map(|(end, reason)| (reason == DeferralReason::Owed).then_some(end))
}
