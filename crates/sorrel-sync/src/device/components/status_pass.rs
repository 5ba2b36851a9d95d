//! The end of a [status pass](crate::transport::status_pass).

use std::collections::BTreeSet;

use super::Components;
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::history::{Branch, BranchId};
use crate::message::{MAX_REPAIR_RANGES, RecordRange, RepairAnswer};
use crate::roster::group::Group;
use crate::transport::context::Context;

impl Components {
    /// Ends a pass that has read the mailboxes, unless it waits for own uploads, for the check of a deletion or for answers.
    pub(super) fn finish_status_pass(&mut self, context: &mut Context) -> StorageResult {
        let now = context.timers.get_now();
        if !context.status_pass.drops_records() && self.reassembly.has_joinable_fragments(context)
            || self.select_former_check(context).is_some()
                && context.status_pass.may_await_uploads(now)
        {
            return Ok(());
        } else if let Some(deadline) = context.status_pass.get_answer_deadline() {
            if let Some(group) = self.group.clone().filter(|_| self.is_writable(context)) {
                // An answer may have made own blobs `delivered`.
                self.begin_writes(&group, context)?;
                self.send_polls(&group, context)?;
            }
            if now < deadline {
                return Ok(());
            }
        } else if let Some(group) = self.group.clone().filter(|_| self.is_writable(context)) {
            // This may be the only commit of the pass that can upload, and that can make own blobs `delivered`.
            self.begin_writes(&group, context)?;
            if self.must_upload_in_pass(context) {
                self.end_writes(&group, false, context)?;
            }
            // Blobs that only this device has become prunable once their requester has them.
            self.send_held_records(&group, context)?;
            if (self.outbox.is_busy() || self.transfers.is_busy() || self.has_unchecked_deletions())
                && context.status_pass.may_await_uploads(now)
            {
                return Ok(());
            }
            self.pass_deleted_gaps(&group, context)?;
            self.pass_lost_gaps(&group, context)?;
            self.unpolled_ids = self.list_acknowledging_peers(&group);
            let holder_id = self.request_leading_gaps(&group, context)?;
            self.unpolled_ids.extend(holder_id);
            if !self.unpolled_ids.is_empty() {
                self.send_polls(&group, context)?;
                context.status_pass.await_answers(&mut context.timers);
                return Ok(());
            }
        } else if self.reader.is_reading_markers() {
            return Ok(());
        } else if let Some(group) = self.group.clone() {
            self.pass_deleted_gaps(&group, context)?;
        }
        // A further pass can apply orphans without needing their space again.
        if !context.status_pass.drops_records()
            && self.history.count_orphans() == 0
            && (context.database.storage.estimate_free_bytes()?)
                .is_some_and(|free_bytes| self.portions.has_left_more_than(free_bytes))
            && self.has_prunable_records()
        {
            context.status_pass.await_pruning();
        }
        self.reader.finish_status_pass(context);
        let (mut gaps, database) = (Vec::new(), &mut context.database);
        for gap in (self.portions).list_leading_gaps((&self.history, &self.reassembly), database)? {
            let ranges = self.list_missing_ranges(gap, database)?;
            // Otherwise orphans would take the space that the loss report needs to apply them.
            let needs_messages = !self.may_arrive(&ranges)
                && (ranges.first()).is_none_or(|range| self.may_affect_gap(range.get_last_id()));
            gaps.extend((!needs_messages).then_some(gap));
        }
        if self.portions.finish_pass(&self.history, &gaps, database)? {
            context.status_pass.handle_sync_request();
        }
        Ok(())
    }

    fn has_prunable_records(&self) -> bool {
        let holders = self.build_holders();
        let mut branches = self.history.iterate_branches();
        branches.any(|(id, branch)| {
            self.outbox.find_stream(id).is_none()
                && branch.pruned_seq < holders.find_prunable_seq(&self.history, id)
        })
    }

