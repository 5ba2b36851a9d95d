//! The end of a [status pass](crate::transport::status_pass).

use std::collections::BTreeSet;

use super::Components;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::history::{Branch, BranchId};
use crate::message::RecordRange;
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
            if (self.outbox.is_busy() || self.has_unchecked_deletions())
                && context.status_pass.may_await_uploads(now)
            {
                return Ok(());
            }
            self.pass_deleted_gaps(&group, context)?;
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
        self.reader.finish_status_pass(context);
        let stored = (&self.history, &self.reassembly);
        let may_arrive = |gap: &RecordRange| {
            (self.peers.iterate_peer_ids()).any(|id| self.repair.may_hold(id, &[*gap]))
        };
        if (self.portions).finish_pass(stored, may_arrive, &mut context.database)? {
            context.status_pass.handle_sync_request();
        }
        Ok(())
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

    /// Asks a holder for the records that precede the skipped ones, and returns it, or defers them.
    fn request_leading_gaps(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult<Option<DeviceId>> {
        let mut holder_id = None;
        let stored = (&self.history, &self.reassembly);
        let seqs = (self.portions).list_lowest_seqs(stored.1, &mut context.database)?;
        let ranges = (self.portions).list_leading_gaps(stored, &mut context.database)?;
        self.run_repair(group, |repair, mut inputs| {
            if !repair.skip_leading_history(&seqs, &mut inputs, context)? {
                holder_id = repair.request_ranges(ranges, inputs, context);
            }
            Ok(())
        })?;
        Ok(holder_id)
    }

    /// Lists the peers whose answer could make a record prunable. An author knows what the other members have
    /// received, so in a pair a recipient needs none for its peer's blobs.
    fn list_acknowledging_peers(&self, group: &Group) -> BTreeSet<DeviceId> {
        let branches = self.history.iterate_branches();
        let unpruned = branches.filter(|(_, branch)| branch.pruned_seq < branch.head.seq);
        let holder_ids =
            BTreeSet::from_iter(unpruned.map(|(id, _)| self.roster.get_holder_id(id.author)));
        let is_useful = |&peer_id: &DeviceId| {
            group.peers.len() > 1 && holder_ids.contains(&self.roster.get_holder_id(peer_id))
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
