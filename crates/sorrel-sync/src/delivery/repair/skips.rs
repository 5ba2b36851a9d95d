//! Skips history from before this device's ID joined, where it blocks later blobs.
//!
//! The range is deferred, because a silent member may hold it. A skip never covers a blob that was sent to
//! this ID. In a copy it may cover blobs that were sent to the original, so the copy stays `waiting`.

use super::{Repair, RepairInputs};
use crate::base::identity::DeviceId;
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::base::timing::HISTORY_SKIP_DELAY;
use crate::history::{DeferralReason, GapOutcome};
use crate::transport::context::Context;

impl Repair {
    /// Skips the gaps that qualify, once no holder has sent records for [`HISTORY_SKIP_DELAY`] and a
    /// round trip.
    pub(super) fn skip_history(
        &mut self,
        inputs: &mut RepairInputs,
        context: &mut Context,
    ) -> StorageResult {
        while let Some(last) = self.find_skippable_gap(inputs, context)? {
            context.timers.start(Timer::HistorySkip, HISTORY_SKIP_DELAY);
            if !context.timers.is_expired(Timer::HistorySkip) {
                self.has_sent_skip_ping = false;
                return Ok(());
            }
            if !std::mem::replace(&mut self.has_sent_skip_ping, true) {
                context.session.send_ping();
            }
            if context.session.is_ping_open() {
                return Ok(());
            }
            let listing = inputs.roster.get_listing(inputs.group.own_id);
            let reason = match listing.and_then(|listing| listing.member.previous_id) {
                Some(_) => DeferralReason::Owed,
                None => DeferralReason::History,
            };
            self.skip_gap(last, GapOutcome::Deferred(reason), inputs, context)?;
            self.report_losses(inputs, context)?;
        }
        self.has_sent_skip_ping = false;
        context.timers.stop(Timer::HistorySkip);
        Ok(())
    }

    /// Returns the last record of a stream's blocking gap, if that may be skipped.
    fn find_skippable_gap(
        &self,
        inputs: &mut RepairInputs,
        context: &mut Context,
    ) -> StorageResult<Option<RecordId>> {
        // A backup with its original's ID may lack records that were sent to that ID, and that members have
        // pruned after the original's acknowledgment.
        if inputs.history.count_orphans() == 0 || inputs.completeness.awaits_original() {
            return Ok(None);
        }
        for last in (inputs.history).list_blocking_gaps(inputs.roster, &mut context.database)? {
            let (history, author) = (&*inputs.history, last.author);
            let stream = history.get_stream(author);
            // The holder of a part of a lost range, or a copy that continues from within it, has left this gap.
            let is_reported =
                stream.is_some_and(|stream| stream.is_reported_lost(last.position.seq));
            if is_reported
                && (!history.may_be_forked(last, inputs.roster)
                    || history.is_pruned_predecessor(last))
            {
                return Ok(Some(last));
            }
            if !(inputs.is_initial_sync || is_reported) || !self.precedes_join(last, inputs) {
                continue;
            }
            let waiting_ids = history.list_waiting_authors(author, &mut context.database)?;
            if waiting_ids
                .iter()
                .any(|&id| self.is_lacked_by_author(id, last, inputs))
            {
                return Ok(Some(last));
            }
        }
        Ok(None)
    }

    /// Returns whether the record `id` was provably sent before this device joined. No member prunes a
    /// record that a member of its epoch has not received.
    fn precedes_join(&self, id: RecordId, inputs: &RepairInputs) -> bool {
        let mut answers = self.stored.peers.values().flat_map(|peer| &peer.lacked);
        // In a forked stream, a status does not tell a pruned branch from a lost one.
        let is_pruned_by_author = !inputs.history.has_copy(id.author, inputs.roster)
            && id.position.seq <= inputs.history.get_pruned_seq(id.author, id.author);
        is_pruned_by_author || answers.any(|lacked| lacked.id == id && lacked.common_seq.is_some())
    }

    /// Returns whether `peer_id` holds a missing record below `id`, which a skip would defer too.
    fn holds_lower_gap(&self, peer_id: DeviceId, id: RecordId, inputs: &RepairInputs) -> bool {
        let (history, author) = (&*inputs.history, id.author);
        let branches =
            (inputs.peers.get_holdings(peer_id)).map_or(&[][..], |peer| peer.get_branches(author));
        let mut claims = (history.get_stream(author).into_iter()).flat_map(|stream| &stream.claims);
        claims.any(|claim| {
            let position = claim.position;
            let is_unpruned = history.get_pruned_seq(author, peer_id) < position.seq
                || (branches.iter())
                    .any(|branch| branch.head == position && branch.pruned_seq < position.seq);
            claim.device_id == peer_id
                && claim.is_acknowledged
                && position.seq < id.position.seq
                && is_unpruned
                && !self.has_answered_lacked(peer_id, RecordId { author, position })
        })
    }

    /// Returns whether `author` is no member, or it or a copy of it has said that it lacks the record `id`.
    fn is_lacked_by_author(&self, author: DeviceId, id: RecordId, inputs: &RepairInputs) -> bool {
        let mut members = inputs.roster.iterate_members();
        !inputs.group.peers.contains_key(&author)
            || members.any(|(peer_id, member)| {
                (peer_id == author
                    || member.previous_id == Some(author)
                        && !self.holds_lower_gap(peer_id, id, inputs))
                    && (self.has_answered_lacked(peer_id, id)
                        || id.position.seq <= inputs.history.get_pruned_seq(id.author, peer_id))
            })
    }
}