    /// Returns whether an own blob is not `sent`, and may need the reserve of this pass for its upload.
    fn must_upload_in_pass(&self, context: &Context) -> bool {
        let last_id = self.outbox.find_last_blob(&self.history);
        context.status_pass.drops_records()
            && (context.status_pass).may_await_uploads(context.timers.get_now())
            && last_id.is_some_and(|id| !self.outbox.is_sent_through(id, &self.history))
    }

    /// Lets a portion follow deleted blobs, whose copies their author has released, and deletions that need a drain.
    fn pass_deleted_gaps(&mut self, group: &Group, context: &mut Context) -> StorageResult {
        if context.status_pass.drops_records() {
            return Ok(());
        }
        // A gap ends at a named record, and the record that names this one is not stored.
        let (stored, database) = ((&self.history, &self.reassembly), &mut context.database);
        for gap in self.portions.list_leading_gaps(stored, database)? {
            (self.history).record_claim(gap.get_last_id(), group.own_id, false, database)?;
        }
        self.history.fill_erased_gaps(&self.roster, context)?;
        self.defer_quarantined_gaps(group, context)
    }

    /// Lets a portion follow the blobs that every member lacks.
    fn pass_lost_gaps(&mut self, group: &Group, context: &mut Context) -> StorageResult {
        if !self.knows_skipped_messages(context) {
            return Ok(());
        }
        let mut nonces = std::mem::take(&mut self.pass_answer_nonces);
        for peer_id in group.iterate_peer_ids() {
            if let Some(request) = self.repair.get_request(peer_id)
                && self.portions.has_skipped_transfer(peer_id)
            {
                nonces.remove(&request.nonce);
            }
        }
        self.repair.confirm_answers(&nonces, context);
        // A report can uncover a further gap.
        loop {
            let mut last_ids =
                (self.history).list_reportable_gaps(&self.roster, &mut context.database)?;
            last_ids.retain(|&last| !self.may_affect_gap(last));
            let mut has_reported = false;
            self.run_repair(group, |repair, mut inputs| {
                has_reported = repair.report_first_loss(last_ids, &mut inputs, context)?;
                Ok(())
            })?;
            if !has_reported {
                return Ok(());
            }
        }
    }

    /// Returns whether all that was in the mailboxes is in the history, or among the skipped messages of this pass.
    fn knows_skipped_messages(&self, context: &Context) -> bool {
        self.reader.has_read_statuses()
            && !self.portions.is_pass_partial()
            && !context.status_pass.drops_records()
            && !self.reassembly.has_spooled_fragments()
            && self.reassembly.count_unassembled() == 0
            && !self.has_unchecked_deletions()
            && self.evidence_reads.is_empty()
    }

    /// Returns whether a skipped message may affect the gap that ends at `last`, even if every member lacks it.
    fn may_affect_gap(&self, last: RecordId) -> bool {
        // A member's answer names all that it has, unless a restore has replaced the storage behind its transfer.
        let has_same_storage =
            |id| self.peers.contains_peer(id) && !self.history.has_copy(id, &self.roster);
        self.portions
            .may_affect_gap(last, &self.roster, has_same_storage)
    }

    /// Tells `peer_id` of the requested records that this device has reported as lost. That peer acknowledges
    /// nothing behind them until it has reported them too, so no portion could be pruned.
    pub(super) fn build_interim_answer(
        &self,
        peer_id: DeviceId,
        context: &mut Context,
    ) -> StorageResult<Option<RepairAnswer>> {
        if !self.knows_skipped_messages(context) || !self.quarantine.get_senders().is_empty() {
            return Ok(None);
        }
        let is_settled = |id| !self.may_affect_gap(id);
        (self.transfers).build_interim_answer(
            peer_id,
            &is_settled,
            &self.history,
            &mut context.database,
        )
    }

