//! What a process does with drained mailboxes while a received message is too large for it, or its markers
//! are unavailable.
//!
//! It does not know that message's records, or those that its original may have sent. So it says and serves what it has, and never says that it
//! lacks a record or that it has named every head.

use super::Components;
use crate::base::storage::StorageResult;
use crate::roster::group::Group;
use crate::transport::context::Context;

impl Components {
    pub(super) fn run_unassembled(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult {
        self.send_held_records(group, context)?;
        for peer_id in group.iterate_peer_ids() {
            let plan = self.exchange.plan_interim_status(peer_id, &context.timers);
            self.send_status(peer_id, plan, group, context)?;
        }
        Ok(())
    }

    /// Acknowledges, requests and serves records. A detected copy would have the same ones.
    pub(super) fn run_without_markers(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult {
        self.apply_upload_replies(context);
        if self.reader.is_caught_up() && !self.reassembly.has_joinable_fragments(context) {
            self.run_repair(group, |repair, inputs| {
                repair.request_without_report(inputs, context)
            })?;
            self.run_unassembled(group, context)?;
        }
        self.send_copies(group, context)?;
        self.reader.send_token(group, context)
    }

    /// Uploads the requested records that this device has, before a drain.
    pub(super) fn send_held_records(
        &mut self,
        group: &Group,
        context: &mut Context,
    ) -> StorageResult {
        self.transfers
            .plan_answers(None, false, (&self.history, &self.outbox), context)?;
        self.send_transfers(group, context)
    }
}
