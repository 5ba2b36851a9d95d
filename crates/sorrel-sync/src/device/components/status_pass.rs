//! The end of a [status pass](crate::transport::status_pass).

use std::collections::BTreeSet;

use super::Components;
use crate::base::storage::StorageResult;
use crate::roster::group::Group;
use crate::transport::context::Context;

impl Components {
    /// Ends a pass that has read the mailbox, unless it waits for own uploads, for the check of a deletion or for answers.
    pub(super) fn finish_status_pass(&mut self, context: &mut Context) -> StorageResult {
        let now = context.timers.get_now();
        if !context.status_pass.drops_records() && self.reassembly.has_joinable_fragments(context) {
            return Ok(());
        } else if let Some(deadline) = context.status_pass.get_answer_deadline() {
            if now < deadline {
                return Ok(());
            }
        } else if let Some(group) = self.group.clone().filter(|_| self.is_writable(context)) {
            // This may be the first commit of the pass that can upload.
            if self.must_upload_in_pass(context) {
                self.begin_writes(&group, context)?;
                self.end_writes(&group, false, context)?;
            }
            if (self.outbox.is_busy() || self.has_unchecked_deletions())
                && context.status_pass.may_await_uploads(now)
            {
                return Ok(());
            }
            self.pass_deleted_gaps(&group, context)?;
            // In a pair, a recipient needs nobody's word to prune.
            if group.peers.len() > 1 {
                self.begin_writes(&group, context)?;
                self.poll_authors(&group, context)?;
                context.status_pass.await_answers(&mut context.timers);
                return Ok(());
            }
        } else if self.reader.is_reading_markers() && self.must_upload_in_pass(context) {
            return Ok(());
        } else if let Some(group) = self.group.clone() {
            self.pass_deleted_gaps(&group, context)?;
        }
        self.reader.finish_status_pass(context);
        let stored = (&self.history, &self.reassembly);
        if self.portions.finish_pass(stored, &mut context.database)? {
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
        self.history.fill_erased_gaps(&self.roster, context)?;
        self.defer_quarantined_gaps(group, context)
    }

    /// Acknowledges the unpruned records, which a device that is never drained would not. An answer names a
    /// head that this device lacks, so it applies only as far as its sender has this acknowledgment.
    fn poll_authors(&mut self, group: &Group, context: &mut Context) -> StorageResult {
        let branches = self.history.iterate_branches();
        let unpruned = branches.filter(|(_, branch)| branch.pruned_seq < branch.head.seq);
        let holder_ids =
            BTreeSet::from_iter(unpruned.map(|(id, _)| self.roster.get_holder_id(id.author)));
        for peer_id in group.iterate_peer_ids() {
            if holder_ids.contains(&self.roster.get_holder_id(peer_id)) {
                let plan = self.exchange.plan_interim_poll(peer_id);
                self.send_status(peer_id, plan, group, context)?;
            }
        }
        Ok(())
    }
}