    /// Asks a holder for the records that precede the skipped ones, and returns it, or defers them.
    fn request_leading_gaps(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult<Option<DeviceId>> {
        let mut holder_id = None;
        let stored = (&self.history, &self.reassembly);
        let seqs = (self.portions).list_lowest_seqs(stored.1, &mut context.database)?;
        let mut ranges = Vec::new();
        for gap in (self.portions).list_leading_gaps(stored, &mut context.database)? {
            ranges.extend(self.list_missing_ranges(gap, &mut context.database)?);
        }
        ranges.truncate(MAX_REPAIR_RANGES);
        self.run_repair(group, |repair, mut inputs| {
            if !repair.skip_leading_history(&seqs, &mut inputs, context)? {
                holder_id = repair.request_ranges(ranges, inputs, context);
            }
            Ok(())
        })?;
        Ok(holder_id)
    }

    /// Returns the leading `gap`, or its missing parts if it ends with orphans. A holder of those would not say
    /// that it lacks the records below them.
    fn list_missing_ranges(
        &mut self,
        gap: RecordRange,
        database: &mut Database,
    ) -> StorageResult<Vec<RecordRange>> {
        let stream = self.history.get_stream(gap.author);
        if !stream.map_or(Ok(false), |stream| stream.has_orphan(gap.last, database))? {
            return Ok(vec![gap]);
        }
        let gaps = self.history.list_gaps(database)?.get(&gap.author);
        let mut ranges = gaps.map_or(Vec::new(), |gaps| gaps.ranges.clone());
        let leading_count = ranges.partition_point(|range| range.last.seq < gap.last.seq);
        // In a stream with copies, a loss report needs the answers for the higher gaps too.
        if !self.history.has_copy(gap.author, &self.roster)
            || self.may_arrive(&ranges[..leading_count])
        {
            ranges.truncate(leading_count);
        }
        Ok(ranges)
    }

    /// Returns whether a member has yet to answer that it lacks one of `ranges`.
    fn may_arrive(&self, ranges: &[RecordRange]) -> bool {
        (self.peers.iterate_peer_ids()).any(|id| self.repair.may_hold(id, ranges))
    }

    /// Lists the peers whose answer could make a record prunable. An author knows what the other members have
    /// received, so in a pair a recipient needs none for its peer's blobs.
    fn list_acknowledging_peers(&self, group: &Group) -> BTreeSet<DeviceId> {
        let branches = self.history.iterate_branches();
        let unpruned = branches.filter(|(_, branch)| branch.pruned_seq < branch.head.seq);
        let holder_ids =
            BTreeSet::from_iter(unpruned.map(|(id, _)| self.roster.get_holder_id(id.author)));
        let is_useful = |&peer_id: &DeviceId| {
            // A copy may lack the blobs of its original.
            (group.peers.len() > 1 || self.roster.is_copy(peer_id))
                && holder_ids.contains(&self.roster.get_holder_id(peer_id))
                || self.iterate_queried_branches(peer_id).next().is_some()
        };
        group.iterate_peer_ids().filter(is_useful).collect()
    }

    /// Iterates over the unpruned branches of third devices that `peer_id` is not known to have. Their authors may
    /// be dormant or removed.
    pub(super) fn iterate_queried_branches(
        &self,
        peer_id: DeviceId,
    ) -> impl Iterator<Item = (BranchId, &Branch)> {
        let holder_ids =
            [peer_id, self.identities.get_current_id()].map(|id| self.roster.get_holder_id(id));
        self.history.iterate_branches().filter(move |(id, branch)| {
            let acknowledged_seq = branch.get_watermarks(peer_id).acknowledged;
            !holder_ids.contains(&self.roster.get_holder_id(id.author))
                && branch.pruned_seq.max(acknowledged_seq) < branch.head.seq
        })
    }

    /// Acknowledges the unpruned records, which a device that is never drained would not. An answer names a
    /// head that this device lacks, so it applies only as far as its sender has this acknowledgment.
    ///
    /// A poll may have to wait for a token, or for the previous status.
    fn send_polls(&mut self, group: &Group, context: &mut Context) -> StorageResult {
        for peer_id in self.unpolled_ids.clone() {
            let plan = self.exchange.plan_interim_poll(peer_id);
            if self.send_status(peer_id, plan, group, context)? {
                self.unpolled_ids.remove(&peer_id);
            }
        }
        Ok(())
    }
}
